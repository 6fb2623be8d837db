//! Which peers draft for which stream, with which drafter, and how much of its text each prefills.
//!
//! One rule decides all of it. The [value] of a stream's jobs is the speed-up that they are expected
//! to give it, from when each is ready until the reply ends, multiplied by the stream's weight. A job
//! begins, moves or ends when that raises the total value by more than the cost of its messages.
//! Several behaviours follow from this:
//!
//! - The longer the passes, the larger the drafter that a job gets.
//! - A new stream starts with a small drafter or a narrow window, while a better job prefills.
//! - A stream that is behind takes a peer from one that is ahead.
//! - A fast peer drafts for two streams while the idle peers are much worse.
//! - Teams form only while peers are plentiful and passes are short.

mod bids;
mod value;

use std::time::Instant;

use self::bids::{Bid, Effect};
pub(crate) use self::value::Demand;
use self::value::Offer;
use super::constants::assignment::{
    HELD_MESSAGES, HYSTERESIS, INTERRUPTION_PRICE, MAX_BIDS, MESSAGE_PRICE, MIN_YIELD,
};
use super::constants::sharing::IN_ONE_STEP;
use super::constants::trials;
use super::drafters::Drafters;
use super::id::Author;
use super::pool::Pool;
use super::yields::{self, Conditions};
use crate::seconds::Seconds;
use crate::stream::Stream;
use crate::window::Window;

struct Bidder<'a> {
    stream: &'a Stream,
    drafters: &'a mut Drafters,
    demand: Demand,
    /// The value of the stream's jobs together, and what each adds to the others.
    value: f32,
    margins: Vec<f32>,
    /// No change to its jobs would be worth its cost.
    satisfied: bool,
}

struct Round<'a> {
    bidders: Vec<Bidder<'a>>,
    pool: &'a mut Pool,
    conditions: Conditions,
    now: Instant,
}

/// Ends the jobs that are no longer worth their cost, and begins or moves those that are. The
/// streams that have most to gain choose first.
pub(crate) fn assign<'a>(
    streams: impl Iterator<Item = (&'a Stream, &'a mut Drafters, Demand)>,
    pool: &'a mut Pool,
    conditions: Conditions,
    now: Instant,
) {
    let bidder = |(stream, drafters, demand): (_, _, Demand)| Bidder {
        stream,
        drafters,
        demand,
        value: 0.0,
        margins: Vec::new(),
        satisfied: demand.weight == 0.0,
    };
    let mut round = Round { bidders: streams.map(bidder).collect(), pool, conditions, now };
    (0..round.bidders.len()).for_each(|index| round.prune(index));
    let mut working = round.working_peers();
    for _ in 0..MAX_BIDS {
        let Some(index) = round.neediest() else { break };
        match round.best_bid(index, &working) {
            Some(bid) => {
                round.accept(index, bid);
                working = round.working_peers();
            }
            None => round.bidders[index].satisfied = true,
        }
    }
}

