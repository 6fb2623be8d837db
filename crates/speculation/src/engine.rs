//! The [`Engine`], which holds one anchor's streams, peers and KV cache, and plans its passes.

#[cfg(test)]
mod damage_tests;
mod echoes;
mod peer_events;
mod standby_prefill;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::{Duration, Instant};

use model::{DraftWork, Segment, Tokenizer};
use protocol::report::TimeUse;
use protocol::serving::{DraftSource, Prefill};
use protocol::{Append, LoadReport, OwnedStream, SpeedUp, StreamId};

use self::standby_prefill::StandbyPrefill;
use crate::constants::passes::LONGEST_PREFILL;
use crate::kv_cache::KvCache;
use crate::lookup::PromptLookup;
use crate::own_drafts::{DraftOutput, DraftPlan, OwnDrafts};
use crate::peers::{Cap, PeerId, Peers, ProbeText};
use crate::policy::Policy;
use crate::scheduler::Scheduler;
use crate::seconds::Seconds;
use crate::stream::{Phase, Stream, Streams};
use crate::verify::{Outcome, Part, PassOutput, PassPlan, TokenCounts, source_of};

/// What one pass achieved.
#[derive(Debug, Default)]
pub struct Progress {
    /// The new tokens, to be committed to the ledger.
    pub verified: Vec<Append>,
    /// For each of those appends, the peer that drafted each token that a peer supplied.
    pub suppliers: Vec<Vec<PeerId>>,
    /// What the pass's tokens were, for the metrics.
    pub counts: TokenCounts,
    /// Where the pass's time went, for the operator's dashboard.
    pub time_use: TimeUse,
    /// Its time without the scoring of echoes and the attention to far context, by which anchors can be compared.
    pub ordinary_time: Duration,
}

