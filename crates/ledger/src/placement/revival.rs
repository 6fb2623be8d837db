//! Where an abandoned stream runs again, when its gateway has returned with the client still there.
//!
//! The stream was accepted once, so it is not refused and no quota applies. But it gave up its room
//! in the KV cache, and must wait until there is room again. It is placed before any new request.
//!
//! A choice of a partial completion has not been accepted, so it also waits for a place in its quota.

use super::Plan;
use super::loads::{AnchorLoad, Holding};
use crate::decision::Decision;

impl Plan<'_> {
    pub(super) fn revive(&mut self) {
        for (request, reply_tokens) in self.state.revivals() {
            if self.state.is_partial(request) && self.check_quota(request).is_err() {
                continue;
            }
            let context = request.prompt_tokens() + reply_tokens;
            let holding = Holding { context, ..self.loads.new_holding(request, self.state) };
            let room = holding.reserved;
            let fits = self.loads.reserved() + self.loads.fragmentation(room) + room
                <= self.loads.capacity;
            let able = self.loads.available().filter(|(_, anchor)| fits && anchor.has_room(room));
            let work = |anchor: &AnchorLoad| (anchor.backlog(), anchor.holding.streams);
            match able.min_by_key(|(_, anchor)| work(anchor)) {
                Some((owner, _)) => {
                    let to = self.destination(owner, context);
                    let shared = self.prefixes.shared_tokens(owner);
                    self.loads.admit(request.account, holding, &to, shared);
                    self.decisions.push(Decision::Revive { stream: request.stream, to });
                }
                None if self.loads.available().any(|(_, it)| it.cache_tokens >= room) => {
                    self.keep_room_for(request);
                }
                None => {}
            }
        }
    }
}
