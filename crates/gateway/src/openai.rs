//! OpenAI's APIs on the wire: requests, replies, server-sent events and errors.

pub(crate) mod chat;
mod draft_metrics;
pub(crate) mod error;
mod fields;
pub(crate) mod headers;
pub(crate) mod models;
pub(crate) mod request;
pub(crate) mod responses;
mod sse;
