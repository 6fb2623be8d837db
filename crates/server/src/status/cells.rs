//! The tables of a service's cells and sites, for a terminal.

use std::collections::BTreeSet;

use gateway::overview::{Cell, Cluster, Health, Service, Site};
use protocol::cells::Stage;

use super::table::{Row, percent, speed_columns, table};

pub(super) fn tables(service: &Service) -> [String; 3] {
    let cell_columns = "cell|state|model|sites|>serving|>streams|>peers|>cache|>TPOT ms|>speed-up";
    let directory = part_row("directory".into(), Stage::Serving, String::new(), &service.directory);
    let site_columns = "site|>serving|>streams|>peers|its loss would stop";
    [
        table(cell_columns, service.cells.iter().map(cell_row).chain([directory])),
        table(site_columns, service.sites.iter().map(site_row)),
        "--cell N shows a cell's anchors and peers, and --peer NAME finds a peer in any cell."
            .into(),
    ]
}

fn cell_row(Cell { id, stage, model, is_default, cluster, .. }: &Cell) -> Row {
    let model = format!("{model}{}", if *is_default { " (default)" } else { "" });
    let mut row = part_row(id.to_string(), *stage, model, cluster);
    if let Some(ledger) = &cluster.ledger {
        let peers: u32 = cluster.peer_counts.values().sum();
        row.extend([
            ledger.running_streams.to_string(),
            peers.to_string(),
            percent(ledger.kv_reserved),
        ]);
        row.extend(speed_columns(cluster.speed));
    }
    row
}

fn part_row(name: String, stage: Stage, model: String, cluster: &Cluster) -> Row {
    let state = match (cluster.health, stage) {
        (Health::Down, _) => "DOWN",
        (_, Stage::Joining) => "joining",
        (_, Stage::Draining) => "draining",
        (_, Stage::Leaving) => "leaving",
        (Health::Degraded, Stage::Serving) => "DEGRADED",
        (Health::Healthy, Stage::Serving) => "serving",
    };
    let sites = cluster.anchors.iter().map(|anchor| &anchor.site).filter(|site| site.is_named());
    let sites = Vec::from_iter(BTreeSet::from_iter(sites.map(|site| site.as_str())));
    let serving = cluster.anchors.iter().filter(|anchor| anchor.is_serving()).count();
    let serving = match cluster.anchors.len() {
        0 => "-".into(),
        all => format!("{serving} of {all}"),
    };
    vec![name, state.into(), model, sites.join(","), serving]
}

fn site_row(Site { name, anchors, serving, streams, peers, vital_to }: &Site) -> Row {
    let stopped = if vital_to.is_empty() { "nothing".into() } else { vital_to.join(", ") };
    vec![
        name.to_string(),
        format!("{serving} of {anchors}"),
        streams.to_string(),
        peers.to_string(),
        stopped,
    ]
}
