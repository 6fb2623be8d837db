//! The anchor's main loop: plan a pass, run it, and give what it verified to the ledger. To read it,
//! start at `MainLoop::run`.

mod metrics;
mod other_cells;
mod outage;
mod peers;
mod redirects;
mod runner;
mod stalls;
mod status;
mod uncommitted;
mod watchdog;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use ledger::{Ledger, OwnershipChange, OwnershipChanges};
use model::BatchDraftModel;
use prometheus_client::registry::Registry;
use protocol::drafting::ToPeer;
use protocol::{AnchorId, LoadReport, PeerAccess, StreamId};
use speculation::{Engine, KvCache, PassPlan, PeerId, Policy, SpeedMeter};
use tokio::sync::{mpsc, watch};
use tokio::time::{Interval, MissedTickBehavior, interval};

use self::metrics::PassMetrics;
use self::other_cells::CellSharing;
use self::outage::Interrupted;
use self::redirects::Redirects;
pub use self::runner::ModelThread;
use self::runner::Runner;
use self::stalls::{StallDetector, Watched};
pub use self::status::{StatusClient, StatusRecorder};
use self::uncommitted::Uncommitted;
use self::watchdog::{Watchdog, watch_copy};
use crate::kv_transfer::{Event, KvTransfer};
use crate::peers::{CostMeter, OtherCells, PeerEvent};
use crate::{Error, Models, now};

/// How often the gauges are refreshed, and peers' probes are advanced when no passes are running.
const MAINTENANCE_PERIOD: Duration = Duration::from_millis(100);
/// The most peer events taken in between two passes, so that no flood can hold up the model.
const EVENTS_BETWEEN_PASSES: usize = 128;
/// After a failover, the longest that KV blocks are imported between two passes, so that the
/// streams already running here keep going. A model whose passes take longer may import for as long
/// as two of them, since a stream whose blocks are left over has to wait for a whole further pass.
const IMPORTS_BETWEEN_PASSES: Duration = Duration::from_millis(100);
/// If passes take longer than this, the KV blocks that one has filled are exported before the next,
/// and not after it. A standby would otherwise lack all that the last two passes had computed.
const SLOW_PASS: Duration = Duration::from_millis(200);

/// How an anchor runs its passes.
pub struct PassSettings {
    /// Which anchor this is.
    pub id: AnchorId,
    /// Its KV cache, with any copies that an earlier run has left.
    pub cache: KvCache,
    /// Its links for copies of KV blocks.
    pub kv_transfer: KvTransfer,
    /// Where the model runs.
    pub model_thread: ModelThread,
    /// How to speculate.
    pub policy: Policy,
    /// What it knows of the peers of other cells.
    pub other_cells: Arc<OtherCells>,
    /// How many of the tokens that its peers have supplied are known to be in the ledger.
    pub saved_tokens: watch::Receiver<u64>,
    /// Is told what peers supply, which earns them processor time.
    pub(crate) peer_costs: CostMeter,
}

/// Sets up the loop, which runs for as long as the returned future does. That ends only in failure.
pub fn start(
    settings: PassSettings,
    models: Models,
    ledger: Ledger,
    ownership: OwnershipChanges,
    peer_events: mpsc::Receiver<PeerEvent>,
    status: StatusRecorder,
    registry: &mut Registry,
) -> impl Future<Output = Error> + use<> {
    let PassSettings {
        id,
        cache,
        kv_transfer,
        model_thread,
        policy,
        other_cells,
        saved_tokens,
        peer_costs,
    } = settings;
    let Models { target, draft_models, probe_text, timed_passes, .. } = models;
    let mut engine = Engine::new(policy, target.tokenizer(), cache, probe_text);
    engine.calibrate(&timed_passes);
    if target.fills_every_core() {
        engine.note_that_messages_interrupt();
    }
    let is_simulated = matches!(model_thread, ModelThread::Simulated(_));
    let runner = Runner::new(target, model_thread);
    let (outboxes, metrics) = (BTreeMap::new(), PassMetrics::register(registry));
    let redirects = Redirects::new(id, now());
    let interrupted = Some(Interrupted::new(ledger.clone(), now()));
    let run = move || {
        // A timer belongs to the runtime on which it is made.
        let mut maintenance = interval(MAINTENANCE_PERIOD);
        maintenance.set_missed_tick_behavior(MissedTickBehavior::Delay);
        MainLoop {
            interrupted,
            redirects,
            peer_access: None,
            uncommitted: Uncommitted::default(),
            saved_tokens,
            peer_costs,
            sharing: CellSharing::new(other_cells),
            engine,
            runner,
            draft_models,
            kv_transfer,
            ledger,
            ownership,
            peer_events,
            outboxes,
            maintenance,
            speed: SpeedMeter::new(now()),
            metrics,
            status,
        }
        .run()
        .map(|Err(error)| error)
    };
    // The model is idle from the end of one pass until the loop has planned the next. As a task among others,
    // the loop would first have to wait for its turn.
    async move { if is_simulated { run().await } else { crate::thread::run_apart("passes", run).await } }
}

