//! Constrained decoding, through llguidance: which tokens may continue a reply.
//!
//! A small schema can make llguidance take minutes and gigabytes, at once or in the middle of a
//! reply, so it runs only in the sandbox's worker processes.
//!
//! - [`source`] writes a request's schemas and tools as one grammar, with [`json_schema`] for each
//!   schema, and [`tagged_arguments`] for a model that does not write a call's arguments as JSON.
//! - [`trial`] compiles a new grammar and follows it for a while, so that most costly ones are
//!   refused before a stream begins.
//! - A reply then holds a [`Grammar`], and asks it what may follow its text, or its text and a draft.
//! - [`workers`] gets those answers from a worker process, which runs the [`service`]. A
//!   [`session`] is one reply's questions and answers, [`placement`] chooses its worker, and
//!   [`queues`] its turn.
//! - [`limits`] says what all of this may cost.
//!
//! An answer depends only on the grammar and the text. The limits decide only whether an answer is
//! given. So a reply that fails for exceeding one has, up to that point, the same tokens on every
//! anchor.

mod json_schema;
mod limits;
mod placement;
mod queues;
mod service;
mod session;
pub(crate) mod source;
mod tagged_arguments;
mod trial;
mod trial_workers;
mod workers;

use std::sync::Arc;
use std::task::{Context, Poll};

pub use self::service::GrammarService;
pub(crate) use self::service::Next;
use self::session::SessionId;
pub use self::trial::{Trial, TrialError};
pub use self::workers::GrammarWorkers;
use self::workers::Workers;
use crate::{Token, Vocabulary};

/// Whose share of the workers a reply uses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tenant {
    /// The reply's account. One account's grammars can delay each other, but seldom another
    /// account's.
    pub account: u64,
    /// The account's group. All patrons' accounts form one group, with one account's share between
    /// them, since anyone can use many addresses.
    pub group: u64,
}

/// A reply's place in its grammar. A *path* is a list of draft tokens that might follow the reply.
pub struct Grammar {
    workers: Arc<Workers>,
    session: SessionId,
}

impl Grammar {
    /// A grammar at the start of a reply. It is not compiled until a mask is first needed.
    pub(crate) fn new(source: &str, vocabulary: &dyn Vocabulary) -> Self {
        let workers = GrammarWorkers::of(vocabulary).clone();
        Self { session: workers.open(source), workers }
    }

    pub(crate) fn never_wait(&mut self, tenant: Tenant) {
        // With no sandbox, as in a simulation, answers are computed on demand and so are never late.
        let waits = !sandbox::is_enabled();
        self.workers
            .with(self.session, |session| (session.tenant, session.waits) = (tenant, waits));
    }

    /// Asks ahead for the masks after these paths. They are computed together, and in the
    /// background if this grammar has been told never to wait.
    pub fn prefetch(&self, paths: impl IntoIterator<Item = Vec<Token>>) {
        self.workers.ask(self.session, paths);
    }

    /// The tokens that must follow the reply and then `path`, as far as they are known.
    pub fn forced(&self, path: &[Token]) -> Vec<Token> {
        match self.next(path) {
            Some(next) => next.forced.clone(),
            None if path.is_empty() => self.workers.with(self.session, |it| it.forced.clone()),
            None => Vec::new(),
        }
    }

    /// Whether the grammar has proved too costly, and will give no more masks.
    pub fn has_failed(&self) -> bool {
        self.workers.with(self.session, |session| session.has_failed())
    }

    /// Ready once the mask for the reply's next token has arrived, or never will.
    pub fn poll_mask(&self, context: &Context) -> Poll<()> {
        self.workers.with(self.session, |session| session.poll_mask(context))
    }

    /// What may follow the reply and then `path`. `None` if that is not known yet, or never will be.
    pub(crate) fn next(&self, path: &[Token]) -> Option<Arc<Next>> {
        self.prefetch([path.to_vec()]);
        self.workers.answer(self.session, path)
    }

    pub(crate) fn consume(&mut self, tokens: &[Token]) {
        self.workers.with(self.session, |session| session.consume(tokens));
    }
}

impl Drop for Grammar {
    fn drop(&mut self) {
        self.workers.close(self.session);
    }
}
