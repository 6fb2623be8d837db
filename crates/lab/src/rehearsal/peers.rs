//! The rehearsal's peers: their joining, drafting and leaving.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use protocol::drafting::{Session, Ticket, ToPeer};
use protocol::{AnchorId, PeerShare};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use speculation::{Credentials, PeerId};
use stand_in::Weights;

use super::anchor::Anchor;
use super::events::{Event, EventQueue, PeerEvent};
use super::{Disruption, DisruptionKind, Rehearsal};
use crate::fleet::{Class, Cohort, Output, SimulatedPeer};

/// What a runtime's timers and sockets add to a message.
const LATENESS: Duration = Duration::from_millis(1);
/// How long an anchor's pings take to find that a peer has vanished.
const UNNOTICED: Duration = Duration::from_secs(4);
const RECONNECT: Duration = Duration::from_millis(500);
/// When an outage ends, TCP takes up to this long to send anything again.
const RETRANSMISSION: Duration = Duration::from_secs(2);

struct Member {
    peer: SimulatedPeer,
    session: Session,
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
    /// Those that have lost their connections in an outage.
    cut_off: BTreeMap<PeerId, Member>,
    /// Until when the peers stand still, and what has been sent to them meanwhile.
    pause: Option<(Instant, Vec<(PeerId, ToPeer)>)>,
    lateness: Duration,
    connections: u64,
    rng: StdRng,
    pub(super) messages: u64,
}

impl Peers {
    pub(super) fn new(
        rehearsal: &Rehearsal,
        favoured_anchors: usize,
        start: Instant,
        events: &mut EventQueue,
    ) -> Self {
        let Rehearsal { fleet_delay, disruptions, seed, .. } = rehearsal;
        let fleet = rehearsal.fleet.as_ref();
        let classes = fleet.map_or(Vec::new(), |fleet| fleet.peers.clone());
        if disruptions.first().is_none_or(|first| first.kind != DisruptionKind::Opening) {
            for class in class_of_each_peer(&classes) {
                events.add(start + *fleet_delay, Event::Peer(PeerEvent::Arrives { class }));
            }
        }
        for &Disruption { kind, at, length } in disruptions {
            events.add(start + at, Event::Peer(PeerEvent::Begins(kind, length)));
        }
        let churn_per_minute = fleet.map_or(0.0, |fleet| fleet.churn_per_minute);
        let rng = StdRng::seed_from_u64(*seed);
        Self {
            cohorts: classes.iter().map(|_| Cohort::default()).collect(),
            classes,
            churn_per_minute,
            favoured_anchors,
            members: BTreeMap::new(),
            cut_off: BTreeMap::new(),
            pause: None,
            lateness: Duration::ZERO,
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
            PeerEvent::Arrives { .. } | PeerEvent::Leaves(_)
                if let Some((until, _)) = self.pause.as_ref().filter(|it| now < it.0) =>
            {
                events.add(*until, Event::Peer(event));
            }
            PeerEvent::Arrives { class } => {
                let peer = SimulatedPeer::new(
                    &self.classes[class],
                    &self.cohorts[class],
                    &Weights::built_in(),
                    self.rng.random(),
                    now,
                );
                let anchor = self.rng.random_range(0..self.favoured_anchors);
                let session = Session::of(&self.connections.to_le_bytes());
                self.connect(
                    Member { peer, session, class, anchor, wakes: None },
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
            PeerEvent::Begins(kind, length) => self.disrupt(kind, length, events, now),
            PeerEvent::Ends(kind) => self.resume(kind, events, now),
            PeerEvent::Reconnects(id) => {
                let Some(mut member) = self.cut_off.remove(&id) else { return };
                member.peer.reconnect(now);
                self.connect(Member { wakes: None, ..member }, None, anchors, events, now);
            }
        }
    }

    fn disrupt(
        &mut self,
        kind: DisruptionKind,
        length: Duration,
        events: &mut EventQueue,
        now: Instant,
    ) {
        match kind {
            DisruptionKind::Opening => {
                for class in class_of_each_peer(&self.classes) {
                    let time = now + length.mul_f64(self.rng.random());
                    events.add(time, Event::Peer(PeerEvent::Arrives { class }));
                }
            }
            DisruptionKind::Closing => {
                self.cut_off.clear();
                for (peer, Member { anchor, .. }) in std::mem::take(&mut self.members) {
                    events.add(now + length, Event::Peer(PeerEvent::Missed { peer, anchor }));
                }
            }
            DisruptionKind::Pause | DisruptionKind::Outage => {
                self.pause.get_or_insert((now, Vec::new())).0 = now + length;
                events.add(now + length, Event::Peer(PeerEvent::Ends(kind)));
            }
            DisruptionKind::Lateness => self.lateness = length,
        }
    }

    fn resume(&mut self, kind: DisruptionKind, events: &mut EventQueue, now: Instant) {
        let Some((_, unread)) = self.pause.take_if(|(until, _)| *until <= now) else { return };
        if kind == DisruptionKind::Outage {
            for (peer, member) in std::mem::take(&mut self.members) {
                let missed = PeerEvent::Missed { peer, anchor: member.anchor };
                for event in [missed, PeerEvent::Reconnects(peer)] {
                    events.add(now + RETRANSMISSION.mul_f64(self.rng.random()), Event::Peer(event));
                }
                self.cut_off.insert(peer, member);
            }
        }
        unread.into_iter().for_each(|(id, job)| self.deliver(id, job, events, now));
        for id in Vec::from_iter(self.members.keys().copied()) {
            self.set_alarm(id, events, now);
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
        let credentials = Credentials { session: Some(member.session), ..Credentials::default() };
        let ready = member.peer.ready();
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
        if self.favoured_anchors < anchors.len() || self.pause.is_some() {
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
        if self.pause.is_some() {
            return;
        }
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
        if let Some((_, unread)) = &mut self.pause {
            return unread.push((id, job));
        }
        member.peer.receive(job, now + self.lateness);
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

fn class_of_each_peer(classes: &[Class]) -> impl Iterator<Item = usize> {
    classes.iter().enumerate().flat_map(|(class, it)| std::iter::repeat_n(class, it.count))
}
