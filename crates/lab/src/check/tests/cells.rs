//! Tests of the rules about cells.

use super::*;

fn in_cell(cell: u32, mut attempt: Attempt) -> Attempt {
    attempt.head.as_mut().unwrap().cell = Some(cell);
    attempt
}

#[test]
fn equal_replies_from_two_cells_are_still_two_replies() {
    let second_in = |cell| broken(Behaviour::Resuming, [whole(0), in_cell(cell, whole(100))], &[]);
    assert_eq!(second_in(0), []);
    assert_eq!(second_in(1), [Rule::OneStream]);
}

#[test]
fn a_cluster_that_is_added_again_is_the_same_cell_under_its_new_number() {
    let judged = |attempts: &[Attempt], faults: &[Fault]| {
        let observations = vec![Observation::Renumbered { cells: vec![0, 2] }];
        broken_in(&History {
            observations,
            ..history([chat(Behaviour::Resuming, attempts)], faults)
        })
    };
    assert_eq!(judged(&[whole(0), in_cell(2, whole(100))], &[]), []);
    assert_eq!(judged(&[whole(0), in_cell(1, whole(100))], &[]), [Rule::OneStream]);
    let without =
        |cell| judged(&[paced([10, 20, 2_000, 2_010])], &[fault(Harm::Cell(cell), 15, 3_000)]);
    assert_eq!(without(2), []);
    assert_eq!(without(1), [Rule::ShortGaps]);
}

#[test]
fn only_the_loss_of_its_own_cell_excuses_a_pause_in_a_reply() {
    for load in [Load::Quiet, Load::Peak] {
        let during = |harm| {
            let paused = chat(Behaviour::Resuming, [in_cell(1, paced([10, 20, 2_000, 2_010]))]);
            let paused = Chat { key: Some("key".into()), ..paused };
            let setup = Setup { load, ..SETUP };
            broken_in(&History { setup, ..history([paused], &[fault(harm, 15, 3_000)]) })
        };
        assert_eq!(during(Harm::Cell(1)), []);
        for harm in [Harm::Cell(0), Harm::Directory, Harm::Layout] {
            assert_eq!(during(harm), [Rule::ShortGaps], "{harm:?}");
        }
    }
}

#[test]
fn new_requests_must_soon_avoid_a_lost_cell() {
    let lost = [fault(Harm::Cell(1), 0, 9_000)];
    let refused_at = |sent| broken(Behaviour::Stock, [answered(sent, None, 503)], &lost);
    assert_eq!(refused_at(1_000), []);
    assert_eq!(refused_at(3_000), [Rule::Available]);
}

#[test]
fn a_lost_directory_excuses_only_new_claims_and_new_private_chats() {
    let refused = |change: fn(&mut Chat)| {
        let mut chat = chat(Behaviour::Abandoning, [answered(5_000, None, 503)]);
        chat.key = Some("key".into());
        change(&mut chat);
        broken_in(&history([chat], &[fault(Harm::Directory, 1_000, 9_000)]))
    };
    assert_eq!(refused(|_| ()), []);
    assert_eq!(refused(|it| (it.key, it.body["private"]) = (None, true.into())), []);
    assert_eq!(refused(|it| it.key = None), [Rule::Available]);
    assert_eq!(refused(|it| it.named_cell = Some(1)), [Rule::Available]);
    assert_eq!(refused(|it| it.attempts.insert(0, half())), [Rule::Available]);
}
