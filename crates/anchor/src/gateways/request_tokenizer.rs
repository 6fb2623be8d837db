//! Tokenizing what callers send, so that no caller's prompt delays another's tokens.
//!
//! A template can make even a short prompt slow, and only rendering it tells. So any prompt but a very long
//! one is first given only what an ordinary one takes. If that is too little, it starts again in another queue.

#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use ledger::StreamRequest;
use model::{Chat, Message, PromptDate, Request, Role, Token, Tokenizer, TrialError, Unservable};
use protocol::AccountId;
use protocol::serving::{Limit, OpenStream, Refusal, Tokenized, TokenizerTask};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout_at};

use super::BUSY;
use super::fair_queue::FairQueue;

/// A request longer than this waits in a queue of its own. Nearly every real one is shorter.
const LONG_BYTES: usize = 32 << 10;
/// A request longer than this gets no quick first try, whose limit on text it would exceed.
const VERY_LONG_BYTES: usize = 128 << 10;
/// How many grammars may be tried at once, in all and for one account. Each trial takes a process,
/// and one of the 512 threads that the runtime has for blocking work.
const TRIALS: usize = 384;
const TRIALS_PER_ACCOUNT: usize = 2;
/// How long after its arrival a request stops waiting for its grammar's verdict. Trials are limited
/// only in CPU time, so on a busy machine this is what gives the caller an answer within 2 s.
const VERDICT_WAIT: Duration = Duration::from_millis(1750);
/// The refusal when there is no time or place for a trial. Unlike `BUSY`, it is not retried on
/// another anchor.
const UNTRIED: Refusal =
    Refusal::Full { limit: Limit::GrammarTrials, retry_after: Duration::from_secs(1) };
/// The longest text that `/detokenize` returns, which keeps the answer well within a link's largest
/// message.
const MAX_DECODED_BYTES: usize = 2 << 20;

/// Where chats are tokenized.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tokenizing {
    /// Away from the threads that move tokens.
    OnThreads,
    /// In the caller's task, for a simulation that has only one thread.
    Inline,
}

/// Turns chats into what the ledger records.
pub struct RequestTokenizer {
    tokenizer: Arc<dyn Tokenizer>,
    context_tokens: usize,
    tokenizing: Tokenizing,
    ordinary: FairQueue,
    /// For the first tries of long requests.
    ordinary_long: FairQueue,
    slow: FairQueue,
    /// For long requests that are slow, and for very long ones.
    long: FairQueue,
    trials: FairQueue,
}

/// Why a try at tokenizing has no result.
enum Failure {
    Refused(Refusal),
    /// It had to be quick, and was not.
    Slow,
}

impl From<Unservable> for Failure {
    fn from(error: Unservable) -> Self {
        if error.is_slow { Self::Slow } else { Self::Refused(invalid(error)) }
    }
}

impl RequestTokenizer {
    /// A tokenizer service for a model that has this tokenizer and a context of this length.
    pub fn new(
        tokenizer: Arc<dyn Tokenizer>,
        context_tokens: usize,
        tokenizing: Tokenizing,
    ) -> Self {
        // A rendering may take 2 MiB in the first two queues, and 32 MiB in the next two.
        let ordinary = FairQueue::new(2048, 12).with_width_per_account(2).with_width_for_costly(1);
        let ordinary_long =
            FairQueue::new(128, 4).with_places_per_account(32).with_width_per_account(1);
        let slow = FairQueue::new(1024, 3).with_width_per_account(1);
        let long = FairQueue::new(64, 2).with_width_per_account(1);
        let trials = FairQueue::new(4096, TRIALS).with_width_per_account(TRIALS_PER_ACCOUNT);
        Self { tokenizer, context_tokens, tokenizing, ordinary, ordinary_long, slow, long, trials }
    }

    /// A model that can reason does so when it is asked for an effort, and its replies then have a higher limit.
    pub(crate) fn highest_default_limit(&self) -> u32 {
        let question = Chat::new(vec![model::Message::new(model::Role::User, "?")]);
        let chat = Chat { reasoning_effort: Some("high".into()), ..question };
        let limit = chat.prompt(&*self.tokenizer).map(|it| chat.settings.default_limit(&it.1));
        limit.unwrap_or(chat.settings.thinking_max_tokens)
    }

