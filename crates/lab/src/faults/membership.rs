//! The plans of faults that an operator causes or meets: restarts, recoveries and changes of
//! membership.

use std::ops::Range;

use rand::RngExt;

use super::Host::Anchor;
use super::{DiskLoss, Kind, Planner, Step};
use crate::history::{Harm, Millis};

/// From this long after an anchor's death, the others can be restarted without it.
const DEAD_FOR: Millis = 15_000;

impl Planner<'_> {
    /// Only one anchor is missing and every disk is good, so nothing may be lost.
    pub(super) fn forced_recovery(&mut self) -> Range<Millis> {
        let anchors = self.hosts(self.anchors);
        let (missing, survivors) = (anchors[0], &anchors[1..]);
        self.begin(Harm::Unbounded, format!("without {missing}"));
        if self.coin() {
            self.cut_both_ways(survivors[0], &anchors);
            self.wait(100..1_000);
        }
        self.steps.extend(anchors.iter().copied().map(Step::Kill).chain([Step::Heal]));
        self.steps.extend(survivors.iter().copied().map(Step::Start));
        if self.rng.random_ratio(1, 3) {
            self.cut(survivors, survivors);
        }
        self.wait(200..500);
        self.steps.push(Step::Recover(self.rng.random_range(0..2_000)));
        self.wait(0..600);
        if self.coin() {
            self.steps.push(Step::Kill(survivors[self.rng.random_range(0..survivors.len())]));
        }
        self.wait(0..3_000);
        self.steps.extend([Step::Heal, Step::Start(missing)]);
        2_000..3_000
    }

    pub(super) fn operate(&mut self, kind: Kind) {
        let (anchors, victim) = (self.anchors, self.anchors[0]);
        // Ids only grow, since no anchor is removed before a newer one has been added.
        let new = anchors.iter().max().expect("there are anchors") + 1;
        self.steps.push(Step::Begin(Harm::OneAnchor));
        match kind {
            Kind::RollingRestart => {
                for host in self.hosts(anchors) {
                    let restart = [Step::Terminate(host), Step::AwaitExit(host), Step::Start(host)];
                    self.steps.extend(restart.into_iter().chain([Step::AwaitServing]));
                    self.wait(1_000..3_000);
                }
            }
            Kind::Drain => self.steps.push(Step::Drain(victim)),
            Kind::AddAnchor => self.steps.push(Step::Add(new)),
            Kind::ReplaceAnchor => self.steps.extend([Step::Add(new), Step::Remove(victim)]),
            Kind::ReplaceAll => {
                self.steps.extend((new..).take(anchors.len()).map(Step::Add));
                self.steps.push(Step::AwaitServing);
                for &old in anchors {
                    self.steps.extend([Step::Remove(old), Step::AwaitServing]);
                }
                self.steps.extend(anchors.iter().map(|&old| Step::LoseDisk(old, DiskLoss::Empty)));
                self.steps.extend(anchors.iter().map(|&old| Step::Start(Anchor(old))));
                self.detail = Some("and the retired anchors boot".into());
            }
            Kind::DeadAnchor => {
                self.steps.extend([Step::Destroy(victim), Step::Wait(DEAD_FOR)]);
                for &id in &anchors[1..] {
                    let stop =
                        if self.coin() { Step::Kill(Anchor(id)) } else { Step::PowerLoss(id) };
                    self.steps.extend([Step::Begin(Harm::Restart), stop]);
                    self.wait(0..2_000);
                    self.steps.extend([Step::Start(Anchor(id)), Step::End]);
                    self.wait(6_000..7_000);
                }
            }
            _ => unreachable!("{kind:?} is planned elsewhere"),
        }
    }
}
