//! Works out, from the anchors' statuses and listings, which of them to believe and which to dial.

use std::collections::{BTreeMap, BTreeSet};

use protocol::cluster::{LedgerId, Membership, MembershipId};
use protocol::serving::Status;
use protocol::{Address, AnchorId};

use super::AnchorRouter;
use crate::upstream::connection::ConnectionId;

impl AnchorRouter {
    /// The cluster's anchors, each with a connection to it if there is one.
    pub(in crate::upstream) fn anchors(&self) -> BTreeMap<AnchorId, Option<ConnectionId>> {
        let mut anchors = BTreeMap::from_iter(self.listed.keys().map(|&anchor| (anchor, None)));
        for (index, it) in self.connections.iter().enumerate().filter(|(_, it)| it.is_ours()) {
            anchors.extend(it.status.as_ref().map(|it| (it.anchor, Some(ConnectionId(index)))));
        }
        anchors
    }

    pub(super) fn handle_status(&mut self, connection: ConnectionId, status: Status) {
        let next = status.ledger.filter(|_| self.should_move_to(&status, connection));
        if let Some(next) = next {
            // A forced recovery may have brought back anchors that were removed.
            self.last_addresses.retain(|id, _| self.listed.contains_key(id));
            (self.cluster, self.ledger) = (Some(next.cluster), Some(next));
            for connection in &mut self.connections {
                let status = connection.disowned.take_if(|status| status.ledger == Some(next));
                connection.status = status.or(connection.status.take());
            }
        }
        let is_news = |its: &&Membership| {
            let is_later =
                |known: &MembershipId| known.ledger != its.id.ledger || known.precedes(&its.id);
            !its.is_lone
                && Some(its.id.ledger) == self.ledger
                && self.membership.as_ref().is_none_or(is_later)
        };
        if let Some(later) = status.membership.as_ref().filter(is_news) {
            self.membership = Some(later.id.clone());
        }
        self.connections[connection.0].status = Some(status);
        self.connections[connection.0].disowned = None;
        self.disown_strangers();
        if let Some(status) = &self.connections[connection.0].status {
            if (status.serving || self.model.is_none()) && !status.model.is_empty() {
                self.model = Some(status.model.clone());
            }
            // Trust an anchor's id only if it serves. One that does not may be a retired machine,
            // whose id now belongs to another.
            if let Some(configured) = self.configured.get_mut(connection.0) {
                *configured = status.serving.then_some(status.anchor).or(*configured);
            }
        }
        self.update_discovered();
        self.mark_removed();
        self.mark_losses();
        self.share_copies();
        if self.model.is_some() {
            self.shared.hear_anchor();
        }
        self.reroute();
        self.reconsider_disowned();
    }

    /// Whether to serve from the ledger of the anchor that says `status` from now on.
    ///
    /// A ledger that serves is left only for one that an operator has ordered to replace it. Any other is
    /// left only once most of its anchors hold the new one, since it may just be electing a leader. A
    /// gateway that has just started counts the ledger that its server has recorded as its own.
    fn should_move_to(&self, status: &Status, from: ConnectionId) -> bool {
        let is_of_cluster = |its: &LedgerId| self.cluster.is_none_or(|ours| ours == its.cluster);
        let Some(its) = status.ledger.filter(is_of_cluster) else { return false };
        let known = self.membership.as_ref();
        if !status.serving || Some(its) == self.ledger || is_outgrown(status, known) {
            return false;
        }
        let ours = self.ledger.or(known.map(|known| known.ledger));
        let is_ordered = |ours| status.membership.as_ref().is_some_and(|it| it.id.replaces(ours));
        if ours.is_none_or(|ours| ours.cluster != its.cluster || ours == its) {
            return true;
        }
        let others = self.connections.iter().enumerate().filter(|(index, _)| *index != from.0);
        let is_served = others.clone().any(|(_, other)| other.serving().is_some());
        if ours.is_some_and(is_ordered) {
            // If each has replaced the other, the anchors of ours stop unless it was chosen last.
            let serving = others.filter(|(_, other)| other.serving().is_some());
            let mut served = serving.filter_map(|(_, it)| it.status.as_ref()?.membership.as_ref());
            return !served.any(|ours| ours.id.replaces(its));
        }
        let holders = others
            .filter_map(|(_, other)| other.status.as_ref().or(other.disowned.as_ref()))
            .chain([status]);
        let holders =
            BTreeSet::from_iter(holders.filter(|it| it.ledger == Some(its)).map(|it| it.anchor));
        let (moved, anchors) = match self.listed.len() {
            0 => (holders.len(), self.configured.len()),
            listed => (self.listed.keys().filter(|id| holders.contains(id)).count(), listed),
        };
        let has_grown = known.is_some_and(|known| Some(known.ledger) == ours);
        !is_served
            && !known.is_some_and(|known| known.replaces(its))
            && (!has_grown || 2 * moved > anchors)
    }

