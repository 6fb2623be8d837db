//! `draftmesh anchor`: runs the model, and a replica of the ledger.

mod flags;
mod models;
mod settings;

use std::io::Write;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anchor::{Anchor, Voter, VoterSettings};
use anyhow::{Context, Result, ensure};
use cli::{scraping, stop};
use link::{Links, Tcp};
use prometheus_client::registry::Registry;
use protocol::{AnchorId, ClusterId};
use replication::Folder;
use secrets::Role;
use tokio::runtime::{Builder, Runtime};

pub(crate) use self::flags::Flags;

const GUESS_END_TOKENS: &str = "--guess-end-tokens";

/// Runs an anchor until it stops. If its ledger asks for a restart, or the cluster changes its
/// model, the program is executed again under the same process id, so that nothing derived from the
/// old state survives.
pub(crate) fn main(mut flags: Flags) -> Result<()> {
    if flags.try_model.is_some() {
        flags.find_models()?;
        return try_model(&flags);
    }
    flags.check_other_members()?;
    if flags.has_model() {
        flags.choice.guesses_end_tokens = flags.guess_end_tokens;
        let given = flags.choice.model.clone();
        flags.resolve_models()?;
        flags.count_start()?;
        flags.find_models()?;
        flags.resolve_model_settings()?;
        if let Some((given, target)) = given.zip(flags.choice.model.as_deref()) {
            flags.offer.choose_sharing(&given, target);
        }
    }
    if let Err(error) = flags.name_new_pilot() {
        tracing::warn!("cannot give this pilot's cluster an id of its own: {error:#}");
    }
    sandbox::use_quick_allocator();
    // An anchor's usual size depends on its model, so only growth makes it return freed memory.
    sandbox::watch_resident_memory(usize::MAX, |_| {})?;
    let (program, runtime) = (std::env::current_exe(), Runtime::new()?);
    let (folder, choice) = (flags.model_folder.clone(), flags.choice.clone());
    let (gave_up_new_model, mut guesses) = (flags.gave_up_new_model, flags.guess_end_tokens);
    let ended = runtime.block_on(run(flags));
    // A thread may be stuck in a write to a disk that hangs.
    runtime.shutdown_timeout(Duration::from_secs(1));
    // A cluster that release 0.3.0 gave this model reads its end tokens as that release did.
    let may_need_guess = !guesses
        && ended.as_ref().is_err_and(is_about_the_model)
        && choice.has_lookalike_end_tokens();
    match (ended.as_ref().err().and_then(|error| error.downcast_ref()), folder) {
        (Some(anchor::Error::Ledger(reason @ replication::Error::Recovering)), _) => {
            tracing::info!("restarting: {reason}");
        }
        // A service manager would otherwise start it again and again.
        (Some(anchor::Error::Ledger(reason @ replication::Error::Removed)), _) => {
            tracing::warn!("{reason}");
            return Ok(());
        }
        (Some(anchor::Error::Ledger(reason)), _) if reason.needs_restart() => {
            tracing::error!("restarting: {reason}");
        }
        (Some(&anchor::Error::OtherModel { own, served, draft }), Some(folder))
            if !(may_need_guess && gave_up_new_model)
                && folder
                    .begin_change(own, served, draft)
                    .context("cannot change to the new model")? =>
        {
            guesses = false;
            tracing::info!("restarting, with the cluster's new model");
        }
        _ if may_need_guess => {
            guesses = true;
            tracing::warn!(
                "restarting, to read the model's end tokens as release 0.3.0 did; see \"End tokens\" in \
                 docs/real-models.md"
            );
        }
        _ => return ended,
    }
    cli::log::flush();
    let arguments = std::env::args_os().skip(1).filter(|it| it != GUESS_END_TOKENS);
    let error =
        Command::new(program?).args(arguments).args(guesses.then_some(GUESS_END_TOKENS)).exec();
    Err(error).context("cannot restart; start this anchor again")
}

/// Whether an anchor stopped because its cluster, or the ledger on its disk, has another model.
fn is_about_the_model(error: &anyhow::Error) -> bool {
    use anchor::Error::{Ledger, OtherModel, UnfinishedReplies};
    matches!(
        error.downcast_ref(),
        Some(OtherModel { .. } | UnfinishedReplies { .. } | Ledger(replication::Error::OtherModel))
    ) || matches!(error.downcast_ref(), Some(::upgrade::Error::OtherModel(_)))
}

/// See [`anchor::ModelChanges::trial`].
fn try_model(flags: &Flags) -> Result<()> {
    // If two models do not fit in memory, the kernel must end this process and not the anchor.
    std::fs::write("/proc/self/oom_score_adj", "1000").ok();
    let runtime = Runtime::new()?;
    let fingerprints = runtime.block_on(async {
        let (settings, target, cost) = flags.load()?;
        anyhow::Ok(flags.models(target, cost, &settings).fingerprints())
    });
    runtime.shutdown_background();
    let (model, vocabulary) = fingerprints?;
    // Files that pass replace those of an order that is waiting, so draft models are checked here.
    for draft in flags.offer.files() {
        ensure!(
            crate::models::draft_vocabulary(draft)? == vocabulary,
            "--draft-model has another vocabulary: it was translated for another model, or not at all"
        );
    }
    Ok(std::io::stdout().write_all(&protocol::encode(&(model, vocabulary)))?)
}

