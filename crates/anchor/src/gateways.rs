//! Serves gateways: opens their streams, and delivers what has been committed.

pub(crate) mod announcements;
mod chat_levels;
mod connection;
mod fair_queue;
mod history_relay;
mod key_news;
pub(crate) mod pause;
mod request_tokenizer;
mod window;

use std::sync::Arc;
use std::time::Duration;

use directory::Borrower;
use ledger::Ledger;
use protocol::AnchorId;
use protocol::serving::Refusal;
use tokio::task::JoinSet;

pub use self::connection::serve;
pub use self::history_relay::HistoryRelay;
pub use self::request_tokenizer::{RequestTokenizer, Tokenizing};
use crate::main_loop::StatusClient;
use crate::terminals::Terminals;

/// A gateway that reads nothing for this long is disconnected, and can follow its streams afresh.
pub(crate) const SEND_TIMEOUT: Duration = Duration::from_secs(2);
/// The most requests of one gateway that may await their answers.
pub(crate) const MAX_UNANSWERED: usize = 2048;
/// The answer when too many of a gateway's requests are waiting. It is not `Full`, which the client
/// would get as a 429: the cluster may have room, and the request may be a resume. With
/// `Unavailable`, the gateway tries another anchor.
const BUSY: Refusal = Refusal::Unavailable;

/// What all of an anchor's gateways share.
pub struct GatewayService {
    /// This anchor.
    pub anchor: AnchorId,
    /// The name of the model that it serves.
    pub model_name: String,
    /// The length of that model's context.
    pub context_tokens: u32,
    /// The highest limit that it gives a reply whose request sets none.
    pub default_limit: u32,
    /// The size of its KV cache.
    pub cache_tokens: u64,
    /// The SIMD instructions that a real model runs with, for the operator.
    pub instructions: Option<String>,
    /// Its replica of the ledger.
    pub ledger: Ledger,
    /// Opens streams there, with places from other cells if need be.
    pub borrower: Borrower,
    /// Turns chats into tokens.
    pub tokenizer: Arc<RequestTokenizer>,
    /// Asks the pass loop what it is doing.
    pub status_client: StatusClient,
    /// The terminals that it has heard from.
    pub terminals: Arc<Terminals>,
    /// Passes each gateway's news of open histories to the others.
    pub histories: HistoryRelay,
}

impl GatewayService {
    /// If this release cannot follow the cluster's settings, the gateway is to ask another anchor.
    fn request_settings(&self) -> Result<model::RequestSettings, Refusal> {
        self.ledger.request_settings().ok_or(Refusal::Unavailable)
    }
}

/// Never returns if a task has been cancelled, since only the end of the runtime does that. The
/// caller's own task is then about to be cancelled too.
pub(crate) async fn next_result<T: 'static>(tasks: &mut JoinSet<T>) -> Option<T> {
    match tasks.join_next().await? {
        Err(error) if error.is_cancelled() => std::future::pending().await,
        ended => Some(ended.expect("no gateway's request causes a panic")),
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Bug 529.
    #[test]
    fn a_link_does_not_panic_when_the_runtime_ends_its_requests_first() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let mut requests = JoinSet::new();
        requests.spawn_on(std::future::pending::<()>(), runtime.handle());
        drop(runtime);
        assert_eq!(next_result(&mut requests).now_or_never(), None);
    }
}
