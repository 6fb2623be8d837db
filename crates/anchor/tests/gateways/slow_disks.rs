//! Failover while every commit is slow.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use link::{Identity, Links, Purpose, Simulated};
use model::Chat;
use protocol::serving::{FromGateway, OpenStream, ToGateway};
use tokio::time::Instant;

use crate::cluster::{Cluster, Gateway, address, host, opening};

/// The longest pause that a failure of one anchor may cause.
const PROMISED: Duration = Duration::from_secs(5);
const SECOND: Duration = Duration::from_secs(1);

impl Cluster {
    /// Lets `time` pass, while each disk's delay wanders within its range of milliseconds.
    fn run_on_slow_disks(&mut self, time: Duration, delays_ms: &[Range<u64>; 3]) {
        let end = self.sim.elapsed() + time;
        while self.sim.elapsed() < end {
            let now_ms = self.sim.elapsed().as_millis() as u64;
            for ((disk, range), stride) in self.disks.iter().zip(delays_ms).zip([101, 179, 233]) {
                let delay_ms = range.start + now_ms * stride % (range.end - range.start);
                disk.set_delay(Duration::from_millis(delay_ms));
            }
            self.sim.step().unwrap();
        }
    }

    /// Whether each anchor says that even a short request would be refused.
    fn are_full(&mut self) -> [bool; 3] {
        [0, 1, 2].map(|id| self.run(async move { Gateway::linked_to(id).await.is_full().await }))
    }
}

/// Runs a long stream on each anchor, and cuts one anchor off from the others. Returns the longest
/// time for which any of the streams had no token.
fn pause_after_a_cut(delay_ms: Range<u64>, cuts_leader: bool) -> Duration {
    let mut cluster = Cluster::start();
    let cut = (cluster.leader() + u32::from(!cuts_leader)) % 3;
    let arrivals: [Rc<RefCell<Vec<Duration>>>; 3] = Default::default();
    for (stream, arrivals) in (0..).zip(arrivals.clone()) {
        let chat = Chat { max_tokens: Some(3000), ..opening(stream).chat };
        let long = OpenStream { chat, ..opening(stream) };
        cluster.with_gateway(0, async |gateway| gateway.open(long).await.unwrap());
        cluster.sim.host(format!("reader-{stream}"), move || {
            let arrivals = arrivals.clone();
            async move {
                let mut gateway = Gateway::served_by((cut + 1) % 3).await;
                gateway.follow(stream).await;
                loop {
                    let read = gateway.replies[&stream].tokens.len();
                    gateway.until(|it| it.replies[&stream].tokens.len() > read).await;
                    arrivals.borrow_mut().push(turmoil::sim_elapsed().unwrap());
                }
            }
        });
    }
    let delays_ms = [(); 3].map(|()| delay_ms.clone());
    cluster.run_on_slow_disks(5 * SECOND, &delays_ms);
    (0..3).filter(|&id| id != cut).for_each(|id| cluster.sim.hold(host(id), host(cut)));
    cluster.run_on_slow_disks(20 * SECOND, &delays_ms);
    let longest_pause = |arrivals: Rc<RefCell<Vec<Duration>>>| {
        let mut times = arrivals.take();
        times.push(cluster.sim.elapsed());
        times.windows(2).map(|pair| pair[1].saturating_sub(pair[0])).max().unwrap()
    };
    arrivals.map(longest_pause).into_iter().max().unwrap()
}

/// Bug 390.
#[test]
fn replies_pause_for_under_5_s_when_an_anchor_falls_silent_although_syncs_are_slow() {
    for cuts_leader in [false, true] {
        let pause = pause_after_a_cut(150..450, cuts_leader);
        assert!((SECOND..PROMISED).contains(&pause), "the pause was {pause:?}");
    }
}

/// Bug 414.
#[test]
#[should_panic(expected = "replies paused")]
fn replies_pause_for_under_5_s_when_an_anchor_falls_silent_although_commits_take_a_second() {
    let pause = pause_after_a_cut(500..501, false);
    assert!(pause < 2 * PROMISED, "the failover took over ten commits, or never ended: {pause:?}");
    assert!(pause < PROMISED, "replies paused for {pause:?}");
}

