//! The streams that clients are reading here, and the anchor that each is followed through.

use std::collections::BTreeMap;
use std::sync::Arc;

use protocol::integrity::Checked;
use protocol::serving::{Delivery, FromGateway, Opened, Prefill, SealKey, Summary};
use protocol::{AnchorId, Epoch, StreamId};
use tokio::sync::watch;

use super::backup::Backup;
use super::connection::{AnchorConnection, ConnectionId, serving};
use super::transcript::{Merge, StreamError, Transcript};
use crate::metrics::Metrics;

/// The streams that clients are reading and that have not ended.
pub(super) struct Follows {
    streams: BTreeMap<StreamId, Follow>,
    metrics: Arc<Metrics>,
}

/// One stream, followed once for all the clients who read it here.
struct Follow {
    transcript: watch::Sender<Transcript>,
    readers: usize,
    /// What the anchors need to send it, if it is sealed.
    key: Option<SealKey>,
    owner: AnchorId,
    /// The latest epoch that any anchor has reported. It is kept because an anchor that lags may
    /// report an earlier owner.
    epoch: Epoch,
    /// The connection that was last asked for its tokens, if that is still up.
    via: Option<ConnectionId>,
    backup: Backup,
    /// The last delivery began beyond the end of the transcript, so some tokens must be asked for again.
    gap: bool,
}

impl Follows {
    pub(super) fn new(metrics: Arc<Metrics>) -> Self {
        Self { streams: BTreeMap::new(), metrics }
    }

    /// Adds a reader to a stream. It must later [`leave`](Self::leave).
    pub(super) fn add(
        &mut self,
        stream: StreamId,
        opened: &Opened,
        connections: &mut [AnchorConnection],
    ) -> watch::Receiver<Transcript> {
        let follow = self.streams.entry(stream).or_insert_with(|| Follow {
            transcript: watch::Sender::default(),
            readers: 0,
            key: opened.key,
            owner: opened.owner,
            epoch: Epoch::default(),
            via: None,
            backup: Backup::default(),
            gap: false,
        });
        self.metrics.followed.inc_by((follow.readers == 0).into());
        follow.readers += 1;
        follow.route(stream, connections);
        follow.back_up(stream, connections);
        follow.transcript.subscribe()
    }

    pub(super) fn leave(
        &mut self,
        stream: StreamId,
        transcript: &watch::Receiver<Transcript>,
        connections: &mut [AnchorConnection],
    ) {
        // If the transcript has ended, its follow was already removed. Any follow of this stream
        // that exists now belongs to later readers.
        if transcript.borrow().end().is_some() {
            return;
        }
        let follow = self.streams.get_mut(&stream).expect("a follow lasts until it ends");
        follow.readers -= 1;
        if follow.readers == 0 {
            self.unfollow(stream, connections);
        }
    }

    /// Asks again for the tokens that each stream has missed. This runs on a timer: asking as soon
    /// as a gap is seen would repeat the request for every delivery that was already on its way.
    /// It also replaces backups that have ended.
    pub(super) fn repair_gaps(&mut self, connections: &mut [AnchorConnection]) {
        for (&stream, follow) in &mut self.streams {
            if let (true, Some(connection)) = (follow.gap, follow.via) {
                follow.ask(stream, connection, connections);
            }
            follow.back_up(stream, connections);
        }
    }

    pub(super) fn migrated(
        &mut self,
        stream: StreamId,
        epoch: Epoch,
        owner: AnchorId,
        connections: &mut [AnchorConnection],
    ) {
        let Some(follow) = self.streams.get_mut(&stream).filter(|it| it.epoch < epoch) else {
            return;
        };
        (follow.epoch, follow.owner) = (epoch, owner);
        if let Some(to) = follow.to_owner(connections).filter(|&to| follow.via != Some(to)) {
            follow.switch(stream, to, connections);
            follow.back_up(stream, connections);
        }
    }

    pub(super) fn reroute(&mut self, connections: &mut [AnchorConnection]) {
        for (&stream, follow) in &mut self.streams {
            if follow.route(stream, connections) {
                self.metrics.moves.inc();
            }
            follow.back_up(stream, connections);
        }
    }

