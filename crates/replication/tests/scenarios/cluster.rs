//! A simulated cluster for the scenarios, with the faults that they can inject. Each replica
//! proposes a note every 20 ms.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use draftmesh_replication::{Error, MemoryDisk, Replica, Settings, Status};
use link::{Identity, Links, Simulated};
use model::Fingerprint;
use protocol::cluster::{Awaited, LedgerId};
use protocol::{Address, AnchorId};
use tokio::task::spawn_local;
use tokio::time::sleep;
use turmoil::Sim;

use crate::notes::{Agreed, Command, LASTING_DAMAGE, Notes, State};
use crate::sockets::{Firewall, Sockets};

pub(crate) const COMPACT_EVERY: Duration = Duration::from_secs(4);
const TIMEOUT: Duration = Duration::from_secs(15);

pub(crate) const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Acknowledged {
    pub(crate) by: usize,
    pub(crate) place: usize,
    pub(crate) note: u64,
    pub(crate) asked: Duration,
    pub(crate) answered: Duration,
}

/// What an anchor is started with, and what can be seen of it while it runs.
struct Host {
    settings: Settings,
    disk: MemoryDisk,
    notes: Notes,
    sockets: Sockets,
    replica: Option<Replica<Notes>>,
    failure: Option<Error>,
    killed: bool,
}

#[derive(Default)]
struct World {
    hosts: Vec<Host>,
    agreed: Agreed,
    acknowledged: Vec<Acknowledged>,
    notes_proposed: u64,
    read_times: BTreeMap<usize, Duration>,
    restarts: Vec<(usize, Error)>,
    idle: bool,
    records_memberships: bool,
    bulk_bytes: usize,
    actions: BTreeMap<usize, Vec<Action>>,
}

pub(crate) enum Action {
    Propose(Command),
    TransferLeadership,
    /// The anchor proposes nothing until it is ready to be stopped.
    PrepareToStop,
    Remove(usize),
    /// As an operator would who gives up after the first try.
    RemoveOnce(usize),
    Keep(usize),
}

pub(crate) struct Cluster {
    sim: Sim<'static>,
    world: Rc<RefCell<World>>,
    hidden: Vec<usize>,
}

fn name(anchor: usize) -> String {
    format!("anchor-{anchor}")
}

fn now() -> Duration {
    turmoil::sim_elapsed().expect("this runs on a simulated host")
}

/// Fails the test if a replica has restarted or emptied its disk when the test did not expect it.
impl Drop for Cluster {
    fn drop(&mut self) {
        assert!(std::thread::panicking() || self.take_restarts().is_empty());
    }
}

impl Cluster {
    /// A cluster that has not yet taken its first step.
    pub(crate) fn new(size: usize, seed: u64) -> Self {
        let filter = tracing_subscriber::EnvFilter::try_from_default_env().unwrap_or("off".into());
        _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        let mut sim = turmoil::Builder::new()
            .rng_seed(seed)
            .max_message_latency(ms(2))
            .tcp_capacity(1 << 16)
            .simulation_duration(Duration::MAX)
            .build();
        let id = |anchor| AnchorId(anchor as u32);
        let anchors = BTreeMap::from_iter((0..size).map(|n| (id(n), format!("{}:1", name(n)))));
        let world = Rc::new(RefCell::new(World::default()));
        for anchor in 0..size {
            let mut settings = Settings::new(id(anchor), anchors.clone(), Fingerprint([0; 16]));
            settings.seed = (seed << 32) + ((anchor as u64) << 16);
            settings.compact_every = COMPACT_EVERY;
            let (disk, notes) =
                (MemoryDisk::new(), Notes { misapplies: Some(anchor), ..Notes::default() });
            disk.set_delay(ms(2));
            let sockets = Sockets::default();
            let host = Host {
                settings,
                disk,
                notes,
                sockets,
                replica: None,
                failure: None,
                killed: false,
            };
            world.borrow_mut().hosts.push(host);
            let world = world.clone();
            sim.host(name(anchor), move || run_anchor(anchor, world.clone()));
        }
        Self { sim, world, hidden: Vec::new() }
    }

    /// A cluster in which everyone serves, and something is committed.
    pub(crate) fn serving(size: usize, seed: u64) -> Self {
        let mut cluster = Self::new(size, seed);
        cluster.recovers();
        cluster
    }

    pub(crate) fn now(&self) -> Duration {
        self.sim.elapsed()
    }

    pub(crate) fn anchors(&self) -> std::ops::Range<usize> {
        0..self.world.borrow().hosts.len()
    }

