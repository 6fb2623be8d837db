//! What requests and samplers need of constrained decoding. The crate `grammar` implements it, and only
//! the crates that make a [`Vocabulary`](crate::Vocabulary) depend on that one.

use std::sync::Arc;
use std::task::{Context, Poll};

use serde::{Deserialize, Serialize};

use crate::{Token, Unservable};

/// A reply's place in its grammar. A *path* is a list of draft tokens that might follow the reply.
pub trait Grammar: Send + Sync {
    /// See [`Sampler::never_wait`](crate::Sampler::never_wait).
    fn never_wait(&mut self, account: u64, scope: u128);

    /// Lets the grammar fail if it proves costly or finds no worker. This is for a peer, which then
    /// drafts without it.
    fn make_optional(&self);

    /// Asks ahead for the masks after these paths. They are computed together, and in the
    /// background if this grammar has been told never to wait.
    fn prefetch(&self, paths: Vec<Vec<Token>>);

    /// The tokens that must follow the reply and then `path`, as far as they are known.
    fn forced(&self, path: &[Token]) -> Vec<Token>;

    /// Whether the grammar has proved too costly, and will give no more masks.
    fn has_failed(&self) -> bool;

    /// Ready once the mask for the reply's next token has arrived, or never will.
    fn poll_mask(&self, context: &Context) -> Poll<()>;

    /// What may follow the reply and then `path`. `None` if that is not known yet, or never will be.
    fn next(&self, path: &[Token]) -> Option<Arc<NextTokens>>;

    /// Adds tokens to the reply.
    fn consume(&mut self, tokens: &[Token]);
}

/// What may follow a text.
#[derive(Serialize, Deserialize)]
pub struct NextTokens {
    /// A bit for each token, of which at least one is set.
    pub mask: Vec<u32>,
    /// The tokens that must follow, because the grammar allows no others.
    pub forced: Vec<Token>,
}

impl NextTokens {
    fn allows(&self, token: Token) -> bool {
        self.mask.get(token.0 as usize / 32).is_some_and(|word| word >> (token.0 % 32) & 1 == 1)
    }

    /// The tokens that may come next, in order.
    pub fn allowed(&self) -> impl Iterator<Item = Token> {
        let words = (0..).zip(&self.mask).filter(|&(_, &word)| word != 0);
        let candidates = words.flat_map(|(word, _)| word * 32..(word + 1) * 32).map(Token);
        candidates.filter(|&token| self.allows(token))
    }
}

/// Why a grammar has not passed its trial.
#[derive(Debug)]
pub enum TrialError {
    /// It is unsupported or too costly.
    Refused(Unservable),
    /// It needs more time or memory than ordinary grammars, and other costly ones left it too little.
    Busy(Unservable),
    /// There was no worker process to try it. This says nothing about the grammar.
    Unavailable(Unservable),
}

impl From<TrialError> for Unservable {
    fn from(error: TrialError) -> Self {
        let (TrialError::Refused(it) | TrialError::Busy(it) | TrialError::Unavailable(it)) = error;
        it
    }
}
