//! What a cell's ledger does for its directory.

use std::sync::{Arc, MutexGuard};
use std::time::Duration;

use protocol::cells::enrolment::{
    CellStatus, CellUpdate, ClaimCopy, MissedTurn, ModelReport, NamedModel, Permission, Records,
};
use protocol::cells::peers::{PeerPort, PeerPorts};
use protocol::cells::{CellDescription, Layout};
use protocol::history::WriteId;
use protocol::integrity::Checked;
use protocol::serving::{CellLoad, Refusal, StreamAction, Traces};
use protocol::terminals::{Sighting, Terminal, TerminalId, max_names};
use protocol::usage::{self, SheetId};
use protocol::{CallerId, ChatTurn, Privacy, Site, StreamId};
use tokio::sync::watch;
use tokio::time::timeout;

use super::Ledger;
use crate::command::Command;
use crate::state::State;
use crate::{Lookup, Member};

/// The records in one part of an inventory. The directory applies a part in about 10 ms.
const RECORDS_PER_PART: usize = 4096;
/// A directory that is running lets a cell serve a new model within this time.
const PERMISSION_TIME: Duration = Duration::from_secs(1);

/// All that a directory must know of a cell's past, as it was at one moment.
pub struct Inventory(State);

impl Inventory {
    /// The records, in parts that are small enough to send and to commit.
    pub fn records(&self) -> impl Iterator<Item = Records> {
        let streams = self.0.streams().completions();
        let sheets = self.0.daily_totals().sheets_from(SheetId::default());
        in_parts(streams)
            .map(Records::Streams)
            .chain(private_chats(&self.0))
            .chain(usage::in_parts(sheets).map(Records::Usage))
            .chain(in_parts(self.terminals(None)).map(Records::Terminals))
    }

    fn terminals(&self, last: Option<TerminalId>) -> impl Iterator<Item = Sighting> {
        self.0.terminal_list().after(last).map(|(id, terminal, _)| {
            let grant = self.0.settings().grants().of(CallerId(id.token.0).into());
            let max_names = max_names(grant.map(|it| it.limits).unwrap_or_default());
            let own = self.0.enrolment().map(|it| (it.status().cell, terminal.tokens));
            let mut terminal = Terminal { tokens: 0, ..terminal.clone() };
            terminal.inherited_tokens.extend(own);
            Sighting { id, max_names, terminal }
        })
    }

    /// One part of the list of terminals, from the row that follows `last`.
    pub fn terminals_after(&self, last: Option<TerminalId>) -> Vec<Sighting> {
        self.terminals(last).take(RECORDS_PER_PART).collect()
    }

    /// One part of the cell's copies of other cells' claims, from the number `first` on.
    pub fn claim_copies(&self, first: u64) -> Vec<(u64, ClaimCopy)> {
        let (enrolment, now) = (self.0.enrolment(), self.0.clocks().expiry());
        let copies = enrolment.into_iter().flat_map(|it| it.claim_copies.starting_at(first, now));
        copies.take(RECORDS_PER_PART).collect()
    }

    /// The generations that the cell's directories have replaced, oldest first.
    pub fn ancestors(&self) -> Vec<u64> {
        self.0.enrolment().map(|it| it.ancestors.to_vec()).unwrap_or_default()
    }

    /// The layout that the cell had before its latest enrolment.
    pub fn former_layout(&self) -> Option<Layout> {
        self.0.enrolment()?.former_layout().cloned()
    }
}

pub(super) fn private_chats(state: &State) -> impl Iterator<Item = Records> {
    in_parts(state.settings().private_chats().iter()).map(Records::PrivateChats)
}

pub(super) fn in_parts<T>(mut items: impl Iterator<Item = T>) -> impl Iterator<Item = Vec<T>> {
    let parts =
        std::iter::repeat_with(move || Vec::from_iter(items.by_ref().take(RECORDS_PER_PART)));
    parts.take_while(|part| !part.is_empty())
}

fn load_of(state: &State) -> CellLoad {
    let available = state.anchors().members().filter(|member| member.is_available());
    let streams = state.streams().running().len() + state.streams().pending().count();
    CellLoad { streams: streams as u32, anchors: available.count() as u32 }
}

