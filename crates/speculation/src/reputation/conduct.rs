//! The evidence that a peer has lately begun to lie or to lag.
//!
//! A peer has one such record for all its drafters and jobs. So it cannot hide a fault by spreading it
//! over several drafters, nor escape suspicion by changing to another.
//!
//! Any desktop is late now and then. So tokens that come in time earn a peer some *grace*, and it fails
//! for lateness only once that is spent. The evidence lowers its worth all the same, so its stream looks
//! for another peer meanwhile. Nothing excuses wrong tokens.

use std::time::Duration;

use protocol::drafting::MAX_JOBS;

use crate::peers::constants::trust::{
    CONCLUSIVE_EVIDENCE, DOUBTFUL_EVIDENCE, GRACE_A_TOKEN, LATENESS_FADING, LEAST_GRACE, MAX_GRACE,
    SUSPECT_BELOW,
};

/// Page's cumulative sum: the evidence, in nats, that something has lately changed.
#[derive(Clone, Copy, Debug, Default)]
struct Cusum(f32);

impl Cusum {
    fn add(&mut self, evidence: f32) {
        self.0 = (self.0 + evidence).max(0.0);
    }
}

/// How a peer failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    /// Its draft tokens were wrong.
    Inaccurate,
    /// They were late, or never came.
    Unresponsive,
}

/// How much likelier an observation is from a peer that has failed than from a sound one, in nats.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Evidence {
    /// From one draft token, which was or was not in time for a pass.
    Error { nats: f32, in_time: bool },
    /// From the number of tokens that it delivered to one pass.
    Shortfall { nats: f32 },
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Conduct {
    /// Tests for a sudden rise in errors. Tokens that were in time for a pass have a test of their
    /// own, so that right tokens which come too late cannot hide wrong ones that cost time. The last
    /// test is for a sudden shortfall. Each lane has its own three, so that good work for one stream
    /// cannot hide what the peer does to another.
    tests: [[Cusum; 3]; MAX_JOBS as usize],
    /// How many right tokens it has drafted for real streams, not counting those that the running
    /// pass was already making.
    pub(crate) served: u32,
    /// For how much longer its lateness will be excused.
    grace: Duration,
}

impl Conduct {
    /// Credits it with a right token.
    pub(crate) fn serve(&mut self, in_time: bool) {
        self.served += 1;
        if in_time {
            self.grace = MAX_GRACE.min(self.grace + GRACE_A_TOKEN);
        }
    }

    /// Spends this much of its grace on being late, if it has that much.
    pub(crate) fn excuse(&mut self, time: Duration) -> bool {
        let Some(left) = self.grace.checked_sub(time).filter(|&left| left >= LEAST_GRACE) else {
            return false;
        };
        self.grace = left;
        self.shortfalls().for_each(|test| test.0 = test.0.min(CONCLUSIVE_EVIDENCE));
        true
    }

    /// Takes back a little of the evidence of lateness, if it has grace left. Says whether any was.
    pub(crate) fn fade_lateness(&mut self) -> bool {
        let fades = self.grace >= LEAST_GRACE && self.is_suspect();
        if fades {
            self.shortfalls().for_each(|test| test.add(-LATENESS_FADING));
        }
        fades
    }

    fn shortfalls(&mut self) -> impl Iterator<Item = &mut Cusum> {
        self.tests.iter_mut().map(|[.., shortfall]| shortfall)
    }

    pub(crate) fn add(&mut self, lane: u8, evidence: Evidence) {
        let (test, nats) = match evidence {
            Evidence::Error { nats, in_time } => (usize::from(in_time), nats),
            Evidence::Shortfall { nats } => (2, nats),
        };
        self.tests[usize::from(lane)][test].add(nats);
    }

    /// The peer's only job is now in `lane`, which takes over all the evidence against it.
    pub(crate) fn gather_in(&mut self, lane: u8) {
        for tests in std::mem::take(&mut self.tests) {
            let gathered = self.tests[usize::from(lane)].iter_mut();
            gathered.zip(tests).for_each(|(all, one)| all.0 = all.0.max(one.0));
        }
    }

    /// The chance that the peer is still working properly, and has not just begun to fail.
    pub(crate) fn soundness(&self) -> f32 {
        1.0 / (1.0 + (self.evidence() - DOUBTFUL_EVIDENCE).exp())
    }

    pub(crate) fn is_suspect(&self) -> bool {
        self.soundness() < SUSPECT_BELOW
    }

    /// The strongest evidence that any one test has.
    pub(crate) fn evidence(&self) -> f32 {
        self.tests.as_flattened().iter().fold(0.0, |most, test| test.0.max(most))
    }

    pub(crate) fn failure(&self) -> Option<Failure> {
        self.tests.iter().find_map(|tests| match tests.map(|test| test.0 > CONCLUSIVE_EVIDENCE) {
            [false, false, shortfall] => shortfall.then_some(Failure::Unresponsive),
            _ => Some(Failure::Inaccurate),
        })
    }
}
