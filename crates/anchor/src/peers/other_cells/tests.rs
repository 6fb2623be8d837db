//! Plays the rules against one another, for a whole service whose census is always late.

use std::collections::{BTreeSet, VecDeque};

use protocol::cells::peers::{CellCensus, PeerPort, PeerPorts};
use protocol::cells::{Cell, CellDescription, Stage};
use protocol::{CellId, Site};
use rand::seq::IndexedRandom;

use super::*;

const ANCHORS: u32 = 10;
const ROUND: Duration = Duration::from_millis(500);

type Place = (u16, u32);

struct Service {
    layout: Layout,
    census: Census,
    random: SmallRng,
}

fn vocabulary(model: char) -> Fingerprint {
    Fingerprint([model as u8; 16])
}

fn site(number: u32) -> Site {
    (number % 3).to_string().parse().unwrap()
}

fn place(address: &Address) -> Place {
    let (cell, anchor) = address.split_once(':').unwrap();
    (cell.parse().unwrap(), anchor.parse().unwrap())
}

impl Service {
    /// A cell across three sites for each letter, which names its model. Each anchor runs 100 streams.
    fn of(models: &str) -> Self {
        let (mut layout, mut census) = (Layout::default(), Census::new());
        for (id, model) in (0..).zip(models.chars()) {
            let port =
                |it| (AnchorId(it), PeerPort { address: format!("{id}:{it}"), site: site(it) });
            let (vocabulary, ports) = (Some(vocabulary(model)), (0..ANCHORS).map(port).collect());
            let peers = PeerPorts { vocabulary, ports };
            let description = CellDescription { model: model.into(), peers, ..Default::default() };
            layout
                .cells
                .insert(CellId(id), Cell { description, stage: Stage::Serving, is_default: true });
            let anchors = (0..ANCHORS).map(|it| (AnchorId(it), PeerFigures::default())).collect();
            census.insert(CellId(id), CellCensus { streams: 1000.0, anchors });
        }
        Self { layout, census, random: SmallRng::seed_from_u64(1) }
    }

    fn map(&self, (cell, anchor): Place) -> ServiceMap {
        let own = Standing { cell: CellId(cell), anchor: AnchorId(anchor), ..Standing::default() };
        ServiceMap::new(&self.layout, Some(&self.census), own)
    }

    fn cell(&mut self, cell: u16) -> &mut CellCensus {
        self.census.get_mut(&CellId(cell)).unwrap()
    }

    fn anchor(&mut self, (cell, anchor): Place) -> &mut PeerFigures {
        self.cell(cell).anchors.get_mut(&AnchorId(anchor)).unwrap()
    }

    fn set(&mut self, cell: u16, change: impl Fn(&mut PeerFigures)) {
        self.cell(cell).anchors.values_mut().for_each(change);
    }

    fn places(&self) -> Vec<Place> {
        self.census.keys().flat_map(|cell| (0..ANCHORS).map(|it| (cell.0, it))).collect()
    }

    /// Moves peers, each of which is proven five seconds later. Returns how many proven ones moved.
    fn balance(&mut self, time: Duration) -> usize {
        let places = self.places();
        let mut allowances = Vec::from_iter(places.iter().map(|_| Allowance::default()));
        let (mut on_their_way, mut moves) = (VecDeque::from(vec![Vec::new(); 10]), 0);
        for _ in 0..time.div_duration_f32(ROUND) as u32 {
            let mut sent = Vec::new();
            for (&from, allowance) in places.iter().zip(&mut allowances) {
                let map = self.map(from);
                let giving =
                    if self.anchor(from).promising > 0 { Giving::Untried } else { Giving::Proven };
                let share: f32 =
                    balancing::debts(&map, giving).iter().map(|(_, share)| share).sum();
                allowance.accrue(share * giving.measure()(self.anchor(from)), ROUND);
                while allowance.0 >= 1.0 {
                    allowance.0 -= 1.0;
                    sent.push((
                        from,
                        place(&balancing::creditor(&map, giving, &mut self.random).unwrap()),
                    ));
                }
            }
            for &(from, to) in &sent {
                assert_eq!(site(from.1), site(to.1));
                let PeerFigures { promising, proven, .. } = self.anchor(from);
                moves += usize::from(*promising == 0);
                *if *promising > 0 { promising } else { proven } -= 1;
            }
            on_their_way.push_back(sent);
            on_their_way
                .pop_front()
                .unwrap()
                .iter()
                .for_each(|&(_, to)| self.anchor(to).proven += 1);
        }
        moves
    }

    /// The share of terminals that are told to draft for model b, when they ask the first cell.
    fn share_sent_to_b(&mut self, holding: Holding) -> f32 {
        let map = self.map((0, 0));
        let sources = (0..4000).map(|_| sources::choose(&map, &holding, &mut self.random).unwrap());
        sources.filter(|source| source.model == "b" && !source.is_here).count() as f32 / 4000.0
    }
}

