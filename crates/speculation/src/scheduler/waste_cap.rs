//! The hard cap on the time that an anchor loses to peers' drafts. It holds whatever peers do, and however
//! wrong the scheduler's estimates are.
//!
//! The anchor's own drafts neither pay into it nor out of it, so peers cannot spend what those have saved.

use super::cost::{CostModel, PassShape};
use crate::constants::passes::{MAX_CREDIT_PASSES, WASTE_SHARE};
use crate::seconds::Seconds;

/// The time that every pass may lose to drafts. It is a share of the pass's fixed cost, because under
/// open-loop arrivals a stream's TPOT is proportional to that cost, however busy the anchor is.
pub(super) fn tolerated(cost: &CostModel) -> Seconds {
    cost.time(PassShape::ONE_TOKEN) * WASTE_SHARE
}

/// A token bucket from which peers' drafts are paid before they are verified.
///
/// It earns the time that accepted drafts really saved, plus the loss that is tolerated. If drafts
/// cost more than was expected it goes into debt, and there are no more until that is repaid.
#[derive(Debug)]
pub(super) struct WasteCap {
    credit: Seconds,
}

impl Default for WasteCap {
    /// It starts full, so that a new anchor need not wait for its drafts.
    fn default() -> Self {
        Self { credit: Seconds::FOREVER }
    }
}

impl WasteCap {
    /// The most that the next pass may spend on drafts.
    pub(super) fn allowance(&self) -> Seconds {
        self.credit.max(Seconds::ZERO)
    }

    /// Accounts for a pass that would have taken `plain` with no drafts and no prefill.
    pub(super) fn settle(
        &mut self,
        spent: Seconds,
        saved: Seconds,
        plain: Seconds,
        cost: &CostModel,
    ) {
        let most = plain * MAX_CREDIT_PASSES;
        let credit = self.credit + tolerated(cost) + saved - spent;
        self.credit = Seconds(credit.0.clamp(-most.0, most.0));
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

    #[test]
    fn a_scheduler_that_spends_all_it_may_on_lies_loses_little() {
        let (mut cap, cost) = (WasteCap::default(), cost());
        // An hour of perfect drafts builds up no more credit than a second of them.
        (0..72_000).for_each(|_| cap.settle(Seconds(0.02), Seconds(0.2), Seconds(0.05), &cost));
        let mut lost = 0.0;
        for _ in 0..200 {
            lost += cap.allowance().0;
            cap.settle(cap.allowance(), Seconds(0.0), Seconds(0.05), &cost);
        }
        assert!((0.2..0.35).contains(&lost), "{lost} s lost in ten");
    }

    #[test]
    fn an_overrun_stops_drafts_at_once_but_not_for_ever() {
        let (mut cap, cost) = (WasteCap::default(), cost());
        cap.settle(Seconds(0.02), Seconds(0.2), Seconds(0.02), &cost);
        cap.settle(Seconds(3600.0), Seconds(0.0), Seconds(0.02), &cost);
        let barred = (0..1000).take_while(|_| {
            cap.settle(Seconds(0.0), Seconds(0.0), Seconds(0.02), &cost);
            cap.allowance() == Seconds::ZERO
        });
        assert!((240..260).contains(&barred.count()));
    }
}