    pub(crate) fn disk(&self, anchor: usize) -> MemoryDisk {
        self.world.borrow().hosts[anchor].disk.clone()
    }

    pub(crate) fn state(&self, anchor: usize) -> State {
        self.world.borrow().hosts[anchor].notes.state.lock().unwrap().clone()
    }

    /// How many commands an anchor has applied since it started.
    pub(crate) fn applied(&self, anchor: usize) -> u32 {
        self.world.borrow().hosts[anchor].notes.applied.load(Relaxed)
    }

    /// The state that all the commands on an anchor's disk would give, committed or not.
    pub(crate) fn stored(&self, anchor: usize) -> State {
        let mut notes = Notes::default();
        self.disk(anchor).copy().replay(&mut notes).unwrap();
        notes.state.lock().unwrap().clone()
    }

    pub(crate) fn ledger(&self, anchor: usize) -> Option<LedgerId> {
        self.world.borrow().hosts[anchor].replica.as_ref()?.ledger()
    }

    pub(crate) fn status(&self, anchor: usize) -> Status {
        let replica = self.world.borrow().hosts[anchor].replica.clone();
        replica.map(|replica| *replica.status().borrow()).unwrap_or_default()
    }

    /// The voters and the learners, as one anchor has them.
    pub(crate) fn members(&self, anchor: usize) -> [Vec<usize>; 2] {
        let replica = self.world.borrow().hosts[anchor].replica.clone();
        let listings = replica.map(|it| it.listings().borrow().clone()).unwrap_or_default();
        [true, false].map(|voter| {
            listings
                .iter()
                .filter(|(_, it)| it.voter == voter)
                .map(|(id, _)| id.0 as usize)
                .collect()
        })
    }

    pub(crate) fn failure(&self, anchor: usize) -> Option<Error> {
        self.world.borrow().hosts[anchor].failure.clone()
    }

    pub(crate) fn acknowledged_since(&self, time: Duration) -> Vec<Acknowledged> {
        let all = &self.world.borrow().acknowledged;
        let answered = &all[all.partition_point(|ack| ack.answered + ms(2) < time)..];
        answered.iter().filter(|ack| ack.asked >= time).cloned().collect()
    }

    /// The leader, and then the others.
    pub(crate) fn roles<const N: usize>(&self) -> [usize; N] {
        let leader = self.anchors().find_map(|anchor| self.status(anchor).leader);
        let leader = leader.expect("there is a leader").0 as usize;
        std::array::from_fn(|place| (leader + place) % self.anchors().len())
    }

    /// Takes effect at the anchor's next start.
    pub(crate) fn configure(&self, anchor: usize, change: impl FnOnce(&mut Settings)) {
        change(&mut self.world.borrow_mut().hosts[anchor].settings);
    }

    /// From now on every note comes with a command of this size.
    pub(crate) fn set_bulk(&self, bytes: usize) {
        self.world.borrow_mut().bulk_bytes = bytes;
    }

    pub(crate) fn set_idle(&self, idle: bool) {
        self.world.borrow_mut().idle = idle;
    }

    /// From now on each anchor keeps its last membership apart from its disk, as a server does.
    pub(crate) fn record_memberships(&self) {
        self.world.borrow_mut().records_memberships = true;
    }

    pub(crate) fn tell(&self, anchor: usize, action: Action) {
        self.world.borrow_mut().actions.entry(anchor).or_default().push(action);
    }

    pub(crate) fn cut_power(&mut self, anchor: usize) {
        self.disk(anchor).lose_power();
        self.world.borrow().hosts[anchor].sockets.expect_crash();
        self.sim.crash(name(anchor));
        self.world.borrow_mut().hosts[anchor].replica = None;
    }

    /// Ends the process and leaves the machine up, so that its port refuses connections.
    pub(crate) fn kill(&mut self, anchor: usize) {
        self.cut_power(anchor);
        self.world.borrow_mut().hosts[anchor].killed = true;
        self.sim.bounce(name(anchor));
    }

    pub(crate) fn start(&mut self, anchor: usize) {
        self.world.borrow_mut().hosts[anchor].killed = false;
        self.world.borrow_mut().hosts[anchor].failure = None;
        self.sim.bounce(name(anchor));
    }

    /// Restarts an anchor after doing something to its disk.
    pub(crate) fn restart_after(&mut self, anchor: usize, harm: impl FnOnce(&MemoryDisk)) {
        self.cut_power(anchor);
        harm(&self.disk(anchor));
        self.start(anchor);
    }

