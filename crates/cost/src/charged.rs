//! The wrapper that makes a model take as long as its cost profile says.

use std::sync::Arc;
use std::time::{Duration, Instant};

use model::{BlockId, Fingerprint, Logits, Model, NotABlock, Segment, SimulatedClock, Tokenizer};

use crate::curve::Curve;
use crate::{Cost, TransferCost};

/// How the model's thread spends the time that it is charged.
#[derive(Clone, Debug)]
pub enum Pacing {
    /// It stays busy, as a real model's thread would.
    Spin,
    /// It sleeps, so that many anchors fit on few cores.
    Sleep,
    /// It moves this clock forward, and no real time passes.
    Simulated(SimulatedClock),
}

impl Pacing {
    /// The time on the clock that it goes by.
    pub fn now(&self) -> Instant {
        match self {
            Self::Spin | Self::Sleep => Instant::now(),
            Self::Simulated(clock) => clock.now(),
        }
    }

    /// Returns once that clock has reached `due`.
    pub fn wait_until(&self, due: Instant) {
        let left = || due.saturating_duration_since(self.now());
        match self {
            Self::Spin => {
                while !left().is_zero() {
                    std::hint::spin_loop();
                }
            }
            Self::Sleep => std::thread::sleep(left()),
            Self::Simulated(clock) => clock.advance(left()),
        }
    }
}

/// A model whose passes, and whose copies of KV blocks, take at least as long as a [`Cost`] says.
///
/// The inner model's own work and the sampling of its logits count towards the price, and are not added
/// to it. So `forward` returns a little early, to leave time for sampling, and [`Model::synchronize`]
/// waits for the rest. For example, a pass that is priced at 25 ms, and really takes 3 ms to compute
/// and 1 ms to sample, has its logits after 23 ms and ends after 25 ms.
pub struct Charged {
    model: Box<dyn Model>,
    cost: Cost,
    curve: Option<Curve>,
    passes: u64,
    transfer_cost: TransferCost,
    pacing: Pacing,
    /// When the work since the last `synchronize` will have been paid for, if there has been any.
    paid_at: Option<Instant>,
    /// When `forward` returned, until the next `synchronize`.
    sampling_since: Option<Instant>,
    /// How long the logits of the last pass were sampled.
    last_sampling: Duration,
}

impl Charged {
    /// Charges `model` for its passes by `cost`, and for its copies by [`TransferCost::beside`] it.
    pub fn new(model: Box<dyn Model>, cost: Cost, pacing: Pacing) -> Self {
        Self {
            model,
            cost,
            curve: None,
            passes: 0,
            transfer_cost: TransferCost::beside(&cost),
            pacing,
            paid_at: None,
            sampling_since: None,
            last_sampling: Duration::ZERO,
        }
    }

    /// Prices its passes by a real model's measured times, if those are given, instead of by the
    /// cost profile.
    pub fn following(self, curve: Option<Curve>) -> Self {
        Self { curve, ..self }
    }

    fn price(&self, batch: &[Segment]) -> Duration {
        let sum = |count: fn(&Segment) -> usize| batch.iter().map(count).sum::<usize>();
        let (known, drafts) = (sum(|it| it.tokens.len()), sum(|it| it.drafts.len()));
        let (decoded, context) = (sum(|it| it.samples.into()), sum(|it| it.cached));
        match &self.curve {
            Some(curve) => {
                curve.imitate(self.passes, curve.pass(decoded, drafts, known - decoded), context)
            }
            None => self.cost.pass(known + drafts, context),
        }
    }

    /// Returns the time at which all the work so far will have been paid for.
    fn charge(&mut self, price: Duration) -> Instant {
        *self.paid_at.insert(self.paid_at.unwrap_or_else(|| self.pacing.now()) + price)
    }
}

impl Model for Charged {
    fn forward(&mut self, batch: &[Segment]) {
        self.passes += 1;
        let price = self.price(batch);
        let paid_at = self.charge(price);
        self.model.forward(batch);
        // Leave twice the last pass's sampling time for this one, since it may have more to sample.
        self.pacing.wait_until(paid_at - price.min(2 * self.last_sampling));
        self.sampling_since = Some(self.pacing.now());
    }

    fn export(&mut self, block: BlockId) -> Vec<u8> {
        self.charge(self.transfer_cost.copy(self.block_tokens(), 0));
        self.model.export(block)
    }

    fn import(&mut self, block: BlockId, bytes: &[u8]) -> Result<(), NotABlock> {
        self.charge(self.transfer_cost.copy(0, self.block_tokens()));
        self.model.import(block, bytes)
    }

    fn export_part(&mut self, block: BlockId, tokens: usize) -> Option<Vec<u8>> {
        self.charge(self.transfer_cost.copy(self.block_tokens(), 0));
        self.model.export_part(block, tokens)
    }

    fn import_part(
        &mut self,
        block: BlockId,
        tokens: usize,
        bytes: &[u8],
    ) -> Result<(), NotABlock> {
        self.charge(self.transfer_cost.copy(0, self.block_tokens()));
        self.model.import_part(block, tokens, bytes)
    }

    fn synchronize(&mut self) {
        self.model.synchronize();
        if let Some(since) = self.sampling_since.take() {
            self.last_sampling = self.pacing.now() - since;
        }
        if let Some(due) = self.paid_at.take() {
            self.pacing.wait_until(due);
        }
    }

    fn tokenizer(&self) -> Arc<dyn Tokenizer> {
        self.model.tokenizer()
    }

    fn context_tokens(&self) -> usize {
        self.model.context_tokens()
    }

    fn block_tokens(&self) -> usize {
        self.model.block_tokens()
    }

    fn weights_fingerprint(&self) -> Fingerprint {
        self.model.weights_fingerprint()
    }

    fn weights_and_settings(&self) -> Fingerprint {
        self.model.weights_and_settings()
    }

    fn logits(&mut self, segment: usize, after: Option<usize>) -> Logits<'_> {
        self.model.logits(segment, after)
    }

    fn keep(&mut self, segment: usize, path: &[usize]) {
        self.model.keep(segment, path);
    }

    fn free(&mut self, block: BlockId) {
        self.model.free(block);
    }
}
