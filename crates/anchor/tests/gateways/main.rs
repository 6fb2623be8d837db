//! What a gateway sees of three anchors, while they come and go.

mod cached_tokens;
mod caches;
mod cluster;
mod copies;
mod earlier_release;
mod evictions;
mod founders;
mod later_disks;
mod long_replies;
mod mirroring;
mod mixed_releases;
mod other_model;
mod pauses;
mod pilots;
mod repeats;
mod slow_anchors;
mod slow_disks;
mod stale_copies;
mod stale_replicas;
mod stuck;
mod timing;
mod truncation;
mod unread;
mod unstored;
mod upgrade;
mod watched_model;
mod witness;

use std::collections::BTreeMap;
use std::time::Duration;

use cost::Cost;
use draftmesh_anchor::Error;
use protocol::serving::{End, FromGateway, OpenStream, Refusal};
use protocol::{AnchorId, CallerId, StreamId};
use tokio::time::{sleep, timeout};

use self::cluster::{Cluster, Gateway, RETENTION, Reply, host, opening, truth};

type Replies = BTreeMap<u128, Reply>;

/// Starts two streams on each anchor, and reads the beginning of each.
fn begin_streams(cluster: &mut Cluster) -> Replies {
    cluster.with_gateway(0, async |gateway| {
        for stream in 0..6 {
            gateway.open(opening(stream)).await.unwrap();
            gateway.follow(stream).await;
        }
        gateway.until(|gateway| gateway.replies.values().all(|reply| reply.tokens.len() > 9)).await;
        gateway.replies.clone()
    })
}

fn assert_streams_finish(cluster: &mut Cluster, through: u32, begun: Replies) {
    let replies = cluster.with_gateway(through, async |gateway| {
        gateway.replies = begun;
        for stream in 0..6 {
            gateway.follow(stream).await;
        }
        gateway.until_all_end().await;
        gateway.replies.clone()
    });
    for (stream, reply) in replies {
        assert!(matches!(reply.end, Some(End::Finished(..))), "{:?}", reply.end);
        assert_eq!(reply.tokens, truth(stream));
    }
}

#[test]
fn streams_outlive_the_crash_of_any_anchor_and_it_takes_its_share_when_it_returns() {
    for victim in 0..3 {
        let mut cluster = Cluster::start();
        let begun = begin_streams(&mut cluster);
        cluster.cut_power(victim);
        assert_streams_finish(&mut cluster, (victim + 1) % 3, begun);

        cluster.sim.bounce(host(victim));
        cluster.with_gateway(victim, async move |gateway| {
            let mut owners = Vec::new();
            for stream in 10..13 {
                owners.push(gateway.open(opening(stream)).await.unwrap().owner);
            }
            assert!(owners.contains(&AnchorId(victim)), "{owners:?}");
        });
    }
}

/// Bug 1481.
#[test]
fn a_new_link_is_told_the_ledgers_version_before_it_hears_that_the_anchor_serves() {
    Cluster::start().with_gateway(0, async |first| {
        first.until(|gateway| gateway.ledger_version == ledger::VERSION).await;
        assert_eq!(Gateway::served_by(0).await.ledger_version, ledger::VERSION);
    });
}

#[test]
fn streams_outlive_a_power_cut_to_every_anchor_at_once() {
    let mut cluster = Cluster::start();
    let begun = begin_streams(&mut cluster);
    (0..3).for_each(|anchor| cluster.cut_power(anchor));
    (0..3).for_each(|anchor| cluster.sim.bounce(host(anchor)));
    assert_streams_finish(&mut cluster, 1, begun);
}

#[test]
fn an_anchor_that_is_told_to_stop_owns_nothing_by_the_time_it_exits() {
    for leaver in 0..3 {
        let mut cluster = Cluster::start();
        let begun = begin_streams(&mut cluster);
        cluster.stop(leaver);
        let survivor = (leaver + 1) % 3;
        cluster.run(async move {
            let mut gateway = Gateway::linked_to(survivor).await;
            for stream in 0..6 {
                assert_ne!(gateway.open(opening(stream)).await.unwrap().owner, AnchorId(leaver));
            }
        });
        assert_streams_finish(&mut cluster, survivor, begun);
    }
}

