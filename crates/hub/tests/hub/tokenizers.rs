//! Tiny tokenizers, with the steps that each family's `tokenizer.json` lists.

use serde_json::{Value, json};

/// The families cut this into words differently, and only some compose its accent.
pub(crate) const TEXT: &str =
    "It'S 12345 o'clock,\n\n  said McCoy/ <tool>at the cafe\u{301}!\r\n/ the  end \u{1f642} 12345";
pub(crate) const TEMPLATE: &str = "{% for m in messages %}<|turn|>{{ m.role }}\n{{ m.content }}{{ eos_token }}{% endfor %}<|turn|>assistant\n";
/// The ids of `<bos>`, `<stop>`, `<|turn|>`, `<halt>` and `<tool>` begin here.
pub(crate) const FIRST_ADDED: u32 = 340;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Style {
    Gpt2,
    SmolLm,
    Llama2,
    Llama3,
    Mistral,
    Tekken,
    Qwen,
    Qwen35,
    Gemma,
    GptOss,
}

pub(crate) fn tokenizer(style: Style) -> Value {
    let bytes = |cuts| json!({"type": "ByteLevel", "add_prefix_space": false, "trim_offsets": true, "use_regex": cuts});
    let then_bytes =
        |first, cuts| json!({"type": "Sequence", "pretokenizers": [first, bytes(cuts)]});
    let split = |pattern, behavior| json!({"type": "Split", "pattern": pattern, "behavior": behavior, "invert": false});
    let regex = |regex: &str| then_bytes(split(json!({"Regex": regex}), "Isolated"), false);
    let qwen = r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+|\p{N}| ?[^\s\p{L}\p{N}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+";
    let tekken = r"[^\r\n\p{L}\p{N}]?[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]*[\p{Ll}\p{Lm}\p{Lo}\p{M}]+|[^\r\n\p{L}\p{N}]?[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]+[\p{Ll}\p{Lm}\p{Lo}\p{M}]*|\p{N}| ?[^\s\p{L}\p{N}]+[\r\n/]*|\s*[\r\n]+|\s+(?!\S)|\s+";
    let replace = json!({"type": "Replace", "pattern": {"String": " "}, "content": "▁"});
    let prepend = json!({"type": "Prepend", "prepend": "▁"});
    let none = Value::Null;
    let (normalizer, pre_tokenizer) = match style {
        Style::Gpt2 => (none, bytes(true)),
        Style::SmolLm => {
            (none, then_bytes(json!({"type": "Digits", "individual_digits": true}), true))
        }
        Style::Llama3 => (none, regex(&qwen.replace(r"|\p{N}|", r"|\p{N}{1,3}|"))),
        Style::Tekken => (none, regex(tekken)),
        Style::GptOss => {
            let suffix = "(?i:'s|'t|'re|'ve|'m|'ll|'d)?";
            let with_suffixes = tekken.replacen("]+|", &format!("]+{suffix}|"), 1);
            (
                none,
                regex(&with_suffixes.replace(r"*|\p{N}|", &format!(r"*{suffix}|\p{{N}}{{1,3}}|"))),
            )
        }
        Style::Qwen => (json!({"type": "NFC"}), regex(qwen)),
        // Without the normalizer, the text has a mark.
        Style::Qwen35 => (
            none,
            regex(&qwen.replace(r"\p{L}+", r"[\p{L}\p{M}]+").replace(r"\s\p{L}", r"\s\p{L}\p{M}")),
        ),
        Style::Llama2 => (json!({"type": "Sequence", "normalizers": [prepend, replace]}), none),
        Style::Gemma => (replace, split(json!({"String": " "}), "MergedWithPrevious")),
        Style::Mistral => (
            none,
            json!({"type": "Metaspace", "replacement": "▁", "prepend_scheme": "first", "split": false}),
        ),
    };
    let model = model([Style::Llama2, Style::Mistral, Style::Gemma].contains(&style));
    let added = ["<bos>", "<stop>", "<|turn|>", "<halt>", "<tool>"].into_iter().zip(FIRST_ADDED..);
    // Gemma also lists some of its ordinary tokens, which are runs of spaces or of newlines.
    let runs = ["▁▁", "\n\n"].into_iter().filter(|_| style == Style::Gemma);
    let runs = runs.map(|run| (run, model["vocab"][run].as_u64().unwrap() as u32));
    let added = Vec::from_iter(runs.chain(added).map(|(content, id)| {
        json!({
            "id": id, "content": content, "special": id >= FIRST_ADDED && content != "<tool>",
            "normalized": false, "single_word": false, "lstrip": false, "rstrip": false,
        })
    }));
    let parts = json!([{"SpecialToken": {"id": "<bos>", "type_id": 0}}, {"Sequence": {"id": "A", "type_id": 0}}]);
    let adds_bos = json!({
        "type": "TemplateProcessing", "single": parts, "pair": parts,
        "special_tokens": {"<bos>": {"id": "<bos>", "ids": [FIRST_ADDED], "tokens": ["<bos>"]}},
    });
    json!({
        "version": "1.0",
        "added_tokens": added,
        "normalizer": normalizer,
        "pre_tokenizer": pre_tokenizer,
        "post_processor": (![Style::Gpt2, Style::SmolLm, Style::Qwen].contains(&style)).then_some(adds_bos),
        "model": model,
    })
}

/// Its merges join neighbours all over the text, so that the tokens show where words were cut.
fn model(is_sentence_piece: bool) -> Value {
    let printable = |byte: &u8| matches!(byte, 33..=126 | 161..=172 | 174..);
    let spell = |byte: u8| match printable(&byte) {
        true => char::from(byte),
        false => {
            char::from_u32(256 + (0..byte).filter(|it| !printable(it)).count() as u32).unwrap()
        }
    };
    let (mut tokens, text): (Vec<String>, Vec<char>) = if is_sentence_piece {
        let text = TEXT.replace(' ', "▁").chars().filter(|&it| it != '\u{1f642}').collect();
        ((0..=255).map(|byte| format!("<0x{byte:02X}>")).collect(), text)
    } else {
        ((0..=255).map(|byte| spell(byte).into()).collect(), TEXT.bytes().map(spell).collect())
    };
    let mut add = |token: String| {
        let is_new = !tokens.contains(&token) && tokens.len() < FIRST_ADDED as usize;
        tokens.extend(is_new.then_some(token));
        is_new
    };
    for character in &text {
        add(character.to_string());
    }
    let mut merges = Vec::from_iter(text.windows(2).filter(|pair| add(String::from_iter(*pair))));
    // SentencePiece's merges need not be in the order of its tokens.
    if is_sentence_piece {
        merges.reverse();
    }
    tokens.extend((tokens.len()..FIRST_ADDED as usize).map(|id| format!("unused{id}")));
    let vocab = serde_json::Map::from_iter(tokens.into_iter().zip((0..).map(Value::from)));
    json!({"type": "BPE", "byte_fallback": is_sentence_piece, "vocab": vocab, "merges": merges})
}
