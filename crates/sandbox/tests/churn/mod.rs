//! A check of the whole process's memory, which the tests of both allocators share.

use std::hint::black_box;
use std::sync::{Barrier, mpsc};
use std::thread;
use std::time::{Duration, Instant};

const THREADS: usize = 8;

/// Takes 48 MiB in small blocks, as parsing JSON does, and frees all but a few that lie among them.
fn churn() -> Vec<Vec<u8>> {
    let blocks: Vec<_> = (0..(48 << 20) / 256).map(|_| black_box(vec![1; 256])).collect();
    blocks.into_iter().rev().step_by(10_000).collect()
}

pub(crate) fn assert_freed_memory_is_returned() {
    let (report, reports) = mpsc::channel();
    draftmesh_sandbox::watch_resident_memory(64 << 20, move |bytes| _ = report.send(bytes))
        .unwrap();
    let all_begun = Barrier::new(THREADS);
    let _kept = thread::scope(|scope| {
        let work = || {
            all_begun.wait();
            churn()
        };
        [(); THREADS].map(|()| scope.spawn(work)).map(|thread| thread.join().unwrap())
    });

    reports.try_iter().for_each(drop);
    let deadline = Instant::now() + Duration::from_secs(60);
    // The first report may have been measured before the threads ended.
    for bytes in reports.iter().skip(1).take_while(|&bytes| bytes > 64 << 20) {
        assert!(Instant::now() < deadline, "the process still holds {} MiB", bytes >> 20);
    }
}
