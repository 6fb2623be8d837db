//! Which links may be used to cancel or erase a stream because its client has left.
//!
//! A copy of a running virtual machine finds every client gone, although they still read from the original.
//! It also loses every link. So a link that is older than a client shows that this process is no copy
//! of one which has that client. On a newer link, the gateway first waits to hear whether it is.
//!
//! A cancellation gets no answer, so it is sent again if its link breaks soon afterwards.

use std::time::Duration;

use protocol::StreamId;
use protocol::serving::FromGateway;
use tokio::time::{Instant, sleep};

use super::connection::ConnectionId;
use super::router::{AnchorRouter, serving};
use super::{SWEEP_EVERY, Upstream};

/// An anchor that has served on a link for this long has exposed a copy, if it can.
const EXPOSED_WITHIN: Duration = Duration::from_secs(1);
/// The most cancellations that wait for that, or are in doubt. Further streams may run until their grace period ends.
const MOST_WAITING: usize = 65_536;
/// For how many sweeps a cancellation is remembered after it is sent. That is several times as long as it
/// takes to find a link dead. Sweeps are counted, since the clock runs on while the gateway is paused.
const SWEEPS_IN_DOUBT: u32 = 50;

#[derive(Default)]
pub(super) struct Departures {
    /// When the gateway last took a new id.
    parted: Option<Instant>,
    /// The streams to cancel, and when their clients arrived.
    waiting: Vec<(StreamId, Instant)>,
    in_doubt: Vec<Sent>,
}

/// A cancellation that was given to a link, and may not have reached the ledger.
struct Sent {
    stream: StreamId,
    arrived: Instant,
    via: ConnectionId,
    sweeps: u32,
}

impl Upstream {
    /// Waits until the anchors have been told of the clients that have left. Once this process has ended,
    /// nothing would erase an unstored response before its retention does.
    pub(crate) async fn finish_departures(&self) {
        self.outliving_clients.close();
        self.outliving_clients.wait().await;
        while self.router().is_cancelling() {
            sleep(SWEEP_EVERY).await;
        }
    }
}

impl AnchorRouter {
    /// Whether a cancellation is about to go, or may not have left its link's queue. One that has no link
    /// is not worth waiting for, since the grace ends its stream too.
    fn is_cancelling(&self) -> bool {
        let Departures { waiting, in_doubt, .. } = &self.departures;
        self.anchors_serving() > 0
            && (!waiting.is_empty() || in_doubt.last().is_some_and(|it| it.sweeps < 2))
    }

    pub(super) fn note_new_id(&mut self) {
        self.departures.parted = Some(Instant::now());
    }

    /// Whether a client that arrived at this time may be another process's, or its stream's id may be.
    pub(super) fn may_share_client(&self, arrived: Instant) -> bool {
        self.departures.parted.is_some_and(|parted| arrived <= parted)
    }

    pub(super) fn may_report_departure(&self, connection: ConnectionId, arrived: Instant) -> bool {
        let is_proven = |since: Instant| since <= arrived || since.elapsed() >= EXPOSED_WITHIN;
        !self.may_share_client(arrived)
            && self.connections[connection.0].first_served.is_some_and(is_proven)
    }

    /// Asks an anchor to cancel the stream of a client that `arrived` then. If the message is lost for good,
    /// the ledger still ends the stream when its grace period is over.
    pub(super) fn cancel(&mut self, stream: StreamId, arrived: Instant) {
        // Those that have waited could otherwise overflow the queue of each link in turn.
        let connection = serving(&self.connections, stream.0 as usize).find(|&it| {
            self.may_report_departure(it, arrived) && self.connections[it.0].has_room()
        });
        if let Some(via) = connection {
            self.send(via, FromGateway::Cancel(stream));
            if self.departures.in_doubt.len() < MOST_WAITING {
                self.departures.in_doubt.push(Sent { stream, arrived, via, sweeps: 0 });
            }
        } else if !self.may_share_client(arrived) && self.departures.waiting.len() < MOST_WAITING {
            self.departures.waiting.push((stream, arrived));
        }
    }

    /// Has the next sweep repeat the cancellations that a broken link, or its anchor, may have lost.
    pub(super) fn take_back_cancellations(&mut self, broken: ConnectionId) {
        let Departures { waiting, in_doubt, .. } = &mut self.departures;
        let lost = in_doubt.extract_if(.., |it| it.via == broken);
        waiting.extend(lost.map(|it| (it.stream, it.arrived)));
    }

    pub(super) fn send_waiting_cancellations(&mut self) {
        self.departures.in_doubt.retain_mut(|sent| {
            sent.sweeps += 1;
            sent.sweeps < SWEEPS_IN_DOUBT
        });
        for (stream, arrived) in std::mem::take(&mut self.departures.waiting) {
            self.cancel(stream, arrived);
        }
    }
}
