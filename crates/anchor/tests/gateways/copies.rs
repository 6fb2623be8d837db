//! Real gateways beside whole anchors. Two that have one seed stand for a virtual machine and a copy
//! that was made as its gateway started.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use link::{Identity, Io, Listener, Network, Simulated};
use prometheus_client::registry::Registry;
use protocol::Address;
use secrets::{Keyring, Kind};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep;

use crate::cluster::{Cluster, GRACE, address, host};

/// Simulated hosts share their locks, so the second gateway would otherwise get another id.
struct WithoutLocks;

#[async_trait]
impl Network for WithoutLocks {
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        Simulated.listen(address).await
    }

    async fn connect(&self, address: &Address) -> io::Result<Box<dyn Io>> {
        Simulated.connect(address).await
    }
}

fn start_gateway(cluster: &mut Cluster, name: &'static str) {
    cluster.sim.host(name, move || async move {
        let keys = Keyring::default().with(Kind::ApiKey, "key");
        let (listen, anchors) = (format!("{name}:80"), (0..3).map(address).collect());
        let settings = gateway::Settings::new(listen, anchors, keys, 1);
        let (network, mut registry) = (Arc::new(WithoutLocks), Registry::default());
        let never = std::future::pending();
        Ok(gateway::run(settings, network, Identity::unchecked(), &mut registry, never).await?)
    });
    cluster.run(async { sleep(GRACE / 2).await });
}

/// Begins a reply that takes longer than the grace.
async fn begin_reply(gateway: &str) -> Box<dyn Io> {
    let body = r#"{"model": "default", "stream": true, "max_tokens": 400, "ignore_eos": true,
        "messages": [{"role": "user", "content": "How do I renew a book?"}]}"#;
    let request = format!(
        "POST /v1/chat/completions HTTP/1.0\r\nauthorization: Bearer key\r\n\
         content-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    let mut client = Simulated.connect(&format!("{gateway}:80")).await.unwrap();
    client.write_all(request.as_bytes()).await.unwrap();
    client.read_u8().await.unwrap();
    client
}

/// Cuts a gateway off from the anchors for several graces, while its client waits.
async fn assert_reply_outlasts_a_cut(gateway: &str) {
    let mut client = begin_reply(gateway).await;
    (0..3).for_each(|anchor| turmoil::hold(gateway, host(anchor)));
    sleep(3 * GRACE).await;
    (0..3).for_each(|anchor| turmoil::release(gateway, host(anchor)));
    let mut reply = String::new();
    client.read_to_string(&mut reply).await.unwrap();
    assert!(reply.contains(r#""finish_reason":"length""#), "{reply}");
}

/// Bug 229.
#[test]
fn a_gateway_and_its_copy_each_keep_their_replies_while_only_the_other_is_heard() {
    let mut cluster = Cluster::start();
    start_gateway(&mut cluster, "original");
    start_gateway(&mut cluster, "copy");
    cluster.run(assert_reply_outlasts_a_cut("original"));
    cluster.run(assert_reply_outlasts_a_cut("copy"));
}

/// Bug 229.
#[test]
fn a_gateway_keeps_its_reply_if_its_copy_starts_while_it_is_cut_off() {
    let mut cluster = Cluster::start();
    start_gateway(&mut cluster, "original");
    cluster.sim.client("client", async {
        assert_reply_outlasts_a_cut("original").await;
        Ok(())
    });
    let starts = cluster.sim.elapsed() + GRACE;
    while cluster.sim.elapsed() < starts {
        cluster.sim.step().unwrap();
    }
    start_gateway(&mut cluster, "copy");
}
