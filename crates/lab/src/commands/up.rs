//! `draftmesh up`: a whole cluster on this machine.

use std::net::SocketAddr;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use crate::cluster::{Cluster, Manifest, Pacing, Role, SMALL_FLEET, Settings, Topology};
use crate::demo::Demo;
use anyhow::{Context, Result, bail, ensure};

use cli::defaults;
use cli::drafters::{Share, count_within, memory_needed, model_bytes, smaller_copy};
use cli::memory::Memory;
use cli::models::{CacheSize, Choice, threads_each};

#[derive(clap::Args)]
pub(crate) struct Flags {
    /// How many anchors. A single one has no standby.
    #[arg(long, value_name = "N", default_value_t = 3)]
    anchors: usize,
    #[command(flatten)]
    topology: Topology,
    // It is off because one machine loses its power all at once. Turn it on to try a witness out. See
    // journal/witness.md.
    /// Add a witness, which keeps the ledger and votes, and runs no model.
    #[arg(long)]
    witness: bool,
    /// How many gateways.
    #[arg(long, value_name = "N", default_value_t = 1)]
    gateways: usize,
    /// The simulated peers [default: two dozen, a few of them hostile; with --model, none].
    #[arg(long, value_name = "FILE|none")]
    fleet: Option<String>,
    /// What a pass costs: reference, fast, compute-bound, free, or a file [default: reference; with
    /// --model, nothing beyond what it takes].
    #[arg(long, value_name = "NAME|FILE")]
    cost: Option<String>,
    #[command(flatten)]
    choice: Choice,
    /// A much smaller model than --model. Give up to four. Real peers are started to
    /// draft with them.
    #[arg(long, value_name = "MODEL", requires = "model")]
    draft_model: Vec<PathBuf>,
    /// Do not choose a draft model. One is otherwise fetched if --model is a Hugging Face name, and a much smaller model is known.
    #[arg(long, conflicts_with = "draft_model")]
    no_draft_model: bool,
    /// What peers may also draft with, of --model itself, if there is memory for it [default: all].
    #[arg(long, value_name = "WHAT", requires = "model")]
    share_model: Option<Share>,
    /// How many real peers [default: with --draft-model, one for each anchor; with --fleet none, none].
    #[arg(long, value_name = "N", requires = "model", conflicts_with = "fleet")]
    peers: Option<usize>,
    /// The threads of each real peer [default: by the size of its largest model].
    #[arg(long, value_name = "N", requires = "model")]
    peer_threads: Option<NonZero<u16>>,
    #[command(flatten)]
    cache: CacheSize,
    /// The folder for ledgers, secrets, logs and cluster.json.
    #[arg(long, value_name = "DIR", default_value = "draftmesh-data")]
    data: PathBuf,
    /// The first gateway's address; the others take the next ports. Port 0 picks free ones.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:8080")]
    listen: SocketAddr,
    /// Whether anchors spin or sleep through the cost of a pass.
    #[arg(long, default_value = "spin")]
    pacing: Pacing,
    /// How long a finished stream is kept, such as 15m.
    #[arg(long, value_name = "DURATION")]
    retention: Option<String>,
    /// Cancel the unfinished replies of the model that this data was last used with. The error that
    /// counts them gives its fingerprint.
    #[arg(long, value_name = "FINGERPRINT")]
    cancel_replies_of: Option<String>,
    /// Which peers may see any stream: any, those with a trusted join token, or none.
    #[arg(long, value_parser = ["open", "trusted", "private"])]
    privacy: Option<String>,
    /// Changes to the anchors' speculation policy.
    #[arg(long, value_name = "JSON")]
    policy: Option<String>,
    /// Serve /v1/embeddings with this sentence-transformers model: a Hugging Face name, or a folder.
    #[arg(long, value_name = "MODEL")]
    embedding_model: Option<String>,
    /// Serve /v1/rerank with this cross-encoder: a Hugging Face name, or a folder.
    #[arg(long, value_name = "MODEL")]
    rerank_model: Option<String>,
}

impl Flags {
    /// The models that the gateway runs, each with its purpose.
    fn gateways_models(&self) -> impl Iterator<Item = (&'static str, &str)> {
        let given = [("embedding", &self.embedding_model), ("rerank", &self.rerank_model)];
        given.into_iter().filter_map(|(purpose, model)| Some((purpose, model.as_deref()?)))
    }

