//! How long a reply with a cheap schema pauses while grammar workers are hung or busy.

use std::time::Duration;

use futures::future::{join, join_all};
use lab::client::{Client, Exchange};
use lab::cluster::{Cluster, Node, Role, Settings};
use lab::workload::Workload;
use nix::sys::signal::{Signal, kill};
use serde_json::{Value, json};
use stand_in::Weights;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::forces_megabytes_after;
use crate::workers::workers_of;

async fn send(cluster: &Cluster, schema: Value) -> Exchange {
    let manifest = cluster.manifest();
    let mut request = Workload::new(Weights::built_in(), 1).request(0);
    (request.chat.json_schema, request.chat.max_tokens) = (Some(schema.to_string()), Some(1_000));
    Client::new(&manifest.urls, &[manifest.api_key]).send(request, &CancellationToken::new()).await
}

/// Waits for an anchor to be in the middle of a reply.
async fn busy_anchor(cluster: &Cluster) -> Node {
    loop {
        for node in cluster.manifest().nodes.into_iter().filter(|it| it.role == Role::Anchor) {
            let metrics = cluster.scrape(&node.name).await.unwrap();
            if metrics.sum_where("draftmesh_pass_tokens_total", "decode") > 10.0 {
                return node;
            }
        }
        sleep(Duration::from_millis(20)).await;
    }
}

/// The longest pause of a reply, in the middle of which `fault` is given its owner.
async fn pause_beside(anchors: usize, fault: impl AsyncFnOnce(&Cluster, Node)) -> Duration {
    let folder = tempfile::tempdir().unwrap();
    let usual = Settings::new(env!("CARGO_BIN_EXE_draftmesh"), folder.path());
    let cluster = Cluster::start(&Settings { anchors, fleet: None, ..usual }).await.unwrap();
    let digits = json!({"type": "array", "minItems": 2_000, "items": {"enum": [1, 2, 3]}});
    let strike = async { fault(&cluster, busy_anchor(&cluster).await).await };
    let (exchange, ()) = join(send(&cluster, digits), strike).await;
    assert!(exchange.is_finished(), "{:?}", exchange.outcome);
    exchange.longest_gap()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it times real processes, so it needs an idle machine"]
async fn a_reply_pauses_for_under_5_s_if_its_anchors_grammar_workers_hang() {
    let mut workers = Vec::new();
    let pause = pause_beside(3, async |_, owner| {
        workers = workers_of(owner.pid, "grammar");
        workers.iter().for_each(|&worker| _ = kill(worker, Signal::SIGSTOP));
    })
    .await;
    workers.iter().for_each(|&worker| _ = kill(worker, Signal::SIGCONT));
    assert!(!workers.is_empty(), "no worker was found");
    assert!(pause < Duration::from_secs(5), "it waited for the hung worker for {pause:?}");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it times real processes, so it needs an idle machine"]
async fn a_reply_pauses_for_under_a_second_when_dozens_of_its_keys_others_turn_costly() {
    let pause_among = async |others| {
        pause_beside(1, async |cluster, _| {
            join_all((0..others).map(|_| send(cluster, forces_megabytes_after(60)))).await;
        })
        .await
    };
    assert!(pause_among(0).await < Duration::from_secs(1), "the machine is too busy");
    let pause = pause_among(60).await;
    assert!(pause < Duration::from_secs(1), "it waited for its key's costly replies for {pause:?}");
}
