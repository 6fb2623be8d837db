//! Keeps the gateway from answering out of a ledger that has lost writes which it has seen.

use protocol::ClusterId;
use protocol::cluster::Awaited;
use protocol::history::{Comparison, History};
use protocol::serving::Status;

use super::AnchorRouter;
use super::seen::{Seen, serves_old_ledger};
use crate::upstream::connection::{AnchorConnection, ConnectionId};

impl AnchorRouter {
    /// Takes in the anchors' histories, and marks those that lack a write. Returns whether a mark has changed.
    pub(super) fn mark_losses(&mut self) -> bool {
        for connection in &self.connections {
            if self.seen.ledger.is_none()
                && let Some(seen) = Seen::recall(&self.shared.histories.borrow(), connection)
            {
                self.seen = seen;
            }
            let Some((comparison, status, history)) = self.seen.judge(connection) else { continue };
            if comparison == Comparison::Accepted {
                self.shared.accept_loss();
            }
            if matches!(comparison, Comparison::Complete | Comparison::Accepted) {
                self.seen = Seen { ledger: status.ledger, history: history.clone() };
            }
        }
        self.shared.histories.send_if_modified(|histories| self.seen.record(histories));
        let mut has_changed = false;
        for connection in &mut self.connections {
            let lost = self.seen.judge(connection).filter(|it| it.0 == Comparison::Lost);
            let loss = lost.map(|(.., history)| match history.has_forgotten(&self.seen.history) {
                true => Awaited::ForgottenHistory,
                false => Awaited::Loss,
            });
            let loss = loss.or(serves_old_ledger(connection).then_some(Awaited::OldLedger));
            if connection.loss != loss {
                if let Some((status, loss)) = connection.status.as_ref().zip(loss.as_ref()) {
                    tracing::warn!(anchor = %status.anchor, "{loss}");
                }
                (connection.loss, has_changed) = (loss, true);
            }
        }
        has_changed
    }

    /// Does the same after an anchor's history has changed.
    pub(super) fn review_losses(&mut self) {
        if self.mark_losses() {
            self.share_copies();
            self.reroute();
        }
    }

    pub(super) fn handle_history(&mut self, id: ConnectionId, history: History) {
        let is_unserved = self.anchors_serving() == 0;
        let connection = &mut self.connections[id.0];
        let is_accepted =
            connection.history.as_ref().is_some_and(|it| history.is_accepted_since(it));
        connection.history = Some(history);
        // The servers may be back in a ledger that this gateway has left for good. An old acceptance says
        // nothing about that, so only one that is made while this link is up counts.
        let is_chosen = |it: &mut Status| is_unserved && is_accepted && serves(it, self.cluster);
        if let Some(status) = connection.disowned.take_if(is_chosen) {
            (self.ledger, self.membership) = (None, None);
            self.handle_status(id, status);
        }
        self.review_losses();
    }

    /// What to tell the operator if the anchors serve from such a ledger, and it lacks writes. Or else
    /// if a choice is under way, which may put such a ledger in place.
    pub(super) fn loss_among_disowned(&self) -> Option<Awaited> {
        let lacks_writes = |it: &AnchorConnection| {
            let comparison = it.history.as_ref().map(|it| it.compare_with(&self.seen.history));
            it.disowned.as_ref().is_some_and(|status| serves(status, self.cluster))
                && matches!(comparison, Some(Comparison::Lost | Comparison::Accepted))
        };
        let mut said =
            self.connections.iter().filter_map(|it| it.disowned.as_ref()?.awaited.clone());
        let pause = said.find(|it| *it == Awaited::Choice(Vec::new()));
        self.connections.iter().any(lacks_writes).then_some(Awaited::Loss).or(pause)
    }
}

fn serves(status: &Status, cluster: Option<ClusterId>) -> bool {
    status.serving && status.ledger.map(|it| it.cluster) == cluster
}
