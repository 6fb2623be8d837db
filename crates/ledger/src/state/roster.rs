//! What the cluster remembers of anchors that have been invited or removed.

use std::collections::BTreeMap;

use protocol::maintenance::Survivors;
use protocol::{Address, AnchorId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Roster {
    /// How many orders to remove an anchor have been applied.
    removals: u64,
    /// See [`Survivors`].
    survivors: Option<BTreeMap<AnchorId, Address>>,
}

impl Roster {
    pub(crate) fn survivors(&self) -> Option<Survivors> {
        self.survivors.clone().map(|anchors| Survivors { anchors, revision: self.removals })
    }

    /// Notes an order to remove `anchor` from a cluster that has `listed`.
    pub(super) fn note_removal(&mut self, anchor: AnchorId, listed: BTreeMap<AnchorId, Address>) {
        if listed.contains_key(&anchor) {
            self.removals += 1;
            self.survivors.get_or_insert(listed).remove(&anchor);
        }
    }

    /// Does nothing if a removal has been ordered since `seen` was read, since the revocation may
    /// have given that anchor a new certificate.
    pub(super) fn forget_survivors(&mut self, seen: &Survivors) {
        self.survivors.take_if(|_| seen.revision == self.removals);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn listing(ids: &[u32]) -> BTreeMap<AnchorId, Address> {
        ids.iter().map(|&id| (AnchorId(id), format!("mesh{id}"))).collect()
    }

    #[test]
    fn a_second_removal_makes_no_survivor_of_an_anchor_that_joined_after_the_first() {
        let mut roster = Roster::default();
        roster.note_removal(AnchorId(3), listing(&[0, 1, 2, 3]));
        roster.note_removal(AnchorId(2), listing(&[0, 1, 2, 3, 4]));
        assert_eq!(roster.survivors().unwrap().anchors, listing(&[0, 1]));
    }

    #[test]
    fn a_revocation_clears_only_the_removals_that_came_before_it() {
        let mut roster = Roster::default();
        roster.note_removal(AnchorId(2), listing(&[0, 1, 2]));
        let seen = roster.survivors().unwrap();
        roster.note_removal(AnchorId(3), listing(&[0, 1, 3]));
        roster.forget_survivors(&seen);
        let seen = roster.survivors().expect("it forgot a later removal");
        roster.forget_survivors(&seen);
        assert_eq!(roster.survivors(), None);
    }
}
