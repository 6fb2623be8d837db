//! How gateways tell one another which histories have been open to peers.
//!
//! A request with a history runs as private unless its gateway knows that history. An anchor passes this news on
//! to all its gateways and keeps none of it, so any of it may be lost.

use serde::{Deserialize, Serialize};

use super::{FromGateway, OpenStream};
use crate::{Privacy, StreamId};

/// A digest of a chat's messages, keyed by its cache scope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HistoryDigest(pub u64);

/// What one gateway has done with a stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HistoryNews {
    /// It has served these histories, which peers were allowed to read.
    Served {
        /// The stream that they come from.
        stream: StreamId,
        /// The level of its chat.
        privacy: Privacy,
        /// One digest for each form in which a client may send the history back.
        digests: Vec<HistoryDigest>,
    },
    /// It has erased this stream's completion.
    Erased(StreamId),
}

impl HistoryNews {
    /// The first link version that has this news, and [`FromGateway::HistoryPrivacy`].
    pub const LINK_VERSION: u8 = 17;
}

impl OpenStream {
    /// Whether it must run as private only because its history is not known to be open.
    pub fn has_unknown_history(&self) -> bool {
        self.history_privacy == Privacy::Private && self.privacy < Privacy::Private
    }
}

impl FromGateway {
    /// The [`OpenStream::history_privacy`] of a request that opens a stream.
    pub fn history_privacy_mut(&mut self) -> Option<&mut Privacy> {
        match self {
            Self::Open { opening, .. } | Self::OpenKeyed { opening, .. } => {
                Some(&mut opening.history_privacy)
            }
            _ => None,
        }
    }
}
