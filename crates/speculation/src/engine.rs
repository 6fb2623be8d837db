//! An anchor's mind: its streams, its peers, and the passes that join them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use model::{Segment, Token, Tokenizer};
use protocol::StreamId;
use protocol::drafting::{Draft, Job};

use crate::Policy;
use crate::drafts::{Author, Fate};
use crate::passes::{Cache, Plan, Planner, Tally, Verdict};
use crate::peers::{self, Census, PeerId, Pool, Post, Scripts};
use crate::stream::{Assignment, Stream, Verified};

/// What one pass achieved.
#[derive(Debug, Default)]
pub struct Progress {
    /// For the ledger.
    pub verified: Vec<Verified>,
    /// For the metrics.
    pub tally: Tally,
}

/// Call [`plan`](Self::plan), start the pass, call [`dispatch`](Self::dispatch), and hand the
/// pass's verdict to [`advance`](Self::advance). Streams, peers and drafts may come and go at any
/// point; nothing here ever waits for them.
pub struct Engine {
    policy: Policy,
    tokenizer: Arc<dyn Tokenizer>,
    streams: BTreeMap<StreamId, Stream>,
    cache: Cache,
    planner: Planner,
    pool: Pool,
    /// When the latest pass should end.
    pass_ends: Option<Instant>,
    fate: Fate,
}

impl Engine {
    /// An anchor with no streams and no peers, whose model can cache `cache_tokens`.
    pub fn new(
        policy: Policy,
        tokenizer: Arc<dyn Tokenizer>,
        cache_tokens: usize,
        scripts: Scripts,
    ) -> Self {
        Self {
            policy,
            tokenizer,
            streams: BTreeMap::new(),
            cache: Cache::new(cache_tokens),
            planner: Planner::default(),
            pool: Pool::new(scripts),
            pass_ends: None,
            fate: Fate::default(),
        }
    }

    /// Starts a stream, or goes on with one that began elsewhere.
    pub fn take(&mut self, assignment: Assignment, now: Instant) {
        self.release(assignment.stream);
        let stream = Stream::new(assignment, Arc::clone(&self.tokenizer), now);
        self.streams.insert(stream.id, stream);
    }

    /// Drops a stream, if it is here.
    pub fn release(&mut self, stream: StreamId) {
        let Some(stream) = self.streams.remove(&stream) else { return };
        self.cache.vacate(&stream);
        stream.crew.iter().for_each(|seat| self.pool.unseat(seat.peer));
    }

    /// A peer has connected.
    pub fn peer_joined(&mut self, peer: PeerId, now: Instant) {
        self.pool.join(peer, now);
        self.pool.hold_auditions(now);
    }

    /// A peer has gone. Its guesses stay, and are as good as they were.
    pub fn peer_left(&mut self, peer: PeerId) {
        if let Some(Post::Seated(stream)) = self.pool.leave(peer)
            && let Some(stream) = self.streams.get_mut(&stream)
        {
            stream.crew.retain(|seat| seat.peer != peer);
        }
    }

    /// A peer has sent a draft, which may hold anything at all.
    pub fn peer_drafted(&mut self, peer: PeerId, draft: &Draft, now: Instant) {
        let Some(sender) = self.pool.get(peer) else { return };
        let Some(Post::Seated(stream)) = sender.post else {
            return self.pool.hear_audition(peer, draft, now);
        };
        let stream = self.streams.get_mut(&stream).expect("a seat ends with its stream");
        let Some(seat) =
            stream.crew.iter_mut().find(|seat| seat.peer == peer && seat.job == draft.job)
        else {
            self.fate.unwanted += draft.steps.len() as u64;
            return;
        };
        let vocabulary_size = self.tokenizer.vocabulary_size();
        let author = Author {
            peer,
            record: &sender.record,
            allowance: &mut seat.allowance,
            vocabulary_size,
        };
        stream.drafts.merge(&stream.text, draft, author, &mut self.fate);
    }

