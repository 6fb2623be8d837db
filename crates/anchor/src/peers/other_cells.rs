//! Spreads peers over the cells of a service. In a cluster on its own, none of this does anything.
//!
//! | module | what it decides | how soon it acts |
//! |---|---|---|
//! | `newcomers` | whether a peer that says `Hello` is sent on, and where | at once |
//! | `balancing` | how many good peers go to cells with the same vocabulary | within a minute |
//! | `sources` | which model's drafters a terminal fetches | within an hour |

mod balancing;
mod map;
mod newcomers;
mod sources;
#[cfg(test)]
mod tests;

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use model::Fingerprint;
use protocol::cells::Layout;
use protocol::cells::peers::{Census, PeerFigures};
use protocol::download::{Holding, Source};
use protocol::{Address, AnchorId, CellId};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

pub(crate) use self::balancing::{Allowance, Giving};
use self::map::ServiceMap;
pub(crate) use self::map::Standing;

/// An older census is not used. This is long enough for the directory to elect a new leader.
const CENSUS_LIFE: Duration = Duration::from_secs(5);
/// The directory sends two censuses in this time.
const CENSUS_TIMEOUT: Duration = Duration::from_secs(1);

/// What one anchor knows of the others' peers. The pass loop keeps it up to date.
#[derive(Default)]
pub struct OtherCells {
    known: Mutex<Knowledge>,
    censuses: Notify,
}

#[derive(Default)]
struct Knowledge {
    census: Option<(Instant, Census)>,
    /// `None` while this anchor takes no peers.
    own: Option<(AnchorId, PeerFigures)>,
    is_full: bool,
    downloads: u32,
    map: Option<(ServiceMap, SmallRng)>,
}

impl OtherCells {
    /// Takes the directory's census, and returns this anchor's figures for the next.
    pub(crate) fn exchange(&self, census: Census) -> Option<(AnchorId, PeerFigures)> {
        let mut known = self.known();
        self.censuses.notify_waiters();
        // A new leader's first census is empty, since it has heard from no one.
        if !census.is_empty() {
            known.census = Some((Instant::now(), census));
        }
        let Knowledge { own, is_full, downloads, .. } = *known;
        own.map(|(anchor, figures)| (anchor, PeerFigures { is_full, downloads, ..figures }))
    }

    /// Whether this is a cell that does not hear from its directory, and so may lack new join tokens.
    pub(super) async fn is_cut_off(&self) -> bool {
        let is_cell = self.known().map.is_some();
        is_cell && timeout(CENSUS_TIMEOUT, self.censuses.notified()).await.is_err()
    }

    /// Takes in the latest layout, and this anchor's figures if it takes peers.
    pub(crate) fn review(&self, layout: &Layout, own: Standing, figures: Option<PeerFigures>) {
        let known = &mut *self.known();
        known.own = figures.map(|figures| (own.anchor, figures));
        known.census.take_if(|(at, _)| at.elapsed() > CENSUS_LIFE);
        // Anchors must draw differently from one another, but the same in every run of a simulation.
        let seeded =
            || SmallRng::seed_from_u64(u64::from(own.cell.0) << 32 | u64::from(own.anchor.0));
        let random = known.map.take().map_or_else(seeded, |(_, random)| random);
        let census = known.census.as_ref().map(|(_, census)| census);
        known.map = Some((ServiceMap::new(layout, census, own), random));
    }

    pub(super) fn note_sockets(&self, is_full: bool, downloads: usize) {
        let mut known = self.known();
        (known.is_full, known.downloads) = (is_full, downloads as u32);
    }

    /// The anchors that a peer should choose from in place of this one. If there are none, it stays.
    pub(crate) fn referral(
        &self,
        peer: Fingerprint,
        connected: usize,
        is_full: bool,
    ) -> Vec<Address> {
        self.decide(|map, random| newcomers::referral(map, peer, connected, is_full, random))
    }

    /// The anchors of other cells that a peer is told of, in case this one is lost.
    pub(crate) fn fallbacks(&self) -> Vec<Address> {
        self.decide(newcomers::fallbacks)
    }

    /// The serving cells in which some anchor takes peers.
    pub(crate) fn live(&self) -> Vec<CellId> {
        self.decide(|map, _| map.live().map(|cell| cell.id).collect())
    }

    /// The share of this anchor's good peers that other cells should have.
    pub(crate) fn share_owed(&self, giving: Giving) -> f32 {
        self.decide(|map, _| balancing::debts(map, giving).iter().map(|(_, share)| share).sum())
    }

    /// Where to send one peer of those that are owed.
    pub(crate) fn creditor(&self, giving: Giving) -> Option<Address> {
        self.decide(|map, random| balancing::creditor(map, giving, random))
    }

    /// Where a terminal should get its draft models.
    pub(super) fn source(&self, holding: &Holding) -> Option<Source> {
        self.decide(|map, random| sources::choose(map, holding, random))
    }

    /// The anchors of all cells that have this one's model, and take peers.
    pub(super) fn with_own_model(&self) -> Vec<Address> {
        self.decide(|map, _| {
            let anchors = map.live().filter(|it| it.model == map.model).flat_map(|it| &it.anchors);
            anchors.map(|anchor| anchor.port.address.clone()).collect()
        })
    }

    fn decide<T: Default>(&self, rule: impl FnOnce(&ServiceMap, &mut SmallRng) -> T) -> T {
        self.known().map.as_mut().map(|(map, random)| rule(map, random)).unwrap_or_default()
    }

    fn known(&self) -> MutexGuard<'_, Knowledge> {
        self.known.lock().expect("no holder panics")
    }
}
