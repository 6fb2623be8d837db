//! The sampler of one reply: penalties, bias, grammar and `min_p`, and then the seeded draw.
//!
//! The sampler's state depends only on the settings and the text so far. So a new owner, `draftmesh
//! generate` and a peer all rebuild the same state.

use std::borrow::Cow;
use std::collections::HashSet;

use serde::Serialize;

use crate::{
    Finish, Grammar, LogitProcessors, Logits, Request, Sampling, Token, Tokenizer, Vocabulary,
    noise,
};

/// The logit, before its bias, of a token that a model with sparse logits does not list.
const UNLISTED_LOGIT: f32 = -30.0;

/// Draws the tokens of one reply, for an anchor or the oracle, or ranks a peer's candidates.
pub struct Sampler {
    sampling: Sampling,
    /// The processors' state. `None` for a request that has no processors, so that it pays nothing
    /// for them.
    state: Option<Box<State>>,
    end_of_reply: Token,
    health: Health,
}

/// Whether the model has given a reply logits that are NaN or infinite.
#[derive(Clone, Copy, PartialEq, Serialize)]
enum Health {
    Running,
    /// The reply has ended normally. A pass may sample further tokens, but bad logits there are
    /// ignored.
    Ended,
    InvalidLogits,
}

struct State {
    settings: LogitProcessors,
    vocabulary_size: usize,
    grammar: Option<Box<dyn Grammar>>,
    /// Each token's bias and counts, indexed by token. Empty if there is no bias and no penalty.
    tokens: Vec<TokenState>,
}

#[derive(Clone, Copy, Default)]
struct TokenState {
    bias: f32,
    in_prompt: bool,
    in_reply: u16,
}

/// A sampler with no processors, for ranking a draft model's candidates.
impl From<Sampling> for Sampler {
    fn from(sampling: Sampling) -> Self {
        Self { sampling, state: None, end_of_reply: Token(0), health: Health::Running }
    }
}

impl Sampler {
    /// A sampler for the token that follows `prompt` and `reply`.
    pub fn new(
        sampling: Sampling,
        processors: &LogitProcessors,
        vocabulary: &dyn Vocabulary,
        prompt: &[Token],
        reply: &[Token],
    ) -> Self {
        let is_used = *processors != LogitProcessors::default();
        let state = is_used.then(|| Box::new(State::new(processors, vocabulary, prompt)));
        let end_of_reply = vocabulary.end_of_reply();
        let mut sampler = Self { sampling, state, end_of_reply, health: Health::Running };
        sampler.extend(reply);
        sampler
    }

    /// Adds tokens to the reply.
    pub fn extend(&mut self, tokens: &[Token]) {
        let Some(state) = &mut self.state else { return };
        state.count(tokens, u16::wrapping_add);
        if let Some(grammar) = &mut state.grammar {
            grammar.consume(tokens);
        }
    }

    /// False if the grammar's next mask is missing, because it has yet to arrive or the grammar has
    /// failed.
    pub fn can_sample(&self) -> bool {
        self.grammar().is_none_or(|grammar| grammar.next(&[]).is_some())
    }

    /// Draws the token that follows `index` earlier ones, and adds it to the reply. Ask
    /// [`Self::can_sample`] first.
    ///
    /// Logits that are NaN or infinite end the reply, and [`Self::finish`] then says so.
    pub fn sample(&mut self, logits: &Logits, index: usize) -> Token {
        assert!(self.can_sample(), "a token was to be drawn without its mask");
        if !logits.are_finite() {
            if self.health == Health::Running {
                self.health = Health::InvalidLogits;
            }
            return self.end_of_reply;
        }
        let (sampling, logits) = self.process(&[], logits, index);
        let token = sampling.sample(&logits, index);
        if token == self.end_of_reply && self.health == Health::Running {
            self.health = Health::Ended;
        }
        self.extend(&[token]);
        token
    }

    /// The logits that follow the reply and then `path`, processed, and how to draw from them.
    /// A mask that is missing is left out, which can only make a draft worse.
    pub fn process<'a, 'b>(
        &mut self,
        path: &[Token],
        logits: &'a Logits<'b>,
        index: usize,
    ) -> (Sampling, Cow<'a, Logits<'b>>) {
        let Some(state) = &mut self.state else { return (self.sampling, Cow::Borrowed(logits)) };
        let mut logits = logits.clone();
        state.list_biased(&mut logits);
        self.sampling.banned.and_then(|token| logits.remove(token));
        state.mask(path, &mut logits, self.sampling, index);
        state.penalise(path, &mut logits);
        if state.settings.min_p > 0.0 {
            let margin = self.sampling.temperature * libm::logf(state.settings.min_p);
            logits.keep_from(logits.highest() + margin);
        }
        (Sampling { banned: None, ..self.sampling }, Cow::Owned(logits))
    }

    /// The tokens that must follow the reply and then `path`, because the grammar allows no others.
    pub fn forced(&self, path: &[Token]) -> Vec<Token> {
        self.grammar().map_or_else(Vec::new, |grammar| grammar.forced(path))
    }

    /// The reply's grammar, if it has one.
    pub fn grammar(&self) -> Option<&dyn Grammar> {
        self.state.as_ref()?.grammar.as_deref()
    }

