//! What a replica does when it learns that it has been removed.
//!
//! No erasure or expiry would reach its disk again, so it erases that. It gives up only what it would have given up as
//! a member: if it has writes that the others have lost, it waits for an operator's choice first.

use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use link::{Link, Links};
use protocol::{Address, AnchorId};
use tokio::time::{sleep, timeout};

use crate::commits::Commits;
use crate::membership::rollbacks::Writes;
use crate::membership::survey::Survey;
use crate::node::Node;
use crate::rpc::channel;
use crate::rpc::messages::{Answer, Call, Reply, Report, Request};
use crate::storage::disk::on_disk;
use crate::storage::{dropped, removed};

/// How long a replica goes on answering once it has erased its disk, so that the operator's command can see that.
const LINGER: Duration = Duration::from_secs(1);
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);
/// A replica that runs and hears the leader has erased its disk by then.
const ERASED_WITHIN: Duration = Duration::from_secs(10);
/// One that fails to answer this often has stopped, or cannot be reached. It hangs up once as it begins to erase.
const MAX_SILENCES: usize = 2;
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(5);

/// Has the cluster [repeat](crate::repeats) what only this log may have. `None` if the disk cannot be erased yet.
pub(super) async fn prepare(node: &Node) -> Option<()> {
    let mut entries = Vec::new();
    let mut survey = Survey::new(node);
    if node.log.summary().is_whole() {
        survey.round().await.ok()?;
        let server = survey.serving().find(|it| it.summary.ledger() == node.log.ledger())?;
        let its = Commits::read(&server.extensions).unwrap_or_default();
        match survey.writes {
            Writes::Shared => entries = node.log.unapplied_and_not_in(&its.entries),
            // It restarts, and then looks at its whole log.
            Writes::Unshared | Writes::LostBy(_) | Writes::Superseded | Writes::GivenUp => {
                return None;
            }
        }
    }
    let saved = on_disk(&node.disk, dropped::to_repeat).await.ok()?;
    entries.extend(saved.into_iter().flat_map(|(_, entries)| entries));
    for (command, index) in
        dropped::commands(&entries).filter(|it| (node.salvage.repeats)(&it.0.bytes))
    {
        let calls = survey.voters().into_iter().map(|(id, member)| {
            let voter = node.cluster.connections.get(id, &member).bulk;
            timeout(PROPOSAL_TIMEOUT, voter.call(Request::Repeat(command.clone(), index)))
        });
        // The text must go even if this fails, as under a leader of release 0.4. The command stays in a file.
        join_all(calls).await;
    }
    Some(())
}

/// The log's writer must have stopped.
pub(crate) async fn erase(node: &Node) -> io::Result<()> {
    node.standing.is_departing.store(true, Ordering::Relaxed);
    let (entries, salvage) = (node.log.last().map(|_| node.log.entries_from(0)), node.salvage);
    on_disk(&node.disk, move |disk| removed::erase(disk, entries, salvage)).await?;
    node.standing.is_erased.store(true, Ordering::Relaxed);
    sleep(LINGER).await;
    Ok(())
}

/// Gives a caller this replica's report, and hangs up on one that wants anything else.
pub(crate) async fn introduce(node: &Node, link: Link) -> Option<()> {
    let (mut answers, mut calls) = link.split::<Answer, Call>();
    let Call { number, request: Request::Introduction, .. } = calls.recv().await.ok()? else {
        return None;
    };
    let reply = Some(Reply::Report(Box::new(node.report())));
    answers.send(&Answer { number, reply }).await.ok()?;
    calls.recv().await.ok().map(drop)
}

/// Waits a few seconds for the replica `id`, which has just been removed, to say that it has erased its disk.
pub async fn confirms_erasure(links: &Links, id: AnchorId, address: &Address) -> bool {
    let looking = async {
        let mut silences = 0;
        while silences < MAX_SILENCES {
            match channel::introduce(links, address).await {
                Ok(it) if it.extensions.0.contains_key(&Report::ERASED) => return it.id == id,
                Ok(_) => {}
                Err(_) => silences += 1,
            }
            sleep(BETWEEN_LOOKS).await;
        }
        false
    };
    timeout(ERASED_WITHIN, looking).await.unwrap_or(false)
}
