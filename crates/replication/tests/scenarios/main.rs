//! Failures, as scenarios in a simulated cluster under load.

mod branches;
mod clocks;
mod cluster;
mod corrected_clocks;
mod dead_voters;
mod disks;
mod divergence;
mod elections;
mod erasure;
mod founding;
mod given_up;
mod histories;
mod lone_anchors;
mod membership;
mod notes;
mod old_orders;
mod partial_failures;
mod random_faults;
mod random_recoveries;
mod recovery;
mod removals;
mod replays;
mod restored_pilots;
mod returning_voters;
mod sockets;
mod stored_histories;
