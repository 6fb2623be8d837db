//! Applies the commands that only a service of several cells has, in a cell and in the directory.

use std::sync::Arc;

use protocol::cells::enrolment::{CellUpdate, MissedTurn, PrivateChat, Records};
use protocol::cells::operating::{CellChange, CellsError};
use protocol::cells::{Claim, ClaimRequest, Layout, RouteRequest, Routing, Stage};
use protocol::export::Export;
use protocol::holdings::{LOST_CELL, LOST_CHATS};
use protocol::integrity::Checked;
use protocol::page::{EraMark, Page};
use protocol::serving::Refusal;
use protocol::terminals::ListChanges;
use protocol::{AccountId, CellId, ChatTurn, Privacy, StreamId};

use super::directory::merge_ancestors;
use super::{Directory, Enrolment, Parts};
use crate::command::{DirectoryCommand, Outcome};

impl Parts {
    /// The layout of the service, if this is the ledger of a cell or of a directory.
    pub(crate) fn layout(&self) -> Option<&Arc<Checked<Layout>>> {
        self.directory().map(Directory::layout).or(self.enrolment().map(Enrolment::layout))
    }

    /// Whether a request may leave a record of a stream that has none.
    pub(crate) fn check_routing(&self, routing: Option<Routing>) -> Result<(), Refusal> {
        match (&self.enrolment, routing) {
            (None, None) => Ok(()),
            // A recovery has lost the enrolment and its fences. The directory will soon renew it.
            (None, Some(_)) => Err(Refusal::Unavailable),
            (Some(_), None) => Err(Refusal::Fenced),
            (Some(enrolment), Some(routing)) => enrolment.admits(routing),
        }
    }

    /// Whether this is a cell that may not start such a stream now.
    pub(crate) fn declines(&self, is_for_default: bool) -> bool {
        self.enrolment().is_some_and(|it| it.declines(is_for_default))
    }

    /// Whether this is a directory whose cells may have keys, revocations or a page that it lacks.
    pub(crate) fn is_partial_directory(&self) -> bool {
        self.directory().is_some_and(|it| !it.is_whole())
    }

    /// Ignores an update from any directory but the cell's own, or one that has replaced it.
    pub(super) fn update_cell(&mut self, generation: u64, update: CellUpdate) -> Option<()> {
        let is_own = |enrolment: &&mut Enrolment| enrolment.status().generation == generation;
        match update {
            CellUpdate::Enrol { cell, ancestors, floor, layout } => {
                let mut renewed = Enrolment::renewed(self.enrolment(), cell, &ancestors, layout)?;
                renewed.leases = self.leases_under(&renewed);
                if self.version() >= 21 {
                    let known = self.enrolment().map_or(&[][..], |it| &it.ancestors);
                    *renewed.ancestors = merge_ancestors(known, &ancestors);
                }
                if let Some(former) = self.enrolment().map(Enrolment::status)
                    && self.version() >= 21
                {
                    *renewed.obeys_former_layout |= former.generation != generation;
                    let layout = renewed.layout();
                    if layout.has_forgotten(former.cell)
                        && layout.stage(cell) == Some(Stage::Joining)
                    {
                        self.terminal_list.credit_to(former.cell);
                    }
                }
                self.enrolment.insert(renewed).raise_floor(floor);
                // The directory is about to read what the cell has, and would not hear of these.
                self.streams.drop_pending(|_| true);
            }
            CellUpdate::Copy(layout, export) => {
                let revisions = 0..export.revision();
                self.update_cell(generation, CellUpdate::CopyChanges(layout, export, revisions))?;
            }
            CellUpdate::CopyChanges(layout, changes, revisions) => {
                let enrolment = self.enrolment.as_mut().filter(is_own);
                let enrolment = enrolment.filter(|it| it.status().export >= revisions.start)?;
                let changes = changes.completed_from(self.settings.page().verified())?;
                enrolment.copy(layout, revisions.end);
                *enrolment.obeys_former_layout = false;
                self.settings.import(changes);
            }
            CellUpdate::Leases(update) => {
                self.enrolment.as_mut().filter(is_own)?;
                self.update_leases(update)?;
            }
            CellUpdate::TakeOver(records) => {
                self.enrolment.as_mut().filter(is_own)?;
                self.take_over(records);
            }
            CellUpdate::PermitModel(model, rivals) => {
                let enrolment = self.enrolment.as_mut().filter(is_own)?;
                (*enrolment.permitted_model, *enrolment.rivals) = (Some(model), rivals);
            }
            CellUpdate::NoteWithheld(is_withheld) => {
                *self.enrolment.as_mut().filter(is_own)?.is_withheld = is_withheld;
            }
            CellUpdate::KeepClaims(claims, life) => {
                let copies = &mut self.enrolment.as_mut().filter(is_own)?.claim_copies;
                copies.keep(claims, life, self.clocks.expiry());
            }
            CellUpdate::RaiseFloor(floor) => {
                self.enrolment.as_mut().filter(is_own)?.raise_floor(floor);
            }
            CellUpdate::ForgetMissedTurns(taken) => {
                self.enrolment.as_mut().filter(is_own)?.missed_turns.forget(taken);
            }
            CellUpdate::NoteDeclines(ids) => {
                self.enrolment.as_mut().filter(is_own)?;
                self.history.decline_revocations(ids);
            }
            CellUpdate::NoteWrite(write) => {
                self.enrolment.as_mut().filter(is_own)?.note_write(write)
            }
        }
        Some(())
    }

