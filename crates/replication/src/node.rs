//! The parts of one replica, and the task that runs them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use link::Links;
use openraft::Instant;
use openraft::async_runtime::WatchReceiver;
use protocol::AnchorId;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::applier::{Applier, Raft};
use crate::error::Alarm;
use crate::machine::Opaque;
use crate::metrics::Metrics;
use crate::network::answering::ask_raft;
use crate::network::messages::{Reply, Report, Request};
use crate::network::peers::Peers;
use crate::raft::{self, Runtime};
use crate::rejoin::{self, Floor};
use crate::storage::{self, Log, Recovered, StoredImage, Writer};
use crate::{Disk, Error, Listing, Settings, Standing, Unavailable, standing, steward};

/// A request made during an election waits this long for its result.
const WAIT_FOR_LEADER: Duration = Duration::from_millis(250);
/// Bounds a request whose leader is alive and cannot commit, as when most disks hang.
const LONGEST_REQUEST: Duration = Duration::from_secs(5);
/// A refusal can be instant, and callers retry in a loop.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(10);
const LONGEST_HANDOVER: Duration = Duration::from_secs(1);

pub(crate) struct Node {
    pub(crate) settings: Arc<Settings>,
    pub(crate) log: Log,
    pub(crate) peers: Peers,
    /// Empty until `rejoin` has heard from the other voters.
    pub(crate) raft: OnceLock<Raft>,
    pub(crate) floor: Floor,
    pub(crate) standing: watch::Sender<Standing>,
    /// The membership as of the last entry in the log. Empty until Raft runs.
    pub(crate) listings: watch::Sender<BTreeMap<AnchorId, Listing>>,
    pub(crate) metrics: Metrics,
    pub(crate) alarm: Alarm,
    pub(crate) stop: CancellationToken,
    applier: Applier,
}

impl Node {
    pub(crate) async fn start(
        settings: Settings,
        machine: Box<dyn Opaque>,
        links: Links,
        disk: Arc<dyn Disk>,
        stop: CancellationToken,
    ) -> Result<Arc<Self>, Error> {
        settings.check()?;
        let (settings, alarm, pace) =
            (Arc::new(settings), Alarm::default(), disk.pace().without_delay());
        let Recovered { log, writer, snapshots, image } = storage::recover(disk).await?;
        let applier = Applier::new(machine, snapshots, pace, alarm.clone());
        let listings = watch::Sender::default();
        let peers = Peers {
            settings: settings.clone(),
            links,
            log: log.clone(),
            applier: applier.clone(),
            pace,
            stop: stop.clone(),
            listings: listings.subscribe(),
            known: Arc::default(),
        };
        let node = Arc::new(Self {
            settings,
            log,
            peers,
            raft: OnceLock::new(),
            floor: Floor::default(),
            standing: watch::Sender::default(),
            listings,
            metrics: Metrics::new(),
            alarm,
            stop,
            applier,
        });
        tokio::spawn(Runtime::scope(node.settings.seed, node.clone().run(writer, image)));
        Ok(node)
    }

    /// After a fatal error the replica falls silent, so that the others go on without it.
    async fn run(self: Arc<Self>, writer: Writer, image: Option<StoredImage>) {
        let error = tokio::select! {
            biased;
            () = self.stop.cancelled() => None,
            error = writer.run(self.metrics.sync_seconds.clone()) => Some(error),
            error = self.alarm.raised() => Some(error),
            Err(error) = self.take_part(image) => Some(error),
        };
        self.stop.cancel();
        self.change_standing(|old| Standing { term: old.term, ..Standing::default() });
        if let Some(error) = error {
            self.alarm.raise(error);
        }
        if let Some(raft) = self.raft.get() {
            _ = raft.shutdown().await;
        }
    }

    async fn take_part(&self, image: Option<StoredImage>) -> Result<Infallible, Error> {
        rejoin::prepare(self).await?;
        // Only now, so that the machine never holds the state of another cluster's disk.
        if let Some((meta, image)) = image {
            self.applier.restore(meta, image.into()).await?;
        }
        let (peers, log, applier) = (self.peers.clone(), self.log.clone(), self.applier.clone());
        let raft = Raft::new(self.settings.id, raft::config(), peers, log, applier).await;
        let raft = raft.map_err(|error| Error::Stopped(error.to_string()))?;
        let raft = self.raft.get_or_init(|| raft);
        let mut random = SmallRng::seed_from_u64(self.settings.seed);
        let for_elections = SmallRng::from_rng(&mut random);
        let campaigning = async {
            rejoin::reach_floor(self).await?;
            raft.runtime_config().elect(true);
            Ok(standing::replace_silent_leaders(raft, for_elections).await)
        };
        tokio::select! {
            biased;
            error = standing::watch(self, raft) => Err(error),
            refused = campaigning => refused,
            removed = rejoin::await_removal(self) => Err(removed),
            never = self.follow_membership(raft) => Ok(never),
            never = steward::run(self, raft) => Ok(never),
            never = standing::resume_service(self) => Ok(never),
            never = self.compact(raft, random) => Ok(never),
        }
    }

