//! Simulated peers, honest and hostile, by the thousand.
//!
//! A [`Fleet`] file lists classes of peers. A [`SimulatedPeer`] is one of them as a state machine
//! with no I/O, which pays for its work and its distance as the benchmark says. [`run`] gives each
//! its own socket.

mod cohort;
mod file;
mod hostile;
mod lateness;
mod output;
mod recorded;
mod simulated;
mod sockets;
mod wire;

pub use self::lateness::TOO_LATE;
pub use self::output::Output;
pub use self::recorded::RecordedDrafter;
pub use self::simulated::SimulatedPeer;
pub use cohort::Cohort;
pub use file::{Behaviour, Class, Cover, Drafter, Fleet};
pub use sockets::{Settings, Shard, run};
