//! Who the peers are, how far each is trusted, and which stream each drafts for.

mod appraisal;
mod assignment;
mod audition;
mod balance;
mod crew;
mod id;
mod pool;
mod record;
mod seat;
mod speed;

pub(crate) use assignment::Matching;
pub use audition::Scripts;
pub use balance::Supply;
pub(crate) use crew::{SMALLEST_CREW, steer};
pub use id::PeerId;
pub use pool::Census;
pub(crate) use pool::{Pool, Post};
pub(crate) use record::{Claim, Record};
pub(crate) use seat::{Seat, Task};