    pub(super) async fn prepare(
        self: &Arc<Self>,
        mut opening: OpenStream,
    ) -> Result<StreamRequest, Refusal> {
        let deadline = Instant::now() + VERDICT_WAIT;
        opening.chat.date = PromptDate::today();
        let opening = Arc::new(opening);
        let (mut request, common_tokens, dropped_messages) = self.tokenize(opening.clone()).await?;
        let scope = opening.cache_scope();
        // Simulations in one process share the cache of verdicts, so their order of events must
        // not depend on what it holds.
        let is_settled = |request: &mut Request| {
            if self.tokenizing == Tokenizing::OnThreads {
                request.take_known_grammar(&opening.chat, scope, &*self.tokenizer);
            }
            !request.needs_trial(&opening.chat)
        };
        if !is_settled(&mut request) {
            // The trial has a task of its own, so one that outlasts the wait keeps its place in the
            // queue until it ends, and its verdict is cached for the caller's retry.
            let (this, opening, tried) = (self.clone(), opening.clone(), request.clone());
            let trial =
                tokio::spawn(async move { this.try_grammar(opening, tried, deadline).await });
            match timeout_at(deadline, trial).await {
                Ok(verdict) => request = verdict.map_err(|_| Refusal::Unavailable)??,
                // Another request's trial may have passed the same grammar meanwhile.
                Err(_) if is_settled(&mut request) => {}
                Err(_) => return Err(UNTRIED),
            }
        }
        Ok(StreamRequest::new(&opening, request, common_tokens).after_dropping(dropped_messages))
    }

    /// Returns the request, its [`common_tokens`], and how many messages were dropped to make it fit.
    async fn tokenize(&self, opening: Arc<OpenStream>) -> Result<(Request, u32, u32), Refusal> {
        let (tokenizer, context_tokens) = (self.tokenizer.clone(), self.context_tokens);
        let account = opening.account;
        let bytes = overhead(&opening.chat.messages) + protocol::encoded_len(&*opening);
        let work = move |must_be_quick| {
            let seed = ledger::fallback_seed(opening.stream);
            let chat = Chat { must_be_quick, ..opening.grounded_chat() };
            let (request, dropped_messages) =
                chat.prepare_untried(&*tokenizer, context_tokens, seed)?;
            let common_tokens = common_tokens(&opening, &request.prompt, &*tokenizer);
            Ok((request, common_tokens, dropped_messages))
        };
        self.in_turn(account, bytes, work).await
    }

