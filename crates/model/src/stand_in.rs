//! Small deterministic models that behave, where speculation can tell, as real ones do.
//!
//! [`Weights`] are learnt from a corpus at start-up. [`Target`] runs them for an anchor, and
//! [`Guesser`] runs a blurred copy of them for a peer. Neither charges for its time: see
//! [`Cost`](crate::Cost).

mod calibration;
mod guesser;
mod merges;
mod ngrams;
mod subwords;
mod target;
mod weights;

pub use guesser::Guesser;
pub use target::Target;
pub use weights::{UnusableCorpus, Weights};
