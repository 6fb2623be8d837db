//! The plan for [`Kind::Stalls`](super::Kind::Stalls): what an overbooked host does to its guests.

use std::ops::Range;

use super::{Host, Planner, Step};
use crate::history::{Harm, Millis};

const STALL: Range<Millis> = 200..490;
const BETWEEN_STALLS: Range<Millis> = 50..1_000;
const SPELL: Range<Millis> = 10_000..15_000;

impl Planner<'_> {
    pub(super) fn stalls(&mut self) -> Range<Millis> {
        let anchors = self.hosts(self.anchors);
        let (at_once, how) =
            if self.coin() { (anchors.len(), "together") } else { (1, "by itself") };
        self.begin(Harm::Stalls, format!("every anchor, {how}"));
        let spell = self.draw_time(SPELL);
        let mut steps =
            Vec::from_iter(anchors.chunks(at_once).flat_map(|it| self.stall(it, spell)));
        steps.sort_by_key(|&(at, _)| at);
        let mut now = 0;
        for (at, step) in steps {
            self.steps.extend((at > now).then_some(Step::Wait(at - now)));
            self.steps.push(step);
            now = at;
        }
        0..1
    }

    /// The steps that stall `hosts` together throughout a `spell`, each with its time.
    fn stall(&mut self, hosts: &[Host], spell: Millis) -> Vec<(Millis, Step)> {
        let (mut steps, mut at) = (Vec::new(), 0);
        while at < spell {
            at += self.draw_time(BETWEEN_STALLS);
            steps.extend(hosts.iter().map(|&host| (at, Step::Pause(host))));
            at += self.draw_time(STALL);
            steps.extend(hosts.iter().map(|&host| (at, Step::Wake(host))));
        }
        steps
    }
}
