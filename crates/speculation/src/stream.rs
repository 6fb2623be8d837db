//! One reply that this anchor is generating: its text so far, its phase and its timing.

mod echo;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use model::{Ending, Finish, Request, Token, Tokenizer};
use protocol::drafting::TicketKey;
use protocol::integrity::{Checked, CheckedVec, checksum, verify};
use protocol::serving::{DraftCounts, DraftSource, Prefill};
use protocol::{
    AccountId, AnchorId, Append, CacheScope, Epoch, OwnedStream, Position, Privacy, StreamId,
};

use crate::constants::passes::{OWN_SAVINGS_KEPT, STREAM_SMOOTHING};
use crate::kv_cache::{Admission, KvCache, TableId};
use crate::lookup::Lookup;
use crate::seconds::Seconds;
use crate::stream_sampler::StreamSampler;

/// A prefill is reported to its client if it has so many tokens to compute, once it has taken so long.
const LONG_PREFILL_TOKENS: usize = 256;
const LONG_PREFILL_TIME: Duration = Duration::from_millis(500);

/// The phases of a stream from its arrival to its first token. It moves through them in order,
/// except that it can go back and forth between `Queued` and `Deferred`, and between `Prefilling`
/// and `Blocked`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// The KV cache has no room for it yet.
    WaitingForCache,
    /// It has a block table, and is waiting for its prefill to begin.
    Queued(TableId),
    /// Its prefill may not begin yet, because its account has had more than its share of prefill.
    Deferred(TableId),
    /// Passes take chunks of its text.
    Prefilling(TableId, Turn),
    /// Its prefill has begun, but its next block is being imported or computed for another stream.
    Blocked(TableId, Turn),
    /// It has had its first token here, and every pass that it is in gives it at least one more.
    Decoding(TableId),
}

/// A stream's place in the order in which prompts are prefilled. The least goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Turn {
    /// False for a stream that has moved here. Those go first, or a backlog of new prompts would
    /// lengthen a failover's pause.
    pub(crate) is_new: bool,
    pub(crate) deadline: Instant,
    /// If its account has used up its share of prefill, the prefill is spread out evenly until this
    /// time.
    pub(crate) paced_until: Instant,
    /// The time for each token while the prefill is spread out.
    pub(crate) pace: Duration,
}

/// How fast a stream has gone on this anchor, since its first token here.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Timing {
    pub(crate) first_token_at: Option<Instant>,
    pub(crate) last_token_at: Option<Instant>,
    /// How many passes it has sat out since its last token.
    pub(crate) rests: u8,
    /// The tokens after the first.
    pub(crate) tokens: usize,
    /// What it has been charged for the passes which made them, everyone's drafts included.
    pub(crate) taken: Seconds,
    /// What they would have taken with no drafts for any stream.
    pub(crate) baseline: Seconds,
    /// The part of its slack under promise 4 that is left out of the reserve against wrong prices.
    pub(crate) withheld_slack: Seconds,
    /// What the anchor's own drafts have cost it, less the part of their savings that peers may not spend.
    pub(crate) lost_to_own_drafts: Seconds,
    /// The tokens that it has lately gained from peers in each pass.
    pub(crate) from_peers: f32,
    /// The most that `tokens` can come to, if that is known.
    pub(crate) most_tokens: Option<usize>,
}

/// What a stream's sampling costs, and how much of it the scheduler allows.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SamplingMeter {
    /// The time for one token in each of its last two passes, the later one first.
    token_times: [Option<Seconds>; 2],
    /// When it last sampled a token.
    pub(crate) last_at: Option<Instant>,
    /// The most tokens that it may sample in the next pass. `None` sets no limit.
    pub(crate) allowed_tokens: Option<usize>,
}

/// All of an anchor's streams.
pub(crate) type Streams = BTreeMap<StreamId, Stream>;

