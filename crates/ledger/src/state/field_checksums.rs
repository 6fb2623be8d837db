//! Checksums on the parts of the state that change in place: the clock, the anchors' table, the
//! placements and the like.
//!
//! Such a checksum is [verified](protocol::integrity) before each change and made again
//! after it. The state has one for its small fields, which every reader verifies too, and each running
//! stream has its own. A leader verifies what a round was based on after it has planned that round,
//! so damage that strikes during the planning is found as well.

use protocol::integrity::{checksum, verify};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Anchor, Running, State};
use crate::decision::Decision;

impl State {
    pub(super) fn update_checksum(&mut self) {
        self.fields_checksum = Some(self.compute_checksum());
    }

    /// Stops this node if one of the small fields has gone bad.
    pub(crate) fn verify_checksum(&self) {
        verify(self.fields_checksum.is_none_or(|it| it == self.compute_checksum()));
    }

    /// Stops this node if it may have made these decisions from something that has gone bad. Damage to
    /// a stream that none of them names can only have misjudged the load.
    pub(crate) fn verify_grounds(&self, decisions: &[Decision]) {
        self.verify_checksum();
        for decision in decisions {
            if let Decision::Migrate { stream, .. }
            | Decision::SetStandby { stream, .. }
            | Decision::Abandon { stream, .. }
            | Decision::Abort { stream, .. }
            | Decision::Park { stream, .. } = decision
            {
                self.running.get(stream).into_iter().for_each(Running::verify_checksum);
            }
        }
    }

    /// The fields that are left out can be large, and have checksums of their own. They are named so
    /// that a new field cannot be forgotten.
    fn compute_checksum(&self) -> u64 {
        let Self {
            now,
            overruns,
            leader,
            anchors,
            last_crash,
            last_outage,
            last_end,
            submissions,
            revivals,
            gateways,
            undelivered,
            last_delivery,
            last_fetch,
            roster,
            terminals,
            target,
            fields_checksum: _,
            retention_now: _,
            grace_backstop: _,
            pending: _,
            refusals: _,
            running: _,
            running_charges: _,
            ended: _,
            holders: _,
            unstored: _,
            tombstones: _,
            tombstones_to_come: _,
            private_chats: _,
            grants: _,
            page: _,
            changes: _,
        } = self;
        let times = (now, overruns, last_crash, last_outage, last_end, last_delivery, last_fetch);
        let anchors =
            anchors.iter().fold(0, |sum, anchor| checksum(&(sum, anchor.compute_checksum())));
        let nodes = (leader, anchors, gateways, undelivered, roster, terminals, target);
        checksum(&(times, nodes, submissions, revivals))
    }
}

impl Anchor {
    /// This only counts its streams, since each of them has its owner under its own checksum.
    fn compute_checksum(&self) -> u64 {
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

impl Running {
    pub(super) fn update_checksum(&mut self) {
        self.fields_checksum = self.compute_checksum();
    }

    pub(super) fn verify_checksum(&self) {
        verify(self.fields_checksum == self.compute_checksum());
    }

    /// Of the request, this takes only what is read after an owner has verified all of it.
    fn compute_checksum(&self) -> u64 {
        let Self {
            request,
            placement,
            cached_at,
            mirrored,
            earlier_copies,
            orphaned,
            epoch,
            reply,
            wait,
            followed,
            crashes,
            logprobs: _,
            origins: _,
            checksums: _,
            fields_checksum: _,
        } = self;
        let asked = (request.account, request.background, request.generation.max_tokens);
        let place = (placement, cached_at, mirrored, earlier_copies, orphaned, epoch);
        checksum(&(asked, place, reply.len(), wait, followed, crashes))
    }
}

impl Serialize for State {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.verify_checksum();
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for State {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut state = Self::deserialize(deserializer)?;
        state.update_checksum();
        Ok(state)
    }
}
