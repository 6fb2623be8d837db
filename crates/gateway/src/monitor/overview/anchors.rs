//! What each anchor is doing, and how fast.

use std::collections::BTreeMap;

use protocol::report::{Listed, Report, TimeUse};
use protocol::{Address, AnchorId, Site};
use serde::{Deserialize, Serialize};

use super::peers::{State, peer_counts};

/// How fast replies come.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Speed {
    /// For all streams together.
    pub tokens_per_second: f64,
    /// The mean time per output token.
    pub tpot_ms: f64,
    /// An estimate of the mean time per output token for the same streams with no drafts at all.
    pub tpot_ms_without_peers: f64,
    /// `tpot_ms_without_peers` divided by `tpot_ms`.
    pub speedup: f64,
    /// The peers' share of the accepted draft tokens, if any was accepted. The rest are the anchors' own.
    /// This is not what peers gain, since anchors with no peers would draft more.
    pub peers_share: Option<f64>,
}

/// One anchor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Anchor {
    /// Which.
    pub id: AnchorId,
    /// Where the other anchors reach it.
    pub address: Address,
    /// Its site, which is empty if it was given none.
    #[serde(default)]
    pub site: Site,
    /// Its place in the ledger.
    pub role: Role,
    /// Whether it counts towards a quorum.
    pub voter: bool,
    /// How many times as long as the fastest anchor's its passes take, if it may be given streams.
    pub slowness: Option<f64>,
    /// What it is doing, if it answered.
    pub activity: Option<Activity>,
}

impl Anchor {
    /// From this slowness on, an anchor is pointed out to the operator. `deploy/alerts.yml` agrees.
    const SLOW: f64 = 1.5;

    /// Whether it takes requests.
    pub fn is_serving(&self) -> bool {
        matches!(self.role, Role::Leader | Role::Follower)
    }

    /// A sentence that says how slow it is, if it is much slower than the fastest.
    pub(crate) fn describe_slowness(&self) -> Option<String> {
        let (id, slowness) = (self.id, self.slowness.filter(|&it| it >= Self::SLOW)?);
        Some(format!("{id} is {slowness:.1} times as slow as the fastest, and gets less work."))
    }
}

/// An anchor's place in the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It serves, and leads.
    Leader,
    /// It serves.
    Follower,
    /// The operator has taken it out of service. It keeps the ledger, and any vote.
    Drained,
    /// It answers, but has no quorum, is catching up, or is leaving.
    NotServing,
    /// This gateway got no answer from it.
    Unreachable,
}

/// What an anchor is doing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Activity {
    /// How often it has been drained since it joined.
    #[serde(skip)]
    pub drains: u32,
    /// The ledger's term, as it has it.
    pub term: u64,
    /// Streams in its cache.
    pub running_streams: u32,
    /// Streams that wait for room in its KV cache.
    pub waiting_streams: u32,
    /// The share of its cache that is reserved.
    pub cache_usage: f64,
    /// Its peers, of any status.
    pub peers: u32,
    /// How many of its peers are in each state.
    pub peer_counts: BTreeMap<State, u32>,
    /// How fast its replies come, if any are coming.
    pub speed: Option<Speed>,
    /// Where its time goes.
    pub time: Time,
    /// The SIMD instructions that its model runs with, if that is a real one.
    pub instructions: Option<String>,
}

/// Shares of an anchor's time, which add up to one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Time {
    /// Decoding one token for each stream.
    pub decode: f64,
    /// Prefilling prompts.
    pub prefill: f64,
    /// Verifying draft tokens that were accepted.
    pub accepted_drafts: f64,
    /// Verifying draft tokens that were rejected.
    pub rejected_drafts: f64,
    /// Running its own draft model.
    pub self_drafting: f64,
    /// No pass was running.
    pub idle: f64,
}

pub(super) fn anchor(
    &Listed { id, ref address, voter, draining, slowness, ref site }: &Listed,
    reports: &[Report],
) -> Anchor {
    let report = reports.iter().find(|report| report.anchor == id);
    let role = match report {
        None => Role::Unreachable,
        Some(report) if draining && report.ledger.leader.is_some() => Role::Drained,
        Some(report) if !report.serving => Role::NotServing,
        Some(report) if report.ledger.leader == Some(id) => Role::Leader,
        Some(_) => Role::Follower,
    };
    let activity = report.map(|report @ Report { ledger, work, .. }| Activity {
        drains: ledger.drains,
        term: ledger.term,
        running_streams: work.running_streams,
        waiting_streams: work.waiting_streams,
        cache_usage: work.cache_usage,
        peers: work.statuses.iter().map(|&(_, count)| count).sum(),
        peer_counts: peer_counts([report]),
        speed: speed([report]),
        time: time(&work.time_use, work.period),
        instructions: report.instructions.clone(),
    });
    Anchor { id, address: address.clone(), site: site.clone(), role, voter, slowness, activity }
}

/// The speed of replies on the anchors that serve. Others are left out: an anchor that is cut off
/// goes on making tokens, but no client gets them.
pub(super) fn speed<'a>(reports: impl IntoIterator<Item = &'a Report>) -> Option<Speed> {
    let (mut all, mut tokens_per_second) = (TimeUse::default(), 0.0);
    for Report { serving, work, .. } in reports {
        if *serving && work.period > 0.0 {
            all += work.time_use;
            tokens_per_second += work.time_use.tokens / work.period;
        }
    }
    let drafted = all.tokens_drafted_by_peers + all.tokens_drafted_by_anchor;
    (all.tokens > 0.0 && all.waited > 0.0).then(|| Speed {
        tokens_per_second,
        tpot_ms: 1e3 * all.waited / all.tokens,
        tpot_ms_without_peers: 1e3 * all.waited_without_drafts / all.tokens,
        speedup: all.waited_without_drafts / all.waited,
        peers_share: (drafted > 0.0).then(|| all.tokens_drafted_by_peers / drafted),
    })
}

fn time(time_use: &TimeUse, period: f64) -> Time {
    let TimeUse { decoding, prompts, accepted_drafts, rejected_drafts, own_drafts, .. } = *time_use;
    let busy = decoding + prompts + accepted_drafts + rejected_drafts + own_drafts;
    // A pass that began before the period is counted whole, so the busy time can exceed the period.
    let whole = period.max(busy).max(f64::MIN_POSITIVE);
    Time {
        decode: decoding / whole,
        prefill: prompts / whole,
        accepted_drafts: accepted_drafts / whole,
        rejected_drafts: rejected_drafts / whole,
        self_drafting: own_drafts / whole,
        idle: 1.0 - busy / whole,
    }
}
