//! The reference way to generate a reply, one token at a time. Every faster way must give the same
//! tokens.

use std::sync::Arc;

use crate::{
    BlockId, Ending, Finish, Logits, Logprobs, Model, ReplyParts, ReplyReader, Request, Sampler,
    Segment, Token, Tokenizer, ToolCall, block_table,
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
    /// One for each token of the prompt but the first, if the request also asked for the prompt to be echoed.
    pub prompt_logprobs: Vec<Logprobs>,
    /// Why there are no more.
    pub finish: Finish,
}

/// Answers one token at a time, with no batch and no drafts. It uses the first blocks of the
/// model's KV cache, and frees them afterwards.
pub fn generate(model: &mut dyn Model, request: &Request) -> Reply {
    let (tokenizer, mut logprobs) = (model.tokenizer(), Vec::new());
    let table = block_table(model, 0, request.prompt.len() + request.max_tokens as usize);
    let prompt_logprobs = score_prompt(model, request, &table);
    let mut decoding = Decoding::new(request, &tokenizer, table);
    while let Some(segment) = decoding.next_segment() {
        model.forward(&[segment]);
        let logits = &model.logits(0, None);
        let token = decoding.sample(logits);
        logprobs.extend(request.scorer().map(|scorer| scorer.of_drawn(logits, token)));
    }
    let (tokens, finish) = decoding.end(model);

    let spelt = request.spelt_tokens();
    let (mut reader, mut parts) = (ReplyReader::of(request), ReplyParts::default());
    for &token in &tokens {
        parts.extend(&reader.push(spelt.bytes(token).unwrap_or(tokenizer.bytes(token))));
    }
    parts.extend(&reader.finish());
    let ReplyParts { reasoning, content: text, calls: tool_calls } = parts;
    Reply { tokens, text, reasoning, tool_calls, logprobs, prompt_logprobs, finish }
}

fn score_prompt(model: &mut dyn Model, request: &Request, table: &[BlockId]) -> Vec<Logprobs> {
    let Some(scorer) = request.scorer().filter(|_| request.extras.echo) else { return Vec::new() };
    let score = |(cached, pair): (usize, &[Token])| {
        let (blocks, tokens) = (table.to_vec(), vec![pair[0]]);
        model.forward(&[Segment { blocks, cached, tokens, drafts: Vec::new(), samples: true }]);
        scorer.of_prompt(&scorer.copy(&model.logits(0, None)).into(), pair[1])
    };
    let scores = request.prompt.windows(2).enumerate().map(score).collect();
    table.iter().for_each(|&block| model.free(block));
    scores
}

/// One reply that is being drawn, with one pass for each token.
pub(crate) struct Decoding<'a> {
    request: &'a Request,
    ending: Ending,
    sampler: Sampler,
    pub(crate) table: Vec<BlockId>,
    /// How many tokens the table holds.
    pub(crate) cached: usize,
    tokens: Vec<Token>,
    finish: Option<Finish>,
}

impl<'a> Decoding<'a> {
    pub(crate) fn new(
        request: &'a Request,
        tokenizer: &Arc<dyn Tokenizer>,
        table: Vec<BlockId>,
    ) -> Self {
        let (ending, sampler) =
            (Ending::new(request, tokenizer.clone()), request.sampler(&**tokenizer, &[]));
        let finish = (request.max_tokens == 0).then_some(Finish::Length);
        Self { request, ending, sampler, table, cached: 0, tokens: Vec::new(), finish }
    }

    /// What to run for its next token, unless it has ended.
    pub(crate) fn next_segment(&mut self) -> Option<Segment> {
        if self.finish.is_none() && !self.sampler.can_sample() {
            self.finish = Some(Finish::GrammarLimit);
        }
        let text = self.request.prompt.iter().chain(&self.tokens);
        self.finish.is_none().then(|| Segment {
            blocks: self.table.clone(),
            cached: self.cached,
            tokens: text.skip(self.cached).copied().collect(),
            drafts: Vec::new(),
            samples: true,
        })
    }

    /// Draws the next token from the logits of that segment.
    pub(crate) fn sample(&mut self, logits: &Logits) -> Token {
        self.cached = self.request.prompt.len() + self.tokens.len();
        let token = self.sampler.sample(logits, self.cached);
        self.tokens.push(token);
        self.finish = self.ending.push(token).map(|finish| self.sampler.finish(token, finish));
        token
    }

    /// Frees the blocks of a reply that has ended, and gives its tokens.
    pub(crate) fn end(self, model: &mut dyn Model) -> (Vec<Token>, Finish) {
        self.table.into_iter().for_each(|block| model.free(block));
        (self.tokens, self.finish.expect("it has no next segment"))
    }
}
