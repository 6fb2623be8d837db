//! The pacer against a model of a link, in simulated time.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

/// The speed of the line that a shaper's burst leaves at.
const LINE_BYTES_PER_S: f64 = 1e9 / 8.0;

#[derive(Clone, Copy)]
struct Link {
    mbit_per_s: f64,
    round_trip_ms: f64,
    /// A plain link has none.
    burst_bytes: f64,
    /// The share of the link that patrons take, in packets at random times.
    patrons: f64,
    /// The mean time by which the terminal's answers are late.
    lateness_ms: f64,
    /// How many downloads cross it at once, each with its own pacer.
    downloads: usize,
    /// What a change of route adds to every round trip, from the tenth second on.
    detour_ms: f64,
    /// How long the downloads last.
    seconds: u64,
}

const BRANCH: Link = Link {
    mbit_per_s: 100.0,
    round_trip_ms: 10.0,
    burst_bytes: 0.0,
    patrons: 0.0,
    lateness_ms: 0.0,
    downloads: 1,
    detour_ms: 0.0,
    seconds: 100,
};

#[derive(Debug)]
struct Outcome {
    /// The share of the link that the downloads took.
    share: f64,
    /// The share that they took in their busiest second.
    peak_share: f64,
    /// The share that they took in their last minute.
    last_share: f64,
    /// The longest that a packet would have waited, for all but one in a hundred of the chunks.
    queue_ms: f64,
}

impl Link {
    fn download(self) -> Outcome {
        let (began, mut random) = (Instant::now(), SmallRng::seed_from_u64(1));
        let mut exponential = |mean: f64| -mean * random.random::<f64>().ln();
        let (rate, at) =
            (self.mbit_per_s * 1e6 / 8.0, |time| began + Duration::from_secs_f64(time));
        let mut pacers = Vec::from_iter((0..self.downloads).map(|_| Pacer::new(began)));
        let mut answers = VecDeque::<(f64, usize, u64)>::new();
        let (mut now, mut free_at, mut next_packet, mut total) = (0.0_f64, 0.0_f64, 0.0, 0.0);
        let (mut queues, mut seconds) = (Vec::new(), BTreeMap::<u64, f64>::new());
        while now < self.seconds as f64 {
            let chunks = pacers.iter().enumerate().filter_map(|(id, it)| Some((it.next()?, id)));
            let next = chunks
                .min()
                .map(|((due, bytes), id)| ((due - began).as_secs_f64().max(now), id, bytes));
            if let Some((time, id, number)) =
                answers.pop_front_if(|it| next.is_none_or(|next| it.0 <= next.0))
            {
                now = time;
                pacers[id].note_answer(number, at(now));
                continue;
            }
            let (id, bytes);
            (now, id, bytes) = next.expect("an answer is due otherwise");
            while self.patrons > 0.0 && next_packet < now {
                free_at = free_at.max(next_packet) + 1500.0 / rate;
                next_packet += exponential(1500.0 / rate / self.patrons);
            }
            free_at = free_at.max(now) + bytes as f64 / rate;
            let queue =
                (free_at - self.burst_bytes / rate - now).max(bytes as f64 / LINE_BYTES_PER_S);
            let round_trip_ms = self.round_trip_ms + if now < 10.0 { 0.0 } else { self.detour_ms };
            let answered = now + queue + (round_trip_ms + exponential(self.lateness_ms)) / 1e3;
            let answered = answers.back().map_or(answered, |last| last.0.max(answered));
            answers.push_back((answered, id, pacers[id].note_sent(bytes, at(now))));
            queues.push(queue * 1e3);
            total += bytes as f64;
            *seconds.entry(now as u64).or_default() += bytes as f64;
        }
        queues.sort_by(f64::total_cmp);
        let outcome = Outcome {
            share: total / rate / self.seconds as f64,
            last_share: seconds.range(self.seconds - 60..).map(|it| it.1).sum::<f64>()
                / rate
                / 60.0,
            peak_share: seconds.into_values().fold(0.0, f64::max) / rate,
            queue_ms: queues[queues.len() * 99 / 100],
        };
        let Self { mbit_per_s, round_trip_ms, burst_bytes, patrons, lateness_ms, .. } = self;
        eprintln!(
            "{mbit_per_s} {round_trip_ms} {burst_bytes} {patrons} {lateness_ms}: {outcome:.3?}"
        );
        outcome
    }
}

