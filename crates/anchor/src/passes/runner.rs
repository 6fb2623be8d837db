//! Runs passes and copies of KV blocks one after another on the model's thread, and times them.

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::Either;
use model::{Clock, Model, SimulatedClock};
use speculation::{CacheWork, Offload, Offloaded, PassOutput, PassPlan, SelfDrafter};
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
    /// In a simulation, where the anchor starts no thread at all. Work takes as long on the runtime's
    /// clock as the model moves this one.
    Simulated(SimulatedClock),
}

/// Where a pass's time went.
#[derive(Clone, Copy)]
pub(super) struct Time {
    pub(super) pass: Duration,
    pub(super) self_draft: Duration,
}

/// What the model's thread owns.
pub(super) struct Worker {
    target: Box<dyn Model>,
    own: Option<SelfDrafter>,
    clock: Clock,
}

impl Worker {
    fn pass(&mut self, mut plan: PassPlan) -> (PassOutput, Time) {
        let self_draft =
            self.own.as_mut().map_or(Duration::ZERO, |own| own.draft(&mut plan, &*self.target));
        let (output, pass) = self.clock.time(&mut *self.target, |target| plan.run(target));
        self.own.iter_mut().for_each(|own| own.follow(&output));
        (output, Time { pass, self_draft })
    }

    fn offload(&mut self, offload: Offload) -> (Offloaded, Duration) {
        self.own.iter_mut().for_each(|own| own.release(&offload.work));
        self.clock.time(&mut *self.target, |target| offload.run(target))
    }

    fn free(&mut self, work: CacheWork) {
        work.run(&mut *self.target);
        self.own.iter_mut().for_each(|own| own.release(&work));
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
    pub(super) fn new(
        target: Box<dyn Model>,
        own: Option<SelfDrafter>,
        model_thread: ModelThread,
    ) -> Self {
        let stay_awake = match model_thread {
            ModelThread::Dedicated => STAY_AWAKE,
            ModelThread::Shared => Duration::ZERO,
            ModelThread::Simulated(clock) => {
                let worker = Box::new(Worker { target, own, clock: Clock::Simulated(clock) });
                return Self::Simulated { worker, busy_until: tokio::time::Instant::now() };
            }
        };
        let mut worker = Worker { target, own, clock: Clock::Real };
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
    ) -> impl Future<Output = (PassOutput, Time)> + use<> {
        self.submit(|worker| worker.pass(plan))
    }

    /// Begins to export or import KV blocks. The future yields the outcome, and how long it took.
    pub(super) fn offload(
        &mut self,
        offload: Offload,
    ) -> impl Future<Output = (Offloaded, Duration)> + use<> {
        self.submit(|worker| worker.offload(offload))
    }

    /// Frees KV blocks with no pass, so that an idle anchor keeps no text that it has let go.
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

/// The next pass is usually a moment away, and a thread that sleeps may be slow to get its core back.
fn next_task(queue: &mpsc::Receiver<Task>, stay_awake: Duration) -> Option<Task> {
    let began = Instant::now();
    while began.elapsed() < stay_awake {
        if let Ok(task) = queue.try_recv() {
            return Some(task);
        }
        std::hint::spin_loop();
    }
    queue.recv().ok()
}
