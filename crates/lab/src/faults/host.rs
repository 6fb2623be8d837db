//! The machines that a fault can strike.

use std::fmt;

/// The nodes of a directory count as anchors from this number on, so that any fault of a ledger can be
/// inflicted on theirs.
pub(crate) const FIRST_DIRECTORY_NODE: u32 = 3_000;
/// How many nodes a directory has.
pub(crate) const DIRECTORY_NODES: u32 = 3;

/// One machine. All the peers' machines together count as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Host {
    Anchor(u32),
    Gateway(usize),
    Peers,
}

impl fmt::Display for Host {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Anchor(id @ FIRST_DIRECTORY_NODE..) => {
                write!(out, "directory-{}", id - FIRST_DIRECTORY_NODE)
            }
            Self::Anchor(id) => write!(out, "anchor-{id}"),
            Self::Gateway(id) => write!(out, "gateway-{id}"),
            Self::Peers => write!(out, "peers"),
        }
    }
}