impl Ledger {
    /// Watches the layout of the service. It is `None` for a cluster on its own.
    pub fn layout(&self) -> watch::Receiver<Option<Arc<Checked<Layout>>>> {
        self.local.layout.subscribe()
    }

    /// The ledger's layout, or else the one that the secrets folder held at the start.
    pub fn known_layout(&self) -> Option<Layout> {
        let own = self.local.layout.borrow().as_ref().map(|it| it.verified().clone());
        own.or_else(|| self.settings.recorded_layout.clone())
    }

    /// Whether this cluster is meant to be a cell, and its ledger does not show that. The cell is new, or its
    /// ledger is a copy from before it was enrolled. It must take no request until the directory has enrolled it,
    /// since the other cells would never hear of an erasure or a page that it confirmed.
    ///
    /// This anchor knows what is meant from its secrets folder, or from the ledger if that has been recovered.
    pub fn awaits_enrolment(&self) -> bool {
        let is_enrolled = self.local.layout.borrow().is_some();
        !is_enrolled
            && (self.settings.recorded_layout.is_some() || self.replica.has_heard_of_service())
    }

    /// The cell, with all that was committed before the call.
    pub async fn cell_status(&self) -> Result<CellStatus, Refusal> {
        self.catch_up().await?;
        let port = |it: Member| (it.id, PeerPort { address: it.peer_address, site: it.site });
        let ports = self.members().into_iter().map(port).collect();
        let listings = self.listings().borrow().clone().into_values().filter(|it| !it.witness);
        let (anchors, sites): (_, Vec<_>) = listings.map(|it| (it.address, it.site)).unzip();
        let description = CellDescription {
            peers: PeerPorts {
                vocabulary: self.settings.drafters_vocabulary.or(Some(self.local.model.vocabulary)),
                ports,
            },
            cluster: self.id().ok_or(Refusal::Unavailable)?.cluster,
            anchors,
            sites: sites.into_iter().filter(Site::is_named).collect(),
            model: self.local.model.name.clone(),
        };
        let state = self.local.state();
        state.streams().check_whole()?;
        let load = load_of(&state);
        Ok(CellStatus {
            description,
            copy: state.enrolment().map(|it| it.status()),
            available_anchors: load.anchors,
            running_streams: load.streams,
            kept_streams: state.streams().ended().len() as u32,
        })
    }

    /// This anchor's model, and whether its cell may serve that.
    pub fn model_report(&self) -> ModelReport {
        let (model, state) = (self.own_model(), self.local.state());
        let enrolment = state.enrolment();
        let permitted = enrolment.and_then(|it| it.permitted_model.as_ref());
        let rivals = enrolment.filter(|_| permitted == Some(&model)).map(|it| (*it.rivals).clone());
        let has_name = permitted.is_some_and(|it| it.name == model.name);
        let permission = match &rivals {
            Some(rivals) if rivals.is_empty() => Permission::Granted,
            Some(_) => Permission::Replaced,
            None if has_name && self.settings.changeable_model => Permission::Replaced,
            None => Permission::Lacking,
        };
        let is_withheld = enrolment.is_some_and(|it| *it.is_withheld);
        ModelReport { model, permission, rivals, is_withheld }
    }

    fn own_model(&self) -> NamedModel {
        NamedModel {
            name: self.local.model.name.clone(),
            fingerprint: self.local.model.fingerprint,
        }
    }

    /// Whether this anchor's model has changed, and the directory has yet to allow that.
    pub(super) fn awaits_permission(&self, state: &State) -> bool {
        state.enrolment().is_some_and(|it| it.needs_permission_for(&self.own_model()))
    }

    /// How busy the cell is, as this replica has it.
    pub fn cell_load(&self) -> CellLoad {
        load_of(&self.local.state())
    }

