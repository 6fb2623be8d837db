//! Streams that are too large for the KV cache of every working anchor.
//!
//! Such a stream was accepted, so it waits for a larger anchor for as long as that takes. Nothing
//! else may wait with it: not new streams, and not the drain of the anchor that last ran it.

use std::time::Duration;

use protocol::{AnchorId, Epoch, StreamId};

use super::{Running, State};
use crate::StreamRequest;

/// How long a stream that is too large for every working anchor keeps its reservation.
const STRANDED_AFTER: Duration = Duration::from_secs(30);

impl State {
    /// Whether an orphan has long waited for an anchor that is large enough to hold it. Time during an
    /// outage does not count as waiting.
    pub(crate) fn is_stranded(&self, stream: &Running) -> bool {
        stream.orphaned
            && stream.waited(self.now).min(self.now - self.last_outage) >= STRANDED_AFTER
            && self.fits_nowhere(&stream.request)
    }

    /// Whether any stream is stranded, or cannot be revived because it is too large.
    pub(super) fn awaits_a_larger_anchor(&self) -> bool {
        self.totals().orphans.iter().any(|id| self.is_stranded(&self.running[id]))
            || self.revivals().any(|(request, _)| self.fits_nowhere(request))
    }

    /// A drained anchor counts as large enough, since it may be resumed.
    fn fits_nowhere(&self, request: &StreamRequest) -> bool {
        let room = request.reservation(self.totals().block_tokens);
        !self.anchors.iter().any(|it| it.member.alive && it.cache_tokens >= room)
    }

    /// Lists an orphan under another anchor, which does not run it.
    pub(super) fn park(&mut self, id: StreamId, epoch: Epoch, at: AnchorId) -> Option<()> {
        self.anchors.session(at)?;
        let mut stream = self.running.get_mut(id).filter(|it| it.orphaned && it.epoch == epoch)?;
        stream.set_standby(None);
        self.anchors.unassign(std::mem::replace(&mut stream.placement.owner, at), id);
        self.anchors.assign(at, id);
        Some(())
    }
}
