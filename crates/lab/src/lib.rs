//! Load, simulated fleets, faults, history checking and reports.

pub mod bench;
pub mod chaos;
pub mod client;
pub mod cluster;
mod commands;
pub mod fleet;
mod http;
pub mod load;
pub mod oracle;
pub mod rehearsal;
pub mod scrape;
#[cfg(feature = "simulation")]
pub mod simulation;
pub mod workload;

pub use cluster::Cluster;
pub use commands::main;
