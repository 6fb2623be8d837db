//! How the drafts that each anchor can offer decide where streams and good peers go.

use super::*;

/// The drafting power of one good peer, and of an anchor's share of 600 mixed ones.
const ONE_PEER: f32 = 2.0;
const MANY_PEERS: f32 = 320.0;

impl Cluster {
    /// Has an anchor report its drafting power, and that so many streams had this speed-up.
    fn report(&mut self, anchor: u32, drafting_power: f32, (streams, speed_up): (f32, f32)) {
        let speed_up = SpeedUp { without_drafts: streams * speed_up, taken: streams };
        let peers = PeerSupply { drafting_power, ..PeerSupply::default() };
        self.drafting.insert(AnchorId(anchor), (LoadReport { speed_up, ..MEASURED }, peers));
        self.send(anchor, |_| {});
    }

    /// Opens these streams, of which one in every `one_in` is private.
    pub(super) fn open_mixed(&mut self, streams: Range<u128>, one_in: u128) {
        let mixed = streams.map(|stream| {
            let privacy = if stream % one_in == 0 { Privacy::Private } else { Privacy::Open };
            request(&OpenStream { privacy, ..opening_by(CallerId(stream as u64), stream) })
        });
        self.submit_all(mixed);
    }

    /// How many private streams each anchor has, most first.
    fn private_loads(&self) -> Vec<usize> {
        let count = |anchor| {
            let streams = self.state.streams_of(AnchorId(anchor));
            streams.filter(|(_, it)| it.request.privacy == Privacy::Private).count()
        };
        let mut counts: Vec<_> = self.alive().into_iter().map(count).collect();
        counts.sort_by(|one, other| other.cmp(one));
        counts
    }

    pub(super) fn let_streams_migrate(&mut self) {
        for _ in 0..40 {
            self.advance(true);
            self.run(TICK, &[0, 1, 2]);
        }
    }

    fn wants_peers(&mut self) -> Vec<bool> {
        self.planner.peer_shares(&self.state).iter().map(|share| share.weight > 0.0).collect()
    }
}

/// Anchors that all have plenty of peers, and have measured what those do at the peak.
fn well_supplied(anchors: u32) -> Cluster {
    let mut cluster = Cluster::measured();
    (3..anchors).for_each(|anchor| cluster.join(anchor));
    (0..anchors).for_each(|anchor| cluster.report(anchor, MANY_PEERS, (133.0, 1.45)));
    cluster
}

/// A cluster at peak load, run until every stream that it began with has been replaced, and peers
/// have gone where they are wanted.
fn peak_with_private(anchors: u32, one_in: u128) -> Cluster {
    let (mut cluster, streams) = (well_supplied(anchors), 133 * u128::from(anchors));
    cluster.open_mixed(0..streams, one_in);
    for first in (0..streams).step_by(streams as usize / 7) {
        for (anchor, wants_peers) in (0..).zip(cluster.wants_peers()) {
            let (power, speed_up) = if wants_peers { (MANY_PEERS, 1.45) } else { (0.0, 1.0) };
            cluster.report(anchor, power, (133.0, speed_up));
        }
        cluster.advance(false);
        cluster.run(SECOND, &cluster.alive());
        (first..first + streams / 7).for_each(|stream| cluster.finish(stream));
        cluster.open_mixed(streams + first..streams + first + streams / 7, one_in);
    }
    cluster
}

fn spread(loads: &[u32]) -> u32 {
    loads.iter().max().unwrap() - loads.iter().min().unwrap()
}

#[test]
fn every_chat_of_a_pilot_goes_to_the_anchor_with_the_only_peer_even_before_it_is_proven() {
    for power in [0.1, ONE_PEER] {
        let mut cluster = Cluster::measured();
        cluster.report(1, power, (0.0, 0.0));
        for stream in 0..10 {
            assert_eq!(cluster.open(&opening(stream)).unwrap().owner, AnchorId(1));
            cluster.run(SECOND, &[0, 1, 2]);
            cluster.finish(stream);
        }
    }
}

#[test]
fn one_peer_does_not_draw_a_crowd() {
    let mut cluster = Cluster::measured();
    cluster.report(1, ONE_PEER, (1.0, 2.0));
    cluster.open_many(0, 0..300);
    assert!(spread(&cluster.loads()) < 10, "{:?}", cluster.loads());
}

