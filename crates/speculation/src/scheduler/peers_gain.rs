//! How much faster peers make replies than the anchor would alone: what they would gain, and what they have.
//!
//! The [outlook](super::outlook) predicts a speed-up with peers and one without. Each is corrected by the
//! speed-ups that have been measured in that state, at about the present load. The prediction with peers
//! is also divided by their [interference](super::interference).

use protocol::report::{PeersGain, PeersVerdict};

use super::cost::PassShape;
use super::interference::Interference;
use super::outlook::Outlook;
use crate::constants::peers_gain::{
    BLOCK_PASSES, GAIN_TO_LIFT, LEAST_GAIN, LOAD_REACH, LOADS, MEMORY_BLOCKS, OUTLOOK_ERROR,
    PATIENCE_BLOCKS, PRIOR_BLOCKS, REVIEW_SMOOTHING, SHARED_SHORTFALL, STEADY_LOAD,
};
use crate::peers::{Effect, PeerId, Prospect, Supply};
use crate::seconds::Seconds;

/// A fading mean over blocks of passes.
#[derive(Clone, Copy, Debug, Default)]
struct Mean {
    count: f32,
    sum: f32,
    squares: f32,
}

impl Mean {
    fn add(&mut self, value: f32) {
        let kept = 1.0 - MEMORY_BLOCKS.recip();
        self.count = self.count * kept + 1.0;
        self.sum = self.sum * kept + value;
        self.squares = self.squares * kept + value * value;
    }

    fn mean(self) -> f32 {
        self.sum / self.count.max(1.0)
    }

    /// The mean, if a few blocks that had the `prior` value came first.
    fn given(self, prior: f32) -> f32 {
        let weight = PRIOR_BLOCKS * (1.0 - self.count / MEMORY_BLOCKS);
        (self.sum + prior * weight) / (self.count + weight)
    }

    /// The mean's standard error. With no blocks it is the outlook's own.
    fn error(self) -> f32 {
        let scatter = (self.squares - self.sum * self.mean()).max(0.0);
        let variance = (scatter + OUTLOOK_ERROR.powi(2)) / self.count.max(1.0);
        (variance / self.count.max(1.0)).sqrt()
    }
}

/// The logarithms of measured speed-ups over predicted ones, at one load.
#[derive(Clone, Copy, Debug, Default)]
struct Errors {
    alone: Mean,
    with_peers: Mean,
}

impl Errors {
    /// Much of the outlook's error is the same in both states, so each is assumed of the other until that has been
    /// measured. But of a shortfall beside peers, most is put down to them.
    fn corrections(self) -> SpeedUps {
        let beside_peers = self.with_peers.given(0.0);
        let alone = self.alone.given(beside_peers.max(beside_peers / 2.0).max(-SHARED_SHORTFALL));
        SpeedUps { alone, with_peers: self.with_peers.given(self.alone.given(0.0)) }
    }
}

/// The logarithms of a speed-up over no drafts in each state.
#[derive(Clone, Copy, Debug, Default)]
struct SpeedUps {
    alone: f32,
    with_peers: f32,
}

/// One pass, as the meter sees it.
#[derive(Clone, Copy)]
pub(super) struct MeteredPass {
    pub(super) shape: PassShape,
    pub(super) elapsed: Seconds,
    /// How long its streams waited for it, added up, and how long they would have for as many tokens with no drafts.
    pub(super) waited: f32,
    pub(super) waited_without_drafts: f32,
    /// Whether any peer had a job.
    pub(super) has_jobs: bool,
}

/// Passes that have yet to be compared with the outlook.
#[derive(Debug, Default)]
struct Block {
    passes: u32,
    /// Their streams, added up.
    streams: usize,
    /// Those in which some peer had a job, and those in which the peers were busy.
    with_jobs: u32,
    busy: u32,
    waited: f32,
    waited_without_drafts: f32,
}

