//! Takes a gateway back to a ledger that it had left, if an operator chose that one while it was not linked.
//!
//! An acceptance that the gateway did not see being made could be older than the recovery which it followed.
//! But a recovery keeps the acceptances of its survivors. So if most of the anchors have served the recovered
//! ledger and come back in the old one, with a new acceptance, the operator has chosen since.

use std::collections::BTreeSet;

use super::AnchorRouter;
use crate::upstream::connection::{AnchorConnection, ConnectionId};

impl AnchorRouter {
    pub(super) fn follow_missed_acceptance(&mut self) {
        self.note_servers();
        let Some(id) = self.chosen_meanwhile() else { return };
        if let Some(status) = self.connections[id.0].disowned.take() {
            (self.ledger, self.membership) = (None, None);
            self.handle_status(id, status);
            self.note_servers();
        }
    }

    fn note_servers(&mut self) {
        let known = &mut self.acceptances;
        if known.ledgers.last() != self.ledger.as_ref() {
            known.ledgers.extend(self.ledger);
            known.servers.clear();
        }
        known.servers.retain(|id| self.listed.is_empty() || self.listed.contains_key(id));
        for connection in &self.connections {
            if let Some((anchor, history)) = connection.serving().zip(connection.history.as_ref()) {
                known.servers.insert(anchor);
                known.acceptances.extend(history.acceptances());
            }
        }
    }

    /// A connection to such an anchor, unless any anchor in reach still holds the gateway's ledger.
    fn chosen_meanwhile(&self) -> Option<ConnectionId> {
        let (ours, known) = (self.ledger?, &self.acceptances);
        let mut statuses = self.connections.iter().filter_map(|it| it.status.as_ref());
        if statuses.any(|status| status.ledger == Some(ours)) {
            return None;
        }
        let anchors =
            if self.listed.is_empty() { self.configured.len() } else { self.listed.len() };
        let is_chosen = |connection: &AnchorConnection| {
            let status = connection.disowned.as_ref().filter(|status| status.serving)?;
            let its = status.ledger.filter(|its| its.cluster == ours.cluster)?;
            let is_new = known.lacks_latest_of(connection.history.as_ref()?);
            // A ledger that another recovery founded has that recovery's acceptance, which may be old.
            let is_known =
                known.ledgers.contains(&its) || status.membership.as_ref()?.id.replaced.is_empty();
            let holders = self.connections.iter().filter_map(|it| it.disowned.as_ref());
            let holders = holders.filter(|it| it.ledger == Some(its)).map(|it| it.anchor);
            let returned = BTreeSet::from_iter(holders).intersection(&known.servers).count();
            Some(is_known && is_new && 2 * returned > anchors)
        };
        self.connections.iter().position(|it| is_chosen(it) == Some(true)).map(ConnectionId)
    }
}
