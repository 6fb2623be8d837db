//! Trials. A peer that has passed its probe drafts beside a stream's proven peers, until it has been
//! right often enough to be given streams of its own. [`newcomers`](super::newcomers) decides which
//! streams are open to trials.

use std::time::Instant;

use super::drafters::Drafters;
use super::id::PeerId;
use super::peer::Stage;
use super::pool::Pool;
use super::yields::Conditions;
use crate::constants::assignment::MIN_YIELD;
use crate::constants::trials::{MAX_AT_ONCE, MAX_ON_A_STREAM};
use crate::stream::Stream;
use crate::window::Window;

/// Gives waiting newcomers their trials, each on the open stream that has the fewest jobs.
pub(super) fn begin<'a>(
    streams: impl Iterator<Item = (&'a Stream, &'a mut Drafters)>,
    pool: &mut Pool,
    conditions: Conditions,
    now: Instant,
) {
    let mut hosts: Vec<_> = streams.filter(|(_, drafters)| drafters.open_to_trials).collect();
    for _ in pool.index().on_trial..MAX_AT_ONCE {
        let offers = hosts.iter_mut().filter_map(|(stream, drafters)| {
            let on_trial = drafters.jobs.iter().filter(|job| pool.peer(job.peer).is_on_trial());
            let peer = pool.index().next_newcomer(stream.privacy)?;
            (on_trial.count() < MAX_ON_A_STREAM && drafters.may_show(peer))
                .then_some((peer, *stream, drafters))
        });
        let Some((peer, stream, drafters)) = offers.min_by_key(|(.., it)| it.jobs.len()) else {
            return;
        };
        if is_fast_enough(peer, pool, conditions) {
            let window = Window::choices(stream.text.len()).take(2).last().unwrap_or_default();
            let context = drafters.context(stream, peer, window, pool);
            drafters.begin_job(stream, peer, context, pool, now);
        } else {
            pool.enqueue(peer, Stage::InReserve);
        }
    }
}

/// Looks at the next few peers in reserve, and queues those for trials that are now fast enough. A
/// peer that is too slow for a quiet anchor's short passes may be of use when the anchor is busy.
pub(super) fn review_reserve(pool: &mut Pool, conditions: Conditions) {
    for _ in 0..pool.index().in_reserve.len().min(MAX_AT_ONCE) {
        let &(_, peer) = pool.index().in_reserve.first().expect("it was counted");
        let is_fit = is_fast_enough(peer, pool, conditions);
        pool.enqueue(peer, if is_fit { Stage::AwaitingTrial } else { Stage::InReserve });
    }
}

fn is_fast_enough(peer: PeerId, pool: &Pool, conditions: Conditions) -> bool {
    pool.peer(peer).predict(Window::NARROWEST, conditions).net(conditions) >= MIN_YIELD
}
