//! What clients of real gateways see, as cells and the directory fill up, come and go.

use std::collections::BTreeSet;
use std::time::Duration;

use draftmesh_anchor::{KvCacheSettings, Settings};
use futures::future::join_all;
use protocol::CellId;
use protocol::cells::operating::{CellChange, CellsRequest};
use protocol::keys::Kind;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::client::*;
use crate::service::*;

const WHOLE: &str = r#""finish_reason":"length""#;

fn serving() -> Service {
    with_gateways(Service::apart())
}

/// Has only `cell` take new streams.
async fn serve_from(cell: u16) {
    change(cell, CellChange::Resume).await;
    change(1 - cell, CellChange::Drain).await;
}

async fn running_streams() -> Vec<u32> {
    let cells = operate(CellsRequest::List).await.unwrap().cells.into_values();
    cells.map(|status| status.unwrap().running_streams).collect()
}

async fn retrieve(id: &str, gateway: u16) -> Answer {
    Request::new(&format!("GET /v1/responses/{id}")).send(gateway).await
}

#[test]
fn a_cluster_becomes_the_first_cell_with_no_request_refused_and_no_id_changed() {
    let mut service = Service::apart();
    start_gateways(&mut service);
    service.run(async {
        until_linked(0, 3).await;
        let long = Request::chat(0).lasting(200).keyed("long");
        let running = long.send(0).await;
        assert!(!running.headers.contains_key("x-draftmesh-cell"));
        let old_id = Request::response(1).send(0).await.id().await;
        assert_eq!(old_id.len(), "resp_".len() + 32);

        let traffic = join_all((0..200).map(async |number| {
            sleep(number as u32 * Duration::from_millis(5)).await;
            let chat = Request::chat(number).with(json!({"private": number % 3 == 0}));
            if number % 2 == 0 { chat.keyed(number) } else { chat }.send(0).await.status
        }));
        let adding = async {
            sleep(Duration::from_millis(200)).await;
            add(0).await;
        };
        assert_eq!(tokio::join!(traffic, adding).0, [200; 200]);

        add(1).await;
        serve_from(1).await;
        until_linked(1, 6).await;
        assert_eq!(retrieve(&old_id, 1).await.id().await, old_id);
        let (first, repeat) = tokio::join!(running.text(), long.send(1).await.text());
        assert!(first == repeat && first.contains(WHOLE));
    });
}

#[test]
fn an_erased_response_can_be_deleted_by_its_id_only_if_it_was_stored() {
    serving().run(async {
        for (store, status) in [(true, 200), (false, 404)] {
            let request = Request::response(0).with(json!({"store": store})).keyed(store);
            let id = request.send(0).await.id().await;
            for gateway in 0..3 {
                let by_key = Request::new("DELETE /v1/responses").keyed(store);
                assert_eq!(by_key.send(gateway).await.status, 204);
                let by_id = Request::new(&format!("DELETE /v1/responses/{id}"));
                assert_eq!(by_id.send(gateway).await.status, status);
            }
        }
    });
}

