//! `draftmesh cells forget` for a cell that the directory has never read, beside further faults.

use std::time::Duration;

use protocol::cells::operating::{CellChange, CellsError, CellsRequest};
use protocol::holdings::LOST_CELL;
use protocol::serving::{FromGateway, ToGateway};
use protocol::{CellId, ChatTurn, Privacy};
use tokio::time::sleep;

use crate::client::*;
use crate::replacement::{ACCEPT_REPEATS, FORGET, private_turn};
use crate::service::*;

/// A service whose second cell has answered [`private_turn`] and is lost. A third has the copy of the claim.
fn with_a_third_cell_as_keeper() -> Service {
    let mut service = with_gateways(Service::apart());
    // A claim's copy goes to the next cell, so this one keeps those of the second.
    service.add_third_cell();
    service.run(async {
        for cell in [0, 2] {
            change(cell, CellChange::Drain).await;
        }
        assert_eq!(private_turn().insist(0).await.cell(), 1);
        for cell in [0, 2] {
            change(cell, CellChange::Resume).await;
        }
        sleep(Duration::from_secs(1)).await;
    });
    service.cut_power(nodes(1));
    service
}

async fn until_awaited(directory: u16, cells: &[u16]) {
    let cells = Vec::from_iter(cells.iter().copied().map(CellId));
    eventually(async || {
        (insist(directory, CellsRequest::List).await.awaited == cells).then_some(())
    })
    .await
}

/// The same under a new directory, which has read the third cell and then lost touch with it.
fn with_a_silent_keeper() -> Service {
    let mut service = with_a_third_cell_as_keeper();
    service.replace_directory(0);
    service.run(until_awaited(SUCCESSOR, &[1]));
    service.cut_power(nodes(THIRD_CELL));
    service
}

#[test]
fn a_cell_is_not_forgotten_unread_while_one_that_has_been_read_is_silent() {
    let mut service = with_a_silent_keeper();
    assert_eq!(
        service.run(operate_at(SUCCESSOR, FORGET)),
        Err(CellsError::KeeperSilent(CellId(2)))
    );
    service.restart(nodes(THIRD_CELL));
    service.run(insist(SUCCESSOR, FORGET));
    assert_eq!(service.run(async { private_turn().insist(0).await.status }), 410);
}

/// The level of a new chat, once the second cell has returned and been read.
fn privacy_once_the_lost_cell_is_back(mut service: Service) -> String {
    service.restart(nodes(1));
    service.run(async {
        until_awaited(SUCCESSOR, &[]).await;
        Request::chat(99).keyed("new").insist(0).await.privacy().to_owned()
    })
}

#[test]
fn an_order_to_forget_a_cell_that_is_refused_leaves_new_chats_open() {
    let mut service = with_a_silent_keeper();
    assert!(service.run(operate_at(SUCCESSOR, FORGET)).is_err());
    service.restart(nodes(THIRD_CELL));
    assert_eq!(privacy_once_the_lost_cell_is_back(service), "open");
}

#[test]
fn the_list_and_the_status_say_for_as_long_as_new_keys_are_refused_that_they_are() {
    let mut service = with_gateways(Service::apart_with(with_operator));
    service.cut_power(nodes(1));
    service.replace_directory(0);
    service.run(async {
        let status = async || Request::by("op", "GET /operator/status").send(0).await.json().await;
        let fresh = Request::chat(1).keyed("fresh");
        let list = insist(SUCCESSOR, FORGET).await;
        assert_eq!(fresh.send(0).await.status, 503);
        let told = status().await;
        let remedy = "`draftmesh cells forget 1 --accept-repeats`";
        assert!(told["summary"].as_str().unwrap().contains(remedy), "{}", told["summary"]);
        assert_eq!(told["health"], "degraded");
        assert_eq!(list.lost_keys.0, [CellId(1)]);

        assert_eq!(insist(SUCCESSOR, ACCEPT_REPEATS).await.lost_keys.0, []);
        assert_eq!(fresh.send(0).await.status, 200);
        assert_eq!(status().await["health"], "healthy");
    });
}

