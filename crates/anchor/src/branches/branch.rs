//! The terminals of one branch: which of them has the turn, and which neighbour each of the others copies from.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use protocol::download::ModelFile;
use protocol::pieces::{MAX_SHUNNED, Offer, Order, Progress, Purpose, Request};
use tokio::sync::watch;

use super::Need;

/// A turn never has more than this left, so that a slow reader blocks no one.
const TURN: Duration = Duration::from_secs(60);
/// Each byte lengthens the turn by this much, so a download that keeps up 4 Mbit/s runs to its end.
const TURN_PER_BYTE: Duration = Duration::from_micros(2);
/// A turn also ends if a neighbour turns out to have this many pieces more.
const FAR_AHEAD_PIECES: u32 = 16;
/// A terminal that shares counts as having waited this much longer, since its turn supplies others too.
const HEAD_START: Duration = Duration::from_secs(10);
/// An offer is passed on for this long, which leaves time to use it before its grant expires.
const OFFER_LIFE: Duration = Duration::from_secs(3);
/// About how long a terminal that has its file takes to load it, join and pass its probe.
const JOINING: Duration = Duration::from_secs(15);
/// A terminal that was not needed asks again after about this long.
const ASKS_AGAIN: Duration = Duration::from_secs(50);
/// A branch counts as at most this many terminals, so that its claims cannot satisfy an anchor's whole demand.
const MAX_COUNTED: usize = 50;
/// One that shares counts as at least this many, since its other terminals may have yet to ask.
const LEAST_COUNTED: usize = 8;
/// How many terminals with a whole file stay ready to serve it. The others close their ports.
const SERVERS_A_FILE: usize = 3;
/// The most neighbours that one terminal chooses from, which bounds the work for a very large branch.
const MAX_OFFERS: usize = 32;

#[derive(Default)]
pub(super) struct Branch {
    /// In order of arrival.
    pub(super) sessions: BTreeMap<u64, Session>,
    turn: Option<Turn>,
    /// When terminals that share were lately told that they are not needed, and why they had asked.
    unneeded: VecDeque<(Instant, Purpose)>,
}

struct Turn {
    session: u64,
    number: u64,
    ends: Instant,
}

/// One terminal's dealings over one file. It is kept for a while after its connection has ended.
pub(super) struct Session {
    pub(super) purpose: Purpose,
    file: ModelFile,
    shares: bool,
    waiting_since: Instant,
    /// Its latest report, and when that came.
    progress: Option<(Progress, Instant)>,
    /// The neighbours that it is to copy from.
    sources: Vec<Offer>,
    ended_at: Option<Instant>,
    order: watch::Sender<Order>,
}

/// What a branch would do with a turn.
pub(super) struct Bid {
    pub(super) session: u64,
    pub(super) purpose: Purpose,
    pub(super) file: ModelFile,
    /// How many terminals it would supply.
    pub(super) terminals: u32,
    pub(super) has_begun: bool,
    pub(super) since: Instant,
}

impl Session {
    pub(super) fn new(file: ModelFile, request: &Request, now: Instant) -> Self {
        let (progress, sources, ended_at, order) = Default::default();
        let Request { purpose, shares, .. } = *request;
        Self { purpose, file, shares, waiting_since: now, progress, sources, ended_at, order }
    }

    pub(super) fn orders(&self) -> watch::Receiver<Order> {
        self.order.subscribe()
    }

    pub(super) fn note_progress(&mut self, mut progress: Progress, now: Instant) {
        progress.shunned.truncate(MAX_SHUNNED);
        self.progress = Some((progress, now));
    }

    pub(super) fn end(&mut self, now: Instant) {
        self.ended_at = Some(now);
    }

    fn pieces(&self) -> u32 {
        self.progress.as_ref().map_or(0, |(progress, _)| progress.pieces)
    }

    fn is_whole(&self) -> bool {
        self.progress.is_some() && self.pieces() >= self.file.pieces()
    }

    fn is_fetching(&self) -> bool {
        self.ended_at.is_none() && self.purpose != Purpose::Serve && !self.is_whole()
    }

    /// An offer outlasts its connection, since a terminal hangs up as soon as it has the last piece.
    fn offer(&self, now: Instant) -> Option<Offer> {
        self.progress.as_ref().filter(|&&(_, at)| now < at + OFFER_LIFE)?.0.offer
    }

