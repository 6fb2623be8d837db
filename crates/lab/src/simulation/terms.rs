//! The shape of the simulated cluster: its nodes, and what they can hold.

use std::fmt;
use std::time::Duration;

use protocol::Address;
use rand::RngExt;
use rand::rngs::SmallRng;

pub(super) const GATEWAYS: usize = 2;
/// Room for about five of the clients' streams, so that a few dozen clients are an overload.
pub(super) const CACHE_TOKENS: usize = 600;

/// A host that runs one of our programs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Node {
    Anchor(u32),
    Gateway(usize),
}

impl Node {
    pub(super) fn address(self) -> Address {
        format!("{self}:7000")
    }

    pub(super) fn peer_address(self) -> Address {
        format!("{self}:7001")
    }
}

impl fmt::Display for Node {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Anchor(id) => write!(out, "anchor-{id}"),
            Self::Gateway(id) => write!(out, "gateway-{id}"),
        }
    }
}

/// What a seed chooses once, for the whole cluster.
#[derive(Clone, Copy, Debug)]
pub(super) struct Terms {
    pub(super) anchors: u32,
    /// Short, since it also sets how often the log gives way to a snapshot.
    pub(super) retention: Duration,
}

impl Terms {
    pub(super) fn draw(random: &mut SmallRng) -> Self {
        let anchors = if random.random_ratio(1, 8) { 5 } else { 3 };
        Self { anchors, retention: Duration::from_secs(random.random_range(6..20)) }
    }

    pub(super) fn anchors(self) -> impl Iterator<Item = Node> + Clone {
        (0..self.anchors).map(Node::Anchor)
    }

    pub(super) fn nodes(self) -> impl Iterator<Item = Node> + Clone {
        self.anchors().chain((0..GATEWAYS).map(Node::Gateway))
    }

    /// The most that running streams may ever reserve: what all the anchors but one can hold.
    pub(super) fn capacity(self) -> u64 {
        u64::from(self.anchors - 1) * CACHE_TOKENS as u64
    }
}
