//! From settings to folders, ports and the command line of every node.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cost::Cost;

use super::ports::{Ports, probe};
use super::secrets::Issued;
use super::{Manifest, Node, Pacing, Role, Settings, secrets};
use crate::fleet::Fleet;

/// Enough processes that simulated peers do not queue behind one another.
const PEERS_PER_PROCESS: usize = 300;

/// The name of the witness's folder.
const WITNESS: &str = "witness";

/// A cluster that is ready to start.
pub(super) struct Layout {
    pub(super) manifest: Manifest,
    pub(super) manifest_path: PathBuf,
    /// How many simulated peers there are.
    pub(super) peers: usize,
    /// Where anchor 0 listens for other anchors.
    pub(super) first_anchor: String,
    pub(super) ports: Ports,
}

pub(super) fn lay_out(settings: &Settings) -> Result<Layout> {
    ensure!(settings.anchors > 0, "--anchors must be at least 1");
    ensure!(settings.anchors > 1 || !settings.witness, "--witness needs at least two anchors");
    ensure!(settings.gateways > 0, "--gateways must be at least 1");
    fs::create_dir_all(settings.data.join("logs"))
        .with_context(|| format!("--data: cannot write in {}", settings.data.display()))?;
    let data = absolute("--data", &settings.data)?;
    // A witness is one of the founders, so it is in every run of a cluster or in none.
    let had_witness = settings.data.join(WITNESS).exists();
    let has_witness = had_witness || settings.witness;
    ensure!(
        has_witness == had_witness || !settings.data.join("anchor-0").exists(),
        "--witness: the cluster in {data} was founded without one; choose another --data"
    );
    let mut ports = Ports::claim(Path::new(&data))?;
    let Issued { api_keys, operator_key, join_token } =
        secrets::ensure(&settings.data, settings.listen.ip())?;
    let manifest_path = Path::new(&data).join("cluster.json");
    let _ = fs::remove_file(&manifest_path);

    let corpus = settings.corpus.as_deref().map(|path| absolute("--corpus", path)).transpose()?;
    let model = settings.model.as_deref().map(|path| absolute("--model", path)).transpose()?;
    let mut models = repeated("--model", settings.model.as_slice())?;
    models.extend(repeated("--draft-model", &settings.draft_models)?);
    let mut plan = Plan {
        settings,
        program: absolute("the program", &settings.program)?,
        corpus: corpus.map_or_else(Vec::new, |path| vec!["--corpus".into(), path]),
        data,
        links: ports.take_many(settings.anchors)?,
        peer_addresses: ports.take_many(settings.anchors)?,
        witness_link: ports.take_many(has_witness.into())?.pop(),
        ports,
        nodes: Vec::new(),
    };
    plan.add_anchors(&models)?;
    plan.add_witness()?;
    let urls = plan.add_gateways()?;
    let peers = settings.fleet.as_deref().map_or(Ok(0), |fleet| plan.add_fleet(fleet))?;
    plan.add_real_peers()?;

    let manifest = Manifest {
        url: urls[0].clone(),
        urls,
        api_key: api_keys[0].clone(),
        api_keys,
        operator_key,
        join_token,
        model: model::name(model.as_deref().map(Path::new)),
        nodes: plan.nodes,
    };
    Ok(Layout {
        manifest,
        manifest_path,
        peers,
        first_anchor: plan.links[0].clone(),
        ports: plan.ports,
    })
}

struct Plan<'a> {
    settings: &'a Settings,
    program: String,
    data: String,
    /// The `--corpus` flag, or nothing.
    corpus: Vec<String>,
    /// Where each anchor listens for gateways and other anchors.
    links: Vec<String>,
    /// Where each anchor listens for peers.
    peer_addresses: Vec<String>,
    /// Where the witness listens, if there is one.
    witness_link: Option<String>,
    ports: Ports,
    nodes: Vec<Node>,
}

