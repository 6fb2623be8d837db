//! An estimate of which prompt prefixes each anchor has in its KV cache, and a record of the
//! prompts that each was given lately.
//!
//! Anchors do not report their caches. As in a cache-aware router, the contents are inferred from
//! where streams have run. A wrong guess costs only time: the anchor prefills more than was
//! expected, or a stream waits for room.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use model::{Request, Token};
use protocol::{AnchorId, BlockDigest, CacheScope, Epoch, StreamId};

use super::arrivals::{Arrival, Arrivals};
use super::sharers::{Digest, Sharers};
use crate::StreamRequest;
use crate::command::Session;
use crate::state::State;

/// Prefixes are matched in chunks of about this many tokens.
const CHUNK_TOKENS: u64 = 64;
/// How long a prefix that no stream uses is taken to stay cached, if nothing needs the room.
const IDLE_LIFE: Duration = Duration::from_secs(300);

pub(super) struct PrefixIndex {
    chunk_tokens: usize,
    caches: BTreeMap<AnchorId, Cache>,
    sharers: Sharers,
    /// The streams in `sharers` that have left their anchors. They have ended, moved, or become orphans.
    departed: BTreeSet<StreamId>,
    pub arrivals: Arrivals,
    /// The completions that the latest round decided before they were pending.
    pub foreseen: BTreeSet<StreamId>,
}

/// What one anchor is believed to have cached, during one of its sessions.
#[derive(Default)]
struct Cache {
    session: Session,
    /// The anchor's revision that `streams` matches, if any.
    revision: Option<u64>,
    streams: BTreeMap<StreamId, Text>,
    chunks: BTreeMap<Digest, Chunk>,
    /// The chunks that no running stream uses, least recently used first.
    idle: BTreeSet<(Duration, Digest)>,
    /// How many times running streams use a chunk that another running stream also uses, in total.
    shared: u64,
}

struct Text {
    generation: Arc<Request>,
    scope: CacheScope,
    prompt: Arc<[Digest]>,
}

#[derive(Default)]
struct Chunk {
    streams: u32,
    released: Duration,
}

impl PrefixIndex {
    /// Makes an empty index for anchors whose KV blocks hold `block_tokens` tokens each.
    pub(super) fn new(block_tokens: u64) -> Self {
        let chunk_tokens = CHUNK_TOKENS.next_multiple_of(block_tokens.max(1)) as usize;
        let (caches, sharers, departed, arrivals, foreseen) = Default::default();
        Self { chunk_tokens, caches, sharers, departed, arrivals, foreseen }
    }

    pub(super) fn digests(&self, request: &StreamRequest) -> Vec<Digest> {
        BlockDigest::hints(
            request.generation.reusable_prompt(),
            self.chunk_tokens,
            request.cache_scope,
        )
    }

    pub(super) fn chunk_tokens(&self) -> u64 {
        self.chunk_tokens as u64
    }

    pub(super) fn tokens_in(&self, prompt: &[Digest]) -> u64 {
        (prompt.len() * self.chunk_tokens) as u64
    }

    /// How much of a prompt an anchor has cached.
    pub(super) fn cached_tokens(&self, anchor: AnchorId, prompt: &[Digest]) -> u64 {
        self.matching_tokens(anchor, prompt, |_| true)
    }

    /// How many tokens of a prompt are in blocks that the anchor's running streams already use.
    pub(super) fn held_tokens(&self, anchor: AnchorId, prompt: &[Digest]) -> u64 {
        self.matching_tokens(anchor, prompt, |chunk| chunk.streams > 0)
    }

    fn matching_tokens(
        &self,
        anchor: AnchorId,
        prompt: &[Digest],
        test: fn(&Chunk) -> bool,
    ) -> u64 {
        let Some(cache) = self.caches.get(&anchor) else { return 0 };
        let matching = prompt.iter().take_while(|it| cache.chunks.get(it).is_some_and(test));
        (matching.count() * self.chunk_tokens) as u64
    }

    /// The room that an anchor's running streams save by sharing prefixes.
    pub(super) fn shared_tokens(&self, anchor: AnchorId) -> u64 {
        self.caches.get(&anchor).map_or(0, |cache| cache.shared * self.chunk_tokens as u64)
    }

    /// The room that all running streams save by sharing prefixes, however they are spread over this many
    /// anchors.
    pub(super) fn always_shared(&self, anchors: usize) -> u64 {
        self.sharers.saved_chunks(anchors) * self.chunk_tokens as u64
    }

    /// How much of a prompt at least this many running streams have too, on any anchors.
    pub(super) fn tokens_used_by(&self, prompt: &[Digest], streams: usize) -> u64 {
        self.sharers.chunks_used_by(prompt, streams) * self.chunk_tokens as u64
    }

    /// The digests of a running stream's prompt.
    pub(super) fn prompt_of(&self, stream: StreamId) -> Arc<[Digest]> {
        self.sharers.prompt(stream).unwrap_or_default()
    }

    /// Notes a new stream, unless it is known already.
    pub(super) fn admit(
        &mut self,
        request: &StreamRequest,
        anchor: AnchorId,
        prefill_tokens: u64,
        at: Duration,
    ) {
        if self.hold(request, anchor) {
            let (account, tokens) = (request.account, prefill_tokens);
            let own_tokens = request.callers_part(tokens, request.prompt_tokens());
            self.arrivals.add(Arrival { at, anchor, account, tokens, own_tokens });
        }
    }

