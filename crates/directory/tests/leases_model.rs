//! An exhaustive check of leases, for one key and two cells.
//!
//! There is no policy in the model: a directory may try to give any cell any number of places. One update
//! and one report can be held back, and then arrive at any later time and any number of times. The first
//! cell is running before it has a directory. A directory that a recovery has replaced keeps running.

use stateright::{Checker, Model, Property};

const CELLS: [usize; 2] = [0, 1];
const SAFE: &str = "the cells together never use more places than the limit";

/// A rule that the check leaves out, to show that it is needed.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    FreeBeforeTheCellHasShrunk,
    FreePlacesInUse,
    TrustOldReport,
    TakeOldUpdate,
    GrowBeforeImport,
    ObeyOldDirectory,
    KeepLeaseAfterRecovery,
    TakeUpdateForOldLedger,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Cell {
    /// The generation of the directory that has enrolled it.
    directory: Option<usize>,
    is_recovered: bool,
    revision: u8,
    allowed: u8,
    in_use: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Lease {
    revision: u8,
    allowed: u8,
    reserved: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Update {
    directory: usize,
    cell: usize,
    is_for_recovered: bool,
    revision: u8,
    allowed: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    cells: [Cell; 2],
    /// For each generation of the directory, and each cell that it has imported.
    leases: [[Option<Lease>; 2]; 2],
    changes: u8,
    late_update: Option<Update>,
    late_report: Option<(usize, Cell)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Start(usize),
    End(usize),
    Enrol {
        directory: usize,
        cell: usize,
    },
    Allow {
        directory: usize,
        cell: usize,
        places: u8,
    },
    Update(Update),
    DelayUpdate(Update),
    Report(usize, Cell),
    DelayReport(usize),
    /// Recovers the first cell from a copy in which it was allowed the whole limit.
    RecoverCell,
}

#[derive(Clone, Copy)]
struct Protocol {
    limit: u8,
    changes: u8,
    directories: usize,
    recovers_cell: bool,
    flaw: Option<Flaw>,
}

const PLAIN: Protocol =
    Protocol { limit: 2, changes: 4, directories: 1, recovers_cell: false, flaw: None };
const DIRECTORY_RECOVERY: Protocol = Protocol { limit: 1, directories: 2, ..PLAIN };
const CELL_RECOVERY: Protocol = Protocol { limit: 1, recovers_cell: true, ..PLAIN };

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Protocol {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn allow(&self, leases: &mut [Option<Lease>; 2], cell: usize, places: u8) -> Option<()> {
        require(leases[1 - cell].is_some() || self.has(Flaw::GrowBeforeImport))?;
        let free = self.limit.saturating_sub(leases[1 - cell].map_or(0, |it| it.reserved));
        let lease = leases[cell].as_mut()?;
        require(places != lease.allowed && places <= free.max(lease.allowed))?;
        let kept = if self.has(Flaw::FreeBeforeTheCellHasShrunk) { 0 } else { lease.reserved };
        *lease =
            Lease { revision: lease.revision + 1, allowed: places, reserved: kept.max(places) };
        Some(())
    }

    /// The first report of a cell imports it, and later ones free what it has given up.
    fn hear(&self, lease: &mut Option<Lease>, report: Cell) {
        let Cell { allowed, in_use, revision, .. } = report;
        let lease =
            lease.get_or_insert(Lease { revision: 1, allowed, reserved: allowed.max(in_use) });
        if revision >= lease.revision || self.has(Flaw::TrustOldReport) {
            lease.reserved =
                lease.allowed.max(if self.has(Flaw::FreePlacesInUse) { 0 } else { in_use });
        }
    }

    fn update(&self, cell: &mut Cell, update: Update) -> Option<()> {
        require(cell.directory == Some(update.directory) || self.has(Flaw::ObeyOldDirectory))?;
        require(
            cell.is_recovered == update.is_for_recovered || self.has(Flaw::TakeUpdateForOldLedger),
        )?;
        require(update.revision > cell.revision || self.has(Flaw::TakeOldUpdate))?;
        (cell.revision, cell.allowed) = (update.revision, update.allowed);
        Some(())
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let cells = [Cell { allowed: self.limit, ..Cell::default() }, Cell::default()];
        vec![State { cells, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for cell in CELLS {
            let present = state.cells[cell];
            actions.extend([Action::Start(cell), Action::End(cell)]);
            actions.extend([Action::Report(cell, present), Action::DelayReport(cell)]);
            for directory in 0..self.directories {
                actions.push(Action::Enrol { directory, cell });
                actions.extend((0..=self.limit).map(|places| Action::Allow {
                    directory,
                    cell,
                    places,
                }));
                if let Some(Lease { revision, allowed, .. }) = state.leases[directory][cell] {
                    let is_for_recovered = present.is_recovered;
                    let update = Update { directory, cell, is_for_recovered, revision, allowed };
                    actions.extend([Action::Update(update), Action::DelayUpdate(update)]);
                }
            }
        }
        actions.extend(state.late_update.map(Action::Update));
        actions.extend(state.late_report.map(|(cell, report)| Action::Report(cell, report)));
        actions.extend(self.recovers_cell.then_some(Action::RecoverCell));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Start(cell) => {
                require(state.cells[cell].in_use < state.cells[cell].allowed)?;
                next.cells[cell].in_use += 1;
            }
            Action::End(cell) => {
                next.cells[cell].in_use = state.cells[cell].in_use.checked_sub(1)?
            }
            Action::Enrol { directory, cell } => {
                require(state.cells[cell].directory < Some(directory))?;
                (next.cells[cell].directory, next.cells[cell].revision) = (Some(directory), 0);
            }
            Action::Allow { directory, cell, places } => {
                require(state.changes < self.changes)?;
                self.allow(&mut next.leases[directory], cell, places)?;
                next.changes += 1;
            }
            Action::Update(update) => self.update(&mut next.cells[update.cell], update)?,
            Action::DelayUpdate(update) => next.late_update = Some(update),
            Action::Report(cell, report) => {
                self.hear(&mut next.leases[report.directory?][cell], report)
            }
            Action::DelayReport(cell) => {
                state.cells[cell].directory?;
                next.late_report = Some((cell, state.cells[cell]));
            }
            Action::RecoverCell => {
                require(!state.cells[0].is_recovered)?;
                let allowed = if self.has(Flaw::KeepLeaseAfterRecovery) { self.limit } else { 0 };
                let directory = state.cells[0].directory;
                next.cells[0] = Cell { directory, is_recovered: true, allowed, ..Cell::default() };
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |protocol: &Self, state: &State| {
                state.cells[0].in_use + state.cells[1].in_use <= protocol.limit
            }),
            Property::sometimes(
                "every place moves to the second cell",
                |it: &Self, state: &State| {
                    state.cells[1].in_use == it.limit
                        && state.cells[1].directory == Some(it.directories - 1)
                },
            ),
        ]
    }
}

#[test]
fn a_limit_holds_in_sum_through_any_delays_and_a_recovery_of_either_side() {
    for protocol in [PLAIN, DIRECTORY_RECOVERY, CELL_RECOVERY] {
        let checked = protocol.checker().spawn_bfs().join();
        println!("{} states", checked.unique_state_count());
        checked.assert_properties();
    }
}

#[test]
fn each_rule_is_needed() {
    for (protocol, flaw) in [
        (PLAIN, Flaw::FreeBeforeTheCellHasShrunk),
        (PLAIN, Flaw::FreePlacesInUse),
        (PLAIN, Flaw::TrustOldReport),
        (PLAIN, Flaw::TakeOldUpdate),
        (PLAIN, Flaw::GrowBeforeImport),
        (DIRECTORY_RECOVERY, Flaw::ObeyOldDirectory),
        (CELL_RECOVERY, Flaw::KeepLeaseAfterRecovery),
        (CELL_RECOVERY, Flaw::TakeUpdateForOldLedger),
    ] {
        let checked = Protocol { flaw: Some(flaw), ..protocol }.checker().spawn_bfs().join();
        assert!(checked.discovery(SAFE).is_some(), "{flaw:?} did no harm");
    }
}
