//! The model interface, the seeded sampler, the stand-ins and their costs.
//!
//! Nothing here does I/O or reads a clock.

mod chat;
mod drafter;
mod pass;
mod sampler;
mod tokenizer;

pub use chat::{Chat, Finish, Message, Request, Role};
pub use drafter::{Drafter, Guess};
pub use pass::{Branch, Logits, Model, Segment, Slot};
pub use sampler::Sampling;
pub use tokenizer::{Fingerprint, Token, Tokenizer};
