//! A chat that runs as private because its level is unknown gets a record, which its later turns then prolong.

use std::time::Duration;

use protocol::{ChatTurn, Privacy};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::client::*;
use crate::level_of_first_turn;
use crate::replacement::FORGET;
use crate::service::*;

/// A turn of the chat that [`opening`] begins.
fn turn(is_first: bool) -> Request {
    let roles = ["user", "assistant", "user"].into_iter().take(if is_first { 1 } else { 3 });
    let messages = roles.map(|role| json!({"role": role, "content": "When do you close?"}));
    Request::chat(0).with(json!({"messages": Vec::from_iter(messages)})).vouching()
}

async fn privacy_of(request: Request) -> String {
    request.insist(0).await.privacy().to_owned()
}

/// Recovers the directory from its own disk. It cannot tell that this has lost nothing.
fn recover_directory(service: &mut Service) {
    let disk = service.disks[nodes(DIRECTORY).start as usize].copy();
    service.recover(DIRECTORY, &disk);
}

#[test]
fn a_later_turn_whose_record_the_directory_may_have_lost_gives_its_chat_a_new_one() {
    for is_keyed in [false, true] {
        let mut service = with_gateways(Service::apart());
        recover_directory(&mut service);
        service.run(async move {
            eventually(async || (privacy_of(turn(true)).await == "open").then_some(())).await;
            assert_eq!(level_of_first_turn().await, Some(Privacy::Open));
            let later = if is_keyed { turn(false).keyed(1) } else { turn(false) };
            assert_eq!(privacy_of(later).await, "private");
            assert_eq!(level_of_first_turn().await, Some(Privacy::Private));
            assert_eq!(privacy_of(Request::chat(1)).await, "open");
        });
    }
}

#[test]
fn the_directory_hears_afterwards_of_a_turn_that_it_missed() {
    let mut service = with_gateways(Service::apart());
    service.cut_power(nodes(DIRECTORY));
    assert_eq!(service.run(privacy_of(turn(false))), "private");
    recover_directory(&mut service);
    service
        .run(eventually(async || level_of_first_turn().await.filter(|it| *it == Privacy::Private)));
}

#[test]
fn a_chat_is_open_again_once_a_directory_that_has_lost_nothing_is_back() {
    let mut service = with_gateways(Service::apart());
    service.cut_power(nodes(DIRECTORY));
    assert_eq!(service.run(privacy_of(turn(false))), "private");
    service.restart(nodes(DIRECTORY));
    service.run(eventually(async || (privacy_of(turn(false)).await == "open").then_some(())));
}

/// Bug 1343.
#[test]
fn the_directory_hears_of_a_turn_that_it_missed_although_every_gateway_has_restarted() {
    let mut service = with_gateways(Service::apart());
    service.cut_power(nodes(DIRECTORY));
    assert_eq!(service.run(privacy_of(turn(false))), "private");
    assert_eq!(service.run(privacy_of(Request::chat(1))), "private");
    (0..3).for_each(|group| service.sim.bounce(gateway(group)));
    recover_directory(&mut service);
    service.run(async {
        eventually(async || level_of_first_turn().await.filter(|it| *it == Privacy::Private)).await;
        // That chat had had no reply, so the directory cannot have lost a record of it.
        eventually(async || (privacy_of(Request::chat(2)).await == "open").then_some(())).await;
        assert_eq!(privacy_of(Request::chat(1)).await, "open");
    });
}

/// Whether the directory hears of a turn that the second cell ran without it, once every gateway has restarted.
fn is_missed_turn_heard_of(service: Service) -> bool {
    let mut service = service.adding_both();
    start_gateways(&mut service);
    service.run(until_linked(0, 5));
    service.cut_power(nodes(DIRECTORY));
    service.run(async {
        let answer = turn(false).keyed("draftmesh-cell-1-a").insist(0).await;
        assert_eq!((answer.cell(), answer.privacy()), (1, "private"));
    });
    (0..3).for_each(|group| service.sim.bounce(gateway(group)));
    recover_directory(&mut service);
    service.run(async {
        let heard =
            eventually(async || level_of_first_turn().await.filter(|it| *it == Privacy::Private));
        timeout(Duration::from_secs(15), heard).await.is_ok()
    })
}

/// Bug 1343. Each service has one anchor down.
#[test]
fn a_missed_turn_outlasts_its_gateway_in_a_cell_whose_upgrade_is_unfinished() {
    let mut upgraded = Service::apart();
    upgraded.run(async { sleep(Duration::from_secs(5)).await });
    upgraded.cut_power(nodes(1).end - 1..nodes(1).end);
    assert!(is_missed_turn_heard_of(upgraded));
    let unfinished = Service::apart_in_mid_upgrade_with(1, |_, _| {});
    assert!(is_missed_turn_heard_of(unfinished), "the directory never heard of the turn");
}

/// The cell may have had notes of later turns. The directory allows a minute for a turn to be admitted.
#[test]
fn forgetting_a_lost_cell_prolongs_the_records_that_would_otherwise_expire() {
    let privacy_memory = Some(Duration::from_secs(1));
    let mut service = with_gateways(Service::with(Setup { privacy_memory, ..Setup::default() }));
    let first = opening(1, None).turn();
    service.run(level_at(DIRECTORY, ChatTurn { privacy: Privacy::Private, ..first }));
    service.cut_power(nodes(1));
    service.run(async move {
        sleep(Duration::from_secs(62)).await;
        operate(FORGET).await.unwrap();
        sleep(Duration::from_secs(12)).await;
        assert_eq!(level_at(DIRECTORY, first).await, Some(Privacy::Private));
    });
}
