//! Telling one server from another, although all anchors have the same certificate.
//!
//! A server also has a self-signed certificate of its own, which it shows to a dialler that asks for
//! [`SERVER_NAME`]. A dialler that pins it takes it as its only root. So TLS ends at the holder of
//! that key, and whoever relays the connection can read none of it.

use std::sync::{Arc, OnceLock, RwLock};

use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use super::{BadCertificate, Identity, Member, certificate_in, client, connector, read, roots};
use crate::by_name::ByName;
use crate::revocation::Floor;

/// The name in every server's own certificate.
pub const SERVER_NAME: &str = "server.draftmesh.internal";

/// A server's own certificate, in DER and ready to be shown, once it has one.
pub(super) type ServerKey = Arc<OnceLock<(Vec<u8>, ByName)>>;

#[derive(Debug)]
pub(super) struct OwnIfAsked {
    pub own: ServerKey,
    pub clusters: ByName,
}

impl ResolvesServerCert for OwnIfAsked {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        match hello.server_name() {
            Some(SERVER_NAME) => self.own.get()?.1.resolve(hello),
            _ => self.clusters.resolve(hello),
        }
    }
}

impl Identity {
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
            public: member.public.clone(),
            replaced: RwLock::default(),
        }))))
    }
}
