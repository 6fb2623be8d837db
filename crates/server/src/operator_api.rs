//! How a command reads the operator's API from a gateway.

use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hyper::body::Bytes;
use hyper::http::response::Parts;
use hyper::{HeaderMap, Method, Request, StatusCode, Uri, header};
use secrets::Folder;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::https;
use crate::setup::GATEWAY_PORT;

const USUAL_URL: &str = "http://127.0.0.1:8080";
const TIMEOUT: Duration = Duration::from_secs(10);
/// A gateway allows 30 s for a file to arrive, and then has to read it.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(120);

/// The flags that say which gateway to ask, and with which key.
#[derive(clap::Args)]
pub(crate) struct OperatorApi {
    /// Any gateway [default: the one in --data, or http://127.0.0.1:8080]
    #[arg(long)]
    url: Option<String>,
    /// The operator's key [default: the one in --data]
    #[arg(long, env = "DRAFTMESH_OPERATOR_KEY", hide_env_values = true, value_name = "KEY")]
    operator_key: Option<String>,
    /// A file that holds the operator's key
    #[arg(long, value_name = "FILE")]
    operator_key_file: Option<PathBuf>,
    /// The folder of a cluster that `up` started. Read only if no key is given
    #[arg(long, value_name = "DIR", default_value = "draftmesh-data")]
    data: PathBuf,
    /// Also trust this certificate authority, such as the secrets folder's authority.pem
    #[arg(long, value_name = "FILE")]
    authority: Option<PathBuf>,
    /// The `url` in the settings, whatever was typed
    #[arg(long, hide = true)]
    configured_url: Option<String>,
    /// The settings are a witness's
    #[arg(long, hide = true)]
    on_witness: bool,
    /// The settings are those of a node of a directory
    #[arg(long, hide = true)]
    on_directory: bool,
}