/// Call [`plan`](Self::plan), start the pass, call [`dispatch`](Self::dispatch), and hand the
/// pass's output to [`advance`](Self::advance). Streams, peers and drafts may come and go at any
/// point; nothing here ever waits for them.
pub struct Engine {
    policy: Policy,
    tokenizer: Arc<dyn Tokenizer>,
    streams: Streams,
    cache: KvCache,
    scheduler: Scheduler,
    peers: Peers,
    cap: Cap,
    /// No peer is shown any stream, since the least privacy of the service is not known.
    is_withholding: bool,
    standby_prefill: StandbyPrefill,
    /// `None` until the anchor has a draft model.
    own: Option<OwnDrafts>,
    lookup: Option<PromptLookup>,
    /// The recent speed-up from drafts, and when it was last decayed.
    speed_up: SpeedUp,
    last_tidied: Option<Instant>,
    /// When the last pass ended.
    last_advanced: Option<Instant>,
    /// When the latest pass should end.
    pass_ends: Option<Instant>,
    /// Cancels the latest pass. `None` if that pass must finish.
    cancel_pass: Option<Arc<AtomicBool>>,
    /// Whether the last pass that ended had been cancelled.
    was_cancelled: bool,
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
            lookup: policy.prompt_lookup.unwrap_or(policy.self_draft).then(PromptLookup::default),
            policy: policy.clone(),
            tokenizer,
            streams: Streams::new(),
            cache,
            scheduler: Scheduler::new(policy),
            peers: Peers::new(probe_text),
            cap: Cap::default(),
            is_withholding: false,
            standby_prefill: StandbyPrefill::default(),
            own: None,
            speed_up: SpeedUp::default(),
            last_tidied: None,
            last_advanced: None,
            pass_ends: None,
            cancel_pass: None,
            was_cancelled: false,
        }
    }

    /// Takes in the tokens and the time of each pass that was run at start-up, smallest first.
    pub fn calibrate(&mut self, passes: &[(usize, Duration)]) {
        self.scheduler.calibrate(passes);
    }

    /// The anchor has a new draft model with an empty cache, whose first `passes` took these times.
    pub fn use_draft_model(&mut self, passes: &[(DraftWork, Duration)]) {
        self.scheduler.draft_passes.calibrate(passes);
        self.own = Some(OwnDrafts::new(self.cache.capacity()));
    }

    /// Starts a stream, or goes on with one that began elsewhere.
    pub fn take(&mut self, mut owned: OwnedStream, now: Instant) {
        owned.privacy = owned.privacy.max(self.policy.privacy);
        self.release(owned.stream, now);
        let lost_a_pass = owned.lost_a_pass;
        // The choices of a request have one prompt, and may be on different anchors.
        let max_readers = self.policy.peers_per_reply.map(|most| owned.choice.share_of(most));
        let mut stream = Stream::new(owned, Arc::clone(&self.tokenizer), now);
        self.cap.stream_began(&mut stream);
        let is_moved = stream.is_recovering();
        if is_moved && lost_a_pass {
            self.cancel_a_long_pass(now);
        }
        self.peers.stream_began(&stream, max_readers, now);
        self.streams.insert(stream.id, stream);
        self.admit(now);
        // Give a new stream its peers at once, since a peer's prefill takes longer than the
        // model's. Streams that have moved here come by the hundred, so they get theirs with the
        // next pass.
        if !is_moved {
            self.scheduler.begin_prefills(&mut self.streams, &mut self.cache, now);
            self.assign_peers(now);
        }
    }

    /// A stream whose owner has crashed has already waited for one pass, and needs another here. On a
    /// busy CPU each takes most of a second, so it must not also wait for the pass that is running.
    fn cancel_a_long_pass(&mut self, now: Instant) {
        let is_long = self.pass_ends > Some(now + LONGEST_PREFILL.duration());
        if let Some(cancel) = self.cancel_pass.take_if(|_| is_long) {
            cancel.store(true, Ordering::Relaxed);
        }
    }

    /// Drops a stream that has had the last token of its reply. [`Self::advance`] does this by itself for
    /// every end that it can see.
    pub fn finish(&mut self, stream: StreamId, now: Instant) {
        self.streams.get(&stream).inspect(|stream| self.scheduler.reply_ended(stream, now));
        self.release(stream, now);
    }

    /// Drops a stream, if it is here.
    pub fn release(&mut self, stream: StreamId, now: Instant) {
        let Some(stream) = self.streams.remove(&stream) else { return };
        self.standby_prefill.running.remove(&stream.id);
        self.scheduler.stream_left(&stream);
        self.peers.stream_ended(&stream);
        self.own.iter_mut().for_each(|own| own.stream_ended(&stream));
        if let Some(table) = stream.table() {
            self.cache.release(table, now);
        }
    }

    /// The ledger has promised the room to this anchor's own streams, so what it prefills as a standby
    /// gives way to them.
    fn admit(&mut self, now: Instant) {
        if !self.admit_in_order() && self.abandon_standby_prefills(now) {
            self.admit_in_order();
        }
    }

    /// Gives waiting streams their block tables. They are served in order of arrival, since otherwise
    /// small streams could keep a large one waiting for ever. A stream that could never fit is passed
    /// over, until the ledger moves it. Returns false if a stream has to wait for room.
    fn admit_in_order(&mut self) -> bool {
        let waiting = self.streams.values_mut().filter(|it| it.phase == Phase::WaitingForCache);
        let mut waiting: Vec<_> = waiting.collect();
        waiting.sort_by_key(|stream| stream.arrived);
        for stream in waiting {
            match self.cache.admit(stream.admission()) {
                Some(table) => stream.phase = Phase::Queued(table),
                None if self.cache.is_too_small(stream.reservation()) => {}
                None => return false,
            }
        }
        true
    }

    /// The next pass of the anchor's own draft model, or `None` if no further one is worth its
    /// time. Give its output to [`Self::add_drafts`] and ask again, before planning the pass of the
    /// target model.
    pub fn plan_drafts(&mut self, now: Instant) -> Option<DraftPlan> {
        self.scheduler.is_pass_disturbed = false;
        self.scheduler.plan_drafts(&self.streams, &self.peers, self.own.as_mut()?, now)
    }

    /// Takes in what a pass of the anchor's own draft model has drafted.
    pub fn add_drafts(&mut self, output: DraftOutput) {
        if !self.scheduler.is_pass_disturbed {
            self.scheduler.draft_passes.learn(output.work, output.time);
        }
        self.own.as_mut().expect("it planned the pass").merge(output);
    }

    /// The next pass, with whatever drafts have arrived. `None` if there is nothing to do.
    pub fn plan(&mut self, now: Instant) -> Option<PassPlan> {
        self.admit(now);
        self.scheduler.begin_prefills(&mut self.streams, &mut self.cache, now);
        for stream in self.streams.values_mut() {
            if let Phase::Prefilling(table, turn) | Phase::Blocked(table, turn) = stream.phase {
                stream.phase = match stream.skip_cached(&mut self.cache) {
                    true => Phase::Prefilling(table, turn),
                    false => Phase::Blocked(table, turn),
                };
            }
        }
        self.scheduler.allot_sampling(&mut self.streams);
        self.peers.mark_planned();
        let mut plan = self.scheduler.plan(&self.streams, &self.peers, self.own.as_ref(), now);
        if plan.batch.is_empty() {
            return None;
        }
        for (segment, part) in plan.batch.iter_mut().zip(&plan.parts) {
            segment.blocks = self.cache.blocks(part.table, part.stream).to_vec();
        }
        self.scheduler.count_prefill(&plan);
        self.scheduler.is_pass_disturbed = false;
        plan.cache_work = self.cache.take_work();
        self.pass_ends = Some(now + plan.expected);
        // No stream may lose two passes in a row, here or on the anchor that it came from.
        let must_finish = self.was_cancelled || self.streams.values().any(Stream::is_recovering);
        self.cancel_pass = (!must_finish).then(|| Arc::clone(&plan.cancelled));
        Some(plan)
    }

    /// Resolves when a grammar's mask arrives for a stream that was left out of passes for lack of
    /// it. Whenever there is no plan, wait for this among other things.
    pub fn mask_arrival(&self) -> impl Future<Output = ()> + use<> {
        let samplers = self.streams.values().map(|stream| &stream.sampler);
        let waiting: Vec<_> = samplers.filter(|it| it.has_missed()).cloned().collect();
        std::future::poll_fn(move |context| {
            let any = waiting.iter().any(|sampler| sampler.poll_ready(context).is_ready());
            if any { Poll::Ready(()) } else { Poll::Pending }
        })
    }

    /// Advances peers' probes, decides whether peers are of use, and decays the running averages. Call it a few times a second.
    pub fn tidy(&mut self, now: Instant) {
        self.peers.rank_for(self.scheduler.small_batch());
        self.peers.run_probes(self.scheduler.shortest_pass(), now);
        self.review_cap(now);
        self.speed_up.fade(now - self.last_tidied.replace(now).unwrap_or(now));
    }

    /// The KV cache, so that the caller can erase streams from it, and free blocks when no pass is
    /// due.
    pub fn kv_cache(&mut self) -> &mut KvCache {
        &mut self.cache
    }

    /// Says that something other than its work held up the latest pass, such as a pause of this
    /// process. Call it before [`Self::advance`] or [`Self::add_drafts`], which then does not learn the
    /// pass's time as a cost.
    pub fn note_disturbed_pass(&mut self) {
        self.scheduler.is_pass_disturbed = true;
    }

    /// Moves every stream on by what a pass, which took `elapsed`, has verified.
    pub fn advance(&mut self, output: PassOutput, elapsed: Duration, now: Instant) -> Progress {
        let PassOutput { plan, outcomes, scores, scoring, sampling } = output;
        // Otherwise other callers' prefill, or their drafts, would be thought to cost that much more.
        let elapsed = elapsed.saturating_sub(scoring);
        self.was_cancelled = outcomes.is_empty();
        if self.was_cancelled {
            return Progress::default();
        }
        let work: Duration = outcomes.iter().map(|outcome| outcome.time).sum();
        self.scheduler.sampling.record(work.into(), sampling.into());
        let (mut counts, mut sources) = (TokenCounts::default(), Vec::new());
        let mut verified = Vec::with_capacity(outcomes.len());
        let mut own_tokens = Vec::with_capacity(outcomes.len());
        let mut suppliers = Vec::with_capacity(outcomes.len());
        let (mut weight, mut weighted_tokens) = (f32::MIN_POSITIVE, 0.0);
        for ((segment, part), mut outcome) in plan.batch.iter().zip(&plan.parts).zip(outcomes) {
            if part.echo.is_some() {
                counts.add(segment, &[]);
                continue;
            }
            weight += part.weight * f32::from(segment.samples);
            weighted_tokens += part.weight * outcome.tokens.len() as f32;
            let path = std::mem::take(&mut outcome.path);
            sources.clear();
            sources.extend(path.iter().map(|&draft| source_of(part.peers[draft])));
            let gained = self.advance_stream(part, segment, outcome, &sources, now);
            let accepted = gained.as_ref().map_or(0, |it| it.tokens.len().saturating_sub(1));
            counts.add(segment, &sources[..accepted]);
            counts.add_unaided(part, &path[..accepted]);
            let peers = path[..accepted].iter().filter_map(|&it| part.peers[it]);
            suppliers.extend(gained.is_some().then(|| peers.collect()));
            let own = path[..accepted].iter().filter(|&&draft| part.are_own[draft]).count();
            own_tokens.extend(gained.is_some().then_some(own));
            verified.extend(gained);
        }
        counts.resting = plan.resting.len();
        counts.resting_context = plan.resting.iter().map(|&(_, cached)| cached).sum();
        weight *= counts.streams().max(1) as f32 / counts.decode.max(1) as f32;
        let time = self.scheduler.learn(&counts, weighted_tokens / weight, elapsed);
        for (stream, _) in &plan.resting {
            if let Some(stream) = self.streams.get_mut(stream) {
                stream.timing.add_own_drafts(time.for_own, Seconds::ZERO);
                stream.timing.withhold_slack(time.withheld_slack(0));
                stream.timing.record(0, time.charged(), time.baseline, now);
            }
        }
        for (Append { stream, tokens, .. }, own) in verified.iter().zip(own_tokens) {
            if let Some(stream) = self.streams.get_mut(stream) {
                stream.timing.add_own_drafts(time.for_own, time.baseline * own as f32);
                stream.timing.add_peers_tokens(tokens.len().saturating_sub(1 + own));
                stream.timing.withhold_slack(time.withheld_slack(tokens.len()));
                stream.timing.record(tokens.len(), time.charged(), time.baseline, now);
            }
        }
        // Echoed tokens are prefill, so they are left out of the streams' timing above.
        verified.extend(self.advance_echoes(&plan, scores, now));
        suppliers.resize(verified.len(), Vec::new());
        self.scheduler.compare_streams(&self.streams, now);
        self.lookup.as_ref().inspect(|it| self.scheduler.look_up(&mut self.streams, it, now));
        let time_use = time.report(&counts);
        let interval = now - self.last_advanced.replace(now).unwrap_or(now);
        self.scheduler.meter_pass((&counts, time_use), [elapsed, interval], &self.peers);
        self.cap.count_pass();
        self.speed_up.without_drafts += time_use.waited_without_drafts as f32;
        self.speed_up.taken += time_use.waited as f32;
        let ordinary_time = elapsed.mul_f32(self.scheduler.ordinary_share(&counts));
        Progress { verified, suppliers, counts, time_use, ordinary_time }
    }

    fn advance_stream(
        &mut self,
        part: &Part,
        segment: &Segment,
        Outcome { tokens, time, .. }: Outcome,
        sources: &[DraftSource],
        now: Instant,
    ) -> Option<Append> {
        let stream = part.stream_in(&mut self.streams)?;
        if tokens.is_empty() {
            // If the segment gave no token because its grammar's mask was late, its last token must
            // be run again in another pass.
            stream.cached.edit(|it| *it += segment.tokens.len() - usize::from(segment.samples));
            self.cache.grew(part.table, &stream.text, *stream.cached);
            return stream.failure().inspect(|_| self.release(part.stream, now));
        }
        if self.standby_prefill.running.contains(&part.stream) {
            self.cache.grew(part.table, &stream.text, stream.text.len() - 1);
            self.release(part.stream, now);
            return None;
        }
        stream.sampling.record(tokens.len(), time.into(), now);
        let verified = stream.extend(tokens, segment.drafts.len(), sources);
        self.cache.grew(part.table, &stream.text, *stream.cached);
        self.peers.verified(stream, &verified.tokens, self.scheduler.conditions(), now);
        self.own.iter_mut().for_each(|own| own.score(stream, &verified.tokens));
        if let Some(lookup) = &mut self.lookup {
            lookup.score(&std::mem::take(&mut stream.lookup), &verified.tokens);
        }
        if verified.finish.is_some() {
            self.finish(part.stream, now);
        }
        Some(verified)
    }

    /// How many streams are in the cache, and how many wait for room.
    pub fn stream_counts(&self) -> (usize, usize) {
        let running = self.streams.values().filter(|stream| stream.table().is_some()).count();
        (running - self.standby_prefill.running.len(), self.streams.len() - running)
    }

    /// How far each long prefill of a new stream's prompt has come.
    pub fn long_prefills(&self, now: Instant) -> Vec<(StreamId, Prefill)> {
        let own = self.streams.values().filter(|it| !self.standby_prefill.running.contains(&it.id));
        own.filter_map(|stream| Some((stream.id, stream.long_prefill(now)?))).collect()
    }

    /// The anchor's prefill backlog and measured speeds. The speed of imports is left at zero,
    /// since the engine does not time them.
    pub fn load(&self) -> LoadReport {
        let waiting = self.streams.values().filter(|stream| !stream.is_decoding());
        let each = waiting.map(|it| self.scheduler.prefill_left(it, &self.cache));
        let backlog = each.fold(0, usize::saturating_add);
        let (prefill_backlog_tokens, speed_up) =
            (backlog.min(u32::MAX as usize) as u32, self.speed_up);
        LoadReport { prefill_backlog_tokens, speed_up, ..self.scheduler.speeds() }
    }

    /// How long the latest passes have taken.
    pub fn usual_pass(&self) -> Duration {
        self.scheduler.conditions().pass.duration()
    }

    /// The share of the cache that is reserved.
    pub fn cache_usage(&self) -> f64 {
        self.cache.usage()
    }
}
