//! Calls to other replicas. A `channel` carries them, `others` keeps two channels to each replica,
//! and `client` puts Raft's messages on those.

mod channel;
mod client;
pub(crate) mod messages;
pub(crate) mod others;
