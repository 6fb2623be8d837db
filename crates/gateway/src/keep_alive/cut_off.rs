//! Telling a waiting client that this gateway cannot reach the anchors that have its reply.
//!
//! Keep-alives would hold the client here, although another gateway may be able to serve it. A client that
//! sends [`FAILS_OVER`] gets [`CUT_OFF`] in their place for as long as the outage lasts. The connection stays
//! open, since only the client can find out whether another gateway is any better.

use std::sync::{Arc, Mutex};

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use futures::StreamExt;
use protocol::CellId;

use crate::http::sse;
use crate::state::Gateway;
use crate::upstream::Reply;

pub(super) const FAILS_OVER: &str = "x-draftmesh-fails-over";
const CUT_OFF: &[u8] = b": cut off\n";

/// Where the reply is that a request is waiting for.
#[derive(Clone, Copy, Default)]
enum Source {
    #[default]
    NoneYet,
    LoneCluster,
    Cell(CellId),
}

tokio::task_local! {
    static SOURCE: Arc<Mutex<Source>>;
}

/// Notes that the request which is being served waits for `reply`.
pub(crate) fn note_wait_for(reply: &Reply) {
    let source = reply.cell.map_or(Source::LoneCluster, Source::Cell);
    SOURCE.try_with(|it| *it.lock().expect("no holder panics") = source).ok();
}

/// Runs the request's handler, and replaces its keep-alives during an outage if the client has asked for that.
pub(crate) async fn report(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
    route: Next,
) -> Response {
    if request.headers().get(FAILS_OVER).is_none_or(|it| it != "1") {
        return route.run(request).await;
    }
    let source = Arc::<Mutex<Source>>::default();
    let response = SOURCE.scope(source.clone(), route.run(request)).await;
    if response.body().size_hint().exact().is_some() {
        return response;
    }
    let (head, body) = response.into_parts();
    let mut chunks = body.into_data_stream();
    let body = async_stream::stream! {
        // The handler of a slow answer goes on running inside its body.
        while let Some(chunk) = SOURCE.scope(source.clone(), chunks.next()).await {
            let source = *source.lock().expect("no holder panics");
            yield chunk.map(|chunk| match is_keep_alive(&chunk) && source.is_down(&gateway) {
                true => Bytes::from_static(CUT_OFF),
                false => chunk,
            });
        }
    };
    Response::from_parts(head, Body::from_stream(body))
}

fn is_keep_alive(chunk: &[u8]) -> bool {
    [super::KEEP_ALIVE, sse::KEEP_ALIVE].contains(&chunk)
}

impl Source {
    fn is_down(self, gateway: &Gateway) -> bool {
        match self {
            Self::NoneYet => false,
            Self::LoneCluster => gateway.service.home().is_down(),
            Self::Cell(id) => (gateway.service.cells())
                .is_some_and(|cells| cells.iter().any(|it| it.id == id && it.upstream.is_down())),
        }
    }
}
