//! A drafter's first job, on a text that belongs to no patron. It shows the anchor how fast the drafter
//! is and whether it is a model at all, and costs the anchor's model nothing.
//!
//! The text is fixed, so the anchor computes its logits once and keeps them. Each probe has a fresh
//! noise key, so each has different right answers. The answers are never revealed: the job
//! continues with the fixed text, and a peer is asked only at positions where that text differs
//! from the answer. So what a peer sees in one probe does not help it in another.
//!
//! Those positions are harder than ordinary text. So the probe asks about the ones whose answer has the
//! clearest lead, and a real draft model is then right about as often as it is on a patron's stream.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use model::{
    Chat, DraftNode, Message, Model, PromptVersion, Request, RequestSettings, Role, Sampling,
    Scores, Segment, Token, Unservable,
};
use protocol::drafting::{Draft, Job, Orders, Shape};
use protocol::{JobId, Position};

use super::yields::Speed;
use crate::peers::constants::probes::{
    BUSY_ROUND, PASS_MARK, QUICK_PASS, ROUND_TIMEOUT, ROUNDS, SHORTEST_STEP, TIMED_ROUNDS,
    TIMED_STEPS, TOP_K, TOTAL_TIMEOUT,
};
use crate::reputation::{Claim, Reputation};
use crate::seconds::Seconds;

const QUESTION: &str = "Good evening. I have just moved to the town and would like to join the library. \
    What should I bring with me, how many books may I borrow at a time, and for how long? My daughter needs a \
    quiet place to study after school, and my father would like help with the computers and the printer. I \
    would also like to know whether you can order a book from another branch.";
const REPLY: &str = "Welcome! Bring something that shows where you live, and we will make your card while \
    you wait. Most books go out for three weeks, and you may have twenty at a time. The upstairs room \
    stays quiet until closing, so your daughter can do her homework there. On Tuesdays a volunteer sits by \
    the computers to help anyone who asks. If another branch has the book that you want, tell us at the \
    desk, and we will let you know as soon as it arrives.";

/// The text that peers are probed on.
#[derive(Clone, Debug)]
pub struct ProbeText(Arc<Text>);

#[derive(Debug)]
struct Text {
    seed: u64,
    sampling: Sampling,
    tokens: Vec<Token>,
    /// For each of the text's last tokens, the logits that it would be drawn from.
    logits: Vec<Scores>,
}

impl ProbeText {
    /// What every probe asks. It is no secret, since every peer is sent it.
    pub const QUESTION: &str = QUESTION;

    /// The probe's question. Fails if the model's template and context leave no room for it.
    pub fn request(model: &dyn Model) -> Result<Request, Unservable> {
        let question = Chat::new(vec![Message::new(Role::User, QUESTION)]);
        // These rules refuse no character, so any model whose id can be made can be probed.
        let settings = RequestSettings { prompt_version: PromptVersion::V0, ..Default::default() };
        let chat = Chat { temperature: 0.7, top_k: TOP_K as u32, settings, ..question };
        chat.prepare(&*model.tokenizer(), model.context_tokens(), 0)
    }

    /// Computes the model's logits along the text, once, before the anchor serves. It uses the
    /// first blocks of the model's KV cache, and frees them afterwards.
    pub fn new(model: &mut dyn Model, seed: u64) -> Self {
        let request = Self::request(model).expect("the caller has checked that it fits");
        let tokens = [request.prompt.clone(), model.tokenizer().encode_text(REPLY)].concat();
        let table = model::block_table(model, 0, tokens.len());
        // As a chain of draft tokens, the reply gets all its logits from one pass.
        let reply = &tokens[request.prompt.len()..tokens.len() - 1];
        let parents = (0..=reply.len()).map(|index| index.checked_sub(1));
        let drafts = reply.iter().zip(parents.clone());
        let drafts = drafts.map(|(&token, parent)| DraftNode { token, parent }).collect();
        let (blocks, prompt) = (table.clone(), request.prompt.clone());
        model.forward(&[Segment { blocks, cached: 0, tokens: prompt, drafts, samples: true }]);
        let logits = parents.map(|after| {
            let mut logits = model.logits(0, after).to_vec();
            model::keep_best(&mut logits, TOP_K);
            logits.shrink_to_fit();
            logits
        });
        let logits = logits.collect();
        model.keep(0, &[]);
        table.into_iter().for_each(|block| model.free(block));
        Self(Arc::new(Text { seed, sampling: request.sampling, tokens, logits }))
    }
}

pub(super) struct Probe {
    job: JobId,
    text: ProbeText,
    /// The positions that are still to be asked about, last first, each with its right answer.
    questions: Vec<(usize, Token)>,
    right: usize,
    began: Instant,
    round_began: Instant,
    /// How many steps this round has had.
    steps: usize,
    /// For each round, how long its first step took to arrive, and how long all of them.
    rounds: Vec<(Duration, Duration)>,
}

/// Where a probe stands.
pub(super) enum ProbeState {
    Waiting,
    Next(Job),
    Passed(Speed),
    Failed,
}

