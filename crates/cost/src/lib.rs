//! Makes a small model take as long as a large one, for benchmarks, simulations and demonstrations.
//!
//! A [`Cost`] says how long a pass should take. [`Charged`] wraps any [`Model`](model::Model) and
//! makes it take that long. Whoever runs the wrapped model sees only a slower model.

mod charged;
mod charged_draft;
mod curve;
mod profile;

pub use charged::{Charged, Pacing};
pub use charged_draft::ChargedDraft;
pub use curve::Curve;
pub use profile::{Cost, TransferCost};
