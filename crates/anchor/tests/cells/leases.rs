//! A key's `--at-once` and a join token's `--terminals` hold for two cells together.

use std::time::Duration;

use futures::future::join_all;
use ledger::NO_LEASE;
use model::{Chat, Message, Role};
use protocol::cells::Routing;
use protocol::cells::operating::{CellChange, CellsRequest};
use protocol::serving::{FromGateway, OpenStream, Refusal, StreamAction, ToGateway};
use protocol::{CellId, StreamId};
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::client::{CHAT, Request, start_gateways, until_linked, with_gateways};
use crate::peers::Fleet;
use crate::service::*;

/// A stream that runs until it is cancelled, for the key that has this limit.
fn endless(at_once: u32, stream: u128) -> OpenStream {
    let (key, question) = (limited_key(at_once), Message::new(Role::User, "Tell me everything."));
    let chat = Chat { max_tokens: Some(7000), ignore_eos: true, ..Chat::new(vec![question]) };
    OpenStream {
        at_once: key.limits.at_once,
        ..OpenStream::new(StreamId(stream), key.caller(), chat)
    }
}

async fn start(cell: u16, at_once: u32, stream: u128) -> Result<(), Refusal> {
    let opening = OpenStream { routing: Some(Routing::default()), ..endless(at_once, stream) };
    open(cell, opening).await.map(drop)
}

async fn cancel(cell: u16, stream: u128) {
    let (stream, action, caller) = (StreamId(stream), StreamAction::Cancel, key().caller());
    let request =
        FromGateway::Act { request_id: 0, stream, action, caller, seal: None, routing: None };
    let answer = |it| if let ToGateway::Answer { outcome, .. } = it { Some(outcome) } else { None };
    ask(cell, request, answer).await.unwrap();
}

fn over(at_once: u32) -> Result<(), Refusal> {
    Err(Refusal::OverQuota { at_once: at_once.try_into().unwrap() })
}

#[test]
fn a_key_with_one_place_uses_each_cell_in_turn_and_is_refused_only_while_it_has_a_stream() {
    Service::joined().run(async {
        for (stream, cell) in (0..10).zip([0, 1].into_iter().cycle()) {
            let began = Instant::now();
            assert_eq!(start(cell, 1, stream).await, Ok(()));
            println!("started in {:?}", began.elapsed());
            assert_eq!([start(0, 1, 100).await, start(1, 1, 100).await], [over(1), over(1)]);
            cancel(cell, stream).await;
        }
    });
}

#[test]
fn a_gateway_finds_the_cell_that_has_a_keys_only_place_while_the_directory_is_down() {
    for cell in 0..2 {
        let mut service = Service::joined();
        start_gateways(&mut service);
        service.run(async move {
            until_linked(0, 6).await;
            start(cell, 1, 1).await.unwrap();
            cancel(cell, 1).await;
        });
        service.cut_power(nodes(DIRECTORY));
        let messages = json!([{"role": "user", "content": "Hello"}]);
        let body = json!({"model": "default", "messages": messages, "max_tokens": 4});
        let served_by =
            service.run(async { Request::by("1", CHAT).with(body).send(0).await.cell() });
        assert_eq!(served_by, cell);
    }
}

#[test]
fn of_many_requests_at_once_exactly_as_many_as_the_limit_start() {
    Service::joined().run(async {
        for (round, in_first) in [(0, 10), (1, 1), (2, 19)] {
            let streams = (0..20).map(|it| (u16::from(it >= in_first), 100 * round + it));
            let outcomes = join_all(streams.clone().map(|(cell, it)| start(cell, 6, it))).await;
            let count = |wanted| outcomes.iter().filter(|&it| *it == wanted).count();
            assert_eq!((count(Ok(())), count(over(6))), (6, 14), "{outcomes:?}");
            let started = streams.zip(&outcomes).filter(|(_, outcome)| outcome.is_ok());
            join_all(started.map(|((cell, stream), _)| cancel(cell, stream))).await;
        }
    });
}

/// The refusals that so many clients of the key with six places get, as they start and end one stream after
/// another. Every message takes 10 ms, as between sites.
fn refusals_of(clients: u128) -> Vec<Refusal> {
    let mut service = Service::joined();
    for (one, other) in (0..9).flat_map(|one| (0..one).map(move |other| (one, other))) {
        service.sim.set_link_latency(host(one), host(other), Duration::from_millis(10));
    }
    let keep_asking = async |client: u128| {
        let mut refusals = Vec::new();
        for stream in (101 * client..).take(10) {
            let cell = stream as u16 % 2;
            match start(cell, 6, stream).await {
                Ok(()) => cancel(cell, stream).await,
                Err(refusal) => refusals.push(refusal),
            }
        }
        refusals
    };
    service.run(async move { join_all((0..clients).map(keep_asking)).await.concat() })
}

