use protocol::CellId;
use protocol::keys::{Grant, KeyLimits, Kind};
use protocol::report::{PeerState, PeerStats};
use protocol::terminals::{Absence, ListRow, Notice, Presence, Terminal, TerminalId, default_name};
use protocol::{AnchorId, Privacy};

use super::list::{Filter, List, State};
use super::merge::{Merger, WholeList};
use crate::upstream::Unread;

fn token(branch: &str) -> Grant {
    Grant::new(branch, Kind::JoinToken, KeyLimits::default(), branch)
}

fn gone(grant: &Grant, name: &str, last_seen_s: u64) -> ListRow {
    let (id, last_seen_ms) = (TerminalId::new(grant.token_id(), name), 1_000 * last_seen_s);
    let terminal = Terminal { name: name.into(), tokens: 1, last_seen_ms, ..Terminal::default() };
    ListRow { id, terminal, presence: Presence::Gone }
}

fn joined(row: ListRow, status: PeerState) -> ListRow {
    let (accuracy, steps_per_second, round_trip_ms, strikes, drafter) = Default::default();
    let clearance = Privacy::Open;
    let stats = PeerStats {
        status,
        accuracy,
        steps_per_second,
        round_trip_ms,
        clearance,
        strikes,
        drafter,
    };
    ListRow { presence: Presence::Joined(1, stats), ..row }
}

/// Each row comes from a cell of its own.
fn merge(rows: impl IntoIterator<Item = ListRow>, grants: &[Grant]) -> WholeList {
    let mut merger = Merger::default();
    for (cell, row) in (0..).zip(rows) {
        merger.add(Some(CellId(cell)), Some(AnchorId(0)), vec![row]);
    }
    merger.finish(&grants.to_vec().into())
}

#[test]
fn a_terminal_that_several_cells_know_is_one_row_with_the_latest_news_and_all_its_tokens() {
    let grants = [token("east")];
    let mut rows = [10, 30, 20].map(|time| gone(&grants[0], "desk", time));
    rows[0].terminal.drafter = "small".into();
    rows[1].terminal.absence = Absence::Said(Notice::NoMemory);
    let [desk] = &merge(rows.clone(), &grants).select(&Filter::default()).terminals[..] else {
        panic!()
    };
    assert_eq!((desk.state, desk.last_seen, desk.tokens_supplied), (State::Missing, 30, 3));
    assert!(desk.reason.contains("Before that: Too little memory") && desk.drafter.is_some());

    let [first, later, second] = rows;
    let rows = [joined(first, PeerState::Inaccurate), later, joined(second, PeerState::Drafting)];
    let desk = merge(rows, &grants).select(&Filter::default()).terminals.remove(0);
    assert_eq!((desk.state, desk.cell), (State::Quarantined, Some(CellId(0))));
    assert!(desk.reason.ends_with("(2 peers have this name)"));
}

#[test]
fn peers_that_have_joined_under_one_name_each_have_a_row_and_their_tokens_count_once() {
    let grants = [token("east")];
    let saved = gone(&grants[0], "desk", 1);
    let states = [PeerState::Drafting, PeerState::Inaccurate, PeerState::Ready];
    let mut rows = Vec::from(states.map(|state| joined(saved.clone(), state)));
    rows.push(saved);
    for _ in 0..rows.len() {
        rows.rotate_left(1);
        let list = merge(rows.clone(), &grants).select(&Filter::default());
        let each_once = [State::Drafting, State::Idle, State::Quarantined].map(|it| (it, 1));
        assert_eq!(list.counts, each_once.into());
        assert_eq!(Vec::from_iter(list.terminals.iter().map(|it| it.tokens_supplied)), [4, 0, 0]);
    }
}

#[test]
fn a_revoked_tokens_terminal_says_so_until_it_returns_with_the_branchs_new_token() {
    let old = Grant::new("east", Kind::JoinToken, KeyLimits::default(), "stolen").revoked();
    let rows =
        [gone(&old, "desk-1", 1), gone(&old, "desk-2", 1), gone(&token("east"), "desk-2", 2)];
    let whole = merge(rows, &[old, token("east")]);
    let list = whole.select(&Filter::default());
    let are_revoked = list.terminals.iter().map(|it| it.reason.contains("revoked"));
    assert_eq!(Vec::from_iter(are_revoked), [true, false]);
    assert_eq!(whole.retirements(&Filter::default()).unwrap().concat().len(), 3);
}

