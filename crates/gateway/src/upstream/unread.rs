//! The long streams whose clients have hung up here, and which run on in case they resume.
//!
//! Such a stream costs its caller nothing, and holds its place for minutes. So a key may leave only so
//! many running before it is refused more. Its client may really be reading through another gateway.
//! That mistake only delays the key's new streams, and ends or changes none.

use std::collections::{BTreeMap, VecDeque};

use model::DEFAULT_MAX_TOKENS;
use protocol::{AccountId, CallerId, ClusterId, StreamId};

/// The streams of each key. The one that has gone longest without being seen to run comes first.
#[derive(Default)]
pub(crate) struct Unread(BTreeMap<CallerId, VecDeque<Left>>);

/// A stream that its client has left.
#[derive(Clone, Copy)]
pub(crate) struct Left {
    pub(crate) stream: StreamId,
    pub(crate) cluster: Option<ClusterId>,
    /// How many more tokens it could make.
    pub(super) tokens_to_come: u32,
}

impl Unread {
    /// Notes a stream, unless it will end soon. The ledger holds patrons to their address's share.
    pub(super) fn add(&mut self, caller: CallerId, left: Left) {
        if left.tokens_to_come > DEFAULT_MAX_TOKENS && !AccountId::from(caller).is_patrons() {
            self.remove(caller, left.stream);
            self.0.entry(caller).or_default().push_back(left);
        }
    }

    /// Forgets a stream that has ended, or is being read again.
    pub(crate) fn remove(&mut self, caller: CallerId, stream: StreamId) {
        if let Some(streams) = self.0.get_mut(&caller) {
            streams.retain(|left| left.stream != stream);
        }
    }

    /// If the key's streams could still make more than `most_tokens`, the next to look up in the ledger.
    pub(crate) fn next_beyond(&mut self, caller: CallerId, most_tokens: u64) -> Option<Left> {
        let streams = self.0.get_mut(&caller)?;
        let tokens: u64 = streams.iter().map(|left| u64::from(left.tokens_to_come)).sum();
        let next = *streams.front().filter(|_| tokens > most_tokens)?;
        streams.rotate_left(1);
        Some(next)
    }
}
