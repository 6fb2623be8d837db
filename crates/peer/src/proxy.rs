//! Reaching anchors through an HTTP proxy.

use std::io;

use async_trait::async_trait;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use link::{Io, Listener, Network, Tcp};
use protocol::Address;
use tower_service::Service;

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
        let mut tcp = HttpConnector::new();
        tcp.set_nodelay(true);
        let mut tunnel = Tunnel::new(proxy.uri().clone(), tcp);
        if let Some(credentials) = proxy.basic_auth() {
            tunnel = tunnel.with_auth(credentials.clone());
        }
        match tunnel.call(format!("https://{address}").parse().map_err(io::Error::other)?).await {
            Ok(io) => Ok(Box::new(io.into_inner())),
            Err(error) => Err(io::Error::other(format!(
                "the proxy at {}: {error}; check its address and password, and that it allows \
                 CONNECT to this port",
                proxy.uri().authority().map_or("", |authority| authority.as_str())
            ))),
        }
    }
}