    /// Records that a stream's prompt is cached on `anchor`. Returns false if that was already
    /// known.
    pub(super) fn hold(&mut self, request: &StreamRequest, anchor: AnchorId) -> bool {
        let Some(cache) = self.caches.get_mut(&anchor) else { return false };
        if cache.streams.contains_key(&request.stream) {
            return false;
        }
        let (generation, scope) = (request.generation.clone(), request.cache_scope);
        let prompt: Arc<[_]> =
            BlockDigest::hints(generation.reusable_prompt(), self.chunk_tokens, scope).into();
        self.sharers.add(request.stream, prompt.clone());
        prompt.iter().for_each(|&digest| cache.hold(digest));
        cache.streams.insert(request.stream, Text { generation, scope, prompt });
        cache.revision = None;
        true
    }

    /// Catches up with the state. It looks only at anchors whose streams have changed.
    pub(super) fn sync(&mut self, state: &State) {
        let now = state.now();
        self.arrivals.advance(now);
        let lost =
            self.caches.extract_if(.., |&id, it| state.anchors().session(id) != Some(it.session));
        self.departed.extend(lost.flat_map(|(_, cache)| cache.streams.into_keys()));
        for anchor in state.anchors().iter().filter(|anchor| anchor.member.alive) {
            let (id, session) = (anchor.member.id, anchor.session);
            let cache = self.caches.entry(id).or_insert(Cache { session, ..Cache::default() });
            cache.evict(anchor.cache_tokens as usize / self.chunk_tokens, now);
            if cache.revision == Some(anchor.revision) {
                continue;
            }
            let known: BTreeSet<StreamId> = cache.streams.keys().copied().collect();
            // Keep a stream whose admission has been decided and not yet applied.
            let is_on_its_way = |stream: StreamId| {
                state.streams().is_pending(stream) || self.foreseen.contains(&stream.completion())
            };
            let gone = known.difference(&anchor.streams).filter(|&&it| !is_on_its_way(it));
            // A preempted stream is still listed under its last owner.
            let preempted = known.intersection(&state.streams().totals().orphans);
            for &stream in BTreeSet::from_iter(gone.chain(preempted)) {
                let text = cache.streams.remove(&stream).expect("it is known");
                let reply = state.streams().reply(stream).unwrap_or_default();
                cache.release(&text, reply, self.chunk_tokens, now);
                self.departed.insert(stream);
            }
            let new =
                anchor.streams.difference(&known).map(|stream| &state.streams().running()[stream]);
            for stream in new.filter(|stream| !stream.orphaned) {
                match stream.wait.filter(|_| stream.epoch == Epoch::default()) {
                    Some(wait) => self.admit(&stream.request, id, wait.prefill_tokens, wait.since),
                    None => _ = self.hold(&stream.request, id),
                }
            }
            self.caches.entry(id).and_modify(|cache| cache.revision = Some(anchor.revision));
        }
        self.sync_sharers(state);
    }

    /// A stream counts among the sharers for as long as it runs, with an owner or without.
    fn sync_sharers(&mut self, state: &State) {
        for stream in
            std::mem::replace(&mut self.departed, state.streams().totals().orphans.clone())
        {
            let is_held = || self.caches.values().any(|it| it.streams.contains_key(&stream));
            if !self.departed.contains(&stream) && !is_held() {
                self.sharers.remove(stream);
            }
        }
        for request in state.streams().orphans().map(|orphan| &orphan.request) {
            if self.sharers.prompt(request.stream).is_none() {
                self.sharers.add(request.stream, self.digests(request).into());
            }
        }
    }
}

impl Cache {
    fn hold(&mut self, digest: Digest) {
        let chunk = self.chunks.entry(digest).or_default();
        match chunk.streams {
            0 => _ = self.idle.remove(&(chunk.released, digest)),
            _ => self.shared += 1,
        }
        chunk.streams += 1;
    }

    /// Marks an ended stream's chunks as idle. Its reply is added to the cached text, since the
    /// chat's next turn will begin with it.
    fn release(&mut self, text: &Text, reply: &[Token], chunk_tokens: usize, now: Duration) {
        let whole = BlockDigest::hints(
            &[text.generation.reusable_prompt(), reply].concat(),
            chunk_tokens,
            text.scope,
        );
        whole[text.prompt.len()..].iter().for_each(|&digest| self.hold(digest));
        for digest in whole {
            let chunk = self.chunks.get_mut(&digest).expect("it is held");
            (chunk.streams, chunk.released) = (chunk.streams - 1, now);
            match chunk.streams {
                0 => _ = self.idle.insert((now, digest)),
                _ => self.shared -= 1,
            }
        }
    }

    fn evict(&mut self, most_chunks: usize, now: Duration) {
        while let Some(&(released, digest)) = self.idle.first()
            && (self.chunks.len() > most_chunks || released + IDLE_LIFE < now)
        {
            self.idle.pop_first();
            self.chunks.remove(&digest);
        }
    }
}
