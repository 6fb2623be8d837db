//! Gives each simulated peer a real socket, and replaces those that leave.

use std::convert::Infallible;
use std::pin::pin;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use link::{Io, Network};
use metrics::add;
use peer::{Connection, Dialer, Disconnect, Refused};
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use protocol::Address;
use protocol::drafting::{FromPeer, Hello, Ready, ToPeer, VERSION};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use stand_in::Weights;
use tokio::io::AsyncWriteExt;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::hostile::Forger;
use super::lateness::Lateness;
use super::{Behaviour, Class, Cohort, Fleet, Output, SimulatedPeer, wire};

/// How many one-way delays pass before a peer has joined. The TCP handshake and the WebSocket
/// upgrade take two each, and Hello takes one. One more is for learning that the previous
/// connection had ended.
const ONE_WAYS_TO_JOIN: u32 = 6;
/// How long a vanished peer's socket stays open. It is longer than an anchor should need to notice
/// the silence.
const GHOST_LIFE: Duration = Duration::from_secs(15);
const TRICKLE_EVERY: Duration = Duration::from_millis(250);
/// At this pace, the largest drafts are a little more than an anchor will read from one peer.
const FIREHOSE_EVERY: Duration = Duration::from_millis(10);
/// Used in timers that should never fire.
const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

/// A fleet, and where it is to join.
pub struct Settings {
    /// The whole fleet.
    pub fleet: Fleet,
    /// The part of it that runs here.
    pub shard: Shard,
    /// Each peer first dials one of these, at random.
    pub anchors: Vec<Address>,
    /// What the anchors ask of peers.
    pub join_token: String,
    /// The anchors' model, from which the draft models are derived.
    pub weights: Arc<Weights>,
    /// Fixes every peer's choices, however the fleet is sharded.
    pub seed: u64,
    /// Once this is triggered, every peer sends garbage, whatever its class.
    pub lying: CancellationToken,
}

/// Every `of`th peer of a fleet, starting at `index`. Written `index/of`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shard {
    index: usize,
    of: usize,
}

impl Shard {
    /// The whole fleet.
    pub const ALL: Self = Self { index: 0, of: 1 };
}

impl FromStr for Shard {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split_once('/').map(|(index, of)| (index.parse(), of.parse())) {
            Some((Ok(index), Ok(of))) if index < of => Ok(Self { index, of }),
            _ => Err("write it as I/N, with I from 0 to N - 1"),
        }
    }
}

struct Shared {
    settings: Settings,
    network: Arc<dyn Network>,
    started: Instant,
    joined: Gauge,
    lateness: Lateness,
}

/// One place in the fleet, held by one peer after another.
struct Place {
    shared: Arc<Shared>,
    class: Class,
    cohort: Cohort,
    random: SmallRng,
    has_joined: bool,
    ghosts: JoinSet<()>,
}

/// Runs a shard of a fleet until the future is dropped, or the anchors refuse it for good.
pub fn run(
    settings: Settings,
    network: Arc<dyn Network>,
    registry: &mut Registry,
) -> impl Future<Output = Result<Infallible, Refused>> + use<> {
    let registry = registry.sub_registry_with_prefix("draftmesh_fleet");
    let joined = add(registry, "peers_joined", "Peers of the file that have ever got in");
    let lateness = Lateness::register(registry);
    let cohort = |class: &Class| {
        let (cohort, label) = (Cohort::default(), ("class".into(), class.name.clone().into()));
        let help = "Different chats that this class's peers have been sent";
        registry.sub_registry_with_label(label).register(
            "chats_read",
            help,
            cohort.chats_read.clone(),
        );
        cohort
    };
    let cohorts: Vec<_> = settings.fleet.peers.iter().map(cohort).collect();
    async move {
        let shared =
            Arc::new(Shared { settings, network, started: Instant::now(), joined, lateness });
        let Settings { fleet, shard, seed, .. } = &shared.settings;
        let mut seeds = SmallRng::seed_from_u64(*seed);
        let peers = fleet
            .peers
            .iter()
            .zip(cohorts)
            .flat_map(|it| std::iter::repeat_n(it.clone(), it.0.count));
        let peers: Vec<_> = peers.map(|class| (class, SmallRng::from_rng(&mut seeds))).collect();
        let mut places = JoinSet::new();
        for (number, ((class, cohort), random)) in peers.into_iter().enumerate() {
            if shard.index != if class.stays_together() { 0 } else { number % shard.of } {
                continue;
            }
            let (shared, class, ghosts) = (shared.clone(), class.clone(), JoinSet::new());
            places.spawn(Place { shared, class, cohort, random, has_joined: false, ghosts }.fill());
        }
        match places.join_next().await {
            Some(ended) => ended.expect("a simulated peer does not panic"),
            None => std::future::pending().await,
        }
    }
}

impl Place {
    async fn fill(mut self) -> Result<Infallible, Refused> {
        loop {
            match self.class.behaviour {
                Behaviour::SlowLoris => self.trickle().await,
                _ => self.live().await?,
            }
        }
    }

