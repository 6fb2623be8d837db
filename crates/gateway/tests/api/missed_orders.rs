//! What a gateway does after a recovery or a choice that was made while it was not linked.

use protocol::cluster::{LedgerId, Membership, MembershipId};
use protocol::history::History;
use protocol::keys::{Grant, KeyLimits, Kind};
use protocol::serving::{Status, ToGateway};

use crate::rig::{Rig, settle, status};

/// A ledger, as its anchors describe it.
#[derive(Clone, Default)]
struct Ledger {
    generation: u64,
    replaced: Vec<u64>,
    history: History,
}

impl Ledger {
    fn after_a_write(mut self, boot_id: u64) -> Self {
        self.history.begin_timeline(boot_id, false);
        self.history.writes += 1;
        self
    }

    fn accepted(mut self, boot_id: u64) -> Self {
        self.history.begin_timeline(boot_id, true);
        self
    }

    fn recovered(mut self, generation: u64) -> Self {
        self.replaced.push(std::mem::replace(&mut self.generation, generation));
        self.accepted(generation).after_a_write(generation)
    }

    /// Has all anchors lose their ledger, and the first few serve this one. Returns the status of a request.
    async fn serve(&self, rig: &Rig, anchors: usize, key: &Grant) -> u16 {
        for anchor in 0..3 {
            rig.say(anchor, ToGateway::Status(Status { ledger: None, ..status(anchor, false) }));
        }
        settle().await;
        let ledger = LedgerId { generation: self.generation, ..LedgerId::default() };
        for anchor in 0..anchors {
            let id = MembershipId { ledger, term: 2, index: 9, replaced: self.replaced.clone() };
            let (ledger, membership) = (Some(ledger), Some(Membership { id, is_lone: false }));
            rig.say(anchor, ToGateway::Grants(vec![key.clone()]));
            rig.say(anchor, ToGateway::History(self.history.clone()));
            rig.say(
                anchor,
                ToGateway::Status(Status { ledger, membership, ..status(anchor, true) }),
            );
        }
        settle().await;
        rig.get("/v1/models").await.status
    }
}

fn key() -> Grant {
    Grant::new("shop", Kind::ApiKey, KeyLimits::default(), "key")
}

#[tokio::test(start_paused = true)]
async fn a_gateway_returns_to_a_replaced_ledger_only_for_an_acceptance_that_must_be_later() {
    let image = Ledger::default().accepted(10).after_a_write(11);
    let chosen = image.clone().accepted(12);
    for (case, returning, anchors, expected) in [
        ("chosen since", chosen.clone(), 3, 200),
        ("accepted before the recovery", image.clone().after_a_write(12), 3, 503),
        ("held by a minority", chosen, 1, 503),
        ("founded by another recovery", image.clone().recovered(2), 3, 503),
    ] {
        let (rig, mut recovered) = (Rig::start().await, image.clone().recovered(1));
        recovered.replaced.push(2);
        assert_eq!(recovered.serve(&rig, 3, &key()).await, 200);
        assert_eq!(returning.serve(&rig, anchors, &key()).await, expected, "{case}");
    }
}