#[test]
fn no_anchor_is_evicted_because_its_own_disk_or_the_quorum_is_slow() {
    for delays_ms in [
        [150..450, 150..450, 150..450],
        [0..1000, 0..1000, 0..1000],
        [150..450, 150..450, 500..3000],
        [0..10, 150..900, 150..900],
    ] {
        let mut cluster = Cluster::start();
        cluster.run_on_slow_disks(30 * SECOND, &delays_ms);
        cluster.run_on_slow_disks(5 * SECOND, &[0..1, 0..1, 0..1]);
        assert_eq!(cluster.evictions(), 0.0, "with delays of {delays_ms:?} ms");
    }
}

/// Bug 1038.
#[test]
fn an_anchor_says_that_it_takes_no_request_only_while_commits_are_too_slow_for_one() {
    let mut cluster = Cluster::start();
    for (delay_ms, is_too_slow) in [(300, false), (1_400, true), (2_000, true), (1, false)] {
        cluster.run_on_slow_disks(15 * SECOND, &[(); 3].map(|()| delay_ms..delay_ms + 1));
        assert_eq!(cluster.are_full(), [is_too_slow; 3], "with syncs of {delay_ms} ms");
    }
}

/// Bug 1038.
#[test]
fn an_anchor_says_that_it_takes_no_request_within_3_s_of_its_commits_becoming_too_slow() {
    for (delay_ms, seconds) in [(2_000, 3), (1_400, 2), (2_000, 2), (60_000, 2)] {
        let mut cluster = Cluster::start();
        cluster.run_on_slow_disks(seconds * SECOND, &[(); 3].map(|()| delay_ms..delay_ms + 1));
        assert_eq!(cluster.are_full(), [true; 3], "after {seconds} s of {delay_ms} ms syncs");
    }
}

#[test]
fn an_anchor_offers_to_take_requests_again_as_soon_as_one_stall_of_the_disks_is_over() {
    let mut cluster = Cluster::start();
    cluster.run_on_slow_disks(SECOND / 5, &[(); 3].map(|()| 1_600..1_601));
    let (fast, end) = ([0..1, 0..1, 0..1], cluster.sim.elapsed() + 2 * SECOND);
    cluster.run_on_slow_disks(Duration::from_millis(1_350), &fast);
    assert_eq!(cluster.are_full(), [true; 3], "during the stall");
    cluster.run_on_slow_disks(end - cluster.sim.elapsed(), &fast);
    assert_eq!(cluster.are_full(), [false; 3], "after the stall");
}

/// Bug 1782. A gateway sends a request to a further anchor after 250 ms without news of it, and each
/// anchor proposes its own copy. A full link slows a commit as these disks do.
#[test]
#[should_panic(expected = "the request would be sent to another anchor")]
fn an_anchor_says_that_it_is_working_on_a_large_request_until_that_is_committed() {
    let mut cluster = Cluster::start();
    cluster.disks.iter().for_each(|disk| disk.set_delay(Duration::from_millis(300)));
    let longest_silence = cluster.run(async {
        let links = Links::new(Arc::new(Simulated), Identity::unchecked());
        let link = links.dial(&address(0), Purpose::Gateway).await.unwrap();
        let (mut sender, mut receiver) = link.split();
        let opening = OpenStream { label: vec![b'a'; 400_000].into(), ..opening(0) };
        sender.send(&FromGateway::Open { request_id: 0, opening }).await.unwrap();
        let (mut heard, mut longest) = (Instant::now(), Duration::ZERO);
        loop {
            let news = receiver.recv().await.unwrap();
            longest = longest.max(heard.elapsed());
            match news {
                ToGateway::Working(_) => heard = Instant::now(),
                ToGateway::Opened { outcome, .. } => break outcome.map(|_| longest).unwrap(),
                _ => {}
            }
        }
    });
    assert!(longest_silence < SECOND / 4, "the request would be sent to another anchor");
}