    /// Whether it would copy from the neighbour that has made `offer`, if that were ahead of it.
    fn would_take(&self, offer: &Offer) -> bool {
        let progress = self.progress.as_ref().filter(|_| self.is_fetching());
        progress
            .is_some_and(|(it, _)| it.takes_from_neighbours && !it.shunned.contains(&offer.address))
    }

    /// Whether it should get its file from what `downloader` fetches.
    fn follows(&self, downloader: &Self) -> bool {
        self.shares && downloader.shares && self.file == downloader.file
    }
}

impl Branch {
    /// Whether a terminal that shares could get `file` with no further turn.
    pub(super) fn has(&self, file: ModelFile, now: Instant) -> bool {
        self.downloader().is_some_and(|it| it.shares && it.file == file)
            || self.sessions.values().any(|it| it.file == file && it.offer(now).is_some())
    }

    pub(super) fn downloader(&self) -> Option<&Session> {
        self.sessions.get(&self.turn.as_ref()?.session)
    }

    pub(super) fn note_unneeded(&mut self, request: &Request, now: Instant) {
        if request.shares && self.unneeded.len() < MAX_COUNTED {
            self.unneeded.push_back((now, request.purpose));
        }
    }

    pub(super) fn begin_turn(&mut self, session: u64, number: u64, now: Instant) {
        self.turn = Some(Turn { session, number, ends: now + TURN });
    }

    pub(super) fn note_sent(&mut self, session: u64, bytes: usize, now: Instant) {
        if let Some(turn) = self.turn.as_mut().filter(|turn| turn.session == session) {
            turn.ends = (turn.ends + TURN_PER_BYTE * bytes as u32).min(now + TURN);
        }
    }

    /// Ends a turn that is over, and forgets what no longer counts. Returns whether anything is left.
    pub(super) fn tidy(&mut self, now: Instant) -> bool {
        if let Some(turn) = &self.turn {
            let session = self.sessions.get_mut(&turn.session).expect("it is kept meanwhile");
            let far_ahead = session.pieces().saturating_add(FAR_AHEAD_PIECES);
            let is_outdone = session.sources.iter().any(|offer| offer.pieces >= far_ahead);
            if now > turn.ends || is_outdone || !session.is_fetching() {
                (session.waiting_since, self.turn) = (now, None);
            }
        }
        let mut ended = 0;
        self.sessions.retain(|_, it| {
            let Some(at) = it.ended_at else { return true };
            ended += 1;
            ended <= 2 * MAX_COUNTED
                && now < at + JOINING
                && (it.is_whole() || it.offer(now).is_some())
        });
        self.unneeded.retain(|&(at, _)| now < at + ASKS_AGAIN);
        !(self.sessions.is_empty() && self.unneeded.is_empty())
    }

    /// Gives each terminal the least busy of the neighbours that are ahead of it, and then the furthest ahead.
    ///
    /// The terminal that has the turn serves only one of them. Its answers to the anchor would otherwise queue
    /// behind the pieces that it sends, and the download would slow down as if the branch's link were full.
    pub(super) fn find_sources(&mut self, now: Instant) {
        let downloader = self.turn.as_ref().map(|turn| turn.session);
        let relay = self.downloader().and_then(|source| {
            let offer = source.offer(now)?;
            let takers = self.sessions.iter().filter(|&(&id, it)| {
                Some(id) != downloader && it.file == source.file && it.would_take(&offer)
            });
            Some((*takers.min_by_key(|(_, it)| Reverse(it.pieces()))?.0, offer))
        });
        let mut offers = BTreeMap::<ModelFile, Vec<(Offer, u32)>>::new();
        for (&id, session) in &self.sessions {
            let of_file = offers.entry(session.file).or_default();
            let has_room = Some(id) != downloader && of_file.len() < MAX_OFFERS;
            of_file.extend(session.offer(now).filter(|_| has_room).map(|it| (it, 0)));
        }
        for (&id, session) in &mut self.sessions {
            let offers = offers.get_mut(&session.file).expect("every file has an entry");
            let is_ahead =
                |offer: &Offer| offer.pieces > session.pieces() && session.would_take(offer);
            let mut ahead = Vec::from_iter(offers.iter_mut().filter(|(offer, _)| is_ahead(offer)));
            let relayed = relay.filter(|(relay, offer)| *relay == id && is_ahead(offer));
            session.sources = Vec::from_iter(relayed.map(|(_, offer)| offer));
            let furthest = ahead.iter().map(|it| it.0).max_by_key(|offer| offer.pieces);
            let least_busy =
                ahead.iter_mut().min_by_key(|(it, copiers)| (*copiers, Reverse(it.pieces)));
            if let Some((offer, copiers)) = least_busy {
                *copiers += 1;
                session
                    .sources
                    .extend([*offer].into_iter().chain(furthest.filter(|it| it != offer)));
            }
        }
    }

