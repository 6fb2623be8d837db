//! The time per output token (TPOT) that streams can expect on each anchor, drafts included.
//!
//! The same estimate decides where a new stream goes, when a running one moves, and where good
//! peers should be. It is the cost of the anchor's passes with no drafts, which follows from the
//! streams that the ledger has given it and from its [speed](super::slowness), divided by the speed-up
//! that drafts give there. The aim is to lower the p99, so it is the TPOT of the anchor's slowest
//! streams that counts.
//!
//! Times are in units of what one new token adds to a pass of the fastest anchor.

use std::time::Duration;

use protocol::{AnchorId, SpeedUp};

use super::Plan;
use super::loads::{AnchorLoad, Holding};
use super::slowness::are_alike;

/// Some streams gain less from drafts than others. The stream at the 99th percentile of TPOT was
/// measured to get about this share of the average stream's gain, both at peak load and when quiet.
const UNLUCKY_SHARE: f64 = 0.7;
/// An anchor with no peers is assumed to gain nothing from drafts. That assumption counts as much as
/// a measurement of this many streams, so it is soon outweighed if such an anchor drafts for itself.
const ASSUMED_STREAMS: f64 = 8.0;
/// No number of peers was measured to add much more than this to a stream's speed-up.
const GREATEST_GAIN: f64 = 2.0;
/// A private stream makes its anchor seem at most this many times slower. The streams that it drives
/// away crowd the other anchors, and there a stream whose peers fail it must still keep promise 4.
const GREATEST_HANDICAP: f64 = 1.2;
/// The share by which an anchor's passes may be longer than the mean, for prompts that its peers have drawn
/// there. A stream's slack does not see that, since it compares with the same anchor. This and
/// a slack of up to 14% are together within promise 4.
const GREATEST_EXTRA_PREFILL: f64 = 1.2 / 1.14 - 1.0;
/// The same share for a private stream's prompt. Peers leave its hosts, so their drafts take less slack there.
const GREATEST_EXTRA_ON_A_HOST: f64 = 0.065;
/// An anchor has fallen behind if it has more streams and longer passes than the mean, while its measured
/// speed-up is under this share of the mean. Among short replies that measurement is noisy, so by itself it
/// would often rule out the one anchor that has time for a prompt.
const BEHIND_SPEED_UP: f64 = 0.97;
/// How long an anchor that has returned is given streams even if it has no peers. Those streams are slower
/// than they could be, so this does not last for ever.
const SHARE_ASSURED_FOR: Duration = Duration::from_secs(600);

/// What a new stream would find on one anchor.
pub(super) struct Offer {
    pub anchor: AnchorId,
    /// The tokens of its prompt that are not cached there.
    pub prefill: u64,
    pub tpot: f64,
    pub slowness: f64,
    pub pass: PlainPass,
    /// The prefill that would be waiting there, with its own, as [work](Plan::work).
    pub queue: f64,
    pub streams: u32,
    /// What the anchor has lately measured.
    pub speed_up: SpeedUp,
    /// See [`Plan::is_owed_a_stream`].
    pub is_owed: bool,
}

/// What a pass costs with no drafts, and how much of that is prefill.
#[derive(Clone, Copy)]
pub(super) struct PlainPass {
    whole: f64,
    prefill: f64,
}

impl Offer {
    fn measured_speed_up(&self) -> f64 {
        let SpeedUp { without_drafts, taken } = self.speed_up;
        if taken > 0.0 { f64::from(without_drafts / taken).max(1.0) } else { 1.0 }
    }
}

