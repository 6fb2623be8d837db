//! Gives a waiting thread's core to a thread that has been preempted in the middle of its work.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicU64, AtomicUsize};
use std::time::Instant;

use nix::sched::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use nix::time::ClockId;
use nix::unistd::{Pid, gettid};

use super::Padded;

fn env(n: &str, d: u64) -> u64 { std::env::var(n).map_or(d, |it| it.parse().unwrap()) }
static MODE: std::sync::LazyLock<[u64; 2]> = std::sync::LazyLock::new(|| [env("LEND", 0), env("GAP", 10)]);
thread_local! { static ID: i32 = gettid().as_raw(); }

pub(super) struct Watch {
    needed: Vec<Padded<(AtomicI32, AtomicUsize)>>,
    began: Instant,
    next_look: Padded<AtomicU64>,
}

impl Watch {
    pub(super) fn new(threads: usize) -> Self {
        let needed = (0..threads).map(|_| Padded::default()).collect();
        Self { needed, began: Instant::now(), next_look: Padded::default() }
    }

    pub(super) fn set_needed(&self, thread: usize, is_needed: bool) {
        self.needed[thread].0.0.store(if is_needed { ID.with(|id| *id) } else { 0 }, Relaxed);
        self.needed[thread].0.1.store(sched_getcpu().unwrap_or(0), Relaxed);
    }

    pub(super) fn lend_core(&self) {
        if MODE[0] == 0 { return; }
        let now = self.began.elapsed().as_micros() as u64;
        let claim = |due| (now >= due).then_some(now + MODE[1]);
        if self.next_look.0.fetch_update(Relaxed, Relaxed, claim).is_err() {
            return;
        }
        for it in &self.needed {
            let id = it.0.0.load(Relaxed);
            if id != 0 && !is_running(id) {
                self.next_look.0.store(now + 30, Relaxed);
                let _ = (|| {
                    let (me, here) = (Pid::from_raw(0), sched_getcpu()?);
                    let all = sched_getaffinity(me)?;
                    let one = |core| { let mut s = CpuSet::new(); s.set(core).map(|()| s) };
                    if all == one(here)? { return Ok(()); }
                    let there = it.0.1.swap(here, Relaxed);
                    sched_setaffinity(Pid::from_raw(id), &one(here)?)?;
                    sched_setaffinity(Pid::from_raw(id), &all)?;
                    if MODE[0] == 2 {
                        sched_setaffinity(me, &one(there)?)?;
                        sched_setaffinity(me, &all)?;
                    }
                    nix::Result::Ok(())
                })();
                return;
            }
        }
    }
}

fn is_running(thread: i32) -> bool {
    let clock = ClockId::from_raw(!thread << 3 | 6);
    clock.now() != clock.now()
}
