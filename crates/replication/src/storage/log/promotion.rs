//! The entries that a learner must be sent together with its promotion.

use link::MAX_MESSAGE_BYTES;
use openraft::EntryPayload;
use protocol::AnchorId;

use super::Log;
use crate::lock;
use crate::raft::{Ballot, Entry};

/// These entries must fit in one message beside the largest that Raft sends.
const MOST_BYTES: usize = MAX_MESSAGE_BYTES / 4;

impl Log {
    /// The entries from `start` up to the first membership in which `voter` votes. Empty if there is
    /// none, or if this may no longer be the log that `leader` wrote. `None` if they are too large.
    pub(crate) fn up_to_promotion(
        &self,
        start: u64,
        voter: AnchorId,
        leader: Ballot,
    ) -> Option<Vec<Entry>> {
        let memory = lock(&self.0.memory);
        let promotes = |entry: &&Entry| match &entry.payload {
            EntryPayload::Membership(members) => members.voter_ids().any(|id| id == voter),
            _ => false,
        };
        let promotion = memory.between(start, u64::MAX).find(promotes);
        let Some(promotion) = promotion.filter(|_| memory.header.ballot == Some(leader)) else {
            return Some(Vec::new());
        };
        let entries = || memory.between(start, promotion.log_id.index + 1);
        let bytes = entries().map(|entry| match &entry.payload {
            EntryPayload::Normal(command) => size_of::<Entry>() + command.bytes.len(),
            _ => size_of::<Entry>(),
        });
        (bytes.sum::<usize>() <= MOST_BYTES).then(|| entries().cloned().collect())
    }
}
