//! Answers the calls on a link that another replica dialled.

use std::convert::Infallible;

use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use futures::{FutureExt, StreamExt, stream};
use link::{Link, Receiver};
use openraft::ReadPolicy;
use tokio::sync::mpsc;
use tokio::task::coop::unconstrained;

use super::messages::{Answer, Call, MOST_CALLS, Reply, Request};
use crate::node::Node;
use crate::raft::{Image, Snapshot};
use crate::steward;

const LARGEST_IMAGE_BYTES: usize = 4 << 30;

/// Answers until the link fails.
pub(crate) async fn serve(node: &Node, link: Link) {
    let (mut answers, mut calls) = link.split();
    let (begun, mut in_hand) = mpsc::channel(MOST_CALLS);
    let mut ready = stream::poll_fn(move |context| in_hand.poll_recv(context))
        .buffer_unordered(MOST_CALLS)
        .boxed();
    let answering = async {
        while let Some(answer) = ready.next().await
            && answers.send(&answer).await.is_ok()
        {}
    };
    tokio::select! {
        biased;
        _ = take_calls(node, &mut calls, begun) => {}
        () = answering => {}
    }
}

async fn take_calls<'a>(
    node: &'a Node,
    calls: &mut Receiver<Call>,
    begun: mpsc::Sender<BoxFuture<'a, Answer>>,
) -> Result<Infallible, link::Error> {
    let mut image = Pieces::default();
    loop {
        let call = calls.recv().await?;
        let number = call.number;
        let mut answer =
            reply(node, call, &mut image).map(move |reply| Answer { number, reply }).boxed();
        // The first poll hands the request to Raft, which must get them in the order they came.
        if let Some(at_once) = unconstrained(&mut answer).now_or_never() {
            answer = ready(at_once).boxed();
        }
        begun.send(answer).await.map_err(|_| link::Error::Closed)?;
    }
}

/// The image that is arriving on one link.
#[derive(Default)]
struct Pieces(Option<Vec<u8>>);

impl Pieces {
    /// An empty piece begins an image, so the end of one begun on a lost link is never taken whole.
    fn add(&mut self, piece: &[u8]) -> Option<Reply> {
        let mut image = if piece.is_empty() { Vec::new() } else { self.0.take()? };
        image.extend_from_slice(piece);
        self.0 = Some(image).filter(|image| image.len() <= LARGEST_IMAGE_BYTES);
        Some(Reply::Received)
    }
}

fn reply<'a>(node: &'a Node, call: Call, image: &mut Pieces) -> BoxFuture<'a, Option<Reply>> {
    let ours = call.model == node.settings.model && call.cluster == node.log.cluster();
    let at_once = match call.request {
        Request::Introduction => Some(Reply::Report(Box::new(node.report()))),
        _ if call.to != node.settings.id => None,
        Request::Report => Some(Reply::Report(Box::new(node.report()))),
        _ if !ours => None,
        Request::Chunk(piece) => image.add(&piece),
        request => return ask_raft(node, request, image.0.take()).boxed(),
    };
    ready(at_once).boxed()
}

/// Answers a request that needs Raft, from another replica or from this one.
pub(crate) async fn ask_raft(
    node: &Node,
    request: Request,
    image: Option<Vec<u8>>,
) -> Option<Reply> {
    let raft = node.raft.get()?;
    let reply = match request {
        Request::Report | Request::Introduction | Request::Chunk(_) => return None,
        Request::Enrol(asker) => Reply::Enrolled(steward::enrol(node, raft, asker).await?),
        Request::Dismiss(id) => Reply::Dismissed(steward::dismiss(node, raft, id).await?),
        Request::PreVote(_) if node.log.is_saving_ballot() => return None,
        Request::PreVote(request) if node.floor.admits(request.last_log_id) => {
            Reply::Voted(raft.pre_vote(request).await.ok()?)
        }
        Request::Vote(request) if node.floor.admits(request.last_log_id) => {
            Reply::Voted(raft.vote(request).await.ok()?)
        }
        Request::HandOver(request) if node.floor.admits(node.log.last()) => {
            Reply::HandedOver(raft.handle_transfer_leader(request).await.ok()?)
        }
        Request::PreVote(_) | Request::Vote(_) | Request::HandOver(_) => return None,
        Request::Append(append) => {
            Reply::Appended(raft.append_entries(append).await.ok()?.map_err(Into::into))
        }
        Request::Install(vote, meta) => {
            let snapshot = Snapshot { meta, snapshot: Image::Received(image?.into()) };
            Reply::Installed(raft.install_full_snapshot(vote, snapshot).await.ok()?)
        }
        Request::Propose(command) => {
            let written = raft.client_write(command).await.ok()?;
            Reply::Committed { index: written.log_id.index, outcome: written.data }
        }
        Request::ReadIndex => {
            let read = raft.get_read_linearizer(ReadPolicy::ReadIndex).await.ok()?;
            Reply::Committed { index: read.read_log_id().index(), outcome: Bytes::new() }
        }
    };
    if matches!(reply, Reply::Voted(_) | Reply::Appended(Ok(Some(_))) | Reply::Installed(_)) {
        node.log.ballot_durable().await.ok()?;
    }
    Some(reply)
}
