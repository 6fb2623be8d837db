//! An idempotency key has one stream id for the Responses API, and one for all others. Only one may be used.

use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tokio::time::sleep;

use crate::client::*;
use crate::service::*;

const ERASURES: [&str; 2] = [ERASE, "DELETE /v1/responses"];

fn on_both_apis(key: &str) -> [Request; 2] {
    [Request::chat(0).keyed(key), Request::response(1).keyed(key)]
}

/// Sends the two requests in either order and together, and erases the key on either path.
async fn check_keys(prefix: &'static str) {
    for (first, erasure) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let key = format!("{prefix}{first}-{erasure}");
        let requests = on_both_apis(&key);
        assert_eq!(requests[first].insist(0).await.status, 200);
        assert_eq!(requests[1 - first].send(0).await.status, 422, "{key}");
        assert_eq!(requests[first].send(0).await.status, 200);
        assert_eq!(Request::new(ERASURES[erasure]).keyed(&key).send(0).await.status, 204);
        for request in requests {
            assert_eq!(request.send(0).await.status, 410, "{key}");
        }
    }
    for (erasure, path) in ERASURES.into_iter().enumerate() {
        let key = format!("{prefix}unused-{erasure}");
        assert_eq!(Request::new(path).keyed(&key).send(0).await.status, 204);
        assert_eq!(on_both_apis(&key)[1 - erasure].send(0).await.status, 410, "{key}");
    }
    for race in 0..20 {
        let send = async |request: Request| request.send(0).await.status;
        let mut statuses = join_all(on_both_apis(&format!("{prefix}race-{race}")).map(send)).await;
        statuses.sort_unstable();
        assert_eq!(statuses, [200, 422]);
    }
}

#[test]
fn a_key_has_one_reply_on_all_apis_of_a_cluster_on_its_own() {
    let mut service = Service::apart();
    start_gateways(&mut service);
    service.run(until_linked(0, 3));
    service.run(check_keys(""));
}

#[test]
fn a_key_has_one_reply_on_all_apis_and_in_all_cells() {
    let mut service = with_gateways(Service::apart());
    ["", "draftmesh-cell-1-"].into_iter().for_each(|prefix| service.run(check_keys(prefix)));
}

#[test]
fn a_key_whose_request_was_refused_can_be_used_on_another_api() {
    with_gateways(Service::apart()).run(async {
        let [chat, response] = on_both_apis("once");
        let long = json!({"messages": [{"role": "user", "content": "zq ".repeat(60_000)}]});
        assert_eq!(chat.with(long).send(0).await.status, 400);
        assert_eq!(response.send(1).await.status, 200);
    });
}

/// Bug 2020. The request has its claim, and is held up on its way to its cell.
#[test]
fn an_erasure_on_one_api_stops_a_request_that_is_on_its_way_on_another() {
    let mut service = with_gateways(Service::apart());
    for (round, path) in ERASURES.into_iter().cycle().take(8).enumerate() {
        let request = move || on_both_apis(&format!("late-{round}"))[1 - round % 2].clone();
        let hosts = || (0..nodes(1).end).map(host);
        let repeat = service.run(async move {
            hosts().for_each(|anchor| turmoil::hold(gateway(0), anchor));
            let erasing = async {
                sleep(Duration::from_millis(50)).await;
                assert_eq!(
                    Request::new(path).keyed(format!("late-{round}")).send(1).await.status,
                    204
                );
                hosts().for_each(|anchor| turmoil::release(gateway(0), anchor));
            };
            tokio::join!(async { request().send(0).await.text().await }, erasing);
            request().send(1).await.status
        });
        assert_eq!(repeat, 410, "round {round}");
    }
}
