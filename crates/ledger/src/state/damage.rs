//! The ways in which tests change one replica's state, as faulty memory would.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use imbl::Vector;
use model::{Logprobs, Token};
use protocol::{ChatId, Privacy, StreamId};

use super::State;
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
        let ended = Arc::make_mut(&mut self.ended.entries.damage()[&stream].value);
        harm(ended.abandoned.as_mut().expect("it has a request").request.damage());
    }

    /// Flips a bit in the key under which a running stream, an ended one or a tombstone is kept.
    pub(crate) fn damage_id(&mut self, stream: StreamId) {
        let other = StreamId(stream.0 ^ 1 << 40);
        let running = self.running.damage();
        let (ended, tombstones) = (self.ended.entries.damage(), self.tombstones.entries.damage());
        running.remove(&stream).map(|it| running.insert(other, it));
        ended.remove(&stream).map(|it| ended.insert(other, it));
        tombstones.remove(&stream).map(|it| tombstones.insert(other, it));
    }

    pub(crate) fn damage_privacy(&mut self, chat: ChatId) {
        *self.private_chats.entries.damage()[&chat].value.damage() = Privacy::Open;
    }

    /// The ledger's clock and the retention clock.
    pub(crate) fn damage_clocks(&mut self) -> (&mut Duration, &mut Duration) {
        (&mut self.now, self.retention_now.damage())
    }
}
