//! Gives one part of the anchor a thread and a runtime of its own.

use std::thread;

use tokio::runtime::Builder;
use tokio::sync::oneshot;

use crate::Error;

/// Runs the future that `make` returns on a new thread, until it ends or the returned future is dropped.
pub(crate) async fn run_apart<F: Future<Output = Error>>(
    name: &str,
    make: impl FnOnce() -> F + Send + 'static,
) -> Error {
    let (mut ended, end) = oneshot::channel();
    let run = move || {
        let runtime = Builder::new_current_thread().enable_all().build();
        runtime.expect("a new anchor can open a few files").block_on(async {
            tokio::select! {
                biased;
                () = ended.closed() => {}
                error = make() => drop(ended.send(error)),
            }
        });
    };
    thread::Builder::new().name(name.into()).spawn(run).expect("a new anchor can start a thread");
    end.await.unwrap_or(Error::Broken)
}
