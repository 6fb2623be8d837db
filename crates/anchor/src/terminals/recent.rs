//! The terminals that this anchor has heard from lately, and which of them the ledger should be told of.
//! Nothing here waits or reads a clock. Times are in milliseconds since 1970.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use ledger::TerminalList;
use protocol::JoinTokenId;
use protocol::drafting::DrafterId;
use protocol::report::PeerStats;
use protocol::terminals::{
    Absence, ListRow, PAGE_ROWS, Presence, Retirement, Sighting, Terminal, TerminalId, TokenBatch,
};
use protocol::usage::BatchId;
use speculation::PeerId;

use super::entry::{Connection, Entry, REFRESH_MS};

/// Peers leave an anchor that has been silent for this long.
const STALL_MS: u64 = 3_000;
/// A peer's last draft tokens may be accepted this long after it has left, if passes are slow.
const LAST_TOKENS_MS: u64 = 30_000;
/// A terminal that has not joined checks in once a minute.
const CHECK_IN_MS: u64 = 70_000;
/// A terminal that has not been seen for this long is taken to have been retired.
pub(super) const RETIRE_AFTER: Duration = Duration::from_secs(90 * 24 * 3_600);
/// How many of the ledger's rows are looked at for each batch.
const SWEEP_ROWS: usize = 128;

/// Who a peer says that it is.
#[derive(Clone)]
pub(crate) struct Introduction {
    pub(crate) id: TerminalId,
    /// How many names are remembered for its join token.
    pub(crate) max_names: u32,
    pub(crate) name: String,
    pub(crate) version: String,
    /// Whether it is of a release that checks in when a patron sits down. Others only hang up.
    pub(crate) gives_notice: bool,
}

/// What the pass loop has measured of its peers.
#[derive(Default)]
pub(crate) struct PoolSample {
    pub(crate) peers: Vec<(PeerId, PeerStats)>,
    /// Each peer's draft tokens that have been accepted since the last sample.
    pub(crate) accepted_tokens: BTreeMap<PeerId, u64>,
}

#[derive(Default)]
pub(super) struct Recent {
    /// The ledger's list, as it was a moment ago.
    pub(super) saved: TerminalList,
    entries: BTreeMap<TerminalId, Entry>,
    /// How many entries each join token has.
    names: BTreeMap<JoinTokenId, u32>,
    /// Each connection's terminal. It is kept until the pool has reported the connection's last tokens.
    terminal_of: BTreeMap<PeerId, TerminalId>,
    /// When each of those connections was last in the pool.
    pooled_ms: BTreeMap<PeerId, u64>,
    first_sampled_ms: Option<u64>,
    sampled_ms: Option<u64>,
    /// When a sample last came after a gap, which shows that this anchor had stalled.
    stall_ended_ms: Option<u64>,
    /// The last of the ledger's rows whose age has been looked at.
    swept_to: Option<TerminalId>,
    /// The number of the latest batch of sightings.
    pub(super) batch_number: u64,
    /// The tokens in that batch, which the ledger may not have yet.
    batch_tokens: Vec<(TerminalId, u64)>,
}

impl Recent {
    /// Notes why a peer is not joining.
    pub(super) fn hear(&mut self, peer: Introduction, absence: Absence, now_ms: u64) {
        if self.entries.contains_key(&peer.id) || self.has_room(peer.id, peer.max_names, 1) {
            self.enter(peer, now_ms).terminal.absence = absence;
        }
    }

    /// A peer that has joined is listed even if its join token has no room, since `--max-peers` bounds those.
    pub(super) fn join(&mut self, connection: PeerId, peer: Introduction, now_ms: u64) {
        self.terminal_of.insert(connection, peer.id);
        let entry = self.enter(peer, now_ms);
        entry.terminal.absence = Absence::Connecting;
        let (version, drafter) = (entry.terminal.version.clone(), String::new());
        entry.connections.push(Connection { id: connection, version, drafter, stats: None });
    }

    pub(super) fn leave(&mut self, connection: PeerId, absence: Absence, now_ms: u64) {
        let (id, has_stalled) = (self.terminal_of[&connection], self.has_just_stalled(now_ms));
        let entry = self.entries.get_mut(&id).expect("an entry outlives its connections");
        entry.connections.retain(|other| other.id != connection);
        if has_stalled {
            entry.terminal.absence = Absence::Unknown;
        } else if !entry.has_just_given_notice(now_ms) {
            (entry.terminal.absence, entry.terminal.last_seen_ms) = (absence, now_ms);
            if entry.may_have_left_for_a_patron() {
                entry.terminal.last_seen_ms = entry.written_ms;
            }
        }
        let max_names = entry.max_names;
        if entry.connections.is_empty() && !self.has_room(id, max_names, 0) {
            self.remove(id);
        }
    }

