//! When a stream changes hands, and to whom.
//!
//! An heir must read a stream's whole text before it can go on, and the client waits for that. So
//! the reading is shared evenly, and no anchor is left holding much more text than the others.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use protocol::{AnchorId, StreamId};

use super::{Event, State};
use crate::stream::Running;

/// Anchors may differ by this much text, which two heirs read in half a second.
const SLACK_TOKENS: usize = 16_000;
/// An anchor that has this much to read is given no more, so that each pause is short and new
/// prompts do not queue.
const BACKLOG_TOKENS: usize = 2_000;
/// Backlogs may differ by this much, since the ledger hears of reading only when a long pass ends.
const UNEVEN_BACKLOG_TOKENS: usize = 16_000;

/// Tokens, for each anchor that is at work.
struct Amounts(BTreeMap<AnchorId, usize>);

impl State {
    /// Spreads the streams of the dead over the living. One that fits nowhere waits for a later
    /// tick, so that no anchor is ever given more than it can cache.
    pub(super) fn rehome_orphans(&mut self, events: &mut Vec<Event>) {
        let dead = self.seats.members().filter(|member| !member.alive);
        let orphans = dead.flat_map(|member| self.seats.streams(member.id));
        let (of_outage, of_failover) = orphans.partition(|id| self.running[id].is_in_outage());
        // What an outage has left is read last, so it has no say in where the others go.
        self.spread(of_failover, is_read_first, events);
        self.spread(of_outage, |stream| stream.halt.is_some(), events);
    }

    /// Moves one stream of each anchor that is draining, leaving or overfull. There is no hurry, so
    /// it waits for the anchor that holds least, and a rolling restart heaps nothing on the last.
    pub(super) fn drain(&mut self, events: &mut Vec<Event>) {
        let giving = self
            .seats
            .members()
            .filter(|it| it.is_giving_up_streams() || self.seats.is_overfull(it.id));
        let firsts: Vec<_> = giving.filter_map(|it| self.seats.streams(it.id).next()).collect();
        for id in firsts {
            let (held, backlogs) = (self.text_of(|_| true), self.text_of(is_read_first));
            let tokens = self.running[&id].application.reservation();
            if let Some(heir) = self.seats.choose_heir(tokens, |anchor| held.0[&anchor])
                && backlogs.0[&heir] < 2 * BACKLOG_TOKENS
            {
                self.bequeath(id, heir, events);
            }
        }
    }

    /// Gives each stream to the anchor with the least text that is `ahead` of it.
    fn spread(
        &mut self,
        mut streams: Vec<StreamId>,
        ahead: fn(&Running) -> bool,
        events: &mut Vec<Event>,
    ) {
        if streams.is_empty() {
            return;
        }
        let mut backlogs = self.text_of(ahead);
        // The longest first, so that the short ones can even out what each heir has to read.
        streams.sort_by_cached_key(|id| Reverse(self.running[id].text_tokens()));
        for id in streams {
            let stream = &self.running[&id];
            let tokens = stream.application.reservation();
            if let Some(heir) = self.seats.choose_heir(tokens, |anchor| backlogs.0[&anchor]) {
                *backlogs.of(heir) += stream.text_tokens();
                self.bequeath(id, heir, events);
            }
        }
    }

    /// Moves streams among the anchors that are at work, first to shorten pauses and then to even
    /// out what they hold.
    pub(super) fn balance(&mut self, events: &mut Vec<Event>) {
        let mut held = self.text_of(|_| true);
        self.share_reading(&mut held, events);
        self.even_out(&held, events);
    }

    /// Lets idle anchors help while another has far more to read again. An anchor that holds too
    /// much is helped first and is no help itself, since it may be the next to fail.
    fn share_reading(&mut self, held: &mut Amounts, events: &mut Vec<Event>) {
        let mut backlogs = self.text_of(is_interrupted);
        let (laden, enough) = (held.excess().map(|it| it.0), held.even_share() + SLACK_TOKENS);
        while let Some((busiest, most)) = backlogs.most()
            && let Some((heir, least)) =
                backlogs.least(|it| Some(it) != laden && held.0[&it] < enough)
            && most - least > UNEVEN_BACKLOG_TOKENS
            && let giver =
                laden.filter(|it| backlogs.0[it] > UNEVEN_BACKLOG_TOKENS).unwrap_or(busiest)
            && let Some(id) = self.last_to_be_read(giver, heir, (most - least) / 2, is_interrupted)
        {
            let tokens = self.running[&id].text_tokens();
            backlogs.shift(giver, heir, tokens);
            held.shift(giver, heir, tokens);
            self.bequeath(id, heir, events);
        }
    }

