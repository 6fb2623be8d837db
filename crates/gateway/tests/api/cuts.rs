//! Streamed replies whose way to the client is cut.

use std::time::Duration;

use serde_json::Value;
use tokio::time::timeout;

use crate::rig::{Ledger, Response, Rig, body};

/// Whether Python could decode all that has come, and so would raise no error if the body ended here.
async fn could_end_quietly(mut response: Response) -> bool {
    assert_eq!(response.status, 200);
    let mut bytes = Vec::new();
    while let Ok(chunk) = timeout(Duration::from_secs(1), response.chunk()).await {
        bytes.extend(chunk.expect("the reply is still running"));
    }
    assert!(String::from_utf8_lossy(&bytes).contains("third"), "it has had the latest token");
    str::from_utf8(&bytes).is_ok()
}

/// Bug 1755.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a hidden cut would pass for the reply's end")]
async fn a_stream_that_a_stock_sdk_resumes_is_guarded_against_a_hidden_cut() {
    const CHAT: &str = "POST /v1/chat/completions";
    let (mut rig, mut ledger) = (Rig::start().await, Ledger::new(&["a", "b", "third"], None));
    let request: Value = serde_json::from_slice(&body(serde_json::json!({}))).unwrap();
    let headers =
        [("x-stainless-lang", "python"), ("idempotency-key", "k"), ("last-event-id", "1")];
    let first = ledger.call(&mut rig, CHAT, &headers[..2], &request).await;
    assert!(!could_end_quietly(first).await, "a new stream is guarded");
    ledger.settle(&mut rig).await;
    let resumed = ledger.call(&mut rig, CHAT, &headers, &request).await;
    assert!(!could_end_quietly(resumed).await, "a hidden cut would pass for the reply's end");
}

/// Bug 1787. The client has a real socket, whose filter loses every packet while its window stays open.
#[cfg(target_os = "linux")]
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the gateway gave the client up")]
async fn a_client_gets_its_whole_reply_although_its_packets_were_lost_for_over_a_minute() {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use socket2::{SockFilter, SockRef};

    use crate::rig::{FINISHED, OWNER};

    /// The BPF instruction that keeps no byte of a packet.
    const LOSE: SockFilter = SockFilter::new(0x06, 0, 0, 0);

    async fn is_whole_after_a_cut_of(seconds: u64) -> bool {
        let (mut rig, listener) = (Rig::start().await, TcpListener::bind("127.0.0.1:0").unwrap());
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (accepted, _) = listener.accept().unwrap();
        let body = String::from_utf8(body(serde_json::json!({}))).unwrap();
        let head =
            "POST /v1/chat/completions HTTP/1.1\r\nauthorization: Bearer key\r\nconnection: close";
        let request = format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        client.write_all(request.as_bytes()).unwrap();
        // The paused clock would not wait for the request to arrive.
        accepted.peek(&mut [0]).unwrap();
        SockRef::from(&client).attach_filter(&[LOSE]).unwrap();
        SockRef::from(&accepted).set_send_buffer_size(4096).unwrap();
        accepted.set_nonblocking(true).unwrap();
        let accepted = tokio::net::TcpStream::from_std(accepted).unwrap();
        rig.network.offer("gateway", accepted, "127.0.0.1");

        let stream = rig.admit().await;
        rig.hear().await;
        rig.deliver(OWNER, stream, 0, &["word "; 500], FINISHED);
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        SockRef::from(&client).detach_filter().unwrap();
        let read = move || {
            let mut answer = Vec::new();
            client.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
            client.read_to_end(&mut answer).ok();
            String::from_utf8_lossy(&answer).contains("data: [DONE]")
        };
        tokio::task::spawn_blocking(read).await.unwrap()
    }

    assert!(is_whole_after_a_cut_of(40).await, "a shorter cut does no harm");
    assert!(is_whole_after_a_cut_of(70).await, "the gateway gave the client up");
}
