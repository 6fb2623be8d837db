//! TLS: the certificate with which a node identifies itself, and which certificates it accepts.

mod server_key;

use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use std::{fmt, io};

use async_trait::async_trait;
use protocol::Address;
use rustls::client::{Resumption, WantsClientCert, verify_server_name};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{
    ParsedCertificate, ResolvesServerCert, VerifierBuilderError, WebPkiClientVerifier,
};
use rustls::time_provider::TimeProvider;
use rustls::version::TLS13;
use rustls::{ClientConfig, CommonState, ConfigBuilder, RootCertStore, ServerConfig};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio_rustls::{TlsAcceptor, TlsConnector};

pub use self::server_key::SERVER_NAME;
use self::server_key::{OwnIfAsked, ServerKey};
use crate::by_name::{ByName, Preferred};
use crate::revocation::Floor;
use crate::{Generation, Io, Listener, Network};

/// The name in every anchor's certificate, whatever its address. No gateway's has it.
pub const ANCHOR_NAME: &str = "anchor.draftmesh.internal";
/// The first byte of every TLS connection, and of no HTTP request.
const HANDSHAKE: u8 = 0x16;

/// A date that has certainly passed. A clock that shows an earlier one has lost its time.
pub fn earliest_date() -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(1_735_689_600)
}

/// The time at which certificates must be valid. A machine whose clock battery is flat boots in
/// 1970, before any certificate is valid. It must still be able to serve, so the time is never
/// taken to be earlier than [`earliest_date`].
#[derive(Clone, Copy, Debug)]
struct Clock(fn() -> SystemTime);

const SYSTEM_CLOCK: Clock = Clock(SystemTime::now);

impl TimeProvider for Clock {
    fn current_time(&self) -> Option<UnixTime> {
        let now = self.0().max(earliest_date());
        now.duration_since(UNIX_EPOCH).ok().map(UnixTime::since_unix_epoch)
    }
}

