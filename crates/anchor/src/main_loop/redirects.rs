//! Which anchors' addresses peers are given, and when this anchor sends its peers elsewhere.
//!
//! Every connection costs its anchor some work, even if the peer is useless. So an anchor that has
//! far more connections than the others sends new peers on to them, and each peer picks a near one.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ledger::Member;
use protocol::{Address, AnchorId, PeerShare};

/// An anchor that has had no quorum for this long lets its peers go, since the other anchors may be
/// serving without it.
const STRANDED_AFTER: Duration = Duration::from_secs(5);
/// An anchor is crowded if it has this many more peers than the others have on average.
const CROWDED_BY: f32 = 100.0;

pub(super) struct Redirects {
    pub(super) anchor: AnchorId,
    /// The peer addresses of the anchors that are available.
    addresses: BTreeMap<AnchorId, Address>,
    /// The latest review found one that the peers here may not know.
    pub(super) has_new_address: bool,
    /// The addresses that a newcomer is sent if it cannot stay.
    welcome: Vec<Address>,
    /// This anchor has too many peers, so new ones are sent on to the anchors in `welcome`.
    crowded: bool,
    useful: Instant,
    /// The mean number of peers on the other anchors, if there are any.
    pub(super) others_mean: Option<f32>,
    /// How many streams this anchor runs.
    pub(super) streams: u32,
    /// It has let its peers go for want of a quorum, and has not served since.
    pub(super) is_stranded: bool,
}

impl Redirects {
    pub(super) fn new(anchor: AnchorId, now: Instant) -> Self {
        let (addresses, welcome, crowded) = Default::default();
        Self {
            anchor,
            addresses,
            has_new_address: false,
            welcome,
            crowded,
            useful: now,
            others_mean: None,
            streams: 0,
            is_stranded: false,
        }
    }

    /// Takes in the latest members. Says whether this anchor should let all its peers go.
    pub(super) fn review(
        &mut self,
        members: &[Member],
        shares: &[PeerShare],
        serving: bool,
        now: Instant,
    ) -> bool {
        let own = members.iter().find(|member| member.id == self.anchor);
        let (draining, streams) = own.map_or((false, 0), |it| (it.draining, it.streams));
        let at_work = members.iter().filter(|member| member.is_available());
        let known = self.available();
        self.addresses = at_work.map(|it| (it.id, it.peer_address.clone())).collect();
        self.has_new_address = self.addresses.values().any(|address| !known.contains(address));
        let has_others = self.addresses.keys().any(|&id| id != self.anchor);
        let emptier = self.emptier(shares);
        self.crowded = !emptier.is_empty() || (draining && has_others);
        self.welcome = match emptier.is_empty() {
            true => self.available(),
            false => emptier.into_iter().filter_map(|anchor| self.address(anchor)).collect(),
        };
        let stranded = now - self.useful > STRANDED_AFTER;
        (self.streams, self.is_stranded) = (streams, !serving && (stranded || self.is_stranded));
        if serving || stranded || (draining && streams > 0) {
            self.useful = now;
        }
        has_others && (stranded || (draining && streams == 0))
    }

    /// If this anchor is crowded, those that a newcomer should join instead.
    fn emptier(&mut self, shares: &[PeerShare]) -> Vec<AnchorId> {
        let peers = |share: &PeerShare| share.supply.connected as f32;
        let own = shares.iter().find(|share| share.anchor == self.anchor).map_or(0.0, peers);
        let others = || shares.iter().filter(|share| share.anchor != self.anchor);
        let mean = others().map(peers).sum::<f32>() / others().count().max(1) as f32;
        self.others_mean = others().next().map(|_| mean);
        let is_crowded = own > mean + CROWDED_BY;
        others().filter(|it| is_crowded && peers(it) <= mean).map(|it| it.anchor).collect()
    }

    pub(super) fn address(&self, anchor: AnchorId) -> Option<Address> {
        self.addresses.get(&anchor).cloned()
    }

    pub(super) fn available(&self) -> Vec<Address> {
        self.addresses.values().cloned().collect()
    }

    pub(super) fn welcome(&self) -> Vec<Address> {
        self.welcome.clone()
    }

    pub(super) fn is_crowded(&self) -> bool {
        self.crowded
    }
}

#[cfg(test)]
mod tests {
    use protocol::PeerSupply;

    use super::*;

    fn members(count: u32) -> Vec<Member> {
        let member = |id: u32| Member {
            id: AnchorId(id),
            peer_address: id.to_string(),
            alive: true,
            ..Member::default()
        };
        (0..count).map(member).collect()
    }

    /// The redirects of anchor 0, when the available anchors have these numbers of `peers`.
    fn reviewed(members: &[Member], peers: &[u32]) -> (Redirects, bool) {
        let share = |(member, &connected): (&Member, &u32)| {
            let supply = PeerSupply { connected, ..PeerSupply::default() };
            PeerShare { anchor: member.id, supply, weight: 1.0 }
        };
        let available = members.iter().filter(|member| member.is_available());
        let shares: Vec<_> = available.zip(peers).map(share).collect();
        let now = Instant::now();
        let mut redirects = Redirects::new(AnchorId(0), now);
        let lets_go = redirects.review(members, &shares, true, now);
        (redirects, lets_go)
    }

    #[test]
    fn a_crowded_anchor_sends_newcomers_to_emptier_ones_and_any_other_names_all_that_work() {
        let (crowded, _) = reviewed(&members(4), &[900, 100, 800, 200]);
        assert!(crowded.is_crowded());
        assert_eq!(crowded.welcome(), ["1", "3"]);
        let mut even = members(4);
        even[3].alive = false;
        let (ordinary, lets_go) = reviewed(&even, &[500, 480, 520]);
        assert!(!ordinary.is_crowded() && !lets_go);
        assert_eq!(ordinary.welcome(), ["0", "1", "2"]);
    }

    #[test]
    fn an_anchor_lets_its_peers_go_when_drained_or_long_without_a_quorum() {
        let mut drained = members(2);
        drained[0].draining = true;
        let (redirects, lets_go) = reviewed(&drained, &[100]);
        assert!(redirects.is_crowded() && lets_go);

        let (mut redirects, _) = reviewed(&members(2), &[100, 100]);
        let cut_off = redirects.useful;
        let mut lets_go = |after| redirects.review(&members(2), &[], false, cut_off + after);
        assert!(!lets_go(STRANDED_AFTER / 2));
        assert!(lets_go(STRANDED_AFTER * 2));
    }
}
