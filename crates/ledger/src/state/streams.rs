//! Every stream that the ledger knows of, from its submission until its tombstone expires.
//!
//! The choices of a completion are streams of their own. They are admitted together, and erased together.

mod crashes;
#[cfg(test)]
mod damage;
mod early_cancellations;
mod ended;
mod level;
mod running;
mod sealed;
mod stream;
mod totals;
mod vocabularies;

use std::sync::Arc;
use std::time::Duration;

use model::{Fingerprint, Token};
use protocol::integrity::{Checked, checksum};
use protocol::serving::{End, Opened, Refusal, SealKey};
use protocol::versioned::Since;
use protocol::{AccountId, StreamId, StreamPrivacy};
use serde::{Deserialize, Serialize};

pub(crate) use self::crashes::{Cause, Loss};
use self::early_cancellations::EarlyCancellations;
pub(crate) use self::ended::Ended;
pub(super) use self::ended::Plain;
pub(crate) use self::level::Level;
pub(super) use self::running::Rejection;
pub(crate) use self::running::{Alarm, Running};
pub(crate) use self::stream::Stream;
pub(super) use self::totals::StreamMut;
pub(crate) use self::totals::{Owned, RunningStreams, Sum, Totals};
use self::vocabularies::Vocabularies;
use super::charges::Charges;
use super::checksums::Checksummed;
use super::clocks::Clocks;
use super::expiring::{Entry, Expiring};
use crate::decision::Expired;
use crate::{Lookup, StreamRequest, TokenTable};

/// What a tombstone is charged. With its checksum and its indexes it takes about 200 bytes, and
/// older versions of the state may hold copies.
pub(crate) const BYTES_PER_TOMBSTONE: u64 = 320;
/// From this ledger version on, no stored response is dropped to make room.
const FIRST_TO_PIN_RESPONSES: u32 = 23;

/// What is left of a completion that has been erased or has expired.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tombstone {
    was_sealed: Since<21, Checked<bool>>,
}

/// Each state of a [`Stream`] has the collection that suits it. [`Self::get`] looks in all of them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Streams {
    /// Oldest first. Each request stands for all its choices.
    pending: Vec<Checked<StreamRequest>>,
    /// The number of the latest request to become pending.
    last_submission: u64,
    /// These are kept until the anchors that submitted the requests have had time to read them.
    refusals: Expiring<StreamId, Refusal>,
    running: RunningStreams,
    /// What each account is charged for its running streams: the sum of their requests' `most_bytes`.
    running_charges: Charges,
    ended: Expiring<StreamId, Arc<Ended>>,
    /// When a stream last ended.
    last_end: Option<Duration>,
    /// What has been erased or has expired, by [`StreamId::completion`].
    tombstones: Expiring<StreamId, Tombstone>,
    /// What each account would be charged if its running and ended streams all left tombstones.
    tombstones_to_come: Charges,
    vocabularies: Vocabularies,
    early_cancellations: Since<21, EarlyCancellations>,
    /// What each account is charged for its stored responses that have ended. They are pinned in `ended`.
    stored_responses: Since<FIRST_TO_PIN_RESPONSES, Charges>,
    /// See [`Self::shed`].
    #[serde(skip)]
    has_shed: bool,
}

