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
        // The matcher accepts schemes that this peer does not support, such as SOCKS, so check for
        // those.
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

/// The proxy for `address`, from lists as Windows keeps them: `proxy:3128` or `http=a:1;https=b:2`,
/// and exceptions such as `<local>;*.example.org;10.*`.
#[cfg(any(windows, test))]
pub(crate) fn from_windows_lists(proxies: &str, bypass: &str, address: &str) -> Option<String> {
    fn matches(pattern: &str, text: &str) -> bool {
        let Some((head, rest)) = pattern.split_once('*') else { return pattern == text };
        let Some(text) = text.strip_prefix(head) else { return false };
        (0..=text.len()).any(|skip| text.get(skip..).is_some_and(|text| matches(rest, text)))
    }
    let (address, bypass) = (address.to_lowercase(), bypass.to_lowercase());
    let (host, _) = address.rsplit_once(':')?;
    let is_excepted = bypass.split([';', ' ']).any(|pattern| match pattern {
        "<local>" => !host.contains('.'),
        _ => matches(pattern, host) || matches(pattern, &address),
    });
    let entries = || proxies.split([';', ' ']).filter(|entry| !entry.is_empty());
    let for_https = entries().find_map(|entry| entry.strip_prefix("https="));
    let proxy = for_https.or_else(|| entries().find(|entry| !entry.contains('=')));
    proxy.filter(|_| !is_excepted).map(Into::into)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_lists_give_the_proxy_for_https_unless_the_anchor_is_excepted() {
        for (proxies, bypass, address, expected) in [
            ("p:1", "", "mesh0:7401", Some("p:1")),
            ("http=a:1;https=b:2", "<local>;10.*", "mesh0.lib.org:7401", Some("b:2")),
            ("http=a:1;socks=c:3", "", "mesh0:7401", None),
            ("p:1", "<local>", "mesh0:7401", None),
            ("p:1", "x;*.LIB.org", "mesh0.lib.org:7401", None),
            ("p:1", "10.*.7", "10.1.2.7:7401", None),
            ("", "", "mesh0:7401", None),
        ] {
            let found = from_windows_lists(proxies, bypass, address);
            assert_eq!(found.as_deref(), expected, "{proxies} {bypass} {address}");
        }
    }
}
