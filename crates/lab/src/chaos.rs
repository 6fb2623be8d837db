//! Real clients under load and faults, and a judge of what they saw.
//!
//! Three parts meet only in the [`history`]: a [`crowd`] of clients records what it sent and got,
//! [`faults`] records what was done to the cluster, and [`check`] judges the record. The rules
//! come from `docs/promises.md`, and know nothing of how the cluster works.

pub mod check;
pub mod crowd;
mod disks;
pub mod faults;
pub mod history;
mod patron;
mod relay;
mod run;
mod scan;
mod wire;

pub use run::{Settings, judge_files, run};
