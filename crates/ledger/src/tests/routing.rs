//! Which anchor a new stream goes to.

use super::*;

/// A system prompt of 1,024 tokens, and then text of the stream's own.
fn with_prefix(stream: u128, caller: u64, prefix: u32) -> StreamRequest {
    let prompt = [vec![Token(1_000_000 + prefix); 1024], vec![Token(stream as u32); 300]].concat();
    request_with(&opening_by(CallerId(caller), stream), prompt)
}

/// Thirty streams, whose prefill is long past.
fn steady() -> Cluster {
    let mut cluster = Cluster::measured();
    cluster.open_many(0, 0..30);
    settle(&mut cluster);
    cluster
}

fn settle(cluster: &mut Cluster) {
    cluster.advance(false);
    cluster.run(6 * SECOND, &[0, 1, 2]);
}

fn expected_prefill(cluster: &Cluster, stream: u128) -> u64 {
    cluster.running(stream).wait.unwrap().prefill_tokens
}

#[test]
fn an_anchor_with_long_contexts_gets_fewer_streams() {
    let mut cluster = Cluster::measured();
    cluster.submit(request_with(&opening(999), vec![Token(0); 8000])).unwrap();
    settle(&mut cluster);
    for stream in 0..18 {
        cluster.submit(request_with(&opening(stream), vec![Token(1)])).unwrap();
    }
    assert_eq!(cluster.loads(), [1, 9, 9]);
}

#[test]
fn a_request_goes_where_its_prefix_is_cached_until_that_anchor_is_clearly_busier() {
    let mut cluster = steady();
    let home = cluster.submit(with_prefix(100, 1, 0)).unwrap().owner;
    settle(&mut cluster);
    cluster.finish(100);
    let mut at_home = 0;
    while cluster.submit(with_prefix(101 + at_home, 1, 0)).unwrap().owner == home {
        assert_eq!(expected_prefill(&cluster, 101 + at_home), 300);
        cluster.advance(false);
        cluster.run(SECOND, &[0, 1, 2]);
        at_home += 1;
    }
    assert!((5..12).contains(&at_home), "{at_home}");
    assert_eq!(cluster.running(101 + at_home).cached_at, Some(home));
}

#[test]
fn a_request_that_follows_a_short_reply_at_once_goes_where_that_prompt_is_cached() {
    for (tokens, added) in [(70, 0), (127, 40), (305, 0), (305, 40), (1_000, 0)] {
        for mut cluster in [Cluster::measured(), steady()] {
            let request = |stream, tokens| request_with(&opening(stream), vec![Token(77); tokens]);
            let home = cluster.submit(request(100, tokens)).unwrap().owner;
            cluster.finish(100);
            let next = cluster.submit(request(101, tokens + added)).unwrap().owner;
            assert_eq!(next, home, "{tokens} tokens, and then {added} more");
        }
    }
}

#[test]
fn a_prefix_draws_no_request_from_another_scope() {
    let mut cluster = steady();
    let home = cluster.submit(with_prefix(100, 1, 0)).unwrap().owner;
    settle(&mut cluster);
    assert_ne!(cluster.submit(with_prefix(101, 2, 0)).unwrap().owner, home);
    assert_eq!((expected_prefill(&cluster, 101), cluster.running(101).cached_at), (1324, None));
}

#[test]
fn a_salt_starts_a_scope_of_its_own_and_the_operators_prompt_is_in_everyones() {
    let mut cluster = steady();
    let mut prefill = |stream, caller, salt: Option<&str>, common_tokens| {
        let cache_salt = salt.map(String::from);
        let opening = OpenStream { cache_salt, ..opening_by(CallerId(caller), stream) };
        let generation = Request::clone(&with_prefix(stream, 0, 0).generation);
        cluster.submit(StreamRequest::new(&opening, generation, common_tokens)).unwrap();
        let expected = expected_prefill(&cluster, stream);
        settle(&mut cluster);
        expected
    };
    let salts = [(100, None), (101, Some("a")), (102, Some("b")), (103, Some("a"))];
    assert_eq!(salts.map(|(stream, salt)| prefill(stream, 1, salt, 0)), [1324, 1324, 1324, 300]);
    assert_eq!([2, 3].map(|caller| prefill(200 + caller, caller as u64, None, 512)), [1324, 812]);
}

#[test]
fn a_later_turn_finds_the_last_reply_cached_as_well() {
    let mut cluster = steady();
    let home = cluster.open(&opening(100)).unwrap().owner;
    cluster.append(ending(Finish::Stop, append(100, 0, 0..320)));
    settle(&mut cluster);
    cluster.open_many(0, 200..201);
    settle(&mut cluster);
    let history = [vec![Token(100); PROMPT_TOKENS], (0..330).map(Token).collect()].concat();
    assert_eq!(cluster.submit(request_with(&opening(101), history)).unwrap().owner, home);
    assert_eq!(expected_prefill(&cluster, 101), 10);
}

#[test]
fn streams_that_share_a_prefix_reserve_less_and_one_anchors_loss_still_fits() {
    let mut cluster = Cluster::new();
    let shared = (0..500).map(|n| with_prefix(n, n as u64 % 20, n as u32 % 20));
    assert_eq!(cluster.submit_all(shared), 500, "apart, they would need 852,000 tokens");
    cluster.crash(2);
    cluster.decide(TICK);
    assert_eq!(cluster.loads()[2], 0);
    (0..500).for_each(|stream| cluster.finish(stream));
    assert_eq!(cluster.usage().reserved_tokens, 0);
}

#[test]
fn an_anchor_is_left_idle_only_while_streams_are_faster_beside_their_cached_prompt() {
    let mut cluster = Cluster::measured();
    let mut open = |streams: std::ops::Range<u128>| {
        for stream in streams {
            let prompt = vec![Token(7); 336];
            cluster.submit(request_with(&opening(stream), prompt)).unwrap();
            cluster.advance(false);
            cluster.run(SECOND / 4, &[0, 1, 2]);
        }
        cluster.loads().into_iter().filter(|&streams| streams == 0).count()
    };
    assert!(open(0..3) > 0);
    assert_eq!(open(3..60), 0);
}
