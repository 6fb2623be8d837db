//! A file that cannot be served gets an error that says why.

use std::fs;
use std::path::Path;

use draftmesh_runtime::{CpuDraft, CpuTarget, Error, Settings};
use gguf::Error::{Damaged, NotGguf, Unreadable};
use gguf_rs_lib::format::GGUFTensorType::*;
use gguf_rs_lib::format::MetadataValue;
use model::{Chat, Message, Model, Role};

use crate::files::Recipe;
use crate::{load, logits_after, one_thread, random_text};

pub(crate) fn refusal(recipe: &Recipe) -> String {
    let outcome = CpuTarget::load(recipe.write().path(), &Settings::default(), one_thread());
    outcome.err().expect("it is refused").to_string()
}

#[test]
fn a_missing_foreign_or_truncated_file_is_an_error() {
    let file = Recipe::new("llama", &[Q4_0]).write();
    let whole = fs::read(&file).unwrap();
    let load = |bytes: &[u8]| {
        fs::write(&file, bytes).unwrap();
        CpuDraft::load(file.path(), one_thread()).err()
    };
    assert!(matches!(load(b"<html>Not found</html>"), Some(Error::File(NotGguf))));
    for length in [4, 1000, 100_000, whole.len() - 1000] {
        assert!(matches!(load(&whole[..length]), Some(Error::File(Damaged(_)))), "cut at {length}");
    }
    assert!(matches!(
        CpuDraft::load("absent".as_ref(), one_thread()),
        Err(Error::File(Unreadable(_)))
    ));
}

#[test]
fn whatever_is_not_supported_is_named() {
    let text = |text: &str| MetadataValue::String(text.into());
    for (key, value, named) in [
        (
            "general.architecture",
            text("mamba"),
            "mamba is not supported. The architectures that are",
        ),
        ("tokenizer.ggml.model", text("bert"), "tokenizer bert"),
        ("llama.rope.scaling.type", text("longrope"), "longrope"),
        ("llama.expert_count", MetadataValue::U32(8), "expert_used_count is missing"),
        ("llama.rope.dimension_count", MetadataValue::U32(15), "rope.dimension_count"),
        ("llama.block_count", MetadataValue::U32(3), "blk.2.attn_norm.weight is missing"),
        ("llama.block_count", MetadataValue::U32(1), "the tensor blk.1."),
        ("llama.feed_forward_length", MetadataValue::U32(64), "ffn_gate.weight has the shape"),
        ("split.count", MetadataValue::U16(2), "in 2 files; give the first"),
    ] {
        let mut recipe = Recipe::new("llama", &[Q4_0]);
        recipe.metadata.insert(key.into(), value);
        assert!(refusal(&recipe).contains(named), "{}", refusal(&recipe));
    }
    assert!(refusal(&Recipe::new("llama", &[Q4_0, Q2_K])).contains("Q2_K, of blk.0."));
}

#[test]
fn a_model_in_several_files_is_the_same_model_and_needs_them_all() {
    let (mut recipe, folder) = (Recipe::new("qwen3moe", &[Q4_0]), tempfile::tempdir().unwrap());
    let paths = [1, 2, 3].map(|part| folder.path().join(format!("big-{part:05}-of-00003.gguf")));
    (0..3).for_each(|part| recipe.write_part(&paths[part], part, 3));
    let (mut split, text) = (load(&paths[0]), random_text(8, 20));
    let expected = logits_after(&mut load(recipe.write().path()), &text, 0);
    assert_eq!(logits_after(&mut split, &text, 0), expected);
    assert_eq!(model::name(Some(&paths[0])), "big");

    recipe.overwrites = recipe.tensors.keys().map(|name| (name.clone(), vec![0])).collect();
    recipe.write_part(&paths[2], 2, 3);
    assert_ne!(load(&paths[0]).weights_fingerprint(), split.weights_fingerprint());

    let refusal = |path: &Path| CpuDraft::load(path, one_thread()).err().unwrap().to_string();
    assert!(refusal(&paths[1]).contains("give the first"));
    fs::remove_file(&paths[2]).unwrap();
    assert!(refusal(&paths[0]).contains("big-00003-of-00003.gguf, but the file cannot be read"));
}

#[test]
fn a_file_with_no_chat_template_drafts_as_it_is_and_serves_with_one_that_is_given() {
    let mut recipe = Recipe::new("llama", &[Q4_0]);
    recipe.metadata.remove("tokenizer.chat_template");
    assert!(refusal(&recipe).contains("--chat-template"));
    let file = recipe.write();
    assert!(CpuDraft::load(file.path(), one_thread()).is_ok());

    let with = |template: &str| {
        let settings = Settings { chat_template: Some(template.into()), ..Settings::default() };
        CpuTarget::load(file.path(), &settings, one_thread())
    };
    assert!(matches!(with("{% for"), Err(Error::Tokenizer(tokenizer::Error::Template(_)))));
    let model = with("Q: {{ messages[0].content }}").unwrap();
    let (tokenizer, chat) = (model.tokenizer(), Chat::new(vec![Message::new(Role::User, "the")]));
    assert_eq!(tokenizer.encode_chat(&chat.messages), tokenizer.encode_text("Q: the"));
    assert_ne!(
        model.weights_and_settings(),
        with("A: {{ messages[0].content }}").unwrap().weights_and_settings()
    );
}

#[test]
fn the_fingerprint_depends_on_the_weights_but_not_on_the_template_or_the_context() {
    let fingerprint = |family, settings| {
        let file = Recipe::new(family, &[Q4_0]).write();
        model::fingerprint(&mut CpuTarget::load(file.path(), &settings, one_thread()).unwrap())
    };
    let chat_template = Some("Q: {{ messages[0].content }}".into());
    let other = Settings { chat_template, context_tokens: Some(512), ..Settings::default() };
    assert_eq!(fingerprint("llama", other), fingerprint("llama", Settings::default()));
    assert_ne!(
        fingerprint("qwen2", Settings::default()),
        fingerprint("llama", Settings::default())
    );
}

#[test]
fn the_context_is_8192_tokens_unless_another_that_the_model_has_is_asked_for() {
    let file = Recipe::new("llama", &[Q4_0]).write();
    assert_eq!(load(file.path()).context_tokens(), 8192);
    let settings = Settings { context_tokens: Some(20_000), ..Settings::default() };
    let error = CpuTarget::load(file.path(), &settings, one_thread()).err().unwrap();
    assert!(error.to_string().contains("this model's 16384"), "{error}");
}