#[test]
fn an_anchor_with_no_peers_runs_fewer_streams_at_the_peak_and_none_when_it_is_quiet() {
    let mut cluster = well_supplied(3);
    cluster.report(2, 0.0, (0.0, 0.0));
    cluster.open_many(0, 0..12);
    assert_eq!(cluster.loads(), [6, 6, 0]);
    cluster.report(2, 0.0, (80.0, 1.0));
    // At the peak about 40 streams begin in a second.
    for first in (12..400).step_by(4) {
        cluster.open_many(0, first..first + 4);
        cluster.advance(false);
        cluster.run(2 * TICK, &[0, 1, 2]);
    }
    assert!((70..120).contains(&cluster.loads()[2]), "{:?}", cluster.loads());
}

#[test]
fn an_anchor_that_returns_to_a_quiet_cluster_with_one_peer_gets_its_share_of_new_streams() {
    let mut cluster = Cluster::measured();
    cluster.report(1, ONE_PEER, (1.0, 2.0));
    cluster.crash(2);
    cluster.join(2);
    cluster.run(40 * SECOND, &[0, 1, 2]);
    let mut owners = Vec::new();
    for stream in 0..20 {
        cluster.open(&opening(stream)).unwrap();
        owners.push(cluster.owner(stream));
        cluster.finish(stream);
        cluster.run(SECOND, &[0, 1, 2]);
    }
    let got = owners.iter().filter(|&&owner| owner == 2).count();
    assert!(2 * 3 * got >= owners.len(), "less than half of an even share: {owners:?}");
}

/// Prefill is shared out evenly whatever the peers, and in a burst it is most of the cost.
#[test]
fn an_anchor_with_no_peers_gets_only_a_little_less_of_a_burst_of_prompts() {
    let mut cluster = well_supplied(3);
    cluster.report(2, 0.0, (80.0, 1.0));
    cluster.open_many(0, 0..400);
    assert!((120..130).contains(&cluster.loads()[2]), "{:?}", cluster.loads());
}

#[test]
fn an_anchor_with_no_peers_runs_nearly_its_share_once_it_is_seen_to_draft_for_itself() {
    let mut cluster = well_supplied(3);
    (0..2).for_each(|anchor| cluster.report(anchor, MANY_PEERS, (133.0, 2.3)));
    cluster.report(2, 0.0, (120.0, 2.0));
    cluster.open_many(0, 0..400);
    assert!((122..133).contains(&cluster.loads()[2]), "{:?}", cluster.loads());
}

#[test]
fn where_drafts_gain_nothing_it_does_not_matter_where_the_peers_are() {
    let mut cluster = Cluster::measured();
    (0..2).for_each(|anchor| cluster.report(anchor, MANY_PEERS, (200.0, 1.0)));
    cluster.open_many(0, 0..300);
    assert!(spread(&cluster.loads()) < 15, "{:?}", cluster.loads());
}

#[test]
fn an_idle_anchor_is_expected_to_draft_for_itself_as_well_as_a_busy_one_does() {
    let mut cluster = Cluster::measured();
    cluster.report(0, 0.0, (4.0, 2.3));
    cluster.open_many(0, 0..12);
    assert_eq!(cluster.loads(), [4, 4, 4]);
}

#[test]
fn one_lucky_stream_does_not_draw_all_the_others_to_its_anchor() {
    let mut cluster = Cluster::measured();
    for (anchor, speed_up) in [(0, 2.8), (1, 2.5), (2, 2.5)] {
        cluster.report(anchor, MANY_PEERS, (1.0, speed_up));
    }
    cluster.open_many(0, 0..12);
    assert!(spread(&cluster.loads()) <= 2, "{:?}", cluster.loads());
}

#[test]
fn a_newcomer_is_not_credited_with_the_luck_of_its_anchors_own_drafts() {
    let mut cluster = Cluster::measured();
    for (anchor, power, speed_up) in [(0, 0.1, 1.5), (1, 0.0, 1.3), (2, 0.0, 1.3)] {
        cluster.report(anchor, power, (133.0, speed_up));
    }
    cluster.open_many(0, 0..300);
    assert!(spread(&cluster.loads()) <= 2, "{:?}", cluster.loads());
}

#[test]
fn an_anchor_with_no_peers_is_never_expected_to_be_slower_than_with_no_drafts() {
    let mut cluster = Cluster::measured();
    // The line through these two would give the third anchor a speed-up near 0.
    cluster.report(0, MANY_PEERS, (2000.0, 2.0));
    cluster.report(1, 3.0, (2000.0, 0.9));
    cluster.open_many(0, 0..150);
    assert!(cluster.loads()[2] > 20, "{:?}", cluster.loads());
}