#[test]
fn a_busy_key_is_refused_only_beyond_its_limit() {
    assert_eq!(refusals_of(6), []);
    let refusals = refusals_of(240);
    assert!(!refusals.is_empty());
    refusals.into_iter().for_each(|refusal| assert_eq!(Err(refusal), over(6)));
}

#[test]
fn streams_from_before_a_cluster_became_a_cell_count_against_the_limit() {
    let mut service = Service::apart();
    service.run(open(0, endless(1, 1))).unwrap();
    service.adding_both().run(async {
        assert_eq!(start(1, 1, 2).await, over(1));
        cancel(0, 1).await;
        assert_eq!(start(1, 1, 2).await, Ok(()));
    });
}

#[test]
fn while_the_directory_is_down_each_cell_serves_with_the_places_that_it_was_leased_in_advance() {
    let mut service = Service::joined();
    service.run(async { sleep(Duration::from_secs(2)).await });
    service.cut_power(nodes(DIRECTORY));
    service.run(async {
        for cell in 0..2 {
            let outcomes = join_all((0..4).map(|stream| start(cell, 6, stream))).await;
            assert_eq!(Vec::from_iter(outcomes.into_iter().filter_map(Result::err)), [NO_LEASE]);
        }
    });
}

#[test]
fn a_lost_cell_keeps_its_places_until_it_is_forgotten() {
    let mut service = Service::joined();
    service.run(start(1, 1, 1)).unwrap();
    service.cut_power(nodes(1));
    service.run(async {
        sleep(Duration::from_secs(20)).await;
        assert_eq!(start(0, 1, 2).await, Err(NO_LEASE));
        let forget = CellsRequest::Change(CellId(1), CellChange::Forget);
        operate(forget).await.unwrap();
        assert_eq!(start(0, 1, 2).await, Ok(()));
    });
}

/// Moves the one place from the first cell to the second, and takes `group` back to before that.
fn recovered(group: u16) -> Service {
    let mut service = Service::joined();
    service.run(async {
        start(0, 1, 1).await.unwrap();
        cancel(0, 1).await;
    });
    let old = service.disks[nodes(group).start as usize].copy();
    service.run(start(1, 1, 2)).unwrap();
    if group != DIRECTORY {
        service.cut_power(nodes(DIRECTORY));
    }
    service.recover(group, &old);
    service
}

async fn the_place_is_in_use_and_can_then_move_back() {
    eventually(async || {
        Some(start(0, 1, 3).await.unwrap_err()).filter(|it| Err(it.clone()) == over(1))
    })
    .await;
    cancel(1, 2).await;
    assert_eq!(start(0, 1, 3).await, Ok(()));
}

#[test]
fn a_directory_that_is_recovered_from_an_old_disk_learns_where_the_places_are() {
    recovered(DIRECTORY).run(the_place_is_in_use_and_can_then_move_back());
}

#[test]
fn a_cell_that_is_recovered_from_an_old_disk_does_not_use_the_places_that_it_had_then() {
    let mut service = recovered(0);
    assert_eq!(service.run(start(0, 1, 3)), Err(NO_LEASE));
    service.restart(nodes(DIRECTORY));
    service.run(the_place_is_in_use_and_can_then_move_back());
}

#[test]
fn a_join_token_has_all_its_terminals_and_never_more_wherever_they_join() {
    let mut service = Service::with(Setup::TWO_MODELS).adding_both();
    let first = Fleet::start(&mut service, 8, "ten", 1);
    service.run(first.clone().until(|counts| counts == [0, 8]));
    let second = Fleet::start(&mut service, 8, "ten", 0);
    service.run(async move {
        for _ in 0..1000 {
            assert!(first.counts() == [0, 8] && second.counts()[0] <= 2);
            sleep(Duration::from_millis(10)).await;
        }
        assert_eq!(second.counts(), [2, 0]);
    });
}

