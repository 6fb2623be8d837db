//! Calls to one replica, many at a time and in order, over a link that is dialled when needed.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use link::{Link, Links, Purpose, Receiver, RoundTrips, Sender};
use protocol::{Address, AnchorId};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::credentials::{Claim, Credentials};
use super::messages::{Answer, Call, MAX_CALLS, Reply, Report, Request};
use crate::raft::LEASE;
use crate::storage::Log;
use crate::{Settings, Unavailable, lock};

type Queued = (Request, oneshot::Sender<Reply>);
type Unanswered = Mutex<BTreeMap<u64, oneshot::Sender<Reply>>>;
/// The claim for which credentials were last sent on a link, unless a call has been refused since.
type Supported = Mutex<Option<Claim>>;

/// One call, on a link of its own, to whoever is at `address`.
pub(crate) async fn call_once(
    links: &Links,
    address: &Address,
    request: Request,
) -> Result<Option<Reply>, link::Error> {
    let (mut calls, mut answers) = links.dial(address, Purpose::Replication).await?.split();
    let (to, model) = (AnchorId::default(), None);
    calls.send(&Call { number: 0, to, model, ledger: None, from: None, request }).await?;
    answers.recv().await.map(|answer: Answer| answer.reply)
}

/// The report of whoever is at `address`.
pub(crate) async fn introduce(links: &Links, address: &Address) -> Result<Report, link::Error> {
    match call_once(links, address, Request::Introduction).await? {
        Some(Reply::Report(report)) => Ok(*report),
        _ => Err(link::Error::Stranger),
    }
}

/// The request that supports a `claim` of the replica which has this `log`.
pub(super) fn credentials_for(claim: Claim, log: &Log, settings: &Settings) -> Request {
    let (commits, log) = log.commits_and_outline();
    Request::Credentials(Box::new(Credentials { claim, boot_id: settings.seed, commits, log }))
}

/// The way from this replica to one other, and what has lately happened on it.
#[derive(Clone)]
pub(super) struct Route {
    pub(super) links: Links,
    pub(super) settings: Arc<Settings>,
    pub(super) log: Log,
    pub(super) to: AnchorId,
    pub(super) address: Address,
    /// When the other replica last answered anything.
    pub(super) heard: watch::Sender<Option<Instant>>,
    /// The latest round trip that one of its links has measured.
    pub(super) round_trip: Arc<Mutex<Duration>>,
    /// When its port last refused a connection, unless it has been reached since.
    pub(super) refused: Arc<Mutex<Option<Instant>>>,
    /// Whether it has closed a link that was in use, and has not answered since.
    pub(super) has_hung_up: Arc<AtomicBool>,
    /// The last error that was logged for this route. It is kept here so that each new channel does
    /// not log the same error again.
    pub(super) last_error: Arc<Mutex<String>>,
    pub(super) stop: CancellationToken,
}

#[derive(Clone)]
pub(crate) struct Channel(mpsc::Sender<Queued>);

impl Channel {
    pub(super) fn open(route: Route) -> Self {
        let (queue, queued) = mpsc::channel(MAX_CALLS);
        tokio::spawn(route.stop.clone().run_until_cancelled_owned(route.carry(queued)));
        Self(queue)
    }

    /// Makes the link if there is none. A call that no one awaits is dialled for, but is not sent.
    pub(crate) fn dial_ahead(&self) {
        drop(self.call(Request::Probe));
    }

    /// Queues a request at once, before the result is polled. It fails if the link does.
    pub(crate) fn call(
        &self,
        request: Request,
    ) -> impl Future<Output = Result<Reply, Unavailable>> + use<> {
        let (caller, reply) = oneshot::channel();
        _ = self.0.try_send((request, caller));
        async { reply.await.map_err(|_| Unavailable) }
    }
}

