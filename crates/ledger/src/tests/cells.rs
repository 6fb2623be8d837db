//! A cell's fences, and a directory's claims and layout.

mod leases;
mod missed_turns;
mod models;
mod orders;
mod pending_levels;

use protocol::cells::enrolment::{CellUpdate, CopyStatus, Records};
use protocol::cells::operating::{CellChange, CellsError};
use protocol::cells::{
    Cell, CellDescription, Claim, ClaimRequest, Layout, RouteRequest, Routing, Stage,
};
use protocol::cluster::LedgerId;
use protocol::export::Export;
use protocol::keys::{Grant, KeyLimits, Kind};
use protocol::page::{Page, PageChange, PageRefusal};
use protocol::serving::Limit;
use protocol::usage::Day;
use protocol::{CellId, ClusterId};

use super::*;
use crate::DirectoryCommand;
use crate::placement::check_room_in_directory;
use crate::state::BYTES_PER_CLAIM;

const GENERATION: u64 = 7;
const FIRST: CellId = CellId(0);
const SECOND_CELL: CellId = CellId(1);

fn ledger(generation: u64) -> LedgerId {
    LedgerId { cluster: ClusterId(99), generation }
}

fn description(cell: CellId, model: &str) -> CellDescription {
    CellDescription { cluster: ClusterId(cell.0.into()), model: model.into(), ..Default::default() }
}

fn enrolment(generation: u64, ancestors: &[u64]) -> Command {
    let layout = Layout { directory: ledger(generation), ..Layout::default() };
    let enrol = CellUpdate::Enrol { cell: FIRST, ancestors: ancestors.into(), floor: 0, layout };
    Command::UpdateCell(generation, enrol)
}

fn under_claim(number: u64) -> Option<Routing> {
    let claim = Some(Claim { generation: GENERATION, number, cell: FIRST });
    Some(Routing { generation: Some(GENERATION), claim, chat_privacy: Some(Privacy::Open) })
}

fn claiming(stream: u128, cell: CellId, fenced: Option<Claim>) -> RouteRequest {
    let claim = Some(ClaimRequest { stream: StreamId(stream), cell: Some(cell), fenced });
    RouteRequest { account: AccountId(0), claim, turn: None }
}

impl Cluster {
    fn cell() -> Self {
        let mut cell = Self::new();
        cell.apply(enrolment(GENERATION, &[]));
        cell
    }

    fn open_routed(&mut self, stream: u128, routing: Option<Routing>) -> Result<Privacy, Refusal> {
        self.open(&OpenStream { routing, ..opening(stream) }).map(|opened| opened.privacy.applied())
    }

    fn act_under(&mut self, stream: u128, action: StreamAction, number: u64) -> Option<Refusal> {
        match self.apply(Command::Act(StreamId(stream), action, AccountId(0), under_claim(number)))
        {
            Outcome::Answer(answer) => answer.err(),
            other => panic!("{other:?}"),
        }
    }

    /// A directory whose two cells serve.
    fn directory() -> Self {
        let mut directory = Self::new();
        directory.become_directory();
        directory
    }

    fn become_directory(&mut self) {
        self.begin(GENERATION);
        self.add_cell(FIRST, "small", Export::default());
        self.add_cell(SECOND_CELL, "small", Export::default());
    }

    fn begin(&mut self, generation: u64) {
        let begin = DirectoryCommand::Begin { ledger: ledger(generation), replaced: Vec::new() };
        self.direct(begin).unwrap();
    }

    fn direct(&mut self, command: DirectoryCommand) -> Result<(), CellsError> {
        match self.apply(Command::ChangeDirectory(command)) {
            Outcome::CellsChanged(outcome) => outcome,
            other => panic!("{other:?}"),
        }
    }

    fn add_cell(&mut self, cell: CellId, model: &str, export: Export) {
        for command in [
            DirectoryCommand::Add { description: description(cell, model), enrolled: None },
            DirectoryCommand::FinishImport { cell, former_layout: None, export: export.into() },
            DirectoryCommand::Promote(cell),
        ] {
            self.direct(command).unwrap();
        }
    }

