//! Which anchors this one's peers should be at. The anchors say who needs peers; among those, a
//! peer that has the choice picks a near one.

use std::time::{Duration, Instant};

use ledger::Member;
use protocol::{Address, AnchorId};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use speculation::Supply;

/// An anchor with no quorum for this long may be the only one that is cut off.
const STRANDED_AFTER: Duration = Duration::from_secs(5);
/// Too few to be worth moving for the work that they make.
const FEW_PEERS: usize = 100;

pub(super) struct PeerBalancer {
    id: AnchorId,
    /// The other anchors that are at work.
    others: Vec<Member>,
    /// What a peer is told as it joins.
    welcome: Vec<Address>,
    /// Newcomers are sent on to the anchors in their welcome.
    crowded: bool,
    useful: Instant,
    random: SmallRng,
}

impl PeerBalancer {
    pub(super) fn new(id: AnchorId, now: Instant) -> Self {
        let (others, welcome, crowded) = Default::default();
        Self {
            id,
            others,
            welcome,
            crowded,
            useful: now,
            random: SmallRng::seed_from_u64(id.0.into()),
        }
    }

    /// Takes in the latest roster. Says whether this anchor should let all its peers go.
    pub(super) fn review(
        &mut self,
        roster: Vec<Member>,
        own: Supply,
        serving: bool,
        now: Instant,
    ) -> bool {
        let draining = roster.iter().any(|member| member.id == self.id && member.draining);
        let available = roster.iter().filter(|member| member.is_available());
        self.others = available.clone().filter(|member| member.id != self.id).cloned().collect();
        let supplies: Vec<Supply> = self.others.iter().map(supply).collect();
        let needy = own.far_poorer(&supplies);
        self.crowded = !needy.is_empty() || (draining && !self.others.is_empty());
        self.welcome = match needy.is_empty() {
            true => available.map(|member| member.peer_address.clone()).collect(),
            false => needy.iter().map(|&at| self.others[at].peer_address.clone()).collect(),
        };
        let stranded = now - self.useful > STRANDED_AFTER;
        if serving || stranded || (draining && own.streams > 0) {
            self.useful = now;
        }
        !self.others.is_empty() && (stranded || (draining && own.streams == 0))
    }

    pub(super) fn welcome(&self) -> Vec<Address> {
        self.welcome.clone()
    }

    pub(super) fn is_crowded(&self) -> bool {
        self.crowded
    }

    /// Two anchors to compare this one with. If every anchor gave to the poorest of all, that one
    /// would be swamped before the others heard of it; this way it gains peers at the same rate
    /// in a cluster of any size.
    pub(super) fn draw_takers(&mut self) -> (Vec<Address>, Vec<Supply>) {
        let drawn = self.others.sample(&mut self.random, 2);
        drawn.map(|member| (member.peer_address.clone(), supply(member))).unzip()
    }

    /// Some anchor with far fewer peers than `peers`. Useless peers are never asked for, so they
    /// would otherwise all pile up at the address that new peers are given.
    pub(super) fn draw_emptier(&mut self, peers: usize) -> Option<Address> {
        let total: usize = self.others.iter().map(|member| member.peers as usize).sum();
        let mean = total.checked_div(self.others.len())?;
        if peers <= mean + mean / 4 + FEW_PEERS {
            return None;
        }
        let emptier = self.others.iter().filter(|member| member.peers as usize <= mean);
        emptier.choose(&mut self.random).map(|member| member.peer_address.clone())
    }
}

fn supply(member: &Member) -> Supply {
    Supply { streams: member.streams, drafting_power: member.drafting_power }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn roster(powers: &[u32]) -> Vec<Member> {
        let member = |(id, &drafting_power): (u32, &u32)| Member {
            id: AnchorId(id),
            peer_address: id.to_string(),
            alive: true,
            drafting_power,
            ..Member::default()
        };
        (0..).zip(powers).map(member).collect()
    }

    fn reviewed(roster: Vec<Member>) -> (PeerBalancer, bool) {
        let (now, own) = (Instant::now(), supply(&roster[0]));
        let mut balancer = PeerBalancer::new(AnchorId(0), now);
        let lets_go = balancer.review(roster, own, true, now);
        (balancer, lets_go)
    }

    #[test]
    fn a_rich_anchor_sends_newcomers_to_the_needy_and_an_ordinary_one_names_all_that_work() {
        let (rich, _) = reviewed(roster(&[90_000, 10_000, 80_000, 20_000]));
        assert!(rich.is_crowded());
        assert_eq!(rich.welcome(), ["1", "3"]);
        let mut even = roster(&[50_000, 48_000, 52_000, 0]);
        even[3].alive = false;
        let (ordinary, lets_go) = reviewed(even);
        assert!(!ordinary.is_crowded() && !lets_go);
        assert_eq!(ordinary.welcome(), ["0", "1", "2"]);
    }

    #[test]
    fn useless_peers_are_passed_on_only_by_an_anchor_that_has_far_more_than_the_rest() {
        let mut members = roster(&[100; 3]);
        (members[1].peers, members[2].peers) = (900, 700);
        let (mut balancer, _) = reviewed(members);
        assert_eq!(balancer.draw_emptier(1_000), None);
        assert_eq!(balancer.draw_emptier(2_000).as_deref(), Some("2"));
    }

    #[test]
    fn an_anchor_lets_its_peers_go_when_drained_or_long_without_a_quorum() {
        let mut drained = roster(&[100, 100]);
        drained[0].draining = true;
        let (balancer, lets_go) = reviewed(drained);
        assert!(balancer.is_crowded() && lets_go);

        let (mut balancer, _) = reviewed(roster(&[100, 100]));
        let (own, cut_off) = (supply(&roster(&[100])[0]), balancer.useful);
        let mut lets_go = |after| balancer.review(roster(&[100, 100]), own, false, cut_off + after);
        assert!(!lets_go(STRANDED_AFTER / 2));
        assert!(lets_go(STRANDED_AFTER * 2));
    }
}
