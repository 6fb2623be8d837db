//! A service of several cells: each cell, the directory and each site, and the sum of them all.

use std::collections::BTreeMap;

use protocol::cells::{Layout, Part, Stage};
use protocol::report::Report;
use protocol::{Address, CellId, vital_sites};
use serde::{Deserialize, Serialize};

use super::anchors::speed;
use super::cluster::{Cluster, Health, Ledger, most_current};
use super::peers::peer_counts;

/// The most parts whose troubles the summary spells out.
const MOST_TROUBLES: usize = 3;

/// The parts of a service of several cells.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Service {
    /// Every cell, by number.
    pub cells: Vec<Cell>,
    /// The directory, whose nodes are listed as anchors.
    pub directory: Cluster,
    /// Every site that has a name.
    pub sites: Vec<Site>,
}

/// One cell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cell {
    /// Which.
    pub id: CellId,
    /// Whether it is sent new streams.
    pub stage: Stage,
    /// The name of its model.
    pub model: String,
    /// It answers requests for the model `default`.
    pub is_default: bool,
    /// Where the layout says that its anchors are. Nothing else is known of them while none answers.
    #[serde(default)]
    pub addresses: Vec<Address>,
    /// How its anchors are doing.
    #[serde(flatten)]
    pub cluster: Cluster,
}

/// One site. A cell that does not answer at all counts as spread evenly over the sites that the layout gives it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Site {
    /// Its name.
    pub name: protocol::Site,
    /// How many anchors are there.
    pub anchors: u32,
    /// How many of them serve.
    pub serving: u32,
    /// The streams that they own.
    pub streams: u32,
    /// The peers that have joined them.
    pub peers: u32,
    /// The cells, and the directory, that would have no quorum without this site.
    pub vital_to: Vec<String>,
}

impl Service {
    pub(super) fn new(
        layout: &Layout,
        clusters: &[(Option<CellId>, Vec<Report>)],
        directory: &[Report],
    ) -> Self {
        let cell = |(id, reports): &(Option<CellId>, Vec<Report>)| {
            let (&id, listed) = layout.cells.get_key_value(id.as_ref()?)?;
            let (model, cluster) =
                (listed.description.model.clone(), Cluster::new(reports, Some(Part::Cell(id))));
            let (stage, is_default) = (listed.stage, listed.is_default);
            let addresses = listed.description.anchors.clone();
            Some(Cell { id, stage, model, is_default, addresses, cluster })
        };
        let mut service = Self {
            cells: clusters.iter().filter_map(cell).collect(),
            directory: Cluster::new(directory, Some(Part::Directory)),
            sites: Vec::new(),
        };
        let current = most_current(directory).filter(|report| report.serving);
        if let Some(unread) = current.and_then(|report| report.unread_cells.first()) {
            service.directory.health = Health::Down;
            service.directory.summary = format!("It routes nothing until it has read {unread}.");
        }
        for warning in current.iter().flat_map(|report| report.lost_keys.warnings()) {
            service.directory.warn(&warning);
        }
        Self { sites: service.count_sites(layout), ..service }
    }

    /// The directory and then each cell.
    pub fn parts(&self) -> impl Iterator<Item = (Part, &Cluster)> {
        let cells = self.cells.iter().map(|cell| (Part::Cell(cell.id), &cell.cluster));
        [(Part::Directory, &self.directory)].into_iter().chain(cells)
    }

    fn count_sites(&self, layout: &Layout) -> Vec<Site> {
        let mut sites = BTreeMap::<_, Site>::new();
        for anchor in self.cells.iter().flat_map(|cell| &cell.cluster.anchors) {
            let site = sites.entry(&anchor.site).or_default();
            site.anchors += 1;
            site.serving += u32::from(anchor.is_serving());
            if let Some(activity) = &anchor.activity {
                site.streams += activity.running_streams + activity.waiting_streams;
                site.peers += activity.peers;
            }
        }
        for (part, Cluster { anchors, witnesses, .. }) in self.parts() {
            let anchors = anchors.iter().filter(|it| it.voter).map(|it| &it.site);
            let witnesses = witnesses.iter().filter(|it| it.voter).map(|it| &it.site);
            for site in vital_sites(anchors.chain(witnesses)) {
                sites.entry(site).or_default().vital_to.push(part.to_string());
            }
        }
        for silent in self.cells.iter().filter(|cell| cell.cluster.anchors.is_empty()) {
            let listed = &layout.cells[&silent.id].description;
            for site in listed.sites.iter().cycle().take(listed.anchors.len()) {
                sites.entry(site).or_default().anchors += 1;
            }
            if let [only] = Vec::from_iter(&listed.sites)[..] {
                sites.entry(only).or_default().vital_to.push(silent.id.to_string());
            }
        }
        sites.retain(|name, _| name.is_named());
        sites.into_iter().map(|(name, site)| Site { name: name.clone(), ..site }).collect()
    }

