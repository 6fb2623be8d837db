//! How the voters decide that one of them is gone.
//!
//! The leader's own hearing is not enough. If the fault is the leader's, it would take the vote of a
//! healthy anchor, and its own death would then stop the service. And each new leader would count
//! the silence from zero. So every voter listens for every other all the time, and the leader asks
//! them all before it takes a vote.
//!
//! A voter that has closed its links to all the others, and whose port refuses them, is not waited for
//! as long. Its process has ended, so it can vote again only after hearing from all of them, and its
//! vote can stand in for none. A mistake risks no entry, since it is safe to take any vote.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join_all, try_join, try_join_all};
use openraft::async_runtime::WatchReceiver;
use protocol::AnchorId;
use tokio::time::{Instant, sleep, timeout};

use crate::applier::Raft;
use crate::cluster::Cluster;
use crate::condition::Condition;
use crate::membership::hearing::Heard;
use crate::membership::policy::{Health, Member, any_quorum_resumes};
use crate::raft::{HEARTBEAT, LEASE, TICK};
use crate::rpc::messages::{Reply, Request, Silence};
use crate::{Settings, lock};

/// A voter whose process is stopped, as by a debugger or by swapping, is taken for dead after this
/// long.
const LONGEST_STOP: Duration = Duration::from_secs(300);

/// On fast disks, the leader begins to ask about a voter within this time of its end.
const NOTICED_WITHIN: Duration = Duration::from_millis(400);

/// How long a voter goes on calling another before it gives up.
fn attempt_time(settings: &Settings) -> Duration {
    settings.replace_after / 10
}

fn other_witnesses(cluster: &Cluster) -> BTreeMap<AnchorId, Member> {
    let members = cluster.members();
    let others =
        members.nodes().filter(|(id, member)| member.witness && **id != cluster.settings.id);
    others.map(|(id, member)| (*id, member.clone())).collect()
}

/// See [`Replica::hears`](crate::Replica::hears). One round of calls can take an attempt and a half.
pub(crate) fn hears(cluster: &Cluster, id: AnchorId) -> bool {
    id == cluster.settings.id || was_heard_within(cluster, id, 3 * attempt_time(&cluster.settings))
}

fn was_heard_within(cluster: &Cluster, id: AnchorId, time: Duration) -> bool {
    matches!(lock(&cluster.hearing.0).get(&id), Some(Heard::At(at)) if at.elapsed() < time)
}

/// Keeps [`Cluster::hearing`] up to date for every witness, and for every voter while this replica votes.
pub(crate) async fn listen(cluster: &Cluster, raft: &Raft) -> Infallible {
    loop {
        sleep(attempt_time(&cluster.settings) / 2).await;
        let votes = cluster.members().voter_ids().any(|id| id == cluster.settings.id);
        let mut others = if votes { cluster.other_voters() } else { BTreeMap::new() };
        others.extend(other_witnesses(cluster));
        lock(&cluster.hearing.0).retain(|id, _| others.contains_key(id));
        let calls = others.iter().map(async |(&id, member)| {
            lock(&cluster.hearing.0).entry(id).or_insert(Heard::NotSince(Instant::now()));
            // Between a leader and its followers, Raft's heartbeats say as much as a call would.
            let leads = cluster.status().leader == Some(id);
            let follows = cluster.is_following(&raft.metrics().borrow_watched(), id);
            if leads || follows || answers(cluster, id, member).await {
                lock(&cluster.hearing.0).insert(id, Heard::At(Instant::now()));
            }
        });
        join_all(calls).await;
    }
}

/// Whether a voter can be reached now, and takes part in this ledger.
async fn answers(cluster: &Cluster, id: AnchorId, member: &Member) -> bool {
    let (connection, time) = (cluster.connections.get(id, member), attempt_time(&cluster.settings));
    // Either voter may lead next, and dialling only then would add three round trips to a failover.
    connection.bulk.dial_ahead();
    let calling = async {
        while connection.control.call(Request::Probe).await.is_err() {
            sleep(HEARTBEAT.max(time / 10)).await;
        }
    };
    timeout(time, calling).await.is_ok()
}

/// Whether a voter answers now, and has lately called this one too, as every voter does that can.
pub(super) async fn is_connected(cluster: &Cluster, id: AnchorId, member: &Member) -> bool {
    let lately = 3 * attempt_time(&cluster.settings);
    answers(cluster, id, member).await && cluster.callers.called_within(id, lately)
}

/// Whether the voter's silence would be too short even after one more attempt to reach it.
fn was_heard_lately(cluster: &Cluster, id: AnchorId) -> bool {
    was_heard_within(cluster, id, cluster.settings.replace_after - attempt_time(&cluster.settings))
}

/// Whether this replica might wait for every other voter after a restart.
fn would_await_all(cluster: &Cluster) -> bool {
    !cluster.settings.trust_disk && !any_quorum_resumes(&cluster.members())
}

/// Whether a voter's process may have ended, so that a restart of this replica would stop the service.
/// It would not with five voters, of whom three would go on.
fn may_have_ended(cluster: &Cluster, id: AnchorId) -> bool {
    let voters = cluster.members().voter_ids().count();
    would_await_all(cluster) && (3..5).contains(&voters) && cluster.connections.has_hung_up(id)
}

/// Returns once a voter whose process has ended has had its time to come back. That counts from its last call, so
/// a slow election does not put off the demotion which makes the others' restarts safe.
async fn time_to_restart(cluster: &Cluster, id: AnchorId) {
    sleep(LEASE).await;
    while cluster.callers.called_within(id, NOTICED_WITHIN + attempt_time(&cluster.settings)) {
        sleep(TICK).await;
    }
}

