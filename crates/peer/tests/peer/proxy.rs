//! Reaching an anchor through an HTTP proxy.

use draftmesh_peer::Proxy;
use link::Network;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

/// The address of a proxy that gives one answer and then echoes, and the request that it got.
async fn proxy_that_says(answer: impl Into<String>) -> (String, JoinHandle<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, answer) = (listener.local_addr().unwrap().to_string(), answer.into());
    let request = tokio::spawn(async move {
        let (mut io, _) = listener.accept().await.unwrap();
        let mut request = String::new();
        while !request.ends_with("\r\n\r\n") {
            request.push(io.read_u8().await.unwrap().into());
        }
        io.write_all(answer.as_bytes()).await.unwrap();
        let (mut from, mut to) = io.split();
        tokio::io::copy(&mut from, &mut to).await.ok();
        request
    });
    (address, request)
}

#[tokio::test]
async fn the_proxy_is_given_the_anchors_name_and_the_password_and_then_carries_its_bytes() {
    let (address, request) = proxy_that_says("HTTP/1.0 200 OK\r\nVia: x\r\n\r\n").await;
    let proxy = Proxy::new(&format!("http://desk:p%40ss@{address}"), "").unwrap();
    let mut tunnel = proxy.connect(&"anchor.invalid:7401".into()).await.unwrap();
    tunnel.write_all(b"welcome").await.unwrap();
    tunnel.shutdown().await.unwrap();
    let mut heard = String::new();
    tunnel.read_to_string(&mut heard).await.unwrap();
    assert_eq!(heard, "welcome");
    assert_eq!(
        request.await.unwrap(),
        "CONNECT anchor.invalid:7401 HTTP/1.1\r\nHost: anchor.invalid:7401\r\n\
         Proxy-Authorization: Basic ZGVzazpwQHNz\r\n\r\n"
    );
}

#[tokio::test]
async fn a_proxys_refusal_is_reported_with_the_fix_and_without_the_password() {
    for (answer, expected) in [
        ("HTTP/1.1 407 Who\r\n\r\n".into(), "authorization required"),
        ("HTTP/1.1 403 No\r\n\r\n".into(), "allows CONNECT"),
        ("SSH-2.0 200\r\n\r\n".into(), "check its address"),
        ("endless ".repeat(4096), "check its address"),
    ] {
        let (address, _) = proxy_that_says(answer).await;
        let proxy = Proxy::new(&format!("desk:hush@{address}"), "").unwrap();
        let error = proxy.connect(&"anchor.invalid:1".into()).await.err().unwrap().to_string();
        assert!(error.contains(&address) && error.contains(expected), "{error}");
        assert!(!error.contains("hush"), "{error}");
    }
}

#[tokio::test]
async fn an_excepted_anchor_is_dialled_directly() {
    let anchor = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, _) = proxy_that_says("HTTP/1.1 403 No\r\n\r\n").await;
    let proxy = Proxy::new(&address, ".example.org, 127.0.0.0/8").unwrap();
    proxy.connect(&anchor.local_addr().unwrap().to_string()).await.unwrap();
}

#[test]
fn a_proxy_that_cannot_be_used_is_refused_rather_than_bypassed() {
    for url in ["socks5://proxy:1080", "https://proxy:443", "ftp://proxy", "not a url"] {
        assert!(Proxy::new(url, "*").is_err(), "{url}");
    }
}
