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
    /// none, if they are too large, or if this may no longer be the log that `leader` wrote.
    pub(crate) fn up_to_promotion(
        &self,
        start: u64,
        voter: AnchorId,
        leader: Ballot,
    ) -> Vec<Entry> {
        let memory = lock(&self.0.memory);
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            bytes += size_of::<Entry>();
            if let EntryPayload::Normal(command) = &entry.payload {
                bytes += command.0.len();
            }
            bytes <= MOST_BYTES
        };
        let promotes = |entry: &&Entry| match &entry.payload {
            EntryPayload::Membership(members) => members.voter_ids().any(|id| id == voter),
            _ => false,
        };
        match memory.between(start, u64::MAX).take_while(fits).find(promotes) {
            Some(promotion) if memory.header.ballot == Some(leader) => {
                memory.between(start, promotion.log_id.index + 1).cloned().collect()
            }
            _ => Vec::new(),
        }
    }
}
