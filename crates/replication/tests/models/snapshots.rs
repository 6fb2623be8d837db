//! A model of the rule in `src/divergence.rs`, with the real tally of digests.
//!
//! Every entry of the log is a command followed by a checkpoint. One replica may apply any entry
//! wrongly, in any run. A replica is absent for as long as it takes no step and is not among those
//! that answer. Any replica may send its snapshot to any that is behind it, which covers every choice
//! of leader and every compaction of that leader's log.

#[expect(dead_code, reason = "the model hears every set of answers, so it never stops early")]
#[path = "../../src/verdict.rs"]
mod verdict;

use stateright::{Checker, Model, Property};

use self::verdict::{Tally, Verdict};
use crate::search::{Searchable, is_safe};

const SOUND: &str = "no disk and no sound replica has a wrong state, and no sound one is outvoted";

/// The state after some number of entries. It serves as its own digest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    index: u8,
    /// The first entry that was applied wrongly.
    wrong_since: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    live: State,
    confirmed: State,
    stored: State,
    /// Where this run began, or last installed a snapshot. It has digests only of later entries.
    began: u8,
}

impl Replica {
    fn from_snapshot(state: State) -> Self {
        Self { live: state, confirmed: state, stored: state, began: state.index }
    }

    fn digest_at(&self, index: u8) -> Option<State> {
        let wrong_since = self.live.wrong_since.filter(|since| *since <= index);
        (self.began < index && index <= self.live.index).then_some(State { index, wrong_since })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    replicas: Vec<Replica>,
    was_sound_outvoted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Apply {
        is_wrong: bool,
    },
    /// The set of the replicas that answer, as bits.
    Compare(u8),
    Compact,
    InstallFrom(usize),
    Restart,
    LoseDisk,
}

#[derive(Clone, Copy, PartialEq)]
enum Bug {
    SendsLiveState,
    StoresLiveState,
    TakesSilenceForAgreement,
}

/// The first `voters` of the `replicas` vote.
#[derive(Clone, Copy)]
struct Rule {
    replicas: usize,
    voters: usize,
    faulty: usize,
    entries: u8,
    bug: Option<Bug>,
}

impl Searchable for Rule {}

impl Rule {
    fn judge(&self, world: &World, id: usize, answering: u8) -> Option<Verdict> {
        let index = world.replicas[id].live.index;
        let mut tally = Tally::new(world.replicas[id].digest_at(index)?, self.voters);
        for other in (0..self.replicas).filter(|other| answering & 1 << other != 0) {
            tally.add(world.replicas[other].digest_at(index)?, other < self.voters);
        }
        Some(tally.verdict())
    }
}

impl Model for Rule {
    type State = World;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<World> {
        vec![World { replicas: vec![Replica::default(); self.replicas], was_sound_outvoted: false }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<(usize, Step)>) {
        for (id, replica) in world.replicas.iter().enumerate() {
            let mut steps = vec![Step::Compact, Step::Restart, Step::LoseDisk];
            if replica.live.index < self.entries {
                steps.push(Step::Apply { is_wrong: false });
                steps.extend((id == self.faulty).then_some(Step::Apply { is_wrong: true }));
            }
            steps.extend((0..1 << self.replicas).filter(|it| it & 1 << id == 0).map(Step::Compare));
            steps.extend((0..self.replicas).filter(|from| *from != id).map(Step::InstallFrom));
            actions.extend(steps.into_iter().map(|step| (id, step)));
        }
    }

    fn next_state(&self, world: &World, (id, step): (usize, Step)) -> Option<World> {
        let (mut replica, mut was_sound_outvoted) = (world.replicas[id], world.was_sound_outvoted);
        let has_bug = |bug| self.bug == Some(bug);
        match step {
            Step::Apply { is_wrong } => {
                let State { index, wrong_since } = &mut replica.live;
                *index += 1;
                *wrong_since = wrong_since.or(is_wrong.then_some(*index));
            }
            Step::Compare(answering) => match self.judge(world, id, answering)? {
                Verdict::Confirmed => replica.confirmed = replica.live,
                Verdict::Unknown if has_bug(Bug::TakesSilenceForAgreement) => {
                    replica.confirmed = replica.live;
                }
                Verdict::Outvoted => {
                    was_sound_outvoted |= id != self.faulty;
                    replica = Replica::default();
                }
                Verdict::Disputed | Verdict::Unknown => return None,
            },
            Step::Compact if has_bug(Bug::StoresLiveState) => replica.stored = replica.live,
            Step::Compact => replica.stored = replica.confirmed,
            Step::InstallFrom(from) => {
                let from = world.replicas[from];
                let sent = if has_bug(Bug::SendsLiveState) { from.live } else { from.confirmed };
                replica =
                    (sent.index > replica.live.index).then(|| Replica::from_snapshot(sent))?;
            }
            Step::Restart => replica = Replica::from_snapshot(replica.stored),
            Step::LoseDisk => replica = Replica::default(),
        }
        let mut replicas = world.replicas.clone();
        replicas[id] = replica;
        Some(World { replicas, was_sound_outvoted })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let is_sound = |rule: &Self, world: &World| {
            let is_sound = |(id, it): (usize, &Replica)| {
                it.stored.wrong_since.is_none()
                    && (id == rule.faulty || it.live.wrong_since.is_none())
            };
            !world.was_sound_outvoted && world.replicas.iter().enumerate().all(is_sound)
        };
        let all_store_the_end = |rule: &Self, world: &World| {
            world.replicas.iter().all(|replica| replica.stored.index == rule.entries)
        };
        let can_be_outvoted = |rule: &Self, world: &World| {
            let others = !(1 << rule.faulty) & ((1 << rule.replicas) - 1);
            rule.judge(world, rule.faulty, others) == Some(Verdict::Outvoted)
        };
        vec![
            Property::always(SOUND, is_sound),
            Property::sometimes("every replica compacts the whole log", all_store_the_end),
            Property::sometimes("the faulty replica is outvoted", can_be_outvoted),
        ]
    }
}

const THREE: Rule = Rule { replicas: 3, voters: 3, faulty: 0, entries: 4, bug: None };

#[test]
fn no_sound_replica_of_three_installs_the_state_of_one_that_applies_wrongly() {
    is_safe(THREE);
}

#[test]
fn nor_does_one_beside_a_learner_whether_a_voter_or_that_learner_is_faulty() {
    for (replicas, voters, entries) in [(3, 2, 3), (4, 3, 2)] {
        for faulty in [0, voters] {
            is_safe(Rule { replicas, voters, faulty, entries, ..THREE });
        }
    }
}

#[test]
fn nor_does_one_of_four_or_five_voters() {
    is_safe(Rule { replicas: 4, voters: 4, entries: 2, ..THREE });
    is_safe(Rule { replicas: 5, voters: 5, entries: 1, ..THREE });
}

#[test]
fn the_model_catches_a_state_that_is_sent_or_stored_with_no_second_replica() {
    for bug in [Bug::SendsLiveState, Bug::StoresLiveState, Bug::TakesSilenceForAgreement] {
        let checker = Rule { bug: Some(bug), entries: 2, ..THREE }.checker().spawn_bfs().join();
        println!("{:?}", checker.assert_any_discovery(SOUND).into_actions());
    }
}
