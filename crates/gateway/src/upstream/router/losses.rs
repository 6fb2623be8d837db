//! Keeps the gateway from answering out of a ledger that has lost writes which it has seen.

use protocol::ClusterId;
use protocol::cluster::{Awaited, LedgerId};
use protocol::history::{Comparison, History};
use protocol::serving::Status;

use super::{AnchorConnection, AnchorRouter, ConnectionId};
use crate::upstream::shared::Histories;

/// The latest history that a serving anchor has told of.
#[derive(Default)]
pub(super) struct Seen {
    ledger: Option<LedgerId>,
    history: History,
}

impl Seen {
    /// What an earlier run of this gateway saw of the cluster that an anchor serves, if the anchor lacks some of that.
    fn recall(histories: &Histories, it: &AnchorConnection) -> Option<Self> {
        let (_, status, history) = Self::default().judge(it)?;
        let cluster = status.ledger?.cluster;
        let (ledger, seen) = histories.iter().find(|(ledger, _)| ledger.cluster == cluster)?;
        history
            .lacks(seen.last_write())
            .then(|| Self { ledger: Some(*ledger), history: seen.clone() })
    }

    /// Returns whether that has changed the `histories`.
    fn record(&self, histories: &mut Histories) -> bool {
        let Some(ledger) = self.ledger else { return false };
        let latest = (ledger, self.history.clone());
        let is_news = !histories.contains(&latest);
        histories.retain(|(its, _)| its.cluster != ledger.cluster);
        histories.push(latest);
        is_news
    }

    /// `None` unless the anchor says that it serves, from a ledger that counts its writes.
    fn judge<'a>(&self, it: &'a AnchorConnection) -> Option<(Comparison, &'a Status, &'a History)> {
        let status = it.status.as_ref().filter(|status| status.serving && !it.is_removed)?;
        let history = it.history.as_ref().filter(|_| !serves_old_ledger(it))?;
        let left = self.ledger.filter(|_| self.ledger != status.ledger);
        let is_ordered =
            left.zip(status.membership.as_ref()).is_some_and(|(left, it)| it.id.replaces(left));
        let comparison =
            if is_ordered { Comparison::Accepted } else { history.compare_with(&self.history) };
        Some((comparison, status, history))
    }
}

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

    /// What to tell the operator if the anchors serve from such a ledger, and it lacks writes.
    pub(super) fn loss_among_disowned(&self) -> Option<Awaited> {
        let lacks_writes = |it: &AnchorConnection| {
            let comparison = it.history.as_ref().map(|it| it.compare_with(&self.seen.history));
            it.disowned.as_ref().is_some_and(|status| serves(status, self.cluster))
                && matches!(comparison, Some(Comparison::Lost | Comparison::Accepted))
        };
        self.connections.iter().any(lacks_writes).then_some(Awaited::Loss)
    }
}

/// An anchor of release 0.3 serves under ledger version 20, whose history stays empty.
fn serves_old_ledger(it: &AnchorConnection) -> bool {
    it.status.as_ref().is_some_and(|status| status.serving)
        && it.history.as_ref().is_some_and(|history| *history == History::default())
}

fn serves(status: &Status, cluster: Option<ClusterId>) -> bool {
    status.serving && status.ledger.map(|it| it.cluster) == cluster
}
