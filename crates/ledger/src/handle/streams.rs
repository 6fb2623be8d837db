//! Opening streams, committing their tokens, and reading them.

use std::time::UNIX_EPOCH;

use protocol::drafting::TicketKey;
use protocol::serving::{Opened, Refusal, StreamAction};
use protocol::{AccountId, AnchorId, Append, Position, StandbyStream, StreamId};
use replication::Preview;
use tokio::time::timeout;

use super::{Ledger, REQUEST_TIMEOUT};
use crate::command::{Command, Outcome};
use crate::local::Applier;
use crate::placement::Tombstones;
use crate::request::digest;
use crate::state::Running;
use crate::{Follower, Lookup, StreamRequest};

impl Ledger {
    /// Starts a stream, or finds it if it has been started.
    pub async fn open(&self, request: StreamRequest) -> Result<Opened, Refusal> {
        let answer = self.while_serving(self.submit(request)).await;
        answer.inspect_err(|refusal| self.local.metrics.refused(refusal))
    }

    /// Finds the stream that a request repeats, and notes that it is still wanted. Returns `None` if
    /// the request asks for a new stream.
    pub async fn find(&self, request: Lookup) -> Result<Option<Opened>, Refusal> {
        let is_held = || self.local.state().find(request).map(|found| found.is_some());
        let answer = self.while_serving(async {
            if is_held() != Ok(true) {
                self.replica.catch_up().await.or(Err(Refusal::Unavailable))?;
                self.until_decided(request.stream).await;
                if !is_held()? {
                    return Ok(None);
                }
            }
            let resume = || resume(request);
            let opened = self.ask(resume()).await?;
            if opened.abandoned
                && self.is_reopened_by_an_exit(request.stream, request.account).await?
            {
                return self.ask(resume()).await.map(Some);
            }
            Ok(Some(opened))
        });
        answer.await.inspect_err(|refusal| self.local.metrics.refused(refusal))
    }

    /// Logs as little as possible, since every entry is written to every anchor's disk. Only the
    /// first request for a stream is logged whole. A repeat is logged without its text, and a
    /// request that would be refused is not logged at all.
    async fn submit(&self, mut request: StreamRequest) -> Result<Opened, Refusal> {
        let date = self.settings.started + self.started.elapsed();
        request.created = date.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        request.bind_to(&self.local.model);
        request.ticket_key =
            TicketKey(digest("draftmesh ticket key", &(self.settings.secret, request.stream)));
        let command = match self.command_for(&request) {
            Ok(command) => command,
            Err(_) => {
                self.replica.catch_up().await.or(Err(Refusal::Unavailable))?;
                self.command_for(&request)?
            }
        };
        let Some(command) = command else {
            // This replica may be behind. Its client could have erased the stream since.
            self.replica.catch_up().await.or(Err(Refusal::Unavailable))?;
            return self.await_decision(&request).await;
        };
        match self.replica.propose(command).await {
            Ok(Outcome::Answer(answer)) => answer,
            Ok(_) => self.await_decision(&request).await,
            Err(_) => Err(Refusal::Unavailable),
        }
    }

    /// The command to log for a request, or `None` if the request already awaits the leader's
    /// decision. Fails with a refusal if this anchor's own planner would refuse the request.
    fn command_for(&self, request: &StreamRequest) -> Result<Option<Command>, Refusal> {
        let (mut planner, state) = (self.local.planner(), self.local.state());
        Ok(match state.find(request.lookup())? {
            Some(_) => Some(resume(request.lookup())),
            None if state.is_pending(request.stream) => None,
            None => {
                state.target.check(request, &self.local.model.name)?;
                planner.check(&state, request).map(|()| Some(Command::Submit(request.clone())))?
            }
        })
    }

    async fn until_decided(&self, stream: StreamId) {
        let mut changes = self.local.changes();
        while self.local.state().is_pending(stream) {
            changes.changed().await.expect("the sender is in `local`");
        }
    }

    async fn await_decision(&self, request: &StreamRequest) -> Result<Opened, Refusal> {
        self.until_decided(request.stream).await;
        // The request that was admitted may have been a copy from another gateway.
        self.note_holder(request.gateway, [request.stream]);
        if self.local.state().lacks_reader(request.lookup()) {
            self.ask(resume(request.lookup())).await?;
        }
        let state = self.local.state();
        match state.find(request.lookup())? {
            // Describe the stream as it was when it started, with nothing committed. That is how a
            // gateway tells a new stream from a repeat.
            Some(opened) => Ok(Opened { committed: Position(0), ended: false, ..opened }),
            None => Err(state.refusal(request.stream).cloned().unwrap_or(Refusal::Unavailable)),
        }
    }

    /// Finds, cancels or erases a stream, and returns what the ledger then holds of it. Refuses
    /// an `account` whose key has been revoked.
    pub async fn act(
        &self,
        stream: StreamId,
        action: StreamAction,
        account: Option<AccountId>,
    ) -> Result<Opened, Refusal> {
        self.while_serving(async {
            if matches!(action, StreamAction::Find | StreamAction::Hold(..)) {
                self.replica.catch_up().await.or(Err(Refusal::Unavailable))?;
                let describe = || {
                    let state = self.local.state();
                    state.check_key(account)?;
                    match action {
                        StreamAction::Hold(gateway, _) => state.describe_to(stream, gateway),
                        _ => state.describe(stream),
                    }
                };
                let opened = describe()?;
                let StreamAction::Hold(gateway, reader) = action else { return Ok(opened) };
                let is_reopened = opened.abandoned
                    && self.is_reopened_by_an_exit(stream, account.unwrap_or_default()).await?;
                if !is_reopened
                    && reader.is_none()
                    && !self.local.state().needs_hold(stream, gateway)
                {
                    return describe();
                }
            }
            if action == StreamAction::Erase {
                Tombstones::of(&self.local.state(), &self.settings)
                    .check_erasure(stream, account.unwrap_or_default())?;
            }
            self.ask(Command::Act(stream, action, account)).await
        })
        .await
    }

    async fn ask(&self, command: Command) -> Result<Opened, Refusal> {
        match self.replica.propose(command).await {
            Ok(Outcome::Answer(answer)) => answer,
            _ => Err(Refusal::Unavailable),
        }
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
        self.local.state().reply(stream).is_some()
    }

    /// The streams that this anchor may prefill as their standby.
    pub fn standby_streams(&self) -> Vec<StandbyStream> {
        let (has_joined, state) = (self.has_joined(), self.local.state());
        let streams = state.running().iter();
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
            let mut state = snapshot.unwrap_or_default().counted_in_blocks(block_tokens);
            commands.into_iter().for_each(|command| _ = state.apply(command, &mut Vec::new()));
            let is_same_model = state.target.model == Some(model);
            let has_run =
                |it: &&Running| is_same_model && it.wait.is_none() && !it.reply.is_empty();
            let without_last_token = |mut stream: StandbyStream| {
                stream.text.pop();
                stream
            };
            state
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

fn resume(request: Lookup) -> Command {
    Command::Resume(request.stream, request.account, request.gateway, request.reader)
}

fn as_standby(stream: &Running) -> StandbyStream {
    StandbyStream {
        stream: stream.request.stream,
        owner: stream.placement.owner,
        cache_scope: stream.request.cache_scope,
        text: [&stream.request.generation.prompt[..], &stream.reply[..]].concat(),
        mirrored: stream.mirrored,
    }
}
