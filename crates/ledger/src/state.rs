//! The replicated state, and what each command does to it. No I/O, and no clock but its own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use model::Token;
use protocol::serving::{End, Errand, Opened, Refusal};
use protocol::{AnchorId, ChatId, Epoch, Privacy, StreamId};
use serde::{Deserialize, Serialize};

use crate::command::{Beat, Command, Intent, Join, Open, Outcome, Tick};
use crate::expiring::Expiring;
use crate::room::Room;
use crate::seats::Seats;
use crate::stream::{Alarm, Ended, Rejection, Running};
use crate::{Append, Application};

/// The most that one tick moves the clock. A pause, an election or a lost quorum therefore takes
/// almost none of the ledger's time, and evicts and abandons nothing.
const LONGEST_TICK: Duration = Duration::from_millis(100);
/// How long a repeat of an erased stream is told that it was erased. With the default retention,
/// the ledger stops growing after three quarters of an hour.
const TOMBSTONE_LIFE: Duration = Duration::from_secs(30 * 60);
/// How long after its last turn a private chat is known for one.
const PRIVACY_MEMORY: Duration = Duration::from_secs(24 * 60 * 60);
/// A full service finishes dozens of streams in this time.
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// All that the anchors agree on. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct State {
    now: Duration,
    /// The term and the leader of the latest tick.
    timekeeper: Option<(u64, AnchorId)>,
    seats: Seats,
    room: Room,
    running: BTreeMap<StreamId, Running>,
    ended: Expiring<StreamId, Arc<Ended>>,
    tombstones: Expiring<StreamId, ()>,
    /// The anchor that finished each chat's latest turn.
    chat_homes: Expiring<ChatId, AnchorId>,
    /// The strictest that each chat has been, unless it has always been open.
    private_chats: Expiring<ChatId, Privacy>,
}

/// Something that an operator would want to know of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Event {
    Joined(AnchorId),
    Left(AnchorId),
    Evicted(AnchorId),
    Moved(StreamId),
    Abandoned(StreamId),
    Alarm(AnchorId, StreamId, Alarm),
}

/// What an `Open` that is not refused comes to.
pub(crate) enum Admission {
    Found(Opened),
    Start { owner: AnchorId },
}

impl State {
    pub(crate) fn now(&self) -> Duration {
        self.now
    }

    pub(crate) fn seats(&self) -> &Seats {
        &self.seats
    }

    pub(crate) fn room(&self) -> &Room {
        &self.room
    }

    pub(crate) fn running(&self) -> &BTreeMap<StreamId, Running> {
        &self.running
    }

    pub(crate) fn ended_streams(&self) -> usize {
        self.ended.len()
    }

    /// A stream's committed tokens, and its end if it has one.
    pub(crate) fn reply(&self, stream: StreamId) -> Option<(&[Token], Option<End>)> {
        match self.running.get(&stream) {
            Some(running) => Some((&running.reply, None)),
            None => self.ended.get(stream).map(|ended| (&*ended.reply, Some(ended.end))),
        }
    }

    pub(crate) fn describe(&self, stream: StreamId) -> Result<Opened, Refusal> {
        match self.running.get(&stream) {
            Some(running) => Ok(running.opened()),
            None => self.ended.get(stream).map(|ended| ended.opened.clone()).ok_or(Refusal::Erased),
        }
    }

    /// What applying `open` would do.
    pub(crate) fn consider(&self, open: &Open) -> Result<Admission, Refusal> {
        let application = &open.application;
        if let Some(opened) = self.find(application)? {
            return Ok(Admission::Found(opened));
        }
        self.room.check_quota(application.caller, application.at_once)?;
        let tokens = application.reservation();
        let capacity = self.seats.capacity();
        let home = self.chat_homes.get(application.chat).filter(|_| application.later_turn);
        match self.seats.choose(tokens, home.copied()) {
            Some(owner) if self.room.admits(application.caller, tokens, capacity) => {
                Ok(Admission::Start { owner })
            }
            _ => Err(Refusal::Full { retry_after: RETRY_AFTER }),
        }
    }