fn assert_takes_from(least_share: f64, link: Link) {
    let outcome = link.download();
    assert!((least_share..0.5).contains(&outcome.share) && outcome.queue_ms < 10.0, "{outcome:?}");
}

#[test]
fn a_download_takes_nearly_half_of_any_plain_link_however_long_its_round_trip() {
    for mbit_per_s in [2.0, 20.0, 100.0, 500.0] {
        for round_trip_ms in [1.0, 10.0, 80.0] {
            assert_takes_from(0.4, Link { mbit_per_s, round_trip_ms, ..BRANCH });
        }
    }
}

#[test]
fn a_download_takes_under_half_of_a_shaped_link() {
    // A small burst costs a download part of its share, which is bug 1410.
    for (burst_bytes, least_share) in [(32e3, 0.25), (125e3, 0.4), (1e6, 0.4)] {
        for round_trip_ms in [1.0, 20.0] {
            assert_takes_from(least_share, Link { burst_bytes, round_trip_ms, ..BRANCH });
        }
        assert_takes_from(least_share, Link { burst_bytes, lateness_ms: 1.0, ..BRANCH });
    }
}

#[test]
fn a_download_takes_only_what_patrons_leave() {
    for patrons in [0.5, 0.8, 0.9] {
        let (outcome, left) = (Link { patrons, ..BRANCH }.download(), 1.0 - patrons);
        assert!((left / 3.0..left).contains(&outcome.share), "{outcome:?}");
        assert!(outcome.queue_ms < 10.0, "{outcome:?}");
    }
}

#[test]
fn a_terminal_that_answers_late_does_not_stall_its_download() {
    // The last share is bug 1411, and shows only that the download goes on.
    for (lateness_ms, least_share) in [(1.0, 0.4), (3.0, 0.3), (10.0, 0.04)] {
        let outcome = Link { lateness_ms, ..BRANCH }.download();
        assert!((least_share..0.5).contains(&outcome.share), "{outcome:?}");
    }
}

/// Bug 1410.
#[test]
#[should_panic(expected = "it took over half of the link")]
fn a_download_takes_under_half_of_a_shaped_link_in_every_second() {
    let Outcome { peak_share, .. } = Link { burst_bytes: 1e6, ..BRANCH }.download();
    assert!(peak_share < 0.5, "it took over half of the link for a second: {peak_share}");
}

/// Bug 1410.
#[test]
#[should_panic(expected = "the download was slow")]
fn a_download_takes_nearly_half_of_a_shaped_link_whose_burst_is_small() {
    let Outcome { share, .. } = Link { burst_bytes: 32e3, ..BRANCH }.download();
    assert!(share >= 0.4, "the download was slow, and took {share} of the link");
}

/// Bug 1411.
#[test]
#[should_panic(expected = "the download was slow")]
fn a_download_takes_a_quarter_of_the_link_despite_jitter_of_10_ms() {
    let Outcome { share, .. } = Link { lateness_ms: 10.0, ..BRANCH }.download();
    assert!(share >= 0.25, "the download was slow, and took {share} of the link");
}

/// Bug 1412. Each model's anchors give the branch a turn.
#[test]
#[should_panic(expected = "they took over half of the link")]
fn the_downloads_for_two_models_together_take_under_half_of_the_link() {
    let Outcome { share, .. } = Link { downloads: 2, ..BRANCH }.download();
    assert!(share < 0.5, "they took over half of the link: {share}");
}

/// Bug 1778.
#[test]
#[should_panic(expected = "the download still crawled")]
fn a_download_regains_its_share_within_ten_minutes_if_its_round_trip_grows_for_good() {
    let far = Link { round_trip_ms: 30.0, ..BRANCH }.download();
    assert!(far.last_share >= 0.4, "{far:?}");
    let Outcome { last_share, .. } = Link { detour_ms: 20.0, seconds: 600, ..BRANCH }.download();
    assert!(last_share >= 0.4, "the download still crawled, and took {last_share} of the link");
}
