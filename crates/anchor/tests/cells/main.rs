//! What a gateway and an operator see of two cells and their directory.

mod client;
mod cut_off;
mod declines;
mod documents;
#[path = "../gateways/earlier_release.rs"]
mod earlier_release;
mod embedding_models;
mod events;
mod forgetting;
mod histories;
mod leases;
mod lost_changes;
mod lost_chats;
mod lost_enrolment;
mod many_keys;
mod model_names;
mod one_key;
mod one_way_enrolment;
mod orders;
mod peer_access;
mod peers;
mod pending_levels;
mod replacement;
mod rollback;
mod routing;
mod service;
mod sites;
mod versions;

use std::time::Duration;

use protocol::cells::Routing;
use protocol::cells::operating::{CellChange, CellsError, CellsRequest};
use protocol::holdings::LOST_CHATS;
use protocol::keys::KeyRefusal;
use protocol::serving::{OpenStream, Refusal};
use protocol::{CellId, ChatTurn, Privacy};
use tokio::time::Instant;

use self::service::*;

fn cell_of(routing: Routing) -> u16 {
    routing.claim.unwrap().cell.0
}

#[test]
fn a_running_cluster_becomes_the_first_cell_with_its_streams_private_chats_and_keys() {
    Service::apart().run(async {
        let first = OpenStream { privacy: Privacy::Private, ..opening(1, None) };
        let created = open(0, first.clone()).await.unwrap().created;
        add(0).await;
        add(1).await;
        assert_eq!(cell_of(route(1, 1, None).await), 0);
        assert_eq!(open(0, first).await.unwrap().created, created);
        assert_eq!(open(0, opening(2, None)).await, Err(Refusal::Fenced));

        let routing = route(2, 1, None).await;
        assert_eq!(
            open(1, opening(2, Some(routing))).await.unwrap().privacy.applied(),
            Privacy::Private
        );
        assert_eq!(revoke(0).await, Err(KeyRefusal::AskDirectory));
        assert_eq!(revoke(DIRECTORY).await, Ok(()));
        for cell in 0..2 {
            assert_eq!(
                open(cell, opening(3, Some(Routing::default()))).await,
                Err(Refusal::Revoked)
            );
        }
    });
}

/// Bug 1082. The gateways would tell the clients of its running replies that those had been erased.
#[test]
fn the_first_cell_is_not_removed_while_it_joins_and_can_be_forgotten() {
    let order = |change| operate(CellsRequest::Change(CellId(0), change));
    let mut service = Service::apart();
    service.run(async { open(0, opening(1, None)).await.unwrap() });
    // Its slow disks keep it joining.
    nodes(0).for_each(|id| service.disks[id as usize].set_delay(Duration::from_millis(400)));
    service.run(async move {
        let added = operate(CellsRequest::Add(addresses(0))).await.unwrap();
        assert!(added.layout.is_founding());
        assert_eq!(order(CellChange::Remove).await.err(), Some(CellsError::LastDefault));
        assert!(order(CellChange::Forget).await.unwrap().layout.has_forgotten(CellId(0)));
    });
}

#[test]
fn the_first_cell_is_not_removed_by_an_order_that_crosses_its_addition() {
    let mut service = Service::apart();
    service.run(async { open(0, opening(1, None)).await.unwrap() });
    service.run(insist(DIRECTORY, CellsRequest::List));
    nodes(DIRECTORY).for_each(|id| service.disks[id as usize].set_delay(Duration::from_millis(50)));
    let remove_after = async |step: u32| {
        tokio::time::sleep(step * Duration::from_millis(20)).await;
        operate(CellsRequest::Change(CellId(0), CellChange::Remove)).await
    };
    let (added, removals) = service.run(futures::future::join(
        operate(CellsRequest::Add(addresses(0))),
        futures::future::join_all((0..30).map(remove_after)),
    ));
    let mut refusals = Vec::from_iter(removals.into_iter().map(Result::err));
    refusals.dedup();
    assert_eq!(refusals, [CellsError::Unknown(CellId(0)), CellsError::LastDefault].map(Some));
    added.unwrap();
}

