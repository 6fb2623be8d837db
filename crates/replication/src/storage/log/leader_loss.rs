//! The record that a replica ran on without a leader, so that the others may have gone on without it. It outlasts a
//! restart, and lapses with the next entry. `membership::lost_disks` uses it.

use super::Log;
use crate::lock;

/// The number under which the header's extensions hold the entry with which the log then ended.
const EXTENSION: u32 = 42;

impl Log {
    pub(crate) fn note_lost_leader(&self) {
        if !self.has_lost_its_leader() {
            let last = protocol::encode(&self.last());
            self.change_header(|header| _ = header.extensions.0.insert(EXTENSION, last));
        }
    }

    pub(crate) fn has_lost_its_leader(&self) -> bool {
        let memory = lock(&self.0.memory);
        memory.header.extensions.0.get(&EXTENSION) == Some(&protocol::encode(&memory.last()))
    }
}
