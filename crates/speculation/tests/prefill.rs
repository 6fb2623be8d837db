//! How much an anchor prefills in each pass, and for whom.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use cost::Cost;
use draftmesh_speculation::{Engine, KvCache, Mirror, Policy, ProbeText};
use model::{Chat, Clock, Message, Model, Request, Role, Token};
use protocol::{AccountId, AnchorId, CacheScope, OwnedStream, StandbyStream, StreamId};
use stand_in::{Target, Weights};

const SECOND: Duration = Duration::from_secs(1);

/// An anchor with no peers, in virtual time. It pays the reference cost unless that is changed.
struct Anchor {
    engine: Engine,
    model: Target,
    cost: Cost,
    /// What each token of a pass also pays, for each cached token that it attends to.
    attention: Duration,
    now: Instant,
    streams: u128,
    /// When each stream had its first token here, and how many it has had.
    heard: BTreeMap<StreamId, (Instant, usize)>,
    longest_pass: Duration,
}

impl Anchor {
    fn cold(cache_tokens: usize) -> Self {
        let mut model = Target::new(Weights::built_in());
        let probe_text = ProbeText::new(&mut model, 0);
        let cache = KvCache::new(model.weights_fingerprint(), model.block_tokens(), cache_tokens);
        let cache = cache.with_host_memory(cache_tokens);
        let engine = Engine::new(Policy::default(), model.tokenizer(), cache, probe_text);
        let (now, (attention, heard, longest_pass)) =
            (Instant::now() + 60 * SECOND, Default::default());
        let cost = Cost::named("reference").unwrap();
        Self { engine, model, cost, attention, now, streams: 0, heard, longest_pass }
    }

    /// One that has learned its costs, and is decoding a long reply for account 0.
    fn warm() -> Self {
        let mut anchor = Self::cold(2_000_000);
        anchor.start(0, 2_000, 6_000);
        anchor.run_for(2 * SECOND);
        anchor
    }

    fn owned(&mut self, account: u64, prompt_tokens: usize, max_tokens: u32) -> OwnedStream {
        self.streams += 1;
        let chat = Chat { ignore_eos: true, ..Chat::new(vec![Message::new(Role::User, "Hello")]) };
        let request = chat.prepare(&*self.model.tokenizer(), 8192, 0).unwrap();
        let prompt = vec![Token(300); prompt_tokens];
        OwnedStream {
            account: AccountId(account),
            cache_scope: CacheScope::new(self.streams),
            ..OwnedStream::new(StreamId(self.streams), Request { prompt, max_tokens, ..request })
        }
    }

    fn start(&mut self, account: u64, prompt_tokens: usize, max_tokens: u32) -> StreamId {
        let owned = self.owned(account, prompt_tokens, max_tokens);
        self.engine.take(owned, self.now);
        StreamId(self.streams)
    }

    /// Adds a stream that has moved from another anchor, and whose client has had no token for
    /// `silent`.
    fn move_here(&mut self, prompt_tokens: usize, silent: Duration) -> StreamId {
        let mut owned = self.owned(1, prompt_tokens, 8);
        (owned.reply, owned.pause) = (vec![Token(300)], silent);
        self.engine.take(owned, self.now);
        StreamId(self.streams)
    }

    /// Says that it is the standby of these streams, which are 7,000 tokens long.
    fn stand_by(&mut self, streams: Range<u128>) {
        let standby = |stream| StandbyStream {
            stream: StreamId(stream),
            owner: AnchorId(1),
            cache_scope: CacheScope::new(stream),
            text: vec![Token(300); 7_000],
            mirrored: false,
        };
        self.engine.prefill_as_standby(streams.map(standby).collect(), self.now);
    }

    fn pass(&mut self) {
        let plan = self.engine.plan(self.now).expect("there is work");
        self.run(plan);
    }

    fn run(&mut self, plan: draftmesh_speculation::PassPlan) {
        let pairs: usize = plan.batch().iter().map(|it| it.tokens.len() * it.cached).sum();
        let time =
            self.cost.pass(plan.tokens(), plan.context_tokens()) + self.attention * pairs as u32;
        (self.now, self.longest_pass) = (self.now + time, self.longest_pass.max(time));
        for verified in self
            .engine
            .advance(plan.run(&mut self.model, &Clock::stopped()), time, self.now)
            .verified
        {
            self.heard.entry(verified.stream).or_insert((self.now, 0)).1 += verified.tokens.len();
        }
    }

