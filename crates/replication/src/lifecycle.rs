//! The task that runs a replica: it reads the disk, rejoins, and takes part until it is stopped.

use std::convert::Infallible;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join_all, try_join};
use link::Links;
use openraft::async_runtime::WatchReceiver;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::applier::{Applier, EarlyReplay, Raft};
use crate::cluster::Cluster;
use crate::compaction::compact;
use crate::condition::{Condition, Role};
use crate::elections::{Elections, longer_logs};
use crate::error::FatalError;
use crate::founding::foundings::{Foundings, Orders};
use crate::founding::orders;
use crate::founding::{pause, rivals};
use crate::health::Monitor;
use crate::machine::ErasedMachine;
use crate::membership::appointment::Appointments;
use crate::membership::standing::Standing;
use crate::membership::{
    controller, departure, deputy, description, handover, lost_writes, rejoin, silence,
};
use crate::metrics::Metrics;
use crate::node::Node;
use crate::preview::Stored;
use crate::raft::{self, Runtime};
use crate::rpc::channel::introduce;
use crate::rpc::connections::Connections;
use crate::rpc::gate::Gates;
use crate::rpc::pulls;
use crate::rpc::transfer::{Offer, Transfers};
use crate::storage::disk::on_disk;
use crate::storage::pledges::Pledges;
use crate::storage::{self, Recovered, StoredSnapshot, Writer, quarantine};
use crate::versions::{self, Versions};
use crate::{Disk, Error, Settings, Status, divergence, operator, purging, repeats};

const LOG_WAITS_EVERY: Duration = Duration::from_secs(3);
/// The time that files have spent in quarantine is counted in this many steps.
const QUARANTINE_STEPS: u32 = 100;

/// What only the replica's own task is given.
struct Startup {
    snapshot: Option<StoredSnapshot>,
    /// See [`Node::stored`].
    stored: watch::Sender<Option<Stored>>,
    offers: mpsc::Receiver<Offer>,
    ordered: Orders,
    role: watch::Sender<Role>,
}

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
    let Recovered { log, writer, snapshots, data } = read_disk(&settings, &links, &disk).await?;
    if log.summary().ledger().zip(settings.cluster).is_some_and(|(its, ours)| its.cluster != ours) {
        return Err(Error::OtherCluster);
    }
    let (foundings, ordered) = Foundings::new(Pledges::read(disk.clone()).await?);
    let versions = Versions::new(machine.versions(), machine.oldest_served());
    let first = data.as_ref().map(|it| it.meta.last_membership.clone());
    for members in first.into_iter().chain([log.summary().members]) {
        versions::check(&versions.supported, members.membership())?;
    }
    let (stored, salvage) = (watch::Sender::new(None), machine.salvage());
    let applier = Applier::new(machine, log.clone(), snapshots, io_mode, fatal.clone());
    let (members, metrics) = (watch::Sender::default(), Metrics::new());
    let connections = Connections {
        settings: settings.clone(),
        links,
        log: log.clone(),
        applier: applier.clone(),
        io_mode,
        stop: stop.clone(),
        members: members.subscribe(),
        known: Arc::default(),
        snapshots_sent: Arc::default(),
        muted_until: Arc::default(),
    };
    let (role, (offer, offers)) = (watch::Sender::default(), mpsc::channel(1));
    let condition = Condition::new(role.subscribe(), settings.is_witness());
    let node = Arc::new(Node {
        cluster: Cluster::new(connections, members, metrics.clone()),
        standing: Standing::default(),
        condition,
        foundings,
        elections: Elections::new(log.clone()),
        appointments: Appointments::default(),
        gates: Gates::new(log.clone()),
        transfers: Transfers::new(disk.clone(), log.clone(), fatal.clone(), offer),
        settings,
        versions,
        salvage,
        disk,
        log,
        stored: stored.subscribe(),
        applier,
        raft: OnceLock::new(),
        metrics,
        fatal,
        failure: FatalError::default(),
        stop,
    });
    let startup = Startup { snapshot: data, stored, offers, ordered, role };
    tokio::spawn(Runtime::scope(node.settings.seed, run(node.clone(), writer, startup)));
    Ok(node)
}

