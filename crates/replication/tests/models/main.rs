//! Models of our additions to Raft, checked in every order of events.

mod membership;
mod rejoining;
mod search;
mod snapshots;
