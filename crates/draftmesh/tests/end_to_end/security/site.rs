//! A running cluster, and the tools with which an operator or a caller reaches it.

use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use lab::cluster::{Cluster, Manifest, Node, Role, Settings};
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

const PROGRAM: &str = env!("CARGO_BIN_EXE_draftmesh");

pub(crate) struct Site {
    pub(crate) cluster: Cluster,
    pub(crate) manifest: Manifest,
    data: TempDir,
}

impl Site {
    /// With no peers. `rewire` may change each node's command.
    pub(crate) async fn start(anchors: usize, mut rewire: impl Fn(&mut Node)) -> Self {
        let data = tempfile::tempdir().unwrap();
        let settings = Settings { anchors, fleet: None, ..Settings::new(PROGRAM, data.path()) };
        let rewire = |nodes: &mut [Node]| {
            nodes.iter_mut().for_each(&mut rewire);
            Ok(())
        };
        let cluster = Cluster::start_rewired(&settings, rewire).await.unwrap();
        Self { manifest: cluster.manifest(), cluster, data }
    }

    pub(crate) fn secrets_folder(&self) -> PathBuf {
        self.data.path().join("secrets")
    }

    /// What `draftmesh secrets ACTION DIR REST` prints.
    pub(crate) async fn secrets(&self, action: &str, rest: &str) -> String {
        let mut command = Command::new(PROGRAM);
        command.args(["secrets", action]).arg(self.secrets_folder()).args(rest.split_whitespace());
        let output = command.output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    }

    /// A new API key, once the gateway accepts it.
    pub(crate) async fn add_key(&self, name_and_terms: &str) -> String {
        let key = self.secrets("add", &format!("api-key {name_and_terms}")).await;
        until(async || self.status("/v1/models", &key).await == 200).await;
        key
    }

    /// Where each anchor takes peers.
    pub(crate) fn peer_addresses(&self) -> Vec<String> {
        let anchors = self.manifest.nodes.iter().filter(|node| node.role == Role::Anchor);
        anchors.filter_map(|node| node.flag("--peer-listen")).map(Into::into).collect()
    }

    pub(crate) fn request(&self, path: &str, key: &str) -> Command {
        let mut request = curl(&format!("{}{path}", self.manifest.url));
        request.args(["--header", &format!("Authorization: Bearer {key}")]);
        request
    }

    pub(crate) fn chat(&self, key: &str, body: &Value) -> Command {
        let mut request = self.request("/v1/chat/completions", key);
        request.args(["--data", &body.to_string()]);
        request
    }

    pub(crate) async fn status(&self, path: &str, key: &str) -> u16 {
        status(&mut self.request(path, key)).await
    }
}

pub(crate) fn curl(url: &str) -> Command {
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--no-buffer", "--noproxy", "*", url]);
    curl.stdout(Stdio::piped()).kill_on_drop(true);
    curl
}

/// Zero if no answer came.
pub(crate) async fn status(request: &mut Command) -> u16 {
    request.args(["--output", "/dev/null", "--write-out", "%{http_code}"]);
    printed(request).await.parse().unwrap()
}

pub(crate) async fn printed(command: &mut Command) -> String {
    String::from_utf8(command.output().await.unwrap().stdout).unwrap()
}

pub(crate) async fn until(mut condition: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !condition().await {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(Duration::from_secs(120), waiting).await.expect("it never came about");
}
