//! If a quorum with an anchor in it is connected, the cluster serves, whatever else is cut.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::cluster::{Action, COMPACT_EVERY, Cluster, ms};
use crate::random_faults::for_seeds;

/// The manual's limits for an anchor that fails in part, and for a cluster with a witness that starts again.
const PAUSE_AFTER_A_CUT: Duration = ms(5_000);
const PAUSE_AFTER_A_START: Duration = ms(10_000);
/// Service counts as resumed once it has lasted this long.
const STEADY_FOR: Duration = ms(2_000);
/// `/health` promises that a replica which serves has seen a commit within this time.
const LONGEST_STANDSTILL: Duration = ms(3_000);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Event {
    #[default]
    Nothing,
    Restart(usize),
    /// All lose power, and the leader lasts long enough to log entries that no other has.
    PowerCut,
}

#[derive(Clone, Debug, Default)]
struct Case {
    size: usize,
    /// It is the last member. Without one the members are alike, as a directory's nodes are.
    has_witness: bool,
    trusts_disks: bool,
    leader: usize,
    /// The first of each pair cannot dial the second.
    cuts: Vec<(usize, usize)>,
    /// Each cut loses all packets in its direction, and so breaks the connections that either end dials.
    cuts_packets: bool,
    /// A member, and its round trip to each other.
    distant: Option<(usize, Duration)>,
    event: Event,
}

fn both_ways(pairs: &[(usize, usize)]) -> Vec<(usize, usize)> {
    pairs.iter().flat_map(|&(one, other)| [(one, other), (other, one)]).collect()
}

impl Case {
    fn with_witness() -> Self {
        Self { size: 4, has_witness: true, ..Self::default() }
    }

    fn draw(random: &mut SmallRng) -> Self {
        let (size, has_witness) =
            *[(4, true), (4, true), (4, true), (3, true), (3, false)].choose(random).unwrap();
        let pairs = (0..size * size).map(|it| (it / size, it % size)).filter(|(a, b)| a != b);
        let density = random.random_range(0.1..0.6);
        let cuts = pairs.filter(|_| random.random_bool(density)).collect();
        let events =
            [Event::Nothing, Event::Restart(random.random_range(0..size)), Event::PowerCut];
        let event = *events.choose(random).unwrap();
        let distant = (random.random_range(0..size), ms(random.random_range(150..=300)));
        Self {
            size,
            has_witness,
            // One of three voters that restarts must otherwise hear from both others.
            trusts_disks: (size == 3 && event != Event::Nothing) || random.random_bool(0.1),
            leader: random.random_range(0..size - usize::from(has_witness)),
            cuts,
            cuts_packets: random.random_bool(0.3),
            distant: random.random_bool(0.4).then_some(distant),
            event,
        }
    }

    /// Whether the members of a quorum are all connected to one another. If no member restarts, it is enough
    /// that one is connected to the rest of a quorum and to the leader, whose last entries it needs to win.
    fn has_quorum(&self) -> bool {
        let are_connected = |a, b| !self.cuts.contains(&(a, b)) && !self.cuts.contains(&(b, a));
        (0..self.size).any(|left_out| {
            let quorum = || (0..self.size).filter(move |it| *it != left_out);
            let reaches_all = |one| quorum().all(|other| are_connected(one, other));
            let is_hub = |one| reaches_all(one) && are_connected(one, self.leader);
            quorum().all(reaches_all) || (self.event == Event::Nothing && quorum().any(is_hub))
        })
    }

    fn start(&self, seed: u64) -> Cluster {
        let mut cluster = Cluster::new(self.size, seed);
        for member in cluster.anchors() {
            cluster.configure(member, |it| {
                it.trust_disk = self.trusts_disks;
                it.model.take_if(|_| !self.anchors().contains(&member));
            });
        }
        cluster.recovers();
        while let [leader] = cluster.roles()
            && leader != self.leader
        {
            // The first to have the whole log is chosen.
            cluster.others(self.leader).for_each(|it| cluster.disk(it).set_delay(ms(25)));
            cluster.run(ms(100));
            cluster.tell(leader, Action::TransferLeadership);
            cluster.run(ms(300));
            cluster.anchors().for_each(|it| cluster.disk(it).set_delay(ms(2)));
            cluster.recovers();
        }
        if let Some((member, round_trip)) = self.distant {
            cluster.set_round_trip(member, round_trip);
            cluster.run(ms(2_000));
        }
        cluster
    }

    fn anchors(&self) -> std::ops::Range<usize> {
        0..self.size - usize::from(self.has_witness)
    }

