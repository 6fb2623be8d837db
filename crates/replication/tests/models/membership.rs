//! A model of the rule in `src/membership/rejoin.rs` while the voters change, checked in every order of events.
//!
//! As in `rejoining.rs`, votes and acknowledgements are counted arbitrarily late, a leader can
//! lose an entry that it had not synced, and one replica at a time can lose what it had. That model
//! shows why a survey needs two rounds; here it takes one step, and the question is whom it asks.

use stateright::{Model, Property};

use crate::search::{SAFE, Searchable, is_caught, is_safe};

const REPLICAS: usize = 4;
const MAX_STAGES: u8 = 8;

/// A term times the number of replicas, plus the candidate.
type Ballot = u8;
/// A ballot times `MAX_STAGES`, plus the membership in force. A newer entry is a larger number.
type Entry = u8;
/// One bit for each replica.
type Replicas = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Log(u128);

impl Log {
    /// Holds only the first membership, as a founder's command line does.
    const EMPTY: Self = Self(1);

    fn last(self) -> Entry {
        self.0.ilog2() as Entry
    }

    fn ballot(self) -> Ballot {
        self.last() / MAX_STAGES
    }

    fn stage(self) -> u8 {
        self.last() % MAX_STAGES
    }

    fn with(self, ballot: Ballot, stage: u8) -> Self {
        Self(self.0 | 1 << (ballot * MAX_STAGES + stage))
    }

