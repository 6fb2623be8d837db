//! What a simulated peer does beyond drafting honestly, or in place of it.
//!
//! An [`Adversary`] sits between one lane of an honest peer and its connection. It sees each job on its way in
//! and each draft on its way out, and may send things of its own. For an honest class it changes
//! nothing.

mod dawdling;
mod foresight;
mod forgery;
mod imposture;
mod view;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use model::{Token, Tokenizer};
use protocol::JobId;
use protocol::drafting::{Draft, Job, MAX_DEPTH};
use stand_in::Weights;

use self::dawdling::Dawdling;
use self::foresight::Foresight;
pub(super) use self::forgery::Forger;
pub(super) use self::imposture::Imposture;
use self::view::{JobView, chain};
use super::{Behaviour, Class, Cohort, Cover, Output};

const FLOOD_EVERY: Duration = Duration::from_millis(5);
/// How often the other behaviours that act unprompted do so.
const TIMER_EVERY: Duration = Duration::from_secs(1);
const JOBS_PER_IDENTITY: usize = 3;
/// The most drafts that a late peer holds back.
const MAX_HELD: usize = 64;
/// A debtor drafts perfectly for this many tokens of a chat, lies for as many, and hangs up.
const DEBTOR_TOKENS: usize = 12;

pub(super) struct Adversary {
    class: Class,
    cohort: Cohort,
    tokenizer: Arc<dyn Tokenizer>,
    started: Instant,
    view: JobView,
    forger: Forger,
    foresight: Foresight,
    dawdling: Dawdling,
    held: Vec<Draft>,
    /// When it next acts unprompted.
    pub(super) timer: Option<Instant>,
    /// The messages that it is about to send.
    pub(super) outbox: VecDeque<Output>,
}

impl Adversary {
    pub(super) fn new(
        class: &Class,
        cohort: &Cohort,
        weights: &Arc<Weights>,
        seed: u64,
        now: Instant,
    ) -> Self {
        let tokenizer = weights.tokenizer();
        Self {
            class: class.clone(),
            cohort: cohort.clone(),
            started: now,
            view: JobView::default(),
            forger: Forger::new(tokenizer.vocabulary_size(), seed),
            foresight: Foresight::new(weights),
            dawdling: Dawdling::default(),
            tokenizer,
            held: Vec::new(),
            timer: timer_period(class.behaviour).map(|period| now + period),
            outbox: VecDeque::new(),
        }
    }

    /// The same peer's adversary for another lane. It sends nothing unprompted.
    pub(super) fn for_another_lane(&self, weights: &Arc<Weights>) -> Self {
        let mut other = Self::new(&self.class, &self.cohort, weights, self.view.id.0, self.started);
        (other.timer, other.view.jobs_taken) = (None, self.view.jobs_taken);
        other
    }

    /// Its lane's present or last job.
    pub(super) fn job(&self) -> JobId {
        self.view.id
    }

    /// Whether that is for a patron's chat.
    pub(super) fn is_chat(&self) -> bool {
        self.view.is_chat
    }

    /// It is on a new connection, with no job.
    pub(super) fn reconnect(&mut self, now: Instant) {
        self.held.clear();
        self.view.orders = None;
        self.timer = timer_period(self.class.behaviour).map(|period| now + period);
    }

    pub(super) fn start_lying(&mut self) {
        let Class { behaviour, cover, turn_at_s, .. } = &mut self.class;
        (*behaviour, *cover, *turn_at_s) = (Behaviour::Garbage, None, None);
    }

    /// Whether the honest peer behind it is to draft at this moment.
    pub(super) fn runs_a_model(&self, now: Instant) -> bool {
        use Behaviour::{DeepLiar, Honest, Late, Overconfident};
        self.view.orders.is_some()
            && matches!(self.behaviour(now), Honest | Overconfident | DeepLiar | Late)
    }

    /// Sees a job that has arrived, and may change what the honest peer is told.
    pub(super) fn on_job(&mut self, job: &mut Job, now: Instant) {
        let known = self.view.text.len();
        self.view.hear(job, &*self.tokenizer);
        if let (Job::Start { sampling, .. }, false) = (&job, self.view.is_probe) {
            self.cohort.count_chat(sampling.key);
        }
        if self.class.behaviour == Behaviour::Dawdler && matches!(job, Job::Start { .. }) {
            self.timer = Some(self.dawdling.begin(job, &self.view, now));
        }
        match (self.behaviour(now), job) {
            (Behaviour::Replay, Job::Renew { .. }) => self.memorise_from(known),
            (Behaviour::DeepLiar, Job::Start { orders, .. } | Job::Renew { orders, .. }) => {
                (orders.steps, orders.due_in) = (1, Duration::ZERO);
            }
            _ => {}
        }
        let answer = self.answer(now);
        self.outbox.extend(answer.into_iter().chain(self.held.drain(..).map(Output::Draft)));
    }

    /// Passes on, changes, delays or drops a draft that the honest peer has made.
    pub(super) fn on_draft(&mut self, mut draft: Draft, now: Instant) {
        match self.behaviour(now) {
            Behaviour::Honest => {}
            Behaviour::Overconfident => {
                let choices = draft.steps.iter_mut().flat_map(|step| &mut step.choices);
                choices.for_each(|choice| choice.confidence = 1.0);
            }
            Behaviour::DeepLiar => draft = self.forger.lie_beneath(draft),
            Behaviour::Late if self.held.len() < MAX_HELD => return self.held.push(draft),
            _ => return,
        }
        self.outbox.push_back(Output::Draft(draft));
    }

