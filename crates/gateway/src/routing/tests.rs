use std::time::Duration;

use protocol::cells::{Claim, ClaimRequest, Routing};
use protocol::serving::{Limit, Refusal};
use protocol::{CellId, StreamId};
use tokio::time::Instant;

use super::alternative::Refused;
use super::anywhere::{Anywhere, Retry};
use super::candidates::{Budget, Candidates, PAUSES_MS};
use super::claims::{ByClaim, Destination, Step};
use super::names::{Location, Spare};
use super::view::{CellView, View};

const STREAM: StreamId = StreamId(1);
const TWIN: StreamId = StreamId(2);
const SPARE: StreamId = StreamId(3);
const FULL: Refusal = Refusal::Full { limit: Limit::KvCache, retry_after: Duration::ZERO };
/// Each cell has so many more anchors than the next that the request ranks them in this order.
const A: CellId = CellId(0);
const B: CellId = CellId(1);
const C: CellId = CellId(2);

/// Three idle cells of the default model.
fn view() -> View {
    let cell = |(id, anchors)| CellView {
        id,
        model: "small".into(),
        is_serving: true,
        is_default: true,
        anchors,
        is_reachable: true,
        is_lost: false,
        load: None,
        is_full: false,
    };
    let cells = [(A, 1_000_000), (B, 1000), (C, 1)].map(cell).into();
    View { now: Instant::now(), layout: Default::default(), cells }
}

fn lose(view: &mut View, cell: CellId) {
    let cell = &mut view.cells[usize::from(cell.0)];
    (cell.is_reachable, cell.is_lost) = (false, true);
}

fn candidates(view: &View) -> Candidates {
    Candidates::of_model(None, 0, view.now)
}

fn by_claim(twin: Option<StreamId>, resuming: bool, view: &View) -> ByClaim {
    ByClaim::new(STREAM, twin, resuming, candidates(view), view)
}

fn claimed(cell: CellId) -> Destination {
    let claim = Some(Claim { generation: 1, number: 7, cell });
    Destination { cell, routing: Some(Routing { generation: Some(1), claim, chat_privacy: None }) }
}

/// The step that asks for a claim on `cell`, in place of the claim that was `fenced`.
fn route(cell: Option<CellId>, fenced: Option<CellId>) -> Result<Step, Refusal> {
    let fenced = fenced.and_then(|cell| claimed(cell).routing?.claim);
    Ok(Step::Route(ClaimRequest { stream: STREAM, cell, fenced }))
}

/// The step that follows a refusal by the cell `from`, once the best cell has been chosen.
fn leave(placing: &mut ByClaim, from: CellId, why: Refusal, view: &View) -> Result<Step, Refusal> {
    let step = placing.refused(claimed(from), why, view, &Budget::default())?;
    let Step::Choose(leaving) = step else { panic!("{step:?} chooses no cell") };
    let next = placing.candidates.best(view).expect("some cell is in reach")?;
    placing.chosen(next, leaving)
}

#[test]
fn a_request_goes_to_the_cell_that_its_claim_names_and_not_to_the_one_that_it_asked_for() {
    let mut placing = by_claim(None, false, &view());
    assert_eq!(placing.route(), route(Some(A), None));
    assert_eq!(placing.routed(Ok(Some(claimed(B)))), Ok(Step::Open(claimed(B))));
}

#[test]
fn a_resume_makes_no_claim_and_fences_no_twin() {
    let mut placing = by_claim(Some(TWIN), true, &view());
    assert_eq!(placing.route(), route(None, None));
    assert_eq!(placing.routed(Ok(Some(claimed(B)))), Ok(Step::Open(claimed(B))));
    assert_eq!(placing.routed(Ok(None)), Err(Refusal::Unknown));
}

#[test]
fn a_claim_moves_only_once_its_cell_has_fenced_it() {
    for (answer, next) in [
        (Err(Refusal::Fenced), route(Some(C), Some(A))),
        // The cell has the stream after all, or has had it.
        (Ok(()), route(Some(C), None)),
        (Err(Refusal::Erased), route(Some(C), None)),
        (Err(Refusal::Unavailable), Err(Refusal::Unavailable)),
    ] {
        let mut view = view();
        lose(&mut view, B);
        let mut placing = by_claim(None, false, &view);
        assert_eq!(leave(&mut placing, A, FULL, &view), Ok(Step::Fence(claimed(A))));
        assert_eq!(placing.fenced(claimed(A), answer), next);
    }
}

#[test]
fn a_claim_never_leaves_a_cell_that_has_not_answered_even_if_that_is_lost() {
    let mut view = view();
    let mut placing = by_claim(None, false, &view);
    lose(&mut view, A);
    assert_eq!(leave(&mut placing, A, Refusal::Unavailable, &view), Err(Refusal::Unavailable));
}

#[test]
fn a_cell_that_fences_an_old_claim_is_given_a_new_one_and_is_left_if_it_fences_that_too() {
    let view = view();
    let mut placing = by_claim(None, false, &view);
    assert_eq!(leave(&mut placing, A, Refusal::Fenced, &view), route(Some(A), Some(A)));
    assert_eq!(leave(&mut placing, A, Refusal::Fenced, &view), route(Some(B), Some(A)));
}

