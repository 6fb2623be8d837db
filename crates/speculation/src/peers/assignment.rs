//! Which peers draft for which stream.
//!
//! Reading a text takes a peer far longer than a pass, so peers move seldom, and a peer's value to
//! a stream counts the reading that it would have to do first.

use std::time::{Duration, Instant};

use super::speed::MIN_WORTH;
use super::{PeerId, Pool, SMALLEST_CREW};
use crate::Policy;
use crate::stream::Stream;

/// How far ahead a peer's reading is weighed against its worth: about as long as a short reply.
const HORIZON: Duration = Duration::from_millis(1500);
/// A crew takes no one worth less than this share of the best peer in the pool. A slow hand on a
/// likely branch holds everyone up.
const CREW_STANDARD: f32 = 0.5;
/// The most streams that get more or better peers in one round, which bounds its work.
const REINFORCEMENTS: usize = 8;
/// The most peers that are taken from one stream for another in one round.
const TAKINGS: usize = 2;

/// A stream gives up its peer only if that is this many times better than the best idle one...
const WORTH_TAKING: f32 = 1.5;
/// ...and only if, were both streams set back by about what a change of peer costs...
const SETBACK_TOKENS: f32 = 30.0;
/// ...the giver would still be this many times faster than the taker.
const DONORS_LEAD: f32 = 1.25;
/// An idle peer replaces a seated one if it is this many times better.
const WORTH_REPLACING: f32 = 1.2;
/// An open stream uses up a peer that is cleared for more only if it is this many times better.
const WORTH_A_CLEARANCE: f32 = 2.0;

/// One round of matching.
pub(crate) struct Matching<'a> {
    pool: &'a mut Pool,
    /// How long a pass usually takes.
    pass: Duration,
    /// The idle peers that are of any use, with their worth.
    idle: Vec<(PeerId, f32)>,
    now: Instant,
}

impl<'a> Matching<'a> {
    pub(crate) fn new(pool: &'a mut Pool, pass: Duration, now: Instant) -> Self {
        let idle = pool.idle().map(|(id, peer)| (id, peer.worth(pass)));
        Self { idle: idle.filter(|&(_, worth)| worth >= MIN_WORTH).collect(), pool, pass, now }
    }

    /// Seats and moves peers, and returns how many each stream should have. Streams that are
    /// furthest behind choose first.
    pub(crate) fn assign(mut self, mut streams: Vec<&mut Stream>, policy: &Policy) -> usize {
        let (crew_size, standard) = self.crews(&streams, policy);
        streams.sort_by(|a, b| b.pace.lag().total_cmp(&a.pace.lag()));
        streams.iter_mut().for_each(|stream| self.trim(stream, crew_size));

        let mut takings = 0;
        for index in 0..streams.len() {
            if !streams[index].crew.is_empty() {
                continue;
            }
            let best_idle = self.best_idle(streams[index]);
            let on_offer = best_idle.map_or(MIN_WORTH, |(_, value)| value);
            if takings < TAKINGS && self.take_from_another(&mut streams, index, on_offer) {
                takings += 1;
            } else if let Some((choice, _)) = best_idle {
                self.seat_idle(choice, streams[index]);
            }
        }

        streams.retain(|stream| (1..=crew_size).contains(&stream.crew.len()));
        let need = |stream: &Stream| {
            stream.pace.lag().powi(4) / (least_worth(stream) * stream.crew.len() as f32)
        };
        streams.sort_by(|a, b| need(b).total_cmp(&need(a)));
        for stream in streams.into_iter().take(REINFORCEMENTS) {
            self.reinforce(stream, crew_size, standard);
        }
        crew_size
    }

    /// How large a crew the good peers allow each stream, with one crew kept in hand for the next
    /// stream to arrive; and the worth that makes a peer good.
    fn crews(&self, streams: &[&mut Stream], policy: &Policy) -> (usize, f32) {
        let seated = streams
            .iter()
            .flat_map(|stream| &stream.crew)
            .map(|seat| self.pool.worth(seat.peer, self.pass));
        let worths: Vec<f32> = seated.chain(self.idle.iter().map(|&(_, worth)| worth)).collect();
        let standard = CREW_STANDARD * worths.iter().copied().fold(0.0, f32::max);
        let good = worths.iter().filter(|&&worth| worth >= standard).count();
        let size = good / (streams.len() + 1);
        let size = size.min(policy.crew_seats / streams.len().max(1)).min(policy.crew);
        (if size < SMALLEST_CREW { 1 } else { size }, standard)
    }

