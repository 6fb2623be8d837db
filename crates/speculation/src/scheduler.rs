//! What goes into a pass, and what comes out.

mod cost;
mod cover;
mod even;
mod layout;
mod planner;
mod prefill;
mod self_draft;
mod shapes;
pub(crate) mod slack;
mod spending;
mod trees;
mod waste;

use crate::verify::{Part, PassOutput, Plan, TokenCounts};
pub(crate) use planner::Scheduler;
pub use self_draft::SelfDrafter;
pub(crate) use spending::spending;
