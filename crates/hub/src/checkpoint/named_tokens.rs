//! The special tokens that a tokenizer knows by a name, such as `pad_token`. `transformers` gives
//! exactly these to a chat template.

use std::collections::BTreeMap;

use serde_json::Value;

/// Each name's spelling, from the `settings` in `tokenizer_config.json` and the `older` file
/// `special_tokens_map.json`.
pub(super) fn read(settings: &Value, older: &Value) -> BTreeMap<String, String> {
    let defaults = of_class(settings["tokenizer_class"].as_str().unwrap_or_default());
    let mut named: BTreeMap<String, String> = defaults
        .iter()
        .map(|&(name, spelling)| (format!("{name}_token"), spelling.into()))
        .collect();
    // The older file counts only if the settings do not list the added tokens, and then it prevails.
    let older = Some(older).filter(|_| settings.get("added_tokens_decoder").is_none());
    let extra = ["model_specific_special_tokens", "extra_special_tokens"].map(|key| &settings[key]);
    let sources = [settings].into_iter().chain(older).chain(extra);
    for (name, value) in sources.filter_map(Value::as_object).flatten() {
        match value.get("content").unwrap_or(value).as_str() {
            Some(spelling) if name.ends_with("_token") => {
                named.insert(name.clone(), spelling.into())
            }
            _ => named.remove(name),
        };
    }
    named
}

/// The tokens that a class of `transformers` has if the files do not mention them.
fn of_class(class: &str) -> &'static [(&'static str, &'static str)] {
    const END: &str = "<|endoftext|>";
    match class.trim_end_matches("Fast") {
        "LlamaTokenizer" => &[("bos", "<s>"), ("eos", "</s>"), ("unk", "<unk>")],
        "GemmaTokenizer" => {
            &[("bos", "<bos>"), ("eos", "<eos>"), ("unk", "<unk>"), ("pad", "<pad>")]
        }
        "GPT2Tokenizer" => &[("bos", END), ("eos", END), ("unk", END)],
        "Qwen2Tokenizer" => &[("eos", END), ("unk", END), ("pad", END)],
        _ => &[],
    }
}
