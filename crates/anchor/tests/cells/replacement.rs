//! What survives when the directory is replaced or recovered, and a cell is lost too.

use std::time::Duration;

use protocol::cells::operating::{CellChange, CellsError, CellsRequest};
use protocol::{CellId, Privacy};
use secrets::Folder;
use secrets::remote::{Reading, accept_loss};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::client::*;
use crate::peers::Fleet;
use crate::service::*;

pub(crate) const FORGET: CellsRequest = CellsRequest::Change(CellId(1), CellChange::Forget);
pub(crate) const ACCEPT_REPEATS: CellsRequest = CellsRequest::ForgetAcceptingRepeats(CellId(1));

pub(crate) fn private_turn() -> Request {
    Request::chat(0).with(json!({"private": true})).keyed("once")
}

pub(crate) fn second_turn(chat: usize) -> Request {
    let first = format!("Where is shelf {chat}?");
    let turns = [("user", &*first), ("assistant", "Upstairs."), ("user", "Is there a lift?")];
    let messages = turns.map(|(role, content)| json!({"role": role, "content": content}));
    Request::chat(chat).with(json!({"messages": messages})).vouching()
}

/// A service whose second cell has answered [`private_turn`].
fn after_private_turn() -> Service {
    let mut service = with_gateways(Service::apart_with(with_operator));
    service.run(async {
        change(0, CellChange::Drain).await;
        assert_eq!(private_turn().send(0).await.cell(), 1);
        change(0, CellChange::Resume).await;
    });
    service
}

#[test]
fn a_forgotten_cells_keys_and_private_chats_outlast_the_directory() {
    let mut service = after_private_turn();
    service.cut_power(nodes(1));
    service.run(async {
        operate(FORGET).await.unwrap();
        assert_eq!(second_turn(1).keyed("before").insist(0).await.privacy(), "open");
    });
    service.replace_directory(0);
    service.run(async {
        assert_eq!(Request::chat(1).keyed("fresh").insist(0).await.privacy(), "open");
        assert_eq!(Request::chat(0).send(0).await.privacy(), "private");
        assert_eq!(second_turn(0).send(0).await.privacy(), "private");
        assert_eq!(private_turn().send(0).await.status, 410);
    });
}

#[test]
fn a_cell_is_not_forgotten_while_no_other_can_take_over_its_records() {
    let mut service = Service::joined();
    service.cut_power(nodes(0).start..nodes(1).end);
    service.run(async {
        assert_eq!(operate(FORGET).await, Err(CellsError::NotHandedOver(CellId(1))));
        assert_eq!(operate(CellsRequest::List).await.unwrap().layout.cells.len(), 2);
    });
}

#[test]
fn every_chat_is_private_after_a_cell_and_the_directory_are_lost_together() {
    let mut service = after_private_turn();
    service.cut_power(nodes(1));
    service.replace_directory(0);
    service.run(async {
        insist(SUCCESSOR, ACCEPT_REPEATS).await;
        assert_eq!(Request::chat(1).keyed("fresh").insist(0).await.privacy(), "private");
        assert_eq!(Request::chat(2).send(0).await.privacy(), "private");
        for turn in [second_turn(0), second_turn(0).keyed("next")] {
            assert_eq!(turn.send(0).await.privacy(), "private");
        }
    });
}

#[test]
fn only_continued_chats_are_private_after_a_cell_is_recovered_and_the_directory_is_replaced() {
    let mut service = with_gateways(Service::apart());
    service.recover(1, &service.disks[nodes(1).start as usize].copy());
    service.run(until_linked(0, 4));
    service.replace_directory(0);
    service.run(async {
        assert_eq!(Request::chat(1).keyed("fresh").insist(0).await.privacy(), "open");
        assert_eq!(Request::chat(2).send(0).await.privacy(), "open");
        assert_eq!(second_turn(2).send(0).await.privacy(), "private");
    });
}

#[test]
fn a_forgotten_cells_totals_are_kept_and_the_report_says_which_day_may_be_short() {
    let mut service = after_private_turn();
    service.run(async { sleep(Duration::from_secs(30)).await });
    service.cut_power(nodes(1));
    service.run(operate(FORGET)).unwrap();
    service.cut_power(nodes(DIRECTORY));
    service.run(async {
        let report = Request::by("op", "GET /operator/usage").send(0).await.json().await;
        assert_eq!(report["total"]["chats"], 1);
        assert_eq!(report["forgotten"], json!(["cell-1 on 2027-03-15"]));
        let earlier =
            Request::by("op", "GET /operator/usage?to=2027-03-14").send(0).await.json().await;
        assert_eq!(earlier["forgotten"], json!([]));
    });
}

