//! Answers the calls on a link that another replica dialled.

use futures::future::{BoxFuture, ready};
use futures::{FutureExt, StreamExt, stream};
use link::{Link, Receiver};
use tokio::sync::mpsc;
use tokio::task::coop::unconstrained;

use crate::elections::longer_logs;
use crate::founding::orders;
use crate::membership::lost_writes;
use crate::node::Node;
use crate::rpc::dispatch::ask_raft;
use crate::rpc::gate::Gate;
use crate::rpc::messages::{Answer, Call, FIRST_ONE_WAY_LINK, MAX_CALLS, Pull, Reply, Request};
use crate::rpc::pulls;
use crate::rpc::transfer::Transfer;

/// Answers until the link fails.
pub(crate) async fn serve(node: &Node, link: Link) {
    let (gate, version) = (Gate::new(&node.gates, &node.raft), link.version());
    let (mut answers, mut calls) = link.split();
    let (begun, mut in_hand) = mpsc::channel(MAX_CALLS);
    let mut ready = stream::poll_fn(move |context| in_hand.poll_recv(context))
        .buffer_unordered(MAX_CALLS)
        .boxed();
    let answering = async {
        while let Some(answer) = ready.next().await
            && answers.send(&answer).await.is_ok()
        {}
    };
    let mut transfer = Transfer::new(&node.transfers, &node.raft);
    let pull = tokio::select! {
        biased;
        pull = take_calls(node, version, &mut calls, begun, gate, &mut transfer) => pull.ok(),
        () = answering => None,
    };
    drop(ready);
    if let Some(pull) = pull {
        let supplying = async {
            pulls::supply(node, pull, &mut answers).await?;
            // Hanging up now could cut off what has yet to leave.
            std::future::pending::<Option<()>>().await
        };
        tokio::select! {
            biased;
            _ = calls.recv() => {}
            _ = supplying.boxed() => {}
        }
    }
    drop((answers, calls));
    transfer.abandon().await;
}

/// Ends when the link fails, or is to carry a snapshot the other way.
async fn take_calls<'a>(
    node: &'a Node,
    version: u8,
    calls: &mut Receiver<Call>,
    begun: mpsc::Sender<BoxFuture<'a, Answer>>,
    mut gate: Gate<'a>,
    transfer: &mut Transfer<'a>,
) -> Result<Pull, link::Error> {
    let mut caller = None;
    loop {
        let mut call = calls.recv().await?;
        caller = call.from.take().or(caller);
        let is_apart = call.ledger.is_some() && call.ledger != node.log.ledger();
        caller.as_ref().inspect(|(id, address)| {
            node.cluster.callers.record(*id, address, is_apart, call.model)
        });
        if let (Some((id, _)), Request::Ping) = (&caller, &call.request) {
            node.cluster.callers.record_ping(*id);
        }
        let is_ours = is_ours(node, &call);
        if let Request::Credentials(credentials) = call.request {
            if is_ours {
                gate.examine(*credentials);
            }
            continue;
        }
        if let Request::Pull(pull) = call.request
            && call.to == node.settings.id
            && is_ours
        {
            return Ok(pull);
        }
        let number = call.number;
        let mut answer = reply(node, version, call, &gate, transfer)
            .map(move |reply| Answer { number, reply })
            .boxed();
        // Poll the request once before reading the next. That hands it to Raft, which must get
        // requests in the order in which they came.
        if let Some(at_once) = unconstrained(&mut answer).now_or_never() {
            answer = ready(at_once).boxed();
        }
        begun.send(answer).await.map_err(|_| link::Error::Closed)?;
    }
}

/// Whether the caller has this replica's model and ledger.
fn is_ours(node: &Node, call: &Call) -> bool {
    let required = node.appointments.required_model(&node.cluster);
    call.model.zip(required).is_none_or(|(its, own)| its == own) && call.ledger == node.log.ledger()
}

fn reply<'a>(
    node: &'a Node,
    version: u8,
    call: Call,
    gate: &Gate,
    transfer: &mut Transfer<'a>,
) -> BoxFuture<'a, Option<Reply>> {
    let at_once = match call.request {
        Request::Introduction => Some(Reply::Report(Box::new(node.report()))),
        Request::Order(boot_id, order) => return orders::receive(node, boot_id, *order).boxed(),
        _ if call.to != node.settings.id => None,
        Request::Report => Some(Reply::Report(Box::new(node.report()))),
        Request::SwapReports(its) => {
            lost_writes::hear(node, &its);
            node.cluster.callers.record_report(*its);
            Some(Reply::Report(Box::new(node.report())))
        }
        _ if !is_ours(node, &call) => None,
        Request::Chunk(piece) => return transfer.add(piece).boxed(),
        Request::Install(vote, meta, digest) => return transfer.finish(gate, vote, meta, digest),
        _ if !gate.admits(call.request.claim()) => None,
        Request::Fetch(fetch)
            if version >= FIRST_ONE_WAY_LINK && longer_logs::needs_snapshot(&node.log, &fetch) =>
        {
            Some(Reply::Compacted)
        }
        request => return ask_raft(node, request).boxed(),
    };
    ready(at_once).boxed()
}
