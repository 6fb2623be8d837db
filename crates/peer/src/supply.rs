//! Keeps the right draft models loaded: those on offer that fit this machine and that the anchors need, and
//! none while someone is using it.

use std::cell::Cell;
use std::collections::HashMap;
use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cli::drafters::{count_within, memory_needed};
use cli::memory::Memory;
use cli::models::DraftHardware;
use model::{DraftModel, Fingerprint};
use protocol::download::{Catalog, ModelFile};
use protocol::drafting::{DrafterId, MAX_DRAFTERS, MAX_JOBS, Ready};
use protocol::pieces::Purpose;
use protocol::terminals::Notice;
use tokio::sync::{oneshot, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::dialer::MAX_JITTER;
use crate::download::describe;
use crate::main_loop::Loaded;
use crate::model_thread::ModelThread;
use crate::{Availability, DownloadError, Downloader, Refused};

/// How soon a peer asks again what is offered, if its vocabulary has been refused or the anchor was
/// preparing a file. A refused peer tries the other anchors meanwhile.
const RECHECK_AFTER: Duration = Duration::from_secs(6);
/// How long a model that could not be stored or loaded is left alone. Each try may cost a download.
const RETRY_AFTER: Duration = Duration::from_secs(30 * 60);
/// Stands for the stand-in model, which has no file, and gives it the default id.
const STAND_IN: ModelFile = ModelFile { digest: [0; 32], bytes: 0 };

/// Makes the stand-in model, and returns it with its vocabulary.
pub(crate) type MakeStandIn<'a> = &'a dyn Fn() -> Result<(Box<dyn DraftModel>, Fingerprint)>;

/// What a terminal's operator allows its models.
pub(crate) struct Settings {
    pub(crate) availability: Availability,
    pub(crate) hardware: DraftHardware,
    pub(crate) memory_bytes: u64,
    /// `None` leaves the limit to the room on the disk.
    pub(crate) disk_bytes: Option<u64>,
    pub(crate) check_every: Duration,
    /// Whether to fetch every model that fits, even if the anchors do not need it.
    pub(crate) fetches_all: bool,
}

/// Loads and unloads the models of a [`ModelThread`].
pub(crate) struct Supply<'a> {
    settings: &'a Settings,
    thread: ModelThread,
    /// Tells the main loop what it can draft with.
    announced: watch::Sender<Option<Loaded>>,
    /// Each model that is loaded, smallest first, and its vocabulary.
    loaded: Vec<(ModelFile, Fingerprint)>,
    failed_at: HashMap<ModelFile, Instant>,
    /// Why no model is loaded, whenever none is.
    obstacle: &'a Cell<Notice>,
}

impl<'a> Supply<'a> {
    pub(crate) fn new(
        settings: &'a Settings,
        thread: ModelThread,
        announced: watch::Sender<Option<Loaded>>,
        obstacle: &'a Cell<Notice>,
    ) -> Self {
        Self {
            settings,
            thread,
            announced,
            loaded: Vec::new(),
            failed_at: HashMap::new(),
            obstacle,
        }
    }

    /// Drafts with the files at `paths`, and not with what the anchors offer. The operator chose
    /// them for this machine, so the smallest is used whatever the limits, and any failure is an error.
    pub(crate) async fn keep_own(mut self, paths: Vec<PathBuf>) -> Result<Infallible> {
        ensure!(paths.len() <= MAX_DRAFTERS, "give --model at most {MAX_DRAFTERS} times");
        let unusable = |path: &PathBuf| format!("cannot use --model {}", path.display());
        let mut models = Vec::new();
        for path in paths {
            models.push((describe(&path).await.with_context(|| unusable(&path))?, path));
        }
        models.sort_by_key(|(file, _)| (file.bytes, file.digest));
        models.dedup_by_key(|(file, _)| *file);
        let fitting = self.count_in_memory(models.iter().map(|(file, _)| file)).max(1);
        for (_, path) in models.drain(fitting..) {
            tracing::warn!("{} is not used, since it does not fit in --memory-mib", path.display());
        }
        self.limit_caches(models.iter().map(|(file, _)| file));
        self.while_free(async |this| {
            for (file, path) in &models {
                let vocabulary = this.loaded.first().map(|&(_, vocabulary)| vocabulary);
                this.load(*file, path.clone(), vocabulary).await.with_context(|| unusable(path))?;
            }
            this.announce();
            std::future::pending().await
        })
        .await
    }

