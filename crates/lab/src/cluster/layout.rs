//! From settings to folders, ports and the command line of every node.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cost::Cost;

use super::ports::{Ports, probe};
use super::secrets::Issued;
use super::{Manifest, Node, Pacing, Role, Settings, cells, secrets};
use crate::faults::DIRECTORY_NODES;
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
    pub(super) ports: Ports,
}

pub(super) fn lay_out(settings: &Settings) -> Result<Layout> {
    ensure!(settings.anchors > 0, "--anchors must be at least 1");
    ensure!(settings.anchors > 1 || !settings.witness, "--witness needs at least two anchors");
    ensure!(settings.gateways > 0, "--gateways must be at least 1");
    let (topology, anchors) = (&settings.topology, settings.all_anchors());
    ensure!(
        topology.cell_model.iter().all(|(cell, _)| (1..topology.cell_count()).contains(cell)),
        "--cell-model: name a cell from 1 to one less than --cells; cell 0 has the usual model"
    );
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
    ensure!(!has_witness || topology.cells.is_none(), "--cells cannot be used with a witness");
    cells::keep_shape(settings)?;
    let Issued { api_keys, operator_key, join_token } =
        secrets::ensure(&settings.data, settings.listen.ip())?;
    let manifest_path = Path::new(&data).join("cluster.json");
    let _ = fs::remove_file(&manifest_path);

    let model = settings.model.as_deref().map(|path| absolute("--model", path)).transpose()?;
    let mut plan = Plan {
        settings,
        program: absolute("the program", &settings.program)?,
        data,
        links: ports.take_many(anchors)?,
        peer_addresses: ports.take_many(anchors)?,
        witness_link: ports.take_many(has_witness.into())?.pop(),
        ports,
        nodes: Vec::new(),
    };
    plan.add_anchors()?;
    plan.add_witness()?;
    plan.add_directory()?;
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
    Ok(Layout { manifest, manifest_path, peers, ports: plan.ports })
}

struct Plan<'a> {
    settings: &'a Settings,
    program: String,
    data: String,
    /// Where gateways and other anchors reach each anchor.
    links: Vec<String>,
    /// Where each anchor listens for peers.
    peer_addresses: Vec<String>,
    /// Where the witness listens, if there is one.
    witness_link: Option<String>,
    ports: Ports,
    nodes: Vec<Node>,
}

