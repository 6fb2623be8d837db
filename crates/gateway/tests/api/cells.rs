//! A cell whose anchors answer out of step. Whole services are tested in anchor/tests/cells.

use protocol::cells::{Cell, CellDescription, Layout, Stage};
use protocol::cluster::LedgerId;
use protocol::history::History;
use protocol::keys::{Grant, KeyLimits, Kind};
use protocol::page::Page;
use protocol::serving::{FromGateway, Limit, Refusal, StreamAction, ToGateway};
use protocol::{CellId, ClusterId};
use serde_json::json;
use tokio::sync::watch;

use crate::rig::{Rig, opened, settle};

/// A service whose one cell is the rig's, and whose directory, of this generation, cannot be reached.
pub(crate) fn layout(generation: u64, revision: u64) -> Layout {
    let description = CellDescription { model: "stand-in".into(), ..Default::default() };
    Layout {
        revision,
        directory: LedgerId { cluster: ClusterId(7), generation },
        cells: [(CellId(0), Cell { description, stage: Stage::Serving, is_default: true })].into(),
        next_cell: CellId(1),
        ..Default::default()
    }
}

pub(crate) async fn announce(rig: &Rig, layout: Layout) {
    (0..3).for_each(|anchor| rig.say(anchor, ToGateway::Layout(layout.clone())));
    settle().await;
}

#[tokio::test(start_paused = true)]
async fn a_request_that_meets_its_cluster_becoming_a_cell_is_routed_and_sent_again() {
    let mut rig = Rig::start().await;
    let response = rig.ask(&[], json!({}));
    let first = rig.hear_open().await;
    rig.say(first.anchor, ToGateway::Layout(layout(1, 1)));
    rig.answer(&first, Err(Refusal::Fenced));
    let second = rig.hear_open().await;
    assert_eq!((first.opening.routing, second.opening.routing), (None, Some(Default::default())));
    rig.answer(&second, Ok(opened()));
    assert_eq!(response.await.unwrap().headers["x-draftmesh-cell"], "0");
}

#[tokio::test(start_paused = true)]
async fn a_hedged_request_that_one_anchor_refuses_is_erased_so_that_the_other_cannot_start_it() {
    let mut rig = Rig::start().await;
    announce(&rig, layout(1, 1)).await;
    let _response = rig.ask(&[], json!({}));
    let (slow, prompt) = (rig.hear_open().await, rig.hear_open().await);
    rig.answer(
        &prompt,
        Err(Refusal::Full { limit: Limit::KvCache, retry_after: Default::default() }),
    );
    let (_, FromGateway::Act { stream, action, .. }) = rig.hear().await else {
        panic!("no action")
    };
    assert_eq!((stream, action), (slow.opening.stream, StreamAction::Erase));
}

#[tokio::test(start_paused = true)]
async fn a_reply_from_a_cell_that_is_forgotten_ends_as_erased() {
    let mut rig = Rig::start().await;
    announce(&rig, layout(1, 1)).await;
    let (_, response) = rig.open(&[], json!({"stream": false})).await;
    announce(&rig, Layout { cells: [].into(), ..layout(1, 2) }).await;
    assert_eq!(response.await.unwrap().status, 410);
}

#[tokio::test(start_paused = true)]
async fn a_layout_with_a_lower_revision_is_taken_only_from_a_new_directory() {
    let (sender, known) = watch::channel(None);
    let rig = Rig::with(|settings| settings.layout = sender).await;
    for (heard, kept) in [((1, 5), 5), ((1, 4), 5), ((2, 3), 3)] {
        announce(&rig, layout(heard.0, heard.1)).await;
        assert_eq!(known.borrow().as_ref().unwrap().revision, kept);
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_and_a_page_that_the_whole_service_has_lost_end_when_the_loss_is_accepted() {
    let keys = secrets::Keyring::default();
    let mut rig = Rig::with(|settings| settings.keys = keys.clone()).await;
    announce(&rig, layout(1, 1)).await;
    let key = |secret| Grant::new(secret, Kind::ApiKey, KeyLimits::default(), secret);
    for (is_accepted, secret, revision, name) in
        [(false, "key", 5, "Lost"), (true, "other-key", 1, "Kept")]
    {
        let mut history = History::default();
        history.begin_timeline(revision, is_accepted);
        history.writes = revision;
        let page = Page { revision, system_prompt: name.into(), ..Page::default() };
        (0..3).for_each(|anchor| rig.set_serving(anchor, false));
        settle().await;
        rig.say(0, ToGateway::Grants(vec![key(secret)]));
        rig.say(0, ToGateway::Page(page));
        rig.say(0, ToGateway::History(history));
        rig.set_serving(0, true);
        settle().await;
    }
    assert_eq!(keys.grants(), [key("other-key")]);
    let headers = [("authorization", "Bearer other-key"), ("x-draftmesh-assistant", "1")];
    let _response = rig.ask(&headers, json!({}));
    assert_eq!(rig.hear_open().await.opening.chat.messages[0].content, "Kept");
}