pub(crate) struct Stream {
    pub(crate) id: StreamId,
    pub(crate) epoch: Epoch,
    /// The anchor that would take it over.
    pub(crate) standby: Option<AnchorId>,
    pub(crate) account: AccountId,
    pub(crate) cache_scope: CacheScope,
    /// It is verified before any peer is sent the text.
    pub(crate) privacy: Checked<Privacy>,
    /// It is private only until the ledger has its chat's level.
    pub(crate) is_level_pending: bool,
    /// It is kept from peers for now, since they would not make it faster.
    pub(crate) is_capped: bool,
    /// What attention to far context adds to its [`Self::prefill_weight`], as the scheduler last priced it.
    pub(crate) attention_weight: usize,
    pub(crate) ticket_key: TicketKey,
    pub(crate) request: Arc<Request>,
    /// The prompt, then the reply so far.
    pub(crate) text: CheckedVec<Token>,
    pub(crate) ending: Checked<Ending>,
    /// The checksum of `id` and `epoch`, which say where the ledger puts its tokens.
    checksum: u64,
    pub(crate) sampler: StreamSampler,
    /// When it began to wait for its next token, here or elsewhere.
    pub(crate) arrived: Instant,
    pub(crate) phase: Phase,
    /// How much of the text the model has cached. It is never the whole text, because the last
    /// token is the input of the next pass.
    pub(crate) cached: Checked<usize>,
    /// How many tokens of the prompt have been sent to the ledger, if the request asks for that.
    echoed: Checked<usize>,
    /// How much of the text it has skipped, because that was imported or computed for other streams.
    skipped: usize,
    pub(crate) timing: Timing,
    pub(crate) sampling: SamplingMeter,
    pub(crate) lookup: Lookup,
    counts: DraftCounts,
}

impl Stream {
    pub(crate) fn new(owned: OwnedStream, tokenizer: Arc<dyn Tokenizer>, now: Instant) -> Self {
        let OwnedStream {
            stream, epoch, account, cache_scope, privacy, request, reply, pause, ..
        } = owned;
        let (echoed, reply) = (reply.len().min(request.echoed().len()), request.drawn(&reply));
        let sampler = StreamSampler::new(&request, &*tokenizer, reply, account, cache_scope);
        let most_tokens = (request.max_tokens as usize).checked_sub(reply.len() + 1);
        let mut ending = Ending::new(&request, tokenizer);
        for &token in reply {
            assert!(ending.push(token).is_none(), "stream {stream} was handed over after its end");
        }
        Self {
            id: stream,
            epoch,
            standby: None,
            account,
            cache_scope,
            privacy: Checked::new(privacy),
            is_level_pending: owned.is_level_pending,
            is_capped: false,
            attention_weight: 0,
            ticket_key: owned.ticket_key,
            text: request.prompt.iter().chain(reply).copied().collect(),
            request,
            ending: Checked::new(ending),
            checksum: checksum(&(stream, epoch)),
            sampler,
            arrived: now.checked_sub(pause).unwrap_or(now),
            phase: Phase::WaitingForCache,
            cached: Checked::new(0),
            echoed: Checked::new(echoed),
            skipped: 0,
            timing: Timing { most_tokens, ..Timing::default() },
            sampling: SamplingMeter::default(),
            lookup: Lookup::default(),
            counts: DraftCounts::default(),
        }
    }

    /// Its block table, unless it is still waiting for one.
    pub(crate) fn table(&self) -> Option<TableId> {
        match self.phase {
            Phase::WaitingForCache => None,
            Phase::Queued(table)
            | Phase::Deferred(table)
            | Phase::Prefilling(table, _)
            | Phase::Blocked(table, _)
            | Phase::Decoding(table) => Some(table),
        }
    }

    /// Whether its privacy lets some peers see it.
    pub(crate) fn is_open_to_peers(&self) -> bool {
        *self.privacy != Privacy::Private
    }

    /// Whether it is running or about to run, and some peers may see it now.
    pub(crate) fn wants_peers(&self) -> bool {
        self.is_open_to_peers()
            && !self.is_capped
            && !matches!(self.phase, Phase::WaitingForCache | Phase::Deferred(_))
    }

