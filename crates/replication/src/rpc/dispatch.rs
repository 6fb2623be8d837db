//! How a request reaches Raft: on this replica, or on whichever leads.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use protocol::AnchorId;
use tokio::time::{sleep, timeout};

use crate::elections::longer_logs;
use crate::membership::standing::Hold;
use crate::membership::{handover, requests, silence};
use crate::node::Node;
use crate::rpc::messages::{Reply, Request};
use crate::rpc::reads;
use crate::{Status, Unavailable};

/// A request made during an election waits this long for its result.
const WAIT_FOR_LEADER: Duration = Duration::from_millis(250);
/// How long a request waits for a leader that is alive but cannot commit, as when most disks hang.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A pause after a request is refused. Refusals can be instant and callers retry in a loop, which
/// would otherwise spin.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(10);

/// Has the leader commit a proposal or confirm a read, and waits for the local machine to get there.
pub(crate) async fn through_leader(node: &Node, request: Request) -> Result<Bytes, Unavailable> {
    let mut status = node.cluster.watch_status();
    let led = status.wait_for(|status| status.leader.is_some());
    let led = timeout(WAIT_FOR_LEADER, led).await.ok().and_then(|led| led.ok().map(|led| *led));
    let Some(Status { leader: Some(leader), term, .. }) = led else {
        return Err(Unavailable);
    };
    if node.versions.is_too_old(&node.cluster.members()) {
        sleep(PAUSE_AFTER_REFUSAL).await;
        return Err(Unavailable);
    }
    let deposed = status.wait_for(|now| (now.leader, now.term) != (Some(leader), term));
    let done = async {
        let Some(Reply::Committed { index, outcome }) = ask_member(node, leader, request).await
        else {
            sleep(PAUSE_AFTER_REFUSAL).await;
            return Err(Unavailable);
        };
        node.applier.reaches(index).await;
        // An operator who sees this replica answer may go on to empty another's disk.
        node.standing.until_whole().await;
        Ok(outcome)
    };
    tokio::select! {
        biased;
        done = timeout(REQUEST_TIMEOUT, done) => done.unwrap_or(Err(Unavailable)),
        _ = deposed => Err(Unavailable),
    }
}

/// Takes a request to any member, which may be this replica.
pub(crate) async fn ask_member(node: &Node, id: AnchorId, request: Request) -> Option<Reply> {
    if id == node.settings.id {
        return ask_raft(node, request).await;
    }
    node.cluster.ask_other(node.raft.get()?, id, request).await
}

