//! The task that runs a replica: it reads the disk, rejoins, and takes part until it is stopped.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join;
use link::Links;
use openraft::async_runtime::WatchReceiver;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::applier::{Applier, Raft};
use crate::compaction::compact;
use crate::divergence::PendingCopy;
use crate::error::FatalError;
use crate::founding::orders::{self, Orders};
use crate::founding::rivals;
use crate::history::History;
use crate::machine::ErasedMachine;
use crate::membership::floor::Floor;
use crate::membership::{controller, rejoin, silence};
use crate::metrics::Metrics;
use crate::node::Node;
use crate::preview::Stored;
use crate::raft::{self, Runtime};
use crate::rpc::connections::Connections;
use crate::storage::history_file::HistoryFiles;
use crate::storage::pledges::Pledges;
use crate::storage::{self, Recovered, StoredSnapshot, Writer};
use crate::{Disk, Error, Settings, Status, divergence, elections, health, lock, operator};

const LOG_WAITS_EVERY: Duration = Duration::from_secs(3);
/// An order that finds the queue full is dropped, and its sender repeats it.
const QUEUED_ORDERS: usize = 4;

pub(crate) async fn start(
    settings: Settings,
    machine: Box<dyn ErasedMachine>,
    links: Links,
    disk: Arc<dyn Disk>,
    stop: CancellationToken,
) -> Result<Arc<Node>, Error> {
    settings.check()?;
    let (settings, fatal, io_mode) =
        (Arc::new(settings), FatalError::default(), disk.io_mode().without_delay());
    let Recovered { log, writer, snapshots, data } =
        storage::recover(disk.clone(), settings.old_formats.clone()).await?;
    if log.summary().ledger().zip(settings.cluster).is_some_and(|(its, ours)| its.cluster != ours) {
        return Err(Error::OtherCluster);
    }
    let pledges = Pledges::read(disk.clone()).await?;
    let (orders, ordered) = mpsc::channel(QUEUED_ORDERS);
    let machine_version = machine.version();
    let stored = Stored::new(&log, data.as_ref().map(|it| it.data.clone()), machine_version);
    let history = History::new(settings.max_history_bytes, settings.compact_every);
    let history_files = snapshots.history_files.clone();
    let applier = Applier::new(machine, history, snapshots, io_mode, fatal.clone());
    let members = watch::Sender::default();
    let (copies, pending) = mpsc::unbounded_channel();
    let connections = Connections {
        settings: settings.clone(),
        links,
        log: log.clone(),
        applier: applier.clone(),
        io_mode,
        stop: stop.clone(),
        members: members.subscribe(),
        copies,
        needs_checkpoint: Arc::default(),
        known: Arc::default(),
        muted_until: Arc::default(),
    };
    let node = Arc::new(Node {
        settings,
        disk: disk.clone(),
        log,
        stored: Mutex::new(stored),
        connections,
        machine_version,
        callers: Default::default(),
        hearing: Default::default(),
        orders,
        pledges,
        is_founding: Default::default(),
        awaits_choice: Default::default(),
        is_vetoed: Default::default(),
        confirmed: Default::default(),
        stalled: Default::default(),
        has_agreed: Default::default(),
        is_stopping: Default::default(),
        was_member: Default::default(),
        former: Default::default(),
        awaited: Default::default(),
        rivals: Default::default(),
        other_models: Default::default(),
        crashed: Default::default(),
        checkpoint: Default::default(),
        failure: FatalError::default(),
        raft: OnceLock::new(),
        floor: Floor::default(),
        is_cut_back: Default::default(),
        status: watch::Sender::default(),
        members,
        listings: Default::default(),
        metrics: Metrics::new(),
        fatal,
        stop,
        applier,
    });
    tokio::spawn(Runtime::scope(
        node.settings.seed,
        run(node.clone(), disk, writer, data, history_files, pending, ordered),
    ));
    Ok(node)
}