    /// Skips the part of its text that has been imported or computed for other streams. Returns
    /// false if that is still going on, so that its own prefill must wait.
    pub(crate) fn skip_cached(&mut self, cache: &mut KvCache) -> bool {
        let Some(cached) = self.table().and_then(|table| cache.resume(table)) else { return false };
        self.skipped += cached.saturating_sub(*self.cached);
        self.cached = Checked::new(cached);
        true
    }

    /// The most cache that it can come to need.
    pub(crate) fn reservation(&self) -> usize {
        self.request.prompt.len() + self.request.max_tokens as usize
    }

    /// What the KV cache needs to know to admit it.
    pub(crate) fn admission(&self) -> Admission<'_> {
        let (scope, reservation) = (self.cache_scope, self.reservation());
        let text = self.text.verified(0..self.settled_text().len());
        Admission { stream: self.id, scope, text, reservation }
    }

    /// How deep its drafts may go and stay within its reservation, and within the tokens that it may sample.
    pub(crate) fn room_for_drafts(&self) -> usize {
        let tokens = self.reservation() - self.text.len();
        tokens.min(self.sampling.allowed_tokens.unwrap_or(tokens)).saturating_sub(1)
    }

    /// What the model must prefill before it can give the next token.
    pub(crate) fn unread(&self) -> &[Token] {
        &self.text[*self.cached..]
    }

    /// How much of [`Self::unread`] will be left once `cache` has shared and imported what it can.
    pub(crate) fn tokens_to_prefill(&self, cache: &KvCache) -> usize {
        self.text.len() - self.table().map_or(0, |table| cache.available_tokens(table))
    }

    /// How far its prefill has come, if that is long enough for its client to want to know.
    pub(crate) fn long_prefill(&self, now: Instant) -> Option<Prefill> {
        let tokens = self.request.prompt.len();
        let is_long = self.text.len() == tokens
            && tokens >= self.skipped + LONG_PREFILL_TOKENS
            && now >= self.arrived + LONG_PREFILL_TIME;
        is_long.then(|| Prefill { done: *self.cached as u32, tokens: tokens as u32 })
    }

    pub(crate) fn is_decoding(&self) -> bool {
        matches!(self.phase, Phase::Decoding(_))
    }

    /// Whether the next pass can give it a token. It cannot while the stream waits for its turn to
    /// sample, or for its grammar's mask.
    pub(crate) fn is_ready(&self) -> bool {
        self.is_decoding() && self.sampling.allowed_tokens != Some(0) && !self.sampler.awaits_mask()
    }

    /// Whether it has moved here from another anchor, and has had no token since.
    pub(crate) fn is_recovering(&self) -> bool {
        !self.is_decoding() && self.text.len() > self.request.prompt.len()
    }

    /// Where its next token belongs in the ledger's record.
    fn next_position(&self) -> Position {
        Position::after(&self.text[self.request.prompt.len()..]) + *self.echoed.verified()
    }

    /// The append that ends the stream, if its grammar has proved too costly.
    pub(crate) fn failure(&self) -> Option<Append> {
        self.sampler.has_failed().then(|| Append {
            stream: self.id,
            epoch: self.epoch,
            from: self.next_position(),
            tokens: Vec::new(),
            logprobs: Vec::new(),
            drafted_by: Vec::new(),
            finish: Some((Finish::GrammarLimit, self.counts)),
            cached_tokens: 0,
        })
    }

    /// Adds a pass's tokens to the text, as far as the reply goes. The pass had `drafted` draft tokens
    /// for it, and all of `tokens` but the last were drafted by `sources`.
    pub(crate) fn extend(
        &mut self,
        mut tokens: Vec<Token>,
        drafted: usize,
        sources: &[DraftSource],
    ) -> Append {
        let from = self.next_position();
        verify(self.checksum == checksum(&(self.id, self.epoch)));
        let end = self.ending.edit(|ending| {
            tokens.iter().enumerate().find_map(|(at, &token)| Some((at, ending.push(token)?)))
        });
        if let Some((last, _)) = end {
            tokens.truncate(last + 1);
        }
        self.text.extend(tokens.iter().copied());
        self.cached = Checked::new(self.text.len() - 1);
        self.phase = Phase::Decoding(self.table().expect("only admitted streams are in a pass"));
        self.counts.count_pass(drafted, &tokens);
        let finish =
            end.map(|(last, finish)| (self.sampler.finish(tokens[last], finish), self.counts));
        let logprobs = self.sampler.take_logprobs(tokens.len());
        let mut drafted_by = Vec::new();
        if self.request.extras.origins {
            // A pass yields the draft tokens that were right, and then one token of its own.
            drafted_by.extend(sources[..tokens.len() - 1].iter().copied().map(Some));
            drafted_by.push(None);
        }
        let (stream, epoch) = (self.id, self.epoch);
        // A later owner also skips the blocks that were computed for this very stream.
        let skipped = if epoch == Epoch::default() { self.skipped } else { 0 };
        let cached_tokens = skipped.min(self.request.prompt.len()) as u32;
        Append { stream, epoch, from, tokens, logprobs, drafted_by, finish, cached_tokens }
    }
}

