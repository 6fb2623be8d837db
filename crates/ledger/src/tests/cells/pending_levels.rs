//! Streams that start before the directory has given their chats' levels.

use super::*;
use crate::Lookup;
use crate::request::LevelAnswer;
use crate::tests::checksums::taken;

const ALL: &[u32] = &[0, 1, 2];

fn answer(privacy: Privacy) -> Routing {
    Routing { chat_privacy: Some(privacy), ..Routing::pending(GENERATION) }
}

impl Cluster {
    /// Queues a request whose level is pending.
    fn submit_early(&mut self, opening: &OpenStream) {
        let routing = Some(Routing::pending(GENERATION));
        let mut request = request(&OpenStream { routing, ..opening.clone() });
        request.model = self.state.settings().target().model;
        crate::lost_chats::allow_for(&self.state, &mut request);
        assert_eq!(self.apply(submit(request)), Outcome::Pending);
    }

    fn start_early(&mut self, opening: &OpenStream) {
        self.submit_early(opening);
        self.decide(Duration::ZERO);
    }

    fn settle(&mut self, opening: &OpenStream, routing: Routing) {
        self.apply(Command::SettleLevel(LevelAnswer::to(Lookup::of(opening), routing)));
    }

    /// The level that a repeat of the request is told, for each of its choices.
    fn told(&self, opening: &OpenStream) -> Result<Vec<Privacy>, Refusal> {
        let choices = self.state.find(Lookup::of(opening))?.unwrap();
        Ok(choices.iter().map(|it| it.privacy.applied()).collect())
    }

    /// Uses every way to settle a level, for the recorded log.
    pub(super) fn settle_some_levels(&mut self) {
        let [queued, running, unanswered] = [910, 911, 912].map(opening);
        self.submit_early(&queued);
        self.settle(&queued, answer(Privacy::Open));
        [&running, &unanswered].into_iter().for_each(|it| self.start_early(it));
        self.settle(&running, answer(Privacy::Trusted));
        self.run(Routing::LEVEL_TIMEOUT, &[2, 1]);
    }
}

#[test]
fn a_pending_stream_is_private_on_every_owner_and_no_client_hears_of_it() {
    let (mut cell, turn) = (Cluster::cell(), opening(1));
    cell.start_early(&turn);
    let first_owner = cell.owner(1);
    for _ in 0..2 {
        let owned = taken(&cell).unwrap();
        assert_eq!((owned.privacy, owned.is_level_pending), (Privacy::Private, true));
        assert_eq!(cell.told(&turn), Err(Refusal::Unavailable));
        assert_eq!(cell.act(1, StreamAction::Find), Err(Refusal::Unavailable));
        cell.send(first_owner, |heartbeat| heartbeat.intent = Intent::Leave);
        cell.decide(TICK);
    }
    assert_ne!(cell.owner(1), first_owner);
    cell.settle(&turn, answer(Privacy::Open));
    let owned = taken(&cell).unwrap();
    assert_eq!((owned.privacy, owned.is_level_pending), (Privacy::Open, false));
}

#[test]
fn the_answer_gives_every_choice_its_level_whether_it_is_queued_running_or_ended() {
    for level in [Privacy::Open, Privacy::Trusted, Privacy::Private] {
        for (steps, seal) in [(0, None), (1, None), (2, None), (2, Some(SealKey([1; 32])))] {
            let (mut cell, turn) = (Cluster::cell(), OpenStream { choices: 2, seal, ..opening(1) });
            cell.submit_early(&turn);
            if steps > 0 {
                cell.decide(Duration::ZERO);
            }
            if steps > 1 {
                cell.finish(1);
            }
            cell.settle(&turn, answer(level));
            cell.run(2 * Routing::LEVEL_TIMEOUT, ALL);
            assert_eq!(cell.told(&turn), Ok(vec![level; 2]));
            assert_eq!(cell.state.settings().level_of(next_turn(1, 2).turn()), level);
            assert_eq!(cell.state.missed_turns(), []);
        }
    }
}

#[test]
fn an_answer_is_never_looser_than_the_cells_own_record_or_the_services_level() {
    let mut cell = Cluster::cell();
    cell.open_routed(1, Some(answer(Privacy::Private))).unwrap();
    let choice = protocol::AccessChoice { privacy: Some(Privacy::Trusted), weights: None };
    cell.apply(Command::SetAnchorAccess(AnchorId(2), choice.into(), Default::default()));
    for (turn, level) in [(next_turn(1, 2), Privacy::Private), (opening(3), Privacy::Trusted)] {
        cell.start_early(&turn);
        cell.settle(&turn, answer(Privacy::Open));
        assert_eq!(cell.told(&turn), Ok(vec![level]));
        assert_eq!(cell.running(turn.stream.0).privacy(), level);
    }
}

