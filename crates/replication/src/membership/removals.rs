//! Who may be removed, and the record that keeps a removed replica out. No I/O.
//!
//! A replica with an empty log may be new, may have been removed before it was sent any entry, or may have
//! been removed and then erased. Only the first may be added.
//!
//! - Before it asks to be added, a replica writes on its disk how far the log had come. A request that is
//!   older than the removal of its id is refused.
//! - An erased machine has only its settings, which would join it again at its next boot. So the id and the
//!   address under which it was listed are *barred*. A founder needs that too, since it may have been a pilot
//!   or have been invited again.

use std::collections::{BTreeMap, BTreeSet};

use protocol::{Address, AnchorId};

use crate::membership::policy::Member;
use crate::raft::Members;

/// The most removals that one member keeps a record of. The oldest are forgotten first.
const MAX_REMOVALS: usize = 512;
/// The number under which a member's extensions hold the bars that it keeps.
const BARS: u32 = 1;

/// Whether enough members would be left without `id`.
pub(crate) fn can_spare(members: &Members, id: AnchorId) -> bool {
    let Some(member) = members.get_node(&id).filter(|it| !it.leaving) else { return true };
    // Two must stay, since each anchor needs another as its standby. But a lone voter loses nothing
    // with a newcomer that never came to be one.
    let has_other_voters = members.voter_ids().count() > 1;
    let is_needed = member.ever_consulted || has_other_voters;
    // Nor can such a newcomer take the place of one that did. The voter's log would look as if it had
    // never grown, and so would give way to the older log of the replica that was removed.
    let stays = |it: &Member| !it.leaving && (it.ever_consulted || has_other_voters);
    // A witness cannot take the place of an anchor either.
    let counts = |it: &Member| stays(it) && (member.witness || !it.witness);
    !is_needed || members.nodes().filter(|(_, other)| counts(other)).count() > 2
}

/// An index after the last membership that listed `id`, if it has been removed.
pub(super) fn removed_at(members: &Members, id: AnchorId) -> Option<u64> {
    members.nodes().filter_map(|(_, member)| member.removals.get(&id).copied()).max()
}

/// Release 0.2 recorded a removal without its address, so such an id is barred at every address.
pub(super) fn is_barred(members: &Members, id: AnchorId, address: &Address) -> bool {
    let all = members.nodes().flat_map(|(_, member)| bars(member));
    let addresses = Vec::from_iter(all.filter(|bar| bar.0 == id).map(|(_, address)| address));
    addresses.contains(address) || (addresses.is_empty() && removed_at(members, id).is_some())
}

fn bars(keeper: &Member) -> BTreeSet<(AnchorId, Address)> {
    let decode = |bytes: &Vec<u8>| protocol::decode(bytes).expect("a leader has encoded them");
    keeper.extensions.0.get(&BARS).map(decode).unwrap_or_default()
}

/// Takes `id` off the list, and has `leader` keep the record of that, and all the records that `id`
/// kept.
pub(super) fn unlist(
    nodes: &mut BTreeMap<AnchorId, Member>,
    id: AnchorId,
    leader: AnchorId,
    index: u64,
) {
    let Some((removed, keeper)) = nodes.remove(&id).zip(nodes.get_mut(&leader)) else { return };
    let mut barred = &bars(keeper) | &bars(&removed);
    barred.insert((id, removed.address));
    let removals = &mut keeper.removals;
    for (id, index) in removed.removals.into_iter().chain([(id, index)]) {
        let latest = removals.entry(id).or_default();
        *latest = index.max(*latest);
    }
    while removals.len() > MAX_REMOVALS {
        let oldest = removals.values().min().copied();
        removals.retain(|_, index| Some(*index) != oldest);
    }
    barred.retain(|(id, _)| removals.contains_key(id));
    keeper.extensions.0.insert(BARS, protocol::encode(&barred));
}

#[cfg(test)]
mod tests {
    use openraft::Membership;

    use super::*;

    #[test]
    fn an_id_that_the_previous_release_removed_is_barred_although_its_address_is_unknown() {
        let [leader, earlier, later, new] = [0, 1, 2, 3].map(AnchorId);
        let keeper = Member { removals: [(earlier, 5)].into(), ..Member::default() };
        let leaver = Member { address: "here".into(), ..Member::default() };
        let mut nodes = BTreeMap::from([(leader, keeper), (later, leaver)]);
        unlist(&mut nodes, later, leader, 9);
        let members = Members::new(None, Membership::new(vec![[leader].into()], nodes).unwrap());
        let barred = |id| ["here", "there"].map(|address| is_barred(&members, id, &address.into()));
        assert_eq!([earlier, later, new].map(barred), [[true; 2], [true, false], [false; 2]]);
    }
}