/// What this replica can say of a voter's silence. `None` if it hears that voter.
///
/// It always tries once more, since the silence may have been its own pause, or a partition that has
/// just healed.
pub(crate) async fn testify(
    cluster: &Cluster,
    condition: &Condition,
    id: AnchorId,
) -> Option<Silence> {
    let member = cluster.other_voters().remove(&id)?;
    let (links, time) = (&cluster.connections.links, attempt_time(&cluster.settings));
    let address = cluster.connections.address(id, &member);
    let refuses =
        async || may_have_ended(cluster, id) && links.is_refused(address, LEASE / 4).await;
    let did_refuse = refuses().await;
    if !did_refuse && was_heard_lately(cluster, id) {
        return None;
    }
    let port = links.is_listening(address, time);
    let stays_silent = async {
        tokio::select! {
            biased;
            answers = answers(cluster, id, &member) => if answers { Err(()) } else { Ok(()) },
            () = time_to_restart(cluster, id), if did_refuse => Ok(()),
        }
    };
    let ((), is_listening) = try_join(stays_silent, port.map(Ok)).await.ok()?;
    let has_ended = did_refuse && refuses().await && !cluster.callers.called_within(id, time);
    let time = lock(&cluster.hearing.0).get(&id).map_or(Duration::ZERO, |heard| heard.silence());
    let is_stopping = condition.is_stopping();
    let trusts_disk = cluster.settings.trust_disk;
    Some(Silence { time, is_listening, has_ended, trusts_disk, is_stopping })
}

/// Has the leader take the vote of any voter that keeps it only because its process still exists,
/// since this replica's restart would wait for that voter. Gives up after a few seconds.
pub(crate) async fn prepare_to_stop(cluster: &Cluster) {
    let mut silent = lock(&cluster.hearing.0).clone();
    silent.retain(|_, heard| heard.silence() >= cluster.settings.replace_after);
    let is_awaited = |id| cluster.members().get_node(id).is_some_and(|it| it.consulted);
    let can_change = || would_await_all(cluster) && cluster.status().leader.is_some();
    let deadline = Instant::now() + 4 * attempt_time(&cluster.settings);
    while silent.keys().any(is_awaited) && can_change() && Instant::now() < deadline {
        sleep(HEARTBEAT).await;
    }
}

/// The voters that do not answer this leader, if commits wait for a slow one in their place. The others are
/// not asked, since requests are being refused, whoever else may hear those voters.
fn missed_voters(
    cluster: &Cluster,
    condition: &Condition,
    raft: &Raft,
) -> BTreeMap<AnchorId, Health> {
    if !condition.role().has_slow_quorum() {
        return BTreeMap::new();
    }
    let is_recent = |at| cluster.delays().is_within(2 * attempt_time(&cluster.settings), at);
    let answers =
        |id| cluster.last_answer(&raft.metrics().borrow_watched(), id).is_some_and(is_recent);
    let missed = cluster.other_voters().into_iter().filter(|(id, it)| !it.leaving && !answers(*id));
    missed.map(|(id, _)| (id, Health::Missed)).collect()
}

/// The voters that are [`Health::Missed`], [`Health::Lost`] or [`Health::Away`]. It takes about a second if
/// any voter is in doubt.
pub(super) async fn absent_voters(
    cluster: &Cluster,
    condition: &Condition,
    raft: &Raft,
) -> BTreeMap<AnchorId, Health> {
    let missed = missed_voters(cluster, condition, raft);
    if !missed.is_empty() {
        return missed;
    }
    let mut doubted = cluster.other_voters();
    doubted.retain(|&id, member| {
        let follows = cluster.is_following(&raft.metrics().borrow_watched(), id);
        !follows
            && !member.leaving
            && (may_have_ended(cluster, id) || !was_heard_lately(cluster, id))
    });
    let verdicts =
        doubted.into_keys().map(async |id| Some((id, judge(cluster, condition, id).await?)));
    join_all(verdicts).await.into_iter().flatten().collect()
}

/// A voter is absent if all the others say that its process has ended, or if most voters say that it
/// has long been silent and none says that it is not.
async fn judge(cluster: &Cluster, condition: &Condition, id: AnchorId) -> Option<Health> {
    let (voters, others) = (Vec::from_iter(cluster.members().voter_ids()), cluster.other_voters());
    let questions = voters.iter().filter(|voter| **voter != id).map(async |&voter| {
        let question = async {
            let Some(member) = others.get(&voter) else {
                return Some(testify(cluster, condition, id).await);
            };
            match cluster.connections.get(voter, member).control.call(Request::Silence(id)).await {
                Ok(Reply::Silence(silence)) => Some(silence),
                _ => None,
            }
        };
        match timeout(attempt_time(&cluster.settings) + LEASE, question).await {
            Ok(Some(silence)) => silence.map(Some).ok_or("it is heard"),
            _ => Ok(None),
        }
    });
    let silences = Vec::from_iter(try_join_all(questions).await.ok()?.into_iter().flatten());
    if silences.iter().filter(|it| it.has_ended).count() + 1 == voters.len() {
        return Some(Health::Lost);
    }
    let longest = silences.iter().map(|silence| silence.time).max()?;
    if 2 * silences.len() <= voters.len() || longest < cluster.settings.replace_after {
        return None;
    }
    let is_stopped = longest < LONGEST_STOP && silences.iter().any(|it| it.is_listening);
    let is_restart_coming = silences.iter().any(|it| it.is_stopping);
    let delays_no_restart = silences.iter().all(|it| it.trusts_disk);
    let may_keep_vote = (is_stopped && !is_restart_coming) || delays_no_restart;
    Some(if may_keep_vote { Health::Away } else { Health::Lost })
}
