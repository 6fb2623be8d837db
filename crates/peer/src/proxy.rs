//! The way out of a branch whose desktops reach nothing but an HTTP proxy.

use std::io;

use async_trait::async_trait;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use link::{Io, Listener, Network, Tcp};
use protocol::Address;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const MAX_ANSWER_BYTES: usize = 16 * 1024;

/// The real network, as reached by asking a proxy to CONNECT. TLS goes inside the tunnel, so the
/// proxy sees neither the join token nor any text.
pub struct Proxy(Matcher);

/// A proxy's URL that cannot be used. It is not quoted, since it may hold a password.
#[derive(Debug, thiserror::Error)]
#[error("write the proxy as http://HOST:PORT or http://USER:PASSWORD@HOST:PORT")]
pub struct UnusableProxy;

impl Proxy {
    /// Goes through `url` to all but the `exceptions`, which are written as in `NO_PROXY`.
    pub fn new(url: &str, exceptions: &str) -> Result<Self, UnusableProxy> {
        let except = |hosts| Matcher::builder().https(url).no(hosts).build_strict().ok().map(Self);
        // A matcher also takes schemes that are not spoken here, such as SOCKS.
        let route = except("").and_then(|proxy| proxy.route("anchor:1"));
        let is_http = route.is_some_and(|proxy| proxy.uri().scheme_str() == Some("http"));
        except(exceptions).filter(|_| is_http).ok_or(UnusableProxy)
    }

    fn route(&self, address: &str) -> Option<Intercept> {
        self.0.intercept(&format!("https://{address}").parse().ok()?)
    }
}

#[async_trait]
impl Network for Proxy {
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        Tcp.listen(address).await
    }

    async fn connect(&self, address: &Address) -> io::Result<Box<dyn Io>> {
        let Some(proxy) = self.route(address) else { return Tcp.connect(address).await };
        let (host, port) = (proxy.uri().host(), proxy.uri().port_u16());
        let door = format!("{}:{}", host.unwrap_or_default(), port.unwrap_or(80));
        let credentials = proxy.basic_auth().and_then(|header| header.to_str().ok());
        tunnel(&door, credentials, address)
            .await
            .map_err(|error| io::Error::other(format!("the proxy at {door}: {error}")))
    }
}

async fn tunnel(
    proxy: &Address,
    credentials: Option<&str>,
    anchor: &Address,
) -> io::Result<Box<dyn Io>> {
    let mut io = Tcp.connect(proxy).await?;
    let credentials = credentials.map(|basic| format!("Proxy-Authorization: {basic}\r\n"));
    let headers = format!("Host: {anchor}\r\n{}", credentials.unwrap_or_default());
    io.write_all(format!("CONNECT {anchor} HTTP/1.1\r\n{headers}\r\n").as_bytes()).await?;

    let status = read_status(&mut io).await?;
    let fix = match status.split(' ').next().and_then(|code| code.parse().ok()) {
        Some(200..300) => return Ok(io),
        Some(401 | 407) => "put a user and password that it accepts in --proxy",
        Some(403 | 405) => "have it allow CONNECT to this port, or let anchors take peers on 443",
        _ => "check that it can reach the anchor",
    };
    Err(io::Error::other(format!("it answered {status:?}; {fix}")))
}

/// Reads the head of an answer, a byte at a time so as to take none of the tunnel's.
async fn read_status(io: &mut Box<dyn Io>) -> io::Result<String> {
    let not_http = || io::Error::other("its answer is not HTTP; check --proxy");
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        if head.len() == MAX_ANSWER_BYTES {
            return Err(not_http());
        }
        head.push(io.read_u8().await?);
    }
    let head = String::from_utf8_lossy(&head);
    let first_line = head.lines().next().filter(|line| line.starts_with("HTTP/1."));
    let (_, status) = first_line.and_then(|line| line.split_once(' ')).ok_or_else(not_http)?;
    Ok(status.to_owned())
}
