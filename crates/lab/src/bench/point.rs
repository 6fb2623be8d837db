//! One point of a scenario: a load, a fleet and a cost, under which the arms are compared.

use std::fmt;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use cost::Cost;
use protocol::Privacy;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::failover::Fault;
use super::formula::ANCHORS;
use super::scenario::Scenario;
use crate::cluster::{Pacing, Topology};
use crate::load::Traffic;
use crate::workload::Requests;

/// Everything that the arms of one comparison share.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Point {
    pub(super) scenario: Scenario,
    pub(super) name: String,
    /// In a sweep, the name of the quantity that varies, and its value at this point.
    pub(super) swept: Option<(String, f64)>,
    pub(super) seed: u64,
    /// In all the cells together.
    pub(super) anchors: usize,
    #[serde(default)]
    pub(super) topology: Topology,
    #[serde(default)]
    pub(super) idempotency_keys: bool,
    pub(super) gateways: usize,
    pub(super) traffic: Traffic,
    /// Whether this is a search for goodput. The rate of `traffic` is then only the first to try.
    pub(super) searches_rate: bool,
    /// How many streams are measured.
    pub(super) streams: usize,
    #[serde(flatten)]
    pub(super) requests: Requests,
    /// The recorded trace that gives the lengths and arrival times, if any.
    pub(super) replay: Option<PathBuf>,
    pub(super) cost_name: String,
    pub(super) cost: Cost,
    pub(super) pacing: Pacing,
    pub(super) link_gbit: f64,
    pub(super) fault: Fault,
    /// In `slow-anchor`, what the anchor's cost is multiplied by. `None` if it is drained instead.
    pub(super) slowdown: Option<f64>,
    pub(super) policy: serde_json::Map<String, Value>,
    /// The contents of the fleet file.
    pub(super) fleet: Value,
}

impl Point {
    pub(super) fn peers(&self) -> u64 {
        let classes = self.fleet["peers"].as_array().into_iter().flatten();
        classes.filter_map(|class| class["count"].as_u64()).sum()
    }

    /// When an anchor is down, if one ever is, counted from the start of the measurement.
    pub(super) fn downtime(&self) -> Option<Range<Duration>> {
        match (self.scenario, self.traffic) {
            (Scenario::Failover, _) => Some(Duration::from_secs(10)..Duration::from_secs(30)),
            (Scenario::Rush, Traffic::Open { per_second, .. }) => {
                // This is the middle third of the time in which the measured chats begin.
                let third = Duration::from_secs_f64(self.streams as f64 / per_second / 3.0);
                Some(third..2 * third)
            }
            _ => None,
        }
    }

    /// The number of clients for each three anchors, if the cost formula can predict this load.
    /// It cannot predict open-loop arrivals, chats of several turns, a failover or a slow anchor.
    pub(super) fn steady_clients(&self) -> Option<usize> {
        match self.traffic {
            Traffic::Closed { clients, turns: 1 }
                if !matches!(self.scenario, Scenario::Failover | Scenario::SlowAnchor) =>
            {
                Some(clients * ANCHORS / self.anchors)
            }
            _ => None,
        }
    }
}

impl fmt::Display for Point {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self.traffic {
            Traffic::Closed { clients, turns: 1 } => write!(out, "{clients} clients")?,
            Traffic::Closed { clients, turns } => write!(out, "{clients} chats of {turns} turns")?,
            Traffic::Open { .. } if self.searches_rate => write!(out, "bursty arrivals")?,
            Traffic::Open { per_second, turns: 1 } => {
                write!(out, "{per_second} bursty arrivals a second")?
            }
            Traffic::Open { per_second, turns } => {
                write!(out, "{per_second} requests a second, in bursty chats of {turns} turns")?
            }
        }
        let Requests { dataset, max_reply_tokens, think_s, privacy, attack, .. } = self.requests;
        write!(out, ", the {:?} dataset", dataset.unwrap_or_default())?;
        if let Some(path) = &self.replay {
            write!(out, ", replaying {}", path.display())?;
        }
        max_reply_tokens
            .iter()
            .try_for_each(|most| write!(out, ", replies cut to {most} tokens"))?;
        attack.iter().try_for_each(|attack| write!(out, ", under the {attack:?} attack"))?;
        if privacy > Privacy::Open {
            write!(out, ", all {privacy}")?;
        }
        if think_s > 0 {
            write!(out, ", {think_s} s of think time")?;
        }
        let Self { cost_name, seed, .. } = self;
        write!(out, ", {} peers, {} anchors at the {cost_name} cost", self.peers(), self.anchors)?;
        write!(out, "{}", self.topology)?;
        if self.idempotency_keys {
            write!(out, ", with idempotency keys")?;
        }
        if self.pacing == Pacing::Sleep {
            write!(out, ", sleeping through their passes")?;
        }
        if !self.policy.is_empty() {
            write!(out, ", policy {}", Value::Object(self.policy.clone()))?;
        }
        write!(out, ", seed {seed}")
    }
}