struct MainLoop {
    /// `None` once the anchor has joined.
    interrupted: Option<Interrupted>,
    redirects: Redirects,
    /// What peers may have, as the engine was last told.
    peer_access: Option<PeerAccess>,
    uncommitted: Uncommitted,
    saved_tokens: watch::Receiver<u64>,
    peer_costs: CostMeter,
    sharing: CellSharing,
    engine: Engine,
    runner: Runner,
    draft_models: mpsc::Receiver<Box<dyn BatchDraftModel>>,
    kv_transfer: KvTransfer,
    ledger: Ledger,
    ownership: OwnershipChanges,
    peer_events: mpsc::Receiver<PeerEvent>,
    outboxes: BTreeMap<PeerId, mpsc::Sender<ToPeer>>,
    maintenance: Interval,
    speed: SpeedMeter,
    metrics: PassMetrics,
    status: StatusRecorder,
}

impl MainLoop {
    async fn run(mut self) -> Result<Infallible, Error> {
        let mut watchdog = Watchdog::new();
        let mut stalls = StallDetector::new(self.ledger.clone());
        loop {
            self.catch_up();
            let has_imported = self.import_blocks(&mut stalls).await?;
            let Some(plan) = self.draft_and_plan(&watchdog, &mut stalls).await? else {
                self.export_blocks();
                self.runner.free(self.engine.kv_cache().take_work());
                if self.speed.is_stale(now()) {
                    self.time_empty_pass(&watchdog, &mut stalls).await?;
                } else if !has_imported {
                    self.wait_for_work().await;
                }
                continue;
            };
            let (tokens, expected) = (plan.tokens(), plan.expected);
            let pass = watchdog.watch(tokens, stalls.watch_pass(expected, self.runner.start(plan)));
            self.engine.dispatch(now());
            self.send_jobs();
            // The exports are queued behind the pass, so the model runs them while the next pass is
            // being planned.
            self.export_blocks();
            let Watched { outcome: (output, time), was_disturbed, shows_speed } =
                self.attend_until(pass).await?;
            if was_disturbed {
                self.engine.note_disturbed_pass();
            }
            let progress = self.engine.advance(output, time, now());
            if shows_speed {
                self.speed.record(&progress.counts, progress.ordinary_time, now());
            }
            self.metrics.count_pass(&progress, time);
            self.peer_costs.count_pass(&progress.counts);
            self.status.count_pass(progress.time_use);
            self.report_load();
            self.uncommitted.add(&progress.verified, progress.suppliers);
            // Clients see these tokens only once a standby has them. The next pass does not wait.
            self.ledger.append(progress.verified);
            self.kv_transfer.export_tails(self.engine.kv_cache(), |it| self.runner.offload(it));
            if time > SLOW_PASS {
                self.export_blocks();
            }
        }
    }