#[test]
fn peers_are_not_blamed_for_the_speed_of_streams_that_they_may_not_see() {
    let mut cluster = well_supplied(3);
    cluster.open_mixed(0..1, 1);
    let host = cluster.owner(0);
    cluster.report(host, MANY_PEERS, (133.0, 1.0));
    cluster.open_many(0, 1..400);
    assert!(cluster.loads()[host as usize] < 120, "{:?}", cluster.loads());
}

#[test]
fn peers_draw_only_a_little_more_than_their_anchors_share_of_the_prompts() {
    let mut cluster = Cluster::measured();
    cluster.report(0, MANY_PEERS, (133.0, 3.0));
    cluster.open_many(0, 0..36);
    assert!((13..=16).contains(&cluster.loads()[0]), "{:?}", cluster.loads());
}

#[test]
fn a_request_avoids_an_anchor_that_has_just_been_given_a_long_prompt() {
    let mut cluster = Cluster::measured();
    let busy = cluster.submit(request_with(&opening(999), vec![Token(0); 4000])).unwrap().owner;
    cluster.open_many(0, 0..16);
    assert_eq!(cluster.loads()[busy.0 as usize], 1);
}

#[test]
fn private_streams_gather_on_as_few_anchors_as_can_run_them_as_fast_as_the_rest() {
    for (anchors, one_in, hosts) in [
        (3, 300, 1),
        (3, 50, 1),
        (3, 10, 1),
        (3, 2, 2),
        (3, 1, 3),
        (12, 50, 1),
        (12, 8, 3),
        (12, 3, 6),
    ] {
        let loads = peak_with_private(anchors, one_in).private_loads();
        let used = loads.iter().filter(|&&streams| streams > loads[0] / 2).count();
        assert_eq!((used, loads.get(used).unwrap_or(&0)), (hosts, &0), "1 in {one_in}: {loads:?}");
    }
}

#[test]
fn the_anchor_with_the_private_streams_runs_fewer_streams_and_gives_up_its_peers() {
    let mut cluster = peak_with_private(3, 10);
    let loads = cluster.loads();
    assert!((85..100).contains(&loads[0]) && loads[1].abs_diff(loads[2]) < 5, "{loads:?}");
    assert_eq!(cluster.wants_peers(), [false, true, true]);
    assert_eq!(peak_with_private(3, 1).wants_peers(), [true; 3], "no anchor is a better place");
}

#[test]
fn a_few_private_streams_at_a_quiet_hour_share_the_anchor_that_has_fewest_peers() {
    let mut cluster = Cluster::measured();
    for (anchor, peers) in [(0, 12.0), (1, 11.0), (2, 12.0)] {
        cluster.report(anchor, peers * ONE_PEER, (4.0, 2.3));
    }
    cluster.open_many(0, 100..110);
    for stream in 0..3 {
        cluster.advance(false);
        cluster.run(5 * SECOND, &[0, 1, 2]);
        cluster.open_mixed(stream..stream + 1, 1);
        assert_eq!(cluster.owner(stream), 1);
    }
}

#[test]
fn many_private_streams_at_a_quiet_hour_leave_one_anchor_to_the_others() {
    let mut cluster = well_supplied(3);
    cluster.open_mixed(0..12, 1);
    assert_eq!(cluster.private_loads(), [4, 4, 4], "there are no others yet");
    let mut cluster = well_supplied(3);
    cluster.open_many(0, 100..106);
    cluster.open_mixed(0..12, 1);
    assert_eq!(cluster.private_loads()[2], 0);
}

#[test]
fn private_streams_that_are_not_gathered_avoid_an_anchor_that_is_crowded_with_open_ones() {
    let mut cluster = Cluster::measured();
    cluster.open_many(0, 100..190);
    let elsewhere = Vec::from_iter((100..190).filter(|&stream| cluster.owner(stream) != 0));
    cluster.advance(false);
    cluster.run(6 * SECOND, &[0, 1, 2]);
    elsewhere.into_iter().for_each(|stream| cluster.finish(stream));
    cluster.open_mixed(0..6, 1);
    assert_eq!(cluster.loads(), [30, 3, 3]);
}

#[test]
fn streams_for_trusted_peers_gather_like_private_ones_only_while_there_is_no_such_peer() {
    for (clearance, loads) in [(Privacy::Open, [0, 0, 6]), (Privacy::Trusted, [2, 2, 2])] {
        let mut cluster = well_supplied(3);
        cluster.send(0, |heartbeat| heartbeat.peers.clearance = clearance);
        let trusted =
            |stream| request(&OpenStream { privacy: Privacy::Trusted, ..opening(stream) });
        cluster.submit_all(
            (0..60).map(|it| if it < 54 { request(&opening(it)) } else { trusted(it) }),
        );
        let mut counts =
            [0, 1, 2].map(|anchor| (54..60).filter(|&it| cluster.owner(it) == anchor).count());
        counts.sort_unstable();
        assert_eq!(counts, loads);
    }
}

