//! Applies each command to the state.

use std::collections::BTreeMap;

use protocol::cells::Routing;
use protocol::keys::KeyRefusal;
use protocol::operating::AdminError;
use protocol::serving::{End, Opened, Refusal, StreamAction};
use protocol::terminals::Supply;
use protocol::usage::Subject;
use protocol::{AccountId, AnchorId, Append, StreamId};

use super::streams::{Cause, Rejection};
use super::{Event, Parts, State};
use crate::command::{
    AnchorChange, Command, DirectoryCommand, Erasure, Heartbeat, Intent, Join, Outcome,
};
use crate::{StreamRequest, timelines};

impl State {
    pub(crate) fn apply(&mut self, command: Command, events: &mut Vec<Event>) -> Outcome {
        self.0.edit().carry_out(command, events)
    }
}

/// Whether a client or an operator may be told of this command's effect. The anchors' own upkeep does not
/// count, so an idle ledger can be rolled back with no loss.
fn is_write(command: &Command) -> bool {
    match command {
        Command::Heartbeat(it) | Command::DetailedHeartbeat { heartbeat: it, .. } => {
            !it.appends.is_empty() || !it.cancelled.is_empty()
        }
        Command::Submit(_)
        | Command::SubmitForDefault(_)
        | Command::SubmitKeyed { .. }
        | Command::SettleLevel(_)
        | Command::Act(..)
        | Command::ChangeKeys(_)
        | Command::ChangeKeysAsServer(_)
        | Command::ChangePage(_)
        | Command::ChangeDocument(_)
        | Command::Route(_) => true,
        Command::ChangeDirectory(command) => is_order(command),
        _ => false,
    }
}

fn is_order(command: &DirectoryCommand) -> bool {
    match command {
        DirectoryCommand::Under(_, command) => is_order(command),
        _ => matches!(command, DirectoryCommand::Promote(_) | DirectoryCommand::Change(..)),
    }
}

