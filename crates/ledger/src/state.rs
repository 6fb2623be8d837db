//! The replicated state, and what each command does to it.
//!
//! Applying a command only checks it and records it; every choice is made in `placement`. The
//! state's encoding is canonical, so that replicas can compare digests of it. A change to anything
//! in this module's types or behaviour needs `scripts/record-ledger`.

mod anchors;
mod changes;
mod charges;
mod checked_map;
mod checksums;
mod compact_map;
mod crashes;
#[cfg(test)]
mod damage;
mod decisions;
mod deliveries;
mod entries;
mod exits;
mod expiring;
mod field_checksums;
mod grace_backstop;
mod holders;
mod partial_completions;
mod revival;
mod roster;
mod running;
mod stranded;
mod stream;
mod target;
mod terminals;
mod unstored;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use imbl::Vector;
use model::{Logprobs, Token};
use protocol::integrity::Checked;
use protocol::keys::Grants;
use protocol::operating::AdminError;
use protocol::page::Page;
use protocol::serving::{End, Opened, Origin, Refusal, StreamAction};
use protocol::{AccountId, AnchorId, Append, ChatId, GatewayId, Privacy, StreamId};
use serde::{Deserialize, Serialize};

pub use self::anchors::Member;
pub(crate) use self::anchors::{Anchor, AnchorTable};
use self::changes::ChangeHistory;
pub(crate) use self::charges::Charges;
use self::checked_map::CheckedMap;
pub(crate) use self::checksums::SPAN_TOKENS;
pub(crate) use self::crashes::{Cause, Loss, Trial};
use self::deliveries::LastReply;
use self::entries::Entry;
use self::exits::Liveness;
pub(crate) use self::expiring::ENTRY_BYTES;
use self::expiring::Expiring;
use self::grace_backstop::GraceBackstop;
use self::roster::Roster;
pub(crate) use self::running::{Owned, Sum, Totals};
use self::running::{RunningStreams, StreamMut};
pub use self::stream::Placement;
pub(crate) use self::stream::{Alarm, Running};
use self::stream::{Ended, Rejection};
use self::target::Target;
use self::terminals::TerminalTable;
use self::unstored::Readers;
use crate::command::{AnchorChange, Command, Heartbeat, Intent, Join, Outcome};
use crate::decision::Records;
use crate::request::BodyDigest;
use crate::{Lookup, StreamRequest};

/// What a tombstone is charged. With its checksum and its indexes it takes about 200 bytes, and
/// older versions of the state may hold copies.
pub(crate) const BYTES_PER_TOMBSTONE: u64 = 320;
const TENTH: Duration = Duration::from_millis(100);

/// All that the anchors agree on. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct State {
    /// The checksum of the small fields, as the last command left them. See [`field_checksums`].
    #[serde(skip)]
    fields_checksum: Option<u64>,
    /// The ledger's clock. Only the leader's decisions move it, so it stops without a quorum.
    now: Duration,
    /// The retention clock, which slow rounds put ahead of the ledger's. It has a checksum, since a
    /// leader that misread it would have every anchor drop its records.
    retention_now: Checked<Duration>,
    /// For each overrun of a round, in tenths of a second, the retention clock's reading after the
    /// latest such round. A new leader needs these as much as the one that timed them.
    overruns: BTreeMap<u32, Duration>,
    grace_backstop: GraceBackstop,
    /// The term and the leader of the latest decisions.
    leader: Option<(u64, AnchorId)>,
    anchors: AnchorTable,
    /// When an anchor was last evicted, or restarted without having left.
    last_crash: Duration,
    /// The latest time at which no anchor was available.
    last_outage: Duration,
    /// When a stream last ended.
    last_end: Option<Duration>,
    /// Submissions that await the leader's decision, oldest first.
    pending: Vec<Checked<StreamRequest>>,
    /// How many requests have ever been pending.
    submissions: u64,
    /// Recent refusals, kept until the anchors that submitted the requests have had time to read
    /// them.
    refusals: Expiring<StreamId, Refusal>,
    running: RunningStreams,
    /// What each account is charged for its running streams: the sum of their requests'
    /// `most_bytes`.
    running_charges: Charges,
    ended: Expiring<StreamId, Arc<Ended>>,
    /// The abandoned streams that gateways have asked for, until the leader finds room for them.
    revivals: BTreeSet<StreamId>,
    /// The gateways that may have a client for each running or abandoned stream.
    holders: CheckedMap<StreamId, BTreeSet<GatewayId>>,
    /// When each gateway was last heard, and whether it has exited.
    gateways: BTreeMap<GatewayId, Liveness>,
    /// The gateways that may have yet to fetch the end of a finished reply.
    undelivered: BTreeMap<GatewayId, LastReply>,
    /// When a reply last finished, or a gateway was last found to have fetched its replies.
    last_delivery: Option<Duration>,
    /// When a finished reply was last on its way to a gateway, or was last asked for.
    last_fetch: Duration,
    /// The streams, running or ended, that are to be erased once their client is done with them.
    unstored: CheckedMap<StreamId, Readers>,
    /// What has been erased or has expired, by [`StreamId::completion`].
    tombstones: Expiring<StreamId, ()>,
    /// What each account would be charged if its running and ended streams all left tombstones.
    tombstones_to_come: Charges,
    /// The strictest privacy level that each chat has had. Chats that were never stricter than
    /// their key's own level are left out.
    private_chats: Expiring<ChatId, Checked<Privacy>>,
    pub(crate) grants: Arc<Grants>,
    pub(crate) roster: Roster,
    pub(crate) terminals: TerminalTable,
    pub(crate) target: Target,
    pub(crate) page: Arc<Checked<Page>>,
    changes: ChangeHistory,
}

