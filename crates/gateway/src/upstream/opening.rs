//! Starting or finding a completion in one cluster, and beginning to read it.

use std::convert::Infallible;
use std::future::pending;
use std::sync::{Arc, Mutex};

use protocol::cells::Routing;
use protocol::serving::{FromGateway, OpenStream, Opened, Refusal, StreamAction};
use protocol::{CallerId, Position, StreamId};
use tokio::sync::watch;
use tokio::time::Instant;

use super::cluster::Upstream;
use super::reply::{HangUp, Reply};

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
struct Attempts(Mutex<Vec<u64>>);

impl Attempts {
    fn add(&self, request_id: u64) {
        self.0.lock().expect("no holder panics").push(request_id);
    }

    fn all(&self) -> Vec<u64> {
        self.0.lock().expect("no holder panics").clone()
    }
}

impl Upstream {
    /// Starts the choices that `opening` describes, or finds them. Every attempt has the latest `routing`, and a
    /// cluster on its own needs none.
    pub(crate) async fn start_or_find(
        &self,
        opening: &OpenStream,
        routing: Option<watch::Receiver<Routing>>,
        twin: Option<StreamId>,
        Reading { repeatable, seen, .. }: Reading,
        arrived: Instant,
    ) -> Result<Vec<Opened>, Refusal> {
        if !opening.resuming
            && let Some(load) = &mut self.router().load
        {
            load.streams = load.streams.saturating_add(opening.choices.into());
        }
        let (attempts, changes) = (Attempts::default(), routing.clone());
        let routing = || routing.as_ref().map(|latest| *latest.borrow());
        let request = |request_id| {
            attempts.add(request_id);
            let opening = OpenStream { routing: routing(), ..opening.clone() };
            match twin {
                Some(twin) => FromGateway::OpenKeyed { request_id, opening, twin },
                None => FromGateway::Open { request_id, opening },
            }
        };
        let choices = tokio::select! {
            biased;
            choices = self.ask::<Vec<Opened>>(request) => choices,
            never = self.send_levels(changes, &attempts) => match never {},
        };
        let may_run_unread = match &choices {
            Ok(_) => false,
            Err(_) if repeatable => false,
            // The ledger may have opened the streams although no answer came.
            Err(Refusal::Unavailable) => true,
            // One anchor has refused, but another may yet admit the request. A tombstone bars that.
            Err(_) if attempts.all().len() > 1 => self
                .erase(opening.stream, StreamAction::Erase, opening.caller, routing())
                .await
                .is_err(),
            Err(_) => false,
        };
        if may_run_unread {
            for stream in opening.stream.choices().take(opening.choices.into()) {
                self.router().cancel(stream, arrived);
            }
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

    /// Tells each new routing to the anchors that have yet to answer one of the `attempts`.
    async fn send_levels(
        &self,
        mut routing: Option<watch::Receiver<Routing>>,
        attempts: &Attempts,
    ) -> Infallible {
        while let Some(latest) = &mut routing
            && latest.changed().await.is_ok()
        {
            let routing = *latest.borrow_and_update();
            attempts.all().into_iter().for_each(|it| self.router().send_level(it, routing));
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
        let longest = opening.chat.max_tokens.unwrap_or(usual_limit).min(self.context_tokens());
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