    fn import(&mut self, cell: CellId, streams: &[u128], former: &Layout) {
        let streams = streams.iter().map(|&it| (StreamId(it), AccountId(0))).collect();
        self.direct(DirectoryCommand::ImportRecords(cell, Records::Streams(streams))).unwrap();
        let (former_layout, export) = (Some(former.clone()), Box::default());
        self.direct(DirectoryCommand::FinishImport { cell, former_layout, export }).unwrap();
    }

    fn route(&mut self, request: RouteRequest) -> Result<Routing, Refusal> {
        match self.apply(Command::Route(vec![request])) {
            Outcome::Routed(mut answers) => answers.remove(0),
            other => panic!("{other:?}"),
        }
    }

    fn claim(&mut self, stream: u128, cell: CellId, fenced: Option<Claim>) -> Claim {
        self.route(claiming(stream, cell, fenced)).unwrap().claim.unwrap()
    }

    fn layout(&self) -> Layout {
        self.state.layout().unwrap().verified().clone()
    }

    /// Applies every kind of command that cells and directories have, for the recorded log.
    pub(super) fn act_as_cell_and_directory(&mut self) {
        self.apply(enrolment(GENERATION, &[]));
        self.act_under(900, StreamAction::Fence, 1);
        (0..3).for_each(|number| {
            drop(self.open_routed(900 + u128::from(number), under_claim(number)))
        });
        let routed = OpenStream { routing: under_claim(3), ..opening(903) };
        self.apply(Command::SubmitForDefault(request(&routed)));
        let second = request(&OpenStream { routing: under_claim(4), ..opening(904) });
        self.apply(Command::submit(second.with_twin(Some(StreamId(902))), false));
        let copies =
            CellUpdate::KeepClaims(vec![(StreamId(905), SECOND_CELL, AccountId(0))], SECOND);
        self.apply(Command::UpdateCell(GENERATION, copies));
        for stream in [906, 907] {
            let mut missed =
                request(&OpenStream { routing: Some(Routing::default()), ..opening(stream) });
            missed.model = self.state.settings().target().model;
            self.submit(missed).unwrap();
        }
        let taken = self.state.enrolment().unwrap().missed_turns.all()[..1].to_vec();
        let declines = CellUpdate::NoteDeclines([protocol::CallerId(8)].into());
        for update in [CellUpdate::ForgetMissedTurns(taken), declines] {
            self.apply(Command::UpdateCell(GENERATION, update));
        }
        self.settle_some_levels();
        self.become_directory();
        let (claim, layout) = (self.claim(900, FIRST, None), self.layout());
        self.claim(900, SECOND_CELL, Some(claim));
        self.lend_and_borrow();
        self.name_models();
        for update in [CellUpdate::RaiseFloor(2), CellUpdate::Copy(self.layout(), Box::default())] {
            self.apply(Command::UpdateCell(GENERATION, update));
        }
        for command in [
            DirectoryCommand::Release { cell: SECOND_CELL, floor: 9, streams: vec![StreamId(900)] },
            DirectoryCommand::SetNodes(vec!["directory:7400".into()]),
            DirectoryCommand::Describe(description(FIRST, "large")),
            DirectoryCommand::Change(FIRST, CellChange::Remove),
            DirectoryCommand::NoteCopiedUsage(FIRST, Day(20_270_109)),
            DirectoryCommand::CopyTerminals(FIRST, 0, Vec::new()),
        ] {
            self.direct(command).unwrap();
        }
        self.begin(GENERATION + 1);
        self.import(FIRST, &[901], &layout);
        let noted = CellUpdate::NoteWrite(self.state.history().last_write());
        self.apply(Command::UpdateCell(GENERATION, noted));
        for generation in [GENERATION, GENERATION + 1] {
            _ = self
                .direct(DirectoryCommand::Under(generation, DirectoryCommand::NoteRollback.into()));
        }
        self.direct(DirectoryCommand::AcceptLoss { nonce: 1 << 20, replaced: Vec::new() }).unwrap();
    }
}

