//! An operator's orders hold whatever claim or key a request comes with.

use draftmesh_anchor::Settings;
use protocol::CellId;
use protocol::cells::Stage;
use protocol::cells::operating::{CellChange, CellsError, CellsRequest};
use protocol::serving::Refusal;
use serde_json::json;

use crate::client::*;
use crate::service::*;

fn two_models() -> Service {
    with_gateways(Service::with(Setup::TWO_MODELS))
}

fn chat(model: &str, key: &str) -> Request {
    Request::chat(0).with(json!({"model": model})).keyed(key)
}

/// Has a cell of `model` refuse a request, which leaves the key's claim there.
async fn leave_claim(model: &str, key: &str) {
    let claims = async || operate(CellsRequest::List).await.unwrap().claims;
    let (before, essay) = (claims().await, "shelf ".repeat(12_000));
    let too_long = json!({"messages": [{"role": "user", "content": essay}]});
    assert_eq!(chat(model, key).with(too_long).send(0).await.status, 400);
    assert_eq!(claims().await, before + 1);
}

#[test]
fn a_request_goes_to_its_own_models_cell_wherever_a_refused_one_left_its_claim() {
    two_models().run(async {
        for default in [0, 1] {
            change(default, CellChange::SetDefault(true)).await;
            change(1 - default, CellChange::SetDefault(false)).await;
            for refused in ["stand-in", "other"] {
                for (model, cell) in [("stand-in", 0), ("other", 1), ("default", default)] {
                    let key = format!("{default}-{refused}-{model}");
                    leave_claim(refused, &key).await;
                    assert_eq!(chat(model, &key).send(1).await.cell(), cell, "{key}");
                }
            }
        }
    });
}

#[test]
fn a_claim_that_a_cell_has_declined_stays_fenced_when_the_order_is_undone() {
    use CellChange::*;
    Service::joined().run(async {
        for (stream, order, undoing) in
            [(1, Drain, Resume), (2, SetDefault(false), SetDefault(true))]
        {
            let early = route(stream, 0, None).await;
            for order in [order, undoing] {
                change(0, order).await;
                assert_eq!(open(0, opening(stream, Some(early))).await, Err(Refusal::Fenced));
            }
            let renewed = route(stream, 0, early.claim).await;
            assert!(open(0, opening(stream, Some(renewed))).await.is_ok());
        }
    });
}

#[test]
fn a_key_that_names_a_cell_of_another_model_is_offered_the_right_cell() {
    two_models().run(async {
        for model in ["default", "stand-in"] {
            let refused = chat(model, "draftmesh-cell-1-a").send(0).await;
            assert_eq!((refused.status, &*refused.headers[OFFER]), (503, "draftmesh-cell-0-"));
        }
        let unknown = chat("misspelt", "draftmesh-cell-1-a").send(0).await;
        assert_eq!(unknown.status, 404);
        assert!(unknown.text().await.contains("`other`, `stand-in`"));
    });
}

#[test]
fn the_addresses_of_two_clusters_add_neither() {
    Service::apart().run(async {
        let both = CellsRequest::Add(vec![addresses(0).remove(0), addresses(1).remove(0)]);
        let outcome = eventually(async || match operate(both.clone()).await {
            Err(CellsError::Unavailable | CellsError::Unreachable(_)) => None,
            outcome => Some(outcome),
        });
        assert!(matches!(outcome.await, Err(CellsError::SeveralClusters(_))));
        assert!(operate(CellsRequest::List).await.unwrap().layout.cells.is_empty());
    });
}

#[test]
fn a_cluster_is_added_although_one_of_its_addresses_has_no_anchor() {
    let mut service = Service::apart();
    service.run(add(0));
    // A node of the directory closes a cell's link, as a witness does.
    let with_witness = [addresses(1), addresses(DIRECTORY).split_off(2)].concat();
    assert_eq!(
        service.run(operate(CellsRequest::Add(with_witness))).unwrap().added,
        Some(CellId(1))
    );
}

#[test]
fn a_recovered_directory_learns_from_the_cells_the_orders_that_it_has_lost() {
    let mut service = Service::joined();
    let old = service.disks[nodes(DIRECTORY).start as usize].copy();
    for order in [CellChange::SetDefault(false), CellChange::Drain] {
        service.run(change(0, order));
    }
    service.recover(DIRECTORY, &old);
    service.run(route(1, 1, None));
    let cell = &service.run(insist(DIRECTORY, CellsRequest::List)).layout.cells[&CellId(0)];
    assert_eq!((cell.stage, cell.is_default), (Stage::Draining, false));
}

#[test]
fn a_key_that_names_a_cell_yet_to_come_is_refused_and_never_reported_as_erased() {
    with_gateways(Service::apart()).run(async {
        for request in [Request::new(ERASE), Request::chat(0), Request::response(0)] {
            assert_eq!(request.keyed("draftmesh-cell-2-a").send(0).await.status, 400);
        }
    });
}

#[test]
fn a_cluster_whose_model_has_the_name_of_another_is_not_added() {
    let one_name = |_, settings: &mut Settings| settings.model_name = "model".into();
    Service::with(Setup { adjust: Some(one_name), ..Setup::TWO_MODELS }).run(async {
        add(0).await;
        open(1, opening(1, None)).await.unwrap();
        let outcome = operate(CellsRequest::Add(addresses(1))).await;
        assert_eq!(outcome, Err(CellsError::NameTaken(CellId(0))));
    });
}

#[test]
fn a_forgotten_cell_is_added_again_only_once_its_replies_have_expired() {
    Service::joined().run(async {
        let request = opening(1, Some(route(1, 1, None).await));
        open(1, request.clone()).await.unwrap();
        change(1, CellChange::Forget).await;
        let again = CellsRequest::Add(addresses(1));
        assert_eq!(operate(again.clone()).await, Err(CellsError::HasErasedReplies(CellId(1))));
        assert_eq!(insist(DIRECTORY, again).await.added, Some(CellId(2)));
        assert_eq!(open(1, request).await, Err(Refusal::Erased));
    });
}

#[test]
fn a_client_is_told_if_the_only_default_cell_has_been_forgotten() {
    let mut service = with_gateways(Service::with(Setup::TWO_MODELS));
    service.cut_power(nodes(0));
    service.run(async {
        change(0, CellChange::Forget).await;
        for request in [Request::chat(0), Request::chat(0).keyed("a")] {
            let said = request.send(1).await.text().await;
            assert!(said.contains("draftmesh cells default"), "{said}");
        }
    });
}
