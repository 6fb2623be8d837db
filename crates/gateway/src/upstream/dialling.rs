//! Carries messages over the link to one anchor, and dials again whenever it breaks.

use std::sync::Arc;
use std::time::Duration;

use link::{Error, Link, Links, Purpose};
use protocol::serving::{FromGateway, HistoryNews, ToGateway};
use protocol::{Address, Privacy};
use tokio::sync::{mpsc, watch};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use super::cluster::Upstream;
use super::connection::ConnectionId;
use super::key_lists::KeyList;

/// How long a gateway waits before it dials an anchor again.
pub const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// Each new link brings all the keys. So if links keep ending sooner than this, the wait doubles.
const SHORT_LINK: Duration = Duration::from_secs(2);
/// That begins only after so many, since a single fault can end a few.
const SHORT_LINKS_WITHOUT_BACK_OFF: u32 = 3;
const LONGEST_BACK_OFF: Duration = Duration::from_millis(1600);
/// A silent anchor that is linked again this soon had only stalled, and was given up too early.
const LONGEST_STALL: Duration = Duration::from_millis(500);
/// An anchor that keeps its link alive but takes no message for this long is stuck.
const SEND_TIME_LIMIT: Duration = Duration::from_secs(2);
/// The first link version that has `FromGateway::RestDigest`.
const FIRST_WITH_REST_DIGESTS: u8 = 17;

/// Keeps one connection up, for ever.
pub(super) async fn maintain(
    upstream: Arc<Upstream>,
    connection: ConnectionId,
    links: Links,
    address: Address,
) {
    let (mut last_error, mut given_up) = (String::new(), None::<Instant>);
    let mut short_links = 0_u32;
    loop {
        let mut pause = REDIAL_AFTER;
        let failure = match links.dial(&address, Purpose::Gateway).await {
            Ok(link) => {
                tracing::info!(address, "linked to an anchor");
                last_error.clear();
                if given_up.is_some_and(|at| at.elapsed() < LONGEST_STALL) {
                    upstream.shared.delays.observe(LONGEST_STALL);
                }
                let (outbox, queued) = mpsc::channel(upstream.shared.outbox_capacity);
                upstream.router().connected(connection, outbox, link.round_trips());
                let began = Instant::now();
                let failure = pump(&upstream, connection, link, queued).await;
                short_links =
                    if began.elapsed() < SHORT_LINK { short_links.saturating_add(1) } else { 0 };
                let factor =
                    2_u32.saturating_pow(short_links.saturating_sub(SHORT_LINKS_WITHOUT_BACK_OFF));
                pause = LONGEST_BACK_OFF.min(REDIAL_AFTER * factor);
                upstream.router().disconnected(connection, links.is_rotating());
                given_up = matches!(failure, Error::Silent).then(Instant::now);
                failure
            }
            Err(failure) => failure,
        };
        let error = failure.to_string();
        if error != last_error {
            tracing::warn!(address, "no link to an anchor: {error}");
            last_error = error;
        }
        sleep(pause).await;
    }
}

/// Carries messages both ways until the link fails.
async fn pump(
    upstream: &Upstream,
    connection: ConnectionId,
    link: Link,
    mut queued: mpsc::Receiver<FromGateway>,
) -> Error {
    let knows_histories = link.version() >= HistoryNews::LINK_VERSION;
    let takes_digests = link.version() >= FIRST_WITH_REST_DIGESTS;
    let (mut sender, mut receiver) = link.split::<FromGateway, ToGateway>();
    let (acknowledge, mut acknowledgement) = watch::channel((0, Duration::ZERO));
    let receiving = async {
        let mut list = KeyList::default();
        loop {
            match receiver.recv().await {
                Ok(tokens @ ToGateway::Deliveries(_)) => {
                    let began = Instant::now();
                    upstream.router().handle(connection, tokens);
                    // An anchor may send tokens faster than they are taken in here. Without a break,
                    // no link would get to send anything, and the anchors would close them as silent.
                    yield_now().await;
                    acknowledge.send_modify(|last| *last = (last.0 + 1, began.elapsed()));
                }
                Ok(ToGateway::SomeGrants(part)) => list.add_part(part),
                Ok(ToGateway::Grants(end)) => {
                    let keys = list.finish(end, &upstream.shared.last_new_list).await;
                    upstream.router().handle_keys(connection, keys);
                }
                Ok(ToGateway::ChangedGrants(changes)) => {
                    upstream.router().handle_keys(connection, list.change(changes));
                }
                Ok(message) => upstream.router().handle(connection, message),
                Err(failure) => return failure,
            }
        }
    };
    let sending = async {
        loop {
            // Each anchor of a service has a link from every gateway.
            if upstream.shared.layout.borrow().is_some() {
                sender.pad_seldom();
            }
            let message = tokio::select! {
                biased;
                // These skip the queue, or one caller's large requests would hold up everyone's tokens.
                Ok(()) = acknowledgement.changed() => {
                    let (messages, took) = *acknowledgement.borrow_and_update();
                    Some(FromGateway::Acknowledge { messages, took })
                }
                message = queued.recv() => message,
            };
            let Some(mut message) = message else { return Error::Closed };
            // Drop requests that no client waits for any more. Their memory is no longer charged to
            // anyone, so they must not pile up on a slow link.
            if let FromGateway::Open { request_id, .. }
            | FromGateway::OpenKeyed { request_id, .. }
            | FromGateway::Tokenize { request_id, .. } = message
                && !upstream.router().is_awaited(request_id)
            {
                continue;
            }

            let grounding = message.grounding_mut().and_then(Option::take);
            let details = message.chat_mut().and_then(|it| it.1.details());
            if matches!(message, FromGateway::HistoryNews(_)) && !knows_histories {
                continue;
            }
            let history_privacy = message.history_privacy_mut().map(|it| *it);
            let history_privacy =
                history_privacy.filter(|&it| knows_histories && it > Privacy::Open);
            let digest = message.rest_digest_mut().and_then(|it| it.filter(|_| takes_digests));
            let send = async {
                if let Some(privacy) = history_privacy {
                    sender.send(&FromGateway::HistoryPrivacy(privacy)).await?;
                }
                if let FromGateway::Publish(report) = &message
                    && let Some(process) = report.process
                {
                    sender.send(&FromGateway::Process(process)).await?;
                }
                if let Some(grounding) = grounding {
                    sender.send(&FromGateway::Grounding(grounding)).await?;
                }
                if let Some(digest) = digest {
                    sender.send(&FromGateway::RestDigest(digest)).await?;
                }
                if let Some(details) = details {
                    sender.send(&FromGateway::Details(details)).await?;
                }
                sender.send(&message).await
            };
            let sent = upstream.shared.delays.timeout(SEND_TIME_LIMIT, send).await;
            if let Err(failure) = sent.unwrap_or(Err(Error::Silent)) {
                return failure;
            }
        }
    };
    tokio::select! {
        biased;
        failure = sending => failure,
        failure = receiving => failure,
    }
}
