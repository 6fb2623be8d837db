//! Forced recoveries drawn from a seed, amid crashes and partitions that make many of them fail.

use std::collections::BTreeSet;
use std::time::Duration;

use draftmesh_replication::Disk;
use draftmesh_replication::operator::{Recovery, recover};
use protocol::cluster::Awaited;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::branches::force_recovery;
use crate::cluster::{Cluster, ms};
use crate::copying::{TEXT, just_founded};
use crate::random_faults::for_seeds;
use crate::recovery::{carry_out, choose, plan};

struct Search {
    cluster: Cluster,
    random: SmallRng,
    down: BTreeSet<usize>,
    /// The notes that an operator has agreed to lose.
    given_up: BTreeSet<u64>,
}

impl Search {
    fn new(size: usize, seed: u64) -> Self {
        let (mut cluster, mut random) = (Cluster::new(size, seed), SmallRng::seed_from_u64(seed));
        let replace_after = ms(*[500, 2_000, 10_000].choose(&mut random).unwrap());
        let compact_every = ms(*[200, 2_000, 600_000].choose(&mut random).unwrap());
        let trust_disk = random.random_ratio(1, 4);
        for anchor in cluster.anchors() {
            cluster.configure(anchor, |it| {
                (it.replace_after, it.compact_every) = (replace_after, compact_every);
                it.trust_disk = trust_disk;
            });
        }
        cluster.recovers();
        Self { cluster, random, down: BTreeSet::new(), given_up: BTreeSet::new() }
    }

    fn wait(&mut self) {
        let most = 2 << self.random.random_range(1..11);
        self.cluster.run(ms(self.random.random_range(1..most)));
    }

    fn kill(&mut self, anchor: usize) {
        self.down.insert(anchor);
        self.cluster.kill(anchor);
    }

    fn restart(&mut self, anchor: usize) {
        self.down.remove(&anchor);
        self.cluster.restart_after(anchor, |_| {});
    }

    /// Inflicts faults, and orders every recovery that would have `fewest` survivors or more.
    fn inflict_faults(&mut self, fewest: usize) {
        for _ in 0..24 {
            let anchor = self.random.random_range(self.cluster.anchors());
            let fault = self.random.random_range(0..14);
            tracing::info!(now = ?self.cluster.now(), fault, anchor, down = ?self.down);
            match fault {
                0..3 => self.restart(anchor),
                3 | 4 => self.kill(anchor),
                5 => {
                    // Those that were missing return, and the rest go missing.
                    let were_down = self.down.clone();
                    self.cluster.anchors().for_each(|it| self.kill(it));
                    self.cluster.others(anchor).for_each(|it| {
                        if were_down.contains(&it) || self.random.random() {
                            self.restart(it);
                        }
                    });
                }
                6 => self.cluster.isolate(anchor),
                7 | 8 => self.cluster.heal(),
                9 => {
                    let delay = *[2, 30, 200].choose(&mut self.random).unwrap();
                    self.cluster.disk(anchor).set_delay(ms(delay));
                }
                _ => {
                    let hidden = self.random.random_ratio(1, 4).then_some(anchor);
                    self.cluster.hide_from_operators(hidden.as_slice());
                    if let Ok(plan) = plan(&mut self.cluster)
                        && plan.survivors.len() >= fewest
                    {
                        self.order(plan);
                    }
                }
            }
            self.wait();
        }
    }

    fn order(&mut self, plan: Recovery) {
        let (source, wait) = (plan.source.0 as usize, ms(1 << self.random.random_range(0..12)));
        tracing::info!(?plan, ?wait);
        let survivors = plan.survivors.iter().map(|id| id.0 as usize);
        let held = BTreeSet::from_iter(survivors.flat_map(|it| self.cluster.stored(it).notes));
        _ = self.cluster.operate(async move |links, all| recover(links, all, &plan, wait).await);
        let kept = BTreeSet::from_iter(self.cluster.stored(source).notes);
        let acknowledged = self.cluster.acknowledged_since(Duration::ZERO).into_iter();
        let notes = acknowledged.map(|ack| ack.note);
        self.given_up.extend(notes.filter(|note| !held.contains(note) && !kept.contains(note)));
        if self.random.random_ratio(1, 3) {
            self.cluster.run(ms(self.random.random_range(0..200)));
            self.kill(source);
        }
    }

    /// Ends every fault, after which the restarts must end too.
    fn mend(&mut self) {
        self.cluster.heal();
        self.cluster.hide_from_operators(&[]);
        self.cluster.anchors().for_each(|anchor| self.cluster.disk(anchor).set_delay(ms(2)));
        self.down.clone().into_iter().for_each(|anchor| self.restart(anchor));
        self.cluster.run(ms(5_000));
        self.cluster.take_restarts();
        self.cluster.run(ms(2_000));
        assert_eq!(self.cluster.take_restarts(), [], "the restarts do not end");
    }

    fn assert_nothing_is_lost(&self) {
        let Self { cluster, given_up, .. } = self;
        let stored = BTreeSet::from_iter(cluster.anchors().flat_map(|it| cluster.stored(it).notes));
        let acknowledged = cluster.acknowledged_since(Duration::ZERO).into_iter();
        let mut lost = acknowledged.filter(|ack| !stored.contains(&ack.note));
        assert_eq!(lost.find(|ack| !given_up.contains(&ack.note)), None);
    }

