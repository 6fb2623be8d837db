use protocol::JoinTokenId;
use protocol::drafting::DrafterId;
use protocol::pieces::{Offer, PIECE_BYTES};
use speculation::{DrafterUse, PoolUse};

use super::*;

const SMALL: ModelFile = ModelFile { digest: [1; 32], bytes: 100 * PIECE_BYTES };
const LARGE: ModelFile = ModelFile { digest: [2; 32], bytes: 300 * PIECE_BYTES };
const SECOND: Duration = Duration::from_secs(1);

struct Scene {
    branches: Branches,
    now: Instant,
}

struct Terminal {
    id: SessionId,
    file: ModelFile,
    orders: watch::Receiver<Order>,
}

impl Terminal {
    fn order(&self) -> Order {
        self.orders.borrow().clone()
    }

    fn has_turn(&self) -> bool {
        matches!(self.order(), Order::Download(_))
    }
}

pub(super) fn request(purpose: Purpose, shares: bool) -> Request {
    Request {
        files: Vec::new(),
        in_folder: Vec::new(),
        purpose,
        shares,
        home: None,
        may_be_referred: false,
    }
}

fn branch(token: u64, from: &str) -> BranchId {
    BranchId::new(JoinTokenId(token), from.parse().unwrap())
}

fn serving(address: &str, pieces: u32) -> Progress {
    let offer = Offer { address: address.parse().unwrap(), grant: [7; 16], pieces };
    Progress { pieces, offer: Some(offer), ..fetching() }
}

fn fetching() -> Progress {
    Progress { takes_from_neighbours: true, ..Progress::default() }
}

impl Scene {
    fn new() -> Self {
        Self { branches: Branches::new(200), now: Instant::now() }
    }

    fn ask_in(
        &mut self,
        branch: BranchId,
        files: &[ModelFile],
        request: &Request,
    ) -> Option<Terminal> {
        let (id, file, orders) = self.branches.begin(branch, files.into(), request, self.now)?;
        self.branches.note_progress(id, fetching(), self.now);
        self.branches.review(self.now);
        Some(Terminal { id, file, orders })
    }

    fn ask(&mut self, token: u64, purpose: Purpose, shares: bool) -> Option<Terminal> {
        let files = if purpose == Purpose::Further { &[LARGE][..] } else { &[LARGE, SMALL] };
        self.ask_in(branch(token, "10.0.0.1"), files, &request(purpose, shares))
    }

    fn first(&mut self, token: u64, shares: bool) -> Terminal {
        self.ask(token, Purpose::First, shares).unwrap()
    }

    fn report(&mut self, terminal: &Terminal, progress: Progress) {
        self.branches.note_progress(terminal.id, progress, self.now);
        self.wait(REVIEW_EVERY);
    }

    fn finish(&mut self, terminal: &Terminal) {
        let whole = Progress { pieces: terminal.file.pieces(), ..fetching() };
        self.branches.note_progress(terminal.id, whole, self.now);
        self.branches.end(terminal.id, self.now);
        self.branches.review(self.now);
    }

    fn wait(&mut self, time: Duration) {
        self.now += time;
        self.branches.review(self.now);
    }

    /// Five minutes of a steady load.
    fn run(&mut self, streams: usize, peers: u32, large: DrafterUse) {
        let pool = PoolUse { peers, drafters: [(DrafterId::of(LARGE.digest), large)].into() };
        for _ in 0..300 {
            self.now += SECOND;
            self.branches.note_load(&Load { streams, pool: pool.clone() }, self.now);
        }
    }
}

#[test]
fn one_terminal_of_a_branch_downloads_and_the_others_copy_from_it() {
    let mut scene = Scene::new();
    let [first, second, third] = [(); 3].map(|()| scene.first(1, true));
    assert!(first.file == SMALL && first.has_turn() && second.order() == Order::Wait);
    let progress = serving("10.0.0.1:7402", 5);
    scene.report(&first, progress.clone());
    assert_eq!(second.order(), Order::Copy(vec![progress.offer.unwrap()]));
    assert_eq!(third.order(), Order::Wait, "the downloader serves only one neighbour");
    let progress = serving("10.0.0.2:7402", 2);
    scene.report(&second, progress.clone());
    assert_eq!(third.order(), Order::Copy(vec![progress.offer.unwrap()]));
    scene.wait(3 * SECOND);
    assert_eq!(second.order(), Order::Wait, "a grant that is about to expire is not handed out");
}