    /// All cells together. It lists no anchors, and its ledger has no leader or term.
    pub(super) fn total(&self, clusters: &[(Option<CellId>, Vec<Report>)]) -> Cluster {
        let reports = || clusters.iter().flat_map(|(_, reports)| reports);
        let current = Vec::from_iter(clusters.iter().filter_map(|(_, it)| most_current(it)));
        let (health, summary) = self.diagnose();
        Cluster {
            health,
            summary,
            speed: speed(reports()),
            terminals_gain: super::peers_gain::sentence(reports()),
            ledger: (!current.is_empty()).then(|| Ledger::total(&current)),
            anchors: Vec::new(),
            witnesses: Vec::new(),
            peer_counts: peer_counts(reports()),
        }
    }

    fn diagnose(&self) -> (Health, String) {
        let serves = |it: &&Cell| it.stage == Stage::Serving && it.cluster.health != Health::Down;
        let (serving, all) = (self.cells.iter().filter(serves).count(), self.cells.len());
        let mut sentences = vec![match serving {
            0 => "No cell is serving.".into(),
            1 if all == 1 => "The one cell is serving.".into(),
            2 if all == 2 => "Both cells are serving.".into(),
            _ if serving == all => format!("All {all} cells are serving."),
            _ => format!("{serving} of {all} cells are serving."),
        }];
        if serving > 0 && !self.cells.iter().filter(serves).any(|cell| cell.is_default) {
            sentences.push("None of them answers requests for the model `default`.".into());
        }
        let mut troubled =
            Vec::from_iter(self.parts().filter(|(_, it)| it.health != Health::Healthy));
        troubled.sort_by_key(|(_, cluster)| cluster.health != Health::Down);
        for (part, cluster) in troubled.iter().take(MOST_TROUBLES) {
            sentences.push(format!("In {part}: {}", cluster.summary));
        }
        if let rest @ 1.. = troubled.len().saturating_sub(MOST_TROUBLES) {
            sentences.push(format!("Others that need attention: {rest}."));
        }
        let health = match (serving, sentences.len()) {
            (0, _) => Health::Down,
            (_, 1) => Health::Healthy,
            _ => Health::Degraded,
        };
        (health, sentences.join(" "))
    }
}

#[cfg(test)]
mod tests {
    use protocol::AnchorId;
    use protocol::cells::CellDescription;
    use protocol::report::Listed;

    use super::*;

    /// The reports of a cluster that has an anchor on each of `sites`, and whose first `answering` answer.
    fn reports(sites: [&str; 3], answering: u32) -> Vec<Report> {
        let listed = (0..).zip(sites).map(|(id, site)| Listed {
            id: AnchorId(id),
            site: site.parse().unwrap(),
            voter: true,
            ..Listed::default()
        });
        let mut report = Report { serving: answering > 1, ..Report::default() };
        (report.ledger.anchors, report.ledger.running_streams) = (listed.collect(), 5);
        (0..answering).map(|id| Report { anchor: AnchorId(id), ..report.clone() }).collect()
    }

    fn service(answering: [u32; 3]) -> (Service, Cluster) {
        let mut layout = Layout::default();
        for id in 0..2 {
            let sites = [&["a", "b", "c"][..], &["b"]][usize::from(id)]
                .iter()
                .map(|it| it.parse().unwrap());
            let (anchors, is_default) = (vec![String::new(); 3], id == 0);
            let description =
                CellDescription { anchors, sites: sites.collect(), ..Default::default() };
            let cell = protocol::cells::Cell { description, stage: Stage::Serving, is_default };
            layout.cells.insert(CellId(id), cell);
        }
        let clusters = [
            (Some(CellId(0)), reports(["a", "b", "c"], answering[0])),
            (Some(CellId(1)), reports(["b", "b", "b"], answering[1])),
        ];
        let service = Service::new(&layout, &clusters, &reports(["a", "a", "c"], answering[2]));
        let total = service.total(&clusters);
        (service, total)
    }

    #[test]
    fn cells_are_added_up_and_each_site_names_what_its_loss_would_stop() {
        let (service, total) = service([3; 3]);
        assert_eq!((total.health, total.ledger.unwrap().running_streams), (Health::Healthy, 10));
        let sites =
            service.sites.iter().map(|it| (it.name.as_str(), it.serving, it.vital_to.concat()));
        let expected = [("a", 1, "the directory"), ("b", 4, "cell-1"), ("c", 1, "")];
        assert!(sites.eq(expected.map(|(name, serving, parts)| (name, serving, parts.into()))));
    }

    #[test]
    fn a_silent_cell_still_counts_at_its_site() {
        let (mut service, _) = service([3, 0, 3]);
        assert_eq!(service.cells[1].addresses.len(), 3);
        let site = service.sites.remove(1);
        assert_eq!((site.serving, site.anchors, site.vital_to), (1, 4, vec!["cell-1".into()]));
    }

    #[test]
    fn a_service_is_down_only_when_every_cell_is() {
        for (answering, health, words) in [
            ([3, 2, 3], Health::Degraded, "Both cells are serving. In cell-1: 2 of 3 anchors"),
            ([3, 3, 0], Health::Degraded, "In the directory: No node answers"),
            ([1, 3, 3], Health::Degraded, "None of them answers requests for the model `default`"),
            ([1, 0, 3], Health::Down, "No cell is serving."),
        ] {
            let (_, total) = service(answering);
            assert!(total.health == health && total.summary.contains(words), "{}", total.summary);
        }
    }
}