/// Files that cannot be read may be sound, so they are put in quarantine only if the ledger serves without them.
async fn read_disk(
    settings: &Settings,
    links: &Links,
    disk: &Arc<dyn Disk>,
) -> Result<Recovered, Error> {
    let read = || storage::recover(disk.clone(), settings.old_formats.clone(), settings.is_lone());
    match read().await {
        Err(Error::ReadFailed(reason)) if is_served_by_others(settings, links).await => {
            tracing::warn!(reason, "the disk cannot be read; copying the ledger from the others");
            on_disk(disk, quarantine::put).await?;
            read().await
        }
        outcome => outcome,
    }
}

async fn is_served_by_others(settings: &Settings, links: &Links) -> bool {
    let others =
        settings.anchors.values().chain(&settings.join).filter(|it| *it != settings.address());
    let reports = join_all(others.map(|address| introduce(links, address))).await;
    let mut served =
        reports.iter().flatten().filter(|it| it.serving).filter_map(|it| it.summary.ledger());
    served.any(|ledger| settings.cluster.is_none_or(|own| own == ledger.cluster))
}

/// After a fatal error the replica falls silent, so that the others go on without it.
async fn run(node: Arc<Node>, writer: Writer, startup: Startup) {
    let error = tokio::select! {
        biased;
        () = node.stop.cancelled() => None,
        error = writer.run(node.settings.trust_disk, node.salvage, node.metrics.sync_seconds.clone()) => Some(error),
        error = node.fatal.raised() => Some(error),
        Err(error) = take_part(&node, startup) => Some(error),
        Err(error) = end_quarantine(&node) => Some(error),
        error = versions::holdouts::watch(&node.cluster, &node.versions) => Some(error),
        never = pulls::run(&node) => match never {},
        never = log_waits(&node.cluster) => match never {},
        never = found_if_asked(&node) => match never {},
    };
    node.stop.cancel();
    node.cluster.change_status(|old| Status { term: old.term, ..Status::default() });
    if let Some(error) = error {
        let discarded = match error {
            Error::Removed => departure::erase(&node).await,
            _ if error.voids_disk() => void_disk(&node, &error).await,
            _ => Ok(()),
        };
        node.failure.raise(discarded.map_or_else(Error::from, |()| error));
    }
    if let Some(raft) = node.raft.get() {
        _ = raft.shutdown().await;
    }
}

async fn void_disk(node: &Node, cause: &Error) -> io::Result<()> {
    let salvage = node.salvage;
    let dropped = node.log.old_entries().filter(|_| matches!(cause, Error::Diverged { .. }));
    on_disk(&node.disk, move |disk| {
        dropped.into_iter().try_for_each(|dropped| dropped.write(disk, salvage))?;
        quarantine::replace(disk)
    })
    .await
}

async fn take_part(node: &Node, startup: Startup) -> Result<Infallible, Error> {
    let Startup { snapshot, stored, offers, mut ordered, role } = startup;
    rejoin_and_restore(node, snapshot, stored, offers, &mut ordered).await?;
    let Node { cluster, condition, log, applier, .. } = node;
    let connections = cluster.connections.clone();
    let raft =
        Raft::new(node.settings.id, raft::config(), connections, log.clone(), applier.clone())
            .await;
    let raft = raft.map_err(|error| Error::Stopped(error.to_string()))?;
    let raft = node.raft.get_or_init(|| raft);
    let mut random = SmallRng::seed_from_u64(node.settings.seed);
    let for_elections = SmallRng::from_rng(&mut random);
    let campaigning = async {
        rejoin::reach_floor(node).await?;
        let electing = node.elections.replace_dead_leaders(cluster, raft, for_elections).map(Ok);
        try_join(electing, orders::clean_up(node)).await.map(|(never, ())| never)
    };
    let (rivals, other_models) = (watch::Sender::default(), watch::Sender::default());
    let health = Monitor::new(node, rivals.subscribe(), other_models.subscribe());
    tokio::select! {
        biased;
        error = health.watch(raft, role) => Err(error),
        refused = campaigning => refused,
        removed = rejoin::await_removal(node, other_models) => Err(removed),
        overtaken = rivals::watch(node, rivals) => Err(overtaken),
        restart = orders::await_restart(node, &mut ordered) => restart,
        failed = repeats::run(node) => failed,
        diverged = divergence::compare(node, raft) => Err(diverged),
        unreadable = divergence::digest(node) => Err(unreadable),
        never = longer_logs::copy_when_stranded(node, raft) => Ok(never),
        never = lost_writes::spread(node) => Ok(never),
        never = pause::keep_reviewing(node) => Ok(never),
        never = versions::raise::run(node, raft) => Ok(never),
        never = health.ping() => Ok(never),
        never = health.consult_when_stalled() => Ok(never),
        never = follow_membership(cluster, raft) => Ok(never),
        never = silence::listen(cluster, raft) => Ok(never),
        never = controller::run(cluster, condition, applier, raft) => Ok(never),
        never = description::announce(node) => Ok(never),
        never = handover::pass_on(cluster, condition, raft) => Ok(never),
        never = deputy::volunteer(node) => Ok(never),
        never = health.resume() => Ok(never),
        never = purging::run(&cluster.connections, log, raft) => Ok(never),
        never = compact(cluster, log, &applier.checkpoints, raft, random) => Ok(never),
    }
}

