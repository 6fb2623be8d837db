//! A whole cluster on this machine, each node a process of its own.

mod cells;
mod diallers;
mod layout;
mod manifest;
mod ports;
mod process;
mod relays;
mod secrets;
mod settings;
mod topology;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, select_all, try_join_all};
use link::{Links, Tcp, ToAnchors};
pub use nix::sys::signal::Signal;
use protocol::cells::operating::{CellsRequest, ServiceStatus};
use protocol::{Address, CellId};
use tokio::process::Command;
use tokio::time::{sleep, timeout};

pub(crate) use self::cells::{operate_cells, restore_cells};
pub use self::manifest::{Manifest, Node, Role};
use self::ports::Ports;
use self::process::{Process, Watchdog};
use self::relays::Relays;
pub use self::settings::{FLEET_600, Pacing, SMALL_FLEET, Settings};
pub use self::topology::Topology;
use crate::faults::Firewall;
use crate::http::Http;
use crate::scrape::Metrics;

/// Generous, since a busy two-core machine may be starting several clusters at once.
const START_TIMEOUT: Duration = Duration::from_secs(120);
/// The same limit with a real model, which first tests itself on about a thousand tokens.
const REAL_START_TIMEOUT: Duration = Duration::from_secs(900);
/// How often a start is begun, if other programs take the ports that were chosen.
const START_ATTEMPTS: usize = 4;
const STOP_TIMEOUT: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(50);

/// Running nodes. Dropping this kills them, and so does the death of this process.
pub struct Cluster {
    manifest: Manifest,
    manifest_path: PathBuf,
    processes: Mutex<BTreeMap<String, Process>>,
    start_timeout: Duration,
    relays: Relays,
    /// This and `ports` are `None` for a cluster that was started elsewhere.
    watchdog: Option<Watchdog>,
    ports: Option<Ports>,
}

impl Cluster {
    /// Returns once the cluster serves, its peers have joined, and `cluster.json` is written.
    pub async fn start(settings: &Settings) -> Result<Self> {
        Self::start_rewired(settings, |_| Ok(())).await
    }

    /// Like [`Self::start`], but `rewire` may first change the nodes' commands.
    ///
    /// No reservation stops a program that asks for a port by its number. If one does so before a node listens
    /// there, the start begins again with other ports, and `rewire` is called again.
    pub async fn start_rewired(
        settings: &Settings,
        mut rewire: impl FnMut(&mut [Node]) -> Result<()>,
    ) -> Result<Self> {
        cli::raise_file_limit();
        for _ in 1..START_ATTEMPTS {
            match Self::try_to_start(settings, &mut rewire).await {
                Err(error) if ports::was_taken(&error) => {}
                outcome => return outcome,
            }
        }
        Self::try_to_start(settings, rewire).await
    }

    async fn try_to_start(
        settings: &Settings,
        rewire: impl FnOnce(&mut [Node]) -> Result<()>,
    ) -> Result<Self> {
        let mut layout = layout::lay_out(settings)?;
        rewire(&mut layout.manifest.nodes)?;
        let relays = match settings.topology.round_trip {
            Some(round_trip) => Relays::start(&layout.manifest.nodes, round_trip).await?,
            None => Relays::default(),
        };
        let cluster = Self {
            relays,
            manifest: layout.manifest,
            manifest_path: layout.manifest_path,
            processes: Mutex::default(),
            start_timeout: if settings.model.is_some() {
                REAL_START_TIMEOUT
            } else {
                START_TIMEOUT
            },
            watchdog: Some(Watchdog::start()?),
            ports: Some(layout.ports),
        };
        let outcome = cluster.start_nodes(settings, layout.peers).await;
        if outcome.is_err() {
            // Another attempt needs their folders.
            for name in cluster.manifest.nodes.iter().map(|node| &node.name) {
                cluster.kill(name).await.ok();
            }
        }
        outcome.map(|()| cluster)
    }

