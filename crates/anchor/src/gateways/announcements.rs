//! What a node tells each of its gateways without being asked.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledger::Ledger;
use protocol::cells::Layout;
use protocol::cluster::{Awaited, Membership};
use protocol::history::History;
use protocol::integrity::Checked;
use protocol::keys::{Grant, Grants};
use protocol::page::Page;
use protocol::serving::{Status, ToGateway};
use protocol::{Address, AnchorId};
use replication::Listing;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::key_news::KeyNews;

/// How often an anchor looks for new writes, and a lone one for a change of its membership.
const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// How often an anchor says how busy its cell is. A gateway hears that from each of the cell's anchors.
const SAY_LOAD_EVERY: Duration = Duration::from_millis(500);

/// The news that one gateway has yet to be sent.
pub(crate) struct Announcements {
    ledger: Ledger,
    /// As it was last sent.
    status: Status,
    /// As it was last sent.
    history: Option<History>,
    /// As they were last sent.
    witnesses: Vec<Address>,
    /// As it was last sent.
    is_changing_model: bool,
    /// As it was last sent.
    ledger_version: u32,
    key_news: KeyNews,
    /// The ledger knows of these for as long as they are kept here.
    reported_revocations: Arc<Vec<Grant>>,
    review: Instant,
    say_load: Instant,
    grants: watch::Receiver<Arc<Grants>>,
    page: watch::Receiver<Arc<Checked<Page>>>,
    layout: watch::Receiver<Option<Arc<Checked<Layout>>>>,
    serving: watch::Receiver<bool>,
    awaited: watch::Receiver<Option<Awaited>>,
    full: watch::Receiver<bool>,
    listings: watch::Receiver<BTreeMap<AnchorId, Listing>>,
}

impl Announcements {
    /// `status` has the fields that never change.
    pub(crate) fn new(ledger: Ledger, status: Status) -> Self {
        fn unseen<T>(mut watched: watch::Receiver<T>) -> watch::Receiver<T> {
            watched.mark_changed();
            watched
        }
        Self {
            status: Status { boot_id: ledger.boot_id(), site: ledger.site().clone(), ..status },
            history: None,
            witnesses: Vec::new(),
            is_changing_model: false,
            ledger_version: 0,
            key_news: KeyNews::default(),
            reported_revocations: Arc::default(),
            review: Instant::now(),
            say_load: Instant::now(),
            grants: unseen(ledger.grants()),
            page: unseen(ledger.page()),
            layout: unseen(ledger.layout()),
            serving: unseen(ledger.serving()),
            awaited: ledger.awaited(),
            full: ledger.full(),
            listings: unseen(ledger.listings()),
            ledger,
        }
    }

    /// Keeps what the gateway says in return: the revocations that this node has not announced.
    pub(crate) fn note_revocations(&mut self, revoked: Vec<Grant>) {
        self.reported_revocations = Arc::new(revoked);
        self.ledger.note_revocations(&self.reported_revocations);
    }

    /// The next change of the keys, the page, the layout or the history that has been applied, if any.
    pub(crate) fn next_change(&mut self) -> Option<ToGateway> {
        self.next_setting().or_else(|| self.next_history(true))
    }

    /// News of a timeline, or else of further writes if those `are_wanted`.
    fn next_history(&mut self, are_wanted: bool) -> Option<ToGateway> {
        let now = self.ledger.history();
        if let Some(said) = self.history.as_mut().filter(|said| said.is_in_timeline_of(&now)) {
            let is_news =
                are_wanted && std::mem::replace(&mut said.writes, now.writes) != now.writes;
            return is_news.then_some(ToGateway::Writes(now.writes));
        }
        // The gateway has ignored the list of anchors if it was waiting for an operator to accept a loss.
        self.listings.mark_changed();
        self.witnesses.clear();
        Some(ToGateway::History(self.history.insert(now).clone()))
    }

    fn has_new_declines(&self) -> bool {
        let now = self.ledger.history();
        self.history
            .as_ref()
            .is_some_and(|said| said.timeline() == now.timeline() && !said.is_in_timeline_of(&now))
    }

    fn next_witnesses(&mut self) -> Option<ToGateway> {
        let listings = self.listings.borrow();
        let now =
            Vec::from_iter(listings.values().filter(|it| it.witness).map(|it| it.address.clone()));
        let is_news = std::mem::replace(&mut self.witnesses, now.clone()) != now;
        is_news.then_some(ToGateway::Witnesses(now))
    }

    fn next_ledger_version(&mut self) -> Option<ToGateway> {
        let now = self.ledger.version();
        let is_news = std::mem::replace(&mut self.ledger_version, now) != now;
        is_news.then_some(ToGateway::LedgerVersion(now))
    }