impl Plan<'_> {
    fn add_anchors(&mut self, models: &[String]) -> Result<()> {
        let Settings { anchors, cost, pacing, anchor_flags, .. } = self.settings;
        let cost = match Cost::named(cost) {
            Some(_) => cost.clone(),
            None => absolute("--cost is reference, fast, compute-bound, free or a file", cost)?,
        };
        for id in 0..*anchors {
            let data = format!("{}/anchor-{id}", self.data);
            let mut flags = flags([
                ("--id", id.to_string()),
                ("--anchors", self.founders()),
                ("--listen", self.links[id].clone()),
                ("--peer-listen", self.peer_addresses[id].clone()),
                ("--data", data.clone()),
                ("--secrets", format!("{}/secrets", self.data)),
                ("--cost", cost.clone()),
                ("--pacing", if *pacing == Pacing::Spin { "spin" } else { "sleep" }.into()),
            ]);
            flags.extend(self.corpus.iter().chain(anchor_flags).chain(models).cloned());
            flags.extend((*anchors == 1).then(|| "--no-standby".into()));
            self.add(Role::Anchor, id, flags)?.data = Some(data.into());
        }
        Ok(())
    }

    /// The value of every founder's `--anchors`.
    fn founders(&self) -> String {
        let links = self.links.iter().chain(&self.witness_link).enumerate();
        Vec::from_iter(links.map(|(id, link)| format!("{id}={link}"))).join(",")
    }

    fn add_witness(&mut self) -> Result<()> {
        let Some(link) = self.witness_link.clone() else { return Ok(()) };
        let data = format!("{}/{WITNESS}", self.data);
        let mut flags = flags([
            ("--id", self.settings.anchors.to_string()),
            ("--anchors", self.founders()),
            ("--listen", link),
            ("--data", data.clone()),
            ("--secrets", format!("{}/secrets", self.data)),
        ]);
        flags.push("--witness".into());
        self.add(Role::Witness, self.settings.anchors, flags)?.data = Some(data.into());
        Ok(())
    }

    /// Returns their URLs.
    fn add_gateways(&mut self) -> Result<Vec<String>> {
        let mut urls = Vec::new();
        for number in 0..self.settings.gateways {
            let mut listen = self.settings.listen;
            listen.set_port(match listen.port() {
                0 => self.ports.take()?.port(),
                first => u16::try_from(usize::from(first) + number).context("--listen")?,
            });
            // Check that the port is free. Otherwise whatever holds it might answer the gateway's
            // health check.
            probe(listen).with_context(|| {
                format!("--listen: cannot use {listen}; choose another port, or 0 for a free one")
            })?;
            let mut flags = flags([
                ("--anchors", self.links.join(",")),
                ("--listen", listen.to_string()),
                ("--secrets", format!("{}/secrets", self.data)),
            ]);
            // Let patrons in only on loopback, so that a trial does not offer the service to a
            // whole network.
            flags.extend(listen.ip().is_loopback().then(|| "--patrons".into()));
            flags.push("--allow-origins=localhost".into());
            self.add(Role::Gateway, number, flags)?;
            if listen.ip().is_unspecified() {
                listen = SocketAddr::from((Ipv4Addr::LOCALHOST, listen.port()));
            }
            urls.push(format!("http://{listen}"));
        }
        Ok(urls)
    }

    /// Returns how many peers the fleet has.
    fn add_fleet(&mut self, fleet: &str) -> Result<usize> {
        let peers = Fleet::parse(fleet).context("--fleet")?.size();
        let file = format!("{}/fleet.json", self.data);
        fs::write(&file, fleet)?;
        let shards = peers.div_ceil(PEERS_PER_PROCESS);
        for shard in 0..shards {
            let mut flags = flags([
                ("--fleet", file.clone()),
                ("--join", self.peer_addresses.join(",")),
                ("--join-token-file", format!("{}/issued/join-token", self.data)),
                ("--shard", format!("{shard}/{shards}")),
                ("--seed", self.settings.seed.to_string()),
            ]);
            flags.extend(self.corpus.iter().cloned());
            self.add(Role::Fleet, shard, flags)?;
        }
        Ok(peers)
    }

    fn add_real_peers(&mut self) -> Result<()> {
        for number in 0..self.settings.real_peers {
            let mut flags = flags([
                ("--join", self.peer_addresses.join(",")),
                ("--join-token-file", format!("{}/issued/join-token", self.data)),
                ("--threads", self.settings.peer_threads.to_string()),
                ("--name", format!("peer-{number}")),
            ]);
            flags.extend(repeated("--model", &self.settings.peer_models)?);
            self.add(Role::Peer, number, flags)?;
        }
        Ok(())
    }

    fn add(&mut self, role: Role, number: usize, flags: Vec<String>) -> Result<&mut Node> {
        let subcommand = match role {
            Role::Anchor | Role::Witness => "anchor",
            Role::Gateway => "gateway",
            Role::Fleet => "fleet",
            Role::Peer => "peer",
        };
        let name = format!("{subcommand}-{number}");
        let metrics = self.ports.take()?;
        let mut command = vec![self.program.clone(), subcommand.into()];
        command.extend(flags);
        command.extend(["--metrics-listen".into(), metrics.to_string()]);
        Ok(self.nodes.push_mut(Node {
            role,
            pid: 0,
            data: None,
            log: format!("{}/logs/{name}.log", self.data).into(),
            metrics: format!("http://{metrics}/metrics"),
            name,
            command,
        }))
    }
}

