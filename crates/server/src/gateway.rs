//! `draftmesh gateway`: the OpenAI API, in front of the anchors.

mod history_file;

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::available_parallelism;
use std::time::Duration;

use anyhow::{Context, Result};
use gateway::{Settings, TrustedProxy};
use link::{Acceptor, Tcp};
use prometheus_client::registry::Registry;
use protocol::Address;
use protocol::cells::Layout;
use rustix::process::{Resource, getrlimit};
use secrets::{Folder, Keyring, KnownKeys, Role};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use cli::{scraping, stop};

/// A gateway holds less memory than this unless it is flooded.
const USUAL_BYTES: usize = 256 << 20;
/// With two, a large message on one link does not hold up the others.
const LINK_THREADS: usize = 2;

/// The flags of `draftmesh gateway`.
#[derive(clap::Args)]
pub(crate) struct Flags {
    /// The --listen address of one anchor or, better, several. They name the rest [default: those
    /// that --secrets lists, which an anchor on this server keeps up to date]
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,..")]
    anchors: Vec<Address>,
    /// Where clients connect
    #[arg(long, default_value = "127.0.0.1:8080", value_name = "ADDR")]
    listen: SocketAddr,
    // Prometheus can then watch this gateway. It is off because it opens a port that asks for no
    // key. Turn it on where Prometheus runs. Its cost was not measured, and no journal entry covers
    // it. See docs/dashboard.md.
    /// Where to serve Prometheus metrics
    #[arg(long, value_name = "ADDR")]
    metrics_listen: Option<SocketAddr>,
    /// A copy of the folder that `draftmesh secrets init` made
    #[arg(long, value_name = "DIR")]
    secrets: PathBuf,
    // Patrons then need no key. It is off because anyone who can reach the gateway may use their
    // share: 1,000 made-up sessions took 88% of the room, before each address had a limit. Turn it
    // on for a public chat page, as `draftmesh init` does. The gain was not measured. See
    // journal/pages.md.
    /// Let anyone who can reach this gateway use the chat page, with no API key
    #[arg(long)]
    patrons: bool,
    /// A PEM chain to show to clients. Those that ask for a name which it lacks still get the
    /// cluster's own certificate, signed by authority.pem
    #[arg(long, value_name = "FILE")]
    certificate: Option<PathBuf>,
    /// The PEM key of --certificate, if it is not in the same file
    #[arg(long, requires = "certificate", value_name = "FILE")]
    certificate_key: Option<PathBuf>,
    // An existing proxy can then provide TLS. It is off because keys and chats reach the gateway
    // unencrypted. Turn it on if only the proxy can reach this gateway. The gain was not measured.
    // See journal/restarts-and-proxies.md.
    /// Take plain HTTP from other machines too, because a proxy in front provides TLS. Without
    /// --trusted-proxies, all patrons then share one account
    #[arg(long)]
    behind_proxy: bool,
    // Each patron behind a proxy then has a share of their own. It is off because anyone can send
    // the header, and only the operator knows which proxies append to it. List them whenever patrons
    // come through a proxy. See journal/restarts-and-proxies.md.
    /// The proxies whose X-Forwarded-For header gives a patron's address, as IP addresses or networks
    /// such as 10.0.0.0/24. Each must append its own client's address to that header
    #[arg(long, value_delimiter = ',', value_name = "ADDR,..")]
    trusted_proxies: Vec<TrustedProxy>,
    // A web application can then call the API from a browser. It is off so that other sites' pages
    // cannot. List an origin when you serve such an application from it. There is no gain to
    // measure, and no journal entry covers it. See docs/api.md.
    /// Origins whose web pages may call the API, such as https://apps.example.org. `localhost` stands
    /// for this machine on any port, and `*` for all
    #[arg(long, value_delimiter = ',', value_name = "ORIGIN,..")]
    allow_origins: Vec<String>,
    /// Beyond this many, each new client takes the place of an idle one. It is lowered to fit the limit on open files
    #[arg(long, default_value = "8192", value_name = "N")]
    max_connections: NonZeroU16,
    /// How long to go on accepting requests after SIGTERM, with /health failing, so that a load
    /// balancer notices. There is no delay unless /health is being asked regularly
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration, value_name = "TIME")]
    shutdown_delay: Duration,
    /// After that, running replies are served to their ends, unless none advances in a period this long
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration, value_name = "TIME")]
    drain: Duration,
    #[command(flatten)]
    page: crate::page::Flags,
    #[command(flatten)]
    embeddings: crate::embeddings::Flags,
}

