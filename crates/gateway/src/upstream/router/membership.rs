//! Works out, from the anchors' statuses and listings, which of them to believe and which to dial.

use std::collections::BTreeMap;

use protocol::cluster::{Awaited, LedgerId, Membership, MembershipId};
use protocol::serving::Status;
use protocol::{Address, AnchorId};

use super::{AnchorRouter, ConnectionId};

impl AnchorRouter {
    pub(super) fn handle_status(&mut self, connection: ConnectionId, status: Status) {
        let is_newest = |its: &LedgerId| self.ledger.is_none_or(|ours| its.supersedes(ours));
        if let Some(newer) = status.ledger.filter(|its| status.serving && is_newest(its)) {
            // A forced recovery may have brought back anchors that were removed.
            self.last_addresses.retain(|id, _| self.listed.contains_key(id));
            self.ledger = Some(newer);
        }
        let is_news = |its: &Membership| {
            let is_later =
                |known: MembershipId| known.ledger != its.id.ledger || known.precedes(its.id);
            !its.is_lone
                && Some(its.id.ledger) == self.ledger
                && self.membership.is_none_or(is_later)
        };
        if let Some(later) = status.membership.filter(is_news) {
            self.membership = Some(later.id);
        }
        self.connections[connection.0].status = Some(status);
        self.connections[connection.0].disowned = None;
        for (index, connection) in self.connections.iter_mut().enumerate() {
            connection.disown_unless_of(self.ledger);
            if let Some(latest) = self.membership {
                connection.disown_if_outgrown(latest);
                if self.unlisted.contains_key(&index) {
                    connection.disown_if_earlier(latest);
                }
            }
        }
        if let Some(status) = &self.connections[connection.0].status {
            if status.serving || self.model.borrow().is_none() {
                self.model.send_replace(Some(status.model.clone()));
            }
            // Trust an anchor's id only if it serves. One that does not may be a retired machine,
            // whose id now belongs to another.
            if let Some(configured) = self.configured.get_mut(connection.0) {
                *configured = status.serving.then_some(status.anchor).or(*configured);
            }
        }
        self.update_discovered();
        self.mark_removed();
        self.update_keys(connection);
        self.update_page();
        self.reroute();
        self.follow_serving_side();
    }

    /// If the ledger has split and this gateway's side says that it cannot serve, goes over to the
    /// side that does, even though its generation is earlier.
    fn follow_serving_side(&mut self) {
        let (Some(Awaited::Choice(rivals)), Some(ours), 0) =
            (self.awaited(), self.ledger, self.anchors_serving())
        else {
            return;
        };
        let disowned = self.connections.iter().filter_map(|it| it.disowned.as_ref());
        let serving = disowned.filter(|it| it.serving && rivals.contains(&it.anchor));
        let mut ledgers = serving.filter_map(|status| status.ledger).filter(|its| *its != ours);
        let Some(other) = ledgers.find(|its| its.cluster == ours.cluster) else { return };
        self.ledger = Some(other);
        for index in 0..self.connections.len() {
            let is_that_side = |status: &mut Status| status.ledger == Some(other);
            if let Some(status) = self.connections[index].disowned.take_if(is_that_side) {
                self.handle_status(ConnectionId(index), status);
            }
        }
    }

    /// Takes the latest settings that a serving anchor has, and keeps them while none serves.
    pub(super) fn update_page(&mut self) {
        let serving = self.connections.iter().filter(|it| it.serving().is_some());
        if let Some(page) = serving.map(|it| &it.page).max_by_key(|page| page.settings.revision) {
            self.page = page.clone();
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