    /// If the ledger has split, gives up every side but one, as the operator is told to.
    fn choose_a_side(&mut self) {
        let cluster = &mut self.cluster;
        // An anchor that is still copying a ledger has none that could be kept.
        let whole = cluster
            .anchors()
            .filter(|&it| cluster.disk(it).list().unwrap().iter().all(|name| name != "former"));
        let chosen = whole.max_by_key(|&it| cluster.status(it).serving).unwrap();
        let is_apart = |&anchor: &usize| cluster.ledger(anchor) != cluster.ledger(chosen);
        let apart = Vec::from_iter(cluster.anchors().filter(is_apart));
        if apart.is_empty() {
            return;
        }
        let is_told = |it| matches!(cluster.awaited(it), Some(Awaited::Choice(_)));
        assert!(
            cluster.anchors().any(is_told) || apart.iter().any(|&it| cluster.status(it).serving)
        );
        choose(cluster, chosen);
    }

    /// Does what the anchors ask of the operator, after which all of them must commit.
    fn resume(&mut self) {
        if let Ok(plan) = plan(&mut self.cluster) {
            carry_out(&mut self.cluster, plan);
        }
        self.cluster.run(ms(2_000));
        self.choose_a_side();
        self.cluster.commits_through(&Vec::from_iter(self.cluster.anchors()));
        self.cluster.take_restarts();
    }
}

/// Two of three good disks always include every commit, so all the usual checks apply.
fn with_most_anchors(seed: u64) {
    let mut search = Search::new(3, seed);
    search.inflict_faults(2);
    search.mend();
    search.choose_a_side();
    search.cluster.recovers();
    search.cluster.take_restarts();
}

fn with_any_anchors(seed: u64) {
    let mut search = Search::new([3, 3, 4, 5][seed as usize % 4], seed);
    search.cluster.allow_splits();
    search.inflict_faults(1);
    search.mend();
    search.assert_nothing_is_lost();
    search.choose_a_side();
    let all = Vec::from_iter(search.cluster.anchors());
    search.cluster.commits_through(&all);
    search.cluster.take_restarts();
}

/// Snapshots are taken by size, so there are either very many or none.
fn after_a_split(seed: u64) -> Search {
    let mut search = Search::new([3, 3, 4, 5][seed as usize % 4], seed);
    let Search { cluster, random, .. } = &mut search;
    let bytes = *[2_000, 1 << 30].choose(random).unwrap();
    for anchor in cluster.anchors() {
        cluster.configure(anchor, |it| {
            (it.compact_every, it.compact_after_bytes) = (ms(600_000), bytes);
        });
        cluster.kill(anchor);
    }
    cluster.anchors().for_each(|anchor| cluster.start(anchor));
    cluster.recovers();
    split(search)
}

/// Recovers anchor 0 alone, while the others go on, and then inflicts faults.
fn split(mut search: Search) -> Search {
    let Search { cluster, random, .. } = &mut search;
    cluster.allow_splits();
    cluster.isolate(0);
    cluster.hide_from_operators(&Vec::from_iter(cluster.others(0)));
    force_recovery(cluster);
    cluster.run(ms(random.random_range(0..3_000)));
    cluster.anchors().for_each(|anchor| cluster.kill(anchor));
    cluster.heal();
    cluster.anchors().for_each(|anchor| cluster.start(anchor));
    search.inflict_faults(1);
    search.mend();
    search.assert_nothing_is_lost();
    search
}

fn with_a_split(seed: u64) {
    after_a_split(seed);
}

/// The search begins with a ledger that only its source has yet.
fn with_voters_that_must_copy(seed: u64) {
    let (mut cluster, _) = just_founded([3, 3, 4, 5][seed as usize % 4], seed, |_, _| {});
    cluster.allow_splits();
    cluster.start(0);
    let random = SmallRng::seed_from_u64(seed);
    let mut search = Search { cluster, random, down: BTreeSet::new(), given_up: BTreeSet::new() };
    search.inflict_faults(1);
    search.mend();
    let mut logs = search.cluster.anchors().map(|anchor| search.cluster.stored(anchor));
    assert!(logs.any(|log| log.kept == [TEXT]));
    search.resume();
    assert_eq!(search.cluster.state(0).kept, [TEXT]);
}

#[test]
fn the_operator_can_bring_back_voters_that_must_copy_the_ledger_after_any_faults() {
    for_seeds("0..8", with_voters_that_must_copy);
}

#[test]
fn after_a_split_and_any_faults_every_commit_is_in_some_log() {
    for_seeds("0..16", with_a_split);
}

#[test]
fn after_a_split_and_any_faults_the_operator_can_bring_every_anchor_back() {
    for_seeds("16..32", |seed| after_a_split(seed).resume());
}

#[test]
fn voters_do_not_keep_restarting_while_a_failed_recovery_waits_for_the_operator() {
    [71_018, 71_047, 71_243].into_iter().for_each(with_a_split);
}

#[test]
fn recoveries_on_two_of_three_anchors_lose_nothing_however_they_fail() {
    for_seeds("0..24", with_most_anchors);
}

#[test]
fn recoveries_lose_only_what_the_missing_anchors_alone_held_at_the_order() {
    for_seeds("0..24", with_any_anchors);
}

/// The operator keeps a ledger from which two others were founded, or one whose other voters must all copy it.
#[test]
fn a_choice_brings_every_anchor_to_the_ledger_that_was_chosen() {
    split(Search::new(3, 101)).resume();
    [142, 186].into_iter().for_each(with_voters_that_must_copy);
}
