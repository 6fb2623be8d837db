//! What a set of jobs is worth to a stream.

use crate::peers::yields::{self, Yield};
use crate::seconds::Seconds;

/// What the scheduler says of a stream's need for drafts.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Demand {
    /// Its share of all streams' weight.
    pub(crate) weight: f32,
    /// The time until the stream's first token. A peer can prefill during that time at no loss.
    pub(crate) starts_in: Seconds,
    /// The median time that the reply is expected to last after its first token.
    pub(crate) horizon: Seconds,
}

/// What one job is expected to add, and how soon.
#[derive(Clone, Copy)]
pub(super) struct Offer {
    pub(super) ready_in: Seconds,
    pub(super) tokens: Yield,
}

impl Demand {
    /// The chance that the reply is still running when a peer is ready.
    pub(super) fn outlasts(self, ready_in: Seconds) -> f32 {
        self.horizon / (self.horizon + (ready_in - self.starts_in).max(Seconds::ZERO))
    }

    /// The logarithm of the speed-up that `offers` give, over the rest of the reply, weighted.
    pub(super) fn value(self, offers: impl Iterator<Item = Offer>) -> f32 {
        let mut offers: Vec<Offer> = offers.collect();
        offers.sort_unstable_by(|a, b| b.tokens.team.total_cmp(&a.tokens.team));
        let (mut value, mut earlier, mut time) = (0.0, 0.0, self.starts_in);
        while time < Seconds::FOREVER {
            let ready = || offers.iter().filter(|it| it.ready_in <= time).map(|it| it.tokens);
            let team = yields::of_team(ready());
            let speed_up =
                yields::time_saved(ready().map(|tokens| tokens.alone).fold(team, f32::max));
            value += (speed_up - std::mem::replace(&mut earlier, speed_up)) * self.outlasts(time);
            let later = offers.iter().map(|offer| offer.ready_in).filter(|&it| it > time);
            time = later.fold(Seconds::FOREVER, Seconds::min);
        }
        self.weight * value
    }
}
