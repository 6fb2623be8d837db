//! Files that are in the shared cache already, whichever program put them there.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use draftmesh_hub::Rounding;

use crate::checkpoints::llama;
use crate::folders::convert;
use crate::mock::Mock;

type Use = fn(&Mock) -> Result<PathBuf, String>;

const CONVERTED: Use = |hub| hub.resolve("owner/tiny");
const GGUF: Use = |hub| hub.resolve("owner/tiny/tiny.gguf");
const FOLDER: Use = |hub| {
    draftmesh_hub::folder("owner/tiny".as_ref(), |_| true, &hub.settings)
        .map_err(|it| it.to_string())
};

/// A hub whose model is in the cache as another program leaves it, and the folder of its snapshot.
fn cached() -> (Mock, PathBuf) {
    let mut files = llama();
    files.insert("tiny.gguf".into(), convert(&llama()).unwrap());
    files.insert("modules.json".into(), "[]".into());
    for name in
        ["1_Pooling/config.json", "sentence_bert_config.json", "config_sentence_transformers.json"]
    {
        files.insert(name.into(), format!(r#"{{"file": "{name}"}}"#).into());
    }
    let mut hub = Mock::start(files);
    let snapshot = FOLDER(&hub).unwrap();
    fs::remove_dir_all(hub.settings.assets.as_ref().unwrap()).unwrap();
    hub.settings.is_offline = true;
    (hub, snapshot)
}

#[test]
fn a_damaged_file_is_refused_offline_and_fetched_again_online_however_it_is_used() {
    for (using, name) in [
        (CONVERTED, "model-00002-of-00002.safetensors"),
        (CONVERTED, "chat_template.jinja"),
        (GGUF, "tiny.gguf"),
        (FOLDER, "model-00001-of-00002.safetensors"),
        (FOLDER, "1_Pooling/config.json"),
    ] {
        for is_copy_of_link in [false, true] {
            let (mut hub, snapshot) = cached();
            let file = snapshot.join(name);
            let mut bytes = fs::read(&file).unwrap();
            *bytes.last_mut().unwrap() ^= 1;
            if is_copy_of_link {
                fs::remove_file(&file).unwrap();
            }
            fs::write(&file, bytes).unwrap();
            assert!(using(&hub).unwrap_err().contains(&format!("{name} is damaged")));
            hub.settings.is_offline = false;
            using(&hub).unwrap();
            assert!(fs::read(&file).unwrap() == hub.state().files[name], "{name}");
        }
    }
}

/// As [`cached`], but online, and with plain files in place of the links and blobs.
fn cached_without_blobs() -> (Mock, PathBuf) {
    let (mut hub, snapshot) = cached();
    for (name, bytes) in &hub.state().files {
        fs::remove_file(snapshot.join(name)).unwrap();
        fs::write(snapshot.join(name), bytes).unwrap();
    }
    fs::remove_dir_all(snapshot.join("../../blobs")).unwrap();
    hub.settings.is_offline = false;
    (hub, snapshot)
}

/// Makes every lock fail, as in a read-only cache. Permissions would not stop root.
fn forbid_locks(snapshot: &Path) {
    let locks = snapshot.join("../../../.locks");
    fs::remove_dir_all(&locks).unwrap();
    fs::write(locks, "").unwrap();
}

#[test]
fn a_cache_without_blobs_may_be_read_only_and_needs_no_network_after_its_first_use() {
    for (using, starts_offline) in [(GGUF, false), (GGUF, true), (FOLDER, false)] {
        let (mut hub, snapshot) = cached_without_blobs();
        forbid_locks(&snapshot);
        hub.settings.is_offline = starts_offline;
        using(&hub).unwrap();
        hub.settings.is_offline = false;
        hub.state().requests = 0;
        using(&hub).unwrap();
        assert_eq!(hub.state().requests, 0);
    }
}

#[test]
fn damage_in_a_cache_without_blobs_is_found_at_the_first_use_and_at_later_ones() {
    for (using, name) in [(GGUF, "tiny.gguf"), (FOLDER, "1_Pooling/config.json")] {
        for is_first_use in [true, false] {
            let (mut hub, snapshot) = cached_without_blobs();
            if !is_first_use {
                using(&hub).unwrap();
            }
            fs::write(snapshot.join(name), "bad").unwrap();
            if !is_first_use {
                hub.settings.is_offline = true;
                assert!(using(&hub).unwrap_err().contains(&format!("{name} is damaged")));
                hub.settings.is_offline = false;
            }
            using(&hub).unwrap();
            assert!(fs::read(snapshot.join(name)).unwrap() == hub.state().files[name], "{name}");
        }
    }
}

#[test]
fn an_optional_file_whose_blob_is_lost_is_not_taken_to_be_absent() {
    let (hub, snapshot) = cached();
    fs::remove_file(snapshot.join("generation_config.json").canonicalize().unwrap()).unwrap();
    assert!(CONVERTED(&hub).unwrap_err().contains("generation_config.json is damaged"));
}

#[test]
fn a_download_that_lacks_an_optional_file_is_refused_offline_and_completed_online() {
    for (using, name) in [
        (CONVERTED, "generation_config.json"),
        (CONVERTED, "tokenizer_config.json"),
        (CONVERTED, "chat_template.jinja"),
        (FOLDER, "sentence_bert_config.json"),
        (FOLDER, "config_sentence_transformers.json"),
    ] {
        let (mut hub, snapshot) = cached();
        fs::remove_file(snapshot.join(name)).unwrap();
        assert!(using(&hub).unwrap_err().contains(&format!("lacks {name}")), "{name}");
        hub.settings.is_offline = false;
        using(&hub).unwrap();
        assert!(snapshot.join(name).exists(), "{name}");
    }
}

#[test]
fn a_whole_download_that_notes_no_absent_file_is_used_offline() {
    let (hub, snapshot) = cached();
    fs::remove_dir_all(snapshot.join("../../.no_exist")).unwrap();
    assert!(fs::read(CONVERTED(&hub).unwrap()).unwrap() == convert(&llama()).unwrap());
}

#[test]
fn a_saved_list_of_the_commits_files_decides_what_a_download_lacks() {
    let (hub, snapshot) = cached();
    let trees = snapshot.join("../../trees");
    fs::create_dir(&trees).unwrap();
    let list = |name: &str| {
        let tree = serde_json::json!({"files": {"config.json": {}, name: {}}});
        fs::write(trees.join("a".repeat(40) + ".json"), tree.to_string()).unwrap();
    };
    fs::remove_file(snapshot.join("generation_config.json")).unwrap();
    list("adapter_config.json");
    assert!(CONVERTED(&hub).unwrap_err().contains("lacks adapter_config.json"));
    list("README.md");
    CONVERTED(&hub).unwrap();
}

#[test]
fn another_programs_download_is_used_offline_if_it_shows_what_modules_the_model_has() {
    let (hub, snapshot) = cached();
    assert_eq!(FOLDER(&hub).unwrap(), snapshot);
    fs::remove_file(snapshot.join("modules.json")).unwrap();
    assert!(FOLDER(&hub).unwrap_err().contains("lacks modules.json"));
    let absent = snapshot.join("../../.no_exist").join("a".repeat(40));
    fs::create_dir_all(&absent).unwrap();
    fs::write(absent.join("modules.json"), "").unwrap();
    assert_eq!(FOLDER(&hub).unwrap(), snapshot);
}

/// Bug 1628.
#[test]
#[should_panic(expected = "it was converted without its template for tools")]
fn a_download_that_lacks_a_second_template_is_not_taken_for_the_whole_model_offline() {
    const FOR_TOOLS: &str = "additional_chat_templates/tool_use.jinja";
    // The model has the file, which the other program neither fetched nor noted as absent.
    let (hub, snapshot) = cached();
    hub.state().files.insert(FOR_TOOLS.into(), "{{ tools }}{{ messages }}".into());
    fs::remove_file(snapshot.join("../../.no_exist").join("a".repeat(40)).join(FOR_TOOLS)).unwrap();
    let online = Mock::start(hub.state().files.clone());
    let whole = fs::read(CONVERTED(&online).unwrap()).unwrap();
    assert!(whole.windows(11).any(|it| it == b"{{ tools }}"), "the file is never read");

    let is_partial = CONVERTED(&hub).is_ok_and(|file| fs::read(file).unwrap() != whole);
    assert!(!is_partial, "it was converted without its template for tools");
}

/// Bug 1767.
#[test]
#[should_panic(expected = "the cache has every file")]
fn a_cached_model_gets_another_format_without_the_hub_or_the_error_says_how() {
    let mut hub = Mock::start(llama());
    CONVERTED(&hub).unwrap();
    hub.state().refusal = Some(503);
    (hub.settings.rounding, hub.settings.longest_wait) = (Some(Rounding::FourBits), Duration::ZERO);
    let outcome = CONVERTED(&hub);
    hub.settings.is_offline = true;
    CONVERTED(&hub).unwrap();
    if let Err(error) = outcome {
        assert!(error.contains("HF_HUB_OFFLINE"), "the cache has every file, and yet: {error}");
    }
}