impl Parts {
    fn carry_out(&mut self, command: Command, events: &mut Vec<Event>) -> Outcome {
        if self.version() >= timelines::FIRST_VERSION && is_write(&command) {
            self.history.writes += 1;
        }
        match command {
            Command::BeginTimeline { boot_id, accepts_loss } => {
                self.history.begin_timeline(boot_id, accepts_loss);
                self.daily_totals.set_timeline(self.history.timeline(), accepts_loss);
                Outcome::Recorded
            }
            Command::KeepPrivate(chats) => {
                let record = |(chat, (privacy, account))| (chat, privacy, account);
                self.keep_private(chats.into_iter().map(record).collect());
                Outcome::Recorded
            }
            Command::DeclineRevocations(keys) => {
                self.history.decline_revocations(keys);
                Outcome::Recorded
            }
            Command::RecordModel(id, record) => {
                self.settings.target_mut().record_model(id, record);
                Outcome::Recorded
            }
            Command::PreferSettings(anchor, values) => {
                let members = self.anchors.members().map(|member| member.id);
                self.settings.target_mut().request_settings.prefer(anchor, values, members);
                Outcome::Recorded
            }
            Command::Join(join) => self.join(join, events),
            Command::Heartbeat(heartbeat) => self.heartbeat(heartbeat, None, events),
            Command::DetailedHeartbeat { mut heartbeat, time, cached_tokens } => {
                let appends = heartbeat.appends.iter_mut().zip(cached_tokens);
                appends.for_each(|(append, cached)| append.cached_tokens = cached);
                self.heartbeat(heartbeat, Some(time), events)
            }
            Command::Submit(request) => self.submit(request, false),
            Command::SubmitForDefault(request) => self.submit(request, true),
            Command::SubmitKeyed { request, is_for_default, twin } => {
                self.submit(request.with_twin(Some(twin)), is_for_default)
            }
            Command::SettleLevel(answer) => {
                self.settle_level(answer, events);
                Outcome::Recorded
            }
            Command::Decide(round) => self.decide(round, events),
            Command::Act(stream, action, account, routing) => {
                Outcome::Answer(self.act(stream, action, account, routing))
            }
            Command::Import(export) => {
                self.settings.import(export);
                Outcome::Recorded
            }
            Command::ImportAndErase(export, erasure) => {
                self.settings.import(export);
                self.erase_at_recovery(&erasure);
                Outcome::Recorded
            }
            Command::ChangeKeys(_) | Command::ChangeKeysAsServer(_) if self.enrolment.is_some() => {
                Outcome::KeysChanged(Err(KeyRefusal::AskDirectory))
            }
            Command::ChangePage(_) | Command::ChangeDocument(_) if self.enrolment.is_some() => {
                Outcome::TooLate
            }
            Command::ChangeKeys(_)
            | Command::ChangeKeysAsServer(_)
            | Command::ChangePage(_)
            | Command::ChangeDocument(_)
                if self.version() >= 21 && self.is_partial_directory() =>
            {
                Outcome::TooLate
            }
            Command::ChangeKeys(change) => self.settings.change_keys(change),
            Command::ChangeKeysAsServer(change) => self.settings.change_keys_as_server(change),
            Command::ChangePage(change) => self.settings.change_page(change, self.era_mark()),
            Command::ChangeDocument(change) => {
                self.settings.change_document(change, self.era_mark())
            }
            Command::Invite(address, taken) => {
                Outcome::Invited(self.anchors.roster_mut().invite(address, &taken))
            }
            Command::NoteRemoval(anchor, listed) => {
                self.anchors.roster_mut().note_removal(anchor, listed);
                Outcome::Recorded
            }
            Command::ForgetSurvivors(seen) => {
                self.anchors.roster_mut().forget_survivors(&seen);
                Outcome::Recorded
            }
            Command::CheckModel(join) => {
                self.accept_model(&join).map_or_else(Outcome::OtherModel, |()| Outcome::Recorded)
            }
            Command::ChangeModel(change, tried_by) => {
                Outcome::ModelOrdered(self.order_change(change, &tried_by))
            }
            Command::ClaimTerminals(anchor, claims) => {
                let granted = self.anchors.claim_terminals(anchor, &self.within_leases(&claims));
                granted.map_or(Outcome::SessionEnded, Outcome::Terminals)
            }
            Command::SetAnchorAccess(anchor, access, departed) => {
                self.anchors.access_mut().set_anchor(anchor, access, &departed);
                Outcome::Recorded
            }
            Command::MergeAccess(news) => {
                self.anchors.access_mut().merge(news);
                Outcome::Recorded
            }
            Command::ChangeAnchor(anchor, change) => {
                Outcome::AnchorChanged(self.change_anchor(anchor, change))
            }
            Command::UpdateCell(generation, update) => {
                self.update_cell(generation, update);
                Outcome::Recorded
            }
            Command::Route(requests) => {
                Outcome::Routed(requests.iter().map(|request| self.route(request)).collect())
            }
            Command::ChangeDirectory(command) => self.change_directory(command),
            Command::RecordEmbeddingModel(name, digest) => {
                if self.version() >= 21 {
                    self.embedding_models.record(name, digest);
                }
                Outcome::Recorded
            }
            Command::SetDate(today) => {
                self.daily_totals.set_today(today);
                self.daily_totals.set_timeline(self.history.timeline(), false);
                Outcome::Recorded
            }
            Command::AddUsage(batch, lines) => {
                if self.daily_totals.accept(batch) {
                    self.daily_totals.add(lines.iter());
                }
                Outcome::Recorded
            }
            Command::NoteSupply(batch, supply) => {
                if self.daily_totals.accept(batch) {
                    self.note_supply(supply);
                }
                Outcome::Recorded
            }
            Command::ForgetTerminals(operator, _)
                if !self.settings.grants().is_operator(operator) =>
            {
                Outcome::Answer(Err(Refusal::Revoked))
            }
            Command::ForgetTerminals(_, retirements) => {
                self.terminal_list.forget(&retirements);
                Outcome::Recorded
            }
            Command::KeepUsage(sheets) => {
                self.daily_totals.keep(sheets);
                Outcome::Recorded
            }
        }
    }

