//! How the leader answers requests to join the cluster, to leave it, and to stay after all.
//!
//! An anchor with an empty log may be new, may have been emptied by an operator who wants it back, or
//! may have been removed before it was sent any entry. Only the last must be refused. So before it
//! asks to be added, it writes on its disk how far the log had come, and the membership records when
//! each anchor was removed. A request that is older than the removal of its anchor is refused.

use openraft::{LogIdOptionExt, ReadPolicy};
use protocol::AnchorId;

use crate::applier::Raft;
use crate::membership::controller::set_member;
use crate::membership::policy::Member;
use crate::node::Node;
use crate::raft::{LogId, Members};
use crate::rpc::messages::{Description, Registered, Registration, Removal};
use crate::versions;

/// The most replicas in a cluster, which bounds every list of anchors. It is far more than one
/// leader could keep up to date.
const MAX_REPLICAS: usize = 512;

/// The membership, if this replica leads and that membership is committed. Also returns an entry
/// that covers all that is committed.
async fn committed_members(node: &Node, raft: &Raft) -> Option<(Members, LogId)> {
    let read = raft.get_read_linearizer(ReadPolicy::ReadIndex).await.ok()?;
    let (members, committed) = (node.log.summary().members, *read.read_log_id().log_id());
    (*members.log_id() <= Some(committed)).then_some((members, committed))
}

/// Answers a replica that asks whether it is a learner, and adds it if it is new. `None` if this
/// replica does not lead, or the asker must ask again.
pub(crate) async fn register(node: &Node, raft: &Raft, asker: Registration) -> Option<Registered> {
    let (members, floor) = committed_members(node, raft).await?;
    // A lone replica accepts newcomers only if its cluster has an id of its own. Otherwise it has
    // the id that all lone replicas share, and could be confused with any of them.
    let cannot_grow = node.settings.is_lone() && node.settings.cluster.is_none();
    let closed = cannot_grow || members.nodes().count() >= MAX_REPLICAS;
    match (members.get_node(&asker.id), asker.address) {
        (Some(Member { consulted: true, .. }), _) => None,
        (Some(Member { leaving: true, .. }), _) | (None, None) => Some(Registered::Removed),
        (Some(_), _) => Some(Registered::Learner { ballot: floor.leader_id, floor }),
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
            let member = Member { address, site, version, witness, ..Member::default() };
            set_member(raft, &members, asker.id, member).await;
            None
        }
    }
}

/// Marks a replica as leaving, unless the membership has changed since the entry `as_of`. A request
/// that was held up on its way therefore cannot overrule a later [`keep`].
pub(crate) async fn remove(
    node: &Node,
    raft: &Raft,
    id: AnchorId,
    as_of: Option<LogId>,
) -> Option<Removal> {
    let (members, _) = committed_members(node, raft).await?;
    let member = match members.get_node(&id) {
        None if removed_at(&members, id).is_none() => return Some(Removal::Unknown),
        Some(member) if !member.leaving => member,
        _ => return Some(Removal::Ordered),
    };
    // Two must stay, since each anchor needs another as its standby. But a lone voter loses nothing
    // with a newcomer that never came to be one.
    let has_other_voters = members.voter_ids().count() > 1;
    let is_needed = member.ever_consulted || has_other_voters;
    // Nor can such a newcomer take the place of one that did. The voter's log would look as if it had
    // never grown, and so would give way to the older log of the replica that was removed.
    let stays = |it: &Member| !it.leaving && (it.ever_consulted || has_other_voters);
    // A witness cannot take the place of an anchor either.
    let counts = |it: &Member| stays(it) && (member.witness || !it.witness);
    if is_needed && members.nodes().filter(|(_, other)| counts(other)).count() <= 2 {
        return Some(Removal::TooFew);
    }
    let leaving = Member { leaving: true, ..member.clone() };
    let is_marked = *members.log_id() == as_of && set_member(raft, &members, id, leaving).await;
    is_marked.then_some(Removal::Ordered)
}

/// Calls off a replica's removal. Returns false if it is too late, because the replica is no longer
/// listed or may have been told to stop.
pub(crate) async fn keep(node: &Node, raft: &Raft, id: AnchorId) -> Option<bool> {
    let (members, _) = committed_members(node, raft).await?;
    let Some(member) = members.get_node(&id).filter(|it| it.consulted || !it.leaving) else {
        return Some(false);
    };
    // The entry is written even if it changes nothing, to outdate any request to remove the replica.
    let staying = Member { leaving: false, ..member.clone() };
    set_member(raft, &members, id, staying).await.then_some(true)
}

/// Records what a replica says of itself.
pub(crate) async fn describe(
    node: &Node,
    raft: &Raft,
    id: AnchorId,
    Description { witness, site }: Description,
) -> Option<()> {
    let (members, _) = committed_members(node, raft).await?;
    let member = Member { witness, site, ..members.get_node(&id)?.clone() };
    set_member(raft, &members, id, member).await.then_some(())
}

fn removed_at(members: &Members, id: AnchorId) -> Option<u64> {
    members.nodes().filter_map(|(_, member)| member.removals.get(&id).copied()).max()
}
