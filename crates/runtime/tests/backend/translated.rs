//! SmolLM2-135M-Instruct, drafting for targets that have other vocabularies.

use std::ops::RangeInclusive;
use std::sync::Arc;

use draftmesh_runtime::{CpuDraft, Drafter, Error, load_drafter};
use gguf::{ALIGNMENT, Entry, Gguf};
use gguf_rs_lib::format::MetadataValue;
use model::{
    DraftLimits, DraftSegment, DraftToken, Fingerprint, Gap, Sampling, SequenceId, Token, noise,
};
use tempfile::NamedTempFile;
use tokenizer::{Translation, Vocabulary};

use crate::files::{FORMATS, Recipe, array};
use crate::{load, logits_after, one_thread, small_model};

const GREEDY: Sampling = Sampling { key: 7, temperature: 0.0, top_k: 0, top_p: 1.0, banned: None };
const CONTROLS: [&str; 3] = ["<header>", "<|im_start|>", "<stop>"];
const WORDS: [&str; 10] =
    ["▁Tokyo", "▁Kyoto", "12", "123", "▁the", ".\n", ".\n\n", "Japan", "\n▁▁▁", "\n▁▁▁▁"];
const END: Token = Token(2);
/// How many candidates a drafter gives for a position, if it gives any.
const CANDIDATES: RangeInclusive<usize> = 4..=16;

/// A target with no weights. Its tokens are the [`CONTROLS`], the bytes, and the [`WORDS`].
fn tiny_target() -> Gguf {
    let bytes = (0..=255).map(|byte| (format!("<0x{byte:02X}>"), 6));
    let controls = CONTROLS.map(|it| (it.to_owned(), 3));
    let all = controls.into_iter().chain(bytes).chain(WORDS.map(|it| (it.to_owned(), 1)));
    let (spellings, types) =
        all.map(|(it, kind)| (MetadataValue::String(it), MetadataValue::I32(kind))).unzip();
    let mut recipe = Recipe::new("llama", &FORMATS);
    recipe.tensors.clear();
    recipe.metadata.insert("tokenizer.ggml.tokens".into(), array(spellings));
    recipe.metadata.insert("tokenizer.ggml.token_type".into(), array(types));
    Gguf::open(recipe.write().path()).unwrap()
}

/// The tiny target's tokens for `text`, one for each byte.
fn spell(text: impl AsRef<[u8]>) -> Vec<Token> {
    text.as_ref().iter().map(|&byte| Token(3 + u32::from(byte))).collect()
}

fn word(spelling: &str) -> Token {
    Token(259 + WORDS.iter().position(|&it| it == spelling).unwrap() as u32)
}

/// The small model's file for `target`.
fn translate(target: &Gguf) -> NamedTempFile {
    let model = Gguf::open(&small_model::FILE).unwrap();
    let metadata = Translation::metadata(&model, target).unwrap().unwrap();
    let tensors = model.tensors.iter();
    let entries = tensors.map(|(name, it)| Entry::new(name, it.shape.clone(), it.kind));
    let mut bytes = gguf::header(&metadata, &Vec::from_iter(entries)).unwrap();
    for tensor in model.tensors.values() {
        let start = bytes.len().next_multiple_of(ALIGNMENT);
        bytes.resize(start + tensor.bytes, 0);
        model.read_at(tensor, 0, &mut bytes[start..]).unwrap();
    }
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    file
}

fn try_load(file: &NamedTempFile) -> Result<(Box<dyn Drafter>, Fingerprint), Error> {
    load_drafter(file.path(), one_thread(), Arc::default(), || false)
}

/// The candidates after each of `paths`, from an empty cache.
fn afresh(model: &mut dyn Drafter, text: &[Token], paths: &[Vec<Token>]) -> Vec<Vec<DraftToken>> {
    let (sequence, tokens, paths) = (SequenceId(9), text.to_vec(), paths.to_vec());
    model.forward(&[DraftSegment { sequence, tokens, gap: None, paths }]);
    let candidates = model.candidates(0, &mut GREEDY.into());
    model.free(sequence);
    candidates
}