    /// Drafts with what the anchors offer, or with the stand-in if they offer nothing.
    /// `is_mismatched` says whether they refuse the present vocabulary.
    pub(crate) async fn follow_anchors(
        mut self,
        downloader: &Downloader,
        stand_in: MakeStandIn<'_>,
        is_mismatched: watch::Receiver<bool>,
    ) -> Result<Infallible> {
        let (check_every, loaded) = (self.settings.check_every, self.announced.subscribe());
        let mut offers = Offers { downloader, check_every, is_mismatched, loaded };
        if self.settings.availability.reason_to_pause().is_some() {
            // All of a branch's terminals may become free in the same second.
            self.settings.availability.until_free().await;
            sleep(MAX_JITTER.mul_f64(rand::random())).await;
        }
        let mut known = None;
        let availability = &self.settings.availability;
        let keeping = self.while_free(async |this| {
            loop {
                known = Some(match &known {
                    None => downloader.catalog().await?,
                    Some(catalog) => tokio::select! {
                        Err(error) = this.keep(catalog, downloader, stand_in) => return Err(error),
                        changed = offers.next(catalog) => changed?,
                    },
                });
            }
        });
        tokio::select! {
            failed = keeping => failed,
            Err(refused) = downloader.serve_neighbours(availability) => Err(refused.into()),
        }
    }

    /// Runs `work` anew each time that the machine is free, and unloads every model in between.
    async fn while_free(
        &mut self,
        mut work: impl AsyncFnMut(&mut Self) -> Result<Infallible>,
    ) -> Result<Infallible> {
        let availability = &self.settings.availability;
        loop {
            availability.until_free().await;
            tokio::select! {
                failed = work(self) => return failed,
                () = availability.until_busy() => self.unload_all_but(&[]),
            }
        }
    }

    async fn keep(
        &mut self,
        catalog: &Catalog,
        downloader: &Downloader,
        stand_in: MakeStandIn<'_>,
    ) -> Result<Infallible> {
        if catalog.files.is_empty() && catalog.is_complete {
            downloader.cache.delete_others(&[], &[], 0);
            self.unload_all_but(&[STAND_IN]);
            if self.loaded.is_empty() {
                let (model, vocabulary) = stand_in()?;
                self.insert(STAND_IN, model, vocabulary);
            }
            self.announce();
            return std::future::pending().await;
        }
        let mut reported = catalog.files.len();
        loop {
            let chosen = self.choose(catalog, downloader);
            if std::mem::replace(&mut reported, chosen.len()) != chosen.len() {
                let offered = catalog.files.len();
                tracing::info!(
                    "{reported} of the {offered} draft models on offer fit in --memory-mib and --disk-mib"
                );
            }
            if !self.load_next(chosen, catalog.vocabulary, downloader).await {
                self.unload_all_but(chosen);
                self.announce();
                // Memory or disk may have come free by then, or the anchors may need more.
                sleep(self.settings.check_every.mul_f64(rand::random_range(0.7..1.0))).await;
            }
        }
    }

