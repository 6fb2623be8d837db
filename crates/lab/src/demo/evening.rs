//! The evening's load: patrons who keep asking, and the desktops that are idle at that hour.
//!
//! The baseline's one anchor gets as many patrons as each of the mesh's, so the race stays fair.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use serde::{Serialize, Serializer};
use serde_json::json;
use tokio::task::JoinSet;

use crate::client::{Client, Exchange};
use crate::cluster::{Cluster, FLEET_600, Node, Role, Settings};
use crate::fleet::Fleet;
use crate::load::{Load, Traffic};
use crate::workload::{Dataset, Requests, Workload};

/// The benchmark's `peak` has this many patrons on three anchors.
const PEAK_PATRONS: usize = 400;
/// A machine with fewer cores than this gets half of the peak.
const CORES_FOR_PEAK: usize = 8;
/// The median time per token is of this many of the latest replies.
const RECENT_REPLIES: usize = 100;

/// The running load. The patrons hang up when this is dropped.
pub(super) struct Evening {
    /// The processes of the extra peers.
    pub(super) fleets: Vec<Node>,
    pub(super) tallies: Tallies,
    _patrons: JoinSet<()>,
}

/// What the patrons of each cluster have had.
#[derive(Clone, Default, Serialize)]
pub(super) struct Tallies {
    mesh: Tally,
    baseline: Tally,
}

#[derive(Clone, Default)]
struct Tally(Arc<Mutex<Replies>>);

#[derive(Default)]
struct Replies {
    finished: u64,
    failed: u64,
    recent_tpot_ms: VecDeque<f64>,
}

impl Evening {
    /// How many patrons it brings, and how many more peers. A real model does real arithmetic for
    /// every token, so it gets only one patron for each anchor.
    pub(super) fn size(settings: &Settings) -> (usize, usize) {
        if settings.model.is_some() {
            return (settings.all_anchors(), 0);
        }
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let divisor = if cores >= CORES_FOR_PEAK { 1 } else { 2 };
        let size = |fleet: &str| Fleet::parse(fleet).map_or(0, |fleet| fleet.size());
        let peak = size(FLEET_600) / divisor;
        let needs_peers = settings.fleet.as_deref().is_some_and(|fleet| size(fleet) < peak);
        (PEAK_PATRONS * settings.all_anchors() / 3 / divisor, if needs_peers { peak } else { 0 })
    }

    pub(super) fn start(mesh: &Cluster, baseline: &Cluster, settings: &Settings) -> Result<Self> {
        let (clients, peers) = Self::size(settings);
        let fleets = start_fleets(mesh, peers)?;
        let dataset = settings.model.is_some().then_some(Dataset::Tiny);
        let weights = cli::models::weights(settings.corpus.as_deref())?;
        let workload = Workload::new(weights, rand::random());
        let workload = workload.with(Requests { dataset, ..Requests::default() });

        let (tallies, mut patrons) = (Tallies::default(), JoinSet::new());
        for (cluster, clients, tally) in [
            (mesh, clients, tallies.mesh.clone()),
            (baseline, clients / settings.all_anchors(), tallies.baseline.clone()),
        ] {
            let manifest = cluster.manifest();
            let client = Client::new(&manifest.urls, &manifest.api_keys).asking_for("default");
            let mut load =
                Load::start(client, workload.clone(), Traffic::Closed { clients, turns: 1 });
            patrons.spawn(async move {
                loop {
                    tally.count(&load.next().await);
                }
            });
        }
        Ok(Self { fleets, tallies, _patrons: patrons })
    }
}

/// Starts one or both halves of the peak's fleet, as `peers` asks, beside the cluster's own.
fn start_fleets(mesh: &Cluster, peers: usize) -> Result<Vec<Node>> {
    let own = mesh.manifest().nodes.into_iter().find(|node| node.role == Role::Fleet);
    let Some(own) = own else { return Ok(Vec::new()) };
    let file = mesh.manifest_path().with_file_name("evening-fleet.json");
    std::fs::write(&file, FLEET_600)?;
    let start = |half| {
        let name = format!("evening-fleet-{half}");
        let log = own.log.with_file_name(format!("{name}.log"));
        let mut node = Node { name, log, ..own.clone() };
        for (flag, value) in [
            ("--fleet", file.display().to_string()),
            ("--shard", format!("{half}/2")),
            ("--seed", rand::random::<u64>().to_string()),
            ("--metrics-listen", "127.0.0.1:0".into()),
        ] {
            *node.flag_mut(flag).expect("every fleet is given this flag") = value;
        }
        mesh.spawn(&node).map(|()| node)
    };
    (0..2 * peers / Fleet::parse(FLEET_600)?.size()).map(start).collect()
}

impl Tally {
    fn count(&self, exchange: &Exchange) {
        let mut replies = self.0.lock().expect("no holder panics");
        replies.finished += u64::from(exchange.is_finished());
        replies.failed += u64::from(!exchange.is_finished());
        replies.recent_tpot_ms.extend(exchange.tpot().map(|tpot| 1e3 * tpot.as_secs_f64()));
        if replies.recent_tpot_ms.len() > RECENT_REPLIES {
            replies.recent_tpot_ms.pop_front();
        }
    }
}

impl Serialize for Tally {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Replies { finished, failed, recent_tpot_ms } =
            &*self.0.lock().expect("no holder panics");
        let mut times: Vec<f64> = recent_tpot_ms.iter().copied().collect();
        times.sort_by(f64::total_cmp);
        let median = times.get(times.len() / 2);
        json!({"finished": finished, "failed": failed, "tpot_ms": median}).serialize(serializer)
    }
}
