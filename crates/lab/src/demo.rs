//! The demo page that `up` serves, and what its buttons do to the cluster.
//!
//! The page is an ordinary client of two clusters: the mesh, and a baseline that has one anchor and
//! no drafts. It times their replies itself. Until it is opened, the demo is one listening socket.

mod evening;
mod routes;

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::{Mutex, OnceCell, watch};
use tokio::time::{sleep, timeout};

use self::evening::{Evening, Tallies};
use crate::cluster::{Cluster, Node, Role, Settings, Signal, Topology};

/// How long to allow for the anchors' count of their peers to catch up.
const PEER_COUNT_LAG: Duration = Duration::from_millis(300);
const JOIN_TIMEOUT: Duration = Duration::from_secs(20);
/// A reply of this length is enough for new peers to finish their trials.
const WARM_UP_TOKENS: u32 = 120;
const WARM_UP_TIMEOUT: Duration = Duration::from_secs(5);

/// The demo of one cluster.
pub(crate) struct Demo {
    mesh: Arc<Cluster>,
    settings: Settings,
    /// Started by the first race.
    baseline: OnceCell<Cluster>,
    /// Held for the whole of an action, so that actions run one at a time.
    evening: Mutex<Option<Evening>>,
    conditions: watch::Sender<Conditions>,
    /// Only whoever reads the output of `up` has this, and every request to the API needs it.
    token: String,
    address: SocketAddr,
}

/// What the buttons have done so far.
#[derive(Clone, Default, Serialize)]
struct Conditions {
    /// An action is under way.
    busy: bool,
    lying: bool,
    /// Set while the evening's patrons are asking.
    patrons: Option<Tallies>,
}

/// What a button asks for.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Action {
    StartBaseline,
    StartEvening,
    EndEvening,
    StartLying,
    EndLying,
    Kill(u32),
    Restart(u32),
}

