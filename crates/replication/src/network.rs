//! Calls between replicas. `channel` makes them, `peers` makes Raft's, and `answering` answers.

pub(crate) mod answering;
mod channel;
pub(crate) mod messages;
pub(crate) mod peers;
