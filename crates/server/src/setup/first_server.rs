//! What `draftmesh init` and `restore` share: they set up this server, invite the others, and found a
//! cluster with them.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cli::drafters::Share;
use cli::models::WeightsFormat;
use futures::future::join_all;
use link::Links;
use protocol::maintenance::Request;
use protocol::{Address, AnchorId, ClusterId};
use secrets::{ServerFingerprint, ServerKey};
use toml::Table;

use super::environment;
use super::installation::{self, Installation, LINK_PORT, addresses};
use super::invitation::{self, Invitation};
use super::machine::{self, Machine};
use super::sites::Priority;
use super::waiting::{self, await_anchor};
use super::witness::{self, Declining};
use crate::maintenance::{Session, retrying};
use crate::models;

/// What an operator must know before running a pilot on one server.
pub(crate) const NO_STANDBY: &str = "one server has no standby: while it is down nothing is served, \
    and if its disk is lost, so are replies that patrons have seen";

/// The flags that describe a new cluster.
#[derive(clap::Args)]
pub(super) struct FirstServer {
    /// Every server, this one first, by names that servers and terminals can all resolve
    #[arg(required = true, value_name = "SERVER")]
    pub servers: Vec<Machine>,
    // One server is enough with this, and its `init` took 4 s. It is off because a lost disk then
    // loses tokens that clients have seen. Turn it on for a pilot. See journal/operating.md.
    /// Run a pilot on one server, although its tokens have no standby. `draftmesh invite` adds more later
    #[arg(long)]
    pub no_standby: bool,
    /// One more machine, which may be small, that only keeps the ledger and votes. With three servers,
    /// any three of the four then serve after a power cut
    #[arg(long, value_name = "NAME", conflicts_with = "no_standby")]
    witness: Option<Machine>,
    #[command(flatten)]
    declining: Declining,
    #[command(flatten)]
    priority: Priority,
    /// The model that answers. docs/real-models.md says which ones work
    #[arg(long, required_unless_present = "stand_in", value_name = "MODEL")]
    pub model: Option<PathBuf>,
    /// The format to which --model's safetensors are converted. A GGUF file keeps its own [default: by the
    /// model's size; for `restore`, what the backup records]
    #[arg(long, value_name = "FORMAT", value_enum)]
    pub weights_format: Option<WeightsFormat>,
    // No model's file is needed with this. It is off because the answers are nonsense. Turn it on
    // to try the installation. The gain was not measured. See journal/stand-in.md.
    /// Run the stand-in model instead, whose answers are nonsense
    #[arg(long, conflicts_with_all = ["model", "draft_model"])]
    stand_in: bool,
    /// A much smaller model, for terminals to draft with. Give up to four
    #[arg(long, value_name = "MODEL")]
    pub draft_model: Vec<PathBuf>,
    /// What terminals may fetch of --model itself, to draft with. Anyone who uses a terminal can then
    /// copy it [default: all if anyone could download the model from the hub, and otherwise none; for
    /// `restore`, any choice that the backup has]
    #[arg(long, value_name = "WHAT")]
    pub share_model: Option<Share>,
    /// The digest of --model, if anyone could download it.
    #[arg(skip)]
    public_model: Option<String>,
    #[command(flatten)]
    pub inviting: Inviting,
}

#[derive(clap::Args)]
pub(super) struct Inviting {
    /// Where `draftmesh join` reaches this command, while it runs
    #[arg(long, default_value = "0.0.0.0:7404", value_name = "ADDR")]
    pub listen: SocketAddr,
    #[command(flatten)]
    pub installation: Installation,
}

impl FirstServer {
    /// Downloads or converts the models that need it. The other servers get the files from this one.
    pub(super) fn resolve_models(&mut self) -> Result<()> {
        let given = self.model.clone();
        match (self.weights_format, &mut self.model) {
            (Some(format), model) => cli::models::resolve_as("--model", model, format, 1)?,
            (None, Some(model)) => drop(cli::defaults::convert(model, 1)?),
            (None, None) => {}
        }
        if self.share_model.is_none() && given.as_deref().is_some_and(cli::drafters::is_public) {
            self.public_model = self.model.as_deref().and_then(cli::drafters::shareable_digest);
        }
        cli::drafters::resolve("--draft-model", &mut self.draft_model, self.model.as_deref())
    }

    /// The servers, and then any witness.
    pub(super) fn machines(&self) -> Vec<Machine> {
        self.servers.iter().chain(&self.witness).cloned().collect()
    }

    /// Checks the models before anything is written, since a bad model would otherwise show only in
    /// the services' logs.
    pub(super) fn check(&self) -> Result<()> {
        machine::check_founders(&self.machines())?;
        if self.witness.is_some() {
            let sites = self.machines().into_iter().map(|it| it.site.unwrap_or_default());
            self.priority.check(&[], &Vec::from_iter(sites))?;
        }
        ensure!(
            self.servers.len() > 1 || self.no_standby,
            "{NO_STANDBY}. Name three servers, or accept that for a pilot with --no-standby"
        );
        ensure!(self.servers.len() == 1 || !self.no_standby, "--no-standby is only for one server");
        check_resolves(&self.servers[0].name)?;
        if self.servers.len() == witness::SERVERS && self.witness.is_none() {
            self.declining.check("Name any small fourth machine with --witness NAME")?;
        }
        models::check_drafters(self.model.as_deref(), &self.draft_model)
    }

    /// Makes the folders, and copies the models.
    pub(super) fn prepare(&self) -> Result<()> {
        let here = &self.inviting.installation;
        here.prepare()?;
        here.add_models(&models::files(self.model.as_deref(), &self.draft_model)?)?;
        here.prepare_secrets()
    }

