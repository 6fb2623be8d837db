//! Combines the anchors' reports into one overview of the cluster. The dashboard and `draftmesh
//! status` both only display this overview, so they cannot disagree.

use std::collections::BTreeMap;

use protocol::cluster::Awaited;
use protocol::report::{Listed, PeerState, PeerStats, Report, TimeUse, Witness};
use protocol::{Address, AnchorId, Privacy};
use serde::{Deserialize, Serialize};

pub use super::use_by_key::{Key, Traffic};

/// The whole service, at one moment. Rates cover the last five seconds or so.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Overview {
    /// Whether the cluster is healthy, degraded or down.
    pub health: Health,
    /// The cluster's health, in a sentence.
    pub summary: String,
    /// The model that is served.
    pub model: Option<String>,
    /// How fast replies come, if any are coming.
    pub speed: Option<Speed>,
    /// How fast replies came the last time that any were running.
    pub last_speed: Option<PastSpeed>,
    /// Requests in the last minute.
    pub traffic: Traffic,
    /// Every gateway that has reported in the last hour.
    pub gateways: Vec<Gateway>,
    /// The patrons, and every key and join token.
    pub keys: Vec<Key>,
    /// The ledger, as the most up-to-date anchor has it.
    pub ledger: Option<Ledger>,
    /// Every anchor, answering or not.
    pub anchors: Vec<Anchor>,
    /// Every witness, as the anchors hear it.
    pub witnesses: Vec<Witness>,
    /// How many peers are in each state.
    pub peer_counts: BTreeMap<State, u32>,
    /// Some peers of each status from each anchor, the quarantined first.
    pub peers: Vec<Peer>,
}

/// Whether the cluster needs an operator's attention.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// Every anchor serves, unless it is drained.
    Healthy,
    /// Some anchors serve, and some that should do not.
    Degraded,
    /// No anchor serves.
    Down,
}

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
    /// The share of the gain that comes from peers, if any draft token was accepted. The rest comes
    /// from the anchors' own drafts. Each accepted token counts alike, since each saves one pass.
    pub peers_share: Option<f64>,
}

/// How fast replies came at some time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PastSpeed {
    /// When, in seconds since 1970.
    pub at: u64,
    /// How fast.
    pub speed: Speed,
}

/// One gateway, as of its last report.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gateway {
    /// Its host and port.
    pub name: String,
    /// It has reported in the last few seconds.
    pub answering: bool,
    /// How long it had run.
    pub uptime_s: u64,
    /// Clients that are connected to it.
    pub connections: u32,
    /// Streams that they are reading.
    pub streams: u32,
}

/// The ledger.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    /// Who leads, if anyone does.
    pub leader: Option<AnchorId>,
    /// Grows with every election.
    pub term: u64,
    /// Streams running on any anchor.
    pub running_streams: u32,
    /// Ended streams that are kept for a resume.
    pub kept_streams: u32,
    /// The share of the KV cache that streams have reserved. Near 1, requests are refused.
    pub kv_reserved: f64,
}

/// One anchor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Anchor {
    /// Which.
    pub id: AnchorId,
    /// Where the other anchors reach it.
    pub address: Address,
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

    /// A sentence that says how slow it is, if it is much slower than the fastest.
    pub(super) fn describe_slowness(&self) -> Option<String> {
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

/// A peer's state, without the reason for it, as in the gauge `draftmesh_peers`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// It has a job.
    Drafting,
    /// It has passed its probe, and has no job.
    Idle,
    /// It is new, and has not passed its probe yet.
    Probing,
    /// It gets no job until it passes another probe.
    Quarantined,
}

/// One peer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Peer {
    /// The name that it gave, without characters that could control a console or reverse the
    /// direction of text.
    pub name: String,
    /// The anchor that it has joined.
    pub anchor: AnchorId,
    /// Its state.
    pub state: State,
    /// Why it is in that state, in words.
    pub reason: String,
    /// What its anchor has measured of it.
    #[serde(flatten)]
    pub stats: PeerStats,
}

impl Overview {
    pub(crate) fn new(mut reports: Vec<Report>) -> Self {
        reports.sort_by_key(|report| report.anchor);
        reports.dedup_by_key(|report| report.anchor);
        let best = reports.iter().max_by_key(|report| (report.serving, report.ledger.term));
        let members = best.iter().flat_map(|report| &report.ledger.anchors);
        let anchors: Vec<_> = members.map(|listed| anchor(listed, &reports)).collect();
        let witnesses = best.map_or(Vec::new(), |report| report.ledger.witnesses.clone());
        let (health, summary) = diagnose(
            &anchors,
            &witnesses,
            reports.iter().filter_map(|it| it.ledger.awaited.as_ref()).max(),
        );

        let peer_counts = peer_counts(&reports);
        let mut peers: Vec<_> = reports.iter().flat_map(peers).collect();
        peers.sort_by_cached_key(|peer| (peer.stats.status, peer.name.clone()));
        let (speed, ledger) = (speed(&reports), best.map(ledger));
        let (model, last_speed, traffic, gateways, keys) = Default::default();
        Self {
            health,
            summary,
            model,
            last_speed,
            traffic,
            gateways,
            keys,
            speed,
            ledger,
            anchors,
            witnesses,
            peer_counts,
            peers,
        }
    }
}

