//! Models by name, from a hub that misbehaves in each way that the real one can.

use std::fs;
use std::time::{Duration, Instant};

use crate::checkpoints::{Files, in_one_file, llama, with};
use crate::folders::{assert_refused, convert};
use crate::load;
use crate::mock::{Mock, is_large};

const NAME: &str = "owner/tiny";
const SHARD: &str = "model-00001-of-00002.safetensors";

fn weight_bytes() -> usize {
    llama().iter().filter(|(name, _)| is_large(name)).map(|(_, bytes)| bytes.len()).sum()
}

/// The model must come out as it does from a folder.
#[track_caller]
fn assert_fetches(hub: &Mock) {
    assert!(fs::read(hub.resolve(NAME).unwrap()).unwrap() == convert(&llama()).unwrap());
}

#[track_caller]
fn assert_fails(hub: &Mock, name: &str, expected: &str) {
    let error = hub.resolve(name).unwrap_err();
    assert!(error.contains(expected), "{error:?} does not mention {expected:?}");
}

#[test]
fn starts_at_the_same_time_download_once_and_later_ones_ask_nothing() {
    let hub = Mock::start(llama());
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| assert_fetches(&hub));
        }
    });
    assert_eq!(hub.state().sent, weight_bytes());

    // Neither a push nor the loss of the downloads changes what the name means.
    fs::remove_dir_all(hub.settings.downloads.as_ref().unwrap()).unwrap();
    hub.state().files = with(llama(), "config.json", "rope_theta", 5.0.into());
    hub.state().commit = "b".repeat(40);
    hub.state().requests = 0;
    assert_fetches(&hub);
    assert_eq!(hub.state().requests, 0);
    let newer = hub.resolve(&format!("{NAME}@{}", "b".repeat(40))).unwrap();
    assert!(fs::read(newer).unwrap() != convert(&llama()).unwrap());
}

#[test]
fn a_download_that_keeps_breaking_off_goes_on_from_where_it_was() {
    let hub = Mock::start(llama());
    hub.state().cut_after = Some(100_000);
    assert_fetches(&hub);
    assert_eq!(hub.state().sent, weight_bytes());
}

#[test]
fn a_cut_download_says_so_and_the_next_start_resumes_it() {
    for (ignores_ranges, repeated) in [(false, 0), (true, 100_000)] {
        let hub = Mock::start(llama());
        hub.state().stuck_at = Some(100_000);
        assert_fails(&hub, NAME, &format!("the download of {SHARD} was cut short"));
        hub.state().stuck_at = None;
        hub.state().ignores_ranges = ignores_ranges;
        assert_fetches(&hub);
        assert_eq!(hub.state().sent, weight_bytes() + repeated);
    }
}

#[test]
fn a_file_with_a_wrong_digest_is_never_used() {
    for file in [SHARD, "chat_template.jinja"] {
        let hub = Mock::start(llama());
        hub.state().corrupt = Some(file);
        assert_fails(&hub, NAME, &format!("{file} does not have the digest"));
        hub.state().corrupt = None;
        assert_fetches(&hub);
    }
}

#[test]
fn what_is_in_the_shared_cache_is_used_if_it_is_intact() {
    let mut hub = Mock::start(llama());
    assert_fetches(&hub);
    let assets = hub.settings.assets.clone().unwrap();
    let cached = hub.settings.downloads.clone().unwrap().join("models--owner--tiny");
    fs::remove_dir_all(&assets).unwrap();
    fs::write(cached.join("snapshots").join("a".repeat(40)).join(SHARD), "damage").unwrap();
    assert_fetches(&hub);
    assert_eq!(hub.state().sent, weight_bytes() + llama()[SHARD].len());

    fs::remove_dir_all(&assets).unwrap();
    hub.settings.is_offline = true;
    assert_fetches(&hub);
    fs::remove_dir_all(&assets).unwrap();
    fs::remove_dir_all(cached.join("refs")).unwrap();
    assert_fails(&hub, NAME, "HF_HUB_OFFLINE");
}

