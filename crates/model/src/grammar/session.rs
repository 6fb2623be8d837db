//! One reply's exchange with its grammar worker: the masks that it has asked for, the answers so
//! far, and what they have cost.
//!
//! A session holds the grammar and the whole reply, so the worker's state is only a cache. If that
//! is lost, the session compiles the grammar again and replays the reply.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use sandbox::{Limits, Stopped, Usage};

use super::limits::{Credit, GrammarLimits};
use super::service::{Next, Request, Response};
use crate::Token;

/// The most tokens, and the most masks, in one call. The account's other replies get their turn
/// between calls.
const STEPS_PER_CALL: usize = 32;

/// llguidance keeps every lexer state that a mask has visited, so some ordinary grammars, such as a
/// string with a large `maxLength`, grow with every token. Compiling again and replaying the reply
/// frees those states. A reply may have that done once in this many tokens.
const TOKENS_PER_REBUILD: usize = 128;
/// A reply whose worker is evicted starts again at once if that worker served it for this many
/// tokens. Otherwise it needs its memory just to go on, and so waits until it can have it.
const TOKENS_PER_EVICTION: usize = 32;

/// A reply fails once its worker has been unavailable this many times in a row.
const START_ATTEMPTS: u32 = 50;

pub(super) struct Session {
    /// Whether it is in its account's queue, or one of that queue's threads is serving it.
    pub(super) is_queued: bool,
    /// The account to which its memory is charged, if its calls are made in the background. Only
    /// then may it wait for memory to be free, since a caller that blocks may hold that memory itself.
    pub(super) account: Option<u64>,
    /// The remaining tokens that the grammar forces, as an earlier answer listed them.
    pub(super) forced: Vec<Token>,
    source: Arc<str>,
    limits: GrammarLimits,
    reply: Vec<Token>,
    /// The answers so far, each under the path of draft tokens that it is for.
    answers: BTreeMap<Vec<Token>, Answer>,
    /// What its worker holds, if it has a worker.
    cursor: Option<CursorState>,
    /// The memory that must be free before it gets its next worker, if the last one was evicted.
    room: Option<usize>,
    failed_starts: u32,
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
    /// The reply has ended.
    Closed,
}

struct CursorState {
    heap_bytes: usize,
    /// The length of the reply when it was compiled.
    opened_at: usize,
    /// How much of the reply it has been sent.
    consumed: usize,
    ordinary_credit: Credit,
    total_credit: Credit,
}

/// What a session must remember of a call to make sense of its response.
pub(super) struct Call {
    pub(super) limits: Limits,
    /// The memory to set aside, if the call needs a new worker.
    pub(super) room: Option<usize>,
    /// The length of the reply that the paths follow.
    position: usize,
    paths: Vec<Vec<Token>>,
}

