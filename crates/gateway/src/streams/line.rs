//! A line is the link to one anchor, dialled again whenever it breaks.

use std::sync::Arc;
use std::time::Duration;

use link::{Error, Link, Links, Purpose};
use protocol::serving::{FromGateway, Status, ToGateway};
use protocol::{Address, AnchorId};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::Streams;

const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// An anchor that keeps its link alive but takes no message for this long is stuck.
const SEND_TIME_LIMIT: Duration = Duration::from_secs(2);

/// A line's place on the switchboard. Those in the gateway's settings come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct LineId(pub(super) usize);

/// What is known of one line.
#[derive(Default)]
pub(super) struct Line {
    pub(super) outbox: Option<mpsc::Sender<FromGateway>>,
    pub(super) status: Option<Status>,
}

impl Line {
    /// The anchor at the other end, if it serves.
    pub(super) fn serving(&self) -> Option<AnchorId> {
        self.status.as_ref().filter(|status| status.serving).map(|status| status.anchor)
    }

    /// Never waits. If the message cannot be queued the link is closed, and what depended on it
    /// is then asked of another.
    pub(super) fn send(&mut self, message: FromGateway) {
        self.outbox.take_if(|outbox| outbox.try_send(message).is_err());
    }
}

/// Keeps one line up, for ever.
pub(super) async fn keep(streams: Arc<Streams>, line: LineId, links: Links, address: Address) {
    let mut last_complaint = String::new();
    loop {
        let failure = match links.dial(&address, Purpose::Gateway).await {
            Ok(link) => {
                tracing::info!(address, "linked to an anchor");
                last_complaint.clear();
                let (outbox, queued) = mpsc::channel(streams.outbox_capacity);
                streams.switchboard().line_up(line, outbox);
                let failure = carry(&streams, line, link, queued).await;
                streams.switchboard().line_down(line);
                failure
            }
            Err(failure) => failure,
        };
        let complaint = failure.to_string();
        if complaint != last_complaint {
            tracing::warn!(address, "no link to an anchor: {complaint}");
            last_complaint = complaint;
        }
        sleep(REDIAL_AFTER).await;
    }
}

/// Carries messages both ways until the link fails.
async fn carry(
    streams: &Streams,
    line: LineId,
    link: Link,
    mut queued: mpsc::Receiver<FromGateway>,
) -> Error {
    let (mut sender, mut receiver) = link.split::<FromGateway, ToGateway>();
    let hearing = async {
        loop {
            match receiver.recv().await {
                Ok(message) => streams.switchboard().handle(line, message),
                Err(failure) => return failure,
            }
        }
    };
    let telling = async {
        while let Some(message) = queued.recv().await {
            let sent = timeout(SEND_TIME_LIMIT, sender.send(&message)).await;
            if let Err(failure) = sent.unwrap_or(Err(Error::Silent)) {
                return failure;
            }
        }
        Error::Closed
    };
    tokio::select! {
        biased;
        failure = telling => failure,
        failure = hearing => failure,
    }
}