    /// Runs the anchor's own draft model for as long as the scheduler finds that worthwhile, and
    /// then plans the next pass.
    async fn draft_and_plan(
        &mut self,
        watchdog: &Watchdog,
        stalls: &mut StallDetector,
    ) -> Result<Option<PassPlan>, Error> {
        // While the ledger cannot commit, more tokens would only pile up in memory.
        if self.ledger.is_backlogged() {
            return Ok(None);
        }
        if let Ok(model) = self.draft_models.try_recv() {
            let trial = Watchdog::new().limit(1, self.runner.set_draft_model(model));
            let passes = self.attend_until(trial).await?;
            self.engine.use_draft_model(&passes);
        }
        while let Some(plan) = self.engine.plan_drafts(now()) {
            let pass = watchdog.limit(plan.tokens(), stalls.watch(self.runner.draft(plan)));
            let Watched { outcome: output, was_disturbed, .. } = self.attend_until(pass).await?;
            if was_disturbed {
                self.engine.note_disturbed_pass();
            }
            self.metrics.count_draft_pass(&output);
            self.engine.add_drafts(output);
            // A stream may have moved here meanwhile, and should not miss the next pass.
            self.import_blocks(stalls).await?;
        }
        Ok(self.engine.plan(now()))
    }

    async fn time_empty_pass(
        &mut self,
        watchdog: &Watchdog,
        stalls: &mut StallDetector,
    ) -> Result<(), Error> {
        let pass = self.runner.time_empty_pass(self.engine.kv_cache().capacity());
        let timed = self.attend_until(watchdog.limit(1, stalls.watch(pass))).await?;
        if timed.shows_speed {
            self.speed.record_empty(timed.outcome, now());
            self.report_load();
        }
        Ok(())
    }

    /// Waits for something that may make a pass possible: any event, or a grammar's late mask.
    async fn wait_for_work(&mut self) {
        // No pass is planned while the ledger is backlogged. A mask that had arrived would then end
        // this wait at once, every time, and the loop would never yield its thread.
        let (mask, may_plan) = (self.engine.mask_arrival(), !self.ledger.is_backlogged());
        let began = now();
        tokio::select! { biased; () = self.attend() => {}, () = mask, if may_plan => {} }
        self.metrics.idle_seconds.inc_by((now() - began).as_secs_f64());
    }

    /// Imports the KV blocks of streams that have come here. Says whether there were any.
    async fn import_blocks(&mut self, stalls: &mut StallDetector) -> Result<bool, Error> {
        let (mut has_imported, mut spent) = (false, Duration::ZERO);
        while spent < IMPORTS_BETWEEN_PASSES.max(2 * self.engine.usual_pass())
            && let Some(imports) = self.engine.kv_cache().take_imports()
        {
            let copy = watch_copy(stalls.watch(self.runner.offload(imports)));
            let (done, time) = self.attend_until(copy).await?.outcome;
            self.kv_transfer.handle(Event::Offloaded(done, time), self.engine.kv_cache());
            (has_imported, spent) = (true, spent + time);
        }
        Ok(has_imported)
    }

    /// Has the model export the KV blocks that have filled, as soon as it is free.
    fn export_blocks(&mut self) {
        self.kv_transfer.export(self.engine.kv_cache(), |exports| self.runner.offload(exports));
    }

    /// Handles the events that have already arrived, without waiting for more.
    fn catch_up(&mut self) {
        while let Some(change) = self.ownership.try_recv() {
            self.on_ownership_change(change);
        }
        for _ in 0..EVENTS_BETWEEN_PASSES {
            let Ok(event) = self.peer_events.try_recv() else { break };
            self.on_peer(event);
        }
    }

    /// Handles events from peers and the ledger until `pass` finishes.
    async fn attend_until<T>(&mut self, pass: impl Future<Output = T>) -> T {
        let mut pass = pin!(pass);
        loop {
            tokio::select! {
                biased;
                outcome = &mut pass => return outcome,
                () = self.attend() => {}
            }
        }
    }

