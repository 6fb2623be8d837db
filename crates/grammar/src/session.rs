//! One reply's exchange with its grammar worker: the masks that it has asked for, the answers so
//! far, and what they have cost.
//!
//! A session holds the grammar and the whole reply, so the worker's state is only a cache. If that
//! is lost, the session compiles the grammar again and replays the reply.
//!
//! What a worker has cost depends on its history: the drafts that it was asked about, and when it was
//! started. So an *overrun*, in which a worker exceeds a limit, does not end the reply. That is decided
//! by a *fresh* worker, which is newly forked, replays the reply and computes only its next mask. Any
//! other worker does at least as much work within limits that are no higher, so a reply fails at the
//! same token whatever its history.
//!
//! Time decides nothing, since it differs between machines. If a fresh worker runs out of it, the next
//! gets an *extension*, until one gives the mask or exceeds its count of memory or of work. The reply keeps
//! its extensions, so that it does not waste those shorter tries again at its next token.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use sandbox::{Canceller, Limits, Stopped, Usage};

use super::limits::{Allowance, GrammarLimits};
use super::service::{Request, Response};
use model::{NextTokens, Token};

/// The most tokens, and the most masks, in one call. The account's other replies get their turn
/// between calls.
const STEPS_PER_CALL: usize = 32;

/// llguidance keeps every lexer state that a mask has visited, so some ordinary grammars, such as a
/// string with a large `maxLength`, grow with every token. Compiling again and replaying the reply
/// frees those states. That is done ahead of an overrun, but at most once in this many tokens.
const TOKENS_PER_REBUILD: usize = 128;
/// A reply whose worker is evicted starts again at once if that worker served it for this many
/// tokens. Otherwise it needs its memory just to go on, and so waits until it can have it.
const TOKENS_PER_EVICTION: usize = 32;

/// After an overrun, a reply has no masks for drafts for this many tokens, times its overruns so far.
const TOKENS_PER_OVERRUN: usize = 32;
/// After more overruns than this, the workers that replace those that overran have a low priority.
const ORDINARY_OVERRUNS: usize = 2;
/// This many fresh workers must overrun for a reply to fail. One alone may have been unlucky, since
/// a signal from outside can look like a crash.
const FRESH_ATTEMPTS: u32 = 2;

/// The pause before a reply that could not get a worker asks again. It grows to ten times this.
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A worker that has hung and one that waits for a processor are both silent. So each that a reply loses
/// doubles the silence that the next is allowed, up to this many times, until the reply has its mask.
const MOST_SILENCE_DOUBLINGS: u32 = 8;
const PEER_SILENCE_DOUBLINGS: u32 = 3;
/// A peer gives up once its worker has been unavailable this many times in a row.
const PEER_START_ATTEMPTS: u32 = 10;

pub(super) struct Session {
    /// Whether it is in its account's queue, or one of that queue's threads is serving it.
    pub(super) is_queued: bool,
    /// How many slices its calls have had since its last mask.
    pub(super) slices: u32,
    /// The account to which its memory is charged.
    pub(super) account: u64,
    /// The cache scope within which its compiled grammar may be reused, if it may be.
    pub(super) scope: Option<u128>,
    /// It serves a peer, which can draft without masks. So it fails where an anchor's would wait for
    /// a worker, or rebuild again and again.
    pub(super) is_optional: bool,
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
    /// How many times in a row it could not get a worker, or its worker died.
    failed_starts: u32,
    /// How many of its workers have died or fallen silent since its last mask.
    lost_workers: u32,
    overruns: usize,
    /// How many fresh workers have run out of time, at any token. They do not count as having overrun.
    extensions: u32,
    /// The length of the reply from which drafts get masks again, after an overrun.
    drafts_from: usize,
    standing: Standing,
    /// Ends its running call, if that may be a long one.
    canceller: Option<Canceller>,
    waker: Option<Waker>,
}

enum Answer {
    Wanted,
    Known(Arc<NextTokens>),
    /// The path breaks the grammar.
    Impossible,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Good,
    /// A worker has overrun, and no fresh worker has given the next mask yet.
    InDoubt {
        fresh_overruns: u32,
    },
    Failed,
    /// The reply has ended.
    Closed,
}

struct CursorState {
    /// The length of the reply when it was compiled.
    opened_at: usize,
    /// How much of the reply it has been sent.
    consumed: usize,
    allowance: Allowance,
}

