//! HTTP over any network, real or simulated, with a connection for each request.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1;
use hyper::{Request, Response, header};
use hyper_util::rt::TokioIo;
use link::{Connector, Io, Network};
use tokio::net::{TcpSocket, lookup_host};
use tokio::time::timeout;

/// A limit on each request, since a paused node accepts connections and never answers.
const GET_TIMEOUT: Duration = Duration::from_secs(5);

/// How connections are made.
#[derive(Clone, Default)]
pub struct Http {
    /// What carries them, if not plain TCP.
    pub network: Option<Arc<dyn Network>>,
    /// Whose certificates to believe, if the servers speak TLS.
    pub tls: Option<Connector>,
    /// The size of a TCP socket's receive buffer, if not the usual.
    pub receive_buffer_bytes: Option<u32>,
    /// The address of this machine's that TCP connections come from, if not the usual.
    pub source: Option<IpAddr>,
}

impl Http {
    /// The body of a successful response.
    pub(crate) async fn get(&self, url: &str) -> Result<String> {
        let fetch = async {
            let response = self.send(Request::get(url).body(String::new())?).await?;
            ensure!(response.status().is_success(), "{url} answered {}", response.status());
            Ok(String::from_utf8(response.collect().await?.to_bytes().into())?)
        };
        timeout(GET_TIMEOUT, fetch).await.with_context(|| format!("{url} did not answer"))?
    }

    /// The connection closes when the response, or this future, is dropped.
    pub(crate) async fn send(&self, mut request: Request<String>) -> Result<Response<Incoming>> {
        let url = std::mem::take(request.uri_mut());
        let host = url.authority().context("the URL names no host")?;
        *request.uri_mut() = url.path_and_query().context("the URL has no path")?.clone().into();
        request.headers_mut().insert(header::HOST, host.as_str().parse()?);
        let mut io = self.connect(host.as_str()).await?;
        if let Some(tls) = &self.tls {
            io = tls.connect(host.host(), io).await?;
        }
        let (mut sender, connection) = http1::handshake(TokioIo::new(io)).await?;
        tokio::spawn(connection);
        Ok(sender.send_request(request.map(Full::<Bytes>::from)).await?)
    }

    async fn connect(&self, address: &str) -> Result<Box<dyn Io>> {
        if let Some(network) = &self.network {
            return Ok(network.connect(&address.into()).await?);
        }
        let address = lookup_host(address).await?.next().context("the host has no address")?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_nodelay(true)?;
        self.receive_buffer_bytes.map_or(Ok(()), |bytes| socket.set_recv_buffer_size(bytes))?;
        self.source.map_or(Ok(()), |source| socket.bind((source, 0).into()))?;
        Ok(Box::new(socket.connect(address).await?))
    }
}
