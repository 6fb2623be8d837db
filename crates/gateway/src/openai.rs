//! OpenAI's APIs on the wire: requests, replies, server-sent events and errors.

pub(crate) mod chat;
mod draft_metrics;
pub(crate) mod error;
pub(crate) mod headers;
pub(crate) mod json;
mod message;
pub(crate) mod models;
pub(crate) mod request;
pub(crate) mod responses;
pub(crate) mod spec;
mod sse;
