//! What a gateway does after a recovery or a choice that was made while it was not linked.

use protocol::cluster::{LedgerId, Membership, MembershipId};
use protocol::export::Export;
use protocol::history::History;
use protocol::keys::{Grant, KeyLimits, Kind};
use protocol::serving::{FromGateway, Status, ToGateway};
use secrets::{Keyring, KnownKeys};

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

    fn declining(mut self, key: &Grant) -> Self {
        self.history.decline_revocations(self.history.new_declines([key.caller()].into()));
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

#[tokio::test(start_paused = true)]
async fn a_revocation_that_a_recovery_lacks_holds_until_an_operator_declines_it() {
    let (rig, image) = (Rig::start().await, Ledger::default().after_a_write(10));
    assert_eq!(image.clone().after_a_write(11).serve(&rig, 3, &key().revoked()).await, 401);
    let mut ledger = image;
    for generation in [1, 2] {
        ledger = ledger.recovered(generation);
        assert_eq!(ledger.serve(&rig, 3, &key()).await, 401);
    }
    ledger.history.decline_revocations([key().caller()].into());
    rig.say(0, ToGateway::History(ledger.history));
    settle().await;
    assert_eq!(rig.get("/v1/models").await.status, 200);
}

#[tokio::test(start_paused = true)]
async fn a_revocation_that_is_declined_after_a_rollback_ends_at_a_running_gateway() {
    let (rig, image) = (Rig::start().await, Ledger::default().after_a_write(10));
    assert_eq!(image.clone().after_a_write(11).serve(&rig, 3, &key().revoked()).await, 401);
    let mut chosen = image.accepted(12);
    assert_eq!(chosen.serve(&rig, 3, &key()).await, 401);
    chosen.history.decline_revocations([key().caller()].into());
    assert_eq!(chosen.serve(&rig, 3, &key()).await, 200);
}

#[tokio::test(start_paused = true)]
async fn an_anchor_that_awaits_a_second_recovery_hears_of_a_revocation_which_the_first_missed() {
    let (mut rig, image) = (Rig::start().await, Ledger::default().after_a_write(10));
    image.clone().after_a_write(11).serve(&rig, 1, &key().revoked()).await;
    let recovered = image.recovered(1);
    recovered.serve(&rig, 1, &key()).await;
    rig.say(2, ToGateway::Grants(vec![key()]));
    rig.say(2, ToGateway::History(recovered.history));
    assert!(rig.all_heard().await.contains(&(2, FromGateway::Revocations(vec![key().revoked()]))));
}

/// Revokes the key in the ledger `revoking`, and rolls the anchors back to `image`. Returns what the gateway
/// has last reported to the first anchor. Each report replaces the one before, so `choose` reads only that.
async fn reported_after_a_rollback(revoking: Ledger, image: Ledger) -> Vec<Grant> {
    let mut rig = Rig::start().await;
    assert_eq!(revoking.serve(&rig, 3, &key().revoked()).await, 401);
    assert_ne!(image.serve(&rig, 3, &key()).await, 200);
    let last_report = rig.all_heard().await.into_iter().rev().find_map(|heard| match heard {
        (0, FromGateway::Revocations(revoked)) => Some(revoked),
        _ => None,
    });
    last_report.unwrap_or_default()
}

#[tokio::test(start_paused = true)]
async fn a_gateway_reports_a_revocation_that_a_rollback_lost() {
    let image = Ledger::default().after_a_write(10);
    let mut restarted = image.clone();
    restarted.history.begin_timeline(12, false);
    let reported = reported_after_a_rollback(image.after_a_write(11), restarted).await;
    assert_eq!(reported, [key().revoked()]);
}

/// Version 20 of the ledger counts no writes, so a gateway that served from it could not notice a rollback.
#[tokio::test(start_paused = true)]
async fn no_key_works_on_a_ledger_that_counts_no_writes() {
    assert_eq!(Ledger::default().serve(&Rig::start().await, 3, &key()).await, 503);
}

/// Has an operator decline a revocation of `declined`. The key is then revoked, and a second rollback loses that.
/// The operator accepts the loss without hearing from the gateway. Returns the status of a request with the key.
async fn status_after_a_second_rollback(declined: &Grant) -> u16 {
    let (rig, image) = (Rig::start().await, Ledger::default().after_a_write(10));
    assert_eq!(image.clone().after_a_write(11).serve(&rig, 3, &declined.revoked()).await, 401);
    let mut chosen = image.accepted(12);
    chosen.history.decline_revocations([declined.caller()].into());
    assert_eq!(chosen.serve(&rig, 3, &key()).await, 200);
    assert_eq!(chosen.clone().after_a_write(13).serve(&rig, 3, &key().revoked()).await, 401);
    chosen.accepted(14).serve(&rig, 3, &key()).await
}

#[tokio::test(start_paused = true)]
async fn a_lost_revocation_holds_although_an_earlier_one_of_another_key_was_declined() {
    let other = Grant::new("desk", Kind::ApiKey, KeyLimits::default(), "other-key");
    assert_eq!(status_after_a_second_rollback(&other).await, 401);
}

/// The operator was asked only about the first revocation.
#[tokio::test(start_paused = true)]
async fn a_lost_revocation_holds_although_an_earlier_one_of_the_same_key_was_declined() {
    let status = status_after_a_second_rollback(&key()).await;
    assert_eq!(status, 401, "the old answer ended the new revocation");
}

#[tokio::test(start_paused = true)]
async fn a_lost_revocation_holds_at_a_gateway_that_hears_of_it_together_with_an_earlier_decline() {
    let chosen = Ledger::default().after_a_write(10).declining(&key()).accepted(11);
    let rig = Rig::start().await;
    assert_eq!(chosen.clone().after_a_write(12).serve(&rig, 3, &key().revoked()).await, 401);
    assert_eq!(chosen.accepted(13).serve(&rig, 3, &key()).await, 401);
}

#[tokio::test(start_paused = true)]
async fn each_revocation_of_a_key_can_be_declined_whether_or_not_the_image_has_the_earlier_declines()
 {
    for keeps_declines in [false, true] {
        let (rig, mut image) = (Rig::start().await, Ledger::default().after_a_write(10));
        let mut ledger = image.clone();
        for boot_id in [20, 30, 40] {
            assert_eq!(ledger.after_a_write(boot_id).serve(&rig, 3, &key().revoked()).await, 401);
            ledger = image.clone().accepted(boot_id + 1);
            assert_eq!(ledger.serve(&rig, 3, &key()).await, 401);
            ledger = ledger.declining(&key());
            assert_eq!(ledger.serve(&rig, 3, &key()).await, 200);
            if keeps_declines {
                image = ledger.clone();
            }
        }
    }
}

/// The gateway was out of reach during the restore, and starts with a revocation from the lost cluster.
async fn surviving_a_restore() -> Rig {
    let operator = Grant::new("admin", Kind::OperatorKey, KeyLimits::default(), "operator-key");
    let known = KnownKeys {
        export: Export::of([operator.clone()]),
        carried: vec![key().revoked()].into(),
        ..KnownKeys::default()
    };
    let restored = Ledger::default().after_a_write(10).history;
    let rig = Rig::with_history(Some(&restored), |it| it.keys = Keyring::from(known)).await;
    let spared = Grant::new("desk", Kind::ApiKey, KeyLimits::default(), "other-key");
    let backed_up = ToGateway::Grants(vec![operator, spared, key()]);
    (0..3).for_each(|anchor| rig.say(anchor, backed_up.clone()));
    settle().await;
    rig
}

/// The restored ledger has the key in force, since `restore` could not tell this gateway from a dead one.
#[tokio::test(start_paused = true)]
async fn a_revoked_key_stays_refused_at_a_gateway_that_a_restore_could_not_hear() {
    let rig = surviving_a_restore().await;
    assert_eq!(rig.get("/v1/models").await.status, 401);
    tokio::time::sleep(std::time::Duration::from_secs(600)).await;
    assert_eq!(rig.get("/v1/models").await.status, 401);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_survives_a_restore_says_why_it_refuses_a_restored_key() {
    let rig = surviving_a_restore().await;
    let mut said = String::new();
    for (route, bearer, expected) in [
        ("GET /v1/models", "Bearer other-key", 200),
        ("GET /v1/models", "Bearer key", 401),
        ("GET /health", "Bearer operator-key", 200),
        ("GET /operator/keys", "Bearer operator-key", 200),
    ] {
        let response = rig.send(route, &[("authorization", bearer)], vec![]).await.unwrap();
        assert_eq!(response.status, expected, "{route} with {bearer}");
        said += &response.json().await.to_string();
    }
    let explains = ["revoked", "revocation", "anchors choose"].iter().any(|it| said.contains(it));
    assert!(explains, "nothing says why the restored key is refused: {said}");
}