    /// Runs one peer, until it leaves through churn or chooses to reconnect as a new peer.
    async fn live(&mut self) -> Result<(), Refused> {
        let shared = self.shared.clone();
        let class = self.class.joining_after(shared.started.elapsed());
        let (seed, now) = (self.random.random(), Instant::now());
        let mut peer = SimulatedPeer::new(
            &class,
            &self.cohort,
            &shared.settings.weights,
            seed,
            now.into_std(),
        );
        let mut dialer = self.dialer(peer.ready());
        let mut churned = pin!(sleep(self.lifetime()));
        loop {
            sleep(class.one_way() * ONE_WAYS_TO_JOIN).await;
            let mut connection = dialer.join().await?;
            peer.reconnect(Instant::now().into_std());
            self.count_as_joined();
            let ended = tokio::select! {
                biased;
                () = &mut churned => None,
                ended = converse(&mut connection, &mut peer, &class, &shared) => Some(ended),
            };
            match ended {
                Some(Err(lost)) => dialer.close(connection, &lost),
                None if self.random.random() => break self.vanish(connection),
                Some(Ok(())) | None => break,
            }
        }
        Ok(())
    }

    fn dialer(&mut self, ready: Ready) -> Dialer {
        let Shared { settings, network, .. } = &*self.shared;
        let hello = Hello {
            version: VERSION,
            join_token: settings.join_token.clone(),
            vocabulary: settings.weights.tokenizer().fingerprint(),
            name: format!("terminal-{:08x}", self.random.random::<u32>()),
            ticket: None,
            ready,
        };
        Dialer::new(network.clone(), settings.anchors.clone(), hello, self.random.random())
    }

    /// Exponential, so that the same share of the fleet leaves in every minute.
    fn lifetime(&mut self) -> Duration {
        let mean_s = 60.0 / self.shared.settings.fleet.churn_per_minute;
        let seconds = -self.random.random::<f64>().ln() * mean_s;
        Duration::try_from_secs_f64(seconds).map_or(YEAR, |lifetime| lifetime.min(YEAR))
    }

    /// Leaves without closing the connection: the socket stays open, and nothing more is read or
    /// written.
    fn vanish(&mut self, connection: Connection) {
        while self.ghosts.try_join_next().is_some() {}
        self.ghosts.spawn(async move {
            sleep(GHOST_LIFE).await;
            drop(connection);
        });
    }

    /// Sends the start of an HTTP request a byte at a time, until the anchor hangs up.
    async fn trickle(&mut self) {
        let anchor = self.shared.settings.anchors.choose(&mut self.random).expect("there is one");
        if let Ok(mut io) = self.shared.network.connect(anchor).await {
            self.count_as_joined();
            let opening = b"GET / HTTP/1.1\r\nCookie: ";
            pester(&mut *io, opening, b"z", TRICKLE_EVERY).await.ok();
        }
        sleep(TRICKLE_EVERY).await;
    }

    fn count_as_joined(&mut self) {
        if !std::mem::replace(&mut self.has_joined, true) {
            self.shared.joined.inc();
        }
    }
}

/// Carries one connection's messages. `Ok` means that the peer chose to hang up.
async fn converse(
    connection: &mut Connection,
    peer: &mut SimulatedPeer,
    class: &Class,
    shared: &Shared,
) -> Result<(), Disconnect> {
    match class.behaviour {
        Behaviour::Deaf => {
            let alive = [wire::frame(wire::PING, &[]), wire::frame(wire::PONG, &[0; 8])].concat();
            return pester(connection.io(), &[], &alive, TRICKLE_EVERY).await;
        }
        Behaviour::Babbler => {
            let opening = wire::frame(wire::FIRST_FRAGMENT, &[]);
            let fragments = wire::frame(wire::FURTHER_FRAGMENT, &[]).repeat(1000);
            let babble = [fragments, wire::frame(wire::PING, &[])].concat();
            return pester(connection.io(), &opening, &babble, Duration::from_millis(1)).await;
        }
        _ => {}
    }
    let firehose = (class.behaviour == Behaviour::Firehose).then(|| {
        let draft = Forger::new(shared.settings.weights.tokenizer().vocabulary_size(), 0).largest();
        wire::frame(wire::BINARY, &protocol::encode(&FromPeer::Draft(draft)))
    });
    let mut next_frame = interval(FIREHOSE_EVERY);
    next_frame.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut alarm = pin!(sleep_until(Instant::now()));
    loop {
        tokio::select! {
            biased;
            job = connection.next_job() => {
                let (slot, job) = job?;
                peer.receive(ToPeer::job(slot, job), Instant::now().into_std());
            }
            () = &mut alarm => {}
            _ = next_frame.tick(), if firehose.is_some() => {
                connection.io().write_all(firehose.as_deref().unwrap_or_default()).await?;
            }
        }
        if shared.settings.lying.is_cancelled() {
            peer.start_lying();
        }
        let now = Instant::now();
        if let Some(late_by) = now.checked_duration_since(alarm.deadline()) {
            shared.lateness.record(late_by);
        }
        while let Some(output) = peer.poll(now.into_std()) {
            match output {
                Output::Draft(draft) => connection.send(draft).await?,
                Output::Ready(ready) => {
                    let message = protocol::encode(&FromPeer::Ready(ready));
                    connection.io().write_all(&wire::frame(wire::BINARY, &message)).await?;
                }
                Output::Bytes(bytes) => connection.io().write_all(&bytes).await?,
                Output::HangUp => return Ok(()),
            }
        }
        alarm.as_mut().reset(peer.wake_at().map_or(now + YEAR, |time| now.max(time.into())));
    }
}

/// Writes `opening`, and then `refrain` again and again. Never reads.
async fn pester(
    io: &mut dyn Io,
    opening: &[u8],
    refrain: &[u8],
    every: Duration,
) -> Result<(), Disconnect> {
    io.write_all(opening).await?;
    loop {
        io.write_all(refrain).await?;
        sleep(every).await;
    }
}
