//! The messages that are waiting to be sent to peers.

use std::collections::VecDeque;

use protocol::JobId;
use protocol::drafting::{Job, Slot};

use super::id::PeerId;

/// The anchor empties it after every event, so it holds at most a few messages for each peer.
#[derive(Default)]
pub(super) struct Outbox {
    messages: VecDeque<(PeerId, Slot, Job)>,
    jobs: u64,
}

impl Outbox {
    /// An id that is greater than all earlier ones.
    pub(super) fn new_job_id(&mut self) -> JobId {
        self.jobs += 1;
        JobId(self.jobs)
    }

    pub(super) fn send(&mut self, peer: PeerId, slot: Slot, job: Job) {
        self.messages.push_back((peer, slot, job));
    }

    pub(super) fn poll(&mut self) -> Option<(PeerId, Slot, Job)> {
        self.messages.pop_front()
    }
}
