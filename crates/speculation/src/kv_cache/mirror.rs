//! Copying each stream's blocks, as they fill, to the host memory of its standby.
//!
//! A block goes from the model to this anchor's host memory, from there over a link to another's,
//! and into that model if the stream moves. A stream that arrives without its blocks fetches them
//! the same way. No pass ever waits for a link: a block that has not arrived is prefilled instead.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use protocol::kv_transfer::{Block, Request, Response};
use protocol::{AnchorId, StreamId};

use super::tails::{TAIL_TOKENS, TailExport};
use super::{KvCache, Offload};

/// The most batches on one link that may await their response. That is enough to keep the link busy
/// for a round trip. More would only queue in the socket's buffer, where an urgent batch could not
/// overtake them.
const WINDOW: usize = 4;
/// A batch is closed once it has this much, well below the longest message of a link.
const BATCH_BYTES: usize = 4 << 20;

/// One anchor's side of all its transfers. Call [`poll`](Self::poll) after anything else.
pub struct Mirror {
    anchor: AnchorId,
    batch_blocks: usize,
    standbys: BTreeMap<StreamId, AnchorId>,
    links: BTreeMap<AnchorId, Link>,
    /// Streams whose blocks are to be asked for, and where.
    fetches: Vec<(StreamId, AnchorId)>,
    mirrored: Vec<(StreamId, AnchorId)>,
}

/// What goes to one other anchor.
#[derive(Default)]
struct Link {
    mirroring: BTreeMap<StreamId, Feed>,
    /// The streams whose blocks the other anchor has asked for, each with the next block to send.
    /// The newest request is served first, since the oldest is the likeliest to have been prefilled
    /// meanwhile.
    fetched: VecDeque<(StreamId, usize)>,
    /// For each batch that awaits its response, the streams that it brings up to date.
    in_flight: VecDeque<Vec<StreamId>>,
}

#[derive(Clone, Copy, Default)]
enum Feed {
    #[default]
    Unoffered,
    Offered,
    Sending {
        next: usize,
        /// At some time every full block had been sent, except perhaps the newest. It stays true if
        /// the standby falls behind again.
        caught_up: bool,
        /// How much of the text its last tail reached.
        tail_end: usize,
    },
}

impl Mirror {
    /// For `anchor`, which sends up to `batch_blocks` in one message.
    pub fn new(anchor: AnchorId, batch_blocks: usize) -> Self {
        let (standbys, links, fetches, mirrored) = Default::default();
        Self { anchor, batch_blocks, standbys, links, fetches, mirrored }
    }

    /// Says where a stream of this anchor's is to be mirrored from now on, if anywhere.
    pub fn set_standby(&mut self, stream: StreamId, standby: Option<AnchorId>) {
        if let Some(link) = self.standbys.remove(&stream).and_then(|old| self.links.get_mut(&old)) {
            link.mirroring.remove(&stream);
        }
        if let Some(standby) = standby {
            self.standbys.insert(stream, standby);
            self.links.entry(standby).or_default().mirroring.insert(stream, Feed::Unoffered);
        }
    }

    /// Asks another anchor for whatever blocks a stream that has just been admitted lacks here.
    pub fn fetch(&mut self, stream: StreamId, from: AnchorId) {
        self.fetches.push((stream, from));
    }

    /// The link to `anchor` has failed. It may have restarted, so every stream is offered afresh.
    pub fn link_lost(&mut self, anchor: AnchorId) {
        let Some(Link { mut mirroring, .. }) = self.links.remove(&anchor) else { return };
        mirroring.values_mut().for_each(|feed| *feed = Feed::Unoffered);
        self.links.insert(anchor, Link { mirroring, ..Link::default() });
    }

    /// The next step of exporting the blocks that have filled. Take it between passes.
    pub fn take_exports(&self, cache: &mut KvCache, now: Instant) -> Option<Offload> {
        cache.take_exports(self.standbys.keys().copied(), now)
    }

    /// For each link that is idle, the export of the tail that would save its standby most prefill. No pass
    /// may be running, since that would take the model's state beyond the tail.
    pub fn take_tails(&mut self, cache: &mut KvCache) -> Option<Offload> {
        if cache.block_tokens <= TAIL_TOKENS {
            return None;
        }
        let idle = self.links.values_mut().filter(|link| link.in_flight.is_empty());
        let tail_exports = Vec::from_iter(idle.filter_map(|link| link.next_tail(cache)));
        (!tail_exports.is_empty()).then(|| cache.offload_tails(tail_exports))
    }

    /// The streams whose standbys have caught up since this was last asked.
    pub fn take_mirrored(&mut self) -> Vec<(StreamId, AnchorId)> {
        std::mem::take(&mut self.mirrored)
    }

    /// Serves another anchor.
    pub fn on_request(&mut self, request: Request, cache: &mut KvCache, now: Instant) -> Response {
        match request {
            Request::Offer { stream, digests } => {
                Response::Holding { stream, blocks: cache.host.hold(stream, &digests, now) }
            }
            Request::Store(blocks) => {
                blocks.into_iter().for_each(|block| cache.host.store(block, now));
                Response::Stored
            }
            Request::StoreTail(tail) => {
                cache.host.store_tail(tail, now);
                Response::Stored
            }
            Request::Piece(_) => unreachable!("a link joins the pieces of a request"),
            Request::Fetch { anchor, stream, digests, skip } => {
                if cache.host.hold(stream, &digests, now) > skip {
                    self.links.entry(anchor).or_default().fetched.push_front((stream, skip));
                }
                Response::Fetching
            }
        }
    }