/// Why a certificate or its key cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum BadCertificate {
    /// The PEM text holds no certificate or no key.
    #[error("a certificate or a private key is missing, or is not in PEM ({0})")]
    Pem(#[from] pem::Error),
    /// The certificate is damaged, or does not match the key.
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    /// The authority's certificate cannot be used as one.
    #[error(transparent)]
    Authority(#[from] VerifierBuilderError),
}

/// The first certificate in `pem`, in DER.
pub fn certificate_in(pem: &str) -> Result<Vec<u8>, BadCertificate> {
    Ok(CertificateDer::from_pem_slice(pem.as_bytes())?.to_vec())
}

/// What an anchor or a gateway shows to others, and checks them against.
#[derive(Clone)]
pub struct Identity(Option<Arc<Member>>);

struct Member {
    authority: Vec<u8>,
    clock: Clock,
    floor: Floor,
    /// The name that it asks for when it dials.
    dials: ServerName<'static>,
    server_key: ServerKey,
    /// For dialling other nodes, and for answering them.
    mutual: RwLock<(TlsConnector, TlsAcceptor)>,
    public: Arc<RwLock<TlsAcceptor>>,
    /// When this node last took a new certificate.
    replaced: RwLock<Option<Instant>>,
}

fn mutual(
    authority: &[u8],
    node: &str,
    own: &ServerKey,
    clock: Clock,
) -> Result<(TlsConnector, TlsAcceptor), BadCertificate> {
    let (mut chain, key) = chain_and_key(node)?;
    chain.truncate(1);
    let client = client(roots(authority.into())?, clock)?.with_client_auth_cert(chain, key)?;
    let certificates = OwnIfAsked { own: own.clone(), clusters: ByName::of_node(node)? };
    Ok((connector(client), acceptor(certificates, verifier(authority)?, clock)?))
}

fn verifier(authority: &[u8]) -> Result<Arc<dyn ClientCertVerifier>, BadCertificate> {
    Ok(WebPkiClientVerifier::builder_with_provider(roots(authority.into())?, ciphers()).build()?)
}

fn read<T: Clone>(lock: &RwLock<T>) -> T {
    lock.read().expect("no holder panics").clone()
}

impl Identity {
    /// A node whose certificate and key are in `node`, in the cluster of `authority`. Both are PEM.
    pub fn new(authority: &str, node: &str) -> Result<Self, BadCertificate> {
        Self::with_clock(authority, node, SystemTime::now)
    }

    /// Like `new`, but checks certificates against the clock `now`.
    pub fn with_clock(
        authority: &str,
        node: &str,
        now: fn() -> SystemTime,
    ) -> Result<Self, BadCertificate> {
        let (authority, clock, floor) = (certificate_in(authority)?, Clock(now), Floor::default());
        let (server_key, dials) = (ServerKey::default(), anchor_name());
        let mutual = RwLock::new(mutual(&authority, node, &server_key, clock)?);
        let public = Arc::new(RwLock::new(public_acceptor(ByName::of_node(node)?)?));
        floor.raise(Generation::of(&certificate_in(node)?));
        let replaced = RwLock::default();
        let member =
            Member { authority, clock, floor, dials, server_key, mutual, public, replaced };
        Ok(Self(Some(Arc::new(member))))
    }

    /// The generation of `node`, if it is a certificate of this cluster, with its key.
    pub fn verify(&self, node: &str) -> Result<Generation, BadCertificate> {
        let certificate = CertificateDer::from(certificate_in(node)?);
        if let Some(member) = &self.0 {
            let now = member.clock.current_time().unwrap_or_else(UnixTime::now);
            verifier(&member.authority)?.verify_client_cert(&certificate, &[], now)?;
            public_acceptor(ByName::of_node(node)?)?;
        }
        Ok(Generation::of(&certificate))
    }

    /// Uses the certificate in `node` from now on, as do all clones and their acceptors.
    /// Connections to nodes whose certificates it revokes fail at their next read.
    pub fn replace(&self, node: &str) -> Result<(), BadCertificate> {
        let (Some(member), generation) = (&self.0, self.verify(node)?) else { return Ok(()) };
        let (mutual, public) = (
            mutual(&member.authority, node, &member.server_key, member.clock)?,
            public_acceptor(ByName::of_node(node)?)?,
        );
        *member.mutual.write().expect("no holder panics") = mutual;
        *member.public.write().expect("no holder panics") = public;
        *member.replaced.write().expect("no holder panics") = Some(Instant::now());
        member.floor.raise(generation);
        Ok(())
    }

    /// How long ago [`replace`](Self::replace) was last called, if it has been.
    pub(crate) fn since_replaced(&self) -> Option<Duration> {
        Some(read(&self.0.as_ref()?.replaced)?.elapsed())
    }

    /// The certificate of the cluster's authority, in DER.
    pub fn authority(&self) -> &[u8] {
        self.0.as_ref().map_or(&[], |member| &member.authority)
    }

    /// Whether `authority`, in DER, is a certificate of this cluster's authority, with any names.
    pub fn has_authority(&self, authority: &[u8]) -> bool {
        let [own, other] = [self.authority(), authority].map(|it| roots(it.into()).ok());
        own.zip(other).is_some_and(|(own, other)| own.roots == other.roots)
    }

    /// No TLS, and no checks. For a simulation, which TLS's randomness would keep from repeating.
    pub fn unchecked() -> Self {
        Self(None)
    }

    /// The TLS acceptor for peers and clients, who have no certificate of their own.
    pub fn acceptor(&self) -> Acceptor {
        Acceptor(self.0.as_ref().map(|member| member.public.clone()))
    }

    /// Succeeds only if the other end is an anchor of this cluster, or the server that is pinned.
    pub(crate) async fn dial(&self, io: Box<dyn Io>) -> io::Result<Box<dyn Io>> {
        let Some(member) = &self.0 else { return Ok(io) };
        let io = read(&member.mutual).0.connect(member.dials.clone(), io).await?;
        member.floor.guard(shown(io.get_ref().1), io)
    }

    /// Succeeds only if the other end is of this cluster, and says whether it is an anchor.
    pub(crate) async fn answer(&self, io: Box<dyn Io>) -> io::Result<(Box<dyn Io>, bool)> {
        let Some(member) = &self.0 else { return Ok((io, true)) };
        let io = read(&member.mutual).1.accept(io).await?;
        let generation = shown(io.get_ref().1);
        let shown = io.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let shown = shown.and_then(|certificate| ParsedCertificate::try_from(certificate).ok());
        let is_anchor =
            shown.is_some_and(|shown| verify_server_name(&shown, &anchor_name()).is_ok());
        Ok((member.floor.guard(generation, io)?, is_anchor))
    }
}

/// The most that is kept for a client that is not reading: one record, where rustls would keep four.
const UNSENT_BYTES: usize = 16 << 10;

/// The server's side of TLS, for those who show no certificate.
#[derive(Clone)]
pub struct Acceptor(Option<Arc<RwLock<TlsAcceptor>>>);

impl Acceptor {
    /// Shows the chain of certificates in `pem`, which also holds their key. A client that asks for
    /// a name which the chain is not good for is still shown this acceptor's certificate.
    pub fn preferring(self, pem: &str) -> Result<Self, BadCertificate> {
        let certificates = Preferred { operators: ByName::of_chain(pem)?, clusters: self };
        Ok(Self(Some(Arc::new(RwLock::new(public_acceptor(certificates)?)))))
    }

    pub(crate) fn certificates(&self) -> Option<Arc<dyn ResolvesServerCert>> {
        Some(read(self.0.as_ref()?).config().cert_resolver.clone())
    }

    /// Performs the TLS handshake, with no time limit.
    pub async fn accept(&self, io: impl Io) -> io::Result<Box<dyn Io>> {
        let limit = |tls: &mut rustls::ServerConnection| tls.set_buffer_limit(Some(UNSENT_BYTES));
        match &self.0 {
            Some(tls) => Ok(Box::new(read(tls).accept_with(io, limit).await?)),
            None => Ok(Box::new(io)),
        }
    }

    /// Performs the TLS handshake only if the other end begins one, and returns whether it did.
    /// This lets one port speak both HTTPS and HTTP, so a client that uses `http://` by mistake can
    /// be told so.
    pub async fn accept_if_offered(&self, io: impl Io) -> io::Result<(Box<dyn Io>, bool)> {
        let mut io = BufReader::with_capacity(1, io);
        match (io.fill_buf().await?, &self.0) {
            ([HANDSHAKE], Some(_)) => Ok((self.accept(io).await?, true)),
            _ => Ok((Box::new(io), false)),
        }
    }
}

impl fmt::Debug for Acceptor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Acceptor(..)")
    }
}

