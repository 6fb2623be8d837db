//! Reading a request's body, within limits of size, time and memory.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;
use tokio::task::yield_now;
use tokio::time::timeout;

use crate::http::error::ApiError;
use crate::limits::memory::{self, JsonCost};
use crate::limits::quotas::Permit;
use crate::request::attachments::{self, TEXT_ONLY};

/// It has room for a prompt that fills the model's context, even with every character escaped.
pub(crate) const CONVERSATION: Size =
    Size { max_bytes: 512 << 10, field: "messages", advice: "shorten the conversation" };
/// It has room for LangChain's batches, which are of 1,000 texts of up to 4,000 characters.
pub(crate) const TEXTS: Size =
    Size { max_bytes: 4 << 20, field: "input", advice: "send fewer texts at a time" };
/// A file that an operator adds. Most of a large one is pictures, which are not kept.
const FILE: Size = Size {
    max_bytes: 16 << 20,
    field: "file",
    advice: "split the file, or save it without its pictures",
};
/// The same for a request to rerank.
pub(crate) const DOCUMENTS: Size = Size { field: "documents", ..TEXTS };
/// How much of a refused body is read and thrown away. If a socket is closed with bytes unread it
/// is reset, and the client never sees the error.
const MAX_DISCARDED_BYTES: usize = 32 << 20;
const TIME_LIMIT: Duration = Duration::from_secs(30);
/// How long a response is delayed in order to read a request body that its handler did not need.
const UNWANTED_TIME_LIMIT: Duration = Duration::from_secs(1);

/// The largest body of one kind, and what to tell a client that sends more.
#[derive(Clone, Copy)]
pub(crate) struct Size {
    max_bytes: usize,
    field: &'static str,
    advice: &'static str,
}

/// Reads and drops a body that the handler did not read, for example because it refused the key.
/// Otherwise hyper would close the connection without warning, and the client's next request on it
/// would fail.
pub(crate) async fn drain_unread(request: Request, route: Next) -> Response {
    if request.body().is_end_stream() {
        return route.run(request).await;
    }
    let (head, body) = request.into_parts();
    let untouched = Arc::new(Mutex::new(Some(body)));
    let lent = untouched.clone();
    let take = async move { lent.lock().await.take().unwrap_or_default().into_data_stream() };
    let on_demand = Body::from_stream(stream::once(take).flatten());
    let mut response = route.run(Request::from_parts(head, on_demand)).await;
    if let Some(body) = untouched.lock().await.take()
        && !matches!(timeout(UNWANTED_TIME_LIMIT, discard(body)).await, Ok(Ok(())))
    {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

async fn discard(body: Body) -> Result<(), axum::Error> {
    body.into_data_stream().try_for_each(async |_| Ok(())).await
}

/// Reads a whole body of JSON, and charges `permit` for holding and for parsing it.
pub(crate) async fn read(body: Body, size: Size, permit: &Permit) -> Result<Vec<u8>, ApiError> {
    let (mut cost, mut attachments) = (JsonCost::default(), attachments::Scanner::default());
    let price = |chunk: &[u8]| {
        attachments.scan(chunk);
        cost.of(chunk)
    };
    let bytes = collect(body, size, permit, price).await?;
    let bytes = bytes.ok_or_else(|| too_long(size, attachments.has_found_one))?;
    permit.charge_traffic(bytes.len())?;
    // The request may have arrived in a turn of its address. It is parsed in one of its account's.
    yield_now().await;
    Ok(bytes)
}

/// Reads a file that an operator adds. It is charged only for being held, since the sandbox parses it, one
/// file at a time.
pub(crate) async fn read_file(body: Body, permit: &Permit) -> Result<Vec<u8>, ApiError> {
    let file = collect(body, FILE, permit, |chunk| memory::for_text(chunk.len())).await?;
    let message = format!("it is larger than {} MiB; {}", FILE.max_bytes >> 20, FILE.advice);
    file.ok_or_else(|| payload_too_large(message, FILE.field))
}

/// `None` if the body is too long. `price` gives the memory to reserve for each of its chunks.
async fn collect(
    body: Body,
    size: Size,
    permit: &Permit,
    price: impl FnMut(&[u8]) -> usize,
) -> Result<Option<Vec<u8>>, ApiError> {
    timeout(TIME_LIMIT, collect_chunks(body, size, permit, price)).await.map_err(|_| {
        ApiError::new(StatusCode::REQUEST_TIMEOUT, "body_too_slow", "the body came too slowly")
    })?
}

async fn collect_chunks(
    body: Body,
    size: Size,
    permit: &Permit,
    mut price: impl FnMut(&[u8]) -> usize,
) -> Result<Option<Vec<u8>>, ApiError> {
    let mut chunks = body.into_data_stream();
    let (mut kept, mut length) = (Ok(Some(Vec::new())), 0);
    while length <= MAX_DISCARDED_BYTES
        && let Some(chunk) = chunks.next().await
    {
        let chunk = chunk.map_err(|_| {
            ApiError::new(StatusCode::BAD_REQUEST, "body_unreadable", "the body was cut short")
        })?;
        length += chunk.len();
        let memory = price(&chunk);
        kept = match kept {
            _ if length > size.max_bytes => Ok(None),
            Ok(Some(mut bytes)) => permit.reserve_memory(memory).map(|()| {
                bytes.extend_from_slice(&chunk);
                Some(bytes)
            }),
            refused => refused,
        };
    }
    kept
}

fn too_long(Size { max_bytes, field, advice }: Size, has_attachment: bool) -> ApiError {
    let message = match has_attachment {
        true => format!(
            "images, audio and files are not supported; {TEXT_ONLY}, of up to {max_bytes} bytes"
        ),
        false => format!("the body is longer than {max_bytes} bytes; {advice}"),
    };
    payload_too_large(message, field)
}

fn payload_too_large(message: String, field: &str) -> ApiError {
    ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "body_too_long", message).about(field)
}