#[test]
fn a_cell_finds_its_earlier_streams_for_any_gateway_but_starts_and_erases_only_routed_ones() {
    let mut cell = Cluster::new();
    cell.open(&opening(1)).unwrap();
    assert_eq!(cell.open_routed(2, under_claim(0)), Err(Refusal::Unavailable));
    cell.apply(submit(request(&opening(3))));
    cell.apply(enrolment(GENERATION, &[]));
    assert_eq!(Vec::from_iter(cell.state.streams().completions()), [(StreamId(1), AccountId(0))]);
    assert!(cell.open(&opening(1)).is_ok());
    assert_eq!(cell.open(&opening(2)), Err(Refusal::Fenced));
    assert_eq!(cell.act(2, StreamAction::Erase), Err(Refusal::Fenced));
    assert!(cell.open_routed(2, under_claim(0)).is_ok());
}

#[test]
fn a_fenced_claim_neither_starts_nor_erases_and_a_claim_with_a_record_cannot_be_fenced() {
    let mut cell = Cluster::cell();
    assert_eq!(cell.act_under(1, StreamAction::Fence, 0), Some(Refusal::Fenced));
    assert_eq!(cell.open_routed(1, under_claim(0)), Err(Refusal::Fenced));
    assert_eq!(cell.act_under(1, StreamAction::Erase, 0), Some(Refusal::Fenced));

    cell.apply(submit(request(&OpenStream { routing: under_claim(1), ..opening(1) })));
    assert_ne!(cell.act_under(1, StreamAction::Fence, 1), Some(Refusal::Fenced), "it is pending");
    cell.decide(TICK);
    assert_eq!(cell.act_under(1, StreamAction::Fence, 1), None);
    cell.act_under(1, StreamAction::Erase, 1);
    assert_eq!(cell.act_under(1, StreamAction::Fence, 1), Some(Refusal::Erased));
}

#[test]
fn a_floor_fences_every_older_claim_and_never_falls() {
    let mut cell = Cluster::cell();
    cell.open_routed(1, under_claim(0)).unwrap();
    cell.act_under(9, StreamAction::Fence, 6);
    for floor in [5, 1] {
        cell.apply(Command::UpdateCell(GENERATION, CellUpdate::RaiseFloor(floor)));
    }
    cell.apply(enrolment(GENERATION, &[]));
    let opens =
        [(1, 0), (2, 4), (3, 5), (9, 6)].map(|it| cell.open_routed(it.0, under_claim(it.1)));
    assert_eq!(opens.map(|it| it.is_ok()), [true, false, true, false]);
}

#[test]
fn a_cell_passes_only_to_a_directory_that_has_replaced_its_own() {
    let mut cell = Cluster::cell();
    cell.apply(enrolment(8, &[3]));
    cell.apply(Command::UpdateCell(8, CellUpdate::RaiseFloor(100)));
    assert!(cell.open_routed(1, under_claim(0)).is_ok());
    cell.apply(enrolment(8, &[GENERATION]));
    cell.apply(enrolment(GENERATION, &[]));
    let unclaimed = under_claim(1).map(|routing| Routing { claim: None, ..routing });
    for routing in [under_claim(1), unclaimed] {
        assert_eq!(cell.open_routed(2, routing), Err(Refusal::Unavailable));
    }
}

#[test]
fn a_cell_that_is_leaving_starts_nothing() {
    let mut cell = Cluster::cell();
    let own = Cell { description: description(FIRST, ""), stage: Stage::Leaving, is_default: true };
    let layout = Layout { revision: 1, cells: [(FIRST, own)].into(), ..cell.layout() };
    cell.apply(Command::UpdateCell(GENERATION, CellUpdate::Copy(layout, Box::default())));
    for routing in [under_claim(0), Some(Routing::default())] {
        assert_eq!(cell.open_routed(1, routing), Err(Refusal::Fenced));
    }
}

#[test]
fn a_turn_whose_level_is_unknown_is_private_and_a_repeat_of_it_is_still_a_repeat() {
    let mut cell = Cluster::cell();
    let with = |chat_privacy| Some(Routing { chat_privacy, ..Routing::default() });
    assert_eq!(cell.open_routed(1, with(None)), Ok(Privacy::Private));
    assert_eq!(cell.open_routed(1, with(Some(Privacy::Trusted))), Ok(Privacy::Private));
    let levels =
        [(2, Privacy::Open), (3, Privacy::Trusted), (4, Privacy::Open)].map(|(id, level)| {
            cell.open(&OpenStream { routing: with(Some(level)), ..next_turn(1, id) })
                .unwrap()
                .privacy
                .applied()
        });
    assert_eq!(levels, [Privacy::Open, Privacy::Trusted, Privacy::Trusted]);
}