#[test]
fn a_terminal_that_only_a_forgotten_cell_had_seen_stays_on_the_list() {
    let setup = Setup { adjust: Some(with_operator), ..Setup::TWO_MODELS };
    let mut service = with_gateways(Service::with(setup));
    // An anchor whose census still lacks the second cell would refuse the terminal, and so list it too.
    service.run(async { sleep(Duration::from_secs(3)).await });
    Fleet::start(&mut service, 1, "token", 1);
    service.run(async { sleep(Duration::from_secs(30)).await });
    service.sim.crash("fleet-1");
    service.cut_power(nodes(1));
    service.run(async {
        let list = async |gateway| {
            Request::by("op", "GET /operator/terminals").send(gateway).await.json().await
        };
        assert_eq!(list(0).await["terminals"], json!([]));
        operate(FORGET).await.unwrap();
        // The first gateway reuses its list for a while.
        assert_eq!(list(2).await["terminals"][0]["name"], "desk");
    });
}

#[test]
fn a_directory_that_has_yet_to_read_a_cell_does_not_offer_its_keys_as_the_latest() {
    let mut service = Service::joined();
    let old = service.disks[nodes(DIRECTORY).start as usize].copy();
    service.cut_power(nodes(1));
    service.recover(DIRECTORY, &old);
    service.run(async {
        until(|service| service.awaited == [CellId(1)]).await;
        assert!(Reading::of_first(&links(), &addresses(DIRECTORY), None).await.is_err());
        accept_loss(&links(), &addresses(DIRECTORY)[0])
            .await
            .expect("the recovery can be finished");
    });
}

#[test]
fn a_directory_with_a_services_secrets_takes_no_new_cluster_before_a_cell_of_that_service() {
    let mut service = Service::apart();
    service.run(add(0));
    let layout = service.run(insist(DIRECTORY, CellsRequest::List)).layout;
    let scratch = tempfile::tempdir().unwrap();
    let [of_cell, copy] = ["cell", "copy"].map(|name| Folder::at(scratch.path().join(name)));
    of_cell.create(&["localhost".into()]).unwrap();
    of_cell.set_layout(&layout).unwrap();
    of_cell.copy_for_new_cluster(&copy).unwrap();

    service.cut_power(nodes(DIRECTORY));
    service.found_successor(Some(copy));
    service.run(async {
        let newcomer = CellsRequest::Add(addresses(1));
        insist(SUCCESSOR, CellsRequest::List).await;
        assert_eq!(operate_at(SUCCESSOR, newcomer.clone()).await, Err(CellsError::NotFirst));
        insist(SUCCESSOR, CellsRequest::Add(addresses(0))).await;
        assert_eq!(insist(SUCCESSOR, newcomer).await.added, Some(CellId(1)));
    });
}

#[test]
fn a_directory_whose_secrets_were_copied_by_hand_takes_no_new_cluster_before_a_cell() {
    let scratch = tempfile::tempdir().unwrap();
    let [of_cell, copy] = ["cell", "copy"].map(|name| Folder::at(scratch.path().join(name)));
    of_cell.create(&["localhost".into()]).unwrap();
    // Nothing has been founded yet, so no file names a cluster.
    copy.fill(&of_cell.files().unwrap()).unwrap();
    let mut service = Service::apart();
    service.run(add(0));
    of_cell.set_layout(&service.run(insist(DIRECTORY, CellsRequest::List)).layout).unwrap();

    service.cut_power(nodes(DIRECTORY));
    service.found_successor(Some(copy));
    service.run(insist(SUCCESSOR, CellsRequest::List));
    let outcome = service.run(operate_at(SUCCESSOR, CellsRequest::Add(addresses(1))));
    assert!(outcome.is_err(), "a new cluster founded a second service");
}

#[test]
fn a_key_gets_no_second_reply_after_its_cell_and_the_directory_are_lost_together() {
    let mut service = after_private_turn();
    service.cut_power(nodes(1));
    service.replace_directory(0);
    let status = service.run(async {
        insist(SUCCESSOR, FORGET).await;
        private_turn().insist(0).await.status
    });
    assert_eq!(status, 410, "the key got a second reply");
}

#[test]
fn a_key_that_has_started_a_chat_does_not_start_a_response() {
    let status = with_gateways(Service::apart()).run(async {
        assert_eq!(Request::chat(0).keyed("once").send(0).await.status, 200);
        assert_eq!(Request::chat(1).keyed("once").send(0).await.status, 422);
        Request::response(1).keyed("once").send(0).await.status
    });
    assert_ne!(status, 200, "the key started a second stream");
    assert_eq!(status, 422);
}

