//! How a gateway's connection reads streams' tokens from this replica as they are committed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use model::{Logprobs, Token};
use protocol::serving::{End, Origin};
use protocol::{AccountId, AnchorId, Epoch, Position, StreamId};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::command::Session;
use crate::local::{Local, Replica};
use crate::state::State;

/// The [weight](Committed::weight) at which a batch of updates is full, so that the state is locked
/// only briefly.
const TOKENS_AT_ONCE: usize = 4096;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(50);

/// Tokens that a quorum has synced, and that a client may therefore see. Only the ledger makes these.
#[derive(Debug, PartialEq)]
pub struct Committed {
    stream: StreamId,
    from: Position,
    tokens: Vec<Token>,
    logprobs: Vec<Logprobs>,
    origins: Vec<Origin>,
    end: Option<End>,
}

impl Committed {
    /// Reads a stream's tokens until their weight fills `room`. The `end` comes with the last.
    /// Returns `None` if they have gone bad in this replica's memory.
    pub(crate) fn read(
        state: &State,
        stream: StreamId,
        from: Position,
        room: usize,
        end: Option<End>,
    ) -> Option<Self> {
        let (reply, _) = state.reply(stream).expect("the ledger holds it");
        let from = from.min(Position::after(reply));
        let all_logprobs = state.logprobs(stream);
        let (mut range, mut weight) = (from.index()..from.index(), 0);
        while range.end < reply.len() && weight < room {
            weight +=
                1 + all_logprobs.and_then(|all| all.get(range.end)).map_or(0, |it| it.top.len());
            range.end += 1;
        }
        state.is_intact(stream, range.clone()).then(|| Self {
            stream,
            from,
            tokens: reply[range.clone()].to_vec(),
            logprobs: range.clone().map_while(|at| all_logprobs?.get(at).cloned()).collect(),
            origins: state.origins(stream).get(range.clone()).unwrap_or_default().to_vec(),
            end: end.filter(|_| range.end == reply.len()),
        })
    }

    /// The work of passing these on: one for each token, and one for each of its alternatives.
    pub fn weight(&self) -> usize {
        self.tokens.len() + self.logprobs.iter().map(|it| it.top.len()).sum::<usize>()
    }

    /// The stream that the tokens belong to.
    pub fn stream(&self) -> StreamId {
        self.stream
    }

    /// The position of the first token, counted from the start of the reply.
    pub fn from(&self) -> Position {
        self.from
    }

    /// The tokens, in order.
    pub fn tokens(&self) -> &[Token] {
        &self.tokens
    }

    /// Each token's log probabilities. Empty unless the request asked for them.
    pub fn logprobs(&self) -> &[Logprobs] {
        &self.logprobs
    }

    /// Each token's anchor and drafter. Empty unless the request asked for them.
    pub fn origins(&self) -> &[Origin] {
        &self.origins
    }

    /// Set if no token will follow these.
    pub fn end(&self) -> Option<End> {
        self.end
    }
}

/// What has happened to the followed streams. A stream that has ended or is gone is unfollowed
/// automatically.
#[derive(Debug, Default, PartialEq)]
pub struct Updates {
    /// New tokens and ends.
    pub committed: Vec<Committed>,
    /// Streams that have migrated, each with its new epoch and owner.
    pub migrated: Vec<(StreamId, Epoch, AnchorId)>,
    /// Streams that the ledger does not hold.
    pub gone: Vec<StreamId>,
}

/// One reader's position in each stream that it follows. No tokens are queued for the reader, so a
/// slow one takes no more memory than a fast one.
///
/// A stream is not abandoned while it is followed on any anchor.
pub struct Follower {
    local: Arc<Local>,
    replica: Replica,
    changes: watch::Receiver<Option<Session>>,
    cursors: BTreeMap<StreamId, Cursor>,
    catching_up: Option<BoxFuture<'static, ()>>,
    catch_ups_done: u64,
    batches: u64,
}

struct Cursor {
    next: Position,
    epoch: Epoch,
    /// The stream may have been opened on another anchor a moment ago, and not have reached this
    /// replica yet. So it is reported as gone only once the count of catch-ups with the leader
    /// reaches this number, which takes one that began after the follow did.
    certain_after: u64,
    /// If the stream has been abandoned, it is to be revived, and that end is not delivered.
    revives: bool,
    /// The number of the last batch that had any of the stream.
    last_read: Option<u64>,
}

/// A followed stream of which some tokens, or the end, have not been read.
struct Unread {
    stream: StreamId,
    last_read: Option<u64>,
    end: Option<End>,
}

impl Follower {
    pub(crate) fn new(local: Arc<Local>, replica: Replica) -> Self {
        let (changes, cursors) = (local.changes(), BTreeMap::new());
        Self { local, replica, changes, cursors, catching_up: None, catch_ups_done: 0, batches: 0 }
    }

    /// How many streams it follows.
    pub fn following(&self) -> usize {
        self.cursors.len()
    }