    /// The models of `catalog` that fit. It deletes those that are withdrawn, or take too much disk.
    fn choose<'c>(&self, catalog: &'c Catalog, downloader: &Downloader) -> &'c [ModelFile] {
        let most = downloader.cache.count_storable(&catalog.files).min(MAX_DRAFTERS);
        let sizes = catalog.files.iter().map(|file| file.bytes).take(most);
        let usual = || downloader.cache.usual_limit().max(sizes.clone().next().unwrap_or(0));
        let disk_bytes = self.settings.disk_bytes.unwrap_or_else(usual);
        let storable = &catalog.files[..count_within(sizes, disk_bytes)];
        let spare_bytes = disk_bytes - storable.iter().map(|file| file.bytes).sum::<u64>();
        let is_settled = catalog.is_complete && !self.awaits_successor(storable);
        downloader.cache.delete_others(
            storable,
            &catalog.files,
            if is_settled { 0 } else { spare_bytes },
        );
        let chosen = &storable[..self.count_in_memory(storable.iter())];
        self.limit_caches(chosen.iter());
        if chosen.is_empty() && !catalog.files.is_empty() {
            self.obstacle.set(if storable.is_empty() { Notice::NoDisk } else { Notice::NoMemory });
        }
        chosen
    }

    fn count_in_memory<'f>(&self, files: impl Iterator<Item = &'f ModelFile>) -> usize {
        count_within(files.map(|file| memory_needed(file.bytes)), self.settings.memory_bytes)
    }

    /// Gives the KV caches the memory that the weights of `files` leave.
    fn limit_caches<'f>(&self, files: impl Iterator<Item = &'f ModelFile>) {
        let weights = files.map(|file| file.bytes).sum();
        let left = self.settings.memory_bytes.max(memory_needed(weights)) - weights;
        self.thread.limits.set_cache_bytes(left / u64::from(MAX_JOBS));
    }

    /// Tries to load one of `chosen` that is missing, which it may first have to fetch. Returns false if there is none
    /// to try now.
    async fn load_next(
        &mut self,
        chosen: &[ModelFile],
        vocabulary: Fingerprint,
        downloader: &Downloader,
    ) -> bool {
        self.failed_at.retain(|_, failed_at| failed_at.elapsed() < RETRY_AFTER);
        // A withdrawn model goes on drafting until there is another to take its place.
        if chosen.iter().any(|file| self.has(file)) {
            self.unload_all_but(chosen);
        }
        let is_missing = |file: &&ModelFile| !self.has(file) && !self.failed_at.contains_key(file);
        let mut missing = Vec::from_iter(chosen.iter().filter(is_missing).copied());
        let on_disk = missing.iter().find(|&&file| downloader.cache.path(file).exists()).copied();
        // If a download fails, the largest is given up first, since the disk is the likeliest cause.
        let Some(mut file) = on_disk.or(missing.last().copied()) else { return false };
        if on_disk.is_some() {
            missing = vec![file];
        } else {
            self.obstacle.set(Notice::Downloading);
            self.announce();
        }
        let purpose = match self.loaded.is_empty() {
            // A model that has been withdrawn is not kept for want of a successor.
            _ if self.settings.fetches_all || self.awaits_successor(chosen) => Purpose::Regardless,
            true => Purpose::First,
            false => Purpose::Further,
        };
        let Some(fetched) = downloader.fetch_one_of(&missing, purpose).await.transpose() else {
            return false;
        };
        let mut has_room = true;
        let loading = async {
            let path;
            (file, path) = fetched?;
            self.obstacle.set(Notice::Loading);
            self.unload_all_but(chosen);
            has_room = memory_needed(file.bytes) <= Memory::measure().available;
            ensure!(has_room, "other programs are using the memory that it needs");
            self.load(file, path, Some(vocabulary)).await
        };
        if let Err(error) = loading.await {
            tracing::warn!("cannot use the draft model of {} MB: {error:#}", megabytes(file));
            self.failed_at.insert(file, Instant::now());
            self.obstacle.set(match error.downcast_ref() {
                Some(DownloadError::Disk(_)) => Notice::NoDisk,
                _ if has_room => Notice::BadModel,
                _ => Notice::NoMemory,
            });
        }
        true
    }

    async fn load(
        &mut self,
        file: ModelFile,
        path: PathBuf,
        expected: Option<Fingerprint>,
    ) -> Result<()> {
        let (hardware, limits) = (self.settings.hardware, self.thread.limits.clone());
        // Loading takes seconds, and must stop if this future is dropped because a patron has come.
        let (waiter, _waiting) = oneshot::channel::<()>();
        let load = move || hardware.load(&path, limits, move || waiter.is_closed());
        let (model, vocabulary) = spawn_blocking(load).await??;
        let fits = expected.is_none_or(|expected| expected == vocabulary);
        ensure!(fits, "it has another vocabulary; choose models of one family");
        tracing::info!("loaded a draft model of {} MB", megabytes(file));
        self.insert(file, model, vocabulary);
        Ok(())
    }

    /// Whether it is drafting, but with none of `files`.
    fn awaits_successor(&self, files: &[ModelFile]) -> bool {
        !self.loaded.is_empty() && !files.iter().any(|file| self.has(file))
    }

    fn has(&self, file: &ModelFile) -> bool {
        self.loaded.iter().any(|(loaded, _)| loaded == file)
    }

    fn insert(&mut self, file: ModelFile, model: Box<dyn DraftModel>, vocabulary: Fingerprint) {
        self.thread.insert(DrafterId::of(file.digest), model);
        self.loaded.push((file, vocabulary));
        self.loaded.sort_by_key(|(file, _)| file.bytes);
    }

    fn unload_all_but(&mut self, kept: &[ModelFile]) {
        let before = self.loaded.len();
        for (file, _) in self.loaded.extract_if(.., |(file, _)| !kept.contains(file)) {
            self.thread.remove(DrafterId::of(file.digest));
        }
        if self.loaded.len() < before {
            self.announce();
        }
    }

    /// An anchor times each drafter as soon as it hears of it, and loading another meanwhile would make
    /// it seem several times slower. So new models are announced only once all that are on disk are loaded.
    fn announce(&self) {
        let loaded = self.loaded.first().map(|&(smallest, vocabulary)| {
            let drafters = self.loaded.iter().map(|(file, _)| DrafterId::of(file.digest)).collect();
            let jobs = if smallest == STAND_IN { 1 } else { MAX_JOBS };
            Loaded { vocabulary, ready: Ready { drafters, jobs } }
        });
        if *self.announced.borrow() != loaded {
            self.announced.send_replace(loaded);
        }
    }
}

