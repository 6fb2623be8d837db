//! Fleets on real sockets, against the anchor's real rules.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anchor::peers::{self, JoinRules, PeerEvent};
use draftmesh_lab::fleet::{self, Behaviour, Class, Fleet, Settings, Shard};
use link::{Identity, Network, Tcp};
use model::{Sampling, Token};
use prometheus_client::registry::Registry;
use protocol::JobId;
use protocol::drafting::{Job, Orders, Shape, ToPeer};
use secrets::{Keyring, Kind};
use speculation::PeerId;
use stand_in::Weights;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

const JOIN_TOKEN: &str = "open sesame";

/// Two anchors that welcome every peer with one job, and a fleet.
struct Mesh {
    registry: Registry,
    events: [mpsc::Receiver<PeerEvent>; 2],
    outboxes: BTreeMap<(usize, PeerId), (Instant, mpsc::Sender<ToPeer>)>,
    names: Vec<String>,
    /// For each draft, how long after its job was sent it came.
    answers: Vec<Duration>,
}

impl Mesh {
    async fn new(behaviour: Behaviour, count: usize, churn_per_minute: f64, shard: Shard) -> Self {
        let (weights, mut registry) = (Weights::built_in(), Registry::default());
        let vocabulary = weights.tokenizer().fingerprint();
        let (mut anchors, mut events) = (Vec::new(), Vec::new());
        for _ in 0..2 {
            let listener = Tcp.listen(&"127.0.0.1:0".into()).await.unwrap();
            anchors.push(listener.address().unwrap());
            let keyring = Keyring::default().with(Kind::JoinToken, JOIN_TOKEN);
            let rules = JoinRules {
                tls: Identity::unchecked().acceptor(),
                keyring,
                vocabulary,
                max_peers: 1000,
                ledger: Default::default(),
                terminal_limits: Default::default(),
                terminals: Default::default(),
                other_cells: Default::default(),
                draft_models: None,
            };
            let (sender, receiver) = mpsc::channel(1024);
            tokio::spawn(peers::serve(listener, rules, sender, &mut registry));
            events.push(receiver);
        }
        let class = Class {
            name: "telltale".into(),
            count,
            agreement: 0.8,
            tokens_per_s: 200.0,
            prefill_tokens_per_s: 1000.0,
            round_trip_ms: 10.0,
            behaviour,
            windows_keep: None,
            larger_drafters: Vec::new(),
            recorded: Vec::new(),
            turn_at_s: None,
            cover: None,
        };
        let fleet = Fleet { churn_per_minute, peers: vec![class] };
        let join_token = JOIN_TOKEN.into();
        let settings = Settings {
            fleet,
            shard,
            anchors,
            join_token,
            weights,
            seed: 1,
            lying: Default::default(),
        };
        tokio::spawn(fleet::run(settings, Arc::new(Tcp), &mut registry));
        let events = events.try_into().unwrap();
        Self { registry, events, outboxes: BTreeMap::new(), names: vec![], answers: vec![] }
    }

    async fn run_until(&mut self, done: impl Fn(&Self) -> bool) {
        let running = async {
            while !done(self) {
                let [first, second] = &mut self.events;
                tokio::select! {
                    Some(event) = first.recv() => self.handle(0, event),
                    Some(event) = second.recv() => self.handle(1, event),
                    () = tokio::time::sleep(Duration::from_millis(50)) => {}
                }
            }
        };
        timeout(Duration::from_secs(60), running).await.unwrap();
    }

    fn handle(&mut self, anchor: usize, event: PeerEvent) {
        match event {
            PeerEvent::TooCostly { .. } => {
                unreachable!("this server has no limit on its processor time")
            }
            PeerEvent::Joined { peer, name, outbox, .. } => {
                let sampling =
                    Sampling { key: 1, temperature: 0.7, top_k: 0, top_p: 1.0, banned: None };
                let orders = Orders {
                    branch: vec![],
                    shape: Shape::Chain,
                    steps: 1,
                    due_in: Duration::ZERO,
                    interval: Duration::ZERO,
                };
                let job = Job::Start {
                    id: JobId(1),
                    sampling,
                    text: vec![Token(97); 21],
                    reuse: 0,
                    window: None,
                    processing: None,
                    orders,
                };
                let sent = Instant::now();
                for message in [ToPeer::Welcome { anchors: vec![] }, ToPeer::Job(job)] {
                    outbox.try_send(message).ok();
                }
                self.outboxes.insert((anchor, peer), (sent, outbox));
                self.names.push(name);
            }
            PeerEvent::Drafted { peer, .. } => {
                self.answers.push(self.outboxes[&(anchor, peer)].0.elapsed());
            }
            PeerEvent::Ready { .. } => {}
            PeerEvent::Left { peer } => drop(self.outboxes.remove(&(anchor, peer))),
        }
    }

    /// The sum of the metrics whose lines hold `name`.
    fn metric(&self, name: &str) -> u64 {
        let mut page = String::new();
        prometheus_client::encoding::text::encode(&mut page, &self.registry).unwrap();
        let lines = page.lines().filter(|line| line.contains(name) && !line.starts_with('#'));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
    }
}

#[tokio::test]
async fn a_shard_spreads_over_the_anchors_under_blank_names_and_no_draft_comes_early() {
    let mut mesh = Mesh::new(Behaviour::Honest, 100, 0.0, "1/3".parse().unwrap()).await;
    mesh.run_until(|mesh| mesh.answers.len() == 33).await;

    assert_eq!(mesh.metric("draftmesh_fleet_peers_joined"), 33);
    assert!((5..28).contains(&mesh.outboxes.keys().filter(|(anchor, _)| *anchor == 0).count()));
    assert!(mesh.names.iter().all(|name| name.starts_with("terminal-")));
    let price = Duration::from_millis(10 + 20 + 5);
    assert!(mesh.answers.iter().all(|&answer| answer >= price), "{:?}", mesh.answers);
}

#[tokio::test]
async fn churn_brings_strangers_and_some_peers_leave_with_no_goodbye() {
    let mut mesh = Mesh::new(Behaviour::Honest, 20, 30.0, Shard::ALL).await;
    mesh.run_until(|mesh| mesh.metric("\"unresponsive\"") >= 5 && mesh.metric("\"closed\"") >= 5)
        .await;

    let joins = mesh.names.len();
    mesh.names.sort();
    mesh.names.dedup();
    assert!(joins >= 30 && mesh.names.len() == joins);
    assert_eq!(mesh.metric("draftmesh_fleet_peers_joined"), 20);
}

#[tokio::test]
async fn peers_that_attack_the_socket_are_thrown_out_and_come_back() {
    let attack = async |behaviour, reason| {
        let mut mesh = Mesh::new(behaviour, 3, 0.0, Shard::ALL).await;
        mesh.run_until(|mesh| mesh.metric(reason) > 3).await;
    };
    tokio::join!(
        attack(Behaviour::Malformed, "\"malformed\""),
        attack(Behaviour::Deaf, "\"unresponsive\""),
        attack(Behaviour::Babbler, "\"malformed\""),
        attack(Behaviour::SlowLoris, "\"slow_handshake\""),
    );
}
