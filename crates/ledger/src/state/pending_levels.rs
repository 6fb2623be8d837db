//! Streams that a cell starts before its directory has given their chats' levels.
//!
//! Such a stream is admitted as private. It gets its final level once, from the directory's answer or for want of
//! one, and [no client hears of it](super::streams::Level) before that. See journal/pending-levels.md.

use std::time::Duration;

use protocol::cells::Routing;
use protocol::cells::enrolment::MissedTurn;
use protocol::integrity::checksum;
use protocol::{AccountId, ChatTurn, Privacy, StreamId, StreamPrivacy};
use serde::{Deserialize, Serialize};

use super::checksums::{CheckedMap, Checksummed};
use super::streams::Level;
use super::{Event, Parts};
use crate::StreamRequest;
use crate::request::{BodyDigest, LevelAnswer};

/// Each completion whose level is pending, under the id of its first choice.
pub(super) type PendingLevels = CheckedMap<StreamId, Admitted>;

/// What is needed of a request to settle its level. The request itself is dropped when its reply ends.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Admitted {
    body: BodyDigest,
    turn: ChatTurn,
    account: AccountId,
    /// The level that the anchors' settings gave every stream.
    service_privacy: Privacy,
    /// By the clock that detects failures.
    deadline: Duration,
}

impl Checksummed for Admitted {
    fn checksum(&self) -> u64 {
        checksum(self)
    }
}

impl Parts {
    pub(crate) fn is_level_pending(&self, stream: StreamId) -> bool {
        self.pending_levels.get(&stream).is_some()
    }

    /// The level that a request is likely to get. This is only for estimates of its load.
    pub(crate) fn expected_privacy_of(&self, request: &StreamRequest) -> Privacy {
        match self.will_get_level_later(request) {
            true => self.settings.level_of(request.turn()),
            false => self.settings.privacy_of(request),
        }
    }

    fn will_get_level_later(&self, request: &StreamRequest) -> bool {
        self.version() >= Routing::FIRST_WITH_PENDING_LEVELS
            && request.routing.is_some_and(Routing::is_pending)
    }

    /// Gives a request that is being admitted its chat's privacy, and says whether that is final.
    pub(super) fn admit_level(
        &mut self,
        request: &mut StreamRequest,
        service_privacy: Privacy,
        events: &mut Vec<Event>,
    ) -> Level {
        let (turn, account) = (request.turn(), request.account);
        let mut level = Level::AsAdmitted;
        if self.will_get_level_later(request) {
            let deadline = self.now() + Routing::LEVEL_TIMEOUT;
            let admitted =
                Admitted { body: request.body, turn, account, service_privacy, deadline };
            self.pending_levels.insert(request.stream, admitted);
            level = Level::Pending { expected: self.settings.level_of(turn) };
        } else if request.routing.is_some_and(|it| it.chat_privacy.is_none()) {
            self.note_missed_turn(turn, account, events);
        } else {
            // A cell remembers only what its directory does, so that its records can stand in for the directory's.
            self.note_turn(turn, account);
        }
        request.privacy = self.settings.privacy_of(request);
        level
    }

    /// Whether `answer` would settle a level. One from a directory that has been replaced would not.
    pub(crate) fn awaits(&self, answer: &LevelAnswer) -> bool {
        let queued = self.streams.pending().find(|it| it.stream == answer.stream);
        let queued = queued.filter(|it| self.will_get_level_later(it)).map(|it| it.body);
        let body = self.pending_levels.get(&answer.stream).map(|it| it.body).or(queued);
        body.is_some_and(|body| body.matches(answer.body))
            && !answer.routing.is_pending()
            && self.enrolment().is_some_and(|it| it.is_from_its_directory(answer.routing))
    }

    pub(super) fn settle_level(&mut self, answer: LevelAnswer, events: &mut Vec<Event>) {
        if !self.awaits(&answer) {
            return;
        }
        let LevelAnswer { stream, former_chat, routing, .. } = answer;
        let answered = |turn: ChatTurn| {
            Some(ChatTurn { former_chat, privacy: turn.privacy.max(routing.chat_privacy?), ..turn })
        };
        match self.pending_levels.remove(&stream) {
            Some(admitted) => self.give_level(stream, admitted, answered(admitted.turn), events),
            // The request will be admitted as if it had come with the answer.
            None => self.streams.change_pending(stream, |request| {
                let turn = answered(request.turn()).unwrap_or(request.turn());
                (request.former_chat, request.privacy) = (turn.former_chat, turn.privacy);
                request.routing = Some(routing);
            }),
        }
    }

    /// Makes those streams private for good whose gateways have not passed an answer on in time.
    pub(super) fn expire_pending_levels(&mut self, events: &mut Vec<Event>) {
        let overdue = self.pending_levels.iter().filter(|(_, it)| it.deadline <= self.now());
        for (stream, admitted) in Vec::from_iter(overdue.map(|(stream, it)| (stream, *it))) {
            self.pending_levels.remove(&stream);
            self.give_level(stream, admitted, None, events);
        }
    }

    /// `answered` is the turn with the level that the directory has given it, if any.
    fn give_level(
        &mut self,
        stream: StreamId,
        Admitted { turn, account, service_privacy, .. }: Admitted,
        answered: Option<ChatTurn>,
        events: &mut Vec<Event>,
    ) {
        match answered {
            Some(turn) => self.note_turn(turn, account),
            None => self.note_missed_turn(turn, account, events),
        }
        let privacy = answered.map_or(Privacy::Private, |turn| self.settings.level_of(turn));
        for choice in stream.choices() {
            self.streams.settle_level(choice, StreamPrivacy::new(privacy, service_privacy));
            if let Some(running) = self.streams.running().get(&choice) {
                self.anchors.revise(running.placement.owner);
            }
        }
    }

    /// Keeps a note for the directory of a turn that runs as private because it has given no level.
    fn note_missed_turn(&mut self, turn: ChatTurn, account: AccountId, events: &mut Vec<Event>) {
        events.extend((self.settings.level_of(turn) < Privacy::Private).then_some(Event::NoLevel));
        if self.version() >= 22
            && let Some(enrolment) = &mut self.enrolment
        {
            enrolment.missed_turns.note(turn, account, self.clocks.expiry());
        }
    }

    /// The turns that the directory has missed, and those that it may yet turn out to have missed.
    pub(crate) fn missed_turns(&self) -> Vec<MissedTurn> {
        let pending = self.pending_levels.iter().map(|(_, it)| MissedTurn {
            turn: it.turn,
            account: it.account.blurred(),
            at: it.deadline,
        });
        self.enrolment.iter().flat_map(|it| it.missed_turns.all()).chain(pending).collect()
    }
}
