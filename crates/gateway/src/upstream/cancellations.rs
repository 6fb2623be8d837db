//! Cancelling the streams of clients that have hung up and cannot come back.
//!
//! A copy of a running virtual machine finds every client gone, although they still read from the
//! original. It also loses every link. So a cancellation is sent only on a link that is older than its
//! client, which no copy has. If there is none, the stream runs to its end, which costs only compute.

use protocol::StreamId;
use protocol::serving::FromGateway;
use tokio::time::Instant;

use super::connection::{AnchorConnection, ConnectionId, serving};

/// The most cancellations that are remembered. Any more are tried only once.
const MOST_REMEMBERED: usize = 65_536;
/// A cancellation gets no answer, so it is remembered for this many sweeps after it is sent, in case its
/// link turns out to be dead. Sweeps are counted, since the clock runs on while the gateway is paused.
const SWEEPS_IN_DOUBT: u32 = 50;

/// The cancellations that may not have reached the ledger.
#[derive(Default)]
pub(super) struct Cancellations(Vec<Cancellation>);

struct Cancellation {
    stream: StreamId,
    /// When its client arrived.
    arrived: Instant,
    /// The link that it was given to, and how many sweeps ago.
    sent: Option<(ConnectionId, u32)>,
}

impl Cancellations {
    pub(super) fn add(
        &mut self,
        stream: StreamId,
        arrived: Instant,
        connections: &mut [AnchorConnection],
    ) {
        let mut cancellation = Cancellation { stream, arrived, sent: None };
        if cancellation.advance(connections) && self.0.len() < MOST_REMEMBERED {
            self.0.push(cancellation);
        }
    }

    /// Has the next sweep repeat what a broken link, or its anchor, may have lost.
    pub(super) fn take_back(&mut self, broken: ConnectionId) {
        self.0.iter_mut().for_each(|it| _ = it.sent.take_if(|(via, _)| *via == broken));
    }

    pub(super) fn sweep(&mut self, connections: &mut [AnchorConnection]) {
        self.0.retain_mut(|it| it.advance(connections));
    }

    /// Whether one is about to be sent, or may still be in its link's queue.
    pub(super) fn is_sending(&self, connections: &[AnchorConnection]) -> bool {
        self.0.iter().any(|it| match it.sent {
            Some((_, sweeps)) => sweeps < 2,
            None => serving(connections, 0).any(|via| connections[via.0].predates(it.arrived)),
        })
    }
}

impl Cancellation {
    /// Sends it if it is waiting and a link is fit. Returns whether it is still worth remembering.
    fn advance(&mut self, connections: &mut [AnchorConnection]) -> bool {
        // An anchor keeps a cancellation until the ledger has it, but one that does not serve may never get there.
        self.sent.take_if(|(via, _)| connections[via.0].serving().is_none());
        if let Some((_, sweeps)) = &mut self.sent {
            *sweeps += 1;
            return *sweeps < SWEEPS_IN_DOUBT;
        }
        // Those that waited through an outage could otherwise overflow the queue of each link in turn.
        let is_fit = |it: &AnchorConnection| it.predates(self.arrived) && it.has_room();
        let fit =
            serving(connections, self.stream.0 as usize).find(|it| is_fit(&connections[it.0]));
        if let Some(via) = fit {
            connections[via.0].send(FromGateway::Cancel(self.stream));
            self.sent = Some((via, 0));
        }
        connections.iter().any(|it| it.predates(self.arrived))
    }
}
