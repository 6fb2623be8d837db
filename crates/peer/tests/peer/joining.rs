//! Finding an anchor, and keeping one.

use std::sync::mpsc;
use std::time::Duration;

use futures::SinkExt;
use protocol::drafting::ToPeer;
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::Message;

use crate::rig::{Anchor, TIMEOUT, start};

#[tokio::test]
async fn a_peer_drafts_for_each_job_with_or_without_a_deadline() {
    let anchor = Anchor::new().await;
    start(&[&anchor], None);
    let mut socket = anchor.welcome(&[]).await;
    for (id, due_in) in [(1, None), (2, Some(Duration::from_millis(20)))] {
        socket.start_job(id, 100, due_in).await;
        socket.expect_draft(id, 100).await;
    }
}

#[tokio::test]
async fn a_peer_answers_pings_while_its_model_is_busy() {
    let anchor = Anchor::new().await;
    let (open, gate) = mpsc::sync_channel(0);
    start(&[&anchor], Some(gate));
    let mut socket = anchor.welcome(&[]).await;
    socket.start_job(1, 5, None).await;
    for _ in 0..10 {
        socket.0.send(Message::Ping("there?".into())).await.unwrap();
        assert_eq!(socket.frame().await, Message::Pong("there?".into()));
    }
    open.send(()).unwrap();
    socket.expect_draft(1, 5).await;
}

#[tokio::test]
async fn when_its_anchor_dies_a_peer_drafts_for_one_that_it_only_heard_of() {
    let (first, second) = (Anchor::new().await, Anchor::new().await);
    start(&[&first], None);
    let mut socket = first.welcome(&[&first, &second]).await;
    socket.start_job(1, 5, None).await;
    socket.expect_draft(1, 5).await;
    drop((socket, first));

    let mut socket = second.welcome(&[]).await;
    socket.start_job(1, 9, None).await;
    socket.expect_draft(1, 9).await;
}

#[tokio::test]
async fn a_peer_gives_up_on_an_anchor_that_has_gone_silent() {
    let (paused, other) = (Anchor::new().await, Anchor::new().await);
    start(&[&paused], None);
    let _still_open = paused.welcome(&[&paused, &other]).await;
    other.welcome(&[]).await;
}

#[tokio::test]
async fn a_peer_moves_where_it_is_told_and_comes_back_if_no_one_is_there() {
    let (first, second) = (Anchor::new().await, Anchor::new().await);
    start(&[&first], None);
    let mut socket = first.welcome(&[]).await;
    socket.say(ToPeer::Move { anchor: second.address() }).await;

    let mut socket = second.welcome(&[]).await;
    socket.say(ToPeer::Move { anchor: Anchor::new().await.address() }).await;
    first.welcome(&[]).await;
}

#[tokio::test]
async fn a_peer_keeps_asking_a_full_anchor_but_stops_with_the_reason_for_a_lasting_refusal() {
    let anchor = Anchor::new().await;
    let peer = start(&[&anchor], None);
    anchor.answer(ToPeer::Refused { reason: "full".into(), lasting: false }).await;
    anchor.answer(ToPeer::Refused { reason: "wrong token".into(), lasting: true }).await;

    let Err(refused) = timeout(TIMEOUT, peer).await.unwrap().unwrap();
    assert_eq!(refused.to_string(), format!("{} refused this peer: wrong token", anchor.address()));
}

#[tokio::test]
async fn one_anchors_lasting_refusal_does_not_keep_a_peer_from_the_others() {
    let (upgraded, other) = (Anchor::new().await, Anchor::new().await);
    start(&[&other], None);
    other.welcome(&[&upgraded]).await.say(ToPeer::Move { anchor: upgraded.address() }).await;
    upgraded.answer(ToPeer::Refused { reason: "wrong version".into(), lasting: true }).await;
    other.welcome(&[]).await;
}
