use std::sync::Barrier;

use super::*;

fn threads(count: u16) -> Threads {
    Threads::new(NonZero::new(count).unwrap())
}

/// Runs steps of many shapes, with further steps inside them.
fn assert_each_item_is_visited_once(threads: Threads) {
    for length in (0..2000).map(|step| step * 37 % 900) {
        let (mut items, size) = (vec![0; length], 1 + length % 5);
        threads.for_each_chunk(&mut items, size, |outer, chunk| {
            threads.for_each_chunk(chunk, 1, |inner, item| item[0] += 1 + outer * size + inner);
        });
        assert!(items.into_iter().eq(1..=length));
    }
}

#[test]
fn each_chunk_is_run_once_however_many_threads_are_awake_or_calling() {
    let threads = threads(4);
    assert_each_item_is_visited_once(threads);
    thread::scope(|scope| {
        scope.spawn(|| assert_each_item_is_visited_once(threads));
        threads.run(|| assert_each_item_is_visited_once(threads));
    });
}

#[test]
fn each_chunk_is_run_once_while_two_teams_run_steps_and_help_each_other() {
    for threads in [1, 2, 5].map(threads) {
        let work = |rounds: &mut usize| {
            (0..*rounds).for_each(|_| assert_each_item_is_visited_once(threads));
        };
        threads.run(|| threads.in_teams(&mut [1, 2], work));
    }
}

#[test]
fn each_chunk_is_run_once_in_steps_that_are_dealt_to_only_some_of_a_team() {
    let threads = threads(2 * (READERS as u16 + 1));
    let work = |items: &mut [usize; 200]| {
        for _ in 0..20 {
            threads.reading(|| threads.for_each_chunk(items, 1, |it, item| item[0] += it));
        }
    };
    let mut teams = [[0; 200]; TEAMS];
    threads.run(|| threads.in_teams(&mut teams, work));
    assert_eq!(teams, [std::array::from_fn(|it| 20 * it); TEAMS]);
}

#[test]
fn a_panic_on_any_thread_reaches_the_caller_after_the_other_jobs_have_ended() {
    // The barrier holds each thread to one job.
    let (threads, barrier) = (threads(3), Barrier::new(3));
    for failing in 0..3_usize {
        let mut has_ended = [false; 3];
        let work = |job, has_ended: &mut [bool]| {
            barrier.wait();
            if job == failing {
                resume_unwind(Box::new(job));
            }
            has_ended[0] = true;
        };
        let pass = || threads.run(|| threads.for_each_chunk(&mut has_ended, 1, work));
        let panic = catch_unwind(AssertUnwindSafe(pass)).unwrap_err();
        assert_eq!(panic.downcast_ref(), Some(&failing));
        assert_eq!(has_ended, [0, 1, 2].map(|job| job != failing));
    }
}
