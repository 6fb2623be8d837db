//! Bytes from a client, through the real server, router and parser, and on into the real tokenizer
//! and sampler. An input that begins with `{` is a body; any other is the whole connection.
//!
//! Nothing may panic, and the gateway must be healthy afterwards.

#![no_main]

#[allow(dead_code, unused_imports)]
#[path = "../../crates/gateway/tests/api"]
mod api {
    pub(crate) mod rig;
}

use std::time::Duration;

use model::stand_in::{Target, Weights};
use model::{Chat, Model, Unservable};
use protocol::serving::{FromGateway, Refusal, ToGateway};
use tokio::io::{AsyncWriteExt, copy, sink, split};
use tokio::time::timeout;

use crate::api::rig::{FINISHED, Rig, opened};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if input.starts_with(b"{") {
        let head = format!(
            "POST /v1/chat/completions HTTP/1.1\r\nAuthorization: Bearer key\r\n\
             Connection: close\r\nContent-Length: {}\r\n\r\n",
            input.len()
        );
        converse(&[head.as_bytes(), input].concat());
    } else {
        converse(input);
    }
});

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn converse(request: &[u8]) {
    let mut rig = Rig::start().await;
    let (mut reader, mut writer) = split(rig.connect().await.unwrap());
    let mut nowhere = sink();
    let client = async { tokio::join!(writer.write_all(request), copy(&mut reader, &mut nowhere)) };
    tokio::select! {
        _ = timeout(Duration::from_millis(200), client) => {}
        () = play_anchors(&mut rig) => {}
    }
    assert_eq!(rig.get("/health").await.status, 200);
}

async fn play_anchors(rig: &mut Rig) {
    let mut reply = Vec::new();
    loop {
        match rig.hear().await {
            (anchor, FromGateway::Open { ticket, opening }) => {
                let outcome = answer(&opening.chat).map(|pieces| reply = pieces).map(|()| opened());
                rig.say(anchor, ToGateway::Answer { ticket, outcome });
            }
            (anchor, FromGateway::Follow { stream, .. }) => {
                rig.deliver(anchor, stream, 0, &reply, FINISHED);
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
        |Unservable { field, message }| Refusal::Invalid { field: field.into(), message },
    )?;
    request.max_tokens = request.max_tokens.min(6);
    let tokens = model::generate(&mut model, &request).tokens;
    Ok(tokens.into_iter().map(|token| tokenizer.bytes(token).to_vec()).collect())
}
