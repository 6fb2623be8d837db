//! A whole cluster, its clients and its peers on one thread, in simulated time, from a seed.
//!
//! The real anchors and gateways (`nodes`) each run as a `process` on a turmoil host. A `scenario`
//! draws faults for the `cluster`, and the `monitor` keeps the history, which is checked at the end.
//! Meanwhile an `audit` compares what clients have with what the disks would keep.

mod audit;
mod bad_copies;
mod cell_audit;
mod cells;
mod cluster;
mod injector;
mod monitor;
mod nodes;
mod operator;
mod panics;
mod parts;
mod process;
mod scenario;

use std::fmt;
use std::hash::{DefaultHasher, Hasher};
use std::num::NonZero;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

use model::Model;
use serde_json::Value;
use stand_in::Target;

use self::monitor::{Monitor, Seen};
pub use self::nodes::{CHANGING_KEY_SEEDS, SITE_SEEDS, WITNESS_SEEDS};
pub use self::parts::{
    CELL_SEEDS, LONG_OUTAGE_SEEDS, SPLIT_DIRECTORY_SEEDS, UNDONE_RECOVERY_SEEDS,
};
pub use self::scenario::{ABSENT_GATEWAY_SEEDS, DELAY_SEEDS, LATE_READER_SEEDS};
use crate::check::{Evidence, Rule, Violation, check};
use crate::history::{Chat, History, Reply};

/// What came of one seed.
#[derive(Clone, Debug)]
pub struct Outcome {
    /// It fixes everything else here.
    pub seed: u64,
    /// Every fault, response and event, each with its time, as JSON lines.
    pub history: String,
    /// What the run did.
    pub evidence: Evidence,
    /// The first promise to be broken.
    pub violation: Option<Violation>,
    /// How many times any promise was broken.
    pub violations: usize,
}

impl Outcome {
    /// Equal for two runs only if their histories are.
    pub fn digest(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        hasher.write(self.history.as_bytes());
        hasher.finish()
    }
}

/// Runs one seed.
fn run(seed: u64) -> Outcome {
    let monitor = Monitor::default();
    panics::watch();
    _ = catch_unwind(AssertUnwindSafe(|| scenario::run(seed, monitor.clone())));
    if let Some(panic) = panics::first() {
        monitor.fail(Rule::Recovers, panic);
    }
    monitor.record_renumbered_cells();
    let Seen { records, mut evidence, .. } = std::mem::take(&mut *monitor.seen());
    let lines = records.iter().map(|record| record.to_line()).collect();
    let history = History::of(records).expect("the users record the setup");
    let expected = |chat: &Chat| Some((chat.number, generate(&chat.seeded_body()?, chat.model())));
    let report = check(&history, &history.chats.iter().filter_map(expected).collect());
    evidence.extend(report.evidence);
    let violations = report.violations.len();
    let violation = report.violations.into_iter().min_by_key(|violation| violation.at);
    Outcome { seed, history: lines, evidence, violation, violations }
}

/// What `draftmesh generate` would say.
fn generate(body: &Value, model: Option<&str>) -> Reply {
    let mut model = Target::new(parts::weights(model.unwrap_or_default()));
    let (chat, ..) = gateway::parse_chat(body.to_string().as_bytes()).expect("the body is good");
    let request = chat.prepare(&*model.tokenizer(), model.context_tokens(), 0);
    let reply = model::generate(&mut model, &request.expect("the prompt is short"));
    serde_json::from_value(gateway::describe_reply(&reply, &*model.tokenizer()))
        .expect("it is a reply")
}

/// Runs each seed on a thread of its own, `at_once` at a time, and reports them as they end.
pub fn run_all(seeds: Range<u64>, at_once: NonZero<usize>, report: impl FnMut(Outcome) + Send) {
    sandbox::disable();
    const POISONED: &str = "a report panicked";
    let (seeds, report) = (Mutex::new(seeds), Mutex::new(report));
    let next = || seeds.lock().expect(POISONED).next();
    std::thread::scope(|scope| {
        for _ in 0..at_once.get() {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    // Each seed gets a new thread, since libraries' thread-local state would
                    // otherwise make a seed's run depend on the seed before it.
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
        let seed = self.seed;
        write!(out, "seed {seed}: digest {:016x}", self.digest())?;
        let Some(Violation { rule, at, seen }) = &self.violation else { return Ok(()) };
        writeln!(out, ": {rule:?} failed at {at} ms: {seen}")?;
        write!(out, "    replay it: scripts/simulate {seed} --log info")
    }
}
