//! The leader's task that changes the membership: it keeps enough healthy voters, and takes
//! away the replicas that are leaving.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use futures::FutureExt;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::Precondition;
use openraft::{
    ChangeMembers, EntryPayload, Instant as _, LogIdOptionExt, Membership, RaftMetrics,
};
use protocol::AnchorId;
use tokio::time::{Instant, sleep, timeout};

use crate::applier::{Applier, Raft};
use crate::cluster::Cluster;
use crate::condition::Condition;
use crate::membership::handover;
use crate::membership::policy::{Change, Health, Member, MemberState, next_change};
use crate::membership::removals::unlist;
use crate::membership::silence::absent_voters;
use crate::raft::{LEASE, Members, TICK, Types, last_held};

const BETWEEN_CHANGES: Duration = Duration::from_millis(100);
/// How long a demotion waits for the disks of the remaining voters, before the next change is chosen afresh.
const AWAIT_DISKS_FOR: Duration = Duration::from_secs(10);

/// Makes one change at a time, for as long as this replica leads.
pub(crate) async fn run(
    cluster: &Cluster,
    condition: &Condition,
    applier: &Applier,
    raft: &Raft,
) -> Infallible {
    let (mut led_since, mut listed_since) = (Instant::now(), BTreeMap::new());
    let mut last_followed = Instant::now();
    loop {
        sleep(BETWEEN_CHANGES).await;
        let leader = cluster.status().leader;
        if leader != Some(cluster.settings.id) {
            (led_since, listed_since) = (Instant::now(), BTreeMap::new());
            last_followed = leader.map_or(last_followed, |_| led_since);
            continue;
        }
        // The last leader gets as long to come back as a follower would. The election is part of that time, or a
        // slow one would put off the demotion that makes restarts safe.
        if last_followed.elapsed() <= LEASE {
            continue;
        }
        let absent = absent_voters(cluster, condition, raft).await;
        // A new leader changes nothing until it has had time to hear from every member.
        if led_since.elapsed() <= LEASE {
            continue;
        }
        loop {
            let metrics = raft.metrics().borrow_watched().clone();
            let members = &metrics.membership_config;
            let since = |id| listed_since.get(id).copied().unwrap_or_else(Instant::now);
            listed_since = members.nodes().map(|(id, _)| (*id, since(id))).collect();
            let Some(replicas) = inspect(cluster, applier, &metrics, &listed_since, &absent) else {
                break;
            };
            let Some(change) = next_change(&replicas) else { break };
            if !make(cluster, raft, members, &replicas, change).await {
                break;
            }
            tracing::info!(?change, "changed the membership");
            // While a dead voter is unlocked and consulted, a restart would wait for it. So the next step
            // follows at once.
            if !matches!(change, Change::Unlock | Change::Demote(_)) {
                break;
            }
            sleep(TICK).await;
        }
    }
}

/// The state of every member, if this replica leads. `listed_since` says when this leader first knew
/// of each, since only a learner's silence after that counts against it. `absent` is what the voters
/// have found of each other.
fn inspect(
    cluster: &Cluster,
    applier: &Applier,
    metrics: &RaftMetrics<Types>,
    listed_since: &BTreeMap<AnchorId, Instant>,
    absent: &BTreeMap<AnchorId, Health>,
) -> Option<BTreeMap<AnchorId, MemberState>> {
    let (heard, members) = (metrics.heartbeat.as_ref()?, &metrics.membership_config);
    let votes = |id: &AnchorId| members.voter_ids().any(|voter| voter == *id);
    let health = |id: &AnchorId| {
        let silence = heard.get(id).copied().flatten().map_or(Duration::MAX, |at| at.elapsed());
        match silence.min(listed_since[id].elapsed()) {
            _ if *id == cluster.settings.id => Health::Leading,
            _ if cluster.is_following(metrics, *id) => Health::Following,
            _ if votes(id) => absent.get(id).copied().unwrap_or(Health::Behind),
            silence if silence > cluster.settings.replace_after => Health::Lost,
            _ => Health::Behind,
        }
    };
    let replicas = members.nodes().map(|(id, member)| {
        let Member { consulted, leaving, witness, locked, .. } = *member;
        let (site, voter) = (member.site.clone(), votes(id));
        // A learner that the machine does not accept yet counts as one that is still catching up.
        let may_vote = voter || witness || applier.may_vote(*id);
        let health = health(id).min(if may_vote { Health::Leading } else { Health::Behind });
        (*id, MemberState { site, voter, consulted, leaving, witness, locked, health })
    });
    Some(replicas.collect())
}