#[test]
fn the_directory_gives_a_private_chats_level_to_its_later_turns() {
    let mut directory = Cluster::directory();
    let turns =
        [OpenStream { privacy: Privacy::Private, ..opening(1) }, next_turn(1, 2), opening(3)];
    let levels = turns.map(|opening| {
        let request =
            RouteRequest { account: AccountId(0), claim: None, turn: Some(opening.turn()) };
        directory.route(request).unwrap().chat_privacy.unwrap()
    });
    assert_eq!(levels, [Privacy::Private, Privacy::Private, Privacy::Open]);
}

#[test]
fn a_directory_that_may_have_lost_a_stricter_record_keeps_that_chat_private_while_it_goes_on() {
    let mut directory = Cluster::directory();
    let level = |directory: &mut Cluster, opening: OpenStream| {
        let asked = RouteRequest { account: AccountId(0), claim: None, turn: Some(opening.turn()) };
        let request = crate::lost_chats::allow_for_route(&directory.state, asked);
        directory.route(request).unwrap().chat_privacy
    };
    level(&mut directory, OpenStream { privacy: Privacy::Trusted, ..opening(1) });
    directory.apply(crate::lost_chats::note());
    for stream in 2..5 {
        directory.pass_hours(20);
        assert_eq!(level(&mut directory, next_turn(1, stream)), Some(Privacy::Private));
    }
    assert!(!directory.has_lost_chats());
}

#[test]
fn a_claim_moves_once_for_each_fence_and_a_late_release_spares_its_successor() {
    let mut directory = Cluster::directory();
    let first = directory.claim(1, FIRST, None);
    assert_eq!(directory.claim(StreamId(1).choice(3).0, SECOND_CELL, None), first);
    let second = directory.claim(1, FIRST, Some(first));
    assert_eq!(directory.claim(1, SECOND_CELL, Some(first)), second);
    let releases = [(FIRST, second.number), (SECOND_CELL, u64::MAX), (FIRST, second.number + 1)];
    let cells = releases.map(|(cell, floor)| {
        let streams = vec![StreamId(1)];
        directory.direct(DirectoryCommand::Release { cell, floor, streams }).unwrap();
        directory.claim(1, SECOND_CELL, None).cell
    });
    assert_eq!(cells, [FIRST, FIRST, SECOND_CELL]);
}

#[test]
fn a_drained_cell_keeps_its_claims_and_gets_no_more_and_the_last_default_cell_cannot_be_drained() {
    let mut directory = Cluster::directory();
    directory.add_cell(CellId(2), "large", Export::default());
    let claim = directory.claim(1, FIRST, None);
    let mut change = |cell, change| directory.direct(DirectoryCommand::Change(cell, change));
    assert_eq!(change(FIRST, CellChange::Remove), Ok(()));
    assert_eq!(change(FIRST, CellChange::Resume), Err(CellsError::Leaving(FIRST)));
    assert_eq!(change(SECOND_CELL, CellChange::Drain), Err(CellsError::LastDefault));
    assert_eq!(change(CellId(2), CellChange::SetDefault(true)), Ok(()));
    assert_eq!(change(SECOND_CELL, CellChange::Drain), Ok(()));
    assert_eq!([CellChange::Forget; 2].map(|it| change(FIRST, it)), [Ok(()), Ok(())]);
    assert_eq!(directory.claim(1, CellId(2), None), claim);
    assert_eq!(directory.route(claiming(2, SECOND_CELL, None)), Err(Refusal::Fenced));
}

#[test]
fn a_recovered_directory_answers_only_once_it_has_read_every_cell_even_one_that_it_had_missed() {
    let mut directory = Cluster::directory();
    let stale = directory.claim(1, FIRST, None);
    let old_copy = directory.state.clone();
    directory.add_cell(CellId(2), "small", Export::default());
    directory.claim(1, CellId(2), Some(stale));
    let latest = directory.layout();

    directory.state = old_copy;
    directory.begin(GENERATION + 1);
    for (cell, streams) in [(FIRST, &[][..]), (SECOND_CELL, &[]), (CellId(2), &[1])] {
        assert_eq!(directory.route(claiming(1, FIRST, None)), Err(Refusal::Unavailable));
        directory.import(cell, streams, &latest);
    }
    directory.begin(GENERATION + 1);
    assert_eq!(directory.claim(1, FIRST, None).cell, CellId(2));
    assert!(directory.layout().revision > latest.revision);
}

