//! What the anchors compute, and what they copy, when streams move.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use cost::Cost;
use model::Token;
use protocol::serving::{OpenStream, StreamAction};
use protocol::{AnchorId, StreamId};
use stand_in::{Target, Weights};
use tokio::time::sleep;

use crate::Replies;
use crate::cluster::{Cluster, act, host, link_rate, opening, truth_of};

const STREAMS: u128 = 9;
const PROMPT_TOKENS: usize = 1000;
/// The most tokens that a survivor may have to prefill for a mirrored stream: one block, and what a
/// pass or two may have added to it.
const TAIL_TOKENS: f64 = 40.0;

const COMPUTED: &str = r#"draftmesh_pass_tokens_total{kind="prompt"}"#;
const IMPORTED: &str = r#"draftmesh_kv_tokens_total{op="imported"}"#;
const RECEIVED: &str = r#"draftmesh_kv_tokens_total{op="received"}"#;
const IN_HOST_MEMORY: &str = "draftmesh_kv_host_tokens";

fn long(stream: u128) -> OpenStream {
    let mut long = opening(stream);
    long.chat.messages[0].content = Weights::built_in().prose(stream as u64, PROMPT_TOKENS);
    long
}

/// Runs three long streams on each anchor for `tokens`.
fn begin(cluster: &mut Cluster, tokens: usize) -> Replies {
    cluster.with_gateway(0, async move |gateway| {
        for stream in 0..STREAMS {
            gateway.open(long(stream)).await.unwrap();
            gateway.follow(stream).await;
        }
        gateway.until(|it| it.replies.values().all(|reply| reply.tokens.len() >= tokens)).await;
        gateway.replies.clone()
    })
}

/// Checks that the streams end as they should, and says what the survivors computed and imported
/// since `fault`.
fn finish_after(
    cluster: &mut Cluster,
    begun: Replies,
    fault: impl FnOnce(&mut Cluster),
) -> [f64; 2] {
    let metrics = cluster.metrics.clone();
    let read = |name| metrics.read(1, name) + metrics.read(2, name);
    let before = read(COMPUTED);
    fault(cluster);
    let replies = cluster.with_gateway(1, async |gateway| {
        gateway.replies = begun;
        gateway.follow_unfinished().await;
        gateway.until_all_end().await;
        gateway.replies.clone()
    });
    let tokens = |stream| -> Vec<Token> { replies[&stream].tokens.clone() };
    (0..STREAMS).for_each(|stream| assert_eq!(tokens(stream), truth_of(&long(stream))));
    [read(COMPUTED) - before, read(IMPORTED)]
}

#[test]
fn after_a_crash_or_a_stop_the_survivors_compute_only_the_tails() {
    for fault in [Cluster::cut_power, Cluster::stop] {
        let mut cluster = Cluster::start();
        let begun = begin(&mut cluster, 30);
        let [computed, imported] = finish_after(&mut cluster, begun, |it| fault(it, 0));
        assert!(computed <= 3.0 * TAIL_TOKENS && imported > 2500.0, "{computed} {imported}");
    }
}

/// The texts then end about 200 tokens into a block of 320.
#[test]
fn with_a_recurrent_model_they_also_import_most_of_each_streams_last_block() {
    let mut cluster = Cluster::start_running(Target::recurrent, |_| Cost::reference());
    let begun = begin(&mut cluster, 140);
    let [computed, imported] = finish_after(&mut cluster, begun, |it| it.cut_power(0));
    assert!((1.0..=3.0 * 140.0).contains(&computed) && imported > 2500.0, "{computed} {imported}");
}

#[test]
fn streams_that_have_failed_over_are_mirrored_again_in_time_for_the_next_crash() {
    let mut cluster = Cluster::start();
    let begun = begin(&mut cluster, 10);
    cluster.cut_power(2);
    cluster.sim.bounce(host(2));
    cluster.with_gateway(2, async |_| sleep(Duration::from_secs(1)).await);
    let [computed, _] = finish_after(&mut cluster, begun, |it| it.cut_power(0));
    assert!((1.0..=6.0 * TAIL_TOKENS).contains(&computed), "{computed}");
}

