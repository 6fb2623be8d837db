//! The OpenAPI document, generated from the handlers and their types.

use std::sync::LazyLock;

use axum::http::header;
use axum::response::IntoResponse;
use utoipa::openapi::security::{ApiKey, ApiKeyValue, Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{self, Content, Ref, ResponseBuilder};
use utoipa::{Modify, OpenApi};

use crate::anthropic::error::AnthropicError;
use crate::http::clients::is_anthropics_path;
use crate::http::error::ErrorBody;
use crate::http::headers::API_KEY;
use crate::openai::{chat, embeddings, rerank, responses, tokenize};
use crate::{anthropic, health, models};

/// This document.
#[utoipa::path(get, path = "/openapi.json", security(()), responses((status = OK, body = Value)))]
pub(crate) async fn openapi() -> impl IntoResponse {
    static TEXT: LazyLock<String> =
        LazyLock::new(|| Document::openapi().to_json().expect("it is plain data"));
    ([(header::CONTENT_TYPE, "application/json")], TEXT.as_str())
}

#[derive(OpenApi)]
#[openapi(
    info(title = "draftmesh", description = "OpenAI's and Anthropic's APIs for text. The schema of a \
        `text/event-stream` is that of each event's data."),
    paths(
        health::health, openapi, models::list, models::retrieve_model, chat::complete,
        chat::erase, chat::complete_text, chat::erase_text, responses::create, responses::retrieve,
        responses::cancel, responses::delete, responses::erase, tokenize::tokenize,
        tokenize::detokenize, anthropic::create_message, anthropic::erase_message,
        anthropic::count_tokens, embeddings::embed, rerank::rerank,
    ),
    components(schemas(ErrorBody, AnthropicError)),
    security(("key" = []), ("x-api-key" = [])),
    modifiers(&KeysAndErrors),
)]
pub(crate) struct Document;

struct KeysAndErrors;

impl Modify for KeysAndErrors {
    fn modify(&self, document: &mut openapi::OpenApi) {
        let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        let header = SecurityScheme::ApiKey(ApiKey::Header(ApiKeyValue::new(API_KEY)));
        let components = document.components.get_or_insert_default();
        components.add_security_schemes_from_iter([("key", bearer), (API_KEY, header)]);
        for (path, methods) in &mut document.paths.paths {
            let schema = if is_anthropics_path(path) { "AnthropicError" } else { "ErrorBody" };
            let error = ResponseBuilder::new()
                .description("An error. `param` names the field or header at fault.")
                .content("application/json", Content::new(Some(Ref::from_schema_name(schema))))
                .build();
            for operation in
                [&mut methods.get, &mut methods.post, &mut methods.delete].into_iter().flatten()
            {
                operation.tags = None;
                operation.responses.responses.insert("default".into(), error.clone().into());
            }
        }
    }
}
