//! Anchors of different speeds in one cluster.

use super::*;

impl Cluster {
    /// Has each anchor report passes of these many tokens, at this multiple of the usual cost.
    fn report_passes(&mut self, passes: [(f32, f32); 3]) {
        for (anchor, (tokens, slowdown)) in (0..).zip(passes) {
            let seconds = slowdown * MEASURED.token_s * (MEASURED.pass_cost + tokens);
            let recent_pass = MeanPass { seconds, tokens, context_tokens: 0.0 };
            let report = (LoadReport { recent_pass, ..MEASURED }, PeerSupply::default());
            self.drafting.insert(AnchorId(anchor), report);
            self.send(anchor, |_| {});
        }
    }

    fn slow_down_the_last(&mut self, slowdown: f32) {
        self.report_passes([(400.0, 1.0), (400.0, 1.0), (400.0, slowdown)]);
    }

    fn slowness(&mut self) -> Vec<f64> {
        let rounded = |slowness: f64| (10.0 * slowness).round() / 10.0;
        self.planner.slowness(&self.state).into_values().map(rounded).collect()
    }

    fn peer_weights(&mut self) -> Vec<f32> {
        self.planner.peer_shares(&self.state).iter().map(|share| share.weight).collect()
    }
}

fn peak_with_a_slow_anchor(slowdown: f32) -> Cluster {
    let mut cluster = Cluster::measured();
    cluster.slow_down_the_last(slowdown);
    for first in (0..400).step_by(4) {
        assert_eq!(cluster.open_many(0, first..first + 4), 4);
        cluster.advance(false);
        cluster.run(4 * TICK, &[0, 1, 2]);
    }
    cluster
}

#[test]
fn neither_more_work_nor_a_little_noise_makes_an_anchor_count_as_slow() {
    let mut cluster = Cluster::measured();
    cluster.report_passes([(1.0, 1.0), (900.0, 1.09), (1.0, 3.0)]);
    assert_eq!(cluster.slowness(), [1.0, 1.0, 3.0]);
    // A real model's first few tokens cost less than the line says.
    cluster.report_passes([(32.0, 1.0), (32.0, 1.0), (1.0, 1.28)]);
    assert_eq!(cluster.slowness(), [1.0; 3]);
    // Passes of a few microseconds can differ by any factor.
    cluster.report_passes([(1.0, 0.001), (1.0, 0.01), (1.0, 0.1)]);
    assert_eq!(cluster.slowness(), [1.0; 3]);
    cluster.report_passes([(1.0, 0.0), (1.0, f32::NAN), (1.0, 3.0)]);
    assert_eq!(cluster.slowness(), [1.0; 3]);
}

/// The anchors' slowness, if each has run a mixture's passes of these many tokens, so many times as slowly.
fn slowness_with_a_mixture(passes: [(f32, f32); 3]) -> Vec<f64> {
    let mut cluster = Cluster::measured();
    for (anchor, (tokens, slowdown)) in (0..).zip(passes) {
        // A single token takes 40 ms. From 32 tokens on, a pass takes 220 ms and 2.7 ms for each.
        let (seconds, token_s) = (slowdown * (0.22 + 0.0027 * tokens), slowdown * 0.0027);
        let recent_pass = MeanPass { seconds, tokens, context_tokens: 0.0 };
        let report = LoadReport { recent_pass, token_s, pass_cost: 15.0, ..MEASURED };
        cluster.drafting.insert(AnchorId(anchor), (report, PeerSupply::default()));
        cluster.send(anchor, |_| {});
    }
    cluster.slowness()
}

#[test]
fn a_mixtures_anchor_does_not_seem_slow_for_having_fewer_streams() {
    assert_eq!(slowness_with_a_mixture([(140.0, 1.0), (100.0, 1.0), (50.0, 1.0)]), [1.0; 3]);
}

#[test]
fn an_anchor_that_is_a_tenth_slower_at_a_like_load_is_noticed() {
    let slowness = slowness_with_a_mixture([(120.0, 1.0), (100.0, 1.1), (80.0, 1.2)]);
    assert_eq!(slowness, [1.0, 1.1, 1.2]);
}

#[test]
fn an_anchor_of_a_fifth_of_the_speed_gets_no_streams_and_no_peers() {
    let mut cluster = peak_with_a_slow_anchor(5.0);
    assert_eq!(cluster.loads()[2], 0);
    assert_eq!(cluster.peer_weights(), [1.0, 1.0, 0.0]);
}

#[test]
fn an_anchor_of_half_the_speed_gets_a_small_share_of_both() {
    let mut cluster = peak_with_a_slow_anchor(2.0);
    assert!((5..60).contains(&cluster.loads()[2]), "{:?}", cluster.loads());
    assert!((0.05..0.3).contains(&cluster.peer_weights()[2]), "{:?}", cluster.peer_weights());
}

#[test]
fn streams_leave_an_anchor_that_slows_down_even_if_they_are_private() {
    let mut cluster = Cluster::measured();
    cluster.open_mixed(0..300, 2);
    cluster.slow_down_the_last(5.0);
    cluster.let_streams_migrate();
    assert_eq!(cluster.loads()[2], 0);
}

#[test]
fn a_slow_anchor_is_not_counted_on_for_the_least_speed() {
    let admitted = |slowdown| {
        let mut cluster = Cluster::measured();
        cluster.slow_down_the_last(slowdown);
        let short = |stream| {
            let mut opening = opening_by(CallerId(stream as u64 % 4), stream);
            opening.chat.max_tokens = Some(10);
            request_with(&opening, vec![Token(stream as u32)])
        };
        (0..30).map(|batch| cluster.submit_all((100 * batch..100 * (batch + 1)).map(short))).sum()
    };
    let [equal, half, fifth]: [usize; 3] = [1.0, 2.0, 5.0].map(admitted);
    assert!(equal > half && half > fifth && fifth > equal * 2 / 3, "{equal} {half} {fifth}");
}
