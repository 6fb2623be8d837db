//! Room in the model's cache, and the chats that are left in it for their next turn.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use model::{Slot, Token};
use protocol::{ChatId, StreamId};

use crate::stream::Stream;

/// How long a chat's cache waits for its next turn, if nothing needs the room and it is not erased.
const SHELF_LIFE: Duration = Duration::from_secs(300);

/// Hands out slots. A stream reserves all that it may need before it starts, so none is ever
/// thrown out half-way. Room that no stream has reserved holds the shelf.
pub(crate) struct KvCache {
    capacity: usize,
    /// The least room that a stream takes, on the shelf too. See [`model::Limits`].
    slot_tokens: usize,
    reserved: usize,
    /// Oldest first.
    shelf: VecDeque<Shelved>,
    shelved_tokens: usize,
    next_slot: u32,
    released: Vec<Slot>,
}

/// The cache of a finished turn. Only the same chat may reuse it, so that no caller can learn from
/// timing what another has asked.
struct Shelved {
    stream: StreamId,
    chat: ChatId,
    slot: Slot,
    text: Vec<Token>,
    /// The room that it takes, which counts any drafts that were kept past the reply's end.
    tokens: usize,
    since: Instant,
}

impl KvCache {
    pub(crate) fn new(capacity: usize, slot_tokens: usize) -> Self {
        let (shelf, released) = Default::default();
        Self {
            capacity,
            slot_tokens,
            reserved: 0,
            shelf,
            shelved_tokens: 0,
            next_slot: 0,
            released,
        }
    }

    fn room(&self, stream: &Stream) -> usize {
        stream.reservation().max(self.slot_tokens)
    }

    pub(crate) fn capacity(&self) -> usize {
        self.capacity
    }

    /// Whether the stream would not fit even alone.
    pub(crate) fn is_too_small(&self, stream: &Stream) -> bool {
        self.room(stream) > self.capacity
    }

    /// Gives the stream a slot, with as much of its text as is still cached, if there is room.
    pub(crate) fn admit(&mut self, stream: &mut Stream) -> bool {
        if self.reserved + self.room(stream) > self.capacity {
            return false;
        }
        self.reserved += self.room(stream);
        let earlier = self.shelf.iter().rposition(|turn| turn.chat == stream.chat);
        if let Some(turn) = earlier.and_then(|index| self.unshelve(index)) {
            let shared = turn.text.iter().zip(&stream.text).take_while(|(old, new)| old == new);
            stream.cached = shared.count().min(stream.text.len() - 1);
            stream.slot = Some(turn.slot);
        } else {
            self.next_slot = self.next_slot.wrapping_add(1);
            stream.slot = Some(Slot(self.next_slot));
        }
        while self.reserved + self.shelved_tokens > self.capacity {
            self.drop_oldest();
        }
        true
    }

    /// Takes back the room of a stream that will not be continued here.
    pub(crate) fn vacate(&mut self, stream: &Stream) {
        if let Some(slot) = stream.slot {
            self.reserved -= self.room(stream);
            self.released.push(slot);
        }
    }

    /// Takes back a finished stream's room, but keeps its cache until that room is needed.
    pub(crate) fn shelve(&mut self, stream: Stream, kept_past_end: usize, now: Instant) {
        let slot = stream.slot.expect("a stream that finished had a slot");
        self.reserved -= self.room(&stream);
        let tokens = (stream.cached + kept_past_end).max(self.slot_tokens);
        let text = stream.text[..stream.cached].to_vec();
        self.shelved_tokens += tokens;
        let Stream { id, chat, .. } = stream;
        self.shelf.push_back(Shelved { stream: id, chat, slot, text, tokens, since: now });
    }

    pub(crate) fn expire(&mut self, now: Instant) {
        while self.shelf.front().is_some_and(|turn| now > turn.since + SHELF_LIFE) {
            self.drop_oldest();
        }
    }

    pub(crate) fn forget(&mut self, is_erased: impl Fn(StreamId) -> bool) {
        self.shelf.retain(|turn| {
            let erased = is_erased(turn.stream);
            if erased {
                self.shelved_tokens -= turn.tokens;
                self.released.push(turn.slot);
            }
            !erased
        });
    }

    fn drop_oldest(&mut self) {
        let turn = self.unshelve(0).expect("the shelf is not empty");
        self.released.push(turn.slot);
    }

    fn unshelve(&mut self, index: usize) -> Option<Shelved> {
        self.shelf.remove(index).inspect(|turn| self.shelved_tokens -= turn.tokens)
    }

    /// The slots for the model to free before its next pass.
    pub(crate) fn take_released(&mut self) -> Vec<Slot> {
        std::mem::take(&mut self.released)
    }

    pub(crate) fn usage(&self) -> f64 {
        self.reserved as f64 / self.capacity as f64
    }
}
