//! Opening streams, committing their tokens, and reading them.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::UNIX_EPOCH;

use protocol::cells::Routing;
use protocol::drafting::TicketKey;
use protocol::serving::{Opened, Refusal, SealKey, StreamAction};
use protocol::{AccountId, AnchorId, Append, Position, StandbyStream, StreamId, digest};
use replication::Preview;
use tokio::time::timeout;

use super::{Ledger, REQUEST_TIMEOUT};
use crate::command::{Command, Outcome};
use crate::local::Applier;
use crate::placement::{Tombstones, are_apart};
use crate::request::LevelAnswer;
use crate::state::{Running, State, Stream};
use crate::{Follower, Lookup, NO_LEASE, StreamRequest};

/// What this replica knows of a request that it would not refuse.
enum Standing {
    New,
    /// It is new, and the layout does not let this cell start it.
    Declined,
    Pending,
    Repeat(Vec<Opened>),
}

impl Ledger {
    /// Starts every choice of a completion, or finds them if they have been started.
    pub async fn open(&self, request: StreamRequest) -> Result<Vec<Opened>, Refusal> {
        let answer = self.while_serving(self.submit(request)).await;
        // The anchor asks the directory for places before it passes that refusal on.
        answer.map_err(
            |refusal| if refusal == NO_LEASE { refusal } else { self.count_refusal(refusal) },
        )
    }

    /// Counts a refusal in the metrics, and returns it.
    pub fn count_refusal(&self, refusal: Refusal) -> Refusal {
        self.local.metrics.refused(&refusal);
        refusal
    }

    /// Finds the choices that a request repeats. Returns `None` if it asks for a new completion. This
    /// writes nothing to the log.
    pub async fn find(&self, request: Lookup) -> Result<Option<Vec<Opened>>, Refusal> {
        let answer = self.while_serving(async {
            self.catch_up().await?;
            self.until_decided(request.stream).await;
            self.local.state().find(request)
        });
        answer.await.inspect_err(|refusal| self.local.metrics.refused(refusal))
    }

    /// Logs as little as possible, since every entry is written to every anchor's disk. Neither a repeat
    /// nor a request that would be refused is logged.
    async fn submit(&self, mut request: StreamRequest) -> Result<Vec<Opened>, Refusal> {
        let date = self.settings.date(self.started.elapsed());
        request.created = date.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let is_for_default = request.routing.is_some() && request.model_name.is_none();
        request.bind_to(self.model_id(), &self.local.model.name);
        self.local.state().settings().allow_for_third_id(&mut request);
        crate::lost_chats::allow_for(&self.local.state(), &mut request);
        self.local.state().settings().allow_for_unknown_history(&mut request);
        request.ticket_key =
            TicketKey(digest("draftmesh ticket key", &(self.settings.secret, request.stream)));
        let (lookup, mut standing) = (request.lookup(), self.standing_of(&request, is_for_default));
        // Only the log orders a new request. Any other answer must come from a replica that is not behind.
        if !matches!(standing, Ok(Standing::New)) {
            self.catch_up().await?;
            standing = self.standing_of(&request, is_for_default);
        }
        let command = |request| Command::submit(request, is_for_default);
        match standing? {
            Standing::Repeat(choices) => Ok(choices),
            Standing::Pending => self.await_decision(lookup).await,
            Standing::Declined => Err(self.decline(lookup).await),
            Standing::New => match self.replica.propose(command(request)).await {
                Ok(Outcome::Found(answer)) => answer,
                Ok(_) => self.await_decision(lookup).await,
                Err(_) => Err(Refusal::Unavailable),
            },
        }
    }

