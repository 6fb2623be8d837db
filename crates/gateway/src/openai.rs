//! OpenAI's APIs on the wire: requests, replies, server-sent events and errors.

pub(crate) mod arguments;
pub(crate) mod attachments;
pub(crate) mod chat;
mod draft_metrics;
pub(crate) mod embeddings;
pub(crate) mod error;
pub(crate) mod headers;
pub(crate) mod json;
pub(crate) mod logprobs;
mod memory_estimate;
pub(crate) mod message;
pub(crate) mod open;
pub(crate) mod oracle;
pub(crate) mod privacy_requests;
pub(crate) mod reply_tag;
pub(crate) mod request;
pub(crate) mod responses;
mod schema_numbers;
pub(crate) mod spec;
pub(crate) mod sse;
mod template_arguments;
pub(crate) mod tokenize;
pub(crate) mod tools;
pub(crate) mod unsupported;
