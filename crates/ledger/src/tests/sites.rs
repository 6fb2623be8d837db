//! Placement on nine anchors, with three on each of three sites.

use protocol::Site;

use super::*;

const ALL: [u32; 9] = [0, 1, 2, 3, 4, 5, 6, 7, 8];

fn site_of(anchor: AnchorId) -> u32 {
    anchor.0 / 3
}

impl Cluster {
    /// A cluster with an anchor for each letter, on that site. A space is an anchor with no site.
    fn on_sites(layout: &str) -> Self {
        let mut cluster = Self::measured();
        for (anchor, letter) in (0..).zip(layout.chars()) {
            let site: Site = letter.to_string().parse().unwrap_or_default();
            cluster.apply(Command::Join(Join { site, ..join(anchor) }));
        }
        cluster.run(TICK, &ALL[..layout.len()]);
        cluster
    }

    fn on_three_sites_at_the_peak() -> Self {
        let mut cluster = Self::on_sites("aaabbbccc");
        for caller in 0..12 {
            let first = 100 * u128::from(caller);
            assert_eq!(cluster.open_many(caller, first..first + 100), 100);
            cluster.advance(true);
            cluster.run(SECOND, &ALL);
        }
        cluster.advance(true);
        cluster
    }

    #[track_caller]
    fn assert_no_block_crosses_sites(&self) {
        for stream in self.state.streams().running().values() {
            let (owner, standby) = (stream.placement.owner, stream.placement.standby);
            let mut partners = standby.into_iter().chain(stream.cached_at);
            assert!(partners.all(|partner| site_of(partner) == site_of(owner)), "{owner}");
        }
    }
}

#[test]
fn admission_leaves_room_to_lose_the_largest_site_if_there_are_several() {
    let anchors_of_room = |layout| Cluster::on_sites(layout).usage().capacity_tokens / CACHE_TOKENS;
    for (layout, room) in [("aaabbbccc", 6), ("aaaaabbcc", 4), ("abcdefghi", 7), ("aaaaaaaaa", 7)] {
        assert_eq!(anchors_of_room(layout), room, "{layout}");
    }
    assert_eq!(
        anchors_of_room("aaaaa    "),
        7,
        "a cluster is halfway through being given its site"
    );
}

#[test]
fn a_dead_anchors_streams_stay_on_its_site_where_their_copies_are() {
    let mut cluster = Cluster::on_three_sites_at_the_peak();
    assert!(cluster.state.streams().running().values().all(|stream| stream.mirrored));
    cluster.assert_no_block_crosses_sites();
    let before = cluster.loads();
    cluster.crash(4);
    let after = cluster.loads();
    assert_eq!(after[3] + after[5], before[3..6].iter().sum::<u32>());
    cluster.assert_no_block_crosses_sites();
}

#[test]
fn a_prefix_that_is_cached_only_on_another_site_is_not_fetched() {
    let mut cluster = Cluster::on_sites("abcabcabc");
    let shared = |stream| request_with(&opening(stream), vec![Token(7); PROMPT_TOKENS]);
    for stream in 0..300 {
        cluster.submit(shared(stream)).unwrap();
        cluster.advance(false);
    }
    let streams = cluster.state.streams().running().values();
    let fetches =
        Vec::from_iter(streams.filter_map(|it| Some((it.cached_at?, it.placement.owner))));
    assert!(cluster.loads().iter().all(|&streams| streams > 0) && !fetches.is_empty());
    assert!(fetches.iter().all(|(from, to)| from.0 % 3 == to.0 % 3), "{fetches:?}");
}

#[test]
fn a_drained_anchors_streams_stay_on_its_site_even_if_they_are_not_mirrored() {
    let mut cluster = Cluster::on_sites("aaabbbccc");
    cluster.open_many(0, 0..270);
    cluster.advance(false);
    let before: u32 = cluster.loads()[3..6].iter().sum();
    cluster.change(4, AnchorChange::Drain);
    while cluster.loads()[4] > 0 {
        cluster.run(TICK, &ALL);
        cluster.advance(false);
    }
    assert_eq!(cluster.loads()[3..6].iter().sum::<u32>(), before);
}

#[test]
fn a_whole_site_can_be_drained() {
    let mut cluster = Cluster::on_three_sites_at_the_peak();
    (6..9).for_each(|anchor| drop(cluster.change(anchor, AnchorChange::Drain)));
    for _ in 0..200 {
        cluster.run(TICK, &ALL);
        cluster.advance(true);
        cluster.assert_no_block_crosses_sites();
    }
    assert_eq!(cluster.loads()[6..], [0; 3]);
}

#[test]
fn a_silent_site_is_evicted_as_soon_as_one_anchor_would_be_and_its_streams_are_spread_evenly() {
    let mut cluster = Cluster::on_three_sites_at_the_peak();
    cluster.run(LEASE + TICK, &ALL[..6]);
    assert_eq!(cluster.alive(), ALL[..6]);
    assert!(cluster.loads()[..6].iter().all(|it| it.abs_diff(200) < 10), "{:?}", cluster.loads());
    cluster.assert_no_block_crosses_sites();
}

#[test]
fn no_stream_becomes_a_suspect_when_a_sites_anchors_are_evicted_one_after_another() {
    let mut cluster = Cluster::on_three_sites_at_the_peak();
    (6..9).for_each(|anchor| cluster.crash(anchor));
    assert_eq!(cluster.state.streams().orphans().count(), 0);
    let mut streams = cluster.state.streams().running().values();
    assert!(streams.all(|stream| stream.crashes.count(|_| true) < 3));
}

#[test]
fn an_anchor_owes_fewer_peers_to_another_site_than_to_its_own() {
    let mut cluster = Cluster::on_sites("aab");
    let shares = cluster.planner.peer_shares(&cluster.state);
    assert!(shares[0].weight == shares[1].weight && shares[2].weight < 0.7 * shares[1].weight);
}

#[test]
fn a_standby_is_on_another_site_only_while_its_owner_has_no_neighbour() {
    let mut cluster = Cluster::on_sites("aabbcc");
    cluster.open_many(0, 0..60);
    let standbys = |cluster: &Cluster| {
        BTreeSet::from_iter(cluster.state.streams_of(AnchorId(0)).map(|it| it.1.placement.standby))
    };
    cluster.crash(1);
    cluster.run(TICK, &[0, 2, 3, 4, 5]);
    assert!(standbys(&cluster).iter().all(Option::is_some));
    cluster.apply(Command::Join(Join { site: "a".parse().unwrap(), ..join(1) }));
    cluster.run(TICK, &ALL[..6]);
    assert_eq!(standbys(&cluster), [Some(AnchorId(1))].into());
}
