//! A morning in simulated time, with every anchor's real [`Branches`] and terminals that obey their orders.
//!
//! Each branch has 20 wiped terminals, which start within a minute. Bytes move as a fluid, at the rates that
//! `scripts/branch-download` measures. A terminal that has its file joins an anchor at random ten seconds later,
//! and gets jobs only on the smallest drafter. `--nocapture` shows the figures.

use std::net::{Ipv4Addr, SocketAddr};

use protocol::JoinTokenId;
use protocol::drafting::DrafterId;
use protocol::pieces::{Offer, PIECE_BYTES};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use speculation::DrafterUse;

use super::tests::request;
use super::*;

const TERMINALS_A_BRANCH: usize = 20;
const ANCHOR_MBIT_PER_S: u32 = 200;
const LINK_MBIT_PER_S: f64 = 43.0;
/// What each terminal copies from its neighbours.
const NEIGHBOURS_MBIT_PER_S: f64 = 200.0;
const JOINING_S: u32 = 10;

#[derive(Clone, Copy)]
struct Morning {
    anchors: usize,
    branches: usize,
    shares: bool,
    /// The sizes of the drafters on offer, smallest first.
    megabytes: &'static [u64],
    seconds: u32,
}

const STATE: Morning =
    Morning { anchors: 30, branches: 1200, shares: true, megabytes: &[600], seconds: 600 };
const TALLWATER: Morning = Morning { anchors: 3, branches: 120, ..STATE };
/// SmolLM2-1.7B, its copy and its two smaller models.
const USUAL_OFFER: &[u64] = &[145, 386, 1060, 1720];

#[derive(Debug, Default)]
struct Outcome {
    /// When a quarter of the terminals had joined, which is as many as the load can use.
    enough_at_s: Option<u32>,
    joined: usize,
    whole_branches: usize,
    /// How many terminals have each file.
    holders: Vec<usize>,
    /// How many copies of each file the anchors have sent.
    copies: Vec<f64>,
}

struct Terminal {
    branch: BranchId,
    home: usize,
    address: SocketAddr,
    /// How many bytes it has of each file.
    bytes: Vec<u64>,
    asks_at_s: u32,
    session: Option<(SessionId, usize, watch::Receiver<Order>)>,
    /// Its offers of whole files.
    serving: Vec<(SessionId, Progress, watch::Receiver<Order>)>,
    /// When it has joined, and which anchor.
    joins: Option<(u32, usize)>,
}

impl Morning {
    fn run(self) -> Outcome {
        let (began, mut random) = (Instant::now(), SmallRng::seed_from_u64(1));
        let file = |(index, &megabytes): (usize, &u64)| ModelFile {
            digest: [index as u8; 32],
            bytes: megabytes * 1_000_000,
        };
        let files = Vec::from_iter(self.megabytes.iter().enumerate().map(file));
        let mut anchors =
            Vec::from_iter((0..self.anchors).map(|_| Branches::new(ANCHOR_MBIT_PER_S)));
        let mut terminals = self.terminals(&mut random);
        let mut outcome = Outcome { copies: vec![0.0; files.len()], ..Outcome::default() };
        for second in 0..self.seconds {
            let now = began + Duration::from_secs(second.into());
            let turns = Vec::from_iter(anchors.iter().map(|it| it.turns().count().max(1) as f64));
            for terminal in &mut terminals {
                let anchor = &mut anchors[terminal.home];
                let mbit_per_s =
                    LINK_MBIT_PER_S.min(f64::from(ANCHOR_MBIT_PER_S) / turns[terminal.home]);
                if let Some((index, bytes)) =
                    terminal.step(anchor, &files, self.shares, mbit_per_s, second, now)
                {
                    outcome.copies[index] += bytes as f64 / files[index].bytes as f64;
                }
                if terminal.session.is_none() && terminal.asks_at_s <= second {
                    terminal.asks_at_s = second + random.random_range(42..60);
                }
                if terminal.joins.is_none() && terminal.has_any(&files) {
                    terminal.joins =
                        Some((second + JOINING_S, random.random_range(0..self.anchors)));
                }
            }
            let loads = self.loads(&terminals, &files, second);
            anchors.iter_mut().zip(&loads).for_each(|(anchor, load)| anchor.note_load(load, now));
            outcome.joined = loads.iter().map(|load| load.pool.peers as usize).sum();
            outcome.enough_at_s =
                outcome.enough_at_s.or((outcome.joined * 4 >= terminals.len()).then_some(second));
        }
        let is_whole = |branch: &&[Terminal]| branch.iter().all(|it| it.has_any(&files));
        outcome.whole_branches = terminals.chunks(TERMINALS_A_BRANCH).filter(is_whole).count();
        let holders = |(index, file): (usize, &ModelFile)| {
            terminals.iter().filter(|it| it.bytes[index] == file.bytes).count()
        };
        outcome.holders = files.iter().enumerate().map(holders).collect();
        let Self { branches, shares, megabytes, seconds, .. } = self;
        eprintln!(
            "{branches} branches, sharing {shares}, {megabytes:?} MB, after {seconds} s: {outcome:.0?}"
        );
        outcome
    }

