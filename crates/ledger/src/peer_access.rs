//! How an anchor records what its settings let peers have.
//!
//! What an operator has chosen outlives the anchor, the cell and the ledger that had it, since the loss of
//! a machine must not show a private service's chats to peers. Such a choice gives way only when an
//! anchor restarts with another value of that setting than it had.

use std::collections::BTreeMap;

use protocol::{AccessChoice, PeerAccess, SavedAccess};
use replication::Unavailable;

use crate::Settings;
use crate::command::Command;
use crate::local::{Local, Replica};
use crate::state::AccessTable;

impl AccessTable {
    /// The strictest choice in any entry.
    pub(crate) fn choice(&self) -> AccessChoice {
        let entries = self.anchors.values().chain(self.cells.values());
        entries.fold(AccessChoice::default(), |all, it| all.and(it.chosen))
    }
}

/// The entries of the anchors and cells that have left the service. That of this cluster's own id stands for
/// its earlier ledgers.
pub(crate) fn departed(local: &Local, replica: &Replica) -> AccessTable {
    let (listings, own) = (replica.listings().borrow().clone(), replica.ledger());
    let state = local.state();
    let mut table = state.access_table().cloned().unwrap_or_default();
    table.anchors.retain(|&id, _| listings.get(&id).is_none_or(|it| it.witness));
    table.cells.retain(|&cluster, _| {
        own.is_some_and(|it| it.cluster == cluster)
            || state.layout().is_none_or(|layout| layout.cell_of(cluster).is_none())
    });
    table
}

/// Commits this anchor's settings unless the ledger has them already, and first all that follows from them.
pub(crate) async fn record(
    settings: &Settings,
    local: &Local,
    replica: &Replica,
) -> Result<(), Unavailable> {
    let (id, own, saved) = (settings.id, settings.peer_access, *local.saved_access.borrow());
    let read = |table: &AccessTable| (table.anchors.get(&id).copied(), table.choice());
    let Some((recorded, known)) = local.state().access_table().map(read) else { return Ok(()) };
    if !known.and(own.chosen).covers(saved.choice) && saved.ledger != replica.ledger() {
        let cluster = replica.ledger().ok_or(Unavailable)?.cluster;
        let earlier = departed(local, replica).cells.remove(&cluster).unwrap_or(PeerAccess::FULL);
        let entry = (cluster, earlier.and(saved.choice.into()));
        replica.propose(Command::SetCellsAccess([entry].into())).await?;
    }
    // It is taken over only once, or it would return as soon as an operator had lifted it.
    local.saved_access.send_replace(SavedAccess::default());
    if recorded == Some(own) {
        return Ok(());
    }
    if let Some(before) = recorded {
        let AccessTable { anchors, cells } = departed(local, replica);
        for (anchor, access) in loosened(anchors, before, own) {
            replica.propose(Command::SetAnchorAccess(anchor, access)).await?;
        }
        replica.propose(Command::SetCellsAccess(loosened(cells, before, own))).await?;
    }
    replica.propose(Command::SetAnchorAccess(id, own)).await.map(drop)
}

/// Those of the `departed` entries that give way if an anchor's settings change from `before` to `after`,
/// with their new values.
fn loosened<Id: Ord>(
    departed: BTreeMap<Id, PeerAccess>,
    before: PeerAccess,
    after: PeerAccess,
) -> BTreeMap<Id, PeerAccess> {
    let loosen = |(id, access): (Id, PeerAccess)| {
        let mut chosen = access.chosen;
        if before.chosen.privacy != after.chosen.privacy {
            chosen.privacy = chosen.privacy.min(after.chosen.privacy);
        }
        if before.chosen.weights != after.chosen.weights {
            chosen.weights = chosen.weights.min(after.chosen.weights);
        }
        (chosen != access.chosen).then_some((id, chosen.into()))
    };
    departed.into_iter().filter_map(loosen).collect()
}

#[cfg(test)]
mod tests {
    use protocol::Privacy;
    use protocol::download::SharedWeights;

    use super::*;

    #[test]
    fn a_departed_anchors_choice_gives_way_only_in_a_setting_that_was_changed() {
        let levels = [None, Some(Privacy::Open), Some(Privacy::Trusted), Some(Privacy::Private)];
        let shares = [None, Some(SharedWeights::All), Some(SharedWeights::None)];
        let all = levels.map(|privacy| shares.map(|weights| AccessChoice { privacy, weights }));
        let strictest = PeerAccess::from(all[3][2]);
        for &before in all.as_flattened() {
            for &after in all.as_flattened() {
                let mut changed = loosened([(0, strictest)].into(), before.into(), after.into());
                let left = changed.remove(&0).unwrap_or(strictest).chosen;
                let source = |is_changed| if is_changed { after } else { strictest.chosen };
                assert_eq!(left.privacy, source(before.privacy != after.privacy).privacy);
                assert_eq!(left.weights, source(before.weights != after.weights).weights);
            }
        }
    }
}
