//! What a running cluster says of itself, so that tools can reach it and restart its nodes.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::faults::{FIRST_DIRECTORY_NODE, Host};

/// How to reach a cluster: the contents of `cluster.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The first gateway.
    pub url: String,
    /// Every gateway.
    pub urls: Vec<String>,
    /// The first key.
    pub api_key: String,
    /// Every key.
    pub api_keys: Vec<String>,
    /// Opens the operator's pages, and nothing else.
    pub operator_key: String,
    /// Lets a peer join.
    pub join_token: String,
    /// The name to ask for.
    pub model: String,
    /// Anchors, then any witness or directory, then gateways, then fleets or peers.
    pub nodes: Vec<Node>,
}

/// One process of a cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    /// Its command and number, such as `anchor-0`.
    pub name: String,
    /// What it does.
    pub role: Role,
    /// The cell of an anchor, in a cluster that has a directory.
    pub cell: Option<usize>,
    /// Its site, in a cluster that has sites.
    pub site: Option<usize>,
    /// Where other nodes link to it, if it keeps a ledger.
    pub address: Option<String>,
    /// Its process, when this cluster last started it.
    pub pid: u32,
    /// The folder of its ledger. A node with no ledger keeps nothing.
    pub data: Option<PathBuf>,
    /// Where its output goes.
    pub log: PathBuf,
    /// The URL of its metrics.
    pub metrics: String,
    /// Starts it, on the same ports every time, from any folder.
    pub command: Vec<String>,
}

impl Node {
    /// The value that its command gives to a flag, such as `--peer-listen`.
    pub fn flag(&self, name: &str) -> Option<&str> {
        self.command.iter().skip_while(|word| *word != name).nth(1).map(String::as_str)
    }

    /// The same, to be changed.
    pub fn flag_mut(&mut self, name: &str) -> Option<&mut String> {
        self.command.iter_mut().skip_while(|word| *word != name).nth(1)
    }

    /// The machine that it stands for in a fault test.
    pub(crate) fn host(&self) -> Host {
        let number = self.name.rsplit('-').next().and_then(|it| it.parse().ok()).unwrap_or(0);
        match self.role {
            Role::Anchor | Role::Witness => Host::Anchor(number),
            Role::Directory => Host::Anchor(FIRST_DIRECTORY_NODE + number),
            Role::Gateway => Host::Gateway(number as usize),
            Role::Fleet | Role::Peer => Host::Peers,
        }
    }
}

/// What a node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Runs the model and holds the ledger.
    Anchor,
    /// Holds the ledger and votes.
    Witness,
    /// Says which cell has each request.
    Directory,
    /// Holds clients' sockets.
    Gateway,
    /// Runs a share of the simulated peers.
    Fleet,
    /// Is one real peer.
    Peer,
}
