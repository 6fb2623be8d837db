//! A ledger's state in format 9's layout, and the rules that both formats share.
//!
//! Most commands took effect only if the state had not changed since they were made. So the replay
//! must also follow the anchors' sessions and the streams' epochs, although neither is inherited.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::Deserialize;

use super::expiring::{Charges, ENTRY_BYTES, Entry, Expired, Expiring};
use super::keys::Grants;
use super::liveness::{Delivery, Liveness};
use super::readers::Readers;
use super::records::{Append, End, Ended, Page, Privacy, Refusal, Request, Running};
use super::settings::{Changes, Roster, Target};
use super::{
    AccountId, AnchorId, ChatId, Epoch, GatewayId, Skip, StreamId, Variant, choices, completion,
};

/// The account of all patrons whose addresses are not known. Every patron's account has this bit.
const PATRONS: AccountId = 1 << 63;

/// An anchor's load, and what it said of its peers.
pub(crate) type Load = (u32, [f32; 7], u64, u32, f32, Variant, Option<[u8; 32]>);
/// The latest crash, the latest outage, and the latest end of a stream.
pub(crate) type Incidents = (Duration, Duration, Option<Duration>);
pub(crate) type Terminals = Vec<(AnchorId, Vec<(u64, u32)>)>;
type Backstops = (Vec<(u32, Duration)>, Duration, Vec<(Duration, Duration)>);

#[derive(Default, Deserialize)]
pub(crate) struct State {
    #[serde(skip)]
    pub(crate) is_format_5: bool,
    pub(crate) now: Duration,
    /// The clock by which records expire.
    pub(crate) retention_now: Duration,
    _backstops: Skip<Backstops>,
    /// The term and the leader of the latest decisions.
    pub(crate) leader: Option<(u64, AnchorId)>,
    pub(crate) anchors: BTreeMap<AnchorId, Anchor>,
    _incidents: Skip<Incidents>,
    pub(crate) pending: Vec<Request>,
    pub(crate) submissions: u64,
    _refusals: Skip<Expiring<StreamId, Refusal>>,
    pub(crate) running: BTreeMap<StreamId, Running>,
    _running_charges: Skip<Charges>,
    pub(crate) ended: Expiring<StreamId, Ended>,
    /// The abandoned streams that gateways have asked for.
    pub(crate) revivals: BTreeSet<StreamId>,
    /// The gateways that may have a client for each running or abandoned stream.
    pub(crate) holders: BTreeMap<StreamId, BTreeSet<GatewayId>>,
    pub(crate) gateways: BTreeMap<GatewayId, Liveness>,
    /// The gateways that may have yet to fetch the end of a finished reply.
    pub(crate) undelivered: BTreeMap<GatewayId, Delivery>,
    _last_deliveries: Skip<(Option<Duration>, Duration)>,
    pub(crate) unstored: BTreeMap<StreamId, Readers>,
    /// What has been erased or has expired, by its [`completion`].
    pub(crate) tombstones: Expiring<StreamId, ()>,
    _tombstones_to_come: Skip<Charges>,
    pub(crate) private_chats: Expiring<ChatId, Privacy>,
    pub(crate) grants: Grants,
    pub(crate) roster: Roster,
    _terminals: Skip<Terminals>,
    pub(crate) target: Target,
    pub(crate) page: Page,
    pub(crate) changes: Changes,
}

#[derive(Default, Deserialize)]
pub(crate) struct Anchor {
    _identity: Skip<(AnchorId, String)>,
    pub(crate) alive: bool,
    pub(crate) draining: bool,
    leaving: bool,
    _stream_count: Skip<u32>,
    session: u64,
    _start: Skip<(bool, Option<Duration>, u64)>,
    heartbeats: u64,
    pub(crate) heard: Duration,
    _work: Skip<(Load, Vec<StreamId>, u64)>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
pub(crate) enum Intent {
    Stay,
    HandOver,
    Leave,
}

#[derive(Deserialize)]
pub(crate) enum AnchorChange {
    Drain,
    Resume,
    Forget,
}

#[derive(Deserialize)]
pub(crate) enum Records {
    EndedStreams,
    Tombstones,
    Refusals,
    PrivateChats,
}

/// The rules for anchors.
impl State {
    /// Returns false if the round is from an earlier leader, and so is ignored.
    pub(crate) fn begin_round(&mut self, leader: AnchorId, term: u64, elapsed: Duration) -> bool {
        let is_current = self.leader.is_none_or(|(latest, _)| latest <= term);
        if is_current {
            self.leader = Some((term, leader));
            self.now += elapsed;
            self.retention_now += elapsed;
        }
        is_current
    }

    pub(crate) fn session(&self, anchor: AnchorId) -> Option<u64> {
        self.anchors.get(&anchor).filter(|it| it.alive).map(|it| it.session)
    }

    pub(crate) fn is_alone(&self, anchor: AnchorId) -> bool {
        !self
            .anchors
            .iter()
            .any(|(&id, it)| id != anchor && it.alive && !it.draining && !it.leaving)
    }

    pub(crate) fn begin_session(&mut self, id: AnchorId) {
        self.end_session(id);
        let anchor = self.anchors.entry(id).or_default();
        (anchor.alive, anchor.leaving) = (true, false);
        anchor.session += 1;
        self.hear(id, Intent::Stay);
    }

    pub(crate) fn hear(&mut self, id: AnchorId, intent: Intent) {
        let anchor = self.anchors.entry(id).or_default();
        anchor.heartbeats += 1;
        anchor.heard = self.now;
        anchor.leaving |= intent != Intent::Stay;
        if intent == Intent::Leave {
            self.end_session(id);
        }
    }

