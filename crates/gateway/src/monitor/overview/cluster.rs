//! One cluster: its health, its ledger and its members.

use std::collections::BTreeMap;

use protocol::AnchorId;
use protocol::cells::Part;
use protocol::cluster::Awaited;
use protocol::report::{Report, Witness};
use serde::{Deserialize, Serialize};

use super::anchors::{Anchor, Role, Speed, anchor, speed};
use super::peers::{State, peer_counts};
use super::peers_gain;

/// A cluster on its own, a cell or a directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cluster {
    /// Whether the cluster is healthy, degraded or down.
    pub health: Health,
    /// The cluster's health, in a sentence.
    pub summary: String,
    /// How fast replies come, if any are coming.
    pub speed: Option<Speed>,
    /// How much faster terminals have made replies, or why they have not, in a sentence.
    #[serde(default)]
    pub terminals_gain: Option<String>,
    /// The ledger, as the most up-to-date anchor has it.
    pub ledger: Option<Ledger>,
    /// Every anchor, answering or not.
    pub anchors: Vec<Anchor>,
    /// Every witness, as the anchors hear it.
    pub witnesses: Vec<Witness>,
    /// How many peers are in each state.
    pub peer_counts: BTreeMap<State, u32>,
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

impl Cluster {
    /// The cluster whose members have sent these `reports`, one each. It may be a `part` of a service.
    pub(super) fn new(reports: &[Report], part: Option<Part>) -> Self {
        let best = most_current(reports);
        let members = best.iter().flat_map(|report| &report.ledger.anchors);
        let anchors: Vec<_> = members.map(|listed| anchor(listed, reports)).collect();
        let witnesses = best.map_or(Vec::new(), |report| report.ledger.witnesses.clone());
        let awaited = reports.iter().filter_map(|it| it.ledger.awaited.as_ref()).max();
        let (health, summary) = diagnose(&anchors, &witnesses, awaited, part);
        let ledger = best.map(|it| Ledger {
            leader: it.ledger.leader,
            term: it.ledger.term,
            ..Ledger::total(&[it])
        });
        let (speed, peer_counts) = (speed(reports), peer_counts(reports));
        let terminals_gain = peers_gain::sentence(reports);
        Self { health, summary, speed, terminals_gain, ledger, anchors, witnesses, peer_counts }
    }

    /// Adds a sentence about something that needs the operator's attention.
    pub(in crate::monitor) fn warn(&mut self, warning: &str) {
        if self.health == Health::Healthy {
            self.health = Health::Degraded;
        }
        self.summary += &format!(" {warning}");
    }
}

impl Ledger {
    /// The streams of several ledgers together, given one report of each.
    pub(super) fn total(reports: &[&Report]) -> Self {
        let ledgers = || reports.iter().map(|report| &report.ledger);
        let reserved: u64 = ledgers().map(|it| it.reserved_tokens).sum();
        let capacity: u64 = ledgers().map(|it| it.capacity_tokens).sum();
        Self {
            leader: None,
            term: 0,
            running_streams: ledgers().map(|it| it.running_streams).sum(),
            kept_streams: ledgers().map(|it| it.kept_streams).sum(),
            kv_reserved: (reserved as f64 / capacity.max(1) as f64).min(1.0),
        }
    }
}

/// The report of the member whose copy of the ledger is the most up to date.
pub(super) fn most_current(reports: &[Report]) -> Option<&Report> {
    reports.iter().max_by_key(|report| (report.serving, report.ledger.term))
}

fn diagnose(
    anchors: &[Anchor],
    witnesses: &[Witness],
    awaited: Option<&Awaited>,
    part: Option<Part>,
) -> (Health, String) {
    let anchor = if part == Some(Part::Directory) { "node" } else { "anchor" };
    let count = |test: fn(&&Anchor) -> bool| anchors.iter().filter(test).count();
    let with_votes = || witnesses.iter().filter(|witness| witness.voter);
    let (all, voters) = (anchors.len(), count(|anchor| anchor.voter) + with_votes().count());
    let serving = count(|anchor| anchor.is_serving());
    let drained = count(|anchor| anchor.role == Role::Drained);
    let voting = count(|anchor| {
        anchor.voter && !matches!(anchor.role, Role::NotServing | Role::Unreachable)
    }) + with_votes().filter(|witness| witness.answering).count();
    let quorum = voters / 2 + 1;
    let (mut health, mut summary) = match serving {
        0 if let Some(awaited) = awaited => {
            (Health::Down, format!("No {anchor} is serving: {awaited}."))
        }
        0 if all == 0 && part.is_some() => {
            (Health::Down, format!("No {anchor} answers this gateway."))
        }
        0 if all == 0 => (Health::Down, "No anchor of a cluster answers this gateway.".into()),
        0 if drained > 0 && voting >= quorum => (
            Health::Down,
            format!(
                "No {anchor} is serving: all that answer are drained. Run `draftmesh anchors resume`."
            ),
        ),
        0 => (
            Health::Down,
            format!("No {anchor} is serving: the ledger needs {quorum} of {voters}."),
        ),
        1 if all == 1 => {
            (Health::Healthy, format!("The one {anchor} is serving, with no standby."))
        }
        2 if all == 2 => (Health::Healthy, format!("Both {anchor}s are serving.")),
        _ if serving == all => (Health::Healthy, format!("All {all} {anchor}s are serving.")),
        _ if serving + drained == all => (
            Health::Healthy,
            format!("{serving} of {all} {anchor}s are serving; {drained} drained."),
        ),
        _ => (Health::Degraded, format!("{serving} of {all} {anchor}s are serving.")),
    };
    for witness in witnesses.iter().filter(|witness| serving > 0 && !witness.answering) {
        health = Health::Degraded;
        summary += &format!(" The witness at {} does not answer.", witness.address);
    }
    let no_margin = health == Health::Degraded && (voting == quorum || serving == 1);
    if no_margin {
        let whole = if part.is_some() { "it" } else { "the service" };
        summary += &format!(" One more failure would stop {whole}.");
    }
    let slow = anchors.iter().filter_map(Anchor::describe_slowness);
    (health, slow.fold(summary, |summary, sentence| format!("{summary} {sentence}")))
}
