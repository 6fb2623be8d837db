//! Who the peers are, how far each is trusted, and which stream each drafts for.

mod appraisal;
mod assignment;
mod balance;
mod crew;
mod id;
mod job;
mod pool;
mod probe;
mod reputation;
mod speed;

pub(crate) use assignment::Matching;
pub use balance::Supply;
pub(crate) use crew::{SMALLEST_CREW, steer};
pub use id::PeerId;
pub(crate) use job::{DraftJob, Task};
pub use pool::PeerCounts;
pub(crate) use pool::{Pool, Post};
pub use probe::ProbeTexts;
pub(crate) use reputation::{Claim, Reputation};
