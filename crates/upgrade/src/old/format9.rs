//! Format 9's commands, and what each did to the state.
//!
//! That release stopped a stream that no gateway followed, and decided from what it knew of the
//! gateways whether to revive it, cancel it or erase it. `holders`, `gateways` and `unstored` repeat
//! those decisions, since clients were told their results.

mod gateways;
mod holders;
mod model_change;
mod unstored;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::Deserialize;

use self::gateways::GatewayNews;
use self::model_change::Join;
use super::expiring::Expired;
use super::keys::{Grant, KeyAction, Voters};
use super::readers::Sent;
use super::records::{Append, End, Page, Refusal, Request, Running, Trial};
use super::settings::{ChangeId, ModelChange};
use super::state::{AnchorChange, Intent, Load, Records, State};
use super::{
    AccountId, AnchorId, Epoch, Fingerprint, GatewayId, ReaderId, Skip, StreamId, choices,
};

/// The version of the commands and the state that the release wrote.
pub(crate) const LEDGER_VERSION: u32 = 19;

#[derive(Deserialize)]
pub(crate) enum Command {
    Join(Join),
    Heartbeat(Heartbeat),
    Submit(Request),
    Resume(StreamId, AccountId, GatewayId, Option<ReaderId>),
    Decide(Round),
    Act(StreamId, Action, Option<AccountId>),
    ChangeAnchor(AnchorId, AnchorChange),
    RecordGrants(Vec<Grant>, Voters),
    ChangeKeys(ChangeId, KeyAction, Voters),
    ClaimTerminals(Skip<TerminalClaims>),
    Invite(String, Vec<AnchorId>),
    NoteRemoval(AnchorId, BTreeMap<AnchorId, String>),
    ForgetSurvivors(Skip<BTreeMap<AnchorId, String>>, u64),
    CheckModel(Join),
    ChangeModel(ModelChange, BTreeSet<AnchorId>),
    ChangePage(ChangeId, Option<u64>, Page),
}

pub(crate) type TerminalClaims = (AnchorId, Vec<(u64, u32, u32)>);

#[derive(Deserialize)]
pub(crate) struct Heartbeat {
    anchor: AnchorId,
    session: u64,
    intent: Intent,
    is_stalled: bool,
    _load: Skip<Load>,
    appends: Vec<Append>,
    _mirrored: Skip<Vec<(StreamId, AnchorId)>>,
    followed: Vec<StreamId>,
    cancelled: Vec<StreamId>,
    to_revive: Vec<StreamId>,
    held: Vec<(StreamId, GatewayId)>,
    released: Vec<(StreamId, Epoch, GatewayId)>,
    gateways: GatewayNews,
}

#[derive(Deserialize)]
pub(crate) enum Action {
    Find,
    Cancel,
    Erase,
    Attach(ReaderId),
    Detach(ReaderId, Sent),
    Hold(GatewayId, Option<ReaderId>),
}

#[derive(Deserialize)]
pub(crate) struct Round {
    leader: AnchorId,
    term: u64,
    elapsed: Duration,
    /// The rest of a slow round, which moves only the retention clock.
    overrun: Duration,
    _grace: Skip<Duration>,
    decisions: Vec<Decision>,
}

#[derive(Deserialize)]
enum Decision {
    Admit { stream: StreamId, submission: u64, to: Destination },
    Refuse { stream: StreamId, submission: u64, _refusal: Skip<Refusal> },
    Migrate { stream: StreamId, epoch: Epoch, to: Destination },
    SetStandby(Skip<(StreamId, Epoch, Option<AnchorId>)>),
    Evict { anchor: AnchorId, heartbeats: u64 },
    Abandon { stream: StreamId, followed: Duration },
    Revive { stream: StreamId, to: Destination },
    Erase { stream: StreamId, last_wanted: Duration },
    Abort { stream: StreamId, epoch: Epoch, end: End },
    Expire(Records, Expired),
    CompleteModelChange(Fingerprint),
    Park { stream: StreamId, epoch: Epoch, at: AnchorId },
    EndGrace(GatewayId),
    PostponeModelChange(Skip<bool>),
}

#[derive(Deserialize)]
struct Destination {
    owner: AnchorId,
    _hints: Skip<(Option<AnchorId>, u64, Option<AnchorId>, Trial)>,
}

impl State {
    pub(crate) fn apply_format_9(&mut self, command: Command) {
        match command {
            Command::Join(join) => {
                if self.accept_model(&join) {
                    self.begin_session(join.anchor);
                }
            }
            Command::Heartbeat(heartbeat) => self.heartbeat(heartbeat),
            Command::Submit(request) => self.submit(request),
            Command::Resume(_, account, ..) | Command::Act(_, _, Some(account))
                if self.grants.is_revoked(account) => {}
            Command::Resume(stream, _, gateway, reader) => self.resume(stream, gateway, reader),
            Command::Decide(round) => self.decide(round),
            Command::Act(stream, action, account) => self.act(stream, action, account.unwrap_or(0)),
            Command::ChangeAnchor(anchor, change) => self.change_anchor(anchor, change),
            Command::RecordGrants(grants, voters) => self.grants.record(grants, voters),
            Command::ChangeKeys(id, action, voters) => {
                if self.changes.accept(id, &self.grants) {
                    self.grants.change(id.operator, action, voters);
                }
            }
            Command::ChangePage(id, replaces, page) => {
                let revision = self.page.revision;
                if self.changes.accept(id, &self.grants) && replaces.is_none_or(|it| it == revision)
                {
                    self.page = Page { revision: revision + 1, ..page };
                }
            }
            Command::ClaimTerminals(_) => {}
            Command::Invite(address, taken) => self.roster.invite(address, &taken),
            Command::NoteRemoval(anchor, listed) => self.roster.note_removal(anchor, listed),
            Command::ForgetSurvivors(_, removals) => self.roster.forget_survivors(removals),
            Command::CheckModel(join) => drop(self.accept_model(&join)),
            Command::ChangeModel(change, tried_by) => {
                if self.anchors.iter().all(|(id, it)| !it.alive || tried_by.contains(id)) {
                    self.target.order(change);
                }
            }
        }
    }