/// A client's side of TLS, to a gateway.
#[derive(Clone, Debug)]
pub struct Connector(Arc<ClientConfig>);

impl Connector {
    /// Believes only the certificates of `authority`, which is in PEM.
    pub fn new(authority: &str) -> Result<Self, BadCertificate> {
        Ok(Self(Arc::new(
            client(roots(certificate_in(authority)?)?, SYSTEM_CLOCK)?.with_no_client_auth(),
        )))
    }

    /// Succeeds only if the other end's certificate names `host`.
    pub async fn connect(&self, host: &str, io: impl Io) -> io::Result<Box<dyn Io>> {
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        Ok(Box::new(TlsConnector::from(self.0.clone()).connect(name, io).await?))
    }
}

/// A peer's network, on which a connection is made only to an anchor of one cluster.
pub struct ToAnchors {
    network: Arc<dyn Network>,
    tls: TlsConnector,
    floor: Floor,
}

impl ToAnchors {
    /// TLS over `network`, to the anchors of `authority`, which is in DER.
    pub fn new(network: Arc<dyn Network>, authority: Vec<u8>) -> Result<Self, BadCertificate> {
        let client = client(roots(authority)?, SYSTEM_CLOCK)?;
        Ok(Self { network, tls: connector(client.with_no_client_auth()), floor: Floor::default() })
    }
}