    fn find(&self, application: &Application) -> Result<Option<Opened>, Refusal> {
        let stream = application.stream;
        let (body, opened) = if let Some(running) = self.running.get(&stream) {
            (running.application.body, running.opened())
        } else if let Some(ended) = self.ended.get(stream) {
            (ended.body, ended.opened.clone())
        } else if application.resuming || self.tombstones.contains(stream) {
            return Err(Refusal::Erased);
        } else {
            return Ok(None);
        };
        if body == application.body { Ok(Some(opened)) } else { Err(Refusal::Conflict) }
    }

    pub(crate) fn apply(&mut self, command: Command, events: &mut Vec<Event>) -> Outcome {
        match command {
            Command::Join(join) => self.join(join, events),
            Command::Beat(beat) => self.beat(beat, events),
            Command::Open(open) => Outcome::Answer(self.open(open)),
            Command::Errand(stream, errand) => Outcome::Answer(self.errand(stream, errand)),
            Command::Reseat(anchor, reseat) => Outcome::Reseated(self.seats.reseat(anchor, reseat)),
        }
    }

    fn join(&mut self, join: Join, events: &mut Vec<Event>) -> Outcome {
        let anchor = join.anchor;
        let tenure = self.seats.join(join, self.now);
        events.push(Event::Joined(anchor));
        // It may have restarted before anyone missed it.
        for stream in self.running.values_mut().filter(|stream| stream.owner == anchor) {
            stream.begin_epoch(anchor, self.now);
        }
        if self.seats.restarted_with_another(anchor, self.now) {
            self.declare_outage();
        }
        Outcome::Seated(tenure)
    }

    /// The clock stands still in an outage, so it is known only afterwards, by who comes back.
    fn declare_outage(&mut self) {
        let halted = self.running.values_mut().filter(|stream| stream.halt.is_some());
        for stream in halted.filter(|stream| !stream.is_in_outage()) {
            stream.begin_epoch(stream.owner, self.now).in_outage = true;
            self.seats.revise(stream.owner);
        }
    }

    fn open(&mut self, open: Open) -> Result<Opened, Refusal> {
        let admission = self.consider(&open)?;
        let Open { mut application, created, .. } = open;
        let owner = match admission {
            Admission::Start { owner } => owner,
            Admission::Found(opened) => {
                self.mark_followed(application.stream);
                return Ok(opened);
            }
        };
        let earlier = self.private_chats.get(application.chat).copied().unwrap_or_default();
        application.privacy = application.privacy.max(earlier);
        if application.privacy > Privacy::Open {
            self.private_chats.insert(application.chat, application.privacy, self.now);
        }
        self.room.reserve(application.caller, application.reservation());
        self.seats.load(owner, application.stream, application.reservation());
        let (id, epoch, followed) = (application.stream, Epoch::default(), self.now);
        let stream =
            Running { application, created, owner, epoch, reply: Vec::new(), halt: None, followed };
        Ok(self.running.entry(id).or_insert(stream).opened())
    }

    fn errand(&mut self, stream: StreamId, errand: Errand) -> Result<Opened, Refusal> {
        match errand {
            Errand::Find => {}
            Errand::Cancel => self.end(stream, End::Cancelled),
            Errand::Erase => {
                self.end(stream, End::Cancelled);
                self.ended.remove(stream);
                self.tombstones.insert(stream, (), self.now);
            }
        }
        self.describe(stream)
    }

