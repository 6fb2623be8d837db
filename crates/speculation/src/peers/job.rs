//! One peer's job on one stream.

use std::time::{Duration, Instant};

use model::{Sampling, Token};
use protocol::drafting::{Job, Orders, Shape};
use protocol::{JobId, Position};

use super::PeerId;
use super::speed::Speed;
use crate::draft_tree::DraftTree;

/// The most places that one set of orders lets a peer guess at.
const STEPS: usize = 24;
/// A peer holds its steps until this long before they are needed, and sends later ones singly. So a
/// delay in the network loses a pass one step, and not the whole draft.
const LAST_CALL: Duration = Duration::from_millis(14);
/// What networks and timers may add to a message.
const JITTER: Duration = Duration::from_millis(3);
/// A peer is given up on once it has sent nothing of use for this many passes...
const PATIENCE_PASSES: u32 = 5;
/// ...and for this long, so that a hiccup of the network does not empty the pool.
const PATIENCE: Duration = Duration::from_millis(250);

/// What a seated peer is to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Task {
    /// Keep up with the text, and be ready.
    Wait,
    /// Draft the whole tree, and send it in time for the next pass.
    Cover(Shape),
    /// Follow first choices from the end of this path, and send each at once.
    Follow(Vec<Token>),
}

pub(crate) struct DraftJob {
    pub(crate) peer: PeerId,
    pub(crate) job: JobId,
    pub(super) speed: Speed,
    /// See [`Speed::worth`]. As it was when the peer sat down.
    pub(super) worth: f32,
    pub(crate) task: Task,
    /// While the peer is in shadow its guesses go here, to be scored but never used.
    pub(crate) shadow: Option<DraftTree>,
    /// How much of the text the peer has been sent.
    told: usize,
    /// How many more of its steps will be looked at before the next pass.
    pub(crate) allowance: usize,
    /// When it should have read the text.
    pub(super) warm_at: Instant,
    /// When it last sent a draft, or was last given a task after having none.
    heard_at: Instant,
    /// When it last sent something of use, or had nothing to do.
    useful_at: Instant,
    passes_since_useful: u32,
}

impl DraftJob {
    pub(super) fn new(
        peer: PeerId,
        job: JobId,
        speed: Speed,
        worth: f32,
        unread: usize,
        now: Instant,
    ) -> Self {
        let reading = speed.read * unread as u32;
        Self {
            peer,
            job,
            speed,
            worth,
            task: Task::Wait,
            shadow: None,
            told: 0,
            allowance: 0,
            warm_at: now + reading,
            heard_at: now + reading,
            useful_at: now + reading.mul_f32(1.5),
            passes_since_useful: 0,
        }
    }

    /// The message that brings the peer up to date with the text and with its task. With no
    /// `pass_left`, it is to send each step as soon as it is made.
    pub(crate) fn renew(
        &mut self,
        text: &[Token],
        sampling: Sampling,
        pass_left: Option<Duration>,
    ) -> Job {
        let steps = STEPS as u16;
        let orders = match &self.task {
            Task::Wait => {
                Orders { branch: Vec::new(), shape: Shape::Chain, steps: 0, due_in: None }
            }
            Task::Follow(path) => {
                Orders { branch: path.clone(), shape: Shape::Chain, steps, due_in: None }
            }
            Task::Cover(shape) => {
                let due_in =
                    pass_left.map(|left| left.saturating_sub(self.speed.round_trip + LAST_CALL));
                Orders { branch: Vec::new(), shape: *shape, steps, due_in }
            }
        };
        match std::mem::replace(&mut self.told, text.len()) {
            0 => Job::Start { id: self.job, sampling, text: text.to_vec(), orders },
            told => {
                Job::Renew { version: Position::after(text), tokens: text[told..].to_vec(), orders }
            }
        }
    }

    /// Once a pass. Steps made under the last orders may still be on their way.
    pub(crate) fn top_up(&mut self) {
        self.allowance = 2 * STEPS;
    }

    /// The peer has sent a draft, which was `useful` if any of it joined the tree.
    pub(crate) fn heard(&mut self, useful: bool, now: Instant) {
        (self.heard_at, self.warm_at) = (now, self.warm_at.min(now));
        if useful {
            (self.useful_at, self.passes_since_useful) = (now, 0);
        }
    }

    /// A pass has added `tokens` to the text.
    pub(crate) fn advance(&mut self, tokens: &[Token], now: Instant) {
        match &mut self.task {
            Task::Wait => (self.useful_at, self.passes_since_useful) = (self.useful_at.max(now), 0),
            _ => self.passes_since_useful += u32::from(now > self.useful_at),
        }
        if let Task::Follow(path) = &mut self.task {
            if path.starts_with(tokens) {
                path.drain(..tokens.len());
            } else if tokens.starts_with(path) {
                path.clear();
            } else {
                self.task = Task::Wait;
            }
        }
    }

    /// Has it follow first choices from the end of `path`.
    pub(super) fn send_to(&mut self, path: Vec<Token>, now: Instant) {
        if self.task == Task::Wait {
            self.heard_at = self.heard_at.max(now);
        }
        self.task = Task::Follow(path);
    }

    /// It owes a step that is well overdue, so its leaf is better given to another.
    pub(super) fn is_stalled(&self, now: Instant) -> bool {
        matches!(self.task, Task::Follow(_))
            && now > self.heard_at + 2 * (self.speed.warm_up(8) + JITTER)
    }

    /// It has read the text, and its drafts are used.
    pub(super) fn is_ready(&self, now: Instant) -> bool {
        self.warm_at <= now && self.shadow.is_none()
    }

    /// It has gone quiet, or is always too late.
    pub(crate) fn has_lapsed(&self, now: Instant) -> bool {
        self.passes_since_useful >= PATIENCE_PASSES && now > self.useful_at + PATIENCE
    }
}