#[test]
fn a_private_chats_first_question_stays_private_after_its_cell_and_the_directory_are_lost() {
    let mut service = after_private_turn();
    service.cut_power(nodes(1));
    service.replace_directory(0);
    service.run(async {
        insist(SUCCESSOR, ACCEPT_REPEATS).await;
        // Every chat runs as private now, so only the directory's own answer shows that it has the record.
        let level_of = |question| level_at(SUCCESSOR, first_turn(0, question).turn());
        assert_eq!(level_of("Where is shelf 0?").await, Some(Privacy::Private));
        assert_eq!(level_of("Where is shelf 99?").await, None);
        assert_eq!(Request::chat(0).keyed("again").insist(0).await.privacy(), "private");
    });
}

/// Loses the directory and the cell that answered [`private_turn`] while the only other cell was down.
fn after_losing_a_turn_that_no_second_cell_heard_of() -> Service {
    let mut service = with_gateways(Service::apart());
    service.run(change(0, CellChange::Drain));
    service.cut_power(nodes(0));
    assert_eq!(service.run(async { private_turn().insist(1).await.cell() }), 1);
    service.cut_power(nodes(1).start..nodes(DIRECTORY).end);
    service.restart(nodes(0));
    service.replace_directory(0);
    service.run(async {
        insist(SUCCESSOR, FORGET).await;
        insist(SUCCESSOR, CellsRequest::Change(CellId(0), CellChange::Resume)).await;
    });
    service
}

#[test]
fn a_key_gets_no_second_reply_after_a_double_loss_although_no_second_cell_took_its_copy() {
    let mut service = after_losing_a_turn_that_no_second_cell_heard_of();
    service.run(async {
        // This is served only once the gateway has found the directory, which must record its level.
        Request::chat(2).with(json!({"private": true})).insist(0).await.cell();
        let refused = private_turn().send(0).await;
        assert_eq!(refused.status, 503, "the key got a second reply");
        let offered = Request::chat(1).keyed(format!("{}new", refused.headers[OFFER]));
        assert_eq!(offered.send(0).await.status, 200);

        insist(SUCCESSOR, ACCEPT_REPEATS).await;
        assert_eq!(Request::chat(1).keyed("fresh").send(0).await.status, 200);
    });
}

#[test]
fn a_first_question_stays_private_after_a_double_loss_although_no_second_cell_took_its_record() {
    let mut service = after_losing_a_turn_that_no_second_cell_heard_of();
    service.run(async {
        assert_eq!(Request::chat(0).insist(0).await.privacy(), "private");
        insist(SUCCESSOR, ACCEPT_REPEATS).await;
    });
    let repeat = Request::chat(0).keyed("again");
    let privacy = service.run(async move { repeat.insist(0).await.privacy().to_owned() });
    assert_eq!(privacy, "private", "the private question ran as open");
}

#[test]
fn a_cell_rejoins_from_an_image_that_is_older_than_the_last_two_directories() {
    let mut service = Service::joined();
    let image = |service: &Service, group| service.disks[nodes(group).start as usize].copy();
    service.run(async { sleep(Duration::from_secs(1)).await });
    let old = image(&service, 1);
    let until_obeyed = |directory| {
        eventually(async move || {
            let status = insist(directory, CellsRequest::List).await;
            let obeyed = status.cells.values().flatten().filter_map(|it| it.copy);
            let obeying = obeyed.filter(|it| it.generation == status.layout.directory.generation);
            (status.awaited.is_empty() && obeying.count() == 2).then_some(())
        })
    };
    service.recover(DIRECTORY, &image(&service, DIRECTORY));
    service.run(until_obeyed(DIRECTORY));
    service.replace_directory(0);
    service.run(until_obeyed(SUCCESSOR));
    service.recover(1, &old);
    let rejoined = async move { timeout(Duration::from_secs(20), until_obeyed(SUCCESSOR)).await };
    service.run(rejoined).expect("the directory enrols the cell again");
}

/// Bug 1404. The directory's answers are on their way for long enough to be overtaken by its successor.
#[test]
fn a_request_whose_claim_is_from_a_directory_that_has_just_been_replaced_gets_a_new_one() {
    let mut service = with_gateways(Service::apart());
    service.found_successor(None);
    crate::pending_levels::slow_the_directory(&mut service, Duration::from_millis(400));
    service.run(async {
        let ask = async |number: u32| {
            sleep(Duration::from_millis(50) * number).await;
            Request::chat(0).keyed(number).send(0).await.status
        };
        let replacing = async {
            sleep(Duration::from_millis(500)).await;
            insist(SUCCESSOR, CellsRequest::Add(addresses(0))).await
        };
        let (statuses, _) = tokio::join!(futures::future::join_all((0..30).map(ask)), replacing);
        assert_eq!(statuses, [200; 30]);
    });
}
