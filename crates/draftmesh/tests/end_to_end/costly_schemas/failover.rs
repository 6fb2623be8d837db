//! Replies to costly schemas, while peers and anchors draft for them and their owners are killed.

use std::time::Duration;

use futures::future::{join, join_all};
use lab::client::{Client, Outcome};
use lab::cluster::{Cluster, Settings};
use lab::workload::Workload;
use model::Finish;
use serde_json::{Value, json};
use stand_in::Weights;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::history::{after_a_shelf, grows_with_every_mask};
use super::{forces_megabytes_after, generate};

const PROGRAM: &str = env!("CARGO_BIN_EXE_draftmesh");

/// A limit that is reached only if something hangs.
const TIMEOUT: Duration = Duration::from_secs(900);

/// Sends one request until `stop`. Each reply must be the one that it gets with no drafts and no faults.
async fn keep_asking(client: &Client, schema: Value, finish: Finish, stop: &CancellationToken) {
    let mut request = Workload::new(Weights::built_in(), 1).request(0);
    (request.chat.json_schema, request.chat.max_tokens) = (Some(schema.to_string()), Some(400));
    let chat = request.chat.clone();
    let alone =
        move || generate(&chat.prepare(&*Weights::built_in().tokenizer(), 8192, 0).unwrap());
    let alone = tokio::task::spawn_blocking(alone).await.unwrap();
    assert_eq!(alone.finish, finish);
    let outcome = match finish {
        Finish::Length => Outcome::Finished("length".into()),
        _ => Outcome::Broken(r#"Error("schema_too_costly")"#.into()),
    };
    let tokens: Vec<_> = alone.tokens.iter().map(|token| token.0).collect();
    let mut replies = 0;
    while replies == 0 || !stop.is_cancelled() {
        let exchange = client.send(request.clone(), &CancellationToken::new()).await;
        // On a busy machine, a new request may find no quorum, or no time for its schema's trial.
        if !matches!(exchange.outcome, Outcome::Refused(429 | 503)) {
            assert_eq!((&exchange.outcome, &exchange.tokens), (&outcome, &tokens));
            replies += 1;
        }
    }
}

/// Kills an anchor in the middle of its replies, and starts it again. Returns how many streams moved.
async fn kill_an_owner(cluster: &Cluster) -> f64 {
    let moved = async |name: &str| {
        cluster.scrape(name).await.unwrap().sum("draftmesh_ledger_moved_streams_total")
    };
    let names = ["anchor-0", "anchor-1", "anchor-2"];
    for (at, name) in names.into_iter().enumerate().cycle() {
        sleep(Duration::from_millis(20)).await;
        let metrics = cluster.scrape(name).await.unwrap();
        if metrics.sum("vllm:num_requests_running") > 0.0
            && metrics.sum_where("draftmesh_pass_tokens_total", "draft_accepted") >= 100.0
        {
            let witness = names[(at + 1) % names.len()];
            let before = moved(witness).await;
            cluster.kill(name).await.unwrap();
            cluster.restart(name).unwrap();
            cluster.until_serving().await;
            return moved(witness).await - before;
        }
    }
    unreachable!("the cycle has no end")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reply_to_a_costly_schema_is_the_same_under_drafts_and_failovers_as_with_neither() {
    let folder = tempfile::tempdir().unwrap();
    let settings = Settings { cost: "fast".into(), ..Settings::new(PROGRAM, folder.path()) };
    let cluster = Cluster::start(&settings).await.unwrap();
    let manifest = cluster.manifest();
    let client = Client::new(&manifest.urls, &manifest.api_keys);

    let words = json!({"type": "string", "pattern": "^([a-z ]{1,20} ?){300,400}#$"});
    let cases = [
        (grows_with_every_mask(), Finish::Length),
        (after_a_shelf(words), Finish::Length),
        (forces_megabytes_after(60), Finish::GrammarLimit),
    ];
    let stop = CancellationToken::new();
    let clients = join_all(cases.map(|(schema, end)| keep_asking(&client, schema, end, &stop)));
    let faults = async {
        // A sixth crash could rightly end a stream that had seen them all.
        let (mut kills, mut moved) = (0, 0.0);
        while kills < 5 || moved == 0.0 {
            moved += kill_an_owner(&cluster).await;
            kills += 1;
        }
        stop.cancel();
    };
    timeout(TIMEOUT, join(clients, faults)).await.unwrap();
}