    /// Takes an answer from `anchor`.
    pub fn on_response(&mut self, anchor: AnchorId, response: Response) {
        let Some(link) = self.links.get_mut(&anchor) else { return };
        match response {
            Response::Holding { stream, blocks } => {
                if let Some(feed @ Feed::Offered) = link.mirroring.get_mut(&stream) {
                    *feed = Feed::Sending { next: blocks, caught_up: false, tail_end: 0 };
                }
            }
            Response::Stored => {
                let streams = link.in_flight.pop_front().unwrap_or_default();
                self.mirrored.extend(streams.into_iter().map(|stream| (stream, anchor)));
            }
            Response::Fetching => {}
        }
    }

    /// What to send now, and to whom.
    pub fn poll(&mut self, cache: &mut KvCache, now: Instant) -> Vec<(AnchorId, Request)> {
        let mut requests = Vec::new();
        for (stream, from) in self.fetches.drain(..) {
            let Some(digests) = cache.table(stream).map(|it| it.digests.clone()) else { continue };
            let skip = cache.host.hold(stream, &digests, now);
            if skip < digests.len() {
                requests
                    .push((from, Request::Fetch { anchor: self.anchor, stream, digests, skip }));
            }
        }
        for tail in cache.exported_tails.drain(..) {
            if let Some(&standby) = self.standbys.get(&tail.block.stream) {
                self.links.entry(standby).or_default().in_flight.push_back(Vec::new());
                requests.push((standby, Request::StoreTail(tail)));
            }
        }
        for (&anchor, link) in &mut self.links {
            requests.extend(link.offers(cache).map(|offer| (anchor, offer)));
            while link.in_flight.len() < WINDOW
                && let Some(batch) = link.next_batch(cache, self.batch_blocks)
            {
                requests.push((anchor, Request::Store(batch)));
            }
        }
        requests
    }
}

impl Link {
    fn offers(&mut self, cache: &KvCache) -> impl Iterator<Item = Request> {
        let due = self.mirroring.iter_mut().filter(|(_, feed)| matches!(feed, Feed::Unoffered));
        due.filter_map(|(&stream, feed)| {
            let digests = cache.table(stream)?.digests.clone();
            *feed = Feed::Offered;
            Some(Request::Offer { stream, digests })
        })
    }

    /// A tail is of use only once the blocks before it have been sent.
    fn next_tail(&mut self, cache: &KvCache) -> Option<TailExport> {
        let due = self.mirroring.iter_mut().filter_map(|(&stream, feed)| {
            let Feed::Sending { next, tail_end, .. } = feed else { return None };
            let (end, export) = cache.tail_export(stream)?;
            let gain = end.saturating_sub((*tail_end).max(*next * cache.block_tokens));
            (gain >= TAIL_TOKENS && *next == end / cache.block_tokens)
                .then_some((gain, end, tail_end, export))
        });
        let (_, end, tail_end, export) = due.max_by_key(|&(gain, ..)| gain)?;
        *tail_end = end;
        Some(export)
    }

    /// The next batch to send. Blocks that the other anchor has asked for go first, since their
    /// stream is waiting for them. Of the rest, the newest streams' go first, since they are the
    /// likeliest to be still running at a failover.
    fn next_batch(&mut self, cache: &KvCache, blocks: usize) -> Option<Vec<Block>> {
        let mut batch = Batch { blocks: Vec::new(), room: blocks, bytes: 0 };
        self.fetched.retain_mut(|(stream, next)| !batch.add(cache, *stream, next));

        let is_due = |&(&stream, &mut feed): &(&StreamId, &mut Feed)| {
            matches!(feed, Feed::Sending { next, caught_up, .. }
                if !caught_up || next < cache.host.prefix(stream).len())
        };
        let mut due: Vec<_> = self.mirroring.iter_mut().filter(is_due).collect();
        due.sort_by_cached_key(|(stream, _)| Reverse(cache.by_stream.get(stream)));
        let mut brought_up_to_date = Vec::new();
        for (&stream, feed) in due {
            let Feed::Sending { next, caught_up, .. } = feed else { continue };
            batch.add(cache, stream, next);
            // Count the standby as caught up even if it lacks the newest block, which is usually
            // still being exported.
            if !*caught_up && cache.table(stream).is_some_and(|it| *next + 1 >= it.digests.len()) {
                *caught_up = true;
                brought_up_to_date.push(stream);
            }
        }
        (!batch.blocks.is_empty() || !brought_up_to_date.is_empty()).then(|| {
            self.in_flight.push_back(brought_up_to_date);
            batch.blocks
        })
    }
}

struct Batch {
    blocks: Vec<Block>,
    room: usize,
    bytes: usize,
}

impl Batch {
    /// Adds a stream's blocks from `next` on, and says whether there was room for them all.
    fn add(&mut self, cache: &KvCache, stream: StreamId, next: &mut usize) -> bool {
        for (index, &digest) in cache.host.prefix(stream).iter().enumerate().skip(*next) {
            if self.blocks.len() >= self.room || self.bytes >= BATCH_BYTES {
                return false;
            }
            let copy =
                cache.host.get(&digest).expect("every block of a stream's prefix has a copy");
            self.bytes += copy.bytes.len();
            self.blocks.push(Block { stream, index, digest, copy });
            *next += 1;
        }
        true
    }
}
