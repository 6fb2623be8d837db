//! A stream's sampler, which the engine keeps between passes and `verify` advances during them.
//!
//! A grammar's masks are computed in another process, and nothing here waits for one. The masks for
//! a pass's draft tokens are requested as the pass starts, and are normally there when the model
//! has finished. A stream's verification stops at the first mask that has not arrived. If that is
//! the mask for its next token, the stream gets no token, and is left out of passes until the mask
//! arrives.

use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};

use model::{
    DraftNode, Finish, Grammar, Logits, Logprobs, Request, Sampler, Scorer, Token, Tokenizer,
};
use protocol::integrity::{Checked, checksum, verify};
use protocol::{AccountId, CacheScope};

/// A handle on one stream's sampler. The engine and the pass never use it at the same time, so no
/// one waits for the lock.
#[derive(Clone)]
pub(crate) struct StreamSampler {
    state: Arc<Mutex<State>>,
    /// Planning asks about every stream's grammar many times, and most have none. This saves taking a lock
    /// that the model's core wrote last.
    has_grammar: bool,
}

struct State {
    sampler: Sampler,
    /// The checksum of the sampler, as its last token left it.
    checksum: u64,
    scorer: Checked<Option<Scorer>>,
    /// The log probabilities of the tokens that were sampled in the latest pass.
    logprobs: Vec<Logprobs>,
    /// Which of those tokens were forced, if there is a grammar.
    were_forced: Vec<bool>,
    has_missed: bool,
}

impl StreamSampler {
    pub(crate) fn new(
        request: &Request,
        tokenizer: &dyn Tokenizer,
        reply: &[Token],
        account: AccountId,
        scope: CacheScope,
    ) -> Self {
        let mut sampler = request.sampler(tokenizer, reply);
        sampler.never_wait(account.0, scope.id);
        // Ask for the first mask now, so that compiling the grammar, and replaying a moved stream's
        // reply, overlap with the prefill.
        sampler.grammar().inspect(|grammar| grammar.prefetch(vec![Vec::new()]));
        let checksum = checksum(&sampler.summary());
        let has_grammar = sampler.grammar().is_some();
        let state = State {
            checksum,
            sampler,
            scorer: Checked::new(request.scorer()),
            logprobs: Vec::new(),
            were_forced: Vec::new(),
            has_missed: false,
        };
        Self { state: Arc::new(Mutex::new(state)), has_grammar }
    }

    /// Requests the masks that verifying these draft tokens may need.
    pub(crate) fn prefetch(&self, drafts: &[DraftNode]) {
        let state = self.state();
        let Some(grammar) = state.sampler.grammar() else { return };
        let mut paths: Vec<Vec<Token>> = Vec::new();
        for draft in drafts {
            let above = draft.parent.map_or(&[][..], |parent| &paths[parent]);
            paths.push([above, &[draft.token]].concat());
        }
        grammar.prefetch(paths);
    }

    /// Requests the masks that follow these paths, for the anchor's draft model.
    pub(crate) fn prefetch_paths(&self, paths: &[Vec<Token>]) {
        self.state().sampler.grammar().inspect(|grammar| grammar.prefetch(paths.to_vec()));
    }

    /// Decides the stream's next token, unless its mask is missing. `is_first` is true for the first
    /// token of a pass.
    pub(crate) fn sample(&self, logits: &Logits, position: usize, is_first: bool) -> Option<Token> {
        let state = &mut *self.state();
        let can_sample = state.sampler.can_sample();
        state.has_missed = is_first && !can_sample;
        if !can_sample {
            return None;
        }
        state.were_forced.extend(state.sampler.grammar().map(|it| !it.forced(&[]).is_empty()));
        verify(state.checksum == checksum(&state.sampler.summary()));
        let token = state.sampler.sample(logits, position);
        state.checksum = checksum(&state.sampler.summary());
        let scorer = state.scorer.verified();
        state.logprobs.extend(scorer.map(|scorer| scorer.of_drawn(logits, token)));
        state.sampler.grammar().inspect(|grammar| grammar.prefetch(vec![Vec::new()]));
        Some(token)
    }

    /// Whether the stream's latest pass gave it no token because a mask was missing.
    pub(crate) fn has_missed(&self) -> bool {
        self.has_grammar && self.state().has_missed
    }

    /// Ready when the stream may be in a pass.
    pub(crate) fn poll_ready(&self, context: &Context) -> Poll<()> {
        let state = self.state();
        let late = state.sampler.grammar().filter(|_| state.has_missed);
        late.map_or(Poll::Ready(()), |grammar| grammar.poll_mask(context))
    }

    /// Whether the stream must be left out of the next pass, because its mask has not arrived.
    pub(crate) fn awaits_mask(&self) -> bool {
        self.has_grammar && self.poll_ready(&Context::from_waker(Waker::noop())).is_pending()
    }

    /// Whether the stream's grammar has failed, so that it can get no more tokens.
    pub(crate) fn has_failed(&self) -> bool {
        let state = self.state();
        state.has_missed && state.sampler.grammar().is_some_and(Grammar::has_failed)
    }

    /// The log probabilities of the latest pass's first `tokens`, if the request asked for them.
    pub(crate) fn take_logprobs(&self, tokens: usize) -> Vec<Logprobs> {
        self.state().logprobs.drain(..).take(tokens).collect()
    }

    /// Which of the latest pass's tokens were forced. Empty if there is no grammar.
    pub(crate) fn take_were_forced(&self) -> Vec<bool> {
        if self.has_grammar { std::mem::take(&mut self.state().were_forced) } else { Vec::new() }
    }

    /// The tokens that the grammar is known to force next, which are drafts that cannot be wrong.
    pub(crate) fn forced(&self) -> Vec<Token> {
        if self.has_grammar { self.state().sampler.forced(&[]) } else { Vec::new() }
    }

    /// Lends the samplers of distinct streams to the anchor's draft model, which must leave their
    /// texts as they are.
    pub(crate) fn lend_all<'a, T>(
        samplers: impl Iterator<Item = &'a Self>,
        draft: impl FnOnce(Vec<&mut Sampler>) -> T,
    ) -> T {
        let mut states = Vec::from_iter(samplers.map(Self::state));
        draft(states.iter_mut().map(|state| &mut state.sampler).collect())
    }

    #[cfg(test)]
    pub(crate) fn lend<T>(&self, work: impl FnOnce(&mut Sampler) -> T) -> T {
        work(&mut self.state().sampler)
    }

    /// See [`Sampler::finish`].
    pub(crate) fn finish(&self, last: Token, finish: Finish) -> Finish {
        self.state().sampler.finish(last, finish)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

impl std::fmt::Debug for StreamSampler {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("StreamSampler")
    }
}
