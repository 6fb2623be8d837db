//! The primitive steps of a fault, such as killing a node or cutting a link.

use protocol::CellId;
use protocol::cells::operating::CellChange;

use super::Packets;
use super::host::Host;
use crate::history::{Harm, Millis};

/// One ledger of a service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Part {
    /// A cell, by its first number. The directory gives it another whenever it is added again.
    Cell(usize),
    Directory,
}

/// One action. A `u32` is an anchor's id.
#[derive(Clone, Copy, Debug)]
#[cfg_attr(not(feature = "simulation"), expect(dead_code, reason = "some steps are its alone"))]
pub(crate) enum Step {
    /// Tells the checker that the steps which follow do this harm.
    Begin(Harm),
    /// Tells the checker that the latest harm is over, though earlier ones remain.
    End,
    Wait(Millis),
    /// Waits until every removal is done, and every member serves.
    AwaitServing,
    /// SIGKILL.
    Kill(Host),
    /// SIGTERM.
    Terminate(Host),
    AwaitExit(Host),
    /// SIGSTOP.
    Pause(Host),
    /// SIGCONT.
    Wake(Host),
    /// Cuts an anchor's power. `chaos` cannot do that, and kills the process instead.
    PowerLoss(u32),
    Start(Host),
    /// These packets from the first to the second do not arrive.
    Cut(Host, Host, Packets),
    /// Closes the connections that cross a cut, so that the bytes held in them never arrive. The
    /// simulation needs no such step, since its cuts always lose those bytes.
    Reset,
    /// Ends every fault of the network.
    Heal,
    HoldTraffic(Host),
    /// Its messages take up to this long.
    Delay(Host, Millis),
    SlowDisk(u32, Millis),
    /// Its disk takes only this many more changes.
    FullDisk(u32, u64),
    /// Keeps a copy for [`DiskLoss::Old`].
    CopyDisk(u32),
    LoseDisk(u32, DiskLoss),
    /// This many more clients ask at once.
    Surge(usize),
    /// Starts a new anchor, which joins the others.
    Add(u32),
    /// Drains an anchor, until the fault is undone.
    Drain(u32),
    /// Removes it as an operator would, and then switches its machine off.
    Remove(u32),
    /// Forces a recovery as an operator would, who gives up after this long. The next step does
    /// not wait for it.
    Recover(Millis),
    /// It loses power and never returns, though it is still a member.
    Destroy(u32),
    /// Drains or removes a cell, until the fault is undone.
    ChangeCell(CellId, CellChange),
    /// Orders the cell that the fault is aimed at to change its model.
    ChangeModel,
}

/// What is left of a stopped anchor's disk.
#[derive(Clone, Copy, Debug)]
pub(crate) enum DiskLoss {
    Empty,
    /// Its last copy.
    Old,
    /// The same disk with some damage, which this number chooses.
    Corrupt(u64),
}