    /// How many of its terminals will soon meet each need, without any further turn.
    pub(super) fn coming(&self) -> BTreeMap<Need, u32> {
        let mut coming = BTreeMap::<Need, u32>::new();
        let supplied = self
            .sessions
            .iter()
            .filter(|&(&id, it)| it.is_whole() || it.is_fetching() && self.is_supplied(id, it));
        for need in supplied.filter_map(|(_, it)| Need::of(it.purpose, it.file)) {
            let terminals = coming.entry(need).or_default();
            *terminals = (*terminals + 1).min(MAX_COUNTED as u32);
        }
        if let Some(downloader) = self.downloader()
            && let Some(terminals) =
                Need::of(downloader.purpose, downloader.file).and_then(|it| coming.get_mut(&it))
        {
            *terminals = self.supplied_by(downloader, *terminals as usize).max(*terminals);
        }
        coming
    }

    fn is_supplied(&self, id: u64, session: &Session) -> bool {
        !session.sources.is_empty()
            || self.turn.as_ref().is_some_and(|turn| turn.session == id)
            || self.downloader().is_some_and(|downloader| session.follows(downloader))
    }

    /// How many terminals a turn for `downloader` supplies, if so many are `present` to follow it. Those that have
    /// been sent away will follow it too, when they ask again.
    fn supplied_by(&self, downloader: &Session, present: usize) -> u32 {
        let away = self.unneeded.iter().filter(|&&(_, purpose)| purpose == downloader.purpose);
        let terminals = (present + away.count()).clamp(LEAST_COUNTED, MAX_COUNTED);
        if downloader.shares { terminals as u32 } else { 1 }
    }

    /// A terminal bids only once it has said how many pieces it has, since a neighbour may have the rest.
    pub(super) fn bid(&self, is_eligible: impl Fn(Purpose, ModelFile) -> bool) -> Option<Bid> {
        let waiting = self.sessions.iter().filter(|(_, it)| {
            self.turn.is_none()
                && it.is_fetching()
                && it.progress.is_some()
                && it.sources.is_empty()
        });
        let since = |it: &Session| it.waiting_since + HEAD_START * u32::from(!it.shares);
        let eligible = waiting.clone().filter(|(_, it)| is_eligible(it.purpose, it.file));
        let (&session, first) = eligible.min_by_key(|(_, it)| (it.purpose, since(it)))?;
        let followers = waiting.filter(|&(&id, it)| id == session || it.follows(first)).count();
        Some(Bid {
            session,
            purpose: first.purpose,
            file: first.file,
            terminals: self.supplied_by(first, followers),
            has_begun: first.pieces() > 0 || self.sessions.values().any(Session::is_whole),
            since: first.waiting_since,
        })
    }

    pub(super) fn send_orders(&self, is_needed: impl Fn(Purpose, ModelFile) -> bool, now: Instant) {
        let mut servers = BTreeMap::<ModelFile, usize>::new();
        for (&id, session) in self.sessions.iter().filter(|(_, it)| it.ended_at.is_none()) {
            let order = match &self.turn {
                _ if session.purpose == Purpose::Serve => {
                    let earlier = servers.entry(session.file).or_default();
                    let is_spare = *earlier >= SERVERS_A_FILE;
                    *earlier += usize::from(session.offer(now).is_some());
                    if is_spare { Order::Leave } else { Order::Wait }
                }
                Some(turn) if turn.session == id => Order::Download(turn.number),
                _ if !session.sources.is_empty() => Order::Copy(session.sources.clone()),
                _ if session.progress.is_none()
                    || self.is_supplied(id, session)
                    || is_needed(session.purpose, session.file) =>
                {
                    Order::Wait
                }
                _ => Order::Leave,
            };
            session.order.send_if_modified(|it| std::mem::replace(it, order.clone()) != order);
        }
    }
}
