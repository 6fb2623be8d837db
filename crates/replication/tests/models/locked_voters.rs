//! The model of `membership.rs`, with four voters that are locked, so that a survey may leave one out.

use crate::membership::{Copies, PROMOTION, Rule};
use crate::search::{is_caught, is_safe};

/// Each is the voters, and the members that are consulted.
const TWO: (u8, u8) = (0b0011, 0b0011);
const TWO_AND_A_THIRD: (u8, u8) = (0b0011, 0b0111);
const THREE: (u8, u8) = (0b0111, 0b0111);
const THREE_AND_A_FOURTH: (u8, u8) = (0b0111, 0b1111);
const FOUR: (u8, u8) = (0b1111, 0b1111);

/// The second stage changes nothing, and so stands for any command.
const STEADY: Rule = Rule { stages: &[FOUR, FOUR], locked: &[0, 1], ..PROMOTION };
const ADDITION: Rule =
    Rule { stages: &[THREE, THREE_AND_A_FOURTH, FOUR, FOUR], locked: &[3], ..PROMOTION };
const REMOVAL: Rule =
    Rule { stages: &[FOUR, FOUR, THREE_AND_A_FOURTH, THREE], locked: &[0], ..PROMOTION };
/// The fourth loses its vote, and a replica with any disk takes its place.
const REPLACEMENT: Rule = Rule {
    stages: &[FOUR, FOUR, THREE_AND_A_FOURTH, THREE, THREE_AND_A_FOURTH, FOUR, FOUR],
    locked: &[0, 6],
    ..PROMOTION
};
/// The fourth is removed, and the leader then takes a third for dead.
const REMOVAL_AND_DEATH: Rule = Rule {
    stages: &[FOUR, FOUR, THREE_AND_A_FOURTH, THREE, TWO_AND_A_THIRD, TWO],
    locked: &[0],
    ..PROMOTION
};
/// A voter that was taken for dead regains its vote, and the fourth is added at once.
const RETURN_AND_ADDITION: Rule = Rule {
    stages: &[TWO, TWO_AND_A_THIRD, THREE, THREE_AND_A_FOURTH, FOUR, FOUR],
    locked: &[5],
    ..PROMOTION
};
const CHANGES: [Rule; 5] = [ADDITION, REMOVAL, REPLACEMENT, REMOVAL_AND_DEATH, RETURN_AND_ADDITION];

const fn with_two_restarts(rule: Rule) -> Rule {
    Rule { campaigns: 1, restarts: 2, ..rule }
}

#[test]
fn hearing_two_of_three_others_loses_nothing_while_one_disk_at_a_time_is_old() {
    is_safe(STEADY);
    is_safe(Rule { campaigns: 1, restarts: 3, ..STEADY });
}

#[test]
fn nor_does_it_if_voters_copy_later_logs_from_one_another() {
    is_safe(Rule { copies: Copies::WithALaterLastEntry, campaigns: 1, ..STEADY });
}

#[test]
#[ignore = "takes minutes"]
fn copying_also_loses_nothing_over_two_campaigns_or_two_restarts() {
    let copies = Copies::WithALaterLastEntry;
    is_safe(Rule { copies, ..STEADY });
    is_safe(Rule { copies, ..with_two_restarts(REMOVAL) });
}

#[test]
fn hearing_all_the_others_loses_nothing_although_two_disks_are_old_together() {
    is_safe(Rule { most_unheard: 0, most_damaged: 2, ..with_two_restarts(STEADY) });
}

#[test]
fn no_change_to_or_from_four_locked_voters_loses_anything_over_two_restarts() {
    CHANGES.map(with_two_restarts).into_iter().for_each(is_safe);
}

#[test]
#[ignore = "takes minutes and several GiB; journal/witness.md has its results"]
fn no_change_to_or_from_four_locked_voters_loses_anything_over_two_campaigns() {
    CHANGES.into_iter().for_each(is_safe);
}

#[test]
fn hearing_only_one_other_loses_a_commit() {
    is_caught(Rule { most_unheard: 2, ..with_two_restarts(REMOVAL) });
}

#[test]
fn a_second_old_disk_before_the_first_holds_a_later_commit_loses_a_commit() {
    is_caught(Rule { awaits_commit: false, ..with_two_restarts(STEADY) });
}

#[test]
fn leaving_one_out_while_two_disks_are_old_loses_a_commit() {
    is_caught(Rule { most_damaged: 2, ..with_two_restarts(STEADY) });
}

/// The rule of a cluster with no witness, with two old disks. Every stage has four voters, since
/// two are a quorum of three, which no rule survives.
const fn without(excused: &'static [u8], rule: Rule) -> Rule {
    Rule { excused, most_damaged: 2, hears_only_sound: true, ..with_two_restarts(rule) }
}

#[test]
fn it_loses_nothing_if_the_lock_names_that_one_and_the_rest_are_sound() {
    is_safe(without(&[0b0001; 2], STEADY));
    is_safe(without(&[0b1000; 2], STEADY));
    let another_dies = Rule { stages: &[FOUR; 3], locked: &[0, 2], ..STEADY };
    is_safe(without(&[0b1000, 0, 0b0100], another_dies));
}

#[test]
fn without_either_condition_it_loses_a_commit() {
    is_caught(without(&[], STEADY));
    is_caught(Rule { hears_only_sound: false, ..without(&[0b0001; 2], STEADY) });
}

#[test]
fn locking_the_voters_with_the_promotion_of_the_fourth_loses_a_commit() {
    is_caught(Rule { locked: &[2, 3], ..ADDITION });
}

#[test]
fn demoting_a_voter_before_they_are_unlocked_loses_a_commit() {
    is_caught(Rule { locked: &[0, 1], ..REMOVAL });
}

#[test]
fn locking_three_voters_loses_a_commit() {
    is_caught(Rule { stages: &[THREE, THREE], ..STEADY });
}
