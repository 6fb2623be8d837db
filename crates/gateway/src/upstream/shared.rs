//! What a gateway has one of, however many clusters it is linked to: above all the layout, the keys and
//! the page.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use link::Delays;
use protocol::cells::{Layout, Stage};
use protocol::cluster::LedgerId;
use protocol::history::History;
use protocol::keys::Grants;
use protocol::serving::Status;
use protocol::{Address, ClusterId, StreamId};
use secrets::Keyring;
use tokio::sync::{SetOnce, watch};

use super::known_histories::KnownHistories;
use super::page::KnownPage;
use super::unread::Unread;
use crate::metrics::Metrics;

/// A link's queue has room for every choice of every client to be opened, followed, backed up,
/// let go and cancelled through one anchor at once. It takes memory only for the messages that are in it.
const MESSAGES_PER_STREAM: usize = 6;
/// Further room in that queue, for reports and for the streams of clients that have just left.
const SPARE_MESSAGES: usize = 4096;

/// One history for each cluster, with the ledger that had it.
pub type Histories = Vec<(LedgerId, History)>;

/// The keys and the page that one cluster last served with.
struct Heard {
    keys: Grants,
    page: Arc<KnownPage>,
    /// An operator has since accepted a loss, in which this cluster may have shared.
    may_be_lost: bool,
    /// The cluster has been a part of the service, so the gateway has taken in its keys and its page.
    was_part: bool,
}

pub(crate) struct Shared {
    pub(crate) metrics: Arc<Metrics>,
    /// `None` for a cluster on its own.
    pub(crate) layout: watch::Sender<Option<Arc<Layout>>>,
    /// See [`Settings::histories`](crate::Settings::histories).
    pub(super) histories: watch::Sender<Histories>,
    pub(crate) known_histories: KnownHistories,
    pub(crate) delays: Delays,
    pub(super) keys: Keyring,
    /// The keys that the last new link began with.
    pub(super) last_new_list: tokio::sync::Mutex<Grants>,
    /// The most messages that may wait for one anchor.
    pub(super) outbox_capacity: usize,
    /// The layout that each cluster has, while it serves.
    copies: Mutex<BTreeMap<ClusterId, Arc<Layout>>>,
    /// The generations of the directories that some cell has been heard to obey.
    obeyed: Mutex<BTreeSet<u64>>,
    page: Mutex<Arc<KnownPage>>,
    heard: Mutex<BTreeMap<Option<ClusterId>, Heard>>,
    unread: Mutex<Unread>,
    has_heard_anchor: SetOnce<()>,
}

impl Shared {
    pub(crate) fn new(
        layout: watch::Sender<Option<Arc<Layout>>>,
        histories: watch::Sender<Histories>,
        keys: Keyring,
        max_connections: usize,
        delays: Delays,
        metrics: Arc<Metrics>,
    ) -> Arc<Self> {
        let streams = usize::from(StreamId::MAX_CHOICES) * max_connections;
        Arc::new(Self {
            metrics,
            layout,
            histories,
            known_histories: KnownHistories::default(),
            delays,
            keys,
            last_new_list: tokio::sync::Mutex::default(),
            outbox_capacity: SPARE_MESSAGES + MESSAGES_PER_STREAM * streams,
            copies: Mutex::default(),
            obeyed: Mutex::default(),
            page: Mutex::default(),
            heard: Mutex::default(),
            unread: Mutex::default(),
            has_heard_anchor: SetOnce::new(),
        })
    }

    /// The chat page's settings as they were last heard of, or the built-in ones.
    pub(crate) fn page(&self) -> Arc<KnownPage> {
        lock(&self.page).clone()
    }

