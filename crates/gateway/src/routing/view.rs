//! What a gateway knows of its cells at one moment.

use std::collections::BTreeSet;
use std::sync::Arc;

use protocol::CellId;
use protocol::cells::Layout;
use protocol::serving::CellLoad;
use tokio::time::Instant;

pub(crate) struct View {
    pub(crate) now: Instant,
    pub(crate) layout: Arc<Layout>,
    pub(crate) cells: Vec<CellView>,
}

pub(crate) struct CellView {
    pub(crate) id: CellId,
    pub(crate) model: String,
    /// It is sent new streams.
    pub(crate) is_serving: bool,
    /// It answers requests for any model.
    pub(crate) is_default: bool,
    /// How many anchors the layout lists.
    pub(crate) anchors: u32,
    pub(crate) is_reachable: bool,
    /// No anchor serves, or even waits for the others.
    pub(crate) is_lost: bool,
    /// `None` until the cell has said how busy it is.
    pub(crate) load: Option<CellLoad>,
    /// Every anchor that serves would refuse any new request.
    pub(crate) is_full: bool,
}

impl View {
    pub(super) fn get(&self, id: CellId) -> Option<&CellView> {
        self.cells.iter().find(|it| it.id == id)
    }

    pub(super) fn models(&self) -> BTreeSet<String> {
        self.cells.iter().filter(|it| it.is_serving).map(|it| it.model.clone()).collect()
    }

    /// The cells that could start a stream of `model`, or with `None`, of the default one.
    pub(super) fn serving_model(&self, model: Option<&str>) -> impl Iterator<Item = &CellView> {
        let serving = self.cells.iter().filter(|it| it.is_serving);
        serving.filter(move |it| model.map_or(it.is_default, |model| it.model == model))
    }

    pub(crate) fn could_start(&self, cell: CellId, model: Option<&str>) -> bool {
        self.serving_model(model).any(|it| it.id == cell)
    }
}