    fn terminals(self, random: &mut SmallRng) -> Vec<Terminal> {
        let names = Vec::from_iter((0..self.anchors).map(|index| index.to_string()));
        let mut terminals = Vec::new();
        for token in 0..self.branches as u64 {
            let branch = BranchId::new(JoinTokenId(token), Ipv4Addr::new(10, 0, 0, 0).into());
            let home = branch.home(&names).unwrap().parse().unwrap();
            terminals.extend((0..TERMINALS_A_BRANCH as u8).map(|host| Terminal {
                branch,
                home,
                address: ([10, 0, 0, host], 7402).into(),
                bytes: vec![0; self.megabytes.len()],
                asks_at_s: random.random_range(0..60),
                session: None,
                serving: Vec::new(),
                joins: None,
            }));
        }
        terminals
    }

    fn loads(self, terminals: &[Terminal], files: &[ModelFile], second: u32) -> Vec<Load> {
        let mut loads = vec![Load { streams: 133, ..Load::default() }; self.anchors];
        for terminal in terminals {
            let Some((_, anchor)) = terminal.joins.filter(|&(at, _)| at <= second) else {
                continue;
            };
            let pool = &mut loads[anchor].pool;
            pool.peers += 1;
            for (index, file) in
                files.iter().enumerate().filter(|&(index, it)| terminal.bytes[index] == it.bytes)
            {
                let DrafterUse { holders, jobs } =
                    pool.drafters.entry(DrafterId::of(file.digest)).or_default();
                *holders += 1;
                *jobs += u32::from(index == 0 && *jobs < 133);
            }
        }
        loads
    }
}

impl Terminal {
    fn has_any(&self, files: &[ModelFile]) -> bool {
        files.iter().zip(&self.bytes).any(|(file, &bytes)| bytes == file.bytes)
    }

