//! A conversion's tokens mean what its checkpoint says, and nothing is inferred from their spelling.

use model::{Chat, Message, Model, PromptForm, Role, Token};
use runtime::CpuTarget;
use serde_json::{Value, json};

use crate::checkpoints::{Files, llama, save, with};
use crate::tokenizers::FIRST_ADDED;
use crate::{load, logits_after, offline};

fn model(files: &Files) -> CpuTarget {
    let scratch = tempfile::tempdir().unwrap();
    let folder = scratch.path().join("tiny");
    save(files, &folder);
    load(&draftmesh_hub::resolve(&folder, &offline(scratch.path())).unwrap())
}

fn tokenizer_file() -> Value {
    serde_json::from_slice(&llama()["tokenizer.json"]).unwrap()
}

#[test]
fn a_token_that_ends_another_familys_replies_does_not_end_this_models() {
    let token = Token(FIRST_ADDED + 4);
    for (spelling, is_special) in [("</s>", false), ("<eos>", false), ("<|endoftext|>", true)] {
        let mut added = tokenizer_file()["added_tokens"].take();
        added[4] = json!({"id": token.0, "content": spelling, "special": is_special});
        let model = model(&with(llama(), "tokenizer.json", "added_tokens", added));
        let tokenizer = model.tokenizer();
        let prompt = tokenizer.encode_chat(&[Message::new(Role::User, spelling)]);
        assert_eq!(prompt.contains(&token), !is_special, "{spelling}");
        assert_eq!(tokenizer.bytes(token).is_empty(), is_special, "{spelling}");
        assert!(logits_after(model, &prompt).iter().any(|it| it.0 == token), "{spelling}");
    }
}

#[test]
fn a_template_gets_exactly_the_tokens_that_the_tokenizer_names() {
    let (bos, halt) = (Some(FIRST_ADDED), Some(FIRST_ADDED + 3));
    for (variable, key, value, expected) in [
        ("bos_token", "bos_token", json!("<bos>"), bos),
        ("bos_token", "bos_token", json!(null), None),
        ("bos_token", "bos_token", json!("<halt>"), halt),
        ("eos_token", "eos_token", json!(null), None),
        ("pad_token", "pad_token", json!("<halt>"), halt),
        ("unk_token", "unk_token", json!({"content": "<halt>"}), halt),
        ("boi_token", "extra_special_tokens", json!({"boi_token": "<halt>"}), halt),
    ] {
        let mut files = with(llama(), "tokenizer_config.json", key, value);
        let template = format!("{{{{ {variable} }}}}{{{{ messages[-1].content }}}}");
        files.insert("chat_template.jinja".into(), template.into());
        let prompt = model(&files).tokenizer().encode_chat(&[Message::new(Role::User, "x")]);
        let expected = Vec::from_iter(expected.into_iter().chain([b'x'.into()]).map(Token));
        assert_eq!(prompt, expected, "{variable}");
    }
}

#[test]
fn only_the_listed_pairs_are_merged_and_in_their_order() {
    let [x, z, xy, yz, xyz]: [u32; 5] = [b'x'.into(), b'z'.into(), 337, 338, 339];
    for (merges, ignore_merges, expected) in [
        (json!(["x y", "y z", "x yz"]), false, vec![xy, z]),
        (json!(["y z", "x y", "xy z"]), false, vec![x, yz]),
        (json!(["x y", "y z", "xy z"]), false, vec![xyz]),
        (json!(["x y"]), false, vec![xy, z]),
        (json!(["x y"]), true, vec![xyz]),
    ] {
        let mut vocab = tokenizer_file()["model"]["vocab"].take();
        vocab.as_object_mut().unwrap().retain(|_, id| id.as_u64() < Some(xy.into()));
        for (spelling, id) in [("xy", xy), ("yz", yz), ("xyz", xyz)] {
            vocab[spelling] = json!(id);
        }
        let bpe = json!({"type": "BPE", "vocab": vocab, "merges": merges, "ignore_merges": ignore_merges});
        let tokens =
            model(&with(llama(), "tokenizer.json", "model", bpe)).tokenizer().encode_text("xyz");
        assert_eq!(tokens[1..], Vec::from_iter(expected.into_iter().map(Token)), "{merges}");
    }
}

#[test]
fn a_character_with_no_token_is_refused_in_a_callers_text_but_not_in_the_fingerprints_chats() {
    let mut bpe = tokenizer_file()["model"].take();
    // The first byte of every emoji, one of which is in those chats.
    bpe["vocab"].as_object_mut().unwrap().retain(|_, id| *id != 0xf0);
    bpe["merges"] = json!([]);
    let model = model(&with(llama(), "tokenizer.json", "model", bpe));
    for form in [PromptForm::Templated, PromptForm::Text] {
        let prompt = |text| {
            let chat =
                Chat { form: form.clone(), ..Chat::new(vec![Message::new(Role::User, text)]) };
            chat.prompt(&*model.tokenizer())
        };
        assert!(prompt("a \u{1f642}").unwrap_err().message.contains("U+1F642"));
        prompt("a caf\u{e9}").unwrap();
    }
    model::check_fixed_chats(&model).unwrap();
}

