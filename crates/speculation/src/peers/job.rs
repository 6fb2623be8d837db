//! One peer's job on one stream.

use std::time::{Duration, Instant};

use model::{LogitProcessors, Request, Token};
use protocol::drafting::{
    Branch, Breadth, Job, MAX_CHOICES, Orders, Processing, Shape, USUAL_CHOICES,
};
use protocol::{AnchorId, JobId, Position};

use super::draft_tree::DraftTree;
use super::id::Author;
use super::yields::{Conditions, Speed, Yield};
use crate::peers::constants::jobs::{
    DEADLINE_AFTER_A_HIT, DEADLINE_AFTER_A_MISS, DRAFTS_FROM_AFAR, EARLIEST_DEADLINE,
    FIRST_DEADLINE, HOLD_SHARE, JITTER, LONGEST_COMPILE, MIN_TIMEOUT, STEPS, TIMEOUT_PASSES,
};
use crate::peers::constants::sharing::IN_TURNS;
use crate::seconds::Seconds;
use crate::window::Window;

pub(super) struct DraftJob {
    pub(super) author: Author,
    pub(super) id: JobId,
    /// Where in the text the window begins.
    pub(super) window_start: usize,
    pub(super) speed: Speed,
    /// The anchor to which it has been told to follow the stream, and how many times its ticket has
    /// been renewed.
    pub(super) referred_to: Option<(AnchorId, usize)>,
    /// What the peer is expected to add once it is ready. Renewed for each pass.
    pub(super) worth: Yield,
    /// What it would add if the peer also drafted for another stream, or zero if the peer may not.
    pub(super) if_shared: f32,
    /// The tree that it drafts by itself. A member of a team has none, and adds to the team's.
    pub(super) own: Option<DraftTree>,
    /// Set until its first draft has come.
    pub(super) prefill: Option<Prefill>,
    /// How many more of its steps will be looked at before the next pass.
    pub(super) allowance: usize,
    pub(super) passes: u32,
    /// Some token of its own tree has been right, and as early as it could be.
    pub(super) has_delivered: bool,
    /// Its peer has been charged for giving the stream nothing.
    pub(super) has_withheld: bool,
    /// The least evidence that there has been against its peer since it began.
    pub(super) least_evidence: f32,
    /// The last pass showed one of its first choices to be wrong.
    pub(super) has_missed: bool,
    /// Other drafts took the last pass further than its peer had time to draft.
    pub(super) is_overtaken: bool,
    /// Its peer is extending a draft token that never reached its own tree, so must be told to start afresh.
    pub(super) has_lost_steps: bool,
    pub(super) held_draft: HeldDraft,
    /// For how much of a pass it may hold its steps, as a member of a team.
    deadline: f32,
    /// How much of the text the peer has been sent.
    told: usize,
    /// How long the anchor has been waiting for a draft from it, counting each pass as one of the
    /// usual length.
    silence: Seconds,
    /// It was taken out of its team for being overdue, and has not been heard from since.
    stalled: bool,
}

/// The one draft that a member of a team sends in a pass, if it has been told to hold its steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum HeldDraft {
    None,
    Awaited,
    /// The member owes no more until its next orders.
    Heard,
}

/// A peer's work before its first draft.
#[derive(Clone, Copy, Debug)]
pub(super) struct Prefill {
    pub(super) began: Instant,
    /// How much of the text it skips, or has cached.
    pub(super) spared: usize,
    pub(super) expected: Duration,
    /// How long it had taken when the stream's last pass ended.
    pub(super) taken: Duration,
    /// It is overdue when it has taken this many times as long.
    pub(super) margin: f32,
    /// It must also compile the stream's grammar. The caller decides how long that takes, so the
    /// peer is not judged by it.
    pub(super) compiles: bool,
    /// It takes turns with another of the peer's jobs.
    pub(super) is_shared: bool,
}

impl Prefill {
    /// The peer has begun another job, so what is left of this takes longer.
    pub(super) fn share(&mut self, now: Instant) {
        if !std::mem::replace(&mut self.is_shared, true) {
            self.expected += self.expected.saturating_sub(now - self.began).mul_f32(IN_TURNS - 1.0);
        }
    }

