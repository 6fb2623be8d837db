//! A running stream comes through two anchors, so that the loss of one link does not pause it.

use std::time::Duration;

use protocol::serving::{FromGateway, ToGateway};
use protocol::{AnchorId, Epoch, Position, StreamId};
use tokio::time::Instant;

use crate::rig::{FINISHED, Health, OWNER, Rig, tokens};

fn backup(stream: StreamId, from: u32) -> FromGateway {
    FromGateway::Backup { stream, from: Position(from), key: None }
}

#[tokio::test(start_paused = true)]
async fn a_reply_does_not_pause_when_the_link_to_its_anchor_goes_silent() {
    let mut rig = Rig::start().await;
    let (stream, mut response) = rig.stream(&[]).await;
    assert_eq!(rig.backups_heard().await, [(2, backup(stream, 0))]);
    rig.deliver(OWNER, stream, 0, &["a"], None);
    rig.deliver(2, stream, 0, &["a"], None);
    assert_eq!(response.event().await.token(), Some((1, "a")));

    rig.set_health(OWNER, Health::Paused);
    let failed = Instant::now();
    rig.deliver(2, stream, 1, &["b"], FINISHED);
    assert_eq!(tokens(&response.events().await), [(2, "b")]);
    assert_eq!(failed.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_backup_moves_when_it_fails_or_takes_over_and_ends_when_the_client_leaves() {
    let mut rig = Rig::start().await;
    let (stream, response) = rig.stream(&[]).await;
    rig.deliver(OWNER, stream, 0, &["a"], None);
    rig.backups_heard().await;
    rig.set_health(2, Health::Killed);
    assert_eq!(rig.backups_heard().await, [(0, backup(stream, 1))]);
    rig.say(OWNER, ToGateway::Migrated(vec![(stream, Epoch(2), AnchorId(0))]));
    let ended = FromGateway::EndBackup(stream);
    assert_eq!(rig.backups_heard().await, [(0, ended.clone()), (OWNER, backup(stream, 1))]);
    drop(response);
    assert_eq!(rig.backups_heard().await, [(OWNER, ended)]);
}
