//! `X-Request-Id`.

use std::collections::BTreeSet;

use crate::rig::Rig;

async fn returned(
    rig: &Rig,
    request: &str,
    headers: &[(&'static str, &str)],
    name: &str,
) -> String {
    let response = rig.send(request, headers, "{}".into()).await.unwrap();
    response.headers[name].to_str().unwrap().to_owned()
}

#[tokio::test(start_paused = true)]
async fn every_answer_has_an_id_of_its_own() {
    let (rig, mut ids) = (Rig::start().await, BTreeSet::new());
    for request in ["GET /health", "GET /health", "POST /v1/completions", "GET /nowhere", "GET /"] {
        let id = returned(&rig, request, &[], "x-request-id").await;
        assert!(id.starts_with("req_") && ids.insert(id), "{request}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_clients_id_is_returned_as_it_was_sent_unless_it_is_too_long_or_not_plain() {
    let (rig, longest) = (Rig::start().await, "a".repeat(128));
    let too_long = longest.clone() + "a";
    for (sent, is_kept) in [
        ("trace-7", true),
        (r#""<b>\n%s"#, true),
        (&longest, true),
        (&too_long, false),
        ("", false),
        ("a status=200", false),
        ("a\tb", false),
    ] {
        let id = returned(&rig, "GET /v1/models", &[("x-request-id", sent)], "x-request-id").await;
        assert_eq!((id == sent, id.starts_with("req_")), (is_kept, !is_kept), "{sent}");
    }
}

#[tokio::test(start_paused = true)]
async fn anthropics_clients_also_get_it_in_their_own_header() {
    let headers = [("x-request-id", "trace-7"), ("anthropic-version", "2023-06-01")];
    assert_eq!(
        returned(&Rig::start().await, "POST /v1/messages", &headers, "request-id").await,
        "trace-7"
    );
}
