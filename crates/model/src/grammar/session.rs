//! One reply's exchange with its grammar worker: the masks that it has asked for, the answers so
//! far, and what they have cost.
//!
//! A session holds the grammar and the whole reply, so the worker's state is only a cache. If that
//! is lost, the session compiles the grammar again and replays the reply.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use sandbox::{Limits, Usage};

use super::Tenant;
use super::limits::GrammarLimits;
use super::service::{CursorId, Next, Request, Response};
use crate::Token;

/// The most tokens, and the most masks, in one call. Other replies get their turn between calls.
const STEPS_PER_CALL: usize = 32;

/// llguidance keeps every lexer state that a mask has visited, so some ordinary grammars, such as a
/// string with a large `maxLength`, grow with every token. Compiling again and replaying the reply
/// frees those states. A reply may have that done once in this many tokens.
const TOKENS_PER_REBUILD: usize = 128;

pub(super) type SessionId = u64;

pub(super) struct Session {
    pub(super) tenant: Tenant,
    /// Whether whoever asks a question blocks until it is answered.
    pub(super) waits: bool,
    pub(super) source: Arc<str>,
    /// The worker that serves it, which is chosen at the first question.
    pub(super) worker: Option<usize>,
    /// Its state in that worker, if it has any.
    pub(super) cursor: Option<CursorState>,
    /// The remaining tokens that the grammar forces, as an earlier answer listed them.
    pub(super) forced: Vec<Token>,
    /// The CPU time of its last call, as an estimate of the next.
    pub(super) last_cost: Duration,
    reply: Vec<Token>,
    /// The answers so far, each under the path of draft tokens that it is for.
    answers: BTreeMap<Vec<Token>, Answer>,
    standing: Standing,
    waker: Option<Waker>,
}

enum Answer {
    Wanted,
    Known(Arc<Next>),
    /// The path breaks the grammar.
    Impossible,
}

/// Whether a session has exceeded a limit. A draft can lead into a costly part of a grammar that
/// the reply itself never enters, and a peer must not be able to end a stream that way. So a
/// session that exceeds a limit is first tried again without drafts.
#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Good,
    WithoutDrafts,
    Failed,
}

pub(super) struct CursorState {
    pub(super) id: CursorId,
    heap_bytes: usize,
    /// The length of the reply when it was compiled.
    opened_at: usize,
    /// How much of the reply it has been sent.
    consumed: usize,
    /// What is left in its token bucket of CPU time.
    credit: Duration,
}

/// What a session must remember of a call to make sense of its response.
pub(super) struct Call {
    pub(super) cursor: CursorId,
    pub(super) tenant: Tenant,
    /// What the reply may spend on the call.
    limits: Limits,
    /// Set if the call is to be stopped sooner, because other accounts may be waiting behind it.
    pub(super) time_slice: Option<Duration>,
    /// The length of the reply that the paths follow.
    position: usize,
    paths: Vec<Vec<Token>>,
}

impl Call {
    /// Has the call stopped after `time`, if its limit is longer.
    pub(super) fn cut_to(&mut self, time: Duration) {
        self.time_slice = Some(time).filter(|&time| time < self.limits.cpu_time);
    }

    /// The limits at which the worker is stopped.
    pub(super) fn enforced_limits(&self) -> Limits {
        Limits { cpu_time: self.time_slice.unwrap_or(self.limits.cpu_time), ..self.limits }
    }
}

impl Session {
    pub(super) fn new(source: &str) -> Self {
        Self {
            tenant: Tenant::default(),
            waits: true,
            source: source.into(),
            worker: None,
            cursor: None,
            forced: Vec::new(),
            last_cost: Duration::ZERO,
            reply: Vec::new(),
            answers: BTreeMap::new(),
            standing: Standing::Good,
            waker: None,
        }
    }

    /// Adds tokens to the reply, and keeps the answers that lie beyond them.
    pub(super) fn consume(&mut self, tokens: &[Token]) {
        if let Some(next) = self.answer(&[]) {
            self.forced.clone_from(&next.forced);
        }
        self.forced = self.forced.strip_prefix(tokens).unwrap_or_default().to_vec();
        self.reply.extend(tokens);
        let answers = std::mem::take(&mut self.answers).into_iter();
        self.answers = answers
            .filter(|(_, answer)| !matches!(answer, Answer::Impossible))
            .filter_map(|(path, answer)| Some((path.strip_prefix(tokens)?.to_vec(), answer)))
            .collect();
    }

    /// Notes a question, and says whether it is a new one.
    pub(super) fn ask(&mut self, path: Vec<Token>) -> bool {
        let is_allowed = match self.standing {
            Standing::Good => true,
            Standing::WithoutDrafts => path.is_empty(),
            Standing::Failed => false,
        };
        let is_new = is_allowed && !self.answers.contains_key(&path);
        if is_new {
            self.answers.insert(path, Answer::Wanted);
        }
        is_new
    }