/// Something that an operator would want to know of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Event {
    Joined(AnchorId),
    Left(AnchorId),
    Evicted(AnchorId),
    Moved(StreamId),
    Abandoned(StreamId),
    Aborted(StreamId),
    Alarm(AnchorId, StreamId, Alarm),
}

impl State {
    /// The same state, with the reservations in its totals counted in whole blocks of `block_tokens`.
    /// The size of a block is each anchor's own setting, so a snapshot does not hold it.
    pub(crate) fn counted_in_blocks(mut self, block_tokens: u64) -> Self {
        self.running.recount(block_tokens);
        self
    }

    pub(crate) fn now(&self) -> Duration {
        self.now
    }

    /// The time by the clock that records expire by.
    pub(crate) fn retention_now(&self) -> Duration {
        *self.retention_now.verified()
    }

    /// Each length of overrun that there has been, rounded up, and when the latest such round ended.
    pub(crate) fn overruns(&self) -> impl Iterator<Item = (Duration, Duration)> {
        self.overruns.iter().map(|(&tenths, &end)| (tenths * TENTH, end))
    }

    pub(crate) fn grace_backstop(&self) -> &GraceBackstop {
        &self.grace_backstop
    }

    fn advance_clocks(&mut self, elapsed: Duration, overrun: Duration) {
        self.now += elapsed;
        self.retention_now = Checked::new(self.retention_now() + elapsed + overrun);
        if !overrun.is_zero() {
            let tenths = overrun.as_nanos().div_ceil(TENTH.as_nanos()) as u32;
            self.overruns.insert(tenths, self.retention_now());
        }
    }

    pub(crate) fn term(&self) -> Option<u64> {
        self.leader.map(|(term, _)| term)
    }

    pub(crate) fn leader(&self) -> Option<AnchorId> {
        self.leader.map(|(_, leader)| leader)
    }

    pub(crate) fn anchors(&self) -> &AnchorTable {
        &self.anchors
    }

    pub(crate) fn last_crash(&self) -> Duration {
        self.last_crash
    }

    pub(crate) fn last_outage(&self) -> Duration {
        self.last_outage
    }

    pub(crate) fn last_end(&self) -> Option<Duration> {
        self.last_end
    }

    pub(crate) fn pending(&self) -> impl Iterator<Item = &StreamRequest> {
        self.pending.iter().map(|request| &**request)
    }

    pub(crate) fn is_pending(&self, stream: StreamId) -> bool {
        self.pending().any(|request| request.stream == stream)
    }

    pub(crate) fn refusal(&self, stream: StreamId) -> Option<&Refusal> {
        self.refusals.get(stream)
    }

