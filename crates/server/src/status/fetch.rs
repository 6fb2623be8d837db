//! Getting the overview from a gateway.

use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use gateway::overview::Overview;
use hyper::{Request, StatusCode, Uri, header};

const TIMEOUT: Duration = Duration::from_secs(10);

pub(super) async fn overview(
    url: &str,
    key: &str,
    peer: &str,
    cell: Option<u16>,
    authority: Option<&Path>,
) -> Result<Overview> {
    let request = Request::get(address(url, peer, cell)?)
        .header(header::AUTHORIZATION, format!("Bearer {key}"))
        .body(String::new())
        .context("the operator's key must be one line of text")?;
    let answer =
        crate::https::exchange(request, crate::https::trust(authority)?, None, TIMEOUT).await;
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

fn address(url: &str, peer: &str, cell: Option<u16>) -> Result<Uri> {
    let peer: String = peer.bytes().map(|byte| format!("%{byte:02x}")).collect();
    let cell = cell.map(|cell| format!("&cell={cell}")).unwrap_or_default();
    let address = format!("{}/operator/status?peer={peer}{cell}", url.trim_end_matches('/'));
    let address: Uri = address.parse().context("--url must be like https://HOST:PORT")?;
    let host = address.host().unwrap_or_default().trim_matches(['[', ']']);
    let is_here = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    ensure!(
        is_here || address.scheme_str() == Some("https"),
        "--url: the key would cross the network unencrypted; use https://"
    );
    Ok(address)
}
