//! Has an anchor turn a text into tokens or back, for any API.

use model::{Chat, PromptForm};
use protocol::StreamId;
use protocol::serving::{OpenStream, Refusal, Tokenized, TokenizerTask};

use crate::auth::Caller;
use crate::documents::ground;
use crate::http::error::ApiError;
use crate::opening::add_system_prompt;
use crate::state::{ANY_MODEL, Gateway};

/// The memory that the answer takes for each token. Before a text is tokenized, each of its bytes
/// is assumed to be a token.
const ANSWER_BYTES_PER_TOKEN: usize = 16;
/// The same for each byte that the anchor sent. A text is held twice, and written twice as JSON, in
/// which a byte can take six.
const ANSWER_BYTES_PER_SENT_BYTE: usize = 14;

/// Has an anchor of `model` run its tokenizer, at the caller's expense.
pub(crate) async fn run(
    gateway: &Gateway,
    caller: &Caller,
    model: Option<String>,
    task: TokenizerTask,
) -> Result<Tokenized, ApiError> {
    gateway.catch_up_for(caller.id).await?;
    let model = model.filter(|name| name != ANY_MODEL);
    let task = match task {
        TokenizerTask::Encode(chat) => {
            TokenizerTask::Encode(Box::new(as_served(gateway, caller, &model, *chat).await?))
        }
        decoding => decoding,
    };
    caller.permit.reserve_memory(match &task {
        TokenizerTask::Encode(chat) => ANSWER_BYTES_PER_TOKEN * protocol::encoded_len(chat),
        TokenizerTask::Decode(tokens) => ANSWER_BYTES_PER_TOKEN * tokens.len(),
    })?;
    // The answer may be far larger than the request, so it is paid for like a stored response: under
    // a turn, and in a task of its own, which goes on if the client hangs up.
    let turn = caller.permit.turn_at_ledger().await?;
    let (service, permit) = (gateway.service.clone(), caller.permit.clone());
    let asking = tokio::spawn(async move {
        let _turn = turn;
        let answer = service.tokenize(permit.account(), model.as_deref(), task).await?;
        let bytes = protocol::encoded_len(&answer);
        permit.pay_for_read(bytes).await?;
        permit.reserve_memory(ANSWER_BYTES_PER_SENT_BYTE * bytes).map(|()| answer)
    });
    let answer = asking.await.unwrap_or_else(|_| Err(Refusal::Unavailable.into()));
    // The ledger has no part in this, but the anchor has sent its keys before its answer.
    gateway.check_key(caller.id).and(answer)
}

/// `chat` with the system prompt and the passages that it would get, if the caller asks for the page's assistant.
async fn as_served(
    gateway: &Gateway,
    caller: &Caller,
    model: &Option<String>,
    mut chat: Chat,
) -> Result<Chat, ApiError> {
    let is_chat = chat.form == PromptForm::Templated;
    let Some(page) = caller.page.as_ref().filter(|_| is_chat) else { return Ok(chat) };
    if !page.system_prompt().is_empty() {
        add_system_prompt(&mut chat, page.system_prompt())?;
    }
    let (account, model) = (caller.permit.account(), model.clone());
    let mut request =
        OpenStream { account, model, ..OpenStream::new(StreamId(0), caller.id, chat) };
    ground(&gateway.documents, page, caller.wants_search, &mut request).await?;
    Ok(request.grounded_chat())
}