    /// Corrects what is believed of a drafter's `speed`, now that it has caught up with a text of
    /// this `length`.
    pub(super) fn time(self, length: usize, speed: &mut Speed, now: Instant) {
        let tokens = length - self.spared;
        // A prefill that is shorter than any window says too little about the peer's speed.
        if self.compiles || tokens < Window::NARROWEST.tokens(usize::MAX) {
            return;
        }
        let time = Seconds::from((now - self.began).saturating_sub(speed.latency(0)));
        let each = time / tokens as f32;
        // The other job may not have taken all its turns, so the time gives only bounds.
        let each = if self.is_shared { speed.prefill.max(each / IN_TURNS).min(each) } else { each };
        speed.prefill = (speed.prefill + each) / 2.0;
    }

    /// Corrects what is believed of a drafter's `speed`, if its job is ending with no draft after the
    /// expected time. Late jobs are the ones that streams give up, so a late peer might never be timed.
    pub(super) fn cut_short(self, speed: &mut Speed) {
        if !self.compiles && self.taken > self.expected {
            // The limit keeps a pause of the anchor from making a peer seem useless.
            speed.prefill =
                speed.prefill * self.taken.div_duration_f32(self.expected).min(self.margin);
        }
    }
}

impl DraftJob {
    pub(super) fn new(
        author: Author,
        id: JobId,
        window_start: usize,
        speed: Speed,
        prefill: Prefill,
    ) -> Self {
        let (worth, allowance, passes, told, silence, stalled, referred_to) = Default::default();
        let (own, prefill) = (Some(DraftTree::default()), Some(prefill));
        Self {
            author,
            id,
            window_start,
            speed,
            referred_to,
            worth,
            if_shared: 0.0,
            own,
            prefill,
            allowance,
            passes,
            has_delivered: false,
            least_evidence: f32::INFINITY,
            has_withheld: false,
            has_missed: false,
            is_overtaken: false,
            has_lost_steps: false,
            held_draft: HeldDraft::None,
            deadline: FIRST_DEADLINE,
            told,
            silence,
            stalled,
        }
    }

    /// The first message. The peer may `reuse` this many tokens of its cache.
    pub(super) fn start(&mut self, text: &[Token], request: &Request, reuse: usize) -> Job {
        self.told = text.len();
        self.allowance = STEPS.into();
        let window = self.author.window.0.map(|_| (text.len() - self.window_start) as u32);
        let (text, orders) = (text.to_vec(), self.orders_alone(None, Conditions::default()));
        let processing = (request.processors != LogitProcessors::default()).then(|| {
            let prompt_tokens = request.prompt.len() as u32;
            Box::new(Processing { prompt_tokens, processors: request.processors.clone() })
        });
        Job::Start {
            id: self.id,
            sampling: request.sampling,
            text,
            reuse: reuse as u32,
            window,
            orders,
            processing,
        }
    }

    /// The message that brings the peer up to date with the text.
    pub(super) fn renew(&mut self, text: &[Token], orders: Orders, branches: Vec<Branch>) -> Job {
        let tokens = text[std::mem::replace(&mut self.told, text.len())..].to_vec();
        // Keep some of the old allowance, since steps made under the last orders may still be on
        // their way.
        self.allowance = (self.allowance + usize::from(orders.steps)).min(2 * usize::from(STEPS));
        let breadth = Breadth { choices: self.choices() as u8, branches };
        Job::Renew { version: Position::after(text), tokens, orders, breadth }
    }

    /// How many of a step's choices are taken. A lone peer must first deliver a right token, since a liar
    /// could use the unlikely ones to make its tree look more promising than an honest peer's.
    pub(super) fn choices(&self) -> usize {
        if self.own.is_some() && !self.has_delivered { USUAL_CHOICES } else { MAX_CHOICES }
    }

