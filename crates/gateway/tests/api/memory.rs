//! What a request can make a gateway hold or send is charged to its key beforehand.

use std::num::NonZeroU32;
use std::time::Duration;

use protocol::serving::{FromGateway, Status, ToGateway, Tokenized};
use secrets::KeyLimits;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep};

use crate::limits::with_limits;
use crate::rig::{FINISHED, Ledger, OWNER, Response, Rig, body, settle, status};

const CHAT: &str = "POST /v1/chat/completions";
const RESPONSES: &str = "POST /v1/responses";
const OTHER_KEY: (&str, &str) = ("authorization", "Bearer other-key");

fn chat(fields: Value) -> Value {
    serde_json::from_slice(&body(fields)).unwrap()
}

/// Sends `request` until it is refused, and returns the answers that are still open and the refusal.
async fn until_refused(
    rig: &mut Rig,
    ledger: &mut Ledger,
    path: &str,
    request: &Value,
) -> (Vec<Response>, Response) {
    let mut open = Vec::new();
    loop {
        let response = ledger.call(rig, path, &[], request).await;
        if response.status != 200 {
            return (open, response);
        }
        open.push(response);
        assert!(open.len() < 100, "it is never refused");
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_whose_replies_could_fill_the_gateway_is_refused_until_some_end_and_no_other_key_is()
{
    let (mut ledger, mut rig) = (Ledger::new(&["a"], None), Rig::start().await);
    let large = chat(json!({"n": 16, "max_tokens": 8000, "logprobs": true, "top_logprobs": 20}));
    let (mut open, refusal) = until_refused(&mut rig, &mut ledger, CHAT, &large).await;
    assert_eq!((open.len(), refusal.status), (15, 429));
    assert_eq!(ledger.call(&mut rig, CHAT, &[OTHER_KEY], &large).await.status, 200);
    open.truncate(10);
    ledger.settle(&mut rig).await;
    assert_eq!(ledger.call(&mut rig, CHAT, &[], &large).await.status, 200);
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_could_never_be_held_is_refused_for_good() {
    let fields = json!({"n": 16, "max_tokens": 100_000, "logprobs": true, "top_logprobs": 20, "stream": false});
    let refusal = Rig::start().await.ask(&[], fields).await.unwrap();
    assert_eq!(refusal.status, 400);
}

#[tokio::test(start_paused = true)]
async fn bodies_that_are_still_arriving_are_charged_for_what_they_will_take_once_parsed() {
    let (mut ledger, mut rig) = (Ledger::new(&["a"], FINISHED), Rig::start().await);
    let zeros = vec![0; 200_000];
    let head = "POST /v1/chat/completions HTTP/1.1\r\nAuthorization: Bearer key\r\n";
    let unfinished = format!("{head}Content-Length: 500000\r\n\r\n{}", json!(zeros));
    let mut clients = Vec::new();
    for _ in 0..6 {
        clients.push(rig.connect().await.unwrap());
        clients.last_mut().unwrap().write_all(unfinished.as_bytes()).await.unwrap();
    }
    settle().await;
    let padded = chat(json!({"padding": zeros}));
    assert_eq!(ledger.call(&mut rig, CHAT, &[], &padded).await.status, 429);
    assert_eq!(ledger.call(&mut rig, CHAT, &[OTHER_KEY], &padded).await.status, 200);
}

#[tokio::test(start_paused = true)]
async fn large_requests_are_limited_in_bytes_a_second_and_small_ones_are_not() {
    let (mut ledger, mut rig) = (Ledger::new(&["a"], FINISHED), Rig::start().await);
    let reasoning = json!({"summary": "x".repeat(500_000)});
    let large = json!({"model": "default", "input": "Hi", "reasoning": reasoning});
    let (served, refusal) = until_refused(&mut rig, &mut ledger, RESPONSES, &large).await;
    assert!((30..40).contains(&served.len()) && refusal.status == 429);
    assert_eq!(ledger.call(&mut rig, CHAT, &[], &chat(json!({}))).await.status, 200);
    assert_eq!(ledger.call(&mut rig, RESPONSES, &[OTHER_KEY], &large).await.status, 200);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(ledger.call(&mut rig, RESPONSES, &[], &large).await.status, 200);
}

#[tokio::test(start_paused = true)]
async fn a_chain_of_responses_cannot_grow_without_limit_in_text_that_is_never_tokenized() {
    let (mut ledger, mut rig) = (Ledger::new(&["a"], FINISHED), Rig::start().await);
    let input =
        json!([{"type": "function_call_output", "call_id": "x".repeat(500_000), "output": ""}]);
    let mut request = json!({"model": "default", "input": input});
    for _ in 0..2 {
        let response = ledger.call(&mut rig, RESPONSES, &[], &request).await.json().await;
        request["previous_response_id"] = response["id"].as_str().unwrap().into();
    }
    let refusal = ledger.call(&mut rig, RESPONSES, &[], &request).await.json().await;
    assert_eq!(refusal["error"]["code"], "context_length_exceeded");
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_reads_of_a_large_response_reaches_the_anchors_only_at_its_keys_traffic() {
    let (mut ledger, mut rig) = (Ledger::new(&["a"], FINISHED), Rig::start().await);
    let reasoning = json!({"summary": "x".repeat(500_000)});
    let large = json!({"model": "default", "input": "Hi", "reasoning": reasoning});
    let stored = ledger.call(&mut rig, RESPONSES, &[], &large).await.json().await;
    let path = format!("GET /v1/responses/{}", stored["id"].as_str().unwrap());
    let _readers: Vec<_> = (0..200).map(|_| rig.send(&path, &[], Vec::new())).collect();
    let (began, mut reads) = (Instant::now(), 0);
    while let heard = rig.all_heard().await
        && !heard.is_empty()
    {
        let finds = heard.iter().filter(|it| matches!(it.1, FromGateway::Act { .. })).count();
        assert!(finds <= 16, "{finds} answers of 500 kB would queue on the links at once");
        reads += finds;
        heard.into_iter().for_each(|(anchor, message)| ledger.handle(&rig, anchor, message));
    }
    let allowed = 16.0 + (2.0 + began.elapsed().as_secs_f64()) * f64::from(16 << 20) / 500e3;
    assert!((60.0..allowed).contains(&(reads as f64)), "{reads} reads");
}

#[tokio::test(start_paused = true)]
async fn resuming_near_the_end_of_a_long_reply_is_charged_for_all_that_is_read_again() {
    let (mut ledger, mut rig) = (Ledger::new(&["a"; 2000], FINISHED), Rig::start().await);
    ledger.batch = 2000;
    let request = chat(json!({"logprobs": true, "top_logprobs": 20}));
    let (key, near_the_end) = (("idempotency-key", "long"), ("last-event-id", "1999"));
    assert_eq!(ledger.call(&mut rig, CHAT, &[key], &request).await.status, 200);
    let began = Instant::now();
    for _ in 0..50 {
        assert_eq!(ledger.call(&mut rig, CHAT, &[key, near_the_end], &request).await.status, 200);
    }
    assert!(began.elapsed() > Duration::from_secs(4), "two million entries came at once");
}

#[tokio::test(start_paused = true)]
async fn of_a_crowd_that_resumes_many_long_choices_at_once_some_are_served() {
    let (mut ledger, mut rig) = (Ledger::new(&["a"; 1000], FINISHED), Rig::start().await);
    ledger.batch = 1000;
    let fields = json!({"n": 16, "max_tokens": 1000, "logprobs": true, "top_logprobs": 20});
    let (key, near_the_end) = (("idempotency-key", "long"), ("last-event-id", "15999"));
    assert_eq!(ledger.call(&mut rig, CHAT, &[key], &chat(fields.clone())).await.status, 200);
    let crowd = (0..48).map(|_| rig.ask(&[key, near_the_end], fields.clone()));
    let mut answers = std::pin::pin!(futures::future::join_all(crowd));
    let mut opens = 0;
    let answers = loop {
        tokio::select! {
            answers = &mut answers => break answers,
            (anchor, message) = rig.hear() => {
                opens += usize::from(matches!(message, FromGateway::Open { .. }));
                ledger.handle(&rig, anchor, message);
            }
        }
    };
    let served = answers.into_iter().flatten().filter(|answer| answer.status == 200).count();
    assert!((8..16).contains(&served), "{served} were served");
    assert_eq!(opens, 48, "each resume finds all its choices at once");
}

#[tokio::test(start_paused = true)]
async fn further_choices_make_no_further_requests_to_the_ledger() {
    let (mut ledger, mut rig) = (Ledger::new(&["a"], FINISHED), Rig::start().await);
    let clients: Vec<_> = (0..20).map(|_| rig.ask(&[], json!({"n": 16}))).collect();
    while let heard = rig.all_heard().await
        && !heard.is_empty()
    {
        let opens = heard.iter().filter(|it| matches!(it.1, FromGateway::Open { .. })).count();
        assert!(opens <= clients.len(), "{opens} streams were asked for at once");
        heard.into_iter().for_each(|(anchor, message)| ledger.handle(&rig, anchor, message));
    }
    assert_eq!(ledger.streams.len(), 20 * 16);
}

#[tokio::test(start_paused = true)]
async fn a_whole_reply_stays_charged_until_its_client_has_read_it() {
    let limits = KeyLimits { at_once: NonZeroU32::new(1), ..KeyLimits::default() };
    let (mut rig, _) = with_limits(limits).await;
    let (stream, unread) = rig.open(&[], json!({"stream": false})).await;
    rig.deliver(OWNER, stream, 0, &["a".repeat(2 << 20)], FINISHED);
    let unread = unread.await.unwrap();
    settle().await;
    assert_eq!(rig.get("/v1/models").await.status, 429);
    assert!(unread.headers.contains_key("content-length"));
    unread.json().await;
    assert_eq!(rig.get("/v1/models").await.status, 200);
}

#[tokio::test(start_paused = true)]
async fn an_error_quotes_only_the_start_of_a_long_value() {
    let rig = Rig::start().await;
    let refusal = rig.ask(&[], json!({"max_tokens": "\u{7f}é".repeat(50_000)}));
    let error = &refusal.await.unwrap().json().await["error"];
    assert_eq!(error["param"], "max_tokens");
    assert!(error.to_string().len() < 4_000);
}

#[tokio::test(start_paused = true)]
async fn large_answers_of_the_tokenizer_come_only_at_their_keys_traffic() {
    let mut rig = Rig::start().await;
    let request = json!({"tokens": [1]}).to_string().into_bytes();
    let _clients: Vec<_> =
        (0..200).map(|_| rig.send("POST /detokenize", &[], request.clone())).collect();
    let (began, mut answers) = (Instant::now(), 0);
    while let heard = rig.all_heard().await
        && !heard.is_empty()
    {
        assert!(heard.len() <= 16, "{} answers would queue on the links at once", heard.len());
        for (anchor, message) in heard {
            let FromGateway::Tokenize { request_id, .. } = message else { panic!("{message:?}") };
            let outcome = Ok(Tokenized { text: "x".repeat(500_000), ..Tokenized::default() });
            rig.say(anchor, ToGateway::Tokenized { request_id, outcome });
            answers += 1;
        }
    }
    let allowed = 16.0 + (2.0 + began.elapsed().as_secs_f64()) * f64::from(16 << 20) / 500e3;
    assert!((60.0..allowed).contains(&f64::from(answers)), "{answers} answers");
}

#[tokio::test(start_paused = true)]
async fn a_reply_is_charged_for_no_more_tokens_than_the_context_holds() {
    let (mut ledger, mut rig) = (Ledger::new(&["a"], FINISHED), Rig::start().await);
    let request = chat(json!({"n": 16, "max_tokens": 1_000_000, "stream": false}));
    assert_eq!(ledger.call(&mut rig, CHAT, &[], &request).await.status, 400);
    rig.say(OWNER, ToGateway::Status(Status { context_tokens: 8192, ..status(OWNER, true) }));
    settle().await;
    assert_eq!(ledger.call(&mut rig, CHAT, &[], &request).await.status, 200);
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_may_reason_is_charged_for_its_higher_default_limit() {
    let (mut ledger, mut rig) = (Ledger::new(&["a"], None), Rig::start().await);
    ledger.format.reasoning = model::Reasoning::Possible;
    let large = chat(json!({"n": 16, "logprobs": true, "top_logprobs": 20}));
    let (open, refusal) = until_refused(&mut rig, &mut ledger, CHAT, &large).await;
    assert!(open.len() <= 15 && refusal.status == 429, "{} are open", open.len());
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_refused_for_memory_has_started_no_stream() {
    for (max_tokens, least_served) in [(json!(1024), 50), (json!(null), 1)] {
        let (mut ledger, mut rig) = (Ledger::new(&["a"], None), Rig::start().await);
        ledger.format.reasoning = model::Reasoning::Possible;
        rig.say(OWNER, ToGateway::DefaultLimit(8192));
        settle().await;
        let large =
            json!({"n": 16, "logprobs": true, "top_logprobs": 20, "max_tokens": max_tokens});
        let (open, _) = until_refused(&mut rig, &mut ledger, CHAT, &chat(large)).await;
        assert!(open.len() >= least_served, "{} are open", open.len());
        assert_eq!(ledger.streams.len(), 16 * open.len());
    }
}