#[test]
fn anchors_that_all_crash_come_back_with_their_copies() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().to_owned();
    let mut cluster = Cluster::start_with(move |settings| {
        settings.host_file = Some(path.join(host(settings.ledger.id.0)));
    });
    let begun = begin(&mut cluster, 30);
    // A simulated crash runs destructors, which delete the files. A real one leaves them.
    let files = fs::read_dir(&folder).unwrap().map(|file| file.unwrap().path());
    let files: Vec<_> = files.map(|path| (fs::read(&path).unwrap(), path)).collect();
    (0..3).for_each(|anchor| cluster.cut_power(anchor));
    for (bytes, path) in files {
        fs::write(&path, bytes).unwrap();
        fs::set_permissions(path, Permissions::from_mode(0o600)).unwrap();
    }
    (0..3).for_each(|anchor| cluster.sim.bounce(host(anchor)));
    finish_after(&mut cluster, begun, |_| {});
    let computed: f64 = (0..3).map(|anchor| cluster.metrics.read(anchor, COMPUTED)).sum();
    assert!(computed <= STREAMS as f64 * TAIL_TOKENS, "{computed}");
}

#[test]
fn on_a_slow_link_what_has_arrived_is_imported_and_the_rest_is_computed() {
    let mut cluster = Cluster::start_with(|it| it.kv_cache.link_tokens_per_s = link_rate(1.0));
    let begun = begin(&mut cluster, 30);
    let tokens_per_s = 1e9 / 8.0 / 131_072.0;
    let most = cluster.sim.elapsed().as_secs_f64() * tokens_per_s;
    assert!((0..3).all(|anchor| cluster.metrics.read(anchor, RECEIVED) < most));
    let [computed, imported] = finish_after(&mut cluster, begun, |it| it.cut_power(0));
    assert!(computed > 1000.0 && imported > 300.0, "{computed} {imported}");
}

#[test]
fn with_no_host_memory_or_no_link_everything_is_computed() {
    for (host_tokens, link_gbit_per_s) in [(0, 25.0), (100_000, 0.0)] {
        let mut cluster = Cluster::start_with(move |settings| {
            settings.kv_cache.host_tokens = host_tokens;
            settings.kv_cache.link_tokens_per_s = link_rate(link_gbit_per_s);
        });
        let begun = begin(&mut cluster, 30);
        let [computed, imported] = finish_after(&mut cluster, begun, |it| it.cut_power(0));
        assert!(computed > 2500.0 && imported == 0.0, "{computed} {imported}");
    }
}

#[test]
fn a_chats_next_turn_finds_its_cache_even_if_its_anchor_has_gone() {
    let mut cluster = Cluster::start();
    let AnchorId(owner) = cluster.with_gateway(0, async |gateway| {
        let owner = gateway.open(long(0)).await.unwrap().owner;
        gateway.follow(0).await;
        gateway.until_all_end().await;
        owner
    });
    cluster.stop(owner);
    cluster.with_gateway((owner + 1) % 3, async |gateway| {
        let mut next = OpenStream { stream: StreamId(1), ..long(0) };
        next.chat.messages.extend(opening(1).chat.messages);
        gateway.open(next).await.unwrap();
        gateway.follow(1).await;
        gateway.until_all_end().await;
    });
    let others = (0..3).filter(|&anchor| anchor != owner);
    let computed: f64 = others.map(|anchor| cluster.metrics.read(anchor, COMPUTED)).sum();
    assert!(computed <= TAIL_TOKENS, "{computed}");
}

#[test]
fn erasing_streams_erases_their_copies_on_every_anchor() {
    let mut cluster = Cluster::start();
    begin(&mut cluster, 30);
    let metrics = cluster.metrics.clone();
    cluster.with_gateway(0, async move |gateway| {
        let copies = || (0..3).map(|anchor| metrics.read(anchor, IN_HOST_MEMORY)).sum::<f64>();
        assert!(copies() > 1.8 * STREAMS as f64 * PROMPT_TOKENS as f64, "{}", copies());
        for stream in (0..STREAMS).map(StreamId) {
            gateway.send(act(stream, StreamAction::Erase)).await;
            gateway.answer().await.unwrap_err();
        }
        sleep(crate::caches::PROMPTLY).await;
        assert_eq!(copies(), 0.0);
    });
}