#[test]
fn a_grant_goes_only_to_its_own_branch_and_never_leads_to_the_internet() {
    let mut scene = Scene::new();
    let (server, neighbour) = (scene.first(1, true), scene.first(1, true));
    let other_token = scene.first(2, true);
    let other_network =
        scene.ask_in(branch(1, "10.0.1.1"), &[SMALL], &request(Purpose::First, true));
    scene.report(&server, serving("10.0.0.1:7402", 50));
    assert!(other_token.has_turn() && other_network.unwrap().has_turn());
    for address in ["203.0.113.9:80", "127.0.0.1:22", "169.254.1.1:80"] {
        scene.report(&server, serving(address, 50));
        assert_eq!(neighbour.order(), Order::Wait);
    }
}

#[test]
fn a_terminal_whose_only_neighbour_has_failed_it_gets_the_turn() {
    let mut scene = Scene::new();
    let liar = scene.ask(1, Purpose::Serve, true).unwrap();
    scene.report(&liar, serving("10.0.0.9:7402", 100));
    let terminal = scene.first(1, true);
    assert!(matches!(terminal.order(), Order::Copy(_)));
    scene.report(
        &terminal,
        Progress { shunned: vec!["10.0.0.9:7402".parse().unwrap()], ..fetching() },
    );
    assert!(terminal.has_turn());
}

#[test]
fn a_turn_passes_on_if_its_holder_leaves_or_reads_slowly() {
    let mut scene = Scene::new();
    let [leaver, slow, last] = [(); 3].map(|()| scene.first(1, true));
    scene.branches.end(leaver.id, scene.now);
    scene.wait(Duration::ZERO);
    scene.wait(10 * SECOND);
    scene.branches.note_sent(slow.id, 100_000_000, scene.now);
    scene.wait(59 * SECOND);
    assert!(slow.has_turn() && !last.has_turn());
    scene.wait(2 * SECOND);
    assert!(last.has_turn() && !slow.has_turn());
}

#[test]
fn a_branch_that_has_begun_is_finished_before_another_starts() {
    let mut scene = Scene::new();
    let begun = Vec::from_iter((0..8).map(|token| scene.first(token, false)));
    let other = scene.first(8, false);
    scene.wait(SECOND);
    let next = scene.first(0, false);
    scene.finish(&begun[0]);
    assert!(next.has_turn() && !other.has_turn());
    scene.finish(&next);
    assert!(other.has_turn());
}

#[test]
fn a_join_token_that_has_every_turn_does_not_get_the_next() {
    let mut scene = Scene::new();
    let mut ask = |network: u32| {
        let id = branch(1, &format!("10.0.{network}.1"));
        scene.ask_in(id, &[SMALL], &request(Purpose::First, true)).unwrap()
    };
    let greedy = Vec::from_iter((0..9).map(&mut ask));
    let other = scene.first(2, false);
    scene.finish(&greedy[0]);
    assert!(other.has_turn() && !greedy[8].has_turn());
}

#[test]
fn terminals_fetch_nothing_while_the_anchor_has_peers_enough_for_its_busiest_moment() {
    let mut scene = Scene::new();
    scene.run(100, 200, DrafterUse::default());
    assert!(scene.ask(1, Purpose::First, true).is_none());
    assert!(scene.ask(2, Purpose::Regardless, true).unwrap().has_turn());
    scene.run(200, 200, DrafterUse::default());
    scene.run(0, 290, DrafterUse::default());
    let waiting = [(); 2].map(|()| scene.first(1, false));
    scene.run(0, 300, DrafterUse::default());
    assert_eq!(waiting[1].order(), Order::Leave);
}

#[test]
fn a_larger_drafter_is_tried_on_a_few_terminals_and_spreads_only_if_it_gets_jobs() {
    let mut scene = Scene::new();
    let mut is_wanted_after = |holders, jobs| {
        scene.run(100, 200, DrafterUse { holders, jobs });
        scene.ask(1, Purpose::Further, false).inspect(|it| scene.finish(it)).is_some()
    };
    assert!(is_wanted_after(7, 0));
    assert!(!is_wanted_after(8, 0));
    assert!(is_wanted_after(8, 5));
    assert!(is_wanted_after(16, 0), "its peak is remembered");
    assert!(!is_wanted_after(18, 0));
    assert_eq!(
        scene.ask(2, Purpose::Regardless, false).unwrap().file,
        LARGE,
        "it has more jobs a byte"
    );
}

#[test]
fn only_three_terminals_of_a_branch_stay_to_serve_a_file() {
    let mut scene = Scene::new();
    let servers = [(); 4].map(|()| scene.ask(1, Purpose::Serve, true).unwrap());
    for (host, server) in servers.iter().enumerate() {
        scene.report(server, serving(&format!("10.0.0.{host}:7402"), 100));
    }
    assert_eq!(servers.map(|it| it.order()), [Order::Wait, Order::Wait, Order::Wait, Order::Leave]);
    assert_eq!(scene.branches.serving(), 4);
}

