//! Finding the cell that has a stream, with the directory or without it, and acting on the stream there.
//!
//! A stream is reported as gone only on the word of the directory, or of every cell.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::cells::{ClaimRequest, RouteRequest, Routing, Stage};
use protocol::serving::{FromGateway, Opened, Refusal, SealKey, StreamAction, Traces};
use protocol::{CallerId, CellId, StreamId};

use super::Service;
use super::cells::{Cells, LinkedCell};
use super::holder::Holder;
use crate::routing::claims::{Destination, MOST_REROUTES};
use crate::routing::names::{Location, StreamName};
use crate::routing::view::View;
use crate::upstream::{BRIEF_TIMEOUT, Upstream};

/// The answer to a [`RouteRequest`].
pub(super) enum Route {
    /// The directory has answered.
    Directed(Routing),
    /// It has not, but this cell has a record of the stream or, if none was asked about, of the chat's privacy.
    Traced(CellId),
}

impl Route {
    /// The stream's cell, if it has one.
    pub(super) fn destination(self) -> Option<Destination> {
        match self {
            Self::Directed(routing) => {
                Some(Destination { cell: routing.claim?.cell, routing: Some(routing) })
            }
            Self::Traced(cell) => Some(Destination { cell, routing: None }),
        }
    }
}

impl Service {
    /// Finds or cancels a stream, and returns where it is and what the ledger then holds of it. `found_at` is
    /// where an earlier call found it. A sealed stream is described only for its `seal`.
    pub(crate) async fn act(
        &self,
        stream: StreamName,
        found_at: Option<Holder>,
        action: StreamAction,
        caller: CallerId,
        seal: Option<SealKey>,
    ) -> Result<(Holder, Opened), Refusal> {
        let act_at = |holder: Holder| async move {
            let opened = holder.upstream.act(stream.id, action, caller, seal, None).await?;
            Ok((holder, opened))
        };
        match found_at {
            Some(holder) => act_at(holder).await,
            None => self.ask_holder(stream, caller, act_at).await,
        }
    }

    /// Whether a stream is pending, running or stored, or has left a tombstone.
    pub(crate) async fn has_record_of(
        &self,
        stream: StreamName,
        caller: CallerId,
    ) -> Result<bool, Refusal> {
        self.is_found(stream, caller, |request_id| FromGateway::search(request_id, stream.id)).await
    }

    /// The same, or whether it has a claim, with which a request that is on its way could still start it.
    pub(super) async fn may_have_begun(
        &self,
        stream: StreamName,
        caller: CallerId,
    ) -> Result<bool, Refusal> {
        if stream.location == Location::Claimed && self.cells().is_some() {
            let claim = Some(ClaimRequest { stream: stream.id, cell: None, fenced: None });
            return match self
                .route(RouteRequest { account: caller.into(), claim, turn: None })
                .await
            {
                Err(Refusal::Erased) => Ok(false),
                route => Ok(route?.destination().is_some()),
            };
        }
        self.has_record_of(stream, caller).await
    }

    /// As `has_record_of`, but never for a response that was not to be stored.
    pub(crate) async fn has_record_of_stored(
        &self,
        stream: StreamName,
        caller: CallerId,
    ) -> Result<bool, Refusal> {
        let question = |request_id| FromGateway::SearchStored { request_id, stream: stream.id };
        self.is_found(stream, caller, question).await
    }

    async fn is_found(
        &self,
        stream: StreamName,
        caller: CallerId,
        question: impl Fn(u64) -> FromGateway + Copy,
    ) -> Result<bool, Refusal> {
        let search = |holder: Holder| async move { holder.upstream.ask::<Traces>(question).await };
        match self.ask_holder(stream, caller, search).await {
            Err(Refusal::Erased) => Ok(false),
            traces => Ok(traces?.has_stream),
        }
    }

