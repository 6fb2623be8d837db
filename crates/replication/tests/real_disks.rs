//! Replicas on real folders, sockets and threads.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::DirEntry;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::sync::{Arc, Mutex};

use draftmesh_replication::{Disk, Error, Folder, Machine, Replica, Settings};
use link::{Identity, Links, Tcp};
use model::Fingerprint;
use protocol::AnchorId;
use protocol::cluster::Awaited;
use tokio::sync::RwLock;
use tokio::task::JoinSet;
use tokio::time::{Duration, sleep, timeout};

#[derive(Clone, Default)]
struct Text(Arc<Mutex<String>>);

impl Machine for Text {
    type Command = String;
    type Outcome = ();
    type Snapshot = String;

    fn apply(&mut self, text: String) {
        self.restore(text);
    }

    fn snapshot(&self) -> String {
        self.0.lock().unwrap().clone()
    }

    fn restore(&mut self, text: String) {
        *self.0.lock().unwrap() = text;
    }

    fn twin(&self) -> impl Machine<Command = String, Snapshot = String> {
        Self::default()
    }
}

struct Running<M: Machine = Text> {
    replicas: Vec<(Replica<M>, M)>,
    _listening: JoinSet<()>,
}

/// Starts a replica in each folder, on new ports.
async fn start(folders: &[&Path]) -> Result<Running, Error> {
    start_with(folders, |_| Text::default()).await
}

async fn start_with<M: Machine + Clone>(
    folders: &[&Path],
    machine_of: impl Fn(AnchorId) -> M,
) -> Result<Running<M>, Error> {
    let links = Links::new(Arc::new(Tcp), Identity::unchecked());
    let (mut anchors, mut listeners) = (BTreeMap::new(), Vec::new());
    for id in 0..folders.len() as u32 {
        let listener = links.listen(&"127.0.0.1:0".into()).await.unwrap();
        anchors.insert(AnchorId(id), listener.address().unwrap());
        listeners.push(listener);
    }
    let (mut replicas, mut listening) = (Vec::new(), JoinSet::new());
    for ((id, folder), mut listener) in anchors.keys().zip(folders).zip(listeners) {
        let mut settings = Settings::new(*id, anchors.clone(), Fingerprint([0; 16]));
        (settings.seed, settings.compact_every) = (rand::random(), Duration::from_millis(200));
        settings.found = true;
        let (machine, disk) = (machine_of(*id), Arc::new(Folder::new(folder)));
        let replica = Replica::start(settings, machine.clone(), links.clone(), disk).await?;
        replicas.push((replica.clone(), machine));
        listening.spawn(async move {
            loop {
                replica.accept(listener.next().await.1);
            }
        });
    }
    Ok(Running { replicas, _listening: listening })
}

/// Starts a lone replica that compacts its log often.
async fn start_alone<M: Machine>(folder: &Path, machine: M) -> Replica<M> {
    let anchors = BTreeMap::from([(AnchorId(0), "unused".into())]);
    let mut settings = Settings::new(AnchorId(0), anchors, Fingerprint([0; 16]));
    settings.compact_every = Duration::from_millis(50);
    let links = Links::new(Arc::new(Tcp), Identity::unchecked());
    Replica::start(settings, machine, links, Arc::new(Folder::new(folder))).await.unwrap()
}

