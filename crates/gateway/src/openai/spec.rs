//! The OpenAPI document, generated from the handlers and their types.

use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{self, AllOfBuilder, Content, Ref, RefOr, ResponseBuilder, Schema};
use utoipa::{Modify, OpenApi, PartialSchema, ToSchema};

use super::chat::request::{ChatParams, CompletionParams, OutputParams};
use super::error::ErrorBody;
use super::request::CommonParams;
use super::responses::request::ResponseParams;
use super::tools::ToolParams;
use super::{chat, models, responses, tokenize};
use crate::routes;

#[derive(OpenApi)]
#[openapi(
    info(title = "draftmesh", description = "OpenAI's APIs for text. The schema of a \
        `text/event-stream` is that of each event's data."),
    paths(
        routes::health, routes::openapi, models::list, models::retrieve_model, chat::complete,
        chat::erase, chat::complete_text, chat::erase_text, responses::create, responses::retrieve,
        responses::cancel, responses::delete, tokenize::tokenize, tokenize::detokenize,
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

/// Describes a body that is read as each of several types.
macro_rules! all_of {
    ($name:ident: $($part:ty),+) => {
        pub(crate) struct $name;

        impl PartialSchema for $name {
            fn schema() -> RefOr<Schema> {
                Schema::AllOf(AllOfBuilder::new()$(.item(<$part>::schema()))+.build()).into()
            }
        }

        impl ToSchema for $name {
            fn schemas(schemas: &mut Vec<(String, RefOr<Schema>)>) {
                $(<$part>::schemas(schemas);)+
            }
        }
    };
}

all_of!(ChatCompletionRequest: CommonParams, OutputParams, ToolParams, ChatParams);
all_of!(CompletionRequest: CommonParams, OutputParams, CompletionParams);
all_of!(ResponseRequest: CommonParams, ToolParams, ResponseParams);
