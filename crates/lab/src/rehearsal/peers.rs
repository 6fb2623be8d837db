//! The rehearsal's peers: their joining, drafting and leaving.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use protocol::drafting::{Ticket, ToPeer};
use protocol::{AnchorId, PeerShare};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use speculation::{Credentials, PeerId};
use stand_in::Weights;

use super::anchor::Anchor;
use super::events::{Event, EventQueue, PeerEvent};
use crate::fleet::{Class, Cohort, Fleet, Output, SimulatedPeer};

/// What a runtime's timers and sockets add to a message.
const LATENESS: Duration = Duration::from_millis(1);
/// How long an anchor's pings take to find that a peer has vanished.
const UNNOTICED: Duration = Duration::from_secs(4);
const RECONNECT: Duration = Duration::from_millis(500);

struct Member {
    peer: SimulatedPeer,
    class: usize,
    anchor: usize,
    wakes: Option<Instant>,
}

pub(super) struct Peers {
    classes: Vec<Class>,
    pub(super) cohorts: Vec<Cohort>,
    churn_per_minute: f64,
    /// The peers join this many anchors, counted from the first. If those are not all, no peer moves.
    favoured_anchors: usize,
    members: BTreeMap<PeerId, Member>,
    connections: u64,
    rng: StdRng,
    pub(super) messages: u64,
}

impl Peers {
    pub(super) fn new(
        fleet: Option<&Fleet>,
        favoured_anchors: usize,
        seed: u64,
        start: Instant,
        events: &mut EventQueue,
    ) -> Self {
        let classes = fleet.map_or(Vec::new(), |fleet| fleet.peers.clone());
        for (class, Class { count, .. }) in classes.iter().enumerate() {
            (0..*count).for_each(|_| events.add(start, Event::Peer(PeerEvent::Arrives { class })));
        }
        let churn_per_minute = fleet.map_or(0.0, |fleet| fleet.churn_per_minute);
        let rng = StdRng::seed_from_u64(seed);
        Self {
            cohorts: classes.iter().map(|_| Cohort::default()).collect(),
            classes,
            churn_per_minute,
            favoured_anchors,
            members: BTreeMap::new(),
            connections: 0,
            rng,
            messages: 0,
        }
    }

    pub(super) fn happen(
        &mut self,
        event: PeerEvent,
        anchors: &mut [Anchor],
        events: &mut EventQueue,
        now: Instant,
    ) {
        match event {
            PeerEvent::Arrives { class } => {
                let peer = SimulatedPeer::new(
                    &self.classes[class],
                    &self.cohorts[class],
                    &Weights::built_in(),
                    self.rng.random(),
                    now,
                );
                let anchor = self.rng.random_range(0..self.favoured_anchors);
                self.connect(
                    Member { peer, class, anchor, wakes: None },
                    None,
                    anchors,
                    events,
                    now,
                );
            }
            PeerEvent::Wakes(id) => self.wake(id, anchors, events, now),
            PeerEvent::Leaves(id) => {
                let unnoticed = if self.rng.random() { UNNOTICED } else { Duration::ZERO };
                self.replace(id, now + unnoticed, now, events);
            }
            PeerEvent::Missed { peer, anchor } => anchors[anchor].engine.peer_left(peer),
        }
    }

    fn connect(
        &mut self,
        member: Member,
        ticket: Option<Ticket>,
        anchors: &mut [Anchor],
        events: &mut EventQueue,
        now: Instant,
    ) {
        self.connections += 1;
        let id = PeerId(self.connections);
        let (credentials, ready) = (Credentials::default(), member.peer.ready());
        anchors[member.anchor].engine.peer_joined(id, credentials, ready, ticket, now);
        self.members.insert(id, member);
        self.set_alarm(id, events, now);
        let minutes = -self.rng.random::<f64>().ln() / self.churn_per_minute;
        events.add(
            now + Duration::from_secs_f64(60.0 * minutes.min(1e4)),
            Event::Peer(PeerEvent::Leaves(id)),
        );
    }

    /// Each anchor may give peers to another.
    pub(super) fn balance(
        &mut self,
        shares: &[PeerShare],
        anchors: &mut [Anchor],
        events: &mut EventQueue,
        now: Instant,
    ) {
        if self.favoured_anchors < anchors.len() {
            return;
        }
        for giver in 0..anchors.len() {
            let given = anchors[giver].engine.give_peers(AnchorId(giver as u32), shares);
            for (id, AnchorId(anchor), ticket) in given {
                let Some(mut member) = self.members.remove(&id) else { continue };
                member.peer.reconnect(now);
                let member = Member { anchor: anchor as usize, wakes: None, ..member };
                self.connect(member, Some(ticket), anchors, events, now);
            }
        }
    }

    fn replace(&mut self, id: PeerId, missed: Instant, replaced: Instant, events: &mut EventQueue) {
        let Some(Member { class, anchor, .. }) = self.members.remove(&id) else { return };
        events.add(missed, Event::Peer(PeerEvent::Missed { peer: id, anchor }));
        events.add(replaced, Event::Peer(PeerEvent::Arrives { class }));
    }

    fn wake(&mut self, id: PeerId, anchors: &mut [Anchor], events: &mut EventQueue, now: Instant) {
        let Some(member) = self.members.get_mut(&id).filter(|member| member.wakes == Some(now))
        else {
            return;
        };
        member.wakes = None;
        while let Some(output) = member.peer.poll(now - LATENESS) {
            let Anchor { engine, messages, .. } = &mut anchors[member.anchor];
            *messages += 1;
            match output {
                Output::Draft(draft) => engine.peer_drafted(id, &draft, now),
                Output::Ready(ready) => engine.peer_ready(id, ready, now),
                Output::Bytes(_) | Output::HangUp => {
                    return self.replace(id, now, now + RECONNECT, events);
                }
            }
            self.messages += 1;
        }
        self.set_alarm(id, events, now);
    }

    pub(super) fn deliver(
        &mut self,
        id: PeerId,
        job: ToPeer,
        events: &mut EventQueue,
        now: Instant,
    ) {
        let Some(member) = self.members.get_mut(&id) else { return };
        member.peer.receive(job, now);
        self.messages += 1;
        self.set_alarm(id, events, now);
    }

    fn set_alarm(&mut self, id: PeerId, events: &mut EventQueue, now: Instant) {
        let member = self.members.get_mut(&id).expect("only members have alarms");
        if let Some(time) = member.peer.wake_at().map(|time| now.max(time + LATENESS))
            && member.wakes.is_none_or(|set| time < set)
        {
            member.wakes = Some(time);
            events.add(time, Event::Peer(PeerEvent::Wakes(id)));
        }
    }
}
