//! Keeps any one anchor from holding much more text than the others, or having much more to read.
//!
//! When an anchor dies, its clients wait while the survivors read all of its text. One that has
//! outlived a failover holds half of everything, and its longest streams would stay for many
//! seconds after the other has returned.

use std::collections::BTreeMap;

use protocol::{AnchorId, StreamId};

use super::{Event, State};
use crate::stream::Running;

/// An anchor may hold an eighth more than its share and this much besides, which is more than
/// chance gives it.
const SLACK_TOKENS: usize = 16_000;
/// An anchor that has this much to read is given no more, so that each pause is short and new
/// prompts do not queue.
const BACKLOG_TOKENS: usize = 2_000;
/// Backlogs may differ by this much, since the ledger hears of reading only when a long pass ends.
const UNEVEN_BACKLOG_TOKENS: usize = 16_000;
/// A stream with less than this to go will have ended about as soon as it could be moved.
const NEARLY_DONE_TOKENS: usize = 64;

#[derive(Default)]
struct Holding {
    text: usize,
    to_read: usize,
    /// The part of that for which clients are waiting in mid-sentence.
    urgent: usize,
}

impl State {
    /// Lets idle anchors help one that has far more to read again, as it has after restarting with
    /// its streams. The longest go, since it would have come to those last.
    pub(super) fn share_reading(&mut self, events: &mut Vec<Event>) {
        let mut holdings = self.holdings();
        while let Some([(busiest, most), (heir, least)]) = extremes(&holdings, |it| it.urgent)
            && most - least > UNEVEN_BACKLOG_TOKENS
            && let Some(id) = self.longest(busiest, heir, (most - least) / 2, is_interrupted)
        {
            let tokens = self.running[&id].text_tokens();
            holdings.entry(busiest).or_default().urgent -= tokens;
            holdings.entry(heir).or_default().urgent += tokens;
            self.bequeath(id, heir, events);
        }
    }

    /// Moves the longest stream of an anchor that holds too much to the one that holds least.
    pub(super) fn even_out(&mut self, events: &mut Vec<Event>) {
        let holdings = self.holdings();
        let Some([(fullest, most), (heir, _)]) = extremes(&holdings, |it| it.text) else { return };
        let share = holdings.values().map(|holding| holding.text).sum::<usize>() / holdings.len();
        if most > share + share / 8 + SLACK_TOKENS
            && holdings[&heir].to_read < BACKLOG_TOKENS
            && let Some(id) = self.longest(fullest, heir, most - share, is_in_full_flow)
        {
            self.bequeath(id, heir, events);
        }
    }

    /// The longest of an anchor's `movable` streams that fits on `heir`, up to `most_tokens`.
    fn longest(
        &self,
        owner: AnchorId,
        heir: AnchorId,
        most_tokens: usize,
        movable: fn(&Running) -> bool,
    ) -> Option<StreamId> {
        let streams = self.seats.streams(owner).map(|id| (id, &self.running[&id]));
        let fitting = streams.filter(|(_, stream)| {
            movable(stream)
                && stream.text_tokens() <= most_tokens
                && self.seats.can_take(heir, stream.application.reservation())
        });
        fitting.max_by_key(|(_, stream)| stream.text_tokens()).map(|(id, _)| id)
    }

    fn holdings(&self) -> BTreeMap<AnchorId, Holding> {
        let at_work = self.seats.members().filter(|member| member.is_at_work());
        let mut holdings: BTreeMap<_, _> =
            at_work.map(|member| (member.id, Holding::default())).collect();
        for stream in self.running.values() {
            let Some(holding) = holdings.get_mut(&stream.owner) else { continue };
            holding.text += stream.text_tokens();
            let unread = stream.recovering || stream.reply.is_empty();
            holding.to_read += if unread { stream.text_tokens() } else { 0 };
            holding.urgent += if is_interrupted(stream) { stream.text_tokens() } else { 0 };
        }
        holdings
    }
}

/// The anchors with most and least by some `measure`, and how much.
fn extremes(
    holdings: &BTreeMap<AnchorId, Holding>,
    measure: fn(&Holding) -> usize,
) -> Option<[(AnchorId, usize); 2]> {
    let measured = || holdings.iter().map(|(&anchor, holding)| (anchor, measure(holding)));
    Some([measured().max_by_key(|it| it.1)?, measured().min_by_key(|it| it.1)?])
}

/// Its client is waiting in mid-sentence for its owner to read it.
fn is_interrupted(stream: &Running) -> bool {
    stream.recovering && !stream.reply.is_empty()
}

fn is_in_full_flow(stream: &Running) -> bool {
    let to_go = stream.application.request.max_tokens as usize - stream.reply.len();
    !stream.recovering && !stream.reply.is_empty() && to_go >= NEARLY_DONE_TOKENS
}
