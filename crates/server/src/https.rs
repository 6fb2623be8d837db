//! One request to a gateway, as a browser would make it.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use http_body_util::{BodyExt, Full};
use hyper::Request;
use hyper::body::Bytes;
use hyper::http::response::Parts;
use hyper_rustls::{FixedServerNameResolver, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio::time::timeout;

/// The gateway's certificate must be good for `name`, or if there is none, for the request's host.
pub(crate) async fn exchange(
    request: Request<impl Into<Bytes>>,
    trust: ClientConfig,
    name: Option<&str>,
    time_limit: Duration,
) -> Result<(Parts, Bytes)> {
    let mut connector = HttpsConnectorBuilder::new().with_tls_config(trust).https_or_http();
    if let Some(name) = name {
        let name = FixedServerNameResolver::new(name.to_owned().try_into()?);
        connector = connector.with_server_name_resolver(name);
    }
    let client = Client::builder(TokioExecutor::new()).build(connector.enable_http1().build());
    let exchange = async {
        let answer = client.request(request.map(|body| Full::new(body.into()))).await?;
        let (head, body) = answer.into_parts();
        anyhow::Ok((head, body.collect().await?.to_bytes()))
    };
    timeout(time_limit, exchange).await.context("it took too long").flatten()
}

/// The system's authorities, and the one given.
pub(crate) fn trust(authority: Option<&Path>) -> Result<ClientConfig> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    if let Some(file) = authority {
        let certificate = CertificateDer::from_pem_file(file)
            .with_context(|| format!("--authority: no certificate in {}", file.display()))?;
        roots.add(certificate).context("--authority")?;
    }
    #[expect(
        deprecated,
        reason = "it has no post-quantum key exchange, but needs only a C compiler"
    )]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let config =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    Ok(config?.with_root_certificates(roots).with_no_client_auth())
}