    /// The record that the directory would have written or prolonged, had it heard of this turn.
    pub(crate) fn record_for(&self, missed: &MissedTurn) -> Option<PrivateChat> {
        let privacy = self.known_level_of(missed.turn).unwrap_or(Privacy::Private);
        let turn = ChatTurn { privacy, ..missed.turn };
        let is_recorded = self.settings.is_stricter_than_its_key(turn, missed.account);
        is_recorded.then_some((turn.chat, privacy, missed.account))
    }

    fn take_over(&mut self, records: Records) {
        match records {
            Records::Streams(streams) => {
                for (stream, account) in streams {
                    self.streams.erase(
                        stream.handed_over(),
                        account,
                        self.clocks.expiry(),
                        self.version(),
                    );
                }
            }
            Records::PrivateChats(chats) => self.keep_private(chats),
            Records::Usage(sheets) => self.daily_totals.keep(sheets),
            Records::Terminals(sightings) => {
                let changes = ListChanges { now_ms: u64::MAX, sightings, expired: Vec::new() };
                self.terminal_list.apply(changes, self.clocks.expiry());
            }
        }
    }

    /// Whether the directory must commit something before it can answer `request`.
    pub(crate) fn must_commit(&self, request: &RouteRequest) -> Result<bool, Refusal> {
        let is_stricter = |turn| self.settings.is_stricter_than_its_key(turn, request.account);
        Ok(self.new_claim(request)?.is_some() || request.turn.is_some_and(is_stricter))
    }

    /// The claim that `request` would add or move, if any.
    pub(crate) fn new_claim(
        &self,
        request: &RouteRequest,
    ) -> Result<Option<(StreamId, CellId)>, Refusal> {
        let directory = self.directory().filter(|it| it.is_whole()).ok_or(Refusal::Unavailable)?;
        self.settings.check_key(request.account)?;
        let Some(ClaimRequest { stream, cell, fenced }) = request.claim else { return Ok(None) };
        match (directory.claim_of(stream), cell) {
            (Some(claim), _) if Some(claim) != fenced => Ok(None),
            (_, None) if self.version() < 21 => Ok(None),
            // The stream's cell was removed before this generation began.
            (None, _) if directory.claim_of(stream.handed_over()).is_some() => Err(Refusal::Erased),
            (_, None) => Ok(None),
            (None, _)
                if self.version() >= 21 && directory.cells_with_lost_claims().next().is_some() =>
            {
                Err(Refusal::Unavailable)
            }
            (_, Some(cell)) if directory.layout().stage(cell) == Some(Stage::Serving) => {
                Ok(Some((stream, cell)))
            }
            _ => Err(Refusal::Fenced),
        }
    }

    /// The answer to a request for which nothing remains to be committed.
    pub(crate) fn routing_of(&self, request: &RouteRequest) -> Routing {
        Routing {
            generation: self.directory().map(|it| it.layout().directory.generation),
            claim: request.claim.and_then(|it| self.directory()?.claim_of(it.stream)),
            chat_privacy: request.turn.and_then(|turn| self.known_level_of(turn)),
        }
    }

    fn known_level_of(&self, turn: ChatTurn) -> Option<Privacy> {
        let level = self.settings.level_of(turn);
        // This is how a gateway says that the chat has had no reply yet.
        let loss = if turn.former_chat == LOST_CHATS { LOST_CELL } else { LOST_CHATS };
        if self.version() < 21 || self.settings.private_chats().get(loss).is_none() {
            return Some(level);
        }
        // The record that was lost may have been stricter than the one that is left.
        (level > Privacy::Open).then_some(Privacy::Private)
    }

    pub(super) fn route(&mut self, request: &RouteRequest) -> Result<Routing, Refusal> {
        if let Some(((stream, cell), directory)) =
            self.new_claim(request)?.zip(self.directory.as_mut())
        {
            directory.grant(stream, cell, request.account);
        }
        if let Some(turn) = request.turn {
            self.note_turn(turn, request.account);
        }
        Ok(self.routing_of(request))
    }

