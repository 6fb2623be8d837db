//! The addresses that peers are given. [`PeerBalancer`] says which anchors need peers; among those, a
//! peer that has the choice picks a near one.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ledger::Member;
use protocol::{Address, AnchorId};
use speculation::{AnchorSupply, PeerBalancer};

/// An anchor with no quorum for this long may be the only one that is cut off.
const STRANDED_AFTER: Duration = Duration::from_secs(5);

pub(super) struct Redirects {
    pub(super) anchor: AnchorId,
    pub(super) balancer: PeerBalancer,
    /// Of the anchors that are at work.
    addresses: BTreeMap<AnchorId, Address>,
    /// What a peer is told as it joins.
    welcome: Vec<Address>,
    /// Newcomers are sent on to the anchors in their welcome.
    crowded: bool,
    useful: Instant,
}

impl Redirects {
    pub(super) fn new(anchor: AnchorId, now: Instant) -> Self {
        let (balancer, addresses, welcome, crowded) = Default::default();
        Self { anchor, balancer, addresses, welcome, crowded, useful: now }
    }

    /// Takes in the latest members. Says whether this anchor should let all its peers go.
    pub(super) fn review(
        &mut self,
        members: Vec<Member>,
        own: AnchorSupply,
        serving: bool,
        now: Instant,
    ) -> bool {
        let draining = members.iter().any(|member| member.id == self.anchor && member.draining);
        let at_work = members.iter().filter(|member| member.is_available());
        self.addresses = at_work.clone().map(|it| (it.id, it.peer_address.clone())).collect();
        let others: Vec<_> = at_work.filter(|it| it.id != self.anchor).map(supply).collect();
        let has_others = !others.is_empty();
        self.balancer.review(own, others);
        let emptier = self.balancer.emptier();
        self.crowded = !emptier.is_empty() || (draining && has_others);
        self.welcome = match emptier.is_empty() {
            true => self.addresses.values().cloned().collect(),
            false => emptier.into_iter().filter_map(|anchor| self.address(anchor)).collect(),
        };
        let stranded = now - self.useful > STRANDED_AFTER;
        if serving || stranded || (draining && own.streams > 0) {
            self.useful = now;
        }
        has_others && (stranded || (draining && own.streams == 0))
    }

    pub(super) fn address(&self, anchor: AnchorId) -> Option<Address> {
        self.addresses.get(&anchor).cloned()
    }

    pub(super) fn welcome(&self) -> Vec<Address> {
        self.welcome.clone()
    }

    pub(super) fn is_crowded(&self) -> bool {
        self.crowded
    }
}

fn supply(member: &Member) -> AnchorSupply {
    let Member { id: anchor, streams, peers, drafting_power, .. } = *member;
    AnchorSupply { anchor, streams, peers, drafting_power }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn members(peers: &[u32]) -> Vec<Member> {
        let member = |(id, &peers): (u32, &u32)| Member {
            id: AnchorId(id),
            peer_address: id.to_string(),
            alive: true,
            peers,
            ..Member::default()
        };
        (0..).zip(peers).map(member).collect()
    }

    fn reviewed(members: Vec<Member>) -> (Redirects, bool) {
        let (now, own) = (Instant::now(), supply(&members[0]));
        let mut redirects = Redirects::new(AnchorId(0), now);
        let lets_go = redirects.review(members, own, true, now);
        (redirects, lets_go)
    }

    #[test]
    fn a_crowded_anchor_sends_newcomers_to_emptier_ones_and_any_other_names_all_that_work() {
        let (crowded, _) = reviewed(members(&[900, 100, 800, 200]));
        assert!(crowded.is_crowded());
        assert_eq!(crowded.welcome(), ["1", "3"]);
        let mut even = members(&[500, 480, 520, 0]);
        even[3].alive = false;
        let (ordinary, lets_go) = reviewed(even);
        assert!(!ordinary.is_crowded() && !lets_go);
        assert_eq!(ordinary.welcome(), ["0", "1", "2"]);
    }

    #[test]
    fn an_anchor_lets_its_peers_go_when_drained_or_long_without_a_quorum() {
        let mut drained = members(&[100, 100]);
        drained[0].draining = true;
        let (redirects, lets_go) = reviewed(drained);
        assert!(redirects.is_crowded() && lets_go);

        let (mut redirects, _) = reviewed(members(&[100, 100]));
        let (own, cut_off) = (supply(&members(&[100])[0]), redirects.useful);
        let mut lets_go =
            |after| redirects.review(members(&[100, 100]), own, false, cut_off + after);
        assert!(!lets_go(STRANDED_AFTER / 2));
        assert!(lets_go(STRANDED_AFTER * 2));
    }
}
