//! Joins several cells into one service.
//!
//! The directory is a ledger whose nodes have no model. It holds the keys, the chat page's settings, the
//! private chats, the layout of the service, and a claim for each idempotency key. No token passes through
//! it. This crate is what its nodes do beside keeping that ledger, and what an anchor does for them.
//!
//! | module | what it does | where it runs |
//! |---|---|---|
//! | `routes` | answers gateways, in batches | every node |
//! | `spare_copies` | has a second cell keep each new claim and private chat | every node |
//! | `operators` | lists, adds, drains and removes cells | every node |
//! | `copies` | has every cell commit a change of the keys or the page before it is confirmed | every node |
//! | `hand_over` | gives other cells what is known of a cell, before that one is forgotten | every node |
//! | `model_names` | checks that each cell's model is the one that has its name | every node |
//! | `usage`, `terminals` | keep copies of every cell's daily totals and list of terminals | the leader |
//! | `upkeep` | enrols cells, and keeps their copies and the layout up to date | the leader |
//! | `rollback` | asks the cells whether the directory has lost commits | the leader, and every node as it starts |
//! | `missed_turns` | takes in the turns that cells have run without the directory | the leader |
//! | `sweep` | releases the claims whose cells have no record of their streams | the leader |
//! | `leases` | divides each key's and join token's limit among the cells | the leader, and [`Borrower`] on every anchor |
//! | `census` | tells every anchor how the service's peers are spread | the leader |
//! | `peer_access` | tells every cell what the others let peers have | the leader |
//! | `cell_links` | carries the requests of those to the cells | |
//! | [`cell`] | answers them | every anchor |

pub mod cell;
mod cell_links;
mod census;
mod copies;
mod hand_over;
mod leases;
mod metrics;
mod missed_turns;
mod model_names;
mod node;
mod operators;
mod peer_access;
mod rollback;
mod routes;
mod spare_copies;
mod sweep;
mod terminals;
mod upkeep;
mod usage;

pub use leases::Borrower;
pub use node::Directory;
pub use operators::operate;
