//! Releases of a toy machine, swapped one replica at a time under writes, in simulated time.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::rc::Rc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use draftmesh_replication::{Disk, Error, Machine, MemoryDisk, Replica, Settings, operator};
use link::{Identity, Links, Simulated};
use model::Fingerprint;
use protocol::AnchorId;
use serde::{Deserialize, Deserializer, Serialize};
use tokio::time::sleep;
use turmoil::Sim;

const COMPACT_EVERY: Duration = Duration::from_secs(1);

/// Version 1 keeps a sum. Version 2 also counts the terms that are added under it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Sums {
    sum: u64,
    terms: u64,
}

/// What a test can see of one run.
#[derive(Clone, Default)]
struct Seen(Arc<Mutex<(Sums, u32)>>);

/// The release that knows only version 1, and so has no count in its snapshots.
struct First(Seen);

impl Machine for First {
    const VERSION: u32 = 1;

    type Command = u64;
    type Outcome = ();
    type Snapshot = u64;

    fn apply(&mut self, term: u64) {
        self.0.0.lock().unwrap().0.sum += term;
    }

    fn set_version(&mut self, version: u32) {
        self.0.0.lock().unwrap().1 = version;
    }

    fn snapshot(&self) -> u64 {
        self.0.0.lock().unwrap().0.sum
    }

    fn restore(&mut self, sum: u64) {
        self.0.0.lock().unwrap().0.sum = sum;
    }

    fn twin(&self) -> impl Machine<Command = u64, Snapshot = u64> {
        Self(Seen::default())
    }
}

/// A release that reads the versions from `OLDEST` to `NEWEST`, and serves from `SERVED` on.
struct Later<const OLDEST: u32, const SERVED: u32, const NEWEST: u32>(Seen);

impl<const OLDEST: u32, const SERVED: u32, const NEWEST: u32> Machine
    for Later<OLDEST, SERVED, NEWEST>
{
    const VERSION: u32 = NEWEST;
    const OLDEST_VERSION: u32 = OLDEST;
    const OLDEST_SERVED_VERSION: u32 = SERVED;

    type Command = u64;
    type Outcome = ();
    type Snapshot = Sums;

    fn apply(&mut self, term: u64) {
        let (sums, version) = &mut *self.0.0.lock().unwrap();
        sums.sum += term;
        sums.terms += u64::from(*version >= 2);
    }

    fn set_version(&mut self, version: u32) {
        self.0.0.lock().unwrap().1 = version;
    }

    fn snapshot(&self) -> Sums {
        self.0.0.lock().unwrap().0
    }

    fn restore(&mut self, sums: Sums) {
        self.0.0.lock().unwrap().0 = sums;
    }

    fn write_snapshot(sums: &Sums, version: u32, mut sink: impl Write) -> io::Result<()> {
        let bytes = if version == 1 { protocol::encode(&sums.sum) } else { protocol::encode(sums) };
        sink.write_all(&bytes)
    }

    fn read_snapshot<'de, D: Deserializer<'de>>(source: D, version: u32) -> Result<Sums, D::Error> {
        match version {
            1 => u64::deserialize(source).map(|sum| Sums { sum, terms: 0 }),
            _ => Sums::deserialize(source),
        }
    }

    fn twin(&self) -> impl Machine<Command = u64, Snapshot = Sums> {
        Self(Seen::default())
    }
}

#[derive(Clone, Copy, Default)]
enum Release {
    #[default]
    First,
    Second,
    /// It has dropped version 1.
    Third,
    /// It reads version 1 but does not serve from it, and also knows version 3.
    Raising,
}

#[derive(Default)]
struct Host {
    release: Release,
    disk: MemoryDisk,
    seen: Seen,
    failure: Option<Error>,
    runs: u64,
    acknowledged: u64,
}

struct Cluster {
    sim: Sim<'static>,
    hosts: Vec<Rc<RefCell<Host>>>,
}

fn name(anchor: usize) -> String {
    format!("anchor-{anchor}")
}

async fn run<M: Machine<Command = u64>>(
    settings: Settings,
    machine: M,
    host: &RefCell<Host>,
) -> Result<(), Error> {
    let links = Links::new(Arc::new(Simulated), Identity::unchecked());
    let mut incoming = links.listen(&settings.anchors[&settings.id]).await.unwrap();
    let disk = Arc::new(host.borrow().disk.clone());
    let replica = Replica::start(settings, machine, links, disk).await?;
    let writing = async {
        loop {
            sleep(Duration::from_millis(20)).await;
            let is_acknowledged = replica.propose(1).await.is_ok();
            host.borrow_mut().acknowledged += u64::from(is_acknowledged);
        }
    };
    let accepting = async {
        loop {
            replica.accept(incoming.next().await.1);
        }
    };
    tokio::select! {
        error = replica.failed() => Err(error),
        never = writing => never,
        never = accepting => never,
    }
}