impl SamplingMeter {
    /// A pass has spent `time` on sampling `tokens` for the stream.
    pub(crate) fn record(&mut self, tokens: usize, time: Seconds, now: Instant) {
        self.token_times = [Some(time / tokens as f32), self.token_times[0]];
        self.last_at = Some(now);
    }

    /// What one token takes. The quicker of two passes counts, since other work on the machine can
    /// only add time.
    pub(crate) fn token_time(&self) -> Option<Seconds> {
        self.token_times.into_iter().flatten().reduce(Seconds::min)
    }

    /// Whether the stream may sample too few tokens for any draft to be of use.
    pub(crate) fn bars_drafts(&self) -> bool {
        self.allowed_tokens.is_some_and(|tokens| tokens <= 1)
    }
}

impl Timing {
    /// The time on the clock since its first token.
    pub(crate) fn elapsed(&self, now: Instant) -> Seconds {
        self.first_token_at.map_or(Seconds::ZERO, |first| (now - first).into())
    }

    /// Notes what the anchor's own drafts cost the stream and saved it, in a pass that is about to be
    /// [recorded](Self::record).
    pub(crate) fn add_own_drafts(&mut self, cost: Seconds, saved: Seconds) {
        if self.first_token_at.is_some() {
            self.lost_to_own_drafts += cost - saved * OWN_SAVINGS_KEPT;
        }
    }

    /// Leaves some slack out of its reserve, for a pass that is about to be [recorded](Self::record).
    pub(crate) fn withhold_slack(&mut self, slack: Seconds) {
        if self.first_token_at.is_some() {
            self.withheld_slack += slack;
        }
    }

    /// Notes how many of a pass's tokens the stream would not have had with no peers.
    pub(crate) fn add_peers_tokens(&mut self, tokens: usize) {
        self.from_peers += STREAM_SMOOTHING * (tokens as f32 - self.from_peers);
    }

    /// The timing for which peers answer. The stream would have had the anchor's own drafts without them.
    pub(crate) fn without_own_drafts(&self) -> Self {
        Self {
            taken: self.taken - self.lost_to_own_drafts,
            lost_to_own_drafts: Seconds::ZERO,
            ..*self
        }
    }

    /// A pass that took `time` has given the stream `tokens`. With no drafts, each of them would have
    /// taken `baseline`.
    pub(crate) fn record(&mut self, tokens: usize, time: Seconds, baseline: Seconds, now: Instant) {
        let is_first = self.first_token_at.is_none();
        // It may have been taken anew during a pass in which it rested.
        if is_first && tokens == 0 {
            return;
        }
        self.first_token_at.get_or_insert(now);
        self.last_token_at = (tokens > 0).then_some(now).or(self.last_token_at);
        let tokens = tokens - usize::from(is_first);
        self.tokens += tokens;
        self.rests = if tokens == 0 && !is_first { self.rests + 1 } else { 0 };
        self.baseline += baseline * tokens as f32;
        self.taken += if is_first { Seconds::ZERO } else { time };
    }
}
