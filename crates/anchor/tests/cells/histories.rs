//! Every gateway recognises the history of an open chat, and no other history reaches peers.

use std::time::Duration;

use protocol::Privacy;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::client::*;
use crate::level_of_first_turn;
use crate::pending_levels::slow_the_directory;
use crate::service::*;

const QUESTION: &str = "When do you close?";

fn said(role: &str, content: &str) -> Value {
    json!({"role": role, "content": content})
}

fn turn(messages: &[Value]) -> Request {
    Request::chat(0).with(json!({"messages": messages}))
}

/// Sends a turn, and returns its level and the messages of the next one.
async fn converse(
    request: Request,
    mut messages: Vec<Value>,
    gateway: u16,
) -> (String, Vec<Value>) {
    let answer = request.with(json!({"messages": messages})).insist(gateway).await;
    let level = answer.privacy().to_owned();
    messages.extend([answer.json().await["choices"][0]["message"].take(), said("user", "Why?")]);
    (level, messages)
}

/// A cluster on its own, with three gateways.
fn alone() -> Service {
    let mut service = Service::apart();
    (0..3).for_each(|number| start_gateway(&mut service, number, 0));
    (0..3).for_each(|number| service.run(until_linked(number, 3)));
    service
}

#[test]
fn an_open_chat_stays_open_though_each_turn_goes_at_once_to_another_gateway_and_cell() {
    for (mut service, cells) in [(alone(), 0), (with_gateways(Service::apart()), 2)] {
        service.run(async move {
            let mut messages = vec![said("user", QUESTION)];
            for number in 0..9 {
                let request = match (cells, number % 4) {
                    (0, _) | (_, 2) => Request::chat(0),
                    (_, 3) => Request::chat(0).keyed(number),
                    (_, cell) => Request::chat(0).keyed(format!("draftmesh-cell-{cell}-{number}")),
                };
                let level;
                (level, messages) = converse(request, messages, number % 3).await;
                assert_eq!(level, "open", "turn {number}");
            }
        });
    }
}

#[test]
fn a_private_chat_stays_private_when_it_is_trimmed_or_its_record_has_expired() {
    let setup = Setup { privacy_memory: Some(Duration::from_secs(1)), ..Setup::default() };
    let mut lone = Service::with(setup);
    start_gateway(&mut lone, 0, 0);
    lone.run(until_linked(0, 3));
    for (mut service, pause) in [(lone, 5), (with_gateways(Service::apart()), 0)] {
        service.run(async move {
            let first = Request::chat(0).with(json!({"private": true}));
            let (_, second) = converse(first, vec![said("user", QUESTION)], 0).await;
            let (_, third) = converse(Request::chat(0), second.clone(), 0).await;
            sleep(Duration::from_secs(pause)).await;
            let repeated = turn(&second[..1]).send(0).await;
            assert_eq!(repeated.privacy(), if pause > 0 { "open" } else { "private" });
            for (key, messages) in [&third[..], &third[2..]].into_iter().enumerate() {
                let request = turn(messages).with(json!({"private": false}));
                for request in [request.clone().keyed(key), request] {
                    assert_eq!(request.send(0).await.privacy(), "private");
                }
            }
        });
    }
}

#[test]
fn an_unknown_history_makes_no_record_of_a_private_chat_and_its_repeat_finds_the_same_reply() {
    for (mut service, has_directory) in [(alone(), false), (with_gateways(Service::apart()), true)]
    {
        service.run(async move {
            let twice = turn(&[said("user", QUESTION), said("user", "Hello?")]).keyed("once");
            assert_eq!(twice.insist(0).await.privacy(), "private");
            assert_eq!(twice.vouching().send(1).await.privacy(), "private");
            assert_eq!(turn(&[said("user", QUESTION)]).send(0).await.privacy(), "open");
            if has_directory {
                assert_eq!(level_of_first_turn().await, Some(Privacy::Open));
            }
        });
    }
}

#[test]
fn a_slow_directory_is_given_as_long_for_every_kind_of_turn() {
    let mut service = with_gateways(Service::apart());
    slow_the_directory(&mut service, Duration::from_millis(600));
    service.run(async {
        let greeted = [said("system", "Be brief."), said("assistant", "Yes?"), said("user", "Hi")];
        assert_eq!(turn(&greeted).vouching().keyed(1).send(0).await.privacy(), "open");
        let trusted = Request::chat(1).with(json!({"privacy": "trusted"})).vouching();
        assert_eq!(trusted.send(0).await.privacy(), "trusted");
    });
}
