//! Getting the overview from a gateway.

use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use gateway::overview::Overview;
use http_body_util::BodyExt;
use hyper::{Request, StatusCode, Uri, header};
use hyper_rustls::HttpsConnectorBuilder;
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_secs(10);

pub(super) async fn overview(
    url: &str,
    key: &str,
    peer: &str,
    authority: Option<&Path>,
) -> Result<Overview> {
    let request = Request::get(address(url, peer)?)
        .header(header::AUTHORIZATION, format!("Bearer {key}"))
        .body(String::new())
        .context("the operator's key must be one line of text")?;
    let connector = HttpsConnectorBuilder::new().with_tls_config(trust(authority)?);
    let connector = connector.https_or_http().enable_http1().build();
    let exchange = async {
        let answer =
            Client::builder(TokioExecutor::new()).build(connector).request(request).await?;
        anyhow::Ok((answer.status(), answer.collect().await?.to_bytes()))
    };
    let answer = timeout(TIMEOUT, exchange).await.context("it took too long").flatten();
    let (status, body) = answer.with_context(|| {
        format!(
            "no answer from {url}; give --url a running gateway, and --authority the cluster's \
             authority.pem if that signed its certificate"
        )
    })?;
    match status {
        StatusCode::OK => serde_json::from_slice(&body).context("--url: that is not a gateway"),
        StatusCode::UNAUTHORIZED => bail!("{url} refused the key; it takes only the operator's"),
        _ => bail!("--url: {url} answered {status}"),
    }
}

fn address(url: &str, peer: &str) -> Result<Uri> {
    let peer: String = peer.bytes().map(|byte| format!("%{byte:02x}")).collect();
    let address = format!("{}/operator/status?peer={peer}", url.trim_end_matches('/'));
    let address: Uri = address.parse().context("--url must be like https://HOST:PORT")?;
    let host = address.host().unwrap_or_default().trim_matches(['[', ']']);
    let is_here = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    ensure!(
        is_here || address.scheme_str() == Some("https"),
        "--url: the key would cross the network unencrypted; use https://"
    );
    Ok(address)
}

/// The system's authorities, and the one given.
fn trust(authority: Option<&Path>) -> Result<ClientConfig> {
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
