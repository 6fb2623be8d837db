//! Load, simulated fleets, faults, history checking and reports.

pub mod fleet;
pub mod workload;