    /// Asks the cluster that has a stream, if any has. Fails with [`Refusal::Erased`] if no cell can have it.
    async fn ask_holder<T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        stream: StreamName,
        caller: CallerId,
        ask: impl Fn(Holder) -> F,
    ) -> Result<T, Refusal> {
        if let Some(outcome) = self.try_alone(ask(self.home_as_holder())).await {
            return outcome;
        }
        let cell = match stream.location {
            Location::Cell(cell) => cell,
            Location::Claimed | Location::Any => {
                let claim = Some(ClaimRequest { stream: stream.id, cell: None, fenced: None });
                let route =
                    self.route(RouteRequest { account: caller.into(), claim, turn: None }).await?;
                route.destination().ok_or(Refusal::Erased)?.cell
            }
        };
        ask(self.holder(cell).await?).await
    }

    /// Erases a completion. That is routed as its opening is, so the two meet in one cell.
    pub(super) async fn erase_one(
        &self,
        stream: StreamName,
        caller: CallerId,
    ) -> Result<(), Refusal> {
        self.erase_by(StreamAction::Erase, stream, caller).await
    }

    /// The same, by either of the actions that erase.
    pub(crate) async fn erase_by(
        &self,
        erasure: StreamAction,
        stream: StreamName,
        caller: CallerId,
    ) -> Result<(), Refusal> {
        self.forget_history_of(stream.id);
        if let Some(outcome) =
            self.try_alone(self.home.erase(stream.id, erasure, caller, None)).await
        {
            return outcome;
        }
        if let Location::Cell(cell) = stream.location {
            return match self
                .erase_at(cell, Some(Routing::default()), stream.id, erasure, caller)
                .await
            {
                // The cell is leaving, and will never start the stream.
                Err(Refusal::Fenced) => Ok(()),
                outcome => outcome,
            };
        }
        let mut fenced = None;
        for _ in 0..MOST_REROUTES {
            let cell = self.cells_now().any_serving(stream.id.0 as usize).map(|cell| cell.id);
            let claim = Some(ClaimRequest { stream: stream.id, cell, fenced });
            let route = match self
                .route(RouteRequest { account: caller.into(), claim, turn: None })
                .await
            {
                Err(Refusal::Fenced) => continue,
                Err(Refusal::Erased) => return Ok(()),
                route => route?,
            };
            let Destination { cell, routing } = route.destination().ok_or(Refusal::Unavailable)?;
            match self.erase_at(cell, routing, stream.id, erasure, caller).await {
                Err(Refusal::Fenced) => fenced = routing.and_then(|it| it.claim),
                outcome => return outcome,
            }
        }
        Err(Refusal::Unavailable)
    }

    async fn erase_at(
        &self,
        cell: CellId,
        routing: Option<Routing>,
        stream: StreamId,
        erasure: StreamAction,
        caller: CallerId,
    ) -> Result<(), Refusal> {
        match self.holder_for_key(cell).await {
            Err(Refusal::Erased) => Ok(()),
            holder => holder?.upstream.erase(stream, erasure, caller, routing).await,
        }
    }

    /// The outcome of a request to the gateway's own cluster, if that is on its own. `None` if the request
    /// must be routed, as it must if the cluster has just become a cell and does not have the stream.
    pub(super) async fn try_alone<T>(
        &self,
        request: impl Future<Output = Result<T, Refusal>>,
    ) -> Option<Result<T, Refusal>> {
        let outcome = match self.await_cells().await {
            Ok(Some(_)) => return None,
            Ok(None) => request.await,
            Err(refusal) => Err(refusal),
        };
        let lacks_stream =
            matches!(outcome, Err(Refusal::Fenced | Refusal::Unknown | Refusal::Erased));
        (!lacks_stream || self.cells().is_none()).then_some(outcome)
    }

    pub(super) fn home_as_holder(&self) -> Holder {
        Holder { cell: None, upstream: self.home.clone() }
    }

    /// The cells, for a request that has already found the gateway to be in a service.
    pub(super) fn cells_now(&self) -> Arc<Cells> {
        self.cells().expect("a gateway never loses its layout")
    }

    pub(super) fn view(&self) -> View {
        self.cells_now().view()
    }

    /// The way to a cell. The streams of one that is not in the service count as erased.
    pub(super) async fn holder(&self, cell: CellId) -> Result<Holder, Refusal> {
        if cell >= self.cells_now().layout.next_cell && self.cells_now().get(cell).is_none() {
            // The cell may be new.
            self.catch_up_fully().await?;
        }
        let upstream = self.cells_now().get(cell).ok_or(Refusal::Erased)?.upstream.clone();
        Ok(Holder { cell: Some(cell), upstream })
    }

    /// The same, for a request that would start or erase a stream. A key that names a cell which is yet to
    /// come cannot count as erased, since that cell will have no record of it.
    pub(super) async fn holder_for_key(&self, cell: CellId) -> Result<Holder, Refusal> {
        match self.holder(cell).await {
            Err(Refusal::Erased) if !self.cells_now().layout.has_forgotten(cell) => {
                let message = format!("this key names {cell}, which the service does not have");
                Err(Refusal::Invalid { field: "Idempotency-Key".into(), message })
            }
            holder => holder,
        }
    }

    /// The directory, unless it has yet to take in the records of this gateway's own cluster. This gateway's
    /// clients may be repeating requests, or continuing chats, that only that cluster knows of.
    pub(super) fn directory(&self) -> Option<Arc<Upstream>> {
        let cells = self.cells_now();
        let own = self.home.cluster().and_then(|cluster| cells.layout.cell_of(cluster));
        let is_joining = own.is_some_and(|own| cells.layout.stage(own) == Some(Stage::Joining));
        (!is_joining && !cells.layout.is_founding()).then(|| cells.directory.clone())
    }

    pub(super) async fn await_directory(&self) -> Result<Arc<Upstream>, Refusal> {
        self.poll(|| self.directory()).await
    }

    /// A gateway drops its links to a directory that has been replaced, so it then asks the new one.
    pub(super) async fn ask_directory(&self, request: RouteRequest) -> Result<Routing, Refusal> {
        let mut layouts = self.shared.layout.subscribe();
        let question = |request_id| FromGateway::Route { request_id, request };
        loop {
            let directory = self.await_directory().await?;
            let replacement = async {
                while Arc::ptr_eq(&directory, &self.cells_now().directory) {
                    layouts.changed().await.expect("the service holds the sender");
                }
            };
            tokio::select! {
                biased;
                answer = directory.ask_unless_down(question) => return answer,
                () = replacement => {}
            }
        }
    }

    /// The directory's answer, if it comes within the `timeout`.
    pub(super) async fn route_within(
        &self,
        timeout: Duration,
        request: RouteRequest,
    ) -> Result<Option<Routing>, Refusal> {
        let Some(directory) = self.directory() else { return Ok(None) };
        let question = |request_id| FromGateway::Route { request_id, request };
        match directory.ask_briefly(timeout, question).await {
            Err(Refusal::Unavailable) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// Where a stream belongs. A directory that has been replaced answers too, and lacks the later claims. So
    /// its word is checked if it has no claim, or if no cell in reach is known to obey it. If it has been
    /// replaced, only a cell that has the stream can answer.
    pub(super) async fn route(&self, request: RouteRequest) -> Result<Route, Refusal> {
        let route = self.ask_or_search(request).await?;
        if let Route::Directed(Routing { generation: Some(generation), claim, .. }) = route
            && request.claim.is_some_and(|it| it.cell.is_none())
        {
            let obeys = |it: &LinkedCell| {
                let directory = self.shared.directory_of(it.cell.description.cluster);
                directory.is_some_and(|directory| directory.generation == generation)
            };
            if claim.is_none() || !self.cells_now().iter().any(obeys) {
                self.catch_up_fully().await?;
            }
            if self.cells_now().layout.directory.generation != generation {
                let traced = self.search(request).await.filter(|it| matches!(it, Route::Traced(_)));
                return traced.ok_or(Refusal::Unavailable);
            }
        }
        Ok(route)
    }

    /// Asks the directory. If it does not answer promptly, the cells are searched while it is waited for.
    async fn ask_or_search(&self, request: RouteRequest) -> Result<Route, Refusal> {
        if let Some(routing) = self.route_within(BRIEF_TIMEOUT, request).await? {
            return Ok(Route::Directed(routing));
        }
        let asking = async {
            Some(self.ask_directory(request).await).filter(|it| *it != Err(Refusal::Unavailable))
        };
        tokio::select! {
            biased;
            Some(answer) = asking => answer.map(Route::Directed),
            Some(route) = self.search(request) => Ok(route),
            else => Err(Refusal::Unavailable),
        }
    }

    /// What the cells can say in the directory's place, if that is enough for `request`.
    async fn search(&self, request: RouteRequest) -> Option<Route> {
        let (cells, stream, turn) =
            (self.cells_now(), request.claim.map(|it| it.stream), request.turn);
        // That no cell has a stream answers only a request which would make no claim.
        let is_exact = request.claim.is_some_and(|it| it.cell.is_none());
        let question = move |request_id| FromGateway::Search { request_id, stream, turn, is_exact };
        let mut answers = FuturesUnordered::new();
        for LinkedCell { id, upstream, .. } in cells.iter() {
            answers.push(async move { (*id, upstream.ask_unless_down::<Traces>(question).await) });
        }
        let mut have_all_answered = true;
        while let Some((cell, answer)) = answers.next().await {
            match answer {
                Ok(it) if it.has_stream || it.has_privacy && stream.is_none() => {
                    return Some(Route::Traced(cell));
                }
                answer => have_all_answered &= answer.is_ok(),
            }
        }
        // A new cell serves only once an older one knows of it, and that one would have told of it by now.
        let is_complete = have_all_answered && self.knows_only(&cells);
        (is_complete && is_exact).then(|| Route::Directed(Routing::default()))
    }
}
