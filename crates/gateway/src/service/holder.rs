//! The cluster in which a stream was found or started.

use std::sync::Arc;

use protocol::serving::Opened;
use protocol::{CallerId, CellId, StreamId};

use crate::upstream::{Reply, Upstream};

/// The cluster that has a stream, or is to have it.
#[derive(Clone)]
pub(crate) struct Holder {
    /// `None` for a cluster on its own.
    pub(crate) cell: Option<CellId>,
    pub(super) upstream: Arc<Upstream>,
}

impl Holder {
    /// The length of its model's context, which no reply can exceed.
    pub(crate) fn context_tokens(&self) -> u32 {
        self.upstream.context_tokens()
    }

    /// Reads a stream again from its start. Dropping the reader does not cancel the stream.
    pub(crate) fn reread(
        &self,
        stream: StreamId,
        opened: Opened,
        stop: &[String],
        caller: CallerId,
    ) -> Reply {
        let mut reply = self.upstream.reread(stream, opened, stop, caller);
        reply.cell = self.cell;
        reply
    }
}