    /// Fetches the models, and chooses what the flags leave open.
    fn resolve_models(&mut self) -> Result<()> {
        let copies = self.anchors.saturating_mul(self.topology.cell_count());
        let given = self.choice.model.clone();
        if let Some(model) = &mut self.choice.model {
            let given = self.choice.weights_format;
            let choose = || given.map_or_else(|| defaults::convert(model, copies), Ok);
            let kept = kept_choice(&self.data, "weights-format", choose)?;
            let format = *self.choice.weights_format.insert(given.or(kept).unwrap_or_default());
            cli::models::resolve_as("--model", [model], format, copies)?;
        }
        cli::drafters::resolve(
            "--draft-model",
            &mut self.draft_model,
            self.choice.model.as_deref(),
        )?;
        let Some((given, target)) = given.zip(self.choice.model.as_deref()) else { return Ok(()) };
        if self.draft_model.is_empty() && !self.no_draft_model {
            self.draft_model.extend(defaults::draft_model(&given, target));
        }
        if self.choice.context_tokens.is_none() && self.choice.context_mib.is_none() {
            self.choice.context_mib =
                kept_choice(&self.data, "context-mib", || defaults::context_mib(target, copies))?;
        }
        Ok(())
    }

    fn settings(self) -> Result<Settings> {
        let flag = |(purpose, model)| format!("--{purpose}-model={model}");
        let gateway_flags = self.gateways_models().map(flag).collect();
        let cost = self.cost.unwrap_or_else(|| self.choice.usual_cost().into());
        let Choice {
            corpus,
            model,
            context_tokens,
            context_mib,
            chat_template,
            threads,
            instructions,
            ..
        } = self.choice;
        let if_real = |value: String| model.is_some().then_some(value);
        let fleet = match self.fleet.as_deref() {
            None => model.is_none().then(|| SMALL_FLEET.into()),
            Some("none") => None,
            Some(_) if model.is_some() => bail!(
                "--fleet: simulated peers know only the stand-in; with --model, give \
                 --draft-model, and real peers are started"
            ),
            Some(path) => Some(
                text_file::read(path).with_context(|| format!("--fleet: cannot read {path}"))?,
            ),
        };
        let has_real_peers = !self.draft_model.is_empty() && self.fleet.is_none();
        let anchors = self.anchors.saturating_mul(self.topology.cell_count());
        let real_peers = self.peers.unwrap_or(if has_real_peers { anchors } else { 0 });
        let peer_models = match model.as_deref().filter(|_| real_peers > 0) {
            Some(target) => {
                let share = self.share_model.unwrap_or_default();
                let shared = share.files(target, || smaller_copy(target, None));
                fitting_models([&self.draft_model[..], &shared].concat(), real_peers)?
            }
            None => Vec::new(),
        };
        // The peers together get as many cores as one anchor.
        let sharers = anchors + usize::from(real_peers > 0);
        let threads = threads.unwrap_or_else(|| usual_threads(model.as_deref(), sharers));
        let largest = peer_models.last().map(PathBuf::as_path);
        let peer_threads = usual_threads(largest, sharers + real_peers);
        let chat_template = chat_template.map(std::path::absolute).transpose()?;
        let passed_on = [
            ("--retention", self.retention),
            ("--cancel-replies-of", self.cancel_replies_of),
            ("--privacy", self.privacy),
            ("--policy", self.policy),
            ("--share-model", self.share_model.map(|share| share.to_string())),
            ("--slots", self.cache.slots.map(|slots| slots.to_string())),
            ("--cache-mib", if_real(self.cache.cache_mib.to_string())),
            ("--context-tokens", context_tokens.map(|tokens| tokens.to_string())),
            ("--context-mib", context_mib.map(|mib| mib.to_string())),
            ("--chat-template", chat_template.map(|file| file.display().to_string())),
            ("--instructions", instructions.map(|set| set.name().into())),
            ("--threads", if_real(threads.to_string())),
        ];
        let given = passed_on.into_iter().filter_map(|(flag, value)| Some([flag.into(), value?]));
        Ok(Settings {
            anchors: self.anchors,
            topology: self.topology,
            witness: self.witness,
            gateways: self.gateways,
            listen: self.listen,
            fleet,
            cost,
            pacing: self.pacing,
            corpus,
            model,
            draft_models: self.draft_model,
            real_peers,
            peer_models,
            peer_threads: self.peer_threads.unwrap_or(peer_threads),
            anchor_flags: given.flatten().collect(),
            gateway_flags,
            ..Settings::new(cli::sibling("draftmesh")?, self.data)
        })
    }
}

/// The value of a `flag` that the cluster in `data` keeps, if any. It is chosen when the cluster is new. A ledger is tied to
/// its model and its context, so a change in the machine's memory or in a default must not change them.
fn kept_choice<T>(data: &Path, flag: &str, choose: impl FnOnce() -> Result<T>) -> Result<Option<T>>
where
    T: ToString + std::str::FromStr<Err: Into<anyhow::Error>>,
{
    let file = data.join(flag);
    let unusable = || format!("--data: cannot use {}", file.display());
    if data.join("anchor-0").exists() {
        let read = || text_file::read(&file)?.trim().parse().map_err(Into::into);
        return file.exists().then(read).transpose().with_context(unusable);
    }
    let value = choose()?;
    keep_choice(data, flag, &value)?;
    Ok(Some(value))
}

