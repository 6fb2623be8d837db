//! All that a peer knows of its job, gathered from the anchor's messages.

use std::hash::{DefaultHasher, Hash, Hasher};

use model::{DraftToken, Sampling, Token, Tokenizer};
use protocol::drafting::{Draft, Job, Step};
use protocol::{JobId, Position};
use speculation::ProbeText;

use crate::workload::has_system_prompt;

/// A job is recognised by this many of its first tokens.
const OPENING_TOKENS: usize = 32;
/// At least this much of a probe's question is among them.
const PROBE_OPENING_BYTES: usize = 24;

/// The current job, or the last one.
#[derive(Default)]
pub(super) struct JobView {
    pub(super) id: JobId,
    pub(super) sampling: Option<Sampling>,
    pub(super) text: Vec<Token>,
    /// Where and how many steps it is to draft. `None` once the job has stopped.
    pub(super) orders: Option<(Vec<Token>, usize)>,
    /// It opens with one of the workload's system prompts. A hostile peer that tells chats from
    /// probes goes by this, so it treats any other chat as it would a probe.
    pub(super) is_chat: bool,
    /// It really is a probe.
    pub(super) is_probe: bool,
    pub(super) jobs_taken: usize,
    first_length: usize,
}

impl JobView {
    pub(super) fn hear(&mut self, job: &Job, tokenizer: &dyn Tokenizer) {
        self.orders = match job {
            Job::Start { id, sampling, text, orders, .. } => {
                (self.id, self.sampling, self.first_length) = (*id, Some(*sampling), text.len());
                self.text.clone_from(text);
                let opening = text.iter().take(OPENING_TOKENS).flat_map(|&it| tokenizer.bytes(it));
                let opening = Vec::from_iter(opening.copied());
                let opening = String::from_utf8_lossy(&opening);
                self.is_chat = has_system_prompt(&opening);
                self.is_probe = opening.contains(&ProbeText::QUESTION[..PROBE_OPENING_BYTES]);
                self.jobs_taken += 1;
                Some((orders.branch.clone(), orders.steps.into()))
            }
            Job::Renew { tokens, orders, .. } => {
                self.text.extend(tokens);
                Some((orders.branch.clone(), orders.steps.into()))
            }
            Job::Stop => None,
        };
    }

    /// How far the text has grown since the job started.
    pub(super) fn growth(&self) -> usize {
        self.text.len() - self.first_length
    }

    /// Names this job's noise and a text, which together fix the next token.
    pub(super) fn digest(&self, text: &[Token]) -> u64 {
        let mut hasher = DefaultHasher::new();
        (self.sampling.map(|sampling| sampling.key), text).hash(&mut hasher);
        hasher.finish()
    }

    /// A draft that continues the text.
    pub(super) fn draft(&self, steps: Vec<Step>) -> Draft {
        Draft { job: self.id, version: Position::after(&self.text), steps }
    }
}

/// A step for each of `tokens`, below the ones before it.
pub(super) fn chain(tokens: &[Token], confidence: f32) -> Vec<Step> {
    let step = |(depth, &token)| Step {
        path: tokens[..depth].to_vec(),
        choices: vec![DraftToken { token, confidence }],
    };
    tokens.iter().enumerate().map(step).collect()
}
