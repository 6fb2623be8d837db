//! How an anchor records what its settings let peers have.
//!
//! What an operator has chosen outlives the anchor, the cell and the ledger that had it, since the loss of
//! a machine must not show a private service's chats to peers. Such a choice gives way only when an
//! anchor restarts with another value of that setting than it had.

use protocol::SavedAccess;
use replication::Unavailable;

use crate::Settings;
use crate::command::Command;
use crate::local::{Local, Replica};
use crate::state::{AccessNews, AccessTable, Departed};

/// Those that have left the service, of the anchors and cells whose choices are on record.
pub(crate) fn departed(local: &Local, replica: &Replica) -> Departed {
    let listings = replica.listings().borrow().clone();
    let state = local.state();
    let Some(table) = state.access_table() else { return Departed::default() };
    let anchors = table.anchors.keys().filter(|id| listings.get(id).is_none_or(|it| it.witness));
    let cells =
        table.choices.keys().filter(|&&id| state.enrolment().is_none_or(|it| !it.lists(id)));
    Departed { anchors: anchors.copied().collect(), cells: cells.copied().collect() }
}

/// Commits this anchor's settings, and the choice in its secrets folder, unless the ledger has them already.
pub(crate) async fn record(
    settings: &Settings,
    local: &Local,
    replica: &Replica,
) -> Result<(), Unavailable> {
    let (id, own, saved) = (settings.id, settings.peer_access, *local.saved_access.borrow());
    let read = |it: &AccessTable| (it.anchors.get(&id).copied(), it.choice(), it.inherited);
    let Some((recorded, known, inherited)) = local.state().access_table().map(read) else {
        return Ok(());
    };
    if !known.and(own.chosen).covers(saved.choice) && saved.ledger != replica.ledger() {
        let news = AccessNews { own: inherited.with(saved.choice), ..AccessNews::default() };
        replica.propose(Command::MergeAccess(news)).await?;
    }
    // It is taken over only once, or it would return as soon as an operator had lifted it.
    local.saved_access.send_replace(SavedAccess::default());
    if recorded != Some(own) {
        replica.propose(Command::SetAnchorAccess(id, own, departed(local, replica))).await?;
    }
    Ok(())
}
