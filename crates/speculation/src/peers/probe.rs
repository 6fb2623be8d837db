//! A newcomer's trial, on text that belongs to no patron. It costs the model nothing, and tells
//! the anchor how well and how fast the peer guesses.

use std::sync::Arc;
use std::time::{Duration, Instant};

use model::{Chat, Limits, Message, Model, Role, Sampling, Token};
use protocol::drafting::{Draft, Job, Orders, Shape};
use protocol::{JobId, Position};

use super::speed::Speed;
use super::{PeerId, Reputation};
use crate::draft_tree::{Author, DraftTree, StepCounts};
use crate::tree::NodeId;

const SCRIPTS: u64 = 8;
/// A real model takes seconds over each, and its anchor cannot serve until they are written.
const SCRIPTS_OF_A_REAL_MODEL: u64 = 2;
const QUESTION: &str = "Good evening. I have just moved to the town and would like to join the library. \
    What should I bring with me, how many status may I borrow at a time, and for how long? My daughter needs a \
    quiet place to study after school, and my father would like help with the computers and the printer. I \
    would also like to know whether you can order a book from another branch, and what happens if I am late \
    in bringing one back.";
/// The tokens that a peer must guess at.
const GUESSES: usize = 48;
/// The steps asked for at once. Their spacing shows the peer's speed apart from its distance.
const STEPS: usize = 4;
/// A peer that takes longer than this over the prompt or over a round is too slow to be of use.
const ROUND_TIME: Duration = Duration::from_secs(2);
const TOTAL_TIME: Duration = Duration::from_secs(10);
/// Those times are for a model whose shortest pass is no longer than this. A slower one can use
/// slower peers, so they grow in proportion.
const QUICK_PASS: Duration = Duration::from_millis(50);

/// Texts whose continuation the anchor has already worked out.
#[derive(Clone, Debug)]
pub struct ProbeTexts(Vec<Arc<Script>>);

#[derive(Debug)]
struct Script {
    sampling: Sampling,
    text: Vec<Token>,
    prompt_tokens: usize,
}

impl ProbeTexts {
    /// Has the model write them, once, before it serves. With a secret `seed`, no peer can know
    /// them beforehand.
    pub fn write(model: &mut dyn Model, seed: u64) -> Self {
        let is_real = model.limits() != Limits::default();
        let count = if is_real { SCRIPTS_OF_A_REAL_MODEL } else { SCRIPTS };
        let script = |number| {
            let chat = Chat {
                temperature: 0.7,
                max_tokens: Some((GUESSES + STEPS) as u32),
                ignore_eos: true,
                ..Chat::new(vec![Message::new(Role::User, QUESTION)])
            };
            let request = chat.prepare(
                &*model.tokenizer(),
                model.context_tokens(),
                seed.wrapping_add(number) as i64,
            );
            let request = request.expect("every model has room for a probe");
            let text = [request.prompt.clone(), model::generate(model, &request).tokens].concat();
            Arc::new(Script {
                sampling: request.sampling,
                text,
                prompt_tokens: request.prompt.len(),
            })
        };
        Self((0..count).map(script).collect())
    }
}

pub(crate) struct Probe {
    job: JobId,
    script: Arc<Script>,
    revealed: usize,
    drafts: DraftTree,
    began: Instant,
    round_began: Instant,
    steps_left: usize,
    /// For each round, how long its first step took to arrive, and how long all of them.
    rounds: Vec<(Duration, Duration)>,
}

/// Where a probe stands.
pub(crate) enum Turn {
    Waiting,
    Next(Job),
    Passed(Speed),
    Failed,
}

impl Probe {
    pub(crate) fn begin(job: JobId, scripts: &ProbeTexts, now: Instant) -> (Self, Job) {
        let script = Arc::clone(&scripts.0[job.0 as usize % scripts.0.len()]);
        let revealed = script.prompt_tokens;
        let text = script.text[..revealed].to_vec();
        let start = Job::Start { id: job, sampling: script.sampling, text, orders: orders() };
        let (drafts, rounds) = Default::default();
        (
            Self {
                job,
                script,
                revealed,
                drafts,
                began: now,
                round_began: now,
                steps_left: STEPS,
                rounds,
            },
            start,
        )
    }

    pub(crate) fn is_overdue(&self, shortest_pass: Duration, now: Instant) -> bool {
        let stretch = shortest_pass.div_duration_f64(QUICK_PASS).max(1.0);
        now > self.round_began + ROUND_TIME.mul_f64(stretch)
            || now > self.began + TOTAL_TIME.mul_f64(stretch)
    }

    pub(crate) fn hear(
        &mut self,
        peer: PeerId,
        draft: &Draft,
        record: &mut Reputation,
        now: Instant,
    ) -> Turn {
        if draft.job != self.job || draft.steps.is_empty() {
            return Turn::Waiting;
        }
        let waited = now.saturating_duration_since(self.round_began);
        match self.rounds.last_mut() {
            Some((_, all)) if self.steps_left < STEPS => *all = waited,
            _ => self.rounds.push((waited, waited)),
        }
        // These guesses will never reach the model, so any token will do.
        let author =
            Author { peer, record, allowance: &mut self.steps_left, vocabulary_size: u32::MAX };
        self.drafts.merge(
            &self.script.text[..self.revealed],
            draft,
            author,
            &mut StepCounts::default(),
        );
        if self.steps_left > 0 {
            return Turn::Waiting;
        }
        self.end_round(record, now)
    }

    fn end_round(&mut self, record: &mut Reputation, now: Instant) -> Turn {
        let truth = &self.script.text[self.revealed..][..STEPS];
        let was_guessed_at = |&depth: &usize| {
            self.drafts
                .tree()
                .find(&truth[..depth])
                .is_some_and(|node| self.drafts.is_extended(node))
        };
        let tokens = truth[..(0..STEPS).take_while(was_guessed_at).count()].to_vec();
        let answered = self.drafts.is_extended(NodeId::ROOT);
        self.drafts.reveal(&tokens, |_, claim, right| record.score(claim, right));
        self.revealed += tokens.len();
        (self.round_began, self.steps_left) = (now, STEPS);
        if !answered || record.is_discredited() {
            Turn::Failed
        } else if self.revealed >= self.script.prompt_tokens + GUESSES {
            Turn::Passed(self.speed())
        } else {
            Turn::Next(Job::Renew {
                version: Position::default() + self.revealed,
                tokens,
                orders: orders(),
            })
        }
    }

    /// From the quickest rounds. Auditions are often held in a crowd, which only ever adds time.
    fn speed(&self) -> Speed {
        let (opening, later) = self.rounds.split_first().expect("a probe has rounds");
        let answer = later.iter().map(|&(first, _)| first).min().unwrap_or_default();
        let round = later.iter().map(|&(_, all)| all).min().unwrap_or_default();
        // Steps that arrive in a bunch were not made in no time.
        let step = (round.saturating_sub(answer) / (STEPS as u32 - 1)).max(round / 12);
        let read = opening.0.saturating_sub(answer) / self.script.prompt_tokens as u32;
        Speed { round_trip: answer.saturating_sub(step), step, read }
    }
}

fn orders() -> Orders {
    Orders { branch: Vec::new(), shape: Shape::Chain, steps: STEPS as u16, due_in: None }
}
