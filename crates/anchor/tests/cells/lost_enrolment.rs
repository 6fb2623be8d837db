//! A cell that is recovered from a copy of before its enrolment serves on its own for a while.

use std::time::Duration;

use protocol::Privacy;
use protocol::cells::Routing;
use protocol::serving::{FromGateway, OpenStream, Refusal, ToGateway};
use tokio::time::sleep;

use crate::service::*;
use crate::{cell_of, level_of_first_turn};

/// How long a question to the first cell and its answer take, where the directory is to crash between two.
const ROUND_TRIP: Duration = Duration::from_millis(100);

/// A service whose directory is down, and whose first cell has begun a chat for trusted peers on its own.
fn with_first_cell_on_its_own() -> Service {
    let mut service = Service::apart();
    service.run(open(0, first_turn(9, "Is anyone there?"))).unwrap();
    let old = service.disks[nodes(0).start as usize].copy();
    let mut service = service.adding_both();
    service.cut_power(nodes(DIRECTORY));
    service.recover(0, &old);
    service.run(open(0, OpenStream { privacy: Privacy::Trusted, ..opening(1, None) })).unwrap();
    service
}

async fn assert_that_the_chat_is_on_record() {
    // Only a cell takes a request that has been routed.
    let routed =
        OpenStream { routing: Some(Routing::default()), ..first_turn(2, "Are you a cell?") };
    eventually(async || open(0, routed.clone()).await.ok()).await;
    assert_eq!(level_of_first_turn().await, Some(Privacy::Trusted));
    assert_eq!(cell_of(route(1, 1, None).await), 0, "the stream was claimed for another cell");
}

#[test]
fn what_a_cell_confirmed_on_its_own_is_on_record_once_it_is_a_cell_again() {
    let mut service = with_first_cell_on_its_own();
    service.restart(nodes(DIRECTORY));
    service.run(assert_that_the_chat_is_on_record());
}

#[test]
fn a_cell_that_served_on_its_own_is_read_at_whichever_step_the_directory_crashes() {
    for round_trips in 0..16 {
        let mut service = with_first_cell_on_its_own();
        for (node, anchor) in paths(DIRECTORY, 0) {
            service.sim.set_link_latency(node, anchor, ROUND_TRIP / 2);
        }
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

#[test]
fn a_key_that_a_cell_revoked_on_its_own_is_revoked_in_the_others() {
    let mut service = with_first_cell_on_its_own();
    service.run(revoke(0)).unwrap();
    service.restart(nodes(DIRECTORY));
    service.run(eventually(async || {
        let refusal = open(1, opening(2, Some(Routing::default()))).await.err();
        refusal.filter(|it| *it == Refusal::Revoked)
    }));
}