#[test]
fn an_anchor_that_is_told_to_stop_gives_up_its_streams_no_faster_than_others_can_resume_them() {
    // A request that is long enough to cost something to migrate, since migrations are paced by
    // their cost.
    fn opening(stream: u128) -> OpenStream {
        let mut long = cluster::opening(stream);
        long.chat.messages[0].content = format!("{stream} {}", "renew ".repeat(600));
        long
    }
    let mut cluster = Cluster::start();
    let own = cluster.with_gateway(0, async |gateway| {
        let mut own = Vec::new();
        for stream in 0..60 {
            let owner = gateway.open(opening(stream)).await.unwrap().owner;
            own.extend((owner == AnchorId(2)).then_some(stream));
        }
        own
    });
    cluster.ask_to_stop(2);
    cluster.with_gateway(0, async move |gateway| {
        let mut owner = async |stream| gateway.open(opening(stream)).await.unwrap().owner;
        let (first, last) = (own[0], own[own.len() - 1]);
        while owner(first).await == AnchorId(2) {}
        assert_eq!(owner(last).await, AnchorId(2));
        while owner(last).await == AnchorId(2) {}
    });
}

#[test]
fn without_a_quorum_nothing_is_opened_and_nothing_is_ended() {
    let mut cluster = Cluster::start();
    let begun = begin_streams(&mut cluster);
    (1..3).for_each(|anchor| cluster.cut_power(anchor));
    cluster.run(async {
        let mut gateway = Gateway::linked_to(0).await;
        gateway.until(|gateway| !gateway.serving).await;
        assert_eq!(gateway.open(opening(9)).await, Err(Refusal::Unavailable));
        sleep(RETENTION).await;
    });
    cluster.stop(0);
    (0..3).for_each(|anchor| cluster.sim.bounce(host(anchor)));
    assert_streams_finish(&mut cluster, 2, begun);
}

#[test]
fn anchors_that_cannot_commit_stop_making_tokens_and_go_on_when_the_partition_heals() {
    const DECODED: &str = r#"draftmesh_pass_tokens_total{kind="decode"}"#;
    const STREAMS: u128 = 60;
    const TOKENS: usize = 400;
    let mut cluster = Cluster::start();
    cluster.with_gateway(0, async |gateway| {
        for stream in 0..STREAMS {
            let mut large = opening(stream);
            (large.chat.max_tokens, large.chat.logprobs) = (Some(TOKENS as u32), Some(20));
            gateway.open(large).await.unwrap();
        }
    });
    let links = [(0, 1), (1, 2), (2, 0)].map(|(one, other)| (host(one), host(other)));
    links.iter().for_each(|(one, other)| cluster.sim.hold(&**one, &**other));
    let metrics = cluster.metrics.clone();
    let decoded = || (0..3).map(|anchor| metrics.read(anchor, DECODED)).sum::<f64>();
    let before = decoded();
    // Long enough for every reply to be finished, if nothing held the anchors back.
    cluster.run(async { sleep(Duration::from_secs(20)).await });
    let ahead = decoded() - before;
    assert!(ahead < 3.0 * 5_300.0, "the anchors ran {ahead} tokens ahead");
    assert!(decoded() < 0.9 * (STREAMS as usize * TOKENS) as f64, "they had tokens left to make");

    links.iter().for_each(|(one, other)| cluster.sim.release(&**one, &**other));
    cluster.with_gateway(0, async |gateway| {
        for stream in 0..STREAMS {
            gateway.follow(stream).await;
        }
        gateway.until_all_end().await;
        assert!(gateway.replies.values().all(|reply| reply.tokens.len() == TOKENS));
    });
}

#[test]
fn a_replica_that_lags_waits_before_it_calls_a_stream_gone() {
    let mut cluster = Cluster::start();
    (0..2).for_each(|other| cluster.sim.hold(host(2), host(other)));
    cluster.run(async {
        let mut lagging = Gateway::linked_to(2).await;
        let mut current = Gateway::linked_to(0).await;
        while current.open(opening(1)).await.is_err() {}
        lagging.follow(1).await;
        lagging.follow(2).await;
        sleep(Duration::from_millis(250)).await;
        (0..2).for_each(|other| turmoil::release(host(2), host(other)));
        lagging.until_all_end().await;
        assert_eq!(lagging.replies[&1].tokens, truth(1));
        assert!(lagging.replies[&2].gone);
    });
}

#[test]
fn a_cancelled_stream_ends_while_an_unfollowed_one_runs_on_and_is_later_erased() {
    Cluster::start().with_gateway(1, async |gateway| {
        for stream in 0..2 {
            gateway.open(opening(stream)).await.unwrap();
        }
        gateway.send(FromGateway::Cancel(StreamId(0))).await;
        gateway.follow(0).await;
        gateway.until_all_end().await;
        assert_eq!(gateway.replies[&0].end, Some(End::Cancelled));
        assert!(truth(0).starts_with(&gateway.replies[&0].tokens));
        while !gateway.open(opening(1)).await.unwrap().ended {
            sleep(RETENTION / 8).await;
        }
        gateway.follow(1).await;
        gateway.until_all_end().await;
        assert_eq!(gateway.replies[&1].tokens, truth(1));
        while gateway.open(opening(1)).await.is_ok() {
            sleep(RETENTION / 4).await;
        }
        assert_eq!(gateway.open(opening(1)).await, Err(Refusal::Erased));
    });
}

