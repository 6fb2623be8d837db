//! What a replica does when it meets another branch of its cluster's history. `crate::lineage` says
//! which of the two gives way.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use protocol::cluster::Awaited;
use protocol::{Address, AnchorId};
use tokio::time::{Instant, sleep, timeout};

use crate::lineage::LogSummary;
use crate::node::Node;
use crate::rpc::channel::introduce;
use crate::rpc::messages::Report;
use crate::storage::disk::on_disk;
use crate::storage::given_up;
use crate::{Disk, Error, storage};

const BETWEEN_LOOKS: Duration = Duration::from_millis(200);
/// A replica on another branch is looked at for this long after its last call.
const CALL_COUNTS_FOR: Duration = Duration::from_secs(2);
/// How long a lone replica listens before it serves. A leader calls its members far more often.
const LISTEN_FOR: Duration = Duration::from_millis(900);
/// A replica that has set its log aside takes it back after this long with no leader to copy from.
const TAKE_BACK_AFTER: Duration = Duration::from_secs(5);
/// How often the age of a log that was given up is recorded, in all the time that it is kept.
const LOOKS_AT_A_COPY: u32 = 30;
const WARN_EVERY: Duration = Duration::from_secs(10);

/// The report with the log that a replica should follow, unless its `own` log is as good as any.
/// Of rivals that would both do, it is one that serves, or else the one that was recovered last.
pub(crate) fn best_of<'a>(
    own: &LogSummary,
    reports: impl IntoIterator<Item = &'a Report>,
) -> Option<&'a Report> {
    let mut ahead = Vec::from_iter(reports.into_iter().filter(|it| own.yields_to(&it.summary)));
    ahead.sort_by_key(|it| {
        std::cmp::Reverse((it.serving, it.summary.ledger().map(|ledger| ledger.generation)))
    });
    let better = |best: &'a Report, next: &'a Report| {
        if best.summary.yields_to(&next.summary) { next } else { best }
    };
    ahead.into_iter().reduce(better)
}

/// Whether `other` is reason enough to stop Raft, if that is running. A recovery that is pending
/// disturbs only the voters that it needs.
pub(super) fn may_interrupt(node: &Node, other: &Report) -> bool {
    let LogSummary { lineage, members, .. } = &other.summary;
    node.raft.get().is_none()
        || other.summary.branch() == node.log.branch()
        || lineage.as_ref().is_none_or(|its| !its.is_pending())
        || members.voter_ids().any(|voter| voter == node.settings.id)
}

/// Moves this replica to the branch of `best`, which is its own log or one that it yields to.
/// Returns false if it would have to copy the whole ledger, and no one `can_copy` it yet.
///
/// The entries up to the point at which the branches part are kept, as Raft's own argument for
/// elections shows that the other branch has all of them that were committed. Until the log has an
/// entry beyond that point it still counts as a log of the old branch, and a restart takes it back
/// there. No command is dropped before the disk has a copy of the log: see [`given_up`]. A call
/// that returns false has made that copy, so the next may be told that the log `is_copied`.
pub(super) async fn follow(
    node: &Node,
    best: &LogSummary,
    is_copied: bool,
    can_copy: bool,
) -> Result<bool, Error> {
    let own = node.log.summary();
    let (Some(ours), Some(theirs)) = (node.log.branch(), &best.lineage) else { return Ok(true) };
    if ours == theirs.branch() || ours.ledger.cluster != theirs.cluster {
        return Ok(true);
    }
    if node.raft.get().is_some() {
        return Err(Error::Recovering);
    }
    let Some(lineage) = &own.lineage else {
        node.log.join(theirs.clone());
        return Ok(true);
    };
    let Some(shared) = lineage.shared_forks(theirs) else {
        tracing::warn!(
            "this anchor's ledger is an old copy, from before the cluster grew; it takes the others'"
        );
        storage::copy_before_giving_up(&node.disk, &node.log, None).await?;
        let other = best.members.nodes().find(|(id, _)| **id != node.settings.id);
        node.log.set_lead(other.map(|(_, member)| member.address.clone()));
        node.log.clear(theirs.clone());
        return Ok(true);
    };
    let kept = own.end_after(shared).min(best.end_after(shared));
    if !is_copied {
        storage::copy_before_giving_up(&node.disk, &node.log, kept).await?;
    }
    if node.log.move_to_branch(theirs.clone(), kept) {
        let generation = theirs.branch().ledger.generation;
        tracing::info!(generation, "{} follows another branch of the ledger", node.settings.id);
        return Ok(true);
    }
    if can_copy { Err(Error::Forked) } else { Ok(false) }
}

