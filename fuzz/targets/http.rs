//! Bytes from a client, through the real server, router and parser, and on into the real tokenizer
//! and sampler. An input that begins with `{` is a body, and goes to each of the three APIs; any
//! other is the whole connection.
//!
//! Nothing may panic, and the gateway must be healthy afterwards.

#![no_main]

#[allow(dead_code, unused_imports)]
#[path = "../../crates/gateway/tests/api"]
mod api {
    pub(crate) mod rig;
}

use std::num::NonZeroU32;
use std::time::Duration;

use model::{Chat, Model, Unservable};
use protocol::Position;
use protocol::serving::{End, FromGateway, Opened, Refusal, StreamAction, ToGateway};
use secrets::{Grant, KeyLimits, Kind};
use stand_in::{Target, Weights};
use tokio::io::{AsyncWriteExt, copy, sink, split};
use tokio::time::timeout;

use crate::api::rig::{FINISHED, Rig, opened};

libfuzzer_sys::fuzz_target!(init: sandbox::init(&[sandbox::Entry::of::<grammar::GrammarService>()]), |input: &[u8]| {
    if input.starts_with(b"{") {
        converse(&to_every_api(input));
    } else {
        converse(input);
    }
});

/// Posts `body` three times on one connection, and reads again any response that it made.
fn to_every_api(body: &[u8]) -> Vec<u8> {
    let request = |line, body: &[u8]| {
        let length = body.len();
        let head = format!(
            "{line} HTTP/1.1\r\nAuthorization: Bearer key\r\nContent-Length: {length}\r\n\r\n"
        );
        [head.as_bytes(), body].concat()
    };
    [
        request("POST /v1/chat/completions", body),
        request("POST /v1/completions", body),
        request("POST /v1/responses", body),
        request("GET /v1/responses/resp_0?stream=true", b""),
        request("GET /v1/responses/resp_0", b""),
    ]
    .concat()
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn converse(request: &[u8]) {
    let mut rig = Rig::with(|settings| {
        let one = NonZeroU32::new(1);
        let scant = KeyLimits { at_once: one, per_minute: one, ..KeyLimits::default() };
        let keys = [("key", KeyLimits::default()), ("scant", scant)];
        settings.keys.merge(
            keys.map(|(key, limits)| Grant::new(key, Kind::ApiKey, limits, key)),
        );
        settings.patrons = true;
    })
    .await;
    let (mut reader, mut writer) = split(rig.connect().await.unwrap());
    let mut nowhere = sink();
    let client = async { tokio::join!(writer.write_all(request), copy(&mut reader, &mut nowhere)) };
    tokio::select! {
        _ = timeout(Duration::from_millis(200), client) => {}
        () = play_anchors(&mut rig) => {}
    }
    assert_eq!(rig.get("/health").await.status, 200);
}

/// Acts as the anchors. Every id is taken to mean the latest stream, since no fuzzer could guess
/// one.
async fn play_anchors(rig: &mut Rig) {
    let (mut reply, mut end, mut latest) = (Vec::new(), FINISHED, Err(Refusal::Erased));
    loop {
        match rig.hear().await {
            (anchor, FromGateway::Open { request_id, opening }) => {
                if !opening.resuming {
                    latest = answer(&opening.chat).map(|pieces| {
                        (reply, end) = (pieces, FINISHED);
                        Opened {
                            committed: Position::after(&reply),
                            label: opening.label,
                            ..opened()
                        }
                    });
                }
                let outcome = latest.clone().map(|opened| vec![opened; opening.choices.into()]);
                rig.say(anchor, ToGateway::Opened { request_id, outcome });
            }
            (anchor, FromGateway::Act { request_id, action, .. }) => {
                match (action, &mut latest) {
                    (StreamAction::Erase, _) => latest = Err(Refusal::Erased),
                    (StreamAction::Cancel, Ok(opened)) => {
                        (opened.ended, end) = (true, Some(End::Cancelled))
                    }
                    _ => {}
                }
                rig.say(anchor, ToGateway::Answer { request_id, outcome: latest.clone() });
            }
            (anchor, FromGateway::Follow { stream, .. }) => {
                latest.iter_mut().for_each(|opened| opened.ended = true);
                rig.deliver(anchor, stream, 0, &reply, end);
            }
            _ => {}
        }
    }
}

/// The bytes of the reply's first few tokens.
fn answer(chat: &Chat) -> Result<Vec<Vec<u8>>, Refusal> {
    let mut model = Target::new(Weights::built_in());
    let tokenizer = model.tokenizer();
    let mut request = chat.prepare(&*tokenizer, model.context_tokens(), 0).map_err(
        |Unservable { field, message, .. }| Refusal::Invalid { field: field.into(), message },
    )?;
    request.max_tokens = request.max_tokens.min(6);
    let tokens = model::generate(&mut model, &request).tokens;
    Ok(tokens.into_iter().map(|token| tokenizer.bytes(token).to_vec()).collect())
}
