//! A service that misbehaves on request, in real child processes.

#![cfg(target_os = "linux")]

use std::hint::black_box;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Barrier, LazyLock};
use std::time::{Duration, Instant};

use draftmesh_sandbox::{Entry, Limits, Pool, Service, Stopped, Worker};
use rustix::process::{
    DumpableBehavior, Pid, Signal, dumpable_behavior, getpriority_process, kill_process,
};
use serde::{Deserialize, Serialize};

const LIMITS: Limits = Limits::new(Duration::from_millis(200), 8 << 20);

#[ctor::ctor(unsafe)]
fn init() {
    draftmesh_sandbox::init(&[Entry::of::<Unruly>()]);
}

#[derive(Serialize, Deserialize)]
enum Order {
    Nothing,
    Read(Vec<u8>),
    Keep(usize),
    Sleep(Duration),
    Spin,
    SpinFor(Duration),
    /// Computes for a tenth of this time.
    Crawl(Duration),
    Recurse,
    UseStack(usize),
    Panic,
    CheckPrivacy,
}

#[derive(Clone)]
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
        fn use_stack(bytes: usize) {
            let frame = black_box([0_u8; 4096]);
            if bytes > frame.len() {
                use_stack(bytes - frame.len());
            }
            black_box(&frame);
        }
        match order {
            Order::UseStack(bytes) => use_stack(bytes),
            Order::Nothing | Order::Read(_) => {}
            Order::Keep(bytes) => self.0.push(vec![1; bytes]),
            Order::Sleep(time) => std::thread::sleep(time),
            Order::Spin => while black_box(true) {},
            Order::SpinFor(time) => {
                let clock = cpu_time::ThreadTime::now();
                while clock.elapsed() < time {}
            }
            Order::Crawl(time) => {
                let began = Instant::now();
                while began.elapsed() < time {
                    self.handle(Order::SpinFor(Duration::from_millis(10)));
                    std::thread::sleep(Duration::from_millis(90));
                }
            }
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

fn pool(budget_bytes: usize) -> Pool<Unruly> {
    Pool::new((), LIMITS, budget_bytes)
}

fn worker() -> Worker<Unruly> {
    static POOL: LazyLock<Pool<Unruly>> = LazyLock::new(|| pool(usize::MAX));
    POOL.take(0).unwrap()
}

fn process_of(worker: &mut Worker<Unruly>) -> i32 {
    worker.call(Order::Nothing, LIMITS).unwrap().0
}

#[test]
fn a_call_in_slices_computes_nothing_between_them_and_is_still_held_to_its_limits() {
    let mut worker = worker();
    let schedstat = format!("/proc/{}/schedstat", process_of(&mut worker));
    let nanos = || {
        let figures = std::fs::read_to_string(&schedstat).unwrap();
        figures.split(' ').next().unwrap().parse::<u64>().unwrap()
    };
    let mut while_held = Vec::new();
    // The kernel ends a slice only at a tick that finds the process running. On a busy machine none may.
    while while_held.is_empty() {
        let mut hold = || {
            let before = nanos();
            std::thread::sleep(Duration::from_millis(50));
            while_held.push(Duration::from_nanos(nanos() - before));
        };
        worker
            .call_in_slices(Order::SpinFor(LIMITS.cpu_time / 2), LIMITS, Some(&mut hold))
            .unwrap();
    }
    assert!(*while_held.iter().max().unwrap() < Duration::from_millis(15), "{while_held:?}");
    let endless = worker.call_in_slices(Order::Spin, LIMITS, Some(&mut || {}));
    assert_eq!(endless.err(), Some(Stopped::OutOfTime));
}

fn template_of(process: i32) -> i32 {
    let stat = std::fs::read_to_string(format!("/proc/{process}/stat")).unwrap();
    stat.rsplit(") ").next().unwrap().split(' ').nth(1).unwrap().parse().unwrap()
}

fn is_running(process: i32) -> bool {
    std::fs::read_to_string(format!("/proc/{process}/stat")).is_ok_and(|it| !it.contains(") Z "))
}

fn ends(process: i32) -> bool {
    (0..3000).any(|_| {
        std::thread::sleep(Duration::from_millis(10));
        !is_running(process)
    })
}

/// Whether the process ends, having run no more of its own code. Only the system's work remains.
fn ends_without_working(process: i32) -> bool {
    let user_ticks = || {
        let stat = std::fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
        stat.rsplit(") ").next()?.split(' ').nth(11)?.parse::<u64>().ok()
    };
    let Some(at_first) = user_ticks() else { return true };
    // The count is rounded, so it may gain one.
    for _ in (0..30_000).take_while(|_| user_ticks().is_some_and(|it| it <= at_first + 1)) {
        std::thread::sleep(Duration::from_millis(1));
    }
    !is_running(process)
}

#[test]
fn a_call_is_stopped_at_the_same_count_of_work_in_every_process() {
    let keep = |work| {
        let pool = pool(usize::MAX);
        let mut worker = pool.take(0).unwrap();
        worker.call(Order::Keep(1 << 20), Limits { work, ..LIMITS }).map(|(_, usage)| usage.work)
    };
    let work = keep(u64::MAX).unwrap();
    assert_eq!([work, work - 1].map(keep), [Ok(work), Err(Stopped::OutOfWork)]);
}

#[test]
fn a_call_that_passes_a_limit_is_stopped_and_other_workers_are_not() {
    let mut bystander = worker();
    let unharmed = process_of(&mut bystander);
    for (order, cause) in [
        (Order::Spin, Stopped::OutOfTime),
        (Order::Keep(9 << 20), Stopped::OutOfMemory),
        (Order::Keep(1 << 60), Stopped::OutOfMemory),
        (Order::Recurse, Stopped::Crashed),
        (Order::Panic, Stopped::Crashed),
    ] {
        let mut worker = worker();
        let process = process_of(&mut worker);
        assert_eq!(worker.call(order, LIMITS).unwrap_err(), cause);
        assert!(ends_without_working(process));
    }
    assert_eq!(process_of(&mut bystander), unharmed);
}

#[test]
fn a_full_pool_evicts_an_accounts_largest_worker_whichever_one_grows() {
    let pool = pool(12 << 20);
    let [mut small, mut large, mut growing] = [(); 3].map(|()| pool.take(0).unwrap());
    small.call(Order::Keep(1 << 20), LIMITS).unwrap();
    let (evicted, _) = large.call(Order::Keep(6 << 20), LIMITS).unwrap();
    growing.call(Order::Keep(4 << 20), LIMITS).unwrap();
    assert!(ends(evicted));
    assert_eq!(large.call(Order::Nothing, LIMITS).unwrap_err(), Stopped::Evicted);
    assert_eq!(pool.take_with_room(0, 6 << 20).err(), Some(Stopped::Evicted));

    assert_eq!(growing.call(Order::Keep(7 << 20), LIMITS).unwrap_err(), Stopped::Evicted);
    small.call(Order::Nothing, LIMITS).unwrap();
    pool.take_with_room(0, 6 << 20).unwrap().call(Order::Keep(5 << 20), LIMITS).unwrap();
}

#[test]
fn an_account_with_many_workers_cannot_evict_or_hold_up_anothers_larger_one() {
    let pool = pool(16 << 20);
    let holding = |worker: Result<Worker<Unruly>, _>, bytes| {
        let mut worker = worker.unwrap();
        _ = worker.call(Order::Keep(bytes), LIMITS);
        worker
    };
    let mut large = holding(pool.take(1), 3 << 20);
    let _crowd: Vec<_> = (0..20).map(|_| holding(pool.take(2), 1 << 20)).collect();
    large.call(Order::Nothing, LIMITS).unwrap();
    assert_eq!(pool.take_with_room(2, 1 << 20).err(), Some(Stopped::Evicted));
    holding(pool.take_with_room(3, 3 << 20), 2 << 20).call(Order::Nothing, LIMITS).unwrap();
}

#[test]
fn a_workers_stack_counts_against_the_budget() {
    let pool = pool(4 << 20);
    let mut worker = pool.take(0).unwrap();
    worker.call(Order::UseStack(1 << 20), LIMITS).unwrap();
    assert!(worker.charged_bytes() >= 1 << 20);
    assert_eq!(worker.call(Order::UseStack(4 << 20), LIMITS).unwrap_err(), Stopped::Evicted);
}

#[test]
fn a_costly_call_lowers_its_workers_priority_and_that_worker_is_not_used_again() {
    let pool = pool(usize::MAX);
    let call = |order, limits| pool.call(0, order, limits).unwrap();
    let nice = |process| getpriority_process(Pid::from_raw(process)).unwrap();
    let process = call(Order::Nothing, LIMITS);
    let usual = nice(process);
    assert_eq!(usual, 19.min(nice(0) + 5));

    let mut worker = pool.take(0).unwrap();
    let limits = Limits { priority_time: Duration::from_millis(10), ..LIMITS };
    assert_eq!(worker.call(Order::SpinFor(2 * limits.priority_time), limits).unwrap().0, process);
    assert_eq!(nice(process), 19.min(usual + 10));
    pool.put_back(worker);
    assert_eq!(nice(call(Order::Nothing, LIMITS)), usual);
}

#[test]
fn a_call_times_out_only_once_it_has_lost_its_priority() {
    let limits = Limits { timeout: Some(Duration::ZERO), ..LIMITS };
    worker().call(Order::SpinFor(LIMITS.cpu_time / 4), limits).unwrap();
    let limits = Limits { priority_time: Duration::ZERO, ..limits };
    assert_eq!(worker().call(Order::Spin, limits).unwrap_err(), Stopped::TimedOut);
}

#[test]
fn workers_outlive_the_process_that_forked_them_and_a_new_one_takes_its_place() {
    let pool = pool(usize::MAX);
    let mut worker = pool.take(0).unwrap();
    let process = process_of(&mut worker);
    let template = template_of(process);
    kill_process(Pid::from_raw(template).unwrap(), Signal::KILL).unwrap();
    assert!(ends(template));
    assert_eq!(process_of(&mut worker), process);
    // One request for a worker may reach the old process while its last thread is ending.
    let call = || pool.call(0, Order::Nothing, LIMITS);
    call().or_else(|_| call()).unwrap();
}

/// Stops every thread of a process, runs `work`, and kills the process. Panics if the work never ends.
fn while_stopped<T: Send>(process: i32, work: impl FnOnce() -> T + Send) -> T {
    let signal = |signal| _ = kill_process(Pid::from_raw(process).unwrap(), signal);
    let is_stopped = || {
        let mut threads = std::fs::read_dir(format!("/proc/{process}/task")).unwrap().flatten();
        threads.all(|it| std::fs::read_to_string(it.path().join("stat")).unwrap().contains(") T "))
    };
    signal(Signal::STOP);
    while !is_stopped() {
        std::thread::yield_now();
    }
    let (sender, result) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        scope.spawn(move || _ = sender.send(work()));
        let result = result.recv_timeout(Duration::from_secs(120));
        signal(Signal::KILL);
        result.expect("it waits for the stopped process for ever")
    })
}