#[test]
fn a_ref_names_every_download_and_another_programs_later_ref_stays() {
    let hub = Mock::start(llama());
    let refs = hub.settings.downloads.clone().unwrap().join("models--owner--tiny/refs");
    let commit_of = |name: &str| fs::read_to_string(refs.join(name)).unwrap();
    let (first, later) = ("a".repeat(40), "b".repeat(40));
    assert_fetches(&hub);
    assert_eq!(commit_of("main"), first);

    fs::write(refs.join("main"), &later).unwrap();
    assert_fetches(&hub);
    assert_eq!((commit_of("main"), commit_of(&format!("draftmesh/{first}"))), (later, first));
}

#[test]
fn a_branch_with_a_slash_is_fetched_and_found_again_offline() {
    let mut hub = Mock::start(llama());
    let file = hub.resolve("owner/tiny@release/autumn").unwrap();
    fs::remove_dir_all(hub.settings.assets.as_ref().unwrap()).unwrap();
    hub.settings.is_offline = true;
    assert_eq!(hub.resolve("owner/tiny@release%2Fautumn"), Ok(file));
}

#[test]
fn the_wait_that_a_rate_limit_asks_for_is_kept_unless_it_is_too_long() {
    for header in [r#"ratelimit: "api";r=0;t=4"#, "retry-after: 4"] {
        let hub = Mock::start(llama());
        hub.state().refusal = Some(429);
        hub.state().refusal_header = header;
        hub.state().refuses_until = Some(Instant::now() + Duration::from_secs(4));
        assert_fetches(&hub);
    }
    let hub = Mock::start(llama());
    hub.state().refusal = Some(429);
    hub.state().refusal_header = "retry-after: 3599";
    assert_fails(&hub, NAME, "too many requests from this machine; try again in 3600 s");
    assert_eq!(hub.state().requests, 1);
}

#[test]
fn a_refusal_is_reported_with_its_cause() {
    let hub = Mock::start(llama());
    for (status, header, expected) in [
        (401, "x-error-message: Invalid credentials in Authorization header", "accept the token"),
        (403, "x-error-message: Access to this resource is disabled.", "resource is disabled"),
        (
            429,
            "x-error-code: EgressLimitReached\nx-error-message: No egress left",
            "No egress left",
        ),
        (404, "", "no such model"),
    ] {
        hub.state().refusal = Some(status);
        hub.state().refusal_header = header;
        assert_fails(&hub, NAME, expected);
    }
}

#[test]
fn a_file_of_over_50_gb_is_asked_for_in_pieces() {
    let hub = Mock::start(llama());
    hub.state().listed_size = Some(60_000_000_000);
    hub.state().stuck_at = Some(1_000);
    assert_fails(&hub, NAME, "was cut short");
    let first_two = ["0-9999999999", "1000-10000000999"].map(|range| Some(range.into()));
    assert_eq!(hub.state().ranges[..2], first_two);
}

#[test]
fn a_gated_model_needs_a_token_which_only_the_hub_sees() {
    let mut hub = Mock::start(llama());
    hub.state().is_gated = true;
    assert_fails(&hub, NAME, "the model is gated");
    hub.settings.token = Some("secret".into());
    assert_fetches(&hub);
    assert!(!hub.state().has_leaked_token);
}

#[test]
fn an_error_says_what_is_missing() {
    let hub = Mock::start(llama());
    assert_fails(&hub, "owner/other", "no such file or folder, and no such model");
    assert_fails(&hub, "owner/tiny@v2", "no such revision");
    assert_fails(&hub, "owner/tiny/tiny.gguf", "it has no tiny.gguf");
    hub.state().files.remove(SHARD);
    assert_fails(&hub, NAME, &format!("it has no {SHARD}"));
    hub.state().files.retain(|name, _| !is_large(name));
    assert_fails(&hub, NAME, "it has no weights in safetensors or GGUF");
    hub.state().refusal = Some(403);
    assert_fails(&hub, NAME, "refused the request with status 403");
    hub.state().refusal = Some(503);
    assert_fails(&hub, NAME, "cannot be reached (status 503)");
}

#[test]
fn an_unsupported_architecture_is_refused_before_its_weights_are_downloaded() {
    let hub = Mock::start(with(llama(), "config.json", "model_type", "mamba".into()));
    assert_fails(&hub, NAME, "the architecture mamba is not supported");
    assert_eq!(hub.state().sent, 0);

    let mut gguf = convert(&llama()).unwrap();
    let key = gguf.windows(20).position(|it| it == b"general.architecture").unwrap();
    // The value's type and length come between.
    gguf[key + 20 + 12..][..5].copy_from_slice(b"mamba");
    hub.state().files.insert("tiny.gguf".into(), gguf);
    assert_fails(&hub, "owner/tiny/tiny.gguf", "the architecture mamba is not supported");
    assert_eq!(hub.state().sent, 64 << 10);
}