#[test]
fn losing_an_anchor_moves_only_its_own_branches() {
    let anchors = Vec::from_iter((0..30).map(|index| format!("mesh{index}:7401")));
    let homes = |anchors: &[String]| {
        Vec::from_iter(
            (0..1200).map(|token| branch(token, "10.0.0.1").home(anchors).unwrap().clone()),
        )
    };
    let (before, after) = (homes(&anchors), homes(&anchors[1..]));
    let moved = Vec::from_iter(before.iter().zip(&after).filter(|(old, new)| old != new));
    assert!((20..60).contains(&moved.len()) && moved.iter().all(|(old, _)| **old == anchors[0]));
}

/// Bug 1415. No terminal joins with the file, and none can say why.
#[test]
#[should_panic(expected = "terminals went on fetching it")]
fn a_file_that_no_terminal_can_load_is_fetched_by_only_a_few() {
    let mut scene = Scene::new();
    let fetches = (0..40).filter(|&token| {
        scene.run(100, 200, DrafterUse::default());
        scene.ask(token, Purpose::Further, false).inspect(|it| scene.finish(it)).is_some()
    });
    let fetches = fetches.count();
    assert!(fetches <= 16, "terminals went on fetching it, and {fetches} of 40 did");
}

/// Bug 1774. Each turn that is given costs a search of all the branches, on the thread that serves every peer.
#[test]
#[should_panic(expected = "turns went to sessions that were ending")]
fn sessions_that_end_together_cost_one_round_of_turns() {
    let mut scene = Scene::new();
    let terminals = Vec::from_iter((0..150).map(|token| scene.first(token, false)));
    assert!(terminals.iter().all(|it| it.order() != Order::Leave), "some were not needed");
    let before = scene.branches.counter;
    for terminal in &terminals {
        scene.branches.end(terminal.id, scene.now);
        scene.branches.review(scene.now);
    }
    let turns = (scene.branches.counter - before) as usize;
    assert!(turns <= scene.branches.max_turns, "{turns} turns went to sessions that were ending");
}

/// Bug 1775. Each of the first token's terminals is sent the whole file seven times.
#[test]
#[should_panic(expected = "one token kept every turn")]
fn a_join_token_whose_downloads_never_end_gives_a_turn_to_another() {
    let mut scene = Scene::new();
    let mut ask = |network: u32| {
        let id = branch(1, &format!("10.0.{network}.1"));
        scene.ask_in(id, &[SMALL], &request(Purpose::First, false)).unwrap()
    };
    let greedy = Vec::from_iter((0..8).map(&mut ask));
    assert!(greedy.iter().all(Terminal::has_turn));
    let other = scene.first(2, false);
    let has_had_turn = (0..700).any(|_| {
        for terminal in &greedy {
            scene.branches.note_sent(terminal.id, PIECE_BYTES as usize, scene.now);
        }
        scene.wait(SECOND);
        other.has_turn()
    });
    assert!(has_had_turn, "one token kept every turn");
}

/// Bug 1775.
#[test]
#[should_panic(expected = "the claims kept another token's terminal from fetching")]
fn terminals_that_claim_to_have_a_file_and_never_join_soon_stop_counting_as_peers() {
    let mut scene = Scene::new();
    for session in 0..200 {
        let id = branch(1, &format!("10.0.{}.1", session % 4));
        let request = Request { in_folder: vec![SMALL.digest], ..request(Purpose::First, false) };
        let claimant = scene.ask_in(id, &[SMALL], &request).unwrap();
        scene.report(&claimant, Progress { pieces: SMALL.pieces(), ..fetching() });
    }
    scene.run(0, 0, DrafterUse::default());
    let is_needed = scene.ask(2, Purpose::First, false).is_some();
    assert!(is_needed, "the claims kept another token's terminal from fetching");
}

/// Bug 1779. No neighbour is ever sent to these addresses.
#[test]
#[should_panic(expected = "were told to keep their ports open")]
fn at_most_three_terminals_stay_to_serve_a_file_on_addresses_that_are_not_private() {
    let mut scene = Scene::new();
    let servers = [(); 6].map(|()| scene.ask(1, Purpose::Serve, true).unwrap());
    for _ in 0..10 {
        for (host, server) in servers.iter().enumerate() {
            scene.report(server, serving(&format!("203.0.113.{host}:7402"), 100));
        }
    }
    let staying = servers.iter().filter(|it| it.order() != Order::Leave).count();
    assert!(staying <= 3, "{staying} terminals were told to keep their ports open");
}
