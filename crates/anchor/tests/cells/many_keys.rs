//! What a change of keys costs a service that has thousands.

use draftmesh_anchor::Settings;
use protocol::integrity::entries_used;
use protocol::keys::{Grant, KeyLimits, Kind};
use serde_json::json;

use crate::client::*;
use crate::service::*;

const KEYS: u64 = 2000;

fn with_many_keys(id: u16, settings: &mut Settings) {
    with_operator(id, settings);
    let key = |name: String| Grant::new(&name, Kind::ApiKey, KeyLimits::default(), &name);
    settings.ledger.export.keys.merge((0..KEYS).map(|number| key(format!("student-{number}"))));
}

#[test]
fn a_new_key_reaches_every_cell_and_gateway_without_a_copy_of_the_others() {
    let mut service = with_gateways(Service::apart_with(with_many_keys));
    let mut cost_of_adding = |number: u32| {
        let before = entries_used();
        service.run(async move {
            let new = json!({"name": format!("new-{number}"), "kind": "api-key"});
            let added = Request::by("op", "POST /operator/keys").with(new).insist(0).await;
            let secret = added.json().await["secret"].as_str().unwrap().to_owned();
            assert_eq!(Request::by(&secret, "GET /v1/models").insist(1).await.status, 200);
        });
        entries_used() - before
    };
    // Each of the directory's nodes begins with a whole copy, and its leader reads all keys once a second.
    let costs = Vec::from_iter((0..12).map(&mut cost_of_adding));
    assert!(costs[6..].iter().all(|&cost| cost < 3 * KEYS), "{costs:?}");
}