/// An anchor with the settings of `like`, which joins the anchors at `others`.
pub(super) fn joining_anchor(
    like: &Node,
    id: u32,
    others: String,
    ports: &mut Ports,
) -> Result<Node> {
    let name = format!("anchor-{id}");
    let data = like.data.as_ref().context("an anchor has a data folder")?.with_file_name(&name);
    let [link, door, metrics] = ports.take_many(3)?.try_into().expect("three were taken");
    let mut node = Node {
        log: like.log.with_file_name(format!("{name}.log")),
        metrics: format!("http://{metrics}/metrics"),
        data: Some(data.clone()),
        name,
        ..like.clone()
    };
    if let Some(at) = node.command.iter().position(|word| word == "--anchors") {
        node.command.splice(at..at + 2, ["--join", "", "--address", ""].map(String::from));
    }
    let values = [
        ("--id", id.to_string()),
        ("--join", others),
        ("--address", link.clone()),
        ("--listen", link),
        ("--peer-listen", door),
        ("--metrics-listen", metrics),
        ("--data", data.display().to_string()),
    ];
    for (flag, value) in values {
        *node.flag_mut(flag).with_context(|| format!("{} has no {flag}", like.name))? = value;
    }
    Ok(node)
}

fn flags<const N: usize>(pairs: [(&str, String); N]) -> Vec<String> {
    pairs.into_iter().flat_map(|(flag, value)| [flag.into(), value]).collect()
}

/// `flag`, once for each of `files`.
fn repeated(flag: &str, files: &[PathBuf]) -> Result<Vec<String>> {
    let pairs = files.iter().map(|file| Ok([flag.into(), absolute(flag, file)?]));
    Ok(pairs.collect::<Result<Vec<_>>>()?.concat())
}

/// A node's command may be run from any folder, so it holds no relative path.
fn absolute(setting: &str, path: impl AsRef<Path>) -> Result<String> {
    let path = path.as_ref();
    // A link in the hub's cache leads to a file that is named by its digest. Only the link has the
    // model's name, and its other parts beside it.
    let found = path.canonicalize().and_then(|found| match found.extension() == path.extension() {
        true => Ok(found),
        false => std::path::absolute(path),
    });
    let found = found.with_context(|| format!("{setting}: cannot find {}", path.display()))?;
    Ok(found.to_str().with_context(|| format!("{setting}: the path must be UTF-8"))?.into())
}
