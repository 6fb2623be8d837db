//! Going back to the anchor that has a peer's record.

use std::time::Duration;

use protocol::drafting::ToPeer;
use tokio::time::{advance, pause, resume};

use crate::rig::{Anchor, start};

#[tokio::test]
async fn a_peer_whose_connection_breaks_asks_the_same_anchor_again_under_the_same_secret() {
    let (home, other) = (Anchor::new().await, Anchor::new().await);
    start(&[&home], None);
    let (socket, secret) = home.welcome_session(&[&home, &other]).await;
    drop(socket);
    assert_eq!(home.welcome_session(&[]).await.1, secret);

    start(&[&other], None);
    assert_ne!(other.welcome_session(&[]).await.1, secret);
}

#[tokio::test]
async fn a_peer_that_its_anchor_sends_away_does_not_ask_it_again() {
    let (first, second) = (Anchor::new().await, Anchor::new().await);
    start(&[&first], None);
    let mut socket = first.answer(ToPeer::Welcome { anchors: vec![second.address()] }).await;
    socket.0.close(None).await.unwrap();
    tokio::select! {
        _ = first.welcome(&[]) => panic!("it came back"),
        _ = second.welcome(&[]) => {}
    }
}

#[tokio::test]
async fn a_peer_that_wakes_from_a_pause_does_not_take_its_anchor_to_have_been_silent() {
    let anchor = Anchor::new().await;
    start(&[&anchor], None);
    let mut socket = anchor.welcome(&[]).await;
    socket.start_job(1, 5, None).await;
    socket.expect_draft(1, 5).await;
    pause();
    advance(Duration::from_secs(5)).await;
    resume();
    for _ in 0..10 {
        tokio::task::yield_now().await;
    }
    socket.start_job(2, 9, None).await;
    socket.expect_draft(2, 9).await;
}