    /// Adds delivered tokens to their stream's transcript. They may come from any connection, since
    /// committed tokens are the same on every anchor.
    pub(super) fn deliver(&mut self, delivery: Delivery, connections: &mut [AnchorConnection]) {
        let stream = delivery.stream;
        let Some(follow) = self.streams.get_mut(&stream) else { return };
        let mut merge = Merge::Repeat;
        follow.transcript.send_if_modified(|transcript| {
            merge = transcript.add(delivery);
            matches!(merge, Merge::Grew | Merge::Ended)
        });
        match merge {
            Merge::Repeat => {}
            Merge::Grew => follow.gap = false,
            Merge::Gap => follow.gap = true,
            Merge::Ended => self.unfollow(stream, connections),
            Merge::Contradiction => {
                tracing::error!(%stream, "anchors disagree about a stream's committed tokens");
                self.abort(stream, StreamError::Contradicted, connections);
            }
        }
    }

    /// Readers are not woken for a summary, since the reply's end comes next.
    pub(super) fn summarize(&mut self, summaries: Vec<(StreamId, Summary)>) {
        for (stream, summary) in summaries {
            let Some(follow) = self.streams.get(&stream) else { continue };
            follow.transcript.send_if_modified(|transcript| {
                transcript.summary = Checked::new(Some(summary));
                false
            });
        }
    }

    pub(super) fn note_prefills(&mut self, prefills: Vec<(StreamId, Prefill)>) {
        for (stream, prefill) in prefills {
            let Some(follow) = self.streams.get(&stream) else { continue };
            follow.transcript.send_if_modified(|it| it.prefill.replace(prefill) != Some(prefill));
        }
    }

    /// Ends a stream that is `gone`, if the anchor that says so is the one that it is followed through.
    pub(super) fn end_as_erased(
        &mut self,
        gone: StreamId,
        from: ConnectionId,
        connections: &mut [AnchorConnection],
    ) {
        if self.streams.get(&gone).is_some_and(|follow| follow.via == Some(from)) {
            self.abort(gone, StreamError::Erased, connections);
        }
    }

    /// Ends every stream, as if it had been erased.
    pub(super) fn abandon(&mut self, connections: &mut [AnchorConnection]) {
        while let Some(&stream) = self.streams.keys().next() {
            self.abort(stream, StreamError::Erased, connections);
        }
    }

    /// Notes that nothing more will come on `connection`.
    pub(super) fn lose(&mut self, connection: ConnectionId) {
        for follow in self.streams.values_mut() {
            follow.via.take_if(|via| *via == connection);
            follow.backup.lose(connection);
        }
    }

    fn abort(&mut self, stream: StreamId, why: StreamError, connections: &mut [AnchorConnection]) {
        self.streams[&stream].transcript.send_modify(|transcript| transcript.abort(why));
        self.unfollow(stream, connections);
    }

    fn unfollow(&mut self, stream: StreamId, connections: &mut [AnchorConnection]) {
        let Some(mut follow) = self.streams.remove(&stream) else { return };
        follow.backup.end(stream, connections);
        if let Some(connection) = follow.via {
            connections[connection.0].send(FromGateway::Unfollow(stream));
        }
        self.metrics.followed.dec();
    }
}

impl Follow {
    /// Follows the stream through a serving anchor, unless it already is or there is none. Returns
    /// whether it changed anchors.
    fn route(&mut self, stream: StreamId, connections: &mut [AnchorConnection]) -> bool {
        if self.via.is_some_and(|via| connections[via.0].serving().is_some()) {
            return false;
        }
        let any = serving(connections, stream.0 as usize).next();
        let Some(connection) = self.to_owner(connections).or(any) else { return false };
        self.switch(stream, connection, connections);
        true
    }

    fn back_up(&mut self, stream: StreamId, connections: &mut [AnchorConnection]) {
        if let Some(via) = self.via {
            let from = self.transcript.borrow().length();
            self.backup.maintain((stream, from, self.key), via, connections);
        }
    }

    fn to_owner(&self, connections: &[AnchorConnection]) -> Option<ConnectionId> {
        connections.iter().position(|it| it.serving() == Some(self.owner)).map(ConnectionId)
    }

    fn switch(&mut self, stream: StreamId, to: ConnectionId, connections: &mut [AnchorConnection]) {
        if let Some(old) = self.via {
            connections[old.0].send(FromGateway::Unfollow(stream));
        }
        self.ask(stream, to, connections);
    }

    fn ask(
        &mut self,
        stream: StreamId,
        connection: ConnectionId,
        connections: &mut [AnchorConnection],
    ) {
        let from = self.transcript.borrow().length();
        connections[connection.0].send(FromGateway::Follow { stream, from, key: self.key });
        self.via = Some(connection);
        self.gap = false;
    }
}
