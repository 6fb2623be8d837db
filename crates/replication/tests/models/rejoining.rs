//! A model of Raft with the rule in `src/membership/rejoin.rs`, checked in every order of events.
//!
//! Each leader writes one entry, named by its ballot, so a log is a set of ballots. A vote or an
//! acknowledgement is given in one step and counted in any later one: that is how one from a
//! replica's previous run can still be in flight. Any number of replicas may restart, and a leader
//! that does loses an entry it had not synced. At most one at a time has lost what it *had* synced.

use stateright::{Model, Property};

use crate::search::{SAFE, Searchable, is_caught, is_safe};

const MAX_REPLICAS: usize = 5;

/// A term times the number of replicas, plus the candidate. Zero is no ballot.
type Ballot = u8;

/// A set of small numbers: replicas, or ballots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Set(u16);

impl Set {
    fn with(self, member: impl Into<usize>) -> Self {
        Self(self.0 | 1 << member.into())
    }

    fn has(self, member: impl Into<usize>) -> bool {
        self.with(member) == self
    }

    fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    fn last(self) -> Ballot {
        self.0.checked_ilog2().unwrap_or(0) as Ballot
    }

    fn up_to(self, last: Ballot) -> Self {
        Self(self.0 & ((2 << last) - 1))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate {
        votes: Set,
    },
    Leader {
        synced: Set,
    },
}

/// The second of a survey's two rounds. The first only fixes whose runs it is about.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Survey {
    heard: Set,
    ballot: Ballot,
    floor: Ballot,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    ballot: Ballot,
    log: Set,
    /// Whether the last entry is in memory only.
    unsynced: bool,
    role: Role,
    starting: bool,
    survey: Survey,
    floor: Ballot,
    /// Known to the checker and not to the replica: it has lost something, and not yet caught up.
    damaged: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Cluster {
    replicas: [Replica; MAX_REPLICAS],
    /// The log of each ballot that has won.
    won: Vec<Set>,
    committed: Set,
    campaigns: u8,
    restarts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Campaign(usize),
    Vote { by: usize, candidate: usize },
    Win(usize),
    Sync(usize),
    Append { leader: usize, to: usize },
    AppendAllButLast { leader: usize, to: usize },
    Commit(usize),
    Restart(usize),
    RestartOnOldDisk { replica: usize, ballot: Ballot, log: Set },
    Hear { asker: usize, from: usize },
}

#[derive(Clone, Copy, PartialEq)]
enum Trust {
    Never,
    /// Only a disk that says that it has caught up since it was last empty is trusted.
    CaughtUp,
    AnyWithALog,
}

#[derive(Clone, Copy)]
struct Rule {
    replicas: usize,
    /// How many other voters a survey must hear.
    must_hear: usize,
    raises_ballot: bool,
    keeps_floor: bool,
    compares_boots: bool,
    /// Which disks are believed without a survey.
    trusts: Trust,
    /// Whether a damaged disk may be an old copy, or only an empty one.
    old_disks: bool,
    /// Bounds on the search.
    campaigns: u8,
    restarts: u8,
    may_campaign: Set,
    may_restart: Set,
}

const THREE: Rule = Rule {
    replicas: 3,
    must_hear: 2,
    raises_ballot: true,
    keeps_floor: true,
    compares_boots: true,
    trusts: Trust::Never,
    old_disks: true,
    campaigns: 2,
    restarts: 3,
    // Two campaigns have at most two candidates, and it does not matter which two.
    may_campaign: Set(0b011),
    may_restart: Set(0b111),
};

const FIVE: Rule =
    Rule { replicas: 5, must_hear: 4, restarts: 1, may_restart: Set(0b00110), ..THREE };

impl Rule {
    fn is_quorum(&self, replicas: Set) -> bool {
        replicas.len() > self.replicas / 2
    }

