//! A whole cluster, its clients and its peers on one thread, in simulated time, from a seed.
//!
//! `wiring` starts the real anchors and gateways, each as a `process` on a turmoil host. A `story`
//! draws `faults` and does them to the `cluster`, while each `client` reports what it is given to
//! the `witness`, and an `audit` compares that with what the disks would keep if the power failed.

mod audit;
mod client;
mod cluster;
mod faults;
mod panics;
mod process;
mod story;
mod terms;
mod wiring;
mod witness;

use std::collections::BTreeMap;
use std::fmt;
use std::num::NonZero;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

use self::witness::Witness;
pub use self::witness::{Check, Violation};

/// How often each kind of thing happened, since a check that met nothing has shown nothing.
pub type Evidence = BTreeMap<&'static str, u64>;

/// What came of one seed.
#[derive(Clone, Debug)]
pub struct Outcome {
    /// It fixes everything else here.
    pub seed: u64,
    /// Of every fault, exit, answer and event, each with its time.
    pub digest: u64,
    /// What the run did.
    pub evidence: Evidence,
    /// The first promise to be broken, at which the run stopped.
    pub violation: Option<Violation>,
}

/// Runs one seed.
pub fn run(seed: u64) -> Outcome {
    let witness = Witness::default();
    panics::watch();
    _ = catch_unwind(AssertUnwindSafe(|| story::tell(seed, witness.clone())));
    if let Some(panic) = panics::first() {
        witness.object(Check::StaysUp, panic);
    }
    witness.outcome(seed)
}

/// Runs each seed on a thread of its own, `at_once` at a time, and reports them as they end.
pub fn run_all(seeds: Range<u64>, at_once: NonZero<usize>, report: impl FnMut(Outcome) + Send) {
    const POISONED: &str = "a report panicked";
    let (seeds, report) = (Mutex::new(seeds), Mutex::new(report));
    let next = || seeds.lock().expect(POISONED).next();
    std::thread::scope(|scope| {
        for _ in 0..at_once.get() {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    // Libraries keep state in their threads, and none of it may reach the next seed.
                    let fresh = std::thread::Builder::new().name(format!("seed {seed}"));
                    let running =
                        fresh.spawn(move || run(seed)).expect("there is a thread to spare");
                    let outcome = running.join().expect("a run catches its panics");
                    report.lock().expect(POISONED)(outcome);
                }
            });
        }
    });
}

impl fmt::Display for Outcome {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, digest, .. } = self;
        write!(out, "seed {seed}: digest {digest:016x}")?;
        let Some(Violation { check, at, seen }) = &self.violation else { return Ok(()) };
        writeln!(out, ": {check:?} failed at {at:?}: {seen}")?;
        write!(out, "    replay it: scripts/simulate {seed} --log info")
    }
}