impl Session {
    pub(super) fn new(source: &str, limits: GrammarLimits) -> Self {
        Self {
            is_queued: false,
            account: None,
            forced: Vec::new(),
            source: source.into(),
            limits,
            reply: Vec::new(),
            answers: BTreeMap::new(),
            cursor: None,
            room: None,
            failed_starts: 0,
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

    /// Notes the questions that it may ask, and says whether any is new.
    pub(super) fn ask(&mut self, paths: impl IntoIterator<Item = Vec<Token>>) -> bool {
        let known = self.answers.len();
        for path in paths {
            let is_allowed = match self.standing {
                Standing::Good => true,
                Standing::WithoutDrafts => path.is_empty(),
                Standing::Failed | Standing::Closed => false,
            };
            if is_allowed {
                self.answers.entry(path).or_insert(Answer::Wanted);
            }
        }
        self.answers.len() > known
    }

    pub(super) fn answer(&self, path: &[Token]) -> Option<Arc<Next>> {
        if let Answer::Known(next) = self.answers.get(path)? { Some(next.clone()) } else { None }
    }

    pub(super) fn awaits(&self, path: &[Token]) -> bool {
        matches!(self.answers.get(path), Some(Answer::Wanted))
    }

    fn questions(&self) -> impl Iterator<Item = &Vec<Token>> {
        self.answers.iter().filter(|(_, it)| matches!(it, Answer::Wanted)).map(|(path, _)| path)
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

    pub(super) fn close(&mut self) {
        self.standing = Standing::Closed;
        self.answers.clear();
    }

    pub(super) fn has_call(&self) -> bool {
        match self.standing {
            Standing::Closed => self.cursor.is_some(),
            _ => self.questions().next().is_some(),
        }
    }

    /// The next step: compiling, replaying some of the reply, computing masks, or closing.
    pub(super) fn next_call(&mut self) -> Option<(Request, Call)> {
        let (limits, room, position) = (self.limits, self.room, self.reply.len());
        let call = |limits, paths| Call { limits, room, position, paths };
        if !self.has_call() {
            return None;
        } else if self.standing == Standing::Closed {
            self.cursor = None;
            return Some((Request::Close, call(limits.compile(), Vec::new())));
        }
        let mut paths: Vec<_> = self.questions().take(STEPS_PER_CALL).cloned().collect();
        let Some(cursor) = &mut self.cursor else {
            let request = Request::Open { source: self.source.clone() };
            return Some((request, call(limits.compile(), Vec::new())));
        };
        let consumed = position.min(cursor.consumed + STEPS_PER_CALL);
        let tokens = self.reply[cursor.consumed..consumed].to_vec();
        cursor.consumed = consumed;
        if consumed < position {
            paths.clear();
        }
        let steps = tokens.len() + paths.len();
        let limits = Limits {
            cpu_time: cursor.total_credit.earn(steps),
            priority_time: cursor.ordinary_credit.earn(steps),
            timeout: None,
            heap_bytes: limits.reply_bytes.saturating_sub(cursor.heap_bytes),
        };
        Some((Request::Advance { tokens, paths: paths.clone() }, call(limits, paths)))
    }

    /// Takes in the outcome of its latest call, and says whether it keeps its worker, whose heap has
    /// reached `charged_bytes`.
    pub(super) fn settle(
        &mut self,
        call: Call,
        outcome: Result<(Response, Usage), Stopped>,
        charged_bytes: usize,
    ) -> bool {
        match outcome {
            Ok((response, usage)) if self.record(&call, &response, usage) => {
                if let Response::Answers(answers) = response
                    && !self.take_answers(&call, answers)
                {
                    self.demote();
                } else if !self.needs_rebuild() {
                    return true;
                }
            }
            Err(stopped @ Stopped::Unavailable(_)) => self.settle_failed_start(&stopped),
            // Asking for twice as much bounds how often a growing grammar starts again.
            Err(Stopped::Evicted) if self.account.is_some() => {
                let room = self.limits.reply_bytes.min(2 * charged_bytes);
                self.room = (self.cursor_age() < TOKENS_PER_EVICTION).then_some(room);
            }
            Err(Stopped::Evicted) if self.cursor_age() >= TOKENS_PER_EVICTION => {}
            Ok(_) | Err(_) => self.demote(),
        }
        self.cursor = None;
        false
    }

    /// Takes in why it could not get a worker. Waiting for memory is not a failure.
    pub(super) fn settle_failed_start(&mut self, stopped: &Stopped) {
        self.failed_starts += u32::from(*stopped != Stopped::Evicted);
        if self.failed_starts > START_ATTEMPTS {
            self.fail();
        }
    }

    /// Records what a call cost, and says whether that was within its limit. The worker checks the
    /// time only now and then, so a call can exceed its limit and still return.
    fn record(&mut self, call: &Call, response: &Response, usage: Usage) -> bool {
        let cursor = self.cursor.get_or_insert_with(|| CursorState {
            heap_bytes: 0,
            opened_at: call.position,
            consumed: 0,
            ordinary_credit: self.limits.ordinary_credit(),
            total_credit: self.limits.total_credit(),
        });
        cursor.heap_bytes = cursor.heap_bytes.saturating_add_signed(usage.heap_growth);
        if let Response::Answers(_) = response {
            cursor.ordinary_credit.spend(usage.cpu_time);
            cursor.total_credit.spend(usage.cpu_time);
        }
        (self.room, self.failed_starts) = (None, 0);
        usage.cpu_time <= call.limits.cpu_time
    }

    /// False if llguidance has no mask for the reply itself, because of a limit of its own.
    fn take_answers(&mut self, call: &Call, answers: Vec<Option<Next>>) -> bool {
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
        true
    }

    /// How many tokens the reply has gained since its grammar was last compiled.
    fn cursor_age(&self) -> usize {
        self.cursor.as_ref().map_or(0, |cursor| self.reply.len() - cursor.opened_at)
    }

    fn needs_rebuild(&self) -> bool {
        let is_large = |cursor: &CursorState| cursor.heap_bytes > self.limits.reply_bytes / 2;
        self.cursor.as_ref().is_some_and(is_large) && self.cursor_age() >= TOKENS_PER_REBUILD
    }

    /// Records that the session has exceeded a limit. The first time it goes on without drafts, and
    /// the second time it fails.
    fn demote(&mut self) {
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
