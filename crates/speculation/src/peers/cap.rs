//! The cap on the chats that peers read while they would not make replies faster.
//!
//! The scheduler [predicts](crate::scheduler) what the [`Supply`] of peers would gain. While that is too
//! little, every stream is capped, and so has no peers. A wrong prediction must not last for ever, so each
//! chat earns a little credit. When the credit covers all the running streams, they have peers for a while.

use std::time::Instant;

use protocol::drafting::{MAX_JOBS, Slot};

use super::Peers;
use super::constants::cap::{
    CAPPED_SHARE, LARGEST_TEAM, LEAST_SAMPLE_PASSES, SAMPLE_PASSES, USABLE_SHARE,
};
use super::id::{Author, PeerId};
use super::yields::{self, Conditions, Yield};
use crate::seconds::Seconds;
use crate::stream::{Stream, Streams};
use crate::window::Window;

/// What peers could give the streams.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Supply {
    /// The share of the streams that have a peer.
    pub(crate) share: f32,
    /// The right tokens that a pass could take from each of those peers.
    pub(crate) tokens: f32,
    /// How often the peers' first choices are right.
    pub(crate) accuracy: f32,
}

/// What the best peers that have passed their probes could supply.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Prospect {
    pub(crate) supply: Supply,
    /// Of those peers, the one that joined first.
    pub(crate) oldest: PeerId,
    /// Of all that have passed their probes, the one that joined last.
    pub(crate) newest: PeerId,
}

/// What peers are predicted to do to the replies' speed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Effect {
    Gain,
    TooLittle,
    Loss,
}

#[derive(Debug, Default)]
pub(crate) struct Cap {
    is_on: bool,
    /// How many chats may be shown to peers in spite of it.
    credit: f32,
    /// For how many passes the streams that it has spared have had peers.
    sample: Option<u32>,
}

impl Cap {
    pub(crate) fn stream_began(&mut self, stream: &mut Stream) {
        stream.is_capped = self.is_on;
        self.credit += CAPPED_SHARE * f32::from(self.is_on && stream.is_open_to_peers());
    }

    pub(crate) fn count_pass(&mut self) {
        self.sample = self.sample.map(|passes| passes + 1);
    }

    /// Caps the streams or frees them. The caller must end the jobs of those that are capped.
    pub(crate) fn review(&mut self, effect: Effect, streams: &mut Streams) {
        if effect == Effect::Gain {
            *self = Self::default();
            return streams.values_mut().for_each(|stream| stream.is_capped = false);
        }
        self.is_on = true;
        let longest = if effect == Effect::Loss { LEAST_SAMPLE_PASSES } else { SAMPLE_PASSES };
        if self.sample.is_some_and(|passes| passes < longest) {
            return;
        }
        let open = streams.values().filter(|stream| stream.is_open_to_peers()).count() as f32;
        self.sample = (open > 0.0 && self.credit >= open).then_some(0);
        self.credit -= self.sample.map_or(0.0, |_| open);
        streams.values_mut().for_each(|stream| stream.is_capped = self.sample.is_none());
    }
}

impl Peers {
    /// What the best peers could give to this `share` of so many `streams`. `None` if no peer has passed a probe.
    pub(crate) fn prospect(
        &self,
        streams: f32,
        share: f32,
        conditions: Conditions,
    ) -> Option<Prospect> {
        let best_drafters = self.pool.peers().filter_map(|(id, peer)| {
            let drafters = peer.models.usable().iter().map(|model| {
                let slot = Slot { drafter: model.id, lane: 0 };
                let author = Author { peer: id, slot, window: Window::WHOLE };
                (self.pool.predict(author, None, conditions), peer.models.accuracy(model), id)
            });
            drafters.max_by(|a, b| a.0.best().total_cmp(&b.0.best()))
        });
        let mut peers = Vec::from_iter(best_drafters);
        let (newest, count) = (peers.last()?.2, peers.len() as f32);
        let open = (streams * share).max(1.0);
        let best = peers.len().min(open.ceil() as usize);
        peers.select_nth_unstable_by(best - 1, |a, b| b.0.best().total_cmp(&a.0.best()));
        peers.truncate(best);
        let team = ((count / open) as usize).clamp(1, LARGEST_TEAM);
        let supply = Supply {
            share: share * (count * f32::from(MAX_JOBS) / open).min(1.0),
            tokens: USABLE_SHARE * peers.iter().map(|it| together(it.0, team)).sum::<f32>()
                / best as f32,
            accuracy: peers.iter().map(|it| it.1).sum::<f32>() / best as f32,
        };
        Some(Prospect { supply, oldest: peers.iter().map(|it| it.2).min()?, newest })
    }

    /// For how many decoding streams a proven peer is ready.
    pub(crate) fn served_streams(&self, streams: &Streams, now: Instant) -> usize {
        let decoding = streams.values().filter(|stream| stream.is_decoding());
        decoding.filter(|it| self.of(it).ready_in(now) == Some(Seconds::ZERO)).count()
    }
}

/// What so many peers like this one yield for one stream, as a team if that is better.
fn together(peer: Yield, members: usize) -> f32 {
    peer.alone.max(yields::of_team(std::iter::repeat_n(peer, members)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{decoding, owned};

    /// How many of 2,000 chats are shown to peers, with so many running at once.
    fn shown(running: usize, effect: impl Fn(u128) -> Effect) -> usize {
        let (mut cap, mut streams) = (Cap::default(), Streams::new());
        let mut shown = std::collections::BTreeSet::new();
        cap.review(effect(0), &mut streams);
        for id in 0..2_000 {
            let mut stream = decoding(owned(id, 4), Instant::now());
            cap.stream_began(&mut stream);
            streams.insert(stream.id, stream);
            if streams.len() > running {
                streams.pop_first();
            }
            (0..100).for_each(|_| cap.count_pass());
            cap.review(effect(id), &mut streams);
            shown.extend(streams.values().filter(|it| it.wants_peers()).map(|it| it.id));
        }
        shown.len()
    }

    #[test]
    fn peers_that_would_gain_too_little_read_some_chats_but_at_most_one_in_fifty() {
        for (running, effect) in
            [(1, Effect::TooLittle), (12, Effect::TooLittle), (5, Effect::Loss)]
        {
            let shown = shown(running, |_| effect);
            assert!((30..=40).contains(&shown), "{shown} with {running} running");
        }
    }

    #[test]
    fn the_running_chats_get_peers_as_soon_as_those_would_gain() {
        let effect = |id| if id < 1_999 { Effect::TooLittle } else { Effect::Gain };
        assert_eq!(shown(100, effect), 100);
    }
}