    /// A request's privacy. A chat stays as private as it has ever been, since later turns repeat it.
    pub(crate) fn privacy_of(&self, request: &StreamRequest) -> Privacy {
        let of_chat = self.private_chats.get(request.chat).map(|it| *it.verified());
        request.privacy.max(of_chat.unwrap_or_default())
    }

    /// Whether a request's privacy must be remembered for its chat's later turns. A key's own level
    /// need not be, since it never changes and the gateway applies it to every turn.
    fn is_stricter_than_its_key(&self, request: &StreamRequest) -> bool {
        let of_key = self.grants.of(request.account).map(|key| key.limits.privacy);
        self.privacy_of(request) > of_key.unwrap_or_default()
    }

    /// Whether admitting a request would add a record of a private chat.
    pub(crate) fn begins_private_chat(&self, request: &StreamRequest) -> bool {
        self.is_stricter_than_its_key(request) && self.private_chats.get(request.chat).is_none()
    }

    pub(crate) fn running(&self) -> &RunningStreams {
        &self.running
    }

    pub(crate) fn totals(&self) -> &Totals {
        self.running.totals()
    }

    /// The running streams that were last given to `anchor`.
    pub(crate) fn streams_of(
        &self,
        anchor: AnchorId,
    ) -> impl Iterator<Item = (StreamId, &Running)> {
        let streams = self.anchors.get(anchor).into_iter().flat_map(|anchor| &anchor.streams);
        streams.map(|&id| (id, &self.running[&id]))
    }

    pub(crate) fn running_charges(&self) -> &Charges {
        &self.running_charges
    }

    pub(crate) fn tombstones_to_come(&self) -> &Charges {
        &self.tombstones_to_come
    }

    pub(crate) fn ended(&self) -> &Expiring<StreamId, Arc<Ended>> {
        &self.ended
    }

    /// When the oldest record of a kind was written, and what all of that kind are charged.
    pub(crate) fn records(&self, records: Records) -> (Option<Duration>, &Charges) {
        match records {
            Records::EndedStreams => self.ended.summary(),
            Records::Tombstones => self.tombstones.summary(),
            Records::Refusals => self.refusals.summary(),
            Records::PrivateChats => self.private_chats.summary(),
        }
    }

    /// A stream's committed tokens, and its end if it has one.
    pub(crate) fn reply(&self, stream: StreamId) -> Option<(&[Token], Option<End>)> {
        match self.running.get(&stream) {
            Some(running) => Some((&running.reply, None)),
            None => self.ended.get(stream).map(|ended| (&*ended.reply, Some(ended.end))),
        }
    }

    /// The account that a running or ended stream is charged to.
    pub(crate) fn account(&self, stream: StreamId) -> Option<AccountId> {
        let running = self.running.get(&stream).map(|running| running.request.account);
        running.or_else(|| self.ended.account(stream))
    }

    /// The log probabilities of a stream's committed tokens. Empty unless it asked for them.
    pub(crate) fn logprobs(&self, stream: StreamId) -> Option<&Vector<Logprobs>> {
        match self.running.get(&stream) {
            Some(running) => Some(&running.logprobs),
            None => self.ended.get(stream).map(|ended| &ended.logprobs),
        }
    }

    /// The origins of a stream's tokens, if its request asked for them.
    pub(crate) fn origins(&self, stream: StreamId) -> &[Origin] {
        match self.running.get(&stream) {
            Some(running) => &running.origins,
            None => self.ended.get(stream).map_or(&[], |ended| &ended.origins),
        }
    }

    pub(crate) fn describe(&self, stream: StreamId) -> Result<Opened, Refusal> {
        self.look_up(stream)?.map(|(_, opened)| opened).ok_or(Refusal::Erased)
    }

    /// The digest of a stream's request, and its description. Fails if they have gone bad here.
    fn look_up(&self, stream: StreamId) -> Result<Option<(BodyDigest, Opened)>, Refusal> {
        let (body, opened, checksums) = if let Some(running) = self.running.get(&stream) {
            (running.request.body, running.opened(), &running.checksums)
        } else if let Some(ended) = self.ended.get(stream) {
            (ended.body, self.describe_ended(stream, ended), &ended.checksums)
        } else {
            return Ok(None);
        };
        let is_intact = checksums.describes(body, &opened) && self.is_intact(stream, 0..0);
        if is_intact { Ok(Some((body, opened))) } else { Err(Refusal::Unavailable) }
    }