    /// Lasts until the anchor restarts.
    pub(crate) fn set_firewall(&self, anchor: usize, firewall: Firewall) {
        self.world.borrow().hosts[anchor].sockets.set_firewall(firewall);
    }

    /// Changes one replica's state without going through the log.
    pub(crate) fn corrupt_state(&self, anchor: usize) {
        self.world.borrow().hosts[anchor].notes.state.lock().unwrap().kept.push("stray".into());
    }

    /// Does the same in a way that the replica cannot find by itself, as a faulty release would.
    pub(crate) fn corrupt_for_good(&self, anchor: usize) {
        let notes = &self.world.borrow().hosts[anchor].notes;
        notes.state.lock().unwrap().kept.push(LASTING_DAMAGE.into());
    }

    /// Commits a command that one anchor applies wrongly, even after a restart.
    pub(crate) fn misapply(&mut self, anchor: usize) {
        self.tell(anchor, Action::Propose(Command::Misapply(anchor)));
        self.until(|cluster| !cluster.state(anchor).kept.is_empty());
    }

    /// Takes effect at the anchor's next start.
    pub(crate) fn mend_release(&self, anchor: usize) {
        self.world.borrow_mut().hosts[anchor].notes.misapplies = None;
    }

    /// Changes the command that ends in `text`, in one replica's log in memory.
    pub(crate) fn corrupt_command(&self, anchor: usize, text: &str) {
        let replica = self.world.borrow().hosts[anchor].replica.clone().unwrap();
        assert!(replica.damage_command(text.as_bytes()), "no such command is logged");
    }

    /// From now on every message takes this long.
    pub(crate) fn set_latency(&self, latency: Duration) {
        for anchor in self.anchors() {
            (0..anchor)
                .for_each(|other| self.sim.set_link_latency(name(anchor), name(other), latency));
        }
    }

    /// From now on a message to this anchor and its answer take this long together.
    pub(crate) fn set_round_trip(&self, anchor: usize, round_trip: Duration) {
        for other in self.others(anchor) {
            self.sim.set_link_latency(name(anchor), name(other), round_trip / 2);
        }
    }

    /// Lasts until the anchor restarts.
    pub(crate) fn veto(&self, anchor: usize) {
        self.world.borrow().hosts[anchor].replica.as_ref().unwrap().set_vetoed(true);
    }

    /// How long the next read that an anchor finishes has taken.
    pub(crate) fn time_read(&mut self, anchor: usize) -> Duration {
        self.world.borrow_mut().read_times.clear();
        self.until(|it| it.world.borrow().read_times.contains_key(&anchor));
        self.world.borrow().read_times[&anchor]
    }

    /// Loses whatever `from` sends to `to`.
    pub(crate) fn cut(&self, from: usize, to: usize) {
        self.sim.partition_oneway(name(from), name(to));
    }

    /// Loses all that is sent on the connections that `from` dials to `to`, but not on those that `to` dials.
    pub(crate) fn block_dialling(&self, from: usize, to: usize) {
        self.world.borrow().hosts[from].sockets.block(format!("{}:1", name(to)));
    }

    pub(crate) fn others(&self, anchor: usize) -> impl Iterator<Item = usize> + use<> {
        self.anchors().filter(move |other| *other != anchor)
    }

    pub(crate) fn mute(&self, anchor: usize) {
        self.others(anchor).for_each(|other| self.cut(anchor, other));
    }

    pub(crate) fn deafen(&self, anchor: usize) {
        self.others(anchor).for_each(|other| self.cut(other, anchor));
    }

    pub(crate) fn isolate(&self, anchor: usize) {
        self.mute(anchor);
        self.deafen(anchor);
    }

    /// Holds back all of an anchor's messages until `heal`, which is how a pause looks to the rest.
    pub(crate) fn hold(&self, anchor: usize) {
        self.others(anchor).for_each(|other| self.sim.hold(name(anchor), name(other)));
    }

    pub(crate) fn heal(&self) {
        for anchor in self.anchors() {
            self.world.borrow().hosts[anchor].sockets.unblock();
            for other in 0..anchor {
                self.sim.release(name(anchor), name(other));
                self.sim.repair(name(anchor), name(other));
            }
        }
    }

    fn step(&mut self) {
        self.sim.step().unwrap();
        self.world.borrow().agreed.assert_no_conflict();
        for anchor in self.anchors() {
            if let Some(error) = self.failure(anchor).filter(Error::needs_restart) {
                self.world.borrow_mut().restarts.push((anchor, error));
                self.restart_after(anchor, |_| {});
            }
        }
    }

