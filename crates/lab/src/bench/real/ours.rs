//! One of our arms: an anchor, a gateway and real peers, each on its own cores.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use cli::drafters::{Share, memory_needed, model_bytes};
use cli::memory::Memory;
use serde_json::Value;
use tokio::time::{sleep, timeout};

use super::Options;
use super::cores::Cores;
use super::memory::peak_memory_mib;
use crate::bench::Arm;
use crate::bench::run::POLL;
use crate::client::{Client, Exchange};
use crate::cluster::{Cluster, Node, Role, Settings};
use crate::oracle::{MOST_AT_ONCE, Oracle};
use crate::scrape::Metrics;

/// Holds a document, or a first reply and a second question, and then the longest reply.
const CONTEXT_TOKENS: usize = 2_048;
/// Peers may first have to fetch gigabytes of draft models.
const JOIN_TIMEOUT: Duration = Duration::from_secs(900);
/// The longest wait for peers to pass their probes. A slow or lying one never does.
const PROBE_WAIT: Duration = Duration::from_secs(20);

pub(super) struct Ours<'a> {
    options: &'a Options,
    program: PathBuf,
    cluster: Cluster,
    /// The anchor's folder, which is deleted with this. The secrets stay, for peers elsewhere.
    _ledger: tempfile::TempDir,
}

impl<'a> Ours<'a> {
    /// Returns once the cluster serves, and its peers are ready to draft.
    pub(super) async fn start(
        options: &'a Options,
        arm: Arm,
        clients: usize,
        folder: &Path,
    ) -> Result<Self> {
        let (program, ledger) = (cli::sibling("draftmesh")?, tempfile::tempdir_in(folder)?);
        let peers = if arm.has_peers() { options.local_peers(clients) } else { Vec::new() };
        let cluster = if let Some(manifest) = &options.cluster {
            Cluster::attach(manifest).context("--cluster")?
        } else {
            let Options { model, draft_model, share_model, .. } = options;
            let offered = || cli::drafters::offered(model, draft_model, *share_model);
            let settings = Settings {
                anchors: 1,
                fleet: None,
                cost: "free".into(),
                model: Some(model.clone()),
                draft_models: if arm == Arm::NoPeers { Vec::new() } else { draft_model.clone() },
                peer_models: if peers.is_empty() { Vec::new() } else { offered() },
                real_peers: peers.len(),
                peer_threads: options.peer_threads.try_into().context("--peer-threads")?,
                anchor_flags: anchor_flags(options, arm, clients),
                ..Settings::new(&program, folder)
            };
            let data = fs::canonicalize(ledger.path())?.join("anchor-0");
            let rewire = |nodes: &mut [Node]| {
                renew_secrets(folder)?;
                rewire(nodes, options, arm, &peers, data.clone())
            };
            Cluster::start_rewired(&settings, rewire).await?
        };
        let ours = Self { options, program, cluster, _ledger: ledger };
        if arm.has_peers() {
            let joined =
                timeout(JOIN_TIMEOUT, ours.until_probed(peers.len() + options.remote_peers));
            ours.unless_a_node_dies(joined).await?.context("too few peers joined")?;
        }
        Ok(ours)
    }

    pub(super) fn client(&self) -> Client {
        let manifest = self.cluster.manifest();
        Client::new(&manifest.urls, &manifest.api_keys).asking_for(&manifest.model)
    }

    pub(super) async fn metrics(&self) -> Metrics {
        self.cluster.scrape_all(Role::Anchor).await
    }

    pub(super) async fn unless_a_node_dies<T>(&self, work: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            outcome = work => Ok(outcome),
            death = self.cluster.next_death() => bail!("{death}"),
        }
    }

    /// The most that the anchor has held, and the most that any peer on this machine has.
    pub(super) fn memory_mib(&self) -> (Option<f64>, Option<f64>) {
        let nodes = self.cluster.manifest().nodes;
        let most = |role| {
            let nodes = nodes.iter().filter(|node| node.role == role);
            nodes.filter_map(|node| peak_memory_mib(node.pid)).reduce(f64::max)
        };
        (most(Role::Anchor), most(Role::Peer))
    }

    /// Compares an evenly spread sample of the replies with the oracle's. Returns its size, and a
    /// description of each reply that differs.
    pub(super) async fn stop_and_check(
        self,
        exchanges: &[Exchange],
    ) -> Result<(usize, Vec<String>)> {
        let Self { options, program, cluster, .. } = self;
        if options.cluster.is_none() {
            cluster.stop().await;
        }
        let finished: Vec<_> = exchanges.iter().filter(|each| each.is_finished()).collect();
        let size = options.check.min(finished.len());
        let middle = |part: usize| finished[(2 * part + 1) * finished.len() / (2 * size)].clone();
        let sample: Vec<_> = (0..size).map(middle).collect();
        let at_once = oracles_that_fit(model_bytes(&options.model), Memory::measure());
        let threads = Cores::count_or_all(None) / size.clamp(1, at_once);
        let (model, threads) = (options.model.to_string_lossy(), threads.clamp(1, 8).to_string());
        let flags = ["--model", &model, "--threads", &threads];
        let oracle = Oracle { program: &program, flags: &flags, at_once };
        Ok((size, oracle.mismatches(&sample).await?))
    }

    async fn until_probed(&self, peers: usize) {
        let until_all_are = async |state| {
            while self.metrics().await.sum_where("draftmesh_peers", state) < peers as f64 {
                sleep(POLL).await;
            }
        };
        until_all_are("").await;
        let _ = timeout(PROBE_WAIT, until_all_are("\"idle\"")).await;
    }
}

