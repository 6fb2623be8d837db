//! Admission: how much of the anchors' caches is spoken for, and by whom.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use protocol::CallerId;
use protocol::serving::Refusal;
use serde::{Deserialize, Serialize};

/// A caller may hold this many times the room that is still free. Alone it can fill eight ninths;
/// the rest waits for others, and its share falls as they take theirs. No quota needs setting.
const SHARE_OF_FREE_ROOM: u64 = 8;
/// The same for a caller that holds under a third of all the room. Such a caller is starving no one,
/// and is refused only when the room is all but gone.
const MODEST_SHARE_OF_FREE_ROOM: u64 = 64;

/// The tokens that running streams have reserved.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Room {
    reserved: u64,
    by_caller: BTreeMap<CallerId, Holding>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Holding {
    streams: u32,
    tokens: u64,
}

impl Room {
    pub(crate) fn reserved(&self) -> u64 {
        self.reserved
    }

    fn holding(&self, caller: CallerId) -> Holding {
        self.by_caller.get(&caller.account()).copied().unwrap_or_default()
    }

    /// A gateway can count only requests, and a stream may run on with none: in the background, or
    /// while it waits to be resumed.
    pub(crate) fn check_quota(
        &self,
        caller: CallerId,
        at_once: Option<NonZeroU32>,
    ) -> Result<(), Refusal> {
        let reached = at_once.filter(|most| self.holding(caller).streams >= most.get());
        reached.map_or(Ok(()), |at_once| Err(Refusal::OverQuota { at_once }))
    }

    pub(crate) fn admits(&self, caller: CallerId, tokens: u64, capacity: u64) -> bool {
        let Some(free) = capacity.checked_sub(self.reserved + tokens) else { return false };
        let held = self.holding(caller).tokens;
        let share =
            if held < capacity / 3 { MODEST_SHARE_OF_FREE_ROOM } else { SHARE_OF_FREE_ROOM };
        held <= free.saturating_mul(share)
    }

    pub(crate) fn reserve(&mut self, caller: CallerId, tokens: u64) {
        self.reserved += tokens;
        let held = self.by_caller.entry(caller.account()).or_default();
        held.streams += 1;
        held.tokens += tokens;
    }

    pub(crate) fn release(&mut self, caller: CallerId, tokens: u64) {
        self.reserved -= tokens;
        let held =
            self.by_caller.get_mut(&caller.account()).expect("only what was reserved is released");
        held.streams -= 1;
        held.tokens -= tokens;
        if held.streams == 0 {
            self.by_caller.remove(&caller.account());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nearly_full_room_refuses_a_greedy_caller_and_not_merely_the_busiest() {
        let mut room = Room::default();
        room.reserve(CallerId(1), 220_000);
        room.reserve(CallerId(2), 560_000);
        assert!(room.admits(CallerId(1), 2_000, 800_000));
        assert!(!room.admits(CallerId(2), 2_000, 800_000));
    }
}