    /// The streams that it follows.
    pub fn streams(&self) -> impl Iterator<Item = StreamId> {
        self.cursors.keys().copied()
    }

    /// Follows a stream from a position in its reply, in place of any earlier follow.
    pub fn follow(&mut self, stream: StreamId, from: Position) {
        self.add_cursor(stream, from, false);
    }

    /// Follows a stream, and has it revived if it has been abandoned.
    pub fn revive(&mut self, stream: StreamId, from: Position) {
        self.add_cursor(stream, from, true);
    }

    fn add_cursor(&mut self, stream: StreamId, from: Position, revives: bool) {
        let certain_after = self.catch_ups_done + u64::from(self.catching_up.is_some()) + 1;
        let cursor =
            Cursor { next: from, epoch: Epoch::default(), certain_after, revives, last_read: None };
        if self.cursors.insert(stream, cursor).is_none() {
            self.local.outbox.follow(stream);
        }
    }

    /// Stops following a stream.
    pub fn unfollow(&mut self, stream: StreamId) {
        if self.cursors.remove(&stream).is_some() {
            self.local.outbox.unfollow(stream, true);
        }
    }

    /// Waits for updates. Cancelling the wait loses no update.
    pub async fn next(&mut self) -> Updates {
        loop {
            let joined = self.changes.borrow_and_update().is_some();
            let updates = if joined { self.read() } else { Updates::default() };
            if updates != Updates::default() {
                return updates;
            }
            tokio::select! {
                biased;
                Some(()) = OptionFuture::from(self.catching_up.as_mut()) => {
                    self.catching_up = None;
                    self.catch_ups_done += 1;
                }
                _ = self.changes.changed() => {}
            }
        }
    }

    fn read(&mut self) -> Updates {
        let (mut updates, mut in_doubt) = (Updates::default(), false);
        let mut by_account = BTreeMap::<_, Vec<_>>::new();
        let state = self.local.state();
        // After a change of model, deliver nothing more. This anchor is about to restart, and its
        // old tokenizer would decode the new model's tokens wrongly.
        if state.target.model != Some(self.local.model.fingerprint) {
            return updates;
        }
        for (&stream, cursor) in &mut self.cursors {
            let running = state.running().get(&stream);
            if let Some(running) = running.filter(|it| it.epoch > cursor.epoch) {
                cursor.epoch = running.epoch;
                updates.migrated.push((stream, running.epoch, running.placement.owner));
            }
            let mut reply = running.map(|it| (&*it.reply, None)).or_else(|| state.reply(stream));
            if let Some((_, end @ Some(End::Abandoned))) = &mut reply
                && cursor.revives
            {
                *end = None;
                if !state.awaits_revival(stream) {
                    self.local.outbox.revive(stream);
                }
            }
            match reply {
                None if cursor.certain_after <= self.catch_ups_done => updates.gone.push(stream),
                None => in_doubt = true,
                Some((reply, None)) if reply.len() <= cursor.next.index() => {}
                Some((_, end)) => {
                    let unread = Unread { last_read: cursor.last_read, stream, end };
                    by_account.entry(state.account(stream)).or_default().push(unread);
                }
            }
        }
        updates.committed = share_batch(&state, &mut self.cursors, by_account, self.batches);
        self.batches += 1;
        drop(state);
        let ended = updates.committed.iter().filter(|committed| committed.end.is_some());
        for stream in ended.map(Committed::stream).chain(updates.gone.iter().copied()) {
            self.cursors.remove(&stream);
            self.local.outbox.unfollow(stream, false);
        }
        if in_doubt && self.catching_up.is_none() {
            self.catching_up = Some(catch_up(self.replica.clone()).boxed());
        }
        updates
    }
}

/// Reads one batch, of which each account may fill an equal share. Within an account, the streams
/// that have waited longest go first. So a reader that falls behind one account's tokens still gets
/// the others' at once.
fn share_batch(
    state: &State,
    cursors: &mut BTreeMap<StreamId, Cursor>,
    by_account: BTreeMap<Option<AccountId>, Vec<Unread>>,
    batch: u64,
) -> Vec<Committed> {
    let share = TOKENS_AT_ONCE.div_ceil(by_account.len().max(1));
    let mut all = Vec::new();
    for mut streams in by_account.into_values() {
        streams.sort_by_key(|unread| unread.last_read);
        let mut room = share;
        for Unread { stream, end, .. } in streams {
            let cursor = cursors.get_mut(&stream).expect("it is followed");
            let Some(committed) = Committed::read(state, stream, cursor.next, room, end) else {
                continue;
            };
            (cursor.next, cursor.last_read) =
                (committed.from + committed.tokens.len(), Some(batch));
            room = room.saturating_sub(committed.weight());
            all.push(committed);
            if room == 0 {
                break;
            }
        }
    }
    all
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.cursors.keys().for_each(|&stream| self.local.outbox.unfollow(stream, true));
    }
}

async fn catch_up(replica: Replica) {
    while replica.catch_up().await.is_err() {
        sleep(PAUSE_AFTER_FAILURE).await;
    }
}
