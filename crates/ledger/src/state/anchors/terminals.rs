//! Enforces `--terminals`, the limit on how many peers may be joined with one join token in the
//! whole cluster. Each anchor claims places for its peers, and the ledger counts them.

use std::collections::BTreeMap;

use protocol::{AnchorId, JoinTokenId};
use serde::{Deserialize, Serialize};

use crate::command::{TerminalClaim, TerminalCounts};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TerminalTable(BTreeMap<AnchorId, TerminalCounts>);

impl TerminalTable {
    pub(crate) fn held_by(&self, anchor: AnchorId) -> TerminalCounts {
        self.0.get(&anchor).cloned().unwrap_or_default()
    }

    /// Every anchor's count for every token.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (JoinTokenId, u32)> {
        self.0.values().flatten().map(|(&token, &count)| (token, count))
    }

    pub(crate) fn total(&self, token: JoinTokenId) -> u32 {
        self.0.values().filter_map(|held| held.get(&token)).sum()
    }

    /// How many places `anchor` would be granted for each token: what it wants, or what the other
    /// anchors have left if that is less.
    pub(crate) fn available(&self, anchor: AnchorId, claims: &[TerminalClaim]) -> TerminalCounts {
        let granted = claims.iter().map(|claim| {
            let others = self.0.iter().filter(|&(&other, _)| other != anchor);
            let taken = others.filter_map(|(_, held)| held.get(&claim.token)).sum();
            (claim.token, claim.wanted.min(claim.limit.saturating_sub(taken)))
        });
        granted.filter(|&(_, places)| places > 0).collect()
    }

    pub(super) fn claim(&mut self, anchor: AnchorId, claims: &[TerminalClaim]) -> TerminalCounts {
        let granted = self.available(anchor, claims);
        self.0.insert(anchor, granted.clone());
        self.0.retain(|_, held| !held.is_empty());
        granted
    }
}
