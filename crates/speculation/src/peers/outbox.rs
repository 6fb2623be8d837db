//! The messages that are waiting to be sent to peers.

use std::collections::VecDeque;

use protocol::JobId;
use protocol::drafting::Job;

use super::id::PeerId;

/// The anchor empties it after every event, so it holds at most a message or two for each peer.
#[derive(Default)]
pub(super) struct Outbox {
    messages: VecDeque<(PeerId, Job)>,
    jobs: u64,
}

impl Outbox {
    /// An id that is greater than all earlier ones.
    pub(super) fn new_job_id(&mut self) -> JobId {
        self.jobs += 1;
        JobId(self.jobs)
    }

    pub(super) fn send(&mut self, peer: PeerId, job: Job) {
        self.messages.push_back((peer, job));
    }

    pub(super) fn poll(&mut self) -> Option<(PeerId, Job)> {
        self.messages.pop_front()
    }
}
