//! The rehearsal's queue of future events.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::{Duration, Instant};

use speculation::PeerId;

use super::DisruptionKind;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Event {
    Peer(PeerEvent),
    Ask(usize),
    PassEnds(usize),
    Maintenance,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PeerEvent {
    Arrives {
        class: usize,
    },
    Wakes(PeerId),
    Leaves(PeerId),
    Missed {
        peer: PeerId,
        anchor: usize,
    },
    Begins(DisruptionKind, Duration),
    /// A pause or an outage is over.
    Ends(DisruptionKind),
    Reconnects(PeerId),
}

#[derive(Default)]
pub(super) struct EventQueue(BinaryHeap<Reverse<(Instant, Event)>>);

impl EventQueue {
    pub(super) fn add(&mut self, time: Instant, event: Event) {
        self.0.push(Reverse((time, event)));
    }

    pub(super) fn next(&mut self) -> (Instant, Event) {
        self.0.pop().expect("maintenance is always due").0
    }
}
