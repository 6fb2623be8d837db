//! The flags of the real benchmark.

use std::net::SocketAddr;
use std::num::NonZero;
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use cli::drafters::Share;
use serde::{Deserialize, Serialize};

use super::cores::Cores;
use crate::bench::Arm;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// The target model
    #[arg(long, value_name = "MODEL", default_value = "HuggingFaceTB/SmolLM2-1.7B-Instruct")]
    pub(super) model: PathBuf,
    /// The anchor's draft models, separated by commas
    #[arg(long, value_name = "MODEL,..", value_delimiter = ',')]
    #[arg(
        default_value = "HuggingFaceTB/SmolLM2-135M-Instruct,HuggingFaceTB/SmolLM2-360M-Instruct"
    )]
    pub(super) draft_model: Vec<PathBuf>,
    /// Whether peers may also draft with the target's own weights
    #[arg(long, value_name = "WHAT", default_value_t)]
    pub(super) share_model: Share,
    /// The loads, as numbers of clients that each ask again when a reply ends
    #[arg(long, value_name = "N,..", value_delimiter = ',', default_value = "1,8,32,128")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=4096))]
    pub(super) clients: Vec<u16>,
    /// The arms to run, separated by commas. With no value, only the rivals run
    #[arg(long, value_delimiter = ',', num_args = 0.., default_value = "no-peers,mesh,self-draft,both")]
    pub(super) arm: Vec<Arm>,
    /// Another server to measure. The shell runs COMMAND with $PORT, $CLIENTS, $THREADS and
    /// $CACHE_MIB set. Give this once for each rival and setting
    #[arg(long, value_name = "NAME=COMMAND")]
    pub(super) rival: Vec<Rival>,
    /// How often to run everything. The report gives the median of the rounds
    #[arg(long, value_name = "N", default_value = "3")]
    pub(super) rounds: NonZero<usize>,
    /// Fixes the requests [default: a fresh one]
    #[arg(long, value_name = "N")]
    pub(super) seed: Option<u32>,
    /// Measure for as long as it takes each client to receive this many tokens, and at least four
    /// times as many in all
    #[arg(long, value_name = "N", default_value = "1600")]
    tokens: NonZero<u32>,
    /// Cut every reply to this many tokens
    #[arg(long, value_name = "TOKENS", default_value_t = 800)]
    #[arg(value_parser = clap::value_parser!(u32).range(2..=800))]
    pub(super) max_reply: u32,
    /// How many replies of each trial to compare with `draftmesh generate`
    #[arg(long, value_name = "N", default_value_t = 4)]
    pub(super) check: usize,
    /// The cores for the anchor and its gateway, or for a rival, such as 0-7 [default: all]
    #[arg(long, value_name = "FIRST-LAST")]
    pub(super) cores: Option<Cores>,
    /// The threads of the anchor, or of a rival [default: one for each of those cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// Start as many peers as fit on these cores, up to three for every two clients, or 24 if that is more
    #[arg(long, value_name = "FIRST-LAST")]
    pub(super) peer_cores: Option<Cores>,
    /// The threads and cores of each of those peers
    #[arg(long, value_name = "N", default_value = "2")]
    pub(super) peer_threads: NonZero<usize>,
    /// Let peers on other machines join at this address of this machine. Their token is the file
    /// issued/join-token in --data
    #[arg(long, value_name = "ADDR", requires_all = ["data", "remote_peers"])]
    pub(super) peer_listen: Option<SocketAddr>,
    /// How many such peers to wait for
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub(super) remote_peers: usize,
    /// The size of the KV cache, for each client and for eight more
    #[arg(long, value_name = "MiB", default_value_t = 144)]
    client_cache_mib: u16,
    /// Changes to the anchor's speculation policy, in every arm. The arm decides `self_draft`
    #[arg(long, value_name = "JSON", default_value = "{}")]
    pub(super) policy: serde_json::Map<String, serde_json::Value>,
    /// Keep the secrets, the logs and the peers' models in this folder [default: a temporary one]
    #[arg(long, value_name = "DIR")]
    pub(crate) data: Option<PathBuf>,
    /// Start no anchor, and measure the running cluster that this cluster.json describes
    #[arg(long, value_name = "FILE", conflicts_with_all = ["peer_cores", "peer_listen"])]
    pub(super) cluster: Option<PathBuf>,
}

impl Options {
    /// Checks the flags against one another, and fetches the models.
    pub(crate) fn resolve(&mut self) -> Result<()> {
        let is_attached = self.cluster.is_some();
        ensure!(
            !is_attached || self.arm.len() == 1,
            "--cluster is measured as it is: name the one --arm that it runs"
        );
        ensure!(
            self.remote_peers == 0 || is_attached || self.peer_listen.is_some(),
            "--remote-peers need --peer-listen, where they can join"
        );
        let has_peers = is_attached || self.remote_peers > 0 || !self.local_peers(1).is_empty();
        ensure!(
            has_peers || !self.arm.iter().any(|arm| arm.has_peers()),
            "the arms mesh and both need peers: give --peer-listen, or --peer-cores with room for \
             --peer-threads, or else leave them out of --arm"
        );
        if let (Some(cores), Some(peer_cores)) = (&self.cores, &self.peer_cores) {
            ensure!(!cores.overlap(peer_cores), "--peer-cores must share no core with --cores");
        }
        if !self.arm.is_empty() {
            cli::models::resolve("--model", [&mut self.model])?;
        }
        if !is_attached && self.arm.iter().any(|&arm| arm != Arm::NoPeers) {
            cli::drafters::resolve("--draft-model", &mut self.draft_model, Some(&self.model))?;
        }
        Ok(())
    }

    /// The cores of each peer on this machine.
    pub(super) fn local_peers(&self, clients: usize) -> Vec<Cores> {
        let groups = self.peer_cores.iter().flat_map(|it| it.groups(self.peer_threads.get()));
        groups.take(most_peers(clients)).collect()
    }

    pub(super) fn measured_tokens(&self, clients: usize) -> u64 {
        u64::from(self.tokens.get()) * clients.max(4) as u64
    }

    pub(super) fn cache_mib(&self, clients: usize) -> usize {
        usize::from(self.client_cache_mib) * (clients + 8)
    }

    pub(super) fn threads(&self) -> usize {
        self.threads.map_or_else(|| Cores::count_or_all(self.cores.as_ref()), NonZero::get)
    }
}

/// The most peers that the benchmark allows for so many clients.
pub(super) fn most_peers(clients: usize) -> usize {
    (clients * 3 / 2).max(24)
}

/// One rival at one setting.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Rival {
    pub(super) name: String,
    pub(super) command: String,
}

impl FromStr for Rival {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, command) = text.split_once('=').context("write it as NAME=COMMAND")?;
        Ok(Self { name: name.into(), command: command.into() })
    }
}