    fn strike(&self, cluster: &mut Cluster) {
        if self.event == Event::PowerCut {
            cluster.others(self.leader).for_each(|member| cluster.cut_power(member));
            cluster.run(ms(200));
            cluster.cut_power(self.leader);
        }
        let cut = if self.cuts_packets { Cluster::cut } else { Cluster::block_dialling };
        self.cuts.iter().for_each(|&(from, to)| cut(cluster, from, to));
        match self.event {
            Event::Nothing => {}
            Event::Restart(member) => cluster.restart_after(member, |_| {}),
            Event::PowerCut => cluster.anchors().for_each(|member| cluster.start(member)),
        }
    }

    /// The anchor that serves and would place streams, if there is one.
    fn planner(&self, cluster: &Cluster) -> Option<usize> {
        self.anchors().find(|&anchor| {
            let status = cluster.status(anchor);
            let leads = status.leader.is_some_and(|it| it.0 as usize == anchor);
            status.serving && (leads || status.is_deputy)
        })
    }

    /// Runs until one anchor has placed streams and committed for a while, and says how long it took to begin.
    fn time_to_serve(&self, cluster: &mut Cluster, limit: Duration) -> Duration {
        let (start, mut steady) = (cluster.now(), (None, cluster.now()));
        // The latest time at which something was committed, or no anchor claimed to serve.
        let mut last_true = start;
        loop {
            cluster.run(ms(20));
            let (now, planner) = (cluster.now(), self.planner(cluster));
            if planner.is_none() || planner != steady.0 {
                steady = (planner, now);
            }
            let commits = cluster.acknowledged_since(start);
            if self.anchors().all(|anchor| !cluster.status(anchor).serving) {
                last_true = now;
            }
            last_true = last_true.max(commits.last().map_or(start, |it| it.answered));
            assert!(now < last_true + LONGEST_STANDSTILL, "false health: {self:?}");
            let has_committed = commits.iter().any(|it| it.asked > steady.1 + STEADY_FOR / 2);
            if now >= steady.1 + STEADY_FOR && has_committed {
                return steady.1 - start;
            }
            assert!(now < start + limit + STEADY_FOR, "no service: {self:?}");
        }
    }

    fn limit(&self) -> Duration {
        if self.event == Event::Nothing { PAUSE_AFTER_A_CUT } else { PAUSE_AFTER_A_START }
    }

    /// Returns the cluster, with the cuts still in place.
    fn check(&self, seed: u64) -> Cluster {
        let mut cluster = self.start(seed);
        self.strike(&mut cluster);
        let limit = self.limit();
        // The manual sets no limit for a distant member, so this one only tells a pause from an outage.
        let pause =
            self.time_to_serve(&mut cluster, limit * if self.distant.is_some() { 3 } else { 1 });
        println!("paused for {} ms: {self:?}", pause.as_millis());
        cluster
    }
}

fn check_drawn_case(seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    let case = std::iter::repeat_with(|| Case::draw(&mut random)).find(Case::has_quorum).unwrap();
    let mut cluster = case.check(seed);
    cluster.heal();
    cluster.recovers();
}

#[test]
fn a_connected_quorum_serves_through_random_cuts_restarts_and_distances() {
    for_seeds("0..40", check_drawn_case);
}

/// The links fail one after another, so that the members' logs and ballots differ by the end.
#[test]
fn a_voter_that_is_left_with_the_only_links_to_a_quorum_leads_it_whatever_failed_first() {
    for_seeds("0..20", |seed| {
        let mut random = SmallRng::seed_from_u64(seed);
        let size = random.random_range(4..=5);
        let case = Case { size, has_witness: size == 4, ..Case::default() };
        let (mut cluster, hub) = (case.start(seed), random.random_range(1..size));
        let pairs = (0..size).flat_map(|one| (0..one).map(move |other| (one, other)));
        let mut pairs = Vec::from_iter(pairs.filter(|(one, other)| *one != hub && *other != hub));
        pairs.shuffle(&mut random);
        for (one, other) in [(0, hub)].into_iter().chain(pairs) {
            cluster.run(ms(random.random_range(0..400)));
            cluster.cut(one, other);
            cluster.cut(other, one);
        }
        case.time_to_serve(&mut cluster, PAUSE_AFTER_A_CUT);
        cluster.heal();
        cluster.recovers();
    });
}

#[test]
fn a_witness_does_not_hand_over_to_an_anchor_that_reaches_no_other() {
    for (seed, event) in (0..).zip([Event::Nothing, Event::Restart(1)].repeat(3)) {
        let cuts = both_ways(&[(2, 0), (2, 1)]);
        Case { leader: 2, cuts, event, ..Case::with_witness() }.check(seed);
    }
}

#[test]
fn a_distant_witness_that_wins_an_election_hands_over() {
    for round_trip in [150, 170, 230, 300] {
        let (cuts, distant) = (both_ways(&[(0, 1), (0, 2)]), Some((3, ms(round_trip))));
        let mut cluster = Case { cuts, distant, ..Case::with_witness() }.check(round_trip);
        cluster.heal();
        cluster.until(|it| it.status(0).leader.is_some_and(|leader| leader.0 != 3));
        cluster.recovers();
    }
}

