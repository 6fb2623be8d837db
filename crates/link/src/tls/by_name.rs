//! Choosing the certificate to show by the name that a client asks for (SNI).

use std::sync::Arc;

use rustls::client::verify_server_name;
use rustls::pki_types::ServerName;
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use super::config::{BadCertificate, chain_and_key, ciphers};

/// One or more certificates. The first is shown if no other is good for the name.
#[derive(Debug)]
pub(crate) struct ByName(Vec<Arc<CertifiedKey>>);

impl ByName {
    /// The certificates in `pem` are one chain, such as a public authority issues.
    pub(crate) fn of_chain(pem: &str) -> Result<Self, BadCertificate> {
        let (chain, key) = chain_and_key(pem)?;
        Ok(Self(vec![CertifiedKey::from_der(chain, key, &ciphers())?.into()]))
    }

    /// The certificates in `pem` are a node's, for different names, and share one key.
    pub(crate) fn of_node(pem: &str) -> Result<Self, BadCertificate> {
        let all = Self::of_chain(pem)?.0.remove(0);
        let each = all.cert.iter().map(|it| CertifiedKey::new(vec![it.clone()], all.key.clone()));
        Ok(Self(each.map(Arc::new).collect()))
    }

    pub(crate) fn is_first_for(&self, name: &str) -> bool {
        is_for(&self.0[0], name)
    }
}

impl ResolvesServerCert for ByName {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let is_asked_for = |it: &&Arc<_>| hello.server_name().is_some_and(|name| is_for(it, name));
        self.0.iter().skip(1).find(is_asked_for).or(self.0.first()).cloned()
    }
}

fn is_for(certified: &CertifiedKey, name: &str) -> bool {
    let certificate = ParsedCertificate::try_from(&certified.cert[0]).ok();
    let name = ServerName::try_from(name).ok();
    certificate.zip(name).is_some_and(|(it, name)| verify_server_name(&it, &name).is_ok())
}
