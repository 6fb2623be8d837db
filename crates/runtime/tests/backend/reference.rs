//! Checks that the backend computes the same logits as llama.cpp, apart from rounding.
//!
//! llama.cpp's answers are recorded in `tests/reference`, so that the tests need not build it.
//! `scripts/record-reference` records them again.

use std::ffi::OsStr;
use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

use gguf_rs_lib::format::GGUFTensorType::{F16, Q8_0};
use gguf_rs_lib::format::MetadataValue;
use half::f16;
use model::{Message, Model, Role, Token};
use serde_json::{Value, json};

use crate::files::{FAMILIES, FORMATS, Recipe};
use crate::gpt_oss_and_gemma4::{MODELS, using_all_experts};
use crate::llama_like_files::{LIKE_LLAMA, like_llama};
use crate::small_model::FILE;
use crate::{load, logits_after, random_text};

/// Both round activations to 8 bits, at different points. Logits here have a deviation of about 1.
const TOLERANCE: f32 = 0.06;
const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/reference");

/// llama.cpp's answer to a question about a model, in the form that `ask.py` describes. A recording
/// begins with a digest of both, so that it is never compared with the results of another model.
fn recorded_answer(name: &str, model: &Path, question: &Value) -> Vec<u8> {
    let path = Path::new(FOLDER).join(format!("{name}.bin"));
    let mut digest = blake3::Hasher::new();
    digest.update(&fs::read(model).unwrap()).update(question.to_string().as_bytes());
    let digest = digest.finalize();
    if let Some(python) = std::env::var_os("RECORD_WITH_PYTHON") {
        fs::write(&path, [digest.as_bytes(), &ask(&python, model, question)[..]].concat()).unwrap();
    }
    let recording = fs::read(path).unwrap_or_default();
    let answer = recording.strip_prefix(digest.as_bytes());
    answer.unwrap_or_else(|| panic!("{name} has changed; run scripts/record-reference")).to_vec()
}

fn ask(python: &OsStr, model: &Path, question: &Value) -> Vec<u8> {
    let mut command = Command::new(python);
    command.arg(Path::new(FOLDER).join("ask.py")).arg(model);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(question.to_string().as_bytes()).unwrap();
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success());
    output.stdout
}

/// Compares the logits at a few positions, by the root mean square of their differences.
fn assert_same_logits(name: &str, recipe: &Recipe) {
    let (file, text) = (recipe.write(), random_text(5, 150));
    let passes = [0..3, 3..70, 70..71, 71..150];
    let question = json!({"passes": passes.clone().map(|pass| &text[pass])});
    let theirs = recorded_answer(name, file.path(), &question);
    let theirs = theirs.as_chunks().0.iter().map(|&half| f16::from_le_bytes(half).to_f32());

    let mut model = load(file.path());
    let ours = passes.map(|pass| logits_after(&mut model, &text[..pass.end], pass.start)).concat();
    assert_eq!(ours.len(), theirs.len());
    let squares = ours.iter().zip(theirs).map(|((_, ours), theirs)| (ours - theirs).powi(2));
    let difference = (squares.sum::<f32>() / ours.len() as f32).sqrt();
    println!("{name}: {difference}");
    assert!(difference < TOLERANCE, "{name}: {difference}");
}

#[test]
fn every_family_has_llama_cpps_logits() {
    for family in FAMILIES {
        assert_same_logits(family, &Recipe::new(family, &FORMATS));
    }
    assert_same_logits("mixtral", &Recipe::new("llama", &FORMATS).with_experts("llama"));
}

#[test]
fn gpt_oss_and_gemma_4_have_llama_cpps_logits() {
    for model in MODELS {
        let mut recipe = using_all_experts(model, &FORMATS);
        // llama.cpp rounds the ends of YaRN's blend to whole pairs, which gpt-oss's publisher does not.
        let truncates = (model == "gpt-oss").then_some(MetadataValue::Bool(true));
        recipe
            .metadata
            .extend(truncates.map(|it| ("gpt-oss.rope.scaling.yarn_truncate".into(), it)));
        assert_same_logits(model, &recipe);
    }
}

#[test]
fn the_families_that_have_llamas_tensors_have_llama_cpps_logits() {
    for family in LIKE_LLAMA {
        assert_same_logits(family, &like_llama(family, &FORMATS));
    }
    let mut stretched = like_llama("mistral3", &FORMATS);
    stretched.metadata.retain(|key, _| !key.contains("yarn_log") && !key.contains("temperature"));
    assert_same_logits("yarn", &stretched);
}

#[test]
fn every_format_has_llama_cpps_logits() {
    for format in FORMATS {
        assert_same_logits(&format!("{format:?}").to_lowercase(), &Recipe::new("llama", &[format]));
    }
    let mut float_embeddings = Recipe::new("llama", &[Q8_0]);
    float_embeddings.tensors.get_mut("token_embd.weight").unwrap().1 = F16;
    assert_same_logits("float-embeddings", &float_embeddings);
}

#[test]
fn both_kinds_of_tokenizer_give_llama_cpps_tokens_and_vocabulary() {
    let odd = "It's  the café's 1,024th\r\n\n\ttheme:   図書館 📚 <|im_end|></s> I'LL ";
    let prose = include_str!("../../../stand-in/corpus.txt");
    let texts = [odd, "", prose, include_str!("../reference/code.txt")];
    // Remove the spellings of control tokens from the chats: this backend treats those as plain
    // text, and llama.cpp does not.
    let contents = texts.map(|text| {
        ["<|im_end|>", "<unk>", "<s>", "</s>"]
            .iter()
            .fold(text.to_owned(), |text, it| text.replace(it, ""))
    });
    let chats = contents.clone().map(|content| {
        json!([{"role": "system", "content": "Be brief."}, {"role": "user", "content": content}])
    });
    let question = json!({"texts": texts, "chats": chats});

    let sentence_piece = Recipe::new("llama", &[Q8_0]).write();
    for (name, path) in [("byte-level", &**FILE), ("sentence-piece", sentence_piece.path())] {
        let tokenizer = load(path).tokenizer();
        let pieces = (0..tokenizer.vocabulary_size()).map(|id| tokenizer.bytes(Token(id)));
        let with_length = |piece: &[u8]| [&(piece.len() as u32).to_le_bytes(), piece].concat();
        let mut ours = vec![pieces.flat_map(with_length).collect()];
        ours.extend(texts.map(|text| in_bytes(tokenizer.encode_text(text))));
        ours.extend(contents.iter().map(|content| {
            let chat = [Message::new(Role::System, "Be brief."), Message::new(Role::User, content)];
            in_bytes(tokenizer.encode_chat(&chat))
        }));

        let theirs = recorded_answer(name, path, &question);
        assert_eq!(theirs.len(), ours.len() * blake3::OUT_LEN);
        for (index, (ours, theirs)) in ours.iter().zip(theirs.chunks(blake3::OUT_LEN)).enumerate() {
            assert!(blake3::hash(ours) == *theirs, "{name}: digest {index} differs");
        }
    }
}

fn in_bytes(tokens: Vec<Token>) -> Vec<u8> {
    tokens.into_iter().flat_map(|token| token.0.to_le_bytes()).collect()
}
