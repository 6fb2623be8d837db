//! A cell that is restarted with other weights, under the name that it had.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use link::Purpose;
use protocol::CellId;
use protocol::cells::operating::{CellChange, CellsError, CellsRequest};
use protocol::cells::{Layout, Stage};
use protocol::serving::ToGateway;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::client::*;
use crate::service::*;

fn changing_weights() -> Service {
    with_gateways(Service::with(Setup { restarts_with_other_weights: true, ..Setup::default() }))
}

fn restart(service: &mut Service, cell: u16) {
    service.cut_power(nodes(cell));
    service.run(until_linked(0, 3));
    service.restart(nodes(cell));
    service.run(until_linked(0, 6));
}

async fn assert_only_the_first_cell_serves() {
    for chat in 0..16 {
        assert_eq!(Request::chat(chat).send(0).await.cell(), 0);
    }
}

#[test]
fn a_cell_with_other_weights_waits_until_its_namesakes_have_them_too() {
    let mut service = changing_weights();
    restart(&mut service, 1);
    service.run(async {
        assert_only_the_first_cell_serves().await;
        until(|it| it.layout.stage(CellId(1)) == Some(Stage::Draining)).await;
        let resumed = operate(CellsRequest::Change(CellId(1), CellChange::Resume)).await;
        assert_eq!(resumed, Err(CellsError::NameTaken(CellId(0))));
    });
    restart(&mut service, 0);
    service.run(async {
        until(|it| it.layout.serving().count() == 2).await;
        for cell in 0..2 {
            let request = Request::chat(0).keyed(format!("draftmesh-cell-{cell}-a"));
            assert_eq!(request.insist(0).await.cell(), cell);
        }
    });
}

/// Bug 1430. The other cell could have served each request at once.
#[test]
#[should_panic(expected = "it waited for the restarted cell")]
fn no_request_waits_for_a_cell_whose_new_model_the_directory_has_yet_to_permit() {
    let mut service = changing_weights();
    service.run(async { paths(DIRECTORY, 1).for_each(|(from, to)| turmoil::hold(from, to)) });
    restart(&mut service, 1);
    let longest = service.run(async {
        let waits = (0..8).map(async |chat| {
            let began = Instant::now();
            assert_eq!(Request::chat(chat).send(0).await.cell(), 0);
            began.elapsed()
        });
        join_all(waits).await.into_iter().max().unwrap()
    });
    assert!(
        longest < Duration::from_secs(1),
        "it waited for the restarted cell, and took {longest:?}"
    );
}

#[test]
fn a_cell_with_other_weights_serves_neither_without_the_directory_nor_under_its_successor() {
    let mut service = changing_weights();
    service.cut_power(nodes(DIRECTORY));
    restart(&mut service, 1);
    service.run(assert_only_the_first_cell_serves());
    service.replace_directory(1);
    service.run(async {
        assert_eq!(Request::chat(0).keyed("a").insist(0).await.cell(), 0);
        assert_only_the_first_cell_serves().await;
    });
}

#[test]
fn a_cell_serves_again_once_its_namesakes_have_its_weights_although_the_directory_was_replaced() {
    let mut service = changing_weights();
    restart(&mut service, 1);
    service.run(async {
        until(|it| it.layout.stage(CellId(1)) == Some(Stage::Draining)).await;
        // The cells' copies of the layout must say so too.
        sleep(Duration::from_secs(2)).await;
    });
    assert_that_the_second_cell_serves_again_under_a_new_directory(service);
}

/// Replaces the directory, and gives the first cell the weights for which the second was drained.
fn assert_that_the_second_cell_serves_again_under_a_new_directory(mut service: Service) {
    service.replace_directory(0);
    service.run(async { assert_eq!(Request::chat(0).keyed("a").insist(0).await.cell(), 0) });
    restart(&mut service, 0);
    let layout = service.run(async {
        sleep(Duration::from_secs(20)).await;
        insist(SUCCESSOR, CellsRequest::List).await.layout
    });
    assert_eq!(layout.stage(CellId(0)), Some(Stage::Serving));
    assert_eq!(layout.stage(CellId(1)), Some(Stage::Serving), "the cell stayed drained");
}