/// Proposes one change, and returns whether it was committed. Raft refuses a change until the one
/// before it has been committed.
async fn make(
    cluster: &Cluster,
    raft: &Raft,
    members: &Members,
    replicas: &BTreeMap<AnchorId, MemberState>,
    change: Change,
) -> bool {
    let mut nodes: BTreeMap<_, _> = members.nodes().map(|(id, it)| (*id, it.clone())).collect();
    let mut voters: BTreeSet<_> = members.voter_ids().collect();
    match change {
        Change::TransferLeadership => {
            handover::transfer(cluster, raft).await;
            return false;
        }
        Change::Consult(id) | Change::StopConsulting(id) => {
            let consulted = change == Change::Consult(id);
            let member = Member { consulted, ever_consulted: true, ..nodes[&id].clone() };
            return set_member(raft, members, id, member).await;
        }
        Change::Promote(id) => _ = voters.insert(id),
        Change::Demote(id) => {
            voters.remove(&id);
            if !can_commit_without(cluster, raft, &voters, id).await {
                return false;
            }
        }
        Change::Lock | Change::LockWithoutTheDead | Change::Unlock => {
            for (id, member) in &mut nodes {
                member.locked = change.locks(&replicas[id]);
            }
            let change = ChangeMembers::SetNodes(nodes);
            return raft.change_membership_if(change, true, unchanged(members)).await.is_ok();
        }
        Change::Remove(id) => {
            unlist(&mut nodes, id, cluster.settings.id, members.log_id().next_index());
            let change = ChangeMembers::ReplaceAllNodes(nodes);
            return raft.change_membership_if(change, true, unchanged(members)).await.is_ok();
        }
    }
    let next = Membership::new(vec![voters], nodes).expect("every voter is a member");
    raft.append_membership(next, EntryPayload::Blank, unchanged(members)).await.is_ok()
}

/// Whether most of the `remaining` voters store a new entry. A demotion takes effect as soon as it is logged,
/// so if they could not commit it, nothing could undo it either. Only a new entry shows that they can: a voter
/// whose disk hangs still answers heartbeats, and in an idle cluster it has every entry.
///
/// It is also false if the `demoted` voter comes back meanwhile, since the reason for its demotion may be gone.
async fn can_commit_without(
    cluster: &Cluster,
    raft: &Raft,
    remaining: &BTreeSet<AnchorId>,
    demoted: AnchorId,
) -> bool {
    let metrics = raft.metrics();
    let follows = || cluster.is_following(&metrics.borrow_watched(), demoted);
    // No earlier entry counts, even an uncommitted one: a follower may have stored it before its disk hung.
    let (followed, last_index) = (follows(), metrics.borrow_watched().last_log_index);
    let has_stored =
        |id: &&AnchorId| last_held(&metrics.borrow_watched(), **id).index() > last_index;
    let have_most_stored = || 2 * remaining.iter().filter(has_stored).count() > remaining.len();
    let has_returned = || !followed && follows();
    let waiting = async {
        while cluster.is_led_here() && !have_most_stored() && !has_returned() {
            sleep(TICK).await;
        }
    };
    // The entry's commit is not awaited, since that may need a slow voter which the remaining quorum does not.
    let writing = raft.write_blank().then(|_| pending());
    tokio::select! {
        biased;
        () = writing => {}
        _ = timeout(AWAIT_DISKS_FOR, waiting) => {}
    }
    have_most_stored() && !has_returned()
}

pub(super) async fn set_member(
    raft: &Raft,
    members: &Members,
    id: AnchorId,
    member: Member,
) -> bool {
    let change = ChangeMembers::SetNodes([(id, member)].into());
    raft.change_membership_if(change, true, unchanged(members)).await.is_ok()
}

pub(crate) fn unchanged(members: &Members) -> [Precondition<Types>; 1] {
    [Precondition::LastMembershipLogId { last_membership_log_id: *members.log_id() }]
}