#[async_trait]
impl Network for ToAnchors {
    async fn listen(&self, _: &Address) -> io::Result<Box<dyn Listener>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn connect(&self, address: &Address) -> io::Result<Box<dyn Io>> {
        let io = self.network.connect(address).await?;
        match self.tls.connect(anchor_name(), io).await {
            Ok(io) => self.floor.guard(shown(io.get_ref().1), io),
            Err(error) if is_distrust(&error) => Err(io::Error::other(format!(
                "this is no anchor of the join token's cluster ({error}); check the address and \
                 the token, and that no proxy inspects TLS"
            ))),
            Err(error) => Err(error),
        }
    }
}

/// Whether either end has refused the other's certificate.
pub(crate) fn is_distrust(error: &io::Error) -> bool {
    use rustls::Error::{AlertReceived, InvalidCertificate, NoCertificatesPresented};
    matches!(
        error.get_ref().and_then(|cause| cause.downcast_ref()),
        Some(AlertReceived(_) | InvalidCertificate(_) | NoCertificatesPresented)
    )
}

/// The generation of the other end's certificate.
fn shown(connection: &CommonState) -> Generation {
    let certificate = connection.peer_certificates().and_then(<[_]>::first);
    certificate.map(|certificate| Generation::of(certificate)).unwrap_or_default()
}

fn public_acceptor(
    certificates: impl ResolvesServerCert + 'static,
) -> Result<TlsAcceptor, BadCertificate> {
    acceptor(certificates, WebPkiClientVerifier::no_client_auth(), SYSTEM_CLOCK)
}

fn anchor_name() -> ServerName<'static> {
    ANCHOR_NAME.try_into().expect("it is a well-formed name")
}

#[expect(deprecated, reason = "it has no post-quantum key exchange, but needs only a C compiler")]
pub(crate) fn ciphers() -> Arc<CryptoProvider> {
    // Leave out P-384, which rustls offers by default, and which costs an anchor two milliseconds
    // for each peer.
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..ring::default_provider() })
}

fn client(
    roots: Arc<RootCertStore>,
    clock: Clock,
) -> Result<ConfigBuilder<ClientConfig, WantsClientCert>, BadCertificate> {
    let client = ClientConfig::builder_with_details(ciphers(), Arc::new(clock))
        .with_protocol_versions(&[&TLS13])?;
    Ok(client.with_root_certificates(roots))
}

/// The authority's name constraints are there to protect browsers. They are ignored here, so that a
/// node that has an earlier copy of its certificate accepts a gateway that has been given a new name.
fn roots(authority: Vec<u8>) -> Result<Arc<RootCertStore>, BadCertificate> {
    let mut roots = RootCertStore::empty();
    roots.add(authority.into())?;
    roots.roots[0].name_constraints = None;
    Ok(Arc::new(roots))
}

pub(crate) fn chain_and_key(
    pem: &str,
) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>), BadCertificate> {
    let chain = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>()?;
    Ok((chain, PrivateKeyDer::from_pem_slice(pem.as_bytes())?))
}

/// Turns off session resumption, so that every connection proves its certificate afresh.
/// Connections are long-lived, so that costs little.
fn connector(mut config: ClientConfig) -> TlsConnector {
    config.resumption = Resumption::disabled();
    Arc::new(config).into()
}

fn acceptor(
    certificates: impl ResolvesServerCert + 'static,
    clients: Arc<dyn ClientCertVerifier>,
    clock: Clock,
) -> Result<TlsAcceptor, BadCertificate> {
    let server = ServerConfig::builder_with_details(ciphers(), Arc::new(clock))
        .with_safe_default_protocol_versions()?;
    let mut config =
        server.with_client_cert_verifier(clients).with_cert_resolver(Arc::new(certificates));
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config).into())
}