/// How many oracles may run side by side, if each loads a model of so many `bytes`.
fn oracles_that_fit(bytes: u64, memory: Memory) -> usize {
    let room = memory.total.min(memory.available);
    ((room / memory_needed(bytes).max(1)) as usize).clamp(1, MOST_AT_ONCE)
}

fn anchor_flags(options: &Options, arm: Arm, clients: usize) -> Vec<String> {
    let mut policy = options.policy.clone();
    policy.insert("self_draft".into(), arm.self_drafts().into());
    // Peers on this machine read the models in place, so only those elsewhere need them offered.
    let is_fetched = arm.has_peers() && options.remote_peers > 0;
    vec![
        format!("--share-model={}", if is_fetched { options.share_model } else { Share::None }),
        format!("--policy={}", Value::Object(policy)),
        format!("--threads={}", options.threads()),
        format!("--context-tokens={CONTEXT_TOKENS}"),
        format!("--cache-mib={}", options.cache_mib(clients)),
        // Peers have their models before anything is timed, so the downloads need not be paced.
        "--download-rate=10000".into(),
    ]
}

/// Puts the secrets back as they were before the first trial. Each trial founds a ledger, and one that
/// seemed to follow a lost ledger would be refused by the gateway, and would make every second turn private.
fn renew_secrets(folder: &Path) -> Result<()> {
    let (secrets, unused) = (folder.join("secrets"), folder.join("unused-secrets"));
    let (from, to) = if unused.exists() { (unused, secrets) } else { (secrets, unused) };
    let _ = fs::remove_dir_all(&to);
    secrets::create_folder(&to)?;
    for file in fs::read_dir(from)? {
        let file = file?;
        fs::copy(file.path(), to.join(file.file_name()))?;
    }
    Ok(())
}

/// Gives each node its cores, and the anchor its folder and its address for peers.
fn rewire(
    nodes: &mut [Node],
    options: &Options,
    arm: Arm,
    peers: &[Cores],
    data: PathBuf,
) -> Result<()> {
    *nodes[0].flag_mut("--data").context("the anchor comes first")? = data.display().to_string();
    nodes[0].data = Some(data);
    let public = options.peer_listen.filter(|_| arm.has_peers());
    nodes[0].command.extend(public.map(|address| format!("--peer-address={address}")));
    let mut peers = peers.iter();
    for node in nodes {
        let (cores, address_flag) = match node.role {
            Role::Peer => (peers.next(), "--join"),
            _ => (options.cores.as_ref(), "--peer-listen"),
        };
        if let (Some(address), Some(public)) = (node.flag_mut(address_flag), public) {
            *address = public.to_string();
        }
        let instructions = cli::models::desktop_instructions().filter(|_| node.role == Role::Peer);
        node.command.extend(instructions.map(|set| format!("--instructions={}", set.name())));
        node.command.splice(..0, cores.into_iter().flat_map(Cores::taskset));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_model_that_fills_half_of_the_memory_is_checked_by_one_oracle_at_a_time() {
        let memory = Memory { total: 32 << 30, available: 30 << 30 };
        assert_eq!([1, 8, 16, 40].map(|gib| oracles_that_fit(gib << 30, memory)), [8, 3, 1, 1]);
    }

    #[test]
    fn a_later_trial_has_the_first_ones_secrets_and_nothing_that_its_ledger_wrote() {
        let folder = tempfile::tempdir().unwrap();
        let file = |name: &str| folder.path().join("secrets").join(name);
        fs::create_dir(file("")).unwrap();
        fs::write(file("keys.json"), "new").unwrap();
        renew_secrets(folder.path()).unwrap();
        for name in ["keys.json", "gateway-history.json"] {
            fs::write(file(name), "used").unwrap();
        }
        renew_secrets(folder.path()).unwrap();
        assert_eq!(fs::read_to_string(file("keys.json")).unwrap(), "new");
        assert!(!file("gateway-history.json").exists());
    }
}
