//! An exhaustive check of claims and fences, for one idempotency key and two cells.
//!
//! There are no gateways in the model. Instead, every claim that was ever granted may reach its cell
//! at any later time and any number of times, and so may every answer reach the directory. That covers
//! any number of gateways, and all losses, delays and repeats. The first cell may hold the stream from
//! before it had a directory. A forced recovery may bring back any claim and any count of claims.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};

const CELLS: [usize; 2] = [0, 1];
const SAFE: &str = "at most one cell has the stream, and a directory that serves knows which";

/// A rule that the check leaves out, to show that it is needed.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    MoveAfterTimeout,
    FenceKnownStream,
    MoveWithoutCompare,
    ReleaseWithoutFloor,
    ReleaseAboveFloor,
    AcceptOldGeneration,
    ServeBeforeImport,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Claim {
    generation: u8,
    number: u8,
    cell: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Cell {
    /// Zero until it is first enrolled.
    generation: u8,
    floor: u8,
    fences: BTreeSet<u8>,
    /// It has the stream or its tombstone.
    has_record: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    generation: u8,
    next_number: u8,
    claim: Option<Claim>,
    /// What each cell's inventory said, once this generation has read it.
    inventories: [Option<bool>; 2],
    imported: [bool; 2],
    cells: [Cell; 2],
    granted: BTreeSet<Claim>,
    /// The claims that a cell has answered with `Fenced`.
    fenced: BTreeSet<Claim>,
    /// A cell has said that it lacks the stream, after it was told to raise its floor to this number.
    releases: BTreeSet<Claim>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// Asks for a claim on this cell, in place of one that may have been fenced.
    Route(usize, Option<Claim>),
    /// An opening or an erasure arrives.
    Open(Claim),
    /// A gateway that has not heard of the directory opens the stream in the first cell.
    OpenUnrouted,
    Fence(Claim),
    Expire(usize),
    Sweep(usize),
    Release(Claim),
    Recover(Option<Claim>),
    Enrol(usize),
    ReadInventory(usize),
    Import(usize),
}

struct Protocol {
    /// For each generation of the directory, how many numbers it has for claims.
    claims: &'static [u8],
    flaw: Option<Flaw>,
}

impl Protocol {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn serves(&self, state: &State) -> bool {
        state.imported == [true; 2] || self.has(Flaw::ServeBeforeImport)
    }

    /// The cell that a claim names, if it takes claims of that generation.
    fn reach<'a>(&self, state: &'a mut State, claim: Claim) -> Option<&'a mut Cell> {
        let cell = &mut state.cells[claim.cell];
        (cell.generation == claim.generation || self.has(Flaw::AcceptOldGeneration)).then_some(cell)
    }

    fn grant(&self, state: &mut State, cell: usize) -> Option<()> {
        let claim = Claim { generation: state.generation, number: state.next_number, cell };
        (state.claim, state.next_number) = (Some(claim), claim.number + 1);
        state.granted.insert(claim);
        require(claim.number < self.claims[usize::from(state.generation) - 1])
    }

    fn is_last(&self, generation: u8) -> bool {
        usize::from(generation) == self.claims.len()
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { generation: 1, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        let movable = if self.has(Flaw::MoveAfterTimeout) { &state.granted } else { &state.fenced };
        actions.extend([OpenUnrouted, Recover(None)]);
        for cell in CELLS {
            actions
                .extend([Expire, Sweep, Enrol, ReadInventory, Import].map(|action| action(cell)));
            let replaced = movable.iter().copied().map(Some).chain([None]);
            actions.extend(replaced.map(|fenced| Route(cell, fenced)));
        }
        actions
            .extend(state.granted.iter().flat_map(|&it| [Open(it), Fence(it), Recover(Some(it))]));
        actions.extend(state.releases.iter().copied().map(Release));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let (generation, floor) = (state.generation, state.next_number);
        match action {
            Action::Route(cell, fenced) => {
                let is_forced = fenced.is_some() && self.has(Flaw::MoveWithoutCompare);
                require(state.claim.is_none() || state.claim == fenced || is_forced)?;
                require(self.serves(state))?;
                self.grant(&mut next, cell)?;
            }
            Action::Open(claim) => {
                let cell = self.reach(&mut next, claim).filter(|cell| !cell.has_record)?;
                cell.has_record =
                    claim.number >= cell.floor && !cell.fences.contains(&claim.number);
                if !cell.has_record {
                    next.fenced.insert(claim);
                }
            }
            Action::OpenUnrouted => next.cells[0].has_record |= state.cells[0].generation == 0,
            Action::Fence(claim) => {
                let cell = self.reach(&mut next, claim)?;
                require(!cell.has_record || self.has(Flaw::FenceKnownStream))?;
                cell.fences.insert(claim.number);
                next.fenced.insert(claim);
            }
            Action::Expire(cell) => next.cells[cell].has_record = false,
            Action::Sweep(cell) => {
                let release = Claim { generation, number: floor, cell };
                let cell = self.reach(&mut next, release)?;
                if !self.has(Flaw::ReleaseWithoutFloor) {
                    (cell.floor, cell.fences) = (floor, BTreeSet::new());
                }
                if !cell.has_record {
                    next.releases.insert(release);
                }
            }
            Action::Release(release) => {
                let claim = next.claim.take()?;
                require((claim.generation, claim.cell) == (release.generation, release.cell))?;
                require(claim.number < release.number || self.has(Flaw::ReleaseAboveFloor))?;
            }
            Action::Recover(last_kept) => {
                require(!self.is_last(generation))?;
                next.generation += 1;
                next.next_number = last_kept.map_or(0, |claim| claim.number + 1);
                (next.claim, next.inventories, next.imported) = Default::default();
                // A ledger's commands never reach the log of its successor.
                next.releases.clear();
            }
            Action::Enrol(cell) => {
                let Cell { generation: former, has_record, .. } = state.cells[cell];
                require(former != generation)?;
                next.cells[cell] = Cell { generation, floor, fences: BTreeSet::new(), has_record };
            }
            Action::ReadInventory(cell) => {
                require(state.cells[cell].generation == generation && !state.imported[cell])?;
                next.inventories[cell] = Some(state.cells[cell].has_record);
            }
            // A former leader's copy of this command may be applied at any time.
            Action::Import(cell) => {
                if state.inventories[cell]? && state.claim.is_none() {
                    self.grant(&mut next, cell)?;
                }
                next.imported[cell] = true;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |protocol: &Self, state: &State| {
                let holders =
                    Vec::from_iter(CELLS.iter().filter(|&&it| state.cells[it].has_record));
                let is_claimed = |cell: &&usize| state.claim.is_some_and(|it| it.cell == **cell);
                holders.len() <= 1 && (!protocol.serves(state) || holders.iter().all(is_claimed))
            }),
            Property::sometimes(
                "a claim moves in the last generation",
                |protocol: &Self, state: &State| {
                    let is_late = |it: &Claim| protocol.is_last(it.generation) && it.cell == 0;
                    state.fenced.iter().any(is_late) && state.cells[1].has_record
                },
            ),
        ]
    }
}

