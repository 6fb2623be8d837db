//! The hard cap on the time that an anchor loses to drafts. It holds whatever peers do, and however wrong the
//! scheduler's estimates are.
//!
//! Peers' drafts and the anchor's own each have a credit, so that peers cannot spend what the anchor's have
//! saved. What peers save beyond their own full credit goes to the anchor's drafts, which can then serve a
//! few streams that have no peer, even at a loss.

use super::cost::{CostModel, PassShape};
use crate::constants::passes::{MAX_CREDIT_PASSES, WASTE_SHARE};
use crate::seconds::Seconds;

/// The time that every pass may lose to drafts. It is a share of the pass's fixed cost, because under
/// open-loop arrivals a stream's TPOT is proportional to that cost, however busy the anchor is.
pub(super) fn tolerated(cost: &CostModel) -> Seconds {
    cost.time(PassShape::ONE_TOKEN) * WASTE_SHARE
}

/// A time for each kind of draft.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Balance {
    /// For those that depend on peers.
    pub(super) peers: Seconds,
    /// For those that the anchor would have had with no peers.
    pub(super) own: Seconds,
}

/// The token buckets from which drafts are paid.
///
/// Each earns the time that accepted drafts really saved, plus the loss that is tolerated. If drafts
/// cost more than was expected it goes into debt, and there are no more until that is repaid.
#[derive(Debug)]
pub(super) struct WasteCap {
    credit: Balance,
    allows_own_drafts: bool,
}

impl Default for WasteCap {
    /// It starts full, so that a new anchor need not wait for its drafts.
    fn default() -> Self {
        let credit = Balance { peers: Seconds::FOREVER, own: Seconds::FOREVER };
        Self { credit, allows_own_drafts: true }
    }
}

impl WasteCap {
    /// The most that the next pass may spend on peers' drafts.
    pub(super) fn allowance(&self) -> Seconds {
        self.credit.peers.max(Seconds::ZERO)
    }

    /// Whether the anchor may run its draft model. It gains little while it is still reading the streams'
    /// texts. So after a debt it waits until it has some credit again.
    pub(super) fn allows_own_drafts(&self) -> bool {
        self.allows_own_drafts
    }

    /// Accounts for a pass whose drafts `gained` this much more than they cost. It would have taken `plain`
    /// with no drafts and no prefill.
    pub(super) fn settle(&mut self, gained: Balance, plain: Seconds, cost: &CostModel) {
        let most = plain * MAX_CREDIT_PASSES;
        let peers = self.credit.peers.min(most) + tolerated(cost) + gained.peers;
        let surplus = (peers - most).min(gained.peers).max(Seconds::ZERO);
        let own = self.credit.own.min(most) + tolerated(cost) + gained.own + surplus;
        // A debt is repaid by the fixed cost of a pass, so a larger one would last for minutes on a busy CPU.
        let least = cost.time(PassShape::ONE_TOKEN).min(plain) * -MAX_CREDIT_PASSES;
        let clamp = |credit: Seconds| credit.max(least).min(most);
        self.credit = Balance { peers: clamp(peers), own: clamp(own) };
        let needed = if self.allows_own_drafts { Seconds::ZERO } else { least / -2.0 };
        self.allows_own_drafts = self.credit.own >= needed;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cost() -> CostModel {
        let mut cost = CostModel::default();
        cost.observe(PassShape::ONE_TOKEN, Seconds(0.02));
        cost
    }

    fn from_peers(gained: f32) -> Balance {
        Balance { peers: Seconds(gained), own: Seconds::ZERO }
    }

    #[test]
    fn a_scheduler_that_spends_all_it_may_on_lies_loses_little() {
        let (mut cap, cost) = (WasteCap::default(), cost());
        // An hour of perfect drafts builds up no more credit than a second of them.
        (0..72_000).for_each(|_| cap.settle(from_peers(0.18), Seconds(0.05), &cost));
        let mut lost = 0.0;
        for _ in 0..200 {
            lost += cap.allowance().0;
            cap.settle(from_peers(-cap.allowance().0), Seconds(0.05), &cost);
        }
        assert!((0.2..0.35).contains(&lost), "{lost} s lost in ten");
    }

    #[test]
    fn an_overrun_stops_drafts_at_once_but_not_for_ever() {
        let (mut cap, cost) = (WasteCap::default(), cost());
        cap.settle(from_peers(0.18), Seconds(0.02), &cost);
        cap.settle(from_peers(-3600.0), Seconds(0.02), &cost);
        let barred = (0..1000).take_while(|_| {
            cap.settle(Balance::default(), Seconds(0.02), &cost);
            cap.allowance() == Seconds::ZERO
        });
        assert!((240..260).contains(&barred.count()));
    }

    #[test]
    fn peers_pay_for_the_losses_of_the_anchors_drafts_but_not_the_other_way_round() {
        let allowed = |peers, own| {
            let (mut cap, cost) = (WasteCap::default(), cost());
            let gained = Balance { peers: Seconds(peers), own: Seconds(own) };
            (0..100).for_each(|_| cap.settle(gained, Seconds(0.02), &cost));
            (cap.allowance() > Seconds::ZERO, cap.allows_own_drafts())
        };
        assert_eq!(allowed(0.0, -0.005), (true, false));
        assert_eq!(allowed(0.01, -0.005), (true, true));
        assert_eq!(allowed(-0.005, 0.01), (false, true));
    }
}
