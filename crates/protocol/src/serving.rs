//! What a gateway and an anchor say to each other.
//!
//! Every anchor holds a replica of the ledger, so a gateway may open or follow any stream through
//! any anchor. Each message can be repeated without harm.

mod cells;
mod chat_identity;
mod delivery;
mod documents;
mod from_gateway;
mod histories;
mod limit;
mod refusal;
mod stored_responses;
mod stream;
mod to_gateway;
mod tokenizing;
mod truncation;

pub use self::cells::{CellLoad, Traces};
pub use self::chat_identity::first_turn;
pub use self::delivery::{
    Delivery, DraftCounts, DraftSource, End, Origin, Piece, PieceLogprobs, Prefill, Summary,
};
pub use self::from_gateway::FromGateway;
pub use self::histories::{HistoryDigest, HistoryNews};
pub use self::limit::Limit;
pub use self::refusal::Refusal;
pub use self::stored_responses::is_stored_response;
pub use self::stream::{OpenStream, Opened, SealKey, StreamAction};
pub use self::to_gateway::{Status, ToGateway};
pub use self::tokenizing::{Tokenized, TokenizerTask};
pub use self::truncation::label_after_dropping;
