use super::*;

/// Peers that all behave alike, and join as fast as they are let in.
#[derive(Clone, Copy, Debug, Default)]
struct Crowd {
    size: f64,
    /// The processors that each peer keeps busy apart from its jobs.
    each: f64,
    /// The processors that each peer's jobs keep busy.
    each_for_jobs: f64,
    /// The share of the replies' tokens that the whole crowd supplies.
    supplies: f64,
    /// The processors that the crowd keeps busy without joining.
    outside: f64,
    first_review: usize,
}

const HONEST: Crowd = Crowd {
    size: 200.0,
    each: 5e-5,
    each_for_jobs: 1e-3,
    supplies: 0.5,
    outside: 0.0,
    first_review: 0,
};
/// The sizes of hostile crowds, and the processors that each of their peers keeps busy.
const FLOODS: [(f64, f64); 3] = [(12_000.0, 5e-5), (3_000.0, 3e-4), (200.0, 4e-3)];

fn flood(size: f64, each: f64) -> Crowd {
    Crowd { size, each, ..Crowd::default() }
}

/// Runs five minutes. As in `Peers::least_useful`, the first crowd that has any peers loses them, and no other.
/// Returns for each crowd the share of the processors that it took, and its fewest peers after two minutes.
fn besiege<const N: usize>(
    processors: usize,
    crowds: [Crowd; N],
    is_short: bool,
) -> [(f64, f64); N] {
    besiege_and_count_drops(processors, crowds, is_short).0
}

/// Also returns how many peers were dropped after those two minutes.
fn besiege_and_count_drops<const N: usize>(
    processors: usize,
    crowds: [Crowd; N],
    is_short: bool,
) -> ([(f64, f64); N], f64) {
    let (mut budget, period) = (Budget::new(processors), REVIEW_EVERY.as_secs_f64());
    let (mut joined, mut outcomes, mut late_drops) = ([0.0; N], [(0.0, 0.0_f64); N], 0.0);
    for review in 0..3_000 {
        let mut room = match budget.admission() {
            Admission::Open => 50.0,
            Admission::Paced(pause) => period / pause.as_secs_f64(),
            Admission::Closed => 0.0,
        };
        let (mut ran, mut reading) =
            (Duration::ZERO, Reading { tokens: 1_000, ..Reading::default() });
        for (at, crowd) in crowds.iter().enumerate().filter(|(_, it)| it.first_review <= review) {
            let joining = f64::min(room, crowd.size - joined[at]).max(0.0);
            room -= joining;
            joined[at] += joining;
            let [for_peers, for_jobs] = [crowd.each, crowd.each_for_jobs]
                .map(|each| REVIEW_EVERY.mul_f64(joined[at] * each));
            reading.for_joined_peers += for_peers;
            reading.for_jobs += for_jobs;
            reading.supplied += (1e3 * crowd.supplies * joined[at] / crowd.size) as usize;
            let outside = JOINING_COST.mul_f64(joining) + REVIEW_EVERY.mul_f64(crowd.outside);
            let took = outside + for_peers + for_jobs;
            ran += took;
            let reviews = (3_000 - crowd.first_review) as f64;
            outcomes[at].0 += took.as_secs_f64() / (reviews * period) / processors as f64;
        }
        let took = ThreadTime { ran, waited: ran * u32::from(is_short) };
        let excess = budget.review(REVIEW_EVERY, took, reading).unwrap_or(0.0);
        let dropped = excess * joined.iter().sum::<f64>();
        late_drops += if review < 1_200 { 0.0 } else { dropped };
        if let Some(peers) = joined.iter_mut().find(|peers| **peers > 0.0) {
            *peers -= dropped.min(*peers);
        }
        for ((_, fewest), peers) in outcomes.iter_mut().zip(joined) {
            *fewest = if review < 1_200 { peers } else { fewest.min(peers) };
        }
    }
    (outcomes, late_drops)
}