    pub(crate) fn end_session(&mut self, id: AnchorId) {
        self.anchors.entry(id).and_modify(|anchor| anchor.alive = false);
        self.running.values_mut().for_each(|stream| stream.orphaned |= stream.owner == id);
    }

    pub(crate) fn evict(&mut self, id: AnchorId, heartbeats: u64) {
        if self.anchors.get(&id).is_some_and(|it| it.alive && it.heartbeats == heartbeats) {
            self.end_session(id);
        }
    }

    pub(crate) fn change_anchor(&mut self, id: AnchorId, change: AnchorChange) {
        let is_alone = self.is_alone(id);
        let Some(anchor) = self.anchors.get_mut(&id) else { return };
        match change {
            AnchorChange::Drain => anchor.draining |= !is_alone,
            AnchorChange::Resume => anchor.draining = false,
            AnchorChange::Forget if self.running.values().any(|it| it.owner == id) => {}
            AnchorChange::Forget => drop(self.anchors.remove(&id)),
        }
    }
}

/// The rules for streams.
impl State {
    /// The digest of a running or ended stream's request.
    pub(crate) fn body(&self, stream: StreamId) -> Option<[u8; 16]> {
        let running = self.running.get(&stream).map(|it| it.request.body);
        running.or(self.ended.get(stream).map(|it| it.body))
    }

    pub(crate) fn is_erased(&self, stream: StreamId) -> bool {
        self.tombstones.get(completion(stream)).is_some()
    }

    pub(crate) fn add_pending(&mut self, request: Request) {
        if self.pending.iter().all(|it| it.stream != request.stream) {
            self.pending.push(request);
        }
    }

    pub(crate) fn take_pending(&mut self, stream: StreamId) -> Option<Request> {
        let index = self.pending.iter().position(|request| request.stream == stream)?;
        Some(self.pending.remove(index))
    }

    /// Takes a request that is to be admitted, and makes it as private as its chat has ever been.
    pub(crate) fn take_to_admit(&mut self, stream: StreamId, owner: AnchorId) -> Option<Request> {
        self.session(owner)?;
        let request = self.take_pending(stream)?;
        let of_chat = self.private_chats.get(request.chat).copied().unwrap_or_default();
        Some(Request { privacy: request.privacy.max(of_chat), ..request })
    }

    pub(crate) fn remember_privacy(&mut self, request: &Request, account: AccountId) {
        let entry = self.entry(request.privacy, account, ENTRY_BYTES);
        self.private_chats.insert(request.chat, entry);
    }

    pub(crate) fn in_epoch(&mut self, stream: StreamId, epoch: Epoch) -> Option<&mut Running> {
        self.running.get_mut(&stream).filter(|stream| stream.epoch == epoch)
    }

    pub(crate) fn migrate(&mut self, id: StreamId, epoch: Epoch, owner: AnchorId) -> Option<()> {
        self.session(owner)?;
        let stream = self.in_epoch(id, epoch)?;
        (stream.owner, stream.orphaned, stream.epoch) = (owner, false, epoch + 1);
        Some(())
    }

    pub(crate) fn append(&mut self, anchor: AnchorId, append: Append) {
        let (id, finish) = (append.stream, append.finish);
        let Some(stream) = self.in_epoch(id, append.epoch).filter(|it| it.owner == anchor) else {
            return;
        };
        if !stream.append(append) {
            stream.epoch += 1;
        } else if let Some((finish, counts)) = finish {
            self.end(id, End::Finished(finish, counts));
        }
    }

    pub(crate) fn note_follower(&mut self, stream: StreamId) {
        self.running.entry(stream).and_modify(|stream| stream.followed = self.now);
    }

    pub(crate) fn end(&mut self, id: StreamId, end: End) {
        let Some(stream) = self.running.remove(&id) else { return drop(self.take_pending(id)) };
        let (account, ended) = (stream.request.account, stream.into_ended(end));
        let bytes = ended.bytes(self.is_format_5);
        self.ended.insert(id, self.entry(ended, account, bytes));
        if !self.is_format_5 {
            self.tell_holders(id, end);
        }
    }

    /// Erases all the choices of a completion. If there are none, `asker` pays for the tombstone.
    pub(crate) fn erase(&mut self, stream: StreamId, asker: AccountId) {
        let mut account = self.tombstones.account(completion(stream)).unwrap_or(asker);
        for choice in choices(stream) {
            self.end(choice, End::Cancelled);
            account = self.ended.remove(choice).map_or(account, |entry| entry.account);
        }
        choices(stream).for_each(|choice| self.leave_tombstone(choice, account));
    }

    pub(crate) fn expire(&mut self, records: Records, expired: Expired) {
        match records {
            Records::EndedStreams => {
                for (stream, account) in self.ended.expire(expired) {
                    self.leave_tombstone(stream, account);
                }
            }
            Records::Tombstones => drop(self.tombstones.expire(expired)),
            Records::PrivateChats => drop(self.private_chats.expire(expired)),
            Records::Refusals => {}
        }
    }

    fn leave_tombstone(&mut self, stream: StreamId, account: AccountId) {
        self.unstored.remove(&stream);
        self.holders.remove(&stream);
        let bytes = if self.is_format_5 { ENTRY_BYTES } else { 320 };
        self.tombstones.insert(completion(stream), self.entry((), self.blur(account), bytes));
    }

    /// The account of a record that outlives its stream, and so must not give a patron's address away.
    pub(crate) fn blur(&self, account: AccountId) -> AccountId {
        match account {
            ..=PATRONS => account,
            _ if self.is_format_5 => PATRONS,
            _ => PATRONS | account & 0x1fe | 1,
        }
    }

    pub(crate) fn entry<V>(&self, value: V, account: AccountId, bytes: u64) -> Entry<V> {
        Entry { value, account, bytes, written: self.retention_now, is_spared: false }
    }
}