    /// Fails with a refusal if this anchor's own planner would refuse the request.
    fn standing_of(
        &self,
        request: &StreamRequest,
        is_for_default: bool,
    ) -> Result<Standing, Refusal> {
        let (mut planner, state) = (self.local.planner(), self.local.state());
        if state.is_level_pending(request.stream) {
            return Ok(Standing::Pending);
        }
        match state.find(request.lookup())? {
            Some(choices) => Ok(Standing::Repeat(choices)),
            None if state.streams().is_pending(request.stream) => Ok(Standing::Pending),
            None if state.declines(is_for_default) || self.awaits_permission(&state) => {
                Ok(Standing::Declined)
            }
            None => {
                state.settings().target().check(request, &self.local.model.name)?;
                planner.check(&state, request).map(|()| Standing::New)
            }
        }
    }

    /// Passes on the directory's answer about `request`, whenever the ledger is waiting for it. The request may yet
    /// have to be submitted, even more than once, so this goes on until it is dropped.
    pub async fn settle_level(&self, request: Lookup, routing: Routing) -> Infallible {
        let (answer, mut changes) = (LevelAnswer::to(request, routing), self.local.changes());
        loop {
            if self.local.state().awaits(&answer) {
                self.try_commit(Command::SettleLevel(answer)).await;
            }
            changes.changed().await.expect("the sender is in `local`");
        }
    }

    /// Waits until a request has been refused, or has been admitted and has its final level.
    async fn until_decided(&self, stream: StreamId) {
        let mut changes = self.local.changes();
        let is_undecided =
            |state: &State| state.streams().is_pending(stream) || state.is_level_pending(stream);
        while is_undecided(&self.local.state()) {
            changes.changed().await.expect("the sender is in `local`");
        }
    }

    async fn await_decision(&self, request: Lookup) -> Result<Vec<Opened>, Refusal> {
        self.until_decided(request.stream).await;
        let state = self.local.state();
        // Describe each stream as it was when it started, with nothing committed. That is how a gateway
        // tells a new stream from a repeat.
        let as_new = |opened| Opened { committed: Position(0), ended: false, ..opened };
        match (state.find(request)?, state.streams().get(request.stream)) {
            (Some(choices), _) => Ok(choices.into_iter().map(as_new).collect()),
            (None, Some(Stream::Refused(refusal))) => Err(refusal.clone()),
            (None, _) => Err(Refusal::Unavailable),
        }
    }

    /// Finds, cancels, erases or fences a stream, and returns what the ledger then holds of it. Refuses an
    /// `account` whose key has been revoked. Only `seal` reveals a sealed stream's label.
    pub async fn act(
        &self,
        stream: StreamId,
        action: StreamAction,
        account: AccountId,
        seal: Option<SealKey>,
        routing: Option<Routing>,
    ) -> Result<Opened, Refusal> {
        self.while_serving(async {
            if matches!(action, StreamAction::Erase | StreamAction::Supersede) {
                Tombstones::of(&self.local.state(), &self.settings)
                    .check_erasure(stream, account)?;
            }
            if action == StreamAction::Find {
                self.catch_up().await?;
            } else {
                // The key stays out of the log, so the description is read from this replica afterwards.
                match self.replica.propose(Command::Act(stream, action, account, routing)).await {
                    Ok(Outcome::Answer(Ok(opened))) if opened.sealed && seal.is_some() => {}
                    // The stream was pending. The gateway asks again, and hears how that was decided.
                    Ok(Outcome::Answer(Err(Refusal::Erased)))
                        if action == StreamAction::Fence
                            && !matches!(
                                self.local.state().streams().get(stream),
                                Some(Stream::Erased)
                            ) =>
                    {
                        return Err(Refusal::Unavailable);
                    }
                    Ok(Outcome::Answer(answer)) => return answer,
                    _ => return Err(Refusal::Unavailable),
                }
            }
            let state = self.local.state();
            state.settings().check_key(account)?;
            state.streams().describe(stream, seal)
        })
        .await
    }

    async fn while_serving<T>(
        &self,
        answer: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        if !*self.serving.borrow() {
            return Err(Refusal::Unavailable);
        }
        timeout(REQUEST_TIMEOUT, answer).await.unwrap_or(Err(Refusal::Unavailable))
    }

