//! The task that joins this anchor to the ledger, and then proposes one heartbeat after another.
//! Heartbeats carry the anchor's new tokens, and show that it is alive.
//!
//! Only one heartbeat is in flight at a time. That keeps each stream's appends in order, and when
//! commits are slow the heartbeats grow larger instead of more numerous.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use protocol::cluster::Awaited;
use protocol::export::Export;
use replication::{Status, Unavailable};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::command::{
    Command, DirectoryCommand, Heartbeat, Intent, Join, LoadedModel, ModelRefusal, Outcome, Session,
};
use crate::local::{Local, Replica, announce};
use crate::{Role, Settings, lost_chats, peer_access, timelines};

/// The time between heartbeats when there are no tokens to commit: about a fifth of a lease.
const IDLE_INTERVAL: Duration = Duration::from_millis(75);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(10);
/// A new request waits for up to three commits, and its gateway gives up after 4 s.
const SLOW_COMMIT: Duration = Duration::from_millis(1_300);

/// How far this anchor has got with leaving.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Departure {
    Staying,
    HandingOver,
    Leaving,
    Left,
}

pub(crate) struct Heartbeater {
    settings: Settings,
    local: Arc<Local>,
    replica: Replica,
    status: watch::Receiver<Status>,
    departure: watch::Sender<Departure>,
    last_heartbeat: Instant,
    /// The ledger has stopped for a rival since this anchor last joined it.
    has_met_rival: bool,
}

impl Heartbeater {
    pub(crate) fn new(
        settings: Settings,
        local: Arc<Local>,
        replica: Replica,
        departure: watch::Sender<Departure>,
    ) -> Self {
        let (status, last_heartbeat) = (replica.status(), Instant::now());
        Self { settings, local, replica, status, departure, last_heartbeat, has_met_rival: false }
    }

    pub(crate) async fn run(mut self) {
        if self.settings.role != Role::Anchor {
            return self.join_without_model().await;
        }
        let mut session = None;
        while session.is_some() || self.intent() == Intent::Stay {
            // Send heartbeats only while this replica is serving. Otherwise an anchor that can send
            // but not receive would seem alive, yet never learn which streams it has been given.
            let (mut status, mut awaited) = (self.status.clone(), self.replica.awaited());
            let stopped = awaited.wait_for(|it| matches!(it, Some(Awaited::Choice(_))));
            tokio::select! {
                biased;
                is_stopped = status.wait_for(|status| status.serving).map(|it| it.is_err()) => {
                    if is_stopped {
                        return;
                    }
                }
                true = stopped.map(|it| it.is_ok()), if !self.has_met_rival => {
                    self.has_met_rival = true;
                    continue;
                }
                refusal = self.check_model_as_learner() => {
                    self.local.other_model.send_replace(Some(refusal));
                    break;
                }
            }
            self.status = status;
            let outcome = match session {
                None if self.is_stalled() => {
                    sleep(IDLE_INTERVAL).await;
                    continue;
                }
                None => self.join().await,
                Some(session) => self.heartbeat(session).await,
            };
            match outcome {
                Ok(Outcome::Alive(current)) => {
                    if session.replace(current).is_none() {
                        self.local.begin_session(current);
                    }
                    self.rest().await;
                }
                Ok(Outcome::OtherModel(refusal)) => {
                    self.local.other_model.send_replace(Some(refusal));
                    break;
                }
                Ok(_) => session = None,
                Err(Unavailable) => sleep(PAUSE_AFTER_FAILURE).await,
            }
        }
        self.departure.send_replace(Departure::Left);
    }

    /// The state has no record of a node that has no model, so it sends no heartbeats, and has no session to end.
    async fn join_without_model(mut self) {
        while self.status.wait_for(|status| status.serving).await.is_ok() {
            if self.catch_up().await.is_ok() && self.begin_directory().await.is_ok() {
                self.local.has_joined.send_replace(true);
                return;
            }
        }
    }

