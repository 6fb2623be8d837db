//! Which cell a new stream goes to, and which it tries next if that one refuses.
//!
//! This is weighted rendezvous hashing with bounded loads. Each chat ranks the cells in an order of its own,
//! which is the same at every gateway, so its turns find their prefixes cached. It goes to the first that is
//! not much busier than the rest. See journal/routing.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use protocol::serving::{CellLoad, Limit, OpenStream, Refusal};
use protocol::{AccountId, CellId, ChatId, digest};
use tokio::time::Instant;

use super::view::{CellView, View};
use crate::upstream::QUORUM_TIMEOUT;

/// A cell is passed over if its streams for each anchor exceed the mean by this factor and this number.
const LOAD_FACTOR: f64 = 1.05;
const LOAD_SLACK: f64 = 1.0;
/// A request may always try this many cells. Each further one is a *detour*, and is paid from the [`Budget`].
const FREE_ATTEMPTS: usize = 3;
/// The budget earns one detour from this many requests.
const REQUESTS_PER_DETOUR: u32 = 4;
const MOST_SAVED_DETOURS: u32 = 1024;
/// Once the budget is spent, a cell is taken to be full for this long after it has refused any request.
const FULL_FOR: Duration = Duration::from_secs(1);
/// A key that may run no more streams than this has too few places to lease some to every cell. Its chats
/// all rank the cells in the order in which the directory leases them, so that they seldom wait for a place.
const FEW_PLACES: u32 = 32;
/// How long a request looks for a cell that has its key's places. If the directory is slow, each cell waits
/// seconds for it before refusing.
const LONGEST_SEARCH_FOR_PLACES: Duration = Duration::from_secs(4);
/// The pauses before a request that has nowhere else to go returns to the cells that have declined it.
pub(super) const PAUSES_MS: [u64; 7] = [25, 50, 100, 200, 400, 800, 800];
/// A cell whose model has changed waits this long for the directory's permission before it declines.
const LONGEST_DECLINE: Duration = Duration::from_secs(1);

/// A retry budget. Without one, each request to a full service would try every cell.
#[derive(Default)]
pub(crate) struct Budget {
    /// In requests.
    debt: AtomicU32,
    /// When each cell last refused a request for want of room.
    refusals: Mutex<BTreeMap<CellId, Instant>>,
}

/// The cells that one request may still try.
pub(crate) struct Candidates {
    /// `None` for the default model.
    model: Option<String>,
    /// What is hashed to rank the cells.
    affinity: u64,
    /// The account, if its key has [few places](FEW_PLACES).
    small_account: Option<AccountId>,
    excluded: BTreeSet<CellId>,
    /// Those of the excluded cells whose own copies of the layout did not let them start the stream.
    declined: BTreeSet<CellId>,
    /// How many of the [pauses](PAUSES_MS) the request has made.
    pauses: usize,
    /// What the client is told if no cell is left.
    refusal: Option<Refusal>,
    began: Instant,
}

/// What decides whether a cell is chosen.
#[derive(Clone, Copy)]
struct Standing {
    cell: CellId,
    rank: f64,
    load: CellLoad,
    is_full: bool,
}

impl Budget {
    pub(crate) fn earn(&self) {
        self.change_debt(|debt| debt.checked_sub(1));
    }

    fn spend(&self) -> bool {
        let most = MOST_SAVED_DETOURS * REQUESTS_PER_DETOUR;
        self.change_debt(|debt| Some(debt + REQUESTS_PER_DETOUR).filter(|&debt| debt <= most))
    }

    /// Notes that `cell` has no room, and returns all the cells that have just said so.
    fn note_full(&self, cell: CellId, now: Instant) -> Vec<CellId> {
        let mut refusals = self.refusals.lock().expect("no holder panics");
        refusals.retain(|_, time| now - *time < FULL_FOR);
        refusals.insert(cell, now);
        refusals.keys().copied().collect()
    }

    fn change_debt(&self, change: impl Fn(u32) -> Option<u32>) -> bool {
        self.debt.fetch_update(Ordering::Relaxed, Ordering::Relaxed, change).is_ok()
    }
}

impl Candidates {
    /// A conversation takes one turn at a time. Requests that begin alike and overlap are an application's
    /// template, whose load no one cell could bear. So only one of them is given its `chat`, and the rest are
    /// spread out by their ids.
    pub(crate) fn of(opening: &OpenStream, chat: Option<ChatId>, now: Instant) -> Self {
        let affinity = chat.map_or(opening.stream.0 as u64, |chat| chat.0);
        let is_small = opening.at_once.is_some_and(|places| places.get() <= FEW_PLACES);
        let small_account = is_small.then_some(opening.account);
        Self { small_account, ..Self::of_model(opening.model.clone(), affinity, now) }
    }

