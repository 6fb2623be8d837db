//! Measures what peers' sockets cost an anchor, and how late simulated peers really answer.
//!
//!     cargo run --release --example peer_sockets -- 127.0.0.1:7700 STEPS
//!     draftmesh fleet --fleet FILE --join 127.0.0.1:7700 --join-token THE_TOKEN_PRINTED
//!
//! It plays an anchor with no model. Every pass gives each peer one new token, and asks for a draft
//! after each of `STEPS` steps. A pass's first draft is priced at a round trip and a step.

use std::collections::BTreeMap;
use std::time::Duration;

use anchor::peers::{self, JoinRules, PeerEvent};
use anyhow::Context;
use link::{Network, Tcp};
use model::{Sampling, Token};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use prometheus_client::registry::Registry;
use protocol::drafting::{Job, Orders, Shape, ToPeer};
use protocol::{JobId, Position};
use secrets::{Folder, KeyLimits, Kind, Role};
use stand_in::Weights;
use tokio::sync::mpsc;
use tokio::time::{Instant, interval};

const PASS: Duration = Duration::from_millis(64);
const REPORT_EVERY: Duration = Duration::from_secs(5);
const SAMPLING: Sampling =
    Sampling { key: 1, temperature: 0.7, top_k: 0, top_p: 1.0, banned: None };
/// No draft model expects this byte, so every pass makes it start afresh.
const SURPRISE: Token = Token(1);

struct Guest {
    outbox: mpsc::Sender<ToPeer>,
    version: Position,
    renewed: Instant,
    answers: u16,
}

#[derive(Default)]
struct TokenCounts {
    messages: u32,
    first_drafts: Vec<Duration>,
    last_drafts: Vec<Duration>,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let argument = |index| std::env::args().nth(index).context("usage: peer_sockets ADDR STEPS");
    let (listener, steps) = (Tcp.listen(&argument(1)?).await?, argument(2)?.parse()?);
    let vocabulary = Weights::built_in().tokenizer().fingerprint();
    let scratch = tempfile::tempdir()?;
    let secrets = Folder::at(scratch.path());
    secrets.create(&[])?;
    println!("{}", secrets.add("example", Kind::JoinToken, KeyLimits::default())?);
    let (tls, keyring) = (secrets.identity(Role::Anchor)?.acceptor(), secrets.keyring()?);
    let rules = JoinRules {
        tls,
        keyring,
        vocabulary,
        max_peers: 10_000,
        terminal_limits: Default::default(),
        draft_model: None,
    };
    let (sender, mut events) = mpsc::channel(4096);
    tokio::spawn(peers::serve(listener, rules, sender, &mut Registry::default()));

    let orders = Orders {
        branch: Vec::new(),
        shape: Shape::Chain,
        steps,
        due_in: Duration::ZERO,
        interval: Duration::ZERO,
    };
    let (mut passes, mut reports) = (interval(PASS), interval(REPORT_EVERY));
    let (mut guests, mut tally, mut cpu_s) = (BTreeMap::new(), TokenCounts::default(), 0.0);
    loop {
        tokio::select! {
            Some(event) = events.recv() => match event {
                PeerEvent::Joined { peer, outbox, .. } => {
                    guests.insert(peer, Guest::welcome(outbox, &orders));
                }
                PeerEvent::Drafted { peer, .. } => {
                    tally.count(guests.get_mut(&peer).context("a draft came first")?, steps);
                }
                PeerEvent::Left { peer } => drop(guests.remove(&peer)),
            },
            _ = passes.tick() => {
                guests.values_mut().for_each(|guest| guest.renew(&orders));
                tally.messages += guests.len() as u32;
            }
            _ = reports.tick() => {
                let usage = getrusage(UsageWho::RUSAGE_SELF)?;
                let total_s = (usage.user_time() + usage.system_time()).num_milliseconds() as f64 / 1e3;
                std::mem::take(&mut tally).print(guests.len(), total_s - cpu_s);
                cpu_s = total_s;
            }
        }
    }
}

impl Guest {
    fn welcome(outbox: mpsc::Sender<ToPeer>, orders: &Orders) -> Self {
        let (text, orders) = (vec![SURPRISE], orders.clone());
        let start = Job::Start {
            id: JobId(1),
            sampling: SAMPLING,
            text,
            reuse: 0,
            window: None,
            processing: None,
            orders,
        };
        outbox.try_send(ToPeer::Welcome { anchors: Vec::new() }).ok();
        outbox.try_send(ToPeer::Job(start)).ok();
        Self { outbox, version: Position(1), renewed: Instant::now(), answers: 0 }
    }

    fn renew(&mut self, orders: &Orders) {
        (self.version, self.renewed, self.answers) = (self.version + 1, Instant::now(), 0);
        let (version, tokens, orders) = (self.version, vec![SURPRISE], orders.clone());
        self.outbox.try_send(ToPeer::Job(Job::Renew { version, tokens, orders })).ok();
    }
}

impl TokenCounts {
    fn count(&mut self, guest: &mut Guest, steps: u16) {
        self.messages += 1;
        guest.answers = guest.answers.saturating_add(1);
        self.first_drafts.extend((guest.answers == 1).then(|| guest.renewed.elapsed()));
        self.last_drafts.extend((guest.answers == steps).then(|| guest.renewed.elapsed()));
    }

    fn print(self, peers: usize, cpu_s: f64) {
        let spread = |mut waits: Vec<Duration>| {
            waits.sort();
            [0, 50, 99].map(|rank| waits.get(waits.len() * rank / 100).copied().unwrap_or_default())
        };
        let seconds = REPORT_EVERY.as_secs_f64();
        println!(
            "{peers} peers, {:.0} messages/s, {:.2} cores; min, p50, p99: first {:.1?}, last {:.1?}",
            f64::from(self.messages) / seconds,
            cpu_s / seconds,
            spread(self.first_drafts),
            spread(self.last_drafts),
        );
    }
}
