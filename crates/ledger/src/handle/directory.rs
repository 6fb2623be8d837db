//! How a node of the directory reads and changes its ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use protocol::cells::enrolment::{MissedTurn, ModelReport, NamedModel, Records};
use protocol::cells::lost_keys::LostKeys;
use protocol::cells::operating::CellsError;
use protocol::cells::{Claim, Layout, RouteRequest, Routing};
use protocol::holdings::{LOST_CELL, LOST_CHATS};
use protocol::serving::Refusal;
use protocol::usage::{Day, Sheet, SheetId};
use protocol::{AccountId, CellId, ChatId, Privacy, StreamId, digest};
use replication::Status;
use tokio::time::timeout;

use super::enrolment::{in_parts, private_chats};
use super::{Ledger, REQUEST_TIMEOUT};
use crate::command::{Command, DirectoryCommand, Outcome};
use crate::lost_chats;
use crate::placement::{check_room_in_directory, record_within_room};

/// The directory as one replica has it, without the claims themselves.
#[derive(Clone, Debug, Default)]
pub struct DirectoryView {
    /// The parts of the service.
    pub layout: Layout,
    /// The generations whose cells this one may take over.
    pub ancestors: Vec<u64>,
    /// The cells whose records have been taken in.
    pub imported: BTreeSet<CellId>,
    /// The cells that have served, and whose records have yet to be taken in.
    pub unread: Vec<CellId>,
    /// A cell has seen commits that it lacks, so all of them count as unread.
    pub is_rolled_back: bool,
    /// The cells that are drained only because another model has their model's name.
    pub withheld: BTreeSet<CellId>,
    /// How many claims are held.
    pub claims: u64,
    /// The number that the next claim will get.
    pub next_claim: u64,
    /// For each cell, the first day for which the directory's copy of its totals may be short.
    pub usage_copied_until: BTreeMap<CellId, Day>,
}

impl Ledger {
    /// The directory as this replica has it.
    pub fn directory(&self) -> DirectoryView {
        let state = self.local.state();
        let view = state.directory().map(|directory| DirectoryView {
            layout: directory.layout().verified().clone(),
            ancestors: directory.ancestors().into(),
            imported: directory.imported().clone(),
            unread: directory.unread().collect(),
            is_rolled_back: directory.is_rolled_back(),
            withheld: directory.withheld().clone(),
            claims: directory.claims().len() as u64,
            next_claim: directory.claims().next_number(),
            usage_copied_until: directory.usage_copied_until().clone(),
        });
        view.unwrap_or_default()
    }

    /// The forgotten cells on whose account this replica refuses idempotency keys that have no claim.
    pub fn lost_keys(&self) -> LostKeys {
        let state = self.local.state();
        LostKeys(state.directory().iter().flat_map(|it| it.cells_with_lost_claims()).collect())
    }

    /// Whether this replica has all the records of the service, so that gateways can be answered.
    pub fn is_directory_whole(&self) -> bool {
        self.local.state().directory().is_some_and(|directory| directory.is_whole())
    }

    /// The generation of the directory, as this replica has it.
    pub fn directory_generation(&self) -> u64 {
        self.local.state().directory().map_or(0, |directory| directory.generation())
    }

    /// Has a directory read its cells again, since it may have lost commits.
    pub async fn begin_directory_again(&self) -> Result<(), CellsError> {
        // A node that is restored with its memory has the boot id that it had before.
        let date = self.settings.date(self.started.elapsed()).duration_since(UNIX_EPOCH).ok();
        let nonce = u32::from_le_bytes(digest("draftmesh generation", &(self.boot_id(), date)));
        let replaced = self.replica.replaced();
        let command = Command::ChangeDirectory(DirectoryCommand::AcceptLoss { nonce, replaced });
        self.try_commit(command).await.map(drop).ok_or(CellsError::Unavailable)
    }

    /// The model that the directory lets a cell serve, if it has recorded one, and the cells to which it must
    /// leave that model's name.
    pub fn permitted_model(&self, cell: CellId) -> Option<(NamedModel, BTreeSet<CellId>)> {
        self.local.state().directory()?.permitted_model(cell)
    }

    /// Whether this replica would withhold a cell that reported this model.
    pub fn would_withhold(&self, cell: CellId, report: &ModelReport) -> bool {
        let directory = self.local.state().directory().cloned();
        directory.is_some_and(|it| it.would_withhold(cell, report.clone()))
    }

    /// The record of a chat, if it has been stricter than its key.
    pub fn private_chat(&self, chat: ChatId) -> Option<Privacy> {
        self.local.state().settings().private_chats().get(chat)
    }

    /// How long an idempotency key stays in use after its stream has ended.
    pub fn key_life(&self) -> Duration {
        self.settings.retention.saturating_add(crate::TOMBSTONE_LIFE)
    }

    /// The number that the next claim will get.
    pub fn next_claim(&self) -> u64 {
        self.local.state().directory().map_or(0, |it| it.claims().next_number())
    }

    /// Up to `count` claims, from the completion `first` on.
    pub fn claims(&self, first: StreamId, count: usize) -> Vec<(StreamId, Claim)> {
        let Some(directory) = self.local.state().directory().cloned() else { return Vec::new() };
        let generation = directory.layout().directory.generation;
        let held = directory.claims().starting_at(first).take(count);
        held.map(|(id, it)| (id, Claim { generation, number: it.number, cell: it.cell })).collect()
    }