    /// The orders for a peer that drafts alone: draft a tree, and send it in time for the next
    /// pass. A peer that is too far away for that aims at the first pass that it can reach. That aim is
    /// less sure, so it may send once more before its next orders.
    pub(super) fn orders_alone(
        &self,
        pass_left: Option<Duration>,
        conditions: Conditions,
    ) -> Orders {
        let (round_trip, pass) = (self.speed.round_trip, conditions.pass.nonzero());
        let (due_in, interval) = match pass_left.filter(|_| self.is_ready()) {
            Some(left) if left < round_trip.duration() => {
                let too_late_by = round_trip - Seconds::from(self.time_to_arrive(left));
                let due_in = Seconds((-too_late_by.0).rem_euclid(pass.0));
                (due_in.duration(), (pass / DRAFTS_FROM_AFAR).duration())
            }
            left => (self.hold(left.unwrap_or_default()), Duration::ZERO),
        };
        Orders { branch: Vec::new(), shape: Shape::Tree, steps: STEPS, due_in, interval }
    }

    /// How soon a draft must be here, if it is to be in time for the pass after this one.
    fn time_to_arrive(&self, pass_left: Duration) -> Duration {
        match self.own {
            Some(_) => pass_left.mul_f32(HOLD_SHARE).saturating_sub(JITTER),
            None => pass_left.mul_f32(self.deadline),
        }
    }

    /// How long the peer may hold its steps for that.
    pub(super) fn hold(&self, pass_left: Duration) -> Duration {
        self.time_to_arrive(pass_left).saturating_sub(self.speed.round_trip.duration())
    }

    /// A pass has just ended. A member whose draft has missed it is given less time from now on.
    pub(super) fn adjust_deadline(&mut self) {
        let factor = match self.held_draft {
            HeldDraft::None => return,
            HeldDraft::Awaited => DEADLINE_AFTER_A_MISS,
            HeldDraft::Heard => DEADLINE_AFTER_A_HIT,
        };
        self.deadline = (self.deadline * factor).clamp(EARLIEST_DEADLINE, 1.0);
    }

    /// The orders for a member of a team: go on from the end of `branch`, and hold the steps until they
    /// are `due_in`. With no branch, the peer rests.
    pub(super) fn orders_in_team(branch: Option<Vec<Token>>, due_in: Duration) -> Orders {
        let (steps, interval) = (if branch.is_some() { STEPS } else { 0 }, Duration::ZERO);
        Orders { branch: branch.unwrap_or_default(), shape: Shape::Chain, steps, due_in, interval }
    }

    /// The expected time until its first draft. If that is overdue, it is expected to take as long
    /// again as it is late.
    pub(super) fn ready_in(&self, now: Instant) -> Seconds {
        let to_go = |prefill: Prefill| (now - prefill.began).abs_diff(prefill.expected);
        self.prefill.map_or(Seconds::ZERO, |prefill| to_go(prefill).into())
    }

    pub(super) fn heard(&mut self) {
        (self.silence, self.prefill, self.stalled) = (Seconds::ZERO, None, false);
        if self.held_draft == HeldDraft::Awaited {
            self.held_draft = HeldDraft::Heard;
        }
    }

    /// Whether the peer has prefilled the text, and keeps up with it.
    pub(super) fn is_ready(&self) -> bool {
        self.prefill.is_none() && !self.stalled
    }

    pub(super) fn leave_team(&mut self) {
        (self.own, self.stalled) = (Some(DraftTree::default()), true);
    }

    /// A pass has added to the text. Silence is counted in passes, since a peer is not to blame for
    /// time in which the anchor was paused.
    pub(super) fn count_pass(&mut self, conditions: Conditions, now: Instant) {
        let is_due = |Prefill { began, expected, margin, compiles, .. }| {
            now > began + expected.mul_f32(margin) + LONGEST_COMPILE * u32::from(compiles)
        };
        if let Some(prefill) = &mut self.prefill {
            prefill.taken = now - prefill.began;
        }
        if self.prefill.is_none_or(is_due) {
            self.passes += 1;
            self.silence += if self.own.is_some() { conditions.pass } else { Seconds::ZERO };
        }
    }

    /// How overdue the peer is: 0 if it drafted during the last pass, rising to 1 when the anchor
    /// gives up on it.
    pub(super) fn lateness(&self, conditions: Conditions) -> f32 {
        let timeout = MIN_TIMEOUT.max(conditions.pass * TIMEOUT_PASSES);
        ((self.silence - conditions.pass - self.speed.round_trip) / timeout).clamp(0.0, 1.0)
    }
}
