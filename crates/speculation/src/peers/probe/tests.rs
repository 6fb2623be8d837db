use protocol::drafting::Step;
use protocol::report::PeerState;

use super::*;
use crate::fixtures::{assert_near, ms, tokens};
use crate::peers::PeerId;
use crate::peers::constants::probes::MAX_BUSY;
use crate::peers::scene::{Scene, probe_text};

/// Takes a probe on a machine of this speed, and answers rightly in the rounds that `knows` accepts.
fn take(speed: Speed, knows: impl Fn(usize) -> bool) -> (Option<Speed>, Reputation) {
    let (mut now, mut reputation) = (Instant::now(), Reputation::default());
    let (mut probe, Job::Start { text, .. }) = Probe::begin(JobId(1), probe_text(), now) else {
        panic!()
    };
    now += (speed.prefill * text.len() as f32).duration();
    loop {
        let (round, &(place, answer)) = (probe.rounds.len(), probe.questions.last().unwrap());
        let token = if knows(round) { answer } else { Token(answer.0 + 1) };
        let choices = vec![model::DraftToken { token, confidence: 0.5 }];
        let (version, steps) = (Position(place as u32), vec![Step { path: Vec::new(), choices }]);
        let draft = Draft { job: JobId(1), version, steps };
        now += speed.round_trip.duration();
        for _ in 0..orders(round).steps {
            now += speed.step.duration();
            match probe.hear(&draft, &mut reputation, now) {
                ProbeState::Passed(speed) => return (Some(speed), reputation),
                ProbeState::Failed => return (None, reputation),
                ProbeState::Waiting | ProbeState::Next(_) => {}
            }
        }
    }
}

fn join(scene: &mut Scene) -> PeerId {
    let peer = scene.next_id();
    scene.peers.join(peer, Default::default(), Default::default(), None, scene.now);
    peer
}

fn starts(scene: &mut Scene) -> usize {
    scene.peers.run_probes(QUICK_PASS, scene.now);
    let messages = std::iter::from_fn(|| scene.peers.poll_job());
    messages.filter(|(.., job)| matches!(job, Job::Start { .. })).count()
}

#[test]
fn a_probe_tells_a_peers_distance_from_its_speed() {
    let speed = Speed { round_trip: ms(30.0), step: ms(7.0), prefill: ms(2.0) };
    let measured = take(speed, |_| true).0.unwrap();
    assert_near(measured.round_trip.0, speed.round_trip.0);
    assert_near(measured.step.0, speed.step.0);
    assert!((1.0..1.1).contains(&(measured.prefill / speed.prefill)), "{measured:?}");
}

#[test]
fn a_peer_that_is_right_half_the_time_passes_even_after_a_bad_start_and_a_worse_one_fails() {
    let (speed, reputation) = take(Speed::default(), |round| round >= ROUNDS / 2);
    assert_eq!(speed.unwrap().step, SHORTEST_STEP.into());
    assert_near(reputation.measured_accuracy().unwrap(), 0.51);
    let too_few = (PASS_MARK * ROUNDS as f32).ceil() as usize - 1;
    assert_eq!(take(Speed::default(), |round| round < too_few).0, None);
    assert_eq!(take(Speed::default(), |round| round >= ROUNDS - too_few).0, None);
}

#[test]
fn a_peer_that_does_not_answer_fails_and_has_longer_on_an_anchor_whose_model_is_slow() {
    let failure = |shortest_pass, waited: Duration| {
        let mut scene = Scene::new(0);
        let peer = join(&mut scene);
        scene.peers.run_probes(shortest_pass, scene.now + waited);
        scene.peer(peer).failure.map(|(state, _)| state)
    };
    assert_eq!(failure(QUICK_PASS / 10, ROUND_TIMEOUT / 2), None);
    assert_eq!(failure(QUICK_PASS, ROUND_TIMEOUT * 2), Some(PeerState::ProbeLate));
    assert_eq!(failure(QUICK_PASS * 10, ROUND_TIMEOUT * 9), None);
}

#[test]
fn a_crowd_is_probed_in_turns_and_silent_peers_do_not_keep_the_rest_waiting() {
    let mut scene = Scene::new(0);
    (0..3 * MAX_BUSY).for_each(|_| _ = join(&mut scene));
    assert_eq!(starts(&mut scene), MAX_BUSY);
    scene.now += BUSY_ROUND / 2;
    assert_eq!(starts(&mut scene), 0);
    scene.now += BUSY_ROUND;
    assert_eq!(starts(&mut scene), MAX_BUSY);
}

#[test]
fn a_quarantined_peer_is_probed_again_only_when_its_time_is_up() {
    let mut scene = Scene::new(0);
    join(&mut scene);
    starts(&mut scene);
    scene.now += 2 * ROUND_TIMEOUT;
    assert_eq!(starts(&mut scene), 0);
    scene.now += crate::peers::constants::trust::FIRST_QUARANTINE;
    assert_eq!(starts(&mut scene), 1);
}

