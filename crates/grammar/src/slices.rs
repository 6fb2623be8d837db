//! Shares a few processors among an account's long calls, one slice of CPU time after another.
//!
//! Nothing tells in advance whether a call only rebuilds a cheap grammar or will take minutes. So every
//! call begins at once, and the one whose reply has had the fewest slices since its last mask gets the
//! next. That policy is known as *least attained service*. A cheap call overtakes every call that has
//! already proved costlier.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, mpsc};
use std::time::{Duration, Instant};

/// How many of one account's long calls compute at once.
const PROCESSORS: usize = 3;
/// For each slice that it has had, a call gives way to those that ask this much later. So even the
/// costliest call has its turn in the end.
const DELAY_PER_SLICE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Slices(Mutex<State>);

#[derive(Default)]
struct State {
    computing: usize,
    /// The calls that wait, by when each is due and then by arrival. Dropping a sender wakes its call.
    waiting: BTreeMap<(Instant, u64), mpsc::Sender<()>>,
    arrivals: u64,
}

/// A call's right to compute. Dropping it passes that on.
pub(super) struct Slice<'a> {
    slices: &'a Slices,
    had: u32,
}

impl Slice<'_> {
    /// Ends this slice, and blocks until the call's next.
    pub(super) fn wait_for_next(&mut self) {
        self.had += 1;
        wait_for_slice(self.slices.end_slice(), self.had);
    }
}

impl Drop for Slice<'_> {
    fn drop(&mut self) {
        self.slices.end_slice().hand_out();
    }
}

impl Slices {
    /// Blocks until a call may have its first slice, for a reply that has had so many already.
    pub(super) fn wait(&self, had: u32) -> Slice<'_> {
        wait_for_slice(self.state(), had);
        Slice { slices: self, had }
    }

    fn end_slice(&self) -> MutexGuard<'_, State> {
        let mut state = self.state();
        state.computing -= 1;
        state
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }
}

impl State {
    fn hand_out(&mut self) {
        while self.computing < PROCESSORS && self.waiting.pop_first().is_some() {
            self.computing += 1;
        }
    }
}

fn wait_for_slice(mut state: MutexGuard<'_, State>, had: u32) {
    let (sender, woken) = mpsc::channel();
    state.arrivals += 1;
    let place = (Instant::now() + DELAY_PER_SLICE * had, state.arrivals);
    state.waiting.insert(place, sender);
    state.hand_out();
    drop(state);
    _ = woken.recv();
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::SeqCst;
    use std::sync::atomic::{AtomicBool, AtomicUsize};
    use std::thread;

    use super::*;

    impl Slices {
        fn run(&self, had: u32, call: impl FnOnce(&mut dyn FnMut())) {
            let mut slice = self.wait(had);
            call(&mut || slice.wait_for_next());
        }
    }

    /// The costly calls end only after the cheap one has, so this would hang if it waited for any.
    #[test]
    fn a_cheap_call_ends_before_thirty_costly_ones_and_only_a_few_compute_at_once() {
        let (slices, is_done) = (Slices::default(), AtomicBool::new(false));
        let [begun, computing, most] = [0; 3].map(AtomicUsize::new);
        let compute = |between_slices: &mut dyn FnMut()| {
            most.fetch_max(computing.fetch_add(1, SeqCst) + 1, SeqCst);
            thread::sleep(Duration::from_millis(1));
            computing.fetch_sub(1, SeqCst);
            between_slices();
        };
        let costly = |between_slices: &mut dyn FnMut()| {
            begun.fetch_add(1, SeqCst);
            while !is_done.load(SeqCst) {
                compute(between_slices);
            }
        };
        thread::scope(|scope| {
            (0..30).for_each(|_| drop(scope.spawn(|| slices.run(0, costly))));
            while begun.load(SeqCst) < 30 {
                thread::yield_now();
            }
            slices.run(0, |between| (0..20).for_each(|_| compute(between)));
            is_done.store(true, SeqCst);
        });
        assert!(most.into_inner() <= PROCESSORS);
    }

    #[test]
    fn the_call_that_has_had_fewest_slices_gets_the_next() {
        let (slices, order) = (&Slices::default(), &Mutex::new(Vec::new()));
        slices.state().computing = PROCESSORS;
        thread::scope(|scope| {
            for had in [200_000, 0, 100_000] {
                scope.spawn(move || slices.run(had, |_| order.lock().unwrap().push(had)));
            }
            while slices.state().waiting.len() < 3 {
                thread::yield_now();
            }
            slices.end_slice().hand_out();
        });
        assert_eq!(*order.lock().unwrap(), [0, 100_000, 200_000]);
    }
}