    /// After a stall, connections that seem open may have ended long ago, through no fault of the peers'.
    fn has_just_stalled(&self, now_ms: u64) -> bool {
        let is_overdue = self.sampled_ms.is_some_and(|ms| now_ms.abs_diff(ms) > STALL_MS);
        is_overdue || self.stall_ended_ms.is_some_and(|ms| now_ms.abs_diff(ms) < 2 * STALL_MS)
    }

    /// Takes in what the pool has measured. This is to be called about once a second.
    pub(super) fn take_sample(
        &mut self,
        sample: PoolSample,
        name_of: impl Fn(DrafterId) -> String,
        now_ms: u64,
    ) {
        self.first_sampled_ms.get_or_insert(now_ms);
        if self.sampled_ms.replace(now_ms).is_some_and(|ms| now_ms.abs_diff(ms) > STALL_MS) {
            self.stall_ended_ms = Some(now_ms);
        }
        let has_stalled = self.has_just_stalled(now_ms);
        let pool = BTreeMap::from_iter(sample.peers);
        self.pooled_ms.extend(pool.keys().map(|&connection| (connection, now_ms)));
        self.pooled_ms.retain(|_, ms| now_ms.abs_diff(*ms) < LAST_TOKENS_MS);
        self.terminal_of.retain(|connection, id| {
            let Some(entry) = self.entries.get_mut(id) else { return false };
            entry.terminal.tokens += sample.accepted_tokens.get(connection).unwrap_or(&0);
            let stats = pool.get(connection).copied();
            let Some(open) = entry.connections.iter_mut().find(|it| it.id == *connection) else {
                return self.pooled_ms.contains_key(connection);
            };
            open.stats = stats;
            if let Some(drafter) = stats.and_then(|it| it.drafter) {
                open.drafter = name_of(drafter);
                entry.terminal.drafter.clone_from(&open.drafter);
            }
            if !has_stalled {
                entry.terminal.last_seen_ms = now_ms;
            }
            true
        });
    }

    pub(super) fn hasten_tokens(&mut self) {
        self.entries.values_mut().for_each(|entry| entry.is_hastened = entry.terminal.tokens > 0);
    }

    pub(super) fn has_hastened_tokens(&self) -> bool {
        self.entries.values().any(|entry| entry.is_hastened)
    }

    /// The tokens that are in no batch yet.
    pub(super) fn unsent_tokens(&self) -> impl Iterator<Item = (TerminalId, u64)> {
        self.entries.iter().map(|(&id, entry)| (id, entry.terminal.tokens)).filter(|it| it.1 > 0)
    }

    /// The batches that would give the ledger every token, if this process, the `sender`, ended now.
    pub(super) fn last_batches(&self, sender: u64) -> Vec<TokenBatch> {
        let numbered =
            (self.batch_number..).zip([self.batch_tokens.clone(), self.unsent_tokens().collect()]);
        let batches =
            numbered.map(|(number, tokens)| TokenBatch { id: BatchId { sender, number }, tokens });
        batches.filter(|batch| !batch.tokens.is_empty()).collect()
    }

    /// The next batch, which has up to `limit` rows. The ledger must have confirmed the last one. Join
    /// tokens take turns, so that none can delay another's. An anchor that `is_stopping` holds back nothing.
    pub(super) fn take_sightings(
        &mut self,
        limit: usize,
        is_stopping: bool,
        now_ms: u64,
    ) -> Vec<Sighting> {
        let (mut due, mut finished) = (Vec::new(), Vec::new());
        for (&id, entry) in &mut self.entries {
            let saved = self.saved.get(id);
            if saved.is_none() && self.saved.names(id.token) >= entry.max_names {
                entry.is_hastened = false;
                finished.extend(entry.connections.is_empty().then_some(id));
            } else if entry.is_due(saved, is_stopping, now_ms) {
                due.push((id.token, entry.written_ms, id));
            } else if entry.is_finished(now_ms) {
                finished.push(id);
            }
        }
        finished.into_iter().for_each(|id| self.remove(id));
        due.sort();
        let queues = due.chunk_by(|one, other| one.0 == other.0);
        let mut turns = Vec::from_iter(queues.flat_map(|queue| queue.iter().enumerate()));
        turns.sort_by_key(|&(turn, _)| turn);
        let take = |(_, &(.., id)): (_, &(_, _, _))| {
            let entry = self.entries.get_mut(&id).expect("it is due");
            Sighting { id, max_names: entry.max_names, terminal: entry.take_row(now_ms) }
        };
        let sightings = Vec::from_iter(turns.into_iter().take(limit).map(take));
        let tokens = sightings.iter().map(|it| (it.id, it.terminal.tokens));
        self.batch_tokens = tokens.filter(|it| it.1 > 0).collect();
        self.batch_number += 1;
        sightings
    }