    /// Whether any choice of this stream is pending or held, or has left a tombstone.
    pub(crate) fn knows(&self, stream: StreamId) -> bool {
        self.tombstones.get(stream.completion()).is_some()
            || stream.choices().any(|it| self.is_pending(it) || self.reply(it).is_some())
    }

    /// Refuses an account whose key has been revoked. The gateway that accepted its request may not
    /// have heard of the revocation.
    pub(crate) fn check_key(&self, account: impl Into<Option<AccountId>>) -> Result<(), Refusal> {
        let is_revoked = account.into().is_some_and(|account| self.grants.is_revoked(account));
        if is_revoked { Err(Refusal::Revoked) } else { Ok(()) }
    }

    /// The stream that `request` repeats. `None` if it asks for a new one.
    pub(crate) fn find(&self, request: Lookup) -> Result<Option<Opened>, Refusal> {
        self.check_key(request.account)?;
        let is_erased = || self.tombstones.get(request.stream.completion()).is_some();
        match self.look_up(request.stream)? {
            Some((body, opened)) if body == request.body => Ok(Some(opened)),
            Some(_) => Err(Refusal::Conflict),
            None if request.resuming || is_erased() => Err(Refusal::Erased),
            None => Ok(None),
        }
    }

    pub(crate) fn apply(&mut self, command: Command, events: &mut Vec<Event>) -> Outcome {
        self.verify_checksum();
        let outcome = self.carry_out(command, events);
        self.update_checksum();
        outcome
    }

    fn carry_out(&mut self, command: Command, events: &mut Vec<Event>) -> Outcome {
        match command {
            Command::Join(join) => self.join(join, events),
            Command::Heartbeat(heartbeat) => self.heartbeat(heartbeat, events),
            Command::Submit(request) => self.submit(request),
            Command::Resume(_, account, ..) | Command::Act(_, _, Some(account))
                if self.grants.is_revoked(account) =>
            {
                Outcome::Answer(Err(Refusal::Revoked))
            }
            Command::Resume(stream, _, gateway, reader) => {
                Outcome::Answer(self.resume(stream, gateway, reader))
            }
            Command::Decide(round) => self.decide(round, events),
            Command::Act(stream, action, account) => {
                Outcome::Answer(self.act(stream, action, account.unwrap_or_default()))
            }
            Command::Import(export) => self.import(export),
            Command::ChangeKeys(change) => self.change_keys(change),
            Command::ChangeKeysAsServer(change) => self.change_keys_as_server(change),
            Command::ChangePage(change) => self.change_page(change),
            Command::Invite(address, taken) => {
                Outcome::Invited(self.roster.invite(address, &taken))
            }
            Command::NoteRemoval(anchor, listed) => {
                self.roster.note_removal(anchor, listed);
                Outcome::Recorded
            }
            Command::ForgetSurvivors(seen) => {
                self.roster.forget_survivors(&seen);
                Outcome::Recorded
            }
            Command::CheckModel(join) => {
                self.accept_model(&join).map_or_else(Outcome::OtherModel, |()| Outcome::Recorded)
            }
            Command::ChangeModel(change, tried_by) => {
                Outcome::ModelOrdered(self.order_change(change, &tried_by))
            }
            Command::ClaimTerminals(anchor, claims) => match self.anchors.session(anchor) {
                Some(_) => Outcome::Terminals(self.terminals.claim(anchor, &claims)),
                None => Outcome::SessionEnded,
            },
            Command::ChangeAnchor(anchor, change) => {
                Outcome::AnchorChanged(self.change_anchor(anchor, change))
            }
        }
    }

    fn change_anchor(&mut self, anchor: AnchorId, change: AnchorChange) -> Result<(), AdminError> {
        self.anchors.change(anchor, change)?;
        // An anchor that has been forgotten can never be evicted, so free what it holds now.
        if self.anchors.get(anchor).is_none() {
            self.end_session(anchor);
        }
        Ok(())
    }

