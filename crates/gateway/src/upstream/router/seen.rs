//! What the gateway remembers of the ledgers that it has served from.

use std::collections::BTreeSet;

use protocol::AnchorId;
use protocol::cluster::LedgerId;
use protocol::history::{Comparison, History};
use protocol::serving::Status;
use protocol::versioned::OLDEST_SERVED_VERSION;

use crate::upstream::connection::AnchorConnection;
use crate::upstream::shared::Histories;

/// The latest history that a serving anchor has told of.
#[derive(Default)]
pub(super) struct Seen {
    pub(super) ledger: Option<LedgerId>,
    pub(super) history: History,
}

impl Seen {
    /// What an earlier run of this gateway saw of the cluster that an anchor serves, if the anchor lacks some of that.
    pub(super) fn recall(histories: &Histories, it: &AnchorConnection) -> Option<Self> {
        let (_, status, history) = Self::default().judge(it)?;
        let cluster = status.ledger?.cluster;
        let (ledger, seen) = histories.iter().find(|(ledger, _)| ledger.cluster == cluster)?;
        history
            .lacks(seen.last_write())
            .then(|| Self { ledger: Some(*ledger), history: seen.clone() })
    }

    /// Returns whether that has changed the `histories`.
    pub(super) fn record(&self, histories: &mut Histories) -> bool {
        let Some(ledger) = self.ledger else { return false };
        let latest = (ledger, self.history.clone());
        let is_news = !histories.contains(&latest);
        histories.retain(|(its, _)| its.cluster != ledger.cluster);
        histories.push(latest);
        is_news
    }

    /// `None` unless the anchor says that it serves, from a ledger that counts its writes.
    pub(super) fn judge<'a>(
        &self,
        it: &'a AnchorConnection,
    ) -> Option<(Comparison, &'a Status, &'a History)> {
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

/// An anchor of the last release goes on serving from such a ledger, beside anchors of the release before it.
/// The oldest such ledgers count no writes, so their history stays empty.
pub(super) fn serves_old_ledger(it: &AnchorConnection) -> bool {
    it.status.as_ref().is_some_and(|status| status.serving)
        && (it.ledger_version.is_some_and(|version| version < OLDEST_SERVED_VERSION)
            || it.history.as_ref().is_some_and(|history| *history == History::default()))
}

/// What the gateway has heard from the anchors that it has served from.
#[derive(Default)]
pub(super) struct Known {
    /// Every acceptance in their histories. Only an operator's command adds one.
    pub(super) acceptances: BTreeSet<u64>,
    /// Their ledgers, in turn.
    pub(super) ledgers: Vec<LedgerId>,
    /// The anchors that have served the last of those, and have not been removed.
    pub(super) servers: BTreeSet<AnchorId>,
}

impl Known {
    /// Whether an operator has accepted a loss in `history`, and the gateway has not served under that.
    pub(super) fn lacks_latest_of(&self, history: &History) -> bool {
        history.acceptances().next_back().is_some_and(|it| !self.acceptances.contains(&it))
    }
}