    /// Who has asked to be restarted since the last call, and why.
    pub(crate) fn take_restarts(&self) -> Vec<(usize, Error)> {
        std::mem::take(&mut self.world.borrow_mut().restarts)
    }

    /// Whom `anchor` knows to have crashed.
    pub(crate) fn crashed(&self, anchor: usize) -> Vec<usize> {
        let replica = self.world.borrow().hosts[anchor].replica.clone().unwrap();
        Vec::from_iter(replica.crashed().borrow().iter().map(|id| id.0 as usize))
    }

    /// Whether the anchor's owner would keep clients away.
    pub(crate) fn is_paused(&self, anchor: usize) -> bool {
        self.world.borrow().hosts[anchor].replica.as_ref().is_some_and(Replica::is_paused)
    }

    pub(crate) fn awaited(&self, anchor: usize) -> Option<Awaited> {
        self.world.borrow().hosts[anchor].replica.as_ref()?.awaited().borrow().clone()
    }

    /// Runs an operator's command to its end, on a host of its own, with every anchor's address.
    pub(crate) fn operate<T: 'static>(
        &mut self,
        command: impl AsyncFnOnce(&Links, &[Address]) -> T + 'static,
    ) -> T {
        let outcome = self.begin_to_operate(command);
        self.until(|_| outcome.borrow().is_some());
        outcome.take().unwrap()
    }

    /// Starts such a command, and returns the place where it will leave its outcome.
    pub(crate) fn begin_to_operate<T: 'static>(
        &mut self,
        command: impl AsyncFnOnce(&Links, &[Address]) -> T + 'static,
    ) -> Rc<RefCell<Option<T>>> {
        let addresses = Vec::from_iter(self.anchors().map(|anchor| format!("{}:1", name(anchor))));
        let outcome = Rc::new(RefCell::new(None));
        let slot = outcome.clone();
        let operator = format!("operator-{:?}", self.now());
        self.sim.client(operator.clone(), async move {
            let links = Links::new(Arc::new(Simulated), Identity::unchecked());
            slot.replace(Some(command(&links, &addresses).await));
            Ok(())
        });
        for &anchor in &self.hidden {
            self.sim.partition(operator.clone(), name(anchor));
        }
        outcome
    }

    pub(crate) fn hide_from_operators(&mut self, anchors: &[usize]) {
        self.hidden = anchors.to_vec();
    }

    /// Lets the test's checks accept the loss of every committed note (a test command) after the
    /// first `kept`, as an operator who forces a recovery does. It changes no replica.
    pub(crate) fn accept_loss(&self, kept: usize) {
        let mut world = self.world.borrow_mut();
        world.agreed.forget_from(kept);
        world.acknowledged.retain(|ack| ack.place < kept);
    }

    /// Stops checking that there is one history, for a test that makes two sides go on apart.
    pub(crate) fn allow_splits(&self) {
        self.world.borrow().agreed.may_split.store(true, Relaxed);
    }

    /// Runs for a while, during which `holds` must stay true.
    #[track_caller]
    pub(crate) fn always(&mut self, time: Duration, holds: impl Fn(&Self) -> bool) {
        let end = self.now() + time;
        while self.now() < end {
            self.step();
            assert!(holds(self), "it ceased to hold at {:?}", self.now());
        }
    }

    pub(crate) fn run(&mut self, time: Duration) {
        self.always(time, |_| true);
    }

    /// Runs until `holds` is true, and says how long that took.
    #[track_caller]
    pub(crate) fn until(&mut self, holds: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now();
        while !holds(self) {
            let seen = self.anchors().map(|n| (self.status(n), self.failure(n)));
            assert!(self.now() < start + TIMEOUT, "stuck at {:?}", Vec::from_iter(seen));
            self.step();
        }
        self.now() - start
    }

    /// Runs until each of `anchors` has committed something new, and says how long that took.
    #[track_caller]
    pub(crate) fn commits_through(&mut self, anchors: &[usize]) -> Duration {
        let start = self.now();
        self.until(|cluster| {
            let new = cluster.acknowledged_since(start);
            anchors.iter().all(|anchor| new.iter().any(|ack| ack.by == *anchor))
        })
    }

    /// Runs until everyone serves and commits, and checks that each has all that was acknowledged.
    #[track_caller]
    pub(crate) fn recovers(&mut self) {
        self.recovers_on(&Vec::from_iter(self.anchors()));
    }

    #[track_caller]
    pub(crate) fn recovers_on(&mut self, anchors: &[usize]) {
        let acknowledged = self.acknowledged_since(Duration::ZERO);
        self.commits_through(anchors);
        self.until(|cluster| anchors.iter().all(|&anchor| cluster.status(anchor).serving));
        for notes in anchors.iter().map(|&anchor| self.state(anchor).notes) {
            assert!(acknowledged.iter().all(|ack| notes.get(ack.place) == Some(&ack.note)));
        }
    }
}