    pub(crate) fn of_model(model: Option<String>, affinity: u64, began: Instant) -> Self {
        let (excluded, declined, pauses) = Default::default();
        Self {
            model,
            affinity,
            small_account: None,
            excluded,
            declined,
            pauses,
            refusal: None,
            began,
        }
    }

    pub(super) fn model(&self) -> Option<&str> {
        self.model.as_deref()
    }

    /// The cell to try next, or the answer for the client. `None` if all are out of reach for the moment.
    pub(crate) fn best(&self, view: &View) -> Option<Result<CellId, Refusal>> {
        let left = view.serving_model(self.model()).filter(|it| !self.excluded.contains(&it.id));
        let (reachable, unreachable): (Vec<_>, Vec<_>) = left.partition(|cell| cell.is_reachable);
        let preferred =
            self.small_account.map(|it| view.layout.by_preference(it)).unwrap_or_default();
        let standings =
            Vec::from_iter(reachable.into_iter().map(|cell| self.standing(cell, &preferred)));
        // One full cell is asked, since it can say which limit the request has met.
        let best = best_of(standings).filter(|it| !it.is_full || self.refusal.is_none());
        match (best, &self.refusal) {
            (Some(best), _) => Some(Ok(best.cell)),
            (None, Some(refusal)) => Some(Err(refusal.clone())),
            (None, None) if !unreachable.is_empty() && !self.has_waited_enough(view.now) => None,
            (None, None) => Some(Err(match (view.models(), &self.model) {
                (served, Some(model)) if !served.contains(model) => Refusal::unknown_model(served),
                _ => Refusal::Unavailable,
            })),
        }
    }

    /// If the only cells in reach have declined the request, and are still listed as serving its model, this
    /// lets it try them again after the pause that is returned. An operator's order reaches the cells one by
    /// one, so the cell that is to take such requests over may be the last to hear.
    pub(crate) fn return_to_decliners(&mut self, view: &View) -> Option<Duration> {
        let pause = Duration::from_millis(*PAUSES_MS.get(self.pauses)?);
        let mut listed = view.serving_model(self.model.as_deref());
        let is_due = listed.any(|it| self.declined.contains(&it.id) && it.is_reachable)
            && self.refusal.is_none()
            && view.now - self.began + pause < QUORUM_TIMEOUT - LONGEST_DECLINE
            && !matches!(self.best(view), Some(Ok(_)));
        is_due.then(|| {
            self.excluded = &self.excluded - &std::mem::take(&mut self.declined);
            self.pauses += 1;
            pause
        })
    }

    /// The pauses count towards the time for which a request waits for cells that are out of reach.
    fn has_waited_enough(&self, now: Instant) -> bool {
        self.pauses > 0 && now - self.began >= QUORUM_TIMEOUT
    }

    fn standing(&self, cell: &CellView, preferred: &[(CellId, usize)]) -> Standing {
        let anchors = cell.anchors;
        let load = cell.load.unwrap_or(CellLoad { streams: 0, anchors });
        let is_full = load.anchors == 0 || cell.is_full;
        // After a refusal, room matters more than the prefix cache does.
        let rank = match (&self.refusal, preferred.iter().position(|&(it, _)| it == cell.id)) {
            (None, None) => rank(self.affinity, cell.id, anchors),
            (None, Some(position)) => -(position as f64),
            (Some(_), _) => -streams_per_anchor(load),
        };
        Standing { cell: cell.id, rank, load, is_full }
    }

    pub(crate) fn exclude(&mut self, cell: CellId) {
        self.excluded.insert(cell);
    }

    /// Notes a cell's refusal. Fails with it unless the request may move on to another cell.
    pub(crate) fn leave(
        &mut self,
        cell: CellId,
        refusal: Refusal,
        budget: &Budget,
        now: Instant,
    ) -> Result<(), Refusal> {
        self.exclude(cell);
        match refusal {
            Refusal::UnknownModel { .. } => {}
            Refusal::Fenced => _ = self.declined.insert(cell),
            Refusal::Full { limit: Limit::Lease, .. }
                if now - self.began > LONGEST_SEARCH_FOR_PLACES =>
            {
                return Err(refusal);
            }
            // This says nothing of the service's load, and any one cell may have the key's places.
            Refusal::Full { limit: Limit::Lease, .. } => _ = self.refusal.get_or_insert(refusal),
            Refusal::Full { .. } => {
                let full = budget.note_full(cell, now);
                if self.excluded.len() >= FREE_ATTEMPTS && !budget.spend() {
                    self.excluded.extend(full);
                }
                self.refusal = Some(refusal);
            }
            _ => return Err(refusal),
        }
        Ok(())
    }
}