    fn disown_strangers(&mut self) {
        let known = self.membership.as_ref();
        for (index, connection) in self.connections.iter_mut().enumerate() {
            connection.disown_if("an anchor that serves another ledger", |status| {
                let Some(its) = status.ledger else { return false };
                // One that does not serve may be about to, or may say why none does.
                self.cluster.is_some_and(|ours| ours != its.cluster)
                    || (Some(its) != self.ledger
                        && (status.serving || known.is_some_and(|it| it.replaces(its))))
            });
            let what = "an anchor that serves from before the cluster grew";
            connection.disown_if(what, |status| is_outgrown(status, known));
            connection.disown_if("a retired anchor that this server's folder lists", |status| {
                let both = status.membership.as_ref().zip(known).filter(|_| status.serving);
                self.unlisted.contains_key(&index)
                    && both.is_some_and(|(its, it)| its.id.precedes(it))
            });
        }
    }

    /// An anchor says its status only when that changes, so one that was ignored is looked at again.
    fn reconsider_disowned(&mut self) {
        for index in 0..self.connections.len() {
            let Some(status) = self.connections[index].disowned.clone() else { continue };
            if self.should_move_to(&status, ConnectionId(index)) {
                self.handle_status(ConnectionId(index), status);
            }
        }
    }

    /// Takes in a new list of the cluster's anchors. If an anchor has been added again at another
    /// address, its configured address no longer counts as leading to it.
    pub(super) fn handle_listing(&mut self, listed: BTreeMap<AnchorId, Address>) {
        for (id, address) in &listed {
            if self.last_addresses.insert(*id, address.clone()).is_some_and(|old| old != *address) {
                self.configured.iter_mut().for_each(|it| _ = it.take_if(|anchor| anchor == id));
            }
        }
        let is_listed = |_: &usize, address: &mut Address| listed.values().any(|it| it == address);
        let vouched_for = Vec::from_iter(self.unlisted.extract_if(.., is_listed));
        self.listed = listed;
        self.recorded.clear();
        self.update_discovered();
        self.mark_removed();
        self.mark_losses();
        self.reroute();
        // One that was only a moment behind does not say its status again when it catches up.
        for (index, _) in vouched_for {
            if let Some(status) = self.connections[index].disowned.take() {
                self.handle_status(ConnectionId(index), status);
            }
        }
    }

    /// Marks the connections of anchors that have been removed. A retired machine that is restored
    /// from a copy of its disk would serve an old state of this same ledger. So an anchor that was
    /// once listed, and is no longer, is ignored until other anchors list it again.
    fn mark_removed(&mut self) {
        let is_removed =
            |id: AnchorId| self.last_addresses.contains_key(&id) && !self.listed.contains_key(&id);
        for connection in &mut self.connections {
            connection.is_removed =
                connection.status.as_ref().is_some_and(|it| is_removed(it.anchor));
        }
    }

    /// Dials these addresses too, until an anchor next lists the cluster's.
    pub(in crate::upstream) fn set_recorded(&mut self, addresses: Vec<Address>) {
        self.recorded = addresses;
        self.update_discovered();
    }

    /// Works out which listed anchors must be dialled at the address that the cluster gives for
    /// them. A configured address is used where there is one, since this gateway may be unable to
    /// reach the other.
    fn update_discovered(&mut self) {
        let discovered = self.listed.iter().filter(|(id, address)| {
            !self.configured.contains(&Some(**id)) && !self.configured_addresses.contains(*address)
        });
        let recorded = self.recorded.iter().filter(|it| !self.configured_addresses.contains(*it));
        let discovered = discovered.map(|(_, address)| address).chain(recorded).cloned().collect();
        self.discovered.send_if_modified(|old| std::mem::replace(old, discovered) != *old);
    }
}

/// Whether an anchor serves alone, from before the membership that is `known`. It is then a pilot that was
/// restored from an old image, and its list of anchors would shut out the others. A pilot's ledger has a
/// new id after every start, but its entries keep their numbers.
fn is_outgrown(status: &Status, known: Option<&MembershipId>) -> bool {
    let both = status.membership.as_ref().zip(known).filter(|_| status.serving);
    both.is_some_and(|(Membership { id: its, is_lone }, known)| {
        *is_lone
            && its.ledger.cluster == known.ledger.cluster
            && (its.term, its.index) < (known.term, known.index)
            && !its.replaces(known.ledger)
    })
}
