//! Turns that a cell runs without its directory. Bug 1343.

use protocol::cells::enrolment::MissedTurn;
use protocol::{ChatId, ChatTurn};

use super::*;
use crate::placement::record_within_room;

impl Cluster {
    /// Runs a turn for which the directory has given no level, and returns all the cell's notes.
    fn run_without_directory(&mut self, opening: OpenStream) -> Vec<MissedTurn> {
        self.open(&OpenStream { routing: Some(Routing::default()), ..opening.clone() }).unwrap();
        self.finish(opening.stream.0);
        self.missed_turns()
    }

    fn missed_turns(&self) -> Vec<MissedTurn> {
        self.state.enrolment().unwrap().missed_turns.all()
    }

    fn level_on_record(&self, chat: u128) -> Privacy {
        self.state.settings().level_of(next_turn(chat, 99).turn())
    }
}

#[test]
fn a_turn_that_the_directory_missed_keeps_its_chat_private_however_late_it_is_heard_of() {
    let (mut cell, mut directory) = (Cluster::cell(), Cluster::directory());
    directory.planner =
        Planner::new(&Settings { role: crate::Role::Directory, ..directory.settings.clone() });
    for chat in [1, 2] {
        let turn = Some(OpenStream { privacy: Privacy::Private, ..opening(chat) }.turn());
        directory.route(RouteRequest { account: AccountId(0), claim: None, turn }).unwrap();
    }
    cell.run_without_directory(next_turn(1, 10));
    let missed = cell.run_without_directory(next_turn(3, 11));
    directory.pass_hours(25);

    let records = missed.iter().filter_map(|it| directory.state.record_for(it)).collect();
    directory
        .direct(DirectoryCommand::ImportRecords(FIRST, Records::PrivateChats(records)))
        .unwrap();
    directory.planner.turns_heard_until = directory.state.clocks().expiry();
    directory.pass_hours(1);
    let levels = [1, 2, 3].map(|chat| directory.level_on_record(chat));
    assert_eq!(levels, [Privacy::Private, Privacy::Open, Privacy::Open]);
}

/// Bug 1638.
#[test]
#[should_panic(expected = "have filled their room")]
fn records_that_wait_for_an_unread_cell_never_keep_a_new_private_chat_out() {
    let mut directory = Cluster::directory();
    directory.settings.storage_bytes =
        4 * 100 * crate::state::PrivateChats::record_bytes(crate::VERSION);
    directory.planner =
        Planner::new(&Settings { role: crate::Role::Directory, ..directory.settings.clone() });
    for chat in 0..120 {
        let turn = Some(OpenStream { privacy: Privacy::Private, ..opening(chat) }.turn());
        let request = RouteRequest { account: AccountId(0), claim: None, turn };
        assert_eq!(directory.route(request).map(drop), Ok(()), "chat {chat}");
        let (_, charges) = directory.state.records(crate::decision::Records::PrivateChats);
        let room = directory.settings.storage_bytes / 4;
        assert!(charges.total() < room, "the records have filled their room");
        directory.pass_hours(1);
    }
    assert!((0..120).all(|chat| directory.level_on_record(chat) == Privacy::Private));
}

#[test]
fn a_cell_keeps_its_note_of_a_missed_turn_until_a_directory_has_taken_in_that_very_turn() {
    let mut cell = Cluster::cell();
    cell.open_routed(1, under_claim(0)).unwrap();
    assert_eq!(cell.missed_turns(), []);
    let first = cell.run_without_directory(next_turn(1, 2));
    cell.run(TICK, &[0, 1, 2]);
    let second = cell.run_without_directory(next_turn(1, 3));
    cell.apply(enrolment(8, &[GENERATION]));
    for (generation, taken, left) in
        [(8, first, 1), (GENERATION, second.clone(), 1), (8, second, 0)]
    {
        cell.apply(Command::UpdateCell(generation, CellUpdate::ForgetMissedTurns(taken)));
        assert_eq!(cell.missed_turns().len(), left);
    }
}

#[test]
fn missed_turns_that_are_private_by_a_shared_id_take_no_room_that_the_directory_lacks() {
    let (mut directory, greeting, chat) = (Cluster::directory(), ChatId(1), ChatId(2));
    directory.apply(Command::KeepPrivate([(greeting, (Privacy::Private, AccountId(0)))].into()));
    let turn = ChatTurn { chat, former_chat: greeting, privacy: Privacy::Open };
    let missed = MissedTurn { turn, account: AccountId(0), at: Duration::ZERO };
    for (storage_bytes, id) in [(1 << 20, chat), (400, greeting)] {
        let settings = Settings { storage_bytes, ..directory.settings.clone() };
        let record = record_within_room(&directory.state, &settings, &missed);
        assert_eq!(record, Some((id, Privacy::Private, AccountId(0))));
    }
}
