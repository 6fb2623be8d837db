//! Telling one server from another, although all anchors have the same certificate.
//!
//! A server also has a self-signed certificate of its own, which it shows to a dialler that asks for
//! [`SERVER_NAME`]. A dialler that pins it takes it as its only root. So TLS ends at the holder of
//! that key, and whoever relays the connection can read none of it.

use std::sync::{Arc, OnceLock};

use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use super::by_name::ByName;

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
