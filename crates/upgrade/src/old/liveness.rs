//! What a ledger of format 9 recorded of each gateway.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Deserialize;

use super::GatewayId;

pub(crate) const SILENCE: Duration = Duration::from_secs(1);
pub(crate) const STEADY_AFTER: Duration = Duration::from_secs(2);

#[derive(Default, Deserialize)]
pub(crate) struct Liveness {
    pub(crate) heard: Duration,
    /// When it was last heard again after a silence.
    pub(crate) returned: Option<Duration>,
    pub(crate) closed: Option<Duration>,
    pub(crate) timed_out: Option<Duration>,
    /// The highest count that was heard on each of its connections.
    pub(crate) ticks: BTreeMap<u64, u64>,
    /// The count that was reported with its exit.
    pub(crate) reached: Option<u64>,
    pub(crate) fate: Fate,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
pub(crate) enum Fate {
    #[default]
    Unseen,
    /// Its exit was seen at this time, and its clients may still come back.
    InGrace(Duration),
    Final(Duration),
    /// It may have been copied, so an exit shows nothing.
    Disproved,
}

/// When the latest reply that a gateway held was finished, by each of the two clocks.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Delivery {
    pub(crate) finished: Duration,
    pub(crate) written: Duration,
}

#[derive(Deserialize)]
pub(crate) struct Exit {
    pub(crate) gateway: GatewayId,
    pub(crate) was_linked: bool,
    pub(crate) ticks: Option<u64>,
}

impl Liveness {
    pub(crate) fn new(heard: Duration) -> Self {
        Self { heard, ..Self::default() }
    }

    pub(crate) fn hear(&mut self, now: Duration) {
        if now - self.heard > SILENCE {
            self.returned = Some(now);
        }
        self.heard = now;
        if let Fate::InGrace(seen) | Fate::Final(seen) = self.fate
            && now > seen.max(self.returned.unwrap_or_default()) + STEADY_AFTER
        {
            self.fate = Fate::Disproved;
        }
    }

    pub(crate) fn has_reached_every_count(&self) -> bool {
        self.ticks.values().all(|&heard| self.reached >= Some(heard))
    }

    pub(crate) fn was_heard_to_the_end(&self, exit: &Exit, now: Duration) -> bool {
        let is_recent = |time: Option<Duration>, by| time.is_some_and(|it| self.heard <= it + by);
        (now - self.heard <= SILENCE || exit.was_linked && is_recent(self.closed, SILENCE / 2))
            && !is_recent(self.timed_out, SILENCE / 2)
            && !is_recent(self.returned, STEADY_AFTER)
    }
}