/// The kind of worker that a call needs, if the reply has none.
#[derive(Clone, Copy)]
pub(super) enum Start {
    /// One that has served another reply will do.
    Any,
    Fresh,
    /// A fresh one, with this much memory set aside.
    WithRoom(usize),
}

/// What a session must remember of a call to make sense of its response.
pub(super) struct Call {
    pub(super) limits: Limits,
    pub(super) start: Start,
    /// The length of the reply that the paths follow.
    position: usize,
    paths: Vec<Vec<Token>>,
}

impl Session {
    pub(super) fn new(source: &str, limits: GrammarLimits) -> Self {
        Self {
            is_queued: false,
            slices: 0,
            account: 0,
            scope: Some(0),
            is_optional: false,
            forced: Vec::new(),
            source: source.into(),
            limits,
            reply: Vec::new(),
            answers: BTreeMap::new(),
            cursor: None,
            room: None,
            failed_starts: 0,
            lost_workers: 0,
            overruns: 0,
            extensions: 0,
            drafts_from: 0,
            standing: Standing::Good,
            canceller: None,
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
                Standing::Good | Standing::InDoubt { .. } => path.is_empty() || !self.is_costly(),
                Standing::Failed | Standing::Closed => false,
            };
            if is_allowed {
                self.answers.entry(path).or_insert(Answer::Wanted);
            }
        }
        self.answers.len() > known
    }

    pub(super) fn answer(&self, path: &[Token]) -> Option<Arc<NextTokens>> {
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
        self.canceller.take().inspect(|canceller| canceller.cancel());
    }

    /// Has the call that is about to be made end as soon as the reply does.
    pub(super) fn cancel_on_close(&mut self, canceller: Canceller) {
        match self.standing {
            Standing::Closed => canceller.cancel(),
            _ => self.canceller = Some(canceller),
        }
    }

    pub(super) fn has_call(&self) -> bool {
        match self.standing {
            Standing::Closed => self.cursor.is_some(),
            _ => self.questions().next().is_some(),
        }
    }

    /// Whether it has overrun lately. Its calls may then be long ones, and drafts get no masks.
    pub(super) fn is_costly(&self) -> bool {
        self.is_in_doubt() || self.reply.len() < self.drafts_from
    }

    /// Whether its calls may take longer than the usual limit.
    fn is_extended(&self) -> bool {
        self.extensions() > 0
    }

    fn extensions(&self) -> u32 {
        if self.is_in_doubt() { self.extensions } else { 0 }
    }

    fn is_in_doubt(&self) -> bool {
        matches!(self.standing, Standing::InDoubt { .. })
    }

    /// How long to wait before its next call, because its last one found no worker.
    pub(super) fn pause(&self) -> Duration {
        RETRY_PAUSE * self.failed_starts.min(10)
    }

    /// The next step: compiling, replaying some of the reply, computing masks, or closing.
    pub(super) fn next_call(&mut self) -> Option<(Request, Call)> {
        let (position, is_fresh) = (self.reply.len(), self.is_in_doubt());
        let compile = self.limits.compile(self.extensions());
        let any_or_fresh = if is_fresh { Start::Fresh } else { Start::Any };
        let start = self.room.map_or(any_or_fresh, Start::WithRoom);
        let gives_way = self.is_extended() || is_fresh && self.overruns > ORDINARY_OVERRUNS;
        // A whole peer runs at the lowest priority, so its workers may always wait long for a processor.
        let doublings = if self.is_optional { PEER_SILENCE_DOUBLINGS } else { self.lost_workers };
        let silence = Limits::SILENCE * (1 << doublings.min(MOST_SILENCE_DOUBLINGS));
        let call = |limits: Limits, paths| {
            let priority_time = if gives_way { Duration::ZERO } else { limits.priority_time };
            Call { limits: Limits { priority_time, silence, ..limits }, start, position, paths }
        };
        if !self.has_call() {
            return None;
        } else if self.standing == Standing::Closed {
            self.cursor = None;
            return Some((Request::Close, call(compile, Vec::new())));
        }
        let mut paths: Vec<_> = self.questions().take(STEPS_PER_CALL).cloned().collect();
        let Some(cursor) = &mut self.cursor else {
            let request = Request::Open { source: self.source.clone(), scope: self.scope };
            return Some((request, call(compile, Vec::new())));
        };
        let consumed = position.min(cursor.consumed + STEPS_PER_CALL);
        let tokens = self.reply[cursor.consumed..consumed].to_vec();
        let replayed = consumed.min(cursor.opened_at).saturating_sub(cursor.consumed);
        cursor.consumed = consumed;
        if consumed < position {
            paths.clear();
        }
        let limits = cursor.allowance.for_call(replayed, tokens.len() + paths.len(), is_fresh);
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
        self.canceller = None;
        match outcome {
            Ok((response, usage)) if self.record(&call, &response, usage) => {
                if let Response::Answers(answers) = response
                    && !self.take_answers(&call, answers)
                {
                    self.overrun(false);
                } else if !self.needs_rebuild() {
                    return true;
                }
            }
            Err(Stopped::Unavailable(_)) => {
                self.lost_workers = self.lost_workers.saturating_add(u32::from(!self.is_optional));
                self.settle_failed_start();
            }
            Err(Stopped::Evicted) if self.cursor_age() >= TOKENS_PER_EVICTION => {}
            // Asking for twice as much bounds how often a growing grammar starts again. A peer must
            // not wait for memory, since its other jobs may hold it, and they share its thread.
            Err(Stopped::Evicted) if !self.is_optional => {
                self.room = Some(self.limits.reply_bytes.min(2 * charged_bytes));
            }
            Ok(_) | Err(Stopped::OutOfTime) => self.overrun(true),
            Err(_) => self.overrun(false),
        }
        self.cursor = None;
        false
    }

    /// Records that it could not get a worker, or that its worker died. The machine is at fault and
    /// not the request, so the reply waits.
    pub(super) fn settle_failed_start(&mut self) {
        self.failed_starts = self.failed_starts.saturating_add(1);
        if self.is_optional && self.failed_starts >= PEER_START_ATTEMPTS {
            self.fail();
        }
    }

    /// Records what a call cost, and says whether that was within its limit. The worker checks the
    /// time only now and then, so a call can exceed its limit and still return.
    fn record(&mut self, call: &Call, response: &Response, usage: Usage) -> bool {
        let (is_fresh, extensions) = (self.is_in_doubt(), self.extensions());
        let cursor = self.cursor.get_or_insert_with(|| CursorState {
            opened_at: call.position,
            consumed: 0,
            allowance: self.limits.allowance(is_fresh, extensions),
        });
        cursor.allowance.spend_heap(usage.heap_growth);
        if let Response::Answers(_) = response {
            cursor.allowance.spend_time_and_work(usage);
            self.failed_starts = 0;
        }
        self.room = None;
        usage.cpu_time <= call.limits.cpu_time
    }

    /// False if llguidance has no mask for the reply itself, because of a limit of its own.
    fn take_answers(&mut self, call: &Call, answers: Vec<Option<NextTokens>>) -> bool {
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
        if !call.paths.is_empty() {
            (self.lost_workers, self.slices) = (0, 0);
            if self.is_in_doubt() {
                self.standing = Standing::Good;
            }
        }
        self.waker.take().inspect(|waker| waker.wake_by_ref());
        true
    }

    /// How many tokens the reply has gained since its grammar was last compiled.
    fn cursor_age(&self) -> usize {
        self.cursor.as_ref().map_or(0, |cursor| self.reply.len() - cursor.opened_at)
    }

    fn needs_rebuild(&self) -> bool {
        let is_low = |cursor: &CursorState| cursor.allowance.is_running_low();
        self.cursor.as_ref().is_some_and(is_low) && self.cursor_age() >= TOKENS_PER_REBUILD
    }

    /// Records that its worker has exceeded a limit, so that a fresh one must try.
    fn overrun(&mut self, is_of_time: bool) {
        let fresh_overruns = match self.standing {
            Standing::Good => 0,
            Standing::InDoubt { fresh_overruns } => {
                self.extensions += u32::from(is_of_time);
                fresh_overruns + u32::from(!is_of_time)
            }
            Standing::Failed | Standing::Closed => return,
        };
        self.overruns += 1;
        if fresh_overruns == FRESH_ATTEMPTS || self.is_optional && self.overruns > 1 {
            return self.fail();
        }
        self.standing = Standing::InDoubt { fresh_overruns };
        self.drafts_from = self.reply.len() + TOKENS_PER_OVERRUN * self.overruns;
        self.answers.retain(|path, _| path.is_empty());
    }

    fn fail(&mut self) {
        self.standing = Standing::Failed;
        self.answers.retain(|_, answer| !matches!(answer, Answer::Wanted));
        self.waker.take().inspect(|waker| waker.wake_by_ref());
    }
}