#[test]
fn a_later_turn_of_a_private_chat_goes_to_the_host_even_if_it_does_not_say_that_it_is_private() {
    let mut cluster = peak_with_private(3, 10);
    let host =
        cluster.open(&OpenStream { privacy: Privacy::Private, ..opening(1000) }).unwrap().owner;
    for turn in 1001..1011 {
        assert_eq!(cluster.open(&next_turn(1000, turn)).unwrap().owner, host);
    }
}

#[test]
fn a_private_stream_goes_elsewhere_when_the_anchor_for_such_streams_is_full() {
    let mut cluster = well_supplied(3);
    for stream in 0..2 {
        let mut huge = opening_by(CallerId(stream as u64), stream);
        (huge.privacy, huge.chat.max_tokens) = (Privacy::Private, Some(210_000));
        cluster.open(&huge).unwrap();
    }
    assert_eq!(cluster.private_loads(), [1, 1, 0]);
}

#[test]
fn an_anchor_that_has_come_back_claims_a_full_share_of_the_peers_before_it_has_any_streams() {
    let mut cluster = well_supplied(3);
    cluster.report(2, 0.0, (0.0, 0.0));
    cluster.open_many(0, 0..12);
    assert_eq!((cluster.loads()[2], cluster.wants_peers()), (0, vec![true; 3]));
}

#[test]
fn running_streams_leave_an_anchor_that_has_lost_its_peers_but_a_private_one_stays() {
    let mut cluster = well_supplied(3);
    cluster.open_many(0, 1..13);
    cluster.report(0, 0.0, (0.0, 0.0));
    cluster.open_mixed(0..1, 1);
    cluster.let_streams_migrate();
    assert_eq!((cluster.loads()[0], cluster.running(0).epoch), (1, Epoch(0)));
}

#[test]
fn no_stream_migrates_for_a_small_gain() {
    let mut cluster = well_supplied(3);
    cluster.open_many(0, 0..400);
    let some: Vec<_> = cluster.state.streams_of(AnchorId(2)).take(20).map(|(id, _)| id.0).collect();
    some.into_iter().for_each(|stream| cluster.finish(stream));
    let before = cluster.loads();
    cluster.let_streams_migrate();
    assert_eq!(cluster.loads(), before);
}

#[test]
fn an_anchor_that_comes_back_takes_as_many_streams_as_it_has_room_for_and_no_private_one() {
    let mut cluster = peak_with_private(3, 10);
    cluster.advance(true);
    cluster.crash(2);
    cluster.apply(Command::Join(Join { cache_tokens: 21_000, ..join(2) }));
    cluster.let_streams_migrate();
    assert_eq!((cluster.loads()[2], &cluster.private_loads()[1..]), (30, &[0, 0][..]));
}

#[test]
fn an_anchor_that_comes_back_to_a_busy_cluster_gets_new_streams_at_once_though_it_has_no_peers() {
    let mut cluster = well_supplied(3);
    cluster.open_many(0, 0..400);
    cluster.crash(2);
    cluster.advance(false);
    cluster.run(5 * SECOND, &[0, 1]);
    cluster.join(2);
    cluster.report(2, 0.0, (0.0, 0.0));
    cluster.open_many(0, 400..420);
    let given = (400..420).filter(|&stream| cluster.owner(stream) == 2).count();
    assert!(given >= 7, "{given} of 20");
}

/// Bug 1402. An anchor whose share is nothing gives its peer to one that has a share.
#[test]
#[should_panic(expected = "the peer was passed around")]
fn an_only_peer_moves_at_most_once_while_only_private_chats_run() {
    let (mut cluster, mut holder, mut moves) = (Cluster::measured(), 0, 0);
    for stream in 0..20 {
        for anchor in 0..3 {
            cluster.report(anchor, if anchor == holder { ONE_PEER } else { 0.0 }, (0.0, 0.0));
        }
        cluster.open_mixed(stream..stream + 1, 1);
        cluster.run(SECOND, &[0, 1, 2]);
        stream.checked_sub(2).inspect(|&earlier| cluster.finish(earlier));
        let wanted = cluster.wants_peers();
        if !wanted[holder as usize] {
            (holder, moves) = (wanted.iter().position(|&it| it).unwrap() as u32, moves + 1);
        }
    }
    assert!(moves <= 1, "the peer was passed around, and moved {moves} times");
}
