//! The layout and the census, joined into one picture of where peers are and where they are wanted.

use model::Fingerprint;
use protocol::cells::peers::{Census, PeerFigures, PeerPort};
use protocol::cells::{Cell, Layout};
use protocol::{AnchorId, CellId, Site};

/// Each anchor counts as if it ran this many more streams than it does. So an idle service shares its
/// peers by the number of anchors, and a few streams more or less move none.
const IDLE_STREAMS: f32 = 16.0;

/// What an anchor knows of itself.
#[derive(Clone, Copy, Default)]
pub(crate) struct Standing {
    pub(crate) cell: CellId,
    pub(crate) anchor: AnchorId,
    /// It wants no new peers, since its cell is not serving or it has long had no quorum.
    pub(crate) is_closed: bool,
    /// The mean number of peers on the other anchors of its cell, if there are any.
    pub(crate) others_mean: Option<f32>,
}

pub(super) struct ServiceMap {
    pub(super) own: Standing,
    pub(super) site: Site,
    pub(super) model: String,
    pub(super) vocabulary: Option<Fingerprint>,
    /// Without a census, every anchor in the layout is taken to be alive, and to have no peers.
    pub(super) has_census: bool,
    pub(super) cells: Vec<ServingCell>,
}

pub(super) struct ServingCell {
    pub(super) id: CellId,
    pub(super) model: String,
    pub(super) vocabulary: Option<Fingerprint>,
    /// Cells should have peers in proportion to this. It is zero only if `anchors` is empty.
    pub(super) demand: f32,
    /// Those that take peers.
    pub(super) anchors: Vec<OpenAnchor>,
}

pub(super) struct OpenAnchor {
    pub(super) id: AnchorId,
    pub(super) port: PeerPort,
    pub(super) figures: PeerFigures,
}

/// A way to count an anchor's peers.
pub(super) type Measure = fn(&PeerFigures) -> f32;

/// All that have passed their probes. No peer moves unless this calls for it, or a quiet
/// cell would be sent ever more peers that it has no streams to try.
pub(super) const PROBED: Measure = |it| (it.proven + it.promising) as f32;
/// No proven peer moves unless this calls for it too, or a crowd that can pass the probe and nothing more
/// could drive them out of a cell.
pub(super) const PROVEN: Measure = |it| it.proven as f32;

impl ServiceMap {
    pub(super) fn new(layout: &Layout, census: Option<&Census>, own: Standing) -> Self {
        let description = &layout.cells[&own.cell].description;
        let port = description.peers.ports.get(&own.anchor);
        Self {
            own,
            site: port.map(|port| port.site.clone()).unwrap_or_default(),
            model: description.model.clone(),
            vocabulary: description.peers.vocabulary,
            has_census: census.is_some(),
            cells: layout.serving().map(|(id, cell)| ServingCell::new(id, cell, census)).collect(),
        }
    }

    /// The cells that a peer with this vocabulary can join now.
    pub(super) fn family(&self, vocabulary: Option<Fingerprint>) -> Vec<&ServingCell> {
        self.live().filter(|cell| cell.vocabulary == vocabulary).collect()
    }

    pub(super) fn live(&self) -> impl Iterator<Item = &ServingCell> {
        self.cells.iter().filter(|cell| !cell.anchors.is_empty())
    }
}

impl ServingCell {
    fn new(id: CellId, Cell { description, .. }: &Cell, census: Option<&Census>) -> Self {
        let anchors = description.peers.ports.iter().filter_map(|(&anchor, port)| {
            let figures = match census {
                Some(census) => *census.get(&id)?.anchors.get(&anchor)?,
                None => PeerFigures::default(),
            };
            Some(OpenAnchor { id: anchor, port: port.clone(), figures })
        });
        let anchors = Vec::from_iter(anchors);
        let counted = census.and_then(|census| census.get(&id)).filter(|_| !anchors.is_empty());
        let demand = counted.map_or(0.0, |it| it.streams) + IDLE_STREAMS * anchors.len() as f32;
        let (model, vocabulary) = (description.model.clone(), description.peers.vocabulary);
        Self { id, model, vocabulary, demand, anchors }
    }

    pub(super) fn total(&self, measure: Measure) -> f32 {
        self.anchors.iter().map(|anchor| measure(&anchor.figures)).sum()
    }
}

/// How much some live cells have together, for each unit of their demand.
pub(super) fn level(cells: &[&ServingCell], measure: Measure) -> f32 {
    let demand: f32 = cells.iter().map(|cell| cell.demand).sum();
    cells.iter().map(|cell| cell.total(measure)).sum::<f32>() / demand
}
