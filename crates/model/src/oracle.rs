//! The reference way to generate a reply, one token at a time. Every faster way must give the same
//! tokens.

use crate::{
    Ending, Finish, Logits, Logprobs, Model, ReplyParts, ReplyReader, Request, Segment, Token,
    ToolCall, block_table,
};

/// A complete reply.
#[derive(Clone, Debug, PartialEq)]
pub struct Reply {
    /// Every token drawn, including the one that ended it.
    pub tokens: Vec<Token>,
    /// The answer, without the stop string.
    pub text: String,
    /// What a thinking model thought first.
    pub reasoning: String,
    /// The calls that it completed.
    pub tool_calls: Vec<ToolCall>,
    /// One for each token, if the request asked for them.
    pub logprobs: Vec<Logprobs>,
    /// Why there are no more.
    pub finish: Finish,
}

/// Answers one token at a time, with no batch and no drafts. It uses the first blocks of the
/// model's KV cache, and frees them afterwards.
pub fn generate(model: &mut dyn Model, request: &Request) -> Reply {
    generate_watching(model, request, |_| {})
}

pub(crate) fn generate_watching(
    model: &mut dyn Model,
    request: &Request,
    mut watch: impl FnMut(&Logits),
) -> Reply {
    let tokenizer = model.tokenizer();
    let mut ending = Ending::new(request, tokenizer.clone());
    let mut sampler = request.sampler(&*tokenizer, &[]);
    let (mut tokens, mut logprobs) = (Vec::new(), Vec::new());
    let table = block_table(model, 0, request.prompt.len() + request.max_tokens as usize);
    let mut input = request.prompt.clone();
    let finish = loop {
        if !sampler.can_sample() {
            break Finish::GrammarLimit;
        }
        let index = request.prompt.len() + tokens.len();
        let (blocks, cached) = (table.clone(), index - input.len());
        model.forward(&[Segment { blocks, cached, tokens: input, drafts: vec![], samples: true }]);
        let logits = &model.logits(0, None);
        watch(logits);
        let token = sampler.sample(logits, index);
        tokens.push(token);
        logprobs.extend(request.logprobs.map(|top| Logprobs::new(logits, token, top)));
        if let Some(finish) = ending.push(token) {
            break sampler.finish(token, finish);
        }
        input = vec![token];
    };
    table.into_iter().for_each(|block| model.free(block));

    let spelt = request.spelt_tokens();
    let bytes = tokens.iter().flat_map(|&it| spelt.bytes(it).unwrap_or(tokenizer.bytes(it)));
    let bytes: Vec<u8> = bytes.copied().collect();
    let mut reader = ReplyReader::of(request);
    let mut parts = reader.push(&bytes);
    parts.extend(&reader.finish());
    let ReplyParts { reasoning, content: text, calls: tool_calls } = parts;
    Reply { tokens, text, reasoning, tool_calls, logprobs, finish }
}
