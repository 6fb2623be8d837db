//! Gives the pass loop a thread of its own.
//!
//! The model is idle from the end of one pass until the loop has planned the next. As a task among
//! others, the loop would first wait for its turn behind hundreds of peers' connections.

use std::thread;

use tokio::runtime::Builder;
use tokio::sync::oneshot;

use crate::Error;

/// Runs the future that `make` returns on a new thread, until it ends or the returned future is dropped.
pub(super) async fn run_apart<F: Future<Output = Error>>(
    make: impl FnOnce() -> F + Send + 'static,
) -> Error {
    let (mut ended, end) = oneshot::channel();
    let run = move || {
        let runtime = Builder::new_current_thread().enable_time().build();
        runtime.expect("a runtime with no I/O needs nothing").block_on(async {
            tokio::select! {
                biased;
                () = ended.closed() => {}
                error = make() => drop(ended.send(error)),
            }
        });
    };
    thread::Builder::new().name("passes".into()).spawn(run).expect("the loop needs a thread");
    end.await.unwrap_or(Error::Broken)
}
