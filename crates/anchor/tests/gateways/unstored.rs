//! Replies with `store: false`, which are sealed when they end.

use std::time::Duration;

use protocol::serving::{FromGateway, OpenStream, Refusal, SealKey, StreamAction};
use protocol::{CallerId, StreamId};
use tokio::time::sleep;

use crate::cluster::{Cluster, RETENTION, host, opening, truth};

const KEY: SealKey = SealKey(*b"only its caller can work it out.");
const LABEL: &[u8] = b"the label of an unstored reply";

fn unstored() -> OpenStream {
    OpenStream { seal: Some(KEY), label: LABEL.into(), ..opening(1) }
}

/// Bugs 471, 472 and 544. One gateway reads it all first, and another is far behind when it ends.
#[test]
fn every_reader_with_the_key_gets_the_whole_reply_however_late_and_through_a_power_cut() {
    let mut cluster = Cluster::start_with(|settings| settings.ledger.retention = 10 * RETENTION);
    for (anchor, reading_time) in
        [(0, Duration::from_secs(1)), (1, Duration::ZERO), (2, Duration::ZERO)]
    {
        if anchor == 2 {
            (0..3).for_each(|anchor| cluster.cut_power(anchor));
            (0..3).for_each(|anchor| cluster.sim.bounce(host(anchor)));
        }
        cluster.with_gateway(anchor, async move |gateway| {
            gateway.reading_time = reading_time;
            let opened = gateway.open(unstored()).await.unwrap();
            assert_eq!((&*opened.label, opened.sealed, opened.key), (LABEL, true, Some(KEY)));
            gateway.follow_with(1, opened.key).await;
            gateway.until_all_end().await;
            assert_eq!(gateway.replies[&1].tokens, truth(1));
        });
    }
}

#[test]
fn without_the_key_a_repeat_conflicts_a_follower_gets_nothing_and_an_action_sees_no_label() {
    Cluster::start().with_gateway(0, async |gateway| {
        gateway.open(unstored()).await.unwrap();
        for action in [StreamAction::Find, StreamAction::Cancel, StreamAction::Find] {
            for seal in [None, Some(SealKey([1; 32])), Some(KEY)] {
                let (stream, caller, is_right) = (StreamId(1), CallerId(1), seal == Some(KEY));
                gateway
                    .send(FromGateway::Act {
                        request_id: 0,
                        stream,
                        action,
                        caller,
                        seal,
                        routing: None,
                    })
                    .await;
                assert_eq!(gateway.answer().await.unwrap().label == LABEL, is_right);
                if !is_right {
                    let repeat = gateway.open(OpenStream { seal, ..unstored() }).await;
                    assert_eq!(repeat, Err(Refusal::Conflict));
                    gateway.follow_with(1, seal).await;
                    gateway.until_all_end().await;
                    let reply = gateway.replies.remove(&1).unwrap();
                    assert!(reply.gone && reply.tokens.is_empty());
                }
            }
        }
    });
}

/// Bugs 333, 388, 389 and 393. The gateway that opened it is gone at once, and says nothing more.
#[test]
fn its_key_its_label_and_its_tokens_leave_every_disk_while_a_repeat_can_still_read_it() {
    let mut cluster = Cluster::start();
    cluster.with_gateway(0, async |gateway| gateway.open(unstored()).await.unwrap());
    let tokens: Vec<u8> = truth(1).iter().flat_map(protocol::encode).take(24).collect();
    let copies = |cluster: &Cluster| {
        [&KEY.0[..], LABEL, &tokens]
            .map(|it| cluster.disks.iter().filter(|disk| disk.contains(it)).count())
    };
    let run_until = |cluster: &mut Cluster, wanted| {
        while copies(cluster) != wanted {
            cluster.run(async { sleep(RETENTION / 20).await });
        }
    };
    run_until(&mut cluster, [3; 3]);
    run_until(&mut cluster, [0; 3]);
    cluster.with_gateway(1, async |gateway| {
        gateway.open(unstored()).await.unwrap();
        gateway.follow_with(1, Some(KEY)).await;
        gateway.until_all_end().await;
        assert_eq!(gateway.replies[&1].tokens, truth(1));
    });
}
