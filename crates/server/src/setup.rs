//! `draftmesh init`, `invite`, `join`, `backup` and `restore`: from bare servers to a running cluster.

pub(crate) mod backup;
mod backup_file;
pub(crate) mod cells;
mod differences;
mod earlier_backup;
mod environment;
mod first_server;
mod gateway_names;
mod histories;
mod installation;
mod invitation;
mod joining;
mod machine;
mod named_files;
mod old_cluster;
mod restore;
mod restrictions;
mod saved_terminals;
mod saved_usage;
mod sites;
mod waiting;
mod witness;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use link::{Generation, Links};
use protocol::keys::KeyAction;
use protocol::maintenance::{Inspection, Request};
use protocol::{Address, AnchorId, Site};
use secrets::{Authority, KeyLimits, Kind, check_host, write_private};
use tokio::time::{Instant, sleep};
use toml::Table;

pub(crate) use self::first_server::NO_STANDBY;
use self::first_server::{FirstServer, Inviting, check_resolves};
pub(crate) use self::installation::{
    ANCHOR_METRICS_PORT, GATEWAY_METRICS_PORT, GATEWAY_PORT, LINK_PORT,
};
use self::installation::{Installation, JOIN_TOKEN, OPERATOR_KEY, PEER_PORT, addresses};
use self::invitation::Invitation;
use self::machine::Machine;
pub(crate) use self::restore::{Restore, restore};
use self::waiting::await_anchor;
use crate::embeddings::{Purpose, pin};
use crate::maintenance::{Session, retrying};
use crate::models;

/// How long `invite` waits for the ledger. It covers several elections.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(10);

/// The flags of `draftmesh init`.
#[derive(clap::Args)]
pub(crate) struct Init {
    #[command(flatten)]
    cluster: FirstServer,
    /// Do not choose a draft model. One is otherwise fetched if --model is a Hugging Face name, and a much smaller model is known
    #[arg(long, conflicts_with = "draft_model")]
    no_draft_model: bool,
    /// The names at which patrons will reach the chat page [default: the servers' own]
    #[arg(long, value_delimiter = ',', value_name = "NAME,..")]
    host: Vec<String>,
    // Only holders of a key can then use the service. It is off because a library's patrons have
    // none. Turn it on if strangers can reach the gateways. The gain was not measured. See
    // journal/pages.md.
    /// Have the chat page ask for an API key. Otherwise anyone who can reach it may use it
    #[arg(long)]
    no_patrons: bool,
    // See the flag of the same name of `draftmesh gateway`.
    /// Serve /v1/embeddings with this sentence-transformers model: a Hugging Face name, which each
    /// server downloads, or a folder that every server has
    #[arg(long, value_name = "MODEL")]
    embedding_model: Option<PathBuf>,
    // See the flag of the same name of `draftmesh gateway`.
    /// Serve /v1/rerank with this cross-encoder, which is given in the same way
    #[arg(long, value_name = "MODEL")]
    rerank_model: Option<PathBuf>,
}

