//! Clusters on three sites, any one of which may be lost.

use std::time::Duration;

use draftmesh_replication::{MemoryDisk, operator};

use crate::branches::keep;
use crate::cluster::{Cluster, ms};
use crate::random_faults::{for_seeds, pile_up_faults};

/// The site of each replica. The five lowest ids, which would vote if there were no sites, are on two.
const NINE: &str = "aaabbbccc";
const FIVE: &str = "aabbc";
/// The manual promises that an anchor can be restarted this long after other machines were lost.
const BEFORE_A_RESTART: Duration = ms(15_000);

/// A cluster with a replica for each letter of `layout`, on that site. A capital is a witness.
fn on_sites(layout: &str, seed: u64) -> Cluster {
    let cluster = Cluster::new(layout.len(), seed);
    for (anchor, letter) in layout.chars().enumerate() {
        cluster.configure(anchor, |settings| {
            settings.site = letter.to_lowercase().to_string().parse().unwrap();
            settings.model = settings.model.filter(|_| letter.is_lowercase());
        });
    }
    cluster
}

/// The replicas on `site`, and the others.
fn split(layout: &str, site: char) -> (Vec<usize>, Vec<usize>) {
    (0..layout.len()).partition(|&anchor| layout[anchor..].to_lowercase().starts_with(site))
}

fn survives_any_site(cluster: &Cluster, layout: &str, seen_by: usize) -> bool {
    let [voters, _] = cluster.members(seen_by);
    let votes = |site| split(layout, site).0.iter().filter(|it| voters.contains(it)).count();
    "abc".chars().all(|site| 2 * votes(site) < voters.len())
}

/// Waits until all serve and any site may be lost, and then for a vote that is moving to arrive.
#[track_caller]
fn settle(cluster: &mut Cluster, layout: &str) {
    cluster.recovers();
    cluster.until(|it| it.anchors().all(|anchor| survives_any_site(it, layout, anchor)));
    cluster.run(ms(1_000));
}

#[test]
fn the_first_voters_already_survive_the_loss_of_any_site() {
    let mut cluster = on_sites(NINE, 0);
    cluster.until(|it| it.status(0).leader.is_some());
    assert_eq!(cluster.members(0)[0], [0, 1, 3, 4, 6]);
}

#[test]
fn each_site_in_turn_is_destroyed_and_rebuilt_and_nothing_committed_is_lost() {
    for (seed, layout) in (0..).zip([NINE, "aaabc", "aabbC", "aabC", "aabbcCc"]) {
        let mut cluster = on_sites(layout, seed);
        for (lost, others) in "abc".chars().map(|site| split(layout, site)) {
            settle(&mut cluster, layout);
            lost.iter().for_each(|&anchor| cluster.cut_power(anchor));
            let pause = cluster.commits_through(&others);
            assert!(pause < ms(1_000), "{layout} without {lost:?} paused for {pause:?}");
            cluster.run(BEFORE_A_RESTART);
            lost.iter().for_each(|&anchor| cluster.restart_after(anchor, MemoryDisk::wipe));
        }
        settle(&mut cluster, layout);
    }
}

#[test]
fn a_site_that_returns_from_a_short_power_cut_with_old_disks_forgets_nothing() {
    for (seed, (lost, others)) in (0..).zip("abc".chars().map(|site| split(NINE, site))) {
        let mut cluster = on_sites(NINE, seed);
        cluster.recovers();
        let copies = Vec::from_iter(lost.iter().map(|&anchor| cluster.disk(anchor).copy()));
        // One of the other sites lacks the last commits, and could form a quorum with the old disks.
        others[..3].iter().for_each(|&anchor| cluster.isolate(anchor));
        cluster.run(ms(1_000));
        cluster.commits_through(&lost);
        for (&anchor, copy) in lost.iter().zip(&copies) {
            cluster.restart_after(anchor, |disk| disk.roll_back(copy));
        }
        cluster.heal();
        others[3..].iter().for_each(|&anchor| cluster.isolate(anchor));
        cluster.always(ms(3_000), |it| lost.iter().all(|&anchor| !it.status(anchor).serving));
        cluster.heal();
        cluster.recovers();
    }
}

#[test]
fn all_the_survivors_of_a_lost_site_can_restart_without_it() {
    for (seed, (lost, others)) in (0..).zip("abc".chars().map(|site| split(NINE, site))) {
        let mut cluster = on_sites(NINE, seed);
        cluster.recovers();
        lost.iter().for_each(|&anchor| cluster.isolate(anchor));
        cluster.run(BEFORE_A_RESTART);
        others.iter().for_each(|&anchor| cluster.restart_after(anchor, |_| {}));
        cluster.recovers_on(&others);
        cluster.heal();
        settle(&mut cluster, NINE);
    }
}

#[test]
#[should_panic(expected = "two sites of three serve nothing")]
fn a_voter_can_restart_just_after_another_site_was_lost() {
    let (mut cluster, (lost, others)) = (on_sites(NINE, 0), split(NINE, 'a'));
    settle(&mut cluster, NINE);
    let [voters, _] = cluster.members(0);
    let restarted = *others.iter().find(|it| voters.contains(it)).unwrap();
    lost.iter().for_each(|&anchor| cluster.isolate(anchor));
    cluster.run(ms(3_000));
    cluster.commits_through(&others);
    cluster.restart_after(restarted, |_| {});
    cluster.run(2 * BEFORE_A_RESTART);
    let is_served = others.iter().any(|&anchor| cluster.status(anchor).serving);
    assert!(is_served, "two sites of three serve nothing");
    cluster.recovers_on(&others);
}

