//! A directory that goes back to old disks, while its cells lose nothing.

use std::time::Duration;

use protocol::CellId;
use protocol::cells::Stage;
use protocol::cells::operating::{CellChange, CellsError, CellsRequest};
use protocol::holdings::Withdrawals;
use replication::DiskCopy;
use secrets::remote::{accept_loss, repeat_and_accept_loss};
use serde_json::json;
use tokio::time::sleep;

use crate::client::*;
use crate::replacement::{FORGET, second_turn};
use crate::service::*;

fn images(service: &Service) -> Vec<DiskCopy> {
    nodes(DIRECTORY).map(|id| service.disks[id as usize].copy()).collect()
}

fn roll_back(service: &mut Service, images: &[DiskCopy]) {
    service.cut_power(nodes(DIRECTORY));
    nodes(DIRECTORY).zip(images).for_each(|(id, it)| service.disks[id as usize].roll_back(it));
    service.restart(nodes(DIRECTORY));
}

async fn choose() {
    eventually(async || accept_loss(&links(), &addresses(DIRECTORY)[0]).await.ok()).await;
}

fn private_turn(chat: usize) -> Request {
    Request::chat(chat).with(json!({"private": true})).keyed(chat)
}

/// Begins a chat in the second cell, and leaves only the first serving.
async fn begin_and_drain(chat: usize) {
    change(1, CellChange::Resume).await;
    change(0, CellChange::Drain).await;
    assert_eq!(private_turn(chat).insist(0).await.cell(), 1);
    change(0, CellChange::Resume).await;
    change(1, CellChange::Drain).await;
}

async fn assert_is_remembered(chat: usize) {
    assert_eq!(
        second_turn(chat).keyed(format!("next-{chat}")).insist(0).await.privacy(),
        "private"
    );
    // Every later turn is private by now, so only first turns show which chats are on record.
    assert_eq!(Request::chat(chat).send(0).await.privacy(), "private");
    assert_eq!(Request::chat(99).send(0).await.privacy(), "open");
    assert_eq!(private_turn(chat).insist(0).await.cell(), 1);
    let layout = insist(DIRECTORY, CellsRequest::List).await.layout;
    assert_eq!(layout.stage(CellId(1)), Some(Stage::Draining));
}

#[test]
fn a_directory_reads_its_cells_again_each_time_that_a_rollback_is_accepted() {
    let mut service = with_gateways(Service::apart());
    let images = images(&service);
    for chat in 0..3 {
        service.run(begin_and_drain(chat));
        roll_back(&mut service, &images);
        service.run(choose());
        service.run(assert_is_remembered(chat));
    }
}

#[test]
fn a_rolled_back_directory_waits_for_the_operator_even_if_no_gateway_can_tell() {
    let mut service = with_gateways(Service::apart());
    let images = images(&service);
    service.run(begin_and_drain(0));
    service.run(async { sleep(Duration::from_secs(1)).await });
    service.cut_power(0..nodes(DIRECTORY).start);
    (0..3).for_each(|group| service.sim.bounce(gateway(group)));
    service.restart(0..nodes(DIRECTORY).start);
    roll_back(&mut service, &images);
    service.run(async {
        until_linked(0, 6).await;
        insist(DIRECTORY, CellsRequest::List).await;
        assert_eq!(second_turn(0).insist(0).await.privacy(), "private");
        assert_eq!(private_turn(0).insist(0).await.cell(), 1);
        let resume = CellsRequest::Change(CellId(1), CellChange::Resume);
        assert!(operate(resume).await.unwrap_err().to_string().contains("anchors choose"));
        choose().await;
        assert_is_remembered(0).await;
    });
}

#[test]
fn a_rollback_that_undid_a_revocation_is_accepted_although_a_cell_is_lost() {
    let mut service = with_gateways(Service::apart());
    let images = images(&service);
    service.run(revoke(DIRECTORY)).unwrap();
    service.run(async { sleep(Duration::from_secs(1)).await });
    service.cut_power(nodes(1));
    roll_back(&mut service, &images);
    service.run(async {
        eventually(async || (operate(FORGET).await == Err(CellsError::RolledBack)).then_some(()))
            .await;
        let revoked = vec![key().revoked()].into();
        let withdrawals = Withdrawals { revoked, ..Withdrawals::default() };
        let behind = repeat_and_accept_loss(&links(), &addresses(DIRECTORY)[0], &withdrawals).await;
        assert_eq!(behind.expect("the loss is accepted"), [CellId(1)]);
        insist(DIRECTORY, FORGET).await;
        assert_eq!(Request::chat(0).insist(0).await.status, 401);
        assert_eq!(operate(CellsRequest::List).await.unwrap().awaited, []);
    });
}

#[test]
fn a_chat_stays_private_if_a_new_directory_reads_cells_that_were_rolled_back() {
    let mut service = with_gateways(Service::apart());
    let cells = 0..nodes(DIRECTORY).start;
    let images = Vec::from_iter(cells.clone().map(|id| service.disks[id as usize].copy()));
    assert_eq!(service.run(async { private_turn(0).insist(0).await.status }), 200);
    service.cut_power(0..nodes(DIRECTORY).end);
    service.disks.iter().zip(&images).for_each(|(disk, image)| disk.roll_back(image));
    (0..3).for_each(|group| service.sim.bounce(gateway(group)));
    service.restart(cells);
    service.replace_directory(0);
    service.run(async {
        assert_eq!(second_turn(0).keyed("next").insist(0).await.privacy(), "private");
    });
}

#[test]
fn a_directory_that_has_lost_only_one_order_finds_that_it_was_rolled_back() {
    for order in [CellChange::Drain, CellChange::Forget] {
        let mut service = Service::joined();
        let images = images(&service);
        service.run(async move {
            change(1, order).await;
            // The first cell then notes the directory's latest write.
            sleep(Duration::from_secs(1)).await;
        });
        roll_back(&mut service, &images);
        let refusal = service.run(async {
            insist(DIRECTORY, CellsRequest::List).await;
            sleep(Duration::from_secs(2)).await;
            operate(CellsRequest::Change(CellId(1), CellChange::Resume)).await.err()
        });
        assert_eq!(refusal, Some(CellsError::RolledBack), "{order:?}");
    }
}

/// Bug 2021.
#[test]
fn an_erasure_that_an_operator_repeats_in_a_cell_bars_a_reply_that_the_cell_never_had() {
    Service::joined().run(async {
        let request = opening(7, Some(route(7, 0, None).await));
        let erased = [(request.stream, request.account)].into();
        let withdrawals = protocol::holdings::Withdrawals { erased, ..Default::default() };
        secrets::remote::repeat(&links(), &addresses(0)[0], &withdrawals).await.unwrap();
        assert_eq!(open(0, request).await.err(), Some(protocol::serving::Refusal::Erased));
    });
}
