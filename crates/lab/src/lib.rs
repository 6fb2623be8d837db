//! Load, simulated fleets, faults, history checking and reports.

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
pub mod load;
pub mod oracle;
mod prediction;
pub mod rehearsal;
pub mod scrape;
#[cfg(feature = "simulation")]
pub mod simulation;
pub mod users;
pub mod workload;

pub use cluster::Cluster;
pub use commands::main;