impl Cluster {
    /// Anchors of the first release, each of which adds 1 every 20 ms.
    fn serving(size: usize) -> Self {
        let mut builder = turmoil::Builder::new();
        builder.rng_seed(0).max_message_latency(Duration::from_millis(2));
        let mut sim = builder.tcp_capacity(1 << 16).simulation_duration(Duration::MAX).build();
        let anchors = (0..size).map(|it| (AnchorId(it as u32), format!("{}:1", name(it))));
        let (anchors, is_new) = (BTreeMap::from_iter(anchors), Rc::new(AtomicBool::new(true)));
        let hosts = Vec::from_iter((0..size).map(|_| Rc::<RefCell<Host>>::default()));
        for (anchor, host) in hosts.iter().cloned().enumerate() {
            let (anchors, is_new) = (anchors.clone(), is_new.clone());
            sim.host(name(anchor), move || {
                let (id, host, seen) = (AnchorId(anchor as u32), host.clone(), Seen::default());
                let mut settings = Settings::new(id, anchors.clone(), Fingerprint([0; 16]));
                (settings.found, settings.compact_every) = (is_new.load(Relaxed), COMPACT_EVERY);
                settings.seed = host.borrow().runs << 8 | anchor as u64;
                host.borrow_mut().seen = seen.clone();
                async move {
                    let release = host.borrow().release;
                    let ended = match release {
                        Release::First => run(settings, First(seen), &host).await,
                        Release::Second => run(settings, Later::<1, 1, 2>(seen), &host).await,
                        Release::Third => run(settings, Later::<2, 2, 2>(seen), &host).await,
                        Release::Raising => run(settings, Later::<1, 2, 3>(seen), &host).await,
                    };
                    host.borrow_mut().failure = ended.err();
                    Ok(())
                }
            });
        }
        let mut cluster = Self { sim, hosts };
        cluster.all_commit();
        is_new.store(false, Relaxed);
        cluster
    }

    fn run(&mut self, time: Duration) {
        let end = self.sim.elapsed() + time;
        while self.sim.elapsed() < end {
            self.sim.step().unwrap();
        }
    }

    /// Runs past a compaction. No anchor may stop, and each must commit and hold all that was saved.
    #[track_caller]
    fn all_commit(&mut self) {
        self.run(2 * COMPACT_EVERY);
        let before = Vec::from_iter(self.hosts.iter().map(|host| host.borrow().acknowledged));
        self.run(2 * COMPACT_EVERY);
        for (anchor, host) in self.hosts.iter().enumerate() {
            assert_eq!(host.borrow().failure, None);
            assert!(host.borrow().acknowledged > before[anchor], "{anchor} commits nothing");
            assert!(self.seen(anchor).0.sum >= before.iter().sum());
        }
    }

    fn seen(&self, anchor: usize) -> (Sums, u32) {
        *self.hosts[anchor].borrow().seen.0.lock().unwrap()
    }

    fn versions(&self) -> Vec<u32> {
        (0..self.hosts.len()).map(|anchor| self.seen(anchor).1).collect()
    }

    fn disk(&self, anchor: usize) -> MemoryDisk {
        self.hosts[anchor].borrow().disk.clone()
    }

    fn stop(&mut self, anchor: usize) {
        self.disk(anchor).lose_power();
        self.sim.crash(name(anchor));
    }

    fn start(&mut self, anchor: usize, release: Release) {
        let mut host = self.hosts[anchor].borrow_mut();
        (host.release, host.failure, host.runs) = (release, None, host.runs + 1);
        drop(host);
        self.sim.bounce(name(anchor));
    }

    /// The anchor is away for so long that it needs a snapshot, which another release may have encoded.
    #[track_caller]
    fn swap(&mut self, anchor: usize, release: Release) {
        self.stop(anchor);
        self.run(2 * COMPACT_EVERY);
        self.start(anchor, release);
        self.all_commit();
    }

    #[track_caller]
    fn assert_refuses(&mut self, anchor: usize, release: Release, refusal: &Error) {
        let names = self.disk(anchor).list().unwrap();
        self.start(anchor, release);
        self.run(4 * COMPACT_EVERY);
        assert_eq!(self.hosts[anchor].borrow().failure.as_ref(), Some(refusal));
        assert_eq!(self.seen(anchor).0.sum, 0, "it applied something");
        assert!(names.is_empty() || self.disk(anchor).list().unwrap() == names);
    }
}

#[test]
fn releases_are_rolled_forward_and_back_until_the_last_member_raises_the_version() {
    // The fourth anchor is a learner, and each of the four is the last to be upgraded once.
    for last in 0..4 {
        let mut cluster = Cluster::serving(4);
        let others = || (0..4).filter(move |anchor| *anchor != last);
        for release in [Release::Second, Release::First, Release::Second] {
            others().for_each(|anchor| cluster.swap(anchor, release));
            assert_eq!(cluster.versions(), [1; 4]);
        }
        cluster.swap(last, Release::Second);
        assert_eq!(cluster.versions(), [2; 4]);
        assert!((0..4).all(|anchor| cluster.seen(anchor).0.terms > 0));
        (0..4).for_each(|anchor| cluster.swap(anchor, Release::Third));
    }
}