    /// The next pass, with whatever drafts have arrived. `None` if there is nothing to do.
    pub fn plan(&mut self, now: Instant) -> Option<Plan> {
        let mut waiting: Vec<_> =
            self.streams.values_mut().filter(|stream| stream.slot.is_none()).collect();
        waiting.sort_by_key(|stream| stream.arrived);
        // In order of arrival, or small streams could keep a large one out for ever.
        waiting.into_iter().all(|stream| self.cache.admit(stream));

        let mut plan = self.planner.plan(self.streams.values(), &self.policy, now);
        if plan.batch.is_empty() {
            return None;
        }
        plan.released = self.cache.take_released();
        self.pass_ends = Some(now + plan.expected);
        Some(plan)
    }

    /// Ends the auditions that are overdue, and begins others. Call it a few times a second.
    pub fn hold_auditions(&mut self, now: Instant) {
        self.pool.hold_auditions(now);
    }

    /// Puts peers to work. Call it once a pass has begun, so that the model need not wait for it.
    pub fn dispatch(&mut self, now: Instant) {
        peers::assign(self.streams.values_mut(), &mut self.pool, self.planner.usual_pass(), now);
        let pass_left =
            self.pass_ends.map_or(Duration::ZERO, |end| end.saturating_duration_since(now));
        for stream in self.streams.values_mut() {
            for seat in &mut stream.crew {
                let job =
                    seat.renew(&stream.text, stream.request.sampling, self.policy.shape, pass_left);
                self.pool.outbox.push_back((seat.peer, job));
            }
        }
    }

    /// The next message for a peer.
    pub fn poll_job(&mut self) -> Option<(PeerId, Job)> {
        self.pool.outbox.pop_front()
    }

    /// Moves every stream on by what a pass, which took `elapsed`, has verified.
    pub fn advance(&mut self, verdict: Verdict, elapsed: Duration, now: Instant) -> Progress {
        let Verdict { plan, tokens } = verdict;
        let mut progress = Progress::default();
        for ((segment, part), tokens) in plan.batch.iter().zip(&plan.parts).zip(tokens) {
            let verified = self.advance_stream(part.stream, segment, tokens, now);
            progress
                .tally
                .add(segment, verified.as_ref().map_or(0, |verified| verified.tokens.len()));
            progress.verified.extend(verified);
        }
        self.planner.settle(&progress.tally, elapsed);
        progress
    }

    fn advance_stream(
        &mut self,
        id: StreamId,
        segment: &Segment,
        tokens: Vec<Token>,
        now: Instant,
    ) -> Option<Verified> {
        // The stream may have left during the pass, and may even have come back.
        let stream =
            self.streams.get_mut(&id).filter(|stream| stream.slot == Some(segment.slot))?;
        if !segment.samples {
            stream.cached += segment.trunk.len();
            return None;
        }
        let verified = stream.extend(tokens, segment.branches.len());
        judge_crew(stream, &verified.tokens, &mut self.pool, now);
        if verified.finish.is_some() {
            self.release(id);
        }
        Some(verified)
    }

    /// How many streams are in the cache, and how many wait for room.
    pub fn stream_counts(&self) -> (usize, usize) {
        let running = self.streams.values().filter(|stream| stream.slot.is_some()).count();
        (running, self.streams.len() - running)
    }

    /// The share of the cache that is reserved.
    pub fn cache_usage(&self) -> f64 {
        self.cache.usage()
    }

    /// Where the peers stand.
    pub fn census(&self) -> Census {
        self.pool.census()
    }

    /// What has become of peers' steps since this was last asked.
    pub fn take_fate(&mut self) -> Fate {
        std::mem::take(&mut self.fate)
    }
}

/// Scores a stream's peers against its newest tokens, and benches any that has lied or lapsed.
fn judge_crew(stream: &mut Stream, tokens: &[Token], pool: &mut Pool, now: Instant) {
    let Stream { drafts, crew, .. } = stream;
    drafts.reveal(tokens, |peer, claim, right| {
        pool.score(peer, claim, right);
        if claim.is_first_choice() {
            crew.iter_mut().filter(|seat| seat.peer == peer).for_each(|seat| seat.was_useful(now));
        }
    });
    crew.retain_mut(|seat| {
        let discredited = pool.get(seat.peer).is_some_and(|peer| peer.record.is_discredited());
        let dismissed = seat.has_lapsed(now) || discredited;
        if dismissed {
            drafts.forget(seat.peer);
            pool.send_to_bench(seat.peer, now);
        }
        !dismissed
    });
}
