//! `draftmesh init`, `invite` and `join`: from bare servers to a running cluster.

mod environment;
mod installation;
mod invitation;

use std::fs;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use link::{Generation, Links};
use protocol::maintenance::{Inspection, Request};
use protocol::{Address, AnchorId, ClusterId};
use secrets::{
    Authority, KeyLimits, Kind, ServerFingerprint, ServerKey, check_host, write_private,
};
use tokio::time::{Instant, sleep};

pub(crate) use self::installation::GATEWAY_PORT;
use self::installation::{Installation, JOIN_TOKEN, LINK_PORT, OPERATOR_KEY, PEER_PORT, addresses};
use self::invitation::Invitation;
use crate::maintenance::{Session, links, retrying};
use crate::models;
use crate::secrets::rotate;

/// What an operator must know before running a pilot on one server.
pub(crate) const NO_STANDBY: &str = "one server has no standby: while it is down nothing is served, \
    and if its disk is lost, so are replies that patrons have seen";

/// How long `invite` waits for the ledger. It covers several elections.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(10);

/// The flags of `draftmesh init`.
#[derive(clap::Args)]
pub(crate) struct Init {
    /// Every server, this one first, by names that servers and terminals can all resolve
    #[arg(required = true, value_name = "SERVER")]
    servers: Vec<String>,
    // One server is enough with this, and its `init` took 4 s. It is off because a lost disk then
    // loses tokens that clients have seen. Turn it on for a pilot. See journal/operating.md.
    /// Run a pilot on one server, although its tokens have no standby. `draftmesh invite` adds more later
    #[arg(long)]
    no_standby: bool,
    /// The model that answers. docs/real-models.md says which ones work
    #[arg(long, required_unless_present = "stand_in", value_name = "FILE.gguf")]
    model: Option<PathBuf>,
    // No model's file is needed with this. It is off because the answers are nonsense. Turn it on
    // to try the installation. The gain was not measured. See journal/stand-in.md.
    /// Run the stand-in model instead, whose answers are nonsense
    #[arg(long, conflicts_with_all = ["model", "draft_model"])]
    stand_in: bool,
    /// A smaller model of the same family, for terminals to draft with
    #[arg(long, value_name = "FILE.gguf")]
    draft_model: Option<PathBuf>,
    /// The names at which patrons will reach the chat page [default: the servers' own]
    #[arg(long, value_delimiter = ',', value_name = "NAME,..")]
    host: Vec<String>,
    // Only holders of a key can then use the service. It is off because a library's patrons have
    // none. Turn it on if strangers can reach the gateways. The gain was not measured. See
    // journal/pages.md.
    /// Have the chat page ask for an API key. Otherwise anyone who can reach it may use it
    #[arg(long)]
    no_patrons: bool,
    #[command(flatten)]
    inviting: Inviting,
}

/// The flags of `draftmesh invite`.
#[derive(clap::Args)]
pub(crate) struct Invite {
    /// A new server's name, or that of one which is to be set up again
    server: String,
    #[command(flatten)]
    inviting: Inviting,
}

#[derive(clap::Args)]
struct Inviting {
    /// Where `draftmesh join` reaches this command, while it runs
    #[arg(long, default_value = "0.0.0.0:7404", value_name = "ADDR")]
    listen: SocketAddr,
    #[command(flatten)]
    installation: Installation,
}

/// The flags of `draftmesh join`.
#[derive(clap::Args)]
pub(crate) struct Join {
    /// Where `draftmesh init` or `invite` is waiting
    #[arg(value_name = "HOST:PORT")]
    address: Address,
    /// The invitation that it printed for this server
    invitation: String,
    #[command(flatten)]
    installation: Installation,
}

