//! Finding the stream that crashes every anchor that runs it, without blaming any other.
//!
//! Each stream counts the owners that have crashed since its last token. A count alone proves
//! nothing, since the anchors may be crashing for another reason, and since harmless streams crash
//! along with the guilty one when they share its anchor. So the leader tests a stream before it
//! gives up on it:
//!
//! | crashes | how the stream is placed next |
//! |---|---|
//! | up to 2 | like any other |
//! | 3 | on an anchor that runs no other suspect, so that another crash points to one stream |
//! | 4 and 5 | the same, and only after the cluster has stayed up for a while without it |
//! | 6 | it is ended with an error |
//!
//! That wait is twice as long as the cluster had gone without a crash when the stream's last owner
//! crashed. If the crashes have another cause, they continue during the wait, so the stream keeps
//! waiting until they stop and is not blamed. One new token resets its count to zero.

use std::time::Duration;

use protocol::AnchorId;

use super::Plan;
use crate::decision::Decision;
use crate::state::Running;

const CRASHES_TO_ISOLATE: u32 = 3;
const CRASHES_TO_HOLD_BACK: u32 = 4;
const CRASHES_TO_END: u32 = 6;
/// The shortest time without a crash that is taken as a sign that the crashes have stopped.
const SHORTEST_CALM: Duration = Duration::from_secs(1);

pub(super) fn is_deadly(stream: &Running) -> bool {
    stream.crashes.count >= CRASHES_TO_END
}

fn is_suspect(stream: &Running) -> bool {
    stream.crashes.count >= CRASHES_TO_ISOLATE
}

impl Plan<'_> {
    /// Whether `stream` may be given to `anchor` now, as far as its crashes are concerned.
    pub(super) fn may_try(&self, stream: &Running, anchor: AnchorId) -> bool {
        let calm = self.state.now() - self.state.last_crash();
        let is_held_back = stream.crashes.count >= CRASHES_TO_HOLD_BACK
            && calm < (2 * stream.crashes.interval).max(SHORTEST_CALM);
        !is_suspect(stream) || !(is_held_back || self.runs_a_suspect(anchor))
    }

    fn runs_a_suspect(&self, anchor: AnchorId) -> bool {
        let running = self.state.streams_of(anchor).map(|(_, it)| it).filter(|it| !it.orphaned);
        let arriving = self.decisions.iter().filter_map(|decision| match decision {
            Decision::Migrate { stream, to, .. } if to.placement.owner == anchor => {
                self.state.running().get(stream)
            }
            _ => None,
        });
        arriving.chain(running).any(is_suspect)
    }
}
