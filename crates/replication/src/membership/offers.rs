//! Whether a replica that has yet to rejoin stores a snapshot which another has sent it.
//!
//! The wait to rejoin has no limit, and erased text must leave the disk meanwhile. That needs no right to vote. A
//! snapshot holds only what is committed, so the disk becomes what it would have been had the replica stopped later.
//! The replica acknowledges nothing, and still has to rejoin in the usual way.

use tokio::sync::mpsc;

use crate::Error;
use crate::applier::EarlyReplay;
use crate::membership::survey::Survey;
use crate::node::Node;
use crate::rpc::transfer::Offer;

/// Drops offers until one may be stored.
pub(super) async fn next(
    node: &Node,
    offers: &mut mpsc::Receiver<Offer>,
    replay: &EarlyReplay,
) -> Option<Offer> {
    loop {
        let offer = offers.recv().await?;
        if replay.has_ended() && node.standing.hold().is_none() && loses_nothing(node, &offer) {
            return Some(offer);
        }
    }
}

pub(super) async fn store(
    node: &Node,
    survey: &Survey<'_>,
    offer: Offer,
    replay: &EarlyReplay,
) -> Result<(), Error> {
    if survey.has_lost_log() {
        node.log.set_cut_back();
    }
    node.log.repeat_unless_in(&offer.commits.entries);
    node.applier.rebuild_from(offer.meta.clone(), offer.file.clone(), offer.digest, replay).await?;
    // The snapshot has all that its ledger was founded with, so that ledger has committed.
    node.log.delete_former(&node.disk).await?;
    node.foundings.forget_former();
    Ok(())
}

/// Whether the snapshot is a later stage of this log, from a replica that has applied all that this one has.
fn loses_nothing(node: &Node, Offer { ledger, commits, meta, .. }: &Offer) -> bool {
    let Some(ancestry) = node.log.ancestry().filter(|it| it.id == *ledger) else { return false };
    let (own, end) = (node.log.commits(), meta.last_log_id);
    end > node.log.snapshot_end()
        && end >= Some(ancestry.start)
        && commits.entries.covers(&own.entries)
        && !commits.has_parted_from(&own)
        && !own.has_unrecorded_end()
        && !node.log.summary().is_inherited
        && node.foundings.pledges().iter().all(|pledge| ancestry.includes(pledge.generation))
}
