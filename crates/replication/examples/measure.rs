//! Measures replicas in one process, on real sockets and folders. The journal's figures come from it.
//!
//! ```text
//! cargo run --release -p draftmesh-replication --example measure -- FOLDER
//! ```

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use draftmesh_replication::{Disk, Folder, Machine, Replica, Settings};
use link::{Identity, Links, Tcp};
use model::Fingerprint;
use protocol::{Address, AnchorId};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Duration, Instant, interval, sleep};

const ENTRY_TOKENS: usize = 400;
const STREAM_TOKENS: usize = 2_000;

/// Keeps the commands that are as long as a stream, and ignores the rest.
#[derive(Default)]
struct Streams(Vec<Arc<[u32]>>);

impl Machine for Streams {
    type Command = Vec<Arc<[u32]>>;
    type Outcome = ();
    type Snapshot = Vec<Arc<[u32]>>;

    fn apply(&mut self, command: Self::Command) {
        self.0.extend(command.into_iter().filter(|tokens| tokens.len() == STREAM_TOKENS));
    }

    fn snapshot(&self) -> Self::Snapshot {
        self.0.clone()
    }

    fn restore(&mut self, snapshot: Self::Snapshot) {
        self.0 = snapshot;
    }
}

/// Each token takes two bytes.
fn tokens(count: usize) -> Arc<[u32]> {
    vec![1_000; count].into()
}

struct Cluster {
    folder: tempfile::TempDir,
    anchors: BTreeMap<AnchorId, Address>,
    compact_every: Duration,
    running: BTreeMap<AnchorId, (Replica<Streams>, JoinHandle<()>)>,
}

fn links() -> Links {
    Links::new(Arc::new(Tcp), Identity::unchecked())
}

impl Cluster {
    async fn new(parent: &Path, size: u32, compact_every: Duration) -> Self {
        let mut anchors = BTreeMap::new();
        for id in 0..size {
            let free = links().listen(&"127.0.0.1:0".into()).await.unwrap();
            anchors.insert(AnchorId(id), free.address().unwrap());
        }
        let folder = tempfile::tempdir_in(parent).unwrap();
        let mut cluster = Self { folder, anchors, compact_every, running: BTreeMap::new() };
        for id in 0..size {
            cluster.start(AnchorId(id)).await;
        }
        cluster.serves().await;
        cluster
    }

    fn path(&self, id: AnchorId) -> PathBuf {
        self.folder.path().join(id.to_string())
    }

    async fn start(&mut self, id: AnchorId) {
        let mut settings = Settings::new(id, self.anchors.clone(), Fingerprint([0; 16]));
        settings.found = true;
        (settings.seed, settings.compact_every) = (rand::random(), self.compact_every);
        let mut listener = links().listen(&self.anchors[&id]).await.unwrap();
        let disk = Arc::new(Folder::new(self.path(id)));
        let replica = Replica::start(settings, Streams::default(), links(), disk).await.unwrap();
        let accepting = replica.clone();
        let listening = tokio::spawn(async move {
            loop {
                accepting.accept(listener.next().await.1);
            }
        });
        self.running.insert(id, (replica, listening));
    }

    async fn stop(&mut self, id: AnchorId) {
        let (_, listening) = self.running.remove(&id).unwrap();
        listening.abort();
        _ = listening.await;
    }

    async fn serves(&self) {
        for replica in self.replicas() {
            replica.status().wait_for(|now| now.serving && now.leader.is_some()).await.unwrap();
        }
    }

    fn replicas(&self) -> Vec<Replica<Streams>> {
        self.running.values().map(|(replica, _)| replica.clone()).collect()
    }

    fn leader(&self) -> AnchorId {
        self.replicas().iter().find_map(|replica| replica.status().borrow().leader).unwrap()
    }

    async fn end(mut self) {
        for id in self.anchors.clone().into_keys() {
            self.stop(id).await;
        }
    }
}