    /// Acts for one second. Returns which file its anchor has sent it, and how many bytes.
    fn step(
        &mut self,
        anchor: &mut Branches,
        files: &[ModelFile],
        shares: bool,
        mbit_per_s: f64,
        second: u32,
        now: Instant,
    ) -> Option<(usize, u64)> {
        self.serving.retain(|(id, progress, orders)| {
            let is_kept = *orders.borrow() != Order::Leave;
            if is_kept {
                anchor.note_progress(*id, progress.clone(), now)
            } else {
                anchor.end(*id, now)
            }
            is_kept
        });
        if self.session.is_none() && self.asks_at_s <= second {
            let missing =
                files.iter().zip(&self.bytes).filter(|&(file, &bytes)| bytes < file.bytes);
            let missing = missing.map(|(&file, _)| file).collect();
            let purpose = if self.has_any(files) { Purpose::Further } else { Purpose::First };
            let (id, file, orders) =
                anchor.begin(self.branch, missing, &request(purpose, shares), now)?;
            self.session = Some((id, file.digest[0].into(), orders));
        }
        let (id, index, orders) = self.session.as_ref()?;
        let (id, index, order) = (*id, *index, orders.borrow().clone());
        let (before, size) = (self.bytes[index], files[index].bytes);
        let (rate, available) = match &order {
            Order::Download(_) => (mbit_per_s, size),
            Order::Copy(offers) => {
                let pieces = offers.iter().map(|offer| offer.pieces).max()?;
                (NEIGHBOURS_MBIT_PER_S, size.min(u64::from(pieces) * PIECE_BYTES))
            }
            Order::Wait | Order::Leave => (0.0, 0),
        };
        let bytes = (before + (rate * 1e6 / 8.0) as u64).min(available).max(before);
        self.bytes[index] = bytes;
        let pieces =
            if bytes == size { files[index].pieces() } else { (bytes / PIECE_BYTES) as u32 };
        let offer = (shares && pieces > 0).then_some(Offer {
            address: self.address,
            grant: [0; 16],
            pieces,
        });
        let progress =
            Progress { pieces, offer, takes_from_neighbours: shares, shunned: Vec::new() };
        anchor.note_progress(id, progress.clone(), now);
        if bytes == size && shares {
            let serving =
                anchor.begin(self.branch, vec![files[index]], &request(Purpose::Serve, true), now);
            self.serving.extend(serving.map(|(id, _, orders)| (id, progress, orders)));
        }
        let sent = if matches!(order, Order::Download(_)) { bytes - before } else { 0 };
        anchor.note_sent(id, sent as usize, now);
        if bytes == size || order == Order::Leave {
            anchor.end(id, now);
            (self.session, self.asks_at_s) =
                (None, if bytes == size { second + 2 } else { second });
        }
        Some((index, sent))
    }
}

/// A quarter of the terminals draft within ten minutes, and not many more fetch anything.
fn assert_opens_in_time(morning: Morning) {
    let outcome = morning.run();
    assert!(outcome.enough_at_s.is_some(), "{outcome:?}");
    assert!(outcome.joined * 2 < morning.branches * TERMINALS_A_BRANCH, "{outcome:?}");
    assert!(outcome.whole_branches * TERMINALS_A_BRANCH * 20 >= outcome.joined * 19, "{outcome:?}");
    assert!(outcome.copies[0] < 1.1 * outcome.whole_branches as f64, "{outcome:?}");
}

#[test]
fn a_state_has_6000_terminals_within_ten_minutes() {
    assert_opens_in_time(STATE);
}

#[test]
fn tallwater_has_600_terminals_within_ten_minutes() {
    assert_opens_in_time(TALLWATER);
    assert_opens_in_time(Morning { megabytes: USUAL_OFFER, ..TALLWATER });
}

#[test]
fn terminals_that_share_nothing_still_fetch_little_that_is_not_used() {
    let morning = Morning { shares: false, megabytes: USUAL_OFFER, seconds: 7200, ..TALLWATER };
    let outcome = morning.run();
    assert!(outcome.enough_at_s.is_some_and(|seconds| seconds < 1500), "{outcome:?}");
    assert!(outcome.copies[0] < 750.0 && outcome.copies[3] < 60.0, "{outcome:?}");
}

#[test]
#[ignore = "it only shows the figures of docs/downloads.md"]
fn every_morning() {
    for size in [TALLWATER, STATE] {
        for megabytes in [&[600], USUAL_OFFER] {
            for (shares, seconds) in [(true, 1200), (false, 600), (false, 5400)] {
                Morning { megabytes, shares, seconds, ..size }.run();
            }
        }
    }
}