    /// Does `work` in the queue for a request of this many `bytes`, and tells it whether it must be quick.
    async fn in_turn<T: Send + 'static>(
        &self,
        account: AccountId,
        bytes: usize,
        work: impl Fn(bool) -> Result<T, Failure> + Send + Sync + 'static,
    ) -> Result<T, Refusal> {
        let work = Arc::new(work);
        let tries: &[_] = if bytes <= LONG_BYTES {
            &[(&self.ordinary, true), (&self.slow, false)]
        } else if bytes <= VERY_LONG_BYTES {
            &[(&self.ordinary_long, true), (&self.long, false)]
        } else {
            &[(&self.long, false)]
        };
        for &(queue, must_be_quick) in tries {
            let work = work.clone();
            let attempt = self.perform(move || Ok(work(must_be_quick)));
            match queue.run(account, attempt).await.ok_or(BUSY)?? {
                Ok(result) => return Ok(result),
                Err(Failure::Refused(refusal)) => return Err(refusal),
                Err(Failure::Slow) => {}
            }
        }
        unreachable!("the last try need not be quick")
    }

    async fn try_grammar(
        &self,
        opening: Arc<OpenStream>,
        mut request: Request,
        deadline: Instant,
    ) -> Result<Request, Refusal> {
        let (account, tokenizer) = (opening.account, self.tokenizer.clone());
        let scope = opening.cache_scope();
        let trial = move || {
            Ok(request.try_grammar(&opening.chat, account.0, scope, &*tokenizer).map(|()| request))
        };
        // A trial that no one waits for any longer is not begun, so a flood builds no backlog.
        let in_time = async {
            if Instant::now() < deadline { self.perform(trial).await } else { Err(UNTRIED) }
        };
        let verdict = self.trials.run(account, in_time).await.unwrap_or(Err(UNTRIED))?;
        verdict.map_err(|error| match error {
            TrialError::Refused(error) => invalid(error),
            TrialError::Busy(_) => UNTRIED,
            TrialError::Unavailable(error) => {
                tracing::warn!(%error, "a grammar could not be tried");
                Refusal::Unavailable
            }
        })
    }

    /// Serves `/tokenize` and `/detokenize`. Their texts may be longer than the model's context.
    pub(super) async fn run(
        &self,
        account: AccountId,
        task: TokenizerTask,
    ) -> Result<Tokenized, Refusal> {
        let messages = match &task {
            TokenizerTask::Encode(chat) => &chat.messages[..],
            TokenizerTask::Decode(_) => &[],
        };
        let bytes = overhead(messages) + protocol::encoded_len(&task);
        let (tokenizer, context_tokens) = (self.tokenizer.clone(), self.context_tokens);
        let work = move |must_be_quick| match &task {
            TokenizerTask::Encode(chat) => {
                let chat = Chat { date: PromptDate::today(), must_be_quick, ..Chat::clone(chat) };
                Ok((chat.tokens_to_read(&*tokenizer, context_tokens)?, String::new()))
            }
            TokenizerTask::Decode(tokens) => {
                Ok((Vec::new(), decode(tokens, &*tokenizer).map_err(Failure::Refused)?))
            }
        };
        let (tokens, text) = self.in_turn(account, bytes, work).await?;
        Ok(Tokenized { tokens, text, context_tokens: self.context_tokens as u32 })
    }

    async fn perform<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        match self.tokenizing {
            Tokenizing::Inline => work(),
            Tokenizing::OnThreads => {
                spawn_blocking(work).await.map_err(|_| Refusal::Unavailable)?
            }
        }
    }
}

/// The memory that messages take beyond their encoding.
fn overhead(messages: &[Message]) -> usize {
    let beyond = |it: &Message| size_of_val(it) + size_of_val(&*it.tool_calls) + it.detail_bytes();
    messages.iter().map(beyond).sum()
}

/// How many of the prompt's first tokens depend only on the operator's system prompt, and so may be
/// shared between patrons.
fn common_tokens(opening: &OpenStream, prompt: &[Token], tokenizer: &dyn Tokenizer) -> u32 {
    let is_patron = AccountId::from(opening.caller).is_patrons();
    let shares = opening.operator_prompt && is_patron && opening.cache_salt.is_none();
    let Some(system) = opening.chat.messages.first().filter(|_| shares) else { return 0 };
    let messages = vec![system.clone(), Message::new(Role::User, "")];
    let Chat { date, settings, .. } = opening.chat;
    let bare = Chat { date, settings, ..Chat::new(messages) }.prompt(tokenizer);
    let (bare, _) = bare.unwrap_or_default();
    bare.iter().zip(prompt).take_while(|(bare, token)| bare == token).count() as u32
}

fn decode(tokens: &[Token], tokenizer: &dyn Tokenizer) -> Result<String, Refusal> {
    let size = tokenizer.vocabulary_size();
    let bytes = tokens.iter().flat_map(|&token| tokenizer.bytes(token)).copied();
    let bytes: Vec<u8> = bytes.take(MAX_DECODED_BYTES + 1).collect();
    if tokens.iter().any(|token| token.0 >= size) || bytes.len() > MAX_DECODED_BYTES {
        let message =
            format!("tokens must be below {size}, and spell at most {MAX_DECODED_BYTES} bytes");
        return Err(Refusal::Invalid { field: "tokens".into(), message });
    }
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

fn invalid(
    Unservable { field, message, exceeds_context, is_temporary, .. }: Unservable,
) -> Refusal {
    let field = field.into();
    if is_temporary {
        Refusal::Unavailable
    } else if exceeds_context {
        Refusal::TooLong { field, message }
    } else {
        Refusal::Invalid { field, message }
    }
}
