//! How long replies pause at peak load when their KV blocks have to be computed again. Time is
//! simulated, and passes take as long as the reference cost says, unless a test names another.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cost::Cost;
use link::{Identity, Links, Simulated};
use protocol::StreamId;
use protocol::serving::{OpenStream, StreamAction};
use replication::operator;
use stand_in::Weights;
use tokio::time::{Instant, sleep};

use crate::Replies;
use crate::caches::PROMPTLY;
use crate::cluster::{Cluster, Gateway, act, address, host, link_rate, opening, truth_of};

/// What is left of the 8.5 s after a forced recovery, once the command has taken its second.
const AFTER_RECOVERY: Duration = Duration::from_millis(7500);

fn long(stream: u128, prompt_tokens: usize) -> OpenStream {
    let mut long = opening(stream);
    long.chat.messages[0].content = Weights::built_in().prose(stream as u64, prompt_tokens);
    long.chat.max_tokens = Some(400);
    long
}

/// Starts `streams` with prompts of about `prompt_tokens`, and waits until each has `tokens`.
fn begin(cluster: &mut Cluster, streams: u128, prompt_tokens: usize, tokens: usize) -> Replies {
    cluster.with_gateway(0, async move |gateway| {
        for stream in 0..streams {
            gateway.open(long(stream, prompt_tokens)).await.unwrap();
            gateway.follow(stream).await;
        }
        gateway.until(|it| it.replies.values().all(|reply| reply.tokens.len() >= tokens)).await;
        gateway.replies.clone()
    })
}

/// The longest that any reply goes without a token, from `since` until each has gained ten.
async fn longest_pause(gateway: &mut Gateway, begun: Replies, since: Instant) -> Duration {
    let latest = begun.iter().map(|(&stream, reply)| (stream, (reply.tokens.len(), since)));
    let (latest, longest) =
        (RefCell::new(BTreeMap::from_iter(latest)), RefCell::new(Duration::ZERO));
    gateway.replies = begun.clone();
    gateway.follow_unfinished().await;
    let have_gone_on = |gateway: &Gateway| {
        for (stream, (length, at)) in latest.borrow_mut().iter_mut() {
            let tokens = gateway.replies[stream].tokens.len();
            if tokens > *length {
                longest.replace_with(|longest| at.elapsed().max(*longest));
                (*length, *at) = (tokens, Instant::now());
            }
        }
        gateway.replies.iter().all(|(id, it)| it.tokens.len() >= begun[id].tokens.len() + 10)
    };
    gateway.until(have_gone_on).await;
    longest.take()
}

/// Each anchor has its own `--link-gbit`, and the last one crashes.
fn pause_after_a_crash(link_gbit: [f64; 3]) -> Duration {
    let mut cluster = Cluster::start_with(move |it| {
        it.kv_cache.link_tokens_per_s = link_rate(link_gbit[it.ledger.id.0 as usize]);
    });
    let begun = begin(&mut cluster, 400, 200, 150);
    cluster.cut_power(2);
    cluster.with_gateway(0, async |gateway| {
        let pause = longest_pause(gateway, begun, Instant::now()).await;
        for (&stream, reply) in gateway.replies.iter().step_by(10) {
            assert!(truth_of(&long(stream, 200)).starts_with(&reply.tokens));
        }
        pause
    })
}

#[test]
fn on_a_fast_network_one_anchors_crash_pauses_replies_for_under_a_second() {
    let pause = pause_after_a_crash([25.0; 3]);
    assert!(pause < Duration::from_secs(1), "replies paused for {pause:?}");
}

#[test]
fn on_gigabit_ethernet_one_anchors_crash_pauses_replies_for_under_a_second() {
    let pause = pause_after_a_crash([0.8; 3]);
    assert!(pause < Duration::from_secs(1), "replies paused for {pause:?}");
}

/// Bug 1630. The simulated network has no limit, so the owner's own pacing stands for a slow link. Its standbys
/// have the default setting, and can tell the link's rate only from the copies that reach them.
#[test]
#[should_panic(expected = "the standbys relied on the link")]
fn on_a_link_that_is_slower_than_its_setting_a_crash_pauses_replies_for_under_a_second() {
    let pause = pause_after_a_crash([25.0, 25.0, 0.8]);
    assert!(pause < Duration::from_secs(1), "the standbys relied on the link, and took {pause:?}");
}

/// Bug 435. The pause depends on when the leader's turn comes, so every order is tried.
#[test]
#[should_panic(expected = "all the text was prefilled again")]
fn without_shared_memory_three_crashes_in_turn_pause_replies_for_under_5_s() {
    for order in [[0, 1, 2], [1, 2, 0], [2, 0, 1], [0, 2, 1], [1, 0, 2], [2, 1, 0]] {
        assert_short_pause_after_crashes(order);
    }
}