/// Deletes a log that was set aside, once the new one has passed the fork. If there is no leader to
/// copy from before then, stops the replica, whose next start takes the old log back.
pub(crate) async fn watch_aside(node: &Node, disk: &Arc<dyn Disk>) -> Result<Infallible, Error> {
    if node.has_aside.load(Ordering::Relaxed) {
        let mut led = Instant::now();
        while node.log.summary().branch().is_none_or(|own| Some(own) != node.log.branch()) {
            // A replica hears nothing from its leader while it installs that leader's snapshot.
            if node.status.borrow().leader.is_some() || node.log.is_installing() {
                led = Instant::now();
            } else if led.elapsed() > TAKE_BACK_AFTER {
                return Err(Error::Recovering);
            }
            sleep(BETWEEN_LOOKS).await;
        }
        node.log.flush().await;
        storage::delete_aside(disk).await?;
        node.has_aside.store(false, Ordering::Relaxed);
    }
    std::future::pending().await
}

/// Tells the operator of the copies of logs that were given up, and deletes them in time. Like the
/// retention, that time passes only while this replica serves. A run's first wait is counted in
/// advance, so that restarts cannot prolong it.
pub(crate) async fn watch_given_up(node: &Node) -> Result<Infallible, Error> {
    let limit = node.settings.compact_every * 3 / 2;
    let (mut status, mut passed) = (node.status.subscribe(), limit / LOOKS_AT_A_COPY);
    loop {
        _ = status.wait_for(|status| status.serving).await;
        let began = Instant::now();
        let copies = on_disk(&node.disk, move |disk| given_up::age_by(disk, passed, limit)).await?;
        node.metrics.given_up_copies.set(copies.len() as i64);
        // A copy is made only before Raft starts, so no other will come in this run.
        if copies.is_empty() {
            return std::future::pending().await;
        }
        for prefix in copies {
            tracing::warn!(
                "this anchor gave up commands that the others lack, and clients may have been told \
                 of them; the files {prefix}* in --data hold its old ledger, for {limit:.0?} in \
                 all; if you may want it back, copy them elsewhere now"
            );
        }
        sleep(limit / LOOKS_AT_A_COPY).await;
        passed = began.elapsed();
    }
}

/// Gives a cluster that may have grown out of this replica the time to call it, before it serves
/// from what may be an old copy. Only one that has been told its cluster can have grown.
pub(crate) async fn listen_if_lone(node: &Node) -> Result<(), Error> {
    let may_have_grown = node.settings.cluster.is_some() && node.log.pending_fork().is_none();
    if may_have_grown && node.log.summary().is_of_lone(node.settings.id) {
        return timeout(LISTEN_FOR, watch_callers(node)).await.map_or(Ok(()), Err);
    }
    Ok(())
}

/// Looks at the replicas that call from other branches. Resolves if this one must restart, to follow
/// one of them or because it has been outgrown, and warns the operator of those that are rivals.
pub(crate) async fn watch_callers(node: &Node) -> Error {
    let (mut rivals, mut warned) = (Vec::<(AnchorId, Address)>::new(), None::<Instant>);
    loop {
        sleep(BETWEEN_LOOKS).await;
        let mut asked = node.callers.on_other_branches(CALL_COUNTS_FOR);
        asked.extend(rivals.drain(..));
        let (links, taken) = (&node.connections.links, node.log.now());
        let answers = join_all(asked.values().map(|address| introduce(links, address))).await;
        let own = LogSummary { taken, ..node.log.summary() };
        let cluster = |log: &LogSummary| log.ledger().map(|ledger| ledger.cluster);
        for (address, report) in asked.into_values().zip(answers) {
            let Ok(report) = report else { continue };
            let other = &report.summary;
            if other.branch() == node.log.branch() || cluster(other) != cluster(&own) {
                continue;
            }
            let is_outgrown = own.is_of_lone(node.settings.id) && own.is_outgrown_by(other);
            // Until a copy from the leader has passed the fork, it looks like a short log of the old
            // branch. The voters that wait for their turn to copy have longer ones. A slow disk
            // can hide the leader for a moment, and `watch_aside` ends the copy if that lasts.
            let is_copying =
                node.has_aside.load(Ordering::Relaxed) || node.status.borrow().leader.is_some();
            let yields = own.yields_to(other) && !(is_copying && node.log.has_left(other));
            if (is_outgrown || yields) && may_interrupt(node, &report) {
                // Without the lead, the next run might ask only replicas that know no more than
                // this one, and be stopped again in the same way.
                node.log.set_lead(Some(address));
                node.log.flush().await;
                return Error::Recovering;
            } else if own.is_rival_of(other) {
                rivals.push((report.id, address));
            }
        }
        let ids = Vec::from_iter(rivals.iter().map(|(id, _)| *id));
        if !ids.is_empty() && warned.is_none_or(|at| at.elapsed() > WARN_EVERY) {
            tracing::warn!("{}", Awaited::Choice(ids.clone()));
            warned = Some(Instant::now());
        }
        node.rivals.send_replace(ids);
    }
}