/// The flags of `draftmesh invite`.
#[derive(clap::Args)]
pub(crate) struct Invite {
    /// A new server's name, or that of one which is to be set up again
    server: Machine,
    // It is off because a witness runs no stream. See the flag of the same name of `draftmesh anchor`.
    /// Make it a witness, which only keeps the ledger and votes. Any small machine will do
    #[arg(long)]
    witness: bool,
    #[command(flatten)]
    declining: witness::Declining,
    #[command(flatten)]
    priority: sites::Priority,
    #[command(flatten)]
    inviting: Inviting,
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
pub(crate) async fn init(mut flags: Init) -> Result<()> {
    let given = flags.cluster.model.clone().filter(|_| !flags.no_draft_model);
    flags.cluster.resolve_models()?;
    if let Some((given, target)) = given.zip(flags.cluster.model.as_deref())
        && flags.cluster.draft_model.is_empty()
    {
        flags.cluster.draft_model.extend(cli::defaults::draft_model(&given, target));
    }
    let (cluster, here) = (&flags.cluster, &flags.cluster.inviting.installation);
    let (anchors, secrets) = (addresses(&cluster.servers, LINK_PORT), here.secrets());
    // A pilot records its cluster before its settings, and may have been interrupted in between.
    let is_unfinished_pilot =
        cluster.no_standby && !here.has_settings() && secrets.anchors() == anchors;
    ensure!(
        secrets.cluster()?.is_none() || is_unfinished_pilot,
        "this server is in a cluster already, and the keys that `init` made are in /etc/draftmesh. \
         `draftmesh invite` adds a server, and `draftmesh secrets rotate --host` a name. To begin \
         again, stop the services, and move the files of /etc/draftmesh and /var/lib/draftmesh to a \
         safe place, since they may be the only copy of the keys and the stored replies"
    );
    flags.host.iter().try_for_each(|name| check_host(name))?;
    cluster.check()?;
    let mut gateways_models = Vec::new();
    for (purpose, model) in
        [(Purpose::Embedding, &flags.embedding_model), (Purpose::Rerank, &flags.rerank_model)]
    {
        if let Some(model) = model {
            gateways_models.push((purpose.setting(), pin(purpose, model).await?.into()));
        }
    }
    cluster.prepare()?;
    // A key that was never written down must be made again, which only a founding can import.
    if is_unfinished_pilot && !old_cluster::may_hold_ledger(&here.data())? {
        secrets.reopen(
            crate::secrets::keys::open(&here.secrets_path())?.export_with_all_revocations()?,
        )?;
    }
    flags.make_secrets()?;
    let mut settings =
        installation::first_settings(&cluster.servers, &flags.host, !flags.no_patrons);
    if let Some(gateway) = settings["gateway"].as_table_mut() {
        gateway.extend(gateways_models);
    }
    if let Some((target, anchor)) = cluster.model.as_deref().zip(settings["anchor"].as_table_mut())
    {
        anchor.insert("context-mib".into(), cli::defaults::context_mib(target, 1)?.into());
        let format = cli::models::WeightsFormat::of(target).recorded();
        anchor.extend(format.map(|it| ("weights-format".into(), it.into())));
    }
    cluster.start(&settings).await?;
    let links = waiting::links(&secrets)?;
    cluster.finish(&links, cluster.found(&links).await?, || flags.announce()).await
}

impl Init {
    /// If an earlier run has made them, only the names in the certificates are corrected.
    fn make_secrets(&self) -> Result<()> {
        let here = &self.cluster.inviting.installation;
        let (secrets, hosts) =
            (here.secrets(), [machine::names(&self.cluster.servers), self.host.clone()].concat());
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
            if secrets.export()?.keys.named(name).next().is_some() {
                secrets.edit(&KeyAction::Revoke(name.into()))?;
            }
            write_private(&here.file(file), &secrets.add(name, kind, KeyLimits::default())?)?;
        }
        Ok(())
    }

