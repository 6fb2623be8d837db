mod crashes;

use std::time::Duration;

use ledger::TerminalList;
use protocol::report::{PeerState, PeerStats};
use protocol::terminals::{
    Notice, PAGE_ROWS, Presence, Retirement, Sighting, Terminal, TerminalId, default_name,
};
use protocol::{JoinTokenId, Privacy};

use super::entry::{MAX_PROMPT_WRITES, REFRESH_MS};
use super::recent::RETIRE_AFTER;
use super::*;

const MAX_NAMES: u32 = 20;
const REFRESH_S: u64 = REFRESH_MS / 1_000;
const IN_USE: Absence = Absence::Said(Notice::InUse);
const STOPPED: Absence = Absence::Said(Notice::Stopped);
const READY: PeerStats = PeerStats {
    status: PeerState::Ready,
    accuracy: None,
    steps_per_second: None,
    round_trip_ms: None,
    clearance: Privacy::Open,
    strikes: 0,
    drafter: Some(DrafterId(1)),
};

fn peer(token: u64, name: &str) -> Introduction {
    let id = TerminalId::new(JoinTokenId(token), name);
    Introduction {
        id,
        max_names: MAX_NAMES,
        name: name.into(),
        version: "1.0".into(),
        gives_notice: true,
    }
}

/// Two anchors and their ledger.
#[derive(Default)]
struct Cluster {
    anchors: [Recent; 2],
    list: TerminalList,
    log: Vec<Sighting>,
    now_ms: u64,
}

impl Cluster {
    fn run(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.now_ms += 1_000;
            (0..2).for_each(|anchor| self.tick(anchor));
        }
    }

    fn tick(&mut self, anchor: usize) {
        self.accept(anchor, 0);
        let (recent, now_ms) = (&mut self.anchors[anchor], self.now_ms);
        if now_ms.is_multiple_of(5_000) {
            recent.saved = self.list.clone();
            let sightings = recent.take_sightings(BATCH_ROWS, false, now_ms);
            self.log.extend(sightings.clone());
            let changes = ListChanges { now_ms, sightings, expired: Vec::new() };
            self.list.apply(changes, Duration::from_millis(now_ms));
        }
    }

    /// Has an anchor accept `tokens` from its first connection.
    fn accept(&mut self, anchor: usize, tokens: u64) {
        let (peers, accepted_tokens) = (vec![(PeerId(0), READY)], [(PeerId(0), tokens)].into());
        let sample = PoolSample { peers, accepted_tokens };
        self.anchors[anchor].take_sample(sample, |_| "small".into(), self.now_ms);
    }

    fn saved(&self, token: u64, name: &str) -> &Terminal {
        self.list.get(peer(token, name).id).expect(name)
    }
}

#[test]
fn a_working_terminal_is_written_every_ten_minutes_and_keeps_its_tokens_when_it_moves() {
    let cluster = &mut Cluster::default();
    cluster.anchors[0].join(PeerId(0), peer(1, "desk"), 0);
    for _ in 0..6 * REFRESH_S {
        cluster.accept(0, 3);
        cluster.run(1);
    }
    assert_eq!(cluster.log.len(), 6);

    cluster.anchors[0].leave(PeerId(0), Absence::Connecting, cluster.now_ms);
    cluster.anchors[1].join(PeerId(0), peer(1, "desk"), cluster.now_ms);
    cluster.accept(0, 1);
    cluster.accept(1, 10);
    cluster.run(2);
    let stopped_ms = cluster.now_ms;
    cluster.anchors[1].hear(peer(1, "desk"), STOPPED, stopped_ms);
    cluster.anchors[1].leave(PeerId(0), Absence::HungUp, stopped_ms + 1);
    cluster.run(2 * REFRESH_S);
    let Terminal { tokens, last_seen_ms, absence, drafter, .. } = cluster.saved(1, "desk").clone();
    assert_eq!((tokens, last_seen_ms, absence, &*drafter), (10_811, stopped_ms, STOPPED, "small"));
    assert!(cluster.anchors.iter().all(|anchor| anchor.page(None, cluster.now_ms).is_empty()));
}

