//! Real processes under load, one of them killed.

mod echo;
#[cfg(target_os = "linux")]
mod shortages;

use std::time::Duration;

use lab::client::{Client, Exchange, Outcome};
use lab::cluster::{Cluster, Settings};
use lab::load::{Load, Traffic};
use lab::oracle::Oracle;
use lab::workload::Workload;
use stand_in::Weights;
use tokio::time::{sleep, timeout};

const PROGRAM: &str = env!("CARGO_BIN_EXE_draftmesh");
const CLIENTS: usize = 24;

/// A limit that is reached only if something hangs.
const TIMEOUT: Duration = Duration::from_secs(300);

/// Clients that never retry, and all that they have received.
struct Patrons {
    load: Load,
    exchanges: Vec<Exchange>,
}

impl Patrons {
    /// Waits for every stream that has begun, and for one more for each client.
    async fn finish_a_round(&mut self) {
        let chats = self.load.chats_begun() + CLIENTS as u64;
        while self.exchanges.iter().filter(|it| it.request.number < chats).count() < chats as usize
        {
            let exchange = self.load.next().await;
            let (number, outcome) = (exchange.request.number, &exchange.outcome);
            assert!(matches!(outcome, Outcome::Finished(_)), "chat {number}: {outcome:?}");
            self.exchanges.push(exchange);
        }
    }
}

/// The id of an anchor that is in the middle of several replies, and leads the ledger or does not.
async fn busy_anchor(cluster: &Cluster, leader: bool) -> u32 {
    loop {
        for id in 0..3 {
            let metrics = cluster.scrape(&format!("anchor-{id}")).await.unwrap();
            if (metrics.sum("draftmesh_ledger_leader") > 0.0) == leader
                && metrics.sum("vllm:num_requests_running") >= 6.0
                && metrics.sum_where("draftmesh_pass_tokens_total", "decode") >= 500.0
            {
                return id;
            }
        }
        sleep(Duration::from_millis(20)).await;
    }
}

async fn kill_under_load(leader: bool) {
    let folder = tempfile::tempdir().unwrap();
    let settings = Settings { cost: "fast".into(), ..Settings::new(PROGRAM, folder.path()) };
    let cluster = Cluster::start(&settings).await.unwrap();
    let manifest = cluster.manifest();
    let client = Client::new(&manifest.urls, &manifest.api_keys);
    let epoch = client.epoch();
    let traffic = Traffic::Closed { clients: CLIENTS, turns: 1 };
    let load = Load::start(client, Workload::new(Weights::built_in(), 1), traffic);
    let mut patrons = Patrons { load, exchanges: Vec::new() };

    let victim = busy_anchor(&cluster, leader).await;
    let name = format!("anchor-{victim}");
    cluster.kill(&name).await.unwrap();
    let killed = epoch.elapsed();
    patrons.finish_a_round().await;

    cluster.restart(&name).unwrap();
    cluster.until_serving().await;
    let returned = epoch.elapsed();
    patrons.finish_a_round().await;

    let mut exchanges = patrons.exchanges;
    exchanges.extend(patrons.load.stop().await);
    assert_eq!(Oracle::new(PROGRAM).mismatches(&exchanges).await.unwrap(), [""; 0]);
    assert!(exchanges.iter().all(|it| it.is_finished() || it.outcome == Outcome::Cut));

    let victims_streams = || exchanges.iter().filter(|it| it.anchor == Some(victim));
    let spans_the_kill = |it: &Exchange| {
        let after = it.arrivals.iter().filter(|&&arrival| arrival > killed).count();
        // The stream got more tokens afterwards than the few that were on their way when its anchor
        // died.
        after > 20 && after < it.arrivals.len()
    };
    assert!(victims_streams().any(spans_the_kill), "no reply was cut short by the kill");
    assert!(victims_streams().any(|it| it.sent > returned), "{name} got no work on its return");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_stream_equals_the_oracle_when_the_ledgers_leader_is_killed() {
    timeout(TIMEOUT, kill_under_load(true)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn every_stream_equals_the_oracle_when_another_anchor_is_killed() {
    timeout(TIMEOUT, kill_under_load(false)).await.unwrap();
}