    /// Moves a long stream from an anchor that holds too much to one that has time to read it. One
    /// that has outlived a failover holds half of everything, and would else be slow to replace for
    /// many seconds after the other has returned.
    fn even_out(&mut self, held: &Amounts, events: &mut Vec<Event>) {
        let Some((fullest, most)) = held.excess() else { return };
        let backlogs = self.text_of(|stream| !is_flowing(stream));
        if let Some((heir, least)) = held.least(|anchor| backlogs.0[&anchor] < BACKLOG_TOKENS)
            && most - least > SLACK_TOKENS
            && let Some(id) = self.last_to_be_read(fullest, heir, (most - least) / 2, is_flowing)
        {
            self.bequeath(id, heir, events);
        }
    }

    /// Of an anchor's `movable` streams that fit on `heir`, up to `most_tokens`, the one that would
    /// wait longest in a queue for reading.
    fn last_to_be_read(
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
        let last = fitting.max_by_key(|(_, stream)| (stream.is_in_outage(), stream.text_tokens()));
        last.map(|(id, _)| id)
    }

    fn bequeath(&mut self, id: StreamId, heir: AnchorId, events: &mut Vec<Event>) {
        let stream = self.running.get_mut(&id).expect("a seat holds only running streams");
        let tokens = stream.application.reservation();
        self.seats.unload(stream.owner, id, tokens);
        self.seats.load(heir, id, tokens);
        stream.begin_epoch(heir, self.now);
        events.push(Event::Moved(id));
    }

    fn text_of(&self, counted: fn(&Running) -> bool) -> Amounts {
        let at_work = self.seats.members().filter(|member| member.is_at_work());
        let mut amounts: BTreeMap<_, _> = at_work.map(|member| (member.id, 0)).collect();
        for stream in self.running.values().filter(|stream| counted(stream)) {
            amounts.entry(stream.owner).and_modify(|tokens| *tokens += stream.text_tokens());
        }
        Amounts(amounts)
    }
}

impl Amounts {
    fn of(&mut self, anchor: AnchorId) -> &mut usize {
        self.0.get_mut(&anchor).expect("streams move only among anchors that are at work")
    }

    fn shift(&mut self, from: AnchorId, to: AnchorId, tokens: usize) {
        *self.of(from) -= tokens;
        *self.of(to) += tokens;
    }

    fn most(&self) -> Option<(AnchorId, usize)> {
        self.iter().max_by_key(|&(_, tokens)| tokens)
    }

    fn least(&self, among: impl Fn(AnchorId) -> bool) -> Option<(AnchorId, usize)> {
        self.iter().filter(|&(anchor, _)| among(anchor)).min_by_key(|&(_, tokens)| tokens)
    }

    /// The anchor with most, if that is more than chance would give it.
    fn excess(&self) -> Option<(AnchorId, usize)> {
        self.most().filter(|&(_, most)| most > self.even_share() * 9 / 8 + SLACK_TOKENS)
    }

    fn even_share(&self) -> usize {
        self.0.values().sum::<usize>() / self.0.len().max(1)
    }

    fn iter(&self) -> impl Iterator<Item = (AnchorId, usize)> {
        self.0.iter().map(|(&anchor, &tokens)| (anchor, tokens))
    }
}

/// It waits to be read, and not because of an outage.
fn is_read_first(stream: &Running) -> bool {
    stream.halt.is_some() && !stream.is_in_outage()
}

/// Its client is waiting in mid-sentence for its owner to read it.
fn is_interrupted(stream: &Running) -> bool {
    stream.halt.is_some() && !stream.reply.is_empty()
}

/// Its owner has read it all.
fn is_flowing(stream: &Running) -> bool {
    stream.halt.is_none() && !stream.reply.is_empty()
}