/// The anchor with the lowest estimate, and what it must prefill. A private stream prefers its `hosts`.
/// But every stream avoids an anchor that is busier than the rest with prompts, even a host or one with good peers.
/// That goes for the prompts that are waiting, as well as for those that have lately come. An anchor with good peers
/// may be given only a few more than the others, and still fall further and further behind with them.
///
/// An open stream also avoids one that has fallen behind. The others' quick replies bring more prompts than there
/// would be with no peers, and the estimate would give an even share of them to an anchor that gains little.
/// Held to an even share of the streams, such an anchor is no busier than it would be with no peers.
///
/// Even shares suit only anchors of like speed. Between a fast anchor and a slow one, the estimate decides.
pub(super) fn best_offer(
    mut offers: Vec<Offer>,
    hosts: Option<&[AnchorId]>,
) -> Option<(AnchorId, u64)> {
    let slowness = offers.iter().min_by(|one, other| one.tpot.total_cmp(&other.tpot))?.slowness;
    offers.retain(|offer| are_alike(offer.slowness, slowness));
    let mean = |part: fn(&Offer) -> f64| offers.iter().map(part).sum::<f64>() / offers.len() as f64;
    let (whole, prefill) = (mean(|it| it.pass.whole), mean(|it| it.pass.prefill));
    let (streams, speed_up) = (mean(|it| it.streams.into()), mean(Offer::measured_speed_up));
    let is_behind = |offer: &Offer| {
        hosts.is_none()
            && f64::from(offer.streams) > streams
            && offer.pass.whole > whole
            && offer.measured_speed_up() < BEHIND_SPEED_UP * speed_up
    };
    let allowed =
        whole * if hosts.is_some() { GREATEST_EXTRA_ON_A_HOST } else { GREATEST_EXTRA_PREFILL };
    let is_busy =
        |Offer { pass, .. }: &Offer| (pass.whole - whole).min(pass.prefill - prefill) > allowed;
    let queue = mean(|it| it.queue);
    let has_queue = |it: &Offer| it.pass.whole > whole && it.queue - queue > allowed;
    let is_no_host = |offer: &Offer| hosts.is_some_and(|hosts| !hosts.contains(&offer.anchor));
    let is_owed = |it: &Offer| it.is_owed && hosts.is_none() && f64::from(it.streams) <= streams;
    let rank =
        |it: &Offer| (has_queue(it), is_behind(it), is_busy(it), is_no_host(it), !is_owed(it));
    let best = offers
        .iter()
        .min_by(|one, other| rank(one).cmp(&rank(other)).then(one.tpot.total_cmp(&other.tpot)));
    best.map(|offer| (offer.anchor, offer.prefill))
}

/// A model of how much drafts add to a stream's speed-up: a linear function of [`peer_supply`].
///
/// The line is fitted to what all the anchors have measured. One anchor's own measurement would not
/// do: it is noisy, and an anchor that is given no streams measures nothing.
#[derive(Clone, Copy)]
pub(super) struct Gains {
    /// The gain with no peers at all, which comes from the anchors' own draft models.
    own: f64,
    /// The gain for each unit of peer supply. It is 0 if passes are too short, or verifying a token
    /// costs too much, for peers to help.
    from_peers: f64,
}

impl Gains {
    /// Fits the line by least squares, with each anchor weighted by the streams that it has measured.
    pub(super) fn fit<'a>(anchors: impl Iterator<Item = &'a AnchorLoad>) -> Self {
        // Added to avoid dividing by zero. With no measurements it makes the slope 1, so peers are
        // assumed to help as much as their supply suggests.
        const TINY: f64 = 1e-3;
        let (mut streams, mut supply, mut gain, mut squares, mut products) =
            (0.0, 0.0, 0.0, 0.0, 0.0);
        for anchor in anchors {
            let (measured, holding) = (anchor.report.speed_up, anchor.holding);
            // The measurement is of all its streams, and the private ones had no peers.
            let supplied = mean_supply(anchor, holding);
            let (weight, gained) =
                (f64::from(measured.taken), f64::from(measured.without_drafts - measured.taken));
            streams += weight;
            supply += weight * supplied;
            gain += gained;
            squares += weight * supplied * supplied;
            products += gained * supplied;
        }
        let average = supply / (streams + ASSUMED_STREAMS);
        let slope = (products - average * gain + TINY) / (squares - average * supply + TINY);
        let from_peers = slope.clamp(0.0, 1.0);
        Self { own: ((gain - from_peers * supply) / (streams + TINY)).max(0.0), from_peers }
    }

    /// The speed-up of the streams that gain least from drafts, if each stream has this `supply` of
    /// peers.
    pub(super) fn speed_up(self, supply: f64) -> f64 {
        1.0 + UNLUCKY_SHARE * (self.own + self.from_peers * supply)
    }

    /// The speed-up of an anchor's slowest streams, if it ran `holding`.
    ///
    /// A private stream lowers it only as far as the anchor is seen to gain less from drafts. A sudden
    /// change would send a burst of streams to the others whenever a private chat came or went.
    fn on(self, anchor: &AnchorLoad, holding: Holding) -> f64 {
        let expected = self.speed_up(mean_supply(anchor, holding));
        let SpeedUp { without_drafts, taken } = anchor.report.speed_up;
        if holding.private_streams == 0 || taken == 0.0 {
            return expected;
        }
        let measured = 1.0 + UNLUCKY_SHARE * f64::from(without_drafts / taken - 1.0);
        let least = self.speed_up(0.0).max(expected / GREATEST_HANDICAP);
        measured.max(least).min(expected)
    }
}

