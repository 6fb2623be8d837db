//! The anchors' reports, put together and put into words. The dashboard and `draftmesh status`
//! both only lay this out, so they cannot disagree.

use std::collections::BTreeMap;

use protocol::cluster::Awaited;
use protocol::report::{Listed, PeerState, PeerStats, Report, TimeUse};
use protocol::{Address, AnchorId, Privacy};
use serde::{Deserialize, Serialize};

/// The whole service, at one moment. Rates cover the last five seconds or so.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Overview {
    /// Whether anyone need act.
    pub health: Health,
    /// The same, in a sentence.
    pub summary: String,
    /// How fast replies come, if any are coming.
    pub pace: Option<Pace>,
    /// The ledger, as the best-informed anchor has it.
    pub ledger: Option<Ledger>,
    /// Every anchor, answering or not.
    pub anchors: Vec<Anchor>,
    /// How many peers stand where.
    pub census: BTreeMap<State, u32>,
    /// Some peers of each standing from each anchor, the quarantined first.
    pub peers: Vec<Peer>,
}

/// Whether anyone need act.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// Every anchor serves, unless it is drained.
    Healthy,
    /// Some do.
    Degraded,
    /// None does.
    Down,
}

/// How fast replies come.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pace {
    /// For all streams together.
    pub tokens_per_second: f64,
    /// For one stream, on average.
    pub ms_per_token: f64,
    /// An estimate of the same with no peers, and as many streams.
    pub ms_per_token_without_peers: f64,
    /// The one over the other.
    pub gain: f64,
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
    /// The share of the service's room that is taken. Near 1, requests are refused.
    pub room_taken: f64,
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
    /// What it is doing, if it answered.
    pub activity: Option<Activity>,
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
    /// Streams that wait for room there.
    pub waiting_streams: u32,
    /// The share of its cache that is reserved.
    pub cache_usage: f64,
    /// Its peers, of any standing.
    pub peers: u32,
    /// How fast its replies come, if any are coming.
    pub pace: Option<Pace>,
    /// Where its time goes.
    pub time: Time,
}

/// Shares of an anchor's time, which add up to one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Time {
    /// Making the tokens that need no peer.
    pub decoding: f64,
    /// Reading prompts.
    pub prompts: f64,
    /// Verifying guesses that were right.
    pub right_guesses: f64,
    /// Verifying guesses that were wrong.
    pub wrong_guesses: f64,
    /// Running its own draft model.
    pub own_drafts: f64,
    /// No pass was running.
    pub idle: f64,
}

/// A standing without its reason, as in the gauge `draftmesh_peers`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// Trusted, with a job.
    Drafting,
    /// Trusted, with none.
    Idle,
    /// New.
    Probing,
    /// Not trusted.
    Quarantined,
}

/// One peer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Peer {
    /// What it calls itself, less anything that could upset a terminal or reorder a line.
    pub name: String,
    /// The anchor that it has joined.
    pub anchor: AnchorId,
    /// Where it stands.
    pub state: State,
    /// Why.
    pub reason: String,
    /// The measurements behind that.
    #[serde(flatten)]
    pub appraisal: PeerStats,
}

impl Overview {
    pub(crate) fn new(mut reports: Vec<Report>) -> Self {
        reports.sort_by_key(|report| report.anchor);
        reports.dedup_by_key(|report| report.anchor);
        let best = reports.iter().max_by_key(|report| (report.serving, report.ledger.term));
        let members = best.iter().flat_map(|report| &report.ledger.anchors);
        let anchors: Vec<_> = members.map(|listed| anchor(listed, &reports)).collect();
        let (health, summary) =
            diagnose(&anchors, reports.iter().filter_map(|it| it.ledger.awaited.as_ref()).max());

        let states = [State::Drafting, State::Idle, State::Probing, State::Quarantined];
        let mut census = BTreeMap::from(states.map(|state| (state, 0)));
        for &(standing, count) in reports.iter().flat_map(|report| &report.work.standings) {
            *census.entry(explain(standing).0).or_default() += count;
        }
        let mut peers: Vec<_> = reports.iter().flat_map(peers).collect();
        peers.sort_by_cached_key(|peer| (peer.appraisal.standing, peer.name.clone()));
        let (pace, ledger) = (pace(&reports), best.map(ledger));
        Self { health, summary, pace, ledger, anchors, census, peers }
    }
}

