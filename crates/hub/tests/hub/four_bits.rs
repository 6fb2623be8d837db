//! Conversions to 4 bits.

use std::fs;
use std::path::{Path, PathBuf};

use cpu::StoredTensor;
use draftmesh_hub::{Rounding, Settings, has_four_bits};
use model::Token;
use safetensors::tensor::{Dtype, SafeTensors};
use serde_json::json;

use crate::checkpoints::{Files, HIDDEN, WIDTH, checkpoint, encode, llama, random, save};
use crate::mock::Mock;
use crate::tokenizers::Style;
use crate::{load, logits_after, offline, relative_error};

/// Its conversions to 8 bits and to 4.
fn conversions(files: &Files, scratch: &Path) -> [PathBuf; 2] {
    save(files, &scratch.join("tiny"));
    [Rounding::EightBits, Rounding::FourBits].map(|it| convert(scratch, Some(it)))
}

fn convert(scratch: &Path, rounding: Option<Rounding>) -> PathBuf {
    let settings = Settings { rounding, ..offline(scratch) };
    draftmesh_hub::resolve(&scratch.join("tiny"), &settings).unwrap()
}

fn mixture(family: &str) -> Files {
    let keys = json!({"model_type": family, "num_local_experts": 4, "num_experts_per_tok": 4});
    checkpoint(keys, Style::Mistral, Dtype::BF16)
}

fn weights(file: &Path, name: &str) -> Vec<f32> {
    let file = gguf::Gguf::open(file).unwrap();
    let tensor = StoredTensor::all(&file).find(|it| it.name == name).unwrap();
    tensor.read(0..tensor.rows()).unwrap()
}

/// Makes one row of a saved tensor 16 times as long.
fn lengthen(files: &mut Files, name: &str, row: usize) {
    let find = |bytes: &[u8]| {
        let tensor = SafeTensors::deserialize(bytes).ok()?.tensor(name).ok()?;
        Some((tensor.data().as_ptr().addr() - bytes.as_ptr().addr(), tensor.shape().to_vec()))
    };
    let ((start, shape), bytes) = files.values_mut().find_map(|it| Some((find(it)?, it))).unwrap();
    let mut values = random(name, &shape, 0.0);
    values[row * WIDTH..][..WIDTH].iter_mut().for_each(|value| *value *= 16.0);
    let changed = encode(values, Dtype::BF16);
    bytes[start..][..changed.len()].copy_from_slice(&changed);
}

#[test]
fn a_model_in_four_bits_is_much_smaller_and_has_nearly_the_same_logits() {
    for files in [llama(), mixture("mixtral")] {
        let scratch = tempfile::tempdir().unwrap();
        let [eight, four] = conversions(&files, scratch.path());
        assert!(has_four_bits(&four) && !has_four_bits(&eight));
        let [large, small] = [&eight, &four].map(|it| it.metadata().unwrap().len());
        assert!(small < large * 2 / 3, "{small} of {large}");
        let [exact, found] = [&eight, &four].map(|path| logits_after(load(path), &[Token(40)]));
        let exact = Vec::from_iter(exact.iter().map(|it| it.1));
        let error = relative_error(found.iter().map(|it| it.1), &exact);
        assert!(error < 0.4, "{error}");
    }
}

#[test]
fn a_mixture_has_four_bits_only_in_its_experts() {
    for (files, is_mixture) in [(llama(), false), (mixture("mixtral"), true)] {
        let scratch = tempfile::tempdir().unwrap();
        let files = conversions(&files, scratch.path());
        for (part, is_kept) in [("attn_v", true), ("attn_q", is_mixture)] {
            let [exact, found] =
                files.each_ref().map(|it| weights(it, &format!("blk.0.{part}.weight")));
            assert_eq!(exact == found, is_kept, "{part}");
        }
    }
}

#[test]
fn only_the_column_of_a_neuron_with_long_rows_is_made_more_exact() {
    const NEURON: usize = 100;
    let fused_row = (2 * 2 + 1) * HIDDEN + NEURON;
    for (mut files, saved, row, down, expert) in [
        (llama(), "mlp.up_proj", NEURON, "ffn_down", 0),
        (mixture("mixtral"), "block_sparse_moe.experts.3.w1", NEURON, "ffn_down_exps", 3),
        (mixture("granitemoe"), "block_sparse_moe.input_linear", fused_row, "ffn_down_exps", 2),
    ] {
        let scratch = tempfile::tempdir().unwrap();
        lengthen(&mut files, &format!("model.layers.1.{saved}.weight"), row);
        let name = format!("blk.1.{down}.weight");
        let [exact, found] = conversions(&files, scratch.path()).map(|it| weights(&it, &name));
        let matrices = exact.chunks(WIDTH * HIDDEN).zip(found.chunks(WIDTH * HIDDEN));
        for (index, (exact, found)) in matrices.enumerate() {
            for column in 0..HIDDEN {
                let of =
                    |matrix: &[f32]| Vec::from_iter(matrix.chunks(HIDDEN).map(|it| it[column]));
                let (error, is_outlier) =
                    (relative_error(of(found), &of(exact)), (index, column) == (expert, NEURON));
                assert!(
                    error < 0.14 && (error < 0.03) == is_outlier,
                    "{saved}, {index}, {column}: {error}"
                );
            }
        }
    }
}

/// If this fails and the change is meant, the conversion needs a new version.
#[test]
fn the_bytes_and_the_logits_are_the_same_on_every_machine() {
    let (scratch, mut files) = (tempfile::tempdir().unwrap(), llama());
    lengthen(&mut files, "model.layers.0.mlp.gate_proj.weight", 300);
    let [_, file] = conversions(&files, scratch.path());
    let logits = logits_after(load(&file), &[40, 41, 42, 43, 44, 45].map(Token));
    let logits = Vec::from_iter(logits.iter().flat_map(|it| it.1.to_le_bytes()));
    let digests =
        [fs::read(&file).unwrap(), logits].map(|it| blake3::hash(&it).to_hex()[..16].to_owned());
    assert_eq!(digests, ["385b4215ebeccbe3", "6fb838cc1510a837"]);
}

#[test]
fn a_small_model_gets_eight_bits_if_the_choice_is_left_open() {
    let scratch = tempfile::tempdir().unwrap();
    let [eight, _] = conversions(&llama(), scratch.path());
    assert_eq!(convert(scratch.path(), None), eight);
}

#[test]
fn a_conversion_is_found_with_the_choice_left_open_after_its_download_was_deleted() {
    let mut hub = Mock::start(llama());
    hub.settings.rounding = Some(Rounding::FourBits);
    let file = hub.resolve("owner/tiny").unwrap();
    fs::remove_dir_all(hub.settings.downloads.as_ref().unwrap()).unwrap();
    (hub.settings.rounding, hub.settings.is_offline) = (None, true);
    assert_eq!(hub.resolve("owner/tiny"), Ok(file));
}