#[test]
fn a_leader_is_removed_although_the_other_voters_are_distant() {
    let case = Case { size: 3, distant: Some((0, ms(300))), ..Case::default() };
    let mut cluster = case.start(0);
    cluster.tell(0, Action::Remove(0));
    cluster.until(|it| it.members(1) == [vec![1, 2], vec![]]);
}

#[test]
fn the_others_serve_after_a_power_cut_although_the_longest_log_cannot_dial_out() {
    let with_trusted_disks = Case { size: 3, trusts_disks: true, ..Case::default() };
    for case in [Case::with_witness(), with_trusted_disks] {
        let cuts = (1..case.size).map(|other| (0, other)).collect();
        Case { cuts, event: Event::PowerCut, ..case }.check(0);
    }
}

#[test]
fn anchors_that_reach_only_the_witness_serve_under_it_and_outlast_its_deputy() {
    let case = Case { cuts: both_ways(&[(0, 1), (0, 2), (1, 2)]), ..Case::with_witness() };
    let mut cluster = case.check(0);
    cluster.recovers();
    let deputies = |it: &Cluster| it.anchors().filter(|&one| it.status(one).is_deputy).count();
    cluster.always(ms(3_000), |it| deputies(it) == 1);
    cluster.kill(case.planner(&cluster).unwrap());
    case.time_to_serve(&mut cluster, PAUSE_AFTER_A_CUT);
    cluster.heal();
    cluster.until(|it| deputies(it) == 0 && case.planner(it).is_some());
}

#[test]
fn a_vetoed_leader_does_not_keep_out_an_anchor_that_has_lost_its_vote() {
    let mut cluster = Cluster::serving(3, 0);
    let [leader, follower] = cluster.roles();
    cluster.kill(follower);
    cluster.until(|it| it.members(leader)[1] == [follower]);
    cluster.run(ms(500));
    cluster.veto(leader);
    cluster.start(follower);
    cluster.recovers_on(&[follower]);
}

#[test]
fn the_only_voter_that_reaches_a_quorum_is_elected_although_its_log_is_behind() {
    let cuts = both_ways(&[(0, 1), (0, 2), (0, 3), (2, 3)]);
    let case = Case { cuts, cuts_packets: true, ..Case::with_witness() };
    let mut cluster = case.start(0);
    // Anchor 1 will still reach anchor 2 and the witness, but it loses the leader before they do.
    cluster.cut(0, 1);
    cluster.run(ms(100));
    assert!(cluster.applied(1) < cluster.applied(2));
    case.strike(&mut cluster);
    case.time_to_serve(&mut cluster, 6 * PAUSE_AFTER_A_CUT);
}

#[test]
fn it_is_also_elected_if_it_lacks_many_entries_or_a_snapshot_or_has_restarted() {
    let cuts = both_ways(&[(0, 1), (0, 2), (0, 3), (2, 3)]);
    let lags = [(ms(100), 0), (ms(500), 20_000), (2 * COMPACT_EVERY, 0)];
    for (seed, (behind_for, bulk_bytes)) in (0..).zip(lags) {
        for event in [Event::Nothing, Event::Restart(1)] {
            let case =
                Case { cuts: cuts.clone(), cuts_packets: true, event, ..Case::with_witness() };
            let mut cluster = case.start(seed);
            cluster.cut(0, 1);
            cluster.set_bulk(bulk_bytes);
            cluster.run(behind_for);
            cluster.set_bulk(0);
            case.strike(&mut cluster);
            case.time_to_serve(&mut cluster, case.limit());
            cluster.recovers_on(&[1, 2]);
            cluster.heal();
            cluster.recovers();
        }
    }
}

/// Its own last entries were never committed, and its ballot is of an earlier term than the others' entries.
#[test]
fn it_is_also_elected_if_it_led_before_and_its_last_entries_conflict_with_theirs() {
    let mut cluster = Case { size: 5, ..Case::default() }.start(0);
    cluster.isolate(0);
    cluster.run(ms(100));
    cluster.commits_through(&[1, 2, 3, 4]);
    let leader = cluster.status(1).leader.unwrap().0 as usize;
    cluster.cut_power(leader);
    cluster.heal();
    let cuts = both_ways(&[(1, 2), (1, 3), (1, 4), (2, 3), (2, 4), (3, 4)]);
    let case = Case { size: 5, cuts, cuts_packets: true, ..Case::default() };
    case.strike(&mut cluster);
    case.time_to_serve(&mut cluster, PAUSE_AFTER_A_CUT);
    cluster.heal();
    cluster.start(leader);
    cluster.recovers();
}
