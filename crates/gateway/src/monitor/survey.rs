//! Gathers the reports of every anchor that this gateway serves from, and hands its own to some of them.
//!
//! Every gateway asks every anchor, so in a large service each report must be small. There a report lists
//! peers only while someone looks at them, and only two anchors pass on each gateway's report.

use std::sync::Arc;

use futures::future::join_all;
use protocol::CellId;
use protocol::cells::Layout;
use protocol::integrity::checksum;
use protocol::report::{GatewayReport, Report};
use serde::Deserialize;

use super::overview::Overview;
use crate::service::Service;

/// How many cells pass on a gateway's report. With two, it is still heard of when one cell is cut off.
const RELAYING_CELLS: usize = 2;

/// The reports of the nodes that have answered.
#[derive(Default)]
pub(crate) struct Survey {
    /// `None` for a cluster on its own.
    layout: Option<Arc<Layout>>,
    /// The anchors' reports, by cell. A cluster on its own has no number.
    clusters: Vec<(Option<CellId>, Vec<Report>)>,
    directory: Vec<Report>,
}

/// Which peers a survey is to list. All of them are counted.
#[derive(Default, Deserialize)]
pub(crate) struct Search {
    /// Only those whose names contain this.
    #[serde(default)]
    pub peer: String,
    /// Only those of this cell. A service lists none unless it is given a cell or a name.
    pub cell: Option<CellId>,
}

impl Survey {
    pub(crate) async fn take(service: &Service, search: &Search) -> Self {
        let Some(cells) = service.cells() else {
            return Self::of_cluster(service.home().survey(Some(&search.peer)).await);
        };
        let surveys = cells.iter().map(|cell| async move {
            let is_listed = search.cell.map_or(!search.peer.is_empty(), |chosen| chosen == cell.id);
            (Some(cell.id), cell.upstream.survey(is_listed.then_some(&search.peer)).await)
        });
        let (clusters, directory) = tokio::join!(join_all(surveys), cells.directory.survey(None));
        Self { layout: Some(cells.layout.clone()), clusters, directory }.without_repeats()
    }

    pub(crate) fn of_cluster(reports: Vec<Report>) -> Self {
        Self { clusters: vec![(None, reports)], ..Self::default() }.without_repeats()
    }

    /// An anchor that is known by two addresses answers twice.
    fn without_repeats(mut self) -> Self {
        let of_cells = self.clusters.iter_mut().map(|(_, reports)| reports);
        for reports in of_cells.chain([&mut self.directory]) {
            reports.sort_by_key(|report| report.anchor);
            reports.dedup_by_key(|report| report.anchor);
        }
        self
    }

    /// Every anchor's report, with its cell.
    pub(crate) fn by_cell(&self) -> impl Iterator<Item = (Option<CellId>, &Report)> {
        self.clusters.iter().flat_map(|(cell, reports)| reports.iter().map(|it| (*cell, it)))
    }

    pub(crate) fn reports(&self) -> impl Iterator<Item = &Report> {
        self.by_cell().map(|(_, report)| report)
    }

    /// Whether the gateway's keys are up to date. A node that serves sends its keys before its report.
    pub(crate) fn has_brought_keys(&self) -> bool {
        self.reports().chain(&self.directory).any(|report| report.serving)
    }

    pub(crate) fn overview(&self) -> Overview {
        let mut overview = match &self.layout {
            Some(layout) => Overview::of_service(layout, &self.clusters, &self.directory),
            None => Overview::of_cluster(self.clusters.first().map_or(&[], |(_, reports)| reports)),
        };
        overview.list_peers(self.by_cell());
        overview
    }
}

/// Has anchors pass this gateway's report on to the other gateways. Its name decides which do, so that many
/// gateways are spread over many anchors.
pub(crate) fn publish(service: &Service, report: &GatewayReport) {
    let Some(cells) = service.cells() else { return service.home().publish(report, None) };
    let pick = |cell: CellId| checksum(&(&report.name, cell));
    let mut reachable = Vec::from_iter(cells.iter().filter(|it| it.upstream.anchors_serving() > 0));
    reachable.sort_by_key(|cell| pick(cell.id));
    for cell in reachable.into_iter().take(RELAYING_CELLS) {
        cell.upstream.publish(report, Some(pick(cell.id) as usize));
    }
}
