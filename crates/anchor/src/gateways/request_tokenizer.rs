//! Tokenizing what callers send, so that no caller's prompt delays another's tokens.

use std::sync::Arc;
use std::time::Duration;

use ledger::StreamRequest;
use model::{Chat, Message, PromptDate, Request, Role, Token, Tokenizer, TrialError, Unservable};
use protocol::AccountId;
use protocol::serving::{OpenStream, Refusal, Tokenized, TokenizerTask};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout_at};

use super::BUSY;
use super::fair_queue::FairQueue;

/// A request longer than this waits in a queue of its own. Nearly every real one is shorter.
const LONG_BYTES: usize = 32 << 10;
/// How many grammars may be tried at once, in all and for one account. Each trial takes a process,
/// and one of the 512 threads that the runtime has for blocking work.
const TRIALS: usize = 384;
const TRIALS_PER_ACCOUNT: usize = 2;
/// How long after its arrival a request stops waiting for its grammar's verdict. Trials are limited
/// only in CPU time, so on a busy machine this is what gives the caller an answer within 2 s.
const VERDICT_WAIT: Duration = Duration::from_millis(1750);
/// The refusal when there is no time or place for a trial. Unlike `BUSY`, it is not retried on
/// another anchor.
const UNTRIED: Refusal = Refusal::Full { retry_after: Duration::from_secs(1) };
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
    long: FairQueue,
    trials: FairQueue,
}

impl RequestTokenizer {
    /// A tokenizer service for a model that has this tokenizer and a context of this length.
    pub fn new(
        tokenizer: Arc<dyn Tokenizer>,
        context_tokens: usize,
        tokenizing: Tokenizing,
    ) -> Self {
        // A template can make even a short prompt slow, so no account may use all of a queue's threads.
        let ordinary = FairQueue::new(2048, 4).with_width_per_account(2).with_width_for_costly(1);
        let long = FairQueue::new(64, 2).with_width_per_account(1);
        let trials = FairQueue::new(4096, TRIALS).with_width_per_account(TRIALS_PER_ACCOUNT);
        Self { tokenizer, context_tokens, tokenizing, ordinary, long, trials }
    }

    pub(super) fn vocabulary(&self) -> &dyn Tokenizer {
        &*self.tokenizer
    }

    pub(super) async fn prepare(
        self: &Arc<Self>,
        mut opening: OpenStream,
    ) -> Result<StreamRequest, Refusal> {
        let deadline = Instant::now() + VERDICT_WAIT;
        opening.chat.date = PromptDate::today();
        let chat = &opening.chat;
        let bytes = chat.messages.len() * size_of::<Message>() + protocol::encoded_len(&opening);
        let queue = if bytes > LONG_BYTES { &self.long } else { &self.ordinary };
        let opening = Arc::new(opening);
        let tokenized = queue.run(opening.account, self.tokenize(opening.clone())).await;
        let (request, common_tokens) = tokenized.unwrap_or(Err(BUSY))?;
        let scope = StreamRequest::scope_of(&opening);
        let is_untried = match self.tokenizing {
            Tokenizing::OnThreads => request.needs_trial(scope, &*self.tokenizer),
            // Simulations in one process share the cache of verdicts, so their order of events must
            // not depend on what it holds.
            Tokenizing::Inline => request.processors.grammar.is_some(),
        };
        if is_untried {
            // The trial has a task of its own, so one that outlasts the wait keeps its place in the
            // queue until it ends, and its verdict is cached for the caller's retry.
            let (this, opening, tried) = (self.clone(), opening.clone(), request.clone());
            let trial =
                tokio::spawn(async move { this.try_grammar(opening, tried, deadline).await });
            match timeout_at(deadline, trial).await {
                Ok(verdict) => verdict.map_err(|_| Refusal::Unavailable)??,
                // Another request's trial may have passed the same grammar meanwhile.
                Err(_)
                    if self.tokenizing == Tokenizing::OnThreads
                        && !request.needs_trial(scope, &*self.tokenizer) => {}
                Err(_) => return Err(UNTRIED),
            }
        }
        Ok(StreamRequest::new(&opening, request, common_tokens))
    }