#[test]
fn a_whole_fleet_that_dials_one_anchor_is_spread_by_load_and_each_peer_stays_on_its_site() {
    let mut service = Service::of("aaaaaaaaaaaa");
    service.cell(5).streams = 2160.0;
    let mut waiting = VecDeque::from_iter((0..48_000).map(|peer| (site(peer), (0, 0))));
    let (mut referrals, mut far) = (0, 0);
    // A census goes round each second, in which the first anchor accepts 2,000 connections.
    while !waiting.is_empty() {
        let maps = Vec::from_iter(service.places().into_iter().map(|at| service.map(at)));
        let mut referred = Vec::new();
        let newcomers = waiting.iter().position(|&(_, at)| at == (0, 0)).unwrap_or(waiting.len());
        for (home, at) in waiting.drain(..waiting.len().min(newcomers + 2000)) {
            let map = &maps[usize::from(at.0) * ANCHORS as usize + at.1 as usize];
            let connected = service.anchor(at).connected as usize + 1;
            let named =
                newcomers::referral(map, vocabulary('a'), connected, false, &mut service.random);
            let near = named.iter().find(|address| site(place(address).1) == home);
            match near.or(named.choose(&mut service.random)) {
                Some(next) => referred.push((home, place(next))),
                None => {
                    service.anchor(at).connected += 1;
                    far += usize::from(site(at.1) != home);
                }
            }
        }
        referrals += referred.len();
        referred.into_iter().for_each(|peer| waiting.push_front(peer));
    }
    for cell in 0..12 {
        let peers: u32 = service.cell(cell).anchors.values().map(|it| it.connected).sum();
        let share = 48_000.0 / 13.0 * if cell == 5 { 2.0 } else { 1.0 };
        println!("cell {cell}: {peers} peers, for a share of {share}");
        assert!((0.95..1.05).contains(&(peers as f32 / share)));
    }
    println!("{referrals} referrals, and {far} peers off their sites");
    assert!(referrals < 55_000 && far < 480);
}

#[test]
fn a_peer_is_sent_only_to_anchors_that_have_its_vocabulary_and_take_peers() {
    let mut service = Service::of("abbb");
    service.layout.cells.get_mut(&CellId(1)).unwrap().stage = Stage::Draining;
    service.census.remove(&CellId(2));
    service.anchor((3, 0)).is_full = true;
    let map = service.map((0, 0));
    let mut named =
        |model| newcomers::referral(&map, vocabulary(model), 1, false, &mut service.random);
    let places = BTreeSet::from_iter((0..100).flat_map(|_| named('b')).map(|it| place(&it)));
    assert_eq!(places, (1..ANCHORS).map(|anchor| (3, anchor)).collect());
    assert!(named('a').is_empty() && named('c').is_empty());
}

#[test]
fn a_new_cell_gets_nearly_its_share_of_good_peers_and_then_none_moves() {
    for models in ["aa", "aaaaaaaaaaaa"] {
        let (mut service, cells) = (Service::of(models), models.len() as u16);
        (1..cells).for_each(|cell| service.set(cell, |it| it.proven = 200));
        let share = 2000.0 * f32::from(cells - 1) / f32::from(cells);
        let moves = service.balance(Duration::from_secs(90)) as f32;
        println!("{cells} cells: {moves} moves, for a share of {share}");
        assert!((0.85 * share..1.02 * share).contains(&moves));
        assert_eq!(service.balance(Duration::from_secs(60)), 0);
    }
}

#[test]
fn a_lone_good_peer_is_not_sent_back_and_forth() {
    let mut service = Service::of("aa");
    service.anchor((0, 0)).proven = 1;
    assert_eq!(service.balance(Duration::from_secs(300)), 0);
}

#[test]
fn untried_peers_are_shared_out_and_drive_no_proven_one_away() {
    let mut service = Service::of("aa");
    (0..2).for_each(|cell| service.set(cell, |it| it.proven = 200));
    service.set(0, |it| (it.connected, it.promising) = (4000, 2000));
    assert_eq!(service.balance(Duration::from_secs(60)), 0);
    assert!((800..1200).contains(&service.anchor((0, 0)).promising));
}

#[test]
fn a_cell_that_has_yet_to_try_its_peers_is_sent_no_more() {
    let mut service = Service::of("aa");
    service.set(0, |it| it.proven = 200);
    service.set(1, |it| it.promising = 200);
    assert_eq!(service.balance(Duration::from_secs(60)), 0);
}

#[test]
fn new_terminals_are_shared_between_models_by_load_and_the_others_keep_what_they_have() {
    let mut service = Service::of("aaab");
    (0..4).for_each(|cell| service.set(cell, |it| it.proven = if cell < 3 { 200 } else { 150 }));
    assert!((0.22..0.28).contains(&service.share_sent_to_b(Holding::Nothing)));
    assert_eq!(service.share_sent_to_b(Holding::Unknown), 0.0);
    assert_eq!(service.share_sent_to_b(Holding::Model("a".into())), 0.0);
    service.census.remove(&CellId(3));
    assert_eq!(service.share_sent_to_b(Holding::Model("b".into())), 1.0, "it waits out an outage");
}

#[test]
fn a_few_terminals_at_a_time_change_to_a_model_that_is_short_unless_its_downloads_are_queuing() {
    let mut service = Service::of("ab");
    service.set(0, |it| it.proven = 200);
    assert!((0.03..0.07).contains(&service.share_sent_to_b(Holding::Model("a".into()))));
    service.set(1, |it| it.downloads = 20);
    assert_eq!(service.share_sent_to_b(Holding::Model("a".into())), 0.0);
}