#[test]
fn a_tombstone_that_is_handed_from_cell_to_cell_bars_its_key_but_is_no_record_of_the_stream() {
    let mut streams = vec![(StreamId(1), AccountId(0))];
    for mut cell in [Cluster::cell(), Cluster::cell()] {
        cell.apply(Command::UpdateCell(
            GENERATION,
            CellUpdate::TakeOver(Records::Streams(streams)),
        ));
        assert!(!cell.state.streams().has_record_of(StreamId(1)));
        streams = cell.state.streams().completions().collect();
    }
    let mut directory = Cluster::directory();
    directory.direct(DirectoryCommand::ImportRecords(FIRST, Records::Streams(streams))).unwrap();
    assert_eq!(directory.route(claiming(1, SECOND_CELL, None)), Err(Refusal::Erased));
    assert!(directory.route(claiming(2, SECOND_CELL, None)).is_ok());
}

#[test]
fn a_recovered_directory_awaits_a_cell_that_it_last_saw_joining() {
    let mut directory = Cluster::directory();
    let description = description(CellId(2), "small");
    directory.direct(DirectoryCommand::Add { description, enrolled: None }).unwrap();
    let former = directory.layout();
    directory.begin(GENERATION + 1);
    [FIRST, SECOND_CELL].into_iter().for_each(|cell| directory.import(cell, &[], &former));
    assert_eq!(directory.route(claiming(1, FIRST, None)), Err(Refusal::Unavailable));
}

#[test]
fn adding_a_cell_again_takes_it_from_an_unknown_generation_unless_the_directory_serves() {
    let mut directory = Cluster::directory();
    let takes_over = |directory: &mut Cluster| {
        let enrolled = Some(CopyStatus { cell: FIRST, generation: 30, layout: 0, export: 0 });
        directory
            .direct(DirectoryCommand::Add { description: description(FIRST, "small"), enrolled })
            .unwrap();
        directory.state.directory().unwrap().ancestors().contains(&30)
    };
    assert!(!takes_over(&mut directory));
    directory.begin(GENERATION + 1);
    assert!(takes_over(&mut directory));
}

#[test]
fn a_new_directory_takes_over_a_whole_service_through_any_of_its_cells() {
    let former = Cluster::directory().layout();
    let mut directory = Cluster::new();
    directory.begin(20);
    let add = |cell, generation| DirectoryCommand::Add {
        description: description(cell, "small"),
        enrolled: Some(CopyStatus { cell, generation, layout: former.revision, export: 0 }),
    };
    directory.direct(add(SECOND_CELL, GENERATION)).unwrap();
    directory.import(SECOND_CELL, &[], &former);
    assert_eq!(directory.route(claiming(1, SECOND_CELL, None)), Err(Refusal::Unavailable));
    directory.import(FIRST, &[1], &former);
    assert_eq!(directory.claim(1, SECOND_CELL, None).cell, FIRST);
    assert_eq!(directory.layout().cells, former.cells);
    assert!(directory.layout().revision > former.revision + 1_000_000, "the old one may go on");
    assert_eq!(directory.direct(add(CellId(5), 1234)), Err(CellsError::OtherService));
}

#[test]
fn the_first_cells_page_becomes_the_services_and_outranks_a_later_cells() {
    let mut directory = Cluster::new();
    directory.begin(GENERATION);
    for (cell, revision, prompt) in [(FIRST, 2, "first"), (SECOND_CELL, 5, "second")] {
        let page = Page { revision, system_prompt: prompt.into(), ..Page::default() };
        directory.add_cell(cell, "small", Export { page, ..Export::default() });
    }
    let page = directory.state.settings().page();
    assert_eq!((page.revision, page.system_prompt.as_str()), (6, "first"));
}

