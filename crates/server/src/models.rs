//! `draftmesh model` and `draftmesh draft-model`: give every anchor a new target or new draft models.

mod cell_by_cell;

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anchor::DRAFT_MODELS;
use anyhow::{Context, Result, bail, ensure};
use cli::drafters::{MAX_DRAFT_MODELS, parts};
use cli::models::WeightsFormat;
use futures::future::{join_all, try_join_all};
use link::Links;
use model::Fingerprint;
use protocol::maintenance::{Inspection, ModelChange, Request};
use protocol::{Address, CellId};
use secrets::remote::read_model_settings_of;
use tokio::time::{Instant, sleep};

use self::cell_by_cell::Turn;
use crate::maintenance::{Session, links, retrying};
use crate::service::{Changes, Directory};

/// How long a repeated command waits for the anchors that an earlier run has had restart.
const SETTLING_TIMEOUT: Duration = Duration::from_secs(180);
/// How long an anchor may take to start. A large model takes minutes to load and to test itself.
pub(crate) const START_TIMEOUT: Duration = Duration::from_secs(1800);
/// What an operator is told whose real model has no draft model.
pub(crate) const NO_DRAFT_MODEL: &str =
    "Anchors, and most terminals, can draft only once you have run: draftmesh draft-model MODEL";

/// An anchor that serves has had every entry of the ledger that is older than this.
const LONGEST_LAG: Duration = Duration::from_secs(4);
const PART_BYTES: u64 = 1 << 20;
const BETWEEN_QUESTIONS: Duration = Duration::from_millis(500);

const _: () = assert!(MAX_DRAFT_MODELS == DRAFT_MODELS.len(), "each draft model needs a name");

/// The flags of `draftmesh model`.
#[derive(clap::Args)]
pub(crate) struct TargetFlags {
    /// The model that is to answer. docs/real-models.md says which ones work
    #[arg(value_name = "MODEL")]
    file: PathBuf,
    /// A much smaller model. Give up to four [default: the present ones, if they have its vocabulary]
    #[arg(long, value_name = "MODEL")]
    draft_model: Vec<PathBuf>,
    /// The format to which MODEL's safetensors are converted. A GGUF file keeps its own [default: the present model's]
    #[arg(long, value_name = "FORMAT", value_enum)]
    weights_format: Option<WeightsFormat>,
    #[command(flatten)]
    cluster: Cluster,
}

/// The flags of `draftmesh draft-model`.
#[derive(clap::Args)]
pub(crate) struct DraftFlags {
    /// Up to four smaller models with the vocabulary of the anchors' own. They replace all the present ones. For another vocabulary, use `draftmesh model`
    #[arg(required = true, value_name = "MODEL")]
    files: Vec<PathBuf>,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(clap::Args)]
struct Cluster {
    /// The --listen address of any anchor [default: those that --secrets lists]
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,..")]
    anchors: Vec<Address>,
    // It is hidden, since a cluster on its own has no use for it. `cells --help` names it.
    /// The cells of a service to change, one after the other [default: its default cells]
    #[arg(
        long,
        hide = true,
        value_delimiter = ',',
        value_name = "N,..",
        conflicts_with = "anchors"
    )]
    cell: Vec<u16>,
    /// The secrets folder, as an anchor has it
    #[arg(long, default_value = "secrets", value_name = "DIR")]
    secrets: PathBuf,
}

impl Cluster {
    /// Fails unless every anchor of every turn answers, so that one which is down leaves no cell changed.
    async fn turns(&self) -> Result<Vec<Turn>> {
        let chosen = Vec::from_iter(self.cell.iter().copied().map(CellId));
        let turns = cell_by_cell::turns(&chosen, &self.anchors, &self.secrets).await?;
        try_join_all(turns.iter().map(|turn| self.open(turn)))
            .await
            .context("nothing was changed")?;
        Ok(turns)
    }

    /// The format of the model that is to be replaced. Every anchor of every turn must name the same one.
    async fn weights_format(&self) -> Result<WeightsFormat> {
        let (links, mut formats) = (links(&self.secrets)?, Vec::new());
        for turn in self.turns().await? {
            for Session { address, .. } in self.open(&turn).await? {
                let settings = read_model_settings_of(&links, &address).await.context(
                    "nothing was changed, since an anchor did not name its model's format; run this again",
                )?;
                formats.push(WeightsFormat::in_settings(&settings)?);
            }
        }
        formats.dedup();
        match formats[..] {
            [format] => Ok(format),
            _ => bail!("the anchors' models differ in their formats, so give --weights-format"),
        }
    }

