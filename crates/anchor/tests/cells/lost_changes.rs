//! Changes of the keys and the page that gateways have heard of, and that no surviving ledger has.

use serde_json::{Value, json};

use crate::client::*;
use crate::replacement::ACCEPT_REPEATS;
use crate::service::*;

/// Makes a change while the first cell is down. The directory and the second cell are then lost and replaced.
fn after_losing<T: 'static>(change: impl Future<Output = T> + 'static) -> (Service, T) {
    let mut service = with_gateways(Service::apart_with(with_operator));
    service.cut_power(nodes(0));
    let outcome = service.run(change);
    service.cut_power(nodes(1).start..nodes(DIRECTORY).end);
    service.restart(nodes(0));
    service.replace_directory(0);
    service.run(async {
        insist(SUCCESSOR, ACCEPT_REPEATS).await;
        Request::chat(0).keyed("back").insist(0).await.cell();
    });
    (service, outcome)
}

async fn status_with(secret: &str) -> u16 {
    Request::by(secret, "GET /v1/models").insist(0).await.status
}

async fn save_prompt(prompt: &str) -> u16 {
    let page = json!({"system_prompt": prompt});
    Request::by("op", "PUT /operator/page").with(page).send(0).await.status
}

async fn prompt() -> Value {
    Request::by("op", "GET /operator/page").insist(0).await.json().await["system_prompt"].clone()
}

#[test]
fn a_key_that_was_lost_with_its_ledgers_stops_working_since_no_revocation_could_reach_it() {
    let (mut service, secret) = after_losing(async {
        let new = json!({"name": "late", "kind": "api-key"});
        let added = Request::by("op", "POST /operator/keys").with(new).insist(0).await.json().await;
        let secret = added["secret"].as_str().unwrap().to_owned();
        assert_eq!(status_with(&secret).await, 200);
        secret
    });
    assert_eq!(service.run(async move { status_with(&secret).await }), 401);
    assert_eq!(service.run(status_with("key")), 200);
}

#[test]
fn a_gateway_keeps_a_revocation_that_was_lost_with_its_ledgers() {
    let (mut service, ()) = after_losing(async {
        Request::by("op", "DELETE /operator/keys/key-1").send(0).await;
        assert_eq!(status_with("1").await, 401);
    });
    assert_eq!(service.run(status_with("1")), 401);
}

#[test]
fn a_page_that_was_lost_with_its_ledgers_gives_way_to_the_next_change() {
    let (mut service, ()) = after_losing(async {
        assert_eq!(save_prompt("lost").await, 503);
        assert_eq!(prompt().await, "lost");
    });
    service.run(async {
        assert_eq!(save_prompt("second").await, 204);
        assert_eq!(prompt().await, "second");
    });
}

#[test]
fn with_a_cell_down_the_page_can_be_saved_again_and_again_from_the_revision_that_is_read() {
    let mut service = with_gateways(Service::apart_with(with_operator));
    service.cut_power(nodes(0));
    service.run(async {
        for (gateway, prompt) in [(0, "one"), (0, "two"), (1, "three"), (2, "four")] {
            let read = Request::by("op", "GET /operator/page").insist(gateway).await.json().await;
            let page = json!({"revision": read["revision"], "system_prompt": prompt});
            let save = Request::by("op", "PUT /operator/page").with(page);
            for _ in 0..2 {
                let answer = save.send(gateway).await.json().await;
                assert_eq!(answer["error"]["code"], "cells_unreachable", "{prompt}");
            }
        }
    });
}