impl Round<'_> {
    /// The offers of a stream's jobs, leaving out the job `except`.
    fn offers(&self, bidder: usize, except: Option<usize>) -> impl Iterator<Item = Offer> + Clone {
        let jobs = self.bidders[bidder].drafters.jobs.iter().enumerate();
        jobs.filter(move |&(index, _)| Some(index) != except)
            .map(|(_, job)| Offer { ready_in: job.ready_in(self.now), tokens: job.worth })
    }

    /// What the messages of a job beyond a stream's first cost, in the units of [`Demand::value`].
    fn price(&self, author: Author, demand: Demand, ready_in: Seconds) -> f32 {
        let Conditions { pass, break_even } = self.conditions;
        let step = self.pool.peer(author.peer).model(author.slot).speed.step;
        let share_of_time = match self.pool.messages_interrupt {
            true => INTERRUPTION_PRICE.0 * HELD_MESSAGES / pass.nonzero().0,
            false => MESSAGE_PRICE.0 * (pass.0.recip() + demand.outlasts(ready_in) / step.0),
        };
        share_of_time / (1.0 - break_even).max(f32::EPSILON)
    }

    /// Recomputes the value of a stream's jobs. A peer on trial counts for nothing.
    fn appraise(&mut self, index: usize) {
        let stream = self.bidders[index].stream;
        for job in &mut self.bidders[index].drafters.jobs {
            let peer = self.pool.peer(job.author.peer);
            let is_proven = f32::from(!peer.is_on_trial());
            let slowdown = peer.slowdown(job.author.slot, stream.id);
            let worth = self.pool.worth(job.author, slowdown, self.conditions);
            job.worth = worth.times(is_proven * (1.0 - job.lateness(self.conditions)).powi(2));
            let may_share = job.is_ready()
                && job.own.is_some()
                && job.lateness(self.conditions) == 0.0
                && stream.request.processors.grammar.is_none()
                && peer.has_room();
            let shared = || self.pool.worth(job.author, Some(IN_ONE_STEP), self.conditions);
            job.if_shared = if may_share { shared().alone } else { 0.0 };
        }
        let demand = self.bidders[index].demand;
        let value = demand.value(self.offers(index, None));
        let jobs = 0..self.bidders[index].drafters.jobs.len();
        let margins = jobs.map(|job| value - demand.value(self.offers(index, Some(job)))).collect();
        (self.bidders[index].value, self.bidders[index].margins) = (value, margins);
    }

    fn prune(&mut self, index: usize) {
        loop {
            self.appraise(index);
            let Bidder { drafters, demand, margins, .. } = &self.bidders[index];
            let jobs = &drafters.jobs;
            let surplus = jobs.iter().zip(margins).map(|(job, margin)| {
                // A trial's window only makes it start sooner, so it does not count against the peer.
                let is_on_trial = self.pool.peer(job.author.peer).is_on_trial();
                let window = if is_on_trial { Window::WHOLE } else { job.author.window };
                let potential =
                    self.pool.predict(Author { window, ..job.author }, None, self.conditions);
                // Keep the job of a peer that has gone quiet, until it answers or is quarantined.
                if job.lateness(self.conditions) > 0.0 {
                    0.0
                } else if potential.net(self.conditions) < MIN_YIELD / HYSTERESIS {
                    -1.0
                } else if is_on_trial {
                    trials::MAX_PASSES as f32 - job.passes as f32
                } else if jobs.iter().filter(|job| job.worth.best() > 0.0).count() <= 1 {
                    0.0
                } else {
                    margin - self.price(job.author, *demand, job.ready_in(self.now)) / HYSTERESIS
                }
            });
            let worst = surplus.enumerate().min_by(|a, b| a.1.total_cmp(&b.1));
            let Some((job, _)) = worst.filter(|&(_, surplus)| surplus < 0.0) else { return };
            let Bidder { stream, drafters, .. } = &mut self.bidders[index];
            drafters.end_job(stream, job, self.pool);
        }
    }

    /// The stream that has most to gain: the one that is furthest below what the best working peer
    /// would give it.
    fn neediest(&self) -> Option<usize> {
        let jobs = self.bidders.iter().flat_map(|bidder| &bidder.drafters.jobs);
        let best = yields::time_saved(jobs.map(|job| job.worth.best()).fold(MIN_YIELD, f32::max));
        let open = self.bidders.iter().enumerate().filter(|(_, bidder)| !bidder.satisfied);
        let needs = open.map(|(index, it)| (index, it.demand.weight * best - it.value));
        needs.max_by(|a, b| a.1.total_cmp(&b.1)).map(|(index, _)| index)
    }

    fn accept(&mut self, index: usize, bid: Bid) {
        if let Effect::Ends(job) = bid.effect {
            self.bidders[job.bidder].drafters.jobs.remove(job.index);
        }
        let Bidder { stream, drafters, .. } = &mut self.bidders[index];
        let context = drafters.context(stream, bid.author, self.pool);
        drafters.begin_job(stream, context, self.pool, self.now);
        self.appraise(index);
        if let Effect::Ends(job) | Effect::Slows(job) = bid.effect {
            self.bidders[job.bidder].satisfied = false;
            self.appraise(job.bidder);
        }
    }
}

#[cfg(test)]
mod tests;