#[test]
fn it_reads_a_text_in_its_own_pieces_and_answers_in_the_targets_tokens() {
    let (mut model, _) = try_load(&translate(&tiny_target())).unwrap();
    let turn = |text: &str| [&[Token(1)], &spell(text)[..]].concat();
    let question = turn("user\nWhat is the capital of Japan? Answer in one sentence.");
    let answer = turn("assistant\nThe capital of Japan is Tokyo.");
    for (text, expected) in [
        (spell("The capital of France is Paris. The capital of Japan is"), word("▁Tokyo")),
        (spell("code 1234, code 1234, code 1234, code "), word("123")),
        (spell("code 12, code 12, code 12, code "), word("12")),
        (spell("I ran.\n\nI sat.\n\nI ran.\n\nI sat.\n\nI ran.\n\nI sat"), word(".\n\n")),
        (spell("I ran.\nI sat.\nI ran.\nI sat.\nI ran.\nI sat"), word(".\n")),
        (spell("def f(x):\n    return 1\n\ndef g(x):\n    return 2\n\ndef h(x):"), word("\n▁▁▁")),
        (spell(&"鑫 and 鑫 and 鑫 and 鑫".as_bytes()[..26]), spell([0xab])[0]),
        ([question, vec![END], spell("\n"), answer].concat(), END),
    ] {
        let found = afresh(&mut *model, &text, &[Vec::new()])[0][0].token;
        let bytes = text.iter().flat_map(|&token| model.vocabulary().bytes(token)).copied();
        assert_eq!(found, expected, "{}", String::from_utf8_lossy(&Vec::from_iter(bytes)));
    }
}

/// The target is the same model, with its tokens numbered backwards.
#[test]
fn it_draws_the_noise_of_the_targets_tokens_and_positions() {
    let mut target = Gguf::open(&small_model::FILE).unwrap();
    let last = Vocabulary::read(&target).unwrap().size() as u32 - 1;
    for key in ["tokenizer.ggml.tokens", "tokenizer.ggml.token_type"] {
        let values = target.array(key, |it| Some(it.clone())).unwrap();
        target.metadata.insert(key.into(), array(values.into_iter().rev().collect()));
    }
    target.metadata.insert("tokenizer.ggml.eos_token_id".into(), MetadataValue::U32(last - 2));
    let (mut model, _) = try_load(&translate(&target)).unwrap();

    let (mut original, renumber) = (load(&small_model::FILE), |Token(id)| Token(last - id));
    let text = model::Model::tokenizer(&original).encode_text("In the garden she found a");
    let logits = logits_after(&mut original, &text, 0).into_iter();
    let logits = logits.map(|(token, score)| (renumber(token), score)).collect();
    let tokens = Vec::from_iter([Token(5); 20].into_iter().chain(text.into_iter().map(renumber)));
    let (length, gap) = (tokens.len(), Some(Gap { skipped: 0..20, window: 6 }));
    model.forward(&[DraftSegment { sequence: SequenceId(0), tokens, gap, paths: vec![vec![]] }]);
    let mut drawn = std::collections::BTreeSet::new();
    for key in 0..40 {
        let sampling = Sampling { key, temperature: 1.0, ..GREEDY };
        let token = model.candidates(0, &mut sampling.into())[0][0].token;
        assert_eq!(token, sampling.sample(&logits, length), "key {key}");
        drawn.insert(token);
    }
    assert!(drawn.len() > 10, "{drawn:?}");
}