    /// Makes the grammar return at once where it would wait for a mask, and says which account
    /// and cache scope the reply belongs to. Call it before any other method.
    pub fn never_wait(&mut self, account: u64, scope: u128) {
        if let Some(grammar) = self.state.as_mut().and_then(|state| state.grammar.as_mut()) {
            grammar.never_wait(account, scope);
        }
    }

    /// A value that changes if its settings, biases or counts do, for the caller's checksum.
    pub fn summary(&self) -> impl Serialize {
        (self.sampling, self.end_of_reply, self.health, self.state.as_deref().map(State::summary))
    }

    /// Why a reply ended with `last`: as `finish` says, unless the model failed.
    pub fn finish(&self, last: Token, finish: Finish) -> Finish {
        let has_failed = last == self.end_of_reply && self.health == Health::InvalidLogits;
        if has_failed { Finish::InvalidLogits } else { finish }
    }
}

impl Request {
    /// The sampler for the token that follows `reply`.
    pub fn sampler(&self, tokenizer: &dyn Tokenizer, reply: &[Token]) -> Sampler {
        Sampler::new(self.sampling, &self.processors, tokenizer, &self.prompt, reply)
    }
}

impl State {
    fn new(settings: &LogitProcessors, vocabulary: &dyn Vocabulary, prompt: &[Token]) -> Self {
        let vocabulary_size = vocabulary.vocabulary_size() as usize;
        let grammar = settings
            .grammar
            .as_ref()
            .map(|source| vocabulary.grammars().follow(source, vocabulary));
        let settings = LogitProcessors { grammar: None, ..settings.clone() };
        let only_min_p = LogitProcessors { min_p: settings.min_p, ..LogitProcessors::default() };
        let length = if settings == only_min_p { 0 } else { vocabulary_size };
        let mut tokens = vec![TokenState::default(); length];
        for token in prompt.iter().filter(|token| (token.0 as usize) < length) {
            tokens[token.0 as usize].in_prompt = true;
        }
        for (token, bias) in settings.logit_bias.iter().filter(|it| (it.0.0 as usize) < length) {
            tokens[token.0 as usize].bias = *bias;
        }
        Self { settings, vocabulary_size, grammar, tokens }
    }

    /// The table is as large as the vocabulary, so it is reduced to Fletcher's two sums.
    fn summary(&self) -> impl Serialize {
        let sums = self.tokens.iter().fold((0_u64, 0_u64), |(sum, sum_of_sums), token| {
            let counts = u64::from(token.in_prompt) << 16 | u64::from(token.in_reply);
            let sum = sum.wrapping_add(counts << 32 | u64::from(token.bias.to_bits()));
            (sum, sum_of_sums.wrapping_add(sum))
        });
        (&self.settings, self.vocabulary_size, sums)
    }

    fn count(&mut self, tokens: &[Token], change: fn(u16, u16) -> u16) {
        for token in tokens {
            if let Some(state) = self.tokens.get_mut(token.0 as usize) {
                state.in_reply = change(state.in_reply, 1);
            }
        }
    }

    /// Adds biased tokens that sparse logits leave out, so that a large bias can still force them.
    fn list_biased(&self, logits: &mut Logits) {
        if !self.settings.logit_bias.is_empty() && logits.len() < self.vocabulary_size / 2 {
            let mut listed: HashSet<_> = logits.iter().map(|(token, _)| token).collect();
            for &(token, bias) in &self.settings.logit_bias {
                if bias > 0.0 && listed.insert(token) {
                    logits.insert(token, UNLISTED_LOGIT);
                }
            }
        }
    }

    /// Removes the tokens that the grammar does not allow. If the model's sparse logits list none
    /// of the allowed tokens, those are all equally likely, even at temperature zero. The end of a
    /// grammar ends a reply even with `ignore_eos`.
    fn mask(&self, path: &[Token], logits: &mut Logits, sampling: Sampling, index: usize) {
        let Some(next) = self.grammar.as_ref().and_then(|grammar| grammar.next(path)) else {
            return;
        };
        logits.keep_allowed(&next.mask);
        if logits.iter().next().is_none() {
            let position = noise::hash(!sampling.key, index as u64);
            let logit = |token: Token| (token, noise::bell(noise::hash(position, token.0.into())));
            *logits = next.allowed().map(logit).collect();
        }
    }

    fn penalise(&mut self, path: &[Token], logits: &mut Logits) {
        if self.tokens.is_empty() {
            return;
        }
        self.count(path, u16::wrapping_add);
        let LogitProcessors { repetition_penalty, frequency_penalty, presence_penalty, .. } =
            self.settings;
        for (token, logit) in logits.make_mut() {
            let Some(state) = self.tokens.get(token.0 as usize) else { continue };
            *logit += state.bias;
            if state.in_prompt || state.in_reply > 0 {
                let is_positive = *logit > 0.0;
                *logit *= if is_positive { 1.0 / repetition_penalty } else { repetition_penalty };
            }
            if state.in_reply > 0 {
                *logit -= frequency_penalty * f32::from(state.in_reply) + presence_penalty;
            }
        }
        self.count(path, u16::wrapping_sub);
    }
}