#[test]
fn a_chats_turns_meet_in_one_cell_through_any_gateway_and_other_chats_spread_out() {
    serving().run(async {
        let mut used = BTreeSet::new();
        for chat in (0..12).map(Request::chat) {
            let cells = join_all((0..3).map(async |gateway| chat.send(gateway).await.cell())).await;
            assert_eq!(cells, [cells[0]; 3]);
            used.insert(cells[0]);
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(used.len(), 2);
    });
}

#[test]
fn overlapping_requests_that_begin_alike_do_not_all_go_to_one_cell() {
    serving().run(async {
        // These are too few for either cell to count as busy.
        let answers = join_all((0..6).map(async |_| Request::chat(0).lasting(100).send(0).await));
        assert_eq!(BTreeSet::from_iter(answers.await.iter().map(Answer::cell)).len(), 2);
    });
}

#[test]
fn requests_leave_a_full_cell_and_each_key_gets_one_stream_from_three_gateways_at_once() {
    let small_first_cell = |cell, settings: &mut Settings| {
        if cell == 0 {
            settings.kv_cache = KvCacheSettings::new(4000, 0.0);
        }
    };
    with_gateways(Service::apart_with(small_first_cell)).run(async {
        let keyed = join_all((0..30).map(async |number| {
            let chat = Request::chat(number).lasting(1500).keyed(number);
            let cells = join_all((0..3).map(async |gateway| chat.send(gateway).await.cell())).await;
            assert_eq!(cells, [cells[0]; 3]);
        }));
        let unkeyed =
            join_all((30..60).map(async |it| Request::chat(it).lasting(1500).send(0).await));
        let (_, unkeyed) = tokio::join!(keyed, unkeyed);
        assert!(unkeyed.iter().all(|answer| answer.status == 200));
        let running = running_streams().await;
        assert!((1..10).contains(&running[0]) && running[0] + running[1] == 60, "{running:?}");
    });
}

#[test]
fn a_lost_cells_streams_are_unavailable_until_it_is_forgotten_and_are_never_made_again() {
    let mut service = serving();
    let keyed = || Request::chat(0).lasting(2000).keyed("mine");
    let id = service.run(async move {
        serve_from(1).await;
        assert_eq!(keyed().send(0).await.cell(), 1);
        let id = Request::response(1).send(0).await.id().await;
        change(0, CellChange::Resume).await;
        id
    });
    service.cut_power(nodes(1));
    service.sim.bounce(gateway(1));
    service.run(async move {
        join_all([0, 1].map(|gateway| until_linked(gateway, 3))).await;
        for number in 0..8 {
            let began = Instant::now();
            assert_eq!(Request::chat(number).keyed(number).send(1).await.cell(), 0);
            assert!(began.elapsed() < Duration::from_millis(400));
        }
        assert_eq!(keyed().send(0).await.status, 503);
        assert_eq!(retrieve(&id, 0).await.status, 503);
        assert_eq!(Request::new(ERASE).keyed("mine").send(0).await.status, 503);

        change(1, CellChange::Forget).await;
        assert_eq!(keyed().send(0).await.status, 410);
        assert_eq!(retrieve(&id, 0).await.status, 404);
    });
}

#[test]
fn a_request_that_is_on_its_way_to_a_cell_as_that_is_lost_is_served_by_another() {
    let mut service = serving();
    // A lost site closes no connection, so the gateway goes on sending there for a moment.
    nodes(1).for_each(|node| service.sim.hold(host(node), gateway(0)));
    service.cut_power(nodes(1));
    let ask = async |number| Request::chat(number).send(0).await.status;
    let statuses = service.run(join_all((0..12).map(ask)));
    assert!(statuses.contains(&200), "the other cell served nothing: {statuses:?}");
    assert_eq!(statuses, [200; 12], "they were refused although a cell serves");
}

#[test]
fn a_response_that_is_on_its_way_to_a_cell_as_that_is_lost_is_served_by_another() {
    let mut service = serving();
    nodes(1).for_each(|node| service.sim.hold(host(node), gateway(0)));
    service.cut_power(nodes(1));
    let ask = async |number| Request::response(number).send(0).await.status;
    assert_eq!(service.run(join_all((0..12).map(ask))), [200; 12], "a response was refused");
}

#[test]
fn deleting_a_response_that_was_started_again_erases_its_first_attempt_too() {
    let mut service = serving();
    // The second cell gets the requests, but its answers are lost.
    nodes(1).for_each(|node| service.sim.partition_oneway(host(node), gateway(0)));
    let ask = async |number| Request::response(number).send(0).await.id().await;
    let ids = service.run(join_all((0..12).map(ask)));
    service.run(async move {
        let first_attempts = async || {
            let status = operate(CellsRequest::List).await.unwrap().cells[&CellId(1)].clone();
            status.map(|it| (it.kept_streams + it.running_streams) as usize).unwrap()
        };
        let send_all = async |method: &str, gateway| {
            let requests =
                ids.iter().map(|id| Request::new(&format!("{method} /v1/responses/{id}")));
            join_all(requests.map(async |it| it.send(gateway).await.status)).await
        };
        let started_twice = first_attempts().await;
        assert!(started_twice > 0);
        assert_eq!(send_all("GET", 1).await, [200; 12]);
        assert_eq!(send_all("DELETE", 1).await, [200; 12]);
        assert_eq!(first_attempts().await, 0);
        let unconfirmed = send_all("DELETE", 0).await.into_iter().filter(|&it| it == 503);
        assert_eq!(unconfirmed.count(), started_twice);
    });
}

#[test]
fn an_erasure_holds_whichever_cell_the_request_would_go_to() {
    serving().run(async {
        for cell in 0..2 {
            serve_from(cell).await;
            assert_eq!(Request::new(ERASE).keyed(cell).send(0).await.status, 204);
            serve_from(1 - cell).await;
            assert_eq!(Request::chat(0).keyed(cell).send(1).await.status, 410);
        }
    });
}

#[test]
fn a_conversation_goes_on_in_another_cell_and_stays_private() {
    serving().run(async {
        serve_from(0).await;
        let private = json!({"private": true});
        let first = Request::response(0).with(private.clone()).send(0).await.json().await;
        assert_eq!(Request::chat(1).with(private).send(0).await.cell(), 0);
        serve_from(1).await;
        let item = json!({"type": "item_reference", "id": first["output"][0]["id"]});
        for later in [
            Request::response(2).with(json!({"previous_response_id": first["id"]})),
            Request::response(3)
                .with(json!({"input": [item, {"role": "user", "content": "Why?"}]})),
            Request::chat(1),
            Request::chat(1).keyed("again"),
        ] {
            let answer = later.send(2).await;
            assert_eq!((answer.cell(), answer.privacy()), (1, "private"));
        }
        assert_eq!(Request::chat(4).send(2).await.privacy(), "open");
    });
}

#[test]
fn without_the_directory_only_a_new_key_or_a_new_private_chat_is_refused() {
    let mut service = serving();
    let long = || Request::chat(0).lasting(2000).keyed("long");
    let private = |number| Request::chat(number).with(json!({"private": true}));
    let cell = service.run(async move {
        assert_eq!(private(1).send(0).await.status, 200);
        long().send(0).await.cell()
    });
    service.cut_power(nodes(DIRECTORY));
    service.sim.bounce(gateway(DIRECTORY));
    service.run(async move {
        until_linked(2, 6).await;
        let began = Instant::now();
        assert_eq!(long().send(2).await.cell(), cell);
        assert_eq!(private(1).send(2).await.status, 200);
        let first = Request::response(2).send(2).await;
        assert_eq!(first.privacy(), "private");
        let next = Request::response(3).with(json!({"previous_response_id": first.id().await}));
        assert_eq!(next.send(2).await.status, 200);
        assert_eq!(Request::new("GET /v1/models").send(2).await.status, 200);
        assert_eq!(Request::new(ERASE).keyed("long").send(2).await.status, 204);
        assert_eq!(long().send(2).await.status, 410);
        assert!(began.elapsed() < Duration::from_secs(1));

        assert_eq!(private(4).send(2).await.status, 503);
        let refused = private(4).keyed("draftmesh-cell-0-new").send(2).await;
        assert_eq!((refused.status, refused.headers.get(OFFER)), (503, None));
        let refused = Request::chat(5).keyed("new").send(2).await;
        assert_eq!(refused.status, 503);
        let offered = Request::chat(5).keyed(format!("{}new", refused.headers[OFFER]));
        let reply = offered.send(2).await.id().await;
        assert_eq!(offered.send(0).await.id().await, reply);
    });
}

#[test]
fn a_key_that_names_a_draining_cell_is_offered_another() {
    serving().run(async {
        let earlier = Request::chat(0).keyed("draftmesh-cell-1-earlier");
        assert_eq!(earlier.send(0).await.cell(), 1);
        serve_from(0).await;
        assert_eq!(earlier.send(2).await.cell(), 1);
        let refused = Request::chat(0).keyed("draftmesh-cell-1-later").send(2).await;
        assert_eq!((refused.status, &*refused.headers[OFFER]), (503, "draftmesh-cell-0-"));
    });
}

#[test]
fn each_model_is_listed_and_served_by_its_own_cells() {
    let two_models = |cell, settings: &mut Settings| {
        settings.model_name = format!("model-{cell}");
    };
    with_gateways(Service::apart_with(two_models)).run(async {
        let list = Request::new("GET /v1/models").send(1).await.json().await;
        assert_eq!([&list["data"][0]["id"], &list["data"][1]["id"]], ["model-0", "model-1"]);
        for (number, (model, cell)) in
            [("default", 0), ("model-0", 0), ("model-1", 1)].repeat(4).into_iter().enumerate()
        {
            assert_eq!(
                Request::chat(number).with(json!({"model": model})).send(1).await.cell(),
                cell
            );
        }
        let tokenize = Request::new("POST /tokenize").with(json!({"prompt": "Hello"}));
        assert_eq!(tokenize.clone().with(json!({"model": "model-1"})).send(0).await.status, 200);
        for request in [Request::chat(0), Request::chat(0).keyed("new"), tokenize] {
            assert_eq!(request.with(json!({"model": "other"})).send(0).await.status, 404);
        }
    });
}

#[test]
fn a_key_that_is_added_or_revoked_through_one_gateway_is_so_at_once_through_all() {
    with_gateways(Service::apart_with(with_operator)).run(async {
        let new = json!({"name": "new", "kind": Kind::ApiKey});
        let added = Request::by("op", "POST /operator/keys").with(new).send(0).await.json().await;
        let models = Request::by(added["secret"].as_str().unwrap(), "GET /v1/models");
        assert_eq!(models.send(1).await.status, 200);
        assert_eq!(Request::by("op", "DELETE /operator/keys/new").send(0).await.status, 204);
        assert_eq!(models.send(1).await.status, 401);
    });
}

#[test]
fn a_removed_cells_key_starts_no_second_reply_although_the_directory_has_lost_its_claim() {
    let mut service = serving();
    let old = service.disks[nodes(DIRECTORY).start as usize].copy();
    service.run(async {
        serve_from(1).await;
        assert_eq!(Request::chat(0).keyed("once").send(0).await.cell(), 1);
        change(0, CellChange::Resume).await;
        change(1, CellChange::Remove).await;
        until(|service| service.layout.has_forgotten(CellId(1))).await;
    });
    service.cut_power(nodes(1));
    service.recover(DIRECTORY, &old);
    service.run(async {
        let forget = CellsRequest::Change(CellId(1), CellChange::Forget);
        eventually(async || operate(forget.clone()).await.ok()).await;
        let fresh = Request::chat(1).keyed("fresh");
        eventually(async || (fresh.send(0).await.status == 200).then_some(())).await;
        assert_eq!(Request::chat(0).keyed("once").send(0).await.status, 410);
        assert_eq!(Request::new(ERASE).keyed("once").send(0).await.status, 204);
    });
}

#[test]
fn a_health_check_for_a_model_that_no_cell_serves_says_so() {
    serving().run(async {
        for (model, status) in [("default", 200), ("misspelt", 404)] {
            let check = Request::new(&format!("GET /health?for=new&model={model}"));
            assert_eq!(check.send(0).await.status, status);
        }
    });
}
