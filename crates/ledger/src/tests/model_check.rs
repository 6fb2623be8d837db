//! Searches every order of events in the life of one completion, on the real state and the real planner.
//!
//! The completion has two choices of two tokens. Its client asks twice, and may cancel it or erase it. The
//! anchor restarts, the operator changes to a model with another vocabulary, and the reply expires. Any two
//! commands may be late, repeated or lost. After every step the client repeats its request.

use std::hash::{Hash, Hasher};

use model::Fingerprint;
use protocol::digest;
use protocol::maintenance::ModelChange;
use serde::Serialize;
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::operator::{NEW, OLD};
use super::vocabularies::{speaking, table_of};
use super::*;
use crate::decision::{Decision, Decisions, Expired, Records};
use crate::request::BodyDigest;

const SAME_BYTES: &str = "every repeat gets the same bytes until an erasure or an expiry";
const STREAM: StreamId = StreamId(1);
const ANCHOR: AnchorId = AnchorId(0);
const TOKENS: u32 = 2;
const MOST_FAULTS: u8 = 2;

struct Completion {
    request: StreamRequest,
    /// The digest of a different request.
    other_body: BodyDigest,
    /// A planted bug: the ledger forgets at once that the completion was erased.
    keeps_no_tombstone: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
enum Step {
    Ask,
    AskAgain,
    Cancel,
    Erase,
    Restart,
    OrderChange,
    Plan,
    /// A round that decides the next request before it has been applied.
    PlanAhead,
    Append(u8),
    CompleteChange,
    Join,
    Expire,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Apply(Step),
    /// The command is held back. If it never arrives, it is lost.
    Delay(Step),
    /// The command is applied, and a copy is held back.
    Duplicate(Step),
    Arrive(usize),
}

#[derive(Clone, Debug, Default, Serialize)]
struct World {
    ledger: State,
    held_back: Vec<Command>,
    faults: u8,
    /// Those of the steps that can happen only once.
    past: BTreeSet<Step>,
    /// What the latest repeat got of each choice.
    told: Vec<(Opened, Delivery)>,
    was_erased: bool,
    breach: Option<&'static str>,
}

impl World {
    fn model(&self) -> Fingerprint {
        self.ledger.settings().target().model.unwrap_or(OLD)
    }

    fn is_whole(&self, spelling: &str) -> bool {
        let is_whole = |(_, it): &(_, Delivery)| {
            matches!(it.end, Some(End::Finished(..)))
                && it.pieces[0].bytes.starts_with(spelling.as_bytes())
        };
        !self.was_erased && !self.told.is_empty() && self.told.iter().all(is_whole)
    }
}

impl Hash for World {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write(&protocol::encode(self));
    }
}

impl PartialEq for World {
    fn eq(&self, other: &Self) -> bool {
        digest::<16>("world", self) == digest("world", other)
    }
}

/// What a model makes at each position, for a seed.
fn token(model: Fingerprint, seed: i64, at: u32) -> Token {
    Token((u32::from(model.0[0]) + seed as u32 % 4 + at) % 4)
}

fn round(decisions: Vec<Decision>) -> Command {
    Command::Decide(Decisions { term: 1, decisions, ..Decisions::default() })
}

fn expire_all(records: Records) -> Command {
    round(vec![Decision::Expire { records, expired: Expired::WrittenBy(SECOND) }])
}

impl Completion {
    fn new(seal: Option<SealKey>) -> Self {
        let mut opening =
            OpenStream { choices: 2, seal, label: vec![2].into(), ..opening(STREAM.0) };
        opening.chat.max_tokens = Some(TOKENS);
        Self {
            request: request_with(&opening, vec![Token(0)]),
            other_body: crate::Lookup::of(&super::opening(2)).body,
            keeps_no_tombstone: false,
        }
    }