#[test]
fn a_gguf_file_is_used_as_it_is_and_comes_with_its_other_parts() {
    let gguf = convert(&llama()).unwrap();
    let names = ["tiny.gguf", "q8/big-00001-of-00002.gguf", "q8/big-00002-of-00002.gguf"];
    let hub = Mock::start(Files::from(
        names.map(|name| (name.into(), [&gguf, name.as_bytes()].concat())),
    ));
    assert_fails(&hub, NAME, "as OWNER/NAME/FILE.gguf: q8/big-00001-of-00002.gguf, tiny.gguf");

    let first = hub.resolve(&format!("{NAME}/{}", names[1])).unwrap();
    let second = first.with_file_name("big-00002-of-00002.gguf");
    assert!(first.ends_with(names[1]) && fs::read(second).unwrap() == hub.state().files[names[2]]);

    let file = hub.resolve("owner/tiny/tiny.gguf").unwrap();
    assert!(fs::read(&file).unwrap() == hub.state().files["tiny.gguf"]);
    load(&file);
    hub.state().refusal = Some(503);
    assert_eq!(hub.resolve("owner/tiny/tiny.gguf"), Ok(file));
}

#[test]
fn a_model_that_cannot_fit_in_memory_is_refused_before_its_weights_are_downloaded() {
    let large = with(llama(), "config.json", "intermediate_size", (4 << 20).into());
    let mut hub = Mock::start(large);
    hub.settings.memory = Some(4 << 30);
    assert_fails(&hub, NAME, "needs at least 6.3 GiB of memory, and this machine has 4.0 GiB");

    hub.state().files.insert("large.gguf".into(), b"GGUF".into());
    hub.state().listed_size = Some(5 << 30);
    assert_fails(&hub, &format!("{NAME}/large.gguf"), "needs at least 5.2 GiB");
    assert_eq!(hub.state().sent, 0);
}

/// The memory that a model is refused for shows which format it would have got.
#[test]
fn a_model_of_over_16_billion_weights_gets_four_bits_only_if_the_choice_is_left_open() {
    for (neurons, rounding, needed) in [
        (9 << 20, None, "13.8 GiB"),
        (12 << 20, None, "9.3 GiB"),
        (12 << 20, Some(draftmesh_hub::Rounding::EightBits), "18.3 GiB"),
    ] {
        let mut hub =
            Mock::start(with(llama(), "config.json", "intermediate_size", neurons.into()));
        (hub.settings.memory, hub.settings.rounding) = (Some(4 << 30), rounding);
        assert_fails(&hub, NAME, &format!("needs at least {needed}"));
    }
}

#[test]
fn only_weights_that_the_hub_serves_without_a_token_are_public() {
    for is_gated in [false, true] {
        let mut hub = Mock::start(llama());
        hub.settings.token = Some("secret".into());
        hub.state().is_gated = is_gated;
        let local_file = hub.resolve(NAME).unwrap();
        assert!(!draftmesh_hub::is_public(&local_file, &hub.settings));
        assert_eq!(draftmesh_hub::is_public(NAME.as_ref(), &hub.settings), !is_gated);

        let requests = hub.state().requests;
        assert_eq!(draftmesh_hub::is_public(NAME.as_ref(), &hub.settings), !is_gated);
        assert_eq!(hub.state().requests, requests, "a later start used the network");
    }
}

#[test]
fn a_repositorys_single_file_is_preferred_to_its_shards() {
    let mut files = llama();
    files.insert("model.safetensors".into(), in_one_file(&llama()));
    files.get_mut(SHARD).unwrap().rchunks_mut(64).next().unwrap().fill(0);
    assert_fetches(&Mock::start(files));
}

#[test]
fn a_model_with_an_adapter_is_refused_by_name_and_as_a_folder() {
    let mut files = llama();
    files.insert("adapter_config.json".into(), r#"{"peft_type": "LORA"}"#.into());
    assert_refused(&files, "adapter");
    let hub = Mock::start(files);
    assert_fails(&hub, NAME, "adapter");
    assert_eq!(hub.state().sent, 0);
}