#[test]
fn a_new_directory_gives_no_page_the_revision_of_one_that_was_lost_with_the_old() {
    let operator = Grant::new("ann", Kind::OperatorKey, KeyLimits::default(), "ann");
    let save = |directory: &mut Cluster, replaces, prompt: &str| {
        directory.apply(Command::Import(Export::of([operator.clone()])));
        let page = Page { system_prompt: prompt.into(), ..Page::default() };
        let change = PageChange { id: directory.change_id("ann"), replaces, page };
        directory.apply(Command::ChangePage(change))
    };
    let mut lost = Cluster::directory();
    save(&mut lost, Some(0), "unconfirmed");
    assert_eq!(lost.state.settings().page().revision, 1);

    let (former, mut directory) = (lost.layout(), Cluster::new());
    directory.begin(20);
    let copy =
        CopyStatus { cell: FIRST, generation: GENERATION, layout: former.revision, export: 0 };
    let description = description(FIRST, "small");
    directory.direct(DirectoryCommand::Add { description, enrolled: Some(copy) }).unwrap();
    [FIRST, SECOND_CELL].into_iter().for_each(|cell| directory.import(cell, &[], &former));
    assert_eq!(save(&mut directory, Some(0), "confirmed"), Outcome::PageChanged(Ok(())));
    assert_eq!(
        save(&mut directory, Some(1), "stale"),
        Outcome::PageChanged(Err(PageRefusal::Stale))
    );
}

#[test]
fn one_key_can_fill_half_the_room_for_claims_and_can_still_find_those_that_it_has() {
    let mut directory = Cluster::directory();
    directory.settings.storage_bytes = 2 * 100 * BYTES_PER_CLAIM;
    let check = |it: &Cluster, request| check_room_in_directory(&it.state, &it.settings, &request);
    for stream in 0..50 {
        assert_eq!(check(&directory, claiming(stream, FIRST, None)), Ok(()));
        directory.claim(stream, FIRST, None);
    }
    let next = claiming(50, FIRST, None);
    assert!(matches!(check(&directory, next), Err(Refusal::Full { limit: Limit::Claims, .. })));
    assert_eq!(check(&directory, RouteRequest { account: AccountId(1), ..next }), Ok(()));
    assert_eq!(check(&directory, claiming(0, FIRST, None)), Ok(()));
}

/// 120 anchors start 1,400 streams a second, and each claim lasts three quarters of an hour.
#[cfg(target_os = "linux")]
#[test]
#[ignore = "it measures memory, so it must run alone"]
fn the_claims_of_120_anchors_take_no_more_memory_than_they_are_charged() {
    use std::time::Instant;

    use super::memory::{resident_kib, scattered};

    const CLAIMS: u64 = 1400 * 45 * 60;
    let (mut directory, before, began) = (Cluster::directory(), resident_kib(), Instant::now());
    (0..CLAIMS).for_each(|number| _ = directory.claim(scattered(number), FIRST, None));
    let (bytes, granted) = ((resident_kib() - before) * 1024 / CLAIMS, Instant::now());
    println!("{bytes} bytes and {:?} for each claim", (granted - began) / CLAIMS as u32);
    let snapshot_mib = protocol::encoded_len(&directory.state) >> 20;
    println!("a snapshot of {snapshot_mib} MiB in {:?}", granted.elapsed());
    assert!(bytes <= BYTES_PER_CLAIM);
}

#[test]
fn a_cell_takes_changes_of_the_keys_only_if_it_has_all_that_came_before_them() {
    let key = |name| Grant::new(name, Kind::ApiKey, KeyLimits::default(), name);
    let mut cell = Cluster::cell();
    let mut copy = |name, revisions| {
        let changes = Export::of([key(name)]).into();
        let update = CellUpdate::CopyChanges(Layout::default(), changes, revisions);
        cell.apply(Command::UpdateCell(GENERATION, update));
        let revision = cell.state.enrolment().unwrap().status().export;
        (cell.state.settings().grants().knows(name), revision)
    };
    assert_eq!(copy("first", 0..1), (true, 1));
    assert_eq!(copy("third", 2..3), (false, 1));
    assert_eq!(copy("second", 1..2), (true, 2));
    assert_eq!(copy("first", 0..1), (true, 2));
}
