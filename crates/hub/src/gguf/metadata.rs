//! A checkpoint's sizes and tokenizer, as GGUF's keys. Those that begin with `draftmesh` say what
//! GGUF has no key for.

use gguf_rs_lib::Result;
use gguf_rs_lib::format::{GGUFValueType, Metadata, MetadataArray, MetadataValue};

use crate::checkpoint::Checkpoint;
use crate::checkpoint::tokenizer::{Kind, Scheme, SpacePrefix, Token, Tokenizer};

pub(super) fn describe(checkpoint: &Checkpoint) -> Result<Metadata> {
    let mut metadata = checkpoint.conversion.metadata.clone();
    ask_for_int8_cache(&mut metadata);
    add_tokenizer(&mut metadata, &checkpoint.tokenizer)?;
    Ok(metadata)
}

pub(super) fn ask_for_int8_cache(metadata: &mut Metadata) {
    let (key, int8) = architecture::INT8_ARITHMETIC;
    metadata.insert(key.into(), text(int8));
}

fn add_tokenizer(metadata: &mut Metadata, tokenizer: &Tokenizer) -> Result<()> {
    use GGUFValueType::{F32, I32, String, U32};
    use MetadataValue::Bool;
    let mut set = |key: &str, value| metadata.insert(key.into(), value);
    let tokens = tokenizer.tokens.iter();
    set("tokenizer.ggml.tokens", array(String, tokens.clone().enumerate().map(spelling))?);
    set("tokenizer.ggml.token_type", array(I32, tokens.clone().map(token_type))?);
    match &tokenizer.scheme {
        Scheme::ByteLevel { words, is_nfc } => {
            set("tokenizer.ggml.model", text("gpt2"));
            set("tokenizer.ggml.pre", text(words));
            set("draftmesh.normalizes_to_nfc", Bool(*is_nfc));
        }
        Scheme::SentencePiece(prefix) => {
            set("tokenizer.ggml.model", text("llama"));
            // The earlier a token's merge is, the higher is its score.
            let score =
                |token: &Token| float(-(token.rank.unwrap_or(tokenizer.merges.len()) as f64));
            set("tokenizer.ggml.scores", array(F32, tokens.map(score))?);
            set("tokenizer.ggml.add_space_prefix", Bool(*prefix != SpacePrefix::None));
            set("draftmesh.adds_space_only_at_start", Bool(*prefix == SpacePrefix::First));
        }
    }
    set("tokenizer.ggml.eos_token_id", count(tokenizer.eos));
    set("draftmesh.end_token_ids", array(U32, tokenizer.end_tokens.iter().copied().map(count))?);
    set("draftmesh.lists_all_end_tokens", Bool(true));
    if !tokenizer.suppressed.is_empty() {
        let ids = tokenizer.suppressed.iter().map(|&id| MetadataValue::I32(id as i32));
        set("tokenizer.ggml.suppress_tokens", array(I32, ids)?);
    }
    for (side, key) in ["draftmesh.merges.left", "draftmesh.merges.right"].into_iter().enumerate() {
        set(key, array(U32, tokenizer.merges.iter().map(|pair| count(pair[side])))?);
    }
    set("draftmesh.ignores_merges", Bool(tokenizer.ignores_merges));
    let named = tokenizer.named.iter().flat_map(|(name, spelling)| [text(name), text(spelling)]);
    set("draftmesh.named_tokens", array(String, named)?);
    set("tokenizer.ggml.add_bos_token", Bool(tokenizer.adds_bos));
    // `transformers` adds nothing to what a chat template writes.
    set("draftmesh.adds_bos_to_chats", Bool(false));
    if let Some(bos) = tokenizer.bos {
        set("tokenizer.ggml.bos_token_id", count(bos));
    }
    for (suffix, template) in
        [("", &tokenizer.template), (".tool_use", &tokenizer.template_for_tools)]
    {
        if let Some(template) = template {
            set(&format!("tokenizer.chat_template{suffix}"), text(template));
        }
    }
    Ok(())
}

fn spelling((id, token): (usize, &Token)) -> MetadataValue {
    if token.kind == Kind::Unused { text(&format!("[PAD{id}]")) } else { text(&token.spelling) }
}

fn token_type(token: &Token) -> MetadataValue {
    MetadataValue::I32(match token.kind {
        Kind::Normal => 1,
        Kind::Control => 3,
        Kind::Added => 4,
        Kind::Unused => 5,
        Kind::Byte => 6,
    })
}

fn array(
    kind: GGUFValueType,
    values: impl Iterator<Item = MetadataValue>,
) -> Result<MetadataValue> {
    Ok(MetadataValue::Array(MetadataArray::new(kind, values.collect())?.into()))
}

fn text(text: &str) -> MetadataValue {
    MetadataValue::String(text.into())
}

fn count(count: usize) -> MetadataValue {
    MetadataValue::U32(count as u32)
}

fn float(number: f64) -> MetadataValue {
    MetadataValue::F32(number as f32)
}
