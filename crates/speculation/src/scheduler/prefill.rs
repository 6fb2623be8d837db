//! Chunked prefill: how many prompt tokens a pass takes, and whose.
//!
//! Callers share prefill time by the virtual clock algorithm. Each prompt moves its caller's clock on
//! by its cost over the caller's share, and may begin only while that clock is not far ahead of the
//! real one. Prompts that have begun are served by earliest deadline, which puts short ones first and
//! lets no long one starve. Streams that have moved here come before them all.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use protocol::{AccountId, LoadReport, StreamId};

use crate::kv_cache::KvCache;
use crate::stream::Stream;

const SHARE: f32 = LoadReport::PREFILL_SHARE;
/// A caller's clock may run ahead by this many tokens: about one prompt of the greatest length.
const BURST_TOKENS: f32 = 8192.0;
/// A stream that has moved here is silent in mid-reply, which counts this many times a wait for a
/// first token.
const MOVED_WEIGHT: f32 = 4.0;

/// A stream's place among those that are being prefilled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Turn {
    /// Streams that have moved here go first, or any backlog would lengthen a failover's pause.
    is_new: bool,
    deadline: Instant,
}

#[derive(Debug, Default)]
pub(super) struct PrefillQueue {
    /// Only those that are ahead of the real one.
    clocks: BTreeMap<AccountId, Instant>,
}

impl PrefillQueue {
    /// Gives turns to the streams whose callers are within their shares, and defers the others.
    pub(super) fn begin(
        &mut self,
        streams: &mut BTreeMap<StreamId, Stream>,
        cache: &mut KvCache,
        token_seconds: f32,
        now: Instant,
    ) {
        self.clocks.retain(|_, clock| *clock > now);
        let admitted = streams.values_mut().filter(|stream| stream.table.is_some());
        let (begun, mut waiting): (Vec<_>, Vec<_>) = admitted.partition(|it| it.turn.is_some());
        waiting.sort_by_key(|stream| stream.arrived);
        let mut is_idle = begun.is_empty();
        let decoding: Vec<_> = begun.into_iter().filter(|stream| stream.is_decoding()).collect();
        let burst = Duration::from_secs_f32(token_seconds * BURST_TOKENS / SHARE);
        for stream in waiting {
            let clock = self.clocks.get(&stream.account).copied().unwrap_or(now);
            let is_free = is_idle || stream.is_recovering();
            stream.deferred = !is_free && clock > now + burst;
            if stream.deferred || !stream.resume(cache) {
                continue;
            }
            // Time that is taken from a caller's own streams is its own affair.
            let own = decoding.iter().filter(|other| other.account == stream.account).count();
            let share = SHARE + (1.0 - SHARE) * own as f32 / decoding.len().max(1) as f32;
            let cost = Duration::from_secs_f32(token_seconds * stream.unread().len() as f32);
            let allowed = if stream.is_recovering() { Duration::ZERO } else { cost.div_f32(SHARE) };
            let since = if stream.is_recovering() { stream.arrived } else { now };
            stream.turn = Some(Turn { is_new: !stream.is_recovering(), deadline: since + allowed });
            if !is_free {
                self.clocks.insert(stream.account, clock + cost.div_f32(share));
            }
            is_idle = false;
        }
    }
}

/// How many tokens a pass prefills, if the rest of it costs as much as `overhead` of them.
///
/// Small chunks make waiting streams pay that overhead many times, and large ones stall the streams
/// that are decoding. As with any batch size, the sum is least at the geometric mean. The chunk grows
/// with the backlog, so prefill keeps up with any arrivals that the anchor can bear, and it grows with
/// the overhead, so drafts cannot crowd it out.
pub(super) fn chunk(waiting: &[&Stream], overhead: f32) -> usize {
    let weight = |stream: &Stream| if stream.is_recovering() { MOVED_WEIGHT } else { 1.0 };
    let backlog: f32 = waiting.iter().map(|it| weight(it) * it.unread().len() as f32).sum();
    (backlog * overhead).sqrt().max(overhead).ceil().max(1.0) as usize
}

/// Shares `tokens` by earliest deadline.
pub(super) fn share(mut waiting: Vec<&Stream>, mut tokens: usize) -> Vec<(&Stream, usize)> {
    waiting.sort_by_key(|stream| stream.turn);
    let shares = waiting.into_iter().map_while(|stream| {
        let share = stream.unread().len().min(tokens);
        tokens -= share;
        (share > 0).then_some((stream, share))
    });
    shares.collect()
}
