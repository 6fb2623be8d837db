//! Real gateways beside whole anchors. Two that have one seed stand for a virtual machine and a copy
//! that was made as its gateway started.

use std::sync::Arc;
use std::time::Duration;

use link::{Identity, Io, Network, Simulated};
use prometheus_client::registry::Registry;
use secrets::{Keyring, Kind};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep;

use crate::cluster::{Cluster, address, host};

/// The unit of these tests' waits. A reply takes about five.
const SPELL: Duration = Duration::from_secs(2);

fn start_gateway(cluster: &mut Cluster, name: &'static str) {
    add_gateway(cluster, name);
    cluster.run(async { sleep(SPELL / 2).await });
}

fn add_gateway(cluster: &mut Cluster, name: &'static str) {
    add_gateway_with(cluster, name, 1);
}

fn add_gateway_with(cluster: &mut Cluster, name: &'static str, seed: u64) {
    cluster.sim.host(name, move || async move {
        let keys = Keyring::default().with(Kind::ApiKey, "key");
        let (listen, anchors) = (format!("{name}:80"), (0..3).map(address).collect());
        let settings = gateway::Settings::new(listen, anchors, keys, seed);
        let (network, mut registry) = (Arc::new(Simulated), Registry::default());
        let never = std::future::pending();
        Ok(gateway::run(settings, network, Identity::unchecked(), &mut registry, never).await?)
    });
}

/// Lets time pass, without waiting for a client that has been started.
fn run_for(cluster: &mut Cluster, time: Duration) {
    let end = cluster.sim.elapsed() + time;
    while cluster.sim.elapsed() < end {
        cluster.sim.step().unwrap();
    }
}

/// Begins a reply that takes several seconds.
async fn begin_reply(gateway: &str) -> Box<dyn Io> {
    let body = r#"{"model": "default", "stream": true, "max_tokens": 400, "ignore_eos": true,
        "messages": [{"role": "user", "content": "How do I renew a book?"}]}"#;
    let request = format!(
        "POST /v1/chat/completions HTTP/1.1\r\nconnection: close\r\nauthorization: Bearer key\r\n\
         content-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    let mut client = Simulated.connect(&format!("{gateway}:80")).await.unwrap();
    client.write_all(request.as_bytes()).await.unwrap();
    client.read_u8().await.unwrap();
    client
}

/// Cuts a gateway off from the anchors for several seconds, while its client waits.
async fn assert_reply_outlasts_a_cut(gateway: &str) {
    let client = begin_reply(gateway).await;
    (0..3).for_each(|anchor| turmoil::hold(gateway, host(anchor)));
    sleep(3 * SPELL).await;
    (0..3).for_each(|anchor| turmoil::release(gateway, host(anchor)));
    assert_reply_is_whole(client).await;
}

async fn assert_reply_is_whole(mut client: Box<dyn Io>) {
    let mut reply = String::new();
    client.read_to_string(&mut reply).await.unwrap();
    assert!(reply.contains(r#""finish_reason":"length""#), "{reply}");
}

/// Bug 229.
#[test]
fn a_gateway_and_its_copy_each_keep_their_replies_while_only_the_other_is_heard() {
    let mut cluster = Cluster::start();
    // Both draw an id after the copy is made, and real gateways get those from their kernels.
    for (name, seed) in [("original", 1), ("copy", 2)] {
        add_gateway_with(&mut cluster, name, seed);
        cluster.run(async { sleep(SPELL / 2).await });
    }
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
    run_for(&mut cluster, SPELL);
    start_gateway(&mut cluster, "copy");
}

/// Bug 229.
#[test]
fn a_gateway_keeps_its_reply_if_every_anchor_has_restarted_before_its_copy_starts() {
    let mut cluster = Cluster::start();
    start_gateway(&mut cluster, "original");
    cluster.sim.client("client", async {
        assert_reply_outlasts_a_cut("original").await;
        Ok(())
    });
    run_for(&mut cluster, SPELL / 4);
    (0..3).for_each(|anchor| cluster.cut_power(anchor));
    (0..3).for_each(|anchor| cluster.sim.bounce(host(anchor)));
    start_gateway(&mut cluster, "copy");
}

/// Bug 229. They start together, so neither's count is behind the other's.
#[test]
fn a_gateway_keeps_its_reply_if_no_anchor_hears_both_it_and_its_copy() {
    let mut cluster = Cluster::start();
    ["original", "copy"].into_iter().for_each(|name| add_gateway(&mut cluster, name));
    cluster.sim.partition("original", host(2));
    (0..2).for_each(|anchor| cluster.sim.partition("copy", host(anchor)));
    run_for(&mut cluster, SPELL / 2);
    cluster.run(assert_reply_outlasts_a_cut("original"));
}

/// Bug 295. The copy gets the same request before it has a link, and gives its stream the same id. It then
/// finds that client gone, as it would if it had been made after the request.
#[test]
fn a_copy_that_has_lost_its_originals_client_does_not_cancel_the_reply() {
    let mut cluster = Cluster::start();
    start_gateway(&mut cluster, "original");
    cluster.sim.client("client", async {
        assert_reply_is_whole(begin_reply("original").await).await;
        Ok(())
    });
    add_gateway(&mut cluster, "copy");
    (0..3).for_each(|anchor| cluster.sim.hold("copy", host(anchor)));
    cluster.sim.client("copied client", async {
        sleep(SPELL / 20).await;
        drop(begin_reply("copy").await);
        Ok(())
    });
    run_for(&mut cluster, SPELL / 10);
    (0..3).for_each(|anchor| cluster.sim.release("copy", host(anchor)));
    cluster.sim.run().unwrap();
}