impl Streams {
    pub(crate) fn get(&self, id: StreamId) -> Option<Stream<'_>> {
        let ended = || self.ended.entry(id).map(|it| Stream::Ended(id, it.account, &it.value));
        (self.running.get(&id).map(Stream::Running))
            .or_else(ended)
            .or_else(|| self.tombstones.get(id.completion()).map(|_| Stream::Erased))
            .or_else(|| self.is_pending(id).then_some(Stream::Pending))
            .or_else(|| self.refusals.get(id).map(Stream::Refused))
    }

    /// Whether any choice of a completion is pending, running or stored, or has left a tombstone.
    pub(crate) fn has_record_of(&self, id: StreamId) -> bool {
        let has_reply = |it| self.running.contains_key(&it) || self.ended.get(it).is_some();
        self.tombstones.get(id.completion()).is_some()
            || self.is_pending(id)
            || id.choices().any(has_reply)
    }

    /// Each of those completions at least once, with the account that is charged for it.
    pub(crate) fn completions(&self) -> impl Iterator<Item = (StreamId, AccountId)> {
        let running = self.running.values().map(|stream| &stream.request);
        let unfinished = self.pending.iter().chain(running).map(Checked::verified);
        (unfinished.map(|request| (request.stream, request.account)))
            .chain(self.ended.iter().map(|(id, entry)| (id, entry.account)))
            .chain(self.tombstones.iter().map(|(id, entry)| (id, entry.account)))
            .map(|(id, account)| (id.completion(), account.blurred()))
    }

    /// Whether a stream is not to be stored, or has left a tombstone which says that it was not.
    pub(crate) fn is_sealed(&self, id: StreamId) -> bool {
        self.get(id).is_some_and(|stream| stream.is_closed_to(None))
            || self.tombstones.get(id.completion()).is_some_and(|it| *it.was_sealed.verified())
    }

    /// Takes out the ended streams and the tombstones, which are most of a ledger's memory. It can then
    /// no longer be told what has become of a stream, so such questions are refused.
    pub(super) fn shed(&mut self) -> impl Sized + use<> {
        self.has_shed = true;
        (std::mem::take(&mut self.ended), std::mem::take(&mut self.tombstones))
    }

    pub(crate) fn check_whole(&self) -> Result<(), Refusal> {
        if self.has_shed { Err(Refusal::Unavailable) } else { Ok(()) }
    }

    /// See [`Stream::reply`].
    pub(crate) fn reply(&self, id: StreamId) -> Option<&[Token]> {
        self.get(id)?.reply()
    }

    /// A stream's description. If the stream is sealed, it has no secrets unless `key` is the right one.
    pub(crate) fn describe(&self, id: StreamId, key: Option<SealKey>) -> Result<Opened, Refusal> {
        self.check_whole()?;
        self.get(id).ok_or(Refusal::Erased)?.describe(key).map(|(_, opened)| opened)
    }

    /// Every choice of the completion that `request` repeats. `None` if it asks for a new one.
    pub(super) fn find(&self, request: Lookup) -> Result<Option<Vec<Opened>>, Refusal> {
        self.check_whole()?;
        let (body, first) = match self.get(request.stream) {
            None | Some(Stream::Pending | Stream::Refused(_)) => {
                return if request.resuming { Err(Refusal::Unknown) } else { Ok(None) };
            }
            Some(stream) => stream.describe(request.seal)?,
        };
        if !body.is_some_and(|body| body.matches(request.body)) {
            return Err(Refusal::Conflict);
        }
        let others = (1..request.choices)
            .map(|index| self.describe(request.stream.choice(index), request.seal));
        [Ok(first)].into_iter().chain(others).collect::<Result<_, _>>().map(Some)
    }

    pub(crate) fn pending(&self) -> impl Iterator<Item = &StreamRequest> {
        self.pending.iter().map(|request| &**request)
    }

    pub(crate) fn is_pending(&self, id: StreamId) -> bool {
        self.pending().any(|request| request.stream.completion() == id.completion())
    }

    pub(super) fn last_submission(&self) -> u64 {
        self.last_submission
    }

    pub(crate) fn refusals(&self) -> &Expiring<StreamId, Refusal> {
        &self.refusals
    }

    pub(crate) fn running(&self) -> &RunningStreams {
        &self.running
    }

    pub(crate) fn totals(&self) -> &Totals {
        self.running.totals()
    }

    /// The running streams that need a new owner.
    pub(crate) fn orphans(&self) -> impl Iterator<Item = &Running> {
        self.totals().orphans.iter().map(|id| &self.running[id])
    }

    pub(crate) fn running_charges(&self) -> &Charges {
        &self.running_charges
    }

    pub(crate) fn ended(&self) -> &Expiring<StreamId, Arc<Ended>> {
        &self.ended
    }

    pub(crate) fn stored_responses(&self) -> &Charges {
        &self.stored_responses
    }

    /// What erasing an ended stream would free, with the other choices that go with it. This is `None` for
    /// all but the choice with the least id, so that each completion is counted once.
    pub(crate) fn bytes_of_completion(&self, id: StreamId) -> Option<u64> {
        let ended = id.choices().filter_map(|choice| Some((choice, self.ended.entry(choice)?)));
        ended.map(|(choice, entry)| (choice >= id).then_some(entry.bytes)).sum()
    }

    pub(crate) fn last_end(&self) -> Option<Duration> {
        self.last_end
    }

    pub(crate) fn tombstones(&self) -> &Expiring<StreamId, Tombstone> {
        &self.tombstones
    }

    pub(crate) fn tombstones_to_come(&self) -> &Charges {
        &self.tombstones_to_come
    }

    pub(crate) fn vocabularies(&self) -> &Vocabularies {
        &self.vocabularies
    }

    pub(super) fn recount(&mut self, block_tokens: u64) {
        self.running.recount(block_tokens);
    }

    pub(super) fn get_mut(&mut self, id: StreamId) -> Option<StreamMut<'_>> {
        self.running.get_mut(id)
    }

    pub(super) fn change_each(&mut self, change: impl FnMut(&mut Running)) {
        self.running.change_each(change);
    }

    pub(super) fn add_table(&mut self, vocabulary: Fingerprint, table: TokenTable) {
        self.vocabularies.add_table(vocabulary, table);
    }

    pub(super) fn forget_unused_tables(&mut self, served: Fingerprint) {
        self.vocabularies.forget_unused(served);
    }

    /// Queues a request for the leader's decision, unless one for the same stream is queued or has been cancelled.
    pub(super) fn submit(&mut self, request: StreamRequest) {
        if !self.is_pending(request.stream) && !self.early_cancellations.contains(request.stream) {
            self.refusals.remove(request.stream);
            let request = request.numbered_after(self.last_submission);
            self.last_submission = request.submission;
            self.pending.push(Checked::new(request));
        }
    }

    /// Takes the request that has this number out of the queue, if it is still there.
    pub(super) fn take_pending(&mut self, submission: u64) -> Option<StreamRequest> {
        let index = self.pending().position(|request| request.submission == submission)?;
        Some(self.pending.remove(index).into_verified())
    }

    /// Forgets the requests in the queue for which `is_dropped` holds. No client was told of them.
    pub(super) fn drop_pending(&mut self, is_dropped: impl Fn(StreamId) -> bool) {
        self.pending.retain(|request| !is_dropped(request.stream));
    }

    /// Changes the request for `id` in the queue, if it is there.
    pub(super) fn change_pending(&mut self, id: StreamId, change: impl FnOnce(&mut StreamRequest)) {
        if let Some(request) = self.pending.iter_mut().find(|request| request.stream == id) {
            request.edit(change);
        }
    }

    /// Gives its final level to a stream, running or ended, whose level is pending.
    pub(super) fn settle_level(&mut self, id: StreamId, privacy: StreamPrivacy) {
        if let Some(mut stream) = self.running.get_mut(id).filter(|it| it.level.is_pending()) {
            *stream.level = Level::Settled(privacy);
        }
        let ended = self.ended.get(id).filter(|it| it.level.verified().is_pending());
        if let Some(mut ended) = ended.cloned() {
            *Arc::make_mut(&mut ended).level = Checked::new(Level::Settled(privacy));
            self.ended.set_value(id, ended);
        }
    }

    /// Keeps a completion that has not started from ever doing so.
    pub(super) fn cancel_early(&mut self, id: StreamId, now: Duration) {
        if !self.has_record_of(id) {
            self.early_cancellations.insert(id, now);
        }
    }

    pub(super) fn expire_early_cancellations(&mut self, now: Duration) {
        self.early_cancellations.expire(now);
    }

    pub(super) fn refuse(&mut self, request: &StreamRequest, refusal: Refusal, clocks: &Clocks) {
        let entry = Entry::small(refusal, request.account.group(), clocks.expiry());
        self.refusals.insert(request.stream, entry);
    }

    pub(super) fn start(&mut self, stream: Running) {
        self.running_charges.add(stream.request.account, stream.request.most_bytes);
        self.count(stream.request.account, stream.vocabulary);
        self.running.insert(stream);
    }

    /// Counts a stream for as long as it has a reply.
    fn count(&mut self, account: AccountId, vocabulary: Fingerprint) {
        self.tombstones_to_come.add(account.blurred(), BYTES_PER_TOMBSTONE);
        self.vocabularies.add_stream(vocabulary);
    }

    /// Ends a stream, if it is running.
    pub(super) fn end(&mut self, id: StreamId, end: End, clocks: &Clocks, version: u32) {
        let Some(stream) = self.running.remove(id) else { return };
        let (account, vocabulary) = (stream.request.account, stream.vocabulary);
        self.running_charges.subtract(account, stream.request.most_bytes);
        self.last_end = Some(clocks.now());
        let summary = stream.summary().filter(|_| matches!(end, End::Finished(..)));
        let (spelt_tokens, level) = (stream.spelt_tokens(), *stream.level);
        let is_pinned = version >= FIRST_TO_PIN_RESPONSES && stream.request.is_stored_response();
        let (opened, plain) = stream.into_reply();
        let bytes = plain.bytes(&opened) + spelt_tokens.length_in_bytes() as u64;
        let mut ended = Ended::new(id, opened, end, vocabulary, plain);
        (*ended.summary, *ended.spelt_tokens) = (Checked::new(summary), Checked::new(spelt_tokens));
        *ended.level = Checked::new(level);
        let value = Arc::new(ended);
        self.ended.insert(id, Entry { value, account, bytes, written: Duration::MAX });
        // A resume needs every choice, so none of them ages until all have ended.
        if !id.choices().any(|choice| self.running.contains_key(&choice)) {
            id.choices().for_each(|choice| self.ended.set_written(choice, clocks.expiry()));
        }
        if is_pinned {
            self.ended.pin(id);
            self.stored_responses.add(account, bytes);
        }
    }

    /// Stores a stream that ended in an earlier release, at the time `written`.
    pub(super) fn add_ended(
        &mut self,
        (id, account, written): (StreamId, AccountId, Duration),
        (opened, end, vocabulary): (Opened, End, Fingerprint),
        plain: Plain,
    ) {
        let bytes = plain.bytes(&opened);
        let value = Arc::new(Ended::new(id, opened, end, vocabulary, plain));
        self.ended.insert(id, Entry { value, account, bytes, written });
        self.count(account, vocabulary);
    }

    /// Replaces the ended choices of a completion with a tombstone. That is charged to their account, or
    /// if the completion is unknown, to `asker`.
    pub(super) fn erase(&mut self, id: StreamId, asker: AccountId, now: Duration, version: u32) {
        let mut tombstone = self.tombstones.get(id.completion()).cloned().unwrap_or_default();
        let mut account = self.tombstones.entry(id.completion()).map_or(asker, |it| it.account);
        for choice in id.choices() {
            let was_pinned = self.ended.is_pinned(choice);
            let Some(entry) = self.ended.remove(choice) else { continue };
            account = entry.account;
            if was_pinned {
                self.stored_responses.subtract(account, entry.bytes);
            }
            self.tombstones_to_come.subtract(account.blurred(), BYTES_PER_TOMBSTONE);
            self.vocabularies.remove_stream(entry.value.vocabulary());
            *tombstone.was_sealed = Checked::new(version >= 21 && entry.value.is_sealed());
        }
        // A tombstone outlives the text, so for privacy it is charged to a group of addresses.
        let entry = Entry::small(tombstone, account.blurred(), now);
        self.tombstones.insert(id.completion(), Entry { bytes: BYTES_PER_TOMBSTONE, ..entry });
    }

    pub(super) fn expire_ended(&mut self, expired: Expired, clocks: &Clocks, version: u32) {
        for id in self.ended.keys_of(expired, |id| self.bytes_of_completion(id)) {
            self.erase(id, AccountId::default(), clocks.expiry(), version);
        }
    }

    pub(super) fn expire_tombstones(&mut self, expired: Expired) {
        self.tombstones.expire(expired);
    }

    pub(super) fn expire_refusals(&mut self, expired: Expired) {
        self.refusals.expire(expired);
    }
}

impl Checksummed for Streams {
    fn checksum(&self) -> u64 {
        let Self {
            last_submission,
            last_end,
            vocabularies,
            pending: _,
            refusals: _,
            running: _,
            running_charges: _,
            ended: _,
            tombstones: _,
            tombstones_to_come: _,
            early_cancellations: _,
            stored_responses: _,
            has_shed: _,
        } = self;
        checksum(&(last_submission, last_end, vocabularies.checksum()))
    }
}
