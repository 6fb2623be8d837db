//! Which anchors' copies of the layout, the keys and the page the gateway takes in.

use protocol::keys::Grants;
use protocol::serving::FromGateway;

use super::AnchorRouter;
use crate::upstream::connection::{AnchorConnection, ConnectionId};

impl AnchorRouter {
    pub(in crate::upstream) fn handle_keys(&mut self, connection: ConnectionId, keys: Grants) {
        self.connections[connection.0].keys = Some(keys);
        self.share_copies();
    }

    /// Passes on the latest copies of the anchors that serve the ledger which this gateway follows. Any other
    /// anchor may have an old copy, on which a revoked operator has made keys.
    ///
    /// This runs for most announcements, under the router's lock, so it must never walk a whole list of keys.
    pub(super) fn share_copies(&mut self) {
        self.share_layout();
        let heard = self.serving().filter_map(|it| it.status.as_ref().zip(it.keys.as_ref()));
        let keys = heard.max_by_key(|(_, keys)| keys.revision());
        let pages = self.serving().map(|it| &it.page);
        if let Some(page) = pages.max_by_key(|page| page.settings.revision) {
            self.shared.hear_copies(self.cluster, keys, page);
        }
        if let Some((_, keys)) = keys {
            for history in self.serving().filter_map(|it| it.history.as_ref()) {
                self.shared.keys.obey_declines(history, keys);
            }
        }
        self.report_revocations();
    }

    /// Tells each anchor of the revocations which it lacks, so that `anchors recover` and `choose` list them.
    /// One that this gateway uses is told only of those that are carried, since it is about to apply the rest.
    fn report_revocations(&mut self) {
        let (known, no_keys) = (self.shared.keys.subscribe().borrow().clone(), Grants::default());
        for connection in self.connections.iter_mut().filter(|it| it.history.is_some()) {
            let its = connection.keys.as_ref().unwrap_or(&no_keys);
            let heard = if connection.serving().is_none() { &known.export.keys } else { &no_keys };
            let compared = [its, &known.carried, heard].map(Grants::revocations_hash);
            if std::mem::replace(&mut connection.compared_revocations, compared) == compared {
                continue;
            }
            let lacking = [&known.carried, heard].map(|it| it.revoked_but_not_in(its)).concat();
            if lacking != connection.reported_revocations {
                connection.reported_revocations = lacking.clone();
                connection.send(FromGateway::Revocations(lacking));
            }
        }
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
