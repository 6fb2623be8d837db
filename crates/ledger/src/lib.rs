//! The replicated record of streams.
//!
//! Every anchor holds a replica. The lower half of this crate is a deterministic machine with no
//! I/O and no clock: `state` applies each `command` to the `stream`s, the `seats` of the anchors
//! and the `room` that is left. The upper half is one anchor's view of that machine: a [`Ledger`]
//! to write through, [`Duties`] that say which streams to run, and a [`Follower`] for each gateway,
//! which is the only source of [`Committed`] tokens.

mod application;
mod command;
mod duties;
mod expiring;
mod follower;
mod handle;
mod heartbeat;
#[cfg(feature = "simulation")]
mod inspection;
mod local;
mod meters;
mod outbox;
mod room;
mod seats;
mod settings;
mod state;
mod stream;

pub use application::{Application, fallback_seed};
pub use command::Append;
pub use duties::{Duties, Duty};
pub use follower::{Committed, Follower, News};
pub use handle::Ledger;
#[cfg(feature = "simulation")]
pub use inspection::Inspection;
pub use seats::Member;
pub use settings::Settings;
