//! A rolling upgrade under load, between two builds that place streams differently.

use std::cell::Cell;
use std::rc::Rc;

use ledger::Policy;
use protocol::serving::End;

use crate::Replies;
use crate::cluster::{Cluster, host, opening, truth};

const STREAMS_PER_STEP: u128 = 20;

#[test]
fn a_rolling_upgrade_to_another_placement_policy_loses_no_token() {
    let upgraded = Rc::new(Cell::new(false));
    let installed = upgraded.clone();
    let mut cluster = Cluster::start_with(move |settings| {
        settings.ledger.placement =
            if installed.get() { Policy::rival() } else { Policy::default() };
        settings.ledger.retention = std::time::Duration::from_secs(60);
    });
    upgraded.set(true);
    let mut replies = add_load(&mut cluster, 0, Replies::new());
    for anchor in 0..3 {
        cluster.stop(anchor);
        cluster.sim.bounce(host(anchor));
        replies = add_load(&mut cluster, anchor, replies);
    }
    // Every replica must hold what any of them has delivered.
    for anchor in 0..3 {
        let begun = replies.clone();
        let finished = cluster.with_gateway(anchor, async |gateway| {
            gateway.replies = begun;
            gateway.follow_unfinished().await;
            gateway.until_all_end().await;
            gateway.replies.clone()
        });
        for (stream, reply) in finished {
            assert!(matches!(reply.end, Some(End::Finished(..))), "{stream}: {:?}", reply.end);
            assert_eq!(reply.tokens, truth(stream));
        }
    }
}

/// Opens more streams through `anchor`, and reads until each has begun.
fn add_load(cluster: &mut Cluster, anchor: u32, replies: Replies) -> Replies {
    cluster.with_gateway(anchor, async |gateway| {
        let first = replies.len() as u128;
        gateway.replies = replies;
        for stream in first..first + STREAMS_PER_STEP {
            gateway.open(opening(stream)).await.unwrap();
            gateway.replies.entry(stream).or_default();
        }
        gateway.follow_unfinished().await;
        gateway.until(|gateway| gateway.replies.values().all(|reply| reply.tokens.len() > 9)).await;
        gateway.replies.clone()
    })
}