async fn run_anchor(anchor: usize, world: Rc<RefCell<World>>) -> turmoil::Result {
    if world.borrow().hosts[anchor].killed {
        return std::future::pending().await;
    }
    let (settings, notes, disk, sockets) = {
        let World { hosts, agreed, acknowledged, .. } = &mut *world.borrow_mut();
        let host = &mut hosts[anchor];
        host.settings.seed += 1;
        // The operator repeats the founding until the cluster has worked.
        host.settings.found = acknowledged.is_empty() && host.settings.join.is_empty();
        let misapplies = host.notes.misapplies;
        host.notes = Notes { agreed: agreed.clone(), misapplies, ..Notes::default() };
        host.sockets = host.sockets.after_restart();
        (host.settings.clone(), host.notes.clone(), host.disk.clone(), host.sockets.clone())
    };
    let links = Links::new(Arc::new(sockets), Identity::unchecked());
    let mut incoming = links.listen(&format!("{}:1", name(anchor))).await?;
    let failure = match Replica::start(settings, notes.clone(), links, Arc::new(disk)).await {
        Err(error) => error,
        Ok(replica) => {
            world.borrow_mut().hosts[anchor].replica = Some(replica.clone());
            spawn_local(load(anchor, replica.clone(), notes, world.clone()));
            loop {
                tokio::select! {
                    biased;
                    error = replica.failed() => break error,
                    (_, link) = incoming.next() => replica.accept(link),
                }
            }
        }
    };
    world.borrow_mut().hosts[anchor].failure = Some(failure);
    drop(incoming);
    std::future::pending().await
}

async fn load(anchor: usize, replica: Replica<Notes>, notes: Notes, world: Rc<RefCell<World>>) {
    for turn in 0u64.. {
        sleep(ms(20)).await;
        if world.borrow().records_memberships && replica.membership().is_some() {
            world.borrow_mut().hosts[anchor].settings.last_membership = replica.membership();
        }
        let actions = world.borrow_mut().actions.remove(&anchor);
        for action in actions.into_iter().flatten() {
            match action {
                Action::Propose(command) => {
                    while replica.propose(command.clone()).await.is_err() {}
                }
                Action::Remove(other) => {
                    while replica.remove(AnchorId(other as u32)).await.is_err() {
                        sleep(ms(20)).await;
                    }
                }
                Action::RemoveOnce(other) => _ = replica.remove(AnchorId(other as u32)).await,
                Action::Keep(other) => {
                    while replica.keep(AnchorId(other as u32)).await.is_err() {
                        sleep(ms(20)).await;
                    }
                }
                Action::PrepareToStop => replica.prepare_to_stop().await,
                Action::TransferLeadership => replica.transfer_leadership().await,
            }
        }
        if !world.borrow().idle {
            spawn_local(write(anchor, replica.clone(), world.clone()));
            if turn % 5 == 0 {
                spawn_local(read(anchor, replica.clone(), notes.clone(), world.clone()));
            }
        }
    }
}

async fn write(by: usize, replica: Replica<Notes>, world: Rc<RefCell<World>>) {
    world.borrow_mut().notes_proposed += 1;
    let (note, asked) = (world.borrow().notes_proposed, now());
    let bulk = world.borrow().bulk_bytes;
    if bulk > 0 && replica.propose(Command::Ignore(vec![0; bulk])).await.is_err() {
        return;
    }
    if let Ok(place) = replica.propose(Command::Note(note)).await {
        let mut world = world.borrow_mut();
        world.agreed.check(place, note);
        world.acknowledged.push(Acknowledged { by, place, note, asked, answered: now() });
    }
}

async fn read(by: usize, replica: Replica<Notes>, notes: Notes, world: Rc<RefCell<World>>) {
    let newest = world.borrow().acknowledged.last().map(|ack| ack.place);
    let asked = now();
    if replica.catch_up().await.is_ok() && !notes.agreed.may_split.load(Relaxed) {
        assert!(Some(notes.state.lock().unwrap().notes.len()) > newest, "a stale read");
        world.borrow_mut().read_times.insert(by, now() - asked);
    }
}
