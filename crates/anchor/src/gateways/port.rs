//! Telling a gateway that has died from one that is only cut off.
//!
//! A closed link does not show which it is, since a proxy or the gateway itself may have closed it. So
//! the anchor also tries the port where the gateway takes clients. A refusal there counts only if that
//! port took a connection while the link was up, since it may never have been open to this anchor.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use link::Links;
use protocol::Address;
use tokio::time::sleep;

const TIME_LIMIT: Duration = Duration::from_secs(1);
/// A dying process may close its link a moment before its port.
const ATTEMPTS: usize = 5;
const TRY_EVERY: Duration = Duration::from_millis(50);

/// A gateway's port for clients, which this anchor has seen open.
pub(super) struct Port {
    links: Links,
    address: Address,
}

impl Port {
    /// `listen` is the address as the gateway knows it, and `from` is where its link came from.
    pub(super) async fn find(links: Links, listen: Address, from: Option<IpAddr>) -> Option<Self> {
        let is_local = |it: &SocketAddr| it.ip().is_unspecified() || it.ip().is_loopback();
        let address = match listen.parse().ok().filter(is_local) {
            Some(local) => SocketAddr::new(from?, local.port()).to_string(),
            None => listen,
        };
        links.is_accepted(&address, TIME_LIMIT).await.then_some(Self { links, address })
    }

    pub(super) async fn has_closed(&self) -> bool {
        for _ in 0..ATTEMPTS {
            if self.links.is_refused(&self.address, TIME_LIMIT).await {
                return true;
            }
            sleep(TRY_EVERY).await;
        }
        false
    }
}
