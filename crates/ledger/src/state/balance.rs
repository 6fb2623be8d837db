//! Keeps any one anchor from holding much more text than the others.
//!
//! When an anchor dies, its clients wait while the survivors read all of its text. One that has
//! outlived a failover holds half of everything, and its longest streams would stay for many
//! seconds after the other has returned.

use std::collections::BTreeMap;

use protocol::AnchorId;

use super::{Event, State};

/// An anchor may hold an eighth more than its share and this much besides, which is more than
/// chance gives it.
const SLACK_TOKENS: usize = 16_000;
/// An anchor that has this much to read is given no more, so that each pause is short and new
/// prompts do not queue.
const BACKLOG_TOKENS: usize = 2_000;
/// A stream with less than this to go will have ended about as soon as it could be moved.
const NEARLY_DONE_TOKENS: usize = 64;

#[derive(Default)]
struct Holding {
    text: usize,
    to_read: usize,
}

impl State {
    /// Moves the longest stream of an anchor that holds too much to the one that holds least.
    pub(super) fn even_out(&mut self, events: &mut Vec<Event>) {
        let holdings = self.holdings();
        let by_text = |(_, holding): &(&AnchorId, &Holding)| holding.text;
        let ends = holdings.iter().max_by_key(by_text).zip(holdings.iter().min_by_key(by_text));
        let Some(((&fullest, most), (&heir, least))) = ends else { return };
        let share = holdings.values().map(|holding| holding.text).sum::<usize>() / holdings.len();
        if most.text <= share + share / 8 + SLACK_TOKENS || least.to_read >= BACKLOG_TOKENS {
            return;
        }
        let movable = self.seats.streams(fullest).filter(|id| {
            let stream = &self.running[id];
            let to_go = stream.application.request.max_tokens as usize - stream.reply.len();
            !(stream.recovering || stream.reply.is_empty() || to_go < NEARLY_DONE_TOKENS)
                && stream.text_tokens() <= most.text - share
                && self.seats.can_take(heir, stream.application.reservation())
        });
        if let Some(id) = movable.max_by_key(|id| self.running[id].text_tokens()) {
            self.bequeath(id, heir, events);
        }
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
        }
        holdings
    }
}