    /// The command that a step would propose now, if it can happen.
    fn command(&self, world: &World, step: Step) -> Option<Command> {
        let (state, model) = (&world.ledger, world.model());
        let (streams, session) = (state.streams(), state.anchors().session(ANCHOR));
        let heartbeat = session.map(|session| Heartbeat { session, ..Heartbeat::default() });
        let ask = |created| {
            let model_name = Some(speaking(model).name);
            StreamRequest { model: Some(model), model_name, created, ..self.request.clone() }
        };
        let join = || {
            let table = Some(table_of(model));
            Command::Join(Join { model: Some(speaking(model)), table, ..join(ANCHOR.0) })
        };
        let has_asked = world.past.contains(&Step::Ask);
        match step {
            _ if world.past.contains(&step) => None,
            Step::Ask => session.map(|_| submit(ask(1))),
            Step::AskAgain => session.filter(|_| has_asked).map(|_| submit(ask(2))),
            Step::Cancel => (heartbeat.filter(|_| has_asked))
                .map(|it| Command::Heartbeat(Heartbeat { cancelled: vec![STREAM], ..it })),
            Step::Erase => {
                has_asked.then_some(Command::Act(STREAM, StreamAction::Erase, AccountId(0), None))
            }
            Step::Restart => (!streams.running().is_empty()).then(join),
            Step::Join => session.is_none().then(join),
            Step::OrderChange => {
                let change = ModelChange { from: OLD, to: NEW, draft: None };
                Some(Command::ChangeModel(change, [ANCHOR].into()))
            }
            Step::Plan | Step::PlanAhead => {
                let next = (step == Step::PlanAhead).then(|| ask(1 + u64::from(has_asked)));
                let (crashed, stored_entries) = &Default::default();
                let (term, elapsed) = (1, Duration::ZERO);
                let inputs = Round {
                    term,
                    elapsed,
                    allowance: Duration::ZERO,
                    crashed,
                    stored_entries,
                    can_all_restart: true,
                    logged: next.as_slice(),
                };
                let settings = Settings::new(ANCHOR, Default::default(), CACHE_TOKENS);
                let planned = Planner::new(&settings).plan(state, inputs);
                (!planned.decisions.is_empty()).then_some(Command::Decide(planned))
            }
            Step::Append(index) => {
                let id = STREAM.choice(index);
                let stream = streams.running().get(&id).filter(|it| !it.orphaned)?;
                let at = stream.reply.len() as u32;
                let tokens = vec![token(model, stream.request.generation.seed, at)];
                let append = Append { tokens, ..append(id.0, stream.epoch.0, at..at) };
                let append = if at + 1 == TOKENS { ending(Finish::Length, append) } else { append };
                Some(Command::Heartbeat(Heartbeat { appends: vec![append], ..heartbeat? }))
            }
            Step::CompleteChange => {
                let change = state.settings().target().change?;
                Some(round(vec![Decision::CompleteModelChange { to: change.to }]))
            }
            Step::Expire => (streams.ended().len() > 0).then(|| expire_all(Records::EndedStreams)),
        }
    }

    fn apply(&self, world: &mut World, command: Command) {
        world.ledger.apply(command, &mut Vec::new());
        world.breach = self.repeat(world).err();
        if self.keeps_no_tombstone && world.ledger.streams().tombstones().len() > 0 {
            world.ledger.apply(expire_all(Records::Tombstones), &mut Vec::new());
        }
    }

    /// Repeats the request, and compares the answer with the one before.
    fn repeat(&self, world: &mut World) -> Result<(), &'static str> {
        let check = |holds: bool, breach| if holds { Ok(()) } else { Err(breach) };
        let (lookup, past) = (self.request.lookup(), &world.past);
        let choices = match world.ledger.find(lookup) {
            Ok(None) => {
                return check(world.told.is_empty() && !world.was_erased, "it was forgotten");
            }
            Ok(Some(choices)) => choices,
            Err(Refusal::Erased) => {
                world.was_erased = true;
                let has_ended = world.told.iter().all(|(_, it)| it.end.is_some());
                let has_expired = past.contains(&Step::Expire) && has_ended;
                return check(past.contains(&Step::Erase) || has_expired, "it was lost");
            }
            Err(_) => return Err("a true repeat was refused"),
        };
        check(!world.was_erased, "it came back after its erasure")?;
        let other = crate::Lookup { body: self.other_body, ..lookup };
        check(world.ledger.find(other) == Err(Refusal::Conflict), "another request found it")?;
        let mut told = Vec::new();
        for (index, opened) in (0..).zip(choices) {
            let id = STREAM.choice(index);
            let read = Committed::read(&world.ledger, id, opened.key, Position(0), usize::MAX);
            let now = read.ok_or("it cannot be read")?.to_delivery();
            let model = if opened.model == speaking(OLD).name { OLD } else { NEW };
            let (table, seed) = (table_of(model), self.request.generation.seed + i64::from(index));
            let truth = (0..).map(|at| table.bytes(token(model, seed, at)));
            check(
                now.pieces.iter().zip(truth).all(|(it, bytes)| it.bytes == bytes),
                "a byte is wrong",
            )?;
            let is_cut = now.end.is_some() && now.pieces.len() < TOKENS as usize;
            check(!is_cut || past.contains(&Step::Cancel), "it was cut short")?;
            if let Some((described, before)) = world.told.get(usize::from(index)) {
                let progressed = Opened {
                    committed: opened.committed,
                    ended: opened.ended,
                    ..described.clone()
                };
                check(opened == progressed, "its description changed")?;
                let has_only_grown = before.end.is_none() && now.pieces.starts_with(&before.pieces);
                check(has_only_grown || now == *before, "its text changed")?;
            }
            told.push((opened, now));
        }
        world.told = told;
        check(world.told.len() == 2, "a choice is missing")
    }
}

