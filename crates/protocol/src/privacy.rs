//! Which peers may see a text, and what they may have of the target model.

mod revised;

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

pub use self::revised::{CellChoices, RevisedChoice};
use crate::ChatId;
use crate::cluster::LedgerId;
use crate::download::SharedWeights;

/// Which peers may see a text. A stricter level compares as greater, so `max` combines several
/// levels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Privacy {
    /// Any peer that has passed its probe.
    #[default]
    Open,
    /// Only peers that have passed their probe and whose join token the operator has marked as
    /// trusted.
    Trusted,
    /// No peer.
    Private,
}

/// The level at which a stream was admitted. The first three variants are encoded as those of [`Privacy`], which
/// is all that ledger version 20 has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreamPrivacy {
    /// Its chat is [`Privacy::Open`].
    #[default]
    Open,
    /// Its chat is [`Privacy::Trusted`].
    Trusted,
    /// Its chat is [`Privacy::Private`].
    Private,
    /// The anchors' settings were stricter than its chat.
    Raised {
        /// The chat's level.
        chat: Privacy,
        /// The anchors' level.
        service: Privacy,
    },
}

impl StreamPrivacy {
    /// For a stream of a `chat`, in a `service` that gives every stream at least that level.
    pub fn new(chat: Privacy, service: Privacy) -> Self {
        if service > chat { Self::Raised { chat, service } } else { chat.into() }
    }

    /// The strictest level of its request, its key and its chat's earlier turns. Later turns inherit this.
    pub fn of_chat(self) -> Privacy {
        match self {
            Self::Open => Privacy::Open,
            Self::Trusted => Privacy::Trusted,
            Self::Private => Privacy::Private,
            Self::Raised { chat, .. } => chat,
        }
    }

    /// The level at which it runs.
    pub fn applied(self) -> Privacy {
        if let Self::Raised { service, .. } = self { service } else { self.of_chat() }
    }
}

impl From<Privacy> for StreamPrivacy {
    fn from(chat: Privacy) -> Self {
        match chat {
            Privacy::Open => Self::Open,
            Privacy::Trusted => Self::Trusted,
            Privacy::Private => Self::Private,
        }
    }
}

/// What peers may have. Each anchor's settings give one, and the strictest binds the whole service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerAccess {
    /// The least privacy that any stream has.
    pub privacy: Privacy,
    /// What they may fetch of the target.
    pub weights: SharedWeights,
    /// The part of this that is no default. It outlives the anchor that has it.
    pub chosen: AccessChoice,
}

impl PeerAccess {
    /// Restricts nothing.
    pub const FULL: Self = Self {
        privacy: Privacy::Open,
        weights: SharedWeights::All,
        chosen: AccessChoice { privacy: None, weights: None },
    };

    /// Allows only what both allow.
    pub fn and(self, other: Self) -> Self {
        Self {
            privacy: self.privacy.max(other.privacy),
            weights: self.weights.max(other.weights),
            chosen: self.chosen.and(other.chosen),
        }
    }
}

impl From<AccessChoice> for PeerAccess {
    fn from(chosen: AccessChoice) -> Self {
        let weights = chosen.weights.unwrap_or(SharedWeights::All);
        Self { privacy: chosen.privacy.unwrap_or_default(), weights, chosen }
    }
}

/// The values that an operator has given to the settings `privacy` and `share-model`, if any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessChoice {
    /// As in [`PeerAccess`].
    pub privacy: Option<Privacy>,
    /// As in [`PeerAccess`].
    pub weights: Option<SharedWeights>,
}

impl AccessChoice {
    /// The stricter value of each setting.
    pub fn and(self, other: Self) -> Self {
        Self { privacy: self.privacy.max(other.privacy), weights: self.weights.max(other.weights) }
    }

    /// What is left of an inherited choice once an operator has changed an anchor's settings from `before`
    /// to `after`.
    pub fn after_edit(mut self, before: Self, after: Self) -> Self {
        if before.privacy != after.privacy {
            self.privacy = self.privacy.min(after.privacy);
        }
        if before.weights != after.weights {
            self.weights = self.weights.min(after.weights);
        }
        self
    }

    /// Whether this keeps from peers all that `other` does.
    pub fn covers(self, other: Self) -> bool {
        let [own, other] = [self, other].map(PeerAccess::from);
        own.privacy >= other.privacy && own.weights >= other.weights
    }
}

/// A secrets folder's copy of the choice that binds its service.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedAccess {
    /// The ledger that it was copied from, if any. Any other ledger takes the choice over.
    pub ledger: Option<LedgerId>,
    /// The choice.
    pub choice: AccessChoice,
}

/// What a ledger needs to keep one turn of a chat as private as the turns before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChatTurn {
    /// The chat. A later turn may change its instructions or leave them out, so they do not count.
    pub chat: ChatId,
    /// Another id under which the chat may be on record: the one that it had before its first question, or else the
    /// one that an earlier release gave it. Disk format 5 counted system messages, and 0.2 joined Anthropic's turns.
    pub former_chat: ChatId,
    /// The level that this turn asks for.
    pub privacy: Privacy,
}

impl Privacy {
    fn name(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Trusted => "trusted",
            Self::Private => "private",
        }
    }
}

impl FromStr for Privacy {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let mut levels = [Self::Open, Self::Trusted, Self::Private].into_iter();
        levels.find(|level| level.name() == name).ok_or("choose open, trusted or private")
    }
}

impl fmt::Display for Privacy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.name())
    }
}
