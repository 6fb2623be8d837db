//! Which anchor to try next, and when.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::replace;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use link::Network;
use model::Fingerprint;
use protocol::Address;
use protocol::drafting::{Hello, Ready, Ticket};
use rand::rngs::SmallRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::address_book::AddressBook;
use crate::session::{Session, prefer};
use crate::{Connection, Disconnect};

/// After a lost connection, a peer waits a random time of up to this long, so that a dead anchor's
/// peers do not all return at once. Each further failure doubles it.
const FIRST_JITTER: Duration = Duration::from_millis(500);
pub(crate) const MAX_JITTER: Duration = Duration::from_secs(4);
/// With at least this many anchors to choose from, a peer tries this many at once and takes the
/// quickest to answer. Drawing them at random keeps it from always picking the same one.
const CANDIDATES: usize = 4;
const RACE_TIMEOUT: Duration = Duration::from_secs(1);
/// How the reason begins when an anchor refuses a peer's vocabulary.
const OTHER_VOCABULARY: &str = "the peer's vocabulary";

/// Every known anchor has refused this peer, for a reason that only the operator can remove.
#[derive(Debug, thiserror::Error)]
#[error("{anchor} refused this peer: {reason}")]
pub struct Refused {
    /// The last anchor asked.
    pub anchor: Address,
    /// What it said.
    pub reason: String,
}

/// Finds an anchor for a peer to join, each time that it needs one.
pub struct Dialer {
    pub(crate) network: Arc<dyn Network>,
    pub(crate) hello: Hello,
    /// The addresses that the operator gave. They are never forgotten, whatever anchors say.
    given: Vec<Address>,
    /// Those that the last anchor listed, and after a failure all that are in the book.
    learned: Vec<Address>,
    /// All of a peer's dialers share it.
    pub(crate) book: Arc<AddressBook>,
    /// Whether the next choice is from `learned` alone. An anchor may list only the anchors that
    /// need peers, so its list is preferred once, just after it has been received.
    prefers_learned: bool,
    /// Where a Move pointed, or where the peer's stream has gone.
    redirect: Option<Address>,
    ticket: Option<Ticket>,
    session: Session,
    /// The anchor that failed last. The next choice avoids it, if there is any other.
    failed: Option<Address>,
    /// Whether an anchor has refused this peer's vocabulary since one last welcomed it.
    is_mismatched: watch::Sender<bool>,
    /// The anchor that last welcomed this peer or took its check-in. All of a peer's dialers share it.
    pub(crate) last_anchor: watch::Sender<Option<Address>>,
    jitter: Duration,
    random: SmallRng,
}

