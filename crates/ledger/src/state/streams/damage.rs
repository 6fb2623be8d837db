//! The ways in which tests change one replica's streams, as faulty memory would.

use std::sync::Arc;

use bytes::Bytes;
use imbl::Vector;
use model::{Logprobs, Token};
use protocol::StreamId;

use super::{Ended, Running, Streams};
use crate::StreamRequest;

impl Streams {
    /// Changes the text or the label of a stream that has not been sealed.
    pub(crate) fn damage(
        &mut self,
        stream: StreamId,
        harm: fn(&mut [Token], &mut Vector<Logprobs>, &mut Bytes),
    ) {
        if self.running.contains_key(&stream) {
            let Running { reply, logprobs, request, .. } = self.damage_running(stream);
            return harm(reply, logprobs, &mut request.damage().label);
        }
        let (plain, label) = self.damage_ended(stream).damage();
        harm(&mut plain.reply, &mut plain.logprobs, label);
    }

    /// The key check, the description and the first part of a sealed stream.
    pub(crate) fn damage_sealed(&mut self, stream: StreamId) -> [&mut Bytes; 3] {
        self.damage_ended(stream).damage_sealed()
    }

    fn damage_ended(&mut self, stream: StreamId) -> &mut Ended {
        Arc::make_mut(&mut self.ended.damage().get_mut(stream).expect("it has ended").value)
    }

    /// The request of a stream that is pending or running.
    pub(crate) fn damage_request(&mut self, stream: StreamId) -> &mut StreamRequest {
        match self.pending.iter().position(|it| it.stream == stream) {
            Some(index) => self.pending[index].damage(),
            None => self.damage_running(stream).request.damage(),
        }
    }

    /// Flips a bit in the key under which a running stream, an ended one or a tombstone is kept.
    pub(crate) fn damage_id(&mut self, stream: StreamId) {
        let other = StreamId(stream.0 ^ 1 << 40);
        let running = self.running.damage();
        let (ended, tombstones) = (self.ended.damage(), self.tombstones.damage());
        running.remove(&stream).map(|it| running.insert(other, it));
        if let Some(entry) = ended.remove(stream) {
            ended.insert(other, entry);
        }
        if let Some(entry) = tombstones.remove(stream) {
            tombstones.insert(other, entry);
        }
    }

    pub(crate) fn damage_running(&mut self, stream: StreamId) -> &mut Running {
        self.running.damage().get_mut(&stream).expect("it is running").damage()
    }

    /// Makes the storage look full.
    pub(crate) fn damage_charges(&mut self) {
        *self.running_charges.damage() ^= 1 << 40;
    }
}
