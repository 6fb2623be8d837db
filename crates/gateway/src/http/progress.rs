//! Comments that tell a waiting client how much of a long prompt has been prefilled.
//!
//! They differ from one reading of a reply to the next, so they are no events, and have no id.

use protocol::serving::Prefill;

use super::sse::{Batch, EventSource};
use crate::upstream::PrefillReader;

/// The header with which a client asks for them.
pub(crate) const PROGRESS: &str = "x-draftmesh-progress";

/// A reply's events, after any such comments.
pub(crate) struct WithProgress<S>(pub(crate) S, pub(crate) Option<PrefillReader>);

impl<S: EventSource> EventSource for WithProgress<S> {
    async fn next(&mut self) -> Batch {
        let Self(source, Some(reader)) = self else { return self.0.next().await };
        tokio::select! {
            biased;
            batch = source.next() => batch,
            // Like a keep-alive, it ends with only one newline.
            Some(Prefill { done, tokens }) = reader.next() => {
                Batch { events: format!(": prefill {done}/{tokens}\n").into(), end: None }
            }
        }
    }
}
