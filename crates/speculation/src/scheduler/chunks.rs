//! How much of a pass goes to prefill.

use std::ops::Add;
use std::time::Instant;

use super::cost::PassShape;
use super::{Scheduler, prefill, slack};
use crate::constants::passes::{LONGEST_PASS, LONGEST_PREFILL};
use crate::seconds::Seconds;
use crate::stream::{Stream, Streams};

/// The streams whose prefill can go on, each with the most tokens that it may have now.
type Waiting<'a> = [(&'a Stream, usize)];

impl Scheduler {
    /// The streams whose prompts the next pass works on, and how many tokens of each.
    pub(super) fn prefill_chunks<'a>(
        &self,
        streams: &'a Streams,
        now: Instant,
    ) -> Vec<(&'a Stream, usize)> {
        let mut turns = prefill::in_turn(streams, now);
        let waiting = weighed(&turns);
        let fixed = self.cost.time(PassShape::ONE_TOKEN).max(self.cost.overhead());
        let rest_of_pass = self.usual.decoding.max(fixed);
        // A pass that gives each stream several tokens must also do the prefill of several passes.
        let chunk = |tokens_each: f32| {
            prefill::chunk(
                &waiting,
                rest_of_pass / self.cost.prefill_token() * tokens_each.max(1.0),
            )
        };
        // A stream that its peers fail gains one token all the same. So what peers add to the chunk must fit
        // in every stream's slack.
        let decoding = streams.values().filter(|stream| stream.is_decoding());
        let spare =
            decoding.map(|it| (slack::saved(&it.timing) / self.cost.prefill_token()) as usize);
        let most = spare.min().map(|spare| chunk(self.usual.unaided_tokens_each()) + spare);
        let tokens = chunk(self.usual.tokens_each).min(most.unwrap_or(usize::MAX));
        let tokens = tokens.min(self.largest_chunk(streams, &waiting, rest_of_pass));
        let tokens = tokens.min(self.paced_chunk(streams, &waiting).unwrap_or(usize::MAX));
        let tokens = match self.first_tokens.are_passes_too_long() {
            true => prefill::with_any_short_remainder(&turns, tokens),
            false => tokens,
        };
        self.sampling.limit_first_tokens(&mut turns, streams, rest_of_pass);
        share_within(turns, tokens, self.cost.largest_safe_pass().min(self.policy.prefill_tokens))
    }

    /// A short chunk limits pauses, but must not starve prompts. Nor should it be mostly overhead, unless
    /// a longer one would pause replies for too long.
    fn largest_chunk(&self, streams: &Streams, waiting: &Waiting, rest_of_pass: Seconds) -> usize {
        let is_decoding = streams.values().any(Stream::is_decoding);
        let room = if is_decoding { LONGEST_PASS - rest_of_pass } else { Seconds::FOREVER };
        let longest = LONGEST_PREFILL.max(rest_of_pass).max(room.min(self.cost.overhead() * 2.0));
        prefill::most_tokens(waiting, (longest / self.cost.prefill_token()).ceil() as usize)
    }

    /// The most that a pass prefills in a burst, [for the sake](super::first_tokens) of the replies that are
    /// running. Streams that have moved here are not held back.
    fn paced_chunk(&self, streams: &Streams, waiting: &Waiting) -> Option<usize> {
        if !streams.values().any(Stream::is_decoding)
            || waiting.iter().any(|it| it.0.is_recovering())
        {
            return None;
        }
        let (token, tokens_each) = (self.cost.prefill_token(), self.usual.tokens_each);
        let most = self.first_tokens.most_prefill(tokens_each, |rest_of_pass| {
            let chunk = prefill::chunk(waiting, rest_of_pass / token);
            token * chunk.min(self.largest_chunk(streams, waiting, rest_of_pass)) as f32
        })?;
        // A CPU's prefill is not paced, since its chunks are no longer than the rest of a pass.
        Some((most.max(self.usual.decoding * tokens_each) / token).max(1.0) as usize)
    }

    /// Notes how much prefill could go on now.
    pub(super) fn note_backlog(&mut self, streams: &Streams, now: Instant) {
        let tokens: usize = prefill::in_turn(streams, now).iter().map(|it| it.1).sum();
        self.first_tokens.note_backlog(self.cost.prefill_token() * tokens as f32);
    }

    /// Streams that have moved here are paused until the next pass ends. This is how much drafts may
    /// add to that pass, which is nothing if it is long already.
    pub(super) fn time_before_moved_streams_are_late(&self, streams: &Streams) -> Seconds {
        let moved =
            streams.values().filter(|stream| stream.is_recovering() && stream.table().is_some());
        let Some(tokens) =
            moved.map(|it| it.unread().len() * it.prefill_weight()).reduce(usize::add)
        else {
            return Seconds::FOREVER;
        };
        let pass = self.usual.decoding + self.cost.prefill_token() * tokens as f32;
        (LONGEST_PREFILL * 2.0 - pass).max(Seconds::ZERO)
    }
}

/// The same chunks, counted in tokens of an ordinary prompt that take as long.
pub(super) fn weighed<'a>(chunks: &[(&'a Stream, usize)]) -> Vec<(&'a Stream, usize)> {
    chunks.iter().map(|&(stream, tokens)| (stream, tokens * stream.prefill_weight())).collect()
}

/// Shares out as much `work` as so many ordinary tokens are, but gives no more than `most` real tokens.
fn share_within(
    turns: Vec<(&Stream, usize)>,
    work: usize,
    mut most: usize,
) -> Vec<(&Stream, usize)> {
    let heaviest = turns.iter().map(|(stream, _)| stream.prefill_weight()).max().unwrap_or(1);
    let mut chunks = prefill::share(turns, work.min(most.saturating_mul(heaviest)));
    chunks.retain_mut(|(_, tokens)| {
        *tokens = most.min(*tokens);
        most -= *tokens;
        *tokens > 0
    });
    chunks
}
