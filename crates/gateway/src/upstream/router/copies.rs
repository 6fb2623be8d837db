//! Which anchors' copies of the layout, the keys and the page the gateway takes in.

use super::{AnchorConnection, AnchorRouter};

impl AnchorRouter {
    /// Passes on the latest copies of the anchors that serve the ledger which this gateway follows. Any other
    /// anchor may have an old copy, on which a revoked operator has made keys.
    pub(super) fn share_copies(&mut self) {
        self.share_layout();
        let heard = self.serving().filter_map(|it| it.status.as_ref().zip(it.keys.as_ref()));
        if let Some((status, keys)) = heard.max_by_key(|(_, keys)| keys.revision()) {
            self.shared.hear_keys(status, keys);
        }
        let pages = self.serving().map(|it| &it.page);
        if let Some(page) = pages.max_by_key(|page| page.settings.revision) {
            self.shared.hear_page(self.cluster, page);
        }
        self.report_revocations();
    }

    pub(super) fn share_layout(&self) {
        if let Some(cluster) = self.cluster {
            let layouts = self.serving().filter_map(|it| it.layout.clone());
            self.shared.hear_layout(cluster, layouts.max_by_key(|layout| layout.revision));
        }
    }

    fn serving(&self) -> impl Iterator<Item = &AnchorConnection> {
        self.connections.iter().filter(|it| it.serving().is_some())
    }
}