    fn note_supply(&mut self, Supply { model, branches, terminals }: Supply) {
        self.terminal_list.apply(terminals, self.clocks.expiry());
        let line = |(token, tally)| (model.as_str(), Subject::Branch(token), tally);
        if !branches.is_empty() {
            self.daily_totals.add(branches.into_iter().map(line));
        }
    }

    fn change_anchor(&mut self, anchor: AnchorId, change: AnchorChange) -> Result<(), AdminError> {
        self.anchors.change(anchor, change)?;
        // An anchor that has been forgotten can never be evicted, so free what it holds now.
        if self.anchors.get(anchor).is_none() {
            self.end_session(anchor);
        }
        Ok(())
    }

    fn join(&mut self, mut join: Join, events: &mut Vec<Event>) -> Outcome {
        if let Err(refusal) = self.accept_model(&join) {
            return Outcome::OtherModel(refusal);
        }
        let vocabulary = self.settings.target().served_vocabulary();
        match join.table.take() {
            Some(table) => self.streams.add_table(vocabulary, table),
            None if self.streams.vocabularies().table(vocabulary).is_some() => {}
            None => return Outcome::TableWanted,
        }
        self.note_generation(join.generation);
        self.daily_totals.set_ledger(join.generation);
        // If the anchor still has a session, it crashed and restarted before it was evicted.
        self.crash(join.anchor);
        let cause = if join.after_eviction { Cause::Silence } else { Cause::Crash };
        self.streams.change_each(|stream| stream.crashes.explain(join.anchor, cause));
        if !join.kept_copies {
            self.streams.change_each(|stream| _ = stream.earlier_copies.remove(&join.anchor));
        }
        events.push(Event::Joined(join.anchor));
        Outcome::Alive(self.anchors.join(join, self.clocks.now()))
    }

    fn submit(&mut self, request: StreamRequest, is_for_default: bool) -> Outcome {
        if let Some(answer) = self.answer_at_once(&request) {
            return Outcome::Found(answer);
        }
        // The layout changed while the request was on its way to the log. The gateway's retry is fenced.
        if self.version() >= 21 && self.declines(is_for_default) {
            return Outcome::Found(Err(Refusal::Unavailable));
        }
        self.streams.submit(request.with_twin(None));
        Outcome::Pending
    }

    /// The answer to a submission that needs no decision.
    fn answer_at_once(&self, request: &StreamRequest) -> Option<Result<Vec<Opened>, Refusal>> {
        let is_for_another_model = request.model != self.settings.target().model;
        let found = self.find(request.lookup()).transpose();
        found.or(is_for_another_model.then_some(Err(Refusal::Unavailable)))
    }

    /// Those of the `logged` requests that would become pending if they were submitted now, in turn, with
    /// the numbers that they would get.
    pub(crate) fn foresee(&self, logged: &[StreamRequest]) -> Vec<StreamRequest> {
        let mut foreseen: Vec<StreamRequest> = Vec::new();
        for request in logged.iter().filter(|request| self.answer_at_once(request).is_none()) {
            let is_same =
                |it: &StreamRequest| it.stream.completion() == request.stream.completion();
            if !self.streams.pending().chain(&foreseen).any(is_same) {
                let last =
                    foreseen.last().map_or(self.streams.last_submission(), |it| it.submission);
                foreseen.push(request.clone().numbered_after(last));
            }
        }
        foreseen
    }

    fn act(
        &mut self,
        stream: StreamId,
        action: StreamAction,
        account: AccountId,
        routing: Option<Routing>,
    ) -> Result<Opened, Refusal> {
        self.settings.check_key(account)?;
        let is_new =
            matches!(action, StreamAction::Erase | StreamAction::Supersede | StreamAction::Fence)
                && !self.streams.has_record_of(stream);
        if is_new {
            self.check_routing(routing)?;
        }
        match action {
            StreamAction::Find => {}
            StreamAction::Fence => {
                let claim = routing.and_then(|it| it.claim).filter(|_| is_new);
                if let Some((enrolment, claim)) = self.enrolment.as_mut().zip(claim) {
                    enrolment.fence(claim);
                    return Err(Refusal::Fenced);
                }
            }
            StreamAction::Cancel => self.end(stream, End::Cancelled),
            StreamAction::Erase | StreamAction::Supersede => {
                self.erase(stream, account, action == StreamAction::Erase);
            }
        }
        self.streams.describe(stream, None)
    }

