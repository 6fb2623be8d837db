//! Finding a client's address when its request has come through proxies.

use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use axum::http::HeaderMap;
use ipnet::IpNet;

const FORWARDED_FOR: &str = "x-forwarded-for";

/// The address of a proxy that appends its client's address to `X-Forwarded-For`, or a network of them.
#[derive(Clone, Copy, Debug)]
pub struct TrustedProxy(IpNet);

impl FromStr for TrustedProxy {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let network = text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from));
        network.map(Self).map_err(|_| "give an IP address, or a network such as 10.0.0.0/24")
    }
}

impl TrustedProxy {
    /// An IPv4 address may be written in its IPv6 form, both here and in the settings.
    fn contains(self, address: IpAddr) -> bool {
        match address.to_canonical() {
            IpAddr::V4(v4) if matches!(self.0, IpNet::V6(it) if it.prefix_len() >= 96) => {
                self.0.contains(&IpAddr::from(v4.to_ipv6_mapped()))
            }
            address => self.0.contains(&address),
        }
    }
}

/// The address of the client whose request arrived `from` there. Each proxy appends the address that it
/// was reached from, so the list is read backwards for as long as its writers are trusted. Anything
/// before that is the client's own claim. A proxy that gives no readable address counts as the client.
pub(super) fn client_address(
    from: IpAddr,
    headers: &HeaderMap,
    trusted: &[TrustedProxy],
) -> IpAddr {
    let lines = headers.get_all(FORWARDED_FOR).iter().rev();
    let mut entries = lines.flat_map(|line| line.as_bytes().rsplit(|byte| *byte == b','));
    let mut client = from;
    while trusted.iter().any(|proxy| proxy.contains(client))
        && let Some(earlier) = entries.next().and_then(parse_entry)
    {
        client = earlier;
    }
    client
}

/// Some proxies add the client's port, or put an IPv6 address in brackets.
fn parse_entry(entry: &[u8]) -> Option<IpAddr> {
    let text = str::from_utf8(entry).ok()?.trim_ascii();
    let bare = text.strip_prefix('[').and_then(|it| it.strip_suffix(']')).unwrap_or(text);
    bare.parse().or_else(|_| text.parse::<SocketAddr>().map(|it| it.ip())).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn client(from: &str, lines: &[&[u8]]) -> String {
        let trusted = ["10.0.0.1", "10.1.0.0/16", "2001:db8:f::/48", "::ffff:10.2.0.0/112"];
        let mut headers = HeaderMap::new();
        for line in lines {
            headers.append(FORWARDED_FOR, (*line).try_into().unwrap());
        }
        let trusted = trusted.map(|it| it.parse().unwrap());
        client_address(from.parse().unwrap(), &headers, &trusted).to_string()
    }

    #[test]
    fn only_a_trusted_proxy_is_believed() {
        for proxy in ["10.0.0.1", "::ffff:10.0.0.1", "10.1.9.9", "2001:db8:f:1::1", "10.2.0.1"] {
            assert_eq!(client(proxy, &[b"192.0.2.7"]), "192.0.2.7", "{proxy}");
        }
        for other in ["10.0.0.2", "127.0.0.1", "2001:db8:e::1"] {
            assert_eq!(client(other, &[b"192.0.2.7, 10.0.0.1"]), other);
        }
    }

    #[test]
    fn the_client_is_the_last_address_that_is_not_a_trusted_proxys() {
        let cases: [&[&[u8]]; 5] = [
            &[b"192.0.2.7, 10.1.0.5,2001:db8:f::9"],
            &[b"198.51.100.1, 192.0.2.7"],
            &[b"198.51.100.1", b"192.0.2.7", b"10.1.0.5"],
            &[b"10.1.0.5, 192.0.2.7"],
            &[b"\xff\"nonsense, 192.0.2.7"],
        ];
        for lines in cases {
            assert_eq!(client("10.0.0.1", lines), "192.0.2.7", "{lines:?}");
        }
    }

    #[test]
    fn an_address_may_have_a_port_or_brackets() {
        assert_eq!(client("10.0.0.1", &[b"192.0.2.7:4711"]), "192.0.2.7");
        for entry in ["2001:db8::7", "[2001:db8::7]", "[2001:db8::7]:4711"] {
            assert_eq!(client("10.0.0.1", &[entry.as_bytes()]), "2001:db8::7");
        }
    }

    #[test]
    fn a_proxy_that_gives_no_readable_address_counts_as_the_client() {
        assert_eq!(client("10.0.0.1", &[]), "10.0.0.1");
        for line in ["", "unknown", "192.0.2.7,", "192.0.2.7, unix:", "192.0.2.256"] {
            assert_eq!(client("10.0.0.1", &[line.as_bytes()]), "10.0.0.1", "{line}");
        }
        assert_eq!(client("10.0.0.1", &[b"192.0.2.7, unknown, 10.1.0.5"]), "10.1.0.5");
    }

    #[test]
    fn a_proxy_is_named_only_by_an_address_or_a_network() {
        for text in ["", "proxy.example.org", "10.0.0.1:80", "10.0.0.0/33"] {
            assert!(text.parse::<TrustedProxy>().is_err(), "{text}");
        }
    }
}