    fn join(&mut self, join: Join, events: &mut Vec<Event>) -> Outcome {
        if let Err(refusal) = self.accept_model(&join) {
            return Outcome::OtherModel(refusal);
        }
        // If the anchor still has a session, it crashed and restarted before it was evicted.
        self.crash(join.anchor);
        let cause = if join.after_eviction { Cause::Silence } else { Cause::Crash };
        self.running.change_each(|stream| stream.crashes.explain(join.anchor, cause));
        if !join.kept_copies {
            self.running.change_each(|stream| _ = stream.earlier_copies.remove(&join.anchor));
        }
        events.push(Event::Joined(join.anchor));
        Outcome::Alive(self.anchors.join(join, self.now))
    }

    /// Ends the session of an anchor that did not say that it was leaving.
    fn crash(&mut self, anchor: AnchorId) {
        let was_alive = self.anchors.session(anchor).is_some();
        if was_alive {
            self.last_crash = self.now;
        }
        let is_on_trial = |stream: &Running| !stream.orphaned && stream.crashes.is_on_trial_alone();
        let has_a_suspect = self.streams_of(anchor).any(|(_, stream)| is_on_trial(stream));
        self.running.change_each(|stream| {
            if stream.placement.owner == anchor && !stream.orphaned {
                stream.crashes.note_loss(anchor, self.now);
            } else if was_alive {
                stream.crashes.note_other_loss(anchor, has_a_suspect);
            }
        });
        self.end_session(anchor);
    }

    /// Ends an anchor's session. Its streams become orphans, and it stops being any stream's
    /// standby.
    fn end_session(&mut self, anchor: AnchorId) {
        self.anchors.end_session(anchor);
        self.terminals.claim(anchor, &[]);
        self.running.change_each(|stream| {
            if stream.placement.owner == anchor {
                stream.orphan(self.now);
            } else if stream.placement.standby == Some(anchor) {
                stream.set_standby(None);
                self.anchors.revise(stream.placement.owner);
            }
        });
    }

    fn submit(&mut self, request: StreamRequest) -> Outcome {
        let stream = request.stream;
        if request.model != self.target.model {
            return Outcome::Answer(Err(Refusal::Unavailable));
        }
        if let Some(answer) = self.find(request.lookup()).transpose() {
            let resume = |_| self.resume(stream, request.gateway, request.reader);
            return Outcome::Answer(answer.and_then(resume));
        }
        if self.has_choice_of_an_earlier_model(stream) {
            self.erase(stream, request.account);
            return Outcome::Answer(Err(Refusal::Erased));
        }
        if !self.is_pending(stream) {
            self.refusals.remove(stream);
            self.submissions += 1;
            self.pending
                .push(Checked::new(StreamRequest { submission: self.submissions, ..request }));
        }
        Outcome::Pending
    }

    fn take_pending(&mut self, stream: StreamId) -> Option<StreamRequest> {
        let index = self.pending().position(|request| request.stream == stream)?;
        Some(self.pending.remove(index).verified().clone())
    }

    fn act(
        &mut self,
        stream: StreamId,
        action: StreamAction,
        account: AccountId,
    ) -> Result<Opened, Refusal> {
        match action {
            StreamAction::Find => {}
            StreamAction::Cancel => self.cancel(stream),
            StreamAction::Erase => self.erase(stream, account),
            StreamAction::Attach(reader) => self.attach(stream, reader),
            StreamAction::Detach { reader, sent } => self.detach(stream, reader, sent),
            StreamAction::Hold(gateway, reader) => {
                self.expect_again(stream, gateway, reader);
                self.hold_for_a_reader(stream, gateway);
                return self.describe_to(stream, gateway);
            }
        }
        self.describe(stream)
    }

    /// The tombstone is charged to the stream's account, or if the stream is unknown, to `asker`.
    fn erase(&mut self, stream: StreamId, asker: AccountId) {
        let mut account = self.tombstones.account(stream.completion()).unwrap_or(asker);
        for choice in stream.choices() {
            self.end(choice, End::Cancelled);
            if let Some(entry) = self.ended.remove(choice) {
                account = entry.account;
                self.tombstones_to_come.subtract(account.blurred(), BYTES_PER_TOMBSTONE);
            }
            self.unstored.remove(&choice);
            self.holders.remove(&choice);
        }
        self.add_tombstone(stream, account);
    }

