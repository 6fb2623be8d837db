//! Tries every kind of secret on every listener, before and after it is revoked.

use std::fs;

use lab::cluster::{Node, Role};
use secrets::Certificates;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::site::{Site, curl, printed, status, until};
use super::spy::Spies;

fn question(max_tokens: u32) -> Value {
    let messages = json!([{"role": "user", "content": "How do I renew a book?"}]);
    json!({"model": "default", "messages": messages, "stream": true,
           "max_tokens": max_tokens, "ignore_eos": true})
}

/// Whether a peer that shows `secret` is given work, rather than refused.
async fn drafts(site: &Site, secret: &str) -> bool {
    let mut spies = Spies::of_cluster(&site.manifest.join_token);
    spies.send(&site.peer_addresses(), secret, 0.8);
    until(async || spies.peers.try_join_next().is_some() || !spies.texts().is_empty()).await;
    !spies.texts().is_empty()
}

#[tokio::test(flavor = "multi_thread")]
async fn each_secret_opens_its_own_door_and_no_other() {
    let site = Site::start(1, |_| {}).await;
    let secrets = &site.manifest;
    let authority_alone = &secrets.join_token[secrets.join_token.find('.').unwrap()..];
    for (secret, expected) in [
        (secrets.api_key.as_str(), (200, 401, false)),
        (&secrets.operator_key, (401, 200, false)),
        (&secrets.join_token, (401, 401, true)),
        (authority_alone, (401, 401, false)),
        ("patron-0123456789abcdef0123456789abcdef", (200, 401, false)),
        ("", (401, 401, false)),
    ] {
        let asks = status(&mut site.chat(secret, &question(1))).await;
        let watches = site.status("/operator/status", secret).await;
        assert_eq!((asks, watches, drafts(&site, secret).await), expected, "{secret}");
    }

    let mut plain = TcpStream::connect(&site.peer_addresses()[0]).await.unwrap();
    plain.write_all(b"GET / HTTP/1.1\r\nUpgrade: websocket\r\n\r\n").await.unwrap();
    assert_ne!(plain.read_u8().await.ok(), Some(b'H'), "a peer was answered without TLS");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_key_cannot_read_resume_cancel_or_erase_anothers_stream() {
    let site = Site::start(1, |_| {}).await;
    let [owner, other, ..] = &site.manifest.api_keys[..] else { panic!("there are twenty") };

    let name = ["--header", "Idempotency-Key: ours"];
    let resume = async |key| {
        let mut request = site.chat(key, &question(4));
        status(request.args(name).args(["--header", "Last-Event-ID: 2"])).await
    };
    assert_eq!(status(site.chat(owner, &question(4)).args(name)).await, 200);
    assert_eq!(resume(other).await, 410);
    status(site.request("/v1/chat/completions", other).args(name).args(["-X", "DELETE"])).await;
    assert_eq!(resume(owner).await, 200);

    let body = json!({"model": "default", "input": "Hello", "background": true, "max_output_tokens": 8000, "ignore_eos": true});
    let made =
        printed(site.request("/v1/responses", owner).args(["--data", &body.to_string()])).await;
    let made: Value = serde_json::from_str(&made).unwrap();
    let path = format!("/v1/responses/{}", made["id"].as_str().unwrap());
    for (method, rest) in
        [("GET", ""), ("GET", "?stream=true"), ("POST", "/cancel"), ("DELETE", "")]
    {
        let mut request = site.request(&format!("{path}{rest}"), other);
        assert_eq!(status(request.args(["-X", method])).await, 404, "{method} {rest}");
    }
    assert!(printed(&mut site.request(&path, owner)).await.contains(r#""status":"in_progress""#));
}

#[tokio::test(flavor = "multi_thread")]
async fn background_responses_count_among_a_keys_streams_at_once() {
    let site = Site::start(1, |_| {}).await;
    let key = site.add_key("modest --at-once 2").await;
    let body = json!({"model": "default", "input": "Hello", "background": true, "max_output_tokens": 8000, "ignore_eos": true});
    let create = async |key| -> Value {
        let mut request = site.request("/v1/responses", key);
        serde_json::from_str(&printed(request.args(["--data", &body.to_string()])).await).unwrap()
    };
    let first = create(&key).await;
    assert_eq!(create(&key).await["status"], "in_progress");
    assert_eq!(create(&key).await["error"]["code"], "rate_limit_exceeded");
    assert_eq!(status(&mut site.chat(&key, &question(1))).await, 429);
    assert_eq!(create(&site.manifest.api_key).await["status"], "in_progress");

    let cancel = format!("/v1/responses/{}/cancel", first["id"].as_str().unwrap());
    assert_eq!(status(site.request(&cancel, &key).args(["-X", "POST"])).await, 200);
    assert_eq!(create(&key).await["status"], "in_progress");
}

#[tokio::test(flavor = "multi_thread")]
async fn revoking_disconnects_whoever_is_using_the_secret_and_keeps_them_out() {
    let site = Site::start(1, |_| {}).await;
    let key = site.add_key("leaked").await;
    let mut reader = site.chat(&key, &question(8000)).spawn().unwrap();
    reader.stdout.as_mut().unwrap().read_u8().await.unwrap();
    let mut spies = Spies::of_cluster(&site.manifest.join_token);
    spies.send(&site.peer_addresses(), &site.manifest.join_token, 0.8);
    until(async || !spies.texts().is_empty()).await;

    for name in ["leaked", "terminals", "operator"] {
        assert!(site.secrets("list", "").await.contains(&format!(" {name}")));
        site.secrets("revoke", name).await;
        assert!(!site.secrets("list", "").await.contains(&format!(" {name}")));
    }
    let cut = reader.wait_with_output().await.unwrap();
    assert!(!cut.status.success() && !String::from_utf8_lossy(&cut.stdout).contains("[DONE]"));
    assert_eq!(site.status("/v1/models", &key).await, 401);
    let Err(refused) = spies.peers.join_next().await.unwrap().unwrap();
    assert!(refused.to_string().contains("revoked"), "{refused}");
    until(async || site.status("/operator/status", &site.manifest.operator_key).await == 401).await;
    assert_eq!(status(&mut site.chat(&site.manifest.api_key, &question(1))).await, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_serves_https_with_the_clusters_certificate_or_the_operators() {
    let folder = tempfile::tempdir().unwrap();
    let [authority, chain, key] =
        ["authority", "chain", "key"].map(|name| folder.path().join(name));
    let bought = Certificates::new(&[]).unwrap();
    let (certificate, its_key) =
        bought.gateway.split_at(bought.gateway.rfind("-----BEGIN").unwrap());
    for (path, text) in [(&authority, &*bought.authority), (&chain, certificate), (&key, its_key)] {
        fs::write(path, text).unwrap();
    }

    for operators in [false, true] {
        let rewire = |node: &mut Node| {
            if operators && node.role == Role::Gateway {
                node.command.push(format!("--certificate={}", chain.display()));
                node.command.push(format!("--certificate-key={}", key.display()));
            }
        };
        let mut site = Site::start(1, rewire).await;
        site.manifest.url = site.manifest.url.replace("http:", "https:");
        let clusters = site.secrets_folder().join("authority.pem");
        let (right, wrong) =
            if operators { (&authority, &clusters) } else { (&clusters, &authority) };
        let mut request = site.chat(&site.manifest.api_key, &question(4));
        assert!(printed(request.arg("--cacert").arg(right)).await.ends_with("data: [DONE]\n\n"));
        assert_eq!(status(curl(&site.manifest.url).arg("--cacert").arg(wrong)).await, 0);
    }
}

/// `draftmesh status` asks for `localhost`, which no public authority certifies.
#[tokio::test(flavor = "multi_thread")]
async fn a_name_that_the_operators_certificate_lacks_gets_the_clusters() {
    // Any certificate for another name will do.
    let bought = tempfile::NamedTempFile::new().unwrap();
    fs::write(&bought, Certificates::new(&[]).unwrap().anchor).unwrap();
    let rewire = |node: &mut Node| {
        if node.role == Role::Gateway {
            node.command.push(format!("--certificate={}", bought.path().display()));
        }
    };
    let site = Site::start(1, rewire).await;
    let url = site.manifest.url.replace("http://127.0.0.1", "https://localhost");
    let clusters = site.secrets_folder().join("authority.pem");
    assert_eq!(status(curl(&url).arg("--cacert").arg(clusters)).await, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_connections_lock_no_one_out_of_a_gateway_that_may_open_few_files() {
    const FILES: usize = 400;
    let site = Site::start(1, |node| {
        if node.role == Role::Gateway {
            let script = format!("ulimit -n {FILES}; exec \"$@\"");
            node.command.splice(..0, ["sh", "-c", &script, "sh"].map(String::from));
        }
    })
    .await;
    let mut idle = Vec::new();
    for _ in 0..FILES + 50 {
        idle.push(
            TcpStream::connect(site.manifest.urls[0].trim_start_matches("http://")).await.unwrap(),
        );
    }
    assert_eq!(status(&mut site.chat(&site.manifest.api_key, &question(1))).await, 200);
    // A gateway that had run out of files would have served no one until it had closed these for their silence.
    let open = idle.iter().filter(|it| it.try_read(&mut [0]).is_err()).count();
    assert!(open > FILES / 2, "only {open} are open");
}
