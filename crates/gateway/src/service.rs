//! All that a gateway serves: a cluster on its own, or several cells and their directory. Each of those
//! clusters has an [`Upstream`], and this module sends each request to the one that `routing` chooses. Nothing
//! here knows of HTTP.

mod attempt;
mod catch_up;
mod catch_up_queues;
mod cells;
mod changes;
mod chat_levels;
mod claims;
mod documents;
mod histories;
mod holder;
mod locating;
mod models;
mod opening;
mod randomness;
mod turn;
mod twins;
mod unreported;
mod usage;

use std::sync::{Arc, Mutex, MutexGuard};

use link::Links;
use protocol::cluster::Awaited;
use protocol::serving::{Opened, Refusal, SealKey, StreamAction};
use protocol::{CallerId, StreamId};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio_util::task::TaskTracker;

pub(crate) use self::attempt::Opening;
pub(crate) use self::cells::Cells;
pub(crate) use self::holder::Holder;
pub(crate) use self::turn::ExtraPrivacy;

use self::catch_up_queues::{CatchUps, Need};
use self::cells::Linker;
pub(crate) use self::randomness::Randomness;
use self::unreported::Unreported;
use crate::metrics::Metrics;
use crate::routing::candidates::Budget;
use crate::upstream::{Contacts, KnownPage, LiveChats, Shared, Upstream};

/// The part of the anchors' KV caches that a key's unread streams may come to fill, for each gateway. With
/// three anchors that is an eighth of what they admit, as for the patrons at one address.
const UNREAD_SHARE: u64 = 12;
/// How many of those streams one request may find still running before it is refused.
const UNREAD_LOOKUPS: usize = 3;

pub(crate) struct Service {
    shared: Arc<Shared>,
    home: Arc<Upstream>,
    linker: Mutex<Linker>,
    catch_ups: CatchUps,
    randomness: Randomness,
    /// These go on when their clients have left.
    openings: TaskTracker,
    detours: Budget,
    live_chats: LiveChats,
    unreported: Unreported,
}

impl Service {
    /// Links to the cluster in `contacts`, and to the rest of its service, until the tasks are dropped. They
    /// run on `runtime`.
    pub(crate) fn connect(
        contacts: Contacts,
        shared: Arc<Shared>,
        links: Links,
        runtime: Handle,
        seed: Option<u64>,
    ) -> (Arc<Self>, JoinSet<()>) {
        let _entered = runtime.enter();
        let (home, mut tasks) = Upstream::connect(contacts, shared.clone(), &links);
        let service = Arc::new(Self {
            linker: Mutex::new(Linker::new(links, runtime.clone())),
            shared,
            home,
            catch_ups: CatchUps::default(),
            randomness: Randomness::new(seed),
            openings: TaskTracker::new(),
            detours: Budget::default(),
            live_chats: LiveChats::default(),
            unreported: Unreported::default(),
        });
        for need in [Need::WhatAllCellsHave, Need::Everything] {
            tasks.spawn(service.clone().serve_catch_ups(need));
        }
        tasks.spawn(service.clone().follow_layout());
        let shared = service.shared.clone();
        tasks.spawn(async move { shared.known_histories.keep_forgetting().await });
        (service, tasks)
    }

    /// Links to each new cell before any request needs it.
    async fn follow_layout(self: Arc<Self>) {
        let mut layout = self.shared.layout.subscribe();
        layout.mark_changed();
        while layout.changed().await.is_ok() {
            self.cells();
        }
    }

    /// The cluster in the gateway's settings. In a service it may be any cell or the directory, or neither.
    pub(crate) fn home(&self) -> &Arc<Upstream> {
        &self.home
    }

    /// The cells of the latest layout. `None` for a cluster on its own.
    pub(crate) fn cells(&self) -> Option<Arc<Cells>> {
        self.linker().cells(&self.shared, &self.home)
    }

    /// Whether no later layout, nor any earlier one, has a cell that `cells` lacks.
    fn knows_only(&self, cells: &Cells) -> bool {
        self.cells().is_some() && self.linker().knows_only(cells)
    }

