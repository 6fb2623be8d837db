//! Choosing the certificate to show by the name that a client asks for (SNI).

use std::sync::Arc;

use rustls::client::verify_server_name;
use rustls::pki_types::ServerName;
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use crate::BadCertificate;
use crate::tls::{chain_and_key, ciphers};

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
}

impl ResolvesServerCert for ByName {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let name = hello.server_name().and_then(|name| ServerName::try_from(name).ok());
        let is_for_name = |certified: &&Arc<CertifiedKey>| {
            let certificate = ParsedCertificate::try_from(&certified.cert[0]).ok();
            certificate
                .zip(name.as_ref())
                .is_some_and(|(it, name)| verify_server_name(&it, name).is_ok())
        };
        self.0.iter().skip(1).find(is_for_name).or(self.0.first()).cloned()
    }
}