/// Loses the third site and then a voter of the first, which leaves anchors 1 to 3.
fn without_a_site_and_a_voter() -> Cluster {
    let mut cluster = on_sites(FIVE, 0);
    settle(&mut cluster, FIVE);
    for dead in [4, 0] {
        cluster.kill(dead);
        cluster.run(BEFORE_A_RESTART);
    }
    cluster
}

#[test]
fn a_voter_can_restart_beside_a_dead_one_that_must_keep_its_vote_while_the_third_site_is_down() {
    let mut cluster = without_a_site_and_a_voter();
    for restarted in 1..4 {
        cluster.restart_after(restarted, |_| {});
        cluster.run(BEFORE_A_RESTART);
        assert!(cluster.status(restarted).serving, "the restarted voter waits");
        cluster.recovers_on(&[1, 2, 3]);
    }
    [0, 4].into_iter().for_each(|dead| cluster.start(dead));
    settle(&mut cluster, FIVE);
}

#[test]
fn a_voter_that_restarted_while_a_site_and_a_voter_were_down_serves_once_they_return() {
    for restarted in 1..4 {
        let mut cluster = without_a_site_and_a_voter();
        cluster.restart_after(restarted, |_| {});
        cluster.run(BEFORE_A_RESTART);
        [0, 4].into_iter().for_each(|dead| cluster.start(dead));
        cluster.recovers_on(&[restarted]);
        settle(&mut cluster, FIVE);
    }
}

#[test]
fn two_old_disks_wait_for_the_latest_log_while_the_third_site_is_down() {
    let layout = "aabbc";
    let mut cluster = on_sites(layout, 0);
    settle(&mut cluster, layout);
    cluster.kill(4);
    cluster.run(BEFORE_A_RESTART);
    cluster.isolate(3);
    cluster.commits_through(&[0, 1, 2]);
    let copies = [0, 1].map(|anchor| (anchor, cluster.disk(anchor).copy()));
    keep(&mut cluster, 2, "on three disks");
    cluster.allow_splits();
    (0..3).for_each(|anchor| cluster.kill(anchor));
    for (anchor, copy) in copies {
        cluster.disk(anchor).roll_back(&copy);
        cluster.start(anchor);
    }
    cluster.heal();
    cluster.run(BEFORE_A_RESTART);
    let is_wrong = |&it: &usize| cluster.status(it).serving && cluster.state(it).kept.is_empty();
    assert!(![0, 1, 3].iter().any(is_wrong), "they serve without a commit");
    cluster.start(2);
    cluster.recovers_on(&[0, 1, 2, 3]);
    assert!((0..4).all(|anchor| cluster.state(anchor).kept == ["on three disks"]));
}

#[test]
fn two_old_disks_wait_for_a_dead_voter_that_one_would_not_wait_for() {
    let mut cluster = without_a_site_and_a_voter();
    let copies = [1, 2].map(|anchor| (anchor, cluster.disk(anchor).copy()));
    keep(&mut cluster, 3, "on three disks");
    for (anchor, copy) in &copies {
        cluster.restart_after(*anchor, |disk| disk.roll_back(copy));
        cluster.recovers_on(&[1, 2, 3]);
    }
    for (anchor, copy) in &copies {
        cluster.restart_after(*anchor, |disk| disk.roll_back(copy));
    }
    cluster.always(BEFORE_A_RESTART, |it| !it.status(1).serving && !it.status(2).serving);
    cluster.start(0);
    cluster.recovers_on(&[0, 1, 2, 3]);
    assert!((0..4).all(|anchor| cluster.state(anchor).kept == ["on three disks"]));
}

#[test]
fn with_a_witness_any_two_sites_return_from_a_power_cut_of_all_three() {
    let layout = "aaabbbccC";
    for (seed, (_, others)) in (0..).zip("abc".chars().map(|site| split(layout, site))) {
        let mut cluster = on_sites(layout, seed);
        settle(&mut cluster, layout);
        cluster.anchors().for_each(|anchor| cluster.cut_power(anchor));
        others.iter().for_each(|&anchor| cluster.start(anchor));
        cluster.recovers_on(&others);
    }
}

#[test]
fn a_forced_recovery_spreads_the_votes_over_the_sites_of_its_survivors() {
    let mut cluster = on_sites(NINE, 0);
    cluster.recovers();
    cluster.anchors().for_each(|anchor| cluster.cut_power(anchor));
    let others = Vec::from_iter(cluster.others(6));
    others.iter().for_each(|&anchor| cluster.start(anchor));
    cluster.operate(async |links, addresses| {
        let plan = operator::plan_recovery(links, addresses).await.unwrap();
        operator::recover(links, addresses, &plan, ms(10_000)).await.unwrap();
    });
    assert!(survives_any_site(&cluster, NINE, cluster.roles::<1>()[0]));
    cluster.recovers_on(&others);
    cluster.take_restarts();
}

#[test]
fn a_running_cluster_is_given_its_sites_one_restart_at_a_time() {
    let mut cluster = Cluster::serving(NINE.len(), 0);
    for anchor in cluster.anchors() {
        cluster.configure(anchor, |it| it.site = NINE[anchor..=anchor].parse().unwrap());
        cluster.restart_after(anchor, |_| {});
        cluster.recovers();
    }
    settle(&mut cluster, NINE);
}

#[test]
fn nothing_acknowledged_is_lost_while_random_faults_move_votes_between_sites() {
    for_seeds("0..6", |seed| {
        let cluster = on_sites(["aaabbcc", "aabbC", "aabbcCc"][seed as usize % 3], seed);
        for anchor in cluster.anchors() {
            cluster.configure(anchor, |settings| settings.replace_after = ms(700));
        }
        pile_up_faults(cluster, seed)
    });
}
