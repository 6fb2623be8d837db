//! A cell whose ledger goes back to before its enrolment confirms nothing until the directory has enrolled it again.

use std::time::Duration;

use protocol::CellId;
use protocol::cells::Layout;
use protocol::cells::operating::CellsRequest;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::client::*;
use crate::lost_enrolment::until_the_keys_are_sent;
use crate::service::*;

/// The first cell's gateway before that cluster becomes a cell.
const EARLY_GATEWAY: u16 = 3;
/// Its gateway after the recovery, which knows of no layout either.
const LATE_GATEWAY: u16 = 4;
/// The simulated time in which a change should reach every cell and gateway.
const SPREAD: Duration = Duration::from_secs(5);

/// Runs `in_service`, and then takes the first cell back to before its enrolment while the directory is down.
fn with_enrolment_lost<T: 'static>(in_service: impl Future<Output = T> + 'static) -> (Service, T) {
    let mut service = Service::apart_with(|cell, settings| {
        with_operator(cell, settings);
        settings.ledger.retention = Duration::from_secs(600);
        // By the time that an anchor restarts, its secrets folder has the layout.
        let has_restarted = settings.ledger.seed >= SEEDS_PER_START;
        settings.ledger.recorded_layout = has_restarted.then(Layout::default);
    });
    start_gateway(&mut service, EARLY_GATEWAY, 0);
    service.run(until_linked(EARLY_GATEWAY, 3));
    assert_eq!(service.run(async { save("in the image").insist(EARLY_GATEWAY).await.status }), 204);
    service.sim.crash(gateway(EARLY_GATEWAY));
    service.run(async { sleep(SPREAD).await });
    let old = service.disks[nodes(0).start as usize].copy();

    let mut service = with_gateways(service);
    let outcome = service.run(in_service);
    service.cut_power(nodes(DIRECTORY));
    service.recover(0, &old);
    start_gateway_with_keys(&mut service, LATE_GATEWAY, 0, vec![key(), operator()]);
    service.run(async { sleep(SPREAD).await });
    (service, outcome)
}

fn status_of(service: &mut Service, request: &Request) -> u16 {
    let request = request.clone();
    service.run(async move { request.send(LATE_GATEWAY).await.status })
}

/// Brings the directory back, and returns once `request` has been confirmed.
fn confirm_as_a_cell(service: &mut Service, request: Request) {
    service.restart(nodes(DIRECTORY));
    service.run(until_the_keys_are_sent());
    assert_eq!(service.run(async move { request.insist(LATE_GATEWAY).await.status }), 204);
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

#[test]
fn an_erasure_is_confirmed_only_once_it_can_reach_the_cell_that_has_the_reply() {
    let (mut service, key) = with_enrolment_lost(reply_in_the_second_cell());
    let erase = Request::new(ERASE).keyed(key);
    assert_eq!(status_of(&mut service, &erase), 503);
    assert_eq!(status_of(&mut service, &Request::chat(key).keyed(key)), 503);

    confirm_as_a_cell(&mut service, erase);
    let repeat = service.run(async move { Request::chat(key).keyed(key).insist(1).await.status });
    let status = service.run(insist(DIRECTORY, CellsRequest::List));
    let kept = status.cells[&CellId(1)].as_ref().unwrap().kept_streams;
    assert_eq!((repeat, kept), (410, 0), "the reply outlasted its erasure");
}

fn save(prompt: &str) -> Request {
    Request::by("op", "PUT /operator/page").with(json!({"system_prompt": prompt}))
}

/// The prompts that each cell's gateway has, once a change has had time to spread.
async fn prompts() -> [Value; 2] {
    let prompt_at = async |gateway| {
        let page = Request::by("op", "GET /operator/page").insist(gateway).await.json().await;
        page["system_prompt"].clone()
    };
    sleep(SPREAD).await;
    [prompt_at(LATE_GATEWAY).await, prompt_at(1).await]
}

async fn save_in_service(times: usize) {
    for _ in 0..times {
        assert_eq!(save("in the service").insist(1).await.status, 204);
    }
}

#[test]
fn the_page_in_a_cells_old_image_gives_way_to_the_services() {
    let (mut service, ()) = with_enrolment_lost(save_in_service(2));
    service.restart(nodes(DIRECTORY));
    service.run(until_the_keys_are_sent());
    assert_eq!(service.run(prompts()), ["in the service"; 2]);
}

#[test]
fn a_page_is_confirmed_only_once_it_can_reach_every_cell_whatever_the_services_revision() {
    for saves_in_service in 0..3 {
        let (mut service, ()) = with_enrolment_lost(save_in_service(saves_in_service));
        assert_eq!(status_of(&mut service, &save("last")), 503);
        confirm_as_a_cell(&mut service, save("last"));
        assert_eq!(service.run(prompts()), ["last"; 2]);
    }
}

async fn opens(stream: u128) -> bool {
    matches!(timeout(2 * SPREAD, open(0, first_turn(stream, "Is anyone there?"))).await, Ok(Ok(_)))
}

/// Bug 1100. The third server has the layout from its second restart on.
#[test]
#[should_panic(expected = "the images go on serving on their own")]
fn whole_images_stop_serving_once_a_member_that_knows_of_the_service_has_started() {
    let mut service = Service::apart_with(|_, settings| {
        let knows = settings.ledger.id.0 == 2 && settings.ledger.seed >= 2 * SEEDS_PER_START;
        settings.ledger.recorded_layout = knows.then(Layout::default);
    });
    assert!(service.run(opens(1)));
    service.run(async { sleep(SPREAD).await });
    let images = [0, 1, 2].map(|id| service.disks[id].copy());
    let mut service = service.adding_both();
    service.cut_power(0..nodes(DIRECTORY).end);
    service.disks.iter().zip(&images).for_each(|(disk, image)| disk.roll_back(image));
    service.restart(nodes(0));
    assert!(service.run(opens(2)), "the images did not start");

    service.restart(2..3);
    service.run(async { sleep(3 * SPREAD).await });
    assert!(!service.run(opens(3)), "the images go on serving on their own");
}
