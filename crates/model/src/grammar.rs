//! Constrained decoding, through llguidance: which tokens may continue a reply.
//!
//! A small schema can make llguidance take minutes and gigabytes, at once or in the middle of a
//! reply, so it runs only in the sandbox's worker processes.
//!
//! - [`source`] writes a request's schemas and tools as one grammar, with [`json_schema`] for each
//!   schema, and [`tagged_arguments`] for a model that does not write a call's arguments as JSON.
//! - [`trial`] compiles a new grammar and follows it for a while, so that most costly ones are
//!   refused before a stream begins. It also finds what must be left out for a tool that is not strict.
//! - A reply then holds a [`Grammar`], and asks it what may follow its text, or its text and a draft.
//! - Each reply has a process of its own among the [`workers`], which runs the [`service`]. So a
//!   costly grammar can be stopped without disturbing any other reply.
//! - A [`session`] is one reply's questions and answers. On an anchor, the threads of an
//!   [`account_queue`] take them to the worker and back. Calls that may be long run in [`slices`].
//! - [`limits`] says what all of this may cost.
//!
//! An answer depends only on the grammar and the text. The limits decide only whether an answer is
//! given, and a reply fails only if a fresh worker cannot give it. So drafts, failovers, slow machines
//! and workers that die change neither a reply's tokens nor how it ends.

mod account_queue;
mod json_schema;
mod limits;
mod service;
mod session;
mod slices;
pub(crate) mod source;
mod tagged_arguments;
mod ties;
mod trial;
mod workers;

use std::sync::Arc;
use std::task::{Context, Poll};

use self::account_queue::AccountQueue;
pub(crate) use self::json_schema::is_enforced_format;
pub use self::service::GrammarService;
pub(crate) use self::service::Next;
pub use self::ties::{tie_marker, tie_rounded_down};
pub use self::trial::TrialError;
pub use self::workers::GrammarWorkers;
use self::workers::Reply;
use crate::{Token, Vocabulary};

/// A reply's place in its grammar. A *path* is a list of draft tokens that might follow the reply.
pub struct Grammar {
    reply: Arc<Reply>,
    /// Makes the reply's calls in the background. Without it, whoever needs an answer makes them.
    queue: Option<Arc<AccountQueue>>,
}

impl Grammar {
    /// A grammar at the start of a reply. It is not compiled until a mask is first needed.
    pub(crate) fn new(source: &str, vocabulary: &dyn Vocabulary) -> Self {
        let workers = GrammarWorkers::of(vocabulary).clone();
        Self { reply: Arc::new(Reply::new(source, workers)), queue: None }
    }

    pub(crate) fn never_wait(&mut self, account: u64, scope: u128) {
        // With no sandbox, as in a simulation, answers are computed on demand and so are never late.
        if sandbox::is_enabled() {
            self.queue = Some(self.reply.workers.queues.of(account));
            let mut session = self.reply.session();
            (session.account, session.scope) = (account, Some(scope));
        }
    }

    /// Lets the grammar fail if it proves costly or finds no worker. This is for a peer, which then
    /// drafts without it.
    pub fn make_optional(&self) {
        let mut session = self.reply.session();
        session.is_optional = true;
        // A peer is not told whose reply this is. In a simulation, compiling takes no time to observe.
        session.scope.take_if(|_| sandbox::is_enabled());
    }

    /// Asks ahead for the masks after these paths. They are computed together, and in the
    /// background if this grammar has been told never to wait.
    pub fn prefetch(&self, paths: impl IntoIterator<Item = Vec<Token>>) {
        let is_any_new = self.reply.session().ask(paths);
        self.queue.as_ref().filter(|_| is_any_new).inspect(|queue| queue.push(&self.reply));
    }

    /// The tokens that must follow the reply and then `path`, as far as they are known.
    pub fn forced(&self, path: &[Token]) -> Vec<Token> {
        match self.next(path) {
            Some(next) => next.forced.clone(),
            None if path.is_empty() => self.reply.session().forced.clone(),
            None => Vec::new(),
        }
    }

    /// Whether the grammar has proved too costly, and will give no more masks.
    pub fn has_failed(&self) -> bool {
        self.reply.session().has_failed()
    }

    /// Ready once the mask for the reply's next token has arrived, or never will.
    pub fn poll_mask(&self, context: &Context) -> Poll<()> {
        let mask = self.reply.session().poll_mask(context);
        // The system may have had no thread to spare when the mask was asked for.
        self.queue.as_ref().filter(|_| mask.is_pending()).inspect(|queue| queue.ensure_a_thread());
        mask
    }

    /// What may follow the reply and then `path`. `None` if that is not known yet, or never will be.
    pub(crate) fn next(&self, path: &[Token]) -> Option<Arc<Next>> {
        self.prefetch([path.to_vec()]);
        while self.queue.is_none() && self.reply.session().awaits(path) {
            let pause = self.reply.session().pause();
            std::thread::sleep(pause);
            self.reply.make_call(None);
        }
        self.reply.session().answer(path)
    }

    pub(crate) fn consume(&mut self, tokens: &[Token]) {
        self.reply.session().consume(tokens);
    }
}

/// Has the worker forget the text, so that it can serve another reply.
impl Drop for Grammar {
    fn drop(&mut self) {
        self.reply.session().close();
        match &self.queue {
            Some(queue) => queue.close(&self.reply),
            None => self.reply.make_call(None),
        }
    }
}
