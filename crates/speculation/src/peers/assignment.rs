//! Which peer drafts for which stream.

use std::time::{Duration, Instant};

use super::Pool;
use crate::stream::Stream;

/// A peer that would add fewer tokens a pass than this is not worth showing a patron's text to.
const MIN_WORTH: f32 = 0.1;

/// Gives each stream that has no peer the best idle one. A peer then stays with its stream, since
/// reading the text takes it far longer than a pass.
pub(crate) fn assign<'a>(
    streams: impl Iterator<Item = &'a mut Stream>,
    pool: &mut Pool,
    pass: Duration,
    now: Instant,
) {
    for stream in
        streams.filter(|stream| !stream.private && stream.slot.is_some() && stream.crew.is_empty())
    {
        let idle = pool.idle().map(|(id, peer)| (id, peer.worth(pass)));
        let best = idle.filter(|&(_, worth)| worth >= MIN_WORTH).max_by(|a, b| a.1.total_cmp(&b.1));
        let Some((peer, _)) = best else { return };
        stream.crew.push(pool.seat(peer, stream.id, stream.text.len(), now));
    }
}
