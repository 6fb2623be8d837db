//! What the rest of an anchor holds.

mod orders;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use link::{Link, Links};
use model::Fingerprint;
use prometheus_client::registry::Registry;
use protocol::report::{LedgerReport, Listed};
use protocol::serving::{Errand, Opened, Refusal};
use protocol::{AnchorId, StreamId};
use replication::{Disk, Listing, Standing};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use crate::command::{Command, Open, Outcome};
use crate::heartbeat::{Departure, Heartbeat};
use crate::local::{Applier, Local, Replica};
use crate::meters::Meters;
use crate::{Append, Application, Duties, Follower, Member, Settings};

/// A lost quorum is noticed far sooner. This bounds the wait on one that has merely stalled.
const OPEN_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a stopping anchor may give up its streams one by one. Any that are left then move
/// together. At the peak it takes 5 s, and twice that just after another anchor has been restarted.
const HANDOVER_TIME: Duration = Duration::from_secs(12);
/// For each later step of leaving. Without a quorum there is no one to hand anything to.
const LEAVING_TIMEOUT: Duration = Duration::from_secs(1);

/// One anchor's handle on the ledger. The anchor's heartbeat stops when the last clone is dropped.
#[derive(Clone)]
pub struct Ledger {
    settings: Arc<Settings>,
    started: Instant,
    local: Arc<Local>,
    replica: Replica,
    serving: watch::Receiver<bool>,
    departure: watch::Sender<Departure>,
    _tasks: Arc<JoinSet<()>>,
}

impl Ledger {
    /// Starts this anchor's replica, which joins the others by itself once it has caught up.
    pub async fn start(
        settings: Settings,
        model: Fingerprint,
        links: Links,
        disk: Arc<dyn Disk>,
        registry: &mut Registry,
    ) -> Result<(Self, Duties), replication::Error> {
        let started = Instant::now();
        let local = Arc::new(Local::new(settings.id, Meters::new(registry)));
        let duties = Duties::new(local.clone());
        let machine = Applier(local.clone());
        let replica = Replica::start(settings.replication(model), machine, links, disk).await?;
        replica.register(registry);

        let departure = watch::Sender::new(Departure::Staying);
        let (announce, serving) = watch::channel(false);
        let mut tasks = JoinSet::new();
        let heartbeat =
            Heartbeat::new(settings.clone(), local.clone(), replica.clone(), departure.clone());
        tasks.spawn(heartbeat.run());
        tasks.spawn(track_serving(
            local.clone(),
            replica.standing(),
            departure.subscribe(),
            announce,
        ));
        let (settings, _tasks) = (Arc::new(settings), Arc::new(tasks));
        Ok((Self { settings, started, local, replica, serving, departure, _tasks }, duties))
    }

    /// Serves a link that another anchor dialled for replication.
    pub fn accept(&self, link: Link) {
        self.replica.accept(link);
    }

    /// Whether this anchor has joined, is in touch with a quorum, and is neither draining nor leaving.
    pub fn serving(&self) -> watch::Receiver<bool> {
        self.serving.clone()
    }

    /// Whether this anchor has had a seat at any time since it started.
    pub fn has_joined(&self) -> bool {
        self.local.tenure().is_some()
    }

    /// Starts a stream, or finds it if it has been started.
    pub async fn open(&self, application: Application) -> Result<Opened, Refusal> {
        let date = self.settings.started + self.started.elapsed();
        let created = date.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let application = Application { slot_tokens: self.settings.slot_tokens, ..application };
        let open = Open { application, created };
        let answer = timeout(OPEN_TIMEOUT, self.decide(open)).await;
        let answer = answer.ok().flatten().unwrap_or(Err(Refusal::Unavailable));
        answer.inspect_err(|refusal| self.local.meters.refused(refusal))
    }

    /// `None` if there is no quorum.
    async fn decide(&self, open: Open) -> Option<Result<Opened, Refusal>> {
        if !*self.serving.borrow() {
            return None;
        }
        // A refusal changes nothing, so a flood of them need not pass through every anchor's disk.
        if self.local.state().consider(&open).is_err() {
            self.replica.catch_up().await.ok()?;
            if let Err(refusal) = self.local.state().consider(&open) {
                return Some(Err(refusal));
            }
        }
        self.ask(Command::Open(open)).await
    }

    /// Runs an errand, and says what the ledger then holds of the stream.
    pub async fn errand(&self, stream: StreamId, errand: Errand) -> Result<Opened, Refusal> {
        let answer = async {
            if !*self.serving.borrow() {
                None
            } else if errand == Errand::Find {
                self.replica.catch_up().await.ok()?;
                Some(self.local.state().describe(stream))
            } else {
                self.ask(Command::Errand(stream, errand)).await
            }
        };
        timeout(OPEN_TIMEOUT, answer).await.ok().flatten().unwrap_or(Err(Refusal::Unavailable))
    }

