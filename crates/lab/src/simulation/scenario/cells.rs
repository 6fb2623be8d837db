//! The scenario of [`CELL_SEEDS`](crate::simulation::CELL_SEEDS). A cluster under load becomes the first of
//! several cells, perhaps amid a burst of faults. Single faults of cells, of the directory and of their nodes
//! follow, and then a burst of all kinds. At the end every cell must still be given streams.

use clap::ValueEnum;
use rand::RngExt;
use rand::seq::IteratorRandom;
use tokio_util::sync::CancellationToken;

use super::{CALM, Scenario, Stopped, now};
use crate::faults::{CellFault, Kind, Part, Plan, Step};
use crate::history::{Behaviour, Harm};
use crate::simulation::nodes::has_sites;
use crate::simulation::parts::{LONG_OUTAGE_SEEDS, SPLIT_DIRECTORY_SEEDS};

const SINGLE_FAULTS: usize = 3;

impl Scenario {
    pub(super) fn play_cells(&mut self) -> Result<(), Stopped> {
        self.recover()?;
        let stop = CancellationToken::new();
        self.cluster.spawn(self.cluster.users.clone().run(stop.clone()));
        let has_long_outage = LONG_OUTAGE_SEEDS.contains(&self.cluster.setup.seed);
        if self.rng.random_ratio(1, 3) && !has_long_outage {
            self.start_changing_keys(stop.clone());
        }
        self.wait(500..1_500)?;
        self.become_a_service()?;
        if has_long_outage {
            self.after_a_calm(Self::do_without_the_directory)?;
        } else if SPLIT_DIRECTORY_SEEDS.contains(&self.cluster.setup.seed) {
            self.after_a_calm(Self::split_the_directory)?;
            self.after_a_calm(Self::inflict_one)?;
        } else {
            (0..SINGLE_FAULTS).try_for_each(|_| self.after_a_calm(Self::inflict_one))?;
            self.burst()?;
            self.recover()?;
        }
        self.await_streams_in_every_cell()?;
        stop.cancel();
        self.await_idleness()?;
        self.close()
    }

    fn become_a_service(&mut self) -> Result<(), Stopped> {
        let members = self.cluster.members.clone();
        members.into_iter().try_for_each(|id| self.cluster.apply(Step::CopyDisk(id)))?;
        let plan = Plan::without_steps("the cluster becomes the first cell".into());
        self.faults.note(&plan, Step::Begin(Harm::Layout), now());
        self.cluster.add_cells(false);
        if self.rng.random_ratio(1, 3) {
            self.wait(0..700)?;
            self.burst()?;
        }
        self.recover()
    }

    fn after_a_calm(
        &mut self,
        inflict: fn(&mut Self) -> Result<(), Stopped>,
    ) -> Result<(), Stopped> {
        if has_sites(self.cluster.setup) {
            return self.while_far_apart(inflict);
        }
        self.wait(CALM..2 * CALM)?;
        inflict(self)?;
        self.recover()
    }

    /// One fault at its full length. A third of them are those of a cluster on its own.
    fn inflict_one(&mut self) -> Result<(), Stopped> {
        let hold = if self.rng.random_ratio(1, 3) {
            let kind = match self.rng.random_ratio(1, 8) {
                true => Kind::ForcedRecovery,
                false => self.draw(|kind| kind <= Kind::Drain),
            };
            self.take_aim(kind);
            let anchors = self.line_up();
            self.inflict(kind, &anchors, false)?
        } else {
            let plan = self.draw_fault_of_cells(|_| true);
            self.carry_out(plan)?
        };
        self.cluster.run(hold)
    }

    /// Near the end of the outage, each kind of client that is promised service must still get it.
    fn do_without_the_directory(&mut self) -> Result<(), Stopped> {
        let plan = self.plan_fault_of_cells(CellFault::LongOutage);
        let hold = self.carry_out(plan)?;
        self.cluster.run(hold)?;
        let users = self.cluster.users.clone();
        let served = self.cluster.spawn(async move {
            while !users.ask(Some(Behaviour::Stock)).await {}
            let mut cell = None;
            while let Err(suggested) = users.ask_as_a_page(cell).await {
                cell = suggested;
            }
        });
        self.cluster.wait_for("new requests to be served", |_| served.get())
    }

    /// A directory is restored only when nothing else is wrong, since its operator would try again.
    pub(super) fn overlap_fault_of_cells(&mut self) -> Result<(), Stopped> {
        let plan = self.draw_fault_of_cells(|fault| fault != CellFault::RestoreDirectory);
        let first = self.faults.0.len();
        let inflicted = self.carry_out(plan);
        self.promise_no_speed(first);
        inflicted.map(drop)
    }

    /// Chooses the ledger that the next fault is inflicted on, if there are several.
    pub(super) fn take_aim(&mut self, kind: Kind) {
        if self.cluster.has_cells {
            self.aim_at(|part| part != Part::Directory || kind.suits_a_directory());
        }
    }

    fn aim_at(&mut self, is_wanted: impl Fn(Part) -> bool) {
        let parts = Part::all(self.cluster.setup).filter(|&part| is_wanted(part));
        self.cluster.aim = parts.choose(&mut self.rng).expect("some ledger is wanted");
    }

    fn draw_fault_of_cells(&mut self, is_wanted: impl Fn(CellFault) -> bool) -> Plan {
        let spans_sites = self.every_ledger_spans_the_sites();
        let faults = CellFault::value_variants().iter().copied().chain([CellFault::ChangeModel]);
        let faults = faults.filter(|&fault| match fault {
            CellFault::LongOutage => false,
            CellFault::LoseSite => spans_sites,
            _ => is_wanted(fault),
        });
        let fault = faults.choose(&mut self.rng).expect("some fault is wanted");
        self.plan_fault_of_cells(fault)
    }

    /// A ledger with an anchor that was added or replaced may have most of its voters on one site.
    fn every_ledger_spans_the_sites(&self) -> bool {
        let setup = self.cluster.setup;
        let founders = Part::all(setup).flat_map(|part| part.founders(setup));
        has_sites(setup) && founders.eq(self.cluster.members.iter().copied())
    }

    fn plan_fault_of_cells(&mut self, fault: CellFault) -> Plan {
        self.aim_at(|part| (part == Part::Directory) == fault.is_of_the_directory());
        self.cluster.monitor.count(format!("faults: {fault:?}"), 1);
        let anchors = self.line_up();
        Plan::of_cells(fault, &self.cluster.target(anchors), &mut self.rng)
    }

    fn await_streams_in_every_cell(&mut self) -> Result<(), Stopped> {
        self.cluster.run(CALM)?;
        (0..self.cluster.setup.cells as usize).map(Part::Cell).try_for_each(|cell| {
            self.cluster.wait_for(&format!("{cell:?} to be given a stream"), |cluster| {
                let mut ledgers = cluster.members_of(cell).filter_map(|id| cluster.ledger(id));
                ledgers.any(|ledger| ledger.unfinished_streams() > 0)
            })
        })
    }
}