#[derive(Debug, Default)]
pub(crate) struct GainMeter {
    pub(super) interference: Interference,
    /// The logarithm of what that came to at the latest review.
    slowdown: f32,
    /// For each power of two of streams.
    errors: [Errors; LOADS],
    /// Which of those is in use.
    load: usize,
    block: Block,
    /// The mean number of streams in the last block.
    last_streams: f32,
    /// The outlook over the latest reviews, with no corrections.
    predicted: Option<SpeedUps>,
    /// The logarithm of what peers gained in each block, and the error of what that was compared with.
    gained: Mean,
    outlook_error: Mean,
    /// The latest peer to have joined, when peers were last busy.
    newest_measured: Option<PeerId>,
    /// Whether proven peers serve at least half of the streams that they could.
    are_peers_busy: bool,
    /// For how many blocks at a steady load they have been predicted to gain too little.
    doubtful_blocks: u32,
    /// How many passes have run since they were last predicted to gain enough.
    passes_since_gain: u32,
    verdict: PeersVerdict,
}

impl GainMeter {
    pub(super) fn add_pass(&mut self, pass: MeteredPass) {
        let is_busy = pass.has_jobs && self.are_peers_busy;
        if is_busy {
            self.interference.add_busy(pass.shape, pass.elapsed);
        } else if !pass.has_jobs {
            self.interference.add_quiet(pass.shape, pass.elapsed);
        }
        if pass.shape.streams > 0 {
            self.passes_since_gain = self.passes_since_gain.saturating_add(1);
            let block = &mut self.block;
            block.passes += 1;
            block.streams += pass.shape.streams;
            block.with_jobs += u32::from(pass.has_jobs);
            block.busy += u32::from(is_busy);
            block.waited += pass.waited;
            block.waited_without_drafts += pass.waited_without_drafts;
        }
    }

    /// Predicts what the `prospect` would do. Proven peers are now ready for the `served` share of the streams.
    pub(super) fn review(
        &mut self,
        outlook: Outlook,
        served: f32,
        prospect: Option<Prospect>,
    ) -> Effect {
        let supply = prospect.map(|it| it.supply).unwrap_or_default();
        // A load that hovers around a power of two keeps one set of corrections.
        let load = (outlook.shape.streams.max(1) as f32).log2().min(LOADS as f32 - 1.0);
        if (load - self.load as f32).abs() > LOAD_REACH {
            self.load = load.round() as usize;
        }
        let predicted = self.predict(outlook, supply);
        self.slowdown = self.interference.slowdown(outlook.cost).ln();
        if self.block.passes >= BLOCK_PASSES {
            self.measure(predicted, outlook.draft_model.is_some());
        }
        self.are_peers_busy = served > supply.share / 2.0;
        let Some(Prospect { oldest, newest, .. }) = prospect else {
            self.verdict = PeersVerdict::NoPeers;
            return Effect::TooLittle;
        };
        if self.newest_measured.take_if(|measured| *measured < oldest).is_some() {
            self.interference.forget();
            self.slowdown = 0.0;
            self.errors.iter_mut().for_each(|errors| errors.with_peers = Mean::default());
        }
        if self.are_peers_busy {
            self.newest_measured = Some(newest);
        }
        let corrections = self.errors[self.load].corrections();
        let with_peers = (predicted.with_peers + corrections.with_peers).exp();
        let alone = (predicted.alone + corrections.alone).exp();
        let (gain, slowdown) = (with_peers / alone, self.slowdown.exp());
        let needed = self.needed_gain(gain / slowdown);
        if gain / slowdown >= needed {
            self.passes_since_gain = 0;
        }
        // A few slow passes can bend the cost models, and every job that ends must be prefilled again.
        let may_be_noise = self.verdict == PeersVerdict::Useful
            && self.passes_since_gain < BLOCK_PASSES
            && slowdown < LEAST_GAIN;
        self.verdict = if gain / slowdown >= needed || may_be_noise {
            PeersVerdict::Useful
        } else if supply.share == 0.0 {
            PeersVerdict::ChatsArePrivate
        } else if slowdown >= LEAST_GAIN {
            PeersVerdict::SlowTheAnchor
        } else if outlook.speed_up(Supply { share: 1.0, tokens: 1.0, ..supply }) < LEAST_GAIN {
            PeersVerdict::DraftsTooDear
        } else if (Outlook { draft_model: None, ..outlook }).speed_up(supply) >= LEAST_GAIN
            && alone >= LEAST_GAIN
        {
            PeersVerdict::OwnDraftsSuffice
        } else {
            PeersVerdict::TooFewOrSlow
        };
        match self.verdict {
            PeersVerdict::Useful => Effect::Gain,
            _ if gain / slowdown < LEAST_GAIN.recip() => Effect::Loss,
            _ => Effect::TooLittle,
        }
    }