    async fn ask(&self, question: Command) -> Option<Result<Opened, Refusal>> {
        match self.replica.propose(question).await.ok()? {
            Outcome::Answer(answer) => Some(answer),
            _ => unreachable!("a question yields an answer"),
        }
    }

    /// Commits verified tokens, in the order given. Never waits: what cannot be sent now is merged
    /// with what follows, and sent again through any change of leader.
    pub fn append(&self, appends: Vec<Append>) {
        self.local.outbox.append(appends);
    }

    /// Ends a running stream, with the next beat.
    pub fn cancel(&self, stream: StreamId) {
        self.local.outbox.cancel(stream);
    }

    /// Whether this replica has the stream, running or ended.
    pub fn holds(&self, stream: StreamId) -> bool {
        self.local.state().reply(stream).is_some()
    }

    /// A new reader of committed tokens.
    pub fn follower(&self) -> Follower {
        Follower::new(self.local.clone(), self.replica.clone())
    }

    /// Tells the other anchors what this one's peers are worth and how many they are, with the next beat.
    pub fn advertise(&self, drafting_power: u32, peers: u32) {
        self.local.outbox.advertise(drafting_power, peers);
    }

    /// Follows which anchors make up the cluster.
    pub fn listings(&self) -> watch::Receiver<BTreeMap<AnchorId, Listing>> {
        self.replica.listings()
    }

    /// Every anchor that has joined and has not been removed, by id.
    pub fn roster(&self) -> Vec<Member> {
        self.local.state().seats().members().cloned().collect()
    }

    /// The ledger as this replica has it, for the operator.
    pub fn report(&self) -> LedgerReport {
        let Standing { leader, term, .. } = *self.replica.standing().borrow();
        let listings = self.listings().borrow().clone();
        let state = self.local.state();
        let listed = |(id, Listing { address, voter })| Listed {
            id,
            address,
            voter,
            draining: state.seats().is_draining(id),
        };
        LedgerReport {
            leader,
            term,
            anchors: listings.into_iter().map(listed).collect(),
            running_streams: state.running().len() as u32,
            kept_streams: state.ended_streams() as u32,
            reserved_tokens: state.room().reserved(),
            capacity_tokens: state.seats().capacity(),
        }
    }

    /// Stops serving, and hands over this anchor's streams and any leadership. Takes a bounded time.
    pub async fn leave(&self) {
        self.depart(Departure::HandingOver);
        let _ = timeout(HANDOVER_TIME, self.until_handed_over()).await;
        self.depart(Departure::Leaving);
        let mut departure = self.departure.subscribe();
        let left = departure.wait_for(|&departure| departure == Departure::Left);
        if timeout(LEAVING_TIMEOUT, left).await.is_err() {
            tracing::warn!("no quorum took this anchor's streams; they will move when one forms");
        }
        if timeout(LEAVING_TIMEOUT, self.replica.resign()).await.is_err() {
            tracing::warn!("no anchor took the leadership over");
        }
    }

    /// The heartbeat may be ahead: an anchor with no seat has nothing to wait for.
    fn depart(&self, step: Departure) {
        self.departure.send_modify(|departure| *departure = step.max(*departure));
    }

    /// Resolves once this anchor has no streams, or no one is left who could take them.
    async fn until_handed_over(&self) {
        let (mut changes, mut standing) = (self.local.changes(), self.replica.standing());
        let handed_over = async {
            while self.local.state().seats().awaits_heirs(self.settings.id) {
                changes.changed().await.expect("the sender is in `local`");
            }
        };
        tokio::select! {
            biased;
            () = handed_over => {}
            _ = standing.wait_for(|standing| !standing.serving) => {}
        }
    }

    /// What this replica holds, once it has all that it believes was committed before the call.
    #[cfg(feature = "simulation")]
    pub async fn inspect(&self) -> Result<crate::Inspection, replication::Unavailable> {
        self.replica.catch_up().await?;
        Ok(crate::Inspection(self.local.state().clone()))
    }

    /// Resolves if the replica stops for good.
    pub async fn failed(&self) -> replication::Error {
        self.replica.failed().await
    }
}

async fn track_serving(
    local: Arc<Local>,
    mut standing: watch::Receiver<Standing>,
    mut departure: watch::Receiver<Departure>,
    announce: watch::Sender<bool>,
) {
    let _ = local.changes().wait_for(Option::is_some).await;
    let mut draining = local.draining.subscribe();
    loop {
        let staying = *departure.borrow_and_update() == Departure::Staying;
        let staying = !*draining.borrow_and_update() && staying;
        let serving = staying && standing.borrow_and_update().serving;
        local.meters.serving.set(serving.into());
        if serving != *announce.borrow() {
            tracing::info!("{}", if serving { "serving" } else { "not serving" });
            announce.send_replace(serving);
        }
        tokio::select! {
            biased;
            Ok(()) = standing.changed() => {}
            Ok(()) = departure.changed() => {}
            Ok(()) = draining.changed() => {}
            else => return,
        }
    }
}