    fn announce(&self) -> Result<()> {
        let here = &self.cluster.inviting.installation;
        let read = |name| fs::read_to_string(here.file(name)).context(name);
        let (key, token) = (read(OPERATOR_KEY)?, read(JOIN_TOKEN)?);
        let url = format!(
            "https://{}:{GATEWAY_PORT}",
            self.host.first().unwrap_or(&self.cluster.servers[0].name)
        );
        let for_terminals = match self.host.first() {
            // That name will still lead to a server when the pilot has grown, or has been replaced.
            Some(host) if self.cluster.no_standby => format!("{host}:{PEER_PORT}"),
            _ => addresses(&self.cluster.servers, PEER_PORT).join(","),
        };
        let properties = format!("ADDRESS={for_terminals} TOKEN={token}");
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
        if self.cluster.model.is_some() && self.cluster.draft_model.is_empty() {
            println!("{}", models::NO_DRAFT_MODEL);
        }
        Ok(())
    }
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
pub(crate) async fn invite(flags: Invite) -> Result<()> {
    let Invite { server, witness, declining, priority, inviting } = flags;
    let Machine { name: server, site } = server;
    check_host(&server)?;
    check_resolves(&server)?;
    let here = inviting.installation;
    let own = environment::settings_to_pass_on(&here, &here.read_settings()?)?;
    ensure!(
        !installation::has_role(&own, "witness"),
        "a witness has no model to pass on; run this on a server"
    );
    ensure!(
        !witness || installation::has_model(&own),
        "no machine of a directory has a model, so leave out --witness"
    );
    let name = installation::own_name(&own).context("the settings do not name this server")?;
    let links = waiting::links(&here.secrets())?;
    let address = format!("{server}:{LINK_PORT}");
    let inviter = format!("{name}:{LINK_PORT}");
    let sent_model = models::settled_model(&links, &inviter).await?;
    let Inspection { anchors: listed, witnesses, sites, .. } =
        retrying(async || Session::open(&links, &inviter).await).await?.found;
    ensure!(!listed.is_empty(), "this anchor has no ledger yet; run this on another server");
    let known = listed.iter().find(|(_, listed)| **listed == address);
    let was_witness = known.map(|(id, _)| witnesses.contains(id));
    ensure!(
        !witness || was_witness != Some(false),
        "{server} is an anchor; to make it a witness, first run `draftmesh anchors remove`"
    );
    ensure!(
        !witness || listed.len() > 1,
        "a witness cannot stand in for a lone server; first invite a second server"
    );
    let witness = was_witness.unwrap_or(witness);
    // Only a cluster that is growing is asked. One that replaces a server has made its choice.
    let is_growing = known.is_none()
        && BTreeSet::from_iter(installation::anchors_in(&own)).len() <= listed.len();
    let would_lack_witness = !witness && witnesses.is_empty() && installation::has_model(&own);
    if is_growing && would_lack_witness && listed.len() + 1 == witness::SERVERS {
        declining.check("First add any small machine with `draftmesh invite --witness NAME`")?;
    }
    let site = site_of(site, known.and_then(|(id, _)| sites.get(id)), &sites)?;
    if witness || !witnesses.is_empty() {
        let before = Vec::from_iter(sites.values().filter(|_| !witnesses.is_empty()).cloned());
        let others = sites.iter().filter(|(id, _)| known.is_none_or(|(own, _)| own != *id));
        let after = others.map(|(_, it)| it.clone()).chain([site.clone().unwrap_or_default()]);
        priority.check(&before, &Vec::from_iter(after))?;
    }
    let id = match known {
        Some((id, _)) => *id,
        None => new_id(&links, &inviter, &address, installation::founder_ids(&own)).await?,
    };
    let anchors = Vec::from_iter(listed.values().cloned());
    let machine = Machine { name: server.clone(), site };
    let adapt = |own: &Table| {
        let settings = installation::settings_for(own, &machine, id, &anchors);
        if witness { installation::with_no_model("witness", settings, &name) } else { settings }
    };
    let has_model = installation::has_model(&adapt(&own));
    let advice = match known.is_none() && has_model {
        true => gateway_names::add(&here, &own, std::slice::from_ref(&server)).await,
        false => None,
    };
    let invitation = Invitation::new(server, adapt)?;
    invitation::hand_out(&here, inviting.listen, &name, vec![invitation], None).await?;
    let work = if has_model { "load the model" } else { "copy the ledger" };
    println!("Waiting for it to start, and to {work}. {} there shows how far it is.", here.log());
    let has_joined = |it: &Inspection| it.peer_address.is_some() || (it.is_witness && it.serving);
    tokio::select! {
        joined = await_anchor(&links, &address, has_joined) => drop(joined?),
        error = models::outdated(&links, &inviter, sent_model) => return Err(error),
    }
    println!("It is {id} of the cluster.");
    advice.iter().for_each(|advice| println!("{advice}"));
    Ok(())
}

/// The site of an invited server. It can be left out if the server is `known` already, or if the cluster's
/// members have no two `sites`.
fn site_of(
    given: Option<Site>,
    known: Option<&Site>,
    sites: &BTreeMap<AnchorId, Site>,
) -> Result<Option<Site>> {
    let site = given.or(known.filter(|site| site.is_named()).cloned());
    let mut named = BTreeSet::from_iter(sites.values().filter(|site| site.is_named()));
    ensure!(
        site.is_some() || named.len() < 2,
        "the cluster spans several sites, so name the server as NAME@SITE"
    );
    Ok(site.or(named.pop_first().cloned()))
}

/// Fetches this server's settings, secrets and models, and starts its services.
pub(crate) async fn join(Join { address, invitation, installation }: Join) -> Result<()> {
    joining::accept(&installation, &address, &invitation).await?;
    println!("This server is set up.");
    Ok(())
}