#[test]
fn a_member_that_is_away_holds_the_version_back() {
    let mut cluster = Cluster::serving(3);
    (0..2).for_each(|anchor| cluster.swap(anchor, Release::Second));
    cluster.stop(2);
    cluster.run(15 * COMPACT_EVERY);
    cluster.start(2, Release::First);
    cluster.all_commit();
    assert_eq!(cluster.versions(), [1; 3]);
}

#[test]
fn a_lone_replica_raises_the_version_and_its_replay_follows() {
    let mut cluster = Cluster::serving(1);
    cluster.swap(0, Release::Second);
    assert_eq!(cluster.versions(), [2]);
    cluster.swap(0, Release::Third);
}

#[test]
fn a_release_that_cannot_run_the_version_in_force_says_so_and_changes_nothing() {
    let mut cluster = Cluster::serving(3);
    cluster.stop(0);
    cluster.assert_refuses(0, Release::Third, &Error::OtherVersion { found: 1, supported: 2..=2 });
    (0..3).for_each(|anchor| cluster.swap(anchor, Release::Second));
    let too_old = Error::OtherVersion { found: 2, supported: 1..=1 };
    for is_emptied in [false, true] {
        cluster.stop(0);
        if is_emptied {
            cluster.disk(0).wipe();
        }
        cluster.assert_refuses(0, Release::First, &too_old);
        cluster.swap(0, Release::Second);
    }
}

#[test]
fn a_recovery_may_begin_at_a_later_version_and_a_missing_member_rejoins_once_it_can_run_that() {
    let mut cluster = Cluster::serving(3);
    (0..3).for_each(|anchor| cluster.stop(anchor));
    (0..2).for_each(|anchor| cluster.start(anchor, Release::Second));
    cluster.run(COMPACT_EVERY);
    cluster.sim.client("operator", async {
        let links = Links::new(Arc::new(Simulated), Identity::unchecked());
        let survivors = [0, 1].map(|anchor| format!("{}:1", name(anchor)));
        let mut plan = operator::plan_recovery(&links, &survivors).await?;
        assert_eq!((plan.version, plan.newest_version), (1, 2));
        plan.version = 2;
        Ok(operator::recover(&links, &survivors, &plan, 30 * COMPACT_EVERY).await?)
    });
    while !cluster.sim.step().unwrap() {}
    assert_eq!(cluster.versions()[..2], [2; 2]);

    cluster.start(2, Release::First);
    cluster.run(4 * COMPACT_EVERY);
    let too_old = Error::OtherVersion { found: 2, supported: 1..=1 };
    assert_eq!(cluster.hosts[2].borrow().failure, Some(too_old));
    cluster.swap(2, Release::Second);
    assert_eq!(cluster.versions(), [2; 3]);
}

/// Three voters of the first release, whose learner has stopped.
fn without_the_learner() -> Cluster {
    let mut cluster = Cluster::serving(4);
    cluster.stop(3);
    cluster
}

#[test]
fn a_ledger_that_is_too_old_is_raised_without_an_absent_member_but_only_as_far_as_it_must_be() {
    let mut cluster = without_the_learner();
    (0..3).for_each(|anchor| cluster.stop(anchor));
    let acknowledged = |it: &Cluster| it.hosts.iter().map(|it| it.borrow().acknowledged).sum();
    let before: u64 = acknowledged(&cluster);
    (0..3).for_each(|anchor| cluster.start(anchor, Release::Raising));
    cluster.run(20 * COMPACT_EVERY);
    assert_eq!(cluster.versions()[..3], [2; 3]);
    let (since, Sums { sum, terms }) = (acknowledged(&cluster) - before, cluster.seen(0).0);
    assert!(since > 0 && sum - terms >= before);
    assert!(sum - terms <= before + 3, "it committed under the old version");

    cluster.start(3, Release::Second);
    cluster.all_commit();
    assert_eq!(cluster.versions(), [2; 4]);
    cluster.swap(3, Release::Raising);
    assert_eq!(cluster.versions(), [3; 4]);
}

#[test]
fn a_release_stays_away_from_one_that_serves_from_too_old_a_ledger_and_names_the_absent_member() {
    let mut cluster = without_the_learner();
    for anchor in 0..3 {
        cluster.stop(anchor);
        cluster.start(anchor, Release::Second);
    }
    cluster.run(4 * COMPACT_EVERY);
    cluster.stop(0);
    let acknowledged = cluster.hosts[0].borrow().acknowledged;
    cluster.start(0, Release::Raising);
    cluster.run(4 * COMPACT_EVERY);
    let holdouts = Error::Holdouts(vec!["anchor-3 at anchor-3:1".into()]);
    assert_eq!(cluster.hosts[0].borrow().failure, Some(holdouts));
    assert_eq!(cluster.hosts[0].borrow().acknowledged, acknowledged);
    assert_eq!(cluster.versions()[1..3], [1; 2]);
}

#[test]
fn the_last_member_of_the_oldest_release_may_skip_the_one_between() {
    let mut cluster = Cluster::serving(3);
    (0..2).for_each(|anchor| cluster.swap(anchor, Release::Second));
    cluster.swap(2, Release::Raising);
    assert_eq!(cluster.versions(), [2; 3]);
}
