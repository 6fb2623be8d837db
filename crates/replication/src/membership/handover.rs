//! How a leader hands the leadership to another voter.
//!
//! A successor campaigns with no pre-vote, so one that cannot win deposes the leader for nothing. That it
//! answers the leader does not show that it reaches anyone else, so each candidate is asked first.
//!
//! A witness, a vetoed replica and one that the others cannot call must all be able to win an election, since
//! any may have the longest log of a quorum. They then lead only until another voter can. `deputy` says how
//! the cluster serves under a witness meanwhile.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::ready;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join;
use futures::stream::FuturesUnordered;
use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use protocol::AnchorId;
use tokio::time::{sleep, timeout};

use crate::Status;
use crate::applier::Raft;
use crate::cluster::Cluster;
use crate::condition::Condition;
use crate::membership::silence::is_connected;
use crate::raft::{HEARTBEAT, TICK, last_held};
use crate::rpc::messages::Request;

/// The time for finding a successor, and then again for its election.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);
const BETWEEN_CHECKS: Duration = Duration::from_millis(50);
/// A handover has succeeded once another voter has led for this long. Voters that are all as badly
/// connected therefore come to pass the leadership on no more often than this.
const SETTLED_AFTER: Duration = Duration::from_secs(10);
/// How long a voter is passed over after a handover to it has failed. Each further failure doubles that.
const FIRST_BACKOFF: Duration = Duration::from_secs(1);
const LONGEST_BACKOFF: Duration = Duration::from_secs(600);

/// If this replica leads, has another voter take over, if one can.
pub(crate) async fn transfer(cluster: &Cluster, raft: &Raft) {
    if !cluster.is_led_here() {
        return;
    }
    let (metrics, mut ranked) =
        (raft.metrics().borrow_watched().clone(), Vec::from_iter(candidates(cluster)));
    ranked.sort_by_key(|&id| (cluster.is_following(&metrics, id), last_held(&metrics, id)));
    // The voter with the most entries is asked first, but the others do not wait long for its answer.
    let offers = (0..).zip(ranked.into_iter().rev()).map(async |(place, id)| {
        sleep(HEARTBEAT * place).await;
        is_ready(cluster, raft, id).await.then_some(id)
    });
    let mut able = FuturesUnordered::from_iter(offers).filter_map(ready);
    if let Ok(Some(successor)) = timeout(TRANSFER_TIMEOUT, able.next()).await {
        transfer_to(cluster, raft, successor).await;
    }
}

/// Hands the leadership on whenever this replica has it and should not keep it.
pub(crate) async fn pass_on(cluster: &Cluster, condition: &Condition, raft: &Raft) -> Infallible {
    let (mut status, mut backoffs) = (cluster.watch_status(), BTreeMap::new());
    loop {
        let leader = status.borrow_and_update().leader;
        if !cluster.is_led_here() {
            let is_settled = timeout(SETTLED_AFTER, status.changed()).await.is_err();
            if is_settled && leader.is_some() {
                backoffs.clear();
            }
        } else if condition.is_fit() {
            sleep(BETWEEN_CHECKS).await;
        } else if let Some(successor) = await_successor(cluster, condition, raft, &backoffs).await {
            if condition.role().is_unreached() {
                tracing::warn!(
                    "this anchor leaves the leadership to the other voters: they cannot reach its port"
                );
            }
            let backoff = backoffs.entry(successor).or_default();
            *backoff = (*backoff * 2).clamp(FIRST_BACKOFF, LONGEST_BACKOFF);
            transfer_to(cluster, raft, successor).await;
        }
    }
}

/// The first voter that is ready to lead. `None` if the members change first, or none is needed any more.
async fn await_successor(
    cluster: &Cluster,
    condition: &Condition,
    raft: &Raft,
    backoffs: &BTreeMap<AnchorId, Duration>,
) -> Option<AnchorId> {
    let (mut status, mut members) = (cluster.watch_status(), cluster.watch_members());
    let mut offers = FuturesUnordered::from_iter(candidates(cluster).map(async |id| {
        if let Some(backoff) = backoffs.get(&id) {
            sleep(*backoff).await;
        }
        while !is_ready(cluster, raft, id).await {
            sleep(BETWEEN_CHECKS).await;
        }
        id
    }));
    let becoming_fit = async {
        while !condition.is_fit() {
            sleep(BETWEEN_CHECKS).await;
        }
    };
    tokio::select! {
        biased;
        _ = status.wait_for(|it| it.leader != Some(cluster.settings.id)) => None,
        () = becoming_fit => None,
        _ = members.changed() => None,
        Some(successor) = offers.next() => Some(successor),
    }
}

/// Whether this replica is fit to lead, and it and a quorum can call one another.
pub(crate) async fn could_lead(cluster: &Cluster, condition: &Condition) -> bool {
    condition.is_fit() && !cluster.connections.is_muted() && reaches_quorum(cluster, None).await
}

/// Whether this replica and a quorum can call one another, not counting the voter that is `left_out`.
pub(crate) async fn reaches_quorum(cluster: &Cluster, left_out: Option<AnchorId>) -> bool {
    let mut others = cluster.other_voters();
    let needed = others.len().div_ceil(2);
    others.retain(|id, _| Some(*id) != left_out);
    let calls = others.iter().map(|(id, member)| is_connected(cluster, *id, member));
    let connected = FuturesUnordered::from_iter(calls).filter(|it| ready(*it));
    connected.take(needed).count().await == needed
}

/// The other voters that have a model. Those that are leaving count only if there is no other.
fn candidates(cluster: &Cluster) -> impl Iterator<Item = AnchorId> + use<> {
    let mut voters = cluster.other_voters();
    voters.retain(|_, it| !it.witness);
    let one_stays = voters.values().any(|it| !it.leaving);
    voters.retain(|_, it| !(it.leaving && one_stays));
    voters.into_keys()
}

/// Whether a voter could win an election. It could not without the whole log, so this waits for that.
async fn is_ready(cluster: &Cluster, raft: &Raft, id: AnchorId) -> bool {
    let metrics = raft.metrics();
    let last = metrics.borrow_watched().last_log_index;
    let held = || last_held(&metrics.borrow_watched(), id);
    let copying = async {
        while held().index() < last {
            sleep(TICK / 5).await;
        }
    };
    let both = join(cluster.ask_other(raft, id, Request::CouldLead), copying);
    matches!(timeout(TRANSFER_TIMEOUT, both).await, Ok((Some(_), ())))
}

async fn transfer_to(cluster: &Cluster, raft: &Raft, successor: AnchorId) {
    _ = raft.trigger().transfer_leader(successor).await;
    let succeeded = |now: &Status| now.leader.is_some_and(|id| id != cluster.settings.id);
    _ = timeout(TRANSFER_TIMEOUT, cluster.watch_status().wait_for(succeeded)).await;
}
