//! Admission: how much of the anchors' caches is spoken for, and by whom.

use std::collections::BTreeMap;

use protocol::CallerId;
use serde::{Deserialize, Serialize};

/// A caller may hold this many times the room that is still free. Alone it can fill eight ninths;
/// the rest waits for others, and its share falls as they take theirs. No quota needs setting.
const SHARE_OF_FREE_ROOM: u64 = 8;

/// The tokens that running streams have reserved.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Room {
    reserved: u64,
    by_caller: BTreeMap<CallerId, u64>,
}

impl Room {
    pub(crate) fn reserved(&self) -> u64 {
        self.reserved
    }

    pub(crate) fn admits(&self, caller: CallerId, tokens: u64, capacity: u64) -> bool {
        let Some(free) = capacity.checked_sub(self.reserved + tokens) else { return false };
        let held = self.by_caller.get(&caller.account()).copied().unwrap_or(0);
        held <= free.saturating_mul(SHARE_OF_FREE_ROOM)
    }

    pub(crate) fn reserve(&mut self, caller: CallerId, tokens: u64) {
        self.reserved += tokens;
        *self.by_caller.entry(caller.account()).or_default() += tokens;
    }

    pub(crate) fn release(&mut self, caller: CallerId, tokens: u64) {
        self.reserved -= tokens;
        let held =
            self.by_caller.get_mut(&caller.account()).expect("only what was reserved is released");
        *held -= tokens;
        if *held == 0 {
            self.by_caller.remove(&caller.account());
        }
    }
}
