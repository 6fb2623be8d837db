//! Lets a voter copy a longer log from another while there is no leader.
//!
//! The only voter that reaches a quorum may lack entries that the others have. They then refuse it their votes,
//! and no leader will ever send it those entries. So it fetches them, and gives them to Raft under a ballot that
//! belongs to no replica.
//!
//! That loses no commit, since a log with a later last entry has every commit that the earlier one has. The
//! ballot is above all that the voter has seen, so no leader changes its log between the comparison and the copy.
//! The models in `tests/models` check this.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::{join_all, pending};
use openraft::async_runtime::WatchReceiver;
use openraft::network::RPCOption;
use openraft::raft::AppendEntriesRequest;
use openraft::{LogIdOptionExt, RaftNetworkFactory, RaftNetworkV2};
use protocol::AnchorId;
use tokio::time::sleep;

use crate::applier::Raft;
use crate::cluster::Cluster;
use crate::node::Node;
use crate::raft::{Ballot, LEASE, NO_ONE, Types, Vote};
use crate::rpc::messages::{Fetch, LogEnd, Reply, Request};
use crate::rpc::pulls;
use crate::storage::Log;

/// A voter that could win an election has begun one by then.
const STRANDED_AFTER: Duration = Duration::from_secs(1);
const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);

/// Copies the longest log of a quorum, whenever that has had neither a leader nor an election for a while.
pub(crate) async fn copy_when_stranded(node: &Node, raft: &Raft) -> Infallible {
    let Node { cluster, log, .. } = node;
    let mut status = cluster.watch_status();
    loop {
        _ = status.wait_for(|status| status.leader.is_none()).await;
        let before = own_end(cluster, log);
        sleep(STRANDED_AFTER + cluster.delays().allowance()).await;
        let is_unchanged =
            |before: &LogEnd| !before.is_voting && own_end(cluster, log) == Some(*before);
        if let Some(own) = before.filter(is_unchanged)
            && let Some((source, highest)) = find_source(cluster, raft, own).await
            && is_unchanged(&own)
        {
            tracing::info!("no voter can be elected, so this one copies the log of {source}");
            copy(node, raft, source, Vote::new_committed(highest.term + 1, NO_ONE)).await;
        }
    }
}

/// `None` if this replica has a leader.
pub(crate) fn own_end(cluster: &Cluster, log: &Log) -> Option<LogEnd> {
    let (summary, is_voting) = (log.summary(), log.is_saving_ballot());
    let end = LogEnd { ballot: summary.ballot, last: summary.last, is_voting };
    cluster.status().leader.is_none().then_some(end)
}

/// The voter to copy from, and the highest ballot of the quorum. The new ballot would depose any leader, so
/// there is no source unless a quorum says that it has none.
async fn find_source(cluster: &Cluster, raft: &Raft, own: LogEnd) -> Option<(AnchorId, Ballot)> {
    cluster.members().voter_ids().find(|id| *id == cluster.settings.id)?;
    let others = cluster.other_voters();
    let calls = others.keys().map(async |&id| {
        let call = cluster.ask_other(raft, id, Request::LogEnd);
        match cluster.delays().timeout(ANSWER_TIMEOUT, call).await?? {
            Reply::LogEnd(end) => Some((id, end)),
            _ => None,
        }
    });
    let ends = Vec::from_iter(join_all(calls).await.into_iter().flatten());
    let (source, longest) = ends.iter().max_by_key(|(_, end)| end.last)?;
    let highest = ends.iter().map(|(_, end)| end.ballot).max()?.max(own.ballot)?;
    let is_stranded = 2 * ends.len() >= others.len() && ends.iter().all(|(_, end)| !end.is_voting);
    (is_stranded && longest.last > own.last).then_some((*source, highest))
}

/// Ends when the source has nothing more, or Raft has moved on to a later vote.
async fn copy(node: &Node, raft: &Raft, source: AnchorId, vote: Vote) -> Option<Infallible> {
    let Node { cluster, log, applier, .. } = node;
    let start = || AppendEntriesRequest::<Types> {
        vote,
        prev_log_id: None,
        entries: Vec::new(),
        leader_commit: None,
    };
    let mut append = start();
    loop {
        let matched = append.entries.last().map(|entry| entry.log_id).or(append.prev_log_id);
        raft.append_entries(append).await.ok()?.ok()?;
        let (by, last) = (cluster.settings.id, log.summary().last);
        let from = matched.next_index().max(applier.count());
        let fetch = Request::Fetch(Fetch { by, vote, last, from });
        append = match cluster.ask_other(raft, source, fetch).await? {
            Reply::Fetched(next) => *next,
            Reply::Compacted => {
                pulls::fetch(node, source, &cluster.other_voters().remove(&source)?).await?;
                start()
            }
            _ => return None,
        };
    }
}

/// Whether this log is ahead of the asker's, and has lost the entries that it lacks.
pub(crate) fn needs_snapshot(log: &Log, fetch: &Fetch) -> bool {
    let next = log.continuation_of(fetch.last, fetch.from, fetch.vote.leader_id);
    next.is_some_and(|(prev_log_id, _)| !fetch.has(prev_log_id))
}

/// The next entries for a voter whose log is behind this one. One of release 0.4 does not pull the snapshot that it
/// needs, so this first calls it with that.
pub(crate) async fn supply(
    cluster: &Cluster,
    log: &Log,
    raft: &Raft,
    fetch: Fetch,
) -> Option<AppendEntriesRequest<Types>> {
    let (Fetch { by, vote, last, from }, applied) =
        (fetch, raft.metrics().borrow_watched().last_applied);
    let (prev_log_id, entries) = log.continuation_of(last, from, vote.leader_id)?;
    if fetch.has(prev_log_id) {
        let leader_commit = applied.min(entries.last().map(|entry| entry.log_id));
        return Some(AppendEntriesRequest { vote, prev_log_id, entries, leader_commit });
    }
    let (member, snapshot) =
        (cluster.other_voters().remove(&by)?, raft.get_snapshot().await.ok()??);
    let end = snapshot.meta.last_log_id.filter(|end| Some(*end) >= prev_log_id)?;
    let mut client = cluster.connections.clone().new_client(by, &member).await;
    client.full_snapshot(vote, snapshot, pending(), RPCOption::new(LEASE)).await.ok()?;
    Some(AppendEntriesRequest {
        vote,
        prev_log_id: Some(end),
        entries: Vec::new(),
        leader_commit: None,
    })
}
