//! Runs passes one after another, and makes each take as long as its cost says.

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use futures::future::Either;
use model::{Cost, Model};
use speculation::{Plan, Verdict};
use tokio::sync::oneshot;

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

type Reply = oneshot::Sender<(Verdict, Duration)>;

pub(super) enum Runner {
    Thread(mpsc::Sender<(Plan, Reply)>),
    Inline(Box<dyn Model>, Cost),
}

impl Runner {
    pub(super) fn new(mut model: Box<dyn Model>, cost: Cost, pacing: Pacing) -> Self {
        if pacing == Pacing::Simulated {
            return Self::Inline(model, cost);
        }
        let (plans, queue) = mpsc::channel::<(Plan, Reply)>();
        let work = move || {
            for (plan, reply) in queue {
                // No one waits for the last pass of an anchor that is stopping.
                let _ = reply.send(run(&mut *model, plan, &cost, pacing));
            }
        };
        thread::Builder::new().name("model".into()).spawn(work).expect("the model needs a thread");
        Self::Thread(plans)
    }

    /// Begins a pass at once. The future yields its verdict, and how long it took.
    pub(super) fn start(
        &mut self,
        plan: Plan,
    ) -> impl Future<Output = (Verdict, Duration)> + use<> {
        match self {
            Self::Thread(plans) => {
                let (reply, outcome) = oneshot::channel();
                plans.send((plan, reply)).expect("the model has failed");
                Either::Left(async { outcome.await.expect("the model has failed") })
            }
            Self::Inline(model, cost) => {
                let price = cost.pass(plan.tokens(), plan.context_tokens());
                let (verdict, paid) = (plan.run(&mut **model), tokio::time::sleep(price));
                Either::Right(async move {
                    paid.await;
                    (verdict, price)
                })
            }
        }
    }
}

fn run(model: &mut dyn Model, plan: Plan, cost: &Cost, pacing: Pacing) -> (Verdict, Duration) {
    let began = Instant::now();
    let price = cost.pass(plan.tokens(), plan.context_tokens());
    let verdict = plan.run(model);
    if pacing == Pacing::Sleep {
        thread::sleep(price.saturating_sub(began.elapsed()));
    }
    while began.elapsed() < price {
        std::hint::spin_loop();
    }
    (verdict, began.elapsed())
}