    fn run_for(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.pass();
        }
    }

    fn time_to_first_token(&mut self, stream: StreamId) -> Duration {
        let began = self.now;
        while !self.heard.contains_key(&stream) {
            self.pass();
        }
        self.now - began
    }

    /// How many streams had their first token in an earlier pass than this one did.
    fn served_before(&mut self, stream: StreamId) -> usize {
        self.time_to_first_token(stream);
        self.heard.values().filter(|&&(first, _)| first < self.heard[&stream].0).count() - 1
    }
}

#[test]
fn a_short_prompt_overtakes_a_long_one() {
    let mut anchor = Anchor::warm();
    let (long, short) = (anchor.start(1, 4_000, 8), anchor.start(1, 100, 8));
    anchor.pass();
    assert!(anchor.heard.contains_key(&short) && !anchor.heard.contains_key(&long));
}

#[test]
fn short_prompts_that_never_stop_coming_do_not_starve_a_long_one() {
    let mut anchor = Anchor::warm();
    let (long, began) = (anchor.start(1, 8_000, 8), anchor.now);
    while !anchor.heard.contains_key(&long) {
        assert!(anchor.now < began + 5 * SECOND);
        (0..8).for_each(|_| _ = anchor.start(anchor.streams as u64, 200, 1));
        anchor.pass();
    }
}

#[test]
fn a_backlog_is_worked_off_at_nearly_the_models_full_speed() {
    let mut anchor = Anchor::warm();
    let streams: Vec<_> = (1..=80).map(|account| anchor.start(account, 1_000, 1)).collect();
    let time: Duration = streams.into_iter().map(|it| anchor.time_to_first_token(it)).sum();
    // The tokens alone cost 5.04 s.
    assert!(time < 6 * SECOND && anchor.longest_pass < SECOND / 2, "{time:?}");
}

#[test]
fn on_a_cpu_a_long_prompt_pauses_no_reply_for_half_a_second() {
    let mut anchor = Anchor::cold(400_000);
    anchor.cost = Cost { pass_ms: 60.0, token_ms: 5.0, ..anchor.cost };
    anchor.start(0, 200, 6_000);
    anchor.run_for(5 * SECOND);
    let long = anchor.start(1, 4_000, 8);
    // The tokens alone cost 20 s.
    assert!(anchor.time_to_first_token(long) < 26 * SECOND);
    assert!(anchor.longest_pass < SECOND / 2, "{:?}", anchor.longest_pass);

    // Nor does it lengthen the pass that a moved stream is waiting for.
    anchor.start(1, 4_000, 8);
    anchor.pass();
    let moved = anchor.move_here(20, Duration::ZERO);
    assert!(anchor.time_to_first_token(moved) < SECOND / 5);
}

#[test]
fn one_callers_long_prompts_keep_no_other_waiting_and_slow_it_by_less_than_half() {
    let mut anchor = Anchor::warm();
    (0..64).for_each(|_| _ = anchor.start(1, 8_000, 1));
    for _ in 0..8 {
        let other = anchor.start(2, 500, 1);
        assert!(anchor.time_to_first_token(other) < SECOND / 2);
        anchor.run_for(SECOND / 2);
    }
    let before = anchor.heard[&StreamId(1)].1;
    anchor.run_for(20 * SECOND);
    // With no prompts at all, a token takes 21.7 ms.
    let token_ms = 20e3 / (anchor.heard[&StreamId(1)].1 - before) as f64;
    assert!((24.0..1.5 * 21.7).contains(&token_ms), "{token_ms}");
}

#[test]
fn a_caller_that_has_the_anchor_to_itself_is_never_held_back() {
    let mut anchor = Anchor::warm();
    let streams: Vec<_> = (0..20).map(|_| anchor.start(0, 8_000, 1)).collect();
    let time: Duration = streams.into_iter().map(|it| anchor.time_to_first_token(it)).sum();
    // The tokens alone cost 10.08 s.
    assert!(time < 12 * SECOND, "{time:?}");
}

#[test]
fn a_moved_stream_is_prefilled_before_older_and_shorter_prompts() {
    let mut anchor = Anchor::warm();
    (1..200).for_each(|account| _ = anchor.start(account, 200, 8));
    anchor.now += 10 * SECOND;
    let moved = anchor.move_here(500, Duration::ZERO);
    assert_eq!(anchor.served_before(moved), 0);
}