#[test]
fn its_cache_follows_any_sequence_of_calls_and_interruptions() {
    let (file, limits) = (translate(&tiny_target()), Arc::<DraftLimits>::default());
    let (mut model, _) = load_drafter(file.path(), one_thread(), limits.clone(), || false).unwrap();
    let (mut fresh, _) = try_load(&file).unwrap();
    let alphabet =
        [&spell("a  \n1é")[..], &[Token(0), Token(1), word("▁the"), word(".\n\n")]].concat();
    let mut draws = (0..).map(|counter| noise::hash(0, counter) as usize);
    let mut text = |longest: usize| -> Vec<Token> {
        let length = draws.next().unwrap() % (longest + 1);
        draws.by_ref().take(length).map(|it| alphabet[it % alphabet.len()]).collect()
    };
    let mut context = spell("Once upon a time");
    model.select(1);
    // This cut is at the end of a word, which then goes on.
    model.prefill(0, &spell("Once up a time"));
    model.prefill(7, &context[7..]);
    for step in 0..30 {
        let keep = if step % 4 == 3 { context.len() - step % 7 } else { context.len() };
        let (tokens, paths) = (text(if step % 11 == 10 { 20 } else { 3 }), [text(1), text(4)]);
        context.truncate(keep);
        context.extend(&tokens);
        limits.set_interrupted(step % 9 == 8);
        model.prefill(keep, &tokens);
        let expected = match step % 9 {
            8 => vec![Vec::new(); 2],
            _ => afresh(&mut *fresh, &context, &paths),
        };
        assert_eq!(model.draft(&paths, &mut GREEDY.into()), expected, "step {step}");
    }
}

#[test]
fn a_text_of_many_pieces_to_a_token_is_given_less_room_and_no_text_makes_it_fail() {
    let (file, limits) = (translate(&tiny_target()), Arc::<DraftLimits>::default());
    let (mut model, _) = load_drafter(file.path(), one_thread(), limits.clone(), || false).unwrap();
    limits.set_cache_bytes(128 * load(&small_model::FILE).bytes_per_token() as u64);
    let drafts = |model: &mut dyn Drafter, text: &[Token], path: &[Token]| {
        model.prefill(0, text);
        let count = model.draft(&[path.to_vec()], &mut GREEDY.into())[0].len();
        assert!(count == 0 || CANDIDATES.contains(&count), "{count} candidates");
        count > 0
    };
    let digits = [word("123"); 100];
    assert!(!drafts(&mut *model, &digits, &[]));
    let room = model.context_tokens();
    assert!(drafts(&mut *model, &digits[..room], &[]));
    assert!(!drafts(&mut *model, &[], &[]));
    assert!(!drafts(&mut *model, &digits[..1], &digits));
    assert!(drafts(&mut *model, &[Token(u32::MAX); 3], &spell([0xff, 0x80])));
}

#[test]
fn it_has_the_targets_fingerprint_except_to_a_program_that_knows_no_translations() {
    let (target, original) = (tiny_target(), Gguf::open(&small_model::FILE).unwrap());
    let fingerprint = |file| Vocabulary::read(file).unwrap().fingerprint();
    let file = translate(&target);
    assert_eq!(try_load(&file).unwrap().1, fingerprint(&target));
    let plain = CpuDraft::load(file.path(), one_thread()).unwrap();
    assert_eq!(plain.vocabulary_fingerprint(), fingerprint(&original));
    assert!(Translation::metadata(&original, &original).unwrap().is_none());
}

#[test]
fn a_damaged_or_hostile_copy_of_the_targets_vocabulary_is_refused() {
    let long = array(vec![MetadataValue::String("a".repeat(1001)); 269]);
    for (key, value) in [
        ("tokens", None),
        ("tokens", Some(long)),
        ("token_type", Some(array(vec![MetadataValue::I32(1)]))),
        ("eos_token_id", Some(MetadataValue::U32(269))),
        ("model", Some(MetadataValue::U32(0))),
    ] {
        let mut recipe = Recipe::new("llama", &FORMATS);
        let plain = Gguf::open(recipe.write().path()).unwrap();
        let metadata = Translation::metadata(&plain, &tiny_target()).unwrap().unwrap();
        recipe.metadata = metadata.data.into_iter().collect();
        let (mut sound, _) = try_load(&recipe.write()).unwrap();
        let count = afresh(&mut *sound, &spell("the é\n"), &[spell([0xc3])])[0].len();
        assert!(CANDIDATES.contains(&count), "{count} candidates");
        let key = format!("draftmesh.target.tokenizer.ggml.{key}");
        recipe.metadata.remove(&key);
        recipe.metadata.extend(value.map(|value| (key.clone(), value)));
        let refusal = try_load(&recipe.write()).err().unwrap().to_string();
        assert!(refusal.contains("target's vocabulary"), "{key}: {refusal}");
    }
}
