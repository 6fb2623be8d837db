//! What a change of keys costs a service that has thousands.

use draftmesh_anchor::Settings;
use protocol::documents::Document;
use protocol::integrity::entries_used;
use protocol::keys::{Grant, KeyLimits, KeyRefusal, Kind};
use secrets::remote::Reading;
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

/// Gives the first cell keys that fit in no command and in no ordinary message, and 2 MiB of documents.
fn with_bulk(id: u16, settings: &mut Settings) {
    with_operator(id, settings);
    if id == 0 {
        let export = &mut settings.ledger.export;
        let name = |number| format!("{number:0>20000}");
        let key = |it| Grant::new(&name(it), Kind::ApiKey, KeyLimits::default(), &format!("k{it}"));
        export.keys.merge((0..900).map(key));
        export.page.documents.set("a.txt".into(), Some(Document::new(&"maps ".repeat(400_000))));
        export.page.revision = 1;
    }
}

/// Bugs 1705 and 1706.
#[test]
fn keys_of_any_size_reach_a_new_cell_and_are_not_sent_again_with_a_revocation() {
    let mut service = Service::apart_with(with_bulk).adding_both();
    let keys_in = async |group| {
        let read = async || Reading::of_first(&links(), &addresses(group), None).await.ok();
        eventually(read).await.export.keys
    };
    assert!(service.run(async move { keys_in(1).await == keys_in(0).await }));

    service.restart(nodes(DIRECTORY));
    let disk = service.disks[nodes(1).start as usize].clone();
    let before = disk.bytes_used();
    service.run(eventually(async || {
        matches!(revoke(DIRECTORY).await, Ok(()) | Err(KeyRefusal::NoSuchName)).then_some(())
    }));
    assert!(disk.bytes_used() < before + (1 << 20));
    assert!(service.run(async move { keys_in(1).await.find("key").is_none() }));
}
