//! The digest by which anchors learn whether they compute alike.

use crate::oracle::generate_watching;
use crate::{Chat, Fingerprint, LogitProcessors, Logits, Model, PromptForm, Request, Token};

/// The fixed prompt is longer than a block of the KV cache, so that attention crosses from one to another.
const PROMPT_TOKENS: u32 = 40;
const REPLY_TOKENS: u32 = 6;
/// A prime, by which the prompt's ids are spread over the vocabulary.
const STRIDE: u32 = 7919;

/// A digest of the model's weights and vocabulary, and of its logits and the sampler's choices on fixed
/// token ids. No template, tokenizer rule, grammar or setting has any part in it.
///
/// It covers what is computed rather than how, so two releases that compute alike may serve
/// together. It uses the first blocks of the model's KV cache, and frees them afterwards.
pub fn fingerprint(model: &mut dyn Model) -> Fingerprint {
    let tokenizer = model.tokenizer();
    let mut digest = blake3::Hasher::new();
    digest.update(&model.weights_fingerprint().0).update(&tokenizer.fingerprint().0);
    let ids = (1..=PROMPT_TOKENS).map(|index| Token(index * STRIDE % tokenizer.vocabulary_size()));
    let form = PromptForm::Tokens(ids.collect());
    let plain = LogitProcessors::default;
    for (temperature, top_k, top_p, processors) in
        [(0.0, 0, 1.0, plain()), (0.7, 0, 1.0, plain()), (1.5, 8, 0.9, processors())]
    {
        let chat = Chat {
            form: form.clone(),
            temperature,
            top_k,
            top_p,
            processors,
            max_tokens: Some(REPLY_TOKENS),
            ignore_eos: true,
            ..Chat::new(Vec::new())
        };
        let request = chat.prepare(&*tokenizer, (PROMPT_TOKENS + REPLY_TOKENS) as usize, 1);
        digest_reply(&mut digest, model, &request.expect("the request is a valid one"));
    }
    digest.finalize().into()
}

/// One of each logit processor but a grammar.
pub(crate) fn processors() -> LogitProcessors {
    LogitProcessors {
        logit_bias: vec![(Token(0), 1.0)],
        repetition_penalty: 1.5,
        frequency_penalty: 1.0,
        presence_penalty: 1.0,
        min_p: 0.1,
        grammar: None,
    }
}

/// Generates a reply, and adds its logits, its prompt and its tokens to a digest.
pub(crate) fn digest_reply(digest: &mut blake3::Hasher, model: &mut dyn Model, request: &Request) {
    let reply = generate_watching(model, request, |logits| digest_logits(digest, logits));
    for token in request.prompt.iter().chain(&reply.tokens) {
        digest.update(&token.0.to_le_bytes());
    }
}

/// Adds every bit of `logits` to a digest, in whatever order they were listed.
fn digest_logits(digest: &mut blake3::Hasher, logits: &Logits) {
    for (token, logit) in logits.by_token() {
        digest.update(&token.0.to_le_bytes()).update(&logit.to_le_bytes());
    }
}
