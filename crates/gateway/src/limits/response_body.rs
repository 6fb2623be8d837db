//! Keeps a request charged to its caller for as long as the gateway holds its response.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::body::{Body, Bytes, HttpBody};
use axum::response::Response;
use hyper::body::{Frame, SizeHint};
use prometheus_client::metrics::counter::Counter;

use super::connections::RequestGuard;

/// The most that hyper is given at a time.
const PIECE_BYTES: usize = 32 << 10;

/// A response's body, which hyper drops as soon as it has taken the last frame. A whole reply is one
/// frame of up to 100 MB, which a client could then leave unread at no charge. So large frames are
/// handed over in pieces, and hyper takes the next only when it has sent most of the last.
pub(crate) struct ChargedBody {
    body: Body,
    /// What is left of the latest frame.
    unsent: Bytes,
    pieces_taken: Counter,
    _guard: RequestGuard,
}

impl ChargedBody {
    pub(crate) fn wrap(
        response: Response,
        guard: RequestGuard,
        pieces_taken: Counter,
    ) -> Response<Self> {
        response.map(|body| Self { body, unsent: Bytes::new(), pieces_taken, _guard: guard })
    }
}

impl HttpBody for ChargedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if self.unsent.is_empty() {
            let is_large =
                |it: &Frame<Bytes>| it.data_ref().is_some_and(|it| it.len() > PIECE_BYTES);
            match ready!(Pin::new(&mut self.body).poll_frame(context)) {
                Some(Ok(frame)) if is_large(&frame) => {
                    self.unsent = frame.into_data().expect("it has data");
                }
                other => return Poll::Ready(other),
            }
        }
        self.pieces_taken.inc();
        // Each piece is a copy, since a slice would keep the whole frame in memory.
        let length = self.unsent.len().min(PIECE_BYTES);
        let piece = Bytes::copy_from_slice(&self.unsent.split_to(length));
        Poll::Ready(Some(Ok(Frame::data(piece))))
    }

    fn is_end_stream(&self) -> bool {
        self.unsent.is_empty() && self.body.is_end_stream()
    }

    /// hyper asks this before it takes any frame, to write `Content-Length`.
    fn size_hint(&self) -> SizeHint {
        if self.unsent.is_empty() { self.body.size_hint() } else { SizeHint::new() }
    }
}
