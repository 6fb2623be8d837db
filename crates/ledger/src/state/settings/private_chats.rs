//! The strictest level that each private chat has had. A directory keeps millions of these records for a day.

use std::time::Duration;

use protocol::cells::enrolment::PrivateChat;
use protocol::integrity::{Checked, checksum};
use protocol::versioned::Since;
use protocol::{AccountId, ChatId, Privacy};
use serde::{Deserialize, Serialize};

use crate::decision::Expired;
use crate::state::charges::Charges;
use crate::state::checksums::{CheckedMap, Checksummed};
use crate::state::compact_map::CompactMap;
use crate::state::expiring::{ENTRY_BYTES, Entry, Expiring};

/// The first ledger version that has compact records.
const FIRST_COMPACT: u32 = 22;
/// What a compact record is charged. With its checksum and its place in the index it takes 56 bytes, and the
/// maps' own nodes add about 10.
const COMPACT_BYTES: u64 = 80;

/// A chat has a record in at most one of the two forms. One that an earlier version wrote stays as it is, until the
/// chat's next turn replaces it or it expires. So an upgrade has nothing to convert.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PrivateChats {
    /// Its charges cover both forms.
    earlier: Expiring<ChatId, Checked<Privacy>>,
    compact: Since<FIRST_COMPACT, CheckedMap<ChatId, Record>>,
    by_age: Since<FIRST_COMPACT, CompactMap<(u32, ChatId), ()>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Record {
    account: AccountId,
    /// In seconds by the expiry clock, rounded up.
    written: u32,
    privacy: Privacy,
}

impl Checksummed for Record {
    fn checksum(&self) -> u64 {
        checksum(self)
    }
}

impl PrivateChats {
    /// What a new record is charged under this ledger `version`.
    pub(crate) fn record_bytes(version: u32) -> u64 {
        if version < FIRST_COMPACT { ENTRY_BYTES } else { COMPACT_BYTES }
    }

    pub(crate) fn get(&self, chat: ChatId) -> Option<Privacy> {
        self.level_and_account(chat).map(|(privacy, _)| privacy)
    }

    fn level_and_account(&self, chat: ChatId) -> Option<(Privacy, AccountId)> {
        let earlier = || self.earlier.entry(chat).map(|it| (*it.value.verified(), it.account));
        self.compact.get(&chat).map(|it| (it.privacy, it.account)).or_else(earlier)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = PrivateChat> {
        let earlier =
            self.earlier.iter().map(|(chat, it)| (chat, *it.value.verified(), it.account));
        earlier.chain(self.compact.iter().map(|(chat, it)| (chat, it.privacy, it.account)))
    }

    /// When the oldest record was written, and what all of them are charged.
    pub(in crate::state) fn summary(&self) -> (Option<Duration>, &Charges) {
        let (earlier, charges) = self.earlier.summary();
        let compact = self.by_age.keys().next().map(|(written, _)| as_time(written));
        (earlier.into_iter().chain(compact).min(), charges)
    }

    /// Writes or prolongs a record, and never lowers its level. The record outlives the stream, so it does not name
    /// a patron's address. It stays with its first account, or a patron could move records away to make room for more.
    pub(in crate::state) fn remember(
        &mut self,
        (chat, privacy, account): PrivateChat,
        now: Duration,
        version: u32,
    ) {
        let (recorded, account) =
            self.level_and_account(chat).unwrap_or((privacy, account.blurred()));
        let privacy = privacy.max(recorded);
        self.remove(chat);
        if version < FIRST_COMPACT {
            return self.earlier.insert(chat, Entry::small(Checked::new(privacy), account, now));
        }
        let written = u32::try_from(now.as_nanos().div_ceil(1_000_000_000)).unwrap_or(u32::MAX);
        self.compact.insert(chat, Record { account, written, privacy });
        self.by_age.insert((written, chat), ());
        self.earlier.charges_mut().add(account, COMPACT_BYTES);
    }

    fn remove(&mut self, chat: ChatId) {
        self.earlier.remove(chat);
        if let Some(Record { account, written, .. }) = self.compact.remove(&chat) {
            self.by_age.remove((written, chat));
            self.earlier.charges_mut().subtract(account, COMPACT_BYTES);
        }
    }

    /// A compact record is dropped only for its age, and never to make room.
    pub(in crate::state) fn expire(&mut self, expired: Expired) {
        self.earlier.expire(expired);
        let Expired::WrittenBy(time) = expired else { return };
        let old = self.by_age.keys().take_while(|&(written, _)| as_time(written) <= time);
        for (written, chat) in Vec::from_iter(old) {
            // The index has no checksums, so each record must confirm its age.
            if self.compact.get(&chat).is_some_and(|it| it.written == written) {
                self.remove(chat);
            }
        }
    }

    /// Lets a test open a chat and not change its checksum, as faulty memory would.
    #[cfg(test)]
    pub(super) fn damage(&mut self, chat: ChatId) {
        self.compact.damage().get_mut(chat).expect("it is private").privacy = Privacy::Open;
    }
}

fn as_time(seconds: u32) -> Duration {
    Duration::from_secs(seconds.into())
}

#[cfg(test)]
mod tests {
    use protocol::versioned::encoded_as;
    use protocol::{decode, encode};

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn the_records_of_release_0_3_keep_their_levels_accounts_and_ages_beside_compact_ones() {
        let mut stored = Expiring::default();
        for (chat, privacy) in [(1, Privacy::Private), (2, Privacy::Trusted), (3, Privacy::Private)]
        {
            let (account, written) = (AccountId(7), HOUR * chat as u32);
            stored.insert(ChatId(chat), Entry::small(Checked::new(privacy), account, written));
        }
        let mut chats: PrivateChats = encoded_as(21, || decode(&encode(&stored))).unwrap();
        assert_eq!(encoded_as(21, || encode(&chats)), encode(&stored));

        chats.remember((ChatId(1), Privacy::Trusted, AccountId(9)), 4 * HOUR, 22);
        chats = decode(&encode(&chats)).unwrap();
        assert_eq!(chats.summary().1.of(AccountId(7)), 2 * ENTRY_BYTES + COMPACT_BYTES);
        for (hours, left) in [(1, &[2, 3, 1][..]), (2, &[3, 1]), (3, &[1])] {
            chats.expire(Expired::WrittenBy(hours * HOUR));
            assert_eq!(Vec::from_iter(chats.iter().map(|it| it.0.0)), left);
        }
        assert_eq!(chats.iter().next(), Some((ChatId(1), Privacy::Private, AccountId(7))));
        chats.expire(Expired::WrittenBy(4 * HOUR));
        assert_eq!(chats, PrivateChats::default());
    }

    #[test]
    fn rounding_never_lets_a_record_expire_early() {
        let (mut chats, written) = (PrivateChats::default(), HOUR + Duration::from_millis(1));
        chats.remember((ChatId(1), Privacy::Private, AccountId(7)), written, 22);
        chats.expire(Expired::WrittenBy(HOUR));
        assert_eq!(chats.get(ChatId(1)), Some(Privacy::Private));
    }
}