/// Bug 1058.
#[test]
#[should_panic(expected = "the loss stayed on record")]
fn an_order_to_forget_a_cell_that_is_interrupted_leaves_new_chats_open() {
    let mut service = with_gateways(Service::apart());
    service.cut_power(nodes(1));
    service.replace_directory(0);
    service.run(until_awaited(SUCCESSOR, &[1]));
    // The first cell can then be cut off between taking the record of the loss and saying so.
    for (node, anchor) in paths(SUCCESSOR, 0) {
        service.sim.set_link_latency(node, anchor, Duration::from_millis(150));
    }
    service.run(async {
        let turn =
            Some(ChatTurn { chat: LOST_CELL, former_chat: LOST_CELL, privacy: Privacy::Private });
        let search = FromGateway::Search { request_id: 0, stream: None, turn, is_exact: false };
        let traces =
            |it| if let ToGateway::Searched { outcome, .. } = it { Some(outcome) } else { None };
        let interruption = async {
            while !ask(0, search.clone(), traces).await.is_ok_and(|it| it.has_privacy) {}
            paths(SUCCESSOR, 0).for_each(|(node, anchor)| turmoil::hold(node, anchor));
        };
        let (outcome, ()) = tokio::join!(operate_at(SUCCESSOR, FORGET), interruption);
        assert_eq!(outcome, Err(CellsError::NotHandedOver(CellId(1))));
        paths(SUCCESSOR, 0).for_each(|(node, anchor)| turmoil::release(node, anchor));
    });
    for (node, anchor) in paths(SUCCESSOR, 0) {
        service.sim.set_link_latency(node, anchor, Duration::from_millis(2));
    }
    assert_eq!(privacy_once_the_lost_cell_is_back(service), "open", "the loss stayed on record");
}

#[test]
fn an_order_to_forget_a_cell_that_is_refused_accepts_no_repeats() {
    let mut service = with_a_silent_keeper();
    assert!(service.run(operate_at(SUCCESSOR, ACCEPT_REPEATS)).is_err());
    service.restart(nodes(THIRD_CELL));
    service.run(async {
        insist(SUCCESSOR, FORGET).await;
        assert_eq!(private_turn().insist(0).await.status, 410);
        let fresh = Request::chat(1).keyed("fresh");
        assert_eq!(fresh.send(0).await.status, 503, "the acceptance outlasted its order");
    });
}

#[test]
fn a_key_gets_no_second_reply_although_the_cell_with_its_copy_was_down_when_its_own_was_forgotten()
{
    let mut service = with_a_third_cell_as_keeper();
    service.cut_power(nodes(THIRD_CELL));
    service.replace_directory(0);
    service.run(insist(SUCCESSOR, ACCEPT_REPEATS));
    service.restart(nodes(THIRD_CELL));
    let status = service.run(async {
        assert_eq!(Request::chat(1).keyed("fresh").insist(0).await.status, 200);
        private_turn().insist(0).await.status
    });
    assert_ne!(status, 200, "the key got a second reply");
    assert_eq!(status, 410);
}

#[test]
fn a_key_gets_no_second_reply_although_a_later_directory_reads_its_copy_before_it_hears_of_the_loss()
 {
    let mut service = with_a_third_cell_as_keeper();
    service.cut_power(nodes(THIRD_CELL));
    service.recover(DIRECTORY, &service.disks[nodes(DIRECTORY).start as usize].copy());
    service.run(insist(DIRECTORY, ACCEPT_REPEATS));
    service.restart(nodes(THIRD_CELL));
    service.run(until_awaited(DIRECTORY, &[]));
    // Only the first cell was told of the loss.
    service.cut_power(nodes(0));
    service.replace_directory(THIRD_CELL);
    service.run(eventually(async || {
        let awaited = insist(SUCCESSOR, CellsRequest::List).await.awaited;
        (awaited.contains(&CellId(0)) && !awaited.contains(&CellId(2))).then_some(())
    }));
    service.restart(nodes(0));
    let status = service.run(async {
        assert_eq!(Request::chat(1).keyed("fresh").insist(0).await.status, 200);
        private_turn().insist(0).await.status
    });
    assert_eq!(status, 410, "the key got a second reply");
}
