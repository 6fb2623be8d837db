//! Which anchors' copies of the layout, the keys and the page the gateway takes in.

use protocol::history::History;
use protocol::keys::Grant;
use protocol::serving::{FromGateway, Status};

use super::{AnchorConnection, AnchorRouter};

impl AnchorRouter {
    /// Passes on the latest copies of the anchors that serve the ledger which this gateway follows. Any other
    /// anchor may have an old copy, on which a revoked operator has made keys.
    pub(super) fn share_copies(&mut self) {
        self.share_layout();
        let carried = self.shared.keys.carried_revocations();
        let heard = self.serving().filter_map(|it| it.status.as_ref().zip(it.keys.as_ref()));
        if let Some((status, keys)) = heard.max_by_key(|(_, keys)| keys.revision()) {
            if self.is_new_by_order(status) {
                self.shared.keys.carry_revocations();
            }
            self.shared.hear_keys(status, keys);
            self.shared.keys.settle_revocations(|grant| {
                keys.covers(grant) || self.histories().any(|it| it.has_declined(grant.caller()))
            });
        }
        let pages = self.serving().map(|it| &it.page);
        if let Some(page) = pages.max_by_key(|page| page.settings.revision) {
            self.shared.hear_page(self.cluster, page);
        }
        self.report_revocations();
        self.report_carried(&carried);
    }

    /// Whether an operator has put this ledger in place of the one whose keys the gateway has. The command may
    /// not have heard from this gateway. Under release 0.2 no ledger can say which revocations were declined.
    fn is_new_by_order(&self, status: &Status) -> bool {
        let former = self.shared.keys.subscribe().borrow().ledger;
        let Some(former) = former.filter(|_| former != status.ledger) else { return false };
        let replaces = status.membership.as_ref().is_some_and(|it| it.id.replaces(former));
        let is_ordered = |history: &History| {
            self.acceptances.lacks_latest_of(history)
                || (replaces && *history != History::default())
        };
        self.shared.layout.borrow().is_none() && self.histories().any(is_ordered)
    }

    /// Tells the serving anchors of the revocations from a former ledger, so that `anchors choose` lists them.
    fn report_carried(&mut self, before: &[Grant]) {
        let carried = self.shared.keys.carried_revocations();
        if !carried.is_empty() || !before.is_empty() {
            for connection in self.connections.iter_mut().filter(|it| it.history.is_some()) {
                if connection.serving().is_some() {
                    connection.send(FromGateway::Revocations(carried.clone()));
                }
            }
        }
    }

    fn histories(&self) -> impl Iterator<Item = &History> {
        self.serving().filter_map(|it| it.history.as_ref())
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
