//! What must outlast a cell that is removed or forgotten.

use std::time::Duration;

use protocol::CellId;
use protocol::cells::operating::CellChange;
use protocol::usage::{self, Day, Lines, Sheet, SheetId, Subject, Tally};
use secrets::remote::Reading;
use serde_json::Value;
use tokio::time::sleep;

use crate::client::*;
use crate::service::*;

/// The directory copies the cells' totals every 20 s.
const OVER_A_ROUND: Duration = Duration::from_secs(23);

fn with_one_gateway() -> Service {
    let mut service = Service::apart_with(with_operator).adding_both();
    start_gateway(&mut service, 0, 0);
    service.run(until_linked(0, 6));
    service
}

async fn in_the_second_cell(request: Request) -> Answer {
    change(0, CellChange::Drain).await;
    let answer = request.insist(0).await;
    assert_eq!(answer.cell(), 1);
    change(0, CellChange::Resume).await;
    answer
}

async fn totals() -> Value {
    Request::by("op", "GET /operator/usage").insist(0).await.json().await
}

fn totals_once_the_second_cell_is_forgotten(mut service: Service) -> Value {
    service.cut_power(nodes(1));
    service.run(async {
        change(1, CellChange::Forget).await;
        eventually(async || Some(totals().await).filter(|it| it["missing"][0].is_null())).await
    })
}

/// Bug 2022.
#[test]
#[should_panic(expected = "the repeat was refused")]
fn a_response_can_be_deleted_again_after_its_cell_has_been_removed() {
    let status = with_one_gateway().run(async {
        let id = in_the_second_cell(Request::response(1)).await.id().await;
        let deletion = Request::new(&format!("DELETE /v1/responses/{id}"));
        for _ in 0..2 {
            assert_eq!(deletion.send(0).await.status, 200);
        }
        change(1, CellChange::Remove).await;
        until(|service| service.layout.has_forgotten(CellId(1))).await;
        until_linked(0, 3).await;
        deletion.insist(0).await.status
    });
    assert_eq!(status, 200, "the repeat was refused");
}

/// Bug 1615.
#[test]
#[should_panic(expected = "the totals shrank")]
fn totals_that_have_been_shown_outlast_a_cell_that_is_lost_at_once() {
    let mut service = with_one_gateway();
    service.run(async {
        in_the_second_cell(Request::chat(1)).await.text().await;
        eventually(async || (totals().await["total"]["chats"] == 1).then_some(())).await;
    });
    let after = totals_once_the_second_cell_is_forgotten(service);
    assert_eq!(after["total"]["chats"], 1, "the totals shrank");
}

/// Bug 2029. The second cell is given yesterday's totals, as by `restore --only-usage`.
#[test]
#[should_panic(expected = "they are gone, and their day is not named")]
fn restored_totals_outlast_the_cell_that_took_them_or_their_day_is_named() {
    let mut service = with_one_gateway();
    service.run(async {
        sleep(OVER_A_ROUND).await;
        let lines =
            Lines::from_iter([("", Subject::Patrons, Tally { chats: 7, ..Tally::default() })]);
        let sheet = Sheet::new(SheetId { day: Day(20_270_314), ledger: 1 }, 1, &lines);
        let mut cell = Reading::of_first(&links(), &addresses(1), None).await.unwrap();
        cell.usage(usage::Request::Keep(vec![sheet])).await.unwrap();
        sleep(OVER_A_ROUND).await;
        assert_eq!(totals().await["total"]["chats"], 7);
    });
    let after = totals_once_the_second_cell_is_forgotten(service);
    let is_named = after["forgotten"].to_string().contains("2027-03-14");
    assert!(after["total"]["chats"] == 7 || is_named, "they are gone, and their day is not named");
}
