//! The clock by which a model's work is timed.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crate::Model;

/// The clock of the thread that runs a model.
#[derive(Clone, Debug)]
pub enum Clock {
    /// The machine's clock.
    Real,
    /// A simulation's clock.
    Simulated(SimulatedClock),
}

impl Clock {
    /// A simulated clock that nothing moves, by which all work takes no time.
    pub fn stopped() -> Self {
        Self::Simulated(SimulatedClock::default())
    }

    /// Has `model` do some work, waits until it has finished, and says how long that took.
    pub fn time<T>(
        &self,
        model: &mut dyn Model,
        work: impl FnOnce(&mut dyn Model) -> T,
    ) -> (T, Duration) {
        let began = self.now();
        let outcome = work(model);
        model.synchronize();
        (outcome, self.now() - began)
    }

    /// The time now.
    pub fn now(&self) -> Instant {
        match self {
            Self::Real => Instant::now(),
            Self::Simulated(clock) => clock.now(),
        }
    }
}

/// A clock that moves only when a simulated model moves it. Its clones show the same time.
///
/// It stands still between passes, so only the difference between two readings has a meaning.
#[derive(Clone, Debug)]
pub struct SimulatedClock(Arc<Mutex<Instant>>);

impl SimulatedClock {
    /// The time that it shows.
    pub fn now(&self) -> Instant {
        *self.0.lock().expect("no holder panics")
    }

    /// Moves it forward.
    pub fn advance(&self, time: Duration) {
        *self.0.lock().expect("no holder panics") += time;
    }
}

impl Default for SimulatedClock {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }
}
