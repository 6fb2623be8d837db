//! All that a peer knows of its job, gathered from the anchor's messages.

use std::hash::{DefaultHasher, Hash, Hasher};

use model::{DraftToken, Sampling, Token, Tokenizer};
use protocol::drafting::{Draft, Job, Step};
use protocol::{JobId, Position};

use crate::workload::has_system_prompt;

/// The current job, or the last one.
#[derive(Default)]
pub(super) struct JobView {
    pub(super) id: JobId,
    pub(super) sampling: Option<Sampling>,
    pub(super) text: Vec<Token>,
    /// Where and how many steps it is to draft. `None` once the job has stopped.
    pub(super) orders: Option<(Vec<Token>, usize)>,
    /// It is a patron's chat, and not a probe. The lab's chats are known by their system prompts.
    pub(super) is_chat: bool,
    pub(super) jobs_taken: usize,
    first_length: usize,
}

impl JobView {
    pub(super) fn hear(&mut self, job: &Job, tokenizer: &dyn Tokenizer) {
        self.orders = match job {
            Job::Start { id, sampling, text, orders, .. } => {
                (self.id, self.sampling, self.first_length) = (*id, Some(*sampling), text.len());
                self.text.clone_from(text);
                self.is_chat = has_system_prompt(text, tokenizer);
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
