//! The plans of faults that an operator causes or meets: restarts, and changes of membership.

use super::Host::Anchor;
use super::{DiskLoss, Kind, Planner, Step};
use crate::history::{Harm, Millis};

/// From this long after an anchor's death, the others can be restarted without it.
const DEAD_FOR: Millis = 15_000;

impl Planner<'_> {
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