#[test]
fn a_moved_stream_does_not_wait_for_a_backlog_that_has_begun() {
    let mut anchor = Anchor::warm();
    (1..200).for_each(|account| _ = anchor.start(account, 200, 8));
    anchor.pass();
    let moved = anchor.move_here(500, Duration::ZERO);
    anchor.pass();
    assert!(anchor.heard.contains_key(&moved));
}

#[test]
fn a_stream_that_is_moved_twice_keeps_its_place() {
    let mut anchor = Anchor::warm();
    (1..200).for_each(|_| _ = anchor.move_here(200, Duration::ZERO));
    let moved = anchor.move_here(500, 2 * SECOND);
    assert_eq!(anchor.served_before(moved), 0);
}

#[test]
fn long_prompts_that_reach_a_cold_anchor_keep_no_other_caller_waiting() {
    for passes in 0..16 {
        let mut anchor = Anchor::cold(2_000_000);
        (0..20).for_each(|_| _ = anchor.start(1, 8_000, 1));
        (0..passes).for_each(|_| anchor.pass());
        let other = anchor.start(2, 500, 1);
        let wait = anchor.time_to_first_token(other);
        assert!(wait < SECOND / 3, "{wait:?}, after {passes} passes");
    }
}

#[test]
fn a_cold_anchor_begins_with_short_passes() {
    let mut anchor = Anchor::cold(400_000);
    anchor.start(0, 8_000, 8);
    assert!(anchor.engine.plan(anchor.now).unwrap().tokens() <= 64);
}

#[test]
fn a_stream_that_is_larger_than_the_whole_cache_holds_up_no_other() {
    let mut anchor = Anchor::cold(400);
    anchor.start(0, 500, 8);
    anchor.now += SECOND;
    anchor.start(0, 200, 8);
    assert_eq!(anchor.engine.stream_counts(), (1, 1));
}

#[test]
fn the_backlog_that_the_ledger_is_told_leaves_out_blocks_that_will_be_imported() {
    let (mut owner, mut standby) = (Anchor::cold(400_000), Anchor::cold(400_000));
    let owned = owner.owned(1, 1_000, 8);
    owner.engine.take(owned.clone(), owner.now);
    assert_eq!(owner.engine.load().prefill_backlog_tokens, 1_000);
    (0..2).for_each(|_| owner.pass());
    assert!((900..1_000).contains(&owner.engine.load().prefill_backlog_tokens));
    owner.time_to_first_token(owned.stream);

    let [mut sender, mut receiver] = [0, 1].map(|id| Mirror::new(AnchorId(id), 100));
    let (cache, now) = (owner.engine.kv_cache(), owner.now);
    sender.set_standby(owned.stream, Some(AnchorId(1)));
    let exported = sender.take_exports(cache, now).unwrap().run(&mut owner.model);
    cache.finish(exported, now);
    while let Some((to, request)) = sender.poll(cache, now).pop() {
        sender.on_response(to, receiver.on_request(request, standby.engine.kv_cache(), now));
    }

    standby.engine.take(OwnedStream { reply: vec![Token(300)], ..owned }, now);
    assert_eq!(standby.engine.load().prefill_backlog_tokens, 1_001 % 16);
}

/// A mixture of experts on eight cores, which is decoding 16 replies and has prompts waiting.
fn busy_mixture() -> Anchor {
    let mut anchor = Anchor::cold(400_000);
    anchor.cost = Cost { pass_ms: 300.0, token_ms: 2.6, ..anchor.cost };
    (0..16).for_each(|account| _ = anchor.start(account, 200, 2_000));
    anchor.run_for(30 * SECOND);
    (20..30).for_each(|account| _ = anchor.start(account, 500, 8));
    anchor
}

/// Whether the next pass is cancelled, if a stream moves here just after it has begun.
fn is_cancelled_for_a_moved_stream(anchor: &mut Anchor, lost_a_pass: bool) -> bool {
    let plan = anchor.engine.plan(anchor.now).unwrap();
    let moved = OwnedStream { reply: vec![Token(300)], lost_a_pass, ..anchor.owned(1, 20, 8) };
    anchor.engine.take(moved, anchor.now);
    let time = anchor.cost.pass(plan.tokens(), plan.context_tokens());
    anchor
        .engine
        .advance(plan.run(&mut anchor.model, &Clock::stopped()), time, anchor.now)
        .verified
        .is_empty()
}