    fn shortened(self) -> Self {
        Self(self.0 & !(1 << self.last()) | 1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Role {
    Starting,
    Follower,
    Candidate { votes: Replicas },
    Leader { synced: Replicas, committed: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Replica {
    ballot: Ballot,
    log: Log,
    role: Role,
    unsynced: bool,
    floor: Entry,
    /// The replica has lost something that it had synced. The checker knows this, but the replica
    /// does not.
    damaged: bool,
    /// It is damaged, and a survey of its has left out a voter.
    needs_commit: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Cluster {
    replicas: [Replica; REPLICAS],
    /// The first log of each ballot that has won.
    won: Vec<Log>,
    committed: u128,
    /// The entries that have been written since a disk was last damaged, while that matters.
    fresh: u128,
    campaigns: u8,
    restarts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Event {
    Campaign(usize),
    Vote {
        by: usize,
        candidate: usize,
    },
    Win(usize),
    Sync(usize),
    Append {
        leader: usize,
        to: usize,
    },
    /// With no leader's help, a replica takes the start of a log that is ahead of its own.
    Copy {
        by: usize,
        from: usize,
        log: Log,
    },
    Commit(usize),
    ChangeMembers(usize),
    Restart(usize),
    RestartOnOldDisk(usize, Log),
    TakePart {
        replica: usize,
        ballot: Ballot,
        floor: Entry,
        is_partial: bool,
    },
}

#[derive(Clone, Copy)]
pub(crate) struct Rule {
    pub(crate) replicas: usize,
    /// Each membership in turn, as two sets with a bit for each replica: the voters, and the members
    /// that a restarted voter must hear from.
    pub(crate) stages: &'static [(Replicas, Replicas)],
    /// The stages in which the voters are locked, so that a survey may leave some out.
    pub(crate) locked: &'static [u8],
    /// How many it may leave out.
    pub(crate) most_unheard: u32,
    /// Whether a disk that such a survey admits counts as damaged until it holds a later commit.
    pub(crate) awaits_commit: bool,
    /// For each stage, those that it may leave out. Any may be if this is empty.
    pub(crate) excused: &'static [Replicas],
    /// Whether such a survey counts only replicas whose disks no longer count as damaged.
    pub(crate) hears_only_sound: bool,
    /// How many disks may be damaged at one time.
    pub(crate) most_damaged: u32,
    /// Whether a learner needs a leader to confirm that it is one, or believes any replica's
    /// report.
    pub(crate) learners_register: bool,
    /// Whether a leader leaves its own demotion to a successor.
    pub(crate) leaders_resign: bool,
    /// Whether a voter that has the entry that demotes it may still campaign, as in openraft.
    pub(crate) demoted_campaign: bool,
    pub(crate) copies: Copies,
    pub(crate) campaigns: u8,
    pub(crate) restarts: u8,
}

/// Which logs a voter may copy from another: see `src/elections/longer_logs.rs`.
#[derive(Clone, Copy)]
pub(crate) enum Copies {
    None,
    WithALaterLastEntry,
    WithAsManyEntries,
}

pub(crate) const PROMOTION: Rule = Rule {
    replicas: 4,
    stages: &[(0b0111, 0b0111), (0b0111, 0b1111), (0b1111, 0b1111)],
    locked: &[],
    most_unheard: 1,
    awaits_commit: true,
    excused: &[],
    hears_only_sound: false,
    most_damaged: 1,
    learners_register: true,
    leaders_resign: true,
    demoted_campaign: false,
    copies: Copies::None,
    campaigns: 2,
    restarts: 1,
};

const DEMOTION: Rule =
    Rule { stages: &[(0b1111, 0b1111), (0b0111, 0b1111), (0b0111, 0b0111)], ..PROMOTION };

const THREE_TO_TWO: Rule =
    Rule { stages: &[(0b0111, 0b0111), (0b0011, 0b0111), (0b0011, 0b0011)], ..PROMOTION };

/// A sequence of memberships in which replica 2 is taken for dead and loses its vote, though it may
/// be alive, and then gets it back.
const DEAD_AND_BACK: Rule = Rule {
    stages: &[(0b111, 0b111), (0b011, 0b111), (0b011, 0b011), (0b011, 0b111), (0b111, 0b111)],
    replicas: 3,
    ..PROMOTION
};

const REPLACEMENT: Rule = Rule {
    stages: &[(0b0111, 0b0111), (0b0111, 0b1111), (0b1111, 0b1111), (0b1011, 0b1111)],
    campaigns: 1,
    ..PROMOTION
};

fn has(replicas: Replicas, replica: usize) -> bool {
    replicas & 1 << replica != 0
}

fn those(cluster: &Cluster, are: impl Fn(&Replica) -> bool) -> Replicas {
    (0..REPLICAS).filter(|&id| are(&cluster.replicas[id])).map(|id| 1 << id).sum()
}

impl Rule {
    fn voters(&self, log: Log) -> Replicas {
        self.stages[log.stage() as usize].0
    }

    fn consulted(&self, log: Log) -> Replicas {
        self.stages[log.stage() as usize].1
    }

    fn is_quorum(&self, replicas: Replicas, log: Log) -> bool {
        2 * (replicas & self.voters(log)).count_ones() > self.voters(log).count_ones()
    }

    fn raft_events(&self, cluster: &Cluster, me: usize, events: &mut Vec<Event>) {
        let own = cluster.replicas[me];
        let willing = those(cluster, |it| it.role != Role::Starting && it.ballot <= own.ballot);
        let willing = (0..self.replicas).filter(|&id| id != me && has(willing, id));
        let eligible = own.role != Role::Starting && own.floor == 0 && !own.unsynced;
        let voted_before = has(self.stages[own.log.stage().saturating_sub(1) as usize].0, me);
        let may_lead = has(self.voters(own.log), me) || (voted_before && self.demoted_campaign);
        if eligible && may_lead && cluster.campaigns < self.campaigns {
            events.push(Event::Campaign(me));
        }
        match own.role {
            Role::Starting | Role::Follower => {}
            Role::Candidate { votes } if self.is_quorum(votes, own.log) => {
                events.push(Event::Win(me));
            }
            Role::Candidate { .. } => {
                let able = those(cluster, |it| own.log.last() >= it.log.last().max(it.floor));
                let voters = willing.filter(|&id| has(able & self.voters(own.log), id));
                events.extend(voters.map(|by| Event::Vote { by, candidate: me }));
            }
            Role::Leader { synced, committed } => {
                let next = self.stages.get(usize::from(own.log.stage()) + 1).filter(|_| committed);
                let more = next.is_some_and(|(voters, _)| has(*voters, me) || !self.leaders_resign);
                events.extend(willing.map(|to| Event::Append { leader: me, to }));
                events.extend(own.unsynced.then_some(Event::Sync(me)));
                events.extend(self.is_quorum(synced, own.log).then_some(Event::Commit(me)));
                events.extend((more && !own.unsynced).then_some(Event::ChangeMembers(me)));
            }
        }
    }

    /// A copy may break off after any entry.
    fn copy_events(&self, cluster: &Cluster, by: usize, events: &mut Vec<Event>) {
        let own = cluster.replicas[by];
        let sources = those(cluster, |it| match self.copies {
            _ if it.role == Role::Starting || own.role == Role::Starting => false,
            Copies::None => false,
            Copies::WithALaterLastEntry => it.log.last() > own.log.last(),
            Copies::WithAsManyEntries => it.log.0.count_ones() >= own.log.0.count_ones(),
        });
        for from in (0..self.replicas).filter(|from| has(sources, *from)) {
            let whole = cluster.replicas[from].log;
            let starts = std::iter::successors(Some(whole), |it| Some(it.shortened()));
            let news = starts.take_while(|it| it.0 & !own.log.0 != 0);
            events.extend(news.map(|log| Event::Copy { by, from, log }));
        }
    }

    /// Any replica's log may be the longest that the survey has come across.
    fn survey_events(&self, cluster: &Cluster, me: usize, events: &mut Vec<Event>) {
        let own = cluster.replicas[me];
        for best in
            cluster.replicas[..self.replicas].iter().filter(|it| it.log.last() >= own.log.last())
        {
            let consulted = self.consulted(best.log);
            if !has(consulted, me) {
                let loyal =
                    those(cluster, |it| it.role != Role::Starting && it.ballot == best.ballot);
                let confirms = matches!(best.role, Role::Leader { committed: true, .. })
                    && self.is_quorum(loyal, best.log);
                if confirms || !self.learners_register {
                    let (ballot, floor) = (best.ballot, best.log.last());
                    events.push(Event::TakePart { replica: me, ballot, floor, is_partial: false });
                }
                continue;
            }
            let others = consulted & !(1 << me);
            let is_locked = self.locked.contains(&best.log.stage());
            let fewest = others.count_ones() - if is_locked { self.most_unheard } else { 0 };
            for heard in (1..=others).filter(|it| it & !others == 0 && it.count_ones() >= fewest) {
                let asked = (0..REPLICAS).filter(|&id| has(heard, id));
                let reports = asked.map(|id| cluster.replicas[id]);
                let ballot = reports.clone().map(|it| it.ballot).max().unwrap();
                let floor = reports.map(|it| it.log.last()).max().unwrap();
                let is_partial = heard != others;
                let in_doubt = those(cluster, |it| it.role == Role::Starting || it.damaged);
                let is_enough = !(is_partial && self.hears_only_sound) || heard & in_doubt == 0;
                let excused = self.excused.get(usize::from(best.log.stage())).unwrap_or(&others);
                if floor <= best.log.last() && is_enough && others & !heard & !excused == 0 {
                    events.push(Event::TakePart { replica: me, ballot, floor, is_partial });
                }
            }
        }
    }

    /// Lets the replicas that have caught up campaign, and another disk be damaged.
    fn heal(&self, cluster: &mut Cluster) {
        let damage_matters = cluster.restarts < self.restarts || self.hears_only_sound;
        for it in cluster.replicas.iter_mut().filter(|it| it.role != Role::Starting) {
            it.needs_commit &= damage_matters && it.log.0 & cluster.committed & cluster.fresh == 0;
            if it.log.last() >= it.floor {
                (it.floor, it.damaged) = (0, it.needs_commit);
            }
        }
        // Forgetting what no later event depends on keeps the search small.
        if those(cluster, |it| it.damaged) == 0 || !damage_matters || self.locked.is_empty() {
            cluster.fresh = 0;
        }
    }
}

impl Replica {
    fn follow(&mut self, ballot: Ballot) {
        (self.ballot, self.role, self.unsynced) = (ballot, Role::Follower, false);
    }

    fn write(&mut self, stage: u8) {
        self.log = self.log.with(self.ballot, stage);
        (self.role, self.unsynced) = (Role::Leader { synced: 0, committed: false }, true);
    }

    fn count(&mut self, replica: usize) {
        if let Role::Candidate { votes: set } | Role::Leader { synced: set, .. } = &mut self.role {
            *set |= 1 << replica;
        }
    }

    fn restart(&mut self, log: Log) {
        *self = Self {
            log,
            role: Role::Starting,
            unsynced: false,
            floor: 0,
            needs_commit: false,
            ..*self
        };
    }
}

impl Searchable for Rule {}

impl Model for Rule {
    type State = Cluster;
    type Action = Event;

    /// Replica 0 leads, and everyone has its first entry.
    fn init_states(&self) -> Vec<Cluster> {
        let ballot = REPLICAS as Ballot;
        let (log, role) = (Log::EMPTY.with(ballot, 0), Role::Follower);
        let [unsynced, damaged, needs_commit] = [false; 3];
        let mut replicas =
            [Replica { ballot, log, role, unsynced, floor: 0, damaged, needs_commit }; REPLICAS];
        replicas[0].role = Role::Leader { synced: 0b1111, committed: true };
        vec![Cluster {
            replicas,
            won: vec![log],
            committed: log.0,
            fresh: 0,
            campaigns: 0,
            restarts: 0,
        }]
    }

    fn actions(&self, cluster: &Cluster, events: &mut Vec<Event>) {
        for (me, own) in cluster.replicas[..self.replicas].iter().enumerate() {
            self.raft_events(cluster, me, events);
            self.copy_events(cluster, me, events);
            if own.role == Role::Starting || own.floor > 0 {
                self.survey_events(cluster, me, events);
            }
            if cluster.restarts < self.restarts {
                events.push(Event::Restart(me));
                if (those(cluster, |it| it.damaged) & !(1 << me)).count_ones() < self.most_damaged {
                    let old = [Log::EMPTY, own.log.shortened(), own.log];
                    events.extend(old.map(|log| Event::RestartOnOldDisk(me, log)));
                }
            }
        }
    }

    fn next_state(&self, before: &Cluster, event: Event) -> Option<Cluster> {
        let (mut cluster, old) = (before.clone(), &before.replicas);
        let new = &mut cluster.replicas;
        match event {
            Event::Campaign(me) => {
                let term = old[me].ballot as usize / REPLICAS + 1;
                new[me].follow((term * REPLICAS + me) as Ballot);
                new[me].role = Role::Candidate { votes: 1 << me };
                cluster.campaigns += 1;
            }
            Event::Vote { by, candidate } => {
                new[by].follow(old[candidate].ballot);
                new[candidate].count(by);
            }
            Event::Win(me) => {
                new[me].write(old[me].log.stage());
                cluster.won.push(new[me].log);
                cluster.fresh |= 1 << new[me].log.last();
            }
            Event::Sync(me) => {
                new[me].unsynced = false;
                new[me].count(me);
            }
            Event::Append { leader, to } => {
                new[to].follow(old[leader].ballot);
                new[to].log = old[leader].log;
                new[leader].count(to);
            }
            // The real ballot is higher still, which only makes the replica refuse more.
            Event::Copy { by, from, log } => {
                new[by].follow(old[by].ballot.max(old[from].log.ballot()));
                new[by].log = log;
            }
            Event::Commit(me) => {
                new[me].role = Role::Leader { synced: 0b1111, committed: true };
                cluster.committed |= 1 << old[me].log.last();
            }
            Event::ChangeMembers(me) => {
                new[me].write(old[me].log.stage() + 1);
                cluster.fresh |= 1 << new[me].log.last();
            }
            Event::Restart(me) => {
                let Replica { log, unsynced, .. } = old[me];
                new[me].restart(if unsynced { log.shortened() } else { log });
                cluster.restarts += 1;
            }
            Event::RestartOnOldDisk(me, log) => {
                new[me].restart(log);
                (new[me].ballot, new[me].damaged) = (log.ballot(), true);
                (cluster.restarts, cluster.fresh) = (before.restarts + 1, 0);
            }
            Event::TakePart { replica, ballot, floor, is_partial } => {
                let own = &mut new[replica];
                own.needs_commit |= own.damaged && is_partial && self.awaits_commit;
                if own.role == Role::Starting {
                    own.follow(own.ballot.max(ballot));
                    own.floor = floor;
                }
                own.floor = own.floor.min(floor);
            }
        }
        self.heal(&mut cluster);
        Some(cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, cluster: &Cluster| {
                cluster.won.iter().enumerate().all(|(place, log)| {
                    let first = cluster.won[..place].iter().all(|it| it.ballot() != log.ballot());
                    let earlier = (1 << (log.ballot() * MAX_STAGES)) - 1;
                    first && cluster.committed & earlier & !log.0 == 0
                })
            }),
            Property::sometimes(FINISHES, |rule: &Rule, cluster: &Cluster| {
                let last = Log(cluster.committed);
                let changed = usize::from(last.stage()) + 1 == rule.stages.len();
                let whole = those(cluster, |it| it.role == Role::Starting || it.damaged) == 0;
                changed && whole && cluster.restarts == rule.restarts && cluster.won.len() > 1
            }),
        ]
    }
}

const FINISHES: &str = "the change is committed, with restarts and a new leader on the way";

#[test]
fn a_promotion_loses_nothing() {
    is_safe(PROMOTION);
    is_safe(REPLACEMENT);
}

#[test]
fn a_demotion_loses_nothing() {
    is_safe(DEMOTION);
    is_safe(THREE_TO_TWO);
}

#[test]
fn a_voter_that_is_taken_for_dead_loses_its_vote_and_regains_it_with_nothing_lost() {
    is_safe(DEAD_AND_BACK);
    is_safe(Rule { campaigns: 1, restarts: 2, ..DEAD_AND_BACK });
}

#[test]
fn a_voter_that_is_taken_for_dead_loses_nothing_over_two_campaigns_and_two_restarts() {
    is_safe(Rule { restarts: 2, ..DEAD_AND_BACK });
}

#[test]
fn ceasing_to_wait_for_a_dead_voter_that_keeps_its_vote_loses_a_commit() {
    is_caught(Rule { stages: &[(0b111, 0b111), (0b111, 0b011)], ..DEAD_AND_BACK });
}

#[test]
fn giving_a_vote_back_before_its_holder_is_consulted_loses_a_commit() {
    let stages = &[(0b111, 0b111), (0b011, 0b111), (0b011, 0b011), (0b111, 0b111)];
    is_caught(Rule { stages, ..DEAD_AND_BACK });
}

/// With a second campaign as well these take 90 million states, which `journal/membership.md` records.
#[test]
fn no_change_loses_anything_to_a_second_restart() {
    for rule in [PROMOTION, DEMOTION, THREE_TO_TWO, REPLACEMENT] {
        is_safe(Rule { campaigns: 1, restarts: 2, ..rule });
    }
}

#[test]
fn promoting_a_replica_that_is_not_yet_consulted_loses_a_commit() {
    is_caught(Rule { stages: &[(0b0111, 0b0111), (0b1111, 0b1111)], ..PROMOTION });
}

#[test]
fn ceasing_to_consult_a_voter_as_it_is_demoted_loses_a_commit() {
    is_caught(Rule { stages: &[(0b1111, 0b1111), (0b0111, 0b0111)], ..DEMOTION });
}

#[test]
fn believing_any_report_that_one_is_a_learner_loses_a_commit() {
    is_caught(Rule { learners_register: false, ..REPLACEMENT });
}

#[test]
fn a_leader_that_demotes_itself_loses_a_commit() {
    is_caught(Rule { leaders_resign: false, ..DEMOTION });
}

#[test]
fn a_demoted_voter_that_campaigns_loses_a_commit() {
    is_caught(Rule { demoted_campaign: true, campaigns: 1, ..DEMOTION });
}

#[test]
fn copying_a_log_with_a_later_last_entry_loses_nothing() {
    let copies = Copies::WithALaterLastEntry;
    is_safe(Rule { copies, ..DEAD_AND_BACK });
    is_safe(Rule { copies, campaigns: 1, restarts: 2, ..DEAD_AND_BACK });
}

#[test]
#[ignore = "takes minutes"]
fn nor_does_it_among_four_replicas() {
    for rule in [PROMOTION, DEMOTION, REPLACEMENT] {
        is_safe(Rule { copies: Copies::WithALaterLastEntry, campaigns: 1, restarts: 2, ..rule });
    }
}

#[test]
fn copying_a_log_that_only_has_as_many_entries_loses_a_commit() {
    is_caught(Rule { copies: Copies::WithAsManyEntries, restarts: 0, ..PROMOTION });
}