/// Returns once Raft may be started, and the machine has the state from which it goes on.
async fn rejoin_and_restore(
    node: &Node,
    snapshot: Option<StoredSnapshot>,
    stored: watch::Sender<Option<Stored>>,
    offers: mpsc::Receiver<Offer>,
    ordered: &mut Orders,
) -> Result<(), Error> {
    let (rejoined, replay) = (CancellationToken::new(), EarlyReplay::new(stored));
    let rebuilding = node.applier.rebuild(snapshot, rejoined.clone(), &replay).map(Ok);
    let rejoining = rejoin::prepare(node, ordered, offers, &replay).inspect(|_| rejoined.cancel());
    try_join(rebuilding, rejoining).await?;
    let rebuilt = replay.take();
    // Until Raft runs, a log is either set aside as a whole, or leads to the state that has been rebuilt.
    if node.log.last().is_some() {
        node.applier.go_on_from(rebuilt?).await;
    }
    Ok(())
}

/// Deletes the files in quarantine once this replica has caught up from the others. No erasure reaches them,
/// so they also go once the ledger has run for an interval of compaction, with this replica or without it. An
/// outage does not count, since nothing is erased or expires in one.
async fn end_quarantine(node: &Node) -> Result<Infallible, Error> {
    let has_others = || node.cluster.members().voter_ids().count() > 1;
    let (mut serving, mut led) = (node.cluster.watch_status(), node.cluster.watch_status());
    let mut served_elsewhere = node.standing.served_elsewhere();
    let overdue = async {
        for _ in 0..QUARANTINE_STEPS {
            tokio::select! {
                biased;
                () = led.wait_for(|status| status.leader.is_some()).map(drop) => {}
                () = served_elsewhere.wait_for(Option::is_some).map(drop) => {}
            }
            sleep(node.settings.compact_every / QUARANTINE_STEPS).await;
        }
    };
    tokio::select! {
        biased;
        () = serving.wait_for(|status| status.serving && has_others()).map(drop) => {}
        () = overdue => {}
    }
    on_disk(&node.disk, quarantine::delete).await?;
    std::future::pending().await
}

/// Logs what the replica is waiting for, if the wait lasts longer than an election, and repeats
/// that now and then.
async fn log_waits(cluster: &Cluster) -> Infallible {
    let mut awaited = cluster.watch_awaited();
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
        let (links, command) = (&node.cluster.connections.links, settings.founding_command.clone());
        let command = |_| std::future::ready(Ok(command.clone()));
        _ = operator::found(links, &addresses, &[], command, Duration::MAX).await;
    }
    std::future::pending().await
}

async fn follow_membership(cluster: &Cluster, raft: &Raft) -> Infallible {
    let mut metrics = raft.server_metrics();
    loop {
        let members = metrics.borrow_watched().membership_config.clone();
        cluster.set_members(&members);
        if metrics.changed().await.is_err() {
            return std::future::pending().await;
        }
    }
}
