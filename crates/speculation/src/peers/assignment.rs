//! Which peers draft for which stream, and how much of its text each prefills.
//!
//! One rule decides all of it. The *value* of a stream's jobs is the speed-up that they are
//! expected to give it, from when each peer is ready until the reply ends, multiplied by the
//! stream's weight. A job begins, moves or ends when that raises the total value by more than the
//! cost of its messages. Several behaviours follow from this. A new stream starts with a peer that
//! prefills a narrow window, while other peers prefill the whole text. A stream that is behind
//! takes a peer from one that is ahead. Teams form only while peers are plentiful and passes are
//! short.

use std::time::Instant;

use super::drafters::Drafters;
use super::id::PeerId;
use super::pool::Pool;
use super::yields::{self, Conditions, Yield};
use crate::peers::constants::assignment::{
    HYSTERESIS, MAX_BIDS, MAX_DONORS, MESSAGE_PRICE, MIN_YIELD,
};
use crate::peers::constants::trials;
use crate::seconds::Seconds;
use crate::stream::Stream;
use crate::window::Window;

/// What the scheduler says of a stream's need for drafts.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Demand {
    /// Its share of all streams' weight.
    pub(crate) weight: f32,
    /// The time until the stream's first token. A peer can prefill during that time at no loss.
    pub(crate) starts_in: Seconds,
    /// The median time that the reply is expected to last after its first token.
    pub(crate) horizon: Seconds,
}

/// What one job is expected to add, and how soon.
#[derive(Clone, Copy)]
struct Offer {
    ready_in: Seconds,
    tokens: Yield,
}

impl Demand {
    /// The chance that the reply is still running when a peer is ready.
    fn outlasts(self, ready_in: Seconds) -> f32 {
        self.horizon / (self.horizon + (ready_in - self.starts_in).max(Seconds::ZERO))
    }

    /// The logarithm of the speed-up that `offers` give, over the rest of the reply, weighted.
    fn value(self, offers: impl Iterator<Item = Offer>) -> f32 {
        let mut offers: Vec<Offer> = offers.collect();
        offers.sort_unstable_by(|a, b| b.tokens.team.total_cmp(&a.tokens.team));
        let (mut value, mut earlier, mut time) = (0.0, 0.0, self.starts_in);
        while time < Seconds::FOREVER {
            let ready = || offers.iter().filter(|it| it.ready_in <= time).map(|it| it.tokens);
            let team = yields::of_team(ready().map(|tokens| tokens.team));
            let speed_up =
                yields::time_saved(ready().map(|tokens| tokens.alone).fold(team, f32::max));
            value += (speed_up - std::mem::replace(&mut earlier, speed_up)) * self.outlasts(time);
            let later = offers.iter().map(|offer| offer.ready_in).filter(|&it| it > time);
            time = later.fold(Seconds::FOREVER, Seconds::min);
        }
        self.weight * value
    }
}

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

