//! Finds a place for a peer whose `Hello` was accepted, and keeps the peer there for as long as it may stay.

use model::Fingerprint;
use protocol::Privacy;
use protocol::drafting::{Hello, ToPeer};
use protocol::terminals::Absence;
use secrets::Grant;
use speculation::PeerId;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::handshake::{self, Admitted};
use super::terminal_limits::{NoPlace, Place};
use super::{CloseReason, HANDSHAKE_TIMEOUT, OUTBOX_MESSAGES, PeerEvent, PeerServer, connection};
use crate::fair_places::Claim;
use crate::terminals::Introduction;

/// The last message for a peer that cannot stay: the anchors that it should try, or a refusal.
type Parting = Box<(ToPeer, CloseReason)>;

impl PeerServer {
    pub(super) async fn host(&self, peer: PeerId, admitted: Admitted) {
        let Admitted { mut socket, unparsed, terminal, hello, session, grant } = admitted;
        let (mut place, mut slot) = match self.find_place(&hello, &terminal, &grant).await {
            Ok(found) => found,
            Err(parting) => {
                let (message, reason) = *parting;
                timeout(HANDSHAKE_TIMEOUT, handshake::refuse(&mut socket, &message)).await.ok();
                return self.count(peer, reason);
            }
        };
        self.report_sockets();
        let (outbox, outgoing) = mpsc::channel(OUTBOX_MESSAGES);
        let clearance = if grant.limits.trusted { Privacy::Trusted } else { Privacy::Open };
        let (token, name) = (grant.token_id(), terminal.name.clone());
        let Hello { ticket, ready, .. } = *hello;
        let joined =
            PeerEvent::Joined { peer, name, token, clearance, session, ticket, ready, outbox };
        if self.events.send(joined).await.is_err() {
            return;
        }
        self.rules.terminals.join(peer, terminal);
        let reason = tokio::select! {
            biased;
            reason = self.rules.until_invalid(&grant) => reason,
            () = place.until_lost() => CloseReason::OverLimit,
            () = slot.until_lost() => CloseReason::Displaced,
            reason = connection::hold(socket, unparsed, peer, outgoing, self) => reason,
        };
        self.count(peer, reason);
        self.rules.terminals.leave(peer, reason.absence());
        // Keep the peer's slot until the pass loop has been told that it left. That bounds the
        // number of tasks that can wait here.
        if let Ok(room) = self.events.reserve().await {
            drop(slot);
            room.send(PeerEvent::Left { peer });
        }
    }

    /// One of the join token's places in the cluster, and then one of this anchor's slots. In that
    /// order, a token never holds more slots than it has terminals.
    async fn find_place(
        &self,
        hello: &Hello,
        terminal: &Introduction,
        grant: &Grant,
    ) -> Result<(Place, Claim<'_>), Parting> {
        let rules = &self.rules;
        let refusal = |reason, absence, close_reason| {
            rules.terminals.hear(terminal.clone(), absence);
            Parting::new((ToPeer::Refused { reason, lasting: false }, close_reason))
        };
        let (fits, is_full) = (hello.vocabulary == rules.vocabulary, self.slots.is_full());
        if hello.ticket.is_none() || !fits || is_full {
            self.refer(hello.vocabulary, self.slots.in_use() + usize::from(!is_full), is_full)?;
        }
        if !fits {
            // It may be this anchor that has the wrong model, so the peer should keep asking.
            let reason = format!(
                "the peer's vocabulary is not the anchor's, which is {:032x}; \
                 check the anchors' --model, that their --draft-model is of its family, and that \
                 both sides have the same --corpus",
                u128::from_be_bytes(rules.vocabulary.0)
            );
            return Err(refusal(reason, Absence::WrongModel, CloseReason::Refused));
        }
        let place = rules.terminal_limits.place_for(grant).await.map_err(|no_place| {
            let is_at_limit = matches!(no_place, NoPlace::AtLimit(_));
            let absence = if is_at_limit { Absence::OverLimit } else { Absence::Connecting };
            let refusal = refusal(no_place.to_string(), absence, CloseReason::OverLimit);
            match no_place {
                NoPlace::Elsewhere => {
                    self.refer(rules.vocabulary, 0, true).err().unwrap_or(refusal)
                }
                _ => refusal,
            }
        })?;
        let slot = self.slots.try_take(grant.token_id()).ok_or_else(|| {
            let reason = format!("this anchor is full: it takes {} peers", rules.max_peers);
            refusal(reason, Absence::AnchorFull, CloseReason::Refused)
        })?;
        Ok((place, slot))
    }

    /// Fails if the anchors of other cells should have the peer.
    fn refer(&self, vocabulary: Fingerprint, peers: usize, is_full: bool) -> Result<(), Parting> {
        let anchors = self.rules.other_cells.referral(vocabulary, peers, is_full);
        if anchors.is_empty() {
            return Ok(());
        }
        Err(Parting::new((ToPeer::Welcome { anchors }, CloseReason::Referred)))
    }
}