    fn heartbeat(&mut self, heartbeat: Heartbeat, events: &mut Vec<Event>) -> Outcome {
        let Heartbeat { anchor, session, intent, .. } = heartbeat;
        for append in &heartbeat.appends {
            if let Err(Rejection::Alarm(alarm)) = self.append(anchor, append) {
                events.push(Event::Alarm(anchor, append.stream, alarm));
            }
        }
        heartbeat.followed.iter().for_each(|&stream| self.mark_followed(stream));
        self.update_holders(&heartbeat);
        if self.anchors.session(anchor) != Some(session) {
            return Outcome::SessionEnded;
        }
        // An evicted anchor's cancellations are ignored, since their ids may have been used again.
        heartbeat.cancelled.iter().for_each(|&stream| self.cancel(stream));
        self.update_gateways(&heartbeat);
        heartbeat.to_revive.iter().for_each(|&stream| self.ask_for_revival(stream));
        for &(stream, standby) in &heartbeat.mirrored {
            if let Some(mut stream) = self.running.get_mut(stream) {
                let is_party = anchor == stream.placement.owner || anchor == standby;
                stream.mirrored |= is_party && stream.placement.standby == Some(standby);
            }
        }
        self.anchors.hear(&heartbeat, self.now);
        if heartbeat.is_stalled && !self.anchors.is_alone(anchor) {
            self.crash(anchor);
            events.push(Event::Evicted(anchor));
            return Outcome::SessionEnded;
        }
        if intent == Intent::Leave {
            self.end_session(anchor);
            events.push(Event::Left(anchor));
            return Outcome::SessionEnded;
        }
        Outcome::Alive(session)
    }

    fn append(&mut self, anchor: AnchorId, append: &Append) -> Result<(), Rejection> {
        let mut stream = self.running.get_mut(append.stream).ok_or(Rejection::Stale)?;
        let appended = stream.append(anchor, append, self.now);
        match (appended, append.finish) {
            (Ok(()), Some((finish, counts))) => {
                drop(stream);
                self.end(append.stream, End::Finished(finish, counts));
            }
            // The owner's tokens contradict the ledger. Begin a new epoch, which makes the owner
            // start again from what is committed.
            (Err(Rejection::Alarm(_)), _) => {
                let revision = self.anchors.revise(stream.placement.owner);
                let prefill_tokens = stream.text_tokens();
                stream.begin_epoch(prefill_tokens, revision, self.now);
            }
            (Ok(()), None) | (Err(Rejection::Stale), _) => {}
        }
        appended
    }

    fn mark_followed(&mut self, stream: StreamId) {
        self.mark_wanted(stream);
        self.note_fetch(stream);
        if let Some(mut stream) = self.running.get_mut(stream) {
            stream.followed = self.now;
        }
        if self.awaits_revival(stream) {
            self.restart_retention(stream);
        }
    }

    fn end(&mut self, id: StreamId, end: End) {
        let Some(stream) = self.running.remove(id) else { return drop(self.take_pending(id)) };
        self.anchors.unassign(stream.placement.owner, id);
        self.last_end = Some(self.now);
        if matches!(end, End::Finished(..)) {
            self.await_delivery(id);
        }
        if end != End::Abandoned {
            self.holders.remove(&id);
        }
        let account = stream.request.account;
        self.running_charges.subtract(account, stream.request.most_bytes);
        let value = Arc::new(stream.into_ended(end));
        let (bytes, written) = (value.bytes(), self.retention_now());
        self.ended.insert(id, Entry { value, account, bytes, written, is_spared: false });
        self.restart_retention(id);
    }

    /// Has all the ended choices of a stream's completion kept as if they had ended now. While any
    /// choice is running they do not age at all, since a resume needs every one of them.
    fn restart_retention(&mut self, stream: StreamId) {
        let is_running = stream.choices().any(|choice| self.running.contains_key(&choice));
        let written = if is_running { Duration::MAX } else { self.retention_now() };
        stream.choices().for_each(|choice| self.ended.set_written(choice, written));
        self.spare_choices(stream);
    }

    /// Records that a stream is gone. A tombstone is kept longer than the stream's text, so for
    /// privacy it is charged to a group of addresses and not to one.
    fn add_tombstone(&mut self, stream: StreamId, account: AccountId) {
        let entry = Entry::small((), account.blurred(), self.retention_now());
        self.tombstones.insert(stream.completion(), Entry { bytes: BYTES_PER_TOMBSTONE, ..entry });
    }
}