    pub(super) fn answer(&self, path: &[Token]) -> Option<Arc<Next>> {
        if let Answer::Known(next) = self.answers.get(path)? { Some(next.clone()) } else { None }
    }

    pub(super) fn awaits(&self, path: &[Token]) -> bool {
        matches!(self.answers.get(path), Some(Answer::Wanted))
    }

    pub(super) fn has_questions(&self) -> bool {
        self.questions().next().is_some()
    }

    fn questions(&self) -> impl Iterator<Item = &Vec<Token>> {
        self.answers.iter().filter(|(_, it)| matches!(it, Answer::Wanted)).map(|(path, _)| path)
    }

    /// Whether its cursor is old enough that it may be compiled again to free memory, without that
    /// counting as exceeding a limit.
    pub(super) fn may_rebuild(&self) -> bool {
        self.cursor.as_ref().is_some_and(|it| self.reply.len() >= it.opened_at + TOKENS_PER_REBUILD)
    }

    pub(super) fn heap_bytes(&self) -> usize {
        self.cursor.as_ref().map_or(0, |cursor| cursor.heap_bytes)
    }

    pub(super) fn has_failed(&self) -> bool {
        self.standing == Standing::Failed
    }

    pub(super) fn poll_mask(&mut self, context: &Context) -> Poll<()> {
        if !self.awaits(&[]) {
            return Poll::Ready(());
        }
        self.waker = Some(context.waker().clone());
        Poll::Pending
    }

    /// The next step toward its answers: compiling, replaying some of the reply, or computing masks.
    pub(super) fn next_call(&mut self, fresh: CursorId, limits: GrammarLimits) -> (Request, Call) {
        let (position, tenant) = (self.reply.len(), self.tenant);
        let call = |cursor, limits, paths| Call {
            cursor,
            tenant,
            limits,
            time_slice: None,
            position,
            paths,
        };
        let Some(cursor) = &self.cursor else {
            let credit = limits.burst_time();
            self.cursor = Some(CursorState {
                id: fresh,
                heap_bytes: 0,
                opened_at: position,
                consumed: 0,
                credit,
            });
            let limits = Limits { cpu_time: limits.compile_time(), heap_bytes: limits.reply_bytes };
            let request = Request::Open { cursor: fresh, source: self.source.clone() };
            return (request, call(fresh, limits, Vec::new()));
        };
        let consumed = position.min(cursor.consumed + STEPS_PER_CALL);
        let tokens = self.reply[cursor.consumed..consumed].to_vec();
        let masks = if consumed == position { STEPS_PER_CALL } else { 0 };
        let paths: Vec<_> = self.questions().take(masks).cloned().collect();

        let cursor = self.cursor.as_mut().expect("it was there above");
        let earned = limits.step_time() * (tokens.len() + paths.len()) as u32;
        (cursor.consumed, cursor.credit) =
            (consumed, limits.burst_time().min(cursor.credit + earned));
        let heap_bytes = limits.reply_bytes.saturating_sub(cursor.heap_bytes);
        let limits = Limits { cpu_time: cursor.credit, heap_bytes };
        let request = Request::Advance { cursor: cursor.id, tokens, paths: paths.clone() };
        (request, call(cursor.id, limits, paths))
    }

    /// Takes in the response to its latest call, and says whether the grammar is within its limits.
    pub(super) fn settle(&mut self, call: Call, response: Response, usage: Usage) -> bool {
        let cursor = self.cursor.as_mut().expect("a call has a cursor");
        cursor.heap_bytes = cursor.heap_bytes.saturating_add_signed(usage.heap_growth);
        let Response::Answers(answers) = response else { return true };
        cursor.credit = cursor.credit.saturating_sub(usage.cpu_time);
        self.last_cost = usage.cpu_time;
        // The reply may have grown during the call.
        let grown = &self.reply[call.position..];
        for (path, next) in call.paths.iter().zip(answers) {
            let Some(path) = path.strip_prefix(grown) else { continue };
            let answer = match next {
                Some(next) => Answer::Known(Arc::new(next)),
                None if path.is_empty() => return false,
                None => Answer::Impossible,
            };
            self.answers.insert(path.to_vec(), answer);
        }
        self.waker.take().inspect(|waker| waker.wake_by_ref());
        // The worker checks the time only now and then, so a call can exceed its limit and still
        // return.
        usage.cpu_time <= call.limits.cpu_time
    }

    /// Records that the session has exceeded a limit. The first time it goes on without drafts, and
    /// the second time it fails.
    pub(super) fn demote(&mut self) {
        if self.standing != Standing::Good {
            return self.fail();
        }
        self.standing = Standing::WithoutDrafts;
        self.answers.retain(|path, _| path.is_empty());
    }

    pub(super) fn fail(&mut self) {
        self.standing = Standing::Failed;
        self.answers.retain(|_, answer| !matches!(answer, Answer::Wanted));
        self.waker.take().inspect(|waker| waker.wake_by_ref());
    }
}