fn diagnose(anchors: &[Anchor], awaited: Option<&Awaited>) -> (Health, String) {
    let count = |test: fn(&&Anchor) -> bool| anchors.iter().filter(test).count();
    let (all, voters) = (anchors.len(), count(|anchor| anchor.voter));
    let serving = count(|anchor| matches!(anchor.role, Role::Leader | Role::Follower));
    let drained = count(|anchor| anchor.role == Role::Drained);
    let voting = count(|anchor| {
        anchor.voter && !matches!(anchor.role, Role::NotServing | Role::Unreachable)
    });
    let quorum = voters / 2 + 1;
    let (health, summary) = match serving {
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
    let on_the_brink = health == Health::Degraded && (voting == quorum || serving == 1);
    let warning = if on_the_brink { " One more failure would stop the service." } else { "" };
    (health, summary + warning)
}

fn ledger(Report { ledger, .. }: &Report) -> Ledger {
    Ledger {
        leader: ledger.leader,
        term: ledger.term,
        running_streams: ledger.running_streams,
        kept_streams: ledger.kept_streams,
        room_taken: (ledger.reserved_tokens as f64 / ledger.capacity_tokens.max(1) as f64).min(1.0),
    }
}

fn anchor(&Listed { id, ref address, voter, draining }: &Listed, reports: &[Report]) -> Anchor {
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
        peers: work.standings.iter().map(|&(_, count)| count).sum(),
        pace: pace([report]),
        time: time(&work.spending, work.period),
    });
    Anchor { id, address: address.clone(), role, voter, activity }
}

/// An anchor that is cut off goes on making tokens, but no one gets them.
fn pace<'a>(reports: impl IntoIterator<Item = &'a Report>) -> Option<Pace> {
    let (mut all, mut tokens_per_second) = (TimeUse::default(), 0.0);
    for Report { serving, work, .. } in reports {
        if *serving && work.period > 0.0 {
            all += work.spending;
            tokens_per_second += work.spending.tokens / work.period;
        }
    }
    (all.tokens > 0.0 && all.waited > 0.0).then(|| Pace {
        tokens_per_second,
        ms_per_token: 1e3 * all.waited / all.tokens,
        ms_per_token_without_peers: 1e3 * all.waited_without_peers / all.tokens,
        gain: all.waited_without_peers / all.waited,
    })
}

fn time(spending: &TimeUse, period: f64) -> Time {
    let TimeUse { decoding, prompts, right_guesses, wrong_guesses, own_drafts, .. } = *spending;
    let busy = decoding + prompts + right_guesses + wrong_guesses + own_drafts;
    // A pass that began before the period is counted whole.
    let whole = period.max(busy).max(f64::MIN_POSITIVE);
    Time {
        decoding: decoding / whole,
        prompts: prompts / whole,
        right_guesses: right_guesses / whole,
        wrong_guesses: wrong_guesses / whole,
        own_drafts: own_drafts / whole,
        idle: 1.0 - busy / whole,
    }
}

fn peers(report: &Report) -> impl Iterator<Item = Peer> {
    report.work.peers.iter().map(|&(ref name, appraisal)| {
        let (state, reason) = explain(appraisal.standing);
        let token = if appraisal.clearance > Privacy::Open { " (trusted join token)" } else { "" };
        let reason = format!("{reason}{token}");
        Peer { name: tame(name), anchor: report.anchor, state, reason, appraisal }
    })
}

fn tame(name: &str) -> String {
    let is_plain = |c: char| c.is_ascii_graphic() || c.is_alphanumeric() || c == ' ';
    name.chars().map(|c| if is_plain(c) { c } else { '?' }).collect()
}

fn explain(standing: PeerState) -> (State, &'static str) {
    match standing {
        PeerState::Inaccurate => {
            (State::Quarantined, "Passed its probe, then guessed badly at real text")
        }
        PeerState::Unresponsive => {
            (State::Quarantined, "Stopped sending guesses that could be used")
        }
        PeerState::ProbeWrong => (State::Quarantined, "Failed its probe: too many wrong guesses"),
        PeerState::ProbeLate => (State::Quarantined, "Failed its probe: no usable guess in time"),
        PeerState::Probing => (State::Probing, "New: sees only a script until it passes"),
        PeerState::Shadow => (State::Drafting, "On trial: its guesses are scored, not yet used"),
        PeerState::Drafting => (State::Drafting, "Trusted: its guesses keep proving right"),
        PeerState::Ready => (State::Idle, "Trusted: passed its probe, and waits for a stream"),
        PeerState::TooSlow => (State::Idle, "Trusted, but too slow for passes this short"),
    }
}