#[test]
fn a_search_takes_part_of_a_name_but_only_a_missing_terminal_named_in_full_is_forgotten() {
    let grants @ [east, west] = &[token("east"), token("west")];
    let present = joined(gone(east, "desk-2", 1), PeerState::Ready);
    let rows = [gone(west, "desk-1", 9), gone(east, "desk-10", 5), present, gone(east, "kiosk", 5)];
    let whole = merge(rows, grants);
    let names =
        |filter| Vec::from_iter(whole.select(&filter).terminals.into_iter().map(|it| it.name));
    let named = |name: &str| Filter { name: Some(name.into()), ..Filter::default() };
    assert_eq!(names(named("DESK")), ["desk-2", "desk-10", "desk-1"]);
    assert_eq!(names(Filter { unseen_since: Some(9), ..named("desk") }), ["desk-10"]);
    assert_eq!(names(Filter { branch: Some("west".into()), ..named("") }), ["desk-1"]);
    let first = whole.select(&Filter { state: Some(State::Missing), limit: Some(1), ..named("") });
    assert_eq!((first.terminals.len(), first.matching, first.counts[&State::Idle]), (1, 3, 1));

    let forgotten = |name| whole.retirements(&named(name)).unwrap().len();
    assert_eq!(["desk", "desk-1", "desk-2"].map(forgotten), [0, 1, 0]);
}

#[test]
fn a_peers_words_can_neither_steer_a_console_nor_run_in_a_spreadsheet() {
    let mut row = gone(&token("east"), "=cmd|\"x\",\u{202e}\x1b", 86_400);
    row.terminal.version = "@SUM(A1)\n".into();
    let csv = merge([row], &[token("east")]).select(&Filter::default()).to_csv();
    let expected = "\"'=cmd|\"\"x\"\",??\",east,missing,No longer heard from; the reason is not known,\
                    1970-01-02 00:00:00,'@SUM(A1)?,,1";
    assert_eq!(Vec::from_iter(csv.lines().skip(1)), [expected]);
}

#[test]
fn a_list_that_lacks_a_cells_ledger_says_so_and_forgets_nothing() {
    let mut merger = Merger::default();
    merger.note_unread(Some(CellId(1)), Unread { ledger: true, anchors: vec![AnchorId(0)] });
    let whole = merger.finish(&Default::default());
    let List { is_complete, warnings, .. } = whole.select(&Filter::default());
    assert!(!is_complete && warnings[0].starts_with("The ledger of cell-1 does not answer"));
    assert_eq!(whole.retirements(&Filter::default()), None);
}

#[test]
fn the_tokens_of_a_leaving_cell_count_once_however_often_they_are_handed_over() {
    let (own, mut handed_over) = (gone(&token("east"), "desk", 1), gone(&token("east"), "desk", 1));
    handed_over.terminal.inherited_tokens.insert(CellId(2), 1);
    let rows = [handed_over.clone(), handed_over, own];
    for cells in [3, 2] {
        let mut merger = Merger::default();
        for (cell, row) in (0..cells).map(CellId).zip(rows.clone()) {
            merger.add(Some(cell), None, vec![row]);
            merger.note_unread(Some(cell), Unread { ledger: false, anchors: Vec::new() });
        }
        let list = merger.finish(&Default::default()).select(&Filter::default());
        assert_eq!(list.terminals[0].tokens_supplied, 3);
    }
}

#[test]
fn the_row_that_a_terminal_had_before_its_upgrade_gives_its_tokens_to_one_successor() {
    let grants = [token("east")];
    let listed = |version: &str, last_seen_s| {
        let mut former = gone(&grants[0], "desk", last_seen_s);
        former.terminal.version = version.into();
        let clones = [1, 2].map(|uuid| gone(&grants[0], &default_name("desk", uuid), 20));
        let list = merge(clones.into_iter().chain([former]), &grants).select(&Filter::default());
        let mut tokens = Vec::from_iter(list.terminals.iter().map(|it| it.tokens_supplied));
        tokens.sort();
        tokens
    };
    assert_eq!(listed("0.3.0", 10), [1, 2]);
    // These are other terminals: a clone that has yet to be upgraded, and one that was given the name.
    assert_eq!([listed("0.3.0", 30), listed("0.4.0", 10)], [[1, 1, 1]; 2]);
}

#[test]
fn terminals_are_in_the_order_of_their_host_names_numbers() {
    let grants = [token("east")];
    let names = [default_name("desk-9", 1), "desk-10".into(), default_name("desk-11", 2)];
    let rows = names.iter().rev().map(|name| gone(&grants[0], name, 1));
    let list = merge(rows, &grants).select(&Filter::default());
    assert!(list.terminals.iter().map(|it| &it.name).eq(&names));
}

#[test]
fn a_terminal_that_is_only_awaited_is_in_touch_with_no_anchor() {
    let (grants, mut merger) = ([token("east")], Merger::default());
    let saved = gone(&grants[0], "desk", 10);
    merger.add(None, None, vec![saved.clone()]);
    merger.add(None, Some(AnchorId(0)), vec![ListRow { presence: Presence::Waiting, ..saved }]);
    let list = merger.finish(&grants.to_vec().into()).select(&Filter::default());
    assert_eq!((list.terminals[0].anchor, list.terminals[0].last_seen), (None, 10));
}