impl Demo {
    /// Serves the page in the background. It listens on loopback alone, wherever the gateways do.
    pub(crate) async fn start(mesh: Arc<Cluster>, settings: Settings) -> Result<Arc<Self>> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let demo = Arc::new(Self {
            mesh,
            settings,
            baseline: OnceCell::new(),
            evening: Mutex::default(),
            conditions: watch::Sender::default(),
            token: format!("{:032x}", rand::random::<u128>()),
            address: listener.local_addr()?,
        });
        tokio::spawn(axum::serve(listener, routes::router(demo.clone())).into_future());
        Ok(demo)
    }

    /// The page's address. A browser sends the part after `#` to no server, and in no `Referer`.
    pub(crate) fn url(&self) -> String {
        format!("http://{}/#{}", self.address, self.token)
    }

    /// Waits for the death of a node that no button killed, and describes it.
    pub(crate) async fn next_accident(&self) -> String {
        let mut conditions = self.conditions.subscribe();
        loop {
            drop(conditions.wait_for(|it| !it.busy).await);
            tokio::select! {
                biased;
                _ = conditions.changed() => {}
                death = self.mesh.next_death() => return death,
            }
        }
    }

    /// Stops the processes of both clusters.
    pub(crate) async fn stop(&self) {
        let clusters = [Some(&*self.mesh), self.baseline.get()];
        futures::future::join_all(clusters.into_iter().flatten().map(Cluster::stop)).await;
    }

    /// What is real and what is simulated, and how the buttons stand.
    fn describe(&self) -> Value {
        let Settings { fleet, cost, model, real_peers, .. } = &self.settings;
        let (manifest, (patrons, peers)) = (self.mesh.manifest(), Evening::size(&self.settings));
        json!({
            "url": manifest.url,
            "model": manifest.model,
            "real_model": model.is_some(),
            "charged": charged(cost),
            "anchors_per_cell": self.settings.anchors,
            "simulated_peers": fleet.is_some(),
            "real_peers": real_peers,
            "evening": {"patrons": patrons, "peers": peers},
            "conditions": *self.conditions.borrow(),
        })
    }

    async fn act(&self, action: Action) -> Result<()> {
        let mut evening = self.evening.lock().await;
        self.conditions.send_modify(|it| it.busy = true);
        let outcome = match action {
            Action::StartBaseline => self.baseline().await.map(drop),
            Action::StartEvening => self.start_evening(&mut evening).await,
            Action::EndEvening => self.end_evening(&mut evening).await,
            Action::StartLying => self.start_lying(evening.as_ref()).await,
            Action::EndLying => self.end_lying(evening.as_ref()).await,
            Action::Kill(anchor) => self.kill(anchor).await,
            Action::Restart(anchor) => self.mesh.restart(&format!("anchor-{anchor}")),
        };
        self.conditions.send_modify(|it| it.busy = false);
        outcome
    }

    /// One anchor with the same model and costs, no peers, and no draft model of its own.
    async fn baseline(&self) -> Result<&Cluster> {
        let flags = self.settings.anchor_flags.chunks(2).filter(|flag| flag[0] != "--policy");
        let no_drafts = ["--policy", r#"{"self_draft": false}"#].map(String::from);
        let settings = Settings {
            data: self.settings.data.join("baseline"),
            anchors: 1,
            witness: false,
            topology: Topology::default(),
            gateways: 1,
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            fleet: None,
            draft_models: Vec::new(),
            real_peers: 0,
            anchor_flags: flags.flatten().cloned().chain(no_drafts).collect(),
            ..self.settings.clone()
        };
        let start = async || {
            let _ = std::fs::remove_dir_all(&settings.data);
            let (baseline, ()) = tokio::join!(Cluster::start(&settings), self.warm_up());
            baseline.context("cannot start the anchor with no drafts")
        };
        self.baseline.get_or_try_init(start).await
    }

    /// Asks for one reply for each anchor. An anchor relies on a new peer only after a trial on a
    /// real chat, so the first race would otherwise show little but the anchor's own drafts. A real
    /// model could keep the visitor waiting for these replies, so only the stand-in is asked.
    async fn warm_up(&self) {
        if self.settings.model.is_some() {
            return;
        }
        let replies = (0..self.settings.all_anchors()).map(|number| {
            let messages = [json!({"role": "user", "content": format!("Hello, {number}.")})];
            let request = json!({"model": "default", "messages": messages,
                                 "max_tokens": WARM_UP_TOKENS, "ignore_eos": true});
            routes::ask(Some(&self.mesh), request.to_string())
        });
        let _ = timeout(WARM_UP_TIMEOUT, futures::future::join_all(replies)).await;
    }

    async fn start_evening(&self, evening: &mut Option<Evening>) -> Result<()> {
        ensure!(evening.is_none(), "the evening has already begun");
        let (baseline, before) = (self.baseline().await?, self.peers_joined().await);
        let begun = evening.insert(Evening::start(&self.mesh, baseline, &self.settings)?);
        self.conditions.send_modify(|it| it.patrons = Some(begun.tallies.clone()));
        self.until_joined(before + Evening::size(&self.settings).1 as f64).await;
        if self.conditions.borrow().lying {
            self.start_lying(Some(begun)).await?;
        }
        Ok(())
    }

    async fn end_evening(&self, evening: &mut Option<Evening>) -> Result<()> {
        let fleets = evening.take().map_or_else(Vec::new, |evening| evening.fleets);
        self.conditions.send_modify(|it| it.patrons = None);
        for fleet in fleets {
            self.mesh.kill(&fleet.name).await?;
        }
        Ok(())
    }

    /// Makes every peer lie. Simulated peers keep their connections, and whatever trust they have
    /// earned. The real peer has no code for lying, so each one's process is replaced by the lab's
    /// `liar`.
    async fn start_lying(&self, evening: Option<&Evening>) -> Result<()> {
        self.conditions.send_modify(|it| it.lying = true);
        for mut node in self.peer_processes(evening) {
            if node.role == Role::Fleet {
                self.mesh.signal(&node.name, Signal::SIGUSR1)?;
            } else {
                let lab = cli::sibling("draftmesh-lab")?.display().to_string();
                node.command.splice(..2, [lab, "liar".into()]);
                self.mesh.replace(&node).await?;
            }
        }
        Ok(())
    }

    /// A liar stays in quarantine for minutes, so the honest peers are new processes.
    async fn end_lying(&self, evening: Option<&Evening>) -> Result<()> {
        let before = self.peers_joined().await;
        for node in self.peer_processes(evening) {
            self.mesh.replace(&node).await?;
        }
        self.conditions.send_modify(|it| it.lying = false);
        self.until_joined(before).await;
        Ok(())
    }

    async fn kill(&self, anchor: u32) -> Result<()> {
        let serving = self.mesh.scrape_all(Role::Anchor).await.sum("draftmesh_serving") as usize;
        ensure!(
            serving == self.settings.all_anchors() && self.settings.anchors >= 3,
            "an anchor is killed only while all are serving, and there are three or more"
        );
        self.mesh.kill(&format!("anchor-{anchor}")).await
    }

    fn peer_processes(&self, evening: Option<&Evening>) -> Vec<Node> {
        let mut nodes = self.mesh.manifest().nodes;
        nodes.retain(|node| matches!(node.role, Role::Fleet | Role::Peer));
        nodes.extend(evening.iter().flat_map(|evening| evening.fleets.clone()));
        nodes
    }

    async fn peers_joined(&self) -> f64 {
        self.mesh.scrape_all(Role::Anchor).await.sum("draftmesh_peers")
    }

    /// Waits for most of `peers`, since some are always leaving. A fleet that has begun to join is
    /// also ready for its signal.
    async fn until_joined(&self, peers: f64) {
        let joining = async {
            sleep(PEER_COUNT_LAG).await;
            while self.peers_joined().await < 0.8 * peers {
                sleep(PEER_COUNT_LAG).await;
            }
        };
        let _ = timeout(JOIN_TIMEOUT, joining).await;
    }
}

/// What a cost profile slows the model to, in words, unless it charges nothing.
fn charged(cost: &str) -> Option<String> {
    let file =
        std::fs::read(cost).ok().and_then(|json| serde_json::from_slice::<Value>(&json).ok());
    match (cost, file.as_ref().and_then(|file| file["speed_of"].as_str())) {
        ("free", _) => None,
        ("reference", _) => Some("the speed of an 8B model on a GPU".into()),
        (_, Some(model)) => Some(format!("the speed of {model}")),
        (_, None) => Some(format!("the costs of the profile “{cost}”")),
    }
}
