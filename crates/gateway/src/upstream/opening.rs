//! Starting or finding a completion in one cluster, and beginning to read it.

use std::convert::Infallible;
use std::future::pending;
use std::sync::{Arc, Mutex};

use protocol::cells::Routing;
use protocol::serving::{FromGateway, OpenStream, Opened, Refusal};
use protocol::{CallerId, Position, StreamId};
use tokio::sync::watch;
use tokio::time::Instant;

use super::attempts::Attempts;
use super::cluster::Upstream;
use super::reply::{HangUp, Reply};
use super::strays::{Strays, has_claim, is_for_now};

/// How a client reads the stream that it opens. Only the gateway needs to know this.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reading {
    /// The stream's id comes from an idempotency key, so the client can find it by asking again.
    pub(crate) repeatable: bool,
    /// The stream is to run on when the client hangs up, even if it is not repeatable.
    pub(crate) background: bool,
    /// How many tokens the client has already, of all the choices together.
    pub(crate) seen: Position,
}

/// The request ids of the attempts at one opening.
#[derive(Default)]
struct RequestIds(Mutex<Vec<u64>>);

impl RequestIds {
    fn add(&self, request_id: u64) {
        self.0.lock().expect("no holder panics").push(request_id);
    }

    fn all(&self) -> Vec<u64> {
        self.0.lock().expect("no holder panics").clone()
    }
}

impl Upstream {
    /// Starts the choices that `opening` describes, or finds them. Every attempt has the latest `routing`, and a
    /// cluster on its own needs none. An attempt that may start them despite a refusal is added to `strays`.
    pub(crate) async fn start_or_find(
        self: &Arc<Self>,
        opening: &OpenStream,
        routing: Option<watch::Receiver<Routing>>,
        twin: Option<StreamId>,
        Reading { repeatable, seen, .. }: Reading,
        strays: &mut Strays,
    ) -> Result<Vec<Opened>, Refusal> {
        if !opening.resuming
            && let Some(load) = &mut self.router().load
        {
            load.streams = load.streams.saturating_add(opening.choices.into());
        }
        let (ids, changes) = (RequestIds::default(), routing.clone());
        let routing = || routing.as_ref().map(|latest| *latest.borrow());
        let request = |request_id| {
            ids.add(request_id);
            let opening = OpenStream { routing: routing(), ..opening.clone() };
            match twin {
                Some(twin) => FromGateway::OpenKeyed { request_id, opening, twin },
                None => FromGateway::Open { request_id, opening },
            }
        };
        // Nothing can bar a slower attempt of such a request, so its answer is waited for.
        let must_be_unanimous =
            |it: &Refusal| repeatable && !has_claim(routing()) && is_for_now(it);
        let mut attempts = Attempts::new(true);
        let choices: Result<Vec<Opened>, _> = tokio::select! {
            biased;
            choices = self.ask_on_record(request, &mut attempts, must_be_unanimous) => choices,
            never = self.send_levels(changes, &ids) => match never {},
        };
        match &choices {
            Ok(_) => strays.forget(self, opening.stream),
            Err(_) if opening.resuming => {}
            Err(refusal) if attempts.is_in_doubt() || *refusal == Refusal::Unavailable => {
                strays.add(self, opening, routing(), refusal);
            }
            Err(_) => {}
        }
        let choices = choices?;
        if opening.model.as_ref().is_some_and(|it| choices.iter().any(|one| one.model != *it)) {
            return Err(Refusal::Conflict);
        }
        if seen > committed(&choices) {
            let message = format!("this stream has only {} tokens so far", committed(&choices));
            return Err(Refusal::Invalid { field: "Last-Event-ID".to_owned(), message });
        }
        Ok(choices)
    }

    /// Tells each new routing to the anchors that have yet to answer one of the `ids`.
    async fn send_levels(
        &self,
        mut routing: Option<watch::Receiver<Routing>>,
        ids: &RequestIds,
    ) -> Infallible {
        while let Some(latest) = &mut routing
            && latest.changed().await.is_ok()
        {
            let routing = *latest.borrow_and_update();
            ids.all().into_iter().for_each(|it| self.router().send_level(it, routing));
        }
        pending().await
    }

    /// Reads one choice of a completion that has just been opened.
    pub(crate) fn follow(
        self: &Arc<Self>,
        opening: &OpenStream,
        choice: u8,
        opened: Opened,
        Reading { repeatable, background, seen }: Reading,
        arrived: Instant,
        asked: Instant,
    ) -> Reply {
        let OpenStream { stream, caller, resuming, choices, .. } = *opening;
        let (stream, began) = (stream.choice(choice), (!resuming).then_some(asked));
        // Which tokens of several choices have been seen is known only once they are read by turns.
        let seen = if choices == 1 { seen } else { Position(0) };
        let usual_limit = model::RequestSettings::default().default_limit(&opened.format);
        let transcript = self.router().follow(stream, &opened);
        let mut reply =
            Reply::new(self.clone(), stream, &opening.chat.stop, opened, transcript, seen, began);
        if opening.chat.echo {
            reply.begin_with_prompt(&opening.chat);
        }
        reply.limit = opening.chat.max_tokens.unwrap_or(usual_limit);
        let longest = reply.limit.min(self.context_tokens());
        reply.on_hang_up = match (repeatable, background) {
            (_, true) => HangUp::Ignore,
            (true, false) => HangUp::Count { max_tokens: longest },
            (false, false) => HangUp::Cancel { arrived },
        };
        self.shared.unread().remove(caller, stream);
        reply.charged_to = Some(caller.account());
        reply.caller = caller;
        reply
    }

    /// Reads an existing stream again from its start. Dropping the reader does not cancel the
    /// stream.
    pub(crate) fn reread(
        self: &Arc<Self>,
        stream: StreamId,
        opened: Opened,
        stop: &[String],
        caller: CallerId,
    ) -> Reply {
        let transcript = self.router().follow(stream, &opened);
        let mut reply =
            Reply::new(self.clone(), stream, stop, opened, transcript, Position(0), None);
        reply.caller = caller;
        reply
    }
}

/// The tokens of all the choices together.
pub(crate) fn committed(choices: &[Opened]) -> Position {
    Position(choices.iter().map(|opened| opened.committed.0).sum())
}