#[test]
fn each_choice_has_the_tokens_of_its_own_seed_although_an_anchor_crashes() {
    let mut cluster = Cluster::start();
    let choices = cluster.with_gateway(0, async |gateway| {
        gateway
            .send(FromGateway::Open {
                request_id: 0,
                opening: OpenStream { choices: 6, ..opening(1) },
            })
            .await;
        gateway.choices().await.unwrap()
    });
    let AnchorId(victim) = choices[0].owner;
    cluster.cut_power(victim);
    cluster.with_gateway((victim + 1) % 3, async move |gateway| {
        for index in 0..6 {
            gateway.follow(StreamId(1).choice(index).0).await;
        }
        gateway.until_all_end().await;
        for (index, seed) in (0..6).zip(choices[0].seed..) {
            let mut alone = opening(1);
            alone.chat.seed = Some(seed);
            assert_eq!(choices[usize::from(index)].seed, seed);
            assert_eq!(
                gateway.replies[&StreamId(1).choice(index).0].tokens,
                cluster::truth_of(&alone)
            );
        }
    });
}

#[test]
fn admission_counts_room_in_whole_blocks_as_the_kv_cache_does() {
    // Five streams of 209 tokens would be admitted, but each takes 224 in whole blocks.
    let mut cluster = Cluster::start_with(|settings| settings.kv_cache.tokens = 655);
    cluster.with_gateway(0, async |gateway| {
        let mut admitted = 0;
        for stream in 0..9 {
            let mut opening =
                OpenStream::new(StreamId(stream), CallerId(stream as u64), opening(0).chat);
            opening.chat.max_tokens = Some(209 - opening_tokens());
            admitted += u32::from(gateway.open(opening).await.is_ok());
        }
        assert_eq!(admitted, 4);
    });
}

fn opening_tokens() -> u32 {
    let tokenizer = stand_in::Weights::built_in().tokenizer();
    tokenizer.encode_chat(&opening(0).chat.messages).len() as u32
}

#[test]
fn a_prompt_beyond_the_context_is_refused_by_name() {
    Cluster::start().with_gateway(0, async |gateway| {
        let mut huge = opening(1);
        huge.chat.messages[0].content = "library ".repeat(50_000);
        let refusal = gateway.open(huge).await;
        assert!(matches!(refusal, Err(Refusal::TooLong { field, .. }) if field == "messages"));
    });
}

#[test]
fn an_erased_reply_leaves_every_disk() {
    let mut cluster = Cluster::start();
    let begun = begin_streams(&mut cluster);
    let needle: Vec<u8> = truth(0).iter().flat_map(protocol::encode).take(24).collect();
    assert_streams_finish(&mut cluster, 0, begun);
    let holders =
        |cluster: &Cluster| cluster.disks.iter().filter(|disk| disk.contains(&needle)).count();
    cluster.run(async { sleep(RETENTION / 2).await });
    assert_eq!(holders(&cluster), 3);
    cluster.run(async { sleep(RETENTION / 2 + RETENTION).await });
    assert_eq!(holders(&cluster), 0);
}

#[test]
fn one_slow_disk_neither_moves_streams_nor_bunches_their_tokens() {
    for slow in 0..3 {
        let mut cluster = Cluster::start();
        cluster.disks[slow].set_delay(Duration::from_millis(700));
        cluster.with_gateway(slow as u32, async |gateway| {
            let mut owners = Vec::new();
            for stream in 0..3 {
                owners.push(gateway.open(opening(stream)).await.unwrap().owner);
                gateway.follow(stream).await;
            }
            gateway.until_all_end().await;
            for (stream, owner) in (0..).zip(owners) {
                assert_eq!(gateway.open(opening(stream)).await.unwrap().owner, owner);
                let reply = &gateway.replies[&stream];
                assert!(reply.deliveries * 10 > reply.tokens.len() * 9, "{}", reply.deliveries);
            }
        });
    }
}

#[test]
fn an_anchor_whose_model_hangs_stops_and_its_streams_finish_elsewhere() {
    let mut cluster = Cluster::start_charging(|settings| {
        // No one reads the replies until the anchor has stopped, a minute from now.
        settings.ledger.retention = Duration::from_secs(600);
        // The first pass on anchor 2 has no context to pay for, and its second would take days.
        let hanging = Cost { context_token_ms: 1e8, ..Cost::reference() };
        if settings.ledger.id == AnchorId(2) { hanging } else { Cost::reference() }
    });
    cluster.with_gateway(0, async |gateway| {
        for stream in 0..6 {
            gateway.open(opening(stream)).await.unwrap();
        }
    });
    let error = loop {
        assert!(cluster.sim.elapsed() < Duration::from_secs(100), "it never stopped");
        if let Err(error) = cluster.sim.step() {
            break error;
        }
    };
    assert!(matches!(error.downcast_ref(), Some(Error::Hung { .. })), "{error}");
    cluster.cut_power(2);
    assert_streams_finish(&mut cluster, 0, Replies::new());
}

