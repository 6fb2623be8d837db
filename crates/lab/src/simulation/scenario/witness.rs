//! The usual scenario with a witness, after one or two losses of a machine that it must ride out.

use rand::RngExt;
use tokio_util::sync::CancellationToken;

use super::{CALM, Scenario};
use crate::faults::Plan;
use crate::simulation::cluster::Stopped;

impl Scenario {
    pub(super) fn play_with_witness(&mut self) -> Result<(), Stopped> {
        self.recover()?;
        let stop = CancellationToken::new();
        self.cluster.spawn(self.cluster.users.clone().run(stop.clone()));
        for _ in 0..self.rng.random_range(1..3) {
            self.cluster.run(CALM)?;
            let plan = Plan::three_of_four(&self.line_up(), &mut self.rng);
            self.cluster.monitor.count("faults: ThreeOfFour", 1);
            let hold = self.carry_out(plan)?;
            self.cluster.run(hold)?;
            self.recover()?;
        }
        stop.cancel();
        self.await_idleness()?;
        self.cluster.run(CALM)?;
        self.play()
    }
}
