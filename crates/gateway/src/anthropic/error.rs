//! Errors, in the shape that Anthropic's clients read.

use axum::Json;
use axum::extract::Request;
use axum::http::header;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use model::Overflow;
use serde::Serialize;
use serde_json::json;
use utoipa::ToSchema;

use crate::http::clients::{is_anthropics_client, is_anthropics_path};
use crate::http::error::{ApiError, ErrorDetails};

/// An error in Anthropic's form, which also has OpenAI's `param` and `code`.
#[derive(Serialize, ToSchema)]
pub(crate) struct AnthropicError {
    r#type: &'static str,
    error: ErrorDetails,
}

/// Rewrites any error for such a path or client, including one that came before the handler ran.
pub(crate) async fn reshape(request: Request, route: Next) -> Response {
    let applies =
        is_anthropics_path(request.uri().path()) || is_anthropics_client(request.headers());
    let mut response = route.run(request).await;
    if let Some(error) = response.extensions_mut().remove::<ApiError>().filter(|_| applies) {
        let body = Json(AnthropicError { r#type: "error", error: details(&error) });
        *response.body_mut() = body.into_response().into_body();
        response.headers_mut().remove(header::CONTENT_LENGTH);
    }
    response
}

pub(super) fn details(error: &ApiError) -> ErrorDetails {
    let mut details = error.body().error;
    details.r#type = match error.status().as_u16() {
        401 => "authentication_error",
        404 | 410 => "not_found_error",
        413 => "request_too_large",
        429 => "rate_limit_error",
        503 => "overloaded_error",
        500.. => "api_error",
        _ => "invalid_request_error",
    };
    // These clients show only the message, so it must name the field.
    if let Some(field) = details.param.as_ref().map(|field| format!("`{field}`"))
        && !details.message.contains(&field)
    {
        details.message = format!("{field}: {}", details.message);
    }
    // They recognise this error by Anthropic's words, and shorten the conversation by its numbers.
    if details.code == "context_length_exceeded"
        && let Some(Overflow { context_tokens, prompt_tokens }) = Overflow::read(&details.message)
    {
        let longest = context_tokens.saturating_sub(1);
        details.message = format!("prompt is too long: {prompt_tokens} tokens > {longest} maximum");
    }
    // Their tool runner asks for a thread by itself. Told this, it sends whole conversations instead.
    if details.param.as_deref() == Some("thread") {
        details.details = Some(json!({"error_code": "thread_unsupported_request"}));
    }
    details
}
