//! A cell whose servers all start from whole images of before its enrolment cannot know that it is a cell. It serves
//! on its own until the directory reaches it, and is then read again.

use std::time::Duration;

use protocol::cells::Routing;
use protocol::serving::{FromGateway, OpenStream, Refusal, ToGateway};
use protocol::{CellId, Privacy};
use tokio::time::sleep;

use crate::service::*;
use crate::{cell_of, level_of_first_turn};

/// How long a question to the first cell and its answer take, where the directory is to crash between two.
const ROUND_TRIP: Duration = Duration::from_millis(100);

/// A service whose directory is down, and whose first cell has begun a chat for trusted peers on its own.
fn with_first_cell_on_its_own(mut service: Service) -> Service {
    service.run(open(0, first_turn(9, "Is anyone there?"))).unwrap();
    let old = service.disks[nodes(0).start as usize].copy();
    let mut service = service.adding_both();
    service.cut_power(nodes(DIRECTORY));
    service.recover(0, &old);
    service.run(open(0, OpenStream { privacy: Privacy::Trusted, ..opening(1, None) })).unwrap();
    service
}

fn slow_the_links_to_the_first_cell(service: &Service) {
    for (node, anchor) in paths(DIRECTORY, 0) {
        service.sim.set_link_latency(node, anchor, ROUND_TRIP / 2);
    }
}

async fn until_enrolled() {
    // Only a cell takes a request that has been routed.
    let routed =
        OpenStream { routing: Some(Routing::default()), ..first_turn(2, "Are you a cell?") };
    eventually(async || open(0, routed.clone()).await.ok()).await;
}

/// The directory sends a cell the keys last, after any reading that it means to do.
pub(crate) async fn until_the_keys_are_sent() {
    until(|service| {
        let copy = service.cells[&CellId(0)].as_ref().ok().and_then(|status| status.copy);
        copy.is_some_and(|copy| copy.export > 0)
    })
    .await;
}

async fn assert_that_the_chat_is_on_record() {
    until_enrolled().await;
    assert_eq!(level_of_first_turn().await, Some(Privacy::Trusted));
    assert_eq!(cell_of(route(1, 1, None).await), 0, "the stream was claimed for another cell");
}

#[test]
fn what_a_cell_confirmed_on_its_own_is_on_record_once_it_is_a_cell_again() {
    let mut service = with_first_cell_on_its_own(Service::apart());
    service.restart(nodes(DIRECTORY));
    service.run(assert_that_the_chat_is_on_record());
}

#[test]
fn a_cell_that_served_on_its_own_is_read_at_whichever_step_the_directory_crashes() {
    for round_trips in 0..16 {
        let mut service = with_first_cell_on_its_own(Service::apart());
        slow_the_links_to_the_first_cell(&service);
        service.restart(nodes(DIRECTORY));
        service.run(async move {
            let is_caught_up = |it| matches!(it, ToGateway::CaughtUp { .. }).then_some(());
            ask(DIRECTORY, FromGateway::CatchUp { request_id: 0 }, is_caught_up).await;
            sleep(ROUND_TRIP * round_trips).await;
        });
        service.cut_power(nodes(DIRECTORY));
        service.restart(nodes(DIRECTORY));
        service.run(assert_that_the_chat_is_on_record());
    }
}

/// Version 20 cannot record that a cell has yet to be read, so the directory is raised before it enrols one.
#[test]
fn a_directory_of_version_20_reads_a_cell_although_it_crashes_after_enrolling_it() {
    let mut service = with_first_cell_on_its_own(Service::apart_in_mid_upgrade());
    slow_the_links_to_the_first_cell(&service);
    service.restart(nodes(DIRECTORY));
    service.run(until_enrolled());
    service.cut_power(nodes(DIRECTORY));
    service.restart(nodes(DIRECTORY));
    service.run(until_the_keys_are_sent());
    assert_eq!(service.run(level_of_first_turn()), Some(Privacy::Trusted), "the cell was not read");
    service.run(assert_that_the_chat_is_on_record());
}

#[test]
fn a_key_that_a_cell_revoked_on_its_own_is_revoked_in_the_others() {
    let mut service = with_first_cell_on_its_own(Service::apart());
    service.run(revoke(0)).unwrap();
    service.restart(nodes(DIRECTORY));
    service.run(eventually(async || {
        let refusal = open(1, opening(2, Some(Routing::default()))).await.err();
        refusal.filter(|it| *it == Refusal::Revoked)
    }));
}