    /// `peers` is the number of simulated peers.
    async fn start_nodes(&self, settings: &Settings, peers: usize) -> Result<()> {
        for role in [Role::Anchor, Role::Witness, Role::Directory, Role::Gateway] {
            self.nodes(role).try_for_each(|node| self.spawn(node))?;
        }
        self.starting("the cluster to be founded", self.found()).await??;
        // One at a time, so that the directory numbers them as the manifest does.
        for cell in 0..settings.topology.cells.filter(|_| settings.adds_cells).map_or(0, Into::into)
        {
            let adding = self.operate_cells(CellsRequest::Add(self.anchors_of(Some(cell))));
            self.starting("a cell to be added", adding).await??;
        }
        self.starting("the cluster to serve", self.until_serving()).await?;
        // Peers start last. They would otherwise back off while the anchors refuse them, and a
        // turncoat would count down to its turn before the service had begun.
        self.nodes(Role::Fleet).try_for_each(|node| self.spawn(node))?;
        self.nodes(Role::Peer).try_for_each(|node| self.spawn(node))?;
        self.starting("the peers to join", self.until_joined(peers)).await?;
        self.write_manifest()
    }

    /// A cluster that is already running, here or elsewhere. It can be read, but not stopped.
    pub fn attach(manifest_path: &Path) -> Result<Self> {
        cli::raise_file_limit();
        let manifest = serde_json::from_str(&text_file::read(manifest_path)?)?;
        Ok(Self {
            manifest,
            manifest_path: manifest_path.into(),
            processes: Mutex::default(),
            start_timeout: START_TIMEOUT,
            relays: Relays::default(),
            watchdog: None,
            ports: None,
        })
    }

    /// How to reach the cluster, with each node's latest process id.
    pub fn manifest(&self) -> Manifest {
        let mut manifest = self.manifest.clone();
        let processes = self.processes();
        for node in &mut manifest.nodes {
            node.pid = processes.get(&node.name).map_or(0, Process::pid);
        }
        manifest
    }

    /// Where `cluster.json` is.
    pub fn manifest_path(&self) -> &Path {
        &self.manifest_path
    }

    /// Sends a node a signal: `SIGSTOP` pauses it, for instance, and `SIGCONT` wakes it.
    pub fn signal(&self, name: &str, signal: Signal) -> Result<()> {
        self.process(name)?.signal(signal);
        Ok(())
    }

    /// Kills a node, and returns once it is gone.
    pub async fn kill(&self, name: &str) -> Result<()> {
        self.signal(name, Signal::SIGKILL)?;
        self.until_exited(name).await
    }

    /// Returns once a node's process is gone.
    pub async fn until_exited(&self, name: &str) -> Result<()> {
        self.process(name)?.exited().await;
        Ok(())
    }

    /// Whether the process that this cluster last started for a node still exists.
    pub fn is_running(&self, name: &str) -> bool {
        self.process(name).is_ok_and(|process| process.is_running())
    }

    /// Runs a dead node's command again. Does not wait for it to serve.
    pub fn restart(&self, name: &str) -> Result<()> {
        ensure!(!self.is_running(name), "{name} is still running");
        self.spawn(self.node(name)?)?;
        self.write_manifest()
    }

    /// Kills whatever runs under a node's name, and runs that node's command in its place.
    pub(crate) async fn replace(&self, node: &Node) -> Result<()> {
        self.kill(&node.name).await?;
        self.spawn(node)?;
        self.write_manifest()
    }

    /// Starts an anchor like the first, which joins the others. Does not wait for it to serve.
    pub fn add_anchor(&mut self, id: u32) -> Result<()> {
        let others = self.anchors_of(self.manifest.nodes[0].cell).join(",");
        let ports = self.ports.as_mut().context("this cluster was started elsewhere")?;
        let node = layout::joining_anchor(&self.manifest.nodes[0], id, others, ports)?;
        self.spawn(&node)?;
        self.manifest.nodes.insert(self.nodes(Role::Anchor).count(), node);
        self.write_manifest()
    }

    /// Kills a node, and takes it out of the manifest.
    pub async fn retire(&mut self, name: &str) -> Result<Node> {
        let node = self.node(name)?.clone();
        self.kill(name).await?;
        self.manifest.nodes.retain(|node| node.name != name);
        self.write_manifest().map(|()| node)
    }