    pub(crate) fn unread(&self) -> MutexGuard<'_, Unread> {
        lock(&self.unread)
    }

    /// Waits only if no anchor has ever been heard from.
    pub(crate) async fn first_anchor(&self) {
        self.has_heard_anchor.wait().await;
    }

    pub(super) fn hear_anchor(&self) {
        self.has_heard_anchor.set(()).ok();
    }

    /// Where the layout says that a cluster's nodes are.
    pub(super) fn addresses_of(&self, cluster: Option<ClusterId>) -> Vec<Address> {
        match self.layout.borrow().as_ref().zip(cluster) {
            Some((layout, cluster)) if cluster == layout.directory.cluster => {
                layout.directory_nodes.clone()
            }
            Some((layout, cluster)) => {
                let cell = layout.cell_of(cluster).map(|id| &layout.cells[&id]);
                cell.map(|cell| cell.description.anchors.clone()).unwrap_or_default()
            }
            None => Vec::new(),
        }
    }

    /// The directory in a cluster's own copy of the layout, while that cluster serves.
    pub(crate) fn directory_of(&self, cluster: ClusterId) -> Option<LedgerId> {
        lock(&self.copies).get(&cluster).map(|layout| layout.directory)
    }

    /// Takes the latest layout that any cluster has. A directory that has been recovered or replaced may count
    /// from a lower revision, so a layout is also given up once every cluster in reach has left its directory.
    pub(super) fn hear_layout(&self, cluster: ClusterId, layout: Option<Arc<Layout>>) {
        // Requests would find only one cell in a fragment, whichever model they want.
        let layout = layout.filter(|it| !it.is_fragment() || self.layout.borrow().is_none());
        let mut copies = lock(&self.copies);
        copies.remove(&cluster);
        copies.extend(layout.map(|layout| (cluster, layout)));
        let of_cells = copies.iter().filter(|&(&holder, it)| holder != it.directory.cluster);
        let directories = Vec::from_iter(of_cells.map(|(_, layout)| layout.directory));
        let mut obeyed = lock(&self.obeyed);
        obeyed.extend(directories.iter().map(|it| it.generation));
        // A directory that was replaced and also recovered can have the highest revision, and no cell.
        let layouts = Vec::from_iter(copies.values().filter(|layout| {
            obeyed.contains(&layout.directory.generation)
                || directories.iter().all(|it| it.cluster == layout.directory.cluster)
        }));
        let Some(&latest) = layouts.iter().max_by_key(|layout| layout.revision) else { return };
        self.layout.send_if_modified(|known| {
            let is_news = known.as_ref().is_none_or(|known| {
                known.revision < latest.revision
                    || layouts.iter().all(|copy| copy.directory != known.directory)
            });
            if is_news {
                *known = Some(latest.clone());
            }
            is_news
        });
    }

    /// Takes in the keys of a serving anchor that has this `status`.
    fn hear_keys(&self, status: &Status, keys: &Grants) {
        match self.has_joined(status.ledger.map(|it| it.cluster)) {
            // A lone anchor cannot lag, so if it lacks a key then its server has been restored.
            None if status.membership.as_ref().is_some_and(|it| it.is_lone) => {
                self.keys.replace(status.ledger, keys);
            }
            None => self.keys.follow(status.ledger, keys),
            // The ledgers of a service have one set of keys, so they all count as the first that was heard.
            Some(true) => self.keys.follow(self.keys.ledger().or(status.ledger), keys),
            Some(false) => {}
        }
    }

    /// Takes in the latest page that a cluster's serving anchors have.
    fn hear_page(&self, cluster: Option<ClusterId>, page: &Arc<KnownPage>) {
        let mut known = lock(&self.page);
        let is_later = page.settings.revision > known.settings.revision;
        if self.has_joined(cluster).is_none_or(|has_joined| has_joined && is_later) {
            *known = page.clone();
        }
    }

    /// Prepares to give up the keys and the page whose loss an operator has just accepted.
    pub(super) fn accept_loss(&self) {
        if self.layout.borrow().is_none() {
            self.keys.leave_ledger();
        }
        lock(&self.heard).values_mut().for_each(|it| it.may_be_lost = true);
    }

    /// Takes in the latest keys and page that a cluster's serving anchors have. If that is its first word since
    /// a loss was accepted, or if a part has left the service, the gateway keeps only the keys and the page that
    /// some part still has. No revocation or later change could reach any others.
    pub(super) fn hear_copies(
        &self,
        cluster: Option<ClusterId>,
        keys: Option<(&Status, &Grants)>,
        page: &Arc<KnownPage>,
    ) {
        let mut heard = lock(&self.heard);
        self.hear_page(cluster, page);
        let Some((status, keys)) = keys else { return };
        self.hear_keys(status, keys);
        let is_part = |cluster| self.has_joined(cluster) == Some(true);
        let was_part = is_part(cluster) || heard.get(&cluster).is_some_and(|it| it.was_part);
        let now = Heard { keys: keys.clone(), page: page.clone(), may_be_lost: false, was_part };
        let follows_loss = heard.insert(cluster, now).is_some_and(|before| before.may_be_lost);
        let has_lost_part =
            is_part(cluster) && heard.iter().any(|(&other, it)| it.was_part && !is_part(other));
        if !follows_loss && !has_lost_part {
            return;
        }
        heard.retain(|&cluster, _| is_part(cluster));
        if let Some(latest) = heard.values().max_by_key(|it| it.page.settings.revision) {
            *lock(&self.page) = latest.page.clone();
            let mut left = Grants::default();
            heard.values().for_each(|it| _ = left.absorb(&it.keys));
            // Only an operator who accepts a loss may have decided against a revocation.
            if !follows_loss {
                left.merge(self.keys.all().revoked_but_not_in(&left));
            }
            self.keys.replace(self.keys.ledger(), &left);
        }
    }

    /// Whether a cluster's keys and page are the service's. `None` if there is no service.
    fn has_joined(&self, cluster: Option<ClusterId>) -> Option<bool> {
        let layout = self.layout.borrow().clone()?;
        Some(cluster.is_some_and(|cluster| {
            let stage = layout.cell_of(cluster).and_then(|cell| layout.stage(cell));
            cluster == layout.directory.cluster
                || stage.is_some_and(|stage| stage != Stage::Joining || layout.is_founding())
        }))
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}
