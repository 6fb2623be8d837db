//! It computes what llama.cpp does, but for rounding.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::path::Path;

use gguf_rs_lib::format::GGUFTensorType::{F16, Q8_0};
use llama::{CacheType, LlamaTarget, Settings, Weights};
use model::{Message, Model, Role};

use crate::files::{FAMILIES, FORMATS, Recipe};
use crate::small_model::FILE;
use crate::{load, logits_after, random_text};

/// Both round activations to 8 bits, at different points. Logits here have a deviation of about 1.
const TOLERANCE: f32 = 0.06;

fn reference(path: &Path) -> LlamaTarget {
    let settings = Settings {
        context_tokens: 512,
        slots: 1,
        cache: CacheType::F16,
        threads: NonZero::<u16>::MIN,
    };
    LlamaTarget::new(Weights::load(path).unwrap(), settings).unwrap()
}

/// The root mean square of the differences between the two backends' logits, at a few positions.
fn difference(recipe: &Recipe) -> f32 {
    let (file, text) = (recipe.write(), random_text(5, 150));
    let (mut ours, mut theirs) = (load(file.path()), reference(file.path()));
    let mut squares = Vec::new();
    for (cached, end) in [(0, 3), (3, 70), (70, 71), (71, 150)] {
        let ours = BTreeMap::from_iter(logits_after(&mut ours, &text[..end], cached));
        let theirs = logits_after(&mut theirs, &text[..end], cached);
        squares.extend(theirs.iter().map(|(token, logit)| (logit - ours[token]).powi(2)));
    }
    (squares.iter().sum::<f32>() / squares.len() as f32).sqrt()
}

#[test]
fn every_family_has_llama_cpps_logits() {
    for family in FAMILIES {
        let difference = difference(&Recipe::new(family, &FORMATS));
        println!("{family}: {difference}");
        assert!(difference < TOLERANCE, "{family}: {difference}");
    }
}

#[test]
fn every_format_has_llama_cpps_logits() {
    let mut float_embeddings = Recipe::new("llama", &[Q8_0]);
    float_embeddings.tensors.get_mut("token_embd.weight").unwrap().1 = F16;
    for recipe in
        FORMATS.map(|format| Recipe::new("llama", &[format])).into_iter().chain([float_embeddings])
    {
        let (format, difference) = (recipe.tensors["token_embd.weight"].1, difference(&recipe));
        println!("{format:?}: {difference}");
        assert!(difference < TOLERANCE, "{format:?}: {difference}");
    }
}

#[test]
fn both_kinds_of_tokenizer_give_llama_cpps_tokens_and_vocabulary() {
    let sentence_piece = Recipe::new("llama", &[Q8_0]).write();
    let odd = "It's  the café's 1,024th\r\n\n\ttheme:   図書館 📚 <|im_end|></s> I'LL ";
    for path in [&**FILE, sentence_piece.path()] {
        let (ours, theirs) = (load(path).tokenizer(), Weights::load(path).unwrap().tokenizer());
        assert_eq!(ours.fingerprint(), theirs.fingerprint());
        for text in
            [odd, "", include_str!("../../../stand-in/corpus.txt"), include_str!("files.rs")]
        {
            assert_eq!(ours.encode_text(text), theirs.encode_text(text));
            let chat = [Message::new(Role::System, "Be brief."), Message::new(Role::User, text)];
            assert_eq!(ours.encode_chat(&chat), theirs.encode_chat(&chat));
        }
    }
}
