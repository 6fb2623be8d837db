//! A stream's sampler, which the engine keeps between passes and `verify` advances during them.

use std::sync::{Arc, Mutex, MutexGuard};

use model::{Finish, Logits, Logprobs, Request, Sampler, Token, Tokenizer};

/// Only one of the two uses it at a time, so the lock is never waited for.
#[derive(Clone)]
pub(crate) struct StreamSampler(Arc<Mutex<State>>);

struct State {
    sampler: Sampler,
    top_logprobs: Option<u8>,
    /// Of the tokens sampled in the latest pass.
    logprobs: Vec<Logprobs>,
    /// Which of those tokens were forced, if there is a grammar.
    were_forced: Vec<bool>,
}

impl StreamSampler {
    pub(crate) fn new(request: &Request, tokenizer: &dyn Tokenizer, reply: &[Token]) -> Self {
        let (sampler, top_logprobs) = (request.sampler(tokenizer, reply), request.logprobs);
        Self(Arc::new(Mutex::new(State {
            sampler,
            top_logprobs,
            logprobs: Vec::new(),
            were_forced: Vec::new(),
        })))
    }

    /// Decides the stream's next token.
    pub(crate) fn sample(&self, logits: &Logits, position: usize) -> Token {
        let state = &mut *self.state();
        if state.sampler.has_grammar() {
            state.were_forced.push(!state.sampler.forced(&[]).is_empty());
        }
        let token = state.sampler.sample(logits, position);
        state.logprobs.extend(state.top_logprobs.map(|top| Logprobs::new(logits, token, top)));
        token
    }

    /// Those of the latest pass's first `tokens`, if the request asked for them.
    pub(crate) fn take_logprobs(&self, tokens: usize) -> Vec<Logprobs> {
        self.state().logprobs.drain(..).take(tokens).collect()
    }

    /// Which of the latest pass's tokens were forced. Empty if there is no grammar.
    pub(crate) fn take_were_forced(&self) -> Vec<bool> {
        std::mem::take(&mut self.state().were_forced)
    }

    /// The tokens that the grammar forces next, which are drafts that cannot be wrong.
    pub(crate) fn forced(&self) -> Vec<Token> {
        self.state().sampler.forced(&[])
    }

    /// A sampler in the same state, for a draft model.
    pub(crate) fn fork(&self) -> Sampler {
        self.state().sampler.clone()
    }

    /// See [`Sampler::finish`].
    pub(crate) fn finish(&self, last: Token, finish: Finish) -> Finish {
        self.state().sampler.finish(last, finish)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }
}

impl std::fmt::Debug for StreamSampler {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("StreamSampler")
    }
}