/// The most that an anchor's peers could add to the speed-up of a stream that they may see, if the
/// anchor ran `holding`. Each further peer adds less than the last.
pub(super) fn peer_supply(anchor: &AnchorLoad, holding: Holding) -> f64 {
    let power = f64::from(anchor.peers.drafting_power);
    let streams = f64::from((holding.streams - holding.private_streams).max(1));
    GREATEST_GAIN * power / (power + streams)
}

/// The mean of [`peer_supply`] over all the streams, with none for the private ones.
fn mean_supply(anchor: &AnchorLoad, holding: Holding) -> f64 {
    let private = f64::from(holding.private_streams) / f64::from(holding.streams.max(1));
    (1.0 - private) * peer_supply(anchor, holding)
}

impl Plan<'_> {
    /// Whether an anchor that has lately returned would otherwise get under half of an even share of the new
    /// streams, because the others have the peers.
    pub(super) fn is_owed_a_stream(&self, id: AnchorId) -> bool {
        let returned = self.state.anchors().get(id).and_then(|anchor| anchor.returned);
        let (available, power) =
            (self.loads.available(), self.loads.anchors[&id].peers.drafting_power);
        returned.is_some_and(|at| self.state.now() < at + SHARE_ASSURED_FOR)
            && self.prefixes.arrivals.streams_missed(id) + 2 >= 2 * available.clone().count() as u64
            && available.into_iter().any(|(_, other)| other.peers.drafting_power > 2.0 * power)
    }

    /// The TPOT of an anchor's slowest streams, if it ran `holding` and had `prefill` tokens to prefill.
    pub(super) fn tpot(&self, anchor: &AnchorLoad, holding: Holding, prefill: f64) -> f64 {
        let speed_up = self.gains.on(anchor, holding);
        let decoding = self.loads.speeds.pass_cost + self.work(holding, 0.0);
        // A stream whose peers fail it bears prefill in full, so peers must not be able to draw a burst
        // of prompts to their anchor. A private stream needs more passes for its tokens than others do,
        // so prefill weighs more on an anchor that runs one.
        let supplies = self.loads.anchors.values().map(|it| peer_supply(it, it.holding));
        let weight = match holding.private_streams {
            0 => 1.0,
            _ => self.gains.speed_up(supplies.fold(0.0, f64::max)) / speed_up,
        };
        anchor.slowness * (decoding / speed_up + weight * prefill / self.policy.prefill_passes)
    }

    /// A pass of an anchor that ran `holding` and had `prefill` tokens to prefill.
    pub(super) fn plain_pass(&self, holding: Holding, prefill: f64) -> PlainPass {
        let whole = self.loads.speeds.pass_cost + self.work(holding, prefill);
        PlainPass { whole, prefill: self.work(Holding::default(), prefill) }
    }

    /// The cost that these streams and this prefill add to each pass, with no drafts.
    pub(super) fn work(&self, holding: Holding, prefill: f64) -> f64 {
        let context = holding.context as f64 * self.loads.speeds.context_cost;
        f64::from(holding.streams) + context + prefill / self.policy.prefill_passes
    }
}
