//! Links that are narrow, or silent for a moment.

use std::time::Duration;

use draftmesh_replication::operator::plan_recovery;

use crate::cluster::{Action, Cluster, ms};
use crate::notes::Command;
use crate::recovery::plan;
use crate::sockets::Firewall;

/// 8 Mbit/s.
const NARROW: Firewall = Firewall::InboundRate(1_000_000);

/// The longest time without a commit, once the leader has proposed a command of this size.
fn pause_for_a_command_of(bytes: usize) -> Duration {
    let mut cluster = Cluster::serving(3, 1);
    cluster.anchors().for_each(|anchor| cluster.set_firewall(anchor, NARROW));
    let ([leader], began) = (cluster.roles(), cluster.now());
    cluster.tell(leader, Action::Propose(Command::Ignore(vec![0; bytes])));
    cluster.run(ms(6_000));
    let commits = cluster.acknowledged_since(began).into_iter().map(|it| it.answered);
    let times = Vec::from_iter([began].into_iter().chain(commits).chain([cluster.now()]));
    times.windows(2).map(|pair| pair[1].saturating_sub(pair[0])).max().unwrap()
}

/// Bug 1783. Even the loss of an anchor may pause replies for only a second.
#[test]
#[should_panic(expected = "all commits paused")]
fn commits_go_on_while_a_command_as_large_as_a_document_crosses_a_narrow_link() {
    assert!(pause_for_a_command_of(10_000) < ms(1_000), "a small one causes no pause");
    let pause = pause_for_a_command_of(4_000_000);
    assert!(pause < ms(1_000), "all commits paused for {pause:?}");
}

/// Bug 1636. Only the operator's first connection to each survivor is silent.
#[test]
#[should_panic(expected = "it gave up after one try")]
fn a_recovery_is_planned_although_its_first_links_are_silent() {
    let mut cluster = Cluster::serving(3, 1);
    cluster.anchors().for_each(|anchor| cluster.cut_power(anchor));
    (0..2).for_each(|anchor| cluster.start(anchor));
    cluster.run(ms(500));
    (0..2).for_each(|anchor| cluster.set_firewall(anchor, Firewall::AllData));
    let first = cluster.begin_to_operate(async |links, all| plan_recovery(links, all).await);
    cluster.run(ms(100));
    (0..2).for_each(|anchor| cluster.set_firewall(anchor, Firewall::Open));
    cluster.until(|_| first.borrow().is_some());
    plan(&mut cluster).expect("a second try succeeds");
    assert_eq!(first.take().unwrap().err(), None, "it gave up after one try");
}
