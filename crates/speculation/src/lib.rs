//! Everything that an anchor or a peer decides, with no I/O and no clock.
//!
//! The [`Engine`] is an anchor's mind: events go in, and plans and jobs come out. [`Drafting`] is a
//! peer's. Both take the time as an argument, so the same code runs in a server, in a unit test and
//! in a simulated evening.

mod drafting;
mod drafts;
mod engine;
mod pace;
mod passes;
mod peers;
mod policy;
mod stream;
mod tree;

pub use drafting::{Drafting, Work};
pub use drafts::Fate;
pub use engine::{Engine, Progress};
pub use passes::{Plan, SelfDrafter, Tally, Verdict};
pub use peers::{Census, PeerId, Scripts, Supply};
pub use policy::Policy;
pub use stream::{Assignment, Verified};