    /// What the cell has on record of a stream and a chat. Unless it `is_exact`, the answer may miss the
    /// latest records, and costs the leader nothing.
    pub async fn search(
        &self,
        stream: Option<StreamId>,
        turn: Option<ChatTurn>,
        is_exact: bool,
    ) -> Result<Traces, Refusal> {
        if is_exact {
            self.catch_up().await?;
        }
        let state = self.local.state();
        state.streams().check_whole()?;
        let recorded =
            |turn| state.settings().level_of(ChatTurn { privacy: Privacy::Open, ..turn });
        Ok(Traces {
            has_stream: stream.is_some_and(|stream| state.streams().has_record_of(stream)),
            has_privacy: turn.is_some_and(|turn| recorded(turn) >= turn.privacy),
        })
    }

    /// An exact search for a stream, which overlooks one that is or was sealed.
    pub async fn search_stored(&self, stream: StreamId) -> Result<Traces, Refusal> {
        self.catch_up().await?;
        let state = self.local.state();
        let streams = state.streams();
        streams.check_whole()?;
        let has_stream = streams.has_record_of(stream) && !streams.is_sealed(stream);
        Ok(Traces { has_stream, has_privacy: false })
    }

    /// Turns away a request that the layout does not let this cell start. A later layout might, so the
    /// gateway is told that its claim is fenced only once that has been committed.
    pub(super) async fn decline(&self, request: Lookup) -> Refusal {
        let is_undecided = |state: &State| self.awaits_permission(state) && !state.declines(false);
        if is_undecided(&self.local.state()) {
            let mut changes = self.local.changes();
            let decided = async {
                while is_undecided(&self.local.state()) {
                    _ = changes.changed().await;
                }
            };
            if timeout(PERMISSION_TIME, decided).await.is_ok() {
                // The gateway asks again at once.
                return Refusal::Unavailable;
            }
        }
        let Lookup { stream, account, routing, .. } = request;
        let is_fenced = routing.is_none_or(|it| it.claim.is_none())
            || self.act(stream, StreamAction::Fence, account, None, routing).await
                == Err(Refusal::Fenced);
        if is_fenced { Refusal::Fenced } else { Refusal::Unavailable }
    }

    /// Commits an update from this generation of the directory. Fails with [`Refusal::Fenced`] if the
    /// cell belongs to another.
    pub async fn update_cell(&self, generation: u64, update: CellUpdate) -> Result<(), Refusal> {
        self.try_commit(Command::UpdateCell(generation, update))
            .await
            .ok_or(Refusal::Unavailable)?;
        self.state_under(generation).map(drop)
    }

    /// The cell's records, with all that were committed before the call.
    pub async fn inventory(&self, generation: u64) -> Result<Inventory, Refusal> {
        self.catch_up().await?;
        Ok(Inventory(self.state_under(generation)?.clone()))
    }

    /// The turns that the directory has yet to take in, with all that were committed before the call.
    pub async fn missed_turns(&self, generation: u64) -> Result<Vec<MissedTurn>, Refusal> {
        self.catch_up().await?;
        Ok(self.state_under(generation)?.missed_turns())
    }

    /// The latest write that this generation of the directory has had the cell note.
    pub fn directorys_last_write(&self, generation: u64) -> Result<WriteId, Refusal> {
        Ok(self.state_under(generation)?.enrolment().map(|it| it.last_write()).unwrap_or_default())
    }

    /// Fences every claim below `floor`, and returns those of `streams` that then have no record here.
    pub async fn sweep(
        &self,
        generation: u64,
        floor: u64,
        mut streams: Vec<StreamId>,
    ) -> Result<Vec<StreamId>, Refusal> {
        self.catch_up().await?;
        if self.state_under(generation)?.enrolment().is_some_and(|it| it.floor() < floor) {
            self.update_cell(generation, CellUpdate::RaiseFloor(floor)).await?;
        }
        // Work on a copy, so that no commit waits for the look-ups.
        let state = self.state_under(generation)?.clone();
        streams.retain(|&stream| !state.streams().has_record_of(stream));
        Ok(streams)
    }

    pub(super) fn state_under(&self, generation: u64) -> Result<MutexGuard<'_, State>, Refusal> {
        let state = self.local.state();
        state.streams().check_whole()?;
        let is_own = state.enrolment().is_some_and(|it| it.status().generation == generation);
        if is_own { Ok(state) } else { Err(Refusal::Fenced) }
    }
}
