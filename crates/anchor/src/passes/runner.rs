//! Runs passes one after another, and makes each take as long as its cost says.

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::Either;
use model::{Cost, Model, TransferCost};
use speculation::{CacheWork, Offload, Offloaded, PassOutput, PassPlan, SelfDrafter};
use tokio::sync::oneshot;

const STAY_AWAKE: Duration = Duration::from_millis(5);

/// How a stand-in model pays for a pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pacing {
    /// Its thread stays busy, as a real model's would.
    Spin,
    /// Its thread sleeps, so that many anchors fit on few cores.
    Sleep,
    /// It has no thread, and the time passes on the runtime's clock.
    Simulated,
}

/// What runs on the model's thread.
pub(super) struct Models {
    pub(super) target: Box<dyn Model>,
    pub(super) own: Option<SelfDrafter>,
    pub(super) cost: Cost,
    pub(super) transfer_cost: TransferCost,
}

/// Where a pass's time went.
#[derive(Clone, Copy)]
pub(super) struct Time {
    pub(super) pass: Duration,
    pub(super) self_draft: Duration,
}

impl Models {
    /// Does a pass's work, and says what it should cost.
    fn run(&mut self, mut plan: PassPlan) -> (PassOutput, Time) {
        let self_draft =
            self.own.as_mut().map_or(Duration::ZERO, |own| own.draft(&mut plan, &*self.target));
        let pass = self.cost.pass(plan.tokens(), plan.context_tokens());
        let output = plan.run(&mut *self.target);
        self.own.iter_mut().for_each(|own| own.follow(&output));
        (output, Time { pass, self_draft })
    }

    fn free(&mut self, work: CacheWork) {
        work.run(&mut *self.target);
        self.own.iter_mut().for_each(|own| own.release(&work));
    }

    /// Does a pass's work, takes at least as long as it should, and says how long that was.
    fn run_and_pay(&mut self, plan: PassPlan, pacing: Pacing) -> (PassOutput, Time) {
        let began = Instant::now();
        let (output, Time { pass, self_draft }) = self.run(plan);
        (output, Time { pass: pay(began, pass + self_draft, pacing) - self_draft, self_draft })
    }

    /// Exports or imports blocks, and says what that should cost.
    fn offload(&mut self, offload: Offload) -> (Offloaded, Duration) {
        self.own.iter_mut().for_each(|own| own.release(&offload.work));
        let done = offload.run(&mut *self.target);
        let price = self.transfer_cost.copy(done.tokens.exported, done.tokens.imported);
        (done, price)
    }
}

/// Keeps the thread until `price` has passed since it `began`, and says how long that really was.
fn pay(began: Instant, price: Duration, pacing: Pacing) -> Duration {
    if pacing == Pacing::Sleep {
        thread::sleep(price.saturating_sub(began.elapsed()));
    }
    while began.elapsed() < price {
        std::hint::spin_loop();
    }
    began.elapsed()
}

/// What the model's thread is asked to do.
pub(super) enum StepWork {
    Pass(PassPlan, oneshot::Sender<(PassOutput, Time)>),
    Offload(Offload, oneshot::Sender<(Offloaded, Duration)>),
    Free(CacheWork),
}

/// The next plan is usually a moment away, and a thread that sleeps may be slow to get its core back.
fn next<T>(queue: &mpsc::Receiver<T>, pacing: Pacing) -> Option<T> {
    let began = Instant::now();
    while pacing == Pacing::Spin && began.elapsed() < STAY_AWAKE {
        if let Ok(plan) = queue.try_recv() {
            return Some(plan);
        }
        std::hint::spin_loop();
    }
    queue.recv().ok()
}

pub(super) enum Runner {
    Thread(mpsc::Sender<StepWork>),
    /// With the time at which the model will have paid for all that it has been given.
    Inline(Box<Models>, tokio::time::Instant),
}

impl Runner {
    pub(super) fn new(mut models: Models, pacing: Pacing) -> Self {
        if pacing == Pacing::Simulated {
            return Self::Inline(Box::new(models), tokio::time::Instant::now());
        }
        let (orders, queue) = mpsc::channel();
        let work = move || {
            while let Some(work) = next(&queue, pacing) {
                match work {
                    // No one waits for the last pass of an anchor that is stopping.
                    StepWork::Pass(plan, reply) => _ = reply.send(models.run_and_pay(plan, pacing)),
                    StepWork::Offload(offload, reply) => {
                        let began = Instant::now();
                        let (done, price) = models.offload(offload);
                        _ = reply.send((done, pay(began, price, pacing)));
                    }
                    StepWork::Free(work) => models.free(work),
                }
            }
        };
        thread::Builder::new().name("model".into()).spawn(work).expect("the model needs a thread");
        Self::Thread(orders)
    }

    /// Frees caches with no pass, so that an idle anchor keeps no text that it has let go.
    pub(super) fn free(&mut self, work: CacheWork) {
        match self {
            _ if work.is_empty() => {}
            Self::Thread(orders) => {
                orders.send(StepWork::Free(work)).expect("the model has failed")
            }
            Self::Inline(models, _) => models.free(work),
        }
    }

    /// Begins a pass at once. The future yields its output, and how long it took.
    pub(super) fn start(
        &mut self,
        plan: PassPlan,
    ) -> impl Future<Output = (PassOutput, Time)> + use<> {
        match self {
            Self::Thread(orders) => {
                let (reply, outcome) = oneshot::channel();
                orders.send(StepWork::Pass(plan, reply)).expect("the model has failed");
                Either::Left(async { outcome.await.expect("the model has failed") })
            }
            Self::Inline(models, busy_until) => {
                let (output, time) = models.run(plan);
                Either::Right(
                    occupy(busy_until, time.pass + time.self_draft).map(move |()| (output, time)),
                )
            }
        }
    }

    /// Begins to export or import blocks, as soon as the model is free.
    pub(super) fn offload(
        &mut self,
        offload: Offload,
    ) -> impl Future<Output = (Offloaded, Duration)> + use<> {
        match self {
            Self::Thread(orders) => {
                let (reply, outcome) = oneshot::channel();
                orders.send(StepWork::Offload(offload, reply)).expect("the model has failed");
                Either::Left(async { outcome.await.expect("the model has failed") })
            }
            Self::Inline(models, busy_until) => {
                let (done, price) = models.offload(offload);
                Either::Right(occupy(busy_until, price).map(move |()| (done, price)))
            }
        }
    }
}

/// Queues work that takes `price` for a simulated model, and resolves when it is done.
fn occupy(busy_until: &mut tokio::time::Instant, price: Duration) -> tokio::time::Sleep {
    *busy_until = tokio::time::Instant::now().max(*busy_until) + price;
    tokio::time::sleep_until(*busy_until)
}
