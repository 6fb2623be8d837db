//! What one trial measured.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::counters::{Audit, Usage};
use super::failover::Failover;
use super::peers::{Lateness, PeerSample};
use super::statistics::{Percentiles, Sample, milliseconds, ratio};
use super::timeline::Timeline;
use crate::client::Exchange;
use crate::load::{OPEN_WARM_UP_S, Traffic};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Results {
    /// The latencies of all the measured streams.
    pub(super) all: Latencies,
    /// The same for the private streams alone, if there were any.
    pub(super) private: Option<Latencies>,
    /// The same for the streams with a schema or penalties, if there were any.
    pub(super) constrained: Option<Latencies>,
    /// The same for the streams in neither of those groups, if either group exists.
    pub(super) others: Option<Latencies>,
    /// In `pilot` and `cells`, the TPOT of each measured stream, by the number of its request.
    pub(super) tpot_by_request_ms: BTreeMap<u64, f64>,
    /// Each measured stream that finished, so that the slowest can be compared with the others.
    #[serde(default)]
    pub(super) streams: Vec<StreamSummary>,
    /// What the cost formula says that time per token would be with no drafts.
    pub(super) predicted_ms: Option<f64>,
    /// Measured requests that missed goodput's SLO.
    pub(super) misses: usize,

    /// How many callers sent any request.
    #[serde(default)]
    pub(super) callers: usize,
    /// How many requests were sent. This and the next three fields cover the whole trial, including
    /// its warm-up.
    pub(super) requests: usize,
    pub(super) refusals: usize,
    pub(super) broken: Vec<String>,
    pub(super) mismatches: Vec<String>,

    /// When the first measured request was sent, and when the last ended, in seconds.
    pub(super) measured_s: (f64, f64),
    pub(super) timeline: Timeline,
    /// Each node's work during the measurement.
    pub(super) nodes: Vec<Usage>,
    /// What the peers did in each ten seconds of it.
    #[serde(default)]
    pub(super) peers: Vec<PeerSample>,
    pub(super) audit: Audit,
    /// How late the load generator's own timers fired, which bounds its timestamps' error.
    pub(super) generator_lag_ms: Percentiles,

    /// How many chats each class of peers was sent. If a class runs in several processes, a chat
    /// counts once for each process that saw it.
    pub(super) chats_read: BTreeMap<String, f64>,
    pub(super) failover: Option<Failover>,
    /// The rates that a search tried. The other figures are those of the best.
    pub(super) search: Vec<Attempt>,
}

impl Results {
    /// All the measured streams, and then each group of them that was measured apart.
    pub(super) fn groups(&self) -> impl Iterator<Item = (&'static str, &Latencies)> {
        let apart = [
            ("private", &self.private),
            ("constrained", &self.constrained),
            ("other", &self.others),
        ];
        let apart = apart.into_iter().filter_map(|(name, group)| Some((name, group.as_ref()?)));
        [("all", &self.all)].into_iter().chain(apart)
    }

    /// The longest wait between two tokens. In `failover` this covers every stream that ran through
    /// the fault, since the worst gap may belong to one that was not measured.
    pub(super) fn longest_gap_ms(&self) -> f64 {
        let gaps = self.failover.iter().flat_map(|it| [it.moved_gap_ms.max, it.unmoved_gap_ms.max]);
        gaps.fold(self.all.longest_gap_ms.max, f64::max)
    }

    /// The fleet's process that was most often late, if the cluster lists any.
    pub(super) fn latest_of_fleet(&self) -> Option<(&str, Lateness)> {
        let fleet = self.nodes.iter().filter_map(|node| Some((node.name.as_str(), node.lateness?)));
        fleet.max_by(|(_, a), (_, b)| a.too_late_share.total_cmp(&b.too_late_share))
    }

    /// The share of replies whose tokens came at least 4/3 times as fast as the same request's
    /// did in `base`.
    pub(super) fn share_a_third_faster_than(&self, base: &Self) -> Option<f64> {
        let requests = &base.tpot_by_request_ms;
        let faster = requests.iter().filter(|&(number, &base_ms)| {
            self.tpot_by_request_ms.get(number).is_some_and(|ms| base_ms / ms >= 4.0 / 3.0)
        });
        (!requests.is_empty()).then(|| faster.count() as f64 / requests.len() as f64)
    }