    /// It is repeated, since a gateway takes the change to be over whenever any anchor begins to serve.
    fn next_model_change(&mut self) -> Option<ToGateway> {
        let now = self.ledger.is_changing_model();
        let is_news = std::mem::replace(&mut self.is_changing_model, now) || now;
        is_news.then_some(ToGateway::ChangingModel(now))
    }

    fn next_setting(&mut self) -> Option<ToGateway> {
        fn take<T: Clone>(watched: &mut watch::Receiver<T>) -> Option<T> {
            watched.has_changed().unwrap_or(false).then(|| watched.borrow_and_update().clone())
        }
        // A gateway that heard of a revocation before an earlier decline could apply the one to the other.
        if self.grants.has_changed().unwrap_or(false) && self.has_new_declines() {
            return self.next_history(false);
        }
        let keys = self.key_news.rest();
        if let Some(keys) = keys.or_else(|| Some(self.key_news.tell(take(&mut self.grants)?))) {
            return Some(keys);
        }
        if let Some(page) = take(&mut self.page).filter(|page| page.revision > 0) {
            return Some(ToGateway::Page(page.verified().announced()));
        }
        let layout = take(&mut self.layout)??;
        // A cell may have been waiting for this in order to serve.
        if !self.status.serving {
            self.serving.mark_changed();
        }
        Some(ToGateway::Layout(layout.verified().clone()))
    }

    /// Waits for any news. None is lost if the wait is given up.
    pub(crate) async fn next(&mut self) -> ToGateway {
        loop {
            if let Some(change) = self.next_setting() {
                // A gateway that has a new key must know of the write that made it.
                self.review = Instant::now();
                return change;
            }
            let is_serving = self.status.serving;
            let is_cell = !self.status.model.is_empty() && self.layout.borrow().is_some();
            tokio::select! {
                biased;
                Ok(()) = self.grants.changed() => self.grants.mark_changed(),
                Ok(()) = self.page.changed() => self.page.mark_changed(),
                Ok(()) = self.layout.changed() => self.layout.mark_changed(),
                Ok(()) = self.serving.changed() => {
                    let is_serving = *self.serving.borrow_and_update();
                    // A gateway must know these before it can tell whether to use a serving anchor.
                    if let Some(news) = self.next_history(false).or_else(|| self.next_ledger_version()) {
                        self.serving.mark_changed();
                        return news;
                    }
                    self.status.serving = is_serving && !self.ledger.awaits_enrolment();
                    return self.status();
                }
                Ok(()) = self.awaited.changed() => return self.status(),
                Ok(()) = self.full.changed() => return self.status(),
                // Pass on the list of anchors only while serving. Otherwise this replica's list may
                // be out of date.
                Ok(()) = self.listings.changed(), if is_serving => return self.anchors(),
                () = sleep_until(self.say_load), if is_serving && is_cell => {
                    self.say_load = Instant::now() + SAY_LOAD_EVERY;
                    return ToGateway::Load(self.ledger.cell_load());
                }
                () = sleep_until(self.review), if is_serving => {
                    self.review = Instant::now() + REVIEW_EVERY;
                    if self.is_membership_outdated() {
                        return self.status();
                    }
                    let news = self.next_witnesses().or_else(|| self.next_ledger_version());
                    let news = news.or_else(|| self.next_history(true));
                    if let Some(news) = news.or_else(|| self.next_model_change()) {
                        return news;
                    }
                }
            }
        }
    }

    /// The list of anchors, unless a new status must go first.
    fn anchors(&mut self) -> ToGateway {
        let mut listings = self.listings.borrow_and_update().clone();
        if self.is_membership_outdated() {
            self.listings.mark_changed();
            return self.status();
        }
        listings.retain(|_, listing| !listing.witness);
        ToGateway::Anchors(listings.into_iter().map(|(id, it)| (id, it.address)).collect())
    }

    fn membership(&self) -> Option<Membership> {
        self.ledger.membership().map(|id| Membership { id, is_lone: self.ledger.is_lone() })
    }

    /// A gateway ignores a lone anchor whose membership seems old. So one that serves, and has said
    /// that it is alone, must report every change.
    fn is_membership_outdated(&self) -> bool {
        let both = self.status.membership.as_ref().zip(self.membership());
        both.is_some_and(|(said, now)| said.is_lone && *said != now)
    }

    fn status(&mut self) -> ToGateway {
        self.status.ledger = self.ledger.id();
        self.status.awaited = self.awaited.borrow().clone();
        self.status.full = *self.full.borrow();
        self.status.membership = self.membership();
        ToGateway::Status(self.status.clone())
    }
}