/// Serves until SIGTERM or SIGINT, and then lets running replies finish.
pub(crate) fn main(flags: Flags) -> Result<()> {
    let (measured, resident_bytes) = watch::channel(0);
    sandbox::watch_resident_memory(USUAL_BYTES, move |bytes| _ = measured.send(bytes))?;
    let links = runtime(Builder::new_multi_thread().worker_threads(LINK_THREADS), "links")?;
    let mut clients = Builder::new_multi_thread();
    // One account may use half of the threads, so there must be two even on one core.
    if available_parallelism().is_ok_and(|cores| cores.get() == 1) {
        clients.worker_threads(2);
    }
    let serving = run(flags, resident_bytes, links.handle().clone());
    let ended = runtime(&mut clients, "clients")?.block_on(serving);
    links.shutdown_background();
    ended
}

/// The names in the gateways' certificate, with the ports of `anchors`. Patrons' names lead to the present servers.
fn at_own_names(secrets: &Folder, anchors: &[Address]) -> Vec<Address> {
    let ports = BTreeSet::from_iter(anchors.iter().filter_map(|it| Some(it.rsplit_once(':')?.1)));
    let hosts = secrets.hosts().unwrap_or_default().into_iter().filter(|it| !it.starts_with('*'));
    let hosts = hosts.map(|host| if host.contains(':') { format!("[{host}]") } else { host });
    hosts.flat_map(|host| ports.iter().map(move |port| format!("{host}:{port}"))).collect()
}

fn runtime(builder: &mut Builder, name: &str) -> io::Result<Runtime> {
    builder.thread_name(name).enable_all().build()
}

async fn run(flags: Flags, resident_bytes: watch::Receiver<usize>, links: Handle) -> Result<()> {
    let secrets = crate::secrets::keys::open(&flags.secrets).context("cannot use --secrets")?;
    let identity = secrets.followed_identity(Role::Gateway).context("cannot use --secrets")?;
    let recorded_keys = secrets.gateway_keys();
    let keys = Keyring::from(secrets.gateway_keys_at_start().context("cannot use --secrets")?);
    // An earlier release may have left a revocation here that no ledger has yet.
    let old_keys = crate::upgrade::old_keys(&flags.secrets).context("cannot use --secrets")?;
    let keys = keys.keeping_revocations(&old_keys.unwrap_or_default());
    let anchors = crate::maintenance::known_anchors(&flags.anchors, &flags.secrets)?;
    // This fails only if an anchor that shares the folder has just imported the keys, and deleted their file.
    if let Ok(Some(old)) = crate::upgrade::OldKeys::read(&flags.secrets) {
        tokio::spawn(old.pass_on(identity.clone(), secrets.clone(), anchors.clone()));
    }
    tokio::spawn(record_keys(keys.clone(), recorded_keys, secrets.clone()));
    let (layout, layouts) = watch::channel(secrets.gateway_layout().map(Arc::new));
    tokio::spawn(record_layout(layouts, secrets.clone()));
    let settings = Settings {
        name: Some(format!("{}:{}", gethostname::gethostname().display(), flags.listen.port())),
        certificate: flags.certificate(identity.clients_acceptor())?,
        page: flags.page.read()?,
        embeddings: flags.embeddings.start(),
        reranker: flags.embeddings.start_reranker(),
        behind_proxy: flags.behind_proxy,
        trusted_proxies: flags.trusted_proxies,
        allowed_origins: flags.allow_origins,
        listen: flags.listen.to_string(),
        other_addresses: at_own_names(&secrets, &anchors),
        anchors,
        anchor_list: flags.anchors.is_empty().then(|| secrets.clone()),
        cluster: secrets.cluster().context("cannot use --secrets")?,
        last_membership: secrets.membership().filter(|_| secrets.anchors().len() > 1),
        layout,
        histories: history_file::keep_in(&flags.secrets),
        keys,
        patrons: flags.patrons,
        seed: None,
        max_connections: within_open_files(flags.max_connections.get().into()),
        shutdown_delay: flags.shutdown_delay,
        drain: flags.drain,
        resident_bytes,
        links_runtime: Some(links),
        new_secret: secrets::new_secret,
    };
    let (tls, mut registry) = (identity.clients_acceptor(), Registry::default());
    let gateway = gateway::run(settings, Arc::new(Tcp), identity, &mut registry, stop::signal()?);
    if let Some(address) = flags.metrics_listen {
        let listener = scraping::listen(address).await?;
        tokio::spawn(metrics::serve(listener, Some(tls), registry));
    }
    gateway.await.with_context(|| format!("cannot listen at --listen {}", flags.listen))
}

