//! What every API has in common on the wire: errors, headers and server-sent events.

pub(crate) mod clients;
pub(crate) mod error;
pub(crate) mod headers;
pub(crate) mod progress;
pub(crate) mod reply_tag;
pub(crate) mod request_id;
pub(crate) mod spec;
pub(crate) mod sse;
