//! The running streams, with totals of their load that are kept up to date as they change.
//!
//! Placement needs each anchor's and each account's load for every request. Adding those up from
//! 4,000 streams would take milliseconds each time, during which no entry could be applied. The
//! totals are derived from the streams, so they are left out of snapshots and digests.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut, Index};

use protocol::integrity::verify;
use protocol::{AccountId, AnchorId, Privacy, StreamId};
use serde::{Deserialize, Serialize, Serializer};

use super::running::Running;
use crate::decision::Placement;
use crate::state::checksums::{Edit, Guarded};

type Streams = BTreeMap<StreamId, Guarded<Running>>;

/// It can be read as a map, but changed only through methods that keep the totals right.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(from = "Streams")]
pub(crate) struct RunningStreams {
    streams: Streams,
    /// A second copy of the map's keys, so that a stream which faulty memory has hidden is noticed.
    ids: BTreeSet<StreamId>,
    totals: Totals,
}

/// Sums over the running streams. No map here has an entry for nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Totals {
    /// The size of the KV blocks in which reservations are counted.
    pub block_tokens: u64,
    pub accounts: BTreeMap<AccountId, Sum>,
    /// The streams of each owner. Orphans are left out.
    pub owners: BTreeMap<AnchorId, Owned>,
    pub orphans: BTreeSet<StreamId>,
    pub mirrored_streams: u64,
    /// How many streams there are with each size of reservation.
    reservations: BTreeMap<u64, u64>,
}

/// The load of some streams, in tokens.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Sum {
    pub streams: u64,
    pub context: u64,
    /// The KV cache that the streams reserve, counted as if they shared no prefix.
    pub reserved: u64,
}

/// Sums over the streams of one anchor.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Owned {
    pub by_privacy: BTreeMap<Privacy, Sum>,
    /// The total length of its streams, for each of their standbys, and for those that have none.
    pub copies: BTreeMap<Option<AnchorId>, u64>,
    /// The total length of its streams that are not mirrored yet.
    pub unmirrored: u64,
    /// How many streams each account has decoding there.
    pub decoding: BTreeMap<AccountId, u64>,
    /// The streams that wait for their first token there, or are still echoing their prompts.
    pub waiting: BTreeSet<StreamId>,
}

/// All that the totals depend on, of one stream.
#[derive(Clone, Copy, PartialEq)]
struct Summary {
    id: StreamId,
    account: AccountId,
    privacy: Privacy,
    placement: Placement,
    orphaned: bool,
    mirrored: bool,
    waiting: bool,
    context: u64,
}

/// A stream that is being changed. The totals catch up when this is dropped.
pub(in crate::state) struct StreamMut<'a> {
    stream: Edit<'a, Running>,
    before: Summary,
    totals: &'a mut Totals,
}

impl RunningStreams {
    /// Adds the totals up afresh, with reservations in whole blocks of `block_tokens`.
    pub(in crate::state) fn recount(&mut self, block_tokens: u64) {
        self.totals = Totals { block_tokens, ..Totals::default() };
        self.streams.values().for_each(|it| self.totals.count(it, Summary::of(it), 1));
    }

    pub(crate) fn totals(&self) -> &Totals {
        &self.totals
    }

    pub(crate) fn get(&self, id: &StreamId) -> Option<&Running> {
        let stream = self.streams.get(id);
        verify(stream.is_some() == self.ids.contains(id));
        stream.map(Deref::deref)
    }

    pub(crate) fn len(&self) -> usize {
        self.streams.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.streams.is_empty()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (&StreamId, &Running)> {
        self.streams.iter().map(|(id, stream)| (id, &**stream))
    }

    pub(crate) fn values(&self) -> impl Iterator<Item = &Running> {
        self.iter().map(|(_, stream)| stream)
    }

    /// Stops this node if a stream's record has gone bad.
    pub(in crate::state) fn verify(&self, id: StreamId) {
        self.streams.get(&id).map(Guarded::verified);
    }

    pub(crate) fn contains_key(&self, id: &StreamId) -> bool {
        self.get(id).is_some()
    }

    pub(in crate::state) fn insert(&mut self, stream: Running) {
        self.remove(stream.request.stream);
        self.ids.insert(stream.request.stream);
        self.totals.count(&stream, Summary::of(&stream), 1);
        self.streams.insert(stream.request.stream, Guarded::new(stream));
    }

    pub(in crate::state) fn remove(&mut self, id: StreamId) -> Option<Running> {
        let stream = self.streams.remove(&id).map(Guarded::into_verified);
        verify(stream.is_some() == self.ids.remove(&id));
        stream.inspect(|it| self.totals.count(it, Summary::of(it), -1))
    }

    pub(in crate::state) fn get_mut(&mut self, id: StreamId) -> Option<StreamMut<'_>> {
        let stream = self.streams.get_mut(&id);
        verify(stream.is_some() == self.ids.contains(&id));
        Some(StreamMut::new(stream?, &mut self.totals))
    }

