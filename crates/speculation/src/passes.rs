//! What goes into a pass, and what comes out.

mod cache;
mod cost;
mod cover;
mod even;
mod layout;
mod plan;
mod planner;
mod prompts;
mod self_draft;
mod shapes;
mod spending;
mod trees;
mod waste;

pub(crate) use cache::Cache;
pub(crate) use plan::Part;
pub use plan::{Plan, Tally, Verdict};
pub(crate) use planner::Planner;
pub use self_draft::SelfDrafter;
pub(crate) use spending::spending;
