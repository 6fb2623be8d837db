//! What a cluster with a witness goes through first: one or two losses of a machine while others restart.

use rand::RngExt;

use super::{CALM, Scenario};
use crate::faults::Plan;
use crate::simulation::cluster::Stopped;

impl Scenario {
    pub(super) fn leave_three_of_four(&mut self) -> Result<(), Stopped> {
        for _ in 0..self.rng.random_range(1..3) {
            self.cluster.run(CALM)?;
            let plan = Plan::three_of_four(&self.line_up(), &mut self.rng);
            self.cluster.monitor.count("faults: ThreeOfFour", 1);
            let hold = self.carry_out(plan)?;
            self.cluster.run(hold)?;
            self.recover()?;
        }
        self.cluster.run(CALM)
    }
}
