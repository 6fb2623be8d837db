//! The certificate with which a node identifies itself, and which certificates it accepts.

use std::io;
use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant, SystemTime};

use rustls::client::verify_server_name;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::by_name::ByName;
use super::config::{
    BadCertificate, Clock, acceptor, anchor_name, certificate_in, chain_and_key, ciphers, client,
    connector, public_acceptor, read, roots, shown,
};
use super::public::Acceptor;
use super::server_key::{OwnIfAsked, SERVER_NAME, ServerKey};
use super::two_parts::cluster_part;
use crate::revocation::Floor;
use crate::{Generation, Io};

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
    for_peers: Arc<RwLock<TlsAcceptor>>,
    for_clients: Arc<RwLock<TlsAcceptor>>,
    /// When this node last took a new certificate.
    replaced: RwLock<Option<Instant>>,
    /// A digest of the private key of its certificate.
    secret: RwLock<[u8; 32]>,
}

fn secret_of(node: &str) -> Result<[u8; 32], BadCertificate> {
    Ok(protocol::digest("draftmesh node secret", &chain_and_key(node)?.1.secret_der()))
}

fn mutual(
    authority: &[u8],
    node: &str,
    own: &ServerKey,
    clock: Clock,
) -> Result<(TlsConnector, TlsAcceptor), BadCertificate> {
    let node = &cluster_part(node);
    let (mut chain, key) = chain_and_key(node)?;
    chain.truncate(1);
    let client = client(roots(authority.into())?, clock)?.with_client_auth_cert(chain, key)?;
    let certificates = OwnIfAsked { own: own.clone(), clusters: ByName::of_node(node)? };
    Ok((connector(client), acceptor(certificates, verifier(authority)?, clock)?))
}

/// What `node` shows to peers, and to clients.
fn public(node: &str) -> Result<[TlsAcceptor; 2], BadCertificate> {
    let acceptor = |pem| public_acceptor(ByName::of_node(pem)?);
    Ok([acceptor(&cluster_part(node))?, acceptor(node)?])
}

fn verifier(authority: &[u8]) -> Result<Arc<dyn ClientCertVerifier>, BadCertificate> {
    Ok(WebPkiClientVerifier::builder_with_provider(roots(authority.into())?, ciphers()).build()?)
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
        let [for_peers, for_clients] = public(node)?.map(|it| Arc::new(RwLock::new(it)));
        floor.raise(Generation::of(&certificate_in(node)?));
        let replaced = RwLock::default();
        let member = Member {
            authority,
            clock,
            floor,
            dials,
            server_key,
            mutual,
            for_peers,
            for_clients,
            replaced,
            secret: RwLock::new(secret_of(node)?),
        };
        Ok(Self(Some(Arc::new(member))))
    }

    /// The generation of `node`, if it is a certificate of this cluster, with its key.
    pub fn verify(&self, node: &str) -> Result<Generation, BadCertificate> {
        let certificate = certificate_in(node)?;
        self.verify_issuer(&certificate)?;
        if self.0.is_some() {
            public(node)?;
        }
        Ok(Generation::of(&certificate))
    }

    /// Fails unless this cluster's authority has issued `certificate`, which is in DER.
    pub fn verify_issuer(&self, certificate: &[u8]) -> Result<(), BadCertificate> {
        if let Some(member) = &self.0 {
            let now = member.clock.current_time().unwrap_or_else(UnixTime::now);
            verifier(&member.authority)?.verify_client_cert(
                &CertificateDer::from(certificate),
                &[],
                now,
            )?;
        }
        Ok(())
    }

    /// Uses the certificate in `node` from now on, as do all clones and their acceptors.
    /// Connections to nodes whose certificates it revokes fail at their next read.
    pub fn replace(&self, node: &str) -> Result<(), BadCertificate> {
        let (Some(member), generation) = (&self.0, self.verify(node)?) else { return Ok(()) };
        let mutual = mutual(&member.authority, node, &member.server_key, member.clock)?;
        let [for_peers, for_clients] = public(node)?;
        *member.secret.write().expect("no holder panics") = secret_of(node)?;
        *member.mutual.write().expect("no holder panics") = mutual;
        *member.for_peers.write().expect("no holder panics") = for_peers;
        *member.for_clients.write().expect("no holder panics") = for_clients;
        *member.replaced.write().expect("no holder panics") = Some(Instant::now());
        member.floor.raise(generation);
        Ok(())
    }

    /// How long ago [`replace`](Self::replace) was last called, if it has been.
    pub(crate) fn since_replaced(&self) -> Option<Duration> {
        Some(read(&self.0.as_ref()?.replaced)?.elapsed())
    }

    /// The oldest generation that is still valid, going by every certificate that this identity has met.
    pub fn oldest_valid(&self) -> u32 {
        self.0.as_ref().map_or(0, |member| member.floor.get())
    }

    /// A key for digests that only nodes with this certificate can compute. It changes with the certificate.
    pub fn secret(&self) -> [u8; 32] {
        self.0.as_ref().map_or([0; 32], |member| read(&member.secret))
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

    /// The TLS acceptor for peers and new servers, who have no certificate of their own.
    pub fn acceptor(&self) -> Acceptor {
        Acceptor(self.0.as_ref().map(|member| member.for_peers.clone()))
    }

    /// The same for browsers, API clients and Prometheus, who may trust [another authority](cluster_part).
    pub fn clients_acceptor(&self) -> Acceptor {
        Acceptor(self.0.as_ref().map(|member| member.for_clients.clone()))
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

    /// Takes this server's own certificate and key, in PEM. Only the first call has an effect.
    pub fn set_server_key(&self, pem: &str) -> Result<(), BadCertificate> {
        let own = (certificate_in(pem)?, ByName::of_chain(pem)?);
        if let Some(member) = &self.0 {
            member.server_key.set(own).ok();
        }
        Ok(())
    }

    /// This server's own certificate, in DER, if it has one.
    pub fn server_certificate(&self) -> Option<Vec<u8>> {
        Some(self.0.as_ref()?.server_key.get()?.0.clone())
    }

    /// This node, as a dialler that accepts only the server whose own `certificate` this is, in DER.
    pub fn pinned(&self, certificate: &[u8]) -> Result<Self, BadCertificate> {
        let Some(member) = &self.0 else { return Ok(self.clone()) };
        let (usual, acceptor) = read(&member.mutual);
        let client = client(roots(certificate.into())?, member.clock)?
            .with_client_cert_resolver(usual.config().client_auth_cert_resolver.clone());
        Ok(Self(Some(Arc::new(Member {
            authority: member.authority.clone(),
            clock: member.clock,
            // A server's own certificate belongs to no generation.
            floor: Floor::default(),
            dials: SERVER_NAME.try_into().expect("it is a well-formed name"),
            server_key: member.server_key.clone(),
            mutual: RwLock::new((connector(client), acceptor)),
            for_peers: member.for_peers.clone(),
            for_clients: member.for_clients.clone(),
            replaced: RwLock::default(),
            secret: RwLock::new(self.secret()),
        }))))
    }
}
