//! The threads that share a pass. Each output is computed whole by one of them, so their number
//! changes no result.
//!
//! A pass has hundreds of steps, and many take only microseconds. The calling thread deals each step's
//! jobs out in one range for each thread, so neighbouring jobs run on the same core. A thread that has
//! finished its own range takes jobs from the ends of the others. There is no barrier: a step ends
//! when its jobs do, even if some thread has lost its core.
//!
//! The threads can also work as two teams, which each run steps of their own. A thread whose team has no
//! job for it then helps the other team.

#![expect(unsafe_code, reason = "threads that outlive a step borrow its work; see `share`")]

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::num::NonZero;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// A step is cut into at most this many jobs for each thread, so that the others can help a slow one.
const JOBS_PER_THREAD: usize = 64;
/// A waiting thread polls this many times before it begins to offer its core to other programs.
const EAGER_POLLS: usize = 256;
/// Between passes it polls for this long before it sleeps. The next pass is usually a moment away, and
/// a core that has gone idle is slow to wake, above all in a virtual machine.
const STAY_AWAKE: Duration = Duration::from_millis(2);

/// A team's step that waits for memory is dealt to at most this many threads, while the rest help the other
/// team. More would share the same bandwidth, and spend longer waiting (journal/whole-server.md).
const READERS: usize = 6;

/// How many teams [`Threads::in_teams`] makes.
pub const TEAMS: usize = 2;

thread_local! {
    /// The pool that this thread leads or helps in. Models that take turns on one thread, as a target and
    /// its draft model do, so share their helpers too, which then never compete for the cores.
    static POOL: RefCell<Option<Pool>> = const { RefCell::new(None) };
    /// The team whose steps this thread deals out, during [`Threads::in_teams`].
    static TEAM: Cell<Option<usize>> = const { Cell::new(None) };
    /// Whether the steps that it deals out wait for memory, during [`Threads::reading`].
    static IS_READING: Cell<bool> = const { Cell::new(false) };
}

/// How many threads a model runs on, the calling one included.
#[derive(Clone, Copy)]
pub struct Threads(usize);

struct Pool {
    shared: Arc<Shared>,
    /// Only the leader has these. It works too, as number 0.
    helpers: Vec<JoinHandle<()>>,
}

struct Shared {
    all: Queue,
    teams: [Queue; TEAMS],
    is_awake: AtomicBool,
    is_closed: AtomicBool,
}

/// The jobs of one step at a time.
struct Queue {
    /// The threads to which jobs are dealt.
    members: Range<usize>,
    /// For each member, the start and the end of its jobs that have not been taken.
    ranges: Vec<Padded<AtomicU64>>,
    /// How many jobs have ever been finished. Each member adds to a count of its own.
    finished: Vec<Padded<AtomicUsize>>,
    /// The [`Step`] that is running, or null.
    step: Padded<AtomicPtr<()>>,
    /// Whether that step was dealt only to the first [`READERS`] members.
    is_narrow: AtomicBool,
}

/// Keeps a value in cache lines of its own.
#[derive(Default)]
#[repr(align(128))]
struct Padded<T>(T);

struct Step<'a> {
    work: &'a (dyn Fn(usize) + Sync),
    /// The first panic of any job. The mutex is only there to let the threads share it.
    panic: OnceLock<Mutex<Box<dyn Any + Send>>>,
}

impl Step<'_> {
    /// Runs a job, unless another has panicked.
    fn run(&self, job: usize) {
        if self.panic.get().is_none()
            && let Err(panic) = catch_unwind(AssertUnwindSafe(|| (self.work)(job)))
        {
            self.panic.get_or_init(|| panic.into());
        }
    }
}

impl Threads {
    pub(crate) fn new(count: NonZero<u16>) -> Self {
        Self(count.get().into())
    }

    /// How many threads share the caller's steps.
    pub fn count(self) -> usize {
        TEAM.get().map_or(self.0, |team| teams(self.0)[team].len())
    }

    /// Runs `work` with the threads awake. They poll for jobs meanwhile, because waking a thread takes
    /// longer than most jobs do. Calls of this must not be nested.
    pub fn run<R>(self, work: impl FnOnce() -> R) -> R {
        let shared = POOL.with_borrow_mut(|pool| {
            pool.take_if(|pool| pool.shared.all.members.len() != self.0);
            let pool = pool.get_or_insert_with(|| Pool::start(self.0));
            pool.shared.is_awake.store(true, Relaxed);
            pool.wake();
            pool.shared.clone()
        });
        let result = catch_unwind(AssertUnwindSafe(work));
        shared.is_awake.store(false, Relaxed);
        result.unwrap_or_else(|panic| resume_unwind(panic))
    }

