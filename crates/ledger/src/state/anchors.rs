//! Which anchors are alive, what each has reported, and which streams each owns.

mod access;
mod roster;
mod terminals;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use protocol::integrity::checksum;
use protocol::operating::AdminError;
use protocol::versioned::Since;
use protocol::{AccessChoice, Address, AnchorId, PeerAccess, PeerSupply, Site, StreamId};
use serde::{Deserialize, Serialize};

pub(crate) use self::access::{AccessNews, AccessTable, Departed};
pub use self::roster::Roster;
use self::terminals::TerminalTable;
use super::checksums::Checksummed;
use super::clocks::Clocks;
use crate::command::{
    AnchorChange, Heartbeat, Intent, Join, Load, Session, TerminalClaim, TerminalCounts,
};

/// An anchor, as the other anchors see it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Which anchor.
    pub id: AnchorId,
    /// The site that it is on.
    pub site: Site,
    /// Where peers reach it.
    pub peer_address: Address,
    /// It has joined, and has neither left nor been evicted since.
    pub alive: bool,
    /// The operator wants it to have no streams and no peers.
    pub draining: bool,
    /// It has been asked to stop, and is handing its streams over.
    pub leaving: bool,
    /// How many running streams it owns.
    pub streams: u32,
}

impl Member {
    /// Whether it should be given streams and peers.
    pub fn is_available(&self) -> bool {
        self.alive && !self.draining && !self.leaving
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Anchor {
    pub member: Member,
    pub session: Session,
    /// Whether this session follows the eviction of the same process.
    pub after_eviction: bool,
    /// When this session began, by the ledger's clock, unless it is the anchor's first.
    pub returned: Option<Duration>,
    pub cache_tokens: u64,
    /// How many joins and heartbeats of this anchor have been applied.
    pub heartbeats: u64,
    /// When its latest join or heartbeat was applied, by the ledger's clock.
    pub heard: Duration,
    pub load: Load,
    pub peers: PeerSupply,
    pub streams: BTreeSet<StreamId>,
    /// Goes up whenever this anchor's streams, their epochs or their standbys change. A reader
    /// needs to look at the streams again only when it has.
    pub revision: u64,
}

/// The ledger version that added the [`AccessTable`].
const ACCESS_VERSION: u32 = 21;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Anchors {
    /// Every anchor that has joined and has not been removed.
    listed: BTreeMap<AnchorId, Anchor>,
    /// The term and the leader of the latest decisions.
    leader: Option<(u64, AnchorId)>,
    /// When an anchor was last evicted, or restarted without having left.
    last_crash: Duration,
    /// The latest time at which no anchor was available, by each of the two clocks.
    last_outage: (Duration, Duration),
    roster: Roster,
    terminals: TerminalTable,
    /// The generation of the ledger that an anchor last joined.
    pub(crate) generation: u64,
    access: Since<ACCESS_VERSION, AccessTable>,
}

impl super::Parts {
    /// `None` while the version in force has no such table.
    pub(crate) fn access_table(&self) -> Option<&AccessTable> {
        (self.version() >= ACCESS_VERSION).then_some(&self.anchors.access)
    }
}

impl Anchors {
    pub(crate) fn term(&self) -> Option<u64> {
        self.leader.map(|(term, _)| term)
    }

    pub(crate) fn leader(&self) -> Option<AnchorId> {
        self.leader.map(|(_, leader)| leader)
    }

    pub(crate) fn last_crash(&self) -> Duration {
        self.last_crash
    }

    pub(crate) fn last_outage(&self) -> Duration {
        self.last_outage.0
    }

    /// The end of the last outage, by the expiry clock.
    pub(crate) fn serving_since(&self) -> Duration {
        self.last_outage.1
    }

    pub(crate) fn roster(&self) -> &Roster {
        &self.roster
    }

    pub(crate) fn terminals(&self) -> &TerminalTable {
        &self.terminals
    }

    pub(crate) fn get(&self, anchor: AnchorId) -> Option<&Anchor> {
        self.listed.get(&anchor)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Anchor> {
        self.listed.values()
    }

    pub(crate) fn members(&self) -> impl Iterator<Item = &Member> {
        self.iter().map(|anchor| &anchor.member)
    }

    /// The session of an anchor that is alive.
    pub(crate) fn session(&self, anchor: AnchorId) -> Option<Session> {
        self.get(anchor).filter(|anchor| anchor.member.alive).map(|anchor| anchor.session)
    }

    pub(crate) fn revision(&self, anchor: AnchorId) -> u64 {
        self.get(anchor).map_or(0, |anchor| anchor.revision)
    }

    pub(crate) fn is_draining(&self, anchor: AnchorId) -> bool {
        self.get(anchor).is_some_and(|anchor| anchor.member.draining)
    }

    /// Whether no other anchor could take this one's streams.
    pub(crate) fn is_alone(&self, anchor: AnchorId) -> bool {
        !self.members().any(|other| other.id != anchor && other.is_available())
    }

    pub(super) fn access_mut(&mut self) -> &mut AccessTable {
        &mut self.access
    }

    pub(super) fn roster_mut(&mut self) -> &mut Roster {
        &mut self.roster
    }

    /// `None` unless the anchor is alive.
    pub(super) fn claim_terminals(
        &mut self,
        anchor: AnchorId,
        claims: &[TerminalClaim],
    ) -> Option<TerminalCounts> {
        self.session(anchor).map(|_| self.terminals.claim(anchor, claims))
    }

    pub(super) fn begin_round(&mut self, term: u64, leader: AnchorId, clocks: &Clocks) {
        self.leader = Some((term, leader));
        if !self.members().any(Member::is_available) {
            self.last_outage = (clocks.now(), clocks.expiry());
        }
    }

    pub(super) fn note_crash(&mut self, now: Duration) {
        self.last_crash = now;
    }

    /// An anchor's entry, which is made if it has none.
    pub(super) fn list(&mut self, id: AnchorId) -> &mut Anchor {
        let member = Member { id, ..Member::default() };
        self.listed.entry(id).or_insert(Anchor { member, ..Anchor::default() })
    }

    /// Begins a session. The anchor stays drained if it was.
    pub(super) fn join(&mut self, join: Join, now: Duration) -> Session {
        let Join { anchor: id, site, peer_address, cache_tokens, after_eviction, .. } = join;
        let anchor = self.list(id);
        let Member { draining, streams, .. } = anchor.member;
        anchor.member =
            Member { id, site, peer_address, alive: true, draining, leaving: false, streams };
        (anchor.cache_tokens, anchor.after_eviction) = (cache_tokens, after_eviction);
        (anchor.heard, anchor.load, anchor.peers) = (now, Load::default(), PeerSupply::default());
        anchor.returned = (anchor.session != Session::default()).then_some(now);
        anchor.heartbeats += 1;
        anchor.session.0 += 1;
        anchor.session
    }

    pub(super) fn hear(&mut self, heartbeat: &Heartbeat, now: Duration) {
        let anchor = self.get_mut(heartbeat.anchor);
        anchor.heartbeats += 1;
        (anchor.heard, anchor.load, anchor.peers) = (now, heartbeat.load, heartbeat.peers);
        anchor.member.leaving |= heartbeat.intent != Intent::Stay;
    }

    pub(super) fn end_session(&mut self, anchor: AnchorId) {
        self.terminals.claim(anchor, &[]);
        if let Some(anchor) = self.listed.get_mut(&anchor) {
            anchor.member.alive = false;
            anchor.revision += 1;
        }
    }

    pub(super) fn change(&mut self, id: AnchorId, change: AnchorChange) -> Result<(), AdminError> {
        let alone = self.is_alone(id);
        match (self.listed.get_mut(&id), change) {
            (None, AnchorChange::Forget) => {}
            (None, _) => return Err(AdminError::Unknown(id)),
            (Some(_), AnchorChange::Drain) if alone => return Err(AdminError::LastAvailable),
            (Some(anchor), AnchorChange::Drain) => anchor.member.draining = true,
            (Some(anchor), AnchorChange::Resume) => anchor.member.draining = false,
            (Some(anchor), AnchorChange::Forget) if anchor.streams.is_empty() => {
                self.listed.remove(&id);
                // What an operator has kept from peers outlives the anchor that said so.
                let restricts = |it: &PeerAccess| !AccessChoice::default().covers(it.chosen);
                self.access.anchors.retain(|&other, access| other != id || restricts(access));
            }
            // An operator resumed the anchor while it was being removed, so it may still have
            // streams and cannot be forgotten yet.
            (Some(_), AnchorChange::Forget) => return Err(AdminError::Unavailable),
        }
        Ok(())
    }

    /// Raises an anchor's revision, which makes it look at its streams again. Returns the new
    /// revision.
    pub(super) fn revise(&mut self, anchor: AnchorId) -> u64 {
        let anchor = self.get_mut(anchor);
        anchor.member.streams = anchor.streams.len() as u32;
        anchor.revision += 1;
        anchor.revision
    }

    pub(super) fn assign(&mut self, anchor: AnchorId, stream: StreamId) -> u64 {
        self.get_mut(anchor).streams.insert(stream);
        self.revise(anchor)
    }

    pub(super) fn unassign(&mut self, anchor: AnchorId, stream: StreamId) {
        self.get_mut(anchor).streams.remove(&stream);
        self.revise(anchor);
    }

    fn get_mut(&mut self, anchor: AnchorId) -> &mut Anchor {
        self.listed.get_mut(&anchor).expect("an anchor is listed while it lives or owns a stream")
    }
}

impl Checksummed for Anchors {
    fn checksum(&self) -> u64 {
        let Self { listed, leader, last_crash, last_outage, roster, terminals, generation, access } =
            self;
        let listed = listed.values().fold(0, |sum, anchor| checksum(&(sum, anchor.checksum())));
        checksum(&(listed, leader, last_crash, last_outage, roster, terminals, generation, access))
    }
}

impl Checksummed for Anchor {
    /// This only counts its streams, since each of them has its owner under its own checksum.
    fn checksum(&self) -> u64 {
        let Self {
            member,
            session,
            after_eviction,
            returned,
            cache_tokens,
            heartbeats,
            heard,
            load,
            peers,
            streams,
            revision,
        } = self;
        let life = (member, session, after_eviction, returned, heartbeats, heard);
        checksum(&(life, cache_tokens, load, peers, streams.len(), revision))
    }
}
