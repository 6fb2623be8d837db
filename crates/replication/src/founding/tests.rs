//! An exhaustive search of three replicas that are recovered, grown, restarted and restored, with no clock.
//!
//! Every decision about two ledgers is the real function's. Raft is reduced to one step, in which a
//! quorum takes its most advanced log and commits an entry. `tests/models` checks Raft's part.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};

use protocol::cluster::LedgerId;
use protocol::{AnchorId, ClusterId, encode};
use serde::Serialize;
use stateright::{Checker, Model, Property};

use super::meeting::{may_pledge, successor, unsettled_sources};
use super::plan::{self, with_voters};
use crate::ancestry::{Ancestry, LogSummary};
use crate::membership::lost_disks::LostDisks;
use crate::membership::policy::Member;
use crate::raft::{Ballot, LogId, Members};
use crate::rpc::messages::Report;
use crate::storage::pledges::Pledge;

const SAFE: &str = "every commit is on some disk, unless a restore or an order removed it";
const ALL: [usize; 3] = [0, 1, 2];
const GROUPS: [&[usize]; 7] = [&[0], &[1], &[2], &[0, 1], &[0, 2], &[1, 2], &[0, 1, 2]];

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
struct Log {
    ancestry: Option<Ancestry>,
    term: u64,
    last: Option<LogId>,
    voters: Vec<usize>,
    has_grown: bool,
    commits: BTreeSet<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
struct Disk {
    log: Log,
    former: Option<Log>,
    pledges: BTreeSet<Pledge>,
    chosen: Option<LedgerId>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
struct Replica {
    disk: Disk,
    /// While Raft runs, the entry that a candidate must have to get this replica's vote.
    floor: Option<Option<LogId>>,
    leads: bool,
}

/// An order whose source is gathering pledges.
#[derive(Clone, Debug, PartialEq, Serialize)]
struct Attempt {
    source: usize,
    ancestry: Ancestry,
    voters: Vec<usize>,
    awaited: BTreeSet<usize>,
    /// The commits that only the missing replicas held at the order.
    gives_up: BTreeSet<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
struct World {
    replicas: [Replica; 3],
    attempt: Option<Attempt>,
    image: Option<(usize, Disk)>,
    /// For each commit, how many more of its disks may be restored before it may be lost.
    spare_copies: Vec<usize>,
    orders: u64,
    restores: usize,
    lone_starts: u64,
}

impl Hash for World {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        encode(self).hash(hasher);
    }
}

#[derive(Clone, Debug, PartialEq)]
enum Event {
    Restart(usize),
    /// After a survey that these others answer.
    Rejoin(usize, &'static [usize]),
    /// The first replica hears the second, and sets its log aside to copy that one's ledger.
    Move(usize, usize),
    /// The first replica gets only the start of the second's log.
    CopyPart(usize, usize),
    /// The first replica gets all of it, and deletes its old files.
    Copy(usize, usize),
    Commit(&'static [usize]),
    /// The leader of a pilot gives this newcomer a vote.
    Grow(usize),
    Recover(&'static [usize]),
    Pledge(usize),
    Found,
    /// The operator tells the first replica to give up its ledger for the second's.
    Choose(usize, usize),
    TakeImage(usize),
    Restore,
    Wipe(usize),
}

#[derive(Clone, Copy, PartialEq)]
enum Bug {
    LeftOutQuorumGivesWay,
    PledgesAreIgnored,
    OldFilesGoAtOnce,
    PilotKeepsItsId,
}

#[derive(Clone, Copy)]
struct Rules {
    is_pilot: bool,
    trusts_disks: bool,
    commits: usize,
    orders: u64,
    restores: usize,
    bug: Option<Bug>,
}

fn id(replica: usize) -> AnchorId {
    AnchorId(replica as u32)
}

/// The report of a replica that has this log, and nothing else to say.
pub(super) fn report_of(replica: usize, summary: LogSummary) -> Report {
    Report {
        site: <_>::default(),
        id: id(replica),
        anchors: [(id(replica), String::new())].into(),
        cluster: None,
        last_membership: None,
        serving: false,
        is_founding: false,
        pledges: BTreeSet::new(),
        awaits_choice: false,
        chosen: None,
        boot_id: 0,
        model: None,
        serves_model: false,
        summary,
        former: None,
        extensions: Default::default(),
    }
}

impl Log {
    fn ledger(&self) -> Option<LedgerId> {
        self.ancestry.as_ref().map(|ancestry| ancestry.id)
    }

    fn summary(&self) -> LogSummary {
        let member = Member { founder: true, ever_consulted: self.has_grown, ..Member::default() };
        let members = BTreeMap::from_iter(ALL.map(|replica| (id(replica), member.clone())));
        let voters = self.voters.iter().map(|voter| id(*voter)).collect();
        let Some(last) = self.last else { return LogSummary::default() };
        LogSummary {
            ancestry: self.ancestry.clone(),
            ballot: Some(Ballot { term: self.term, node_id: id(0) }),
            last: Some(last),
            members: Members::new(Some(last), with_voters(members, voters)),
            ..LogSummary::default()
        }
    }
}

impl Disk {
    fn holds(&self, commit: usize) -> bool {
        self.former.iter().chain([&self.log]).any(|log| log.commits.contains(&commit))
    }
}

impl World {
    fn report(&self, replica: usize) -> Report {
        let Disk { log, former, pledges, chosen } = &self.replicas[replica].disk;
        Report {
            is_founding: self.attempt.as_ref().is_some_and(|it| it.source == replica),
            pledges: pledges.clone(),
            chosen: *chosen,
            boot_id: self.orders,
            former: former.as_ref().map(Log::summary),
            ..report_of(replica, log.summary())
        }
    }

    fn reports(&self, replicas: &[usize]) -> Vec<Report> {
        replicas.iter().map(|replica| self.report(*replica)).collect()
    }

    /// An order holds only for the runs that the operator saw, and only until they start Raft.
    fn miss_order(&mut self, replica: usize) {
        self.attempt.take_if(|it| it.source == replica || it.awaited.contains(&replica));
    }

    fn restart(&mut self, replica: usize) {
        self.miss_order(replica);
        let Replica { disk, floor, leads } = &mut self.replicas[replica];
        (*floor, *leads) = (None, false);
        if let Some(former) = disk.former.take_if(|_| !disk.log.summary().is_whole()) {
            disk.log = former;
        }
    }

    fn replace_disk(&mut self, replica: usize, disk: Disk) {
        let old = std::mem::replace(&mut self.replicas[replica].disk, disk);
        for (commit, spare) in self.spare_copies.iter_mut().enumerate() {
            *spare = spare.saturating_sub(old.holds(commit).into());
        }
        self.restores += 1;
        self.restart(replica);
    }

    fn give_up(&mut self, commits: impl IntoIterator<Item = usize>) {
        commits.into_iter().for_each(|commit| self.spare_copies[commit] = 0);
    }

    /// The members of `quorum` take the log of `leader`, with one more entry.
    fn append(&mut self, leader: usize, quorum: &[usize], change: impl FnOnce(&mut Log)) {
        let term = quorum.iter().map(|it| self.replicas[*it].disk.log.term).max().unwrap_or(0);
        let mut log = self.replicas[leader].disk.log.clone();
        log.term = term + u64::from(!self.replicas[leader].leads || term > log.term);
        let index = log.last.map_or(0, |last| last.index + 1);
        log.last = Some(LogId::new(Ballot { term: log.term, node_id: id(leader) }, index));
        change(&mut log);
        for &member in quorum {
            let disk = Disk { log: log.clone(), ..Disk::default() };
            self.replicas[member] = Replica { disk, floor: Some(None), leads: member == leader };
        }
    }
}

impl Rules {
    fn rejoin(&self, world: &mut World, replica: usize, heard: &[usize]) -> Option<()> {
        let (own, others) = (world.report(replica), world.reports(heard));
        let (ledger, answers) =
            (world.replicas[replica].disk.log.ledger()?, Vec::from_iter(&others));
        let ours = others.iter().chain([&own]).filter(|it| it.summary.ledger() == Some(ledger));
        let best = ours.map(|report| &report.summary).max_by_key(|log| log.last)?;
        let must_hear = |other: &usize| match best.members.voter_ids().eq([own.id]) {
            true => best.has_grown(),
            false => best.members.voter_ids().any(|voter| voter == id(*other)),
        };
        let has_heard_all =
            ALL.iter().all(|it| *it == replica || heard.contains(it) || !must_hear(it));
        let lost_disks =
            LostDisks { log: best, reports: [others.clone(), vec![own.clone()]].concat() };
        let is_free = self.bug == Some(Bug::PledgesAreIgnored);
        let is_admitted = has_heard_all
            && lost_disks.awaited().is_none()
            && (is_free || unsettled_sources(&own, best.ancestry.as_ref()?, &answers).is_empty());
        let is_trusted =
            self.trusts_disks && own.summary.is_whole() && (is_free || own.pledges.is_empty());
        let next = successor(&own, &answers).and_then(|it| it.summary.ledger()).or(own.chosen);
        let stays = next.is_none_or(|it| it == ledger) && !own.is_founding;
        (stays && (is_admitted || is_trusted)).then_some(())?;
        world.miss_order(replica);
        world.replicas[replica].floor = Some(best.last);
        if best.is_of_lone(own.id) && best.last == own.summary.last {
            world.lone_starts += 1;
            let next = own.summary.ancestry.as_ref()?.restarted(world.lone_starts, best.last?);
            if self.bug != Some(Bug::PilotKeepsItsId) {
                world.replicas[replica].disk.log.ancestry = Some(next);
            }
        }
        (world.lone_starts <= 1).then_some(())
    }

    fn move_to(&self, world: &mut World, replica: usize, other: usize) -> Option<()> {
        let (own, answer) = (world.report(replica), world.report(other));
        let next = successor(&own, &[&answer])?.summary.ancestry.clone();
        let Disk { log, former, .. } = &mut world.replicas[replica].disk;
        (log.ancestry != next).then_some(())?;
        let empty = Log { ancestry: next, term: log.term, ..Log::default() };
        let old = std::mem::replace(log, empty);
        if old.last.is_some() && self.bug != Some(Bug::OldFilesGoAtOnce) {
            *former = Some(old);
        }
        Some(())
    }

    fn commit(&self, world: &mut World, quorum: &[usize]) -> Option<()> {
        let replicas = &world.replicas;
        let rank = |it: &usize| (replicas[*it].disk.log.last, replicas[*it].leads);
        let leader = quorum.iter().copied().max_by_key(rank)?;
        let log = &replicas[leader].disk.log;
        let votes = |member: &usize| {
            let Replica { disk, floor, .. } = &replicas[*member];
            log.voters.contains(member)
                && disk.log.ledger() == log.ledger()
                && floor.is_some_and(|floor| log.last >= floor)
        };
        (quorum.iter().all(votes) && 2 * quorum.len() > log.voters.len()).then_some(())?;
        let commit = world.spare_copies.len();
        world.spare_copies.push(quorum.len());
        world.append(leader, quorum, |log| _ = log.commits.insert(commit));
        Some(())
    }

    fn recover(&self, world: &mut World, answering: &[usize]) -> Option<()> {
        answering.iter().for_each(|replica| world.restart(*replica));
        (world.orders, world.attempt) = (world.orders + 1, None);
        let reports = world.reports(answering);
        let survivors = plan::survivors(&Vec::from_iter(&reports)).ok()?;
        let mut ancestry = plan::recovery(&survivors, None).ancestry;
        if self.bug == Some(Bug::LeftOutQuorumGivesWay) {
            let orders = std::sync::Arc::make_mut(&mut ancestry.ancestors)
                .iter_mut()
                .flat_map(|it| &mut it.order);
            orders.for_each(|order| order.survivors.extend(ALL.map(id)));
        }
        let is_held =
            |commit: &usize| answering.iter().any(|it| world.replicas[*it].disk.holds(*commit));
        let gives_up = (0..world.spare_copies.len()).filter(|commit| !is_held(commit)).collect();
        let (source, voters) = (survivors[0].id.0 as usize, answering.to_vec());
        let awaited = answering.iter().copied().collect();
        world.attempt = Some(Attempt { source, ancestry, voters, awaited, gives_up });
        self.pledge(world, source)
    }

    fn pledge(&self, world: &mut World, replica: usize) -> Option<()> {
        let own = world.report(replica);
        let Attempt { source, ancestry, awaited, .. } = world.attempt.as_mut()?;
        (awaited.remove(&replica) && may_pledge(&own, ancestry)).then_some(())?;
        let pledge = Pledge { source: id(*source), generation: ancestry.id.generation };
        world.replicas[replica].disk.pledges.insert(pledge);
        Some(())
    }

    fn found(&self, world: &mut World) -> Option<()> {
        let Attempt { source, ancestry, voters, gives_up, .. } =
            world.attempt.take().filter(|attempt| attempt.awaited.is_empty())?;
        world.give_up(gives_up);
        let Replica { disk: Disk { log, chosen, .. }, floor, .. } = &mut world.replicas[source];
        (log.term, log.last) = (ancestry.start.leader_id.term, Some(ancestry.start));
        log.has_grown |= voters.len() > 1;
        (log.ancestry, log.voters, *floor, *chosen) = (Some(ancestry), voters, Some(None), None);
        Some(())
    }

    fn apply(&self, world: &mut World, event: Event) -> Option<()> {
        match event {
            Event::Restart(replica) => world.restart(replica),
            Event::Rejoin(replica, heard) => self.rejoin(world, replica, heard)?,
            Event::Move(replica, other) => self.move_to(world, replica, other)?,
            Event::CopyPart(replica, other) => {
                let whole = world.replicas[other].disk.log.clone();
                let log = &mut world.replicas[replica].disk.log;
                (log.last.is_none() && log.ancestry == whole.ancestry).then_some(())?;
                let first =
                    whole.last.and(Some(LogId::new(Ballot { term: 0, node_id: id(0) }, 0)))?;
                *log = Log { last: Some(first), commits: BTreeSet::new(), ..whole };
            }
            Event::Copy(replica, other) => {
                let [own, whole] = [replica, other].map(|it| &world.replicas[it].disk.log);
                let is_ahead = own.ancestry == whole.ancestry && own.last < whole.last;
                (is_ahead && whole.summary().is_whole() && world.replicas[other].floor.is_some())
                    .then_some(())?;
                let log = Log { term: own.term.max(whole.term), ..whole.clone() };
                let Replica { disk, leads, .. } = &mut world.replicas[replica];
                (*disk, *leads) = (Disk { log, ..Disk::default() }, false);
            }
            Event::Commit(quorum) => self.commit(world, quorum)?,
            Event::Grow(newcomer) => {
                let Replica { disk: Disk { log, .. }, leads, .. } = &world.replicas[0];
                let is_next = *leads && log.voters == Vec::from_iter(0..newcomer);
                let is_ready = |it: &Replica| it.disk.log.ledger() == log.ledger();
                let are_ready = world.replicas[..=newcomer].iter().all(is_ready);
                let is_behind =
                    world.replicas.iter().any(|it| is_ready(it) && it.disk.log.last > log.last);
                (is_next && are_ready && !is_behind).then_some(())?;
                let voters = Vec::from_iter(0..=newcomer);
                world
                    .append(0, &voters, |log| (log.voters, log.has_grown) = (voters.clone(), true));
            }
            Event::Recover(answering) => self.recover(world, answering)?,
            Event::Pledge(replica) => self.pledge(world, replica)?,
            Event::Found => self.found(world)?,
            Event::Choose(replica, keeper) => {
                let (own, kept) = (world.report(replica), world.report(keeper).summary);
                own.held().is_rival_of(&kept).then_some(())?;
                world.restart(replica);
                let [own, other] =
                    [replica, keeper].map(|it| world.replicas[it].disk.log.commits.clone());
                world.give_up(&own - &other);
                world.replicas[replica].disk.chosen = kept.ledger();
                world.orders += 1;
            }
            Event::TakeImage(replica) => {
                world.image = Some((replica, world.replicas[replica].disk.clone()));
            }
            Event::Restore => world.image.take().map(|(it, disk)| world.replace_disk(it, disk))?,
            Event::Wipe(replica) => world.replace_disk(replica, Disk::default()),
        }
        Some(())
    }
}

impl Model for Rules {
    type State = World;
    type Action = Event;

    fn init_states(&self) -> Vec<World> {
        let voters = if self.is_pilot { vec![0] } else { ALL.to_vec() };
        let start = LogId::new(Ballot { term: 0, node_id: id(0) }, 0);
        let ancestry = Some(Ancestry::new(ClusterId(1), None, 0, start));
        let mut world = World::default();
        let has_grown = !self.is_pilot;
        let log = Log {
            ancestry,
            last: Some(start),
            voters: voters.clone(),
            has_grown,
            ..Log::default()
        };
        for voter in voters {
            let disk = Disk { log: log.clone(), ..Disk::default() };
            world.replicas[voter] = Replica { disk, floor: Some(None), leads: voter == 0 };
        }
        vec![world]
    }

    fn actions(&self, world: &World, events: &mut Vec<Event>) {
        let (may_order, may_restore) = (world.orders < self.orders, world.restores < self.restores);
        for replica in ALL {
            let (others, is_running) = (
                ALL.into_iter().filter(|it| *it != replica),
                world.replicas[replica].floor.is_some(),
            );
            events.extend([Event::Restart(replica), Event::Pledge(replica)]);
            if is_running {
                let sources = others.clone().filter(|_| !self.is_pilot);
                events.extend(sources.map(|other| Event::CopyPart(replica, other)));
                events.extend(others.clone().map(|other| Event::Copy(replica, other)));
            } else {
                let heard = GROUPS.into_iter().chain([&[][..]]).filter(|it| !it.contains(&replica));
                events.extend(heard.map(|heard| Event::Rejoin(replica, heard)));
                events.extend(others.clone().map(|other| Event::Move(replica, other)));
            }
            events.extend(others.filter(|_| may_order).map(|other| Event::Choose(replica, other)));
            if may_restore && world.image.is_none() {
                events.extend([Event::TakeImage(replica), Event::Wipe(replica)]);
            }
        }
        events.extend([Event::Found, Event::Restore]);
        events.extend([1, 2].map(Event::Grow).into_iter().filter(|_| self.is_pilot));
        events.extend(GROUPS.map(Event::Recover).into_iter().filter(|_| may_order));
        let may_commit = world.spare_copies.len() < self.commits;
        events.extend(GROUPS.map(Event::Commit).into_iter().filter(|_| may_commit));
    }

    fn next_state(&self, world: &World, event: Event) -> Option<World> {
        let mut next = world.clone();
        self.apply(&mut next, event).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let is_safe = |_: &Self, world: &World| {
            let is_held = |commit| world.replicas.iter().any(|it| it.disk.holds(commit));
            let mut commits = world.spare_copies.iter().enumerate();
            commits.all(|(commit, spare_copies)| *spare_copies == 0 || is_held(commit))
        };
        let has_rejoined = |_: &Self, world: &World| {
            let has_copied = |Replica { disk: Disk { log, .. }, .. }: &Replica| {
                !log.commits.is_empty() && log.ancestry.iter().any(|it| !it.ancestors.is_empty())
            };
            world.replicas.iter().filter(|it| has_copied(it)).count() > 1
        };
        vec![
            Property::always(SAFE, is_safe),
            Property::sometimes("a new ledger commits", has_rejoined),
        ]
    }
}

const THREE: Rules =
    Rules { is_pilot: false, trusts_disks: false, commits: 1, orders: 1, restores: 1, bug: None };
const TRUSTING: Rules = Rules { trusts_disks: true, orders: 2, restores: 0, ..THREE };
const PILOT: Rules = Rules { is_pilot: true, commits: 2, orders: 0, ..THREE };

fn search(rules: Rules) -> impl Checker<Rules> {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let checked = rules.checker().threads(threads).spawn_bfs().join();
    println!("{} states", checked.unique_state_count());
    checked
}

#[test]
fn a_recovery_amid_restarts_and_a_restore_loses_only_what_its_order_gave_up() {
    search(THREE).assert_properties();
}

#[test]
fn nor_do_two_orders_on_trusted_disks_lose_more() {
    search(TRUSTING).assert_properties();
}

#[test]
fn a_pilot_that_grows_and_is_restored_loses_only_what_the_restore_removed() {
    search(PILOT).assert_properties();
}

#[test]
fn each_part_of_the_rule_is_needed() {
    for (bug, rules) in [
        (Bug::LeftOutQuorumGivesWay, THREE),
        (Bug::OldFilesGoAtOnce, THREE),
        (Bug::PledgesAreIgnored, TRUSTING),
        (Bug::PilotKeepsItsId, PILOT),
    ] {
        let events = search(Rules { bug: Some(bug), ..rules }).assert_any_discovery(SAFE);
        println!("{:?}", events.into_actions());
    }
}