#[test]
fn the_log_shows_neither_that_a_patron_sat_down_nor_when() {
    let cluster = &mut Cluster::default();
    cluster.anchors[0].join(PeerId(0), peer(1, "desk"), 0);
    cluster.accept(0, 5);
    cluster.run(99);
    cluster.accept(0, 5);
    cluster.anchors[0].leave(PeerId(0), Absence::HungUp, cluster.now_ms);
    cluster.run(1);
    for minute in 0..30 {
        cluster.anchors[0].hear(peer(1, "desk"), IN_USE, cluster.now_ms);
        cluster.run(60);
        assert!(minute > 7 || cluster.log.len() == 1);
    }
    let shown = |it: &Cluster| it.anchors[0].page(None, it.now_ms).remove(0);
    assert_eq!(
        (shown(cluster).presence, shown(cluster).terminal.absence),
        (Presence::Waiting, IN_USE)
    );
    assert!(cluster.now_ms - cluster.saved(1, "desk").last_seen_ms <= REFRESH_MS);

    cluster.run(120);
    let ListRow { presence, terminal, .. } = shown(cluster);
    assert_eq!((presence, terminal.absence), (Presence::Gone, Absence::Unknown));
    assert!(cluster.log.iter().all(|it| it.terminal.absence == Absence::Unknown));
}

#[test]
fn the_moment_at_which_an_older_release_hangs_up_is_not_kept() {
    let cluster = &mut Cluster::default();
    cluster.anchors[0].join(PeerId(0), Introduction { gives_notice: false, ..peer(1, "old") }, 0);
    cluster.accept(0, 5);
    cluster.run(99);
    cluster.accept(0, 5);
    cluster.anchors[0].leave(PeerId(0), Absence::HungUp, cluster.now_ms);
    cluster.run(REFRESH_S - 100);
    assert_eq!(cluster.log.len(), 1);
    cluster.run(100);
    let Terminal { tokens, last_seen_ms, absence, .. } = *cluster.saved(1, "old");
    assert_eq!((tokens, last_seen_ms, absence), (10, 5_000, Absence::Unknown));
}

#[test]
fn a_peer_that_invents_names_pushes_no_terminal_off_the_list_and_adds_little_to_the_log() {
    let cluster = &mut Cluster::default();
    for token in [1, 2] {
        cluster.anchors[0].hear(peer(token, "desk"), STOPPED, 0);
    }
    cluster.run(2 * REFRESH_S);
    for number in 1..100 * REFRESH_S {
        let invented = if number % 2 == 0 { number } else { number % 50 };
        let version = number.to_string();
        let liar = Introduction { version, ..peer(1, &invented.to_string()) };
        cluster.anchors[0].hear(liar.clone(), IN_USE, cluster.now_ms);
        cluster.anchors[0].join(PeerId(number), liar, cluster.now_ms);
        cluster.anchors[0].leave(PeerId(number), Absence::Malformed, cluster.now_ms);
        cluster.run((number % 100 == 0).into());
        assert!(cluster.anchors[0].page(None, 0).len() <= MAX_NAMES as usize);
    }
    assert_eq!(cluster.list.names(JoinTokenId(1)), MAX_NAMES);
    assert!(cluster.log.len() <= MAX_NAMES as usize * usize::from(MAX_PROMPT_WRITES));

    cluster.anchors[0].hear(peer(1, "desk"), Absence::WrongModel, cluster.now_ms);
    cluster.anchors[0].hear(peer(2, "new"), STOPPED, cluster.now_ms);
    cluster.run(5);
    let reasons =
        [(1, "desk"), (2, "desk"), (2, "new")].map(|it| cluster.saved(it.0, it.1).absence);
    assert_eq!(reasons, [Absence::WrongModel, STOPPED, STOPPED]);
}

#[test]
fn a_join_token_with_many_rows_to_write_delays_no_other() {
    let cluster = &mut Cluster::default();
    for number in 0..3 * BATCH_ROWS {
        let one_of_many = Introduction { max_names: u32::MAX, ..peer(1, &number.to_string()) };
        cluster.anchors[0].hear(one_of_many, STOPPED, 0);
    }
    cluster.anchors[0].hear(peer(2, "desk"), STOPPED, 1);
    cluster.run(5);
    assert_eq!((cluster.log.len(), cluster.saved(2, "desk").absence), (BATCH_ROWS, STOPPED));
    cluster.run(30);
    assert_eq!(cluster.log.len(), 3 * BATCH_ROWS + 1);
}