#[test]
fn an_anchor_whose_model_hangs_loses_its_streams_within_seconds_and_is_given_no_more() {
    let mut cluster = Cluster::start_charging(|settings| {
        let hanging = Cost { context_token_ms: 1e8, ..Cost::reference() };
        if settings.ledger.id == AnchorId(2) { hanging } else { Cost::reference() }
    });
    cluster.with_gateway(0, async |gateway| {
        let mut owners = Vec::new();
        for stream in 0..6 {
            owners.push(gateway.open(opening(stream)).await.unwrap().owner);
            gateway.follow(stream).await;
        }
        assert!(owners.contains(&AnchorId(2)));
        let moved = gateway.until(|gateway| gateway.replies.values().all(|it| it.tokens.len() > 9));
        timeout(Duration::from_secs(5), moved).await.expect("a reply is still paused");
        gateway.until_all_end().await;
        assert!(gateway.replies.iter().all(|(&stream, reply)| reply.tokens == truth(stream)));
        for stream in 6..12 {
            assert_ne!(gateway.open(opening(stream)).await.unwrap().owner, AnchorId(2));
        }
    });
}

#[test]
fn any_anchor_sends_a_whole_reply_as_its_backup() {
    let mut cluster = Cluster::start();
    let AnchorId(owner) =
        cluster.with_gateway(0, async |gateway| gateway.open(opening(0)).await.unwrap().owner);
    cluster.with_gateway((owner + 1) % 3, async |gateway| {
        gateway.replies.insert(0, Reply::default());
        gateway
            .send(FromGateway::Backup { stream: StreamId(0), from: Default::default(), key: None })
            .await;
        gateway.until_all_end().await;
        assert_eq!(gateway.replies[&0].tokens, truth(0));
    });
}

#[test]
fn a_gateway_that_is_slow_to_take_in_one_callers_tokens_still_gets_anothers_answer_promptly() {
    let wait = Cluster::start().with_gateway(0, async |gateway| {
        gateway.reading_time = Duration::from_millis(200);
        gateway.open(opening(0)).await.unwrap();
        gateway.follow(0).await;
        gateway.until(|gateway| gateway.replies[&0].tokens.len() >= 10).await;
        let (mut other, asked) = (opening(1), tokio::time::Instant::now());
        other.caller = protocol::CallerId(2);
        gateway.open(other).await.unwrap();
        asked.elapsed()
    });
    assert!(wait < Duration::from_secs(1), "another caller's answer took {wait:?}");
}

#[test]
fn one_accounts_backlog_of_tokens_does_not_hold_up_anothers_first() {
    const OTHER: u128 = 24;
    let wait = Cluster::start().with_gateway(0, async |gateway| {
        for stream in 0..=OTHER {
            let mut opening = opening(stream);
            match stream {
                OTHER => opening = OpenStream::new(opening.stream, CallerId(2), opening.chat),
                _ => opening.chat.logprobs = Some(model::MAX_TOP_LOGPROBS),
            }
            gateway.open(opening).await.unwrap();
            gateway.follow(stream).await;
        }
        gateway.until_all_end().await;

        let whole = std::mem::take(&mut gateway.replies);
        gateway.reading_time = Duration::from_millis(200);
        let asked = tokio::time::Instant::now();
        for stream in 0..=OTHER {
            gateway.follow(stream).await;
        }
        gateway.until(|gateway| !gateway.replies[&OTHER].tokens.is_empty()).await;
        let wait = asked.elapsed();
        gateway.until_all_end().await;
        for (stream, reply) in &whole {
            assert_eq!((&gateway.replies[stream].tokens, reply.tokens.len()), (&reply.tokens, 200));
        }
        wait
    });
    assert!(wait < Duration::from_secs(1), "another account's first token took {wait:?}");
}

#[test]
fn a_reply_goes_on_while_its_gateways_acknowledgements_are_held_up() {
    Cluster::start().with_gateway(0, async |gateway| {
        gateway.reading_time = Duration::from_millis(10);
        gateway.open(opening(0)).await.unwrap();
        gateway.follow(0).await;
        while gateway.replies[&0].end.is_none() {
            let before = gateway.replies[&0].deliveries;
            gateway.is_congested = before > 0;
            let next = gateway.until(|gateway| gateway.replies[&0].deliveries > before);
            tokio::time::timeout(Duration::from_millis(300), next).await.expect("the reply paused");
        }
        assert_eq!(gateway.replies[&0].tokens, truth(0));
    });
}
