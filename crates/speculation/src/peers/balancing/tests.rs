use std::sync::Arc;
use std::time::{Duration, Instant};

use model::{Chat, Message, Role};
use protocol::{CacheScope, JoinTokenId, OwnedStream, Privacy, StreamId};
use stand_in::{Target, Weights};

use super::*;
use crate::peers::drafters::Context;
use crate::peers::yields::Speed;
use crate::peers::{Credentials, Peers, ProbeText};
use crate::reputation::Reputation;
use crate::seconds::Seconds;
use crate::stream::Stream;

const FAST: Speed = speed(200.0);
const TOO_SLOW: Speed = speed(25.0);

const fn speed(tokens_per_s: f32) -> Speed {
    let step = 1.0 / tokens_per_s;
    Speed { round_trip: Seconds(0.002), step: Seconds(step), prefill: Seconds(step / 6.5) }
}

/// Anchors that hear of each other's peers two rounds late, as real ones do.
struct Cluster {
    anchors: Vec<Peers>,
    wants_peers: Vec<bool>,
    news: Vec<Vec<PeerShare>>,
    connections: u64,
}

impl Cluster {
    /// Each anchor has so many proven, fast peers.
    fn new(good_peers: &[usize]) -> Self {
        let text = ProbeText::new(&mut Target::new(Weights::built_in()), 0);
        let anchors = good_peers.iter().map(|_| Peers::new(text.clone())).collect();
        let wants_peers = vec![true; good_peers.len()];
        let mut cluster = Self { anchors, wants_peers, news: Vec::new(), connections: 0 };
        for (anchor, &count) in good_peers.iter().enumerate() {
            cluster.anchors[anchor].set_ticket_key(TicketKey([anchor as u8; 32]));
            cluster.add(anchor, count, FAST, 200);
        }
        cluster
    }

    /// Adds peers that have passed their probes, and have `served` so many right tokens since.
    fn add(&mut self, anchor: usize, count: usize, speed: Speed, served: u32) {
        for _ in 0..count {
            let (id, pool) = (self.next_id(), &mut self.anchors[anchor].pool);
            let peer = Peer::new(Credentials::default(), Instant::now());
            pool.join(id, Peer { speed, reputation: Reputation::referred(0.8, served), ..peer });
            pool.end_job(id, Default::default());
        }
    }

    /// Starts a stream on the first anchor, with a team of its idle peers.
    fn start_team(&mut self, stream: u128, size: usize) {
        let (tokenizer, now) = (Weights::built_in().tokenizer(), Instant::now());
        let chat = Chat::new(vec![Message::new(Role::User, "When do you open?")]);
        let owned = OwnedStream {
            stream: StreamId(stream),
            epoch: Default::default(),
            account: Default::default(),
            cache_scope: CacheScope::new(0),
            privacy: Privacy::Open,
            ticket_key: TicketKey::default(),
            request: Arc::new(chat.prepare(&*tokenizer, 1024, 0).unwrap()),
            reply: Vec::new(),
            pause: Duration::ZERO,
        };
        let (stream, peers) = (Stream::new(owned, tokenizer, now), &mut self.anchors[0]);
        peers.stream_began(&stream, None, now);
        for _ in 0..size {
            let (_, id) = peers.pool.index().best_idle(Privacy::Open).max().unwrap();
            let context =
                Context { window: Default::default(), window_start: 0, reuse: 0, unread: 0 };
            let drafters = peers.drafters.get_mut(&stream.id).unwrap();
            drafters.begin_job(&stream, id, context, &mut peers.pool, now);
        }
    }

    fn next_id(&mut self) -> PeerId {
        self.connections += 1;
        PeerId(self.connections)
    }

    fn shares(&self) -> Vec<PeerShare> {
        let share = |(id, (peers, &wants_peers)): (u32, (&Peers, &bool))| PeerShare {
            anchor: AnchorId(id),
            supply: peers.supply(),
            wants_peers,
        };
        (0..).zip(self.anchors.iter().zip(&self.wants_peers)).map(share).collect()
    }

    /// Runs so many rounds, and counts the peers that moved.
    fn run(&mut self, rounds: usize) -> usize {
        let before = self.connections;
        for _ in 0..rounds {
            self.news.push(self.shares());
            let shares = self.news[self.news.len().saturating_sub(3)].clone();
            for giver in 0..self.anchors.len() {
                for (_, to, ticket) in
                    self.anchors[giver].give_away(AnchorId(giver as u32), &shares)
                {
                    self.arrive(to, ticket, Credentials::default());
                }
            }
        }
        (self.connections - before) as usize
    }

    /// Says whether the peer was taken as a proven one.
    fn arrive(&mut self, at: AnchorId, ticket: Ticket, credentials: Credentials) -> bool {
        let (id, peers) = (self.next_id(), &mut self.anchors[at.0 as usize]);
        peers.join(id, credentials, Some(ticket), Instant::now());
        matches!(peers.pool.peer(id).stage, Stage::Idle(_))
    }