/// Each anchor crashes as soon as the one before it serves again, with as much text as is usual at peak load.
fn assert_short_pause_after_crashes(order: [u32; 3]) {
    let mut cluster = Cluster::start();
    let begun = begin(&mut cluster, 424, 470, 10);
    let first_crash = cluster.sim.elapsed();
    for anchor in order {
        cluster.cut_power(anchor);
        cluster.sim.bounce(host(anchor));
        cluster.with_gateway(anchor, async |_| {});
    }
    // Tokens that came meanwhile are seen only now, so this must be within the limit.
    let unwatched = cluster.sim.elapsed() - first_crash;
    assert!(unwatched < Duration::from_secs(4), "the crashes took {unwatched:?}");
    let pause = cluster.with_gateway(0, async move |gateway| {
        longest_pause(gateway, begun, Instant::now() - unwatched).await
    });
    assert!(pause < Duration::from_secs(5), "all the text was prefilled again, in {pause:?}");
}

/// KV blocks never cross sites, so these streams' standbys must prefill them ahead.
#[test]
fn the_crash_of_an_anchor_that_is_alone_on_its_site_pauses_replies_for_under_a_second() {
    let mut cluster =
        Cluster::start_with(|it| it.ledger.site = it.ledger.id.to_string().parse().unwrap());
    let begun = begin(&mut cluster, 424, 470, 10);
    cluster.cut_power(2);
    let pause = cluster
        .with_gateway(0, async |gateway| longest_pause(gateway, begun, Instant::now()).await);
    assert!(pause < Duration::from_secs(1), "its streams were prefilled again, in {pause:?}");
    let sent = |anchor| cluster.metrics.read(anchor, r#"draftmesh_kv_tokens_total{op="sent"}"#);
    assert_eq!([0, 1].map(sent), [0.0; 2]);
}

/// Bug 1550. With mirroring off, each survivor must prefill half of an anchor's streams, as it must when
/// a cell of six loses one of three sites.
#[test]
#[should_panic(expected = "the prefill was too slow")]
fn at_the_cost_of_a_large_mixture_a_lost_site_pauses_replies_for_under_8_s() {
    let mut cluster = Cluster::start_charging(|settings| {
        settings.ledger.site = settings.ledger.id.to_string().parse().unwrap();
        settings.kv_cache.link_tokens_per_s = link_rate(0.0);
        let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../benchmark/cost-cpu-experts.json");
        Cost::load(file).unwrap()
    });
    let begun = cluster.with_gateway(0, async |gateway| {
        for stream in 0..400 {
            gateway.open(long(stream, 470)).await.unwrap();
            gateway.follow(stream).await;
            sleep(Duration::from_millis(50)).await;
        }
        gateway.until(|it| it.replies.values().all(|reply| reply.tokens.len() >= 10)).await;
        gateway.replies.clone()
    });
    cluster.cut_power(2);
    let pause = cluster
        .with_gateway(0, async |gateway| longest_pause(gateway, begun, Instant::now()).await);
    assert!(pause < Duration::from_secs(8), "the prefill was too slow, and took {pause:?}");
}

async fn recover_two() {
    let links = Links::new(Arc::new(Simulated), Identity::unchecked());
    let anchors = [0, 1].map(address);
    let plan = operator::plan_recovery(&links, &anchors).await.unwrap();
    operator::recover(&links, &anchors, &plan, Duration::from_secs(30)).await.unwrap();
}

/// The longest pause from when the anchors serve again, if all lost power and only two have returned.
fn pause_after_a_forced_recovery(prompt_tokens: usize) -> Duration {
    pause_after_a_recovery_with(Duration::from_secs(5), prompt_tokens, 10)
}

/// The same, where the two could prefill for `head_start` before the order came.
fn pause_after_a_recovery_with(
    head_start: Duration,
    prompt_tokens: usize,
    tokens: usize,
) -> Duration {
    let mut cluster = Cluster::start();
    let begun = begin(&mut cluster, 424, prompt_tokens, tokens);
    (0..3).for_each(|anchor| cluster.cut_power(anchor));
    (0..2).for_each(|anchor| cluster.sim.bounce(host(anchor)));
    cluster.run(async move {
        sleep(head_start).await;
        tokio::spawn(recover_two());
        let mut gateway = Gateway::served_by(0).await;
        longest_pause(&mut gateway, begun, Instant::now()).await
    })
}

/// Each of the two anchors has about 105,000 tokens to prefill, as is usual at peak load.
#[test]
fn after_a_forced_recovery_replies_go_on_in_time() {
    let pause = pause_after_a_forced_recovery(470);
    assert!(pause < AFTER_RECOVERY, "replies paused for {pause:?}");
}

/// With a tenth more text, the prefill would take nearly all the time that is allowed if it began only then.
#[test]
fn after_a_forced_recovery_replies_with_more_text_than_usual_go_on_in_time() {
    let pause = pause_after_a_forced_recovery(520);
    assert!(pause < AFTER_RECOVERY, "replies paused for {pause:?}");
}

/// A full ledger's snapshot takes so long to read that no time is left to prefill before the order.
/// The simulation charges nothing for reading, so the limit is passed only with a quarter more text than usual.
#[test]
#[should_panic(expected = "the prefill had no head start")]
fn after_a_recovery_that_is_forced_at_once_replies_go_on_in_time() {
    let with_a_head_start = pause_after_a_recovery_with(Duration::from_secs(5), 520, 80);
    assert!(with_a_head_start < AFTER_RECOVERY, "replies paused for {with_a_head_start:?}");
    let pause = pause_after_a_recovery_with(Duration::ZERO, 520, 80);
    assert!(pause < AFTER_RECOVERY, "the prefill had no head start, and took {pause:?}");
}

/// The outage ends early in the prefill, in the middle of it, or after it. Anchor 1 has an older disk than anchor 0.
#[test]
fn prefilling_during_an_outage_changes_no_token_and_leaves_no_room_reserved() {
    for (outage_ms, is_forced) in [(1300, true), (1300, false), (2500, true), (8000, false)] {
        let mut cluster = Cluster::start();
        let begun = begin(&mut cluster, 30, 1500, 10);
        cluster.cut_power(1);
        cluster.run(async { sleep(Duration::from_millis(400)).await });
        [0, 2].into_iter().for_each(|anchor| cluster.cut_power(anchor));
        (0..2).for_each(|anchor| cluster.sim.bounce(host(anchor)));
        let metrics = cluster.metrics.clone();
        let usage = move |anchor| metrics.read(anchor, "vllm:kv_cache_usage_perc");
        cluster.run(async move { sleep(Duration::from_millis(outage_ms)).await });
        assert_eq!(usage(1) > 0.0, outage_ms < 8000, "whether it is in the middle of the prefill");
        if !is_forced {
            cluster.sim.bounce(host(2));
        }
        cluster.run(async move {
            if is_forced {
                tokio::spawn(recover_two());
            }
            let mut gateway = Gateway::served_by(0).await;
            gateway.replies = begun;
            gateway.follow_unfinished().await;
            gateway.until_all_end().await;
            for (&stream, reply) in &gateway.replies {
                assert_eq!(reply.tokens, truth_of(&long(stream, 1500)));
            }
            sleep(PROMPTLY).await;
            assert_eq!([0, 1].map(usage), [0.0; 2]);
        });
    }
}

#[test]
fn what_a_standby_has_prefilled_is_erased_with_its_stream() {
    let mut cluster = Cluster::start_with(|it| it.kv_cache.link_tokens_per_s = link_rate(0.01));
    begin(&mut cluster, 3, 7000, 100);
    let (metrics, caches) = (cluster.metrics.clone(), cluster.caches.clone());
    let prefilled = |anchor| metrics.read(anchor, r#"draftmesh_pass_tokens_total{kind="prompt"}"#);
    let prefilled: f64 = (0..3).map(prefilled).sum();
    assert!(prefilled > 1.8 * 3.0 * 7000.0, "{prefilled} tokens were prefilled");
    cluster.with_gateway(0, async move |gateway| {
        for stream in (0..3).map(StreamId) {
            let action = StreamAction::Erase;
            gateway.send(act(stream, action)).await;
            gateway.answer().await.unwrap_err();
        }
        sleep(PROMPTLY).await;
        assert_eq!(caches.held(), 0);
    });
}

#[test]
fn what_an_anchor_has_prefilled_from_an_old_disk_is_erased_once_it_joins() {
    let mut cluster = Cluster::start();
    begin(&mut cluster, 3, 2000, 10);
    cluster.cut_power(2);
    cluster.with_gateway(0, async move |gateway| {
        for stream in (0..3).map(StreamId) {
            let action = StreamAction::Erase;
            gateway.send(act(stream, action)).await;
            gateway.answer().await.unwrap_err();
        }
    });
    (0..2).for_each(|other| cluster.sim.partition(host(other), host(2)));
    cluster.sim.bounce(host(2));
    let caches = cluster.caches.clone();
    cluster.run(async move {
        sleep(Duration::from_secs(3)).await;
        assert!(caches.held() > 0, "nothing was prefilled");
    });
    (0..2).for_each(|other| cluster.sim.repair(host(other), host(2)));
    let caches = cluster.caches.clone();
    cluster.run(async move {
        Gateway::served_by(2).await;
        sleep(PROMPTLY).await;
        assert_eq!(caches.held(), 0);
    });
}
