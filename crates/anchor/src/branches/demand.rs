//! How many of an anchor's peers should have a drafter, and how many should have each further one.
//!
//! A download takes minutes, and libraries open with little load. So the answers follow the busiest moment of
//! the last few days. Nothing is assumed of a file: a few peers try it, and more fetch it if it gets jobs.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use protocol::download::ModelFile;
use protocol::drafting::DrafterId;
use speculation::PoolUse;

/// The peers for each stream with which the benchmark's speed-up is measured.
const PEERS_A_STREAM: f32 = 1.5;
/// An anchor always wants this many. That suits its usual 133 streams, or large teams for a few.
const LEAST_PEERS: f32 = 200.0;
/// This many peers try each further drafter, which is enough for one team.
const SAMPLE_PEERS: f32 = 8.0;
/// A drafter that is used on over half of its holders spreads to more.
const HOLDERS_A_JOB: f32 = 2.0;
/// A burst that is much shorter than this is not worth any download.
const SMOOTHING: Duration = Duration::from_secs(30);
/// A peak still counts for over half after a weekend.
const PEAK_HALF_LIFE: Duration = Duration::from_secs(4 * 24 * 3600);

/// What the pass loop is doing now.
#[derive(Clone, Debug, Default)]
pub(crate) struct Load {
    pub(crate) streams: usize,
    pub(crate) pool: PoolUse,
}

#[derive(Default)]
pub(super) struct Demand {
    pool: PoolUse,
    streams: Peak,
    jobs: BTreeMap<DrafterId, Peak>,
    noted_at: Option<Instant>,
}

#[derive(Default)]
struct Peak {
    lately: f32,
    highest: f32,
}

impl Peak {
    fn note(&mut self, count: f32, elapsed: Duration) {
        self.lately += (count - self.lately) * elapsed.div_duration_f32(SMOOTHING).min(1.0);
        let kept = 0.5_f64.powf(elapsed.div_duration_f64(PEAK_HALF_LIFE));
        self.highest = self.lately.max((kept * f64::from(self.highest)) as f32);
    }
}

impl Demand {
    pub(super) fn note(&mut self, load: &Load, now: Instant) {
        let elapsed = self.noted_at.replace(now).map_or(Duration::ZERO, |then| now - then);
        self.streams.note(load.streams as f32, elapsed);
        for (drafter, peak) in &mut self.jobs {
            peak.note(load.pool.drafters.get(drafter).map_or(0, |it| it.jobs) as f32, elapsed);
        }
        self.pool = load.pool.clone();
    }

    /// Begins to keep a file's record. Peers choose the names of their drafters, so only offered files have one.
    pub(super) fn watch(&mut self, file: ModelFile) {
        self.jobs.entry(DrafterId::of(file.digest)).or_default();
    }

    /// How many more peers the anchor could use.
    pub(super) fn missing_peers(&self) -> u32 {
        (self.wanted_peers() as u32).saturating_sub(self.pool.peers)
    }

    /// How many more of its peers should have `file`.
    pub(super) fn missing_holders(&self, file: ModelFile) -> u32 {
        let wanted = (SAMPLE_PEERS + HOLDERS_A_JOB * self.peak_jobs(file)).min(self.wanted_peers());
        let holders =
            self.pool.drafters.get(&DrafterId::of(file.digest)).map_or(0, |it| it.holders);
        (wanted as u32).saturating_sub(holders)
    }

    /// A file's jobs for each byte of download. Among files that have had no jobs, the smallest is the best.
    pub(super) fn usefulness(&self, file: ModelFile) -> f32 {
        (1.0 + self.peak_jobs(file)) / file.bytes.max(1) as f32
    }

    fn wanted_peers(&self) -> f32 {
        LEAST_PEERS.max(PEERS_A_STREAM * self.streams.highest)
    }

    fn peak_jobs(&self, file: ModelFile) -> f32 {
        self.jobs.get(&DrafterId::of(file.digest)).map_or(0.0, |peak| peak.highest)
    }
}
