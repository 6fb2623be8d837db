//! What this anchor has yet to tell the ledger, such as tokens to commit. A stream's tokens are
//! merged into one entry, however long they wait. Clients never read from here: they get only
//! committed tokens, through a [`Follower`](crate::Follower).

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::{Mutex, MutexGuard};

use model::MAX_TOP_LOGPROBS;
use protocol::{AnchorId, Append, Epoch, LoadReport, PeerSupply, Position, StreamId};
use tokio::sync::Notify;

use crate::command::{Heartbeat, Load};
use crate::text::reply_bytes;

/// How far an anchor may run ahead of the ledger: about 260,000 tokens, or 5,000 with log
/// probabilities. While commits keep up, the outbox holds the tokens of one pass at most.
const MOST_WAITING_BYTES: u64 = 1 << 20;
/// The most bytes of tokens in one heartbeat, which is one entry of the log. The rest wait for the
/// next heartbeat.
const MOST_BYTES_PER_HEARTBEAT: u64 = 2 * MOST_WAITING_BYTES;
/// The most cancellations that wait here. Further ones are dropped, which costs only compute.
const MOST_CANCELLATIONS: usize = 65_536;

#[derive(Default)]
pub(crate) struct Outbox {
    contents: Mutex<Contents>,
    urgent: Notify,
    first_tokens: Notify,
}

#[derive(Default)]
struct Contents {
    appends: BTreeMap<StreamId, Append>,
    /// A heartbeat has been taken, and its proposer has not come back for more.
    is_heartbeat_in_flight: bool,
    /// The streams whose first tokens have been sent ahead since it was taken.
    overtaking: BTreeSet<StreamId>,
    cancelled: BTreeSet<StreamId>,
    peers: PeerSupply,
    load: Load,
    /// The ledger's revision of this anchor's streams that the scheduler has been told of so far.
    handed_out: u64,
    mirrored: BTreeMap<StreamId, AnchorId>,
    /// How far the ledger has accepted the appends that were sent, until the pass loop has been told.
    committed: BTreeMap<(StreamId, Epoch), Position>,
}

impl Outbox {
    pub(crate) fn append(&self, appends: Vec<Append>) {
        if !appends.is_empty() {
            let mut contents = self.contents();
            if contents.is_heartbeat_in_flight && appends.iter().any(is_first) {
                self.first_tokens.notify_one();
            }
            contents.add(appends);
            self.urgent.notify_one();
        }
    }

    pub(crate) fn note_committed(&self, stream: StreamId, epoch: Epoch, end: Position) {
        let committed = &mut self.contents().committed;
        committed.entry((stream, epoch)).and_modify(|it| *it = end.max(*it)).or_insert(end);
    }

    pub(crate) fn take_committed(&self) -> BTreeMap<(StreamId, Epoch), Position> {
        take(&mut self.contents().committed)
    }

    pub(crate) fn is_backlogged(&self) -> bool {
        let bytes = |append: &Append| append.tokens.len() as u64 * bytes_per_token(append);
        self.contents().appends.values().map(bytes).sum::<u64>() >= MOST_WAITING_BYTES
    }

    pub(crate) fn cancel(&self, stream: StreamId) {
        self.contents().cancel(stream);
    }

    pub(crate) fn report_peers(&self, peers: PeerSupply) {
        self.contents().peers = peers;
    }

    pub(crate) fn handed_out(&self, revision: u64) {
        self.contents().handed_out = revision;
    }

    pub(crate) fn report_load(&self, report: LoadReport) {
        let mut contents = self.contents();
        contents.load = Load { report, revision: contents.handed_out };
    }

    pub(crate) fn report_mirrored(&self, stream: StreamId, standby: AnchorId) {
        self.contents().mirrored.insert(stream, standby);
    }

    /// Resolves when there are tokens to commit.
    pub(crate) async fn urgent(&self) {
        self.contents().is_heartbeat_in_flight = false;
        self.urgent.notified().await;
    }

    /// Moves as much as fits into a new heartbeat. The caller fills in the anchor, session and
    /// intent.
    pub(crate) fn take(&self) -> Heartbeat {
        let mut contents = self.contents();
        contents.is_heartbeat_in_flight = true;
        contents.overtaking.clear();
        let appends = contents.take_appends();
        if !contents.appends.is_empty() {
            self.urgent.notify_one();
        }
        Heartbeat {
            peers: contents.peers,
            load: contents.load,
            mirrored: take(&mut contents.mirrored).into_iter().collect(),
            appends,
            cancelled: take(&mut contents.cancelled).into_iter().collect(),
            ..Heartbeat::default()
        }
    }

    /// Waits for first tokens that have come while a heartbeat is in flight, and copies them into another.
    pub(crate) async fn first_tokens(&self) -> Heartbeat {
        loop {
            self.first_tokens.notified().await;
            let Contents { appends, overtaking, peers, load, .. } = &mut *self.contents();
            let mut copies = Contents::default();
            let is_new = |append: &&Append| is_first(append) && overtaking.insert(append.stream);
            copies.add(appends.values().filter(is_new).cloned());
            let appends = copies.take_appends();
            if !appends.is_empty() {
                return Heartbeat { peers: *peers, load: *load, appends, ..Heartbeat::default() };
            }
        }
    }

    /// Takes back the contents of a heartbeat that may not have been applied, so that they are sent
    /// again before anything newer.
    pub(crate) fn put_back(&self, heartbeat: Heartbeat) {
        let mut contents = self.contents();
        let since = take(&mut contents.appends);
        contents.add(heartbeat.appends.into_iter().chain(since.into_values()));
        for (stream, standby) in heartbeat.mirrored {
            contents.mirrored.entry(stream).or_insert(standby);
        }
        heartbeat.cancelled.into_iter().for_each(|stream| contents.cancel(stream));
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().expect("the outbox was left half changed")
    }
}

