//! The hard cap on time lost to drafts, which holds whatever peers do and however wrong the
//! planner's estimates are.

/// The share of its time that an anchor may lose to drafts for ever.
const STAKE: f64 = 0.02;
/// The most winnings that can be saved up, and so lost at once when trusted peers turn.
const MAX_SECONDS: f64 = 0.2;
/// Or the cost of this many tokens, if that is more. A slow model could otherwise afford no draft.
const MAX_TOKENS: f64 = 32.0;

/// An account from which every draft is paid before it runs.
///
/// It earns the time that accepted drafts really saved, plus a small stake. So over any period the
/// net loss is at most [`MAX_SECONDS`] plus [`STAKE`] of that period, as long as drafts cost what
/// was expected. What they cost beyond that is a debt, and there are no more until it is repaid.
#[derive(Debug, Default)]
pub(crate) struct WasteCap {
    seconds: f64,
}

impl WasteCap {
    /// The most that the next pass may spend on drafts.
    pub(crate) fn allowance(&self) -> f64 {
        self.seconds.max(0.0)
    }

    /// Settles a pass that would have taken `plain` seconds without drafts.
    pub(crate) fn settle(&mut self, plain: f64, spent: f64, saved: f64, token_seconds: f64) {
        let most = MAX_SECONDS.max(MAX_TOKENS * token_seconds);
        // Debt is bounded too, or one pass in which the process was stopped would end drafts for hours.
        self.seconds = (self.seconds + STAKE * plain + saved - spent).clamp(-most, most);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_planner_that_spends_all_it_may_on_lies_loses_little() {
        let mut cap = WasteCap::default();
        // An hour of perfect drafts builds up no more credit than a second of them.
        (0..72_000).for_each(|_| cap.settle(0.05, 0.02, 0.2, 63e-6));
        let mut lost = 0.0;
        for _ in 0..200 {
            let spent = cap.allowance();
            cap.settle(0.05, spent, 0.0, 63e-6);
            lost += spent;
        }
        assert!((0.2..0.5).contains(&lost), "{lost} s lost in ten");
    }

    #[test]
    fn an_overrun_stops_drafts_at_once_but_not_for_long() {
        let mut cap = WasteCap::default();
        cap.settle(0.05, 0.02, 0.2, 63e-6);
        cap.settle(0.05, 3600.0, 0.0, 63e-6);
        let barred = (0..1000).take_while(|_| {
            cap.settle(0.05, 0.0, 0.0, 63e-6);
            cap.allowance() == 0.0
        });
        assert!((190..210).contains(&barred.count()));
    }
}
