//! The pass loop's dealings with peers: what they may see, and their coming and going.

use protocol::drafting::{Ticket, ToPeer};
use protocol::{AccessChoice, AnchorId, PeerSupply, StreamId};
use speculation::{Credentials, PeerId};

use super::MainLoop;
use crate::now;
use crate::peers::PeerEvent;

impl MainLoop {
    /// Holds the engine to the strictest settings of any anchor in the service.
    pub(super) fn apply_peer_access(&mut self) {
        let access = self.ledger.peer_access().filter(|_| self.ledger.has_joined());
        self.engine.set_least_privacy(access.map(|it| it.privacy));
        if std::mem::replace(&mut self.peer_access, access) != access {
            match access {
                Some(it) => {
                    tracing::info!(privacy = %it.privacy, share_model = ?it.weights, "peers are held to the strictest settings of any anchor");
                    if !AccessChoice::default().covers(self.ledger.inherited_choice()) {
                        tracing::info!(
                            "servers that are gone count too, until a server of this cluster restarts with a changed `privacy` or `share-model`"
                        );
                    }
                }
                None => {
                    tracing::info!("peers see no chats until every anchor's settings are known")
                }
            }
        }
    }

    /// Counts the peers' tokens that the ledger has accepted since the last call.
    pub(super) fn credit_peers(&mut self) {
        let committed = self.ledger.take_committed_appends();
        self.engine.count_accepted(self.uncommitted.settle(&committed, now()));
    }

    /// An anchor is not removed while it has peers. So it reports at least one until the ledger has
    /// the count of every token that they supplied.
    fn peer_supply(&self) -> PeerSupply {
        let supplied: u64 = self.engine.join_tokens().values().map(|it| it.accepted_tokens).sum();
        let has_unsaved = supplied > *self.saved_tokens.borrow() || self.uncommitted.are_expected();
        let supply = self.engine.peer_supply();
        PeerSupply { connected: supply.connected.max(has_unsaved.into()), ..supply }
    }

    /// Has a stream's drafters follow it to its new owner.
    pub(super) fn send_drafters(&mut self, stream: StreamId, owner: AnchorId) {
        for (peer, ticket) in self.engine.send_drafters(stream, owner) {
            self.move_peer(peer, owner, ticket);
        }
    }

    fn move_peer(&mut self, peer: PeerId, to: AnchorId, ticket: Ticket) {
        if let Some(anchor) = self.redirects.address(to) {
            self.send(peer, ToPeer::Standby { anchor: anchor.clone(), ticket });
            self.send(peer, ToPeer::Move { anchor });
        }
        self.hang_up(peer);
    }

    pub(super) fn on_peer(&mut self, event: PeerEvent) {
        match event {
            PeerEvent::Joined { peer, clearance, name, outbox, token, session, ticket, ready } => {
                let has_room = ticket.is_some() || !self.redirects.is_crowded();
                let referral = || ToPeer::Welcome { anchors: self.redirects.welcome() };
                let welcome = if has_room { self.welcome() } else { referral() };
                if outbox.try_send(welcome).is_ok() && has_room {
                    self.status.peer_joined(peer, name);
                    self.outboxes.insert(peer, outbox);
                    let credentials = Credentials { clearance, join_token: token, session };
                    let replaced = self.engine.peer_joined(peer, credentials, ready, ticket, now());
                    replaced.into_iter().for_each(|earlier| self.hang_up(earlier));
                }
            }
            PeerEvent::Drafted { peer, draft } => self.engine.peer_drafted(peer, &draft, now()),
            PeerEvent::Ready { peer, ready } => self.engine.peer_ready(peer, ready, now()),
            PeerEvent::TooCostly { share } => {
                let peers = self.engine.least_useful_peers(share);
                tracing::warn!(
                    peers = peers.len(),
                    "dropping peers, since serving them takes processor time that replies need"
                );
                peers.into_iter().for_each(|peer| self.hang_up(peer));
            }
            PeerEvent::Left { peer } => self.hang_up(peer),
        }
    }

    /// Reports this anchor's peers to the ledger, and sends a few of them to an anchor that is
    /// short of peers.
    pub(super) fn share_peers(&mut self) {
        self.engine.set_ticket_key(self.ledger.ticket_key());
        self.ledger.report_peers(self.peer_supply());
        let (shares, serving) = (self.ledger.peer_shares(), *self.ledger.serving().borrow());
        let lets_go = self.redirects.review(&self.ledger.members(), &shares, serving, now());
        if self.redirects.has_new_address {
            self.peers().into_iter().for_each(|peer| self.send(peer, self.welcome()));
        }
        if lets_go {
            self.peers().into_iter().for_each(|peer| self.hang_up(peer));
        }
        for (peer, to, ticket) in self.engine.give_peers(self.redirects.anchor, &shares) {
            self.move_peer(peer, to, ticket);
        }
        for (peer, standby, ticket) in self.engine.take_referrals() {
            if let Some(anchor) = self.redirects.address(standby) {
                self.send(peer, ToPeer::Standby { anchor, ticket });
            }
        }
    }

    /// Sends a peer a message without waiting. A peer whose queue is full is too slow to be useful,
    /// and is disconnected.
    pub(super) fn send(&mut self, peer: PeerId, message: ToPeer) {
        if self.outboxes.get(&peer).is_some_and(|outbox| outbox.try_send(message).is_err()) {
            self.hang_up(peer);
        }
    }

    pub(super) fn peers(&self) -> Vec<PeerId> {
        self.outboxes.keys().copied().collect()
    }

    pub(super) fn hang_up(&mut self, peer: PeerId) {
        self.outboxes.remove(&peer);
        self.status.peer_left(peer);
        self.engine.peer_left(peer);
    }
}
