//! The chat page's documents reach every cell through the directory.

use serde_json::{Value, json};

use crate::client::*;
use crate::service::*;

/// The file is JSON, since that is all that this client sends.
async fn save(name: &str, text: &str) -> u16 {
    let request = Request::by("op", &format!("PUT /operator/documents?name={name}"));
    request.with(json!({"shelf": text})).send(0).await.status
}

/// The names of the documents that a question about shelves is given at this gateway.
async fn sources_at(gateway: u16) -> Value {
    let question = Request::chat(0).with_header("x-draftmesh-assistant", 1);
    let reply = question.insist(gateway).await.json().await;
    let passages = reply["sources"]["passages"].as_array().into_iter().flatten();
    passages.map(|it| it["document"].clone()).collect()
}

#[test]
fn a_cell_that_missed_changes_answers_from_the_documents_when_no_other_part_is_left() {
    let mut service = with_gateways(Service::apart_with(with_operator));
    service.run(async {
        assert_eq!([save("a.txt", "maps").await, save("b.txt", "films").await], [204; 2]);
        assert_eq!(sources_at(1).await, json!(["a.txt", "b.txt"]));
    });
    service.cut_power(nodes(1));
    service.run(async {
        assert_eq!(save("c.txt", "music").await, 503);
        let removal = Request::by("op", "DELETE /operator/documents?name=a.txt");
        assert_eq!(removal.send(0).await.status, 503);
    });
    service.restart(nodes(1));
    service.run(eventually(async || (save("c.txt", "music").await == 204).then_some(())));

    service.cut_power(nodes(0));
    service.cut_power(nodes(DIRECTORY));
    start_gateway(&mut service, 7, 1);
    assert_eq!(service.run(sources_at(7)), json!(["b.txt", "c.txt"]));
}

#[test]
fn a_directory_that_replaces_a_lost_one_has_the_documents_from_the_cells() {
    let mut service = with_gateways(Service::apart_with(with_operator));
    assert_eq!(service.run(save("a.txt", "maps")), 204);
    service.cut_power(nodes(DIRECTORY));
    service.replace_directory(0);
    service.run(async {
        eventually(async || (save("b.txt", "films").await == 204).then_some(())).await;
        assert_eq!(sources_at(1).await, json!(["a.txt", "b.txt"]));
    });
}

#[test]
fn documents_and_terms_reach_a_cell_whose_upgrade_is_unfinished() {
    let mut service = Service::apart_in_mid_upgrade_with(1, with_operator).adding_both();
    start_gateways(&mut service);
    service.run(until_linked(0, 5));
    let terms = Request::by("op", "PUT /operator/page").with(json!({"terms": {"": "Be kind."}}));
    assert_eq!(service.run(save("a.txt", "maps")), 204);
    assert_eq!(service.run(async move { terms.send(0).await.status }), 204);
    service.cut_power(nodes(0));
    service.cut_power(nodes(DIRECTORY));
    start_gateway(&mut service, 7, 1);
    assert_eq!(service.run(sources_at(7)), json!(["a.txt"]));
}
