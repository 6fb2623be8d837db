//! The task that runs a replica: it reads the disk, rejoins, and takes part until it is stopped.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};

use link::Links;
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant as _, TokioInstant as Instant};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::applier::{Applier, Raft};
use crate::error::FatalError;
use crate::machine::ErasedMachine;
use crate::membership::floor::Floor;
use crate::membership::{controller, rejoin};
use crate::metrics::Metrics;
use crate::node::Node;
use crate::raft::{self, LEASE, Runtime, TICK};
use crate::rpc::connections::Connections;
use crate::storage::{self, Recovered, StoredImage, Writer};
use crate::{Disk, Error, Listing, Settings, Standing, health};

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
    let Recovered { log, writer, snapshots, image } = storage::recover(disk).await?;
    let applier = Applier::new(machine, snapshots, io_mode, fatal.clone());
    let listings = watch::Sender::default();
    let connections = Connections {
        settings: settings.clone(),
        links,
        log: log.clone(),
        applier: applier.clone(),
        io_mode,
        stop: stop.clone(),
        listings: listings.subscribe(),
        known: Arc::default(),
    };
    let node = Arc::new(Node {
        settings,
        log,
        connections,
        raft: OnceLock::new(),
        floor: Floor::default(),
        standing: watch::Sender::default(),
        listings,
        metrics: Metrics::new(),
        fatal,
        stop,
        applier,
    });
    tokio::spawn(Runtime::scope(node.settings.seed, run(node.clone(), writer, image)));
    Ok(node)
}

/// After a fatal error the replica falls silent, so that the others go on without it.
async fn run(node: Arc<Node>, writer: Writer, image: Option<StoredImage>) {
    let error = tokio::select! {
        biased;
        () = node.stop.cancelled() => None,
        error = writer.run(node.metrics.sync_seconds.clone()) => Some(error),
        error = node.fatal.raised() => Some(error),
        Err(error) = take_part(&node, image) => Some(error),
    };
    node.stop.cancel();
    node.change_standing(|old| Standing { term: old.term, ..Standing::default() });
    if let Some(error) = error {
        node.fatal.raise(error);
    }
    if let Some(raft) = node.raft.get() {
        _ = raft.shutdown().await;
    }
}

async fn take_part(node: &Node, image: Option<StoredImage>) -> Result<Infallible, Error> {
    rejoin::prepare(node).await?;
    // Only now, so that the machine never holds the state of another cluster's disk.
    if let Some((meta, image)) = image {
        node.applier.restore(meta, image.into()).await?;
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
        Ok(replace_silent_leaders(raft, for_elections).await)
    };
    tokio::select! {
        biased;
        error = health::watch(node, raft) => Err(error),
        refused = campaigning => refused,
        removed = rejoin::await_removal(node) => Err(removed),
        never = follow_membership(node, raft) => Ok(never),
        never = controller::run(node, raft) => Ok(never),
        never = health::resume(node) => Ok(never),
        never = compact(node, raft, random) => Ok(never),
    }
}

/// Campaigns soon after the leader's lease runs out. Raft's own timer would first wait up to a
/// second lease, which only slows a failover: pre-votes already stop needless elections.
async fn replace_silent_leaders(raft: &Raft, mut random: SmallRng) -> Infallible {
    let metrics = raft.server_metrics();
    let contact = || metrics.borrow_watched().last_leader_contact.map(|at| at.into_inner());
    // On its first attempt there is no leader to wait for; the others will refuse if they have one.
    let mut tried = None;
    _ = raft.trigger().elect(true).await;
    loop {
        let timeout = LEASE + random.random_range(TICK..6 * TICK);
        while !contact().is_some_and(|at: Instant| Some(at) != tried && at.elapsed() > timeout) {
            sleep(TICK).await;
        }
        tried = contact();
        _ = raft.trigger().elect(true).await;
    }
}

/// The waits are random, so that the replicas do not all write their images at once. The first
/// is short, since the previous life may have left one overdue.
async fn compact(node: &Node, raft: &Raft, mut random: SmallRng) -> Infallible {
    let mut share = 0.1..0.4;
    loop {
        sleep(node.settings.compact_every.mul_f64(random.random_range(share))).await;
        _ = raft.trigger().snapshot().await;
        share = 0.6..0.9;
    }
}

async fn follow_membership(node: &Node, raft: &Raft) -> Infallible {
    let mut metrics = raft.server_metrics();
    loop {
        let members = metrics.borrow_watched().membership_config.clone();
        let listings = members.nodes().map(|(id, member)| {
            let voter = members.voter_ids().any(|voter| voter == *id);
            (*id, Listing { address: member.address.clone(), voter })
        });
        let listings: BTreeMap<_, _> = listings.collect();
        node.listings.send_if_modified(|old| std::mem::replace(old, listings) != *old);
        if metrics.changed().await.is_err() {
            return std::future::pending().await;
        }
    }
}