/// Serves until SIGTERM or SIGINT, and then hands its streams to the other anchors.
async fn run(flags: Flags) -> Result<()> {
    if SystemTime::now() < link::earliest_date() {
        tracing::warn!(
            "this machine's clock is years behind, so replies will have wrong dates; set it"
        );
    }
    if !flags.has_model() {
        return run_voter(flags).await;
    }
    if let Some(hardware) = flags.choice.hardware() {
        tracing::info!("loading the model, which will run on {hardware}");
    }
    let (mut settings, mut target, cost) = flags.load()?;
    let disk = Arc::new(Folder::new(&flags.data));
    crate::upgrade::inherit(&*disk, &mut *target, flags.same_model_as, &mut settings)?;
    tokio::spawn(crate::upgrade::remove_old_keys(flags.secrets.clone()));
    flags.load_server_key(&settings.identity);
    let metrics_listener = scraping::listen(flags.metrics_listen).await?;
    let (tls, stop) = (settings.identity.clients_acceptor(), stop::signal()?);

    let mut registry = Registry::default();
    let models = flags.models(target, cost, &settings);
    if let Some((offered, target)) = settings.draft_models.clone().zip(flags.choice.model.clone()) {
        tokio::spawn(flags.offer.share(offered, target, flags.model_folder.clone()));
    }
    let anchor = Anchor::start(settings, models, Arc::new(Tcp), disk, &mut registry).await?;
    tokio::spawn(metrics::serve(metrics_listener, Some(tls), registry));
    Ok(anchor.run(stop).await?)
}

async fn run_voter(flags: Flags) -> Result<()> {
    let secrets = crate::secrets::keys::open(&flags.secrets).context("cannot use --secrets")?;
    let role = if flags.directory { ledger::Role::Directory } else { ledger::Role::Witness };
    let settings = VoterSettings {
        ledger: ledger::Settings { role, ..flags.ledger(&secrets, 0)? },
        listen: flags.listen.to_string(),
        identity: secrets.followed_identity(Role::Anchor).context("cannot use --secrets")?,
        secrets: Some(secrets),
    };
    flags.load_server_key(&settings.identity);
    let metrics_listener = scraping::listen(flags.metrics_listen).await?;
    let (tls, stop) = (settings.identity.clients_acceptor(), stop::signal()?);
    let (disk, mut registry) = (Arc::new(Folder::new(&flags.data)), Registry::default());
    let voter = Voter::start(settings, Arc::new(Tcp), disk, &mut registry).await?;
    tokio::spawn(metrics::serve(metrics_listener, Some(tls), registry));
    Ok(voter.run(stop).await?)
}

impl Flags {
    /// Refuses to start beside a ledger that is too old for this release, before anything is written.
    fn check_other_members(&self) -> Result<()> {
        let secrets = secrets::Folder::at(&self.secrets);
        // The start itself says what is wrong with the folder.
        let Ok(identity) = secrets.identity(Role::Anchor) else { return Ok(()) };
        let (id, links) = (AnchorId(self.id), Links::new(Arc::new(Tcp), identity));
        let given = self.anchors.iter().map(|(_, address)| address).chain(&self.join).cloned();
        let own = self.anchors.iter().filter(|it| it.0 == id).map(|it| &it.1).chain(&self.address);
        let own = Vec::from_iter(own);
        let others = given.chain(secrets.anchors()).filter(|address| !own.contains(&address));
        let (oldest, disk) = (ledger::OLDEST_SERVED_VERSION, Arc::new(Folder::new(&self.data)));
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let checked =
            runtime.block_on(replication::check_other_members(id, others, oldest, &links, disk));
        // The lookup of a name may still be under way.
        runtime.shutdown_background();
        Ok(checked?)
    }

    /// Only a revocation needs this key, so the anchor serves without it.
    fn load_server_key(&self, identity: &link::Identity) {
        if let Err(error) = secrets::load_server_key(&self.data, identity) {
            tracing::warn!(%error, "this server has no key, so `rotate --revoke-old` cannot reach it");
        }
    }

    /// Gives a pilot that starts afresh a new cluster id, as `init` gave it the first. Without one it
    /// could not grow. A pilot is known by the [`ModelFolder`] that `init` made. Any other lone anchor
    /// may lose its secrets folder along with its disk, and must then come back with the same id.
    fn name_new_pilot(&self) -> Result<()> {
        let secrets = secrets::Folder::at(&self.secrets);
        let disk = Folder::new(&self.data);
        let is_pilot =
            self.no_standby && self.model_folder.is_some() && secrets.anchors().len() <= 1;
        if is_pilot
            && secrets.cluster()?.is_none()
            && !::upgrade::has_old_ledger(&disk)?
            && replication::has_no_ledger(&disk)?
        {
            secrets.set_cluster(ClusterId(rand::random()))?;
        }
        Ok(())
    }
}
