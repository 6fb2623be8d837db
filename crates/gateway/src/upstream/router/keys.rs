//! Which anchors' keys the gateway accepts.

use super::{AnchorRouter, ConnectionId};

impl AnchorRouter {
    /// Takes in the keys of the anchor on `connection`, if it serves the ledger that this gateway
    /// follows. Any other anchor may have an old copy, on which a revoked operator has made keys.
    pub(super) fn update_keys(&mut self, connection: ConnectionId) {
        let anchor = &self.connections[connection.0];
        let (Some(_), Some(status), Some(keys)) = (anchor.serving(), &anchor.status, &anchor.keys)
        else {
            return;
        };
        // A lone anchor cannot lag, so if it lacks a key then its server has been restored.
        if status.membership.is_some_and(|it| it.is_lone) {
            self.keys.replace(status.ledger, keys);
        } else {
            self.keys.follow(status.ledger, keys);
        }
    }
}
