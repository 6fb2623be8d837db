//! The paths that a gateway answers, and who may use them.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, Uri};
use axum::middleware::{from_fn, from_fn_with_state, map_response_with_state};
use axum::response::Response;
use axum::routing::{MethodRouter, delete, get, post};

use crate::health::health;
use crate::http::error::ApiError;
use crate::http::{reply_tag, request_id};
use crate::metrics::Metrics;
use crate::openai::{chat, embeddings, rerank, responses, tokenize};
use crate::openapi::openapi;
use crate::request::attachments::TEXT_ONLY;
use crate::request::body;
use crate::service::Randomness;
use crate::settings::Settings;
use crate::state::Gateway;
use crate::{admin, anthropic, cors, keep_alive, models, pages};

/// The paths of the API. Tests check that the OpenAPI document describes each path and its answers.
fn documented() -> Vec<(&'static str, MethodRouter<Arc<Gateway>>)> {
    vec![
        ("/health", get(health)),
        ("/openapi.json", get(openapi)),
        ("/v1/models", get(models::list)),
        ("/v1/models/{*name}", get(models::retrieve_model)),
        ("/v1/chat/completions", post(chat::complete).delete(chat::erase)),
        ("/v1/completions", post(chat::complete_text).delete(chat::erase_text)),
        ("/v1/responses", post(responses::create).delete(responses::erase)),
        ("/v1/responses/{id}", get(responses::retrieve).delete(responses::delete)),
        ("/v1/responses/{id}/cancel", post(responses::cancel)),
        ("/v1/messages", post(anthropic::create_message).delete(anthropic::erase_message)),
        ("/v1/messages/count_tokens", post(anthropic::count_tokens)),
        ("/v1/embeddings", post(embeddings::embed)),
        ("/v1/rerank", post(rerank::rerank)),
        ("/tokenize", post(tokenize::tokenize)),
        ("/detokenize", post(tokenize::detokenize)),
    ]
}

pub(crate) fn router(gateway: Arc<Gateway>, metrics: Arc<Metrics>, settings: &Settings) -> Router {
    let route = |router: Router<_>, (path, methods)| router.route(path, methods);
    let with_common_layers = |router: Router<_>| {
        router
            .method_not_allowed_fallback(wrong_method)
            .layer(from_fn(reply_tag::check))
            .layer(from_fn(anthropic::error::reshape))
            .layer(from_fn(body::drain_unread))
            .layer(map_response_with_state(metrics.clone(), count))
            .layer(from_fn_with_state(gateway.clone(), admin::usage::count))
            .layer(from_fn(request_id::log))
    };
    // Cohere's clients and vLLM's also use these paths.
    let aliases = ["/v2/rerank", "/rerank"].map(|path| (path, post(rerank::rerank)));
    // Keep-alives go outside those layers, which must see the real answer and its status.
    let mut api =
        with_common_layers(documented().into_iter().chain(aliases).fold(Router::new(), route))
            .layer(from_fn(keep_alive::while_waiting))
            .layer(from_fn_with_state(gateway.clone(), keep_alive::cut_off::report))
            .layer(from_fn(keep_alive::cut_guard::add));
    if !settings.allowed_origins.is_empty() {
        api = api.layer(cors::layer(settings.allowed_origins.clone()));
    }
    let others = Router::new()
        .route("/operator/status", get(admin::status))
        .route("/operator/history", get(admin::history))
        .route(
            "/operator/keys",
            get(admin::keys::list).post(admin::keys::add).delete(admin::keys::revoke_named),
        )
        .route("/operator/keys/{name}", delete(admin::keys::revoke))
        .route("/operator/usage", get(admin::daily_totals::read))
        .route(
            "/operator/terminals",
            get(admin::terminals::as_json).delete(admin::terminals::forget),
        )
        .route("/operator/terminals.csv", get(admin::terminals::as_csv))
        .route("/operator/page", get(admin::page::read).put(admin::page::replace))
        .route(
            "/operator/documents",
            get(admin::documents::read).put(admin::documents::add).delete(admin::documents::remove),
        )
        .merge(pages::router())
        // Without this route, `compact` would be taken for a response's id, and clients that test
        // for the endpoint would get 405 and not 404.
        .route("/v1/responses/compact", post(unknown_path))
        .fallback(unknown_path);
    // Requests' ids are drawn apart from streams' ids, so that a health check changes no simulated stream.
    let randomness = Arc::new(Randomness::new(settings.seed.map(|seed| !seed)));
    let all = with_common_layers(others).merge(api);
    all.layer(from_fn_with_state(randomness, request_id::assign)).with_state(gateway)
}

async fn wrong_method() -> ApiError {
    let message = "this path does not take that method";
    ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", message)
}

async fn unknown_path(uri: Uri) -> ApiError {
    let message = match uri.path().split('/').nth(2) {
        Some(api @ ("images" | "audio" | "videos" | "files" | "uploads")) => {
            format!("the {api} API is not supported: {TEXT_ONLY}")
        }
        _ => "there is no such path; GET /openapi.json lists them".to_owned(),
    };
    ApiError::new(StatusCode::NOT_FOUND, "unknown_url", message)
}

async fn count(State(metrics): State<Arc<Metrics>>, response: Response) -> Response {
    metrics.responses.get_or_create(&[("status", response.status().as_u16())]).inc();
    response
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use utoipa::OpenApi;

    use super::*;
    use crate::openapi::Document;

    #[test]
    fn the_openapi_document_lists_exactly_the_paths_of_the_api() {
        let listed: BTreeSet<_> = Document::openapi().paths.paths.into_keys().collect();
        assert_eq!(listed, documented().iter().map(|(path, _)| path.replace('*', "")).collect());
    }
}