/// Answers a request that needs Raft, from another replica or from this one. The rare requests are
/// boxed, since every proposal holds this future.
pub(crate) async fn ask_raft(node: &Node, request: Request) -> Option<Reply> {
    if matches!(request, Request::NewestVersion) {
        return offer_version(node).boxed().await.map(Reply::NewestVersion);
    }
    let raft = node.raft.get()?;
    let Node { cluster, condition, log, standing, .. } = node;
    let reply = match request {
        Request::Report
        | Request::SwapReports(_)
        | Request::Introduction
        | Request::Order(..)
        | Request::NewestVersion
        | Request::Credentials(_)
        | Request::Pull(_)
        | Request::Chunk(_)
        | Request::Install(..) => {
            return None;
        }
        Request::Digest(index) => Reply::Digest(node.applier.checkpoints.digest_at(index).await?),
        Request::Confirmed(confirmation) => {
            node.applier.checkpoints.add_confirmation(confirmation);
            Reply::Received
        }
        Request::Ping | Request::ReadIndex | Request::SecondedRead(..)
            if condition.role().is_stalled() || node.applier.checkpoints.is_in_doubt() =>
        {
            return None;
        }
        Request::Ping
        | Request::ReadIndex
        | Request::SecondedRead(..)
        | Request::Propose(_)
        | Request::ProposeBlank
            if node.appointments.is_lacking(cluster) =>
        {
            return None;
        }
        Request::Ping => Reply::Applied(cluster.is_led_here().then(|| node.applier.count())?),
        Request::CouldLead => {
            handover::could_lead(cluster, condition).boxed().await.then_some(Reply::Received)?
        }
        Request::QuorumWithout(id) => {
            handover::reaches_quorum(cluster, Some(id)).boxed().await.then_some(Reply::Received)?
        }
        Request::Deputize(id, model) => {
            node.appointments.appoint(cluster, raft, id, model).then_some(Reply::Received)?
        }
        Request::Register(_) if condition.is_vetoed() => return None,
        Request::Register(asker) => {
            Reply::Registered(requests::register(&node.settings, log, raft, asker).boxed().await?)
        }
        Request::Remove(id, as_of) => {
            Reply::Removing(requests::remove(log, raft, id, as_of).boxed().await?)
        }
        Request::Keep(id) => Reply::Kept(requests::keep(log, raft, id).boxed().await?),
        Request::Describe(id, description) => requests::describe(log, raft, id, description)
            .boxed()
            .await
            .map(|()| Reply::Received)?,
        Request::Probe => log.ballot_durable().await.map(|()| Reply::Received).ok()?,
        Request::Silence(id) => {
            Reply::Silence(silence::testify(cluster, condition, id).boxed().await)
        }
        Request::PreVote(_) if log.is_saving_ballot() => return None,
        Request::PreVote(request) if standing.floor.admits(request.last_log_id) => {
            Reply::Voted(node.elections.pre_vote(cluster, raft, request).boxed().await?)
        }
        Request::Vote(request) if standing.floor.admits(request.last_log_id) => {
            Reply::Voted(node.elections.vote(cluster, raft, request).boxed().await?)
        }
        Request::TransferLeader(request) if standing.floor.admits(log.last()) => {
            Reply::LeaderTransferred(raft.handle_transfer_leader(request).await.ok()?)
        }
        Request::PreVote(_) | Request::Vote(_) | Request::TransferLeader(_) => return None,
        Request::LogEnd => Reply::LogEnd(longer_logs::own_end(cluster, log)?),
        Request::Fetch(fetch) => {
            Reply::Fetched(Box::new(longer_logs::supply(cluster, log, raft, fetch).boxed().await?))
        }
        Request::Append(append) => {
            Reply::Appended(raft.append_entries(append).await.ok()?.map_err(Into::into))
        }
        Request::ProposeBlank => {
            let written = raft.write_blank().boxed().await.ok()?;
            Reply::Committed { index: written.log_id.index, outcome: Bytes::new() }
        }
        Request::Propose(command) => {
            let written = raft.client_write(command).await.ok()?;
            Reply::Committed { index: written.log_id.index, outcome: written.data }
        }
        Request::Repeat(command, logged_at) => {
            let read @ Reply::Committed { index, .. } = reads::confirm(raft).boxed().await? else {
                return None;
            };
            node.applier.reaches(index).await;
            if !node.applier.may_repeat(&command.bytes, logged_at) {
                tracing::warn!("a dropped revocation or erasure is too old to be repeated safely");
                return Some(read);
            }
            let written = raft.client_write(command).boxed().await.ok()?;
            Reply::Committed { index: written.log_id.index, outcome: written.data }
        }
        Request::ReadIndex => reads::confirm(raft).await?,
        Request::SecondedRead(by, ballot) => {
            reads::confirm_seconded(cluster, log, raft, by, ballot).boxed().await?
        }
    };
    if matches!(reply, Reply::Voted(_) | Reply::Appended(Ok(Some(_)))) {
        log.ballot_durable().await.ok()?;
    }
    Some(reply)
}

/// The newest version that this replica can run, once it is ready for the ledger to be raised. One that keeps
/// writes which the others have lost is ready, since only a raised ledger can record an operator's acceptance.
async fn offer_version(node: &Node) -> Option<u32> {
    let has_rejoined = node.raft.get().is_some() && !node.log.commits().has_unrecorded_end();
    if !has_rejoined && node.standing.hold() != Some(Hold::LostWrites) {
        return None;
    }
    node.log.flush().await;
    Some(node.versions.offered())
}
