//! The bogus drafts that hostile peers make up. They need no model, so they are charged no time.

use model::{DraftToken, Token};
use protocol::Position;
use protocol::drafting::{Draft, FromPeer, MAX_CHOICES, MAX_DEPTH, MAX_STEPS, Step, USUAL_CHOICES};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::view::{JobView, chain};
use crate::fleet::{Output, wire};

/// How many tokens a stale peer echoes.
const ECHO_TOKENS: usize = 8;
/// The size of a draft that no orders asked for.
const UNASKED_STEPS: usize = 16;

/// Makes up drafts.
pub(in crate::fleet) struct Forger {
    random: SmallRng,
    vocabulary_size: u32,
    last_flood: Option<Draft>,
}

impl Forger {
    pub(in crate::fleet) fn new(vocabulary_size: u32, seed: u64) -> Self {
        Self { random: SmallRng::seed_from_u64(seed), vocabulary_size, last_flood: None }
    }

    /// As many steps as a draft may have, each as deep as a step may be, along a path of the tokens that
    /// take the most bytes. With more than the usual choices, they would not fit in a message.
    pub(in crate::fleet) fn largest(&mut self) -> Draft {
        let path = vec![Token(u32::MAX); MAX_DEPTH];
        let step =
            |_| Step { path: path.clone(), choices: self.choices()[..USUAL_CHOICES].to_vec() };
        let steps = (0..MAX_STEPS).map(step);
        JobView::default().draft(steps.collect())
    }

    /// Random tokens, but at the place and in the number that the anchor asked for. Only a
    /// comparison with the true text can expose them.
    pub(super) fn garbage(&mut self, view: &JobView) -> Draft {
        let (branch, steps) = view.orders.clone().unwrap_or((Vec::new(), UNASKED_STEPS));
        view.draft(self.lies(branch, steps.clamp(1, MAX_STEPS)))
    }

    /// Keeps an honest draft's first choice, and fills the rest of the message with lies below it.
    pub(super) fn lie_beneath(&mut self, mut draft: Draft) -> Draft {
        draft.steps.truncate(1);
        if let Some(Step { path, choices }) = draft.steps.first()
            && let Some(best) = choices.first()
        {
            let lies = self.lies([path, &[best.token][..]].concat(), MAX_STEPS - 1);
            draft.steps.extend(lies);
        }
        draft
    }

    /// Repeats the last tokens of the text. Half of the time it claims to have drafted them before
    /// they were revealed, and otherwise that they come next.
    pub(super) fn echo(&mut self, view: &JobView) -> Draft {
        let (before, known) = view.text.split_at(view.text.len().saturating_sub(ECHO_TOKENS));
        let version = Position::after(if self.random.random() { before } else { &view.text });
        Draft { version, ..view.draft(chain(known, 1.0)) }
    }

    /// The last draft again, or a new one that nobody asked for.
    pub(super) fn flood(&mut self, view: &JobView) -> Draft {
        let draft = match self.last_flood.take() {
            Some(last) if self.random.random() => last,
            _ => view.draft(self.lies(Vec::new(), UNASKED_STEPS)),
        };
        self.last_flood.insert(draft).clone()
    }

    /// One breach of the protocol.
    pub(super) fn breach(&mut self, view: &JobView) -> Output {
        let mut draft = view.draft(self.lies(Vec::new(), 4));
        let bytes = |draft| protocol::encode(&FromPeer::Draft(draft));
        let message = |bytes: &[u8]| Output::Bytes(wire::frame(wire::BINARY, bytes));
        match self.random.random_range(0..10) {
            // A frame that stops short, a message that does, and huge lengths for each.
            0 => return Output::Bytes(wire::frame(wire::BINARY, &bytes(draft))[..20].to_vec()),
            1 => return message(&bytes(draft)[..20]),
            2 => return Output::Bytes(wire::header(wire::BINARY, 1 << 62)),
            3 => {
                return message(&protocol::encode(&(1_u32, draft.job, draft.version, 1_u64 << 60)));
            }
            4 => {
                draft.steps[0].choices[0].confidence = f32::NAN;
                return message(&bytes(draft));
            }
            5 => draft.steps[0].choices[0].token = Token(self.vocabulary_size),
            6 => draft.steps[1].path[0] = Token(u32::MAX),
            7 => draft.version = draft.version + self.random.random_range(1..100),
            8 => draft.version = Position(u32::MAX),
            _ => draft.job.0 ^= self.random.random_range(1..256_u64),
        }
        Output::Draft(draft)
    }

    /// `steps` steps of confident nonsense from `path`: as deep as is allowed, then side branches.
    fn lies(&mut self, mut path: Vec<Token>, steps: usize) -> Vec<Step> {
        let mut tree = Vec::with_capacity(steps);
        while tree.len() < steps && path.len() <= MAX_DEPTH {
            let choices = self.choices();
            tree.push(Step { path: path.clone(), choices });
            path.push(tree[tree.len() - 1].choices[0].token);
        }
        for parent in 0..tree.len().saturating_sub(1).min(steps - tree.len()) {
            let Step { path, choices } = &tree[parent];
            let path = [path, &[choices[1].token][..]].concat();
            tree.push(Step { path, choices: self.choices() });
        }
        tree
    }

    fn choices(&mut self) -> Vec<DraftToken> {
        let choice = |rank| DraftToken {
            token: Token(self.random.random_range(0..self.vocabulary_size)),
            confidence: 0.99 - 0.005 * rank as f32,
        };
        (0..MAX_CHOICES).map(choice).collect()
    }
}
