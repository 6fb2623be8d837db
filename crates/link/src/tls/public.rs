//! TLS for clients and peers, which show no certificate of their own.

use std::sync::{Arc, RwLock};
use std::{fmt, io};

use async_trait::async_trait;
use protocol::Address;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::by_name::ByName;
use super::config::{
    BadCertificate, SYSTEM_CLOCK, anchor_name, client, clients_certificate_in, connector,
    is_distrust, public_acceptor, read, roots, shown,
};
use crate::revocation::{Floor, Generation};
use crate::{Io, Listener, Network};

/// The first byte of every TLS connection, and of no HTTP request.
const HANDSHAKE: u8 = 0x16;
/// The most that is kept for a client that is not reading: one record, where rustls would keep four.
const UNSENT_BYTES: usize = 16 << 10;

/// The server's side of TLS, for those who show no certificate.
#[derive(Clone)]
pub struct Acceptor(pub(super) Option<Arc<RwLock<TlsAcceptor>>>);

impl Acceptor {
    /// Shows the chain of certificates in `pem`, which also holds their key. A client that asks for
    /// a name which the chain is not good for is still shown this acceptor's certificate.
    pub fn preferring(self, pem: &str) -> Result<Self, BadCertificate> {
        let certificates = Preferred { operators: ByName::of_chain(pem)?, clusters: self };
        Ok(Self(Some(Arc::new(RwLock::new(public_acceptor(certificates)?)))))
    }

    fn certificates(&self) -> Option<Arc<dyn ResolvesServerCert>> {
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

/// Shows an operator's certificate, unless the client asks for a name that it is not good for. That
/// client gets the cluster's own, so `draftmesh status` can still reach a gateway as `localhost`.
#[derive(Debug)]
struct Preferred {
    operators: ByName,
    clusters: Acceptor,
}

impl ResolvesServerCert for Preferred {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        match hello.server_name() {
            Some(name) if !self.operators.is_first_for(name) => {
                self.clusters.certificates()?.resolve(hello)
            }
            _ => self.operators.resolve(hello),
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
            client(roots(clients_certificate_in(authority)?)?, SYSTEM_CLOCK)?.with_no_client_auth(),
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

    /// The oldest generation of certificates that it still accepts.
    pub fn oldest_valid(&self) -> u32 {
        self.floor.get()
    }

    /// Also refuses the generations before `oldest_valid`.
    pub fn revoke_before(&self, oldest_valid: u32) {
        self.floor.raise(Generation { number: oldest_valid, oldest_valid });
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