fn keep_choice(data: &Path, flag: &str, value: &impl ToString) -> Result<()> {
    let file = data.join(flag);
    let unusable = || format!("--data: cannot use {}", file.display());
    std::fs::create_dir_all(data).with_context(unusable)?;
    secrets::write_public(&file, &value.to_string()).with_context(unusable)
}

/// As many of the smallest of `models` as each of `peers` can hold, if together they take a third of
/// this machine's memory. Each gets at least one.
fn fitting_models(mut models: Vec<PathBuf>, peers: usize) -> Result<Vec<PathBuf>> {
    ensure!(!models.is_empty(), "--peers: they have nothing to draft with; give --draft-model");
    models.sort_by_cached_key(|model| model_bytes(model));
    models.dedup();
    let needs = models.iter().map(|model| memory_needed(model_bytes(model)));
    models.truncate(count_within(needs, Memory::measure().total / 3 / peers as u64).max(1));
    let names = Vec::from_iter(models.iter().map(|file| model::name(Some(file))));
    eprintln!("Each peer drafts with {}.", names.join(", "));
    Ok(models)
}

/// A share of the cores, but only as many as the model needs. With six each, the smallest model had
/// not started after two minutes on a busy machine.
fn usual_threads(model: Option<&Path>, sharers: usize) -> NonZero<u16> {
    const BYTES_FOR_A_THREAD: u64 = 128 << 20;
    let bytes = model.map_or(0, model_bytes);
    let needed = u16::try_from(bytes / BYTES_FOR_A_THREAD).unwrap_or(u16::MAX);
    NonZero::<u16>::MIN.saturating_add(needed).min(threads_each(sharers))
}

pub(crate) async fn run(mut flags: Flags) -> Result<()> {
    flags.resolve_models()?;
    for (_, model) in flags.topology.cell_model.iter_mut().filter(|_| flags.choice.model.is_some())
    {
        let mut file = Some(model.clone());
        cli::models::resolve("--cell-model", &mut file)?;
        *model = file.expect("resolving replaces it");
    }
    // A gateway starts without its own models, so a mistyped name would show only in a log.
    for (purpose, model) in flags.gateways_models() {
        let mut check = Command::new(cli::sibling("draftmesh")?);
        let status = check
            .args(["embedding-worker", "--check", "--purpose", purpose, "--", model])
            .status()?;
        ensure!(status.success(), "the cluster was not started");
    }
    let (data, format) = (flags.data.clone(), flags.choice.weights_format);
    let settings = flags.settings()?;
    let mut stop = std::pin::pin!(cli::stop::signal()?);
    eprintln!("Starting the cluster...");
    let cluster = tokio::select! {
        cluster = Cluster::start(&settings) => Arc::new(cluster?),
        () = &mut stop => return Ok(()),
    };
    // A format that the ledger has refused must not be kept.
    format.map(|it| keep_choice(&data, "weights-format", &it)).transpose()?;
    let demo = Demo::start(cluster.clone(), settings).await?;
    greet(&cluster, &demo.url()).await;
    loop {
        tokio::select! {
            death = demo.next_accident() => {
                eprintln!("{death}\nIts command in cluster.json starts it again.");
            }
            () = &mut stop => break,
        }
    }
    demo.stop().await;
    Ok(())
}

async fn greet(cluster: &Cluster, demo: &str) {
    let Manifest { url, urls, api_key, operator_key, model, nodes, .. } = cluster.manifest();
    let anchors = nodes.iter().filter(|node| node.role == Role::Anchor).count();
    let peers = cluster.scrape_all(Role::Anchor).await.sum("draftmesh_peers");
    let question = r#"[{"role":"user","content":"How do I renew a book?"}]"#;
    println!(
        "To see the mesh at work, open {demo}\n\n\
         draftmesh is serving at {}\n\
         anchors: {anchors}, peers: {peers}; keys, logs and metrics are listed in {}\n\n\
         chat page: {url}/\n\
         dashboard: {url}/operator (sign in with {operator_key})\n\n\
         curl -sSN {url}/v1/chat/completions -H 'Authorization: Bearer {api_key}' \
         -H 'Content-Type: application/json' \
         -d '{{\"model\":\"{model}\",\"stream\":true,\"messages\":{question}}}'\n\n\
         Press Ctrl-C to stop.",
        urls.join(" and "),
        cluster.manifest_path().display(),
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_new_cluster_has_its_context_chosen() {
        let [new, earlier] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        assert_eq!(kept_choice(new.path(), "context-mib", || Ok(700)).unwrap(), Some(700));
        for (data, expected) in [(new, Some(700)), (earlier, None)] {
            std::fs::create_dir(data.path().join("anchor-0")).unwrap();
            assert_eq!(kept_choice(data.path(), "context-mib", || Ok(900)).unwrap(), expected);
        }
    }
}