/// A job that could begin, and what that would gain.
#[derive(Clone, Copy)]
struct Bid {
    peer: PeerId,
    window: Window,
    gain: f32,
    /// If the peer has a job now, the indexes of that stream and of that job.
    from: Option<(usize, usize)>,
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
    let bidder = |(stream, drafters, demand)| Bidder {
        stream,
        drafters,
        demand,
        value: 0.0,
        margins: Vec::new(),
        satisfied: false,
    };
    let mut round = Round { bidders: streams.map(bidder).collect(), pool, conditions, now };
    (0..round.bidders.len()).for_each(|index| round.prune(index));
    let mut donors = round.donors();
    for _ in 0..MAX_BIDS {
        let Some(index) = round.neediest() else { break };
        match round.best_bid(index, &donors) {
            Some(bid) => {
                round.accept(index, bid);
                donors = round.donors();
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
    fn price(&self, peer: PeerId, demand: Demand, ready_in: Seconds) -> f32 {
        let Conditions { pass, break_even } = self.conditions;
        let step = self.pool.peer(peer).speed.step;
        let messages_a_second = pass.0.recip() + demand.outlasts(ready_in) / step.0;
        MESSAGE_PRICE.0 * messages_a_second / (1.0 - break_even).max(f32::EPSILON)
    }

    /// Recomputes the value of a stream's jobs. A peer on trial counts for nothing.
    fn appraise(&mut self, index: usize) {
        for job in &mut self.bidders[index].drafters.jobs {
            let is_proven = f32::from(!self.pool.peer(job.peer).is_on_trial());
            let worth = self.pool.worth(job.peer, job.window, self.conditions);
            job.worth = worth.times(is_proven * (1.0 - job.lateness(self.conditions)).powi(2));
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
                let potential = self.pool.peer(job.peer).predict(job.window, self.conditions);
                // Keep the job of a peer that has gone quiet, until it answers or is quarantined.
                if job.lateness(self.conditions) > 0.0 {
                    0.0
                } else if potential.net(self.conditions) < MIN_YIELD / HYSTERESIS {
                    -1.0
                } else if self.pool.peer(job.peer).is_on_trial() {
                    trials::MAX_PASSES as f32 - job.passes as f32
                } else if jobs.iter().filter(|job| job.worth.best() > 0.0).count() <= 1 {
                    0.0
                } else {
                    margin - self.price(job.peer, *demand, job.ready_in(self.now)) / HYSTERESIS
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

    /// The jobs whose peers could be taken for another stream at least loss, each with that loss.
    fn donors(&self) -> Vec<((usize, usize), f32)> {
        let open = self.bidders.iter().enumerate().filter(|(_, it)| !it.drafters.is_closed());
        let jobs = open.flat_map(|(index, bidder)| {
            let jobs = bidder.drafters.jobs.iter().zip(&bidder.margins).enumerate();
            jobs.filter(|(_, (job, _))| job.worth.best() > 0.0 && job.passes > 0)
                .map(move |(at, (job, margin))| ((index, at), margin / job.worth.best().powi(2)))
        });
        let mut jobs: Vec<_> = jobs.collect();
        jobs.sort_unstable_by(|a, b| a.1.total_cmp(&b.1));
        let loss = |((index, job), _): ((usize, usize), f32)| {
            let replacement = self.best_idle(index, Some(job)).map_or(0.0, |bid| bid.gain);
            let margin = self.bidders[index].margins[job];
            ((index, job), HYSTERESIS * margin - replacement.max(0.0).min(margin))
        };
        jobs.into_iter().take(MAX_DONORS).map(loss).collect()
    }

    /// What a peer would add to a stream's jobs, leaving out the job `except`, if it used the
    /// window that suits it best.
    fn bid(&self, index: usize, except: Option<usize>, peer: PeerId) -> Option<Bid> {
        let Bidder { stream, drafters, demand, value, margins, .. } = &self.bidders[index];
        if !drafters.may_show(peer) {
            return None;
        }
        let others = self.offers(index, except);
        let without = value - except.map_or(0.0, |job| margins[job]);
        let is_first = others.clone().all(|offer| offer.tokens.best() == 0.0);
        let unread = drafters.unread_by(stream, peer, self.pool);
        let bids = Window::choices(unread).filter_map(|window| {
            let tokens = self.pool.worth(peer, window, self.conditions);
            let ready_in = self.pool.peer(peer).speed.latency(window.tokens(unread)).into();
            let with = demand.value(others.clone().chain([Offer { ready_in, tokens }]));
            let price = if is_first { 0.0 } else { self.price(peer, *demand, ready_in) };
            let bid = Bid { peer, window, gain: with - without - price, from: None };
            (tokens.net(self.conditions) >= MIN_YIELD).then_some(bid)
        });
        best(bids)
    }

    /// The best bid of an idle peer. It considers the best peer of each clearance, and the best of those
    /// that already hold the start of the text.
    fn best_idle(&self, index: usize, except: Option<usize>) -> Option<Bid> {
        let Bidder { stream, drafters, .. } = &self.bidders[index];
        let holder = self.pool.index().holder(&drafters.prefixes);
        let holder = holder.filter(|&peer| self.pool.peer(peer).may_see(stream.privacy));
        let peers = self.pool.index().best_idle(stream.privacy).map(|(_, peer)| peer).chain(holder);
        best(peers.filter_map(|peer| self.bid(index, except, peer)))
    }

    /// The best change for a stream: to add an idle peer, to take a peer from another stream, or to
    /// restart one of its own peers with another window.
    fn best_bid(&self, index: usize, donors: &[((usize, usize), f32)]) -> Option<Bid> {
        let Bidder { stream, drafters, margins, .. } = &self.bidders[index];
        let jobs = drafters.jobs.iter().enumerate();
        let narrow = jobs.filter(|(_, job)| job.window != Window::WHOLE && job.is_ready());
        let own = narrow.min_by(|a, b| margins[a.0].total_cmp(&margins[b.0]));
        let own = own.map(|(job, _)| ((index, job), margins[job]));
        let others = donors.iter().copied().filter(|&((donor, _), _)| donor != index);
        let taken = others.chain(own).filter_map(|((donor, job), loss)| {
            let peer = self.bidders[donor].drafters.jobs[job].peer;
            let may_move =
                self.pool.peer(peer).may_see(stream.privacy) && !self.pool.peer(peer).is_on_trial();
            let bid =
                self.bid(index, (donor == index).then_some(job), may_move.then_some(peer)?)?;
            Some(Bid { gain: bid.gain - loss, from: Some((donor, job)), ..bid })
        });
        best(taken.chain(self.best_idle(index, None))).filter(|bid| bid.gain > 0.0)
    }

    fn accept(&mut self, index: usize, bid: Bid) {
        if let Some((donor, job)) = bid.from {
            self.bidders[donor].drafters.jobs.remove(job);
            self.bidders[donor].satisfied = false;
            self.appraise(donor);
        }
        let Bidder { stream, drafters, .. } = &mut self.bidders[index];
        let context = drafters.context(stream, bid.peer, bid.window, self.pool);
        drafters.begin_job(stream, bid.peer, context, self.pool, self.now);
        self.appraise(index);
    }
}

fn best(bids: impl Iterator<Item = Bid>) -> Option<Bid> {
    bids.max_by(|a, b| a.gain.total_cmp(&b.gain))
}

#[cfg(test)]
mod tests;