#[test]
fn a_worker_that_has_hung_is_given_up_and_is_not_blamed_on_the_request() {
    let pool = pool(usize::MAX);
    let mut worker = pool.take(0).unwrap();
    let outcome = while_stopped(process_of(&mut worker), || worker.call(Order::Nothing, LIMITS));
    assert!(matches!(outcome, Err(Stopped::Unavailable(_))), "{outcome:?}");
}

#[test]
fn a_template_that_has_hung_is_replaced() {
    let pool = pool(usize::MAX);
    let mut worker = pool.take(0).unwrap();
    let call = || pool.call(0, Order::Nothing, LIMITS);
    while_stopped(template_of(process_of(&mut worker)), || call().or_else(|_| call())).unwrap();
}

#[test]
fn idle_workers_that_have_all_hung_hold_up_only_one_call() {
    let pool = pool(usize::MAX);
    let mut workers = [(); 2].map(|()| pool.take(0).unwrap());
    let [one, other] = workers.each_mut().map(process_of);
    workers.into_iter().for_each(|worker| pool.put_back(worker));
    let call = || pool.call(0, Order::Nothing, LIMITS);
    while_stopped(one, || while_stopped(other, || call().or_else(|_| call()))).unwrap();
}

/// A request that is larger than a socket's buffer cannot even be sent.
#[test]
fn a_hung_worker_at_its_usual_priority_is_given_up_in_a_fraction_of_the_longest_silence() {
    let pool = pool(usize::MAX);
    for bytes in [0, 4 << 20] {
        let mut worker = pool.take(0).unwrap();
        let waited = while_stopped(process_of(&mut worker), || {
            let began = Instant::now();
            worker.call(Order::Read(vec![0; bytes]), LIMITS).unwrap_err();
            began.elapsed()
        });
        assert!(waited < Limits::SILENCE * 4 / 10, "a gateway gives up before {waited:?}");
    }
}

