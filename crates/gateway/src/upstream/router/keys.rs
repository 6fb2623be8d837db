//! Which anchors' keys the gateway accepts.

use super::AnchorRouter;

impl AnchorRouter {
    /// Takes in the latest keys of the anchors that serve the ledger which this gateway follows. Any other
    /// anchor may have an old copy, on which a revoked operator has made keys.
    pub(super) fn update_keys(&self) {
        let serving = self.connections.iter().filter(|it| it.serving().is_some());
        let heard = serving.filter_map(|it| it.status.as_ref().zip(it.keys.as_ref()));
        let Some((status, keys)) = heard.max_by_key(|(_, keys)| keys.revision()) else { return };
        // A lone anchor cannot lag, so if it lacks a key then its server has been restored.
        if status.membership.as_ref().is_some_and(|it| it.is_lone) {
            self.keys.replace(status.ledger, keys);
        } else {
            self.keys.follow(status.ledger, keys);
        }
    }
}
