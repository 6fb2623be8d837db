//! Small deterministic models for tests and benchmarks. Their drafts are right about as often as
//! real models' are.
//!
//! [`Weights`] are learnt from a corpus at start-up. [`Target`] runs them for an anchor, and
//! [`StandInDraft`] runs a blurred copy of them for a peer. [`StandInBatchDraft`] makes an anchor's
//! own drafts. All run as fast as they can. The `cost` crate makes a model take as long as a large
//! one.

mod batch_draft;
mod blocks;
mod calibration;
mod draft;
mod merges;
mod ngrams;
mod recording;
mod skills;
mod subwords;
mod target;
mod weights;

pub use batch_draft::StandInBatchDraft;
pub use draft::{StandInDraft, WINDOWS};
pub use recording::{RecordedStep, Recording, Track};
pub use target::Target;
pub use weights::{UnusableCorpus, Weights};
