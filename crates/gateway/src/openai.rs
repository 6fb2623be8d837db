//! OpenAI's APIs on the wire: their requests and their replies.

pub(crate) mod chat;
mod draft_metrics;
pub(crate) mod embeddings;
pub(crate) mod logprobs;
pub(crate) mod oracle;
pub(crate) mod rerank;
pub(crate) mod responses;
pub(crate) mod tokenize;