impl Model for Completion {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::default();
        let join = self.command(&world, Step::Join).unwrap();
        self.apply(&mut world, join);
        vec![world]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        use Step::*;
        let once = [Ask, AskAgain, Cancel, Erase, Restart, OrderChange, Expire];
        for step in once.into_iter().chain([Plan, Append(0), Append(1), CompleteChange, Join]) {
            // A leader completes a change only when nothing runs. But its decision may arrive after
            // a postponement has let more streams in, so a faulty copy can come at any time.
            let streams = world.ledger.streams();
            if step != CompleteChange
                || streams.running().is_empty() && streams.pending().next().is_none()
            {
                actions.push(Action::Apply(step));
            }
            if world.faults < MOST_FAULTS {
                actions.extend([Action::Delay(step), Action::Duplicate(step)]);
            }
        }
        if world.faults < MOST_FAULTS {
            actions.push(Action::Delay(PlanAhead));
        }
        actions.extend((0..world.held_back.len()).map(Action::Arrive));
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let step = match action {
            Action::Apply(step) | Action::Delay(step) | Action::Duplicate(step) => step,
            Action::Arrive(index) => {
                let mut world = before.clone();
                let command = world.held_back.remove(index);
                self.apply(&mut world, command);
                return Some(world);
            }
        };
        let (command, mut world) = (self.command(before, step)?, before.clone());
        if !matches!(step, Step::Plan | Step::Append(_) | Step::CompleteChange | Step::Join) {
            world.past.insert(step);
        }
        if action != Action::Apply(step) {
            world.faults += 1;
            world.held_back.push(command.clone());
            world.held_back.sort_by_cached_key(protocol::encode);
        }
        if action != Action::Delay(step) {
            self.apply(&mut world, command);
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAME_BYTES, |_, world: &World| world.breach.is_none()),
            Property::sometimes(
                "the old model's reply is read under the new",
                |_, world: &World| {
                    let vocabulary = world.ledger.settings().target().vocabulary;
                    vocabulary == Some(NEW) && world.is_whole("old")
                },
            ),
            Property::sometimes("the new model makes the reply", |_, world: &World| {
                world.is_whole("new")
            }),
            Property::sometimes("a reply is whole after a restart", |_, world: &World| {
                world.past.contains(&Step::Restart) && world.is_whole("old")
            }),
        ]
    }
}

fn search(completion: Completion) -> impl Checker<Completion> {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
    completion
        .checker()
        .threads(threads)
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join()
}

fn assert_is_safe(completion: Completion) {
    let checked = search(completion);
    println!("{} states", checked.unique_state_count());
    checked.assert_properties();
}

#[test]
fn every_repeat_of_a_stored_completion_gets_the_same_bytes() {
    assert_is_safe(Completion::new(None));
}

#[test]
fn every_repeat_of_a_sealed_completion_gets_the_same_bytes() {
    assert_is_safe(Completion::new(Some(SealKey([1; 32]))));
}

#[test]
fn the_search_catches_a_ledger_that_keeps_no_tombstone() {
    let checked = search(Completion { keeps_no_tombstone: true, ..Completion::new(None) });
    println!("{:?}", checked.assert_any_discovery(SAME_BYTES).into_actions());
}