#[test]
fn while_the_directory_is_down_terminals_find_the_cells_that_have_their_tokens_places() {
    let mut service = Service::joined();
    service.run(async { sleep(Duration::from_secs(2)).await });
    service.cut_power(nodes(DIRECTORY));
    let fleet = Fleet::start(&mut service, 12, "ten", 0);
    service.run(fleet.until(|counts| counts == [5, 5]));
}

/// What a gateway answers the key that has one place.
async fn ask_with_one_place() -> (u16, String) {
    let messages = json!([{"role": "user", "content": "Hello"}]);
    let body = json!({"model": "stand-in", "messages": messages, "max_tokens": 4});
    let answer = Request::by("1", CHAT).with(body).send(0).await;
    (answer.status, answer.text().await)
}

/// No other cell can tell whether the silent one has just started a stream with the place.
#[track_caller]
fn assert_told_of_a_silent_cell((status, text): (u16, String)) {
    assert_eq!(status, 429, "{text}");
    assert!(text.contains("draftmesh cells forget") && !text.contains("full"), "{text}");
}

#[test]
fn a_key_whose_only_place_is_in_a_slow_cell_is_told_so_until_that_answers_in_time() {
    // Only the first cell has the model that is asked for.
    let mut service = with_gateways(Service::with(Setup::TWO_MODELS));
    let opening = OpenStream { model: Some("other".into()), ..endless(1, 1) };
    service.run(open(1, OpenStream { routing: Some(Routing::default()), ..opening })).unwrap();
    let set_latency = |service: &Service, ms| {
        for (anchor, node) in paths(1, DIRECTORY) {
            service.sim.set_link_latency(anchor, node, Duration::from_millis(ms));
        }
    };
    set_latency(&service, 600);
    service.run(cancel(1, 1));
    assert_told_of_a_silent_cell(service.run(ask_with_one_place()));
    set_latency(&service, 2);
    let answer = eventually(async || Some(ask_with_one_place().await.0).filter(|it| *it != 429));
    assert_eq!(service.run(answer), 200);
}

#[test]
fn a_key_whose_only_place_is_in_a_lost_cell_is_told_so_until_that_is_forgotten() {
    let mut service = with_gateways(Service::apart());
    service.run(start(1, 1, 1)).unwrap();
    service.cut_power(nodes(1));
    service.run(async {
        until_linked(0, 3).await;
        assert_told_of_a_silent_cell(ask_with_one_place().await);
        change(1, CellChange::Forget).await;
        assert_eq!(ask_with_one_place().await.0, 200);
    });
}

/// Bug 1633. The lost cell runs none of the key's streams.
#[test]
#[should_panic(expected = "the key was refused within its limit")]
fn a_key_can_use_all_its_places_while_a_cell_is_lost() {
    let mut service = Service::joined();
    service.run(async { sleep(Duration::from_secs(2)).await });
    service.cut_power(nodes(1));
    let outcomes = service.run(async {
        sleep(Duration::from_secs(20)).await;
        join_all((0..6).map(|stream| start(0, 6, stream))).await
    });
    assert!(outcomes.contains(&Ok(())), "the other cell serves: {outcomes:?}");
    assert_eq!(outcomes, vec![Ok(()); 6], "the key was refused within its limit");
}

/// Whether a stream of the key with one place gets a token in the next second.
async fn is_running(cell: u16, stream: u128) -> bool {
    let (stream, action, caller) = (StreamId(stream), StreamAction::Find, key().caller());
    let request =
        FromGateway::Act { request_id: 0, stream, action, caller, seal: None, routing: None };
    let answer = |it| if let ToGateway::Answer { outcome, .. } = it { Some(outcome) } else { None };
    let length = async || ask(cell, request.clone(), answer).await.unwrap().committed;
    let before = length().await;
    sleep(Duration::from_secs(1)).await;
    length().await > before
}

/// Bug 1656.
#[test]
#[should_panic(expected = "the key has two streams running")]
fn a_cell_that_is_recovered_from_an_old_disk_runs_no_stream_whose_place_has_moved() {
    let mut service = Service::joined();
    service.run(async {
        start(1, 1, 1).await.unwrap();
        assert!(is_running(1, 1).await);
    });
    let old = service.disks[nodes(1).start as usize].copy();
    service.run(async {
        cancel(1, 1).await;
        start(0, 1, 2).await.unwrap();
    });
    service.recover(1, &old);
    service.run(async {
        sleep(Duration::from_secs(5)).await;
        assert!(is_running(0, 2).await, "the stream that has the place goes on");
    });
    assert!(!service.run(is_running(1, 1)), "the key has two streams running");
}