    /// The highest rate that passed, in requests a second.
    pub(super) fn goodput(&self) -> Option<f64> {
        let passed = self.search.iter().filter(|attempt| attempt.passed);
        (!self.search.is_empty()).then(|| passed.fold(0.0, |best, one| one.per_second.max(best)))
    }
}

/// One stream, as its client saw it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct StreamSummary {
    anchor: Option<u32>,
    prompt_tokens: usize,
    reply_tokens: usize,
    /// How many passes gave it tokens after the first, judged by the pauses between its tokens.
    passes: usize,
    tpot_ms: f64,
}

impl StreamSummary {
    /// `None` if the stream has no TPOT. No pass takes less than `pass_ms`.
    pub(super) fn of(exchange: &Exchange, pass_ms: f64) -> Option<Self> {
        let pauses = exchange.arrivals.windows(2).map(|pair| milliseconds(pair[1] - pair[0]));
        Some(Self {
            anchor: exchange.anchor,
            prompt_tokens: exchange.request.prompt_tokens,
            reply_tokens: exchange.tokens.len(),
            passes: pauses.filter(|&pause| pause > pass_ms / 2.0).count(),
            tpot_ms: milliseconds(exchange.tpot().filter(|_| exchange.is_finished())?),
        })
    }
}

/// One rate that the search for goodput tried.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Attempt {
    pub(super) per_second: f64,
    pub(super) passed: bool,
}

/// The latencies of some finished streams. In JSON they keep their names from the first release, so
/// that any two can be compared.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Latencies {
    pub(super) streams: usize,
    #[serde(rename = "per_token_ms")]
    pub(super) tpot_ms: Percentiles,
    #[serde(rename = "per_token_overall_ms")]
    pub(super) from_send_ms: Percentiles,
    #[serde(rename = "first_token_ms")]
    pub(super) ttft_ms: Percentiles,
    pub(super) longest_gap_ms: Percentiles,
    /// `tpot_ms` at each percentile from 0 to 100.
    #[serde(rename = "per_token_curve_ms")]
    pub(super) tpot_curve_ms: Vec<f64>,
}

impl Latencies {
    pub(super) fn of<'a>(exchanges: impl IntoIterator<Item = &'a Exchange>) -> Self {
        let finished: Vec<_> = exchanges.into_iter().filter(|each| each.is_finished()).collect();
        let sample = |time: fn(&Exchange) -> Option<Duration>| {
            Sample::of(finished.iter().filter_map(|each| time(each)))
        };
        let tpot = sample(Exchange::tpot);
        Self {
            streams: finished.len(),
            tpot_ms: tpot.percentiles(),
            from_send_ms: sample(Exchange::time_from_send).percentiles(),
            ttft_ms: sample(Exchange::ttft).percentiles(),
            longest_gap_ms: sample(|each| Some(each.longest_gap())).percentiles(),
            tpot_curve_ms: (0..=100).map(|percent| tpot.percentile(percent)).collect(),
        }
    }

    /// How many times faster than `base` these were, at p50 and p99.
    pub(super) fn speedup_over(&self, base: &Self) -> Speedup {
        let (these, those) = (&self.tpot_ms, &base.tpot_ms);
        let (from_send, those_from_send) = (&self.from_send_ms, &base.from_send_ms);
        Speedup {
            p50: ratio(those.p50, these.p50),
            p99: ratio(those.p99, these.p99),
            from_send_p50: ratio(those_from_send.p50, from_send.p50),
            from_send_p99: ratio(those_from_send.p99, from_send.p99),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Speedup {
    pub(super) p50: f64,
    pub(super) p99: f64,
    /// The same for (last token - request sent) / tokens, which a late first token cannot improve.
    pub(super) from_send_p50: f64,
    pub(super) from_send_p99: f64,
}

/// The numbers of the chats that are measured. Chats are chosen by number, and not by when they
/// finish, so that every arm measures the same requests.
pub(super) fn measured_chats(traffic: Traffic, streams: usize) -> std::ops::Range<u64> {
    let (warm_up, chats) = match traffic {
        // After two chats each, the clients no longer begin their chats together. Up to 12 clients
        // get four chats each, which gives the anchors time to find the good peers.
        Traffic::Closed { clients, turns } => {
            ((4 * clients).min(48).max(2 * clients), streams.div_ceil(turns))
        }
        Traffic::Open { per_second, turns } => {
            (((OPEN_WARM_UP_S * per_second) as usize).min(streams), streams.div_ceil(turns))
        }
    };
    warm_up as u64..(warm_up + chats) as u64
}