impl Probe {
    pub(super) fn begin(job: JobId, text: ProbeText, now: Instant) -> (Self, Job) {
        let Text { seed, sampling, tokens, logits } = &*text.0;
        let mut key = DefaultHasher::new();
        (seed, job).hash(&mut key);
        let sampling = Sampling { key: key.finish(), ..*sampling };
        let places = (tokens.len() - logits.len()..).zip(logits);
        let answers =
            places.map(|(place, logits)| (place, sampling.leaders(&logits.into(), place, 2)));
        let mut answers = Vec::from_iter(answers.filter(|(place, it)| it[0].0 != tokens[*place]));
        let lead = |best: &Scores| best.get(1).map_or(f32::INFINITY, |next| best[0].1 - next.1);
        answers.sort_by(|(_, a), (_, b)| lead(b).total_cmp(&lead(a)));
        let clearest = answers.iter().take(ROUNDS).map(|(place, best)| (*place, best[0].0));
        let mut questions = Vec::from_iter(clearest);
        questions.sort_unstable_by_key(|&(place, _)| std::cmp::Reverse(place));
        let first = questions.last().map_or(tokens.len(), |&(place, _)| place);
        let (known, orders) = (tokens[..first].to_vec(), orders(0));
        let start = Job::Start {
            id: job,
            sampling,
            text: known,
            reuse: 0,
            window: None,
            processing: None,
            orders,
        };
        let (right, steps, rounds) = Default::default();
        (Self { job, text, questions, right, began: now, round_began: now, steps, rounds }, start)
    }

    /// Cuts the probe to the rounds that show a drafter's speed, and lets it pass with any answers.
    pub(super) fn only_time(&mut self) {
        self.questions.drain(..self.questions.len().saturating_sub(TIMED_ROUNDS));
        self.right = TIMED_ROUNDS;
    }

    /// Whether the probe's rounds have so far been quick, so that it keeps the anchor busy.
    pub(super) fn is_busy(&self, now: Instant) -> bool {
        now < self.began + BUSY_ROUND * (self.rounds.len() as u32 + 1)
    }

    pub(super) fn is_overdue(&self, shortest_pass: Duration, now: Instant) -> bool {
        let stretch = shortest_pass.div_duration_f64(QUICK_PASS).max(1.0);
        now > self.round_began + ROUND_TIMEOUT.mul_f64(stretch)
            || now > self.began + TOTAL_TIMEOUT.mul_f64(stretch)
    }

    pub(super) fn hear(
        &mut self,
        draft: &Draft,
        reputation: &mut Reputation,
        now: Instant,
    ) -> ProbeState {
        let Some(&(place, answer)) = self.questions.last() else { return ProbeState::Failed };
        let Some(step) = draft.steps.first().filter(|_| draft.job == self.job) else {
            return ProbeState::Waiting;
        };
        let waited = now - self.round_began;
        if self.steps == 0 {
            let is_answer = draft.version.index() == place && step.path.is_empty();
            for (rank, choice) in step.choices.iter().enumerate().filter(|_| is_answer) {
                let right = choice.token == answer;
                reputation.score_answer(Claim::new(rank, choice.confidence), right);
                self.right += usize::from(right && rank == 0);
            }
            self.rounds.push((waited, waited));
        }
        let round = self.rounds.len() - 1;
        self.rounds[round].1 = waited;
        self.steps += draft.steps.len();
        if self.steps < orders(round).steps.into() {
            return ProbeState::Waiting;
        }
        self.questions.pop();
        (self.round_began, self.steps) = (now, 0);
        let at_best = (self.right + self.questions.len()) as f32;
        match self.questions.last() {
            _ if at_best < PASS_MARK * (round + 1 + self.questions.len()) as f32 => {
                ProbeState::Failed
            }
            Some(&(next, _)) => ProbeState::Next(Job::Renew {
                breadth: Default::default(),
                version: Position::default() + next,
                tokens: self.text.0.tokens[place..next].to_vec(),
                orders: orders(round + 1),
            }),
            None => ProbeState::Passed(self.speed()),
        }
    }

    /// The peer's speed, from its quickest rounds. Many probes often run at once, which can only
    /// make a round slower.
    fn speed(&self) -> Speed {
        let (opening, later) = self.rounds.split_first().expect("a probe has rounds");
        let answer = later.iter().map(|&(first, _)| first).min().unwrap_or_default();
        let mut spans: Vec<_> =
            self.rounds.iter().take(TIMED_ROUNDS).map(|&(first, all)| all - first).collect();
        spans.sort_unstable();
        let step = (spans[(spans.len() - 1) / 2] / (TIMED_STEPS as u32 - 1)).max(SHORTEST_STEP);
        let prompt = self.text.0.tokens.len() - self.text.0.logits.len();
        Speed {
            round_trip: answer.saturating_sub(step).into(),
            step: step.into(),
            prefill: Seconds::from(opening.0.saturating_sub(answer)) / prompt as f32,
        }
    }
}

fn orders(round: usize) -> Orders {
    let steps = if round < TIMED_ROUNDS { TIMED_STEPS as u16 } else { 1 };
    let (branch, due_in, interval) = Default::default();
    Orders { branch, shape: Shape::Chain, steps, due_in, interval }
}

#[cfg(test)]
mod tests;
