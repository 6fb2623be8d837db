//! One anchor's state: its streams, its peers, and the passes that join them.

mod dispatch;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use model::{Segment, Token, Tokenizer};
use protocol::report::TimeUse;
use protocol::{Epoch, LoadReport, Privacy, StreamId};

use crate::Policy;
use crate::draft_tree::StepCounts;
use crate::kv_cache::KvCache;
use crate::peers::{Followers, Pool, ProbeText};
use crate::scheduler::{PassTime, Scheduler};
use crate::stream::{Assignment, Stream, Verified};
use crate::verify::{Part, PassOutput, Plan, TokenCounts};

/// What one pass achieved.
#[derive(Debug, Default)]
pub struct Progress {
    /// For the ledger.
    pub verified: Vec<Verified>,
    /// For the metrics.
    pub counts: TokenCounts,
    /// For the operator.
    pub time_use: TimeUse,
}

/// Call [`plan`](Self::plan), start the pass, call [`dispatch`](Self::dispatch), and hand the
/// pass's output to [`advance`](Self::advance). Streams, peers and drafts may come and go at any
/// point; nothing here ever waits for them.
pub struct Engine {
    /// The least privacy that any stream has here.
    privacy: Privacy,
    tokenizer: Arc<dyn Tokenizer>,
    streams: BTreeMap<StreamId, Stream>,
    cache: KvCache,
    scheduler: Scheduler,
    pool: Pool,
    followers: Followers,
    /// When the latest pass should end.
    pass_ends: Option<Instant>,
    steps: StepCounts,
}

impl Engine {
    /// An anchor with no streams and no peers, for a model that has this tokenizer.
    pub fn new(
        policy: Policy,
        tokenizer: Arc<dyn Tokenizer>,
        cache: KvCache,
        probe_text: ProbeText,
    ) -> Self {
        Self {
            privacy: policy.privacy,
            tokenizer,
            streams: BTreeMap::new(),
            cache,
            scheduler: Scheduler::new(policy),
            pool: Pool::new(probe_text),
            followers: Followers::default(),
            pass_ends: None,
            steps: StepCounts::default(),
        }
    }

    /// Takes in how long a pass of so many tokens took at start-up, as a first estimate of costs.
    pub fn calibrate(&mut self, tokens: usize, elapsed: Duration) {
        self.scheduler.calibrate(tokens, elapsed);
    }

    /// Starts a stream, or goes on with one that began elsewhere.
    pub fn take(&mut self, mut assignment: Assignment, now: Instant) {
        assignment.privacy = assignment.privacy.max(self.privacy);
        self.release(assignment.stream, now);
        let mut stream = Stream::new(assignment, Arc::clone(&self.tokenizer), now);
        stream.drafters.open_to_trials = self.pool.opens_to_trials(stream.privacy);
        let is_moved = stream.is_recovering();
        if stream.epoch > Epoch::default() {
            self.followers.stream_came(&stream, now);
        }
        self.streams.insert(stream.id, stream);
        self.admit();
        // A peer's prefill takes longer than the model's, so it starts at once. Moved streams come
        // by the hundred, and wait for the next pass.
        if !is_moved {
            self.scheduler.begin_prefills(&mut self.streams, &mut self.cache, now);
            self.assign_peers(now);
        }
    }

    /// Drops a stream, if it is here.
    pub fn release(&mut self, stream: StreamId, now: Instant) {
        let Some(mut stream) = self.streams.remove(&stream) else { return };
        stream.end_jobs(&mut self.pool);
        if let Some(table) = stream.table {
            self.cache.release(table, now);
        }
    }

    /// Gives waiting streams their block tables. In order of arrival, or small streams could keep a large
    /// one out for ever. One that could never fit is passed over, until the ledger moves it.
    fn admit(&mut self) {
        let mut waiting: Vec<_> =
            self.streams.values_mut().filter(|stream| stream.table.is_none()).collect();
        waiting.sort_by_key(|stream| stream.arrived);
        waiting.into_iter().all(|stream| {
            stream.table = self.cache.admit(stream.admission());
            stream.table.is_some() || self.cache.is_too_small(stream.reservation())
        });
    }

