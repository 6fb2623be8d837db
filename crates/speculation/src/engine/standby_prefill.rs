//! Prefilling other anchors' streams ahead of a failover, where the link is too slow to mirror them.
//!
//! The text of such a stream is run like a private prompt, but its token is thrown away. Its blocks
//! stay in the prefix cache, where the stream finds them if it moves here.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use model::{Request, Sampling};
use protocol::{AccountId, AnchorId, OwnedStream, Privacy, StandbyStream, StreamId};

use super::Engine;
use crate::constants::passes::{SLOW_LINK_SHARE, STANDBY_BACKLOG};
use crate::stream::{Phase, Stream};

#[derive(Default)]
pub(super) struct StandbyPrefill {
    /// The engine's streams that it does not own, and is only prefilling.
    pub(super) running: BTreeSet<StreamId>,
    /// How much of each stream's text has been prefilled, or is being.
    lengths: BTreeMap<StreamId, usize>,
}

impl Engine {
    /// Whether a link of this speed cannot keep up with the model under load.
    pub fn outruns_link(&self, tokens_per_s: f64) -> bool {
        let token_s = self.scheduler.speeds().token_s;
        token_s > 0.0 && tokens_per_s > 0.0 && tokens_per_s as f32 * token_s < SLOW_LINK_SHARE
    }

    /// Whether a stream's text has been prefilled here, apart from what it has gained since.
    pub fn has_prefilled_as_standby(&self, stream: StreamId) -> bool {
        let StandbyPrefill { running, lengths } = &self.standby_prefill;
        lengths.contains_key(&stream) && !running.contains(&stream)
    }

    /// Begins to prefill those of `streams` that lack most blocks here, until the rest could be prefilled
    /// in time after their owner's failure. Call it a few times a second, with all that this anchor
    /// stands by for.
    pub fn prefill_as_standby(&mut self, mut streams: Vec<StandbyStream>, now: Instant) {
        let listed: BTreeSet<_> = streams.iter().map(|it| it.stream).collect();
        for stream in &self.standby_prefill.running - &listed {
            self.release(stream, now);
        }
        self.standby_prefill.lengths.retain(|stream, _| listed.contains(stream));
        streams.retain(|it| !self.streams.contains_key(&it.stream));

        // An anchor that has not timed its model yet takes one text at a time.
        let token_s = self.scheduler.speeds().token_s;
        let allowed = if token_s > 0.0 { (STANDBY_BACKLOG.0 / token_s) as usize } else { 0 };
        let mut backlogs = BTreeMap::<AnchorId, usize>::new();
        streams.iter().for_each(|it| *backlogs.entry(it.owner).or_default() += self.lacks(it));
        streams.sort_by_cached_key(|it| Reverse(self.lacks(it)));
        // Only a little is begun at a time, so that new prompts never wait long behind it.
        let running = self.standby_prefill.running.iter().map(|stream| &self.streams[stream]);
        let mut begun: usize = running.map(|it| it.tokens_to_prefill(&self.cache)).sum();
        for stream in streams {
            let (lacking, backlog) =
                (self.lacks(&stream), backlogs.entry(stream.owner).or_default());
            if *backlog > allowed && begun <= allowed && self.begin_standby_prefill(stream, now) {
                (*backlog, begun) = (*backlog - lacking, begun + lacking);
            }
        }
    }

    /// Frees the room of the prefills that are running, which must begin again. Says whether there were any.
    pub(super) fn abandon_standby_prefills(&mut self, now: Instant) -> bool {
        let running = std::mem::take(&mut self.standby_prefill.running);
        for &stream in &running {
            self.standby_prefill.lengths.remove(&stream);
            self.release(stream, now);
        }
        !running.is_empty()
    }

    /// The tokens in a stream's full blocks that have been neither mirrored nor prefilled here.
    fn lacks(&self, stream: &StandbyStream) -> usize {
        let prefilled = self.standby_prefill.lengths.get(&stream.stream).copied().unwrap_or(0);
        self.cache.unmirrored_tokens(stream.stream, prefilled..stream.text.len())
    }

    /// Says whether the KV cache had room. If not, it must not wait there ahead of this anchor's own.
    fn begin_standby_prefill(&mut self, standby: StandbyStream, now: Instant) -> bool {
        let (id, length) = (standby.stream, standby.text.len());
        let mut stream = Stream::new(as_prompt(standby), self.tokenizer.clone(), now);
        let Some(table) = self.cache.admit(stream.admission()) else { return false };
        stream.phase = Phase::Queued(table);
        self.peers.stream_began(&stream, None, now);
        self.streams.insert(id, stream);
        self.standby_prefill.running.insert(id);
        self.standby_prefill.lengths.insert(id, length);
        true
    }
}

/// A request for one token after the stream's text, which no peer may see. It has an account of its
/// own, so that it is not charged to its caller's share of prefill.
fn as_prompt(StandbyStream { stream, cache_scope, text, .. }: StandbyStream) -> OwnedStream {
    let request = Request {
        prompt: text,
        seed: 0,
        sampling: Sampling { key: 0, temperature: 0.0, top_k: 0, top_p: 1.0, banned: None },
        processors: Default::default(),
        logprobs: None,
        extras: Default::default(),
        format: Default::default(),
        max_tokens: 1,
        stop: Vec::new(),
    };
    let (account, privacy) = (AccountId(stream.0 as u64), Privacy::Private);
    OwnedStream { account, cache_scope, privacy, ..OwnedStream::new(stream, request) }
}
