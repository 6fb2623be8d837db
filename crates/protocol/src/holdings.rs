//! What an operator's command reads from a ledger before it is given up, and repeats in the one that is kept.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::export::Export;
use crate::keys::Grants;
use crate::{AccountId, CallerId, ChatId, Privacy, StreamId};

/// The record of this chat stands for records of private chats that may have been lost. It is handed over,
/// imported and expired as they would have been.
pub const LOST_CHATS: ChatId = ChatId(u64::MAX);

/// The same for a cell that was forgotten unread. Even a first question may repeat one that was private there.
pub const LOST_CELL: ChatId = ChatId(u64::MAX - 1);

/// The level of each private chat, and the account that is charged for its record.
pub type PrivateChats = BTreeMap<ChatId, (Privacy, AccountId)>;

/// Only the record of [`LOST_CHATS`].
pub fn lost_chats() -> PrivateChats {
    [(LOST_CHATS, (Privacy::Private, AccountId::default()))].into()
}

/// What one anchor holds, counting every entry in its log. It needs no quorum to say so.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holdings {
    /// The keys and the page.
    pub export: Export,
    /// What has become of each [completion](StreamId::completion).
    pub replies: BTreeMap<StreamId, Fate>,
    /// If one message has no room for all the replies, the first that was left out.
    pub next: Option<StreamId>,
    /// These come with the first replies.
    pub private_chats: PrivateChats,
}

/// What has become of a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// It is running, or is kept.
    Kept,
    /// It was erased or has expired, and this account is charged for its tombstone.
    Erased(AccountId),
}

/// Revocations, erasures and private chats. Repeating those can only take something away. The last two fields
/// are the rest of the operator's decision, which is saved and committed with them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Withdrawals {
    /// The keys and join tokens that were revoked.
    pub revoked: Grants,
    /// The completions that were erased, each with the account that is charged for its tombstone.
    pub erased: BTreeMap<StreamId, AccountId>,
    /// The chats that were made private.
    pub private_chats: PrivateChats,
    /// The keys whose revocations the operator has chosen not to repeat.
    pub declined: BTreeSet<CallerId>,
    /// The keys and the page that this same ledger had confirmed before it was rolled back, as its anchors'
    /// secrets folders have them.
    pub confirmed: Export,
}
