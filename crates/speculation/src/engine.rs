//! An anchor's mind: its streams, its peers, and the passes that join them.

mod dispatch;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use model::{Limits, Segment, Token, Tokenizer};
use protocol::StreamId;
use protocol::report::{PeerStats, TimeUse};

use self::dispatch::judge_crew;
use crate::Policy;
use crate::draft_tree::StepCounts;
use crate::kv_cache::KvCache;
use crate::peers::{PeerCounts, PeerId, Pool, ProbeTexts};
use crate::scheduler::{Scheduler, spending};
use crate::stream::{Assignment, Stream, Verified};
use crate::verify::{Part, PassOutput, Plan, TokenCounts};

/// What one pass achieved.
#[derive(Debug, Default)]
pub struct Progress {
    /// For the ledger.
    pub verified: Vec<Verified>,
    /// For the metrics.
    pub tally: TokenCounts,
    /// For the operator.
    pub spending: TimeUse,
}

/// Call [`plan`](Self::plan), start the pass, call [`dispatch`](Self::dispatch), and hand the
/// pass's output to [`advance`](Self::advance). Streams, peers and drafts may come and go at any
/// point; nothing here ever waits for them.
pub struct Engine {
    policy: Policy,
    tokenizer: Arc<dyn Tokenizer>,
    streams: BTreeMap<StreamId, Stream>,
    cache: KvCache,
    planner: Scheduler,
    pool: Pool,
    /// When the latest pass should end.
    pass_ends: Option<Instant>,
    fate: StepCounts,
}

impl Engine {
    /// An anchor with no streams and no peers.
    pub fn new(
        policy: Policy,
        tokenizer: Arc<dyn Tokenizer>,
        cache: KvCache,
        scripts: ProbeTexts,
    ) -> Self {
        Self {
            policy,
            tokenizer,
            streams: BTreeMap::new(),
            cache,
            planner: Scheduler::new(Limits::default()),
            pool: Pool::new(scripts),
            pass_ends: None,
            fate: StepCounts::default(),
        }
    }

    /// The same anchor, for a model that has `limits`. Call it before the first stream.
    pub fn within(self, limits: Limits) -> Self {
        Self { planner: Scheduler::new(limits), ..self }
    }

    /// Starts a stream, or goes on with one that began elsewhere.
    pub fn take(&mut self, mut assignment: Assignment, now: Instant) {
        assignment.privacy = assignment.privacy.max(self.policy.privacy);
        self.release(assignment.stream, now);
        let stream = Stream::new(assignment, Arc::clone(&self.tokenizer), now);
        let id = stream.id;
        self.streams.insert(id, stream);
        self.admit();
        // Its peers have more reading to do than the model has, so they start at once.
        self.dispatch_to(|stream| stream.id == id, now);
    }

    /// Drops a stream, if it is here.
    pub fn release(&mut self, stream: StreamId, now: Instant) {
        let Some(stream) = self.streams.remove(&stream) else { return };
        stream.crew.iter().for_each(|seat| self.pool.unseat(seat.peer, &stream));
        if let Some(table) = stream.table {
            self.cache.release(table, &stream.text, now);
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
        for stream in self.streams.values_mut().filter(|stream| !stream.is_decoding()) {
            let cached = stream.table.and_then(|table| self.cache.resume(table));
            (stream.cached, stream.blocked) = (cached.unwrap_or(stream.cached), cached.is_none());
        }
        let mut plan = self.planner.plan(self.streams.values(), &self.policy, now);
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
        self.pool.shortest_pass = self.planner.shortest_pass();
        self.pool.hold_probes(now);
    }

    /// The KV cache, for erasure and for its work when there is no next plan.
    pub fn kv_cache(&mut self) -> &mut KvCache {
        &mut self.cache
    }

    /// Moves every stream on by what a pass, which took `elapsed`, has verified.
    pub fn advance(&mut self, output: PassOutput, elapsed: Duration, now: Instant) -> Progress {
        let PassOutput { plan, tokens } = output;
        let mut progress = Progress::default();
        for ((segment, part), tokens) in plan.batch.iter().zip(&plan.parts).zip(tokens) {
            let verified = self.advance_stream(part, segment, tokens, now);
            progress
                .tally
                .add(segment, verified.as_ref().map_or(0, |verified| verified.tokens.len()));
            progress.verified.extend(verified);
        }
        let par = self.planner.settle(&progress.tally, elapsed);
        progress.spending = spending(&progress.tally, par, self.planner.token_seconds(), elapsed);
        for verified in progress.verified.iter().filter(|verified| verified.from.0 > 0) {
            if let Some(stream) = self.streams.get_mut(&verified.stream) {
                stream.pace.record(
                    verified.tokens.len(),
                    par,
                    self.policy.tolerance(stream.privacy),
                );
            }
        }
        progress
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
        judge_crew(stream, &verified.tokens, &mut self.pool, now);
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

    /// The share of the cache that is reserved.
    pub fn cache_usage(&self) -> f64 {
        self.cache.usage()
    }

    /// Where the peers stand.
    pub fn census(&self) -> PeerCounts {
        self.pool.census()
    }

    /// What is known of each peer.
    pub fn appraisals(&self) -> impl Iterator<Item = (PeerId, PeerStats)> {
        self.pool.iter().map(|(id, peer)| (id, peer.appraise(self.planner.usual_pass())))
    }

    /// What has become of peers' steps since this was last asked.
    pub fn take_fate(&mut self) -> StepCounts {
        std::mem::take(&mut self.fate)
    }
}
