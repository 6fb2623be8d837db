//! Who the peers are, what each is worth, and which stream each drafts for.

mod assignment;
mod balancing;
mod drafters;
mod id;
mod job;
mod newcomers;
mod pool;
mod prefixes;
mod probe;
mod referral;
mod reputation;
mod team;
mod yields;

pub(crate) use assignment::{Demand, assign};
pub use balancing::{AnchorSupply, PeerBalancer};
pub(crate) use drafters::Drafters;
pub use id::PeerId;
pub(crate) use pool::Pool;
pub use pool::{Credentials, PeerCounts};
pub(crate) use prefixes::Prefixes;
pub use probe::ProbeText;
pub(crate) use referral::Followers;
pub(crate) use reputation::{Claim, Reputation};
pub(crate) use yields::Conditions;
