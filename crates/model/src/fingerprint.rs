//! The digest by which anchors learn whether they compute alike.

use crate::oracle::Decoding;
use crate::{
    Chat, Fingerprint, LogitProcessors, Model, PromptForm, Request, Segment, Token, block_table,
};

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
    let samplings = [(0.0, 0, 1.0, plain()), (0.7, 0, 1.0, plain()), (1.5, 8, 0.9, processors())];
    let requests = samplings.map(|(temperature, top_k, top_p, processors)| {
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
        request.expect("the request is a valid one")
    });
    digest_replies(&mut digest, model, &requests);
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

/// Generates some replies, and adds each one's logits, prompt and tokens to a digest. The replies share
/// their passes, which changes no logit and makes an anchor's start much shorter.
pub(crate) fn digest_replies(
    digest: &mut blake3::Hasher,
    model: &mut dyn Model,
    requests: &[Request],
) {
    let (mut replies, mut logits) = (begin(model, requests), vec![Vec::new(); requests.len()]);
    loop {
        let segments = replies.iter_mut().map(Decoding::next_segment).enumerate();
        let (running, batch): (Vec<_>, Vec<_>) =
            segments.filter_map(|(index, segment)| Some((index, segment?))).unzip();
        if batch.is_empty() {
            break;
        }
        model.forward(&batch);
        for (segment, index) in running.into_iter().enumerate() {
            let row = model.logits(segment, None);
            let bytes = |(token, logit): (Token, f32)| [token.0.to_le_bytes(), logit.to_le_bytes()];
            logits[index].extend(row.by_token().into_iter().map(bytes));
            replies[index].sample(&row);
        }
    }
    for ((request, reply), logits) in requests.iter().zip(replies).zip(logits) {
        digest.update(logits.as_flattened().as_flattened());
        for token in request.prompt.iter().chain(&reply.end(model).0) {
            digest.update(&token.0.to_le_bytes());
        }
    }
}

/// Gives each request its blocks, and prefills what all their prompts have in common only once.
fn begin<'a>(model: &mut dyn Model, requests: &'a [Request]) -> Vec<Decoding<'a>> {
    let lengths = requests.iter().map(|it| it.prompt.len() + it.max_tokens as usize);
    let (tokenizer, longest) = (model.tokenizer(), lengths.max().unwrap_or(0));
    let mut replies = Vec::from_iter(requests.iter().enumerate().map(|(index, request)| {
        Decoding::new(request, &tokenizer, block_table(model, index, longest))
    }));
    // A prompt's last token is left for the pass that gives its logits.
    let is_shared = |&(index, token): &(usize, &Token)| {
        requests.iter().all(|it| index + 1 < it.prompt.len() && it.prompt[index] == *token)
    };
    let shared = requests[0].prompt.iter().enumerate().take_while(is_shared);
    let tokens = Vec::from_iter(shared.map(|(_, &token)| token));
    let (blocks, count, each) = (replies[0].table.clone(), tokens.len(), model.block_tokens());
    if count > 0 {
        model.forward(&[Segment { blocks, cached: 0, tokens, drafts: Vec::new(), samples: false }]);
    }
    for first in (0..count).step_by(each) {
        let mut copies = replies.iter().map(|reply| reply.table[first / each]);
        let (original, held) =
            (copies.next().expect("there is a request"), each.min(count - first));
        let copied = match model.export_part(original, held) {
            Some(bytes) => copies.try_for_each(|copy| model.import_part(copy, held, &bytes)),
            None => {
                let bytes = model.export(original);
                copies.try_for_each(|copy| model.import(copy, &bytes))
            }
        };
        copied.expect("the model has exported those bytes");
    }
    replies.iter_mut().for_each(|reply| reply.cached = count);
    replies
}