#[test]
fn once_two_workers_have_hung_no_call_waits_for_those_that_were_started_with_them() {
    let pool = pool(usize::MAX);
    let mut workers = [(); 5].map(|()| pool.take(0).unwrap());
    let processes = workers.each_mut().map(process_of);
    for (index, (worker, process)) in workers.iter_mut().zip(processes).enumerate() {
        let silence = if index < 2 { Limits::SILENCE } else { Duration::from_secs(86_400) };
        let call = || worker.call(Order::Nothing, Limits { silence, ..LIMITS });
        assert!(matches!(while_stopped(process, call), Err(Stopped::Unavailable(_))));
    }
    pool.call(0, Order::Nothing, LIMITS).unwrap();
}

/// The call lasts longer than a worker may be silent, and is never silent for that long.
#[test]
fn a_long_call_is_not_taken_for_a_hang() {
    let limits = Limits::new(Duration::MAX, LIMITS.heap_bytes);
    worker().call(Order::Crawl(Duration::from_secs(12)), limits).unwrap();
}

/// Confines a thread, or with 0 this one, to a `core`, or else to the present one. Returns the core.
#[expect(unsafe_code)]
fn pin(thread: i32, core: Option<usize>) -> usize {
    // SAFETY: zeros are a valid `cpu_set_t`, and the pointer is valid for the call.
    unsafe {
        let core = core.unwrap_or(libc::sched_getcpu().try_into().unwrap());
        let mut cores = std::mem::zeroed();
        libc::CPU_SET(core, &mut cores);
        assert_eq!(libc::sched_setaffinity(thread, size_of_val(&cores), &cores), 0);
        core
    }
}