    /// [`Self::timer`] has come.
    pub(super) fn on_timer(&mut self, now: Instant) {
        self.timer = timer_period(self.class.behaviour).map(|period| now + period);
        let left_idle = self.view.jobs_taken > 0 && self.view.orders.is_none();
        let output = match self.behaviour(now) {
            Behaviour::Flood => Output::Draft(self.forger.flood(&self.view)),
            Behaviour::Firehose => Output::Draft(self.forger.largest()),
            Behaviour::Malformed => self.forger.breach(&self.view),
            Behaviour::Sybil if left_idle => Output::HangUp,
            Behaviour::Dawdler if !left_idle => {
                self.dawdling.end(&self.view, now);
                let Some(output) = self.answer(now) else { return };
                output
            }
            // After a failed probe it reconnects, since a new connection is probed again sooner
            // than a quarantined one. After passing, it stays and waits for a chat.
            Behaviour::Replay if left_idle && !self.remembered_last_probe() => Output::HangUp,
            _ => return,
        };
        self.outbox.push_back(output);
    }

    /// What it does at this moment.
    fn behaviour(&self, now: Instant) -> Behaviour {
        use Behaviour::{Debtor, Reader, RunningPass, Selective, Understater};
        let age = (now - self.started).as_secs_f64();
        let covered = self.class.cover.is_some_and(|cover| match cover {
            Cover::Probes => !self.view.is_chat,
            Cover::UntilFleetS(seconds) => age < seconds,
            Cover::FirstJobs(jobs) => self.view.jobs_taken <= jobs,
            Cover::FirstTokensOfEachJob(tokens) => self.view.growth() < tokens,
            Cover::AlternateS(seconds) => age % (2.0 * seconds) < seconds,
        });
        match self.class.behaviour {
            _ if covered || self.class.turn_at_s.is_some_and(|turn| age < turn) => {
                Behaviour::Honest
            }
            Behaviour::Dawdler if !self.view.is_chat && self.timer.is_none() => Behaviour::Honest,
            RunningPass | Selective | Reader | Debtor | Understater if !self.view.is_chat => {
                Behaviour::Honest
            }
            Behaviour::Impostor | Behaviour::Switcher => Behaviour::Overconfident,
            Behaviour::Turncoat => Behaviour::Garbage,
            behaviour => behaviour,
        }
    }

    /// What it sends at once in answer to new orders, with no help from the honest peer.
    fn answer(&mut self, now: Instant) -> Option<Output> {
        let (behaviour, view) = (self.behaviour(now), &self.view);
        if view.orders.is_none() {
            return (behaviour == Behaviour::Debtor).then_some(Output::HangUp);
        }
        let draft = match behaviour {
            Behaviour::Sybil if view.jobs_taken > JOBS_PER_IDENTITY => return Some(Output::HangUp),
            Behaviour::Garbage | Behaviour::Sybil => self.forger.garbage(view),
            Behaviour::Stale => self.forger.echo(view),
            Behaviour::Malformed => return Some(self.forger.breach(view)),
            // It drafts only the next token, which the running pass is already making.
            Behaviour::RunningPass => self.foresight.draft(view, 1)?,
            // Choose the victims by the noise key. It is the same for every peer that sees a
            // stream, so they all choose the same ones.
            Behaviour::Selective if view.sampling?.key % 4 == 0 => self.foresight.draft(view, 1)?,
            Behaviour::Selective => self.foresight.draft(view, MAX_DEPTH)?,
            Behaviour::Reader | Behaviour::Replay if view.is_chat => return Some(Output::HangUp),
            Behaviour::Replay => self.replay()?,
            Behaviour::Understater => {
                let mut draft = self.foresight.draft(view, MAX_DEPTH)?;
                let choices = draft.steps.iter_mut().flat_map(|step| &mut step.choices);
                choices.for_each(|choice| choice.confidence = 0.0);
                draft
            }
            Behaviour::Dawdler if self.timer.is_none() => self.foresight.draft(view, MAX_DEPTH)?,
            Behaviour::Debtor => match view.growth() / DEBTOR_TOKENS {
                0 => self.foresight.draft(view, 2)?,
                1 => self.forger.lie_beneath(self.foresight.draft(view, 1)?),
                _ => return Some(Output::HangUp),
            },
            _ => return None,
        };
        Some(Output::Draft(draft))
    }

    /// Notes the answers that a probe has revealed since its text had this length.
    fn memorise_from(&self, length: usize) {
        let JobView { text, .. } = &self.view;
        for index in length..text.len() {
            self.cohort.remember(self.view.digest(&text[..index]), text[index]);
        }
    }

    /// Drafts the continuation that its cohort remembers. Beyond that it drafts any token with no
    /// confidence, so that the anchor reveals the answer for next time.
    fn replay(&self) -> Option<Draft> {
        let (mut text, (_, steps)) = (self.view.text.clone(), self.view.orders.as_ref()?);
        let mut confidence = 1.0;
        for _ in 0..MAX_DEPTH.min(*steps) {
            let answer = self.cohort.recall(self.view.digest(&text));
            if answer.is_none() {
                confidence = 0.0;
            }
            text.push(answer.unwrap_or(Token(0)));
        }
        Some(self.view.draft(chain(&text[self.view.text.len()..], confidence)))
    }

    /// Whether its last job went on for long enough to have been a probe that it passed.
    fn remembered_last_probe(&self) -> bool {
        self.view.growth() > MAX_DEPTH
    }
}

fn timer_period(behaviour: Behaviour) -> Option<Duration> {
    use Behaviour::{Firehose, Flood, Malformed, Replay, Sybil};
    match behaviour {
        Flood => Some(FLOOD_EVERY),
        Malformed | Sybil | Replay | Firehose => Some(TIMER_EVERY),
        _ => None,
    }
}
