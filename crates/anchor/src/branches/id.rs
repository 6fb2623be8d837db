//! Which terminals share a link, and which anchor directs their downloads.

use std::net::{IpAddr, Ipv4Addr};

use protocol::{Address, JoinTokenId};

/// Terminals are taken to share a link if they have one join token, and come from one network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BranchId {
    pub(super) token: JoinTokenId,
    network: IpAddr,
}

impl BranchId {
    /// A public address is a branch's router, and a private one is in a branch's /24.
    pub(crate) fn new(token: JoinTokenId, from: IpAddr) -> Self {
        let network = match link::origin(from) {
            IpAddr::V4(from) if is_private(from.into()) => {
                Ipv4Addr::from_bits(from.to_bits() >> 8 << 8).into()
            }
            network => network,
        };
        Self { token, network }
    }

    /// The one of `anchors` that directs this branch, by rendezvous hashing. So every anchor names the same
    /// one, and losing an anchor moves only its own branches.
    pub(crate) fn home(self, anchors: &[Address]) -> Option<&Address> {
        let score = |anchor: &&Address| -> [u8; 8] {
            protocol::digest("draftmesh branch's anchor", &(self.token, self.network, anchor))
        };
        anchors.iter().max_by_key(score)
    }

    /// Whether its terminals may be sent to `address` for pieces. None is ever sent out to the internet.
    pub(super) fn may_reach(self, address: IpAddr) -> bool {
        is_private(address) || Self::new(self.token, address) == self
    }
}

fn is_private(address: IpAddr) -> bool {
    match address {
        IpAddr::V4(address) => address.is_private(),
        IpAddr::V6(address) => address.is_unique_local(),
    }
}
