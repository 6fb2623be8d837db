//! The jobs that a stream could be given, and what each would gain.

use protocol::drafting::Slot;

use super::value::Offer;
use super::{Bidder, Round};
use crate::peers::constants::assignment::{
    HYSTERESIS, MAX_DONORS, MIN_YIELD, RANKING_REPLY_PASSES, WORTH_CHANGING,
};
use crate::peers::constants::sharing::{IN_ONE_STEP, IN_TURNS, MAX_HOSTS};
use crate::peers::id::{Author, PeerId};
use crate::peers::job::DraftJob;
use crate::peers::yields;
use crate::window::Window;

/// Where to find a job in a round.
#[derive(Clone, Copy)]
pub(super) struct JobAt {
    pub(super) bidder: usize,
    pub(super) index: usize,
}

/// What a new job does to one that its peer already has.
#[derive(Clone, Copy)]
pub(super) enum Effect {
    /// The peer is idle.
    None,
    /// The new job takes this one's place.
    Ends(JobAt),
    /// The new job runs beside this one.
    Slows(JobAt),
}

/// A job that could begin, and what that would gain.
#[derive(Clone, Copy)]
pub(super) struct Bid {
    pub(super) author: Author,
    pub(super) effect: Effect,
    gain: f32,
}

/// The few jobs whose peers could best serve another stream.
pub(super) struct WorkingPeers {
    /// Those that could be ended at least loss, each with that loss.
    pub(super) donors: Vec<(JobAt, f32)>,
    /// Those whose peers have most time to spare for a second job.
    hosts: Vec<JobAt>,
}