impl OperatorApi {
    /// The answer to `GET /operator/PATH`. Each field of the `query` must have the name of its flag.
    pub(crate) async fn get<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &[(&str, Option<String>)],
    ) -> Result<T> {
        self.ask(Method::GET, path, query).await
    }

    /// The same, with any method.
    pub(crate) async fn ask<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        query: &[(&str, Option<String>)],
    ) -> Result<T> {
        let body = self.send(method, path, query, Bytes::new()).await?;
        serde_json::from_slice(&body).context("--url: that is not a gateway")
    }

    /// Sends a request that has this `body`, and returns the body of its answer.
    pub(crate) async fn send(
        &self,
        method: Method,
        path: &str,
        query: &[(&str, Option<String>)],
        body: Bytes,
    ) -> Result<Bytes> {
        Ok(self.exchange(method, path, query, body).await?.1)
    }

    /// The same, with the answer's headers.
    pub(crate) async fn exchange(
        &self,
        method: Method,
        path: &str,
        query: &[(&str, Option<String>)],
        body: Bytes,
    ) -> Result<(HeaderMap, Bytes)> {
        let time_limit = if body.is_empty() { TIMEOUT } else { UPLOAD_TIMEOUT };
        let (mut url, key) = self.url_and_key()?;
        let request = |url: &str| {
            Request::builder()
                .method(&method)
                .uri(address(url, path, query)?)
                .header(header::AUTHORIZATION, format!("Bearer {key}"))
                .body(body.clone())
                .context("the operator's key must be one line of text")
        };
        let trust = https::trust(self.authority.as_deref())?;
        let mut answer = https::exchange(request(&url)?, trust.clone(), None, time_limit).await;
        let mut others = self.other_gateways(&url).into_iter();
        while answer.is_err()
            && let Some(other) = others.next()
        {
            // Every gateway's certificate names localhost, but it may name no server.
            answer =
                https::exchange(request(&other)?, trust.clone(), Some("localhost"), time_limit)
                    .await;
            url = other;
        }
        let (Parts { status, headers, .. }, body) = answer.with_context(|| {
            format!(
                "no answer from {url}; give --url a running gateway, and --authority the cluster's \
                 authority.pem if that signed its certificate"
            )
        })?;
        if status.is_success() {
            return Ok((headers, body));
        }
        let error = &serde_json::from_slice::<Value>(&body).unwrap_or_default()["error"];
        match (status, error["param"].as_str(), error["message"].as_str()) {
            (StatusCode::UNAUTHORIZED, ..) => {
                let file = self.operator_key_file.as_ref();
                let advice =
                    file.map(|it| format!(", so put one that is in force in {}", it.display()));
                bail!(
                    "{url} refused the key; it takes only the operator's{}",
                    advice.unwrap_or_default()
                )
            }
            (StatusCode::BAD_REQUEST, Some(field), Some(rule)) => bail!("--{field}: {rule}"),
            (StatusCode::SERVICE_UNAVAILABLE, _, Some(reason)) => {
                bail!("{url} answered {status}: {reason}")
            }
            (_, _, Some(reason)) if status.is_client_error() && error["code"] != "unknown_url" => {
                bail!("{reason}")
            }
            _ => bail!("--url: {url} answered {status}"),
        }
    }

    /// The gateways to try if the one at `url` does not answer.
    ///
    /// A witness or a node of a directory has no gateway, so its settings have the `url` of the server that
    /// invited it. That may be down or long gone, and the secrets folder lists the present servers.
    fn other_gateways(&self, url: &str) -> Vec<String> {
        let is_inviters =
            (self.on_witness || self.on_directory) && self.configured_url.as_deref() == Some(url);
        let secrets = self.authority.as_deref().and_then(Path::parent).filter(|_| is_inviters);
        let servers = secrets.map(Folder::at).map_or(Vec::new(), |folder| match folder.layout() {
            Some(layout) => {
                layout.cells.into_values().flat_map(|it| it.description.anchors).collect()
            }
            None => folder.anchors(),
        });
        let port = url.parse().ok().and_then(|it: Uri| it.port_u16()).unwrap_or(GATEWAY_PORT);
        let hosts = servers.iter().filter_map(|server| Some(server.rsplit_once(':')?.0));
        let mut urls = Vec::from_iter(hosts.map(|host| format!("https://{host}:{port}")));
        // The latest cells come first, since the inviter's whole cell may be silent.
        urls.reverse();
        urls
    }

    fn url_and_key(&self) -> Result<(String, String)> {
        let (url, key) = if let Some(file) = &self.operator_key_file {
            let unreadable = || format!("--operator-key-file: cannot read {}", file.display());
            (USUAL_URL.into(), text_file::read(file).with_context(unreadable)?)
        } else if let Some(key) = &self.operator_key {
            (USUAL_URL.into(), key.clone())
        } else {
            let file = self.data.join("cluster.json");
            let manifest = fs::read(&file).with_context(|| {
                format!(
                    "no operator's key, and no {}: set DRAFTMESH_OPERATOR_KEY, or give \
                     --operator-key-file, or give --data the folder that `up` uses",
                    file.display()
                )
            })?;
            let manifest: Value = serde_json::from_slice(&manifest).context("--data")?;
            let field = |name| manifest[name].as_str().context("--data: start `up` again");
            (field("url")?.to_owned(), field("operator_key")?.to_owned())
        };
        Ok((self.url.clone().unwrap_or(url), key.trim().into()))
    }
}

fn address(url: &str, path: &str, query: &[(&str, Option<String>)]) -> Result<Uri> {
    let fields = query.iter().filter_map(|(field, value)| {
        let value: String = value.as_ref()?.bytes().map(|byte| format!("%{byte:02x}")).collect();
        Some(format!("{field}={value}"))
    });
    let query = Vec::from_iter(fields).join("&");
    let address = format!("{}/operator/{path}?{query}", url.trim_end_matches('/'));
    let address: Uri = address.parse().context("--url must be like https://HOST:PORT")?;
    let host = address.host().unwrap_or_default().trim_matches(['[', ']']);
    let is_here = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    ensure!(
        is_here || address.scheme_str() == Some("https"),
        "--url: the key would cross the network unencrypted; use https://"
    );
    Ok(address)
}