    /// Runs one step outside a pass: calls `work` with each item and its index.
    pub fn run_each<T: Send>(self, items: &mut [T], work: impl Fn(usize, &mut T) + Sync) {
        match items {
            [] => {}
            [only] => work(0, only),
            _ => self.run(|| self.for_each_chunk(items, 1, |index, it| work(index, &mut it[0]))),
        }
    }

    /// Calls `work` with each item, side by side if the threads are awake. The steps of each call are
    /// shared among one team.
    pub fn in_teams<T: Send>(self, items: &mut [T; TEAMS], work: impl Fn(&mut T) + Sync) {
        // Two jobs are dealt to the first thread of each team.
        self.for_each_chunk(items, 1, |team, item| {
            TEAM.set(Some(team));
            let result = catch_unwind(AssertUnwindSafe(|| work(&mut item[0])));
            TEAM.set(None);
            result.unwrap_or_else(|panic| resume_unwind(panic));
        });
    }

    /// Runs `work`, whose steps wait for memory more than for arithmetic.
    pub(crate) fn reading(self, work: impl FnOnce()) {
        IS_READING.set(true);
        work();
        IS_READING.set(false);
    }

    /// Helps the other team until `poll` returns something.
    pub fn help_until<R>(self, mut poll: impl FnMut() -> Option<R>) -> R {
        let mut polls = 0;
        loop {
            if let Some(result) = poll() {
                return result;
            }
            POOL.with_borrow(|pool| pool.iter().for_each(|it| it.shared.help_or_wait(0, polls)));
            polls += 1;
        }
    }

    /// Calls `work` with the index and the items of each chunk. The other threads help only inside
    /// [`Self::run`], and not inside another call of this.
    pub fn for_each_chunk<T: Send>(
        self,
        items: &mut [T],
        size: usize,
        work: impl Fn(usize, &mut [T]) + Sync,
    ) {
        self.for_each_chunk_if(true, items, size, work);
    }

    /// Like `for_each_chunk`, but runs on this thread alone unless the work `is_large` enough to be
    /// worth sharing.
    pub(crate) fn for_each_chunk_if<T: Send>(
        self,
        is_large: bool,
        items: &mut [T],
        size: usize,
        work: impl Fn(usize, &mut [T]) + Sync,
    ) {
        let run = move |first: usize, items: &mut [T]| {
            (first..).zip(items.chunks_mut(size)).for_each(|(index, chunk)| work(index, chunk));
        };
        let (length, chunks) = (items.len(), items.len().div_ceil(size));
        if !is_large || chunks <= 1 || self.0 == 1 {
            return run(0, items);
        }
        let each = chunks.div_ceil(self.count() * JOBS_PER_THREAD);
        let items = AtomicPtr::new(items.as_mut_ptr());
        let job = move |job: usize| {
            let (items, start) = (items.load(Relaxed), job * each * size);
            let length = (each * size).min(length - start);
            // SAFETY: each job runs once, and the jobs have separate parts of the items, which this
            // call has borrowed mutably.
            run(job * each, unsafe { std::slice::from_raw_parts_mut(items.add(start), length) });
        };
        POOL.with_borrow(|pool| match pool {
            Some(pool) => pool.shared.share(chunks.div_ceil(each), &job),
            None => (0..chunks.div_ceil(each)).for_each(job),
        });
    }
}

/// The threads of each team.
fn teams(threads: usize) -> [Range<usize>; TEAMS] {
    [0..(threads / 2).max(1), threads / 2..threads]
}

impl Pool {
    fn start(threads: usize) -> Self {
        let shared = Arc::new(Shared {
            all: Queue::new(0..threads),
            teams: teams(threads).map(Queue::new),
            is_awake: false.into(),
            is_closed: false.into(),
        });
        let start = |index| {
            let (shared, builder) = (shared.clone(), thread::Builder::new());
            let help = move || {
                POOL.set(Some(Self { shared: shared.clone(), helpers: Vec::new() }));
                shared.serve(index);
            };
            builder
                .name(format!("model-{index}"))
                .spawn(help)
                .expect("the model's threads can start")
        };
        Self { helpers: (1..threads).map(start).collect(), shared }
    }

    fn wake(&self) {
        self.helpers.iter().for_each(|helper| helper.thread().unpark());
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.shared.is_closed.store(true, Relaxed);
        self.wake();
    }
}

