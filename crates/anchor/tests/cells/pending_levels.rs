//! A turn starts while the directory is being asked for its chat's level.

use std::time::Duration;

use futures::future::join_all;
use protocol::cells::Routing;
use protocol::{ChatTurn, Privacy};
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::client::*;
use crate::peer_access::{CHATS_READ, TEMPERATURE, read_chats, until_peers_read};
use crate::service::*;

/// Release 0.3 made a stream private if the directory took over 300 ms.
const SLOW: Duration = Duration::from_millis(600);

/// Slows the first gateway's links to the directory, in steps that are too small to break them.
pub(crate) fn slow_the_directory(service: &mut Service, round_trip: Duration) {
    const STEPS: u32 = 20;
    for step in 1..=STEPS {
        for id in nodes(DIRECTORY) {
            service.sim.set_link_latency(gateway(0), host(id), round_trip / 2 * step / STEPS);
        }
        service.run(async { sleep(Duration::from_millis(300)).await });
    }
}

fn later_turn(chat: usize) -> Request {
    let question = json!({"role": "user", "content": format!("Where is shelf {chat}?")});
    let messages = json!([question, {"role": "assistant", "content": "Upstairs."}, question]);
    Request::chat(chat).with(json!({"messages": messages})).vouching()
}

#[test]
fn a_slow_directory_makes_no_open_chat_private_and_no_private_chat_open() {
    let mut service = with_gateways(Service::apart());
    let private = Request::chat(1).with(json!({"private": true}));
    let first_cell = service.run(async move { private.insist(1).await.cell() });
    slow_the_directory(&mut service, SLOW);
    service.run(async move {
        let in_other_cell = |key| format!("draftmesh-cell-{}-{key}", 1 - first_cell);
        // A reply of one token has ended before its level comes.
        for (key, tokens) in [(0, 1), (2, 400)] {
            for (chat, level) in [(0, "open"), (1, "private")] {
                let turn = later_turn(chat).lasting(tokens);
                for turn in [turn.clone().keyed(in_other_cell(key + chat)), turn] {
                    assert_eq!(turn.send(0).await.privacy(), level);
                }
            }
        }
    });
}

#[test]
fn a_repeat_that_meets_a_pending_level_is_told_the_same_level_as_the_first_request() {
    let mut service = with_gateways(Service::apart());
    slow_the_directory(&mut service, SLOW);
    service.run(async {
        let turn = Request::chat(0).lasting(400).keyed("draftmesh-cell-0-a");
        let repeat = async {
            sleep(Duration::from_millis(200)).await;
            turn.send(1).await
        };
        let (first, repeat) = tokio::join!(turn.send(0), repeat);
        assert_eq!([first.privacy(), repeat.privacy()], ["open"; 2]);
    });
}

/// The level of each of 30 open chats that begin 100 ms apart, and how long its headers took.
async fn steady_chats() -> Vec<(String, Duration)> {
    let chat = async |number: u32| {
        sleep(Duration::from_millis(100) * number).await;
        let sent = Instant::now();
        let answer = Request::chat(number as usize).lasting(4).send(0).await;
        (answer.privacy().to_owned(), sent.elapsed())
    };
    join_all((0..30).map(chat)).await
}

#[test]
fn a_directory_that_keeps_answering_is_given_two_seconds() {
    for (round_trip, level) in [(1_600, "open"), (2_400, "private")] {
        let mut service = with_gateways(Service::apart());
        slow_the_directory(&mut service, Duration::from_millis(round_trip));
        // The first chats began before the gateway had had any answer.
        for (told, wait) in &service.run(steady_chats())[20..] {
            assert_eq!(told, level);
            assert!(*wait < Duration::from_millis(2_300), "{wait:?}");
        }
    }
}

#[test]
fn a_directory_that_loses_its_quorum_delays_no_reply_by_a_second() {
    let mut service = with_gateways(Service::apart());
    for (one, other) in paths(DIRECTORY, DIRECTORY).filter(|(one, other)| one < other) {
        service.sim.hold(one, other);
    }
    for (told, wait) in service.run(steady_chats()) {
        assert_eq!(told, "private");
        assert!(wait < Duration::from_secs(1), "{wait:?}");
    }
}

#[test]
fn a_stream_whose_gateway_passes_on_no_level_is_private_after_two_seconds() {
    Service::joined().run(async {
        let generation = route(0, 0, None).await.generation.unwrap();
        let sent = Instant::now();
        let opened = open(0, opening(1, Some(Routing::pending(generation)))).await.unwrap();
        assert_eq!(opened.privacy.applied(), Privacy::Private);
        assert!((1_900..2_500).contains(&sent.elapsed().as_millis()), "{:?}", sent.elapsed());
    });
}

#[test]
fn peers_are_shown_a_stream_only_once_the_directory_has_said_that_its_chat_is_open() {
    let mut service = with_gateways(Service::apart());
    service.sim.host("readers", || async {
        join_all((0..6).map(read_chats)).await;
        Ok(())
    });
    service.run(until_peers_read());
    // Only the directory knows of these chats, as if they had begun in a third cell.
    for chat in 100..112 {
        let first = first_turn(0, &format!("Where is shelf {chat}?")).turn();
        service.run(level_at(DIRECTORY, ChatTurn { privacy: Privacy::Private, ..first }));
    }
    slow_the_directory(&mut service, SLOW);
    let reads_of = |chats: std::ops::Range<usize>| async move {
        CHATS_READ.set(0);
        let turn = |chat| later_turn(chat).lasting(100).with(json!({"temperature": TEMPERATURE}));
        join_all(chats.map(async |chat| turn(chat).send(0).await.text().await)).await;
        CHATS_READ.get()
    };
    assert_eq!(service.run(reads_of(100..112)), 0);
    assert!(service.run(reads_of(200..212)) > 0);
}