    /// The records that no cell but `lost` may have: its claims and terminals, those of forgotten cells, and
    /// all private chats, since the directory does not know where those ran.
    pub async fn records_without(&self, lost: Option<CellId>) -> Vec<Records> {
        let state = self.local.state().clone();
        let Some(directory) = state.directory() else { return Vec::new() };
        let is_gone = |cell| Some(cell) == lost || !directory.layout().cells.contains_key(&cell);
        let mut streams = Vec::new();
        for part in in_parts(directory.claims().starting_at(StreamId(0))) {
            let claims = part.into_iter().filter(|(_, claim)| is_gone(claim.cell));
            streams.extend(claims.map(|(stream, claim)| (stream, claim.account)));
            // There may be millions of claims.
            tokio::task::yield_now().await;
        }
        let terminals = directory.terminals().filter(|&(cell, _)| is_gone(cell));
        (in_parts(streams.into_iter()).map(Records::Streams))
            .chain(private_chats(&state))
            .chain(terminals.map(|(_, rows)| Records::Terminals(rows.into())))
            .collect()
    }

    /// The records of private chats to write or prolong for these turns.
    pub fn records_for(&self, missed: &[MissedTurn]) -> Vec<Records> {
        let state = self.local.state().clone();
        let is_any_turn = |it: &MissedTurn| it.turn.chat == LOST_CHATS;
        let chats = missed
            .iter()
            .filter(|it| !is_any_turn(it))
            .filter_map(|it| record_within_room(&state, &self.settings, it));
        let mut records = Vec::from_iter(in_parts(chats).map(Records::PrivateChats));
        if missed.iter().any(is_any_turn) {
            records.extend(private_chats(&state));
        }
        records
    }

    /// The records of all private chats.
    pub fn private_chats(&self) -> Vec<Records> {
        let state = self.local.state().clone();
        private_chats(&state).collect()
    }

    /// The time by the clock that records expire by.
    pub fn expiry_time(&self) -> Duration {
        self.local.state().clocks().expiry()
    }

    /// Lets the records of private chats age up to this [time](Self::expiry_time), while this node leads.
    pub fn note_turns_heard_until(&self, time: Duration) {
        self.local.planner().turns_heard_until = time;
    }

    /// Records that no one knows which chats were private in `cell`.
    pub async fn note_lost_chats(&self, cell: CellId) -> Result<(), CellsError> {
        let chats = Records::PrivateChats(
            [LOST_CHATS, LOST_CELL].map(|it| (it, Privacy::Private, AccountId::default())).into(),
        );
        self.change_directory(DirectoryCommand::ImportRecords(cell, chats)).await
    }

    /// The sheets of daily totals that this replica has, from `first` on.
    pub fn sheets_from(&self, first: SheetId) -> Vec<Sheet> {
        let totals = self.local.state().daily_totals().clone();
        totals.sheets_from(first).collect()
    }

    /// The day for which this replica is counting use.
    pub fn today(&self) -> Day {
        self.local.state().daily_totals().today().day
    }

    /// Resolves once this replica serves as the leader, or with `false`, once it does not.
    pub async fn until_leading(&self, leads: bool) {
        let is_leader = |it: &Status| it.serving && it.leader == Some(self.settings.id);
        if self.replica.status().wait_for(|it| is_leader(it) == leads).await.is_err() {
            std::future::pending().await
        }
    }

    /// Commits a change to the directory.
    pub async fn change_directory(&self, command: DirectoryCommand) -> Result<(), CellsError> {
        match self.try_commit(Command::ChangeDirectory(command)).await {
            Some(Outcome::CellsChanged(outcome)) => outcome,
            _ => Err(CellsError::Unavailable),
        }
    }

    /// Adds a write to the history, by which a rollback is noticed. The ledger does not count a change that is made
    /// at a given revision, although an operator may be told of it.
    pub async fn count_write(&self) -> Result<(), CellsError> {
        self.try_commit(Command::Route(Vec::new())).await.map(drop).ok_or(CellsError::Unavailable)
    }

    /// Answers each request, with one commit for all of them, or none if they only read.
    pub async fn route(&self, requests: &[RouteRequest]) -> Vec<Result<Routing, Refusal>> {
        let mut answers = vec![None; requests.len()];
        if self.has_joined() {
            drop(timeout(REQUEST_TIMEOUT, self.fill_in(requests, &mut answers)).await);
        }
        answers.into_iter().map(|it| it.unwrap_or(Err(Refusal::Unavailable))).collect()
    }

    /// Only a replica that has caught up may answer from its own state, and a commit shows that it has.
    async fn fill_in(
        &self,
        requests: &[RouteRequest],
        answers: &mut [Option<Result<Routing, Refusal>>],
    ) -> Option<()> {
        for has_caught_up in [false, true] {
            let mut to_commit = Vec::new();
            for (request, answer) in requests.iter().zip(&mut *answers).filter(|it| it.1.is_none())
            {
                let request = lost_chats::allow_for_route(&self.local.state(), *request);
                match self.read_route(&request).transpose() {
                    None => to_commit.push((request, answer)),
                    read => *answer = read.filter(|_| has_caught_up),
                }
            }
            let (requests, answers): (Vec<_>, Vec<_>) = to_commit.into_iter().unzip();
            if !requests.is_empty() {
                let outcome = self.replica.propose(Command::Route(requests)).await;
                let Ok(Outcome::Routed(outcomes)) = outcome else { return None };
                answers.into_iter().zip(outcomes).for_each(|(answer, it)| *answer = Some(it));
            } else if !has_caught_up {
                self.replica.catch_up().await.ok()?;
            }
        }
        Some(())
    }

    /// `None` if something must be committed first, and there is room for it.
    fn read_route(&self, request: &RouteRequest) -> Result<Option<Routing>, Refusal> {
        let state = self.local.state();
        match state.must_commit(request)? {
            true => check_room_in_directory(&state, &self.settings, request).map(|()| None),
            false => Ok(Some(state.routing_of(request))),
        }
    }
}