impl Route {
    async fn carry(self, mut queued: mpsc::Receiver<Queued>) {
        while let Some(first) = queued.recv().await {
            let error = match self.dial().await {
                Ok(link) => {
                    lock(&self.last_error).clear();
                    let Err(error) = self.exchange(link, first, &mut queued).await else { return };
                    if error.is_hang_up() {
                        self.has_hung_up.store(true, Ordering::Relaxed);
                        // Dial again at once, only to learn whether the other process has died.
                        tokio::spawn(self.clone().probe());
                    }
                    error
                }
                Err(error) => error,
            };
            // Drop the requests that were queued behind a lost one. They must not arrive as if
            // nothing were missing before them.
            while queued.try_recv().is_ok() {}
            let mut last_error = lock(&self.last_error);
            if error.to_string() != *last_error {
                tracing::info!(%error, address = self.address, "cannot reach {}", self.to);
                *last_error = error.to_string();
            }
        }
    }

    async fn dial(&self) -> Result<Link, link::Error> {
        let started = Instant::now();
        let dialled = self.links.dial(&self.address, Purpose::Replication).await;
        // Only a prompt hang-up shows a dead process. After a stall, a live listener may also hang
        // up on a handshake, for being too slow.
        let refused =
            dialled.as_ref().is_err_and(link::Error::is_hang_up) && started.elapsed() < LEASE;
        *lock(&self.refused) = refused.then(Instant::now);
        dialled
    }

    async fn probe(self) {
        _ = self.dial().await;
    }

    /// Ends when the link fails, or when no one can call any more.
    async fn exchange(
        &self,
        link: Link,
        first: Queued,
        queued: &mut mpsc::Receiver<Queued>,
    ) -> Result<(), link::Error> {
        let (round_trips, version) = (link.round_trips(), link.version());
        let (mut calls, mut answers) = link.split();
        let (unanswered, supported) = (Unanswered::default(), Supported::default());
        tokio::select! {
            biased;
            Err(error) = self.receive(&mut answers, &round_trips, &unanswered, &supported) => Err(error),
            ended = self.send(&mut calls, version, first, queued, &unanswered, &supported) => ended,
        }
    }

    async fn send(
        &self,
        calls: &mut Sender<Call>,
        version: u8,
        first: Queued,
        queued: &mut mpsc::Receiver<Queued>,
        unanswered: &Unanswered,
        supported: &Supported,
    ) -> Result<(), link::Error> {
        let (mut next, mut number) = (Some(first), 0);
        let mut from = Some((self.settings.id, self.settings.address().clone()));
        while let Some((request, caller)) = next {
            if lock(unanswered).len() >= MAX_CALLS {
                return Err(link::Error::Silent);
            }
            if let Some(request) = request.on_link(version).filter(|_| !caller.is_closed()) {
                number += 1;
                lock(unanswered).insert(number, caller);
                let unsupported =
                    request.claim().filter(|claim| lock(supported).replace(*claim) != Some(*claim));
                let (to, model, ledger) = (self.to, self.settings.model, self.log.ledger());
                let credentials =
                    unsupported.map(|claim| credentials_for(claim, &self.log, &self.settings));
                for request in credentials.into_iter().chain([request]) {
                    calls
                        .send(&Call { number, to, model, ledger, from: from.take(), request })
                        .await?;
                }
            }
            next = queued.recv().await;
        }
        Ok(())
    }

    async fn receive(
        &self,
        answers: &mut Receiver<Answer>,
        round_trips: &RoundTrips,
        unanswered: &Unanswered,
        supported: &Supported,
    ) -> Result<Infallible, link::Error> {
        loop {
            let Answer { number, reply } = answers.recv().await?;
            self.heard.send_replace(Some(Instant::now()));
            round_trips.shortest().inspect(|time| *lock(&self.round_trip) = *time);
            *lock(&self.refused) = None;
            self.has_hung_up.store(false, Ordering::Relaxed);
            if reply.is_none() {
                *lock(supported) = None;
            }
            if let Some((caller, reply)) = lock(unanswered).remove(&number).zip(reply) {
                _ = caller.send(reply);
            }
        }
    }
}
