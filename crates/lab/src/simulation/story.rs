//! What a seed does: it founds a cluster, takes one anchor away, piles up faults, and mends them.

use std::cell::Cell;
use std::mem::ManuallyDrop;
use std::rc::Rc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use replication::DiskCopy;

use super::client::{Crowd, Habit};
use super::cluster::{Cluster, Stopped};
use super::faults::{Fault, Loss};
use super::panics;
use super::terms::{Node, Terms};
use super::witness::{Check, Witness};

const REGULARS: [Habit; 7] = [
    Habit::Stock,
    Habit::Stock,
    Habit::Stock,
    Habit::Resumer,
    Habit::Hopper,
    Habit::Twins,
    Habit::Eraser,
];
const STORMS: usize = 2;
const FAULTS_IN_A_STORM: usize = 7;
/// What is promised to a quiet cluster that loses one anchor.
const LONGEST_GAP: Duration = Duration::from_secs(1);
/// Less than the grace period, after which a stream that is stuck would be abandoned.
const PATIENCE: Duration = Duration::from_secs(20);
const BETWEEN_LOOKS: Duration = Duration::from_millis(50);

struct Story {
    cluster: Cluster,
    crowd: Rc<Crowd>,
    random: SmallRng,
    /// Whether each client is done.
    clients: Vec<Rc<Cell<bool>>>,
    closing: Rc<Cell<bool>>,
    old_disks: Vec<DiskCopy>,
}

pub(super) fn tell(seed: u64, witness: Witness) {
    let mut random = SmallRng::seed_from_u64(seed);
    let terms = Terms::draw(&mut random);
    tracing::info!(?terms);
    let cluster = Cluster::new(terms, SmallRng::from_rng(&mut random), witness.clone());
    let (crowd, (clients, closing, old_disks)) = (Crowd::new(terms, witness), Default::default());
    // It is not dropped after a panic, since a poisoned lock would turn that into an abort.
    let mut story =
        ManuallyDrop::new(Story { cluster, crowd, random, clients, closing, old_disks });
    _ = story.unfold();
    if panics::first().is_none() {
        drop(ManuallyDrop::into_inner(story));
    }
}

impl Story {
    fn unfold(&mut self) -> Result<(), Stopped> {
        self.recover()?;
        REGULARS.into_iter().for_each(|habit| self.add_regular(habit));
        self.pass_time(300..800)?;
        self.old_disks = self.cluster.disks.all.iter().map(|disk| disk.copy()).collect();
        self.pass_time(100..300)?;
        self.lose_one_anchor()?;
        for _ in 0..STORMS {
            self.recover()?;
            let unlucky = self.victim();
            if self.random.random_ratio(1, 5) {
                self.ambush(unlucky)?;
            }
            self.storm(unlucky)?;
        }
        self.closing.set(true);
        self.recover()?;
        self.close()
    }

    fn lose_one_anchor(&mut self) -> Result<(), Stopped> {
        let (kind, anchor) =
            (self.random.random_range(0..Fault::KINDS_FOR_ONE_ANCHOR), self.victim());
        let fault = Fault::draw(kind, anchor, anchor, &mut self.random);
        self.suffer(fault);
        self.cluster.run(LONGEST_GAP + BETWEEN_LOOKS)?;
        let gap = self.crowd.longest_wait();
        if gap > LONGEST_GAP {
            self.cluster.witness.object(Check::ShortGaps, format!("{gap:?} after {fault:?}"));
        }
        Ok(())
    }

    /// One anchor falls behind, and another loses its disk. Then these two are given the chance to
    /// go on without the third, which alone has everything. Storms arrange this too seldom.
    fn ambush(&mut self, unlucky: u32) -> Result<(), Stopped> {
        let mut others = [1, 2].map(|step| (unlucky + step) % self.cluster.terms.anchors);
        others.shuffle(&mut self.random);
        let [laggard, keeper] = others;
        self.suffer(Fault::Split(laggard));
        self.pass_time(100..800)?;
        let loss = *[Loss::Wiped, Loss::Old].choose(&mut self.random).expect("there are two");
        self.suffer(Fault::LoseDisk(unlucky, loss));
        if self.random.random() {
            self.suffer(Fault::Heal);
            self.suffer(Fault::Blackout);
            self.pass_time(40..200)?;
        }
        self.suffer(Fault::Split(keeper));
        self.pass_time(500..1_000)
    }

    /// Each storm draws from a few kinds of fault, so that rare mixtures come up often.
    fn storm(&mut self, unlucky: u32) -> Result<(), Stopped> {
        let kinds: [usize; 5] = std::array::from_fn(|_| self.random.random_range(0..Fault::KINDS));
        for _ in 0..FAULTS_IN_A_STORM {
            let (kind, anchor) = (*kinds.choose(&mut self.random).expect("five"), self.victim());
            let fault = match self.random.random_range(0..8) {
                0 => Fault::Heal,
                1 => Fault::Revive,
                _ => Fault::draw(kind, anchor, unlucky, &mut self.random),
            };
            self.suffer(fault);
            let most = 1 << self.random.random_range(3..11);
            self.pass_time(most / 2..most)?;
        }
        // Now and then for longer than a gateway waits for a quorum.
        if self.random.random_ratio(1, 12) {
            self.pass_time(4_000..5_000)?;
        }
        Ok(())
    }