    fn raft_events(&self, cluster: &Cluster, me: usize, events: &mut Vec<Event>) {
        let own = cluster.replicas[me];
        let others = cluster.replicas[..self.replicas].iter().enumerate();
        let willing =
            others.filter(|(id, other)| *id != me && !other.starting && other.ballot <= own.ballot);
        let eligible = !own.starting && own.floor == 0 && self.may_campaign.has(me);
        if eligible && !own.unsynced && cluster.campaigns < self.campaigns {
            events.push(Event::Campaign(me));
        }
        match own.role {
            Role::Follower => {}
            Role::Candidate { votes } if self.is_quorum(votes) => events.push(Event::Win(me)),
            Role::Candidate { .. } => events.extend(
                willing
                    .filter(|(_, voter)| own.log.last() >= voter.log.last().max(voter.floor))
                    .map(|(by, _)| Event::Vote { by, candidate: me }),
            ),
            Role::Leader { synced } => {
                // Only a rule that trusts disks can be misled by one that is half filled.
                let empty = |it: &Replica| self.trusts != Trust::Never && it.log == Set::default();
                let filling = willing.clone().filter(|(_, other)| empty(other));
                events.extend(filling.map(|(to, _)| Event::AppendAllButLast { leader: me, to }));
                events.extend(willing.map(|(to, _)| Event::Append { leader: me, to }));
                events.extend(own.unsynced.then_some(Event::Sync(me)));
                events.extend(self.is_quorum(synced).then_some(Event::Commit(me)));
            }
        }
    }

    /// An old disk has any earlier ballot and any earlier log. The oldest is an empty one.
    fn restart_events(&self, cluster: &Cluster, me: usize, events: &mut Vec<Event>) {
        events.push(Event::Restart(me));
        if cluster.replicas.iter().enumerate().any(|(id, other)| id != me && other.damaged) {
            return;
        }
        let own = cluster.replicas[me];
        let logs = cluster.won.iter().copied().filter(|log| log.last() <= own.log.last());
        for log in logs.filter(|_| self.old_disks).chain([Set::default()]) {
            for ballot in [log.last(), if self.old_disks { own.ballot } else { 0 }] {
                events.push(Event::RestartOnOldDisk { replica: me, ballot, log });
            }
        }
    }

    fn restart(&self, cluster: &mut Cluster, me: usize, ballot: Ballot, log: Set, damaged: bool) {
        cluster.restarts += 1;
        let trusted = match self.trusts {
            Trust::Never => false,
            // An old copy was made of a disk that had caught up, and says so.
            Trust::CaughtUp => !damaged || (self.old_disks && log != Set::default()),
            Trust::AnyWithALog => log != Set::default(),
        };
        let starting = self.must_hear > 0 && !trusted;
        cluster.replicas[me] = Replica { ballot, log, starting, damaged, ..Replica::default() };
        for asker in &mut cluster.replicas {
            if self.compares_boots && !asker.survey.heard.has(me) {
                asker.survey = Survey::default();
            }
        }
    }

    fn hear(&self, asker: &mut Replica, from: usize, report: Replica) {
        let Survey { heard, ballot, floor } = &mut asker.survey;
        *heard = heard.with(from);
        *ballot = report.ballot.max(*ballot);
        *floor = report.log.last().max(*floor);
        if heard.len() < self.must_hear {
            return;
        }
        let Survey { ballot, floor, .. } = std::mem::take(&mut asker.survey);
        if std::mem::take(&mut asker.starting) {
            asker.ballot = asker.ballot.max(if self.raises_ballot { ballot } else { 0 });
            asker.floor = if self.keeps_floor { floor } else { 0 };
        }
        asker.floor = asker.floor.min(floor);
    }
}

impl Replica {
    /// Saving a ballot syncs all that came before it.
    fn follow(&mut self, ballot: Ballot) {
        (self.ballot, self.role, self.unsynced) = (ballot, Role::Follower, false);
    }

    fn count(&mut self, replica: usize) {
        if let Role::Candidate { votes: set } | Role::Leader { synced: set } = &mut self.role {
            *set = set.with(replica);
        }
    }

    fn drop_floor_if_reached(&mut self) {
        if !self.starting && self.log.last() >= self.floor {
            (self.floor, self.survey, self.damaged) = (0, Survey::default(), false);
        }
    }
}

impl Searchable for Rule {}

impl Model for Rule {
    type State = Cluster;
    type Action = Event;

    fn init_states(&self) -> Vec<Cluster> {
        vec![Cluster::default()]
    }

    fn actions(&self, cluster: &Cluster, events: &mut Vec<Event>) {
        for (me, own) in cluster.replicas[..self.replicas].iter().enumerate() {
            self.raft_events(cluster, me, events);
            if cluster.restarts < self.restarts && self.may_restart.has(me) {
                self.restart_events(cluster, me, events);
            }
            if own.starting || own.floor > 0 {
                let unheard =
                    (0..self.replicas).filter(|id| *id != me && !own.survey.heard.has(*id));
                events.extend(unheard.map(|from| Event::Hear { asker: me, from }));
            }
        }
    }

