//! The driver for real processes: it starts a cluster on this machine, loads it, inflicts faults,
//! and then searches its disks and logs for text that should be gone.

mod disks;
mod injector;
mod keys;
mod relay;
mod scan;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use self::injector::Injector;
use self::relay::Relays;
use self::scan::Pieces;
use crate::check::{Expected, Report, Rule};
use crate::client::Client;
use crate::cluster::{self, Cluster, Node, Topology};
use crate::faults::{CellFault, GATEWAYS, Kind};
use crate::history::{Chat, HistoryFiles, Load, Millis, Observation, Record, Recorder, Setup, now};
use crate::oracle::Oracle;
use crate::users::Users;

/// The anchors' retention. It is far shorter than the default, so that one run sees streams erased.
const RETENTION: Millis = 30_000;
/// How long a reply that no one reads may still be running after the last client has finished.
const LAST_REPLY: Millis = 10_000;

/// A run begins and ends with this long without faults. The first lets the load build up, and the
/// second shows whether every anchor gets streams again.
const CALM: Duration = Duration::from_secs(8);

/// How many chats the checker holds in full at a time.
const CHATS_AT_ONCE: usize = 2_000;

/// What to run.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The cluster to start, with three anchors in each cell and two gateways. Its seed also fixes the requests
    /// and the faults.
    pub cluster: cluster::Settings,
    /// Another build of `draftmesh`. Each restart of a node changes the one that it runs.
    pub other_program: Option<PathBuf>,
    /// How much traffic there is.
    pub load: Load,
    /// Inflicted in a random order.
    pub faults: Vec<Kind>,
    /// Inflicted before those, if the cluster has the cells or the sites for them.
    pub cell_faults: Vec<CellFault>,
    /// How long to wait for erased text to leave the disks. `None` skips every check of erasure and
    /// of abandoned streams.
    pub erasure_wait: Option<Duration>,
}

/// Returns the path of the history, which is in the cluster's folder.
pub async fn run(settings: Settings) -> Result<PathBuf> {
    let Settings { cluster: mut layout, other_program, load, faults, cell_faults, erasure_wait } =
        settings;
    let setup = Setup {
        seed: layout.seed,
        load,
        anchors: 3,
        cells: layout.topology.cells.map_or(0, |cells| cells.get() as u32),
        retention: RETENTION,
        prefill_tokens_per_s: None,
        tpot_ms: None,
    };
    (layout.anchors, layout.gateways) = (3, GATEWAYS);
    layout.anchor_flags.push(format!("--retention={}s", RETENTION / 1_000));
    let mut relays = Relays::default();
    let mut cluster = if layout.topology == Topology::default() {
        let interpose = |nodes: &mut [Node]| {
            relays = Relays::default();
            relays.interpose(nodes)
        };
        Cluster::start_rewired(&layout, interpose).await?
    } else {
        // Any round trip gives the cluster relays of its own, which also carry links between cells.
        layout.topology.round_trip.get_or_insert_default();
        layout.adds_cells = false;
        Cluster::start(&layout).await.inspect(|cluster| relays.firewall = cluster.firewall())?
    };

    let (path, manifest) = (layout.data.join("history.jsonl"), cluster.manifest());
    let recorder = Arc::new(Mutex::new(File::create(&path)?));
    let client = Client::new(&manifest.urls, &manifest.api_keys).asking_for(&manifest.model);
    let users = Arc::new(Users::new(client, setup, recorder.clone()));
    let programs: Vec<PathBuf> = [layout.program].into_iter().chain(other_program).collect();
    let mut injector = Injector::new(&mut cluster, relays.firewall.clone(), &*recorder, &programs);
    let stop = CancellationToken::new();
    let traffic = tokio::spawn(users.clone().run(stop.clone()));
    sleep(CALM).await;
    let inflicting = injector.inflict_all(faults, cell_faults, setup);
    keys::while_keys_change(&manifest, setup, &*recorder, inflicting).await?;
    sleep(CALM).await;
    stop.cancel();
    traffic.await?;

    let files = HistoryFiles::open(&[&path])?;
    let chats = files.read_chats(&files.outline.chats)?;
    let pieces = Pieces::of(&chats)?;
    for (log, _) in pieces.find(&[layout.data.join("logs")])? {
        injector.violation(Rule::QuietLogs, format!("{} holds text", log.display()));
    }
    if let Some(wait) = erasure_wait {
        let watched = watch_erasure(pieces, injector.data_folders(), wait);
        recorder.record(Record::Observation(tokio::join!(watched, users.abandon_and_return()).0?));
        users.revisit(&chats).await;
    }
    injector.observe_nodes().await?;
    cluster.stop().await;
    Ok(path)
}

/// Scans the disks for patrons' text until it is gone, or until `wait` after it was due to be. The
/// first scan comes before any erasure is due, to show that a scan can find the text.
async fn watch_erasure(
    pieces: Pieces,
    folders: Vec<PathBuf>,
    wait: Duration,
) -> Result<Observation> {
    let due = now() + LAST_REPLY + RETENTION;
    let search = Arc::new((pieces, folders));
    let scan = || {
        let search = search.clone();
        spawn_blocking(move || search.0.find(&search.1))
    };
    let before = scan().await??.iter().map(|(_, count)| count).sum();
    eprintln!("The disks show {before} pieces of text; waiting for them to be erased");
    sleep(Duration::from_millis(due.saturating_sub(now()))).await;
    loop {
        let overdue = now().saturating_sub(due);
        let found = scan().await??;
        if found.is_empty() || Duration::from_millis(overdue) >= wait {
            let left = found.iter().map(|(path, count)| format!("{count} in {}", path.display()));
            return Ok(Observation::Scanned { at: now(), before, left: left.collect(), overdue });
        }
        sleep(Duration::from_secs(2)).await;
    }
}

/// Checks the history in some files, with `program generate` as the oracle, on `model` or else the
/// stand-in. Some cells may have had `other_models`, which are as in [`Topology::cell_model`].
pub async fn check_files(
    program: &Path,
    model: Option<&Path>,
    other_models: &[PathBuf],
    paths: &[PathBuf],
) -> Result<Report> {
    let other_of = |chat: &Chat| {
        other_models.iter().find(|file| chat.model() == Some(&model::name(Some(file))))
    };
    let files = HistoryFiles::open(paths)?;
    let mut report = Report::of_outline(&files.outline);
    for outlines in files.outline.chats.chunks(CHATS_AT_ONCE) {
        let chats = files.read_chats(outlines)?;
        let mut expected = Expected::new();
        for other in other_models.iter().map(Some).chain([None]) {
            let file = other.map(PathBuf::as_path).or(model).map(Path::to_string_lossy);
            let flags = match &file {
                // Several oracles run side by side.
                Some(file) if model.is_some() => vec!["--model", file, "--threads", "1"],
                Some(file) => vec!["--corpus", file],
                None => Vec::new(),
            };
            let chats = chats.iter().filter(|chat| other_of(chat) == other);
            let seeded = chats.filter_map(|chat| Some((chat.number, chat.seeded_body()?)));
            let (numbers, bodies): (Vec<_>, Vec<_>) = seeded.unzip();
            let oracle = Oracle { flags: &flags, ..Oracle::new(program) };
            let replies = oracle.replies(&bodies).await?;
            expected.extend(numbers.into_iter().zip(replies));
        }
        report.check_chats(&files.outline, &chats, &expected);
    }
    Ok(report)
}
