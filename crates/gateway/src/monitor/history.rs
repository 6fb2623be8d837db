//! A day of samples and events, in this gateway's memory.

use std::collections::VecDeque;
use std::time::Duration;

use protocol::CallerId;
use protocol::report::{Count, Counts};
use serde::Serialize;

use super::events::{Event, Kind};
use super::overview::{Cluster, State};
use super::use_by_key::Traffic;

/// The time between samples. It equals the period over which an anchor measures its rates.
pub(crate) const SAMPLE_EVERY: Duration = Duration::from_secs(5);
const HOUR_S: u64 = 3_600;
pub(crate) const DAY_S: u64 = 24 * HOUR_S;
const MAX_EVENTS: usize = 1_000;
/// The most points that a chart is sent: about one for every two pixels.
const MAX_POINTS: u64 = 360;

/// The samples and events of the last day. Times are in seconds since 1970.
#[derive(Default)]
pub(crate) struct History {
    samples: VecDeque<Sample>,
    /// How much each counter grew in each hour, with the time at which that hour began.
    hours: VecDeque<(u64, Counts)>,
    events: VecDeque<Event>,
}

struct Sample {
    at: u64,
    tokens_per_second: f64,
    /// The measured TPOT, and the estimated TPOT with no drafts.
    tpot_ms: Option<(f64, f64)>,
    streams: Option<f64>,
    drafting_peers: f64,
    /// The traffic since the last sample, for all callers together.
    traffic: Counts,
}

/// The answer to `GET /operator/history`.
#[derive(Serialize)]
pub(crate) struct Span {
    from: u64,
    to: u64,
    /// The time that each point covers. Where none was sampled, there is no point.
    step_s: u64,
    points: Vec<Point>,
    pub(crate) events: Vec<Event>,
}

/// One point of a chart: the means of the samples in its step of time.
#[derive(Serialize)]
struct Point {
    at: u64,
    tokens_per_second: Option<f64>,
    tpot_ms: Option<f64>,
    tpot_ms_without_peers: Option<f64>,
    streams: Option<f64>,
    drafting_peers: Option<f64>,
    ttft_p50_ms: Option<f64>,
    ttft_p99_ms: Option<f64>,
    requests_per_minute: f64,
    refusals_per_minute: f64,
    errors_per_minute: f64,
}

impl History {
    /// Adds a sample, with how much the counters have grown since the last.
    pub(crate) fn record(&mut self, at: u64, cluster: &Cluster, growth: &Counts) {
        let (mut traffic, all) = (growth.only(|it| matches!(it, Count::Ttft(_))), CallerId(0));
        let Traffic { requests, refusals, errors, .. } = Traffic::of(growth);
        traffic.add(Count::Requests(all), requests);
        traffic.add(Count::Refusals(all), refusals);
        traffic.add(Count::Errors(all), errors);
        self.samples.push_back(Sample {
            at,
            tokens_per_second: cluster.speed.map_or(0.0, |speed| speed.tokens_per_second),
            tpot_ms: cluster.speed.map(|speed| (speed.tpot_ms, speed.tpot_ms_without_peers)),
            streams: cluster.ledger.as_ref().map(|ledger| ledger.running_streams.into()),
            drafting_peers: cluster.peer_counts[&State::Drafting].into(),
            traffic,
        });
        match self.hours.back_mut() {
            Some((began, counts)) if at < *began + HOUR_S => counts.merge(growth),
            _ => self.hours.push_back((at, growth.clone())),
        }
        let is_old = |time: u64| time + DAY_S < at;
        while self.samples.pop_front_if(|sample| is_old(sample.at)).is_some() {}
        while self.hours.pop_front_if(|(began, _)| is_old(*began)).is_some() {}
        while self.events.pop_front_if(|event| is_old(event.at)).is_some() {}
    }

    pub(crate) fn mark(&mut self, at: u64, kind: Kind, text: String) {
        if self.events.len() == MAX_EVENTS {
            self.events.pop_front();
        }
        self.events.push_back(Event { at, kind, text });
    }

    pub(crate) fn last_minute(&self, now: u64) -> Counts {
        let recent = self.samples.iter().rev().take_while(|sample| sample.at + 60 > now);
        total(recent.map(|sample| &sample.traffic))
    }

    /// The counters' growth over the last 23 to 24 hours, or since this gateway started if that is
    /// less.
    pub(crate) fn last_day(&self) -> Counts {
        total(self.hours.iter().map(|(_, counts)| counts))
    }

    pub(crate) fn since(&self, from: u64, now: u64) -> Span {
        let step_s = now
            .saturating_sub(from)
            .div_ceil(MAX_POINTS)
            .max(1)
            .next_multiple_of(SAMPLE_EVERY.as_secs());
        let samples: Vec<_> = self.samples.iter().filter(|sample| sample.at >= from).collect();
        let points = samples.chunk_by(|a, b| a.at / step_s == b.at / step_s).map(point).collect();
        let events = self.events.iter().filter(|event| event.at >= from).cloned().collect();
        Span { from, to: now, step_s, points, events }
    }
}

fn total<'a>(parts: impl Iterator<Item = &'a Counts>) -> Counts {
    let mut total = Counts::default();
    parts.for_each(|counts| total.merge(counts));
    total
}

fn point(samples: &[&Sample]) -> Point {
    let mean = |value: fn(&Sample) -> Option<f64>| {
        let values: Vec<f64> = samples.iter().filter_map(|sample| value(sample)).collect();
        (!values.is_empty()).then(|| values.iter().sum::<f64>() / values.len() as f64)
    };
    let traffic = Traffic::of(&total(samples.iter().map(|sample| &sample.traffic)));
    let minutes = samples.len() as f64 * SAMPLE_EVERY.as_secs_f64() / 60.0;
    Point {
        at: samples[samples.len() - 1].at,
        tokens_per_second: mean(|sample| Some(sample.tokens_per_second)),
        tpot_ms: mean(|sample| Some(sample.tpot_ms?.0)),
        tpot_ms_without_peers: mean(|sample| Some(sample.tpot_ms?.1)),
        streams: mean(|sample| sample.streams),
        drafting_peers: mean(|sample| Some(sample.drafting_peers)),
        ttft_p50_ms: traffic.ttft_p50_ms,
        ttft_p99_ms: traffic.ttft_p99_ms,
        requests_per_minute: traffic.requests as f64 / minutes,
        refusals_per_minute: traffic.refusals as f64 / minutes,
        errors_per_minute: traffic.errors as f64 / minutes,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::monitor::overview::Overview;

    #[test]
    fn a_day_is_kept_and_no_more_and_is_drawn_with_a_few_hundred_points() {
        let (mut history, mut growth) = (History::default(), Counts::default());
        growth.add(Count::Requests(CallerId(7)), 1);
        let (overview, now) = (Overview::of_cluster(&[]), 2 * DAY_S);
        for at in (0..=now).step_by(5) {
            if at % (7 * HOUR_S) == 0 {
                history.mark(at, Kind::Failure, format!("hour {}", at / HOUR_S));
            }
            history.record(at, &overview.cluster, &growth);
        }
        let Span { points, events, .. } = history.since(now - DAY_S, now);
        assert_eq!((points.len(), points[0].requests_per_minute), (361, 12.0));
        assert!(events.iter().map(|it| &it.text).eq(["hour 28", "hour 35", "hour 42"]));
        assert_eq!((history.samples.len(), history.events.len()), (17_281, 3));
        assert_eq!(history.last_day().get(Count::Requests(CallerId(7))), 17_281);
        assert_eq!(Traffic::of(&history.last_minute(now)).requests, 12);
    }
}
