//! What the cluster remembers of anchors that have been invited or removed.

use std::collections::BTreeMap;

use protocol::maintenance::Survivors;
use protocol::{Address, AnchorId};
use serde::{Deserialize, Serialize};

/// The anchors that have been invited or removed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    /// No anchor has been invited or removed under this number, or any above it.
    pub next_id: AnchorId,
    /// The number that was given to each server that has been invited, until it is removed.
    pub invited: BTreeMap<Address, AnchorId>,
    /// How many orders to remove an anchor have been applied.
    pub removals: u64,
    /// See [`Survivors`].
    pub survivors: Option<BTreeMap<AnchorId, Address>>,
}

impl Roster {
    pub(crate) fn survivors(&self) -> Option<Survivors> {
        self.survivors.clone().map(|anchors| Survivors { anchors, revision: self.removals })
    }

    /// The number for a new anchor at `address`. It is above all of `taken`, and no other server has
    /// had it. A server that is invited twice before it joins gets the same number both times.
    pub(in crate::state) fn invite(&mut self, address: Address, taken: &[AnchorId]) -> AnchorId {
        if let Some(&id) = self.invited.get(&address).filter(|id| !taken.contains(id)) {
            return id;
        }
        let id = taken.iter().copied().map(after).fold(self.next_id, Ord::max);
        self.next_id = after(id);
        self.invited.insert(address, id);
        id
    }

    /// Notes an order to remove `anchor` from a cluster that has `listed`.
    pub(in crate::state) fn note_removal(
        &mut self,
        anchor: AnchorId,
        listed: BTreeMap<AnchorId, Address>,
    ) {
        self.invited.retain(|_, id| *id != anchor);
        if listed.contains_key(&anchor) {
            self.next_id = self.next_id.max(after(anchor));
            self.removals += 1;
            self.survivors.get_or_insert(listed).remove(&anchor);
        }
    }

    /// Does nothing if a removal has been ordered since `seen` was read, since the revocation may
    /// have given that anchor a new certificate.
    pub(in crate::state) fn forget_survivors(&mut self, seen: &Survivors) {
        self.survivors.take_if(|_| seen.revision == self.removals);
    }
}

fn after(id: AnchorId) -> AnchorId {
    AnchorId(id.0.saturating_add(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn listing(ids: &[u32]) -> BTreeMap<AnchorId, Address> {
        ids.iter().map(|&id| (AnchorId(id), format!("mesh{id}"))).collect()
    }

    #[test]
    fn no_number_is_given_to_two_servers_or_to_one_that_was_removed_under_it() {
        let (mut roster, present) = (Roster::default(), [AnchorId(0), AnchorId(1)]);
        roster.note_removal(AnchorId(2), listing(&[0, 1, 2]));
        let ids = ["mesh2", "mesh4", "mesh2"].map(|name| roster.invite(name.into(), &present).0);
        assert_eq!(ids, [3, 4, 3]);
        roster.note_removal(AnchorId(3), listing(&[0, 1, 3]));
        assert_eq!(roster.invite("mesh2".into(), &present), AnchorId(5));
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
