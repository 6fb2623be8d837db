//! Who waits for whom at the tokenizer.

use std::sync::OnceLock;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use model::{Fingerprint, Grammars, PromptOptions, ReplyFormat, Tool, ToolCall, Vocabulary};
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

#[tokio::test(start_paused = true)]
async fn the_first_slow_prompts_of_a_few_accounts_do_not_delay_another_accounts() {
    let wait = wait_beside_slow_prompts(4, Duration::from_millis(10)).await;
    assert!(wait.is_zero(), "it waited for other accounts' prompts, for {wait:?}");
}

/// The stand-in's tokenizer, with a template on which "Wait" is slow: it takes until `gate` is opened.
struct SlowTemplate {
    inner: Arc<dyn Tokenizer>,
    gate: OnceLock<()>,
}

impl Vocabulary for SlowTemplate {
    fn bytes(&self, token: Token) -> &[u8] {
        self.inner.bytes(token)
    }

    fn end_of_reply(&self) -> Token {
        self.inner.end_of_reply()
    }

    fn vocabulary_size(&self) -> u32 {
        self.inner.vocabulary_size()
    }

    fn grammars(&self) -> &dyn Grammars {
        self.inner.grammars()
    }
}

impl Tokenizer for SlowTemplate {
    fn encode_prompt(
        &self,
        messages: &[Message],
        options: &PromptOptions,
    ) -> Result<(Vec<Token>, ReplyFormat), Unservable> {
        if messages[0].content == "Wait" {
            if options.must_be_quick {
                let (field, message) = ("messages", String::new());
                return Err(Unservable {
                    field,
                    message,
                    exceeds_context: false,
                    is_temporary: false,
                    is_slow: true,
                });
            }
            self.gate.wait();
        }
        self.inner.encode_prompt(messages, options)
    }

    fn encode_text(&self, text: &str) -> Vec<Token> {
        self.inner.encode_text(text)
    }

    fn fingerprint(&self) -> Fingerprint {
        self.inner.fingerprint()
    }
}

#[tokio::test]
async fn an_ordinary_prompt_is_served_before_any_slow_one_ends_and_then_all_those_are() {
    let template =
        Arc::new(SlowTemplate { inner: Weights::built_in().tokenizer(), gate: OnceLock::new() });
    let tokenizer =
        &Arc::new(RequestTokenizer::new(template.clone(), 1 << 16, Tokenizing::OnThreads));
    let ask = async |caller, text| {
        let chat = Chat::new(vec![Message::new(Role::User, text)]);
        tokenizer.run(CallerId(caller).into(), TokenizerTask::Encode(chat.clone().into())).await?;
        tokenizer.prepare(OpenStream::new(StreamId(0), CallerId(caller), chat)).await
    };
    // One account has 400 clients, and a hundred others have one each.
    let slow = [1; 400].into_iter().chain(2..102).map(|caller| ask(caller, "Wait"));
    let ordinary = async {
        let both = async { tokio::try_join!(ask(1, "Hello"), ask(102, "Hello")) };
        let answers = timeout(Duration::from_secs(60), both).await;
        template.gate.set(()).unwrap();
        answers
    };
    let (slow, ordinary) = tokio::join!(futures::future::join_all(slow), ordinary);
    ordinary.expect("it waited for slow prompts").unwrap();
    assert!(slow.iter().all(Result::is_ok));
}

/// How long `asking` takes, while thirty accounts have renderings of 0.5 s in `queue`.
async fn wait_behind_thirty(queue: &FairQueue, asking: impl Future) -> Duration {
    let rendering = || async { tokio::time::sleep(Duration::from_millis(500)).await };
    let others = (2..32).map(|other| queue.run(CallerId(other).into(), rendering()));
    let ask = async {
        tokio::time::sleep(Duration::from_millis(10)).await;
        let began = Instant::now();
        asking.await;
        began.elapsed()
    };
    tokio::join!(futures::future::join_all(others), ask).1
}

/// Bug 176.
#[tokio::test(start_paused = true)]
async fn an_ordinary_long_prompt_does_not_wait_for_the_slow_long_prompts_of_other_accounts() {
    let tokenizer = &new_tokenizer(Tokenizing::Inline);
    let asking = async { tokenizer.prepare(long_prompt(CallerId(1))).await.unwrap() };
    let wait = wait_behind_thirty(&tokenizer.long, asking).await;
    assert!(wait.is_zero(), "it waited for other accounts' prompts, for {wait:?}");
}