    /// What peers must gain, to be shown chats freely. They are now predicted to `gain` this much.
    fn needed_gain(&mut self, gain: f32) -> f32 {
        if gain >= LEAST_GAIN {
            self.doubtful_blocks = 0;
        }
        let are_measured = self.errors[self.load].with_peers.count > 0.0;
        match self.verdict {
            // New peers are underrated, and so are all drafts during a burst of prompts.
            PeersVerdict::Useful | PeersVerdict::NoPeers
                if self.doubtful_blocks < PATIENCE_BLOCKS =>
            {
                1.0
            }
            PeersVerdict::Useful | PeersVerdict::NoPeers => LEAST_GAIN,
            // Every lifting of the cap shows all the running chats to peers, so noise must not lift it.
            _ if are_measured => GAIN_TO_LIFT,
            _ => LEAST_GAIN,
        }
    }

    fn predict(&mut self, outlook: Outlook, supply: Supply) -> SpeedUps {
        let [alone, with_peers] = [Supply::default(), supply].map(|it| outlook.speed_up(it).ln());
        let mean = self.predicted.get_or_insert(SpeedUps { alone, with_peers });
        mean.alone += REVIEW_SMOOTHING * (alone - mean.alone);
        mean.with_peers += REVIEW_SMOOTHING * (with_peers - mean.with_peers);
        *mean
    }

    /// Compares the block's speed-up with the `predicted` ones.
    fn measure(&mut self, predicted: SpeedUps, has_draft_model: bool) {
        let block = std::mem::take(&mut self.block);
        let (measured, errors) =
            ((block.waited_without_drafts / block.waited).ln(), &mut self.errors[self.load]);
        // While the load grows or shrinks, the limits on drafts differ from the usual ones.
        let streams = block.streams as f32 / block.passes as f32;
        let growth = (streams - std::mem::replace(&mut self.last_streams, streams)).abs();
        if growth > 1.0 + streams * STEADY_LOAD || !measured.is_finite() {
            return;
        }
        self.doubtful_blocks += 1;
        if block.with_jobs == 0 {
            errors.alone.add(measured - predicted.alone);
            self.gained.add(0.0);
            return self.outlook_error.add(0.0);
        }
        // While most peers are on trial or prefilling, they do not yet show what they could gain.
        if block.busy * 4 >= block.passes * 3 {
            errors.with_peers.add(measured - predicted.with_peers);
        }
        let (alone, error) = match has_draft_model {
            true => (predicted.alone + errors.corrections().alone, errors.alone.error()),
            false => (errors.alone.mean(), 0.0),
        };
        self.gained.add(measured - self.slowdown - alone);
        self.outlook_error.add(error);
    }

    /// What peers have lately gained, if anything has been measured.
    pub(crate) fn report(&self) -> Option<PeersGain> {
        let speed_up = self.gained.mean().exp();
        (self.gained.count > 0.0).then(|| PeersGain {
            speed_up,
            margin: 2.0 * speed_up * self.gained.error().hypot(self.outlook_error.mean()),
            slowdown: self.slowdown.exp(),
            verdict: self.verdict,
        })
    }
}

#[cfg(test)]
mod tests;