#[test]
fn a_long_pass_is_cancelled_for_a_stream_whose_owner_has_crashed_but_never_two_in_a_row() {
    let mut anchor = busy_mixture();
    assert!(is_cancelled_for_a_moved_stream(&mut anchor, true));
    assert!(!is_cancelled_for_a_moved_stream(&mut anchor, true));
    assert!(!is_cancelled_for_a_moved_stream(&mut busy_mixture(), false));
    assert!(!is_cancelled_for_a_moved_stream(&mut Anchor::warm(), true));
}

#[test]
fn a_busy_mixture_resumes_all_moved_streams_in_one_pass_that_takes_no_new_prompt() {
    let mut anchor = busy_mixture();
    anchor.longest_pass = Duration::ZERO;
    anchor.run_for(3 * SECOND);
    assert!(anchor.longest_pass < SECOND * 4 / 5, "{:?}", anchor.longest_pass);

    let moved = [(); 8].map(|()| anchor.move_here(9, Duration::ZERO));
    let (began, needed) = (anchor.now, anchor.cost.pass(20 + 8 * 10, 10_000));
    anchor.pass();
    assert!(moved.iter().all(|stream| anchor.heard.contains_key(stream)));
    assert!(anchor.now - began <= needed, "{:?}", anchor.now - began);
}

#[test]
fn on_a_cpu_a_tiny_prompt_does_not_wait_for_long_ones_that_are_overdue() {
    let mut anchor = Anchor::cold(400_000);
    anchor.cost = Cost { pass_ms: 60.0, token_ms: 5.0, ..anchor.cost };
    anchor.start(0, 200, 6_000);
    anchor.run_for(5 * SECOND);
    // Each is due after 6 s, and together they take 9 s.
    (1..=6).for_each(|account| _ = anchor.start(account, 300, 8));
    anchor.run_for(7 * SECOND);
    let tiny = anchor.start(7, 5, 8);
    let wait = anchor.time_to_first_token(tiny);
    assert!(wait < SECOND / 2, "{wait:?}");
}

/// An anchor as slow as an 8B model on a CPU, which is decoding a long reply for account 0.
fn slow() -> Anchor {
    let mut anchor = Anchor::cold(400_000);
    anchor.cost = Cost { pass_ms: 45.0, token_ms: 5.4, context_token_ms: 0.0, ..anchor.cost };
    anchor.start(0, 200, 8_000);
    anchor.run_for(5 * SECOND);
    anchor
}

#[test]
fn prompts_that_were_cancelled_do_not_delay_their_accounts_later_ones() {
    let mut anchor = slow();
    for _ in 0..3 {
        let long = anchor.start(1, 6_000, 8);
        anchor.run_for(SECOND / 2);
        anchor.engine.release(long, anchor.now);
    }
    let later = anchor.start(1, 500, 8);
    // The tokens alone cost 2.7 s.
    let wait = anchor.time_to_first_token(later);
    assert!(wait < 4 * SECOND, "{wait:?}");
}

#[test]
fn an_account_pays_for_what_was_prefilled_before_it_cancelled() {
    let mut anchor = Anchor::warm();
    let tokens_in = |anchor: &mut Anchor, time| {
        let (end, before) = (anchor.now + time, anchor.heard[&StreamId(1)].1);
        while anchor.now < end {
            let long = anchor.start(1, 8_000, 1);
            anchor.pass();
            anchor.engine.release(long, anchor.now);
        }
        anchor.heard[&StreamId(1)].1 - before
    };
    tokens_in(&mut anchor, 2 * SECOND);
    // With no prompts at all, a token takes 21.7 ms.
    let token_ms = 10e3 / tokens_in(&mut anchor, 10 * SECOND) as f64;
    assert!(token_ms < 1.5 * 21.7, "{token_ms}");
}

#[test]
fn a_flood_of_short_prompts_delays_another_accounts_by_about_as_much_as_it_needs_itself() {
    let mut anchor = slow();
    (0..60).for_each(|_| _ = anchor.start(1, 60, 1));
    anchor.run_for(2 * SECOND);
    let other = anchor.start(2, 80, 1);
    // The flood's tokens cost 19 s, and its own 0.4 s.
    let wait = anchor.time_to_first_token(other);
    assert!(wait < 3 * SECOND, "{wait:?}");
}

