//! Whether a replica that is about to give up its disk may hold the last copy of a write.
//!
//! A disk learns that an entry was committed only with its next write, so its last entries may have been confirmed
//! although it never applied them. Each decision here therefore looks at the whole log.

use protocol::Address;
use protocol::cluster::LedgerId;
use protocol::history::Comparison;

use crate::Error;
use crate::commits::Commits;
use crate::membership::survey::Survey;
use crate::node::Node;
use crate::rpc::messages::Report;

/// What this replica would have committed, if that were every entry in its log.
async fn whole_log(node: &Node) -> Result<Commits, Error> {
    let mut rebuilt = node.stored.clone();
    let rebuilt = rebuilt.wait_for(Option::is_some).await.ok().and_then(|stored| stored.clone());
    let stored = rebuilt.unwrap_or_else(|| node.applier.stored());
    let entries = Vec::from_iter(stored.entries.iter().map(|entry| entry.log_id));
    let history = node.applier.history_after(stored).await?;
    let mut commits = node.log.commits();
    assert!(history.is_some() || !commits.is_counted(), "a machine's twin keeps its history");
    commits.note(entries.into_iter(), history.unwrap_or_default());
    Ok(commits)
}

/// Takes every entry in the log as committed, and returns whether that is news. It is for a disk that a rollback has
/// parted from the others, whose leader's lack of an entry no longer shows that it was never committed.
pub(super) async fn presume_all_committed(node: &Node) -> Result<bool, Error> {
    let whole = whole_log(node).await?;
    let is_news = whole.entries.last() > node.log.commits().entries.last();
    if is_news {
        node.log.set_commits(whole);
    }
    Ok(is_news)
}

/// The ledger that has grown out of this lone replica's, and where it is served, if it has every write of this one.
/// An operator's choice between the two could then save nothing.
pub(super) async fn superseding_ledger(
    node: &Node,
    survey: &Survey<'_>,
) -> Result<Option<(LedgerId, Address)>, Error> {
    let own = node.report();
    let is_grown = |other: &&Report| {
        own.summary.is_rival_of(&other.summary)
            && own.summary.is_outgrown_by(&other.summary, own.id)
    };
    let Some(grown) = survey.serving().find(is_grown).filter(|_| own.chosen.is_none()) else {
        return Ok(None);
    };
    let its = Commits::read(&grown.extensions).unwrap_or_default().history;
    let has_all =
        |own: &Commits| own.is_counted() && its.compare_with(&own.history) == Comparison::Complete;
    let is_superseded = has_all(&node.log.commits()) && has_all(&whole_log(node).await?);
    Ok(grown.summary.ledger().filter(|_| is_superseded).map(|it| (it, grown.address().clone())))
}
