//! A peer's main loop: it runs the draft model on a thread of its own, and connects it to whichever
//! anchor the dialer has found.

use std::convert::Infallible;
use std::sync::mpsc::{self as blocking, RecvTimeoutError};
use std::time::{Duration, Instant};

use metrics::add;
use model::DraftModel;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use protocol::drafting::{Draft, Job, Slot};
use speculation::Slots;
use tokio::sync::mpsc;

use crate::connection::JOIN_TIMEOUT;
use crate::{Availability, Connection, Dialer, Disconnect, Refused};

/// The most job messages that may wait for the model. A slow model may take half a minute to
/// prefill a long text, and the anchor renews the job after every pass.
const QUEUED_JOBS: usize = 4096;
const QUEUED_DRAFTS: usize = 16;

#[derive(Clone)]
pub(crate) struct Metrics {
    pub(crate) joined: Gauge,
    paused: Gauge,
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
    work(dialer, drafter, availability, Metrics::new(registry))
}

pub(crate) async fn work(
    mut dialer: Dialer,
    drafter: Box<dyn DraftModel>,
    availability: Availability,
    metrics: Metrics,
) -> Result<Infallible, Refused> {
    let mut drafting = Slots::new(drafter);
    loop {
        if let Some(reason) = availability.reason_to_pause() {
            drafting.forget();
            tracing::info!("paused: {reason}");
            metrics.paused.set(1);
            availability.until_free().await;
            metrics.paused.set(0);
            dialer.stagger();
        }
        let mut connection = {
            // Keep the job's text only for as long as it could take to follow its stream to another
            // anchor.
            let forget = async {
                tokio::time::sleep(JOIN_TIMEOUT).await;
                drafting.forget();
                std::future::pending::<Infallible>().await
            };
            tokio::select! {
                connection = dialer.join() => connection?,
                () = availability.until_busy() => {
                    drafting.forget();
                    continue;
                }
                never = forget => match never {},
            }
        };
        tracing::info!(anchor = %connection.anchor, "joined");
        metrics.joins.inc();
        metrics.joined.set(1);
        // New queues each time, so that no draft reaches an anchor that did not ask for it.
        let (jobs, queued_jobs) = blocking::sync_channel(QUEUED_JOBS);
        let (drafts, queued_drafts) = mpsc::channel(QUEUED_DRAFTS);
        let model = tokio::task::spawn_blocking(move || draft(drafting, &queued_jobs, &drafts));
        let cause = tokio::select! {
            Err(cause) = relay(&mut connection, jobs, queued_drafts, &metrics) => cause,
            () = availability.until_busy() => Disconnect::MachineBusy,
        };
        tracing::info!(anchor = %connection.anchor, "left: {cause}");
        metrics.joined.set(0);
        dialer.close(connection, &cause);
        drafting = model.await.expect("the draft model does not panic");
        if !dialer.is_following() {
            drafting.forget();
        }
    }
}

/// Passes jobs and drafts between the socket and the model's thread. It keeps answering pings
/// however long a step takes.
async fn relay(
    connection: &mut Connection,
    jobs: blocking::SyncSender<(Slot, Job)>,
    mut drafts: mpsc::Receiver<Draft>,
    metrics: &Metrics,
) -> Result<Infallible, Disconnect> {
    loop {
        tokio::select! {
            job = connection.next_job() => {
                let job = job?;
                metrics.jobs.inc_by(matches!(job.1, Job::Start { .. }).into());
                jobs.try_send(job).map_err(|_| Disconnect::Behind)?;
            }
            draft = drafts.recv() => {
                connection.send(draft.ok_or(Disconnect::Behind)?).await?;
                metrics.drafts.inc();
            }
        }
    }
}

/// The loop on the model's thread. Returns `drafting`, with no job, once the connection is over.
fn draft(
    mut drafting: Slots,
    jobs: &blocking::Receiver<(Slot, Job)>,
    drafts: &mpsc::Sender<Draft>,
) -> Slots {
    let mut rest = Duration::ZERO;
    loop {
        match jobs.recv_timeout(rest) {
            Ok((slot, job)) => {
                // Handle every waiting message before the next step, so that the step does not
                // extend a text that has since grown.
                drafting.handle(slot, job, Instant::now());
                rest = Duration::ZERO;
                continue;
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => break,
        }
        let began = Instant::now();
        let worked = drafting.begin_step(began).is_some();
        if worked {
            drafting.end_step(Instant::now());
        }
        let now = Instant::now();
        // If a draft would fall due during the next step, send it now: that step would not finish
        // in time to be part of it.
        let mut due = std::iter::from_fn(|| drafting.poll_draft(now + (now - began)));
        if due.any(|draft| drafts.blocking_send(draft).is_err()) {
            break;
        }
        rest = match drafting.due() {
            _ if worked => Duration::ZERO,
            Some(due) if due > now => due - now,
            _ => Duration::MAX,
        };
    }
    drafting.stop_all();
    drafting
}