    fn next_state(&self, before: &Cluster, event: Event) -> Option<Cluster> {
        let (mut cluster, old) = (before.clone(), &before.replicas);
        let new = &mut cluster.replicas;
        match event {
            Event::Campaign(me) => {
                let term = old[me].ballot as usize / self.replicas + 1;
                new[me].follow((term * self.replicas + me) as Ballot);
                new[me].role = Role::Candidate { votes: Set::default().with(me) };
                cluster.campaigns += 1;
            }
            Event::Vote { by, candidate } => {
                new[by].follow(old[candidate].ballot);
                new[candidate].count(by);
            }
            Event::Win(me) => {
                new[me].log = old[me].log.with(old[me].ballot);
                (new[me].role, new[me].unsynced) = (Role::Leader { synced: Set::default() }, true);
                cluster.won.push(new[me].log);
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
            Event::AppendAllButLast { leader, to } => {
                new[to].follow(old[leader].ballot);
                new[to].log = old[leader].log.up_to(old[leader].ballot - 1);
            }
            Event::Commit(me) => cluster.committed = before.committed.with(old[me].ballot),
            Event::Restart(me) => {
                let Replica { ballot, log, unsynced, damaged, .. } = old[me];
                let log = if unsynced { log.up_to(log.last() - 1) } else { log };
                self.restart(&mut cluster, me, ballot, log, damaged);
            }
            Event::RestartOnOldDisk { replica, ballot, log } => {
                self.restart(&mut cluster, replica, ballot, log, true);
            }
            Event::Hear { asker, from } => self.hear(&mut new[asker], from, old[from]),
        }
        cluster.replicas.iter_mut().for_each(Replica::drop_floor_if_reached);
        Some(cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, cluster: &Cluster| {
                let mut ballots = Set::default();
                cluster.won.iter().all(|log| {
                    let first_win = !ballots.has(log.last());
                    ballots = ballots.with(log.last());
                    first_win && cluster.committed.up_to(log.last()).0 & !log.0 == 0
                })
            }),
            Property::sometimes(RECOVERS, |rule: &Rule, cluster: &Cluster| {
                let whole = |replica: &Replica| !replica.starting && !replica.damaged;
                let rejoined =
                    cluster.restarts == rule.restarts && cluster.replicas.iter().all(whole);
                rejoined && cluster.committed.len() == 2
            }),
        ]
    }
}

const RECOVERS: &str = "everyone rejoins, and a second leader commits";

#[test]
fn three_voters_lose_nothing_over_three_restarts() {
    is_safe(THREE);
}

#[test]
fn three_voters_lose_nothing_over_three_elections() {
    is_safe(Rule { campaigns: 3, restarts: 1, may_campaign: Set(0b111), ..THREE });
}

#[test]
fn five_voters_lose_nothing() {
    is_safe(FIVE);
}

const TRUSTING: Rule =
    Rule { trusts: Trust::CaughtUp, old_disks: false, campaigns: 3, restarts: 2, ..THREE };

#[test]
fn trusting_a_disk_that_has_caught_up_loses_nothing_where_disks_are_never_old() {
    is_safe(TRUSTING);
}

#[test]
fn trusting_an_old_disk_loses_a_commit() {
    is_caught(Rule { old_disks: true, restarts: 1, ..TRUSTING });
}

#[test]
fn trusting_a_disk_that_is_still_catching_up_loses_a_commit() {
    is_caught(Rule { trusts: Trust::AnyWithALog, ..TRUSTING });
}

#[test]
fn plain_raft_is_safe_while_no_one_restarts() {
    is_safe(Rule { must_hear: 0, restarts: 0, ..THREE });
}

#[test]
fn without_the_rule_an_old_disk_loses_a_commit() {
    is_caught(Rule { must_hear: 0, restarts: 1, ..THREE });
}

#[test]
fn without_the_floor_a_forgotten_entry_loses_a_commit() {
    is_caught(Rule { keeps_floor: false, restarts: 1, ..THREE });
}

#[test]
fn without_raising_the_ballot_a_forgotten_vote_loses_a_commit() {
    is_caught(Rule { raises_ballot: false, restarts: 1, may_restart: Set(0b100), ..THREE });
}

#[test]
fn without_comparing_boot_ids_a_leader_that_restarts_mid_survey_loses_a_commit() {
    is_caught(Rule { compares_boots: false, ..THREE });
}

#[test]
fn hearing_only_a_majority_of_five_loses_a_commit() {
    is_caught(Rule { must_hear: 3, ..FIVE });
}
