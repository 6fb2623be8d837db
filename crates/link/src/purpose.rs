//! Why one node dials another.

/// What a link will carry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// The messages of [`protocol::serving`].
    Gateway = 0,
    /// The ledger's replication, which is for anchors alone.
    Replication = 1,
    /// The messages of [`protocol::operating`]. A gateway, which faces the public, may not send them.
    Operator = 2,
    /// The messages of [`protocol::kv_transfer`], which are for anchors alone.
    KvTransfer = 3,
    /// The messages of [`protocol::maintenance`]. A gateway may not send them either.
    Maintenance = 4,
    /// The messages of [`protocol::export`]. A gateway may not send them either.
    Keys = 5,
    /// The messages of [`protocol::cells::enrolment`], from a directory to an anchor.
    Cell = 6,
    /// The messages of [`protocol::cells::operating`], from an operator to a directory.
    Directory = 7,
    /// The messages of [`protocol::cells::leases`], from an anchor to a directory.
    Leases = 8,
}
