//! A gateway that reaches only part of the service gives no answer that it cannot know to be true.

use protocol::cells::operating::{CellChange, CellsRequest};
use protocol::keys::Kind;
use serde_json::json;

use crate::client::*;
use crate::service::*;

fn serving() -> Service {
    with_gateways(Service::with(Setup { adjust: Some(with_operator), ..Setup::TWO_MODELS }))
}

/// Cuts a group of nodes and its gateway off from all the others, up to the group `last`.
fn cut_off(service: &mut Service, site: u16, last: u16) {
    let hosts = |group| nodes(group).map(host).chain((group <= DIRECTORY).then(|| gateway(group)));
    for outside in (0..=last).filter(|&group| group != site).flat_map(hosts) {
        hosts(site).for_each(|inside| service.sim.partition(inside, outside.clone()));
    }
}

async fn new_key(gateway: u16) -> String {
    let new = json!({"name": "new", "kind": Kind::ApiKey});
    let added = Request::by("op", "POST /operator/keys").with(new).send(gateway).await;
    assert_eq!(added.status, 201);
    added.json().await["secret"].as_str().unwrap().into()
}

#[test]
fn a_site_that_is_cut_off_serves_what_it_has_and_denies_nothing_that_it_may_have_missed() {
    let mut service = serving();
    service.run(async {
        change(1, CellChange::Drain).await;
        assert_eq!(Request::new("GET /v1/models/other").send(0).await.status, 404);
    });
    cut_off(&mut service, 0, DIRECTORY);
    service.run(async {
        until_linked(0, 3).await;
        change(1, CellChange::Resume).await;
        let other = Request::chat(0).with(json!({"model": "other"}));
        let requests = [
            Request::by(&new_key(1).await, CHAT),
            other.clone(),
            other.clone().keyed("mine"),
            other.keyed("draftmesh-cell-0-mine"),
            Request::new("GET /v1/models"),
            Request::new("GET /v1/models/other"),
            Request::by("op", "GET /operator/keys"),
            Request::by("op", "GET /operator/page"),
        ];
        for (number, request) in requests.iter().enumerate() {
            assert_eq!(request.send(0).await.status, 503, "request {number}");
        }
        assert_eq!(Request::chat(1).send(0).await.cell(), 0);
    });
}

#[test]
fn a_change_of_the_page_names_a_cell_that_lacks_it_and_succeeds_once_that_returns() {
    let mut service = serving();
    let page = json!({"revision": 0, "system_prompt": "Be brief."});
    let save = Request::by("op", "PUT /operator/page").with(page);
    service.cut_power(nodes(1));
    let save = service.run(async move {
        let refused = save.send(0).await;
        assert_eq!(refused.status, 503);
        assert!(refused.text().await.contains("cell-1"));
        save
    });
    service.restart(nodes(1));
    assert_eq!(service.run(async move { save.insist(0).await.status }), 204);
}

#[test]
fn a_gateway_takes_no_word_of_a_directory_that_may_have_been_replaced() {
    let mut service = serving();
    service.found_successor(None);
    cut_off(&mut service, DIRECTORY, SUCCESSOR);
    service.run(async {
        insist(SUCCESSOR, CellsRequest::Add(addresses(0))).await;
        assert_eq!(Request::chat(0).keyed("late").insist(0).await.status, 200);
        let secret = new_key(0).await;
        assert_eq!(Request::by("op", "DELETE /operator/keys/key").send(0).await.status, 204);
        for secret in [&secret, "key"] {
            assert_eq!(Request::by(secret, "GET /v1/models").send(DIRECTORY).await.status, 503);
        }
    });
}

#[test]
fn a_gateway_leaves_a_replaced_directory_although_recoveries_have_given_it_the_highest_revision() {
    let mut service = serving();
    service.replace_directory(0);
    assert_eq!(service.run(async { Request::chat(0).keyed("a").insist(0).await.status }), 200);
    for _ in 0..2 {
        let disk = service.disks[nodes(DIRECTORY).start as usize].copy();
        service.recover(DIRECTORY, &disk);
        service.run(insist(DIRECTORY, CellsRequest::List));
    }
    service.sim.bounce(gateway(DIRECTORY));
    service.run(async {
        for number in 1..20 {
            assert_eq!(Request::chat(number).keyed(number).insist(DIRECTORY).await.status, 200);
        }
    });
}

#[test]
fn a_chat_that_asks_for_privacy_begins_while_the_directory_is_down() {
    let mut service = serving();
    service.cut_power(nodes(DIRECTORY));
    let first = Request::chat(0).with(json!({"privacy": "private"})).keyed("draftmesh-cell-0-a");
    service.run(async move {
        assert_eq!(first.send(0).await.status, 503, "its later turns rely on the record");
        let as_from_the_page = first.with_header("x-draftmesh-repeats-privacy", 1);
        assert_eq!(as_from_the_page.send(0).await.privacy(), "private");
    });
}

#[test]
fn a_private_greeting_keeps_its_chat_private_whichever_turn_misses_the_directory() {
    let roles = ["system", "assistant", "user", "assistant", "user", "assistant", "user"];
    let messages = roles.map(|role| json!({"role": role, "content": "Hello."}));
    let turn = |number: usize| Request::chat(0).with(json!({"messages": messages[..=2 * number]}));
    for missed in [1, 2] {
        let (mut service, greeting) = (serving(), turn(0).with(json!({"private": true})));
        service.run(async move { greeting.send(0).await.cell() });
        for (number, request) in (1..4).map(|number| (number, turn(number).vouching())) {
            if number == missed {
                service.cut_power(nodes(DIRECTORY));
            }
            service.run(async move { assert_eq!(request.send(0).await.privacy(), "private") });
            if number == missed {
                service.restart(nodes(DIRECTORY));
                service.run(async { Request::chat(1).keyed("back").insist(0).await.cell() });
            }
        }
    }
}