#[test]
fn a_cell_serves_again_although_the_directory_was_lost_as_soon_as_it_had_drained_that_cell() {
    let mut service = changing_weights();
    // The other cell then hears of the drain long before any later word could reach this one.
    for (node, anchor) in paths(DIRECTORY, 1) {
        service.sim.set_link_latency(node, anchor, Duration::from_millis(100));
    }
    restart(&mut service, 1);
    service.run(async {
        let link = links().dial(&addresses(0)[0], Purpose::Gateway).await.unwrap();
        let (_requests, mut news) = link.split::<(), ToGateway>();
        let is_drained = |layout: &Layout| layout.stage(CellId(1)) == Some(Stage::Draining);
        while !matches!(news.recv().await.unwrap(), ToGateway::Layout(it) if is_drained(&it)) {}
        paths(DIRECTORY, 1).for_each(|(node, anchor)| turmoil::partition(node, anchor));
    });
    assert_that_the_second_cell_serves_again_under_a_new_directory(service);
}

/// The cells that answer requests for `model`, with idempotency keys and without.
async fn cells_serving(model: &str) -> Vec<u16> {
    let mut cells = BTreeSet::new();
    for chat in 0..12 {
        let request = Request::chat(chat).with(json!({"model": model}));
        cells.insert(request.send(0).await.cell());
        cells.insert(
            request.keyed(turmoil::sim_elapsed().unwrap().as_millis()).send(0).await.cell(),
        );
    }
    cells.into_iter().collect()
}

/// A service in which `draftmesh model` has given the second cell a namesake of the first cell's model.
fn halfway_through_a_replacement() -> Service {
    let mut service = with_gateways(Service::with(Setup {
        restarts_with_other_weights: true,
        adjust: Some(|_, it| it.ledger.changeable_model = it.ledger.seed >= 2 * SEEDS_PER_START),
        ..Setup::default()
    }));
    service.run(change(1, CellChange::Drain));
    // The directory sees only the second start, which leaves the cell as `draftmesh model` would.
    service.cut_power(nodes(DIRECTORY));
    (0..2).for_each(|_| restart(&mut service, 1));
    service.restart(nodes(DIRECTORY));
    service.run(insist(DIRECTORY, CellsRequest::Change(CellId(1), CellChange::Resume)));
    service.run(async { Request::chat(0).keyed("back").insist(0).await.cell() });
    assert_eq!(service.run(cells_serving("stand-in")), [0], "one name gave two models");
    service
}

#[test]
fn while_a_model_is_replaced_by_a_namesake_the_name_gives_the_old_one_until_none_serves_it() {
    let mut service = halfway_through_a_replacement();
    service.replace_directory(1);
    service.run(async {
        Request::chat(0).keyed("a").insist(0).await;
        assert_eq!(cells_serving("stand-in").await, [0]);
        assert_eq!(cells_serving("default").await, [0, 1]);
        insist(SUCCESSOR, CellsRequest::Change(CellId(0), CellChange::Drain)).await;
        assert_eq!(cells_serving("stand-in").await, [1]);
    });
}

#[test]
fn a_name_is_served_although_the_cell_with_its_new_model_is_the_last_to_hear_of_the_drain() {
    let statuses = halfway_through_a_replacement().run(async {
        assert_eq!(cells_serving("default").await, [0, 1]);

        paths(DIRECTORY, 1).for_each(|(from, to)| turmoil::hold(from, to));
        let delay = async {
            sleep(Duration::from_millis(500)).await;
            paths(DIRECTORY, 1).for_each(|(from, to)| turmoil::release(from, to));
        };
        let traffic = join_all((0..20).map(async |number| {
            sleep(number as u32 * Duration::from_millis(50)).await;
            let plain = Request::chat(number).with(json!({"model": "stand-in"}));
            let keyed = plain.clone().keyed(format!("passing-{number}"));
            let (plain, keyed) = tokio::join!(plain.send(0), keyed.send(0));
            [plain.status, keyed.status]
        }));
        let (statuses, ..) = tokio::join!(traffic, delay, change(0, CellChange::Drain));
        assert_eq!(cells_serving("stand-in").await, [1]);
        statuses
    });
    assert_eq!(statuses, [[200; 2]; 20], "the name was refused as it passed to the new model");
}

#[test]
fn a_name_is_refused_within_5_s_if_the_only_cell_with_its_old_model_is_lost() {
    let mut service = halfway_through_a_replacement();
    service.cut_power(nodes(0));
    service.run(async {
        until_linked(1, 3).await;
        let plain = Request::chat(0).with(json!({"model": "stand-in"}));
        for request in [plain.clone().keyed("lost"), plain] {
            let answer = timeout(Duration::from_secs(5), request.send(1)).await;
            assert_eq!(answer.expect("the refusal is prompt").status, 503);
        }
    });
}