    fn good_peers(&self) -> Vec<usize> {
        let count = |it: &Peers| it.pool.peers().filter_map(|(_, it)| power_to_give(it)).count();
        self.anchors.iter().map(count).collect()
    }

    /// The ticket of a peer that the first anchor sends to the second.
    fn ticket(&mut self) -> Ticket {
        let shares = self.shares();
        self.anchors[0].give_away(AnchorId(0), &shares).remove(0).2
    }
}

#[test]
fn an_anchor_that_has_come_back_soon_has_its_share_and_few_peers_move_twice() {
    for (anchors, share) in [(3, 12), (3, 140), (30, 140)] {
        let mut peers = vec![share * anchors / (anchors - 1); anchors];
        peers[0] = 0;
        let mut cluster = Cluster::new(&peers);
        let moved = cluster.run(100);
        let received = cluster.good_peers()[0];
        assert!(received.abs_diff(share) <= share / 8 + 1, "{received} of {share}");
        assert!(moved <= share * 3 / 2, "{moved} moved, for a share of {share}");
    }
}

#[test]
fn an_anchor_that_wants_no_peers_gives_up_all_its_good_ones_and_is_sent_none() {
    let mut cluster = Cluster::new(&[100, 100, 100]);
    cluster.wants_peers[0] = false;
    cluster.run(100);
    let peers = cluster.good_peers();
    assert!(peers[0] == 0 && peers[1].abs_diff(peers[2]) < 12, "{peers:?}");
}

#[test]
fn a_few_peers_that_look_perfect_do_not_drive_the_others_away() {
    let mut cluster = Cluster::new(&[100, 100]);
    cluster.add(0, 4, speed(2000.0), 200);
    assert_eq!(cluster.run(100), 0);
}

#[test]
fn idle_peers_go_first_and_then_the_members_of_the_largest_teams() {
    let mut cluster = Cluster::new(&[13, 0]);
    [1, 2, 8].into_iter().zip(0..).for_each(|(size, stream)| cluster.start_team(stream, size));
    cluster.run(100);
    let teams: Vec<_> = cluster.anchors[0].drafters.values().map(|it| it.jobs.len()).collect();
    assert!(teams[..2] == [1, 2] && teams[2] <= 4, "{teams:?}");
    assert_eq!(cluster.anchors[0].counts().idle, 0);
}

#[test]
fn an_anchor_reports_whether_it_has_a_trusted_peer() {
    let (peers, id) = (&mut Cluster::new(&[3]).anchors[0], PeerId(99));
    let trusted = Credentials { clearance: Privacy::Trusted, ..Credentials::default() };
    peers.join(id, trusted, None, Instant::now());
    assert_eq!(peers.supply().clearance, Privacy::Trusted);
    peers.leave(id);
    assert_eq!(peers.supply().clearance, Privacy::Open);
}

#[test]
fn no_peer_moves_for_a_small_difference_and_an_only_peer_stays_where_it_is() {
    assert_eq!(Cluster::new(&[205, 200, 200]).run(100), 0);
    assert_eq!(Cluster::new(&[1, 0, 0]).run(100), 0);
}

#[test]
fn newcomers_neither_move_nor_keep_good_peers_away() {
    let mut cluster = Cluster::new(&[24, 0]);
    cluster.add(1, 500, FAST, 0);
    cluster.run(100);
    let kept = cluster.good_peers()[0];
    assert!((11..=13).contains(&kept), "{kept}");
    assert_eq!(cluster.anchors[0].supply().connected as usize, kept);
}

#[test]
fn a_promising_newcomer_is_reported_as_less_than_any_proven_peer_and_a_slow_one_not_at_all() {
    let mut cluster = Cluster::new(&[1, 0, 0]);
    cluster.add(1, 500, FAST, 0);
    cluster.add(2, 500, TOO_SLOW, 0);
    let power: Vec<_> = cluster.shares().iter().map(|it| it.supply.drafting_power).collect();
    assert!(power[0] > power[1] && power[1] > 0.0 && power[2] == 0.0, "{power:?}");
}

#[test]
fn a_ticket_is_good_once_at_one_anchor_under_one_join_token_until_the_key_changes() {
    let (mut cluster, usual) = (Cluster::new(&[100, 0]), Credentials::default());
    let (giver, taker) = (AnchorId(0), AnchorId(1));
    let ticket = cluster.ticket();
    assert!(!cluster.arrive(giver, ticket.clone(), usual));
    assert!(!cluster.arrive(taker, Ticket { signature: [0; 16], ..ticket.clone() }, usual));
    assert!(cluster.arrive(taker, ticket.clone(), usual));
    assert!(!cluster.arrive(taker, ticket, usual));

    let ticket = cluster.ticket();
    assert!(!cluster.arrive(taker, ticket, Credentials { join_token: JoinTokenId(7), ..usual }));

    let ticket = cluster.ticket();
    cluster.anchors[1].set_ticket_key(TicketKey([9; 32]));
    assert!(!cluster.arrive(taker, ticket, usual));
}