    /// The next pass, with whatever drafts have arrived. `None` if there is nothing to do.
    pub fn plan(&mut self, now: Instant) -> Option<Plan> {
        self.admit();
        self.scheduler.begin_prefills(&mut self.streams, &mut self.cache, now);
        for stream in self.streams.values_mut() {
            if stream.is_prefilling() {
                stream.resume(&mut self.cache);
            }
            stream.drafters.mark_planned();
        }
        let mut plan = self.scheduler.plan(&self.streams, now);
        if plan.batch.is_empty() {
            return None;
        }
        for (segment, part) in plan.batch.iter_mut().zip(&plan.parts) {
            segment.blocks = self.cache.blocks(part.table).to_vec();
        }
        plan.cache_work = self.cache.take_work();
        self.pass_ends = Some(now + plan.expected);
        Some(plan)
    }

    /// Looks after probes. Call it a few times a second.
    pub fn tidy(&mut self, now: Instant) {
        self.pool.run_probes(self.scheduler.shortest_pass(), now);
    }

    /// The KV cache, for erasure and for its work when there is no next plan.
    pub fn kv_cache(&mut self) -> &mut KvCache {
        &mut self.cache
    }

    /// Moves every stream on by what a pass, which took `elapsed`, has verified.
    pub fn advance(&mut self, output: PassOutput, elapsed: Duration, now: Instant) -> Progress {
        let PassOutput { plan, tokens } = output;
        let (mut verified, mut counts) = (Vec::new(), TokenCounts::default());
        for ((segment, part), tokens) in plan.batch.iter().zip(&plan.parts).zip(tokens) {
            let gained = self.advance_stream(part, segment, tokens, now);
            counts.add(segment, gained.as_ref().map_or(0, |gained| gained.tokens.len()));
            verified.extend(gained);
        }
        let (time, time_use) = self.scheduler.settle(&counts, elapsed, plan.own_drafts);
        verified.iter().for_each(|verified| self.record(verified, time, now));
        Progress { verified, counts, time_use }
    }

    fn record(&mut self, verified: &Verified, time: PassTime, now: Instant) {
        if let Some(stream) = self.streams.get_mut(&verified.stream) {
            stream.slack.record(verified.tokens.len(), time, now);
        }
    }

    fn advance_stream(
        &mut self,
        part: &Part,
        segment: &Segment,
        tokens: Vec<Token>,
        now: Instant,
    ) -> Option<Verified> {
        // The stream may have left during the pass, and may even have come back.
        let stream =
            self.streams.get_mut(&part.stream).filter(|stream| stream.table == Some(part.table))?;
        if !segment.samples {
            stream.cached += segment.tokens.len();
            self.cache.grew(part.table, &stream.text, stream.cached);
            return None;
        }
        let verified = stream.extend(tokens, segment.drafts.len());
        self.cache.grew(part.table, &stream.text, stream.cached);
        stream.score_drafters(&verified.tokens, self.scheduler.conditions(), &mut self.pool, now);
        if verified.finish.is_some() {
            self.release(part.stream, now);
        }
        Some(verified)
    }

    /// How many streams are in the cache, and how many wait for room.
    pub fn stream_counts(&self) -> (usize, usize) {
        let running = self.streams.values().filter(|stream| stream.table.is_some()).count();
        (running, self.streams.len() - running)
    }

    /// Its backlog and its measured speeds, but for that of imports, which it does not time.
    pub fn load(&self) -> LoadReport {
        self.scheduler.load(&self.streams)
    }

    /// The share of the cache that is reserved.
    pub fn cache_usage(&self) -> f64 {
        self.cache.usage()
    }
}