    /// Runs `draftmesh anchors VERB` on an anchor, such as `drain`, and waits for it to take effect.
    pub async fn administer(&self, verb: &str, name: &str) -> Result<()> {
        let node = self.node(name)?;
        self.run_anchors(node, verb, &[node.flag("--id").context("it has no --id")?]).await
    }

    /// Runs `draftmesh anchors recover` on the ledger that a node belongs to.
    pub(crate) async fn recover(&self, name: &str) -> Result<()> {
        self.run_anchors(self.node(name)?, "recover", &["--yes", "--never-a-cell"]).await
    }

    async fn run_anchors(&self, node: &Node, verb: &str, arguments: &[&str]) -> Result<()> {
        let secrets = node.flag("--secrets").context("it has no --secrets")?;
        let ledger = self.manifest.nodes.iter().filter(|it| it.flag("--secrets") == Some(secrets));
        let addresses = Vec::from_iter(ledger.filter_map(|it| it.address.as_deref())).join(",");
        let output = Command::new(&node.command[0])
            .args(["anchors", verb, "--wait=1m"])
            .args(arguments)
            // The node may run the previous release, which would refuse this as a flag.
            .env("DRAFTMESH_ANCHORS_REPLIES", "keep")
            .args(["--anchors", &addresses, "--secrets", secrets])
            .output()
            .await?;
        let said = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`anchors {verb}` failed for {}: {said}", node.name);
        Ok(())
    }

    /// Makes a request of the directory as `draftmesh cells` would, until it is answered.
    pub async fn operate_cells(&self, request: CellsRequest) -> Result<ServiceStatus> {
        let (links, directory) = self.directory()?;
        operate_cells(&links, &directory, request).await
    }

    /// Adds or resumes every cell that does not serve, and returns the present number of each.
    pub(crate) async fn restore_cells(&self) -> Result<Vec<CellId>> {
        let Ok((links, directory)) = self.directory() else { return Ok(Vec::new()) };
        let cells = (0..).map(|cell| self.anchors_of(Some(cell))).take_while(|it| !it.is_empty());
        restore_cells(&links, &directory, cells.collect()).await
    }

    /// Drops traffic between nodes, if the topology has a round trip and so has relays.
    pub(crate) fn firewall(&self) -> Firewall {
        self.relays.firewall.clone()
    }

    /// Reads a node's metrics.
    pub async fn scrape(&self, name: &str) -> Result<Metrics> {
        let (url, mut http) = (&self.node(name)?.metrics, Http::default());
        if url.starts_with("https:") {
            let authority = ::secrets::authority_in(&self.manifest.join_token);
            let anchors =
                ToAnchors::new(Arc::new(Tcp), authority.context("join_token is damaged")?);
            http.network = Some(Arc::new(anchors?));
        }
        let text = http.get(url).await;
        Ok(Metrics::parse(&text.with_context(|| format!("cannot read {name}'s metrics"))?))
    }

    /// The metrics of all the nodes of one role that answer, added up.
    pub async fn scrape_all(&self, role: Role) -> Metrics {
        let scrapes = join_all(self.nodes(role).map(|node| self.scrape(&node.name))).await;
        scrapes.into_iter().flatten().fold(Metrics::default(), |sum, one| sum.plus(&one))
    }

    /// Returns once every anchor and every gateway serves, and any witness or directory is up to date.
    pub async fn until_serving(&self) {
        for (role, metric) in [
            (Role::Anchor, "draftmesh_serving"),
            (Role::Witness, "draftmesh_witness_ready"),
            (Role::Directory, "draftmesh_directory_ready"),
        ] {
            while self.scrape_all(role).await.sum(metric) < self.nodes(role).count() as f64 {
                sleep(POLL).await;
            }
        }
        for url in &self.manifest.urls {
            while Http::default().get(&format!("{url}/health?for=new")).await.is_err() {
                sleep(POLL).await;
            }
        }
    }

    /// Waits until one of the running nodes exits, and describes its death.
    pub async fn next_death(&self) -> String {
        let mut running = self.processes().clone();
        running.retain(|_, process| process.is_running());
        first_death(running).await
    }