fn diagnose(
    anchors: &[Anchor],
    witnesses: &[Witness],
    awaited: Option<&Awaited>,
) -> (Health, String) {
    let count = |test: fn(&&Anchor) -> bool| anchors.iter().filter(test).count();
    let with_votes = || witnesses.iter().filter(|witness| witness.voter);
    let (all, voters) = (anchors.len(), count(|anchor| anchor.voter) + with_votes().count());
    let serving = count(|anchor| matches!(anchor.role, Role::Leader | Role::Follower));
    let drained = count(|anchor| anchor.role == Role::Drained);
    let voting = count(|anchor| {
        anchor.voter && !matches!(anchor.role, Role::NotServing | Role::Unreachable)
    }) + with_votes().filter(|witness| witness.answering).count();
    let quorum = voters / 2 + 1;
    let (mut health, mut summary) = match serving {
        0 if let Some(awaited) = awaited => {
            (Health::Down, format!("No anchor is serving: {awaited}."))
        }
        0 if all == 0 => (Health::Down, "No anchor of a cluster answers this gateway.".into()),
        0 => {
            (Health::Down, format!("No anchor is serving: the ledger needs {quorum} of {voters}."))
        }
        1 if all == 1 => (Health::Healthy, "The one anchor is serving, with no standby.".into()),
        _ if serving == all => (Health::Healthy, format!("All {all} anchors are serving.")),
        _ if serving + drained == all => {
            (Health::Healthy, format!("{serving} of {all} anchors are serving; {drained} drained."))
        }
        _ => (Health::Degraded, format!("{serving} of {all} anchors are serving.")),
    };
    for witness in witnesses.iter().filter(|witness| serving > 0 && !witness.answering) {
        health = Health::Degraded;
        summary += &format!(" The witness at {} does not answer.", witness.address);
    }
    let no_margin = health == Health::Degraded && (voting == quorum || serving == 1);
    let warning = if no_margin { " One more failure would stop the service." } else { "" };
    let slow = anchors.iter().filter_map(Anchor::describe_slowness);
    (health, slow.fold(summary + warning, |summary, sentence| format!("{summary} {sentence}")))
}

fn ledger(Report { ledger, .. }: &Report) -> Ledger {
    Ledger {
        leader: ledger.leader,
        term: ledger.term,
        running_streams: ledger.running_streams,
        kept_streams: ledger.kept_streams,
        kv_reserved: (ledger.reserved_tokens as f64 / ledger.capacity_tokens.max(1) as f64)
            .min(1.0),
    }
}

fn anchor(
    &Listed { id, ref address, voter, draining, slowness, .. }: &Listed,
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
    Anchor { id, address: address.clone(), role, voter, slowness, activity }
}

fn peer_counts<'a>(reports: impl IntoIterator<Item = &'a Report>) -> BTreeMap<State, u32> {
    let states = [State::Drafting, State::Idle, State::Probing, State::Quarantined];
    let mut counts = BTreeMap::from(states.map(|state| (state, 0)));
    for &(status, count) in reports.into_iter().flat_map(|report| &report.work.statuses) {
        *counts.entry(state_of(status)).or_default() += count;
    }
    counts
}

/// The speed of replies on the anchors that serve. Others are left out: an anchor that is cut off
/// goes on making tokens, but no client gets them.
fn speed<'a>(reports: impl IntoIterator<Item = &'a Report>) -> Option<Speed> {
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

fn peers(report: &Report) -> impl Iterator<Item = Peer> {
    report.work.peers.iter().map(|&(ref name, stats)| {
        let (state, reason) = (state_of(stats.status), stats.status.describe());
        let token = if stats.clearance > Privacy::Open { " (trusted join token)" } else { "" };
        let reason = format!("{reason}{token}");
        Peer { name: printable(name), anchor: report.anchor, state, reason, stats }
    })
}

pub(super) fn printable(name: &str) -> String {
    let is_plain = |c: char| c.is_ascii_graphic() || c.is_alphanumeric() || c == ' ';
    name.chars().map(|c| if is_plain(c) { c } else { '?' }).collect()
}

fn state_of(status: PeerState) -> State {
    use PeerState::{Inaccurate, ProbeLate, ProbeWrong, Unresponsive};
    match status {
        Inaccurate | Unresponsive | ProbeWrong | ProbeLate => State::Quarantined,
        PeerState::Probing => State::Probing,
        PeerState::Shadow | PeerState::Drafting => State::Drafting,
        PeerState::Ready | PeerState::TooSlow => State::Idle,
    }
}
