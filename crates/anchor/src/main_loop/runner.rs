//! Runs passes and copies of KV blocks one after another on the model's thread, and times them.

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::Either;
use model::{BatchDraftModel, BlockId, Clock, DraftWork, Model, Segment, SimulatedClock, Token};
use speculation::{CacheWork, DraftOutput, DraftPlan, Offload, Offloaded, PassOutput, PassPlan};
use tokio::sync::oneshot;

/// How long a dedicated thread polls for more work before it sleeps.
const STAY_AWAKE: Duration = Duration::from_millis(5);

/// Where the model runs.
#[derive(Clone, Debug)]
pub enum ModelThread {
    /// On a thread that has a core to itself, and so polls for the next pass.
    Dedicated,
    /// On a thread that shares its core with other programs, and so sleeps between passes.
    Shared,
    /// In a simulation, where the anchor starts no thread at all. The model advances this clock by
    /// the time that its work would take, and the runner then sleeps for as long in simulated time.
    Simulated(SimulatedClock),
}

/// What the model's thread owns.
pub(super) struct Worker {
    target: Box<dyn Model>,
    draft_model: Option<Box<dyn BatchDraftModel>>,
    clock: Clock,
}

impl Worker {
    fn pass(&mut self, plan: PassPlan) -> (PassOutput, Duration) {
        self.free_drafts(plan.cache_work());
        self.clock.time(&mut *self.target, |target| plan.run(target, &self.clock))
    }

    fn offload(&mut self, offload: Offload) -> (Offloaded, Duration) {
        self.free_drafts(&offload.work);
        self.clock.time(&mut *self.target, |target| offload.run(target))
    }

    fn free(&mut self, work: CacheWork) {
        self.free_drafts(&work);
        work.run(&mut *self.target);
    }

    fn free_drafts(&mut self, work: &CacheWork) {
        self.draft_model.iter_mut().for_each(|model| work.run_on_draft_model(&mut **model));
    }
}

type Task = Box<dyn FnOnce(&mut Worker) + Send>;

/// The pass loop's handle on the model's thread. Work is done in the order in which it is given.
pub(super) enum Runner {
    Thread(mpsc::Sender<Task>),
    Simulated {
        worker: Box<Worker>,
        /// When the model will have finished all that it has been given.
        busy_until: tokio::time::Instant,
    },
}

impl Runner {
    pub(super) fn new(target: Box<dyn Model>, model_thread: ModelThread) -> Self {
        let stay_awake = match model_thread {
            ModelThread::Dedicated => STAY_AWAKE,
            ModelThread::Shared => Duration::ZERO,
            ModelThread::Simulated(clock) => {
                let worker =
                    Box::new(Worker { target, draft_model: None, clock: Clock::Simulated(clock) });
                return Self::Simulated { worker, busy_until: tokio::time::Instant::now() };
            }
        };
        let mut worker = Worker { target, draft_model: None, clock: Clock::Real };
        let (tasks, queue) = mpsc::channel();
        let work = move || {
            while let Some(task) = next_task(&queue, stay_awake) {
                task(&mut worker);
            }
        };
        thread::Builder::new().name("model".into()).spawn(work).expect("the model needs a thread");
        Self::Thread(tasks)
    }

    /// Begins a pass. The future yields its output, and how long it took.
    pub(super) fn start(
        &mut self,
        plan: PassPlan,
    ) -> impl Future<Output = (PassOutput, Duration)> + use<> {
        self.submit(|worker| worker.pass(plan))
    }

    /// Times a pass that belongs to no stream. It uses the first block beyond a KV cache of `cache_tokens`.
    pub(super) fn time_empty_pass(
        &mut self,
        cache_tokens: usize,
    ) -> impl Future<Output = Duration> + use<> {
        self.submit(move |Worker { target, clock, .. }| {
            let block = BlockId((cache_tokens / target.block_tokens()) as u32);
            let (blocks, tokens) = (vec![block], vec![Token(0)]);
            let batch = [Segment { blocks, cached: 0, tokens, drafts: Vec::new(), samples: true }];
            let mut time = || clock.time(&mut **target, |target| target.forward(&batch)).1;
            // The first pass after a rest also wakes the model's threads.
            let quicker = time().min(time());
            target.free(block);
            quicker
        })
    }

    /// Begins a pass of the draft model.
    pub(super) fn draft(&mut self, plan: DraftPlan) -> impl Future<Output = DraftOutput> + use<> {
        self.submit(|Worker { draft_model, clock, .. }| {
            plan.run(
                draft_model.as_deref_mut().expect("drafts are planned only for a model"),
                clock,
            )
        })
    }

    /// Replaces the draft model. The future yields the times of some trial passes of the new one.
    pub(super) fn set_draft_model(
        &mut self,
        model: Box<dyn BatchDraftModel>,
    ) -> impl Future<Output = Vec<(DraftWork, Duration)>> + use<> {
        self.submit(|Worker { draft_model, clock, .. }| {
            model::time_draft_passes(&mut **draft_model.insert(model), clock)
        })
    }

    /// Begins to export or import KV blocks. The future yields the outcome, and how long it took.
    pub(super) fn offload(
        &mut self,
        offload: Offload,
    ) -> impl Future<Output = (Offloaded, Duration)> + use<> {
        self.submit(|worker| worker.offload(offload))
    }

    /// Frees KV blocks without running a pass, so that an idle anchor does not keep the text of
    /// streams that it has released.
    pub(super) fn free(&mut self, work: CacheWork) {
        if !work.is_empty() {
            drop(self.submit(|worker| worker.free(work)));
        }
    }

    /// Queues `task` at once. It runs whether or not the future, which yields its outcome, is awaited.
    fn submit<T, F>(&mut self, task: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&mut Worker) -> T + Send + 'static,
    {
        match self {
            Self::Thread(tasks) => {
                let (reply, outcome) = oneshot::channel();
                let task = Box::new(|worker: &mut Worker| _ = reply.send(task(worker)));
                tasks.send(task).expect("the model has failed");
                Either::Left(outcome.map(|outcome| outcome.expect("the model has failed")))
            }
            Self::Simulated { worker, busy_until } => {
                let began = worker.clock.now();
                let outcome = task(worker);
                let time = worker.clock.now() - began;
                *busy_until = tokio::time::Instant::now().max(*busy_until) + time;
                Either::Right(tokio::time::sleep_until(*busy_until).map(|()| outcome))
            }
        }
    }
}

/// Takes the next task, and polls for `stay_awake` before it sleeps. The next pass is usually a
/// moment away, and a thread that sleeps may be slow to get its core back.
fn next_task(queue: &mpsc::Receiver<Task>, stay_awake: Duration) -> Option<Task> {
    let began = Instant::now();
    while began.elapsed() < stay_awake {
        if let Ok(task) = queue.try_recv() {
            return Some(task);
        }
        // The thread that plans the pass may be waiting for this very core.
        thread::yield_now();
    }
    queue.recv().ok()
}
