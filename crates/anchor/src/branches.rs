//! Decides which terminals fetch which draft model, when, and from where.
//!
//! One anchor directs all of a branch's terminals, so it can let just one at a time download over the
//! branch's link. That is the branch's *turn*. The others wait, or copy what they can from a shared folder or a
//! neighbour. A turn is given only while the anchor has a [demand] for what it would bring.
//!
//! This does no I/O, and takes the time as an argument. `peers/download/pieces.rs` carries its messages.

mod branch;
mod demand;
mod id;
#[cfg(test)]
mod simulation;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use protocol::download::ModelFile;
use protocol::pieces::{Order, Progress, Purpose, Request};
use tokio::sync::watch;

use self::branch::{Branch, Session};
use self::demand::Demand;
pub(crate) use self::demand::Load;
pub(crate) use self::id::BranchId;

/// An anchor gives one turn for each of these in its rate. More turns would only make every branch finish
/// later, and fewer would leave the rate unused behind slow links.
const TURN_MBIT_PER_S: u32 = 25;
const LEAST_TURNS: usize = 8;
/// Progress changes the orders at most this often.
const REVIEW_EVERY: Duration = Duration::from_millis(250);

/// The branches whose terminals are asking one anchor for draft models.
pub(crate) struct Branches {
    branches: BTreeMap<BranchId, Branch>,
    demand: Demand,
    max_turns: usize,
    /// Numbers the sessions and the turns.
    counter: u64,
    /// How many sessions are of terminals that only serve.
    serving: usize,
    /// How many terminals are getting what, as of the last review.
    coming: BTreeMap<Need, u32>,
    /// When that review was, unless something has happened since which calls for another.
    reviewed_at: Option<Instant>,
}

/// Names one terminal's dealings over one file.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SessionId(BranchId, u64);

/// What a download is counted against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    Peers,
    Holders(ModelFile),
}

impl Need {
    fn of(purpose: Purpose, file: ModelFile) -> Option<Self> {
        match purpose {
            Purpose::First => Some(Self::Peers),
            Purpose::Further => Some(Self::Holders(file)),
            Purpose::Regardless | Purpose::Serve => None,
        }
    }
}

impl Branches {
    pub(crate) fn new(mbit_per_s: u32) -> Self {
        let (branches, demand, coming) = Default::default();
        let max_turns = LEAST_TURNS.max((mbit_per_s / TURN_MBIT_PER_S) as usize);
        Self { branches, demand, max_turns, counter: 0, serving: 0, coming, reviewed_at: None }
    }

    /// This is to be called about once a second.
    pub(crate) fn note_load(&mut self, load: &Load, now: Instant) {
        self.demand.note(load, now);
        self.review(now);
    }

    /// Chooses one of `files` for a terminal, unless none is needed. A file that its branch has, or is getting,
    /// costs the link nothing more, so the terminal takes that whatever the demand. Branches thus become whole.
    pub(crate) fn begin(
        &mut self,
        id: BranchId,
        mut files: Vec<ModelFile>,
        request: &Request,
        now: Instant,
    ) -> Option<(SessionId, ModelFile, watch::Receiver<Order>)> {
        files.iter().for_each(|&file| self.demand.watch(file));
        files.sort_by(|&a, &b| self.demand.usefulness(b).total_cmp(&self.demand.usefulness(a)));
        let is_at_hand = |file: &&ModelFile| {
            request.in_folder.contains(&file.digest)
                || request.shares && self.branches.get(&id).is_some_and(|it| it.has(**file, now))
        };
        let is_needed = |file: &&ModelFile| self.is_needed(request.purpose, **file);
        let chosen =
            files.iter().find(is_at_hand).or_else(|| files.iter().find(is_needed)).copied();
        let branch = self.branches.entry(id).or_default();
        let Some(file) = chosen else {
            branch.note_unneeded(request, now);
            return None;
        };
        let session = Session::new(file, request, now);
        let orders = session.orders();
        self.serving += usize::from(session.purpose == Purpose::Serve);
        self.counter += 1;
        branch.sessions.insert(self.counter, session);
        self.reviewed_at = None;
        Some((SessionId(id, self.counter), file, orders))
    }

