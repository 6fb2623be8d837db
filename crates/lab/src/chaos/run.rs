//! A whole run on this machine: start a cluster, press it, break it, and see what it forgets.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::check::{self, Verdict};
use super::crowd::{Crowd, Gateways};
use super::faults::{Kind, Saboteur};
use super::history::{Chat, History, Load, Millis, Record, Recorder, Sighting, Terms, now};
use super::relay::Relays;
use super::scan::Pieces;
use crate::cluster::{self, Cluster};
use crate::oracle;

/// Far shorter than the defaults, so that one run sees streams abandoned and erased.
const GRACE: Millis = 10_000;
const RETENTION: Millis = 30_000;

/// Time without faults at both ends: to fill up, and to see whether every anchor gets work again.
const CALM: Duration = Duration::from_secs(8);

/// What to run.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Its seed fixes requests and faults too. It gets three anchors and two gateways.
    pub cluster: cluster::Settings,
    /// How hard the clients press.
    pub load: Load,
    /// Inflicted in a random order.
    pub faults: Vec<Kind>,
    /// How long to wait for erased text to leave the disks. `None` skips all that follows the load.
    pub erasure_wait: Option<Duration>,
}

/// Returns the path of the history, which is in the cluster's folder.
pub async fn run(settings: Settings) -> Result<PathBuf> {
    let Settings { cluster: mut layout, load, faults, erasure_wait } = settings;
    let terms = Terms { seed: layout.seed, load, anchors: 3, grace: GRACE, retention: RETENTION };
    (layout.anchors, layout.gateways) = (3, 2);
    layout.anchor_flags.push(format!("--grace={}s", GRACE / 1_000));
    layout.anchor_flags.push(format!("--retention={}s", RETENTION / 1_000));
    let mut relays = Relays::default();
    let cluster = Cluster::start_rewired(&layout, |nodes| relays.interpose(nodes)).await?;

    let path = layout.data.join("history.jsonl");
    let recorder = Arc::new(Recorder::create(&path, terms)?);
    let manifest = cluster.manifest();
    let gateways = Gateways { urls: manifest.urls, tls: None, api_keys: manifest.api_keys };
    let crowd = Crowd::new(gateways, terms, recorder.clone());
    let mut saboteur = Saboteur::new(&cluster, &relays, &recorder, terms.seed);
    let stop = CancellationToken::new();
    let sabotage = async {
        sleep(CALM).await;
        saboteur.inflict_all(faults).await?;
        sleep(CALM).await;
        stop.cancel();
        Ok(())
    };
    tokio::try_join!(crowd.press(&stop), sabotage)?;

    let chats = History::read(&[&path])?.chats;
    let pieces = Pieces::of(&chats)?;
    for (log, _) in pieces.find(&[layout.data.join("logs")])? {
        recorder.write(&Record::Sighting(Sighting::Logged { at: now(), log }))?;
    }
    if let Some(patience) = erasure_wait {
        let folders = manifest.nodes.into_iter().filter_map(|node| node.data).collect();
        let watched = watch_erasure(pieces, folders, patience);
        let (sighting, ()) = tokio::try_join!(watched, crowd.abandon_and_return())?;
        recorder.write(&Record::Sighting(sighting))?;
        crowd.revisit(&chats).await?;
    }
    saboteur.call_the_roll().await?;
    cluster.stop().await;
    Ok(path)
}

/// Scans while the text should still be there, which shows that the scan can see it, and then
/// until it is gone.
async fn watch_erasure(
    pieces: Pieces,
    folders: Vec<PathBuf>,
    patience: Duration,
) -> Result<Sighting> {
    // The last stream to be abandoned may run for a grace period more.
    let due = now() + GRACE + RETENTION;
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
        if found.is_empty() || Duration::from_millis(overdue) >= patience {
            let left = found.iter().map(|(path, count)| format!("{count} in {}", path.display()));
            return Ok(Sighting::Scanned { at: now(), before, left: left.collect(), overdue });
        }
        sleep(Duration::from_secs(2)).await;
    }
}

/// Judges the history in some files, with `program generate` as the oracle.
pub async fn judge_files(program: &Path, paths: &[PathBuf]) -> Result<Verdict> {
    let history = History::read(paths)?;
    let known = |chat: &&Chat| chat.is_seeded() && chat.accepted().next().is_some();
    let chats: Vec<&Chat> = history.chats.iter().filter(known).collect();
    let bodies: Vec<_> = chats.iter().map(|chat| chat.body.clone()).collect();
    let replies = oracle::replies(program, &bodies).await?;
    let truths = chats.iter().map(|chat| chat.number).zip(replies).collect();
    Ok(check::judge(&history, &truths))
}
