//! Nothing that a client sends brings the gateway down.

use proptest::prelude::*;
use proptest::sample::select;
use protocol::serving::{FromGateway, ToGateway};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::rig::{FINISHED, Rig, body, opened};

const FIELDS: &str = "model messages role content type text temperature top_k top_p seed stop n \
    max_tokens max_completion_tokens stream stream_options include_usage private privacy tools \
    function name parameters tool_choice tool_calls tool_call_id id arguments response_format json_schema \
    schema logprobs top_logprobs logit_bias min_p frequency_penalty reasoning_effort";
const HEADERS: &str = "Authorization Idempotency-Key Last-Event-ID Content-Length Content-Type \
    Transfer-Encoding Expect Connection Upgrade";

fn one_of(words: &str) -> impl Strategy<Value = String> + use<> {
    select(words.split_whitespace().map(str::to_owned).collect::<Vec<_>>())
}

fn object(values: impl Strategy<Value = Value>) -> impl Strategy<Value = Value> {
    prop::collection::vec((one_of(FIELDS), values), 0..3).prop_map(Value::from_iter)
}

fn json() -> impl Strategy<Value = Value> {
    let leaf = prop_oneof![
        any::<Option<bool>>().prop_map(Value::from),
        any::<i64>().prop_map(Value::from),
        any::<f64>().prop_map(Value::from),
        (-2..3).prop_map(Value::from),
        "user|text|tool|function|json_schema|required|\\PC{0,4}".prop_map(Value::from),
    ];
    leaf.prop_recursive(4, 24, 3, |inner| {
        prop_oneof![prop::collection::vec(inner.clone(), 0..3).prop_map(Value::from), object(inner)]
    })
}

/// Sends a request to a gateway whose anchors admit everything. Returns the response's status.
#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn status(headers: &[(String, Vec<u8>)], body: &[u8]) -> u16 {
    let mut request = b"POST /v1/chat/completions HTTP/1.1\r\n".to_vec();
    for (name, value) in headers {
        request.extend([name.as_bytes(), b": ", value, b"\r\n"].concat());
    }
    let length = body.len();
    request
        .extend(format!("Authorization: Bearer key\r\nContent-Length: {length}\r\n\r\n").bytes());
    request.extend(body);

    let mut rig = Rig::start().await;
    let mut client = rig.connect().await.unwrap();
    client.write_all(&request).await.unwrap();
    let mut response = Vec::new();
    loop {
        tokio::select! {
            read = client.read_buf(&mut response) => if read.unwrap() == 0 { break },
            (anchor, said) = rig.hear() => match said {
                FromGateway::Open { request_id, .. } => {
                    rig.say(anchor, ToGateway::Opened { request_id, outcome: Ok(vec![opened()]) });
                }
                FromGateway::Follow { stream, .. } => rig.deliver(anchor, stream, 0, &["a"], FINISHED),
                _ => {}
            },
        }
    }
    assert_eq!(rig.get("/health").await.status, 200);
    str::from_utf8(&response[9..12]).unwrap().parse().unwrap()
}

proptest! {
    #[test]
    fn any_fields_are_served_or_refused(fields in object(json())) {
        prop_assert!([200, 400, 404].contains(&status(&[], &body(fields))));
    }

    #[test]
    fn a_body_of_any_bytes_is_refused(bytes: Vec<u8>) {
        prop_assert_eq!(status(&[], &bytes), 400);
    }

    #[test]
    fn any_headers_are_served_or_refused(
        headers in prop::collection::vec(
            (one_of(HEADERS), prop_oneof![any::<Vec<u8>>(), "[0-9]{0,11}|chunked|\\PC*".prop_map(Vec::from)]),
            0..4,
        ),
    ) {
        let status = status(&headers, &body(serde_json::json!({})));
        prop_assert!(status < 500);
    }
}