    /// A drained cell that is changing its model is given time to finish, since its anchors restart for that.
    async fn open(&self, turn: &Turn) -> Result<Vec<Session>> {
        let (links, began) = (links(&self.secrets)?, Instant::now());
        let has_settled = |it: &Session| it.found.intended_model == Some(it.found.model);
        loop {
            let sessions = Session::open_all_with_models(&links, &turn.anchors).await;
            let is_ready = sessions.as_ref().is_ok_and(|all| all.iter().all(has_settled));
            if is_ready || !turn.is_drained || began.elapsed() > SETTLING_TIMEOUT {
                return sessions;
            }
            sleep(BETWEEN_QUESTIONS).await;
        }
    }
}

/// No anchor offers the files until every anchor has them all.
pub(crate) async fn change_draft(DraftFlags { mut files, cluster }: DraftFlags) -> Result<()> {
    cli::drafters::resolve("the draft model", &mut files, None)?;
    let vocabularies = files.iter().map(|file| draft_vocabulary(file));
    let vocabularies = vocabularies.collect::<Result<Vec<_>>>()?;
    cell_by_cell::take_turns(&cluster.turns().await?, async |turn| {
        let mut sessions = cluster.open(turn).await?;
        for (file, &vocabulary) in files.iter().zip(&vocabularies) {
            ensure!(
                sessions.iter().all(|session| session.found.vocabulary == vocabulary),
                "{}: its vocabulary is not that of the anchors' model. To have it translated, run \
                 `draftmesh model` with the present model and --draft-model",
                name(file)
            );
        }
        install_drafts(&mut sessions, &files).await
    })
    .await
}

async fn install_drafts(sessions: &mut [Session], files: &[PathBuf]) -> Result<()> {
    check_room(sessions, files.iter().map(PathBuf::as_path)).await?;
    for file in files {
        let digest = upload(sessions, file).await?;
        ask_all(sessions, Request::StageDraftModel(digest)).await?;
    }
    ask_all(sessions, Request::InstallDraftModels).await?;
    println!(
        "Every anchor offers what you gave. Idle terminals start to fetch it within a minute."
    );
    Ok(())
}

/// Checks that terminals can use `file` as a draft model, and returns its vocabulary.
pub(crate) fn draft_vocabulary(file: &Path) -> Result<Fingerprint> {
    let (_, vocabulary) = cli::models::drafter(file, None)?;
    ensure!(
        parts(file)?.len() == 1,
        "a draft model must be one file; choose one that is not split"
    );
    Ok(vocabulary)
}

/// Checks that a model's settings leave room for the chats that an anchor runs as it starts.
pub(crate) fn check_room_for_chats(target: &dyn model::Model) -> Result<()> {
    anchor::Models::check(target).context(
        "the model cannot run the short chats of its fingerprint and of the peers' probe; raise \
         --context-tokens, or give another --chat-template",
    )
}

/// Checks that `target` loads, and that each of `drafts` can draft for it.
pub(crate) fn check_drafters(target: Option<&Path>, drafts: &[PathBuf]) -> Result<()> {
    let load = |file| anyhow::Ok(cli::models::drafter(file, None)?.1);
    let vocabulary = target.map(load).transpose()?;
    for draft in drafts {
        ensure!(
            Some(draft_vocabulary(draft)?) == vocabulary,
            "--draft-model {} was translated for another model than --model; give the original",
            draft.display()
        );
    }
    Ok(())
}

/// Changes the target model of a cluster, or of some cells of a service in turn.
pub(crate) async fn change_target(mut flags: TargetFlags) -> Result<()> {
    let format = match flags.weights_format {
        Some(given) => given,
        None => flags.cluster.weights_format().await?,
    };
    convert_afresh([&mut flags.file], format)?;
    convert_afresh(&mut flags.draft_model, WeightsFormat::EightBit)?;
    cli::drafters::resolve("--draft-model", &mut flags.draft_model, Some(&flags.file))?;
    let turns = flags.cluster.turns().await?;
    cell_by_cell::take_turns(&turns, async |turn| {
        let mut sessions = flags.cluster.open(turn).await?;
        let place = turn.cell.map(|cell| format!(" in {cell}")).unwrap_or_default();
        let unchanged = || format!("the model was not changed{place}");
        let (change, same_vocabulary) =
            flags.prepare(&mut sessions).await.with_context(unchanged)?;
        let Some(cell) = turn.cell.filter(|_| turn.can_be_spared) else {
            return flags.carry_out(sessions, change, same_vocabulary, turn).await;
        };
        let name = model::name(Some(&flags.file));
        cell_by_cell::check_name(&turns, &name, change.to, &flags.cluster.secrets).await?;
        let directory = Directory::find(&[], &flags.cluster.secrets)?;
        let changes = Changes { directory, wait: Duration::MAX };
        if change.to != change.from {
            cell_by_cell::take_out(&changes, cell).await.with_context(unchanged)?;
        }
        let outcome = flags.carry_out(sessions, change, same_vocabulary, turn).await;
        outcome.with_context(|| {
            format!("{cell} stays drained until this succeeds, or you resume it")
        })?;
        cell_by_cell::put_back(&changes, cell).await
    })
    .await
}

