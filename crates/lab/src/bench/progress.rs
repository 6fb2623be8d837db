//! Shows a trial's progress: as a bar on a terminal, and otherwise as a line every 15 s.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

const BETWEEN_LINES: Duration = Duration::from_secs(15);

pub(super) struct Progress {
    bar: ProgressBar,
    last_line: Instant,
}

impl Progress {
    pub(super) fn new(title: String) -> Self {
        let style =
            ProgressStyle::with_template("{prefix}: {msg} {wide_bar} {pos}/{len} {elapsed}");
        let bar = ProgressBar::new(1).with_style(style.expect("the template is well formed"));
        let bar = bar.with_prefix(title).with_finish(ProgressFinish::AndClear);
        bar.enable_steady_tick(Duration::from_millis(500));
        Self { bar, last_line: Instant::now() }
    }

    /// Shows that `done` of a phase's `steps` are complete.
    pub(super) fn show(&mut self, phase: &'static str, done: u64, steps: u64) {
        let begins = self.bar.message() != phase;
        self.bar.set_message(phase);
        self.bar.set_length(steps);
        self.bar.set_position(done);
        if self.bar.is_hidden() && (begins || self.last_line.elapsed() > BETWEEN_LINES) {
            let (title, seconds) = (self.bar.prefix(), self.bar.elapsed().as_secs());
            eprintln!("{title}: {phase} {done}/{steps} after {seconds} s");
            self.last_line = Instant::now();
        }
    }

    /// Replaces the bar with a line that gives the result.
    pub(super) fn finish(self, result: &str) {
        self.bar.finish_and_clear();
        eprintln!("{}: {result}", self.bar.prefix());
    }
}
