//! What hostile peers make up. None of it needs a model, so none of it takes time.

use model::{DraftToken, Token};
use protocol::drafting::{Draft, FromPeer, Job, MAX_DEPTH, MAX_GUESSES, MAX_STEPS, Orders, Step};
use protocol::{JobId, Position};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::{Output, wire};

/// How many tokens a stale peer echoes.
const ECHO_TOKENS: usize = 8;
/// The size of a draft that no orders asked for.
const UNASKED_STEPS: usize = 16;

/// Makes up drafts from what a peer has been told.
pub(super) struct Mischief {
    random: SmallRng,
    vocabulary_size: u32,
    /// The current job, or the last one.
    job: JobId,
    text: Vec<Token>,
    first_length: usize,
    orders: Option<Orders>,
    jobs_taken: usize,
    last_flood: Option<Draft>,
}

impl Mischief {
    pub(super) fn new(vocabulary_size: u32, seed: u64) -> Self {
        Self {
            random: SmallRng::seed_from_u64(seed),
            vocabulary_size,
            job: JobId::default(),
            text: Vec::new(),
            first_length: 0,
            orders: None,
            jobs_taken: 0,
            last_flood: None,
        }
    }

    pub(super) fn hear(&mut self, job: &Job) {
        match job {
            Job::Start { id, text, orders, .. } => {
                (self.job, self.first_length) = (*id, text.len());
                self.text.clone_from(text);
                self.orders = Some(orders.clone());
                self.jobs_taken += 1;
            }
            Job::Renew { tokens, orders, .. } => {
                self.text.extend(tokens);
                self.orders = Some(orders.clone());
            }
            Job::Stop => self.orders = None,
        }
    }

    pub(super) fn has_job(&self) -> bool {
        self.orders.is_some()
    }

    pub(super) fn jobs_taken(&self) -> usize {
        self.jobs_taken
    }

    /// How far the text has grown since its job started.
    pub(super) fn growth(&self) -> usize {
        self.text.len() - self.first_length
    }

    /// Random tokens, where and as many as the orders ask, so that only the truth gives them away.
    pub(super) fn garbage(&mut self) -> Draft {
        let (branch, steps) = match &self.orders {
            Some(orders) => (orders.branch.clone(), usize::from(orders.steps)),
            None => (Vec::new(), UNASKED_STEPS),
        };
        let steps = self.lies(branch, steps.clamp(1, MAX_STEPS));
        Draft { job: self.job, version: Position::after(&self.text), steps }
    }

    /// Keeps an honest draft's first guess, and fills the rest of the message with lies below it.
    pub(super) fn lie_beneath(&mut self, mut draft: Draft) -> Draft {
        draft.steps.truncate(1);
        if let Some(Step { path, guesses }) = draft.steps.first()
            && let Some(best) = guesses.first()
        {
            let lies = self.lies([path, &[best.token][..]].concat(), MAX_STEPS - 1);
            draft.steps.extend(lies);
        }
        draft
    }

    /// The end of the text, as if foreseen or as if it came next.
    pub(super) fn echo(&mut self) -> Draft {
        let (before, known) = self.text.split_at(self.text.len().saturating_sub(ECHO_TOKENS));
        let foresee = |(depth, &token)| Step {
            path: known[..depth].to_vec(),
            guesses: vec![DraftToken { token, confidence: 1.0 }],
        };
        let version = Position::after(if self.random.random() { before } else { &self.text });
        Draft { job: self.job, version, steps: known.iter().enumerate().map(foresee).collect() }
    }

    /// The last draft again, or a new one that nobody asked for.
    pub(super) fn flood(&mut self) -> Draft {
        let draft = match self.last_flood.take() {
            Some(last) if self.random.random() => last,
            _ => Draft { steps: self.lies(Vec::new(), UNASKED_STEPS), ..self.garbage() },
        };
        self.last_flood.insert(draft).clone()
    }

    /// One breach of the protocol.
    pub(super) fn breach(&mut self) -> Output {
        let mut draft = Draft { steps: self.lies(Vec::new(), 4), ..self.garbage() };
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
                draft.steps[0].guesses[0].confidence = f32::NAN;
                return message(&bytes(draft));
            }
            5 => draft.steps[0].guesses[0].token = Token(self.vocabulary_size),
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
            let guesses = self.guesses();
            tree.push(Step { path: path.clone(), guesses });
            path.push(tree[tree.len() - 1].guesses[0].token);
        }
        for parent in 0..tree.len().saturating_sub(1).min(steps - tree.len()) {
            let Step { path, guesses } = &tree[parent];
            let path = [path, &[guesses[1].token][..]].concat();
            tree.push(Step { path, guesses: self.guesses() });
        }
        tree
    }

    fn guesses(&mut self) -> Vec<DraftToken> {
        let guess = |rank| DraftToken {
            token: Token(self.random.random_range(0..self.vocabulary_size)),
            confidence: 0.99 - 0.01 * rank as f32,
        };
        (0..MAX_GUESSES).map(guess).collect()
    }
}