    /// Asks every node to stop, and kills those that linger.
    pub async fn stop(&self) {
        let processes: Vec<Process> = self.processes().values().cloned().collect();
        for signal in [Signal::SIGTERM, Signal::SIGKILL] {
            processes.iter().for_each(|process| process.signal(signal));
            let _ = timeout(STOP_TIMEOUT, join_all(processes.iter().map(Process::exited))).await;
        }
        let _ = fs::remove_file(&self.manifest_path);
    }

    /// Founds each ledger through its first node. The nodes of one ledger share a secrets folder.
    async fn found(&self) -> Result<()> {
        let nodes = self.manifest.nodes.iter().rev();
        let ledgers = nodes.filter_map(|node| node.flag("--secrets").zip(node.address.as_ref()));
        let ledgers = BTreeMap::from_iter(ledgers).into_iter();
        let foundings = Vec::from_iter(ledgers.map(|(folder, node)| secrets::found(folder, node)));
        try_join_all(foundings).await.map(drop)
    }

    async fn until_joined(&self, simulated: usize) {
        let real = self.nodes(Role::Peer).count();
        let counted = async |role, metric, peers| {
            while self.scrape_all(role).await.sum(metric) < peers as f64 {
                sleep(POLL).await;
            }
        };
        counted(Role::Fleet, "draftmesh_fleet_peers_joined", simulated).await;
        counted(Role::Peer, "draftmesh_peer_joined", real).await;
        // Wait a little for the anchors' gauges to show the peers. They may never show them all,
        // since some hostile peers leave as fast as they join.
        let _ =
            timeout(20 * POLL, counted(Role::Anchor, "draftmesh_peers", simulated + real)).await;
    }

    async fn starting<T>(&self, awaited: &str, condition: impl Future<Output = T>) -> Result<T> {
        let started = self.processes().clone();
        let limit = self.start_timeout;
        tokio::select! {
            outcome = condition => Ok(outcome),
            death = first_death(started) => bail!("{death}"),
            () = sleep(limit) => {
                let logs = self.manifest_path.with_file_name("logs");
                bail!("waited {limit:?} for {awaited}; see the logs in {}", logs.display())
            }
        }
    }

    pub(crate) fn spawn(&self, node: &Node) -> Result<()> {
        let watchdog = self.watchdog.as_ref().context("this cluster was started elsewhere")?;
        let process = Process::start(node, watchdog)?;
        self.processes().insert(node.name.clone(), process);
        Ok(())
    }

    /// Tools read this file as soon as it appears, so it must appear whole.
    fn write_manifest(&self) -> Result<()> {
        let manifest = serde_json::to_string_pretty(&self.manifest())?;
        Ok(::secrets::write_private(&self.manifest_path, &manifest)?)
    }

    fn directory(&self) -> Result<(Links, Vec<Address>)> {
        let folder = self.nodes(Role::Directory).find_map(|node| node.flag("--secrets"));
        let links = secrets::links(folder.context("this cluster has no directory")?)?;
        Ok((links, self.nodes(Role::Directory).filter_map(|node| node.address.clone()).collect()))
    }

    fn anchors_of(&self, cell: Option<usize>) -> Vec<Address> {
        let anchors = self.nodes(Role::Anchor).filter(|node| node.cell == cell);
        anchors.filter_map(|node| node.address.clone()).collect()
    }

    fn nodes(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.manifest.nodes.iter().filter(move |node| node.role == role)
    }

    fn node(&self, name: &str) -> Result<&Node> {
        let node = self.manifest.nodes.iter().find(|node| node.name == name);
        node.with_context(|| format!("no node is named {name}"))
    }

    fn process(&self, name: &str) -> Result<Process> {
        self.processes().get(name).cloned().with_context(|| format!("no node is named {name}"))
    }

    fn processes(&self) -> MutexGuard<'_, BTreeMap<String, Process>> {
        self.processes.lock().expect("nothing panics while holding this")
    }
}

async fn first_death(processes: BTreeMap<String, Process>) -> String {
    if processes.is_empty() {
        return std::future::pending().await;
    }
    select_all(processes.values().map(|process| Box::pin(process.describe_exit()))).await.0
}