/// A change of model lets the running replies finish, so it is when an earlier release's conversions
/// can be replaced.
fn convert_afresh<'a>(
    models: impl IntoIterator<Item = &'a mut PathBuf>,
    format: WeightsFormat,
) -> Result<()> {
    for model in models {
        *model = hub::resolve_afresh(model, &cli::models::hub_settings(format, 1))
            .with_context(|| format!("cannot use the model {}", model.display()))?;
    }
    Ok(())
}

impl TargetFlags {
    /// Orders a `change` that every anchor has tried. The cluster then carries it out by itself, and this
    /// only watches.
    async fn carry_out(
        &self,
        mut sessions: Vec<Session>,
        change: ModelChange,
        same_vocabulary: bool,
        turn: &Turn,
    ) -> Result<()> {
        // An order for the present model changes nothing, but fails if the cluster is leaving that model.
        order(&mut sessions, change).await?;
        if change.to == change.from {
            println!("The cluster serves this model already.");
            if self.draft_model.is_empty() {
                return Ok(());
            }
            return install_drafts(&mut sessions, &self.draft_model).await;
        }
        if !turn.can_be_spared {
            println!(
                "New requests are refused until the change is complete. It goes on if you interrupt this."
            );
        }
        let anchors = sessions.into_iter().map(|session| session.address).collect();
        await_model(&links(&self.cluster.secrets)?, anchors, change.to).await?;
        println!("Every anchor serves {}.", model::name(Some(&self.file)));
        if !same_vocabulary && self.draft_model.is_empty() {
            let cell = turn.cell.map(|cell| format!(" --cell {}", cell.0));
            println!("{NO_DRAFT_MODEL}{}", cell.unwrap_or_default());
        }
        Ok(())
    }

    /// Sends the files to every anchor, and has each try them. Returns the order to give, and whether
    /// the two models have the same vocabulary.
    async fn prepare(&self, sessions: &mut [Session]) -> Result<(ModelChange, bool)> {
        // Each trial compares the vocabularies. An unusable file is refused before it is sent.
        self.draft_model.iter().try_for_each(|file| draft_vocabulary(file).map(drop))?;
        let files = files(Some(&self.file), &self.draft_model)?;
        check_room(sessions, files.iter().map(|(file, _)| file.as_path())).await?;
        let mut drafts = Vec::new();
        for (file, name) in files {
            println!("Sending {} to every anchor.", file.display());
            let digest = upload(sessions, &file).await?;
            drafts.extend(DRAFT_MODELS.contains(&name.as_str()).then_some(digest));
            ask_all(sessions, Request::StageFile(name, digest)).await?;
        }
        println!("Each anchor is loading it, while the old model serves.");
        let tried = ask_all(sessions, Request::TryModel).await?;
        let (old, new) = (&sessions[0].found, tried.first().context("no anchor answered")?);
        ensure!(
            tried.iter().all(|other| other.model == new.model),
            "the anchors compute different tokens with it; give them one release and the same settings"
        );
        let same_vocabulary = old.vocabulary == new.vocabulary;
        // With the present model, the draft models are installed as `draft-model` would.
        let draft = ModelChange::digest_of(&drafts).filter(|_| new.model != old.model);
        Ok((ModelChange { from: old.model, to: new.model, draft }, same_vocabulary))
    }
}

/// Orders the change. Any anchor can take the order, and repeating it is harmless.
async fn order(sessions: &mut [Session], change: ModelChange) -> Result<()> {
    // An anchor that has been set up anew since its trial has lost the files, and its link too.
    let inspected = ask_all(sessions, Request::Inspect)
        .await
        .context("the model was not changed in this cluster")?;
    let request = Request::ChangeModel(change, inspected.iter().map(|found| found.id).collect());
    let mut outcome = Ok(None);
    for session in sessions {
        outcome = session.ask(&request).await;
        if outcome.is_ok() {
            break;
        }
    }
    outcome.map(drop).context("the order was not confirmed; run this again")
}

