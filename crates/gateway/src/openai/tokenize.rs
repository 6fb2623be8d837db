//! `/tokenize` and `/detokenize`. They accept and return the field names of both vLLM and
//! llama.cpp.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use model::{Chat, Message, PromptForm, Role, Token};
use protocol::serving::{Tokenized, TokenizerTask};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::chat::request::read_chat;
use crate::auth::Caller;
use crate::http::error::{ApiError, missing};
use crate::request::json::{self, Whole};
use crate::request::unsupported::{IN_TOKENIZING, WITH_A_TEXT, refuse};
use crate::state::Gateway;
use crate::tokenizing;

/// A text, or else the `messages` and `tools` of a chat completion.
#[derive(Deserialize, ToSchema)]
pub(crate) struct TokenizeRequest {
    model: Option<String>,
    /// Tokenized as the prompt of a completion. Also called `content`.
    #[serde(alias = "content")]
    prompt: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct Tokens {
    #[schema(value_type = Vec<u32>)]
    tokens: Vec<Token>,
    count: usize,
    /// The length of the model's context.
    max_model_len: u32,
}

#[derive(Deserialize, ToSchema)]
pub(crate) struct DetokenizeRequest {
    model: Option<String>,
    #[schema(value_type = Vec<u32>)]
    tokens: Vec<Whole<u32>>,
}

/// The answer of `/detokenize`. It gives the same text under vLLM's name and llama.cpp's. Control
/// tokens add no text.
#[derive(Serialize, ToSchema)]
pub(crate) struct Text {
    prompt: String,
    content: String,
}

/// Turn a text or a conversation into the tokens of its prompt.
#[utoipa::path(post, path = "/tokenize", request_body = TokenizeRequest, responses((status = OK, body = Tokens)))]
pub(crate) async fn tokenize(
    State(gateway): State<Arc<Gateway>>,
    caller: Caller,
    body: Body,
) -> Result<Json<Tokens>, ApiError> {
    let body = json::receive(body, &caller.permit).await?;
    refuse(&body, IN_TOKENIZING)?;
    let TokenizeRequest { model, prompt } = json::read(&body)?;
    let chat = match prompt {
        Some(text) => {
            refuse(&body, WITH_A_TEXT)?;
            Chat { form: PromptForm::Text, ..Chat::new(vec![Message::new(Role::User, text)]) }
        }
        None if body.get("messages").is_some() => read_chat(&body)?.check_as_new()?.chat,
        None => return Err(missing("prompt")),
    };
    // The parsed JSON takes many times the memory of its text, and an anchor may take seconds.
    drop(body);
    let Tokenized { tokens, context_tokens, .. } =
        tokenizing::run(&gateway, &caller, model, TokenizerTask::Encode(Box::new(chat))).await?;
    Ok(Json(Tokens { count: tokens.len(), tokens, max_model_len: context_tokens }))
}

/// Turn tokens into text.
#[utoipa::path(post, path = "/detokenize", request_body = DetokenizeRequest, responses((status = OK, body = Text)))]
pub(crate) async fn detokenize(
    State(gateway): State<Arc<Gateway>>,
    caller: Caller,
    body: Body,
) -> Result<Json<Text>, ApiError> {
    let DetokenizeRequest { model, tokens } =
        json::read(&json::receive(body, &caller.permit).await?)?;
    let tokens = tokens.into_iter().map(|id| Token(id.0)).collect();
    let Tokenized { text, .. } =
        tokenizing::run(&gateway, &caller, model, TokenizerTask::Decode(tokens)).await?;
    Ok(Json(Text { prompt: text.clone(), content: text }))
}