/// After a fatal error the replica falls silent, so that the others go on without it.
async fn run(
    node: Arc<Node>,
    disk: Arc<dyn Disk>,
    writer: Writer,
    data: Option<StoredSnapshot>,
    history_files: HistoryFiles,
    copies: mpsc::UnboundedReceiver<PendingCopy>,
    ordered: Orders,
) {
    let agreed = || node.applier.agreed_index();
    let error = tokio::select! {
        biased;
        () = node.stop.cancelled() => None,
        error = writer.run(node.settings.trust_disk, node.metrics.sync_seconds.clone()) => Some(error),
        error = node.fatal.raised() => Some(error),
        Err(error) = take_part(&node, data, copies, ordered) => Some(error),
        Err(error) = history_files.tend(&disk, node.settings.compact_every, agreed) => Some(error),
        never = log_waits(&node) => match never {},
        never = found_if_asked(&node) => match never {},
    };
    node.stop.cancel();
    node.change_status(|old| Status { term: old.term, ..Status::default() });
    if let Some(error) = error {
        let discarded = if error.voids_disk() { storage::discard(&disk).await } else { Ok(()) };
        node.failure.raise(discarded.map_or_else(Error::from, |()| error));
    }
    if let Some(raft) = node.raft.get() {
        _ = raft.shutdown().await;
    }
}

async fn take_part(
    node: &Node,
    data: Option<StoredSnapshot>,
    copies: mpsc::UnboundedReceiver<PendingCopy>,
    mut ordered: Orders,
) -> Result<Infallible, Error> {
    let was_empty = node.log.last().is_none();
    rejoin::prepare(node, &mut ordered).await?;
    node.has_agreed.store(was_empty || node.log.last().is_none(), Ordering::Relaxed);
    *lock(&node.stored) = None;
    node.was_member.store(true, Ordering::Relaxed);
    // Restore the snapshot only after rejoining, so that the machine never holds the state of a
    // disk from another cluster, nor that of a log which has been set aside.
    match data {
        Some(stored) if node.log.last().is_some() => node.applier.resume(stored).await?,
        // A lone voter agrees with no one, so its history would only grow.
        None if node.log.summary().members.voter_ids().count() > 1 => node.applier.begin_history(),
        _ => {}
    }
    let (connections, log, applier) =
        (node.connections.clone(), node.log.clone(), node.applier.clone());
    let raft = Raft::new(node.settings.id, raft::config(), connections, log, applier).await;
    let raft = raft.map_err(|error| Error::Stopped(error.to_string()))?;
    let raft = node.raft.get_or_init(|| raft);
    let mut random = SmallRng::seed_from_u64(node.settings.seed);
    let for_elections = SmallRng::from_rng(&mut random);
    let campaigning = async {
        rejoin::reach_floor(node).await?;
        raft.runtime_config().elect(true);
        let electing = elections::replace_dead_leaders(node, raft, for_elections).map(Ok);
        try_join(electing, orders::clean_up(node)).await.map(|(never, ())| never)
    };
    tokio::select! {
        biased;
        error = health::watch(node, raft) => Err(error),
        refused = campaigning => refused,
        removed = rejoin::await_removal(node) => Err(removed),
        overtaken = rivals::watch(node) => Err(overtaken),
        restart = orders::await_restart(node, &mut ordered) => restart,
        diverged = divergence::compare(node, raft) => Err(diverged),
        unreadable = divergence::digest(node) => Err(unreadable),
        damaged = divergence::check_copies(node, raft, copies) => Err(damaged),
        never = divergence::log_checkpoints(node, raft) => Ok(never),
        never = health::ping(node) => Ok(never),
        never = follow_membership(node, raft) => Ok(never),
        never = silence::listen(node, raft) => Ok(never),
        never = controller::run(node, raft) => Ok(never),
        never = health::resume(node) => Ok(never),
        never = compact(node, raft, random) => Ok(never),
    }
}

/// Logs what the replica is waiting for, if the wait lasts longer than an election, and repeats
/// that now and then.
async fn log_waits(node: &Node) -> Infallible {
    let mut awaited = node.awaited.subscribe();
    loop {
        _ = awaited.wait_for(Option::is_some).await;
        sleep(LOG_WAITS_EVERY).await;
        awaited.borrow().as_ref().inspect(|awaited| tracing::warn!("{awaited}"));
    }
}

/// See [`Settings::found`].
async fn found_if_asked(node: &Node) -> Infallible {
    let settings = &node.settings;
    if settings.found && !settings.is_lone() {
        let addresses = Vec::from_iter(settings.anchors.values().cloned());
        let (links, command) = (&node.connections.links, settings.founding_command.clone());
        _ = operator::found_again(links, &addresses, &[], command, Duration::MAX).await;
    }
    std::future::pending().await
}

async fn follow_membership(node: &Node, raft: &Raft) -> Infallible {
    let mut metrics = raft.server_metrics();
    loop {
        let members = metrics.borrow_watched().membership_config.clone();
        node.set_members(&members);
        if metrics.changed().await.is_err() {
            return std::future::pending().await;
        }
    }
}
