//! The kinds of fault.

use clap::ValueEnum;

/// A kind of fault. The anchor that suffers it is the ledger's leader half of the time.
///
/// Kinds with `#[value(skip)]` exist only in the simulation, since they need its disks, network or
/// clients. The order of the kinds matters: the methods below classify them by ranges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Kind {
    /// Kill an anchor.
    Kill,
    /// Pause an anchor, and wake it.
    Pause,
    /// Ask an anchor to stop.
    Terminate,
    /// Cut an anchor's power, so that it loses what it has not synced, and closes no socket.
    #[value(skip)]
    PowerLoss,
    /// Cut an anchor off from every node.
    Isolate,
    /// Cut an anchor off from the other anchors, but not from the gateways.
    #[value(alias = "estrange")]
    CutFromAnchors,
    /// Drop all that is sent to an anchor.
    #[value(alias = "deafen")]
    DropInbound,
    /// Drop all that an anchor sends.
    #[value(alias = "mute")]
    DropOutbound,
    /// Cut the link between two anchors.
    #[value(alias = "split")]
    CutLink,
    /// Hold all that an anchor sends and is sent, and deliver it late.
    #[value(skip)]
    HoldTraffic,
    /// Slow an anchor's disk.
    #[value(skip)]
    SlowDisk,
    /// Fill an anchor's disk, perhaps in the middle of a commit.
    #[value(skip)]
    FullDisk,
    /// Restart an anchor on an empty disk.
    EmptyDisk,
    /// Restart an anchor on an earlier copy of its disk.
    OldDisk,
    /// Restart an anchor on a damaged disk.
    CorruptDisk,
    /// Cut an anchor off from its standbys for a moment, then destroy it and kill the gateways:
    /// a token that it delivered too early is now nowhere, and a resume will say so.
    #[value(alias = "ambush")]
    DestroyOwner,
    /// Leave only an anchor that has fallen behind and one whose disk is empty or old:
    /// together they are a majority that has forgotten committed tokens.
    #[value(alias = "amnesia")]
    StaleMajority,
    /// Kill or pause all anchors but one, or cut every anchor off from the others.
    LoseQuorum,
    /// Kill every anchor at once.
    Blackout,
    /// Kill every anchor, start all but one, and force a recovery that may fail or be interrupted.
    /// The last anchor returns late.
    #[value(skip)]
    ForcedRecovery,
    /// Drop what one anchor sends to one other.
    CutLinkOneWay,
    /// Drop what is sent to an anchor's ledger port. The connections that it dials still work.
    DropInboundPort,
    /// Drop what an anchor sends to the others' ledger ports. Those that they dial still work.
    DropOutboundPort,
    /// Drop the large packets that are sent to an anchor.
    DropLargeInbound,
    /// Drop the large packets that an anchor sends.
    DropLargeOutbound,
    /// Kill a gateway.
    KillGateway,
    /// Pause a gateway, and wake it.
    PauseGateway,
    /// Ask a gateway to stop.
    TerminateGateway,
    /// Delay a gateway's messages.
    #[value(skip)]
    DelayGateway,
    /// Cut a gateway off from one anchor, one way or both.
    CutGateway,
    /// Kill half of the peers, or in the simulation replace them all.
    LosePeers,
    /// Pause all of the peers.
    PausePeers,
    /// Delay an anchor's messages.
    #[value(skip)]
    Delay,
    /// Slow every anchor's disk.
    #[value(skip)]
    SlowDisks,
    /// Send more requests at once than the anchors can hold.
    #[value(skip)]
    Surge,
    /// Pause every anchor again and again for under half a second, together or each by itself.
    Stalls,
    /// Stop and start each anchor in turn.
    RollingRestart,
    /// Drain an anchor, and then put it back to work.
    Drain,
    /// Add an anchor.
    #[value(skip)]
    AddAnchor,
    /// Add an anchor, and at once remove another.
    #[value(skip)]
    ReplaceAnchor,
    /// Replace every anchor by a new one. Then erase the retired ones, and let them boot.
    ReplaceAll,
    /// Lose an anchor for good, and 15 s later restart the others one at a time.
    DeadAnchor,
}

impl Kind {
    /// Every kind that the simulation draws at random. It has turns of their own for
    /// [`ForcedRecovery`](Self::ForcedRecovery) and [`Stalls`](Self::Stalls).
    pub fn simulated() -> Vec<Self> {
        use Kind::*;
        let disks = [PowerLoss, SlowDisk, FullDisk, SlowDisks];
        let others = [HoldTraffic, DelayGateway, Delay, Surge, AddAnchor, ReplaceAnchor];
        let mut kinds = [Self::value_variants(), &disks, &others].concat();
        kinds.retain(|kind| *kind != Stalls);
        kinds
    }

    /// Whether the other anchors learn of it at once.
    pub fn is_noticed(self) -> bool {
        matches!(self, Self::Kill | Self::Terminate | Self::Drain)
    }

    /// Whether it drops only some of one anchor's packets.
    pub fn is_partial(self) -> bool {
        (Self::CutLinkOneWay..=Self::DropLargeOutbound).contains(&self)
    }

    /// Whether it must run with no other fault in force. Its steps wait for every node to serve,
    /// which another fault could prevent.
    pub fn needs_calm(self) -> bool {
        self == Self::RollingRestart || self.is_lasting()
    }

    /// Whether it is never undone, and so comes at the end of a run.
    pub fn is_lasting(self) -> bool {
        self >= Self::ReplaceAll
    }

    /// Whether it touches only one anchor, so that the rest must carry on.
    pub fn is_of_one_anchor(self) -> bool {
        self <= Self::CorruptDisk
    }

    /// Whether its victim loses what it had synced.
    pub fn loses_a_disk(self) -> bool {
        (Self::EmptyDisk..=Self::StaleMajority).contains(&self)
    }
}
