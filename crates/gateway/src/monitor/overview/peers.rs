//! The peers, as their anchors report them.

use std::collections::BTreeMap;

use protocol::report::{PeerState, PeerStats, Report};
use protocol::{AnchorId, CellId, Privacy};
use serde::{Deserialize, Serialize};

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
    /// Its cell, in a service of several.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cell: Option<CellId>,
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

pub(super) fn peer_counts<'a>(
    reports: impl IntoIterator<Item = &'a Report>,
) -> BTreeMap<State, u32> {
    let states = [State::Drafting, State::Idle, State::Probing, State::Quarantined];
    let mut counts = BTreeMap::from(states.map(|state| (state, 0)));
    for &(status, count) in reports.into_iter().flat_map(|report| &report.work.statuses) {
        *counts.entry(state_of(status)).or_default() += count;
    }
    counts
}

pub(super) fn peers(cell: Option<CellId>, report: &Report) -> impl Iterator<Item = Peer> {
    report.work.peers.iter().map(move |&(ref name, stats)| {
        let (state, reason) = explain_peer(stats);
        Peer { name: printable(name), cell, anchor: report.anchor, state, reason, stats }
    })
}

/// A peer's state, and the reason for it in words.
pub(crate) fn explain_peer(stats: PeerStats) -> (State, String) {
    let token = if stats.clearance > Privacy::Open { " (trusted join token)" } else { "" };
    (state_of(stats.status), format!("{}{token}", stats.status.describe()))
}

pub(crate) fn printable(name: &str) -> String {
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