    fn erase(&mut self, stream: StreamId, asker: AccountId, is_a_chat: bool) {
        stream.choices().for_each(|choice| self.end_as(choice, End::Cancelled, is_a_chat));
        self.streams.erase(stream, asker, self.clocks.expiry(), self.version());
    }

    /// This counts as no write. It comes before the recovered ledger begins a timeline, so it would take the
    /// number of a write that was lost, and hide that loss.
    fn erase_at_recovery(&mut self, erasure: &Erasure) {
        let is_doomed = |id: &StreamId| match erasure {
            _ if self.streams.tombstones().get(*id).is_some() => false,
            Erasure::All => true,
            Erasure::Of(named) => named.contains(id),
        };
        let doomed = BTreeMap::from_iter(self.streams.completions().filter(|it| is_doomed(&it.0)));
        doomed.into_iter().for_each(|(id, account)| self.erase(id, account, true));
    }

    /// Only a heartbeat that has a `time` adds to the summaries of its replies.
    fn heartbeat(
        &mut self,
        heartbeat: Heartbeat,
        time: Option<u64>,
        events: &mut Vec<Event>,
    ) -> Outcome {
        let Heartbeat { anchor, session, intent, .. } = heartbeat;
        for append in &heartbeat.appends {
            let (stream, end) = (append.stream, append.from + append.tokens.len());
            match self.append(anchor, append, time) {
                Ok(()) => events.push(Event::Appended(anchor, stream, append.epoch, end)),
                Err(Rejection::Alarm(alarm)) => events.push(Event::Alarm(anchor, stream, alarm)),
                Err(Rejection::Stale) => {}
            }
        }
        if self.anchors.session(anchor) != Some(session) {
            return Outcome::SessionEnded;
        }
        // An evicted anchor's cancellations are ignored, since their ids may have been used again.
        for &stream in &heartbeat.cancelled {
            self.end(stream, End::Cancelled);
            if self.version() >= 21 {
                self.streams.cancel_early(stream, self.clocks.expiry());
            }
        }
        for &(stream, standby) in &heartbeat.mirrored {
            if let Some(mut stream) = self.streams.get_mut(stream) {
                let is_party = anchor == stream.placement.owner || anchor == standby;
                stream.mirrored |= is_party && stream.placement.standby == Some(standby);
            }
        }
        self.anchors.hear(&heartbeat, self.clocks.now());
        if heartbeat.is_stalled && !self.anchors.is_alone(anchor) {
            self.crash(anchor);
            events.push(Event::Evicted(anchor));
            return Outcome::SessionEnded;
        }
        if intent == Intent::Leave {
            self.end_session(anchor);
            events.push(Event::Left(anchor));
            return Outcome::SessionEnded;
        }
        Outcome::Alive(session)
    }

    fn append(
        &mut self,
        anchor: AnchorId,
        append: &Append,
        time: Option<u64>,
    ) -> Result<(), Rejection> {
        let mut stream = self.streams.get_mut(append.stream).ok_or(Rejection::Stale)?;
        let appended = stream.append(anchor, append, time, &self.clocks);
        match (appended, append.finish) {
            (Ok(()), Some((finish, counts))) => {
                drop(stream);
                self.end(append.stream, End::Finished(finish, counts));
            }
            // The owner's tokens contradict the ledger. Begin a new epoch, which makes the owner
            // start again from what is committed.
            (Err(Rejection::Alarm(_)), _) => {
                let revision = self.anchors.revise(stream.placement.owner);
                let prefill_tokens = stream.text_tokens();
                stream.begin_epoch(prefill_tokens, revision, self.clocks.now());
            }
            (Ok(()), None) | (Err(Rejection::Stale), _) => {}
        }
        appended
    }
}
