//! An anchor whose model slows down while it runs, and later recovers.

use std::ops::Range;
use std::time::Duration;

use cost::Cost;
use protocol::AnchorId;
use tokio::time::{Instant, sleep, sleep_until};

use crate::cluster::{Cluster, Gateway, opening, truth_of};

const SLOW: AnchorId = AnchorId(2);

/// A request whose reply takes about twenty seconds.
fn long(stream: u128) -> protocol::serving::OpenStream {
    let mut opening = opening(stream);
    opening.chat.max_tokens = Some(900);
    opening
}

/// Opens or repeats these streams, and says how many of them the slow anchor owns.
async fn owned_by_the_slow_one(gateway: &mut Gateway, streams: Range<u128>) -> usize {
    let mut count = 0;
    for stream in streams {
        count += usize::from(gateway.open(long(stream)).await.unwrap().owner == SLOW);
    }
    count
}

#[test]
fn an_anchor_that_slows_down_loses_its_streams_and_gets_new_ones_once_it_is_fast_again() {
    let mut cluster = Cluster::start();
    let (slowdowns, metrics) = (cluster.slowdowns.clone(), cluster.metrics.clone());
    cluster.with_gateway(0, async move |gateway| {
        assert_eq!(owned_by_the_slow_one(gateway, 0..9).await, 3);
        sleep(Duration::from_secs(6)).await;
        slowdowns.lock().unwrap().insert(SLOW, 5.0);
        sleep(Duration::from_secs(4)).await;
        assert_eq!(owned_by_the_slow_one(gateway, 0..12).await, 0);
        for stream in 0..12 {
            gateway.follow(stream).await;
        }
        gateway.until_all_end().await;
        assert!(gateway.replies.iter().all(|(&id, reply)| reply.tokens == truth_of(&long(id))));
        let slowness = [0, 1, 2].map(|anchor| metrics.read(anchor, "draftmesh_slowness").round());
        assert_eq!(slowness, [1.0, 1.0, 5.0]);

        slowdowns.lock().unwrap().clear();
        sleep(Duration::from_secs(20)).await;
        assert_eq!(owned_by_the_slow_one(gateway, 20..29).await, 3);
    });
}

#[test]
fn replies_leave_an_anchor_within_5_s_however_often_its_model_hangs() {
    const HANG: Duration = Duration::from_secs(12);
    let mut cluster = Cluster::start();
    let slowdowns = cluster.slowdowns.clone();
    let pauses = cluster.run(async move {
        let (mut stream, mut pauses) = (0, Vec::new());
        for _ in 0..3 {
            let mut gateway = Gateway::served_by(0).await;
            stream += 1;
            while gateway.open(long(stream)).await.unwrap().owner != SLOW {
                stream += 1;
                sleep(Duration::from_millis(200)).await;
            }
            gateway.follow(stream).await;
            gateway.until(|it| !it.replies[&stream].tokens.is_empty()).await;

            let (began, read) = (Instant::now(), gateway.replies[&stream].tokens.len());
            let factor = HANG.div_duration_f64(Cost::reference().pass(1, 0));
            slowdowns.lock().unwrap().insert(SLOW, factor);
            sleep(Duration::from_millis(200)).await;
            slowdowns.lock().unwrap().clear();
            gateway.until(|it| it.replies[&stream].tokens.len() > read + 10).await;
            pauses.push(began.elapsed());
            sleep_until(began + HANG + Duration::from_secs(2)).await;
        }
        pauses
    });
    for (hang, pause) in (1..).zip(pauses) {
        assert!(pause < Duration::from_secs(5), "hang {hang} paused a reply for {pause:?}");
    }
}

/// No anchor would do better than another, so a reply must not be passed between them for ever.
#[test]
fn replies_finish_although_every_anchors_passes_suddenly_take_many_seconds() {
    let mut cluster = Cluster::start();
    let slowdowns = cluster.slowdowns.clone();
    cluster.with_gateway(0, async move |gateway| {
        let mut short = long(0);
        short.chat.max_tokens = Some(10);
        gateway.open(short.clone()).await.unwrap();
        gateway.follow(0).await;
        gateway.until(|it| it.replies[&0].tokens.len() >= 4).await;
        let factor = Duration::from_secs(5).div_duration_f64(Cost::reference().pass(1, 0));
        slowdowns.lock().unwrap().extend((0..3).map(|anchor| (AnchorId(anchor), factor)));
        gateway.until_all_end().await;
        assert_eq!(gateway.replies[&0].tokens, truth_of(&short));
    });
}