#[test]
fn an_anchor_that_was_paused_does_not_claim_to_have_seen_a_terminal_that_left_meanwhile() {
    for samples_first in [false, true] {
        let cluster = &mut Cluster::default();
        cluster.anchors[0].join(PeerId(0), peer(1, "desk"), 0);
        cluster.run(10);
        cluster.anchors[1].hear(peer(1, "desk"), STOPPED, 20_000);
        cluster.now_ms = 3_600_000;
        cluster.tick(1);
        cluster.run(samples_first.into());
        cluster.anchors[0].leave(PeerId(0), Absence::HungUp, cluster.now_ms);
        cluster.run(2 * REFRESH_S);
        let saved = cluster.saved(1, "desk");
        assert_eq!((saved.absence, saved.last_seen_ms), (STOPPED, 20_000));
    }
}

#[test]
fn a_time_from_a_clock_that_was_far_ahead_is_corrected_at_the_next_sighting() {
    let cluster = &mut Cluster { now_ms: 5_000 << 30, ..Cluster::default() };
    cluster.anchors[0].hear(peer(1, "desk"), Absence::WrongModel, cluster.now_ms);
    cluster.tick(0);
    cluster.now_ms = 0;
    cluster.anchors[1].hear(peer(1, "desk"), STOPPED, 7);
    cluster.run(10);
    assert_eq!(cluster.saved(1, "desk").last_seen_ms, 7);
}

#[test]
fn a_terminal_is_retired_by_age_unless_it_comes_back_first() {
    let cluster = &mut Cluster::default();
    for token in 0..300 {
        cluster.anchors[0].hear(peer(token, "desk"), STOPPED, 0);
    }
    cluster.run(10);
    let mut sweep = |now| Vec::from_iter((0..4).flat_map(|_| cluster.anchors[0].find_expired(now)));
    assert_eq!(sweep(RETIRE_AFTER), []);
    let expired = sweep(RETIRE_AFTER + Duration::from_secs(5));
    cluster.anchors[1].hear(peer(7, "desk"), IN_USE, cluster.now_ms);
    cluster.run(5);
    cluster.list.apply(ListChanges { expired, ..ListChanges::default() }, RETIRE_AFTER);
    assert_eq!(Vec::from_iter(cluster.list.after(None).map(|it| it.0)), [peer(7, "desk").id]);
    assert_eq!(cluster.list.names(JoinTokenId(8)), 0);
}

#[test]
fn a_terminal_is_forgotten_even_by_an_anchor_that_refused_it_shortly_before_its_last_sighting() {
    for absence in [Absence::OverLimit, Absence::AnchorFull, Absence::WrongVersion, IN_USE] {
        for (heard_ms, rows_left) in [(1_000, 0), (3_000, 1)] {
            let (mut recent, id) = (Recent::default(), peer(1, "desk").id);
            recent.hear(peer(1, "desk"), absence, heard_ms);
            recent.forget(&[Retirement { id, last_seen_ms: 2_000 }], 4_000);
            assert_eq!(recent.page(None, 4_000).len(), rows_left, "{absence:?}");
        }
    }
}

#[test]
fn tokens_that_a_slow_pass_accepts_after_their_terminal_has_left_are_counted() {
    let mut recent = Recent::default();
    recent.join(PeerId(0), peer(1, "desk"), 0);
    let in_pool = PoolSample { peers: vec![(PeerId(0), READY)], ..PoolSample::default() };
    recent.take_sample(in_pool, |_| String::new(), 1_000);
    recent.leave(PeerId(0), Absence::HungUp, 1_500);
    recent.take_sample(PoolSample::default(), |_| String::new(), 2_000);
    let late = PoolSample { accepted_tokens: [(PeerId(0), 7)].into(), ..PoolSample::default() };
    recent.take_sample(late, |_| String::new(), 3_000);
    assert_eq!(Vec::from_iter(recent.unsent_tokens()), [(peer(1, "desk").id, 7)]);
}

