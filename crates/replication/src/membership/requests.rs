//! How the leader answers requests to join the cluster, to leave it, and to stay after all.
//!
//! `removals` says who may leave, and who may not come back.

use openraft::{LogIdOptionExt, ReadPolicy};
use protocol::AnchorId;

use crate::applier::Raft;
use crate::membership::controller::set_member;
use crate::membership::policy::Member;
use crate::membership::removals::{can_spare, is_barred, removed_at};
use crate::membership::service_mark;
use crate::raft::{LogId, Members};
use crate::rpc::messages::{Description, Registered, Registration, Removal};
use crate::storage::Log;
use crate::{Settings, versions};

/// The most replicas in a cluster, which bounds every list of anchors. It is far more than one
/// leader could keep up to date.
const MAX_REPLICAS: usize = 512;

/// The membership, if this replica leads and that membership is committed. Also returns an entry
/// that covers all that is committed.
async fn committed_members(log: &Log, raft: &Raft) -> Option<(Members, LogId)> {
    let read = raft.get_read_linearizer(ReadPolicy::ReadIndex).await.ok()?;
    let (members, committed) = (log.summary().members, *read.read_log_id().log_id());
    (*members.log_id() <= Some(committed)).then_some((members, committed))
}

/// Answers a replica that asks whether it is a learner, and adds it if it is new. `None` if this
/// replica does not lead, or the asker must ask again.
pub(crate) async fn register(
    settings: &Settings,
    log: &Log,
    raft: &Raft,
    asker: Registration,
) -> Option<Registered> {
    let (members, floor) = committed_members(log, raft).await?;
    // A lone replica accepts newcomers only if its cluster has an id of its own. Otherwise it has
    // the id that all lone replicas share, and could be confused with any of them.
    let cannot_grow = settings.is_lone() && settings.cluster.is_none();
    let closed = cannot_grow || members.nodes().count() >= MAX_REPLICAS;
    match (members.get_node(&asker.id), asker.address) {
        (Some(Member { consulted: true, .. }), _) => None,
        (Some(Member { leaving: true, .. }), _) | (None, None) => Some(Registered::Removed),
        (Some(_), _) => Some(Registered::Learner { ballot: floor.leader_id, floor }),
        (None, Some(address)) if is_barred(&members, asker.id, &address) => {
            Some(Registered::Removed)
        }
        (None, Some(_)) if closed => Some(Registered::Closed),
        (None, Some(_)) if asker.since.is_none() => {
            Some(Registered::Unlisted { as_of: members.log_id().index()? })
        }
        (None, Some(_)) if removed_at(&members, asker.id) > asker.since => {
            Some(Registered::Removed)
        }
        (None, Some(address)) => {
            tracing::info!(address, "{} joins the cluster", asker.id);
            let version = versions::in_force(members.membership());
            let Description { witness, site } = asker.description;
            let mut member = Member { address, site, version, witness, ..Member::default() };
            service_mark::set(&mut member, service_mark::is_marked(members.membership()));
            set_member(raft, &members, asker.id, member).await;
            None
        }
    }
}

/// Marks a replica as leaving, unless the membership has changed since the entry `as_of`. A request
/// that was held up on its way therefore cannot overrule a later [`keep`].
pub(crate) async fn remove(
    log: &Log,
    raft: &Raft,
    id: AnchorId,
    as_of: Option<LogId>,
) -> Option<Removal> {
    let (members, _) = committed_members(log, raft).await?;
    let member = match members.get_node(&id) {
        None if removed_at(&members, id).is_none() => return Some(Removal::Unknown),
        Some(member) if !member.leaving => member,
        _ => return Some(Removal::Ordered),
    };
    if !can_spare(&members, id) {
        return Some(Removal::TooFew);
    }
    let leaving = Member { leaving: true, ..member.clone() };
    let is_marked = *members.log_id() == as_of && set_member(raft, &members, id, leaving).await;
    is_marked.then_some(Removal::Ordered)
}

/// Calls off a replica's removal. Returns false if it is too late, because the replica is no longer
/// listed or may have been told to stop.
pub(crate) async fn keep(log: &Log, raft: &Raft, id: AnchorId) -> Option<bool> {
    let (members, _) = committed_members(log, raft).await?;
    let Some(member) = members.get_node(&id).filter(|it| it.consulted || !it.leaving) else {
        return Some(false);
    };
    // The entry is written even if it changes nothing, to outdate any request to remove the replica.
    let staying = Member { leaving: false, ..member.clone() };
    set_member(raft, &members, id, staying).await.then_some(true)
}

/// Records what a replica says of itself.
pub(crate) async fn describe(
    log: &Log,
    raft: &Raft,
    id: AnchorId,
    Description { witness, site }: Description,
) -> Option<()> {
    let (members, _) = committed_members(log, raft).await?;
    let member = Member { witness, site, ..members.get_node(&id)?.clone() };
    set_member(raft, &members, id, member).await.then_some(())
}