    fn linker(&self) -> MutexGuard<'_, Linker> {
        self.linker.lock().expect("no holder panics")
    }

    /// The same, once any anchor has been heard from. Until then the gateway cannot tell what it serves.
    async fn await_cells(&self) -> Result<Option<Arc<Cells>>, Refusal> {
        self.before_giving_up(self.shared.first_anchor()).await.map(|()| self.cells())
    }

    /// Every cluster that has streams.
    fn clusters(&self) -> Vec<Arc<Upstream>> {
        match self.cells() {
            Some(cells) => cells.iter().map(|cell| cell.upstream.clone()).collect(),
            None => vec![self.home.clone()],
        }
    }

    /// The outcome of `work`, unless it takes longer than a request waits for a quorum.
    async fn before_giving_up<T>(&self, work: impl Future<Output = T>) -> Result<T, Refusal> {
        let outcome = self.shared.before_giving_up(|| self.anchors_serving() > 0, work).await;
        outcome.ok_or(Refusal::Unavailable)
    }

    pub(crate) fn metrics(&self) -> &Metrics {
        &self.shared.metrics
    }

    /// Waits until the streams of the clients that have hung up are cancelled, as far as they can be.
    pub(crate) async fn finish_cancelling(&self) {
        self.openings.close();
        self.openings.wait().await;
        for cluster in self.clusters() {
            cluster.finish_cancelling().await;
        }
    }

    pub(crate) fn anchors_serving(&self) -> usize {
        self.clusters().iter().map(|cluster| cluster.anchors_serving()).sum()
    }

    /// The same, but just after a pause of this gateway an anchor must first confirm that it has a quorum.
    pub(crate) async fn anchors_known_to_serve(&self) -> usize {
        let is_in_doubt = self.shared.has_just_woken() && self.anchors_serving() > 0;
        if is_in_doubt && self.catch_up_unmetered().await.is_err() {
            return 0;
        }
        self.anchors_serving()
    }

    /// Whether no anchor serves this gateway, and its clients had better try another.
    pub(crate) fn seems_cut_off(&self) -> bool {
        self.clusters().iter().all(|cluster| cluster.seems_cut_off())
    }

    /// What the anchors are waiting for, if they cannot serve.
    pub(crate) fn awaited(&self) -> Option<Awaited> {
        self.clusters().iter().filter_map(|cluster| cluster.awaited()).max()
    }

    /// Whether any cluster is restarting with another model, or is about to.
    pub(crate) fn is_changing_model(&self) -> bool {
        self.clusters().iter().any(|cluster| cluster.is_changing_model())
    }

    /// The chat page's settings, with every change that succeeded before the call.
    pub(crate) async fn page(&self) -> Result<Arc<KnownPage>, Refusal> {
        self.catch_up().await.map(|()| self.known_page())
    }

    /// The chat page's settings as they were last heard of, or the built-in ones.
    pub(crate) fn known_page(&self) -> Arc<KnownPage> {
        self.shared.page()
    }

    /// An id that no gateway has made before.
    pub(crate) fn fresh_id(&self) -> StreamId {
        StreamId(u128::from_le_bytes(self.randomness.draw()))
    }

    /// A key that no one can derive again.
    pub(crate) fn fresh_seal(&self) -> SealKey {
        SealKey(self.randomness.draw())
    }

    /// Whether `caller` has left so many streams running that it may start no more of that kind. Those that
    /// have ended are found only now, and `pay` is told the size of each answer.
    pub(crate) async fn has_left_too_many<E, F: Future<Output = Result<(), E>>>(
        &self,
        caller: CallerId,
        pay: impl Fn(usize) -> F,
    ) -> Result<bool, E> {
        let (clusters, two_chats) = (self.clusters(), 2 * u64::from(self.context_tokens(None)));
        let cache_tokens: u64 = clusters.iter().map(|cluster| cluster.cache_tokens()).sum();
        let (most_tokens, mut running) = (two_chats.max(cache_tokens / UNREAD_SHARE), 0);
        while running < UNREAD_LOOKUPS {
            let Some(left) = self.shared.unread().next_beyond(caller, most_tokens) else {
                return Ok(false);
            };
            let found = match clusters.iter().find(|it| it.cluster() == left.cluster) {
                Some(cluster) if cluster.anchors_serving() == 0 => Err(Refusal::Unavailable),
                Some(cluster) => {
                    cluster.act(left.stream, StreamAction::Find, caller, None, None).await
                }
                None => Err(Refusal::Erased),
            };
            pay(protocol::encoded_len(&found)).await?;
            match found {
                Ok(Opened { ended: false, .. }) => running += 1,
                Ok(_) | Err(Refusal::Erased) => self.shared.unread().remove(caller, left.stream),
                // The request itself will meet the same refusal, or go to another cell.
                Err(_) => return Ok(false),
            }
        }
        Ok(true)
    }
}