    /// Lets the worst of too large a crew go, once the others are ready to do without it.
    fn trim(&mut self, stream: &mut Stream, crew_size: usize) {
        // A stream's only peer stays until its replacement is ready too.
        while stream.crew.len() > crew_size
            && stream.crew.iter().filter(|seat| seat.is_ready(self.now)).count()
                >= crew_size + usize::from(crew_size == 1)
        {
            stream.crew.sort_by(|a, b| b.worth.total_cmp(&a.worth));
            let seat = stream.crew.pop().expect("the crew is too large");
            self.pool.unseat(seat.peer, stream);
        }
    }

    /// Fills a crew, or adds a clearly better peer, which will replace the worst once it is warm.
    fn reinforce(&mut self, stream: &mut Stream, crew_size: usize, standard: f32) {
        while stream.crew.len() <= crew_size
            && let Some((choice, _)) = self.best_idle(stream)
        {
            let bar = if stream.crew.len() < crew_size {
                standard
            } else {
                WORTH_REPLACING * least_worth(stream)
            };
            if self.idle[choice].1 < bar {
                return;
            }
            self.seat_idle(choice, stream);
        }
    }

    /// Moves a peer to `streams[needy]` from a stream that can better afford to go without, if it
    /// is much better than what is `on_offer`.
    fn take_from_another(
        &mut self,
        streams: &mut [&mut Stream],
        needy: usize,
        on_offer: f32,
    ) -> bool {
        let bearable = streams[needy].pace.lag_after_losing(SETBACK_TOKENS) / DONORS_LEAD;
        let donors = streams.iter().enumerate().filter_map(|(index, stream)| {
            let [seat] = stream.crew.as_slice() else { return None };
            let lag = stream.pace.lag_after_losing(SETBACK_TOKENS);
            let is_better = || {
                self.value(seat.peer, seat.worth, streams[needy])
                    .is_some_and(|value| value > WORTH_TAKING * on_offer)
            };
            (lag < bearable && seat.is_ready(self.now) && is_better()).then_some((index, lag))
        });
        let Some((donor, _)) = donors.min_by(|a, b| a.1.total_cmp(&b.1)) else { return false };
        let seat = streams[donor].crew.pop().expect("a donor has a peer");
        self.pool.unseat(seat.peer, streams[donor]);
        self.pool.seat(seat.peer, streams[needy], self.pass, self.now);
        true
    }

    /// The index of the idle peer that is of most value to a stream, and that value.
    fn best_idle(&self, stream: &Stream) -> Option<(usize, f32)> {
        let offers = self.idle.iter().enumerate().filter_map(|(index, &(peer, worth))| {
            let value = self.value(peer, worth, stream)?;
            let is_wasted = self.pool.get(peer)?.clearance > stream.privacy;
            Some((index, value, if is_wasted { value / WORTH_A_CLEARANCE } else { value }))
        });
        offers.max_by(|a, b| a.2.total_cmp(&b.2)).map(|(index, value, _)| (index, value))
    }

    /// A peer's worth to this stream, less the time that it would spend reading. `None` if it may
    /// not see the stream.
    fn value(&self, id: PeerId, worth: f32, stream: &Stream) -> Option<f32> {
        let peer = self.pool.get(id).expect("only known peers are weighed");
        let reading = peer.speed.warm_up(peer.unread(stream));
        peer.may_see(stream).then(|| worth * HORIZON.div_duration_f32(HORIZON + reading))
    }

    fn seat_idle(&mut self, choice: usize, stream: &mut Stream) {
        let (peer, _) = self.idle.swap_remove(choice);
        self.pool.seat(peer, stream, self.pass, self.now);
    }
}

fn least_worth(stream: &Stream) -> f32 {
    stream.crew.iter().map(|seat| seat.worth).fold(f32::INFINITY, f32::min)
}