#[test]
fn only_a_cell_of_the_requests_model_can_call_it_invalid() {
    let invalid = || Refusal::Invalid { field: "messages".into(), message: String::new() };
    let mut view = view();
    view.cells[1].is_default = false;
    let mut placing = by_claim(None, false, &view);
    assert_eq!(leave(&mut placing, B, invalid(), &view), Ok(Step::Fence(claimed(B))));
    assert_eq!(leave(&mut placing, A, invalid(), &view), Err(invalid()));
}

#[test]
fn a_stream_can_start_only_after_its_twin_has_been_fenced() {
    let (mut placing, routing) =
        (by_claim(Some(TWIN), false, &view()), claimed(B).routing.unwrap());
    let first = placing.routed(Ok(Some(claimed(B))));
    assert_eq!(first, Ok(Step::FenceTwin { twin: TWIN, cell: B, routing }));
    for (answer, next) in [
        (Ok(()), Ok(Step::Open(claimed(B)))),
        (Err(Refusal::Fenced), route(Some(A), None)),
        (Err(Refusal::Conflict), Ok(Step::Find { cell: B, refusal: Refusal::Conflict })),
    ] {
        assert_eq!(placing.twin_fenced(B, routing, answer), next);
    }
}

#[test]
fn a_request_whose_claim_keeps_moving_is_given_up() {
    let mut placing = by_claim(None, false, &view());
    assert!((0..100).any(|_| placing.route() == Err(Refusal::Unavailable)));
}

#[test]
fn a_request_with_no_key_tries_every_cell_under_one_id_and_is_then_told_why_none_has_room() {
    let (view, budget) = (view(), Budget::default());
    let mut placing = Anywhere::new(candidates(&view), Some(Spare::Stream(SPARE)));
    let mut tried = Vec::new();
    while let Some(Ok(cell)) = placing.candidates.best(&view) {
        assert_eq!(placing.refused(cell, FULL, &view, &budget), Ok(Retry::SameId));
        tried.push(cell);
    }
    tried.sort();
    assert_eq!((tried, placing.candidates.best(&view)), (vec![A, B, C], Some(Err(FULL))));
}

#[test]
fn a_request_with_no_key_starts_again_under_another_id_only_once_and_only_if_its_cell_is_lost() {
    let (mut view, budget) = (view(), Budget::default());
    let start = |view: &View| Anywhere::new(candidates(view), Some(Spare::Stream(SPARE)));
    let silent = |placing: &mut Anywhere, cell, view: &View| {
        placing.refused(cell, Refusal::Unavailable, view, &budget)
    };
    view.cells[0].is_reachable = false;
    assert_eq!(silent(&mut start(&view), A, &view), Err(Refusal::Unavailable));

    lose(&mut view, A);
    let mut placing = start(&view);
    assert_eq!(silent(&mut placing, A, &view), Ok(Retry::NewId(SPARE)));
    lose(&mut view, B);
    assert_eq!(silent(&mut placing, B, &view), Err(Refusal::Unavailable));

    lose(&mut view, C);
    assert_eq!(silent(&mut start(&view), A, &view), Err(Refusal::Unavailable));
}

#[test]
fn a_request_waits_for_cells_that_are_out_of_reach_but_not_for_a_model_that_none_has() {
    let mut view = view();
    [A, B, C].into_iter().for_each(|cell| lose(&mut view, cell));
    assert_eq!(candidates(&view).best(&view), None);
    let unknown = Candidates::of_model(Some("large".into()), 0, view.now).best(&view);
    assert_eq!(unknown, Some(Err(Refusal::UnknownModel { served: "small".into() })));
}

#[test]
fn a_request_returns_to_the_only_cell_after_growing_pauses_while_that_declines_it() {
    let (mut view, budget) = (view(), Budget::default());
    view.cells.truncate(1);
    let mut candidates = candidates(&view);
    let pauses = std::iter::from_fn(|| {
        assert_eq!(candidates.best(&view), Some(Ok(A)));
        candidates.leave(A, Refusal::Fenced, &budget, view.now).unwrap();
        let pause = candidates.return_to_decliners(&view)?;
        view.now += pause;
        Some(pause)
    });
    assert_eq!(Vec::from_iter(pauses), PAUSES_MS.map(Duration::from_millis));
    assert_eq!(candidates.best(&view), Some(Err(Refusal::Unavailable)));
}

#[test]
fn another_cell_is_offered_unless_the_client_must_wait_for_one_that_may_have_its_stream() {
    let mut view = view();
    lose(&mut view, B);
    for (location, refusal, has_been_sent, offered) in [
        (Location::Claimed, Refusal::Unavailable, false, Some(A)),
        (Location::Claimed, Refusal::Unavailable, true, None),
        (Location::Cell(B), Refusal::Unavailable, true, Some(A)),
        (Location::Cell(A), Refusal::Unavailable, true, None),
        (Location::Cell(A), FULL, true, Some(C)),
        (Location::Cell(A), Refusal::Conflict, true, None),
        (Location::Any, Refusal::Unavailable, false, None),
    ] {
        let refused = Refused { location, refusal: &refusal, has_been_sent };
        let alternative = refused.alternative(candidates(&view), &view, &Budget::default());
        assert_eq!(alternative, offered, "{location:?}, {refusal:?}");
    }
}