/// Sets up this server, waits for the others to join, and founds the cluster. If it is interrupted
/// before that, it can be run again.
pub(crate) async fn init(flags: Init) -> Result<()> {
    let Inviting { listen, installation: here } = &flags.inviting;
    let (servers, secrets) = (&flags.servers, here.secrets());
    let anchors = addresses(servers, LINK_PORT);
    // A pilot records its cluster before its settings, and may have been interrupted in between.
    let is_unfinished_pilot =
        flags.no_standby && !here.has_settings() && secrets.anchors() == anchors;
    ensure!(
        secrets.cluster()?.is_none() || is_unfinished_pilot,
        "this server is in a cluster already, and the keys that `init` made are in /etc/draftmesh. \
         `draftmesh invite` adds a server, and `draftmesh secrets rotate --host` a name. To begin \
         again, stop the services, and empty /etc/draftmesh and /var/lib/draftmesh"
    );
    flags.check()?;
    here.prepare()?;
    here.add_models(&models::files(flags.model.as_deref(), flags.draft_model.as_deref())?)?;
    here.prepare_secrets()?;
    flags.make_secrets()?;
    secrets.set_anchors(&anchors)?;
    let settings = installation::first_settings(servers, &flags.host, !flags.no_patrons);
    let passed_on = environment::settings_to_pass_on(here, &settings)?;
    if flags.no_standby {
        println!("Warning: {NO_STANDBY}.\n");
        // A lone anchor founds its cluster by itself, and lets others join only if that has an id.
        secrets.set_cluster(secrets.cluster()?.unwrap_or(ClusterId(rand::random())))?;
    }
    secrets.pin([(anchors[0].clone(), own_fingerprint(&here.data())?)].into())?;
    // Last, since a container that is waiting for its settings starts as soon as they are there.
    here.write_settings(&settings)?;
    here.start()?;
    let others = (1..).zip(&servers[1..]).map(|(id, server)| {
        let settings = installation::settings_for(&passed_on, server, AnchorId(id), &anchors);
        Invitation::new(here, server.clone(), settings)
    });
    if !flags.no_standby {
        invitation::hand_out(here, *listen, &servers[0], others.collect::<Result<_>>()?).await?;
    }

    println!(
        "Waiting for the anchors to load the model. `journalctl -u draftmesh-anchor` shows how far they are."
    );
    let links = links(&here.secrets_path())?;
    if flags.no_standby {
        // `found` would refuse an anchor that has a cluster's id and has not yet begun its ledger.
        await_anchor(&links, &anchors[0], |found| found.serving).await?;
        return flags.announce();
    }
    let cluster = replication::operator::found(&links, &anchors, models::START_TIMEOUT).await?;
    let records = join_all(anchors.iter().map(|it| record_cluster(&links, it, cluster))).await;
    // The cluster exists, so this command cannot be run again to show the keys.
    flags.announce()?;
    let failed = anchors.iter().zip(records).filter_map(|(at, it)| Some((at, it.err()?)));
    let failures = Vec::from_iter(failed.map(|(at, error)| {
        format!("{error:#}\nWrite {cluster} in /etc/draftmesh/secrets/cluster-id for {at}.")
    }));
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

/// Has an anchor record its cluster's id. A founding waits only for the voters, so any other anchor
/// may still be loading its model.
async fn record_cluster(links: &Links, anchor: &Address, cluster: ClusterId) -> Result<()> {
    if Session::open(links, anchor).await.is_err() {
        println!("Still waiting for {anchor}.");
        await_anchor(links, anchor, |_| true).await?;
    }
    let request = Request::RecordCluster(cluster);
    retrying(async || Session::open(links, anchor).await?.ask(&request).await).await.map(drop)
}

impl Init {
    /// Checks the models before anything is written, since a bad model would otherwise show only in
    /// the services' logs.
    fn check(&self) -> Result<()> {
        let mut names = self.servers.clone();
        names.sort();
        names.dedup();
        ensure!(names.len() == self.servers.len(), "a server is named twice");
        ensure!(
            names.len() > 1 || self.no_standby,
            "{NO_STANDBY}. Name three servers, or accept that for a pilot with --no-standby"
        );
        ensure!(names.len() == 1 || !self.no_standby, "--no-standby is only for one server");
        ensure!(
            names.iter().all(|name| !name.contains([':', ','])),
            "name the servers without ports, and with spaces between them"
        );
        self.servers.iter().chain(&self.host).try_for_each(|name| check_host(name))?;
        check_resolves(&self.servers[0])?;
        let load = |file: &PathBuf| anyhow::Ok(cli::models::drafter(file, None)?.1);
        let vocabulary = self.model.as_ref().map(load).transpose()?;
        let drafts = self.draft_model.as_deref().map(models::draft_vocabulary).transpose()?;
        ensure!(
            drafts.is_none() || drafts == vocabulary,
            "--draft-model has another vocabulary than --model; choose one of the same family"
        );
        Ok(())
    }

    /// If an earlier run has made them, only the names in the certificates are corrected.
    fn make_secrets(&self) -> Result<()> {
        let here = &self.inviting.installation;
        let (secrets, hosts) = (here.secrets(), [&self.servers[..], &self.host].concat());
        let had_secrets = secrets.exists();
        if had_secrets {
            let mut authority = Authority::load(&secrets.authority_path())?;
            authority.set_hosts(&hosts)?;
            let present = secrets.generation()?;
            let next = Generation { number: present.number + 1, ..present };
            secrets.install(&authority.issue(next)?)?;
            authority.save(&secrets.authority_path())?;
        } else {
            secrets.create_with_authority_key(&hosts)?;
        }
        for (file, name, kind) in [
            (OPERATOR_KEY, "operator", Kind::OperatorKey),
            (JOIN_TOKEN, "terminals", Kind::JoinToken),
        ] {
            if had_secrets && here.file(file).exists() {
                continue;
            }
            // An interrupted run may have made the key, and not written it down.
            if secrets.grants()?.named(name).next().is_some() {
                secrets.revoke(name)?;
            }
            write_private(&here.file(file), &secrets.add(name, kind, KeyLimits::default())?)?;
        }
        Ok(())
    }

    fn announce(&self) -> Result<()> {
        let here = &self.inviting.installation;
        let read = |name| fs::read_to_string(here.file(name)).context(name);
        let (key, token) = (read(OPERATOR_KEY)?, read(JOIN_TOKEN)?);
        let url =
            format!("https://{}:{GATEWAY_PORT}", self.host.first().unwrap_or(&self.servers[0]));
        let properties =
            format!("ADDRESS={} TOKEN={token}", addresses(&self.servers, PEER_PORT).join(","));
        let version = env!("CARGO_PKG_VERSION");
        println!(
            "\nThe cluster is serving.\n\n\
             Chat page:  {url}/\n\
             Dashboard:  {url}/operator (sign in with {key})\n\n\
             Have browsers trust {authority}, or give the gateways a certificate that they know.\n\
             Move {authority_key} somewhere safe, off the servers. Only `secrets rotate` needs it.\n\n\
             On each Windows terminal:\n  msiexec /i draftmesh-peer-{version}-x64.msi /qn {properties}\n\
             On each Debian terminal:\n  {properties} apt-get install ./draftmesh-peer_{version}_amd64.deb\n",
            authority = here.secrets_path().join("authority.pem").display(),
            authority_key = here.secrets().authority_path().display(),
        );
        if self.model.is_some() && self.draft_model.is_none() {
            println!("Terminals can help only once you have run: draftmesh draft-model FILE.gguf");
        }
        Ok(())
    }
}

/// Gives this server a key, unless it has one. An anchor that an earlier run started may be using that.
fn own_fingerprint(data: &Path) -> Result<ServerFingerprint> {
    ServerFingerprint::read(data).or_else(|_| {
        let (key, fingerprint) = ServerKey::generate()?;
        key.save(data)?;
        Ok(fingerprint)
    })
}

/// Waits until the anchor at `address` has started, and `is_ready` holds.
async fn await_anchor(
    links: &Links,
    address: &Address,
    is_ready: fn(&Inspection) -> bool,
) -> Result<()> {
    let deadline = Instant::now() + models::START_TIMEOUT;
    while !Session::open(links, address).await.is_ok_and(|it| is_ready(&it.found)) {
        ensure!(
            Instant::now() < deadline,
            "{address} has not started; run `draftmesh doctor` there"
        );
        sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}

/// A mistyped name would otherwise go into the ledger, and show only as a long wait.
fn check_resolves(server: &str) -> Result<()> {
    let found = (server, LINK_PORT).to_socket_addrs().map(drop);
    found.with_context(|| format!("cannot resolve {server}; correct the name, or add it to DNS"))
}

/// Has the ledger choose the number of a new anchor. Asking again gives the same answer.
async fn new_id(
    links: &Links,
    inviter: &Address,
    address: &Address,
    taken: Vec<AnchorId>,
) -> Result<AnchorId> {
    let request = Request::Invite { address: address.clone(), taken };
    let deadline = Instant::now() + QUORUM_TIMEOUT;
    loop {
        // Each attempt has a link of its own, since a stall may have broken the last.
        match async { Session::open(links, inviter).await?.ask(&request).await }.await {
            Ok(answer) => return Ok(answer.context("the ledger chose no number")?.id),
            Err(error) if Instant::now() > deadline => return Err(error),
            Err(_) => sleep(Duration::from_millis(200)).await,
        }
    }
}

/// Hands this server's settings, secrets and models to one more.
pub(crate) async fn invite(Invite { server, inviting }: Invite) -> Result<()> {
    check_host(&server)?;
    check_resolves(&server)?;
    let here = inviting.installation;
    let own = environment::settings_to_pass_on(&here, &here.read_settings()?)?;
    let name = installation::own_name(&own).context("the settings do not name this server")?;
    let links = links(&here.secrets_path())?;
    let address = format!("{server}:{LINK_PORT}");
    let inviter = format!("{name}:{LINK_PORT}");
    let sent_model = models::settled_model(&links, &inviter).await?;
    let listed = retrying(async || Session::open(&links, &inviter).await).await?.found.anchors;
    ensure!(!listed.is_empty(), "this anchor has no ledger yet; run this on another server");
    let known = listed.iter().find(|(_, listed)| **listed == address);
    let id = match known {
        Some((id, _)) => *id,
        None => new_id(&links, &inviter, &address, installation::founder_ids(&own)).await?,
    };
    let anchors = Vec::from_iter(listed.values().cloned());
    let settings = installation::settings_for(&own, &server, id, &anchors);
    let mut rotation = rotate::Flags::default();
    (rotation.dir, rotation.host) = (here.secrets_path(), vec![server.clone()]);
    let advice = format!("draftmesh secrets rotate {} --host {server}", rotation.dir.display());
    // Adding the name to the certificates needs the authority's key. Without that the server works,
    // but browsers refuse its name.
    let needs_name = known.is_none() && !installation::has_patrons_names(&own);
    // Adding an IP address would lock out the browsers that use the others, so that is not done unasked.
    let is_address = server.parse::<IpAddr>().is_ok();
    let lacks_name = needs_name && (is_address || rotate::run(rotation).await.is_err());
    let invitation = Invitation::new(&here, server, settings)?;
    invitation::hand_out(&here, inviting.listen, &name, vec![invitation]).await?;
    println!(
        "Waiting for it to load the model. `journalctl -u draftmesh-anchor` there shows how far it is."
    );
    tokio::select! {
        joined = await_anchor(&links, &address, |found| found.peer_address.is_some()) => joined?,
        error = models::outdated(&links, &inviter, sent_model) => return Err(error),
    }
    println!("It is {id} of the cluster.");
    if lacks_name {
        println!("So that browsers accept its name, now run: {advice} --authority-key FILE");
    }
    Ok(())
}

/// Fetches this server's settings, secrets and models, and starts its services.
pub(crate) async fn join(Join { address, invitation, installation }: Join) -> Result<()> {
    invitation::accept(&installation, &address, &invitation).await?;
    println!("This server is set up, and its services have started.");
    Ok(())
}
