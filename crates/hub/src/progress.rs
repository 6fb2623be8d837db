//! Shows how far a download or a conversion is: as a bar in a terminal, and otherwise in the log.

use std::time::{Duration, Instant};

use indicatif::{HumanBytes, ProgressBar, ProgressFinish, ProgressStyle};

const BETWEEN_LINES: Duration = Duration::from_secs(10);
/// Anything smaller is over too soon to be worth a line.
const LEAST_BYTES: u64 = 32 << 20;

pub(crate) struct Progress {
    bar: ProgressBar,
    logged: Instant,
}

impl Progress {
    pub(crate) fn start(task: String, bytes: u64) -> Self {
        let mut bar = ProgressBar::hidden();
        if bytes >= LEAST_BYTES {
            tracing::info!("{task} ({})", HumanBytes(bytes));
            if crate::settings::allows_progress_bars() {
                bar = ProgressBar::new(bytes);
            }
        }
        let style = ProgressStyle::with_template("{wide_bar} {bytes} of {total_bytes}, {eta} left");
        bar.set_style(style.expect("the template is valid"));
        bar.set_length(bytes);
        bar.set_message(task);
        Self { bar: bar.with_finish(ProgressFinish::AndClear), logged: Instant::now() }
    }

    pub(crate) fn reach(&mut self, bytes: u64) {
        self.bar.set_position(bytes);
        if self.bar.is_hidden() && self.logged.elapsed() >= BETWEEN_LINES {
            let percent = 100 * bytes / self.bar.length().unwrap_or(1).max(1);
            tracing::info!("{}: {percent}%", self.bar.message());
            self.logged = Instant::now();
        }
    }
}
