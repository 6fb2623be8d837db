//! What makes an operator's change of the keys or the page safe to send more than once.

use serde::{Deserialize, Serialize};

use crate::CallerId;

/// Identifies one request of an operator's.
///
/// A gateway may send a change to several anchors, and a copy may reach the ledger long after the
/// first. The ledger applies the first copy, and gives every other the same answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeId {
    /// The operator key that the request showed.
    pub operator: CallerId,
    /// How many changes the ledger had answered before this one was first sent. From that, the
    /// ledger can tell whether it would still remember an earlier copy.
    pub after: ChangeCount,
    /// A number that no other request has.
    pub nonce: u128,
}

/// How many changes of the keys or the page a ledger has answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeCount(pub u64);
