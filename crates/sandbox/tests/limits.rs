//! A service that misbehaves on request, in real child processes.

#![cfg(target_os = "linux")]

use std::hint::black_box;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use draftmesh_sandbox::{Entry, Limits, Service, Stopped, Worker};
use rustix::process::{DumpableBehavior, Pid, Signal, dumpable_behavior, kill_process};
use serde::{Deserialize, Serialize};

const LIMITS: Limits = Limits { cpu_time: Duration::from_millis(200), heap_bytes: 8 << 20 };

#[ctor::ctor(unsafe)]
fn init() {
    draftmesh_sandbox::init(&[Entry::of::<Unruly>()]);
}

#[derive(Serialize, Deserialize)]
enum Order {
    Nothing,
    Keep(usize),
    Sleep(Duration),
    Spin,
    Recurse,
    Panic,
    CheckPrivacy,
}

struct Unruly(Vec<Vec<u8>>);

impl Service for Unruly {
    const NAME: &str = "unruly";
    type Setup = ();
    type Request = Order;
    /// The id of the process that answered.
    type Response = i32;

    fn new((): &()) -> Self {
        Self(Vec::new())
    }

    fn handle(&mut self, order: Order) -> i32 {
        fn recurse(depth: u64) -> u64 {
            if black_box(true) { black_box(recurse(depth + 1)) } else { depth }
        }
        match order {
            Order::Nothing => {}
            Order::Keep(bytes) => self.0.push(vec![1; bytes]),
            Order::Sleep(time) => std::thread::sleep(time),
            Order::Spin => while black_box(true) {},
            Order::Recurse => _ = recurse(0),
            Order::Panic => panic!("as ordered"),
            Order::CheckPrivacy => {
                assert_eq!(dumpable_behavior(), Ok(DumpableBehavior::NotDumpable));
                assert_eq!(std::env::vars_os().count(), 1);
            }
        }
        std::process::id().cast_signed()
    }
}

fn worker() -> Worker<Unruly> {
    Worker::new(Arc::new(()), LIMITS)
}

fn process_of(worker: &mut Worker<Unruly>) -> i32 {
    worker.call(Order::Nothing, LIMITS).unwrap().0
}

fn is_running(process: i32) -> bool {
    std::fs::read_to_string(format!("/proc/{process}/stat")).is_ok_and(|it| !it.contains(") Z "))
}

#[test]
fn a_call_that_passes_a_limit_is_stopped_and_the_next_gets_a_new_process() {
    let mut worker = worker();
    for (order, cause) in [
        (Order::Spin, Stopped::OutOfTime),
        (Order::Keep(9 << 20), Stopped::OutOfMemory),
        (Order::Keep(1 << 60), Stopped::OutOfMemory),
        (Order::Recurse, Stopped::Crashed),
        (Order::Panic, Stopped::Crashed),
    ] {
        let process = process_of(&mut worker);
        assert_eq!(worker.call(order, LIMITS).unwrap_err(), cause);
        assert!(!is_running(process));
    }
}

#[test]
fn time_away_from_the_processor_is_not_counted() {
    let (_, usage) = worker().call(Order::Sleep(2 * LIMITS.cpu_time), LIMITS).unwrap();
    assert!(usage.cpu_time < LIMITS.cpu_time);
}

#[test]
fn each_call_reports_the_memory_that_it_kept() {
    let mut worker = worker();
    for megabytes in [6, 0, 7] {
        let (_, usage) = worker.call(Order::Keep(megabytes << 20), LIMITS).unwrap();
        assert!(usage.heap_growth.unsigned_abs().abs_diff(megabytes << 20) < 1000, "{usage:?}");
    }
}

#[test]
fn a_kill_from_outside_is_not_blamed_on_the_request() {
    let mut worker = worker();
    kill_process(Pid::from_raw(process_of(&mut worker)).unwrap(), Signal::KILL).unwrap();
    assert!(matches!(worker.call(Order::Nothing, LIMITS), Err(Stopped::Unavailable(_))));
    assert!(is_running(process_of(&mut worker)));
}

#[test]
fn a_worker_cannot_dump_core_and_has_none_of_its_parents_environment() {
    worker().call(Order::CheckPrivacy, LIMITS).unwrap();
}

/// Runs a second copy of this test as the parent, and kills that.
#[test]
fn idle_and_busy_workers_end_with_their_parent() {
    if std::env::var_os("IS_PARENT").is_some() {
        let (mut idle, mut busy) = (worker(), worker());
        eprintln!("{} {}", process_of(&mut idle), process_of(&mut busy));
        _ = busy.call(Order::Spin, Limits { cpu_time: Duration::MAX, ..LIMITS });
    }
    let mut parent = Command::new(std::env::current_exe().unwrap());
    parent.args(["end_with_their_parent", "--nocapture"]).env("IS_PARENT", "1");
    let mut parent = parent.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(parent.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    let workers: Vec<i32> = line.split(' ').map(|id| id.parse().unwrap()).collect();
    assert!(workers.iter().all(|&worker| is_running(worker)));
    parent.kill().and_then(|()| parent.wait()).unwrap();
    let have_ended = (0..3000).any(|_| {
        std::thread::sleep(Duration::from_millis(10));
        !workers.iter().any(|&worker| is_running(worker))
    });
    assert!(have_ended);
}
