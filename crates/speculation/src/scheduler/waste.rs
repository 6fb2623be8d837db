//! The hard cap on time lost to drafts, which holds whatever peers do and however wrong the
//! scheduler's estimates are.

use super::cost::{CostModel, PassShape};

/// The share of a pass's fixed cost that may be lost to drafts for ever. Under open-loop arrivals a
/// stream's TPOT is proportional to that fixed cost, however near to saturation the anchor is.
const STAKE: f32 = 0.02;
/// The most credit that can be saved up, and so lost at once when proven peers turn, in passes.
const MAX_PASSES: f32 = 5.0;

/// The seconds that each pass may lose.
pub(super) fn stake(cost: &CostModel) -> f32 {
    STAKE * cost.seconds(PassShape::ONE_TOKEN)
}

/// A token bucket from which every draft is paid before it runs.
///
/// It earns the time that accepted drafts really saved, plus the stake. What drafts cost beyond what
/// was expected is a debt, and there are no more until it is repaid.
#[derive(Debug, Default)]
pub(super) struct WasteCap {
    seconds: f32,
}

impl WasteCap {
    /// The most that the next pass may spend on drafts.
    pub(super) fn allowance(&self) -> f32 {
        self.seconds.max(0.0)
    }

    /// Settles a pass that would have taken `plain` seconds with no drafts and no prefill.
    pub(super) fn settle(&mut self, spent: f32, saved: f32, plain: f32, cost: &CostModel) {
        let most = MAX_PASSES * plain;
        self.seconds = (self.seconds + stake(cost) + saved - spent).clamp(-most, most);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cost() -> CostModel {
        let mut cost = CostModel::default();
        cost.observe(PassShape::ONE_TOKEN, 0.02);
        cost
    }

    #[test]
    fn a_scheduler_that_spends_all_it_may_on_lies_loses_little() {
        let (mut cap, cost) = (WasteCap::default(), cost());
        // An hour of perfect drafts builds up no more credit than a second of them.
        (0..72_000).for_each(|_| cap.settle(0.02, 0.2, 0.05, &cost));
        let mut lost = 0.0;
        for _ in 0..200 {
            lost += cap.allowance();
            cap.settle(cap.allowance(), 0.0, 0.05, &cost);
        }
        assert!((0.2..0.35).contains(&lost), "{lost} s lost in ten");
    }

    #[test]
    fn an_overrun_stops_drafts_at_once_but_not_for_ever() {
        let (mut cap, cost) = (WasteCap::default(), cost());
        cap.settle(0.02, 0.2, 0.02, &cost);
        cap.settle(3600.0, 0.0, 0.02, &cost);
        let barred = (0..1000).take_while(|_| {
            cap.settle(0.0, 0.0, 0.02, &cost);
            cap.allowance() == 0.0
        });
        assert!((240..260).contains(&barred.count()));
    }
}
