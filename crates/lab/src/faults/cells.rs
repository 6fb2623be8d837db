//! The faults of whole cells, of their directory, and of sites.

use clap::ValueEnum;
use protocol::CellId;
use protocol::cells::operating::CellChange;
use rand::RngExt;
use rand::rngs::StdRng;

use super::Host::{Anchor, Gateway};
use super::{DiskLoss, FIRST_DIRECTORY_NODE, GATEWAYS, Host, Kind, Loss, Plan, Step};
use crate::history::{Harm, Millis};

const LONG_OUTAGE: Millis = 5 * 60 * 1_000;
/// Enough for one node to found a new ledger by force.
const RECOVERY: Millis = 4_000;

/// A kind of fault that needs cells or sites. What is lost may be killed, paused or cut off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum CellFault {
    /// Lose every machine of a site.
    LoseSite,
    /// Lose every anchor of a cell.
    LoseCell,
    /// Cut a cell off from the directory.
    CutCellFromDirectory,
    /// Cut a cell off from one gateway.
    CutCellFromGateway,
    /// Drain a cell, and then put it back to work.
    DrainCell,
    /// Remove a cell, and add it again once it has gone.
    RemoveCell,
    /// Change a cell's model, with or without draining it first.
    #[value(skip)]
    ChangeModel,
    /// Lose every node of the directory.
    LoseDirectory,
    /// Cut the directory off from one gateway.
    CutDirectoryFromGateway,
    /// Destroy the directory, and recover it by force from an old copy of one disk.
    RestoreDirectory,
    /// Lose the directory for five minutes. It is inflicted only if it is named.
    LongOutage,
}

/// The ledger that a fault is aimed at.
pub(crate) struct Target {
    /// The cell's present number, or `None` for the directory.
    pub(crate) cell: Option<CellId>,
    /// Its nodes, with the victim first.
    pub(crate) anchors: Vec<u32>,
    /// The machines of the victim's site.
    pub(crate) site: Vec<Host>,
    /// The cells that have no anchor on another site.
    pub(crate) cells_of_site: Vec<CellId>,
    /// Every anchor, gateway and node of the directory.
    pub(crate) nodes: Vec<Host>,
}

impl CellFault {
    /// Whether it is aimed at the directory, and not at a cell.
    pub fn is_of_the_directory(self) -> bool {
        self >= Self::LoseDirectory
    }
}

impl Kind {
    /// Whether it can be inflicted on a directory, whose nodes have no streams to drain.
    pub(crate) fn suits_a_directory(self) -> bool {
        self != Self::Drain
    }
}

impl Target {
    fn harm(&self) -> Harm {
        self.cell.map_or(Harm::Directory, |cell| Harm::Cell(cell.0.into()))
    }
}

impl Plan {
    /// Chooses the details of a fault of cells at random.
    pub(crate) fn of_cells(fault: CellFault, target: &Target, rng: &mut StdRng) -> Self {
        use CellFault::*;
        let name = target.cell.map_or("directory".into(), |cell| cell.to_string());
        let mut plan = Self::without_steps(format!("{fault:?}: {name}"));
        let hold = if rng.random_bool(0.3) { 100..1_500 } else { 5_500..9_000 };
        plan.hold = rng.random_range(hold);
        let victims = Vec::from_iter(target.anchors.iter().copied().map(Anchor));
        let cut_from =
            |others: Vec<Host>| victims.iter().flat_map(move |&it| Loss::CutOff.steps(it, &others));
        let change = |change| target.cell.map(|cell| Step::ChangeCell(cell, change));
        plan.steps.push(Step::Begin(match fault {
            LoseSite => Harm::Site,
            CutCellFromDirectory | DrainCell | RemoveCell => Harm::Layout,
            _ => target.harm(),
        }));
        match fault {
            LoseSite => {
                plan.what = format!("{fault:?}: that of {}", victims[0]);
                plan.steps.extend(
                    target.cells_of_site.iter().map(|it| Step::Begin(Harm::Cell(it.0.into()))),
                );
                plan.lose(&target.site, target, rng);
            }
            LoseCell | LoseDirectory => plan.lose(&victims, target, rng),
            LongOutage => {
                plan.lose(&victims, target, rng);
                plan.hold = LONG_OUTAGE;
            }
            CutCellFromDirectory => {
                let is_directory = |it: &Host| matches!(it, Anchor(FIRST_DIRECTORY_NODE..));
                plan.steps
                    .extend(cut_from(target.nodes.iter().copied().filter(is_directory).collect()));
            }
            CutCellFromGateway | CutDirectoryFromGateway => {
                plan.steps.extend(target.cell.and(Some(Step::Begin(Harm::CellLink))));
                plan.steps.extend(cut_from(vec![Gateway(rng.random_range(0..GATEWAYS))]));
            }
            DrainCell => plan.steps.extend(change(CellChange::Drain)),
            RemoveCell => plan.steps.extend(change(CellChange::Remove)),
            ChangeModel => {
                plan.steps.extend(change(CellChange::Drain).filter(|_| rng.random()));
                plan.steps.extend([Step::Wait(rng.random_range(0..1_000)), Step::ChangeModel]);
            }
            RestoreDirectory => plan.restore(&target.anchors, rng),
        }
        plan
    }

    /// The same fault in one ledger of a service. What would stop a cluster now stops only that ledger.
    pub(crate) fn confined_to(mut self, target: &Target) -> Self {
        for step in &mut self.steps {
            if matches!(step, Step::Begin(Harm::Quorum)) {
                *step = Step::Begin(target.harm());
            }
        }
        self
    }

    fn lose(&mut self, lost: &[Host], target: &Target, rng: &mut StdRng) {
        let loss = Loss::draw(rng);
        let left = Vec::from_iter(target.nodes.iter().copied().filter(|it| !lost.contains(it)));
        self.what += &format!(", {loss:?}");
        self.steps.extend(lost.iter().flat_map(|&host| loss.steps(host, &left)));
    }

    /// The copy lacks the latest claims, private chats and revocations, so the cells must supply them.
    fn restore(&mut self, nodes: &[u32], rng: &mut StdRng) {
        let source = nodes[0];
        let loss =
            |&id| Step::LoseDisk(id, if id == source { DiskLoss::Old } else { DiskLoss::Empty });
        self.steps
            .splice(..0, [Step::CopyDisk(source), Step::Wait(rng.random_range(1_000..4_000))]);
        self.steps.extend(nodes.iter().copied().map(Step::PowerLoss).chain(nodes.iter().map(loss)));
        self.steps.extend([
            Step::Start(Anchor(source)),
            Step::Wait(1_000),
            Step::Recover(RECOVERY),
        ]);
        self.hold = RECOVERY;
    }
}
