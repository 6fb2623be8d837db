//! Trials. A peer that has passed its probe drafts beside a stream's proven peers, until it has been
//! right often enough to be given streams of its own. [`newcomers`](super::newcomers) decides which
//! streams are open to trials.

use std::time::Instant;

use super::drafters::Drafters;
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
            (on_trial.count() < MAX_ON_A_STREAM).then_some((peer, *stream, drafters))
        });
        let Some((peer, stream, drafters)) = offers.min_by_key(|(.., it)| it.jobs.len()) else {
            return;
        };
        let window = Window::choices(stream.text.len()).take(2).last().unwrap_or_default();
        if pool.peer(peer).predict(window, conditions).net(conditions) >= MIN_YIELD {
            let context = drafters.context(stream, peer, window, pool);
            drafters.begin_job(stream, peer, context, pool, now);
        } else {
            pool.queue_for_trial(peer);
        }
    }
}
