//! What an operator's command reads from a ledger before it is given up, and repeats in the one that is kept.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::export::Export;
use crate::keys::Grants;
use crate::{AccountId, StreamId};

/// What one anchor holds, counting every entry in its log. It needs no quorum to say so.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holdings {
    /// The keys and the page.
    pub export: Export,
    /// What has become of each [completion](StreamId::completion).
    pub replies: BTreeMap<StreamId, Fate>,
    /// If one message has no room for all the replies, the first that was left out.
    pub next: Option<StreamId>,
}

/// What has become of a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// It is running, or is kept.
    Kept,
    /// It was erased or has expired, and this account is charged for its tombstone.
    Erased(AccountId),
}

/// Revocations and erasures. Repeating them can only take something away.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawals {
    /// The keys and join tokens that were revoked.
    pub revoked: Grants,
    /// The completions that were erased, each with the account that is charged for its tombstone.
    pub erased: BTreeMap<StreamId, AccountId>,
}