    /// Sends any messages that are ready, and then waits for the next event and handles it.
    async fn attend(&mut self) {
        self.send_jobs();
        tokio::select! {
            biased;
            change = self.ownership.recv() => self.on_ownership_change(change),
            _ = self.maintenance.tick() => self.maintain(),
            event = self.kv_transfer.next() => self.kv_transfer.handle(event, self.engine.kv_cache()),
            Some(event) = self.peer_events.recv() => self.on_peer(event),
        }
    }

    fn send_jobs(&mut self) {
        while let Some((peer, slot, job)) = self.engine.poll_job() {
            self.send(peer, ToPeer::job(slot, job));
        }
    }

    fn on_ownership_change(&mut self, change: OwnershipChange) {
        match change {
            OwnershipChange::Take { owned, standby, cached_at } => {
                let stream = owned.stream;
                self.apply_peer_access();
                self.uncommitted.release(stream, now());
                self.engine.take(owned, now());
                self.set_standby(stream, standby);
                self.kv_transfer.fetch(stream, cached_at, self.engine.kv_cache());
            }
            OwnershipChange::Standby { stream, standby } => self.set_standby(stream, standby),
            OwnershipChange::Level { stream, privacy } => {
                self.apply_peer_access();
                self.engine.settle_level(stream, privacy, now());
            }
            OwnershipChange::Release { stream, new_owner } => {
                new_owner.inspect(|&owner| self.send_drafters(stream, owner));
                self.uncommitted.release(stream, now());
                self.engine.release(stream, now());
                self.kv_transfer.set_standby(stream, None);
            }
        }
    }

    fn set_standby(&mut self, stream: StreamId, standby: Option<AnchorId>) {
        self.kv_transfer.set_standby(stream, standby);
        self.engine.set_standby(stream, standby);
    }

    fn maintain(&mut self) {
        self.apply_peer_access();
        self.engine.tidy(now());
        self.credit_peers();
        self.erase_copies();
        self.stand_by();
        self.kv_transfer.observe(self.engine.kv_cache());
        self.metrics.read(&mut self.engine);
        self.status.log_strikes(self.engine.take_strikes());
        self.status.close_round(&mut self.engine, now());
        self.report_load();
        self.speed.slowness = self.ledger.slowness();
        self.metrics.slowness.set(self.speed.slowness);
        self.share_peers();
        self.share_peers_with_cells();
    }

    /// Drops the KV blocks of the streams whose text the ledger no longer has.
    fn erase_copies(&mut self) {
        let cache = self.engine.kv_cache();
        // Until this anchor has joined, its replica may lack the streams whose copies it has restored.
        let erased = match self.ledger.has_joined() {
            true => self.ledger.lacks_text_of(cache.remembered_streams()),
            false => BTreeSet::new(),
        };
        cache.erase(|stream| erased.contains(&stream), now());
    }

    /// Computes KV blocks for streams that may move here: those that an outage has interrupted, and
    /// those whose blocks are on another site, or that the link is too slow to bring.
    fn stand_by(&mut self) {
        if let Some(interrupted) = &mut self.interrupted {
            // The last call lists nothing, so that none of these streams counts as mirrored later.
            let has_joined = self.ledger.has_joined();
            let streams = if has_joined { Vec::new() } else { interrupted.streams(now()) };
            self.interrupted.take_if(|_| has_joined);
            return self.engine.prefill_as_standby(streams, now());
        }
        let is_link_slow = self.engine.outruns_link(self.kv_transfer.tokens_per_s);
        let streams = match self.kv_transfer.tokens_per_s > 0.0 {
            true => self.ledger.standby_streams(is_link_slow),
            false => Vec::new(),
        };
        for standby in &streams {
            if !standby.mirrored && self.engine.has_prefilled_as_standby(standby.stream) {
                self.ledger.report_mirrored(standby.stream, self.redirects.anchor);
            }
        }
        self.engine.prefill_as_standby(streams, now());
    }

    fn report_load(&self) {
        let import_tokens_per_s = self.kv_transfer.import_tokens_per_s();
        let load = LoadReport {
            import_tokens_per_s,
            recent_pass: self.speed.mean(),
            ..self.engine.load()
        };
        self.ledger.report_load(load);
    }
}
