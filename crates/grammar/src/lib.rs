//! Constrained decoding, through llguidance: which tokens may continue a reply.
//!
//! A small schema can make llguidance take minutes and gigabytes, at once or in the middle of a
//! reply, and so can rewriting the schema for it. So both run only in the sandbox's worker processes.
//!
//! - [`source`] writes a request's schemas and tools as one grammar, with [`json_schema`] for each
//!   schema, and [`tagged_arguments`] for a model that does not write a call's arguments as JSON.
//! - [`trial`] has a worker write a new grammar from its [`specification`], compile it and follow it for a while, so
//!   that most costly ones are refused before a stream begins. It also finds what must be left out for a tool
//!   that is not strict. The results are kept in [`verdicts`].
//! - A reply then holds a [`Grammar`], and asks it what may follow its text, or its text and a draft.
//! - Each [`reply`] has a process of its own among the [`workers`], which runs the [`service`]. So a
//!   costly grammar can be stopped without disturbing any other reply.
//! - A [`session`] is one reply's questions and answers. On an anchor, the threads of an
//!   [`account_queue`] take them to the worker and back. Calls that may be long run in [`slices`].
//! - [`limits`] says what all of this may cost.
//!
//! An answer depends only on the grammar and the text. The limits decide only whether an answer is
//! given, and a reply fails only if a fresh worker cannot give it. So drafts, failovers, slow machines
//! and workers that die change neither a reply's tokens nor how it ends.

mod account_queue;
mod gemma_arguments;
mod json_schema;
mod limits;
mod reply;
mod service;
mod session;
mod slices;
mod source;
mod specification;
mod tagged_arguments;
mod trial;
mod verdicts;
mod workers;

use std::sync::Arc;
use std::task::{Context, Poll};

use self::account_queue::AccountQueue;
use self::reply::Reply;
pub use self::service::GrammarService;
pub use self::workers::GrammarWorkers;
use self::workers::Workers;
use model::{
    Chat, Grammar, Grammars, NextTokens, ReplyFormat, Token, Tools, TrialError, Unservable,
    Vocabulary,
};

impl Grammars for GrammarWorkers {
    fn check_readable(&self, json_schema: Option<&str>, tools: &Tools) -> Result<(), Unservable> {
        Ok(source::check_readable(json_schema, tools)?)
    }

    fn for_reply(
        &self,
        chat: &Chat,
        format: &ReplyFormat,
        account: u64,
        scope: u128,
        vocabulary: &dyn Vocabulary,
    ) -> Result<String, TrialError> {
        self.started(vocabulary).trials.write_and_try(chat, format, account, scope)
    }

    fn known(
        &self,
        chat: &Chat,
        format: &ReplyFormat,
        scope: u128,
        vocabulary: &dyn Vocabulary,
    ) -> Option<String> {
        self.started(vocabulary).trials.known(chat, format, scope)
    }

    fn for_answer(
        &self,
        rule: &str,
        format: &ReplyFormat,
        vocabulary: &dyn Vocabulary,
    ) -> Option<String> {
        Some(source::for_answer(rule, format))
            .filter(|it| self.started(vocabulary).trials.passes(it))
    }

    fn follow(&self, source: &str, vocabulary: &dyn Vocabulary) -> Box<dyn Grammar> {
        Box::new(SandboxedGrammar::new(source, self.started(vocabulary).clone()))
    }
}

/// A reply's place in its grammar, which a worker process follows.
struct SandboxedGrammar {
    workers: Arc<Workers>,
    reply: Arc<Reply>,
    /// Makes the reply's calls in the background. Without it, whoever needs an answer makes them.
    queue: Option<Arc<AccountQueue>>,
}

impl SandboxedGrammar {
    fn new(source: &str, workers: Arc<Workers>) -> Self {
        let reply = Arc::new(Reply::new(source, workers.pool.clone(), workers.limits));
        Self { workers, reply, queue: None }
    }
}

impl Grammar for SandboxedGrammar {
    fn never_wait(&mut self, account: u64, scope: u128) {
        // With no sandbox, as in a simulation, answers are computed on demand and so are never late.
        if sandbox::is_enabled() {
            self.queue = Some(self.workers.queues.of(account));
            let mut session = self.reply.session();
            (session.account, session.scope) = (account, Some(scope));
        }
    }

    fn make_optional(&self) {
        let mut session = self.reply.session();
        session.is_optional = true;
        // A peer is not told whose reply this is. In a simulation, compiling takes no time to observe.
        session.scope.take_if(|_| sandbox::is_enabled());
    }

    fn prefetch(&self, paths: Vec<Vec<Token>>) {
        let is_any_new = self.reply.session().ask(paths);
        self.queue.as_ref().filter(|_| is_any_new).inspect(|queue| queue.push(&self.reply));
    }

    fn forced(&self, path: &[Token]) -> Vec<Token> {
        match self.next(path) {
            Some(next) => next.forced.clone(),
            None if path.is_empty() => self.reply.session().forced.clone(),
            None => Vec::new(),
        }
    }

    fn has_failed(&self) -> bool {
        self.reply.session().has_failed()
    }

    fn poll_mask(&self, context: &Context) -> Poll<()> {
        let mask = self.reply.session().poll_mask(context);
        // The system may have had no thread to spare when the mask was asked for.
        self.queue.as_ref().filter(|_| mask.is_pending()).inspect(|queue| queue.ensure_a_thread());
        mask
    }

    fn next(&self, path: &[Token]) -> Option<Arc<NextTokens>> {
        self.prefetch(vec![path.to_vec()]);
        while self.queue.is_none() && self.reply.session().awaits(path) {
            let pause = self.reply.session().pause();
            std::thread::sleep(pause);
            self.reply.make_call(None);
        }
        self.reply.session().answer(path)
    }

    fn consume(&mut self, tokens: &[Token]) {
        self.reply.session().consume(tokens);
    }
}

/// Has the worker forget the text, so that it can serve another reply.
impl Drop for SandboxedGrammar {
    fn drop(&mut self) {
        self.reply.session().close();
        match &self.queue {
            Some(queue) => queue.close(&self.reply),
            None => self.reply.make_call(None),
        }
    }
}