impl Shared {
    /// Calls `work` once with each number below `jobs`, and returns only when all the calls have.
    fn share(&self, jobs: usize, work: &(dyn Fn(usize) + Sync)) {
        let queue = TEAM.get().map_or(&self.all, |team| &self.teams[team]);
        let step = Step { work, panic: OnceLock::new() };
        let (none, address) = (std::ptr::null_mut(), (&raw const step).cast_mut().cast());
        if queue.step.0.compare_exchange(none, address, Acquire, Relaxed).is_err() {
            return (0..jobs).for_each(work);
        }
        let goal = queue.all_finished().wrapping_add(jobs);
        let members = queue.ranges.len();
        let dealt =
            if IS_READING.get() && TEAM.get().is_some() { members.min(READERS) } else { members };
        queue.is_narrow.store(dealt < members, Relaxed);
        let start = |member: usize| (jobs as u64 * member.min(dealt) as u64).div_ceil(dealt as u64);
        for (member, range) in queue.ranges.iter().enumerate() {
            range.0.store(start(member) << 32 | start(member + 1), Release);
        }
        while queue.run_job(0) {}
        let polls = (0..).take_while(|_| queue.all_finished() != goal);
        match TEAM.get() {
            // A job of the other team's would delay this team's next step.
            Some(_) => polls.for_each(wait),
            None => polls.for_each(|polls| self.help_or_wait(0, polls)),
        }
        queue.step.0.store(none, Release);
        if let Some(panic) = step.panic.into_inner() {
            resume_unwind(panic.into_inner().expect("it is never locked"));
        }
    }

    fn serve(&self, thread: usize) {
        let queues = self.teams.iter().chain([&self.all]);
        let own = Vec::from_iter(queues.filter(|queue| queue.members.contains(&thread)));
        let member = |queue: &Queue| thread - queue.members.start;
        let (mut polls, mut idle_since) = (0, None);
        while !self.is_closed.load(Relaxed) {
            let dealt = own.iter().find(|it| has_jobs(it.ranges[member(it)].0.load(Relaxed)));
            if let Some(queue) = dealt {
                while queue.run_job(member(queue)) {}
                (polls, idle_since) = (0, None);
            } else if self.is_awake.load(Relaxed)
                || idle_since.get_or_insert_with(Instant::now).elapsed() < STAY_AWAKE
            {
                self.help_or_wait(thread, polls);
                polls += 1;
            } else {
                thread::park();
            }
        }
    }

    /// Runs a job of either team, unless the thread has only begun to wait. Its own team's next step is
    /// usually a moment away, and the other team's inputs are not in its cache. A narrow step comes last.
    fn help_or_wait(&self, thread: usize, polls: usize) {
        let help = |team: &Queue| team.run_job(thread % team.members.len());
        let mut wide = self.teams.iter().filter(|team| !team.is_narrow.load(Relaxed));
        if polls < EAGER_POLLS || !(wide.any(help) || self.teams.iter().any(help)) {
            wait(polls);
        }
    }
}

impl Queue {
    fn new(members: Range<usize>) -> Self {
        Self {
            ranges: members.clone().map(|_| Padded::default()).collect(),
            finished: members.clone().map(|_| Padded::default()).collect(),
            step: Padded::default(),
            is_narrow: false.into(),
            members,
        }
    }

    fn all_finished(&self) -> usize {
        self.finished.iter().map(|count| count.0.load(Acquire)).fold(0, usize::wrapping_add)
    }

    /// Runs the first of a member's own jobs, or else the last of another's. Returns false if there is none.
    fn run_job(&self, member: usize) -> bool {
        let (earlier, later) = self.ranges.split_at(member);
        for (distance, range) in later.iter().chain(earlier).enumerate() {
            let shorten = |range| if distance == 0 { range + (1 << 32) } else { range - 1 };
            if let Ok(before) =
                range.0.fetch_update(Acquire, Relaxed, |it| has_jobs(it).then(|| shorten(it)))
            {
                let job = if distance == 0 { (before >> 32) as u32 } else { before as u32 - 1 };
                // SAFETY: `share` published its step before the range that this job came from. It
                // neither returns nor lets another step begin until the job is counted below.
                unsafe { &*self.step.0.load(Relaxed).cast::<Step>() }.run(job as usize);
                self.finished[member].0.fetch_add(1, Release);
                return true;
            }
        }
        false
    }
}

fn has_jobs(range: u64) -> bool {
    ((range >> 32) as u32) < range as u32
}

/// Pauses between two polls, after so many earlier ones.
fn wait(polls: usize) {
    if polls < EAGER_POLLS { std::hint::spin_loop() } else { thread::yield_now() }
}

#[cfg(test)]
mod tests;