    pub(in crate::state) fn change_each(&mut self, mut change: impl FnMut(&mut Running)) {
        for stream in self.streams.values_mut() {
            change(&mut StreamMut::new(stream, &mut self.totals));
        }
    }

    /// Lets a test change the map and nothing else, as faulty memory would.
    #[cfg(test)]
    pub(in crate::state) fn damage(&mut self) -> &mut Streams {
        &mut self.streams
    }
}

impl Totals {
    /// The largest reservation of any running stream.
    pub(crate) fn largest_reservation(&self) -> u64 {
        self.reservations.last_key_value().map_or(0, |(&tokens, _)| tokens)
    }

    /// Adds a stream if `sign` is 1, and subtracts it if `sign` is -1.
    fn count(&mut self, stream: &Running, summary: Summary, sign: i64) {
        let Summary { id, account, placement, .. } = summary;
        let reserved = stream.request.reservation(self.block_tokens);
        update(&mut self.reservations, reserved, |streams| add(streams, sign));
        add(&mut self.mirrored_streams, sign * i64::from(summary.mirrored));
        self.add_tokens(summary, sign, sign * summary.context as i64, sign * reserved as i64);
        let list = |streams: &mut BTreeSet<StreamId>| match sign {
            1 => _ = streams.insert(id),
            _ => _ = streams.remove(&id),
        };
        if summary.orphaned {
            return list(&mut self.orphans);
        }
        let owned = self.owners.entry(placement.owner).or_default();
        match summary.waiting {
            true => list(&mut owned.waiting),
            false => update(&mut owned.decoding, account, |streams| add(streams, sign)),
        }
        if owned.by_privacy.is_empty() {
            self.owners.remove(&placement.owner);
        }
    }

    /// Changes the sums of tokens that a stream is counted in.
    fn add_tokens(&mut self, summary: Summary, streams: i64, context: i64, reserved: i64) {
        let hold = |sum: &mut Sum| {
            add(&mut sum.streams, streams);
            add(&mut sum.context, context);
            add(&mut sum.reserved, reserved);
        };
        update(&mut self.accounts, summary.account, hold);
        if summary.orphaned {
            return;
        }
        let owned = self.owners.entry(summary.placement.owner).or_default();
        update(&mut owned.by_privacy, summary.privacy, hold);
        update(&mut owned.copies, summary.placement.standby, |tokens| add(tokens, context));
        add(&mut owned.unmirrored, if summary.mirrored { 0 } else { context });
    }
}

fn add(sum: &mut u64, change: i64) {
    *sum = sum.checked_add_signed(change).expect("only what was added is subtracted");
}

/// Changes one entry of a map that holds no default values.
fn update<K: Ord, V: Default + PartialEq>(
    map: &mut BTreeMap<K, V>,
    key: K,
    change: impl FnOnce(&mut V),
) {
    let mut entry = match map.entry(key) {
        Entry::Occupied(entry) => entry,
        vacant => vacant.insert_entry(V::default()),
    };
    change(entry.get_mut());
    if *entry.get() == V::default() {
        entry.remove();
    }
}

impl Summary {
    fn of(stream: &Running) -> Self {
        Self {
            id: stream.request.stream,
            account: stream.request.account,
            privacy: stream.expected_privacy(),
            placement: stream.placement,
            orphaned: stream.orphaned,
            mirrored: stream.mirrored,
            waiting: stream.wait.is_some() || stream.unechoed_tokens() > 0,
            context: stream.text_tokens(),
        }
    }
}

impl<'a> StreamMut<'a> {
    fn new(stream: &'a mut Guarded<Running>, totals: &'a mut Totals) -> Self {
        Self { before: Summary::of(stream), stream: stream.edit(), totals }
    }
}

impl Drop for StreamMut<'_> {
    fn drop(&mut self) {
        let (before, after) = (self.before, Summary::of(&self.stream));
        if after != (Summary { context: after.context, ..before }) {
            self.totals.count(&self.stream, before, -1);
            self.totals.count(&self.stream, after, 1);
        } else if after.context != before.context {
            // Nearly every change is an append, which does nothing but lengthen the text.
            self.totals.add_tokens(after, 0, after.context as i64 - before.context as i64, 0);
        }
    }
}

impl Deref for StreamMut<'_> {
    type Target = Running;

    fn deref(&self) -> &Running {
        &self.stream
    }
}

impl DerefMut for StreamMut<'_> {
    fn deref_mut(&mut self) -> &mut Running {
        &mut self.stream
    }
}

impl Index<&StreamId> for RunningStreams {
    type Output = Running;

    fn index(&self, id: &StreamId) -> &Running {
        &self.streams[id]
    }
}

impl From<Streams> for RunningStreams {
    fn from(streams: Streams) -> Self {
        let ids = streams.keys().copied().collect();
        let mut running = Self { streams, ids, totals: Totals::default() };
        running.recount(0);
        running
    }
}

impl Serialize for RunningStreams {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        verify(self.streams.keys().eq(&self.ids));
        self.streams.serialize(serializer)
    }
}
