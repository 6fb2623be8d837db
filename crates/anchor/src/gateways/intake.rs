//! Tokenizing what callers send, so that no caller's prompt delays another's tokens.

use std::sync::Arc;

use ledger::Application;
use model::{Tokenizer, Unservable};
use protocol::serving::{Opening, Refusal};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use super::BUSY;

/// A chat longer than this takes the slow lane. Nearly every real one is shorter.
const BULKY_BYTES: usize = 32 << 10;

/// Where chats are tokenized.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tokenizing {
    /// Away from the threads that move tokens.
    OnThreads,
    /// In the caller's task, for a simulation that has only one thread.
    Inline,
}

/// Turns openings into what the ledger records.
pub struct Intake {
    tokenizer: Arc<dyn Tokenizer>,
    context_tokens: usize,
    tokenizing: Tokenizing,
    ordinary: Lane,
    bulky: Lane,
}

/// A bounded queue in front of a few threads.
struct Lane {
    places: Semaphore,
    threads: Semaphore,
}

impl Intake {
    /// For a model with this tokenizer and this long a context.
    pub fn new(
        tokenizer: Arc<dyn Tokenizer>,
        context_tokens: usize,
        tokenizing: Tokenizing,
    ) -> Self {
        let ordinary = Lane { places: Semaphore::new(2048), threads: Semaphore::new(2) };
        let bulky = Lane { places: Semaphore::new(64), threads: Semaphore::new(1) };
        Self { tokenizer, context_tokens, tokenizing, ordinary, bulky }
    }

    pub(super) fn tokenizer(&self) -> &dyn Tokenizer {
        &*self.tokenizer
    }

    pub(super) async fn prepare(&self, opening: Opening) -> Result<Application, Refusal> {
        let messages = opening.chat.messages.iter();
        let bytes: usize =
            messages.map(|message| size_of_val(message) + message.content.len()).sum();
        let lane = if bytes > BULKY_BYTES { &self.bulky } else { &self.ordinary };
        let _place = lane.places.try_acquire().map_err(|_| BUSY)?;
        let _thread = lane.threads.acquire().await.expect("a lane is never closed");

        let (tokenizer, context_tokens) = (self.tokenizer.clone(), self.context_tokens);
        let work = move || {
            let seed = ledger::fallback_seed(opening.stream);
            let request =
                opening.chat.prepare(&*tokenizer, context_tokens, seed).map_err(invalid)?;
            Ok(Application::new(&opening, request))
        };
        match self.tokenizing {
            Tokenizing::Inline => work(),
            Tokenizing::OnThreads => {
                spawn_blocking(work).await.map_err(|_| Refusal::Unavailable)?
            }
        }
    }
}

fn invalid(Unservable { field, message }: Unservable) -> Refusal {
    Refusal::Invalid { field: field.into(), message }
}