    /// The leader about as often as not.
    fn victim(&mut self) -> u32 {
        let anyone = self.random.random_range(0..self.cluster.terms.anchors);
        if self.random.random_ratio(1, 4) {
            self.cluster.leader().unwrap_or(anyone)
        } else {
            anyone
        }
    }

    fn suffer(&mut self, fault: Fault) {
        self.cluster.disks.audit();
        self.cluster.witness.note((self.cluster.witness.now(), fault));
        self.cluster.witness.count(fault.family(), 1);
        match fault {
            Fault::Kill(Node::Gateway(id)) => self.crowd.gateway_kills.borrow_mut()[id] += 1,
            Fault::Surge(clients) => {
                (0..clients).for_each(|_| drop(self.add_visitor(Habit::Stock)))
            }
            _ => {}
        }
        self.cluster.suffer(fault, &self.old_disks);
        // In an outage the regulars are all stuck in mid-reply, and none would ask for a new one.
        if self.random.random() {
            self.add_visitor(Habit::Stock);
        }
    }

    /// Ends all faults, and waits until the cluster could bear the loss of another disk.
    fn recover(&mut self) -> Result<(), Stopped> {
        self.cluster.disks.audit();
        self.cluster.witness.note((self.cluster.witness.now(), "mending"));
        self.cluster.mend();
        self.wait_until("every node serves", |Self { cluster, .. }| {
            let serves = |node| cluster.metrics(node).sum("draftmesh_serving") > 0.0;
            let terms = cluster.terms;
            terms.nodes().all(|node| cluster.is_staying(node)) && terms.anchors().all(serves)
        })?;
        if self.cluster.disks.harmed.is_some() {
            let visitor = self.add_visitor(Habit::Resumer);
            self.wait_until("a new request is answered", |_| visitor.get())?;
            let debts = self.cluster.witness.debts();
            self.wait_until("the disk catches up", |story| {
                story.cluster.disks.has_recovered(&debts)
            })?;
            self.cluster.disks.harmed = None;
        }
        Ok(())
    }

    fn close(&mut self) -> Result<(), Stopped> {
        self.wait_until("every client is done", |story| {
            story.clients.iter().all(|done| done.get())
        })?;
        self.wait_until("every stream has ended", |Self { cluster, .. }| {
            let is_idle = |node| {
                let metrics = cluster.metrics(node);
                let left = ["draftmesh_ledger_reserved_tokens", "vllm:num_requests_running"];
                metrics.sum("draftmesh_serving") > 0.0
                    && left.iter().all(|name| metrics.sum(name) == 0.0)
            };
            cluster.terms.anchors().all(is_idle)
        })?;
        let cluster = &mut self.cluster;
        cluster.disks.audit();
        cluster.terms.nodes().for_each(|node| cluster.kill(node));
        cluster.witness.count("simulated milliseconds", cluster.witness.now().as_millis() as u64);
        Ok(())
    }

    /// Restarts any node that exits meanwhile, as a service manager would.
    fn wait_until(
        &mut self,
        awaited: &str,
        mut holds: impl FnMut(&mut Self) -> bool,
    ) -> Result<(), Stopped> {
        let deadline = self.cluster.witness.now() + PATIENCE;
        while !holds(self) {
            if self.cluster.witness.now() > deadline {
                self.cluster.witness.object(Check::Finishes, format!("waited until {awaited}"));
            }
            self.cluster.run(BETWEEN_LOOKS)?;
            self.cluster.revive();
        }
        Ok(())
    }

    fn pass_time(&mut self, milliseconds: std::ops::Range<u64>) -> Result<(), Stopped> {
        self.cluster.run(Duration::from_millis(self.random.random_range(milliseconds)))
    }

    /// A client that asks again and again, until the story closes.
    fn add_regular(&mut self, habit: Habit) {
        let (crowd, closing) = (self.crowd.clone(), self.closing.clone());
        let mut random = SmallRng::from_rng(&mut self.random);
        self.clients.push(self.cluster.add_client(async move {
            while !closing.get() {
                crowd.ask(habit, &mut random).await;
            }
        }));
    }

    /// A client that asks once.
    fn add_visitor(&mut self, habit: Habit) -> Rc<Cell<bool>> {
        let (crowd, mut random) = (self.crowd.clone(), SmallRng::from_rng(&mut self.random));
        let done = self.cluster.add_client(async move { crowd.ask(habit, &mut random).await });
        self.clients.push_mut(done).clone()
    }
}
