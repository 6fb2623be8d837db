//! The smaller copy with which terminals draft.

use std::fs;
use std::path::{Path, PathBuf};

use cpu::StoredTensor;
use draftmesh_hub::smaller_copy;
use model::Token;
use safetensors::tensor::Dtype;
use serde_json::json;

use crate::checkpoints::{Files, checkpoint, llama, save};
use crate::exact::write_exact_copy;
use crate::tokenizers::Style;
use crate::{load, logits_after, offline, relative_error};

fn converted(files: &Files, scratch: &Path) -> PathBuf {
    save(files, &scratch.join("tiny"));
    draftmesh_hub::resolve(&scratch.join("tiny"), &offline(scratch)).unwrap()
}

#[test]
fn a_copy_has_nearly_the_weights_and_logits_of_a_conversion_or_of_a_standard_file() {
    let experts =
        json!({"model_type": "mixtral", "num_local_experts": 4, "num_experts_per_tok": 4});
    for files in [llama(), checkpoint(experts, Style::Mistral, Dtype::BF16)] {
        let scratch = tempfile::tempdir().unwrap();
        let (rotated, standard) =
            (converted(&files, scratch.path()), scratch.path().join("standard"));
        write_exact_copy(&rotated, &files, &standard);
        for target in [rotated, standard] {
            let copy = target.with_extension("copy");
            assert!(smaller_copy(&target, &copy).unwrap());
            let [before, after] = [&target, &copy].map(|path| gguf::Gguf::open(path).unwrap());
            for (before, after) in StoredTensor::all(&before).zip(StoredTensor::all(&after)) {
                let [old, new] = [&before, &after].map(|it| it.read(0..it.rows()).unwrap());
                let error = relative_error(new, &old);
                assert!(error < 0.08, "{}: {error}", before.name);
            }
            let [old, new] = [&target, &copy].map(|path| logits_after(load(path), &[Token(40)]));
            let old = Vec::from_iter(old.iter().map(|it| it.1));
            assert!(relative_error(new.iter().map(|it| it.1), &old) < 0.3);
        }
    }
}

/// If this fails and the change is meant, raise `SMALLER_COPY_VERSION`.
#[test]
fn a_copy_has_the_same_bytes_on_every_machine_and_is_not_copied_again() {
    let scratch = tempfile::tempdir().unwrap();
    let [copy, again] = ["copy", "again"].map(|name| scratch.path().join(name));
    assert!(smaller_copy(&converted(&llama(), scratch.path()), &copy).unwrap());
    assert_eq!(
        &blake3::hash(&fs::read(&copy).unwrap()).to_hex()[..32],
        "45247ab6c6fc396c04dcbba9313d7919"
    );
    assert!(!smaller_copy(&copy, &again).unwrap() && !again.exists());
}

#[test]
fn a_file_that_is_cut_short_gets_an_error_and_no_copy() {
    let scratch = tempfile::tempdir().unwrap();
    let (target, copy) = (converted(&llama(), scratch.path()), scratch.path().join("copy"));
    fs::write(&target, &fs::read(&target).unwrap()[..100_000]).unwrap();
    assert!(smaller_copy(&target, &copy).unwrap_err().to_string().contains("cut short"));
    assert!(!copy.exists());
}
