//! Combines the anchors' reports into one overview of the cluster. The dashboard and `draftmesh
//! status` both only display this overview, so they cannot disagree.

mod anchors;
mod cells;
mod cluster;
mod peers;
mod peers_gain;

use protocol::CellId;
use protocol::cells::Layout;
use protocol::report::Report;
use serde::{Deserialize, Serialize};

pub use self::anchors::{Activity, Anchor, Role, Speed, Time};
pub use self::cells::{Cell, Service, Site};
pub use self::cluster::{Cluster, Health, Ledger};
pub use self::peers::{Peer, State};
pub(super) use self::peers::{explain_peer, printable};
pub use super::use_by_key::{Key, Traffic};

/// The whole service, at one moment. Rates cover the last five seconds or so.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Overview {
    /// The cluster. With several cells, their sum, which lists no anchors and has no leader or term.
    #[serde(flatten)]
    pub cluster: Cluster,
    /// Each cell, the directory and each site. It is absent for a cluster on its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub service: Option<Service>,
    /// The model that is served.
    pub model: Option<String>,
    /// How fast replies came the last time that any were running.
    pub last_speed: Option<PastSpeed>,
    /// Requests in the last minute.
    pub traffic: Traffic,
    /// Every gateway that has reported in the last hour.
    pub gateways: Vec<Gateway>,
    /// The patrons, and every key and join token.
    pub keys: Vec<Key>,
    /// When this gateway began to count their use, in seconds since 1970, if that was less than a day ago.
    #[serde(default)]
    pub keys_counted_since: Option<u64>,
    /// Some peers of each status from each anchor, the quarantined first.
    pub peers: Vec<Peer>,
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

impl Overview {
    pub(super) fn of_cluster(reports: &[Report]) -> Self {
        Self::new(Cluster::new(reports, None), None)
    }

    pub(super) fn of_service(
        layout: &Layout,
        cells: &[(Option<CellId>, Vec<Report>)],
        directory: &[Report],
    ) -> Self {
        let service = Service::new(layout, cells, directory);
        Self::new(service.total(cells), Some(service))
    }

    fn new(cluster: Cluster, service: Option<Service>) -> Self {
        let (model, last_speed, traffic, gateways, keys, keys_counted_since, peers) =
            Default::default();
        Self {
            cluster,
            service,
            model,
            last_speed,
            traffic,
            gateways,
            keys,
            keys_counted_since,
            peers,
        }
    }

    pub(super) fn list_peers<'a>(
        &mut self,
        reports: impl Iterator<Item = (Option<CellId>, &'a Report)>,
    ) {
        self.peers = reports.flat_map(|(cell, report)| peers::peers(cell, report)).collect();
        self.peers.sort_by_cached_key(|peer| (peer.stats.status, peer.name.clone()));
    }
}
