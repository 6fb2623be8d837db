//! An exhaustive search of three replicas that hold any of five ledgers, and hear each other in any order
//! while an operator's choices reach some of them.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use protocol::{ClusterId, encode};
use stateright::{Checker, Model, Property};

use super::*;
use crate::ancestry::{Ancestor, Ancestry, Replacement};
use crate::founding::tests::report_of;
use crate::membership::policy::Member;
use crate::raft::{Ballot, LogId, Members};

const PAIRS: [(usize, usize); 6] = [(0, 1), (1, 0), (0, 2), (2, 0), (1, 2), (2, 1)];
const ORIGINAL: usize = 0;
const RECOVERED_ON_ONE: usize = 1;
const RECOVERED_ON_TWO: usize = 2;
const RECOVERED_ON_ANOTHER: usize = 3;
const RESTORED_PILOT: usize = 4;

/// A log of each ledger. All have gone on since they parted.
fn logs() -> [LogSummary; 5] {
    let entry = |term, index| LogId::new(Ballot { term, node_id: AnchorId(0) }, index);
    let ids = |ids: &[u32]| BTreeSet::from_iter(ids.iter().copied().map(AnchorId));
    let log = |ancestry, voters: &[u32], members: &[u32]| {
        let member = |id| (id, Member { ever_consulted: true, ..Member::default() });
        let members = BTreeMap::from_iter(ids(members).into_iter().map(member));
        let members = openraft::Membership::new(vec![ids(voters)], members).unwrap();
        let (ancestry, last) = (Some(ancestry), Some(entry(9, 99)));
        LogSummary { ancestry, last, members: Members::new(last, members), ..LogSummary::default() }
    };
    let first = Ancestry::new(ClusterId(1), None, 0, entry(0, 0));
    let recovered = |survivors: &[u32]| {
        let mut next = Ancestry::new(ClusterId(1), Some(&first), survivors[0].into(), entry(2, 11));
        let order = Some(Replacement { survivors: ids(survivors), term: 2 });
        next.add(Ancestor { generation: first.id.generation, kept: Some(entry(1, 10)), order });
        log(next, survivors, &[0, 1, 2])
    };
    let pilot = log(first.restarted(7, entry(0, 3)), &[0], &[0]);
    let original = log(first.clone(), &[0, 1, 2], &[0, 1, 2]);
    [original, recovered(&[0]), recovered(&[1, 2]), recovered(&[2]), pilot]
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
struct Replica {
    ledger: usize,
    chosen: Option<usize>,
    rivalry: Rivalry,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
struct World {
    replicas: [Replica; 3],
    orders: usize,
}

impl Hash for World {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        encode(self).hash(hasher);
    }
}

impl World {
    fn of(ledgers: [usize; 3]) -> Self {
        Self { replicas: ledgers.map(|ledger| Replica { ledger, ..Replica::default() }), orders: 0 }
    }
}

#[derive(Clone, Debug, PartialEq)]
enum Event {
    Hear(usize, usize),
    /// The first replica is told that the operator keeps the ledger of the second.
    Choose(usize, usize),
    /// The replica finishes copying the ledger that was chosen for it.
    Copy(usize),
}

struct Meetings([LogSummary; 5]);

impl Meetings {
    fn hear(&self, world: &mut World, (listener, speaker): (usize, usize)) {
        let Replica { ledger, chosen, rivalry } = &world.replicas[speaker];
        let report = Report {
            chosen: chosen.and_then(|it| self.0[it].ledger()),
            extensions: rivalry.added_to(Extensions::default()),
            ..report_of(speaker, self.0[*ledger].clone())
        };
        let Replica { ledger, rivalry, .. } = &mut world.replicas[listener];
        rivalry.copy_choices(self.0[*ledger].ledger(), &report);
        rivalry.hear(&self.0[*ledger], true, &report);
    }

    /// Which replicas go on after these meetings.
    fn going_on(&self, world: &World, meetings: &[(usize, usize)]) -> [bool; 3] {
        let mut world = world.clone();
        meetings.iter().for_each(|pair| self.hear(&mut world, *pair));
        world
            .replicas
            .map(|it| it.chosen.is_none() && !it.rivalry.stops(self.0[it.ledger].ledger()))
    }
}

impl Model for Meetings {
    type State = World;
    type Action = Event;

    fn init_states(&self) -> Vec<World> {
        let all = (0..125).map(|it| [it / 25, it / 5 % 5, it % 5]);
        let worlds = all.filter(|it| it.is_sorted()).map(World::of);
        // The ledgers before `served` have served since the upgrade, and no order has been given since.
        let upgraded = |mut world: World, served| {
            world.replicas.iter_mut().for_each(|it| it.rivalry.has_served = it.ledger < served);
            world
        };
        let variants = |world: World| {
            let count = if world.replicas[0].ledger == ORIGINAL { 3 } else { 1 };
            (0..count).map(move |served| upgraded(world.clone(), served))
        };
        worlds.flat_map(variants).collect()
    }

    fn actions(&self, world: &World, events: &mut Vec<Event>) {
        events.extend(PAIRS.map(|(listener, speaker)| Event::Hear(listener, speaker)));
        events.extend((0..3).map(Event::Copy));
        events.extend((0..9).map(|it| Event::Choose(it / 3, it % 3)).filter(|_| world.orders < 2));
    }

    fn next_state(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        match event {
            Event::Hear(listener, speaker) => self.hear(&mut next, (listener, speaker)),
            Event::Choose(told, keeper) => {
                let (replica, kept) = (&mut next.replicas[told], world.replicas[keeper].ledger);
                replica.chosen = (kept != replica.ledger).then_some(kept);
                if replica.chosen.is_none() {
                    replica.rivalry.overrule();
                }
                next.orders += 1;
            }
            Event::Copy(copier) => {
                let Replica { ledger, chosen, .. } = world.replicas[copier];
                let (next_ledger, held) =
                    (chosen?, self.0[ledger].ancestry.as_ref()?.generations());
                let kept = self.0[next_ledger].ledger()?.generation;
                let rivalry = Rivalry {
                    given_up: held.filter(|it| *it != kept).collect(),
                    ..Rivalry::default()
                };
                next.replicas[copier] = Replica { ledger: next_ledger, chosen: None, rivalry };
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "two ledgers that have met do not both go on",
                |it: &Self, world: &World| {
                    PAIRS.into_iter().all(|(one, other)| {
                        let goes_on = it.going_on(world, &[(one, other), (other, one)]);
                        world.replicas[one].ledger == world.replicas[other].ledger
                            || !goes_on[one]
                            || !goes_on[other]
                    })
                },
            ),
            Property::always("the only ledger that is left goes on", |it: &Self, world: &World| {
                let is_alike =
                    |it: &Replica| it.ledger == world.replicas[0].ledger && it.chosen.is_none();
                !world.replicas.iter().all(is_alike)
                    || it.going_on(world, &PAIRS.repeat(2)) == [true; 3]
            }),
            Property::sometimes("a replaced ledger is chosen", |it: &Self, world: &World| {
                world.replicas.each_ref().map(|it| it.ledger)
                    == [ORIGINAL, ORIGINAL, RECOVERED_ON_ONE]
                    && it.going_on(world, &PAIRS.repeat(2)) == [true, true, false]
            }),
        ]
    }
}

#[test]
fn whatever_has_been_heard_and_chosen_two_ledgers_that_meet_do_not_both_go_on() {
    let checked = Meetings(logs()).checker().threads(4).spawn_bfs().join();
    println!("{} states", checked.unique_state_count());
    checked.assert_properties();
}

#[test]
fn an_order_decides_first_then_growth_then_most_voters_and_otherwise_both_wait() {
    for (one, other, expected) in [
        (RECOVERED_ON_ONE, ORIGINAL, true),
        (RECOVERED_ON_ONE, RESTORED_PILOT, true),
        (ORIGINAL, RESTORED_PILOT, true),
        (RECOVERED_ON_TWO, RECOVERED_ON_ONE, true),
        (RECOVERED_ON_ONE, RECOVERED_ON_ANOTHER, false),
    ] {
        let goes_on = Meetings(logs()).going_on(&World::of([one, other, other]), &PAIRS);
        assert_eq!(goes_on, [expected, false, false], "{one} beside {other}");
    }
}

#[test]
fn an_order_from_before_the_upgrade_holds_only_against_a_ledger_that_has_not_served_since() {
    let meetings = Meetings(logs());
    for (is_order_old, have_served, expected) in [
        (true, [false, false], [false, true]),
        (true, [false, true], [false, true]),
        (true, [true, false], [true, false]),
        (true, [true, true], [false, false]),
        (false, [true, false], [false, true]),
        (false, [true, true], [false, true]),
    ] {
        let mut world = World::of([ORIGINAL, RECOVERED_ON_ONE, RECOVERED_ON_ONE]);
        (0..2).for_each(|it| world.replicas[it].rivalry.has_served = have_served[it]);
        let replaced = meetings.0[ORIGINAL].ledger().filter(|_| !is_order_old);
        world.replicas[1].rivalry.lately_replaced.extend(replaced.map(|it| it.generation));
        let goes_on = meetings.going_on(&world, &PAIRS.repeat(2));
        assert_eq!(goes_on, [expected[0], expected[1], expected[1]], "{world:?}");
    }
}