#[test]
fn a_peer_that_leaves_during_its_probe_is_forgotten() {
    let mut scene = Scene::new(0);
    let peer = join(&mut scene);
    scene.peers.leave(peer);
    scene.peers.run_probes(QUICK_PASS, scene.now + TOTAL_TIMEOUT);
    assert_eq!(scene.peers.counts(), Default::default());
}

#[test]
fn no_two_probes_have_the_same_answers() {
    let questions = |job| Probe::begin(JobId(job), probe_text(), Instant::now()).0.questions;
    assert_ne!(questions(1), questions(2));
}

#[test]
fn a_probe_asks_for_the_clearest_answers_that_its_text_does_not_give_away() {
    let sampling = Sampling { temperature: 0.0, ..probe_text().0.sampling };
    // The text is all zeros. In turn, a zero leads clearly, a one leads barely, and a two leads clearly.
    let leaders = [(0, 9.0), (1, 0.1), (2, 5.0)].into_iter().cycle().take(3 * ROUNDS);
    let logits = leaders.map(|(token, lead)| vec![(Token(token), lead), (Token(3), 0.0)]).collect();
    let text = Text { seed: 0, sampling, tokens: vec![Token(0); 4 * ROUNDS], logits };
    let (probe, _) = Probe::begin(JobId(1), ProbeText(text.into()), Instant::now());
    assert_eq!(Vec::from_iter(probe.questions.iter().map(|it| it.1)), [Token(2); ROUNDS]);
}

#[test]
fn a_peer_cannot_hold_its_place_by_answering_each_round_just_in_time() {
    let (mut probe, _) = Probe::begin(JobId(1), probe_text(), Instant::now());
    probe.round_began += TOTAL_TIMEOUT;
    assert!(probe.is_overdue(QUICK_PASS, probe.round_began + ROUND_TIMEOUT / 2));
}

#[test]
fn the_right_token_counts_only_as_the_answer_to_the_question_that_was_asked() {
    let is_right = |versions_back: usize, path: &str| {
        let (mut probe, _) = Probe::begin(JobId(1), probe_text(), Instant::now());
        let &(place, token) = probe.questions.last().unwrap();
        let choices = vec![model::DraftToken { token, confidence: 0.5 }];
        let (version, steps) =
            (Position((place - versions_back) as u32), vec![Step { path: tokens(path), choices }]);
        probe.hear(
            &Draft { job: JobId(1), version, steps },
            &mut Reputation::default(),
            Instant::now(),
        );
        probe.right == 1
    };
    assert_eq!([is_right(0, ""), is_right(1, ""), is_right(0, "a")], [true, false, false]);
}

/// Answers one round in full, in a single draft.
fn answer_round(probe: &mut Probe, is_right: bool) -> ProbeState {
    let &(place, answer) = probe.questions.last().unwrap();
    let token = if is_right { answer } else { Token(answer.0 + 1) };
    let step =
        Step { path: Vec::new(), choices: vec![model::DraftToken { token, confidence: 0.5 }] };
    let (version, steps) = (Position(place as u32), vec![step; TIMED_STEPS]);
    let draft = Draft { job: JobId(1), version, steps };
    probe.hear(&draft, &mut Reputation::default(), probe.began)
}

#[test]
fn the_pass_mark_is_a_share_of_all_the_questions_however_few_there_are() {
    let passes = |answers: [bool; 6]| {
        let (mut probe, _) = Probe::begin(JobId(1), probe_text(), Instant::now());
        probe.questions.truncate(answers.len());
        matches!(answers.map(|it| answer_round(&mut probe, it)), [.., ProbeState::Passed(_)])
    };
    assert_eq!(
        [3, 2].map(|right| passes(std::array::from_fn(|round| round < right))),
        [true, false]
    );
}

#[test]
fn only_the_timed_rounds_ask_for_more_than_one_step() {
    let (mut probe, _) = Probe::begin(JobId(1), probe_text(), Instant::now());
    for next in 1..=TIMED_ROUNDS {
        let ProbeState::Next(Job::Renew { orders, .. }) = answer_round(&mut probe, true) else {
            panic!()
        };
        assert_eq!(orders.steps > 1, next < TIMED_ROUNDS);
    }
}

#[test]
fn each_round_that_a_peer_answers_keeps_its_probe_busy_for_longer() {
    let (mut probe, _) = Probe::begin(JobId(1), probe_text(), Instant::now());
    let later = probe.began + BUSY_ROUND.mul_f32(1.5);
    assert!(!probe.is_busy(later));
    answer_round(&mut probe, true);
    assert!(probe.is_busy(later));
}

#[test]
fn a_peers_step_is_the_lower_median_of_its_timed_rounds() {
    let step = |steps_ms: &[u64]| {
        let (mut probe, _) = Probe::begin(JobId(1), probe_text(), Instant::now());
        let span = |step| Duration::from_millis(step * (TIMED_STEPS as u64 - 1));
        probe.rounds = steps_ms.iter().map(|&step| (Duration::ZERO, span(step))).collect();
        probe.speed().step.0
    };
    assert_near(step(&[40, 2, 20, 10]), 0.010);
    assert_near(step(&[40, 2, 10]), 0.010);
}
