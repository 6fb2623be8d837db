//! Format 5's commands, and what each did to the state.

mod snapshot;

use std::time::Duration;

use serde::Deserialize;

pub(crate) use self::snapshot::Snapshot;
use self::snapshot::{End, Grant, Refusal, Request};
use super::format9::TerminalClaims;
use super::records::{self, Append, Page, Privacy, Running};
use super::settings::ModelChange;
use super::state::{AnchorChange, Intent, Load, Records, State};
use super::{AccountId, AnchorId, CallerId, Epoch, Fingerprint, Skip, StreamId, expiring, keys};

/// The version of the commands and the state that the release wrote.
pub(crate) const LEDGER_VERSION: u32 = 15;

#[derive(Deserialize)]
pub(crate) enum Command {
    Join(AnchorId, Skip<(String, u64, bool, bool)>, Option<Fingerprint>),
    Heartbeat(Heartbeat),
    Submit(Request),
    Resume(StreamId),
    Decide { leader: AnchorId, term: u64, elapsed: Duration, decisions: Vec<Decision> },
    Act(StreamId, Action),
    ChangeAnchor(AnchorId, AnchorChange),
    RecordGrants(Vec<Grant>),
    ChangeKeys(CallerId, Vec<Grant>),
    ClaimTerminals(Skip<TerminalClaims>),
    ChangeModel(ModelChange),
    ChangePage(CallerId, Page),
}

#[derive(Deserialize)]
pub(crate) struct Heartbeat {
    anchor: AnchorId,
    session: u64,
    intent: Intent,
    _load: Skip<Load>,
    appends: Vec<Append>,
    _mirrored: Skip<Vec<(StreamId, AnchorId)>>,
    followed: Vec<StreamId>,
    cancelled: Vec<StreamId>,
}

#[derive(Deserialize)]
pub(crate) enum Action {
    Find,
    Cancel,
    Erase,
}

/// The standby, the tokens to prefill, and an anchor with a cached copy.
type Hints = Skip<(Option<AnchorId>, u64, Option<AnchorId>)>;

#[derive(Deserialize)]
pub(crate) enum Decision {
    Admit { stream: StreamId, owner: AnchorId, _hints: Hints },
    Refuse(StreamId, Skip<Refusal>),
    Migrate { stream: StreamId, epoch: Epoch, owner: AnchorId, _hints: Hints },
    SetStandby(Skip<(StreamId, Epoch, Option<AnchorId>)>),
    Evict { anchor: AnchorId, heartbeats: u64 },
    Abandon { stream: StreamId, followed: Duration },
    Abort { stream: StreamId, epoch: Epoch, end: End },
    Expire(Records, Expired),
    CompleteModelChange(Fingerprint),
}

#[derive(Deserialize)]
pub(crate) enum Expired {
    WrittenBy(Duration),
    OldestOf { account: AccountId, bytes: u64 },
}

impl State {
    pub(crate) fn apply_format_5(&mut self, command: Command) {
        match command {
            Command::Join(anchor, _, model) => {
                self.target.model = self.target.model.or(model);
                if self.target.model == model {
                    self.begin_session(anchor);
                }
            }
            Command::Heartbeat(Heartbeat {
                anchor,
                appends,
                followed,
                cancelled,
                session,
                intent,
                ..
            }) => {
                appends.into_iter().for_each(|append| self.append(anchor, append));
                followed.into_iter().for_each(|stream| self.note_follower(stream));
                if self.session(anchor) == Some(session) {
                    cancelled.into_iter().for_each(|it| self.end(it, records::End::Cancelled));
                    self.hear(anchor, intent);
                }
            }
            Command::Submit(request) => self.submit_format_5(request.into()),
            Command::Resume(stream) => self.note_follower(stream),
            Command::Decide { leader, term, elapsed, decisions } => {
                if self.begin_round(leader, term, elapsed) {
                    decisions.into_iter().for_each(|it| _ = self.carry_out_format_5(it));
                }
            }
            Command::Act(_, Action::Find) | Command::ClaimTerminals(_) => {}
            Command::Act(stream, Action::Cancel) => self.end(stream, records::End::Cancelled),
            Command::Act(stream, Action::Erase) => self.erase(stream, 0),
            Command::ChangeAnchor(anchor, change) => self.change_anchor(anchor, change),
            Command::RecordGrants(grants) => self.grants.merge(committed(grants)),
            Command::ChangeKeys(operator, grants) => self.change_keys(operator, committed(grants)),
            Command::ChangeModel(change) => self.target.order(change),
            Command::ChangePage(operator, page) => {
                if self.grants.is_operator(operator) && page.revision == self.page.revision + 1 {
                    self.page = page;
                }
            }
        }
    }

    fn submit_format_5(&mut self, request: records::Request) {
        match self.body(request.stream) {
            _ if request.model != self.target.model => {}
            Some(body) if body == request.body => self.note_follower(request.stream),
            None if !request.resuming && !self.is_erased(request.stream) => {
                self.add_pending(request);
            }
            _ => {}
        }
    }

    fn change_keys(&mut self, operator: CallerId, mut changes: Vec<keys::Grant>) {
        let grants = &mut self.grants;
        changes.retain(|change| grants.0.get(&change.caller()) < Some(change));
        let is_name_taken =
            changes.iter().any(|new| new.is_in_force() && grants.named(&new.name).next().is_some());
        if grants.is_operator(operator) && !is_name_taken && grants.keeps_an_operator(&changes) {
            grants.merge(changes);
        }
    }

    /// Returns `None` if the decision is skipped.
    fn carry_out_format_5(&mut self, decision: Decision) -> Option<()> {
        match decision {
            Decision::Admit { stream, owner, .. } => {
                let request = self.take_to_admit(stream, owner)?;
                if request.privacy > Privacy::Open {
                    self.remember_privacy(&request, self.blur(request.account));
                }
                self.running.insert(stream, Running::new(request, owner, self.now));
            }
            Decision::Refuse(stream, _) => drop(self.take_pending(stream)),
            Decision::Migrate { stream, epoch, owner, .. } => self.migrate(stream, epoch, owner)?,
            Decision::SetStandby(_) => {}
            Decision::Evict { anchor, heartbeats } => self.evict(anchor, heartbeats),
            Decision::Abandon { stream, followed } => {
                self.running.get(&stream).filter(|it| it.followed == followed)?;
                self.end(stream, records::End::Cancelled);
            }
            Decision::Abort { stream, epoch, end } => {
                self.in_epoch(stream, epoch)?;
                self.end(stream, end.into());
            }
            Decision::Expire(records, Expired::WrittenBy(time)) => {
                self.expire(records, expiring::Expired::WrittenBy(time));
            }
            Decision::Expire(records, Expired::OldestOf { account, bytes }) => {
                let written_by = Duration::MAX;
                self.expire(records, expiring::Expired::OldestOf { account, bytes, written_by });
            }
            Decision::CompleteModelChange(to) => {
                let is_idle = self.running.is_empty() && self.pending.is_empty();
                let change = self.target.change.take_if(|change| change.to == to && is_idle)?;
                self.target.model = Some(to);
                self.end_sessions();
                if !change.same_vocabulary {
                    self.expire(Records::EndedStreams, expiring::Expired::WrittenBy(self.now));
                }
            }
        }
        Some(())
    }
}

fn committed(grants: Vec<Grant>) -> Vec<keys::Grant> {
    grants.into_iter().map(|grant| keys::Grant::from(grant).committed()).collect()
}
