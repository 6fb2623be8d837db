//! What is counted, and for whom.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::{AccountId, JoinTokenId};

/// Whose use a line counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// All patrons together.
    Patrons,
    /// One API key.
    Key(AccountId),
    /// The terminals that have one join token.
    Branch(JoinTokenId),
    /// All those for whose own lines there was no room.
    Others,
}

impl From<AccountId> for Subject {
    fn from(account: AccountId) -> Self {
        if account.is_patrons() { Self::Patrons } else { Self::Key(account) }
    }
}

/// Some amount of use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Requests whose replies have ended. One with several choices counts once.
    pub chats: u64,
    /// Tokens in their prompts.
    pub prompt_tokens: u64,
    /// Tokens in their replies.
    pub reply_tokens: u64,
    /// Those of them that were committed after their reply's first.
    pub timed_tokens: u64,
    /// How long those took, in milliseconds.
    pub timed_ms: u64,
    /// Tokens in texts that were embedded.
    pub embedding_tokens: u64,
    /// Requests that were answered with 429.
    pub refusals: u64,
    /// Requests that were answered with a 5xx status.
    pub errors: u64,
    /// Times that a terminal was sent a chat.
    pub chats_read: u64,
    /// Terminals' draft tokens that were accepted.
    pub terminal_tokens: u64,
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        for (sum, more) in [
            (&mut self.chats, other.chats),
            (&mut self.prompt_tokens, other.prompt_tokens),
            (&mut self.reply_tokens, other.reply_tokens),
            (&mut self.timed_tokens, other.timed_tokens),
            (&mut self.timed_ms, other.timed_ms),
            (&mut self.embedding_tokens, other.embedding_tokens),
            (&mut self.refusals, other.refusals),
            (&mut self.errors, other.errors),
            (&mut self.chats_read, other.chats_read),
            (&mut self.terminal_tokens, other.terminal_tokens),
        ] {
            *sum = sum.saturating_add(more);
        }
    }
}

/// A tally for each model and subject. Use that belongs to no model is under the empty name.
///
/// Backups hold this type's encoding, so a release that changes it must still read the old one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lines(BTreeMap<String, BTreeMap<Subject, Tally>>);

impl Lines {
    /// Once there are this many lines, further keys and branches count as [`Subject::Others`].
    pub const MAX: usize = 1000;

    /// Adds to one line.
    pub fn add(&mut self, model: &str, subject: Subject, tally: Tally) {
        let has_room = self.0.values().map(BTreeMap::len).sum::<usize>() < Self::MAX;
        let lines = self.0.entry(model.into()).or_default();
        let has_line = has_room || subject == Subject::Patrons || lines.contains_key(&subject);
        *lines.entry(if has_line { subject } else { Subject::Others }).or_default() += tally;
    }

    /// Each line's model, subject and tally.
    pub fn iter(&self) -> impl Iterator<Item = (&str, Subject, Tally)> {
        self.0.iter().flat_map(|(model, lines)| {
            lines.iter().map(|(&subject, &tally)| (model.as_str(), subject, tally))
        })
    }

    /// Whether nothing has been added.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl<'a> Extend<(&'a str, Subject, Tally)> for Lines {
    fn extend<I: IntoIterator<Item = (&'a str, Subject, Tally)>>(&mut self, lines: I) {
        lines.into_iter().for_each(|(model, subject, tally)| self.add(model, subject, tally));
    }
}

impl<'a> FromIterator<(&'a str, Subject, Tally)> for Lines {
    fn from_iter<I: IntoIterator<Item = (&'a str, Subject, Tally)>>(lines: I) -> Self {
        let mut all = Self::default();
        all.extend(lines);
        all
    }
}