async fn eventually(holds: impl AsyncFn() -> bool) {
    let waiting = async {
        while !holds().await {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(120), waiting).await.expect("it never came to hold");
}

impl Running {
    async fn set(&self, text: &str) {
        eventually(async || self.replicas[0].0.propose(text.into()).await.is_ok()).await;
    }

    async fn everyone_reads(&self, expected: &str) {
        for (replica, text) in &self.replicas {
            eventually(async || replica.catch_up().await.is_ok()).await;
            assert!(text.snapshot() == expected);
        }
    }
}

fn files(folder: &Path, prefix: &str) -> impl Iterator<Item = DirEntry> {
    let files = std::fs::read_dir(folder).unwrap().flatten();
    files.filter(move |file| file.file_name().to_string_lossy().starts_with(prefix))
}

/// Whether any file whose name starts with `prefix` holds `text`.
fn holds(folder: &Path, prefix: &str, text: &str) -> bool {
    let mut contents = files(folder, prefix).filter_map(|file| std::fs::read(file.path()).ok());
    contents.any(|bytes| bytes.windows(text.len()).any(|window| window == text.as_bytes()))
}

#[tokio::test(flavor = "multi_thread")]
async fn text_survives_restarts_and_damaged_folders_and_is_then_erased_from_them() {
    let temporary = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let folders = temporary.each_ref().map(|folder| folder.path());
    let text = "a patron's question ".repeat(200_000);
    let damages: [fn(&Path); 3] = [
        |folder| std::fs::remove_dir_all(folder).unwrap(),
        |folder| std::fs::write(folder.join("log"), [7; 10_000]).unwrap(),
        |folder| std::fs::write(folder.join("log"), []).unwrap(),
    ];
    let mut running = start(&folders).await.unwrap();
    running.set(&text).await;
    for (folder, damage) in folders.iter().zip(damages) {
        eventually(async || folders.iter().all(|folder| holds(folder, "snapshot", "patron"))).await;
        drop(running);
        // A folder's lock is free once its replica has stopped.
        for folder in folders {
            eventually(async || Folder::new(folder).list().is_ok()).await;
        }
        damage(folder);
        running = start(&folders).await.unwrap();
        running.everyone_reads(&text).await;
    }
    running.set("").await;
    eventually(async || !folders.iter().any(|folder| holds(folder, "", "patron"))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_replicas_cannot_share_a_folder() {
    let folder = tempfile::tempdir().unwrap();
    assert_eq!(start(&[folder.path(); 2]).await.err(), Some(Error::DiskInUse));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_of_another_format_is_refused_and_not_emptied() {
    let folder = tempfile::tempdir().unwrap();
    let database = redb::Database::create(folder.path().join("log")).unwrap();
    let transaction = database.begin_write().unwrap();
    let header = redb::TableDefinition::<(), (u32, &[u8])>::new("header");
    transaction.open_table(header).unwrap().insert((), (999, &b"from the future"[..])).unwrap();
    transaction.commit().unwrap();
    drop(database);
    let refusal = start(&[folder.path()]).await.err();
    assert!(matches!(refusal, Some(Error::OtherFormat { found: 999, .. })), "{refusal:?}");
    assert!(holds(folder.path(), "log", "from the future"));
}

/// A later release, whose commands mean something else.
struct Later;

impl Machine for Later {
    const VERSION: u32 = 1;

    type Command = String;
    type Outcome = ();
    type Snapshot = String;

    fn apply(&mut self, _: String) {
        panic!("it applied a command of another version");
    }

    fn snapshot(&self) -> String {
        String::new()
    }

    fn restore(&mut self, _: String) {
        panic!("it restored a snapshot of another version");
    }

    fn twin(&self) -> impl Machine<Command = String, Snapshot = String> {
        Self
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_of_another_version_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    start(&[folder.path()]).await.unwrap().set("kept").await;
    eventually(async || Folder::new(folder.path()).list().is_ok()).await;
    let anchors = BTreeMap::from([(AnchorId(0), "unused".into())]);
    let settings = Settings::new(AnchorId(0), anchors, Fingerprint([0; 16]));
    let links = Links::new(Arc::new(Tcp), Identity::unchecked());
    let replica =
        Replica::start(settings, Later, links, Arc::new(Folder::new(folder.path()))).await;
    assert_eq!(replica.err(), Some(Error::OtherVersion { found: 0, supported: 1..=1 }));
}

/// Its snapshots cannot be encoded while the test holds the lock, if a file in the folder begins with
/// the prefix. A test that fails lets go of the lock too.
#[derive(Clone, Default)]
struct Stalling(Arc<RwLock<()>>, PathBuf, &'static str);

#[derive(Clone, serde::Deserialize)]
struct StallingSnapshot {
    #[serde(skip)]
    machine: Stalling,
}

impl serde::Serialize for StallingSnapshot {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Stalling(gate, folder, prefix) = &self.machine;
        if folder.exists() && files(folder, prefix).next().is_some() {
            drop(futures::executor::block_on(gate.read()));
        }
        serializer.serialize_unit()
    }
}

impl Machine for Stalling {
    type Command = ();
    type Outcome = ();
    type Snapshot = StallingSnapshot;

    fn apply(&mut self, (): ()) {}

    fn snapshot(&self) -> StallingSnapshot {
        StallingSnapshot { machine: self.clone() }
    }

    fn restore(&mut self, _: StallingSnapshot) {}

    fn twin(&self) -> impl Machine<Command = (), Snapshot = StallingSnapshot> {
        Self::default()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn storing_a_snapshot_holds_up_neither_commits_nor_stopping() {
    let (folder, gate) = (tempfile::tempdir().unwrap(), Arc::new(RwLock::new(())));
    let stall = gate.write().await;
    let replica =
        start_alone(folder.path(), Stalling(gate.clone(), folder.path().into(), "snapshot")).await;
    // A snapshot's file is made before the snapshot is encoded into it.
    eventually(async || files(folder.path(), "snapshot").next().is_some()).await;
    eventually(async || replica.propose(()).await.is_ok()).await;
    let status = replica.status();
    eventually(async || status.borrow().leader.is_some()).await;
    drop(replica);
    eventually(async || status.borrow().leader.is_none()).await;
    drop(stall);
    eventually(async || Folder::new(folder.path()).list().is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_commits_for_long_with_no_witness_stores_nothing_and_stops_serving() {
    let (folders, gate) =
        ([(); 2].map(|()| tempfile::tempdir().unwrap()), Arc::new(RwLock::new(())));
    let folders = folders.each_ref().map(|folder| folder.path());
    let stall = gate.write().await;
    let stalling = Stalling(gate.clone(), folders[1].into(), "log");
    let machine_of = |id| if id == AnchorId(1) { stalling.clone() } else { Stalling::default() };
    let running = start_with(&folders, machine_of).await.unwrap();
    let replica = &running.replicas[0].0;
    eventually(async || replica.status().borrow().serving).await;
    eventually(async || {
        _ = replica.propose(()).await;
        *replica.awaited().borrow() == Some(Awaited::Agreement)
    })
    .await;
    assert!(!replica.status().borrow().serving);
    assert!(folders.iter().all(|folder| files(folder, "snapshot").next().is_none()));
    drop(stall);
    eventually(async || running.replicas.iter().all(|(it, _)| it.status().borrow().serving)).await;
    eventually(async || files(folders[0], "snapshot").next().is_some()).await;
}

/// Its snapshots share their cells with it, as the ledger's share their streams.
#[derive(Clone, Default)]
struct Sharing {
    cells: Arc<Mutex<Cells>>,
    /// Whether it or one of its twins has been given a state that was decoded.
    has_decoded: Arc<AtomicBool>,
}

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
struct Cells {
    values: Vec<Arc<AtomicU8>>,
    #[serde(skip)]
    is_shared: bool,
}

impl Machine for Sharing {
    type Command = ();
    type Outcome = ();
    type Snapshot = Cells;

    fn apply(&mut self, (): ()) {
        self.cells.lock().unwrap().values.push(Arc::default());
    }

    fn snapshot(&self) -> Cells {
        Cells { is_shared: true, ..self.cells.lock().unwrap().clone() }
    }

    fn restore(&mut self, cells: Cells) {
        self.has_decoded.fetch_or(!cells.is_shared, SeqCst);
        *self.cells.lock().unwrap() = cells;
    }

    fn twin(&self) -> impl Machine<Command = (), Snapshot = Cells> {
        Self { cells: Arc::default(), ..self.clone() }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replay_decodes_no_second_state_until_the_memory_that_it_shares_has_gone_bad() {
    let (folder, machine) = (tempfile::tempdir().unwrap(), Sharing::default());
    let replica = start_alone(folder.path(), machine.clone()).await;
    eventually(async || replica.propose(()).await.is_ok()).await;
    let snapshots = Mutex::new(BTreeSet::new());
    eventually(async || {
        _ = replica.propose(()).await;
        let mut snapshots = snapshots.lock().unwrap();
        snapshots.extend(files(folder.path(), "snapshot").map(|file| file.file_name()));
        snapshots.len() > 4
    })
    .await;
    assert!(!machine.has_decoded.load(SeqCst), "it held a second state");

    machine.snapshot().values[0].store(1, SeqCst);
    let proposing = eventually(async || {
        _ = replica.propose(()).await;
        false
    });
    tokio::select! {
        error = replica.failed() => assert!(matches!(error, Error::Damaged { .. })),
        () = proposing => {}
    }
}