    /// Records --share-model in `settings`, and tells the operator if that gives out the weights.
    fn with_sharing(&self, mut settings: Table) -> Table {
        let anchor = settings.get_mut("anchor").and_then(toml::Value::as_table_mut);
        let (name, value) = match (self.share_model, &self.public_model) {
            (Some(share), _) => ("share-model", share.to_string()),
            // This holds only for these weights, so a later model is not given out by default.
            (None, Some(digest)) => ("public-model", digest.clone()),
            (None, None) => return settings,
        };
        if let Some(anchor) = anchor {
            anchor.insert(name.into(), value.into());
            let share = anchor.get("share-model").and_then(toml::Value::as_str);
            if share != Some("none") && self.model.is_some() {
                println!(
                    "Terminals may fetch the model's weights, to draft with. To keep them on the \
                     servers, set `share-model = \"none\"` before you install any terminal.\n"
                );
            }
        }
        settings
    }

    /// Starts this server with `settings` and the secrets that it has by now, and waits for the others to join.
    pub(super) async fn start(&self, settings: &Table) -> Result<()> {
        let Inviting { listen, installation: here } = &self.inviting;
        let (servers, secrets) = (&self.servers, here.secrets());
        let anchors = &addresses(servers, LINK_PORT);
        secrets.set_anchors(anchors)?;
        let settings = &self.with_sharing(settings.clone());
        // A mistyped privacy level would otherwise show only in the services' logs.
        environment::settings_to_pass_on(here, settings)?;
        if self.no_standby {
            println!("Warning: {NO_STANDBY}.\n");
            // A lone anchor founds its cluster by itself, and lets others join only if that has an id.
            secrets.set_cluster(secrets.cluster()?.unwrap_or(ClusterId(rand::random())))?;
        }
        secrets.pin([(anchors[0].clone(), own_fingerprint(&here.data())?)].into())?;
        // Last, since a container that is waiting for its settings starts as soon as they are there.
        here.write_settings(settings)?;
        here.start()?;
        // A witness is not among the founders. It joins them once they serve.
        let machines = self.machines();
        let others = (1..).zip(&machines[1..]).map(|(id, server)| {
            Invitation::new(server.name.clone(), move |own| {
                let settings = installation::settings_for(own, server, AnchorId(id), anchors);
                match (id as usize) < servers.len() {
                    true => settings,
                    false => installation::with_no_model("witness", settings, &servers[0].name),
                }
            })
        });
        if !self.no_standby {
            let others = others.collect::<Result<_>>()?;
            invitation::hand_out(here, *listen, &servers[0].name, others, None).await?;
        }
        println!(
            "Waiting for the anchors to load the model. {} shows how far they are.",
            here.log()
        );
        Ok(())
    }

    /// Founds the cluster, unless that has been done, and returns once it serves.
    pub(super) async fn found(&self, links: &Links) -> Result<ClusterId> {
        let anchors = addresses(&self.servers, LINK_PORT);
        if self.no_standby {
            // An order would be refused by an anchor that has a cluster's id and has not yet begun its ledger.
            let found = await_anchor(links, &anchors[0], |found| found.serving).await?;
            return found.cluster.context("the anchor did not name its cluster");
        }
        waiting::found(links, &anchors, &self.inviting.installation.secrets()).await
    }

    /// Has every machine record the `cluster` that it is in, and calls `announce`.
    pub(super) async fn finish(
        &self,
        links: &Links,
        cluster: ClusterId,
        announce: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        if self.no_standby {
            return announce();
        }
        let members = addresses(&self.machines(), LINK_PORT);
        let records = join_all(members.iter().map(|it| record_cluster(links, it, cluster))).await;
        // The cluster exists, so this command cannot be run again to show the keys.
        announce()?;
        let failed = members.iter().zip(records).filter_map(|(at, it)| Some((at, it.err()?)));
        let failures = Vec::from_iter(failed.map(|(at, error)| {
            format!("{error:#}\nWrite {cluster} in /etc/draftmesh/secrets/cluster-id for {at}.")
        }));
        ensure!(failures.is_empty(), "{}", failures.join("\n"));
        for witness in &members[self.servers.len()..] {
            await_anchor(links, witness, |found| found.serving).await?;
            println!("The witness at {witness} is up to date.");
        }
        Ok(())
    }
}

/// Has an anchor record its cluster's id. A founding waits only for the voters, so any other anchor
/// may still be loading its model.
pub(super) async fn record_cluster(
    links: &Links,
    anchor: &Address,
    cluster: ClusterId,
) -> Result<()> {
    if Session::open(links, anchor).await.is_err() {
        println!("Still waiting for {anchor}.");
        await_anchor(links, anchor, |_| true).await?;
    }
    let request = Request::RecordCluster(cluster);
    retrying(async || Session::open(links, anchor).await?.ask(&request).await).await.map(drop)
}

/// Gives this server a key, unless it has one. An anchor that an earlier run started may be using that.
fn own_fingerprint(data: &Path) -> Result<ServerFingerprint> {
    ServerFingerprint::read(data).or_else(|_| {
        let (key, fingerprint) = ServerKey::generate()?;
        key.save(data)?;
        Ok(fingerprint)
    })
}

/// A mistyped name would otherwise go into the ledger, and show only as a long wait.
pub(super) fn check_resolves(server: &str) -> Result<()> {
    let found = (server, LINK_PORT).to_socket_addrs().map(drop);
    found.with_context(|| format!("cannot resolve {server}; correct the name, or add it to DNS"))
}