    /// Queues verified tokens to be committed, in the order given, and returns at once. Tokens that
    /// cannot be sent now go with a later heartbeat, and are sent again after any change of leader.
    pub fn append(&self, appends: Vec<Append>) {
        self.local.outbox.append(appends);
    }

    /// Whether so many tokens await their commit that the anchor should make no more for now.
    pub fn is_backlogged(&self) -> bool {
        self.local.outbox.is_backlogged()
    }

    /// Ends a running stream, with the next heartbeat.
    pub fn cancel(&self, stream: StreamId) {
        self.local.outbox.cancel(stream);
    }

    /// Says that `standby` has caught up with a stream's KV cache, which makes the stream cheap to
    /// migrate there. Only the stream's owner and that standby are believed.
    pub fn report_mirrored(&self, stream: StreamId, standby: AnchorId) {
        self.local.outbox.report_mirrored(stream, standby);
    }

    /// Whether this replica has the stream, running or ended.
    pub fn holds(&self, stream: StreamId) -> bool {
        self.local.state().streams().get(stream).and_then(Stream::progress).is_some()
    }

    /// Those of `streams` whose text this replica does not have, or has sealed. Nothing that was made
    /// from their text may be kept.
    pub fn lacks_text_of(&self, streams: impl Iterator<Item = StreamId>) -> BTreeSet<StreamId> {
        let state = self.local.state();
        streams.filter(|&stream| state.streams().reply(stream).is_none()).collect()
    }

    /// The streams that this anchor may prefill as their standby. Unless its link is too slow to bring
    /// their KV blocks, those are only the streams that run on other sites.
    pub fn standby_streams(&self, is_link_slow: bool) -> Vec<StandbyStream> {
        let (has_joined, state) = (self.has_joined(), self.local.state());
        let owners = state.anchors().members().map(|member| member.id);
        let owners =
            owners.filter(|&owner| is_link_slow || are_apart(&state, owner, self.local.anchor));
        let streams =
            BTreeMap::from_iter(owners.flat_map(|owner| state.streams_of(owner))).into_iter();
        let streams = streams.filter(|(_, it)| has_joined && it.may_prefill_on(self.local.anchor));
        streams.map(|(_, stream)| as_standby(stream)).collect()
    }

    /// The replies that were running, going by this anchor's disk alone, if it is still waiting to rejoin
    /// and has lost its KV blocks. They may have ended since. Each text is cut to what this model has
    /// already run and survived, since no stream could be blamed for a crash now.
    pub async fn interrupted_streams(&self) -> Vec<StandbyStream> {
        if self.settings.kept_copies {
            return Vec::new();
        }
        let (model, block_tokens) = (self.local.model.fingerprint, self.settings.block_tokens);
        let read = move |Preview { snapshot, commands }: Preview<Applier>| {
            let mut state = snapshot.counted_in_blocks(block_tokens);
            commands.into_iter().for_each(|command| _ = state.apply(command, &mut Vec::new()));
            let is_same_model = state.settings().target().model == Some(model);
            let has_run =
                |it: &&Running| is_same_model && it.wait.is_none() && !it.reply.is_empty();
            let without_last_token = |mut stream: StandbyStream| {
                stream.text.pop();
                stream
            };
            state
                .streams()
                .running()
                .values()
                .filter(has_run)
                .map(as_standby)
                .map(without_last_token)
                .collect()
        };
        self.replica.preview(read).await.unwrap_or_default()
    }

    /// A new reader of committed tokens.
    pub fn follower(&self) -> Follower {
        Follower::new(self.local.clone(), self.replica.clone())
    }
}

fn as_standby(stream: &Running) -> StandbyStream {
    // Of an echoed prompt, only what has been committed has been run.
    let request = &stream.request.generation;
    let prompt = if stream.reply.is_empty() { &request.prompt } else { request.reusable_prompt() };
    StandbyStream {
        stream: stream.request.stream,
        owner: stream.placement.owner,
        cache_scope: stream.request.cache_scope,
        text: [prompt, &stream.reply].concat(),
        mirrored: stream.mirrored,
    }
}