/// A cell has the highest rank for a share of all chats that is in proportion to its `anchors`.
fn rank(affinity: u64, cell: CellId, anchors: u32) -> f64 {
    let hash = u32::from_le_bytes(digest("draftmesh rank of a cell", &(affinity, cell)));
    let uniform = (f64::from(hash) + 0.5) / (f64::from(u32::MAX) + 1.0);
    f64::from(anchors) / -uniform.ln()
}

fn best_of(mut standings: Vec<Standing>) -> Option<Standing> {
    if standings.iter().any(|it| !it.is_full) {
        standings.retain(|it| !it.is_full);
    }
    let sum = |part: fn(CellLoad) -> u32| standings.iter().map(|it| part(it.load)).sum();
    let whole = CellLoad { streams: sum(|it| it.streams), anchors: sum(|it| it.anchors.max(1)) };
    let bound = LOAD_FACTOR * streams_per_anchor(whole) + LOAD_SLACK;
    standings.retain(|it| streams_per_anchor(it.load) < bound);
    standings.into_iter().max_by(|a, b| a.rank.total_cmp(&b.rank))
}

fn streams_per_anchor(load: CellLoad) -> f64 {
    f64::from(load.streams) / f64::from(load.anchors.max(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 3,000 chats go to each cell, given each one's streams and anchors.
    fn shares<const CELLS: usize>(loads: [(u32, u32); CELLS]) -> [u32; CELLS] {
        let mut shares = [0; CELLS];
        for chat in 0..3000 {
            let standings = (0..).map(CellId).zip(loads).map(|(cell, (streams, anchors))| {
                let (rank, load) = (rank(chat, cell, anchors), CellLoad { streams, anchors });
                Standing { cell, rank, load, is_full: false }
            });
            shares[usize::from(best_of(standings.collect()).unwrap().cell.0)] += 1;
        }
        shares
    }

    #[test]
    fn cells_get_chats_in_proportion_to_their_anchors_unless_one_is_much_busier() {
        let [small, large] = shares([(310, 3), (590, 6)]);
        assert!(small.abs_diff(1000) < 100, "{small} and {large}");
        assert_eq!(shares([(340, 3), (560, 6)]), [0, 3000]);
    }

    #[tokio::test(start_paused = true)]
    async fn every_cell_is_searched_for_a_keys_places_unless_each_is_slow_to_refuse() {
        for (ms_to_refuse, cells_left) in [(50, 20), (2500, 1)] {
            let (mut candidates, budget) =
                (Candidates::of_model(None, 0, Instant::now()), Budget::default());
            for cell in 0..20 {
                tokio::time::sleep(Duration::from_millis(ms_to_refuse)).await;
                let no_lease = Refusal::Full { limit: Limit::Lease, retry_after: Duration::ZERO };
                assert_eq!(
                    candidates.leave(CellId(cell), no_lease, &budget, Instant::now()).is_ok(),
                    cell < cells_left
                );
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn with_no_budget_left_a_request_skips_only_the_cells_that_have_just_refused_another() {
        let budget = Budget::default();
        while budget.spend() {}
        budget.note_full(CellId(3), Instant::now());
        tokio::time::sleep(FULL_FOR).await;
        budget.note_full(CellId(4), Instant::now());
        let mut candidates = Candidates::of_model(None, 0, Instant::now());
        for cell in 0..3 {
            let full = Refusal::Full { limit: Limit::KvCache, retry_after: Duration::ZERO };
            assert_eq!(candidates.leave(CellId(cell), full, &budget, Instant::now()), Ok(()));
        }
        assert_eq!(candidates.excluded, [0, 1, 2, 4].map(CellId).into());
    }

    #[test]
    fn a_full_service_is_searched_only_as_fast_as_requests_pay_for_it() {
        let budget = Budget::default();
        assert_eq!((0..5000).filter(|_| budget.spend()).count(), MOST_SAVED_DETOURS as usize);
        (0..REQUESTS_PER_DETOUR).for_each(|_| budget.earn());
        assert_eq!([budget.spend(), budget.spend()], [true, false]);
    }
}