fn is_safe(claims: &'static [u8]) {
    let checked = Protocol { claims, flaw: None }.checker().spawn_bfs().join();
    println!("{} states", checked.unique_state_count());
    checked.assert_properties();
}

#[test]
fn one_idempotency_key_never_has_records_in_two_cells() {
    is_safe(&[3]);
}

#[test]
fn nor_does_it_after_a_forced_recovery() {
    is_safe(&[2, 2]);
}

#[test]
#[ignore = "it takes several minutes"]
fn nor_with_three_claims_before_and_after_a_recovery() {
    is_safe(&[3, 3]);
}

#[test]
fn each_rule_is_needed() {
    for flaw in [
        Flaw::MoveAfterTimeout,
        Flaw::FenceKnownStream,
        Flaw::MoveWithoutCompare,
        Flaw::ReleaseWithoutFloor,
        Flaw::ReleaseAboveFloor,
        Flaw::AcceptOldGeneration,
        Flaw::ServeBeforeImport,
    ] {
        let checker = Protocol { claims: &[3, 3], flaw: Some(flaw) }.checker();
        let checked =
            checker.finish_when(stateright::HasDiscoveries::AnyFailures).spawn_bfs().join();
        println!("{flaw:?}: {:?}", checked.assert_any_discovery(SAFE).into_actions());
    }
}