fn print_spread(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let at = |share: usize| times[(times.len() - 1) * share / 100];
    println!(
        "{what}: p50 {:.2?}, p99 {:.2?}, most {:.2?}, of {}",
        at(50),
        at(99),
        at(100),
        times.len()
    );
}

/// Proposes through each replica in turn, on a fixed schedule.
async fn load(what: &str, replicas: Vec<Replica<Streams>>, per_second: u32, seconds: u32) {
    let first_term = replicas[0].status().borrow().term;
    let (mut ticks, mut proposals) =
        (interval(Duration::from_secs(1) / per_second), JoinSet::new());
    for replica in replicas.iter().cloned().cycle().take((per_second * seconds) as usize) {
        ticks.tick().await;
        proposals.spawn(async move {
            let started = Instant::now();
            replica.propose(vec![tokens(ENTRY_TOKENS)]).await.map(|()| started.elapsed())
        });
    }
    let results = proposals.join_all().await;
    let failed = results.iter().filter(|result| result.is_err()).count();
    let elections = replicas[0].status().borrow().term - first_term;
    let what = format!("{what}, {per_second}/s ({failed} failed, {elections} elections)");
    print_spread(&what, results.into_iter().flatten().collect());
}

async fn failovers(cluster: &mut Cluster) {
    let mut times = Vec::new();
    for _ in 0..30 {
        sleep(Duration::from_millis(rand::random_range(100..200))).await;
        let (leader, stopped) = (cluster.leader(), Instant::now());
        cluster.stop(leader).await;
        for replica in cluster.replicas() {
            while replica.propose(vec![]).await.is_err() {}
        }
        times.push(stopped.elapsed());
        cluster.start(leader).await;
        cluster.serves().await;
    }
    print_spread("from a leader's end to a commit through both others", times);
}

async fn large_snapshots(parent: &Path) {
    let mut cluster = Cluster::new(parent, 3, Duration::from_secs(10)).await;
    for _ in 0..375 {
        _ = cluster.replicas()[0].propose(vec![tokens(STREAM_TOKENS); 100]).await;
    }
    load("while storing snapshots of 150 MB", cluster.replicas(), 450, 30).await;
    let follower = AnchorId((cluster.leader().0 + 1) % 3);
    cluster.stop(follower).await;
    let (unlocked, others) = (Folder::new(cluster.path(follower)), cluster.replicas());
    while unlocked.list().is_err() {}
    std::fs::remove_dir_all(cluster.path(follower)).unwrap();
    let rejoining = async {
        let started = Instant::now();
        cluster.start(follower).await;
        cluster.serves().await;
        println!("a wiped voter serves after {:.2?}", started.elapsed());
    };
    tokio::join!(load("while sending one", others, 450, 5), rejoining);
    cluster.end().await;
}

/// One entry a commit, with nothing but redb and the disk.
fn redb_alone(parent: &Path) {
    let folder = tempfile::tempdir_in(parent).unwrap();
    let database = redb::Database::create(folder.path().join("log")).unwrap();
    let entries = redb::TableDefinition::<u64, &[u8]>::new("entries");
    let commit = |index| {
        let (started, transaction) = (Instant::now(), database.begin_write().unwrap());
        transaction.open_table(entries).unwrap().insert(index, &[7; 2 * ENTRY_TOKENS][..]).unwrap();
        transaction.commit().unwrap();
        started.elapsed()
    };
    print_spread("a redb commit", (0..5_000).map(commit).collect());
}

#[tokio::main(worker_threads = 6)]
async fn main() {
    let parent = std::env::args().nth(1).map_or_else(std::env::temp_dir, PathBuf::from);
    redb_alone(&parent);
    let mut three = Cluster::new(&parent, 3, Duration::from_secs(300)).await;
    for per_second in [60, 450, 5_000] {
        load("three replicas", three.replicas(), per_second, 10).await;
    }
    failovers(&mut three).await;
    three.end().await;
    let thirty = Cluster::new(&parent, 30, Duration::from_secs(300)).await;
    load("thirty replicas", thirty.replicas(), 1_500, 10).await;
    thirty.end().await;
    large_snapshots(&parent).await;
}
