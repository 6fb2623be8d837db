//! Failures, as stories about a simulated cluster under load.

mod cluster;
mod disks;
mod elections;
mod erasure;
mod founding;
mod membership;
mod notes;
mod random_faults;
mod sockets;