fn megabytes(file: ModelFile) -> u64 {
    file.bytes.div_ceil(1_000_000)
}

/// Watches what the anchors offer.
struct Offers<'a> {
    downloader: &'a Downloader,
    check_every: Duration,
    is_mismatched: watch::Receiver<bool>,
    loaded: watch::Receiver<Option<Loaded>>,
}

impl Offers<'_> {
    /// Waits until this peer should follow another catalog than the `present` one.
    async fn next(&mut self, present: &Catalog) -> Result<Catalog, Refused> {
        let about = |time: Duration| sleep(time.mul_f64(rand::random_range(0.5..1.0)));
        let soon = self.check_every.min(RECHECK_AFTER);
        loop {
            tokio::select! {
                () = about(if present.is_complete { self.check_every } else { soon }) => {}
                Ok(()) = self.is_mismatched.changed() => about(soon).await,
            }
            let is_useless =
                *self.is_mismatched.borrow_and_update() || self.loaded.borrow().is_none();
            let mut catalog = self.downloader.catalog().await?;
            if catalog.vocabulary != present.vocabulary {
                // One anchor with the wrong model must not draw peers away from the others.
                // In a service of cells, the catalog is that of the model which the service has chosen.
                if is_useless || self.downloader.source.is_set() {
                    return Ok(catalog);
                }
                continue;
            }
            if !catalog.is_complete {
                catalog.add(present.files.iter().copied());
            }
            if catalog != *present {
                return Ok(catalog);
            }
        }
    }
}

#[cfg(test)]
mod tests;
