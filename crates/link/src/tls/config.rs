//! The settings that every use of TLS shares, and the reading of certificates.

use std::io;
use std::sync::{Arc, RwLock};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustls::client::{Resumption, WantsClientCert};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ResolvesServerCert, VerifierBuilderError, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::version::TLS13;
use rustls::{ClientConfig, CommonState, ConfigBuilder, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::two_parts::cluster_part;
use crate::Generation;

/// The name in every anchor's certificate, whatever its address. No gateway's has it.
pub const ANCHOR_NAME: &str = "anchor.draftmesh.internal";

/// A date that has certainly passed. A clock that shows an earlier one has lost its time.
pub fn earliest_date() -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(1_735_689_600)
}

/// The time at which certificates must be valid. A machine whose clock battery is flat boots in
/// 1970, before any certificate is valid. It must still be able to serve, so the time is never
/// taken to be earlier than [`earliest_date`].
#[derive(Clone, Copy, Debug)]
pub(super) struct Clock(pub(super) fn() -> SystemTime);

pub(super) const SYSTEM_CLOCK: Clock = Clock(SystemTime::now);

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

/// The first certificate in the [`cluster_part`] of `pem`, in DER.
pub fn certificate_in(pem: &str) -> Result<Vec<u8>, BadCertificate> {
    clients_certificate_in(&cluster_part(pem))
}

/// The first that any other program finds there.
pub(super) fn clients_certificate_in(pem: &str) -> Result<Vec<u8>, BadCertificate> {
    Ok(CertificateDer::from_pem_slice(pem.as_bytes())?.to_vec())
}

pub(super) fn read<T: Clone>(lock: &RwLock<T>) -> T {
    lock.read().expect("no holder panics").clone()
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
pub(super) fn shown(connection: &CommonState) -> Generation {
    let certificate = connection.peer_certificates().and_then(<[_]>::first);
    certificate.map(|certificate| Generation::of(certificate)).unwrap_or_default()
}

pub(super) fn public_acceptor(
    certificates: impl ResolvesServerCert + 'static,
) -> Result<TlsAcceptor, BadCertificate> {
    acceptor(certificates, WebPkiClientVerifier::no_client_auth(), SYSTEM_CLOCK)
}

pub(super) fn anchor_name() -> ServerName<'static> {
    ANCHOR_NAME.try_into().expect("it is a well-formed name")
}

#[expect(deprecated, reason = "it has no post-quantum key exchange, but needs only a C compiler")]
pub(super) fn ciphers() -> Arc<CryptoProvider> {
    // Leave out P-384, which rustls offers by default, and which costs an anchor two milliseconds
    // for each peer.
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..ring::default_provider() })
}

pub(super) fn client(
    roots: Arc<RootCertStore>,
    clock: Clock,
) -> Result<ConfigBuilder<ClientConfig, WantsClientCert>, BadCertificate> {
    let client = ClientConfig::builder_with_details(ciphers(), Arc::new(clock))
        .with_protocol_versions(&[&TLS13])?;
    Ok(client.with_root_certificates(roots))
}

/// The authority's name constraints are there to protect browsers. They are ignored here, so that a
/// node that has an earlier copy of its certificate accepts a gateway that has been given a new name.
pub(super) fn roots(authority: Vec<u8>) -> Result<Arc<RootCertStore>, BadCertificate> {
    let mut roots = RootCertStore::empty();
    roots.add(authority.into())?;
    roots.roots[0].name_constraints = None;
    Ok(Arc::new(roots))
}

pub(super) fn chain_and_key(
    pem: &str,
) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>), BadCertificate> {
    let chain = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>()?;
    Ok((chain, PrivateKeyDer::from_pem_slice(pem.as_bytes())?))
}

/// Turns off session resumption, so that every connection proves its certificate afresh.
/// Connections are long-lived, so that costs little.
pub(super) fn connector(mut config: ClientConfig) -> TlsConnector {
    config.resumption = Resumption::disabled();
    Arc::new(config).into()
}

pub(super) fn acceptor(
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
