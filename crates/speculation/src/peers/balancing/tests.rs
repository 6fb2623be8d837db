use protocol::{JoinTokenId, Privacy};

use super::*;
use crate::fixtures::owned;
use crate::peers::Credentials;
use crate::peers::scene::{FAST, Scene, TOO_SLOW, speed};
use crate::peers::yields::Speed;
use crate::reputation::Failure;

/// Anchors that hear of each other's peers two rounds late, as real ones do.
struct Cluster {
    anchors: Vec<Scene>,
    wants_peers: Vec<bool>,
    news: Vec<Vec<PeerShare>>,
}

impl Cluster {
    /// Each anchor has so many proven, fast peers.
    fn new(good_peers: &[usize]) -> Self {
        let anchors = good_peers.iter().map(|_| Scene::new(0)).collect();
        let wants_peers = vec![true; good_peers.len()];
        let mut cluster = Self { anchors, wants_peers, news: Vec::new() };
        for (anchor, &count) in good_peers.iter().enumerate() {
            cluster.anchors[anchor].peers.set_ticket_key(TicketKey([anchor as u8; 32]));
            cluster.add(anchor, count, FAST, 200);
        }
        cluster
    }

    /// Adds peers that have passed their probes, and have `served` so many right tokens since.
    fn add(&mut self, anchor: usize, count: usize, speed: Speed, served: u32) {
        (0..count).for_each(|_| _ = self.anchors[anchor].add_peer(speed, served, Privacy::Open));
    }

    fn shares(&self) -> Vec<PeerShare> {
        let share = |(id, (anchor, &wants_peers)): (u32, (&Scene, &bool))| PeerShare {
            anchor: AnchorId(id),
            supply: anchor.peers.supply(),
            weight: wants_peers.into(),
        };
        (0..).zip(self.anchors.iter().zip(&self.wants_peers)).map(share).collect()
    }

    /// Runs so many rounds, and counts the peers that moved.
    fn run(&mut self, rounds: usize) -> usize {
        let mut moved = 0;
        for _ in 0..rounds {
            self.news.push(self.shares());
            let shares = self.news[self.news.len().saturating_sub(3)].clone();
            for giver in 0..self.anchors.len() {
                for (_, to, ticket) in
                    self.anchors[giver].peers.give_away(AnchorId(giver as u32), &shares)
                {
                    self.arrive(to, ticket, Credentials::default());
                    moved += 1;
                }
            }
        }
        moved
    }

    /// Says whether the peer was taken as a proven one.
    fn arrive(&mut self, at: AnchorId, ticket: Ticket, credentials: Credentials) -> bool {
        let anchor = &mut self.anchors[at.0 as usize];
        let id = anchor.next_id();
        anchor.peers.join(id, credentials, Default::default(), Some(ticket), anchor.now);
        matches!(anchor.peer(id).stage, Stage::Idle(_))
    }

    fn good_peers(&self) -> Vec<usize> {
        let count =
            |it: &Scene| it.peers.pool.peers().filter_map(|(_, it)| power_to_give(it)).count();
        self.anchors.iter().map(count).collect()
    }