    pub(crate) fn note_progress(&mut self, id: SessionId, mut progress: Progress, now: Instant) {
        progress.offer.take_if(|offer| !id.0.may_reach(offer.address.ip()));
        self.session(id).note_progress(progress, now);
    }

    /// Counts bytes that the anchor has sent in a turn, which lengthen that turn.
    pub(crate) fn note_sent(&mut self, id: SessionId, bytes: usize, now: Instant) {
        self.branches.get_mut(&id.0).expect("it has a session").note_sent(id.1, bytes, now);
    }

    pub(crate) fn end(&mut self, id: SessionId, now: Instant) {
        self.session(id).end(now);
        self.serving -= usize::from(self.session(id).purpose == Purpose::Serve);
        self.reviewed_at = None;
    }

    /// How many terminals are connected only to serve their neighbours.
    pub(crate) fn serving(&self) -> usize {
        self.serving
    }

    /// Brings every terminal's order up to date, if that is due.
    pub(crate) fn review(&mut self, now: Instant) {
        if self.reviewed_at.is_some_and(|at| now < at + REVIEW_EVERY) {
            return;
        }
        self.reviewed_at = Some(now);
        self.branches.retain(|_, branch| branch.tidy(now));
        self.coming.clear();
        for branch in self.branches.values_mut() {
            branch.find_sources(now);
            for (need, terminals) in branch.coming() {
                *self.coming.entry(need).or_default() += terminals;
            }
        }
        while self.turns().count() < self.max_turns && self.give_turn(now).is_some() {}
        for branch in self.branches.values() {
            branch.send_orders(|purpose, file| self.is_needed(purpose, file), now);
        }
    }

    /// Join tokens get equal shares of the turns. After that, a first drafter comes before a further one, a turn
    /// that supplies many terminals before one that supplies few, and a branch that has begun before another.
    fn give_turn(&mut self, now: Instant) -> Option<()> {
        // Further drafters must not take the anchor's rate while many terminals are getting their first.
        let is_opening =
            self.turns().filter(|&(_, it)| it == Purpose::First).count() * 2 >= self.max_turns;
        let is_eligible = |purpose, file| {
            self.is_needed(purpose, file) && !(is_opening && purpose == Purpose::Further)
        };
        let bids = self.branches.iter().filter_map(|(&id, branch)| {
            let bid = branch.bid(is_eligible)?;
            let held = self.turns().filter(|(other, _)| other.token == id.token).count();
            let rank = (held, bid.purpose, Reverse(bid.terminals), !bid.has_begun, bid.since);
            Some((rank, id, bid))
        });
        let (_, id, bid) = bids.min_by_key(|&(rank, ..)| rank)?;
        if let Some(need) = Need::of(bid.purpose, bid.file) {
            *self.coming.entry(need).or_default() += bid.terminals;
        }
        self.counter += 1;
        self.branches.get_mut(&id).expect("it has bid").begin_turn(bid.session, self.counter, now);
        Some(())
    }

    fn turns(&self) -> impl Iterator<Item = (BranchId, Purpose)> {
        self.branches.iter().filter_map(|(&id, branch)| Some((id, branch.downloader()?.purpose)))
    }

    fn is_needed(&self, purpose: Purpose, file: ModelFile) -> bool {
        Need::of(purpose, file).is_none_or(|need| {
            let missing = match need {
                Need::Peers => self.demand.missing_peers(),
                Need::Holders(file) => self.demand.missing_holders(file),
            };
            self.coming.get(&need).copied().unwrap_or(0) < missing
        })
    }

    fn session(&mut self, id: SessionId) -> &mut Session {
        let session = self.branches.get_mut(&id.0).and_then(|it| it.sessions.get_mut(&id.1));
        session.expect("a session is kept until it has ended")
    }
}