    /// The waits are random, so that the replicas do not all write their images at once. The first
    /// is short, since the previous life may have left one overdue.
    async fn compact(&self, raft: &Raft, mut random: SmallRng) -> Infallible {
        let mut share = 0.1..0.4;
        loop {
            sleep(self.settings.compact_every.mul_f64(random.random_range(share))).await;
            _ = raft.trigger().snapshot().await;
            share = 0.6..0.9;
        }
    }

    async fn follow_membership(&self, raft: &Raft) -> Infallible {
        let mut metrics = raft.server_metrics();
        loop {
            let members = metrics.borrow_watched().membership_config.clone();
            let listings = members.nodes().map(|(id, place)| {
                let voter = members.voter_ids().any(|voter| voter == *id);
                (*id, Listing { address: place.address.clone(), voter })
            });
            let listings: BTreeMap<_, _> = listings.collect();
            self.listings.send_if_modified(|old| std::mem::replace(old, listings) != *old);
            if metrics.changed().await.is_err() {
                return std::future::pending().await;
            }
        }
    }

    pub(crate) fn report(&self) -> Report {
        Report {
            life: self.settings.seed,
            model: self.settings.model,
            holdings: self.log.holdings(),
        }
    }

    pub(crate) fn change_standing(&self, change: impl FnOnce(Standing) -> Standing) {
        self.standing.send_if_modified(|standing| {
            let old = std::mem::replace(standing, change(*standing));
            if let Some(leader) = standing.leader.filter(|_| standing.leader != old.leader) {
                tracing::info!(term = standing.term, "{leader} leads the ledger");
            }
            self.metrics.leader.set((standing.leader == Some(self.settings.id)).into());
            self.metrics.term.set(standing.term as i64);
            *standing != old
        });
    }

    /// Has the leader commit a proposal or confirm a read, and waits for the local machine to get there.
    pub(crate) async fn through_leader(&self, request: Request) -> Result<Bytes, Unavailable> {
        let mut standing = self.standing.subscribe();
        let led = standing.wait_for(|standing| standing.leader.is_some());
        let led = timeout(WAIT_FOR_LEADER, led).await.ok().and_then(|led| led.ok().map(|led| *led));
        let Some(Standing { leader: Some(leader), term, .. }) = led else {
            return Err(Unavailable);
        };
        let deposed = standing.wait_for(|now| (now.leader, now.term) != (Some(leader), term));
        let done = async {
            let Some(Reply::Committed { index, outcome }) = self.ask(leader, request).await else {
                sleep(PAUSE_AFTER_REFUSAL).await;
                return Err(Unavailable);
            };
            self.applier.reaches(index).await;
            Ok(outcome)
        };
        tokio::select! {
            biased;
            done = timeout(LONGEST_REQUEST, done) => done.unwrap_or(Err(Unavailable)),
            _ = deposed => Err(Unavailable),
        }
    }

    pub(crate) async fn ask(&self, leader: AnchorId, request: Request) -> Option<Reply> {
        if leader == self.settings.id {
            return ask_raft(self, request, None).await;
        }
        let members = self.raft.get()?.server_metrics().borrow_watched().membership_config.clone();
        let logged = members.get_node(&leader).map(|node| &node.address);
        let peer = self.peers.get(leader, logged.or(self.settings.anchors.get(&leader))?);
        let channel = if matches!(request, Request::Propose(_)) { peer.bulk } else { peer.control };
        channel.call(request).await.ok()
    }

    pub(crate) async fn resign(&self) {
        let Some((raft, successor)) = self.raft.get().zip(self.successor()) else { return };
        _ = raft.trigger().transfer_leader(successor).await;
        let succeeded = |now: &Standing| now.leader.is_some_and(|id| id != self.settings.id);
        _ = timeout(LONGEST_HANDOVER, self.standing.subscribe().wait_for(succeeded)).await;
    }

    /// Of the other voters that still answer, the one with the most entries that is not leaving.
    fn successor(&self) -> Option<AnchorId> {
        let metrics = self.raft.get()?.metrics().borrow_watched().clone();
        let (matched, heard) = metrics.replication.zip(metrics.heartbeat)?;
        let answers = |id: &AnchorId| {
            let heard = heard.get(id).copied().flatten();
            heard.is_some_and(|at| at.elapsed() < raft::LEASE / 2)
        };
        let others = metrics.membership_config.voter_ids().filter(|id| *id != self.settings.id);
        let stays = |id| metrics.membership_config.get_node(&id).is_some_and(|it| !it.leaving);
        others.filter(answers).max_by_key(|id| (stays(*id), matched.get(id)))
    }
}