#[test]
fn a_tag_that_is_not_special_is_text_in_a_file_that_does_not_list_its_end_tokens() {
    let token = Token(FIRST_ADDED + 4);
    let mut added = tokenizer_file()["added_tokens"].take();
    added[4] = json!({"id": token.0, "content": "</s>", "special": false});
    let mut bytes =
        crate::folders::convert(&with(llama(), "tokenizer.json", "added_tokens", added)).unwrap();
    // A standard GGUF file lacks this key.
    let key = b"draftmesh.lists_all_end_tokens";
    let place = bytes.windows(key.len()).position(|it| it == key).unwrap();
    bytes[place] = b'x';
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    let (model, question) = (load(file.path()), [Token(1)]);
    let tokenizer = model.tokenizer();
    assert_eq!(tokenizer.bytes(token), b"</s>", "the tag is plain text");
    assert!(logits_after(model, &question).iter().any(|it| it.0 == token));

    // Peers cannot tell this from the earlier reading, but a ledger can.
    let settings = runtime::Settings { guesses_end_tokens: true, ..Default::default() };
    let hardware =
        cpu::Hardware { threads: 1.try_into().unwrap(), instructions: cpu::InstructionSet::best() };
    let earlier = CpuTarget::load(file.path(), &settings, hardware).unwrap().tokenizer();
    assert_eq!(earlier.bytes(token), b"");
    assert_eq!(tokenizer.fingerprint(), earlier.text_fingerprint());
    assert_ne!(tokenizer.text_fingerprint(), earlier.text_fingerprint());
}

#[test]
fn a_user_cannot_write_an_added_token_that_is_a_marker_and_loses_none_of_its_text() {
    let token = Token(FIRST_ADDED + 4);
    for (marker, is_in_replies) in [("<tool_call>", true), ("<tool_response>", false)] {
        let mut added = tokenizer_file()["added_tokens"].take();
        added[4] = json!({"id": token.0, "content": marker, "special": false});
        let tokenizer = model(&with(llama(), "tokenizer.json", "added_tokens", added)).tokenizer();
        let [user, assistant] = [Role::User, Role::Assistant].map(|role| {
            tokenizer.encode_chat(&[Message::new(Role::User, "Hi"), Message::new(role, marker)])
        });
        assert_eq!((user.contains(&token), assistant.contains(&token)), (false, is_in_replies));
        let text = Vec::from_iter(user.iter().flat_map(|&token| tokenizer.bytes(token)).copied());
        assert!(String::from_utf8_lossy(&text).contains(marker));
    }
}

/// GGUF's numbers for the types of metadata.
const U32: [u8; 4] = 4u32.to_le_bytes();
const STRING: [u8; 4] = 8u32.to_le_bytes();
const ARRAY: [u8; 4] = 9u32.to_le_bytes();

fn gguf_string(text: &str) -> Vec<u8> {
    [&(text.len() as u64).to_le_bytes(), text.as_bytes()].concat()
}

/// Loads `files` as a standard GGUF file, which has none of a conversion's own keys, and has this `key`.
fn standard_model(files: &Files, key: &str, value: &[u8]) -> CpuTarget {
    let (mut bytes, own) = (crate::folders::convert(files).unwrap(), b"draftmesh.");
    while let Some(place) = bytes.windows(own.len()).position(|it| it == own) {
        bytes[place] = b'x';
    }
    // A description pads the new entries to 256 bytes, so that the tensors stay aligned.
    let mut entries =
        [&gguf_string(key), value, &gguf_string("general.description"), &STRING].concat();
    entries.extend(gguf_string(&" ".repeat(256 - size_of::<u64>() - entries.len())));
    // The header ends with the number of entries.
    let count = u64::from_le_bytes(bytes[16..24].try_into().unwrap()) + 2;
    bytes.splice(16..24, count.to_le_bytes().into_iter().chain(entries));
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    load(file.path())
}

#[test]
fn a_template_gets_the_padding_token_that_a_standard_file_names() {
    let (halt, x) = (Token(FIRST_ADDED + 3), Token(b'x'.into()));
    let mut files = with(llama(), "tokenizer_config.json", "pad_token", json!("<halt>"));
    files.insert("chat_template.jinja".into(), "{{ pad_token }}{{ messages[-1].content }}".into());
    let id = [U32, halt.0.to_le_bytes()].concat();
    let model = standard_model(&files, "tokenizer.ggml.padding_token_id", &id);
    let prompt = model.tokenizer().encode_chat(&[Message::new(Role::User, "x")]);
    assert_eq!(prompt.last(), Some(&x));
    assert!(prompt.ends_with(&[halt, x]), "the template got no padding token");
}

#[test]
fn only_the_pairs_that_a_standard_file_lists_are_merged() {
    let ([xy, yz, xyz], merges) = ([337u32, 338, 339], ["y z", "x y", "xy z"]);
    let mut vocab = tokenizer_file()["model"]["vocab"].take();
    vocab.as_object_mut().unwrap().retain(|_, id| id.as_u64() < Some(xy.into()));
    (vocab["xy"], vocab["yz"], vocab["xyz"]) = (xy.into(), yz.into(), xyz.into());
    let bpe = json!({"type": "BPE", "vocab": vocab, "merges": merges, "ignore_merges": false});
    let mut list = [&ARRAY[..], &STRING, &(merges.len() as u64).to_le_bytes()].concat();
    list.extend(merges.into_iter().flat_map(gguf_string));
    let files = with(llama(), "tokenizer.json", "model", bpe);
    let tokens =
        standard_model(&files, "tokenizer.ggml.merges", &list).tokenizer().encode_text("xyzz");
    assert!(!tokens.contains(&Token(xyz)), "a pair that is not listed was merged");
    assert_eq!(tokens[1..], [b'x'.into(), yz, b'z'.into()].map(Token));
}
