//! What one trial measured.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::options::Rival;
use super::time_use::{Pace, TimeShares};
use crate::bench::Arm;
use crate::bench::results::Latencies;
use crate::bench::statistics::{Percentiles, Sample, ratio};
use crate::client::{Exchange, Outcome};
use crate::scrape::Metrics;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(untagged)]
pub(super) enum Side {
    Ours(Arm),
    Rival(Rival),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Trial {
    pub(super) side: Side,
    pub(super) clients: usize,
    pub(super) seed: u64,
    pub(super) prefill_tokens_per_s: f64,
    pub(super) seen: Seen,
    pub(super) anchors: Option<Anchors>,
    /// The most memory that the anchor or the rival held.
    pub(super) memory_mib: Option<f64>,
    pub(super) peer_memory_mib: Option<f64>,
    /// How many replies were compared with the oracle's.
    pub(super) checked: usize,
    pub(super) mismatches: Vec<String>,
}

/// What the clients saw.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Seen {
    /// How many replies ended while the trial was measured. TPOT is taken over these.
    pub(super) replies: usize,
    pub(super) tpot_ms: Percentiles,
    pub(super) ttft_ms: Percentiles,
    pub(super) longest_gap_ms: f64,
    /// For all the clients together.
    pub(super) tokens_per_s: f64,
    /// This and `broken` cover the warm-up too.
    pub(super) refusals: usize,
    pub(super) broken: Vec<String>,
    /// Each of the replies that were measured, from the quickest to the slowest.
    #[serde(default)]
    pub(super) paces: Vec<Pace>,
}

/// What the anchors counted while the trial was measured.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Anchors {
    pub(super) peers: f64,
    pub(super) pass_ms: f64,
    /// The share of the time that went to the target's passes, as a mean over the anchors.
    pub(super) in_passes: f64,
    #[serde(default)]
    pub(super) time: TimeShares,
    /// The tokens of each kind in a mean pass.
    pub(super) prompt: f64,
    pub(super) decoded: f64,
    pub(super) accepted: f64,
    pub(super) rejected: f64,
}

/// All that was recorded under one load. Times count from the client's epoch.
pub(super) struct Record {
    /// In the order in which they ended.
    pub(super) exchanges: Vec<Exchange>,
    /// When the last client got its first token.
    pub(super) full: Duration,
    pub(super) measured: Range<Duration>,
    /// The anchors' metrics at the two ends of `measured`.
    pub(super) before: Metrics,
    pub(super) after: Metrics,
}

impl fmt::Display for Side {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Ours(arm) => arm.fmt(out),
            Self::Rival(rival) => out.pad(&rival.name),
        }
    }
}

impl Trial {
    pub(super) fn new(side: Side, clients: usize, seed: u64) -> Self {
        Self {
            side,
            clients,
            seed,
            prefill_tokens_per_s: 0.0,
            seen: Seen::default(),
            anchors: None,
            memory_mib: None,
            peer_memory_mib: None,
            checked: 0,
            mismatches: Vec::new(),
        }
    }
}

impl Record {
    pub(super) fn seen(&self) -> Seen {
        let Self { exchanges, full, measured, .. } = self;
        let is_measured = |time: Option<&Duration>| time.is_some_and(|it| measured.contains(it));
        let mut ended: Vec<Exchange> =
            exchanges.iter().filter(|each| is_measured(each.arrivals.last())).cloned().collect();
        // Before all the clients had started, the load was another.
        ended.iter_mut().for_each(|each| each.arrivals.retain(|time| time >= full));
        let latencies = Latencies::of(&ended);
        let begun = exchanges.iter().filter(|each| is_measured(each.arrivals.first()));
        let arrivals = exchanges.iter().flat_map(|each| &each.arrivals);
        let tokens = arrivals.filter(|&time| measured.contains(time)).count();
        let outcomes = || exchanges.iter().map(|each| &each.outcome);
        Seen {
            replies: latencies.streams,
            tpot_ms: latencies.tpot_ms,
            ttft_ms: Sample::of(begun.filter_map(Exchange::ttft)).percentiles(),
            longest_gap_ms: latencies.longest_gap_ms.max,
            tokens_per_s: ratio(tokens as f64, self.seconds()),
            refusals: outcomes().filter(|it| matches!(it, Outcome::Refused(_))).count(),
            broken: exchanges.iter().filter_map(Exchange::breakage).collect(),
            paces: Pace::of_each(&ended),
        }
    }

    /// `None` if an anchor was lost or came back meanwhile, since its counts are then in only one of the two sums.
    pub(super) fn anchors(&self) -> Option<Anchors> {
        let [serving, at_end] = [&self.before, &self.after].map(|it| it.sum("draftmesh_serving"));
        let counted = self.after.clone().since(&self.before);
        let passes = counted.sum("draftmesh_passes_total");
        let seconds = counted.sum("draftmesh_pass_seconds_total");
        let [prompt, decoded, accepted, rejected] =
            ["prompt", "decode", "draft_accepted", "draft_rejected"]
                .map(|kind| ratio(counted.sum_where("draftmesh_pass_tokens_total", kind), passes));
        (serving == at_end).then(|| Anchors {
            peers: self.after.sum("draftmesh_peers"),
            pass_ms: ratio(1e3 * seconds, passes),
            in_passes: ratio(seconds, self.seconds() * serving),
            time: TimeShares::of(&counted, self.seconds() * serving),
            prompt,
            decoded,
            accepted,
            rejected,
        })
    }

    fn seconds(&self) -> f64 {
        (self.measured.end - self.measured.start).as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::tests::timed;

    #[test]
    fn only_what_happened_under_the_full_load_is_timed() {
        let ms = Duration::from_millis;
        let exchanges = vec![
            timed(0, [100, 1_500]),
            // This began before the last client did, and ends in the measured second.
            timed(0, [10, 20, 1_000, 1_600, 2_200]),
            Exchange { outcome: Outcome::Cut, ..timed(2_200, [2_500, 2_510]) },
            Exchange { outcome: Outcome::Refused(429), ..timed(5, []) },
        ];
        let (before, after) = Default::default();
        let record =
            Record { exchanges, full: ms(1_000), measured: ms(2_000)..ms(3_000), before, after };
        let seen = record.seen();
        assert_eq!((seen.replies, seen.tpot_ms.p50, seen.tpot_ms.max), (1, 600.0, 600.0));
        assert_eq!((seen.ttft_ms.p50, seen.tokens_per_s, seen.refusals), (300.0, 3.0, 1));
    }

    #[test]
    fn shares_of_time_are_a_mean_over_the_anchors_and_are_left_out_if_one_was_lost() {
        let counted = |serving: u32, seconds: u32| {
            Metrics::parse(&format!(
                "draftmesh_serving {serving}\ndraftmesh_self_draft_seconds_total {seconds}\n"
            ))
        };
        let own_drafts = |after| {
            let (full, measured) = (Duration::ZERO, Duration::ZERO..Duration::from_secs(10));
            let record =
                Record { exchanges: Vec::new(), full, measured, before: counted(3, 30), after };
            record.anchors().map(|anchors| anchors.time.own_drafts)
        };
        assert_eq!(own_drafts(counted(3, 45)), Some(0.5));
        assert_eq!(own_drafts(counted(2, 28)), None);
    }
}