    fn heartbeat(&mut self, heartbeat: Heartbeat) {
        let anchor = heartbeat.anchor;
        heartbeat.appends.into_iter().for_each(|append| self.append(anchor, append));
        heartbeat.followed.into_iter().for_each(|stream| self.mark_followed(stream));
        heartbeat.held.into_iter().for_each(|(stream, gateway)| self.hold(stream, gateway));
        for (stream, epoch, gateway) in heartbeat.released {
            self.release(stream, epoch, gateway);
        }
        if self.session(anchor) != Some(heartbeat.session) {
            return;
        }
        heartbeat.cancelled.into_iter().for_each(|stream| self.cancel(stream));
        self.hear_of_gateways(heartbeat.gateways);
        heartbeat.to_revive.into_iter().for_each(|stream| self.ask_for_revival(stream));
        self.hear(anchor, heartbeat.intent);
        if heartbeat.is_stalled && !self.is_alone(anchor) {
            self.end_session(anchor);
        }
    }

    fn submit(&mut self, request: Request) {
        let stream = request.stream;
        if request.model != self.target.model || self.grants.is_revoked(request.account) {
            return;
        }
        let ended_before =
            |time| choices(stream).filter_map(|it| self.ended.written(it)).any(|end| end <= time);
        match self.body(stream) {
            Some(body) if body == request.body => {
                self.resume(stream, request.gateway, request.reader);
            }
            Some(_) => {}
            None if request.resuming || self.is_erased(stream) => {}
            // Another choice of this completion was made by an earlier model.
            None if self.target.switched.is_some_and(ended_before) => {
                self.erase(stream, request.account);
            }
            None => {
                let before = self.pending.len();
                self.add_pending(Request { submission: self.submissions + 1, ..request });
                self.submissions += (self.pending.len() - before) as u64;
            }
        }
    }

    fn act(&mut self, stream: StreamId, action: Action, asker: AccountId) {
        match action {
            Action::Find => {}
            Action::Cancel => self.cancel(stream),
            Action::Erase => self.erase(stream, asker),
            Action::Attach(reader) => self.attach(stream, reader),
            Action::Detach(reader, sent) => self.detach(stream, reader, sent),
            Action::Hold(gateway, reader) => {
                self.expect_again(stream, gateway, reader);
                self.hold_for_a_reader(stream, gateway);
            }
        }
    }

    fn decide(&mut self, round: Round) {
        if self.begin_round(round.leader, round.term, round.elapsed) {
            self.retention_now += round.overrun;
            round.decisions.into_iter().for_each(|decision| _ = self.carry_out(decision));
            self.forget_moot_revivals();
            self.forget_idle_gateways();
            self.target.end_overdue_probation(self.now);
        }
    }

    /// Returns `None` if the decision is skipped.
    fn carry_out(&mut self, decision: Decision) -> Option<()> {
        match decision {
            Decision::Admit { submission, .. } | Decision::Refuse { submission, .. }
                if self.pending.iter().all(|it| it.submission != submission) => {}
            Decision::Admit { stream, to, .. } => self.admit(stream, to.owner)?,
            Decision::Refuse { stream, .. } => drop(self.take_pending(stream)),
            Decision::Migrate { stream, epoch, to } => self.migrate(stream, epoch, to.owner)?,
            Decision::SetStandby(_) | Decision::PostponeModelChange(_) => {}
            Decision::Evict { anchor, heartbeats } => self.evict(anchor, heartbeats),
            Decision::Abandon { stream, followed } => self.abandon(stream, followed)?,
            Decision::Revive { stream, to } => self.revive(stream, to.owner)?,
            Decision::Erase { stream, last_wanted } => {
                self.unwanted_since(stream).filter(|&since| since == last_wanted)?;
                self.erase(stream, 0);
            }
            Decision::Abort { stream, epoch, end } => {
                self.in_epoch(stream, epoch)?;
                self.end(stream, end);
            }
            Decision::Expire(records, expired) => self.expire(records, expired),
            Decision::CompleteModelChange(to) => self.complete_model_change(to)?,
            Decision::Park { stream, epoch, at } => {
                self.session(at)?;
                self.in_epoch(stream, epoch).filter(|it| it.orphaned)?.owner = at;
            }
            Decision::EndGrace(gateway) => {
                self.end_grace(gateway);
                self.final_exit(gateway)?;
                self.undelivered.remove(&gateway);
            }
        }
        Some(())
    }

    fn admit(&mut self, stream: StreamId, owner: AnchorId) -> Option<()> {
        let request = self.take_to_admit(stream, owner)?;
        let key = self.grants.0.get(&request.account);
        if key.is_some_and(|key| !key.is_in_force()) {
            return None;
        }
        if request.privacy > key.map(|key| key.limits.privacy).unwrap_or_default() {
            let first_account = self.private_chats.account(request.chat);
            self.remember_privacy(&request, first_account.unwrap_or(self.blur(request.account)));
        }
        let (gateway, reader) = (request.gateway, request.reader);
        self.running.insert(stream, Running::new(request, owner, self.now));
        self.hold(stream, gateway);
        reader.into_iter().for_each(|reader| self.expect(stream, gateway, reader));
        self.restart_retention(stream);
        Some(())
    }
}
