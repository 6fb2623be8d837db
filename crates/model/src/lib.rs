//! The model interface, the seeded sampler and cost profiles.
//!
//! Nothing here does I/O or reads a clock.

mod chat;
mod cost;
mod draft;
mod invariance;
mod limits;
pub mod noise;
mod oracle;
mod pass;
mod reply;
mod sampler;
mod timing;
mod tokenizer;

pub use chat::{Chat, Finish, Message, Request, Role, Unservable};
pub use cost::{Cost, TransferCost};
pub use draft::{DraftModel, DraftToken};
pub use invariance::{INVARIANCE_TEST_TOKENS, Variance, test_invariance};
pub use limits::Limits;
pub use oracle::{Reply, fingerprint, generate};
pub use pass::{BlockId, DraftNode, Logits, Model, NotABlock, Segment, block_table};
pub use reply::{Ending, ReplyText};
pub use sampler::{Sampling, best_first, keep_best};
pub use timing::time_passes;
pub use tokenizer::{Fingerprint, Token, Tokenizer};

/// What clients call the model in this file, or the stand-in.
pub fn name(file: Option<&std::path::Path>) -> String {
    file.and_then(|file| file.file_stem())
        .map_or("stand-in".into(), |stem| stem.to_string_lossy().into())
}