    fn beat(&mut self, beat: Beat, events: &mut Vec<Event>) -> Outcome {
        let anchor = beat.anchor;
        for append in &beat.appends {
            if let Err(Rejection::Alarm(alarm)) = self.append(append) {
                events.push(Event::Alarm(anchor, append.stream, alarm));
            }
        }
        beat.followed.into_iter().for_each(|stream| self.mark_followed(stream));
        beat.cancelled.into_iter().for_each(|stream| self.end(stream, End::Cancelled));

        let seated = self.seats.tenure(anchor) == Some(beat.tenure);
        let stays = seated && beat.intent != Intent::Leave;
        if seated {
            let member = self.seats.renew(anchor, self.now);
            (member.drafting_power, member.peers) = (beat.drafting_power, beat.peers);
            member.leaving |= beat.intent != Intent::Stay;
        }
        if seated && !stays {
            self.leave(anchor, events);
        }
        if let Some(tick) = beat.tick {
            self.tick(anchor, tick, events);
        }
        if stays { Outcome::Seated(beat.tenure) } else { Outcome::Unseated }
    }

    fn leave(&mut self, anchor: AnchorId, events: &mut Vec<Event>) {
        if self.seats.is_closing_down() {
            self.seats.await_return(anchor, self.now);
        } else {
            self.seats.vacate(anchor);
            events.push(Event::Left(anchor));
            self.rehome_orphans(events);
        }
    }

    fn append(&mut self, append: &Append) -> Result<(), Rejection> {
        let stream = self.running.get_mut(&append.stream).ok_or(Rejection::Stale)?;
        let appended = stream.append(append);
        match (appended, append.finish) {
            (Ok(()), Some((finish, counts))) => {
                self.end(append.stream, End::Finished(finish, counts));
            }
            // The owner has lost track of the text. A new epoch has it start from what is committed.
            (Err(Rejection::Alarm(_)), _) => {
                stream.begin_epoch(stream.owner, self.now);
                self.seats.revise(stream.owner);
            }
            (Ok(()), None) | (Err(Rejection::Stale), _) => {}
        }
        appended
    }

    fn mark_followed(&mut self, stream: StreamId) {
        if let Some(stream) = self.running.get_mut(&stream) {
            stream.followed = self.now;
        }
    }

    fn end(&mut self, id: StreamId, end: End) {
        let Some(stream) = self.running.remove(&id) else { return };
        let application = &stream.application;
        self.room.release(application.caller, application.reservation());
        self.seats.unload(stream.owner, id, application.reservation());
        self.chat_homes.insert(application.chat, stream.owner, self.now);
        self.ended.insert(id, Arc::new(stream.into_ended(end)), self.now);
    }

    fn tick(&mut self, leader: AnchorId, tick: Tick, events: &mut Vec<Event>) {
        match self.timekeeper {
            Some((term, _)) if tick.term < term => return,
            Some((_, earlier)) if earlier != leader => self.seats.depose(earlier, self.now),
            _ => self.now += tick.elapsed.min(LONGEST_TICK),
        }
        self.timekeeper = Some((tick.term, leader));
        for anchor in self.seats.silent(self.now) {
            self.seats.vacate(anchor);
            events.push(Event::Evicted(anchor));
        }
        self.abandon_unfollowed(tick.grace, events);
        self.rehome_orphans(events);
        self.drain(events);
        self.balance(events);
        self.forget(tick.retention);
    }

    fn abandon_unfollowed(&mut self, grace: Duration, events: &mut Vec<Event>) {
        let unfollowed = self.running.iter().filter(|(_, stream)| {
            !stream.application.background && self.now - stream.followed > grace
        });
        for id in unfollowed.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.end(id, End::Cancelled);
            events.push(Event::Abandoned(id));
        }
    }

    fn forget(&mut self, retention: Duration) {
        for stream in self.ended.expire(retention, self.now) {
            self.tombstones.insert(stream, (), self.now);
        }
        self.tombstones.expire(TOMBSTONE_LIFE, self.now);
        self.chat_homes.expire(retention, self.now);
        self.private_chats.expire(PRIVACY_MEMORY, self.now);
    }
}

mod moves;
#[cfg(test)]
mod tests;
