//! The fault of [`SPLIT_DIRECTORY_SEEDS`](crate::simulation::SPLIT_DIRECTORY_SEEDS). The operator recovers the
//! directory from one node, although the other two are not gone for good. They come back out of its reach, so that
//! cells and gateways can reach two directories. When those meet, the operator keeps either.

use super::{Scenario, Stopped};
use crate::faults::{Host, Loss, Part, Plan, Step};
use crate::history::{Harm, Millis};
use crate::simulation::operator::{force_recovery, keep_ledger_of};
use crate::simulation::parts::UNDONE_RECOVERY_SEEDS;

/// A node that still serves has no need of a recovery, so the operator waits for this long first.
const NOTICING: Millis = 2_000;
const RECOVERY: Millis = 8_000;

impl Scenario {
    pub(super) fn split_the_directory(&mut self) -> Result<(), Stopped> {
        self.cluster.aim = Part::Directory;
        let nodes = self.line_up();
        let (alone, loss) = (Host::Anchor(nodes[0]), Loss::draw(&mut self.rng));
        // The operator's links are never cut, so the others must be stopped to be left out.
        let loss = if matches!(loss, Loss::CutOff) { Loss::Paused } else { loss };
        let mut plan =
            Plan::without_steps(format!("the directory splits: all but {alone}, {loss:?}"));
        plan.steps.push(Step::Begin(Harm::Directory));
        for other in nodes[1..].iter().copied().map(Host::Anchor) {
            plan.steps.extend([Loss::CutOff, loss].map(|it| it.steps(other, &[alone])).concat());
        }
        plan.steps.push(Step::Wait(NOTICING));
        self.carry_out(plan)?;

        self.cluster.was_recovered = true;
        let (addresses, wait) =
            (self.cluster.addresses(Part::Directory), std::time::Duration::from_millis(RECOVERY));
        let ordered = self.cluster.spawn(force_recovery(addresses.clone(), nodes.len(), wait));
        self.cluster.wait_for("the recovery", |it| ordered.get() && it.is_ready(alone))?;
        self.wait(0..2_000)?;
        self.cluster.revive();
        self.wait(500..6_000)?;
        let do_both_serve = nodes.iter().all(|&id| self.cluster.is_ready(Host::Anchor(id)));
        self.cluster.monitor.count("splits in which both directories served", do_both_serve.into());

        self.cluster.heal();
        self.wait(0..3_000)?;
        let keeper = nodes[usize::from(UNDONE_RECOVERY_SEEDS.contains(&self.cluster.setup.seed))];
        let chosen = self.cluster.spawn(keep_ledger_of(keeper, addresses));
        self.cluster.revive_until("the choice of a directory", |_| chosen.get())
    }
}
