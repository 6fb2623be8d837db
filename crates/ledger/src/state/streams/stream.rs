//! The states that a stream goes through, and what a reader may learn of it in each.

use model::{Fingerprint, SpeltTokens, Token};
use protocol::serving::{End, Opened, Refusal, SealKey, Summary};
use protocol::{AccountId, Position, StreamId};

use super::ended::{Ended, without_secrets};
use super::running::Running;
use super::sealed::PART_TOKENS;
use crate::request::BodyDigest;
use crate::text::Excerpt;

/// What the ledger has under a stream's id. No state depends on who reads the stream.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Stream<'a> {
    /// Its request awaits the leader's decision.
    Pending,
    /// The leader has just turned its request away. A repeat is considered afresh.
    Refused(&'a Refusal),
    /// It runs until it finishes, is cancelled or erased, or has had no token for a whole retention.
    Running(&'a Running),
    /// It is kept until it is erased or expires. This account is charged for it.
    Ended(StreamId, AccountId, &'a Ended),
    /// Only its tombstone is left, so that no repeat starts it again.
    Erased,
}

impl<'a> Stream<'a> {
    /// How many tokens are committed, and the end if there is one. `None` unless it has a reply.
    pub(crate) fn progress(self) -> Option<(Position, Option<End>)> {
        match self {
            Self::Running(running) => Some((Position::after(&running.reply), None)),
            Self::Ended(.., ended) => Some((ended.committed(), Some(ended.end()))),
            Self::Pending | Self::Refused(_) | Self::Erased => None,
        }
    }

    /// What was recorded of it as it finished.
    pub(crate) fn summary(self) -> Option<Summary> {
        let Self::Ended(.., ended) = self else { return None };
        *ended.summary.verified()
    }

    /// The control tokens that have text in its reply.
    pub(crate) fn spelt_tokens(self) -> SpeltTokens {
        match self {
            Self::Running(running) => running.spelt_tokens(),
            Self::Ended(.., ended) => ended.spelt_tokens.verified().clone(),
            Self::Pending | Self::Refused(_) | Self::Erased => SpeltTokens::default(),
        }
    }

    /// Its tokens, unless they have been sealed. They are not checked, so they are not for a client.
    pub(crate) fn reply(self) -> Option<&'a [Token]> {
        match self {
            Self::Running(running) => Some(&running.reply),
            Self::Ended(.., ended) => ended.reply(),
            Self::Pending | Self::Refused(_) | Self::Erased => None,
        }
    }

    /// The account that is charged for its reply, and the vocabulary that the reply is written in.
    pub(crate) fn account_and_vocabulary(self) -> Option<(AccountId, Fingerprint)> {
        match self {
            Self::Running(running) => Some((running.request.account, running.vocabulary)),
            Self::Ended(_, account, ended) => Some((account, ended.vocabulary())),
            Self::Pending | Self::Refused(_) | Self::Erased => None,
        }
    }

    /// Whether it is sealed, or will be, with a key other than `key`.
    pub(crate) fn is_closed_to(self, key: Option<SealKey>) -> bool {
        match self {
            // The request can be large, so it is verified only before a reader is turned away.
            Self::Running(Running { request, .. }) => {
                request.seal.is_some() && request.seal != key && request.verified().seal != key
            }
            Self::Ended(id, _, ended) => ended.is_closed_to(id, key),
            Self::Pending | Self::Refused(_) | Self::Erased => false,
        }
    }

    /// The digest of its request, and its description. If it is closed to `key`, there is no digest and
    /// the description has no secrets. Fails if it has no reply or no level yet, or has gone bad in this replica.
    pub(super) fn describe(
        self,
        key: Option<SealKey>,
    ) -> Result<(Option<BodyDigest>, Opened), Refusal> {
        let ((body, admitted), level) = match self {
            Self::Running(running) => match running.opened() {
                opened if !running.checksums.describes(running.request.body, &opened) => {
                    return Err(Refusal::Unavailable);
                }
                opened if self.is_closed_to(key) => {
                    ((None, without_secrets(opened)), *running.level)
                }
                opened => ((Some(running.request.body), opened), *running.level),
            },
            Self::Ended(id, _, ended) => (ended.describe(id, key)?, *ended.level.verified()),
            Self::Pending | Self::Refused(_) | Self::Erased => return Err(Refusal::Erased),
        };
        Ok((body, level.describe(admitted)?))
    }

    /// Reads tokens until their [weight](Excerpt::weight_of) fills `room`. Returns `None` if they have
    /// gone bad in this replica's memory, or if the stream is closed to `key`.
    pub(crate) fn read(self, key: Option<SealKey>, from: Position, room: usize) -> Option<Excerpt> {
        let length = self.progress().filter(|_| !self.is_closed_to(key))?.0.index();
        let (mut all, mut start, mut weight) = (Excerpt::default(), from.index().min(length), 0);
        loop {
            let next_part = (start + 1).next_multiple_of(PART_TOKENS);
            let positions = start..next_part.min(length).min(start.saturating_add(room - weight));
            let part = match self {
                Self::Running(running) => running.checksums.excerpt(running.text(), positions),
                Self::Ended(id, _, ended) => ended.excerpt(id, key, positions),
                Self::Pending | Self::Refused(_) | Self::Erased => None,
            }?;
            let mut taken = 0;
            while taken < part.tokens.len() && weight < room {
                weight += part.weight_of(taken);
                taken += 1;
            }
            all.extend(part, 0..taken);
            start += taken;
            if start == length || weight >= room {
                return Some(all);
            }
        }
    }
}
