//! A peer's main loop: it connects the draft models that are loaded to whichever anchor the dialer
//! has found.

use std::convert::Infallible;

use metrics::add;
use model::{DraftModel, Fingerprint};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use protocol::drafting::{DrafterId, Job, Ready};
use tokio::sync::watch;

use crate::connection::JOIN_TIMEOUT;
use crate::model_thread::ModelThread;
use crate::{Availability, Connection, Dialer, Disconnect, Refused};

/// What a peer can draft with.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Loaded {
    pub(crate) vocabulary: Fingerprint,
    pub(crate) ready: Ready,
}

#[derive(Clone)]
pub(crate) struct Metrics {
    joined: Gauge,
    paused: Gauge,
    drafters: Gauge,
    joins: Counter,
    jobs: Counter,
    drafts: Counter,
}

impl Metrics {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("draftmesh_peer");
        Self {
            joined: add(registry, "joined", "1 while joined to an anchor"),
            paused: add(registry, "paused", "1 while paused"),
            drafters: add(registry, "drafters", "Draft models that its anchor knows to be ready"),
            joins: add(registry, "joins", "Times that an anchor welcomed this peer"),
            jobs: add(registry, "jobs", "Jobs started"),
            drafts: add(registry, "drafts", "Drafts sent"),
        }
    }
}

/// Drafts for any anchor that will have this peer, whenever `availability` allows. Ends only if none will.
pub fn run(
    dialer: Dialer,
    drafter: Box<dyn DraftModel>,
    availability: Availability,
    registry: &mut Registry,
) -> impl Future<Output = Result<Infallible, Refused>> + use<> {
    let metrics = Metrics::new(registry);
    async move {
        let thread = ModelThread::start();
        thread.insert(DrafterId::default(), drafter);
        let loaded = Loaded { vocabulary: dialer.hello.vocabulary, ready: Ready::default() };
        work(dialer, thread, watch::channel(Some(loaded)).1, &availability, metrics).await
    }
}

/// Does what [`run`] does, with whichever models are `loaded` on `thread`.
pub(crate) async fn work(
    mut dialer: Dialer,
    thread: ModelThread,
    mut loaded: watch::Receiver<Option<Loaded>>,
    availability: &Availability,
    metrics: Metrics,
) -> Result<Infallible, Refused> {
    loop {
        if let Some((_, reason)) = availability.reason_to_pause() {
            thread.forget();
            tracing::info!("paused: {reason}");
            metrics.paused.set(1);
            availability.until_free().await;
            metrics.paused.set(0);
            dialer.stagger();
        }
        let models = loaded.borrow_and_update().clone();
        let joining = async {
            let Some(Loaded { vocabulary, ready }) = models else {
                return std::future::pending().await;
            };
            dialer.introduce(vocabulary, ready);
            dialer.join().await
        };
        // Keep the jobs' texts only for as long as it could take to follow a stream to another
        // anchor.
        let forget = async {
            tokio::time::sleep(JOIN_TIMEOUT).await;
            thread.forget();
            std::future::pending::<Infallible>().await
        };
        let connection = tokio::select! {
            connection = joining => Some(connection?),
            () = availability.until_busy() => None,
            Ok(()) = loaded.changed() => None,
            never = forget => match never {},
        };
        let Some(mut connection) = connection else {
            thread.forget();
            continue;
        };
        tracing::info!(anchor = %connection.anchor, "joined");
        metrics.joins.inc();
        metrics.joined.set(1);
        metrics.drafters.set(dialer.hello.ready.drafters.len() as i64);
        let vocabulary = dialer.hello.vocabulary;
        let cause = tokio::select! {
            Err(cause) = relay(&mut connection, &thread, &mut loaded, vocabulary, &metrics) => cause,
            () = availability.until_busy() => Disconnect::MachineBusy,
        };
        tracing::info!(anchor = %connection.anchor, "left: {cause}");
        metrics.joined.set(0);
        metrics.drafters.set(0);
        dialer.close(connection, &cause);
        if dialer.is_following() {
            thread.stop_jobs();
        } else {
            thread.forget();
        }
    }
}

/// Passes jobs and drafts between the socket and the models' thread, for as long as any model with
/// `vocabulary` is loaded.
async fn relay(
    connection: &mut Connection,
    thread: &ModelThread,
    loaded: &mut watch::Receiver<Option<Loaded>>,
    vocabulary: Fingerprint,
    metrics: &Metrics,
) -> Result<Infallible, Disconnect> {
    let mut drafts = thread.connect();
    loop {
        tokio::select! {
            job = connection.next_job() => {
                let (slot, job) = job?;
                metrics.jobs.inc_by(matches!(job, Job::Start { .. }).into());
                thread.handle(slot, job)?;
            }
            draft = drafts.recv() => {
                connection.send(draft.ok_or(Disconnect::Behind)?).await?;
                metrics.drafts.inc();
            }
            Ok(()) = loaded.changed() => {
                let models = loaded.borrow_and_update().clone();
                let usable = models.filter(|models| models.vocabulary == vocabulary);
                let ready = usable.ok_or(Disconnect::Unloaded)?.ready;
                metrics.drafters.set(ready.drafters.len() as i64);
                connection.announce(ready).await?;
            }
        }
    }
}