#[test]
fn a_pass_in_which_the_anchor_was_paused_is_not_learned_as_a_cost() {
    let mut anchor = Anchor::cold(2_000_000);
    anchor.start(0, 30, 8_000);
    anchor.run_for(SECOND);
    let before = anchor.engine.load().token_s;
    // This is the largest pass so far, whose time would otherwise be believed in full.
    anchor.start(1, 2_500, 1);
    let plan = anchor.engine.plan(anchor.now).unwrap();
    anchor.now += 20 * SECOND;
    anchor.engine.note_disturbed_pass();
    anchor.engine.advance(plan.run(&mut anchor.model, &Clock::stopped()), 20 * SECOND, anchor.now);
    assert_eq!(anchor.engine.load().token_s, before);
}

#[test]
fn a_flood_that_is_overdue_still_takes_turns_with_another_account() {
    let mut anchor = slow();
    (0..300).for_each(|_| _ = anchor.start(1, 12, 1));
    anchor.now += 100 * SECOND;
    let other = anchor.start(2, 80, 1);
    let wait = anchor.time_to_first_token(other);
    assert!(wait < 2 * SECOND, "{wait:?}");
}

#[test]
fn a_standbys_prefill_gives_up_its_room_to_a_stream_that_moves_here() {
    let mut anchor = Anchor::cold(16_000);
    anchor.start(0, 2_000, 6_000);
    anchor.run_for(2 * SECOND);
    anchor.stand_by(100..101);
    anchor.pass();
    assert!(anchor.engine.cache_usage() > 0.9);
    let moved = anchor.move_here(1_500, Duration::ZERO);
    assert_eq!(anchor.engine.stream_counts(), (2, 0));
    assert!(!anchor.engine.has_prefilled_as_standby(StreamId(100)));

    // It begins again once there is room, and makes no token.
    anchor.time_to_first_token(moved);
    anchor.run_for(SECOND);
    anchor.stand_by(100..101);
    anchor.run_for(2 * SECOND);
    assert!(anchor.engine.has_prefilled_as_standby(StreamId(100)));
    assert!(!anchor.heard.contains_key(&StreamId(100)));
}

/// A token at the document's end costs 21 times what its first does. A real model needs about 60,000
/// tokens for that, but the stand-in's context is short. Even the loss of an anchor may pause a reply for only 2 s.
#[test]
fn a_question_on_a_long_cached_document_pauses_no_reply_for_two_seconds() {
    let mut anchor = Anchor::cold(400_000);
    anchor.cost = Cost { pass_ms: 100.0, token_ms: 0.1, ..anchor.cost };
    anchor.attention = Duration::from_nanos(400);
    let document = anchor.owned(1, 5_000, 1);
    anchor.engine.take(document.clone(), anchor.now);
    anchor.time_to_first_token(document.stream);

    // After so many short chats it knows only their prices, as does an anchor that has imported the document.
    anchor.start(0, 200, 6_000);
    for _ in 0..1_000 {
        anchor.start(anchor.streams as u64, 100 + anchor.streams as usize % 7 * 50, 2);
        (0..3).for_each(|_| anchor.pass());
    }
    anchor.longest_pass = Duration::ZERO;
    let question = OwnedStream { cache_scope: document.cache_scope, ..anchor.owned(1, 8_000, 1) };
    anchor.engine.take(question.clone(), anchor.now);
    let first = anchor.engine.plan(anchor.now).unwrap();
    let cached = first.batch().last().unwrap().cached;
    assert!(cached > 4_900, "the document was no longer cached, and only {cached} tokens were");
    let backlog = anchor.engine.load().prefill_backlog_tokens;
    assert!(backlog > 30_000, "admission was told of only {backlog} tokens' work");
    anchor.run(first);
    anchor.time_to_first_token(question.stream);
    let pause = anchor.longest_pass;
    assert!(pause < 2 * SECOND, "the question paused every reply for {pause:?}");
}

#[test]
fn a_long_document_is_prefilled_in_full_chunks_where_only_its_attention_costs_anything() {
    let mut anchor = Anchor::cold(400_000);
    anchor.cost = Cost { pass_ms: 100.0, ..Cost::FREE };
    anchor.attention = Duration::from_nanos(100);
    anchor.start(0, 200, 6_000);
    anchor.run_for(2 * SECOND);
    let document = anchor.start(1, 7_000, 1);
    // Its attention takes under 2.5 s, and its account may have a quarter of the anchor's time.
    let wait = anchor.time_to_first_token(document);
    assert!(wait < 15 * SECOND, "{wait:?}");
}