    pub(super) fn change_directory(&mut self, command: DirectoryCommand) -> Outcome {
        let version = self.version();
        let directory = self.directory.get_or_insert_default();
        match command {
            DirectoryCommand::Under(generation, _) if generation != directory.generation() => {
                return Outcome::CellsChanged(Err(CellsError::Importing));
            }
            DirectoryCommand::AtRevision(revision, _)
                if revision != directory.layout().revision =>
            {
                return Outcome::CellsChanged(Err(CellsError::Importing));
            }
            DirectoryCommand::Under(_, command) | DirectoryCommand::AtRevision(_, command) => {
                return self.change_directory(*command);
            }
            DirectoryCommand::Begin { ledger, replaced } => {
                directory.begin(ledger, replaced, version)
            }
            DirectoryCommand::AcceptLoss { nonce, replaced } => {
                directory.accept_loss(nonce, replaced, version)
            }
            DirectoryCommand::NoteRollback => directory.note_rollback(),
            _ if directory.is_rolled_back() => {
                return Outcome::CellsChanged(Err(CellsError::RolledBack));
            }
            DirectoryCommand::Add { description, enrolled } => {
                return Outcome::CellsChanged(directory.add(description, enrolled, version));
            }
            DirectoryCommand::AddWithModel(description, enrolled, model) => {
                let added = directory.add_with_model(description, enrolled, model, version);
                return Outcome::CellsChanged(added);
            }
            DirectoryCommand::NameModel(cell, report) => {
                return Outcome::CellsChanged(directory.name_model(cell, report));
            }
            // A cell that has yet to be read may know of later orders, which would undo this one.
            DirectoryCommand::Change(_, change)
                if version >= 21
                    && change != CellChange::Forget
                    && directory.unread().next().is_some() =>
            {
                return Outcome::CellsChanged(Err(CellsError::Importing));
            }
            DirectoryCommand::Change(cell, change) => {
                return Outcome::CellsChanged(directory.change(cell, change, version));
            }
            DirectoryCommand::SetNodes(addresses) => directory.set_nodes(addresses),
            DirectoryCommand::Describe(description) => _ = directory.describe(description),
            DirectoryCommand::Promote(cell) => directory.promote(cell),
            DirectoryCommand::ImportAncestors(earlier) => directory.import_ancestors(earlier),
            DirectoryCommand::MarkUnread(cell) => directory.mark_unread(cell),
            DirectoryCommand::ImportLeases(report) => directory.import_leases(report),
            DirectoryCommand::ChangeLeases(changes) => {
                directory.change_leases(changes, self.settings.grants());
            }
            DirectoryCommand::Release { cell, floor, streams } => {
                directory.release(cell, floor, streams);
            }
            DirectoryCommand::ImportRecords(cell, Records::Streams(streams)) => {
                for (stream, account) in streams {
                    // An old copy of the directory may first have read the cell under a former number.
                    let is_void = |it: Claim| {
                        version >= 21 && !directory.layout().cells.contains_key(&it.cell)
                    };
                    if directory.claim_of(stream).is_none_or(is_void) {
                        directory.grant(stream, cell, account);
                    }
                }
            }
            DirectoryCommand::ImportRecords(_, Records::PrivateChats(chats)) => {
                self.keep_private(chats);
            }
            DirectoryCommand::ImportRecords(_, Records::Usage(_) | Records::Terminals(_)) => {}
            DirectoryCommand::NoteCopiedUsage(cell, day) => directory.note_copied_usage(cell, day),
            DirectoryCommand::CopyTerminals(cell, part, rows) => {
                directory.copy_terminals(cell, part, rows)
            }
            DirectoryCommand::FinishImport { cell, former_layout, export } => {
                let is_newcomer =
                    cell != CellId(0) && directory.layout().stage(cell) == Some(Stage::Joining);
                let has_served = directory.unread().any(|it| it == cell);
                directory.finish_import(cell, former_layout, version);
                // The cell stands in for records that the directory has lost, but may be an old copy itself.
                if has_served && version >= 21 {
                    self.keep_private(vec![(LOST_CHATS, Privacy::Private, AccountId::default())]);
                }
                self.import_settings(*export, is_newcomer);
            }
        }
        Outcome::CellsChanged(Ok(()))
    }

    /// Remembers a turn's privacy for the later ones, if they would not have it anyway.
    pub(super) fn note_turn(&mut self, turn: ChatTurn, account: AccountId) {
        if self.settings.is_stricter_than_its_key(turn, account) {
            self.keep_private(vec![(turn.chat, self.settings.level_of(turn), account)]);
        }
    }

    pub(super) fn keep_private(&mut self, chats: Vec<PrivateChat>) {
        let (now, version) = (self.clocks.expiry(), self.version());
        for chat in chats {
            self.settings.private_chats_mut().remember(chat, now, version);
        }
    }

    /// Marks the changes of the page that this ledger makes, if it may have lost some earlier ones.
    pub(super) fn era_mark(&self) -> Option<EraMark> {
        let id = match self.directory() {
            Some(directory) => directory.replaces_another().then(|| directory.generation()),
            None => self.history().acceptances().next_back(),
        };
        id.filter(|_| self.version() >= 23).map(EraMark::of)
    }

    /// A cell takes only a page with a higher revision than its own. So if a newcomer has had a page of
    /// its own, the service's page is given a revision above that one's.
    fn import_settings(&mut self, mut export: Export, is_newcomer: bool) {
        let own = self.settings.page().verified();
        if is_newcomer && export.page != *own {
            export.page = Page { revision: export.page.revision + 1, ..own.clone() };
        }
        self.settings.import(export);
    }
}
