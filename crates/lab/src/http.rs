//! A thin HTTP client that keeps its connections.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::{Request, Response};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use link::{Network, Tcp, ToAnchors};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

/// A paused node accepts connections and never answers.
const GET_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(crate) struct Http(Client<HttpConnector, Full<Bytes>>);

impl Http {
    pub(crate) fn new() -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        // Well short of a server's own limit, so that no request races the closing of its socket.
        let idle = Duration::from_secs(2);
        Self(Client::builder(TokioExecutor::new()).pool_idle_timeout(idle).build(connector))
    }

    /// The body of a successful answer.
    pub(crate) async fn get(&self, url: &str) -> Result<String> {
        let fetch = async {
            let response = self.0.get(url.parse()?).await?;
            ensure!(response.status().is_success(), "{url} answered {}", response.status());
            Ok(String::from_utf8(response.collect().await?.to_bytes().into())?)
        };
        timeout(GET_TIMEOUT, fetch).await.with_context(|| format!("{url} did not answer"))?
    }

    pub(crate) async fn post(
        &self,
        url: &str,
        key: &str,
        json: String,
    ) -> Result<Response<Incoming>> {
        let request = Request::post(url)
            .header("authorization", format!("Bearer {key}"))
            .header("content-type", "application/json")
            .body(json.into())?;
        Ok(self.0.request(request).await?)
    }
}

/// The body of a page that an anchor serves by HTTPS, if it is of the join token's cluster.
pub(crate) async fn get_from_anchor(url: &str, join_token: &str) -> Result<String> {
    let url: hyper::Uri = url.parse()?;
    let authority = secrets::authority_in(join_token).context("join_token is damaged")?;
    let fetch = async {
        let address = url.authority().context("no host is named")?.to_string();
        let mut io = ToAnchors::new(Arc::new(Tcp), authority)?.connect(&address).await?;
        io.write_all(format!("GET {} HTTP/1.0\r\n\r\n", url.path()).as_bytes()).await?;
        io.flush().await?;
        let mut answer = String::new();
        io.read_to_string(&mut answer).await?;
        let (head, body) = answer.split_once("\r\n\r\n").context("the answer is not HTTP")?;
        ensure!(head.split(' ').nth(1) == Some("200"), "{url} refused");
        Ok(body.to_owned())
    };
    timeout(GET_TIMEOUT, fetch).await.with_context(|| format!("{url} did not answer"))?
}
