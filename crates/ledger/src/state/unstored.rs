//! Erasing a stream that is not to be stored, but whose client may come back for it.
//!
//! Such a client may read through several connections in turn, and the gateway of an earlier one may
//! notice late that it has gone. So only the latest reader's word counts. If that reader was sent the
//! whole reply, the stream is erased at once. If it left, the leader erases the stream once no one has
//! wanted it for the grace period. A gateway that says nothing may only be paused, with its client
//! still waiting, so its stream is kept for the retention.

use std::time::Duration;

use protocol::integrity::checksum;
use protocol::{AccountId, ReaderId, StreamId};
use serde::{Deserialize, Serialize};

use super::State;
use super::checked_map::Checksummed;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct LatestReader {
    id: ReaderId,
    /// Once the reader has left, when anyone last followed the stream or asked for it.
    pub last_wanted: Option<Duration>,
}

impl Checksummed for LatestReader {
    fn checksum(&self) -> u64 {
        checksum(self)
    }
}

impl State {
    /// The unstored streams whose latest reader has left, and when each was last wanted.
    pub(crate) fn unwanted(&self) -> impl Iterator<Item = (StreamId, Duration)> {
        self.unstored.iter().filter_map(|(&stream, reader)| Some((stream, reader.last_wanted?)))
    }

    pub(super) fn mark_wanted(&mut self, stream: StreamId) {
        if let Some(&reader) = self.unstored.get(&stream).filter(|it| it.last_wanted.is_some()) {
            self.unstored.insert(stream, LatestReader { last_wanted: Some(self.now), ..reader });
        }
    }

    pub(super) fn attach(&mut self, stream: StreamId, id: ReaderId) {
        // A second copy of the command may be applied after the reader has left.
        let is_known = self.unstored.get(&stream).is_some_and(|latest| latest.id == id);
        if !is_known && self.reply(stream).is_some() {
            self.unstored.insert(stream, LatestReader { id, last_wanted: None });
        }
    }

    pub(super) fn detach(&mut self, stream: StreamId, id: ReaderId, was_sent: bool) {
        let is_latest = self.unstored.get(&stream).is_none_or(|latest| latest.id == id);
        if !is_latest || self.reply(stream).is_none() {
            return;
        }
        if was_sent {
            self.erase(stream, AccountId::default());
        } else {
            self.unstored.insert(stream, LatestReader { id, last_wanted: Some(self.now) });
        }
    }
}