/// Bugs 1634 and 1108. The worker shares one core with busy threads, as every core is shared on a crowded machine.
#[test]
#[should_panic(expected = "it was taken for hung")]
fn a_costly_call_that_waits_for_an_idle_core_is_not_taken_for_a_hang() {
    const BUSY_THREADS: usize = 16;
    let pool = pool(usize::MAX);
    let mut worker = pool.take(0).unwrap();
    let core = pin(process_of(&mut worker), None);
    let (silence, timeout) = (Duration::from_millis(500), Some(Duration::from_secs(600)));
    let limits = Limits { priority_time: Duration::ZERO, silence, timeout, ..LIMITS };
    let (all_busy, is_over) = (Barrier::new(BUSY_THREADS + 1), AtomicBool::new(false));
    let keep_busy = || {
        pin(0, Some(core));
        all_busy.wait();
        let end = Instant::now() + Limits::SILENCE;
        while !is_over.load(Relaxed) && Instant::now() < end {
            std::hint::spin_loop();
        }
    };
    let outcome = std::thread::scope(|scope| {
        (0..BUSY_THREADS).for_each(|_| _ = scope.spawn(keep_busy));
        all_busy.wait();
        let outcome = worker.call(Order::SpinFor(LIMITS.cpu_time / 2), limits);
        is_over.store(true, Relaxed);
        outcome
    });
    assert!(!matches!(outcome, Err(Stopped::Unavailable(_))), "it was taken for hung: {outcome:?}");
    outcome.unwrap();
}

#[test]
fn a_worker_may_be_silent_for_as_long_as_its_call_allows() {
    let limits = Limits { silence: Duration::from_secs(600), ..LIMITS };
    worker().call(Order::Sleep(Limits::SILENCE + Duration::from_secs(2)), limits).unwrap();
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
    let pool = pool(usize::MAX);
    let call = || pool.call(0, Order::Nothing, LIMITS);
    kill_process(Pid::from_raw(call().unwrap()).unwrap(), Signal::KILL).unwrap();
    assert!(matches!(call(), Err(Stopped::Unavailable(_))));
    assert!(is_running(call().unwrap()));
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
    assert!(workers.into_iter().all(ends));
}
