//! What a cell's layout, and a directory that has yet to read its cells, let through.

use protocol::export::ServerChange;
use protocol::keys::{Grant, KeyAction, Kind};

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
