//! How a gateway's connection reads streams' tokens from this replica as they are committed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use model::SpeltTokens;
use protocol::serving::{Delivery, End, Piece, SealKey, Summary};
use protocol::{AccountId, AnchorId, Epoch, Position, StreamId};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::TokenTable;
use crate::command::Session;
use crate::local::{Local, Replica};
use crate::state::{State, Stream};
use crate::text::Excerpt;

/// The [weight](Committed::weight) at which a batch of updates is full, so that the state is locked
/// only briefly.
const TOKENS_AT_ONCE: usize = 4096;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(50);

/// Tokens that a quorum has synced, and that a client may therefore see. Only the ledger makes these.
#[derive(Debug, PartialEq)]
pub struct Committed {
    stream: StreamId,
    from: Position,
    excerpt: Excerpt,
    table: TokenTable,
    spelt: SpeltTokens,
    end: Option<End>,
    summary: Option<Summary>,
}

impl Committed {
    /// Reads a stream's tokens until their weight fills `room`. Its end comes with the last.
    /// Returns `None` if they have gone bad in this replica's memory, or cannot be read with `key`.
    pub(crate) fn read(
        state: &State,
        stream: StreamId,
        key: Option<SealKey>,
        from: Position,
        room: usize,
    ) -> Option<Self> {
        let found = state.streams().get(stream)?;
        let ((length, end), (_, vocabulary)) =
            found.progress().zip(found.account_and_vocabulary())?;
        let table = state.streams().vocabularies().table(vocabulary)?.clone();
        let (from, excerpt) = (from.min(length), found.read(key, from, room)?);
        let end = end.filter(|_| from + excerpt.tokens.len() == length);
        let (spelt, summary) = (found.spelt_tokens(), end.and_then(|_| found.summary()));
        Some(Self { stream, from, excerpt, table, spelt, end, summary })
    }

    /// The stream and its summary, if it finishes with these tokens and has one.
    pub fn summary(&self) -> Option<(StreamId, Summary)> {
        Some((self.stream, self.summary?))
    }

    /// The work of passing these on: one for each token, and one for each of its alternatives.
    pub fn weight(&self) -> usize {
        (0..self.excerpt.tokens.len()).map(|at| self.excerpt.weight_of(at)).sum()
    }

    /// The tokens with their bytes, for a gateway. This is the only place where a [`Delivery`] is made.
    pub fn to_delivery(&self) -> Delivery {
        let Self { stream, from, ref excerpt, ref table, ref spelt, end, .. } = *self;
        let bytes = |token| spelt.bytes(token).unwrap_or_else(|| table.bytes(token));
        let piece = |(at, &token)| Piece {
            origin: excerpt.origins.get(at).copied(),
            ..Piece::with_bytes(token, excerpt.logprobs.get(at), bytes)
        };
        Delivery {
            stream,
            from,
            pieces: excerpt.tokens.iter().enumerate().map(piece).collect(),
            end,
        }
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
    /// Streams that the ledger does not hold, or that are sealed with another key.
    pub gone: Vec<StreamId>,
}

/// One reader's position in each stream that it follows. No tokens are queued for the reader, so a
/// slow one takes no more memory than a fast one.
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
    key: Option<SealKey>,
    /// The number of the last batch that had any of the stream.
    last_read: Option<u64>,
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

    /// Whether it follows this one.
    pub fn follows(&self, stream: StreamId) -> bool {
        self.cursors.contains_key(&stream)
    }

    /// Follows a stream from a position in its reply, in place of any earlier follow. A sealed stream
    /// needs its `key`.
    pub fn follow(&mut self, stream: StreamId, from: Position, key: Option<SealKey>) {
        let certain_after = self.catch_ups_done + u64::from(self.catching_up.is_some()) + 1;
        let cursor =
            Cursor { next: from, epoch: Epoch::default(), certain_after, key, last_read: None };
        self.cursors.insert(stream, cursor);
    }

    /// Stops following a stream.
    pub fn unfollow(&mut self, stream: StreamId) {
        self.cursors.remove(&stream);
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
        if state.streams().check_whole().is_err() {
            return updates;
        }
        for (&stream, cursor) in &mut self.cursors {
            let found = state.streams().get(stream).filter(|it| !it.is_closed_to(cursor.key));
            if let Some(Stream::Running(running)) = found
                && running.epoch > cursor.epoch
            {
                cursor.epoch = running.epoch;
                updates.migrated.push((stream, running.epoch, running.placement.owner));
            }
            match found.and_then(Stream::progress) {
                None if cursor.certain_after <= self.catch_ups_done => updates.gone.push(stream),
                None => in_doubt = true,
                Some((length, None)) if length <= cursor.next => {}
                Some(_) => {
                    let account = found.and_then(Stream::account_and_vocabulary).map(|it| it.0);
                    by_account.entry(account).or_default().push(stream);
                }
            }
        }
        updates.committed = share_batch(&state, &mut self.cursors, by_account, self.batches);
        self.batches += 1;
        drop(state);
        let ended = updates.committed.iter().filter(|committed| committed.end.is_some());
        for stream in ended.map(|it| it.stream).chain(updates.gone.iter().copied()) {
            self.cursors.remove(&stream);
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
    by_account: BTreeMap<Option<AccountId>, Vec<StreamId>>,
    batch: u64,
) -> Vec<Committed> {
    let share = TOKENS_AT_ONCE.div_ceil(by_account.len().max(1));
    let mut all = Vec::new();
    for mut streams in by_account.into_values() {
        streams.sort_by_key(|stream| cursors[stream].last_read);
        let mut room = share;
        for stream in streams {
            let cursor = cursors.get_mut(&stream).expect("it is followed");
            let Some(committed) = Committed::read(state, stream, cursor.key, cursor.next, room)
            else {
                continue;
            };
            (cursor.next, cursor.last_read) =
                (committed.from + committed.excerpt.tokens.len(), Some(batch));
            room = room.saturating_sub(committed.weight());
            all.push(committed);
            if room == 0 {
                break;
            }
        }
    }
    all
}

async fn catch_up(replica: Replica) {
    while replica.catch_up().await.is_err() {
        sleep(PAUSE_AFTER_FAILURE).await;
    }
}
