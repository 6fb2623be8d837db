//! Load, simulated fleets, faults, history checking and reports.
//!
//! These are the tools. `commands` is their command line.
//!
//! | module | what it does |
//! |---|---|
//! | `bench` | measures real processes, with drafts and without |
//! | `rehearsal`, `prediction` | estimate the same in virtual time, with no sockets |
//! | `chaos` | inflicts faults on real processes under load |
//! | `simulation` | does the same on one thread, from a seed. Tests and the example `simulate` run it |
//! | `demo` | the page that `up` serves |
//!
//! They are built from these parts:
//!
//! | module | what it does |
//! |---|---|
//! | `cluster`, `scrape` | start nodes on this machine, and read their metrics |
//! | `fleet` | simulated peers, honest and hostile |
//! | `client`, `http` | send one request, and record all that comes back |
//! | `workload`, `questions`, `load` | what a benchmark's clients ask, and when |
//! | `users`, `faults` | what a fault test's clients do, and what is done to the cluster |
//! | `key_changes` | adds, uses and revokes API keys during a fault test, and checks the answers |
//! | `history`, `check`, `oracle` | the record of a fault test, the check of it, and the right replies |

pub mod bench;
pub mod chaos;
pub mod check;
pub mod client;
pub mod cluster;
mod commands;
mod demo;
pub mod faults;
pub mod fleet;
pub mod history;
mod http;
pub mod key_changes;
pub mod load;
pub mod oracle;
mod prediction;
mod questions;
pub mod rehearsal;
pub mod scrape;
#[cfg(feature = "simulation")]
pub mod simulation;
pub mod users;
pub mod workload;

pub use cluster::Cluster;
pub use commands::main;
