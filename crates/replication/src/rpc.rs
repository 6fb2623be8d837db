//! Calls between replicas.
//!
//! A `channel` carries them, `connections` keeps two channels to each replica, and `client` puts
//! Raft's messages on those. `server` answers the calls of others. `dispatch` takes a request to
//! Raft, here or on the leader. `gate` refuses those whose `credentials` show that they could undo a commit.
//! `transfer` receives snapshots, and `pulls` fetches them for a replica that cannot be called.

pub(crate) mod callers;
pub(crate) mod channel;
mod client;
pub(crate) mod connections;
mod credentials;
pub(crate) mod dispatch;
pub(crate) mod gate;
pub(crate) mod messages;
pub(crate) mod pulls;
pub(crate) mod reads;
pub(crate) mod server;
pub(crate) mod transfer;