impl Dialer {
    /// A dialer that starts with one of `anchors`, of which there must be at least one.
    pub fn new(network: Arc<dyn Network>, anchors: Vec<Address>, hello: Hello, seed: u64) -> Self {
        assert!(!anchors.is_empty(), "a peer needs an anchor to dial");
        Self {
            network,
            hello,
            given: anchors,
            learned: Vec::new(),
            book: Arc::default(),
            prefers_learned: false,
            redirect: None,
            ticket: None,
            session: Session::new(),
            failed: None,
            is_mismatched: watch::Sender::default(),
            last_anchor: watch::Sender::default(),
            jitter: Duration::ZERO,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    /// Keeps the addresses that it learns in `file`, if its folder exists. After a restart it can then find the cluster
    /// even if the anchors that it was given are down, or have been replaced.
    pub(crate) fn remembering_in(self, file: PathBuf) -> Self {
        Self { book: Arc::new(AddressBook::kept_in(file)), ..self }
    }

    /// A dialer that starts as this one did, for a connection that is made beside this one's.
    pub(crate) fn another(&self) -> Self {
        let (network, hello) = (self.network.clone(), self.hello.clone());
        let fresh = Self::new(network, self.given.clone(), hello, rand::random());
        Self { book: self.book.clone(), last_anchor: self.last_anchor.clone(), ..fresh }
    }

    /// The anchors that it was given, and those that it remembers.
    pub(crate) fn all_anchors(&self) -> BTreeSet<Address> {
        self.given.iter().chain(&self.learned).cloned().chain(self.book.all()).collect()
    }

    /// Changes what its `Hello` says of the peer's models.
    pub(crate) fn introduce(&mut self, vocabulary: Fingerprint, ready: Ready) {
        if replace(&mut self.hello.vocabulary, vocabulary) != vocabulary {
            self.set_mismatched(false);
        }
        self.hello.ready = ready;
    }

    /// Turns true when an anchor refuses this peer's vocabulary, and false when one welcomes it.
    pub(crate) fn is_mismatched(&self) -> watch::Receiver<bool> {
        self.is_mismatched.subscribe()
    }

    fn set_mismatched(&self, is_mismatched: bool) {
        self.is_mismatched.send_if_modified(|was| replace(was, is_mismatched) != is_mismatched);
    }

    /// Tries anchors until one welcomes this peer.
    pub async fn join(&mut self) -> Result<Connection, Refused> {
        let hello = Hello { ticket: self.ticket.take(), ..self.hello.clone() };
        let returning = Hello { ticket: Some(Ticket::BLANK), ..self.hello.clone() };
        let (book, secret, home) =
            (self.book.clone(), self.session.secret, self.session.home.take());
        let open = async |network: Arc<dyn Network>, anchor: Address| {
            let open = |anchor, hello: &Hello| {
                Connection::open(network.clone(), anchor, hello.clone(), secret, book.clone())
            };
            match home.clone() {
                Some(home) if home == anchor => open(home, &returning).await,
                Some(home) => prefer(open(home, &returning), open(anchor, &hello)).await,
                None => open(anchor, &hello).await,
            }
        };
        let connection = self.dial(open).await?;
        self.set_mismatched(false);
        self.last_anchor.send_replace(Some(connection.anchor.clone()));
        Ok(connection)
    }

    /// Tries `open` at one anchor after another, until it succeeds.
    pub(crate) async fn dial<T, Opening: Future<Output = Result<T, Disconnect>>>(
        &mut self,
        open: impl Fn(Arc<dyn Network>, Address) -> Opening,
    ) -> Result<T, Refused> {
        let mut refusers = BTreeSet::new();
        let mut reasons = BTreeMap::new();
        loop {
            sleep(self.jitter.mul_f64(self.random.random())).await;
            let anchor = match self.redirect.take() {
                Some(anchor) => anchor,
                None => self.choose().await,
            };
            let cause = match open(self.network.clone(), anchor.clone()).await {
                Ok(opened) => return Ok(opened),
                Err(cause) => cause,
            };
            // Log each reason only once for each anchor, so that a night without anchors does not
            // fill the machine's log.
            let reason = format!("{cause}{}", cause.advice());
            if reasons.insert(anchor.clone(), reason.clone()).as_ref() != Some(&reason) {
                tracing::warn!(%anchor, "cannot join: {reason}");
            }
            if reason.starts_with(OTHER_VOCABULARY) {
                self.set_mismatched(true);
            }
            self.recover(anchor.clone(), &cause);
            if let Disconnect::Refused { reason, lasting: true } = cause {
                refusers.insert(anchor.clone());
                if self.all_anchors().is_subset(&refusers) {
                    return Err(Refused { anchor, reason });
                }
            }
            self.learned = self.all_anchors().into_iter().collect();
        }
    }

    /// Closes a connection that is over, and learns from it where to go next.
    pub fn close(&mut self, connection: Connection, cause: &Disconnect) {
        self.learned = connection.anchors;
        self.prefers_learned = self.learned.iter().any(|anchor| *anchor != connection.anchor);
        self.jitter = Duration::ZERO;
        self.session.note_end(&connection.anchor, cause);
        self.recover(connection.anchor, cause);
        let is_wanted =
            !matches!(cause, Disconnect::MachineBusy | Disconnect::Behind | Disconnect::Unloaded);
        if let Some((standby, ticket)) = connection.standby.filter(|_| is_wanted) {
            self.redirect.get_or_insert(standby);
            (self.ticket, self.jitter) = (Some(ticket), Duration::ZERO);
        }
    }

    /// Whether the next connection is to go on with the last one's job.
    pub(crate) fn is_following(&self) -> bool {
        self.ticket.is_some()
    }

    /// Has the next attempt go to `anchor`, if there is one.
    pub(crate) fn try_first(&mut self, anchor: Option<Address>) {
        self.redirect = anchor;
    }

    /// Delays the next attempt by a random time, since all of a branch's terminals may start in the
    /// same minute.
    pub(crate) fn stagger(&mut self) {
        self.jitter = MAX_JITTER;
    }

    fn recover(&mut self, anchor: Address, cause: &Disconnect) {
        self.failed = Some(anchor);
        match cause {
            Disconnect::Moved(anchor) => self.redirect = Some(anchor.clone()),
            _ => self.jitter = (self.jitter * 2).clamp(FIRST_JITTER, MAX_JITTER),
        }
    }

    async fn choose(&mut self) -> Address {
        let given = if std::mem::take(&mut self.prefers_learned) { &[] } else { &self.given[..] };
        let mut known: BTreeSet<_> = given.iter().chain(&self.learned).collect();
        known.retain(|&anchor| Some(anchor) != self.failed.as_ref());
        let mut drawn = known.iter().copied().sample(&mut self.random, CANDIDATES);
        drawn.shuffle(&mut self.random);
        let nearest =
            if known.len() >= CANDIDATES { nearest(&*self.network, &drawn).await } else { None };
        nearest.or(drawn.first().copied()).unwrap_or(&self.given[0]).clone()
    }
}

async fn nearest<'a>(network: &dyn Network, anchors: &[&'a Address]) -> Option<&'a Address> {
    let reach = |anchor| Box::pin(async move { network.connect(anchor).await.map(|_| anchor) });
    let race = select_ok(anchors.iter().copied().map(reach));
    Some(timeout(RACE_TIMEOUT, race).await.ok()?.ok()?.0)
}
