//! An upstream for each cell of the layout, and one for the directory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use link::Links;
use protocol::cells::{Cell, Layout, Stage};
use protocol::{CellId, ClusterId};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::routing::view::{CellView, View};
use crate::upstream::{Contacts, Shared, Upstream};

/// One layout of a service, with the way to each of its parts.
pub(crate) struct Cells {
    pub(crate) layout: Arc<Layout>,
    pub(crate) directory: Arc<Upstream>,
    linked: BTreeMap<CellId, LinkedCell>,
}

pub(crate) struct LinkedCell {
    pub(crate) id: CellId,
    pub(crate) cell: Cell,
    pub(crate) upstream: Arc<Upstream>,
}

impl Cells {
    pub(crate) fn iter(&self) -> impl Iterator<Item = &LinkedCell> + Clone {
        self.linked.values()
    }

    pub(super) fn get(&self, id: CellId) -> Option<&LinkedCell> {
        self.linked.get(&id)
    }

    /// The cells that are sent new streams. A running cluster goes on with that while it becomes the first.
    pub(super) fn serving(&self) -> impl Iterator<Item = &LinkedCell> + Clone {
        let is_founding = self.layout.is_founding();
        self.iter().filter(move |it| it.is_serving(is_founding))
    }

    /// All that routing needs to know of the cells, as they are now.
    pub(super) fn view(&self) -> View {
        let is_founding = self.layout.is_founding();
        let describe = |linked: &LinkedCell| CellView {
            id: linked.id,
            model: linked.model(),
            is_serving: linked.is_serving(is_founding),
            is_default: linked.cell.is_default,
            anchors: linked.cell.description.anchors.len() as u32,
            is_reachable: linked.is_reachable(),
            is_lost: linked.is_lost(),
            load: linked.upstream.load(),
            is_full: linked.upstream.is_full(),
        };
        let cells = self.iter().map(describe).collect();
        View { now: Instant::now(), layout: self.layout.clone(), cells }
    }

    pub(super) fn models(&self) -> BTreeSet<String> {
        self.serving().map(LinkedCell::model).collect()
    }

    /// A cell that is in reach, and can be given a claim. Each `turn` gets the next.
    pub(super) fn any_serving(&self, turn: usize) -> Option<&LinkedCell> {
        let reachable = Vec::from_iter(self.serving().filter(|cell| cell.is_reachable()));
        Some(reachable[turn.checked_rem(reachable.len())?])
    }

    /// The serving cells that have `model`, or with `None`, that answer requests for any model.
    pub(super) fn serving_model(
        &self,
        model: Option<&str>,
    ) -> impl Iterator<Item = &LinkedCell> + Clone {
        self.serving()
            .filter(move |it| model.map_or(it.cell.is_default, |model| it.model() == model))
    }
}

impl LinkedCell {
    fn is_serving(&self, is_founding: bool) -> bool {
        self.cell.stage == Stage::Serving || is_founding
    }

    /// After a change of model, the anchors tell of the new one sooner than the layout does.
    pub(super) fn model(&self) -> String {
        let heard = self.upstream.known_model().filter(|_| self.is_reachable());
        heard.unwrap_or_else(|| self.cell.description.model.clone())
    }

    pub(super) fn is_reachable(&self) -> bool {
        self.upstream.anchors_serving() > 0
    }

    /// Whether no anchor serves, or even waits for the others. A request that crashes anchors is held back
    /// while one is left, so it never makes its cell count as lost, and is not taken to another.
    fn is_lost(&self) -> bool {
        !self.is_reachable() && self.upstream.awaited().is_none()
    }
}

/// Makes and ends upstreams as the layout changes.
pub(super) struct Linker {
    links: Links,
    runtime: Handle,
    cells: Option<Arc<Cells>>,
    clusters: BTreeMap<ClusterId, Linked>,
}

struct Linked {
    /// `None` for a directory.
    cell: Option<CellId>,
    upstream: Arc<Upstream>,
    _tasks: JoinSet<()>,
}

impl Linker {
    pub(super) fn new(links: Links, runtime: Handle) -> Self {
        Self { links, runtime, cells: None, clusters: BTreeMap::new() }
    }

    /// The cells of the layout that `shared` has now. An anchor sends a new layout ahead of any answer that
    /// depends on it, so whoever has had that answer finds the new cells here.
    pub(super) fn cells(
        &mut self,
        shared: &Arc<Shared>,
        home: &Arc<Upstream>,
    ) -> Option<Arc<Cells>> {
        let layout = shared.layout.borrow().clone()?;
        if self.cells.as_ref().is_none_or(|cells| !Arc::ptr_eq(&cells.layout, &layout)) {
            self.unlink_former(&layout);
            let directory = self.link(layout.directory.cluster, None, shared, home);
            let linked = layout.cells.iter().map(|(&id, cell)| {
                let upstream = self.link(cell.description.cluster, Some(id), shared, home);
                (id, LinkedCell { id, cell: cell.clone(), upstream })
            });
            self.cells = Some(Arc::new(Cells { linked: linked.collect(), layout, directory }));
        }
        self.cells.clone()
    }

    /// Whether `cells` has every cell that the gateway has heard of, but for those that were forgotten.
    pub(super) fn knows_only(&self, cells: &Cells) -> bool {
        // A new directory that is taking a service over lists one cell, and has yet to number any.
        let is_listed = |cell| cell < cells.layout.next_cell && cells.get(cell).is_some();
        !cells.layout.is_founding()
            && self.clusters.values().filter_map(|it| it.cell).all(is_listed)
    }

    /// A directory that is being recovered may not list every cell yet. Their replies go on meanwhile.
    fn unlink_former(&mut self, layout: &Layout) {
        let is_former = |cluster: &ClusterId, linked: &mut Linked| match linked.cell {
            Some(cell) => layout.has_forgotten(cell),
            None => *cluster != layout.directory.cluster,
        };
        self.clusters.extract_if(.., is_former).for_each(|(_, it)| it.upstream.abandon_streams());
    }

    fn link(
        &mut self,
        cluster: ClusterId,
        cell: Option<CellId>,
        shared: &Arc<Shared>,
        home: &Arc<Upstream>,
    ) -> Arc<Upstream> {
        let linked = self.clusters.entry(cluster).or_insert_with(|| {
            let (_entered, cluster) = (self.runtime.enter(), Some(cluster));
            let contacts = Contacts { cluster, ..Contacts::default() };
            let (upstream, _tasks) = match home.cluster() == cluster {
                true => (home.clone(), JoinSet::new()),
                false => Upstream::connect(contacts, shared.clone(), &self.links),
            };
            Linked { cell, upstream, _tasks }
        });
        linked.upstream.clone()
    }
}
