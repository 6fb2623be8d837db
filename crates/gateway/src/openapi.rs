//! The OpenAPI document, generated from the handlers and their types.

use std::sync::LazyLock;

use axum::http::header;
use axum::response::IntoResponse;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{self, Content, Ref, ResponseBuilder};
use utoipa::{Modify, OpenApi};

use crate::health;
use crate::openai::error::ErrorBody;
use crate::openai::{chat, models, responses, tokenize};

/// This document.
#[utoipa::path(get, path = "/openapi.json", security(()), responses((status = OK, body = Value)))]
pub(crate) async fn openapi() -> impl IntoResponse {
    static TEXT: LazyLock<String> =
        LazyLock::new(|| Document::openapi().to_json().expect("it is plain data"));
    ([(header::CONTENT_TYPE, "application/json")], TEXT.as_str())
}

#[derive(OpenApi)]
#[openapi(
    info(title = "draftmesh", description = "OpenAI's APIs for text. The schema of a \
        `text/event-stream` is that of each event's data."),
    paths(
        health::health, openapi, models::list, models::retrieve_model, chat::complete,
        chat::erase, chat::complete_text, chat::erase_text, responses::create, responses::retrieve,
        responses::cancel, responses::delete, responses::erase, tokenize::tokenize,
        tokenize::detokenize,
    ),
    components(schemas(ErrorBody)),
    security(("key" = [])),
    modifiers(&KeysAndErrors),
)]
pub(crate) struct Document;

struct KeysAndErrors;

impl Modify for KeysAndErrors {
    fn modify(&self, document: &mut openapi::OpenApi) {
        let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        document.components.get_or_insert_default().add_security_scheme("key", bearer);
        let error = ResponseBuilder::new()
            .description("An error. `param` names the field or header at fault.")
            .content("application/json", Content::new(Some(Ref::from_schema_name("ErrorBody"))))
            .build();
        let paths = document.paths.paths.values_mut();
        for operation in paths.flat_map(|it| [&mut it.get, &mut it.post, &mut it.delete]).flatten()
        {
            operation.tags = None;
            operation.responses.responses.insert("default".into(), error.clone().into());
        }
    }
}