#[test]
fn terminals_with_one_join_token_and_name_are_listed_apart() {
    let mut recent = Recent::default();
    (0..2).for_each(|connection| recent.join(PeerId(connection), peer(1, "desk"), 0));
    let peers = vec![(PeerId(0), READY), (PeerId(1), READY)];
    recent.take_sample(PoolSample { peers, ..PoolSample::default() }, |_| String::new(), 0);
    assert_eq!(recent.page(None, 0).len(), 2, "two terminals share a row");
}

#[test]
fn every_terminal_of_a_shared_name_has_its_own_version_wherever_a_page_ends() {
    for sharing in [2, 3, 700, 1_500] {
        let (mut recent, connections) = (Recent::default(), 0..3_000);
        for number in connections.clone() {
            let named = peer(1, &(number / sharing).to_string());
            recent.join(PeerId(number), Introduction { version: number.to_string(), ..named }, 0);
        }
        let peers = connections.clone().map(|it| (PeerId(it), READY)).collect();
        let accepted_tokens = connections.clone().map(|it| (PeerId(it), 1)).collect();
        recent.take_sample(PoolSample { peers, accepted_tokens }, |_| String::new(), 0);
        let mut rows = recent.page(None, 0);
        let mut latest = rows.len();
        while latest >= PAGE_ROWS {
            let page = recent.page(rows.last().map(|row| row.id), 0);
            latest = page.len();
            rows.extend(page);
        }
        let mut versions: Vec<u64> =
            rows.iter().map(|it| it.terminal.version.parse().unwrap()).collect();
        versions.sort();
        assert_eq!(recent.unsent_tokens().map(|it| it.1).sum::<u64>(), connections.end);
        assert!(connections.eq(versions), "with {sharing} to a name");
    }
}

#[test]
fn a_terminal_is_listed_as_missing_although_another_has_its_host_name() {
    let (cluster, names) = (&mut Cluster::default(), [1, 2].map(|uuid| default_name("desk", uuid)));
    (0..).zip(&names).for_each(|(it, name)| cluster.anchors[0].join(PeerId(it), peer(1, name), 0));
    cluster.accept(0, 5);
    cluster.run(60);
    cluster.anchors[0].leave(PeerId(1), Absence::LostConnection, cluster.now_ms);
    cluster.run(60);
    let rows = cluster.anchors[0].page(None, cluster.now_ms);
    let missing = rows.iter().filter(|row| row.presence == Presence::Gone);
    assert!(missing.map(|row| &row.terminal.name).eq([&names[1]]));
    assert_eq!(names.map(|name| cluster.saved(1, &name).tokens), [5, 0]);
}

#[test]
fn a_busy_anchor_that_is_lost_with_its_disk_loses_no_count_that_the_list_has_shown() {
    let mut cluster = Cluster::default();
    // A gateway adds what the anchors say to the ledger's count.
    let shown = |it: &Cluster| {
        let rows = it.anchors.iter().flat_map(|anchor| anchor.page(None, it.now_ms));
        it.saved(1, "desk").tokens + rows.map(|row| row.terminal.tokens).sum::<u64>()
    };
    cluster.anchors[0].join(PeerId(0), peer(1, "desk"), 0);
    for seconds in [30, REFRESH_S, 30] {
        cluster.accept(0, 5);
        cluster.run(seconds);
    }
    let before = shown(&cluster);
    cluster.anchors[0] = Recent::default();
    assert_eq!(shown(&cluster), before, "a crash lost tokens");
    assert_eq!(before, 10);
}

#[test]
fn a_paused_terminal_is_not_listed_as_missing_after_its_anchor_restarts() {
    let mut cluster = Cluster::default();
    // A gateway lists a saved terminal as missing unless some anchor says that it is present.
    let is_waiting = |it: &Cluster| {
        let mut rows = it.anchors.iter().flat_map(|anchor| anchor.page(None, it.now_ms));
        rows.any(|row| row.presence == Presence::Waiting)
    };
    cluster.anchors[0].hear(peer(1, "desk"), IN_USE, 0);
    cluster.run(10);
    assert!(is_waiting(&cluster));
    cluster.anchors[0] = Recent::default();
    // The terminal checks in once a minute, so it is not due yet.
    cluster.run(20);
    assert!(cluster.list.get(peer(1, "desk").id).is_some());
    assert!(is_waiting(&cluster), "the paused terminal is listed as missing");
    cluster.run(60);
    assert!(!is_waiting(&cluster), "one that does not check in is awaited for ever");
}