#[test]
fn any_crowd_is_held_near_its_share_of_scarce_processors_and_some_of_it_stays() {
    for processors in [1, 4, 8] {
        for (size, each) in FLOODS {
            let liars = Crowd { size, each_for_jobs: each, ..Crowd::default() };
            for crowd in [flood(size, each), liars] {
                let [(taken, fewest)] = besiege(processors, [crowd], true);
                let affordable = SHARE * processors as f64 / each;
                assert!(taken < 1.25 * SHARE, "{crowd:?} took {taken} of {processors}");
                assert!(fewest > 0.8 * affordable, "{fewest} of {crowd:?} stayed on {processors}");
            }
        }
    }
}

#[test]
fn an_anchor_on_two_busy_cores_keeps_its_usual_200_working_peers() {
    assert!(besiege(2, [HONEST], true)[0].1 > 190.0, "honest peers were dropped");
}

#[test]
fn a_flood_beside_honest_peers_is_held_to_its_share_and_displaces_none_of_them() {
    for processors in [2, 4, 8] {
        for (size, each) in FLOODS {
            let flood = Crowd { first_review: 1_200, ..flood(size, each) };
            let [(taken, _), (_, honest)] = besiege(processors, [flood, HONEST], true);
            assert!(taken < 1.25 * SHARE, "{flood:?} took {taken} of {processors}");
            assert_eq!(honest.round(), HONEST.size, "beside {flood:?}, on {processors}");
        }
    }
}

#[test]
fn connections_that_never_join_displace_no_peer() {
    let strangers = Crowd { outside: 0.5, first_review: 1_200, ..Crowd::default() };
    assert_eq!(besiege(2, [strangers, HONEST], true)[1].1.round(), HONEST.size);
}

#[test]
fn costly_peers_get_no_more_than_their_tokens_save_and_never_a_sixth_of_the_processors() {
    for processors in [1, 2, 4] {
        for supplies in [0.0, 0.01, 0.1, 0.3, 0.9] {
            let crowd = Crowd { each_for_jobs: 4e-3, supplies, ..HONEST };
            let [(taken, _)] = besiege(processors, [crowd], true);
            let most = f64::min(1.25 * SHARE + supplies / 3.0, 1.0 / 6.0);
            assert!(taken < most, "{crowd:?} took {taken} of {processors}");
        }
    }
}

/// The share of one machine that three anchors give to costly peers which supply this share of the tokens.
fn taken_by_three_anchors(supplies: f64) -> f64 {
    3.0 * besiege(2, [Crowd { each_for_jobs: 4e-3, supplies, ..HONEST }], true)[0].0
}

#[test]
fn peers_that_supply_nothing_get_under_a_sixth_of_a_machine_that_three_anchors_share() {
    assert!(taken_by_three_anchors(0.0) < 1.0 / 6.0);
}

#[test]
#[should_panic(expected = "a reply with no drafts would be slowed")]
fn peers_that_serve_only_some_replies_get_under_a_sixth_of_a_machine_that_three_anchors_share() {
    let taken = taken_by_three_anchors(0.5);
    assert!(taken < 1.0 / 6.0, "a reply with no drafts would be slowed, since peers took {taken}");
}

#[test]
fn no_peer_is_dropped_while_processors_are_idle_or_peers_are_within_their_share() {
    assert_eq!(besiege(2, [flood(3_000.0, 3e-4)], false)[0].1, 3_000.0);
    assert_eq!(besiege(8, [flood(3_000.0, 5e-5)], true)[0].1.round(), 3_000.0);
}

/// Bug 1552. Each terminal that is dropped dials again, and its handshake adds to the debt.
#[test]
#[should_panic(expected = "it went on admitting terminals and dropping them")]
fn an_anchor_on_two_busy_cores_admits_only_the_terminals_that_it_can_keep() {
    let idle = Crowd { size: 2_400.0, each: HONEST.each, ..Crowd::default() };
    let ([(_, fewest)], dropped) = besiege_and_count_drops(2, [idle], true);
    assert!(fewest > HONEST.size, "it kept only {fewest} terminals");
    assert!(dropped < 1.0, "it went on admitting terminals and dropping them: {dropped:.0} times");
}