/// Bug 176.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it waited for other accounts' prompts")]
async fn a_very_long_prompt_does_not_wait_for_the_slow_long_prompts_of_other_accounts() {
    let tokenizer = &new_tokenizer(Tokenizing::Inline);
    let asking = tokenizer.in_turn(CallerId(1).into(), VERY_LONG_BYTES + 1, |_| Ok(()));
    let wait = wait_behind_thirty(&tokenizer.long, asking).await;
    assert!(wait.is_zero(), "it waited for other accounts' prompts, for {wait:?}");
}

/// Bug 176.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it waited for other accounts' prompts")]
async fn a_slow_prompt_does_not_wait_for_the_slow_prompts_of_other_accounts() {
    let tokenizer = &new_tokenizer(Tokenizing::Inline);
    let work = |must_be_quick| if must_be_quick { Err(Failure::Slow) } else { Ok(()) };
    let asking = async { tokenizer.in_turn(CallerId(1).into(), 0, work).await.unwrap() };
    let wait = wait_behind_thirty(&tokenizer.slow, asking).await;
    assert!(wait.is_zero(), "it waited for other accounts' prompts, for {wait:?}");
}

/// Bug 176. A first try is limited in CPU time, so on a busy machine it can hold its thread for long.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it waited for other accounts' prompts")]
async fn a_short_prompt_does_not_wait_for_the_slow_first_tries_of_many_accounts() {
    let tokenizer = &new_tokenizer(Tokenizing::Inline);
    let asking = async { tokenizer.in_turn(CallerId(1).into(), 0, |_| Ok(())).await.unwrap() };
    let wait = wait_behind_thirty(&tokenizer.ordinary, asking).await;
    assert!(wait.is_zero(), "it waited for other accounts' prompts, for {wait:?}");
}

/// Bug 176. Caller 1 is marked as costly in the first queue, as a pause of the machine can cause.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "beside 150 ms")]
async fn a_quick_prompt_waits_for_two_renderings_at_most_once_the_slow_accounts_have_had_a_turn() {
    let RequestTokenizer { ordinary, ordinary_long, slow, long, .. } =
        &*new_tokenizer(Tokenizing::Inline);
    for (queue, millis) in
        [(ordinary, 150), (ordinary, 500), (ordinary_long, 150), (slow, 500), (long, 500)]
    {
        let render = async |caller, millis| {
            let rendering = async { tokio::time::sleep(Duration::from_millis(millis)).await };
            queue.run(CallerId(caller).into(), rendering).await.unwrap();
        };
        for millis in [700, 1, 700] {
            render(1, millis).await;
        }
        let flood = futures::future::join_all((2..60).map(async |other| {
            loop {
                render(other, millis).await;
            }
        }));
        let ask = async {
            tokio::time::sleep(Duration::from_secs(45)).await;
            for _ in 0..10 {
                let began = Instant::now();
                render(1, 1).await;
                let wait = began.elapsed();
                assert!(
                    wait <= Duration::from_millis(2 * millis + 1),
                    "{wait:?} beside {millis} ms"
                );
                tokio::time::sleep(Duration::from_millis(730)).await;
            }
        };
        tokio::select! { _ = flood => {}, () = ask => {} }
    }
}

/// Bugs 359 and 377. The first eleven accounts have ordinary prompts, and the others are new.
#[tokio::test(start_paused = true)]
async fn the_slow_prompts_of_new_accounts_do_not_pass_an_ordinary_one_that_came_first() {
    for ordinary_millis in [20, 100] {
        let queue = &new_tokenizer(Tokenizing::Inline).long;
        let wait = async |caller| {
            let began = Instant::now();
            let rendering = async {
                let wait = began.elapsed();
                let millis = if caller <= 11 { ordinary_millis } else { 300 };
                tokio::time::sleep(Duration::from_millis(millis)).await;
                wait
            };
            queue.run(CallerId(caller).into(), rendering).await.unwrap()
        };
        let without_slow_ones = futures::future::join_all((1..=11).map(wait)).await;
        assert_eq!(futures::future::join_all((1..=30).map(wait)).await[..11], without_slow_ones);
    }
}