    /// Tells a directory's state which ledger it is in, since a recovery makes its claims void.
    async fn begin_directory(&self) -> Result<(), Unavailable> {
        if self.settings.role == Role::Directory {
            let ledger = self.replica.ledger().ok_or(Unavailable)?;
            let begin = DirectoryCommand::Begin { ledger, replaced: self.replica.replaced() };
            self.replica.propose(Command::ChangeDirectory(begin)).await?;
        }
        Ok(())
    }

    /// Fails if the ledger turns out to be an old copy.
    async fn catch_up(&self) -> Result<(), Unavailable> {
        self.replica.catch_up().await?;
        let is_vetoed = self.local.session().is_none() && self.is_behind_its_folder();
        self.replica.set_vetoed(is_vetoed);
        if is_vetoed {
            sleep(IDLE_INTERVAL).await;
            return Err(Unavailable);
        }
        // This process may have started from an image, so nothing that it serves may add to an old timeline.
        if self.local.session().is_none() && self.settings.role != Role::Witness {
            timelines::begin(&self.replica, self.settings.seed).await?;
        }
        Ok(())
    }

    async fn join(&mut self) -> Result<Outcome, Unavailable> {
        self.catch_up().await?;
        if self.local.contradicts(self.local.state().settings().target()) {
            return Ok(Outcome::OtherModel(ModelRefusal::Serves(self.local.model.fingerprint)));
        }
        self.record_settings().await?;
        for part in self.settings.old_keys.clone().into_iter().flat_map(Export::into_parts) {
            self.replica.propose(Command::Import(part)).await?;
        }
        self.record_peer_access().await?;
        self.note_lost_chats().await?;
        let outcome = self.replica.propose(Command::Join(self.introduction())).await?;
        if outcome != Outcome::TableWanted {
            return Ok(outcome);
        }
        let table = Some(self.settings.token_table.clone());
        self.replica.propose(Command::Join(Join { table, ..self.introduction() })).await
    }

    /// A ledger that goes on in place of another, whether that was recovered, lost or a rival, may lack records of private
    /// chats. The anchor says so before it serves, since the operator's command would come too late, or be interrupted.
    async fn note_lost_chats(&mut self) -> Result<(), Unavailable> {
        let last_joined = self.local.state().anchors().generation;
        let is_recovered = self.replica.ledger().is_some_and(|it| it.generation != last_joined)
            && self.replica.replaced().contains(&last_joined);
        let follows_another = self.settings.is_restored
            || self.settings.export.ledger.is_some_and(|it| Some(it) != self.replica.ledger());
        let is_founded_again = follows_another && last_joined == 0;
        if is_recovered || is_founded_again || self.has_met_rival {
            self.replica.propose(lost_chats::note()).await?;
        }
        self.has_met_rival = false;
        Ok(())
    }

    /// Whether the secrets folder shows that the ledger, with which this replica has caught up, is an old
    /// copy. It does if it has a change that the ledger lacks, and that no operator has given up.
    fn is_behind_its_folder(&self) -> bool {
        let export = &self.settings.export;
        export.ledger.is_some_and(|its| !self.replica.replaced().contains(&its.generation))
            && !self.local.export(None).covers(export)
    }

    /// Has the ledger check this anchor's model whenever its vote depends on that. Resolves only if
    /// the ledger refuses.
    async fn check_model_as_learner(&self) -> ModelRefusal {
        let (id, listings) = (self.settings.id, self.replica.listings());
        loop {
            sleep(IDLE_INTERVAL).await;
            let is_learner = listings.borrow().get(&id).is_some_and(|listing| !listing.voter);
            if is_learner && !self.local.may_vote(id) {
                let check = Command::CheckModel(self.introduction());
                if let Ok(Outcome::OtherModel(refusal)) = self.replica.propose(check).await {
                    return refusal;
                }
            }
        }
    }