impl Contents {
    fn cancel(&mut self, stream: StreamId) {
        if self.cancelled.len() < MOST_CANCELLATIONS {
            self.cancelled.insert(stream);
        }
    }

    fn take_appends(&mut self) -> Vec<Append> {
        let (mut room, mut part) = (MOST_BYTES_PER_HEARTBEAT, None);
        let fits = |_: &StreamId, waiting: &mut Append| {
            let token_bytes = bytes_per_token(waiting);
            let (fitting, tokens) = ((room / token_bytes) as usize, waiting.tokens.len());
            room = room.saturating_sub(tokens as u64 * token_bytes);
            if (1..tokens).contains(&fitting) {
                part = Some(split_front(waiting, fitting));
            }
            fitting >= tokens
        };
        let mut taken = Vec::from_iter(self.appends.extract_if(.., fits).map(|(_, append)| append));
        taken.extend(part);
        taken
    }

    fn add(&mut self, appends: impl IntoIterator<Item = Append>) {
        for append in appends {
            match self.appends.get_mut(&append.stream) {
                Some(earlier) if earlier.epoch > append.epoch => {}
                Some(earlier) if earlier.epoch == append.epoch => {
                    let next = earlier.from + earlier.tokens.len();
                    assert_eq!(append.from, next, "an epoch's appends follow one another");
                    earlier.tokens.extend(append.tokens);
                    earlier.logprobs.extend(append.logprobs);
                    earlier.drafted_by.extend(append.drafted_by);
                    earlier.finish = append.finish;
                }
                _ => drop(self.appends.insert(append.stream, append)),
            }
        }
    }
}

fn is_first(append: &Append) -> bool {
    append.from.index() == 0
}

fn bytes_per_token(append: &Append) -> u64 {
    // Tokens may differ in how many alternatives they have, so each counts as having the most.
    reply_bytes(1, append.logprobs.first().map(|_| MAX_TOP_LOGPROBS.into()))
        + append.drafted_by.first().map_or(0, size_of_val) as u64
}

/// Removes the first `count` tokens of `append`, and returns them as an append of their own.
fn split_front(append: &mut Append, count: usize) -> Append {
    let Append { stream, epoch, from, cached_tokens, .. } = *append;
    append.from = from + count;
    let tokens = append.tokens.drain(..count).collect();
    let logprobs = append.logprobs.drain(..count.min(append.logprobs.len())).collect();
    let drafted_by = append.drafted_by.drain(..count.min(append.drafted_by.len())).collect();
    Append { stream, epoch, from, tokens, logprobs, drafted_by, finish: None, cached_tokens }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use model::Token;

    use super::*;

    fn append(epoch: u32, tokens: std::ops::Range<u32>) -> Vec<Append> {
        let (stream, epoch, from) = (StreamId(1), Epoch(epoch), Position(tokens.start));
        vec![Append {
            stream,
            epoch,
            from,
            tokens: tokens.map(Token).collect(),
            logprobs: Vec::new(),
            drafted_by: Vec::new(),
            finish: None,
            cached_tokens: 0,
        }]
    }

    #[test]
    fn a_failed_heartbeat_is_sent_again_ahead_of_newer_tokens() {
        let outbox = Outbox::default();
        outbox.append(append(0, 0..2));
        let failed = outbox.take();
        outbox.append(append(0, 2..3));
        outbox.append(append(0, 3..5));
        outbox.put_back(failed);
        assert_eq!(outbox.take().appends, append(0, 0..5));
    }

    #[test]
    fn a_first_token_overtakes_a_heartbeat_and_the_second_neither_overtakes_it_nor_waits_for_it() {
        let outbox = Outbox::default();
        outbox.take();
        outbox.append(append(0, 0..1));
        let first = outbox.first_tokens().now_or_never().unwrap();
        assert_eq!(first.appends, append(0, 0..1));
        outbox.append(append(0, 1..2));
        assert!(outbox.first_tokens().now_or_never().is_none());
        assert_eq!(outbox.take().appends, append(0, 0..2));
    }

    #[test]
    fn a_backlog_of_any_size_leaves_in_entries_that_fit() {
        let (outbox, tokens) = (Outbox::default(), 100_000);
        let logprobs = model::Logprobs { logprob: 0.0, top: [(Token(7), 0.0); 20].into() };
        let mut whole = append(0, 0..tokens).remove(0);
        whole.logprobs = vec![logprobs; tokens as usize];
        whole.finish = Some((model::Finish::Stop, Default::default()));
        outbox.append(vec![whole.clone()]);
        assert!(outbox.is_backlogged());
        let received = Outbox::default();
        while let heartbeat = outbox.take()
            && let [part] = &heartbeat.appends[..]
        {
            assert!(protocol::encode(&heartbeat).len() < 2 << 20);
            assert_eq!(part.finish.is_some(), part.from + part.tokens.len() == Position(tokens));
            received.append(heartbeat.appends);
        }
        assert!(received.contents().appends[&whole.stream] == whole);
        assert!(!outbox.is_backlogged());
    }

    #[test]
    fn a_newer_epoch_replaces_the_tokens_of_an_older_one() {
        let outbox = Outbox::default();
        outbox.append(append(0, 0..4));
        let failed = outbox.take();
        outbox.append(append(1, 2..3));
        outbox.put_back(failed);
        outbox.append(append(0, 4..5));
        assert_eq!(outbox.take().appends, append(1, 2..3));
    }
}