/// Copies the keys to `folder` as they change. After a restart, the gateway then knows which operators may
/// view the status in an outage, and which keys were revoked.
async fn record_keys(keys: Keyring, mut recorded: KnownKeys, folder: Folder) {
    let (mut known, mut named) = (keys.subscribe(), BTreeSet::new());
    loop {
        let now = known.borrow_and_update().clone();
        for grant in now.disputed().filter(|grant| named.insert(grant.caller())) {
            tracing::warn!(
                name = grant.name,
                "the ledger has lost this key's revocation, so only this gateway refuses it; repeat or \
                 decline the revocation with `draftmesh anchors choose`"
            );
        }
        if now.export.ledger.is_some() {
            let (before, folder) = (recorded.clone(), folder.clone());
            let write = move || folder.set_gateway_keys(&before, &now).map(|()| now);
            match spawn_blocking(write).await {
                Ok(Ok(now)) => recorded = now,
                Ok(Err(error)) => {
                    tracing::warn!(%error, "cannot copy the keys to the secrets folder")
                }
                Err(_) => return,
            }
        }
        known.changed().await.expect("`keys` is a sender");
    }
}

/// Copies each new layout to `folder`, so that the gateway can start while its own cluster is down.
async fn record_layout(mut layouts: watch::Receiver<Option<Arc<Layout>>>, folder: Folder) {
    while layouts.changed().await.is_ok() {
        let (layout, folder) = (layouts.borrow_and_update().clone(), folder.clone());
        if let Some(layout) = layout
            && let Ok(Err(error)) = spawn_blocking(move || folder.set_gateway_layout(&layout)).await
        {
            tracing::warn!(%error, "cannot copy the layout to the secrets folder");
        }
    }
}

impl Flags {
    fn certificate(&self, clusters: Acceptor) -> Result<Option<Acceptor>> {
        let files = self.certificate.iter().chain(&self.certificate_key).map(|path| {
            text_file::read(path).with_context(|| format!("cannot read {}", path.display()))
        });
        let pem = files.collect::<Result<Vec<_>>>().context("cannot use --certificate")?.join("\n");
        let acceptor = self.certificate.is_some().then(|| clusters.preferring(&pem)).transpose();
        acceptor.context("cannot use --certificate with --certificate-key")
    }
}

/// Idle clients give way only once all connections are taken, so that must come before the files run out.
fn within_open_files(connections: usize) -> usize {
    let limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize);
    // The rest are for links to anchors, for files, and for clients that are being closed.
    let room = limit - (limit / 8).max(128).min(limit / 2);
    if room < connections {
        tracing::warn!("the limit on open files allows only {room} of --max-connections; raise it");
    }
    connections.min(room)
}