#[test]
fn a_revocation_names_a_cell_that_is_down_and_reaches_it_when_it_returns() {
    let mut service = Service::joined();
    service.cut_power(nodes(1));
    for _ in 0..2 {
        assert_eq!(service.run(revoke(DIRECTORY)), Err(KeyRefusal::Unconfirmed(vec![CellId(1)])));
    }
    service.restart(nodes(1));
    service.run(eventually(async || {
        let refusal = open(1, opening(1, Some(Routing::default()))).await.err();
        refusal.filter(|it| *it == Refusal::Revoked)
    }));
}

#[test]
fn a_claim_that_was_never_used_is_released_and_its_late_request_starts_nothing() {
    Service::joined().run(async {
        let (used, unused) = (route(1, 0, None).await, route(2, 0, None).await);
        open(0, opening(1, Some(used))).await.unwrap();
        until(|service| service.claims == 1).await;
        assert_eq!(route(1, 1, None).await, used, "its tombstone keeps the claim");
        assert_eq!(cell_of(route(2, 1, None).await), 1);
        assert_eq!(open(0, opening(2, Some(unused))).await, Err(Refusal::Fenced));
    });
}

#[test]
fn a_cell_that_is_removed_stays_until_its_replies_expire_and_can_be_added_again() {
    Service::joined().run(async {
        let (routing, began) = (route(1, 1, None).await, Instant::now());
        open(1, opening(1, Some(routing))).await.unwrap();
        operate(CellsRequest::Change(CellId(1), CellChange::Remove)).await.unwrap();
        until(|service| service.layout.has_forgotten(CellId(1))).await;
        assert!(began.elapsed() > RETENTION);
        assert_eq!(route(1, 0, None).await, routing);

        let added = operate(CellsRequest::Add(addresses(1))).await.unwrap().added;
        assert_eq!(added, Some(CellId(2)));
        assert!(open(1, opening(2, Some(route(2, 2, None).await))).await.is_ok());
    });
}

/// Adds the first cell and runs `script`. The directory is then recovered from a disk that missed the script.
fn recover_from_before<T: 'static>(script: impl Future<Output = T> + 'static) -> (Service, T) {
    let mut service = Service::apart();
    service.run(add(0));
    let old = service.disks[nodes(DIRECTORY).start as usize].copy();
    let outcome = service.run(script);
    service.recover(DIRECTORY, &old);
    (service, outcome)
}

/// Adds the second cell, and holds the chat's first turn there, for trusted peers only.
async fn begin_trusted_chat_in_new_cell() {
    add(1).await;
    let routing = Some(route(1, 1, None).await);
    open(1, OpenStream { privacy: Privacy::Trusted, ..opening(1, routing) }).await.unwrap();
}

/// Asks as a gateway does for a chat that has had no reply. The directory then gives the level on record.
async fn level_of_first_turn() -> Option<Privacy> {
    level_at(DIRECTORY, ChatTurn { former_chat: LOST_CHATS, ..opening(1, None).turn() }).await
}

#[test]
fn a_directory_that_is_recovered_from_an_old_disk_learns_the_cell_claims_and_chats_that_it_missed()
{
    let (mut service, late) = recover_from_before(async {
        begin_trusted_chat_in_new_cell().await;
        route(2, 1, None).await
    });
    service.run(async move {
        assert_eq!(level_of_first_turn().await, Some(Privacy::Trusted));
        let routing = route(1, 0, None).await;
        // With no record it would give no level. A stricter record than this one may have been lost.
        assert_eq!((cell_of(routing), routing.chat_privacy), (1, Some(Privacy::Private)));
        assert_eq!(level_of_first_turn().await, Some(Privacy::Private));
        assert_eq!(open(1, opening(2, Some(late))).await, Err(Refusal::Unavailable));
    });
}

#[test]
fn a_chat_keeps_its_level_although_its_cell_is_removed_and_the_directory_then_forgets_it() {
    let (mut service, ()) = recover_from_before(async {
        begin_trusted_chat_in_new_cell().await;
        operate(CellsRequest::Change(CellId(1), CellChange::Remove)).await.unwrap();
        until(|service| service.layout.has_forgotten(CellId(1))).await;
        until(|service| {
            let copy = service.cells[&CellId(0)].as_ref().ok().and_then(|status| status.copy);
            copy.is_some_and(|copy| copy.layout == service.layout.revision)
        })
        .await;
    });
    assert_eq!(service.run(level_of_first_turn()), Some(Privacy::Trusted));
    assert_eq!(service.run(route(2, 0, None)).chat_privacy, Some(Privacy::Private));
}