    /// The ticket of a peer that the first anchor sends to the second.
    fn ticket(&mut self) -> Ticket {
        let shares = self.shares();
        self.anchors[0].peers.give_away(AnchorId(0), &shares).remove(0).2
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
fn a_peer_that_looks_perfect_counts_for_less_than_two_good_ones() {
    let mut cluster = Cluster::new(&[0, 2]);
    cluster.add(0, 1, speed(2000.0), 200);
    let power = |anchor: usize| cluster.anchors[anchor].peers.supply().drafting_power;
    assert!(power(0) < power(1), "{} {}", power(0), power(1));
}

#[test]
fn a_peer_that_is_of_no_use_or_under_suspicion_is_not_passed_on() {
    let mut cluster = Cluster::new(&[0, 0]);
    cluster.add(0, 5, TOO_SLOW, 200);
    cluster.wants_peers[0] = false;
    let giver = &mut cluster.anchors[0];
    giver.add_stream(owned(0, 20));
    let [suspect, _sound] = [giver.hire(0), giver.hire(0)];
    while giver.peer(suspect).conduct.soundness() > 0.5 {
        giver.score(suspect, 0.9, false);
    }
    assert_eq!((cluster.run(10), cluster.anchors[0].drafters(0)), (1, vec![suspect]));
}

#[test]
fn idle_peers_go_first_and_then_the_members_of_the_largest_teams() {
    let mut cluster = Cluster::new(&[2, 0]);
    for (stream, size) in (0..).zip([1, 2, 8]) {
        cluster.anchors[0].add_stream(owned(stream, 20));
        (0..size).for_each(|_| _ = cluster.anchors[0].hire(stream));
    }
    cluster.run(100);
    let teams: Vec<_> =
        cluster.anchors[0].peers.drafters.values().map(|it| it.jobs.len()).collect();
    assert!(teams[..2] == [1, 2] && teams[2] <= 4, "{teams:?}");
    assert_eq!(cluster.anchors[0].peers.counts().idle, 0);
}

#[test]
fn an_anchor_reports_whether_it_has_a_trusted_peer() {
    let (Scene { peers, now, .. }, id) = (&mut Cluster::new(&[3]).anchors[0], PeerId(u64::MAX));
    let trusted = Credentials { clearance: Privacy::Trusted, ..Credentials::default() };
    peers.join(id, trusted, Default::default(), None, *now);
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
    assert_eq!(cluster.anchors[0].peers.supply().connected as usize, kept);
}

#[test]
fn a_promising_newcomer_is_reported_as_less_than_any_proven_peer_and_a_slow_or_failed_one_not_at_all()
 {
    let mut cluster = Cluster::new(&[1, 0, 0]);
    cluster.add(1, 500, FAST, 0);
    cluster.add(2, 500, TOO_SLOW, 0);
    let power: Vec<_> = cluster.shares().iter().map(|it| it.supply.drafting_power).collect();
    assert!(power[0] > power[1] && power[1] > 0.0 && power[2] == 0.0, "{power:?}");
    let Scene { peers, now, .. } = &mut cluster.anchors[0];
    let (proven, _) = peers.pool.peers().next().unwrap();
    peers.pool.quarantine(proven, Failure::Inaccurate, None, *now);
    assert_eq!(cluster.anchors[0].peers.supply().drafting_power, 0.0);
}

#[test]
fn a_ticket_is_good_once_at_one_anchor_under_one_join_token_until_the_key_changes() {
    let (mut cluster, usual) = (Cluster::new(&[100, 0]), Credentials::default());
    let (giver, taker) = (AnchorId(0), AnchorId(1));
    let ticket = cluster.ticket();
    assert!(!cluster.arrive(giver, ticket.clone(), usual));
    assert!(!cluster.arrive(taker, Ticket { signature: [0; 16], ..ticket.clone() }, usual));
    assert!(cluster.arrive(taker, ticket.clone(), usual));
    cluster.anchors[1].peers.set_ticket_key(TicketKey([1; 32]));
    assert!(!cluster.arrive(taker, ticket, usual), "the key is the same as before");

    let ticket = cluster.ticket();
    assert!(!cluster.arrive(taker, ticket, Credentials { join_token: JoinTokenId(7), ..usual }));

    let ticket = cluster.ticket();
    cluster.anchors[1].peers.set_ticket_key(TicketKey([9; 32]));
    assert!(!cluster.arrive(taker, ticket, usual));
}

#[test]
fn a_newcomer_is_not_promising_if_it_would_add_too_little_to_be_given_a_job() {
    let barely_useful = (25..60).find_map(|steps_per_s| {
        let mut scene = Scene::new(0);
        let peer = scene.add_newcomer(speed(steps_per_s as f32));
        let power = scene.peers.pool.rank(peer) as f32 / RANKS_A_TOKEN;
        (power > 0.0 && power < MIN_YIELD).then_some(scene)
    });
    assert_eq!(drafting_power(&barely_useful.unwrap().peers.pool), 0.0);
}
