//! How a worker process ends.

/// The exit codes by which a worker tells its parent what happened.
#[derive(Clone, Copy)]
pub(crate) enum Exit {
    ParentGone = 0,
    OutOfTime = 90,
    OutOfMemory = 91,
    Panicked = 92,
    UnknownService = 93,
    NoThread = 94,
}

impl Exit {
    pub(crate) fn now(self) -> ! {
        std::process::exit(self as i32)
    }
}
