//! Comments that tell a waiting client how much of a long prompt has been prefilled.
//!
//! They differ from one reading of a reply to the next, so they are no events, and have no id.

use axum::http::HeaderMap;
use protocol::serving::Prefill;

use super::sse::{Batch, EventSource};
use crate::upstream::{PrefillReader, Reply};

/// The header with which a client asks for them.
const PROGRESS: &str = "x-draftmesh-progress";

/// A reader of the figures for `reply`, if its request has asked for them.
pub(crate) fn asked_for(headers: &HeaderMap, reply: &Reply) -> Option<PrefillReader> {
    headers.get(PROGRESS).is_some_and(|it| it == "1").then(|| reply.prefill())
}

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