/// Reports progress until all of `anchors` have joined the ledger with `model`.
async fn await_model(links: &Links, anchors: Vec<Address>, model: Fingerprint) -> Result<()> {
    let (mut reported, mut since) = (String::new(), Instant::now());
    let mut last_intended = Instant::now();
    loop {
        let answers = join_all(anchors.iter().map(|address| Session::open(links, address))).await;
        let found: Vec<_> = answers.iter().flatten().map(|session| &session.found).collect();
        let mut serving = found.iter().filter(|it| it.serving).peekable();
        if serving.peek().is_none() || serving.any(|it| it.intended_model == Some(model)) {
            last_intended = Instant::now();
        }
        ensure!(
            last_intended.elapsed() < LONGEST_LAG,
            "the change was called off, and the old model serves: a server was added meanwhile, or the \
             new model would not start. The anchors' logs say which; then run this again"
        );
        let is_done = |found: &Inspection| found.model == model && found.serving;
        let late = anchors.iter().zip(&answers);
        let late = late.filter(|(_, answer)| !answer.as_ref().is_ok_and(|it| is_done(&it.found)));
        let late = Vec::from_iter(late.map(|(address, _)| address.as_str())).join(", ");
        let progress = match found
            .iter()
            .filter(|it| it.model != model && it.serving)
            .map(|it| it.unfinished_streams)
            .max()
        {
            _ if late.is_empty() => return Ok(()),
            Some(streams @ 1..) => {
                format!("Replies that the old model has yet to finish: {streams}.")
            }
            _ if found.iter().any(|it| is_done(it)) => format!(
                "The new model is serving. Waiting for {late}; if it is stopped or drained, start or resume it."
            ),
            _ => "Waiting for the anchors to restart with the new model.".into(),
        };
        if progress != reported {
            println!("{progress}");
            (reported, since) = (progress, Instant::now());
        } else if since.elapsed() > START_TIMEOUT {
            bail!("gave up waiting for {late}; `draftmesh doctor` says what is wrong");
        }
        sleep(BETWEEN_QUESTIONS).await;
    }
}

/// The model that the anchor at `address` runs, and would send to a new server. Fails if the cluster
/// is changing to another.
pub(crate) async fn settled_model(links: &Links, address: &Address) -> Result<Fingerprint> {
    let found = retrying(async || Session::open(links, address).await).await?.found;
    ensure!(
        found.intended_model.is_none_or(|intended| intended == found.model),
        "the model is being changed; run this again once that has finished"
    );
    Ok(found.model)
}

/// Resolves once the anchor at `address` runs another model than the one that a new server was `sent`.
pub(crate) async fn outdated(links: &Links, address: &Address, sent: Fingerprint) -> anyhow::Error {
    while !Session::open(links, address).await.is_ok_and(|it| it.found.model != sent) {
        sleep(BETWEEN_QUESTIONS).await;
    }
    anyhow::anyhow!("the model was changed meanwhile; run this again, to send the new one")
}

/// Each file that belongs in an [`anchor::ModelFolder`] for these models, and its name there.
pub(crate) fn files(target: Option<&Path>, drafts: &[PathBuf]) -> Result<Vec<(PathBuf, String)>> {
    if let Some(name) = target.map(name).filter(|name| DRAFT_MODELS.contains(&name.as_str())) {
        bail!("rename the model: {name} is a draft model's name");
    }
    let parts = target.map(parts).transpose()?.unwrap_or_default();
    let named = parts.into_iter().map(|file| (file.clone(), name(&file)));
    Ok(named.chain(drafts.iter().cloned().zip(DRAFT_MODELS.map(String::from))).collect())
}

pub(crate) fn name(file: &Path) -> String {
    file.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

async fn check_room(
    sessions: &mut [Session],
    files: impl IntoIterator<Item = &Path>,
) -> Result<()> {
    let mut bytes = 0;
    for file in files {
        bytes += file.metadata().with_context(|| format!("cannot read {}", file.display()))?.len();
    }
    ask_all(sessions, Request::CheckRoom(bytes)).await.map(drop)
}

/// Returns the digest of what was sent.
async fn upload(sessions: &mut [Session], path: &Path) -> Result<[u8; 32]> {
    let unreadable = || format!("cannot read {}", path.display());
    let (file, mut hasher) = (File::open(path).with_context(unreadable)?, blake3::Hasher::new());
    loop {
        let mut part = Vec::new();
        if (&file).take(PART_BYTES).read_to_end(&mut part).with_context(unreadable)? == 0 {
            return Ok(hasher.finalize().into());
        }
        hasher.update(&part);
        ask_all(sessions, Request::FilePart(part)).await?;
    }
}

async fn ask_all(sessions: &mut [Session], request: Request) -> Result<Vec<Inspection>> {
    let answers = try_join_all(sessions.iter_mut().map(|session| session.ask(&request))).await?;
    Ok(answers.into_iter().flatten().collect())
}
