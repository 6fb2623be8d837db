//! Generated rollbacks, in which one replica is left with a later disk than the others.

use draftmesh_replication::Error;
use protocol::cluster::Awaited;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::branches::keep;
use crate::cluster::{COMPACT_EVERY, Cluster, ms};
use crate::random_faults::for_seeds;
use crate::rollbacks::begin_timeline;

const LATER: &str = "only on the later disk";
const SINCE: &str = "since the rollback";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Role {
    Voter,
    Learner,
    Witness,
}

/// How the later disk meets the others.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Meeting {
    NeverStopped,
    PutBack,
    PutBackOutOfReach,
}

#[derive(Debug)]
struct Case {
    role: Role,
    meeting: Meeting,
    trust_disk: bool,
    /// Each restart between the images and the rollback takes the later disk to a later term.
    restarts: u32,
    /// Whether the logs are compacted before the rollback, and after it.
    compacts: [bool; 2],
    writes_since: bool,
}

impl Case {
    fn new(seed: u64) -> Self {
        let random = &mut SmallRng::seed_from_u64(seed);
        let meetings = [Meeting::NeverStopped, Meeting::PutBack, Meeting::PutBackOutOfReach];
        let role = [Role::Voter, Role::Learner, Role::Witness][seed as usize % 3];
        let meeting = meetings[seed as usize / 3 % 3];
        // Otherwise two of three voters would not go on without the third.
        let must_trust = (role, meeting) == (Role::Voter, Meeting::NeverStopped);
        let case = Self {
            role,
            meeting,
            trust_disk: must_trust || seed / 9 % 2 == 1,
            restarts: *[0, 1, 1, 3].choose(random).unwrap(),
            compacts: [random.random_bool(0.3), random.random_bool(0.3)],
            writes_since: random.random(),
        };
        println!("{case:?}");
        case
    }

    fn holder(&self) -> usize {
        if self.role == Role::Voter { 0 } else { 3 }
    }

    /// Returns once the later disk, which has the effects of `work`, can reach the others.
    fn roll_back(&self, seed: u64, work: impl FnOnce(&mut Cluster)) -> Cluster {
        let holder = self.holder();
        let mut cluster = Cluster::new(3.max(holder + 1), seed);
        let (all, others) = (cluster.anchors(), Vec::from_iter(cluster.others(holder)));
        all.clone().for_each(|any| cluster.configure(any, |it| it.trust_disk = self.trust_disk));
        if self.role == Role::Witness {
            cluster.configure(holder, |it| it.model = None);
        }
        cluster.recovers();
        begin_timeline(&mut cluster, 1, false);
        cluster.run(ms(1_000));
        cluster.allow_splits();
        let images = Vec::from_iter(all.clone().map(|any| cluster.disk(any).copy()));
        for restart in 0..self.restarts {
            all.clone().for_each(|any| cluster.kill(any));
            all.clone().for_each(|any| cluster.start(any));
            cluster.recovers();
            begin_timeline(&mut cluster, 10 + u64::from(restart), false);
        }
        work(&mut cluster);
        cluster.run(if self.compacts[0] { 2 * COMPACT_EVERY } else { ms(50) });

        let keeps_running = self.meeting == Meeting::NeverStopped;
        let restored = if keeps_running { others } else { Vec::from_iter(all) };
        restored.iter().for_each(|any| cluster.kill(*any));
        let later = cluster.disk(holder).copy();
        if keeps_running && self.role != Role::Learner {
            cluster.isolate(holder);
        }
        for &any in &restored {
            cluster.restart_after(any, |disk| disk.roll_back(&images[any]));
        }
        cluster.commits_through(&restored);
        begin_timeline(&mut cluster, 2, false);
        if self.writes_since {
            keep(&mut cluster, 1, SINCE);
        }
        cluster.run(if self.compacts[1] { 2 * COMPACT_EVERY } else { ms(50) });

        if self.meeting == Meeting::PutBackOutOfReach {
            cluster.isolate(holder);
        }
        if !keeps_running {
            cluster.restart_after(holder, |disk| disk.roll_back(&later));
            cluster.run(ms(3_000));
        }
        cluster.heal();
        cluster
    }

    /// Checks that all come to serve the ledger that went on, and that only the holder has restarted.
    fn assert_rejoins(&self, cluster: &mut Cluster, reason: &Error) {
        cluster.commits_through(&Vec::from_iter(cluster.anchors()));
        cluster.run(ms(3_000));
        let expected = Vec::from_iter(self.writes_since.then_some(SINCE));
        assert!(cluster.anchors().all(|any| cluster.state(any).kept == expected));
        let mut restarts = cluster.take_restarts();
        restarts.retain(|it| *it != (self.holder(), Error::Recovering));
        assert_eq!(restarts, [(self.holder(), reason.clone())]);
    }
}

#[test]
fn any_replica_keeps_a_write_that_the_others_have_lost_until_an_operator_accepts_the_loss() {
    for_seeds("0..18", |seed| {
        let case = Case::new(seed);
        let holder = case.holder();
        let mut cluster = case.roll_back(seed, |cluster| keep(cluster, holder, LATER));
        cluster.until(|it| matches!(it.awaited(holder), Some(Awaited::Choice(_))));
        cluster.always(ms(3_000), |it| !it.status(holder).serving);
        assert_eq!(cluster.stored(holder).kept, [LATER]);
        cluster.commits_through(&Vec::from_iter(cluster.others(holder)));
        begin_timeline(&mut cluster, 3, true);
        case.assert_rejoins(&mut cluster, &Error::GivenUp);
    });
}

#[test]
fn any_replica_rejoins_by_itself_after_a_rollback_that_lost_no_write() {
    for_seeds("0..18", |seed| {
        let case = Case::new(seed);
        let mut cluster = case.roll_back(seed, |cluster| cluster.run(ms(500)));
        case.assert_rejoins(&mut cluster, &Error::Superseded);
    });
}
