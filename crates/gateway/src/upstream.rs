//! The gateway's side of its links to the anchors of one cluster, or to the nodes of a directory: opening
//! streams, and following them through failovers. Nothing here knows of HTTP.

mod answers;
mod attempts;
mod backup;
mod cancellations;
mod checked_parser;
mod cluster;
mod connection;
mod contacts;
mod dialling;
mod discovery;
mod echo;
#[cfg(test)]
pub(crate) mod fixtures;
mod follows;
mod key_lists;
mod known_histories;
mod live_chats;
mod opening;
mod page;
mod prefill;
mod reply;
mod reports;
mod retry;
mod router;
mod shared;
mod strays;
mod terminals;
mod timeouts;
mod transcript;
mod unread;

pub(crate) use answers::Expected;
pub(crate) use attempts::MAX_UNANSWERED;
pub(crate) use cluster::Upstream;
pub(crate) use contacts::Contacts;
pub use dialling::REDIAL_AFTER;
pub(crate) use live_chats::{LiveChats, LiveTurn};
pub(crate) use opening::{Reading, committed};
pub(crate) use page::KnownPage;
pub(crate) use prefill::PrefillReader;
pub(crate) use reply::{Finished, MAX_STEPS, Progress, Reply, Step, finish_reason};
pub(crate) use retry::BRIEF_TIMEOUT;
pub use shared::Histories;
pub(crate) use shared::Shared;
pub(crate) use strays::Strays;
pub(crate) use terminals::Unread;
pub(crate) use timeouts::QUORUM_TIMEOUT;
pub(crate) use transcript::{PackedPiece, StreamError};
