//! Erasures and pages that a cell confirms while a recovery has left it without its enrolment.

use std::time::Duration;

use protocol::CellId;
use protocol::cells::operating::CellsRequest;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::client::*;
use crate::lost_enrolment::until_the_keys_are_sent;
use crate::service::*;

/// The first cell's gateway before that cluster becomes a cell.
const EARLY_GATEWAY: u16 = 3;
/// Its gateway after the recovery, which knows of no layout either.
const LATE_GATEWAY: u16 = 4;
/// The simulated time in which a change should reach every cell and gateway.
const SPREAD: Duration = Duration::from_secs(5);

/// Returns once the gateway has the keys.
fn start_first_cells_gateway(service: &mut Service, number: u16) {
    start_gateway(service, number, 0);
    service.run(eventually(async move || {
        let answer = Request::new("GET /v1/models").insist(number).await;
        (answer.status == 200).then_some(())
    }));
}

/// Runs `in_service`, takes the first cell back to before its enrolment, and runs `on_its_own` on the result.
/// Returns once the directory has taken the cell back.
fn after_a_time_on_its_own<T: Copy + 'static>(
    in_service: impl Future<Output = T> + 'static,
    on_its_own: impl AsyncFnOnce(T) + 'static,
) -> (Service, T) {
    let mut service = Service::apart_with(|cell, settings| {
        with_operator(cell, settings);
        settings.ledger.retention = Duration::from_secs(600);
    });
    start_first_cells_gateway(&mut service, EARLY_GATEWAY);
    service.run(save_prompt(EARLY_GATEWAY, "in the image"));
    service.sim.crash(gateway(EARLY_GATEWAY));
    service.run(async { sleep(SPREAD).await });
    let old = service.disks[nodes(0).start as usize].copy();

    let mut service = with_gateways(service);
    let outcome = service.run(in_service);
    service.cut_power(nodes(DIRECTORY));
    service.recover(0, &old);
    start_first_cells_gateway(&mut service, LATE_GATEWAY);
    service.run(async move { on_its_own(outcome).await });
    service.restart(nodes(DIRECTORY));
    service.run(async {
        until_the_keys_are_sent().await;
        sleep(SPREAD).await;
    });
    (service, outcome)
}

/// Returns the idempotency key of the only reply that the second cell then has.
async fn reply_in_the_second_cell() -> usize {
    for key in 0..16 {
        if Request::chat(key).keyed(key).insist(1).await.cell() == 1 {
            return key;
        }
    }
    panic!("the first cell took every request");
}

async fn erase(key: usize) {
    assert_eq!(Request::new(ERASE).keyed(key).insist(LATE_GATEWAY).await.status, 204);
}

fn assert_erased(service: &mut Service, key: usize) {
    let repeat = service.run(async move { Request::chat(key).keyed(key).insist(1).await.status });
    let status = service.run(insist(DIRECTORY, CellsRequest::List));
    let kept = status.cells[&CellId(1)].as_ref().unwrap().kept_streams;
    assert_eq!((repeat, kept), (410, 0), "the reply outlasted its erasure");
}

#[test]
fn an_erasure_reaches_the_other_cell_once_the_first_is_a_cell_again() {
    let (mut service, key) = after_a_time_on_its_own(reply_in_the_second_cell(), async |_| {});
    service.run(erase(key));
    assert_erased(&mut service, key);
}

/// Bug 1100.
#[test]
#[should_panic(expected = "the reply outlasted its erasure")]
fn an_erasure_that_a_cell_confirmed_on_its_own_reaches_the_cell_that_has_the_reply() {
    let (mut service, key) = after_a_time_on_its_own(reply_in_the_second_cell(), erase);
    assert_erased(&mut service, key);
}

async fn save_prompt(gateway: u16, prompt: &str) {
    let save = Request::by("op", "PUT /operator/page").with(json!({"system_prompt": prompt}));
    assert_eq!(save.insist(gateway).await.status, 204);
}

async fn prompt_at(gateway: u16) -> Value {
    let page = Request::by("op", "GET /operator/page").insist(gateway).await.json().await;
    page["system_prompt"].clone()
}

/// The prompts that each cell's gateway ends with, if the first cell saves the prompt `on_its_own`.
fn prompts_after(saves_in_service: usize, on_its_own: Option<&'static str>) -> [Value; 2] {
    let in_service = async move {
        for _ in 0..saves_in_service {
            save_prompt(1, "in the service").await;
        }
    };
    let (mut service, ()) = after_a_time_on_its_own(in_service, async move |()| {
        if let Some(prompt) = on_its_own {
            save_prompt(LATE_GATEWAY, prompt).await;
        }
    });
    [LATE_GATEWAY, 1].map(|gateway| service.run(prompt_at(gateway)))
}

#[test]
fn the_page_in_a_cells_old_image_gives_way_to_the_services() {
    assert_eq!(prompts_after(2, None), ["in the service"; 2]);
}

#[test]
fn a_page_that_a_cell_saved_on_its_own_replaces_one_that_the_service_has_not_changed() {
    assert_eq!(prompts_after(0, Some("last")), ["last"; 2]);
}

/// Bug 1101.
#[test]
#[should_panic(expected = "the last page was lost")]
fn a_page_that_a_cell_saved_on_its_own_replaces_one_with_a_higher_revision() {
    assert_eq!(prompts_after(2, Some("last")), ["last"; 2], "the last page was lost");
}

/// Bug 1101.
#[test]
#[should_panic(expected = "the cells have different pages")]
fn a_page_that_a_cell_saved_on_its_own_replaces_one_with_the_same_revision() {
    let prompts = prompts_after(1, Some("last"));
    assert_eq!(prompts[0], prompts[1], "the cells have different pages");
    assert_eq!(prompts[0], "last");
}