/// Bug 360.
#[test]
fn a_chat_is_not_taken_for_slow_because_it_holds_a_long_list() {
    let tokenizer = Weights::built_in().tokenizer();
    let json = format!(r#"{{"examples": [{}0]}}"#, "7,".repeat(5000));
    let hello = || Chat::new(vec![Message::new(Role::User, "Hello")]);
    let [mut with_schema, mut with_tool, mut with_call] = [(); 3].map(|()| hello());
    let (id, name, description) = (String::new(), String::from("find"), String::new());
    with_schema.json_schema = Some(json.clone());
    with_tool.tools.offered.push(Tool {
        name: name.clone(),
        description,
        parameters: json.clone(),
    });
    with_call.messages[0].tool_calls.push(ToolCall { id, name, arguments: json });
    for chat in [with_schema, with_tool, with_call] {
        let prompt = chat.prompt(&*tokenizer).unwrap();
        assert_eq!(Chat { must_be_quick: true, ..chat }.prompt(&*tokenizer), Ok(prompt));
    }
}

/// How many are refused, if one account sends `chat` to `/tokenize` once more than it has places for
/// long prompts, and then does the same with completions.
fn refusals_of_33(chat: Chat) -> [usize; 2] {
    let tokenizer = &new_tokenizer(Tokenizing::OnThreads);
    let task = TokenizerTask::Encode(chat.clone().into());
    let opening = OpenStream::new(StreamId(0), CallerId(1), chat);
    assert!(protocol::encoded_len(&opening) < LONG_BYTES);
    [true, false].map(|only_tokenizes| {
        let ask = async || match only_tokenizes {
            true => tokenizer.run(CallerId(1).into(), task.clone()).await.err(),
            false => tokenizer.prepare(opening.clone()).await.err(),
        };
        let flood: FuturesUnordered<_> = (0..33).map(|_| ask()).collect();
        let refusals: Vec<_> = with_all_offered_first(flood.collect());
        refusals.iter().filter(|it| **it == Some(BUSY)).count()
    })
}

/// Bug 249. An empty message is sent as four bytes, and held as twenty times as many.
#[test]
fn chats_of_many_empty_messages_take_the_places_of_long_prompts() {
    let chat = Chat::new(vec![Message::new(Role::User, ""); LONG_BYTES / 5]);
    assert_eq!(refusals_of_33(chat), [1, 1]);
}

/// Bug 250.
#[test]
fn chats_of_many_empty_tool_calls_take_the_places_of_long_prompts() {
    let (id, name, arguments) = Default::default();
    let tool_calls = vec![ToolCall { id, name, arguments }; LONG_BYTES / 32];
    let chat = Chat::new(vec![Message { tool_calls, ..Message::new(Role::Assistant, "") }]);
    assert_eq!(refusals_of_33(chat), [1, 1]);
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
    let (request, ..) = tokenizer.tokenize(opening(1).into()).await.unwrap();
    let deadline = Instant::now() + Duration::from_secs(3600);
    tokenizer.try_grammar(opening(1).into(), request.clone(), deadline).await.unwrap();
    let salted = OpenStream { cache_salt: Some("salt".into()), ..opening(1) };
    let is_new = |it: OpenStream| {
        let mut request = request.clone();
        request.take_known_grammar(&chat, it.cache_scope(), &*tokenizer.tokenizer);
        request.needs_trial(&chat)
    };
    assert_eq!([opening(1), opening(2), salted].map(is_new), [false, true, true]);
}

#[tokio::test]
async fn a_keyword_that_fails_its_trial_is_left_out_every_time_unless_its_tool_is_strict() {
    let tokenizer = &new_tokenizer(Tokenizing::OnThreads);
    let mut chat = Chat::new(vec![Message::new(Role::User, "Who has the atlas?")]);
    let parameters = r##"{"properties": {"shelf": {"$ref": "#/gone"}}}"##.into();
    chat.tools.offered.push(Tool { name: "find".into(), description: String::new(), parameters });
    let opening = |chat: &Chat| OpenStream::new(StreamId(0), CallerId(1), chat.clone());
    let seed = ledger::fallback_seed(StreamId(0));
    let alone = chat.prepare(&*tokenizer.tokenizer, 1 << 16, seed).unwrap();
    assert!(!alone.processors.grammar.as_ref().unwrap().contains("gone"));
    let expected = StreamRequest::new(&opening(&chat), alone, 0);
    for _ in 0..2 {
        assert_eq!(tokenizer.prepare(opening(&chat)).await.unwrap(), expected);
    }
    chat.tools.strict.push("find".into());
    assert!(matches!(tokenizer.prepare(opening(&chat)).await, Err(Refusal::Invalid { .. })));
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

#[tokio::test]
async fn a_chat_that_asks_for_truncation_is_counted_as_the_model_would_read_it() {
    let tokenizer = new_tokenizer(Tokenizing::Inline);
    let messages = vec![Message::new(Role::User, "book ".repeat(1000)); 71];
    let chat = Chat { truncates: true, ..Chat::new(messages) };
    let counted = tokenizer.run(AccountId(1), TokenizerTask::Encode(Box::new(chat.clone()))).await;
    let opening = Arc::new(OpenStream::new(StreamId(0), CallerId(1), chat));
    let (request, _, dropped_messages) = tokenizer.tokenize(opening).await.unwrap();
    assert!(dropped_messages > 0 && counted.unwrap().tokens == request.prompt);
}