impl Round<'_> {
    fn job(&self, at: JobAt) -> &DraftJob {
        &self.bidders[at.bidder].drafters.jobs[at.index]
    }

    /// What a job adds to the value of its stream's other jobs.
    fn margin(&self, at: JobAt) -> f32 {
        self.bidders[at.bidder].margins[at.index]
    }

    /// A stream's jobs that count for something.
    fn useful_jobs(&self, bidder: usize) -> impl Iterator<Item = JobAt> + Clone {
        let jobs =
            (0..self.bidders[bidder].margins.len()).map(move |index| JobAt { bidder, index });
        jobs.filter(|&at| self.job(at).worth.best() > 0.0)
    }

    /// The share of a short reply that would be left when a job's peer was ready to draft for it. Only a
    /// few working peers are considered, so those that start late must not keep out the rest.
    fn promptness(&self, at: JobAt) -> f32 {
        let reply = (self.conditions.pass * RANKING_REPLY_PASSES).nonzero();
        reply / (reply + self.job(at).speed.latency(Window::NARROWEST.tokens(usize::MAX)).into())
    }

    pub(super) fn working_peers(&self) -> WorkingPeers {
        let jobs = (0..self.bidders.len()).flat_map(|bidder| self.useful_jobs(bidder));
        let settled = jobs.filter(|&at| self.job(at).passes > 0);

        let open = settled.clone().filter(|at| !self.bidders[at.bidder].drafters.is_closed());
        let donors = least(open, MAX_DONORS, |at| {
            self.margin(at) / (self.job(at).worth.best() * self.promptness(at)).powi(2)
        });
        let with_loss = |at: JobAt| {
            let replacement = self.best_idle(at.bidder, Some(at.index)).map_or(0.0, |bid| bid.gain);
            (at, HYSTERESIS * self.margin(at) - replacement.max(0.0).min(self.margin(at)))
        };

        let weights = self.bidders.iter().map(|bidder| bidder.demand.weight);
        let usual_weight = weights.sum::<f32>() / self.bidders.len() as f32;
        let hosts = least(settled.filter(|&at| self.job(at).if_shared > 0.0), MAX_HOSTS, |at| {
            let job = self.job(at);
            let [alone, shared] = [job.worth.alone, job.if_shared].map(yields::time_saved);
            self.bidders[at.bidder].demand.weight * (alone - shared)
                - usual_weight * shared * self.promptness(at)
        });
        WorkingPeers { donors: donors.into_iter().map(with_loss).collect(), hosts }
    }

    /// The best change for a stream: to add an idle peer, to take or share another stream's peer, or to
    /// give one of its own peers another drafter or window.
    pub(super) fn best_bid(&self, index: usize, working: &WorkingPeers) -> Option<Bid> {
        let stream = self.bidders[index].stream;
        let peer = |at: JobAt| self.job(at).author.peer;
        let is_elsewhere = |at: JobAt| !self.pool.peer(peer(at)).drafts_for(stream.id);
        let donors = working.donors.iter().filter(|&&(at, _)| is_elsewhere(at));
        let taken = donors.filter_map(|&(at, loss)| {
            let bid = self.bid(index, None, peer(at), Effect::Ends(at))?;
            Some(Bid { gain: bid.gain - loss, ..bid })
        });
        let hosts = working.hosts.iter().copied().chain(self.working_holder(index));
        let shared = hosts.filter(|&at| is_elsewhere(at));
        let shared = shared.filter_map(|at| self.bid(index, None, peer(at), Effect::Slows(at)));
        let bids =
            taken.chain(shared).chain(self.best_change(index)).chain(self.best_idle(index, None));
        best(bids).filter(|bid| bid.gain > 0.0)
    }

    /// The best bid of an idle peer. It considers the best peer of each clearance, and the best of those
    /// that already hold the start of the text.
    fn best_idle(&self, index: usize, except: Option<usize>) -> Option<Bid> {
        let Bidder { stream, drafters, .. } = &self.bidders[index];
        let holder = self.pool.index().holder(&drafters.prefixes);
        let holder = holder.filter(|&peer| self.pool.peer(peer).busy.is_empty());
        let peers =
            self.pool.index().best_idle(*stream.privacy).map(|(_, peer)| peer).chain(holder);
        best(peers.filter_map(|peer| self.bid(index, except, peer, Effect::None)))
    }

    /// The job of a peer whose idle slot holds the start of a stream's text.
    fn working_holder(&self, index: usize) -> Option<JobAt> {
        let holder = self.pool.index().holder(&self.bidders[index].drafters.prefixes)?;
        let stream = self.pool.peer(holder).streams().next()?;
        let bidder = self.bidders.binary_search_by_key(&stream, |it| it.stream.id).ok()?;
        let job = self.useful_jobs(bidder).find(|&at| self.job(at).author.peer == holder);
        job.filter(|&at| self.job(at).if_shared > 0.0)
    }

    /// The best bid of the stream's own peer that adds least, of those that could use another drafter or
    /// window. It may start again, or keep its job until the better of the two is ready.
    fn best_change(&self, index: usize) -> Option<Bid> {
        let can_change = |&at: &JobAt| {
            let Author { peer, window, .. } = self.job(at).author;
            let peer = self.pool.peer(peer);
            let is_changing =
                matches!(peer.busy[..], [first, second] if first.stream == second.stream);
            let could_widen = window != Window::WHOLE && self.job(at).is_ready();
            let is_late = self.job(at).lateness(self.conditions) > 0.0;
            !is_changing && !is_late && (could_widen || peer.models.usable().len() > 1)
        };
        let jobs = self.useful_jobs(index).filter(can_change);
        let at = jobs.min_by(|&a, &b| self.margin(a).total_cmp(&self.margin(b)))?;
        let (job, peer) = (self.job(at), self.job(at).author.peer);
        let can_add = job.own.is_some() && self.pool.peer(peer).has_room();
        let effects = [(job.is_ready(), Effect::Ends(at)), (can_add, Effect::Slows(at))];
        let effects = effects.into_iter().filter(|&(is_possible, _)| is_possible);
        let bid =
            best(effects.filter_map(|(_, effect)| self.bid(index, Some(at.index), peer, effect)))?;
        Some(Bid { gain: bid.gain - self.margin(at), ..bid })
    }

    /// What a peer would add to a stream's jobs, leaving out the job `except`, if it used the drafter and
    /// the window that suit it best.
    fn bid(&self, index: usize, except: Option<usize>, id: PeerId, effect: Effect) -> Option<Bid> {
        let (Bidder { stream, drafters, .. }, peer) = (&self.bidders[index], self.pool.peer(id));
        let lane = match effect {
            Effect::None => peer.cached.0.lane,
            Effect::Ends(at) => self.job(at).author.slot.lane,
            Effect::Slows(at) => 1 - self.job(at).author.slot.lane,
        };
        // A caller decides how long its grammar takes, and must not hold up another job with it.
        let holds_up = stream.request.processors.grammar.is_some()
            && peer.busy.iter().any(|busy| busy.slot.lane != lane);
        if holds_up || !peer.may_see(*stream.privacy) || !drafters.may_show(id) {
            return None;
        }
        let authors = peer.models.usable().iter().flat_map(|model| {
            let slot = Slot { drafter: model.id, lane };
            let unread = drafters.unread_by(stream, id, slot, self.pool);
            Window::choices(unread).map(move |window| (Author { peer: id, slot, window }, unread))
        });
        best(authors.filter_map(|(author, unread)| {
            let slowdown = peer.slowdown(author.slot, stream.id);
            let tokens = self.pool.worth(author, slowdown, self.conditions);
            let ready_in = peer.latency(author.slot, author.window.tokens(unread)).into();
            let offer = Offer { ready_in, tokens };
            let is_useful = tokens.net(self.conditions) >= MIN_YIELD
                && self.is_real_change(index, offer, effect);
            is_useful.then(|| Bid {
                author,
                effect,
                gain: self.gain(index, except, (author, offer), effect),
            })
        }))
    }

    /// Estimates are noisy, so a second job for the same peer and stream must be clearly better than the
    /// first, or be ready much sooner.
    fn is_real_change(&self, index: usize, offer: Offer, effect: Effect) -> bool {
        let (Effect::Ends(at) | Effect::Slows(at)) = effect else { return true };
        let job = self.job(at);
        at.bidder != index
            || match job.is_ready() {
                true => offer.tokens.best() > WORTH_CHANGING * job.worth.best(),
                false => offer.ready_in < job.ready_in(self.now),
            }
    }

    /// What a new job would add to a stream's jobs, leaving out the job `except`, less the price of its
    /// messages and less what another stream would lose by sharing the peer.
    fn gain(
        &self,
        index: usize,
        except: Option<usize>,
        new: (Author, Offer),
        effect: Effect,
    ) -> f32 {
        let (Bidder { demand, value, margins, .. }, (author, offer)) = (&self.bidders[index], new);
        let without = value - except.map_or(0.0, |job| margins[job]);
        let (mut kept, mut loss) = (None, 0.0);
        if let Effect::Slows(at) = effect {
            let (job, host) = (self.job(at), &self.bidders[at.bidder]);
            let slowdown = match at.bidder == index {
                // The new job only covers for this one, and ends when this is ready.
                true if !job.is_ready() => 1.0,
                false if job.author.slot.drafter == author.slot.drafter => IN_ONE_STEP,
                _ => IN_TURNS,
            };
            let tokens = self.pool.worth(job.author, Some(slowdown), self.conditions);
            let slowed = Offer { ready_in: job.ready_in(self.now) * IN_TURNS, tokens };
            if at.bidder == index {
                kept = Some(slowed);
            } else {
                let after = self.offers(at.bidder, Some(at.index)).chain([slowed]);
                loss = HYSTERESIS * (host.value - host.demand.value(after)).max(0.0);
            }
        }
        let others = self.offers(index, except).chain(kept);
        let is_first = others.clone().all(|offer| offer.tokens.best() == 0.0);
        let price = if is_first { 0.0 } else { self.price(author, *demand, offer.ready_in) };
        demand.value(others.chain([offer])) - without - price - loss
    }
}

fn best(bids: impl Iterator<Item = Bid>) -> Option<Bid> {
    bids.max_by(|a, b| a.gain.total_cmp(&b.gain))
}

/// The `count` jobs whose `cost` is least, least first.
fn least(
    jobs: impl Iterator<Item = JobAt>,
    count: usize,
    cost: impl Fn(JobAt) -> f32,
) -> Vec<JobAt> {
    let mut least: Vec<(f32, JobAt)> = Vec::with_capacity(count + 1);
    for (cost, job) in jobs.map(|job| (cost(job), job)) {
        least.insert(least.partition_point(|&(other, _)| other <= cost), (cost, job));
        least.truncate(count);
    }
    least.into_iter().map(|(_, job)| job).collect()
}

#[cfg(test)]
mod tests;