    async fn record_settings(&self) -> Result<(), Unavailable> {
        crate::recorded_settings::record(&self.settings, &self.local, &self.replica).await
    }

    async fn record_peer_access(&self) -> Result<(), Unavailable> {
        peer_access::record(&self.settings, &self.local, &self.replica).await
    }

    fn introduction(&self) -> Join {
        let Settings { id: anchor, ref peer_address, cache_tokens, .. } = self.settings;
        let after_eviction = self.local.session().is_some();
        let kept_copies = after_eviction || self.settings.kept_copies;
        let fingerprint = self.local.model_id(self.local.state().settings().target());
        Join {
            anchor,
            site: self.settings.site.clone(),
            generation: self.replica.ledger().unwrap_or_default().generation,
            peer_address: peer_address.clone(),
            cache_tokens,
            after_eviction,
            kept_copies,
            model: Some(LoadedModel { fingerprint, ..self.local.model.clone() }),
            cancel_replies_of: self.settings.cancel_replies_of,
            table: None,
        }
    }

    async fn heartbeat(&mut self, session: Session) -> Result<Outcome, Unavailable> {
        // The version that records this may have come into force since the anchor joined.
        self.record_peer_access().await?;
        self.record_settings().await?;
        let renewal = lost_chats::renewal(&self.local.state());
        if let Some(renewal) = renewal {
            self.replica.propose(renewal).await?;
        }
        let heartbeat = self.next_heartbeat(session);
        let outcome = self.commit(heartbeat.clone()).await;
        if outcome.is_err() {
            self.local.outbox.put_back(heartbeat);
            return outcome;
        }
        if !heartbeat.appends.is_empty() {
            self.local.metrics.committed(self.last_heartbeat.elapsed());
        }
        // The ledger ignores the cancellations of a session that has ended, so the next one repeats them.
        if matches!(outcome, Ok(Outcome::SessionEnded)) {
            heartbeat.cancelled.into_iter().for_each(|stream| self.local.outbox.cancel(stream));
        }
        outcome
    }

    /// Commits count as slow from the moment that a heartbeat is overdue, until one is committed in time. After a
    /// single stall the next heartbeat is sent at once, and so ends that state.
    async fn commit(&self, heartbeat: Heartbeat) -> Result<Outcome, Unavailable> {
        let mut committing = pin!(self.replica.propose(self.local.command_for(heartbeat)));
        let Ok(outcome) = timeout(SLOW_COMMIT, &mut committing).await else {
            self.local.has_slow_commits.store(true, Ordering::Relaxed);
            // On the leader, the controller may itself be waiting for a commit.
            announce(&self.local.full, true);
            return committing.await;
        };
        outcome.inspect(|_| self.local.has_slow_commits.store(false, Ordering::Relaxed))
    }

    fn next_heartbeat(&mut self, session: Session) -> Heartbeat {
        self.last_heartbeat = Instant::now();
        let anchor = self.settings.id;
        let (intent, is_stalled) = (self.intent(), self.is_stalled());
        Heartbeat { anchor, session, intent, is_stalled, ..self.local.outbox.take() }
    }

    async fn rest(&mut self) {
        let mut departure = self.departure.subscribe();
        tokio::select! {
            biased;
            () = self.local.outbox.urgent() => {}
            () = sleep_until(self.last_heartbeat + IDLE_INTERVAL) => {}
            // Send a heartbeat right after an election, because the previous leader has little of
            // its lease left.
            _ = self.status.changed() => {}
            _ = departure.wait_for(|&departure| departure == Departure::Leaving) => {}
        }
    }

    fn is_stalled(&self) -> bool {
        self.local.is_stalled.load(Ordering::Relaxed)
    }

    fn intent(&self) -> Intent {
        match *self.departure.borrow() {
            Departure::Staying => Intent::Stay,
            Departure::HandingOver => Intent::HandOver,
            Departure::Leaving | Departure::Left => Intent::Leave,
        }
    }
}
