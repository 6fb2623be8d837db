//! A lone anchor that meets the newcomers of an earlier run.

use crate::branches::{force_recovery, keep};
use crate::cluster::{Action, COMPACT_EVERY, ms};
use crate::membership::about_to_grow;
use crate::recovery::choose;

#[test]
fn a_recovery_on_a_newcomer_does_not_give_up_what_the_lone_anchor_commits_after_its_order() {
    for commits_again in [true, false] {
        let mut cluster = about_to_grow(1, 2);
        cluster.start(1);
        cluster.until(|cluster| !cluster.state(1).notes.is_empty());
        cluster.run(ms(20));
        assert_eq!(cluster.members(1), [[0], [1]]);
        cluster.allow_splits();
        cluster.kill(0);
        force_recovery(&mut cluster);
        keep(&mut cluster, 1, "recovered");
        cluster.set_idle(true);
        if commits_again {
            cluster.isolate(0);
            cluster.start(0);
            keep(&mut cluster, 0, "after the order");
            cluster.heal();
            cluster.run(ms(3_000));
            assert_eq!(cluster.stored(0).kept, ["after the order"]);
            assert_eq!(cluster.stored(1).kept, ["recovered"]);
        } else {
            cluster.start(0);
            choose(&mut cluster, 1);
            cluster.until(|cluster| cluster.state(0).kept == ["recovered"]);
        }
        cluster.take_restarts();
    }
}

#[test]
fn the_text_that_a_restored_first_anchor_gives_up_leaves_its_disk() {
    let mut cluster = about_to_grow(1, 3);
    let image = cluster.disk(0).copy();
    cluster.start(1);
    cluster.until(|cluster| cluster.members(1)[0] == [0, 1]);
    cluster.allow_splits();
    cluster.isolate(0);
    cluster.restart_after(0, |disk| disk.roll_back(&image));
    keep(&mut cluster, 0, "given up");
    cluster.run(COMPACT_EVERY);
    keep(&mut cluster, 0, "given up as well");
    cluster.set_idle(true);
    cluster.heal();
    choose(&mut cluster, 1);
    cluster.run(2 * COMPACT_EVERY);
    assert!(!cluster.disk(0).contains(b"given up"));
    cluster.take_restarts();
}

#[test]
fn a_lone_anchor_does_not_give_up_its_log_for_that_of_a_newcomer_that_it_has_removed() {
    let (mut removals, mut promotions) = (0, 0);
    for moment in (0..440).step_by(40) {
        let mut cluster = about_to_grow(2, 1);
        // Anchor 2 dies as soon as it is listed, and anchor 1 is removed at about the time of its promotion.
        cluster.start(2);
        cluster.until(|cluster| cluster.members(0)[1].contains(&2));
        cluster.kill(2);
        cluster.start(1);
        cluster.until(|cluster| cluster.members(0)[1].contains(&1));
        cluster.run(ms(moment));
        cluster.tell(0, Action::Remove(1));
        cluster.run(ms(1_000));
        if cluster.members(0)[0] == [0, 1] {
            promotions += 1;
            continue;
        }
        removals += 1;
        cluster.kill(1);
        keep(&mut cluster, 0, "after the removal");
        cluster.restart_after(0, |_| {});
        cluster.recovers_on(&[0]);
        cluster.start(1);
        cluster.run(ms(2_000));
        let restarts = cluster.take_restarts();
        assert!(restarts.iter().all(|(anchor, _)| *anchor != 0), "it gave way, at {moment} ms");
        assert_eq!(cluster.state(0).kept, ["after the removal"]);
    }
    assert!(removals > 0 && promotions > 0, "no removal came just before the promotion");
}
