use super::*;

/// A peer with one drafter and one job.
#[derive(Default)]
struct Peer {
    reputation: Reputation,
    conduct: Conduct,
}

impl Peer {
    fn score(&mut self, claim: Claim, right: bool, in_time: bool, accuracy_kept: f32) {
        self.conduct.add(0, self.reputation.score(claim, right, in_time, accuracy_kept));
    }

    fn deliver(&mut self, tokens: usize, has_ended: bool, predicted: f32) {
        self.conduct.add(0, self.reputation.deliver(tokens, has_ended, Forecast::usual(predicted)));
    }
}

fn after(tokens: usize, confidence: f32, right_in_ten: usize) -> Peer {
    let mut peer = Peer::default();
    for token in 0..tokens {
        peer.score(Claim::new(0, confidence), token * 3 % 10 < right_in_ten, true, 1.0);
    }
    peer
}

#[test]
fn a_strangers_certainty_is_worth_nothing() {
    assert_eq!(Peer::default().reputation.chance(Claim::new(0, 1.0)), 0.0);
}

#[test]
fn confidence_is_replaced_by_what_it_has_proved_to_mean() {
    let boastful = after(500, 1.0, 6).reputation.chance(Claim::new(0, 1.0));
    let modest = after(500, 0.3, 8).reputation.chance(Claim::new(0, 0.3));
    assert!((boastful - 0.6).abs() < 0.03, "{boastful}");
    assert!((modest - 0.8).abs() < 0.08, "{modest}");
    assert!(after(500, 0.0, 10).reputation.chance(Claim::new(0, 0.0)) > 0.85);
}

#[test]
fn a_long_good_record_is_lost_in_four_confident_lies_among_right_tokens_that_are_of_no_use() {
    let mut peer = after(10_000, 0.99, 10);
    for _ in 0..4 {
        assert_eq!(peer.conduct.failure(), None);
        peer.score(Claim::new(0, 0.99), true, false, 1.0);
        peer.score(Claim::new(0, 0.99), false, true, 1.0);
    }
    assert_eq!(peer.conduct.failure(), Some(Failure::Inaccurate));
}

#[test]
fn a_confident_error_is_less_evidence_from_a_window_than_from_the_whole_text() {
    let errors_until_failure = |accuracy_kept| {
        let mut peer = after(10_000, 0.99, 10);
        (1..100).find(|_| {
            peer.score(Claim::new(0, 0.99), false, true, accuracy_kept);
            peer.conduct.failure().is_some()
        })
    };
    assert_eq!([1.0, 0.84].map(errors_until_failure), [Some(4), Some(8)]);
}

#[test]
fn lying_timidly_only_delays_the_quarantine() {
    let mut peer = after(10_000, 0.8, 8);
    (0..21).for_each(|_| peer.score(Claim::new(0, 0.0), false, true, 1.0));
    assert_eq!(peer.conduct.failure(), Some(Failure::Inaccurate));
}

#[test]
fn a_peer_is_not_blamed_for_passes_that_have_no_room_for_its_drafts() {
    let mut peer = after(10_000, 0.99, 10);
    (0..1000).for_each(|_| peer.deliver(1, false, 8.0));
    assert!(peer.conduct.soundness() > 0.99);
}

#[test]
fn a_peer_that_is_always_right_and_delivers_nothing_fails() {
    let mut peer = after(10_000, 0.99, 10);
    (0..1000).for_each(|pass| peer.deliver(pass % 4, true, 1.5));
    assert!(peer.conduct.soundness() > 0.99);
    (0..15).for_each(|_| peer.deliver(0, true, 1.5));
    assert_eq!(peer.conduct.failure(), Some(Failure::Unresponsive));
}

#[test]
fn each_degree_of_confidence_is_judged_by_its_own_record() {
    let (mut peer, [sure, unsure]) = (Peer::default(), [0.9, 0.5].map(|it| Claim::new(0, it)));
    for token in 0..1_000 {
        peer.score(sure, token % 2 == 0, true, 1.0);
        peer.score(unsure, token % 2 == 1, true, 1.0);
    }
    assert!([sure, unsure].iter().all(|&it| (peer.reputation.chance(it) - 0.5).abs() < 0.03));
}

#[test]
fn a_peer_fails_if_it_is_right_a_tenth_of_the_time_but_not_if_a_quarter() {
    let fails = |one_in| {
        let mut peer = Peer::default();
        (0..1_000).any(|token| {
            peer.score(Claim::new(0, 0.3), token % one_in == 0, true, 1.0);
            peer.conduct.failure().is_some()
        })
    };
    assert_eq!([10, 4].map(fails), [true, false]);
}

#[test]
fn the_more_was_expected_of_a_peer_the_sooner_it_fails_for_delivering_nothing() {
    let empty_passes = |right_in_ten, predicted| {
        let mut peer = after(1_000, 0.8, right_in_ten);
        let fails = |_: &usize| {
            peer.deliver(0, true, predicted);
            peer.conduct.failure().is_some()
        };
        (1..1_000).find(fails).unwrap()
    };
    let passes = [(7, 0.5), (7, 2.0), (10, 2.0)].map(|(right, it)| empty_passes(right, it));
    assert!(matches!(passes, [32..=44, 12..=16, 4..=6]), "{passes:?}");
}

#[test]
fn a_bad_record_fades_so_that_an_idle_draft_model_is_tried_again() {
    let mut peer = after(1_000, 0.5, 1);
    assert!(peer.reputation.accuracy() < 0.2);
    (0..2_000).for_each(|_| peer.reputation.fade());
    assert!(peer.reputation.accuracy() > 0.6);
}

#[test]
fn claims_fall_into_bands_in_the_order_of_their_confidence() {
    let bands = [0.05, 0.2, 0.3, 0.5, 0.7, 0.9, 1.0].map(|it| Claim::new(1, it).band());
    assert_eq!(bands, [0, 1, 2, 3, 4, 5, 6]);
}

#[test]
fn a_right_token_cancels_as_much_evidence_as_it_is_likelier_from_a_sound_peer() {
    let (mut peer, claim) = (after(1_000, 0.8, 8), Claim::new(0, 0.8));
    (0..4).for_each(|_| peer.score(claim, false, true, 1.0));
    let (before, usual) = (peer.conduct.evidence(), peer.reputation.chance(claim));
    peer.score(claim, true, true, 1.0);
    let odds = (before - peer.conduct.evidence()).exp();
    crate::fixtures::assert_near(odds, usual / (AFTER_FAILURE * USUAL_ACCURACY));
}

#[test]
fn an_accurate_peer_is_hardly_blamed_for_an_empty_pass_if_it_had_no_time_to_draft() {
    let mut peer = after(1_000, 0.99, 10);
    (0..10).for_each(|_| peer.deliver(0, true, 0.05));
    assert!(peer.conduct.soundness() > 0.95);
}
