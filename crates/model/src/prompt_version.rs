//! The versions of the rules by which a chat becomes a prompt.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The rules by which a chat becomes a prompt. A version never changes once it has been released, so
/// any correction that alters a prompt begins a new one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PromptVersion {
    /// The rules of release 0.2.0, for the fixed chats in a [`model_id`](crate::model_id). No caller's
    /// chat gets them.
    V0,
    /// The rules of release 0.3.0.
    V1,
    /// A template is given names and reasoning, a last turn of the assistant's can be continued, users'
    /// text cannot spell a marker, and the fallback format for tools says when to answer.
    /// Stop strings and biases also apply to control tokens, and to each end token.
    V2,
    /// Every message is in the prompt, or the chat is refused. Only a system message can spell a speaker's
    /// marker. Truncation, and whether a reply may think, go by the rendered prompt. A stop string neither
    /// shows a control token nor cuts JSON, and log probabilities are taken before end tokens are merged.
    /// A schema's patterns are read as JavaScript's, and a strict one's formats are enforced or refused.
    #[default]
    V3,
}

impl fmt::Display for PromptVersion {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        (*self as u8).fmt(out)
    }
}

impl FromStr for PromptVersion {
    type Err = String;

    fn from_str(number: &str) -> Result<Self, String> {
        let version =
            [Self::V1, Self::V2, Self::V3].into_iter().find(|it| it.to_string() == number);
        version.ok_or_else(|| format!("this release has the versions 1 to {}", Self::default()))
    }
}
