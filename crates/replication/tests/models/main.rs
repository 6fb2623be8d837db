//! Models of our additions to Raft, checked in every order of events.

mod locked_voters;
mod membership;
mod rejoining;
mod search;
mod snapshots;