#[test]
fn a_stream_that_gets_no_level_is_private_for_good_and_the_directory_hears_of_it() {
    for has_given_up in [false, true] {
        let (mut cell, turn) = (Cluster::cell(), opening(1));
        cell.start_early(&turn);
        cell.run(Routing::LEVEL_TIMEOUT - TICK, ALL);
        assert_eq!(cell.told(&turn), Err(Refusal::Unavailable));
        assert_eq!(cell.state.missed_turns().len(), 1, "no record may expire meanwhile");
        match has_given_up {
            true => cell.settle(&turn, Routing::default()),
            false => cell.run(TICK, ALL),
        }
        assert_eq!(cell.told(&turn), Ok(vec![Privacy::Private]));

        cell.settle(&turn, answer(Privacy::Open));
        assert_eq!(cell.told(&turn), Ok(vec![Privacy::Private]));
        assert_eq!(taken(&cell).unwrap().privacy, Privacy::Private);
        assert_eq!(cell.state.enrolment().unwrap().missed_turns.all().len(), 1);
    }
}

#[test]
fn an_answer_about_another_chat_or_from_a_replaced_directory_settles_nothing() {
    for is_queued in [false, true] {
        let (mut cell, turn) = (Cluster::cell(), opening(1));
        cell.submit_early(&turn);
        if !is_queued {
            cell.decide(Duration::ZERO);
        }
        cell.settle(&OpenStream { stream: turn.stream, ..opening(2) }, answer(Privacy::Open));
        cell.settle(&turn, Routing { generation: Some(GENERATION - 1), ..answer(Privacy::Open) });
        cell.run(2 * Routing::LEVEL_TIMEOUT, ALL);
        assert_eq!(cell.told(&turn), Ok(vec![Privacy::Private]));
    }
}

#[test]
fn a_cell_whose_upgrade_is_unfinished_runs_a_pending_stream_as_private_at_once() {
    let (mut cell, turn) = (Cluster::cell(), opening(1));
    cell.state.set_version(21);
    cell.start_early(&turn);
    assert_eq!(cell.told(&turn), Ok(vec![Privacy::Private]));
    assert!(!cell.state.awaits(&LevelAnswer::to(Lookup::of(&turn), answer(Privacy::Open))));
}

#[test]
fn pending_streams_are_placed_by_the_level_that_they_are_expected_to_get() {
    let mut cell = Cluster::cell();
    cell.start_early(&opening(1));
    let owned = &cell.state.streams().totals().owners[&AnchorId(cell.owner(1))];
    assert!(owned.by_privacy.keys().eq([&Privacy::Open]));
}

#[test]
fn only_a_request_that_is_private_for_want_of_an_answer_is_counted() {
    let mut cell = Cluster::cell();
    let count = |cell: &Cluster| cell.events.iter().filter(|it| **it == Event::NoLevel).count();
    cell.start_early(&opening(1));
    cell.settle(&opening(1), answer(Privacy::Private));
    let routing = Some(Routing::default());
    cell.open(&OpenStream { privacy: Privacy::Private, routing, ..opening(2) }).unwrap();
    assert_eq!(count(&cell), 0);

    cell.open_routed(3, routing).unwrap();
    cell.start_early(&OpenStream { choices: 2, ..opening(4) });
    cell.run(Routing::LEVEL_TIMEOUT, ALL);
    assert_eq!(count(&cell), 2);
}

#[test]
fn a_cell_that_has_begun_to_leave_still_takes_the_answer_for_a_stream_that_it_has_started() {
    let (mut cell, turn) = (Cluster::cell(), opening(1));
    cell.start_early(&turn);
    let own = Cell { description: description(FIRST, ""), stage: Stage::Leaving, is_default: true };
    let layout = Layout { revision: 1, cells: [(FIRST, own)].into(), ..cell.layout() };
    cell.apply(Command::UpdateCell(GENERATION, CellUpdate::Copy(layout, Box::default())));
    cell.settle(&turn, answer(Privacy::Open));
    assert_eq!(cell.told(&turn), Ok(vec![Privacy::Open]));
}
