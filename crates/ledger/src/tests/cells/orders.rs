//! What a cell's layout, and a directory that has yet to read its cells, let through.

use protocol::export::ServerChange;
use protocol::keys::{Grant, KeyAction, Kind};
use protocol::terminals::{Sighting, Terminal, TerminalId};

use super::*;

#[test]
fn a_request_that_is_logged_after_an_order_obeys_it() {
    for stage in [Stage::Joining, Stage::Serving, Stage::Draining, Stage::Leaving] {
        for (is_default, is_for_default) in
            [(false, false), (false, true), (true, false), (true, true)]
        {
            let mut cell = Cluster::cell();
            let own = Cell { description: description(FIRST, ""), stage, is_default };
            let layout = Layout { revision: 1, cells: [(FIRST, own)].into(), ..cell.layout() };
            cell.apply(Command::UpdateCell(GENERATION, CellUpdate::Copy(layout, Box::default())));
            let command = if is_for_default { Command::SubmitForDefault } else { Command::Submit };
            cell.apply(command(request(&OpenStream { routing: under_claim(0), ..opening(1) })));
            let may_start =
                matches!(stage, Stage::Joining | Stage::Serving) && (is_default || !is_for_default);
            let case = (stage, is_default, is_for_default);
            assert_eq!(cell.state.streams().has_record_of(StreamId(1)), may_start, "{case:?}");
        }
    }
}

#[test]
fn a_recovered_directory_changes_neither_keys_nor_cells_until_it_has_read_every_cell() {
    let mut directory = Cluster::directory();
    let former = directory.layout();
    directory.begin(GENERATION + 1);
    let action = KeyAction::Add(Grant::new("app", Kind::ApiKey, Default::default(), "secret"));
    let add = ServerChange { after: directory.state.settings().change_count(), nonce: 1, action };
    for (cell, is_last) in [(FIRST, false), (SECOND_CELL, true)] {
        directory.import(cell, &[], &former);
        directory.apply(Command::ChangeKeysAsServer(add.clone()));
        assert_eq!(directory.state.settings().grants().knows("secret"), is_last);
        let drained = directory.direct(DirectoryCommand::Change(FIRST, CellChange::Drain));
        assert_eq!(drained.is_ok(), is_last);
    }
}

#[test]
fn a_stream_is_found_although_its_cell_was_first_read_under_a_former_number() {
    let mut directory = Cluster::directory();
    let mut latest = directory.layout();
    let added_again = latest.cells.remove(&SECOND_CELL).unwrap();
    latest.cells.insert(CellId(2), added_again);
    latest.next_cell = CellId(3);
    directory.begin(GENERATION + 1);
    for (cell, streams) in [(SECOND_CELL, &[1][..]), (FIRST, &[]), (CellId(2), &[1])] {
        directory.import(cell, streams, &latest);
    }
    assert_eq!(directory.claim(1, FIRST, None).cell, CellId(2));
}

#[test]
fn a_recovered_directory_that_knows_no_living_cell_takes_the_service_over_through_one_that_it_missed()
 {
    let mut directory = Cluster::directory();
    let old_copy = directory.state.clone();
    [2, 3].into_iter().for_each(|it| directory.add_cell(CellId(it), "small", Export::default()));
    let latest = directory.layout();
    directory.state = old_copy;
    directory.begin(GENERATION + 1);
    for cell in [FIRST, SECOND_CELL] {
        directory.direct(DirectoryCommand::Change(cell, CellChange::Forget)).unwrap();
    }
    let add = |cell, enrolled| DirectoryCommand::Add {
        description: description(cell, "small"),
        enrolled,
    };
    assert_eq!(directory.direct(add(CellId(9), None)), Err(CellsError::NotFirst));
    let copy =
        CopyStatus { cell: CellId(3), generation: GENERATION, layout: latest.revision, export: 0 };
    directory.direct(add(copy.cell, Some(copy))).unwrap();
    directory.import(copy.cell, &[], &latest);
    assert_eq!(directory.route(claiming(1, copy.cell, None)), Err(Refusal::Unavailable));
    directory.import(CellId(2), &[1], &latest);
    assert_eq!(directory.claim(1, copy.cell, None).cell, CellId(2));
}

#[test]
fn a_cell_obeys_its_former_orders_until_a_new_directory_has_read_it() {
    let mut cell = Cluster::cell();
    let layout = |generation, is_default| {
        let own = Cell { description: description(FIRST, ""), stage: Stage::Serving, is_default };
        Layout {
            revision: 1,
            directory: ledger(generation),
            cells: [(FIRST, own)].into(),
            ..Layout::default()
        }
    };
    let copy = |generation, is_default| {
        Command::UpdateCell(
            generation,
            CellUpdate::Copy(layout(generation, is_default), Box::default()),
        )
    };
    cell.apply(copy(GENERATION, false));
    let enrol = CellUpdate::Enrol {
        cell: FIRST,
        ancestors: vec![GENERATION],
        floor: 0,
        layout: layout(8, true),
    };
    cell.apply(Command::UpdateCell(8, enrol));
    assert!(cell.state.declines(true));
    cell.apply(copy(8, true));
    assert!(!cell.state.declines(true));
}

#[test]
fn a_cell_that_is_added_again_counts_its_terminals_tokens_as_those_that_it_handed_over() {
    let mut cell = Cluster::cell();
    let (id, terminal) = (TerminalId::default(), Terminal { tokens: 40, ..Terminal::default() });
    let rows = Records::Terminals(vec![Sighting { id, max_names: 1, terminal }]);
    cell.apply(Command::UpdateCell(GENERATION, CellUpdate::TakeOver(rows)));
    let own = Cell { description: description(FIRST, ""), stage: Stage::Joining, is_default: true };
    let layout = Layout {
        revision: 1,
        cells: [(SECOND_CELL, own)].into(),
        next_cell: CellId(2),
        ..cell.layout()
    };
    let enrol = CellUpdate::Enrol { cell: SECOND_CELL, ancestors: Vec::new(), floor: 0, layout };
    for _ in 0..2 {
        cell.apply(Command::UpdateCell(GENERATION, enrol.clone()));
        let row = cell.state.terminal_list().get(id).unwrap();
        assert_eq!((row.tokens, &row.inherited_tokens), (0, &[(FIRST, 40)].into()));
    }
}

#[test]
fn a_serving_directory_takes_a_cell_back_from_an_unknown_generation_only_if_that_was_earlier() {
    let revision = Cluster::directory().layout().revision;
    let (earlier, later) = (revision - (1 << 32), revision + (1 << 32));
    for (layout, export) in [(earlier, 1), (earlier, 0), (revision - 1, 1), (later, 1)] {
        let mut directory = Cluster::directory();
        let enrolled = Some(CopyStatus { cell: FIRST, generation: 30, layout, export });
        let description = description(FIRST, "small");
        directory.direct(DirectoryCommand::Add { description, enrolled }).unwrap();
        let is_taken = directory.state.directory().unwrap().ancestors().contains(&30);
        assert_eq!(is_taken, (layout, export) == (earlier, 1));
    }
}