    /// Looks through the next few of the ledger's rows. `now` is the time by the ledger's clock.
    pub(super) fn find_expired(&mut self, now: Duration) -> Vec<Retirement> {
        let mut expired = Vec::new();
        for (id, terminal, written) in self.saved.after(self.swept_to.take()).take(SWEEP_ROWS) {
            if now.saturating_sub(written) >= RETIRE_AFTER {
                expired.push(Retirement { id, last_seen_ms: terminal.last_seen_ms });
            }
            self.swept_to = Some(id);
        }
        expired
    }

    pub(super) fn page(&self, after: Option<TerminalId>, now_ms: u64) -> Vec<ListRow> {
        let entries = self.entries.range((after.map_or(Unbounded, Excluded), Unbounded));
        let heard = entries.take(PAGE_ROWS).flat_map(|(&id, entry)| entry.to_rows(id, now_ms));
        let mut rows = Vec::from_iter(heard);
        if self.first_sampled_ms.is_none_or(|ms| now_ms.abs_diff(ms) < CHECK_IN_MS) {
            rows.extend(self.awaited(after, now_ms).take(PAGE_ROWS));
            rows.sort_by_key(|row| row.id);
        }
        // The next page begins after the last name, so this one must have all of that name's rows.
        if let Some(last) = rows.get(PAGE_ROWS - 1).map(|row| row.id) {
            rows.retain(|row| row.id <= last);
        }
        rows
    }

    /// The terminals that may have been paused when this anchor started. No disk records a pause, so it
    /// cannot tell them from missing ones until they have had time to check in.
    fn awaited(&self, after: Option<TerminalId>, now_ms: u64) -> impl Iterator<Item = ListRow> {
        let may_be_paused = self.saved.after(after).filter(move |(id, saved, _)| {
            let is_recent = now_ms.abs_diff(saved.last_seen_ms) < 2 * REFRESH_MS;
            is_recent && saved.absence == Absence::Unknown && !self.entries.contains_key(id)
        });
        may_be_paused.map(|(id, saved, _)| ListRow {
            id,
            terminal: Terminal { tokens: 0, ..saved.clone() },
            presence: Presence::Waiting,
        })
    }

    pub(super) fn forget(&mut self, retirements: &[Retirement], now_ms: u64) {
        for &Retirement { id, last_seen_ms } in retirements {
            // This anchor may still expect a terminal back that another has heard from since.
            let is_retired = |entry: &Entry| match entry.presence(now_ms) {
                Presence::Gone => entry.terminal.last_seen_ms <= last_seen_ms,
                _ => entry.connections.is_empty() && entry.terminal.last_seen_ms < last_seen_ms,
            };
            if self.entries.get(&id).is_some_and(is_retired) {
                self.remove(id);
            }
        }
    }

    /// Whether a terminal may have an entry with no connection, if that would add `added` entries.
    fn has_room(&self, id: TerminalId, max_names: u32, added: u32) -> bool {
        let here = self.names.get(&id.token).unwrap_or(&0) + added;
        self.saved.get(id).is_some() || here <= max_names && self.saved.names(id.token) < max_names
    }

    fn enter(&mut self, peer: Introduction, now_ms: u64) -> &mut Entry {
        let Introduction { id, max_names, name, version, gives_notice } = peer;
        let entry = self.entries.entry(id).or_insert_with(|| {
            *self.names.entry(id.token).or_default() += 1;
            Entry::new(Terminal { name, ..Terminal::default() }, max_names, now_ms)
        });
        (entry.terminal.version, entry.terminal.last_seen_ms) = (version, now_ms);
        entry.gives_notice = gives_notice;
        entry
    }

    fn remove(&mut self, id: TerminalId) {
        self.entries.remove(&id);
        self.names.entry(id.token).and_modify(|count| *count -= 1);
    }
}