impl Plan<'_> {
    fn add_anchors(&mut self) -> Result<()> {
        let Settings { anchors, cost, pacing, anchor_flags, .. } = self.settings;
        let cost = match Cost::named(cost) {
            Some(_) => cost.clone(),
            None => absolute("--cost is reference, fast, compute-bound, free or a file", cost)?,
        };
        for id in 0..self.links.len() {
            let cell = id / anchors;
            let mut flags = flags([
                ("--anchors", self.founders(cell)),
                ("--peer-listen", self.peer_addresses[id].clone()),
                ("--secrets", self.secrets_of(cell)?),
                ("--cost", cost.clone()),
                ("--pacing", if *pacing == Pacing::Spin { "spin" } else { "sleep" }.into()),
            ]);
            flags.extend(anchor_flags.iter().cloned().chain(self.model_flags(cell)?));
            flags.extend((*anchors == 1).then(|| "--no-standby".into()));
            self.add_replica(Role::Anchor, id, self.links[id].clone(), flags)?;
        }
        Ok(())
    }

    /// The numbers of a cell's anchors.
    fn anchors_of(&self, cell: usize) -> Range<usize> {
        cell * self.settings.anchors..(cell + 1) * self.settings.anchors
    }

    /// The value of `--anchors` for every founder of a cell.
    fn founders(&self, cell: usize) -> String {
        let anchors = self.anchors_of(cell);
        numbered(anchors.start, self.links[anchors].iter().chain(&self.witness_link))
    }

    /// The first cell has the folder of a cluster on its own, which it may once have been.
    fn secrets_of(&self, cell: usize) -> Result<String> {
        match cell {
            0 => Ok(format!("{}/secrets", self.data)),
            _ => secrets::ensure_another(&self.data, &format!("cell-{cell}")),
        }
    }

    fn model_flags(&self, cell: usize) -> Result<Vec<String>> {
        let Settings { model, draft_models, topology, .. } = self.settings;
        let mut words = self.corpus_flag(cell)?;
        match topology.model_of(cell) {
            Some(other) if model.is_some() => words.extend(repeated("--model", &[other.into()])?),
            Some(corpus) => words.extend(flags([("--model-name", model::name(Some(corpus)))])),
            None => {
                words.extend(repeated("--model", model.as_slice())?);
                words.extend(repeated("--draft-model", draft_models)?);
            }
        }
        Ok(words)
    }

    /// The `--corpus` flag of a cell's anchors and peers, or nothing.
    fn corpus_flag(&self, cell: usize) -> Result<Vec<String>> {
        let Settings { corpus, model, topology, .. } = self.settings;
        let other = topology.model_of(cell).filter(|_| model.is_none());
        repeated("--corpus", other.map(PathBuf::from).or(corpus.clone()).as_slice())
    }

    fn add_witness(&mut self) -> Result<()> {
        let Some(link) = self.witness_link.clone() else { return Ok(()) };
        let mut flags =
            flags([("--anchors", self.founders(0)), ("--secrets", self.secrets_of(0)?)]);
        flags.push("--witness".into());
        self.add_replica(Role::Witness, self.settings.anchors, link, flags)
    }

    fn add_directory(&mut self) -> Result<()> {
        let nodes = self.settings.topology.cells.map_or(0, |_| DIRECTORY_NODES as usize);
        let links = self.ports.take_many(nodes)?;
        for (id, link) in links.iter().enumerate() {
            let secrets = secrets::ensure_another(&self.data, "directory")?;
            let mut flags = flags([("--anchors", numbered(0, &links)), ("--secrets", secrets)]);
            flags.push("--directory".into());
            self.add_replica(Role::Directory, id, link.clone(), flags)?;
        }
        Ok(())
    }

    /// Adds a node that keeps a ledger, and is reached at `address`.
    fn add_replica(
        &mut self,
        role: Role,
        id: usize,
        address: String,
        flags_of_role: Vec<String>,
    ) -> Result<()> {
        let has_relay = self.settings.topology.round_trip.is_some();
        let listen = if has_relay { self.ports.take()?.to_string() } else { address.clone() };
        let data = match role {
            Role::Witness => format!("{}/{WITNESS}", self.data),
            _ => format!("{}/{}", self.data, name(role, id)),
        };
        let own = flags([("--id", id.to_string()), ("--listen", listen), ("--data", data.clone())]);
        let node = self.add(role, id, [own, flags_of_role].concat())?;
        node.command.extend(node.site.map(|site| format!("--site=site-{site}")));
        (node.data, node.address) = (Some(data.into()), Some(address));
        Ok(())
    }

    /// The `--join` of peers that draft for this cell's model.
    fn join(&self, cell: usize) -> String {
        let topology = &self.settings.topology;
        let alike = (0..topology.cell_count())
            .filter(|&other| topology.model_of(other) == topology.model_of(cell));
        Vec::from_iter(alike.map(|it| self.peer_addresses[self.anchors_of(it)].join(","))).join(",")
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
                ("--anchors", self.links[self.anchors_of(0)].join(",")),
                ("--listen", listen.to_string()),
                ("--secrets", format!("{}/secrets", self.data)),
            ]);
            // Let patrons in only on loopback, so that a trial does not offer the service to a
            // whole network.
            flags.extend(listen.ip().is_loopback().then(|| "--patrons".into()));
            flags.push("--allow-origins=localhost".into());
            flags.extend(self.settings.gateway_flags.iter().cloned());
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
        // Each process drafts for one model, so every cell needs as many as every other.
        let topology = &self.settings.topology;
        let cells = if topology.cell_model.is_empty() { 1 } else { topology.cell_count() };
        let shards = peers.div_ceil(PEERS_PER_PROCESS).next_multiple_of(cells);
        for shard in 0..shards {
            let mut flags = flags([
                ("--fleet", file.clone()),
                ("--join", self.join(shard % cells)),
                ("--join-token-file", format!("{}/issued/join-token", self.data)),
                ("--shard", format!("{shard}/{shards}")),
                ("--seed", self.settings.seed.to_string()),
            ]);
            flags.extend(self.corpus_flag(shard % cells)?);
            self.add(Role::Fleet, shard, flags)?;
        }
        Ok(peers)
    }

    fn add_real_peers(&mut self) -> Result<()> {
        for number in 0..self.settings.real_peers {
            let mut flags = flags([
                ("--join", self.join(0)),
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
        let (name, topology) = (name(role, number), &self.settings.topology);
        let cell = (role == Role::Anchor).then(|| number / self.settings.anchors);
        let metrics = self.ports.take()?;
        let mut command = vec![self.program.clone(), subcommand(role).into()];
        command.extend(flags);
        command.extend(["--metrics-listen".into(), metrics.to_string()]);
        Ok(self.nodes.push_mut(Node {
            role,
            cell: topology.cells.and(cell),
            site: topology
                .site_of(number, cell)
                .filter(|_| !matches!(role, Role::Fleet | Role::Peer)),
            address: None,
            pid: 0,
            data: None,
            log: format!("{}/logs/{name}.log", self.data).into(),
            metrics: format!("http://{metrics}/metrics"),
            name,
            command,
        }))
    }
}

fn subcommand(role: Role) -> &'static str {
    match role {
        Role::Anchor | Role::Witness | Role::Directory => "anchor",
        Role::Gateway => "gateway",
        Role::Fleet => "fleet",
        Role::Peer => "peer",
    }
}

fn name(role: Role, number: usize) -> String {
    format!("{}-{number}", if role == Role::Directory { "directory" } else { subcommand(role) })
}

/// A list for `--anchors`, whose numbers begin at `first`.
fn numbered<'a>(first: usize, links: impl IntoIterator<Item = &'a String>) -> String {
    Vec::from_iter((first..).zip(links).map(|(id, link)| format!("{id}={link}"))).join(",")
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
        address: Some(link.clone()),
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
