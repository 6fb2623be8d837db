//! A cell that is restarted with other weights, under the name that it had.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use protocol::CellId;
use protocol::cells::Stage;
use protocol::cells::operating::{CellChange, CellsError, CellsRequest};
use serde_json::json;
use tokio::time::sleep;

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

#[test]
fn while_a_model_is_replaced_by_a_namesake_the_name_gives_the_old_one_until_none_serves_it() {
    let mut service = with_gateways(Service::with(Setup {
        restarts_with_other_weights: true,
        adjust: Some(|_, settings| {
            settings.ledger.changeable_model = settings.ledger.seed >= 2 * SEEDS_PER_START
        }),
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

    service.replace_directory(1);
    service.run(async {
        Request::chat(0).keyed("a").insist(0).await;
        assert_eq!(cells_serving("stand-in").await, [0]);
        assert_eq!(cells_serving("default").await, [0, 1]);
        insist(SUCCESSOR, CellsRequest::Change(CellId(0), CellChange::Drain)).await;
        assert_eq!(cells_serving("stand-in").await, [1]);
    });
}

/// Bug 1062.
#[test]
#[should_panic(expected = "the name was refused as it passed to the new model")]
fn a_name_is_served_although_the_cell_with_its_new_model_is_the_last_to_hear_of_the_drain() {
    let mut service = with_gateways(Service::with(Setup {
        restarts_with_other_weights: true,
        adjust: Some(|_, it| it.ledger.changeable_model = it.ledger.seed >= 2 * SEEDS_PER_START),
        ..Setup::default()
    }));
    service.run(change(1, CellChange::Drain));
    service.cut_power(nodes(DIRECTORY));
    (0..2).for_each(|_| restart(&mut service, 1));
    service.restart(nodes(DIRECTORY));
    service.run(insist(DIRECTORY, CellsRequest::Change(CellId(1), CellChange::Resume)));
    let statuses = service.run(async {
        Request::chat(0).keyed("back").insist(0).await;
        assert_eq!(cells_serving("stand-in").await, [0]);
        assert_eq!(cells_serving("default").await, [0, 1]);

        let paths = || nodes(DIRECTORY).flat_map(|from| nodes(1).map(move |to| (from, to)));
        paths().for_each(|(from, to)| turmoil::hold(host(from), host(to)));
        let delay = async {
            sleep(Duration::from_millis(500)).await;
            paths().for_each(|(from, to)| turmoil::release(host(from), host(to)));
        };
        let traffic = join_all((0..20).map(async |number| {
            sleep(number as u32 * Duration::from_millis(50)).await;
            Request::chat(number).with(json!({"model": "stand-in"})).send(0).await.status
        }));
        let (statuses, ..) = tokio::join!(traffic, delay, change(0, CellChange::Drain));
        assert_eq!(cells_serving("stand-in").await, [1]);
        statuses
    });
    assert!(
        !statuses.contains(&503),
        "the name was refused as it passed to the new model: {statuses:?}"
    );
    assert_eq!(statuses, [200; 20]);
}
