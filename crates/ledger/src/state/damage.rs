//! The ways in which tests change one replica's state, as faulty memory would.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use imbl::Vector;
use model::{Logprobs, Token};
use protocol::{AnchorId, ChatId, Privacy, StreamId};

use super::{Running, State};
use crate::StreamRequest;

impl State {
    /// Changes a stream in this replica alone, as faulty memory would.
    pub(crate) fn damage(
        &mut self,
        stream: StreamId,
        harm: fn(&mut [Token], &mut Vector<Logprobs>, &mut Bytes),
    ) {
        if let Some(mut running) = self.running.get_mut(stream) {
            let running = &mut *running;
            return harm(
                &mut running.reply,
                &mut running.logprobs,
                &mut running.request.damage().label,
            );
        }
        let mut entry = self.ended.remove(stream).expect("the ledger holds it");
        let ended = Arc::make_mut(&mut entry.value);
        harm(&mut ended.reply, &mut ended.logprobs, &mut ended.opened.label);
        if let Some(abandoned) = &mut ended.abandoned {
            abandoned.request.damage().label = ended.opened.label.clone();
        }
        self.ended.insert(stream, entry);
    }

    /// Changes the request of a stream that is pending, running or abandoned.
    pub(crate) fn damage_request(&mut self, stream: StreamId, harm: fn(&mut StreamRequest)) {
        if let Some(pending) = self.pending.iter_mut().find(|it| it.stream == stream) {
            return harm(pending.damage());
        }
        if let Some(running) = self.running.damage().get_mut(&stream) {
            return harm(running.request.damage());
        }
        let entry = self.ended.entries.damage().get_mut(stream).expect("the ledger holds it");
        let ended = Arc::make_mut(&mut entry.value);
        harm(ended.abandoned.as_mut().expect("it has a request").request.damage());
    }

    /// Flips a bit in the key under which a running stream, an ended one or a tombstone is kept.
    pub(crate) fn damage_id(&mut self, stream: StreamId) {
        let other = StreamId(stream.0 ^ 1 << 40);
        let running = self.running.damage();
        let (ended, tombstones) = (self.ended.entries.damage(), self.tombstones.entries.damage());
        running.remove(&stream).map(|it| running.insert(other, it));
        if let Some(entry) = ended.remove(stream) {
            ended.insert(other, entry);
        }
        if let Some(entry) = tombstones.remove(stream) {
            tombstones.insert(other, entry);
        }
    }

    pub(crate) fn damage_privacy(&mut self, chat: ChatId) {
        let entry = self.private_chats.entries.damage().get_mut(chat).expect("it is private");
        *entry.value.damage() = Privacy::Open;
    }

    pub(crate) fn damage_running(&mut self, stream: StreamId) -> &mut Running {
        self.running.damage().get_mut(&stream).expect("it is running")
    }

    /// Makes an anchor look dead.
    pub(crate) fn damage_anchor(&mut self, anchor: AnchorId) {
        self.anchors.end_session(anchor);
    }

    /// Drops one of a stream's holders.
    pub(crate) fn damage_holders(&mut self, stream: StreamId) {
        self.holders.damage().get_mut(stream).expect("it has holders").pop_last();
    }

    /// Makes the storage look full.
    pub(crate) fn damage_charges(&mut self) {
        *self.running_charges.damage() ^= 1 << 40;
    }

    /// The ledger's clock and the retention clock.
    pub(crate) fn damage_clocks(&mut self) -> (&mut Duration, &mut Duration) {
        (&mut self.now, self.retention_now.damage())
    }
}
