//! The one task that speaks for this anchor: it joins, then proposes beat after beat.
//!
//! Only one beat is in flight at a time. That keeps each stream's appends in order, and when
//! commits are slow the beats grow larger instead of more numerous.

use std::sync::Arc;
use std::time::Duration;

use replication::{Standing, Unavailable};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Settings;
use crate::command::{Beat, Command, Intent, Join, Outcome, Tenure, Tick};
use crate::local::{Local, Replica};

/// The time between beats when there are no tokens to commit: about a fifth of a lease.
const IDLE_BEAT: Duration = Duration::from_millis(75);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(10);

/// How far this anchor has got with leaving.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Departure {
    Staying,
    HandingOver,
    Leaving,
    Left,
}

pub(crate) struct Heartbeat {
    settings: Settings,
    local: Arc<Local>,
    replica: Replica,
    standing: watch::Receiver<Standing>,
    departure: watch::Sender<Departure>,
    last_beat: Instant,
    last_report_of_followed: Instant,
}

impl Heartbeat {
    pub(crate) fn new(
        settings: Settings,
        local: Arc<Local>,
        replica: Replica,
        departure: watch::Sender<Departure>,
    ) -> Self {
        let (standing, now) = (replica.standing(), Instant::now());
        let (last_beat, last_report_of_followed) = (now, now);
        Self { settings, local, replica, standing, departure, last_beat, last_report_of_followed }
    }

    pub(crate) async fn run(mut self) {
        let mut tenure = None;
        while tenure.is_some() || self.intent() == Intent::Stay {
            // An anchor that can speak but not hear would keep its seat and never learn its duties.
            if self.standing.wait_for(|standing| standing.serving).await.is_err() {
                return;
            }
            let outcome = match tenure {
                None => self.join().await,
                Some(tenure) => self.beat(tenure).await,
            };
            match outcome {
                Ok(Outcome::Seated(seated)) => {
                    if tenure.replace(seated).is_none() {
                        self.local.begin_tenure(seated);
                    }
                    self.rest().await;
                }
                Ok(_) => tenure = None,
                Err(Unavailable) => sleep(PAUSE_AFTER_FAILURE).await,
            }
        }
        self.departure.send_replace(Departure::Left);
    }

    async fn join(&mut self) -> Result<Outcome, Unavailable> {
        self.replica.catch_up().await?;
        let Settings { id: anchor, ref peer_address, cache_tokens, .. } = self.settings;
        let join = Join { anchor, peer_address: peer_address.clone(), cache_tokens };
        self.replica.propose(Command::Join(join)).await
    }

    async fn beat(&mut self, tenure: Tenure) -> Result<Outcome, Unavailable> {
        let beat = self.next_beat(tenure);
        let outcome = self.replica.propose(Command::Beat(beat.clone())).await;
        if outcome.is_err() {
            self.local.outbox.put_back(beat);
        } else if !beat.appends.is_empty() {
            self.local.meters.committed(self.last_beat.elapsed());
        }
        outcome
    }

    fn next_beat(&mut self, tenure: Tenure) -> Beat {
        let Settings { id: anchor, retention, grace, .. } = self.settings;
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut self.last_beat, now);
        let Standing { leader, term, .. } = *self.standing.borrow();
        let tick = (leader == Some(anchor)).then_some(Tick { term, elapsed, retention, grace });
        // Often enough for the leader's grace, should that be shorter than this anchor's.
        let report_every = (grace / 4).min(Duration::from_secs(1));
        let with_followed = now - self.last_report_of_followed >= report_every;
        if with_followed {
            self.last_report_of_followed = now;
        }
        let intent = self.intent();
        Beat { anchor, tenure, tick, intent, ..self.local.outbox.take(with_followed) }
    }

    async fn rest(&mut self) {
        let mut departure = self.departure.subscribe();
        tokio::select! {
            biased;
            () = self.local.outbox.urgent() => {}
            () = sleep_until(self.last_beat + IDLE_BEAT) => {}
            // After an election, the new leader's clock starts and the old one's lease is short.
            _ = self.standing.changed() => {}
            _ = departure.wait_for(|&departure| departure == Departure::Leaving) => {}
        }
    }

    fn intent(&self) -> Intent {
        match *self.departure.borrow() {
            Departure::Staying => Intent::Stay,
            Departure::HandingOver => Intent::HandOver,
            Departure::Leaving | Departure::Left => Intent::Leave,
        }
    }
}