    async fn tokenize(&self, opening: Arc<OpenStream>) -> Result<(Request, u32), Refusal> {
        let (tokenizer, context_tokens) = (self.tokenizer.clone(), self.context_tokens);
        let work = move || {
            let seed = ledger::fallback_seed(opening.stream);
            let request =
                opening.chat.prepare_untried(&*tokenizer, context_tokens, seed).map_err(invalid)?;
            let common_tokens = common_tokens(&opening, &request.prompt, &*tokenizer);
            Ok((request, common_tokens))
        };
        self.perform(work).await
    }

    async fn try_grammar(
        &self,
        opening: Arc<OpenStream>,
        request: Request,
        deadline: Instant,
    ) -> Result<(), Refusal> {
        let (account, tokenizer) = (opening.account, self.tokenizer.clone());
        let scope = StreamRequest::scope_of(&opening);
        let trial = move || Ok(request.try_grammar(&opening.chat, account.0, scope, &*tokenizer));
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
        let queue =
            if protocol::encoded_len(&task) > LONG_BYTES { &self.long } else { &self.ordinary };
        let tokenizer = self.tokenizer.clone();
        let empty =
            Tokenized { context_tokens: self.context_tokens as u32, ..Tokenized::default() };
        let work = move || match task {
            TokenizerTask::Encode(mut chat) => {
                chat.date = PromptDate::today();
                Ok(Tokenized { tokens: chat.prompt(&*tokenizer).map_err(invalid)?.0, ..empty })
            }
            TokenizerTask::Decode(tokens) => {
                Ok(Tokenized { text: decode(&tokens, &*tokenizer)?, ..empty })
            }
        };
        queue.run(account, self.perform(work)).await.unwrap_or(Err(BUSY))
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

/// How many of the prompt's first tokens depend only on the operator's system prompt, and so may be
/// shared between patrons.
fn common_tokens(opening: &OpenStream, prompt: &[Token], tokenizer: &dyn Tokenizer) -> u32 {
    let is_patron = AccountId::from(opening.caller).is_patrons();
    let shares = opening.operator_prompt && is_patron && opening.cache_salt.is_none();
    let Some(system) = opening.chat.messages.first().filter(|_| shares) else { return 0 };
    let messages = vec![system.clone(), Message::new(Role::User, "")];
    let bare = Chat { date: opening.chat.date, ..Chat::new(messages) }.prompt(tokenizer);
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

fn invalid(Unservable { field, message, exceeds_context, is_temporary }: Unservable) -> Refusal {
    let field = field.into();
    if is_temporary {
        Refusal::Unavailable
    } else if exceeds_context {
        Refusal::TooLong { field, message }
    } else {
        Refusal::Invalid { field, message }
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use futures::stream::FuturesUnordered;
    use protocol::{CallerId, StreamId};
    use stand_in::Weights;
    use tokio::time::timeout;

    use super::*;

    fn new_tokenizer(tokenizing: Tokenizing) -> Arc<RequestTokenizer> {
        Arc::new(RequestTokenizer::new(Weights::built_in().tokenizer(), 1 << 16, tokenizing))
    }

    fn long_prompt(caller: CallerId) -> OpenStream {
        let content = "library ".repeat(LONG_BYTES / 8);
        OpenStream::new(StreamId(0), caller, Chat::new(vec![Message::new(Role::User, content)]))
    }

    /// How many of the `flood`'s prompts are tokenized before one that came after them all.
    async fn served_first(flood: impl Iterator<Item = CallerId>) -> usize {
        let tokenizer = &new_tokenizer(Tokenizing::OnThreads);
        let latecomer = CallerId(2);
        let ask = async |caller| (caller, tokenizer.prepare(long_prompt(caller)).await);
        let mut answers: FuturesUnordered<_> = flood.chain([latecomer]).map(ask).collect();
        let mut served = 0;
        loop {
            let (caller, answer) = answers.next().await.unwrap();
            if caller == latecomer {
                assert_eq!(answer.err(), None);
                return served;
            }
            served += usize::from(answer.is_ok());
        }
    }

    /// Tokenizing cannot begin until every prompt has been offered a place.
    fn with_all_offered_first<T>(test: impl Future<Output = T>) -> T {
        let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build();
        runtime.unwrap().block_on(async {
            let (release, gate) = std::sync::mpsc::channel::<()>();
            spawn_blocking(move || gate.recv());
            let mut test = std::pin::pin!(tokio::task::unconstrained(test));
            assert!(futures::poll!(&mut test).is_pending());
            drop(release);
            test.await
        })
    }

    #[test]
    fn a_flood_of_long_prompts_delays_another_callers_by_one() {
        assert_eq!(with_all_offered_first(served_first([CallerId(1); 200].into_iter())), 1);
    }

    /// How long a short prompt waits, if it comes when `accounts` have for some time been sending short
    /// prompts that take 0.7 s each.
    async fn wait_beside_slow_prompts(accounts: u64, after: Duration) -> Duration {
        let tokenizer = &new_tokenizer(Tokenizing::Inline);
        let slow = (2..2 + accounts).flat_map(|other| [CallerId(other); 50]).map(|other| {
            let rendering = async { tokio::time::sleep(Duration::from_millis(700)).await };
            tokenizer.ordinary.run(other.into(), rendering)
        });
        let ask = async {
            tokio::time::sleep(after).await;
            let chat = Chat::new(vec![Message::new(Role::User, "Are you open?")]);
            let began = Instant::now();
            tokenizer.prepare(OpenStream::new(StreamId(0), CallerId(1), chat)).await.unwrap();
            began.elapsed()
        };
        tokio::join!(futures::future::join_all(slow), ask).1
    }

    #[tokio::test(start_paused = true)]
    async fn short_prompts_that_are_slow_to_render_do_not_delay_another_accounts() {
        assert_eq!(wait_beside_slow_prompts(1, Duration::from_millis(10)).await, Duration::ZERO);
        assert_eq!(wait_beside_slow_prompts(8, Duration::from_secs(10)).await, Duration::ZERO);
    }

    /// Bug 176.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "it waited for other accounts' prompts")]
    async fn the_first_slow_prompts_of_a_few_accounts_do_not_delay_another_accounts() {
        let wait = wait_beside_slow_prompts(4, Duration::from_millis(10)).await;
        assert!(wait.is_zero(), "it waited for other accounts' prompts, for {wait:?}");
    }

    /// Has `caller` render a short prompt for each of `millis`, one after another.
    async fn render(tokenizer: &RequestTokenizer, caller: u64, millis: impl Iterator<Item = u64>) {
        for millis in millis {
            let rendering = async { tokio::time::sleep(Duration::from_millis(millis)).await };
            tokenizer.ordinary.run(CallerId(caller).into(), rendering).await.unwrap();
        }
    }

    /// The longest wait of caller 1's quick prompts, once four accounts have for some time been
    /// sending prompts that take each of `millis` in turn.
    async fn longest_wait_beside(tokenizer: &RequestTokenizer, millis: &[u64]) -> Duration {
        let prompts = || millis.iter().copied().cycle().take(40);
        let flood = (2..6).flat_map(|other| [other; 2]).map(|it| render(tokenizer, it, prompts()));
        let ask = async {
            tokio::time::sleep(Duration::from_secs(15)).await;
            let mut longest = Duration::ZERO;
            for _ in 0..100 {
                let began = Instant::now();
                tokenizer.ordinary.run(CallerId(1).into(), async {}).await.unwrap();
                longest = longest.max(began.elapsed());
                tokio::time::sleep(Duration::from_millis(130)).await;
            }
            longest
        };
        tokio::join!(futures::future::join_all(flood), ask).1
    }

    #[tokio::test(start_paused = true)]
    async fn quick_prompts_between_slow_ones_do_not_let_them_delay_another_accounts() {
        let tokenizer = &new_tokenizer(Tokenizing::Inline);
        assert_eq!(longest_wait_beside(tokenizer, &[700, 1, 1]).await, Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn one_slow_prompt_does_not_keep_an_account_behind_the_slow_prompts_of_others() {
        let tokenizer = &new_tokenizer(Tokenizing::Inline);
        render(tokenizer, 1, [700, 1].into_iter()).await;
        assert_eq!(longest_wait_beside(tokenizer, &[700]).await, Duration::ZERO);
    }

    /// Asks for a new schema as caller 1, while each of `others` has trials that take five seconds.
    async fn ask_during_slow_trials(
        tokenizer: &Arc<RequestTokenizer>,
        others: impl Iterator<Item = CallerId>,
    ) -> Option<Refusal> {
        let chat = Chat {
            json_schema: Some(r#"{"type": "object"}"#.into()),
            ..Chat::new(vec![Message::new(Role::User, "Describe a loan.")])
        };
        let opening = OpenStream::new(StreamId(0), CallerId(1), chat);
        let slow_trials = others.flat_map(|other| [other; TRIALS_PER_ACCOUNT]).map(|other| {
            tokenizer.trials.run(other.into(), tokio::time::sleep(Duration::from_secs(5)))
        });
        let ask = timeout(Duration::from_secs(2), tokenizer.prepare(opening));
        let (_, answer) = tokio::join!(futures::future::join_all(slow_trials), ask);
        answer.unwrap().err()
    }

    #[tokio::test(start_paused = true)]
    async fn a_schema_with_no_verdict_in_time_is_told_to_retry_and_is_served_then() {
        let tokenizer = &new_tokenizer(Tokenizing::Inline);
        let own = [CallerId(1)].into_iter();
        assert_eq!(ask_during_slow_trials(tokenizer, own).await, Some(UNTRIED));
        assert_eq!(ask_during_slow_trials(tokenizer, std::iter::empty()).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_schema_does_not_wait_for_the_trials_of_a_hundred_other_accounts() {
        let tokenizer = &new_tokenizer(Tokenizing::Inline);
        assert_eq!(ask_during_slow_trials(tokenizer, (2..102).map(CallerId)).await, None);
    }

    #[tokio::test]
    async fn a_schema_that_has_passed_its_trial_is_new_to_another_caller_or_salt() {
        let tokenizer = &new_tokenizer(Tokenizing::OnThreads);
        let chat = Chat {
            json_schema: Some(r#"{"const": "Ann Onymous"}"#.into()),
            ..Chat::new(vec![Message::new(Role::User, "Who has the atlas?")])
        };
        let opening = |caller| OpenStream::new(StreamId(0), CallerId(caller), chat.clone());
        let (request, _) = tokenizer.tokenize(opening(1).into()).await.unwrap();
        let deadline = Instant::now() + Duration::from_secs(3600);
        tokenizer.try_grammar(opening(1).into(), request.clone(), deadline).await.unwrap();
        let salted = OpenStream { cache_salt: Some("salt".into()), ..opening(1) };
        let is_new = |it| request.needs_trial(StreamRequest::scope_of(&it), tokenizer.vocabulary());
        assert_eq!([opening(1), opening(2), salted].map(is_new), [false, true, true]);
    }

    #[test]
    fn only_the_operators_system_prompt_is_common_and_a_salt_keeps_even_that_apart() {
        let tokenizer = Weights::built_in().tokenizer();
        let common = |question: &str, operator_prompt, cache_salt| {
            let system = Message::new(Role::System, "We close at eight. ".repeat(9));
            let chat = Chat::new(vec![system, Message::new(Role::User, question)]);
            let prompt = tokenizer.encode_chat(&chat.messages);
            let usual = OpenStream::new(StreamId(0), CallerId::of_patron(1), chat);
            let opening = OpenStream { operator_prompt, cache_salt, ..usual };
            prompt[..common_tokens(&opening, &prompt, &*tokenizer) as usize].to_vec()
        };
        let shared = common("Where is the atlas?", true, None);
        assert!(shared.len() > 30 && shared == common("Who wrote Emma?", true, None));
        assert_eq!(common("Who wrote Emma?", false, None), []);
        assert_eq!(common("Who wrote Emma?", true, Some("salt".into())), []);
    }

    #[test]
    fn an_accounts_patrons_have_one_share_of_the_queue_between_them() {
        assert_eq!(with_all_offered_first(served_first((0..200).map(CallerId::of_patron))), 1);
    }
}
