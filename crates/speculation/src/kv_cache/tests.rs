//! The cache in front of the stand-in, which panics at a block that is stale, misplaced or shared
//! while it is written.

use model::{Model, Segment};
use proptest::prelude::*;
use stand_in::{Target, Weights};

use super::eviction::MAX_REMEMBERED_STREAMS;
use super::*;
use crate::fixtures::stops;

const BLOCK: usize = 16;
const REPLY: usize = 40;

pub(super) struct Rig {
    pub(super) cache: KvCache,
    pub(super) model: Target,
    pub(super) streams: BTreeMap<u128, (TableId, Vec<Token>)>,
    pub(super) computed: usize,
    pub(super) now: Instant,
}

/// A text that is made of runs. Each part is a token and how many times it repeats.
pub(super) fn text(parts: &[(u32, usize)]) -> Vec<Token> {
    parts.iter().flat_map(|&(token, count)| vec![Token(token); count]).collect()
}

impl Rig {
    pub(super) fn new(blocks: usize) -> Self {
        Self::of(Target::new(Weights::built_in()), blocks)
    }

    pub(super) fn of(model: Target, blocks: usize) -> Self {
        let (block, now) = (model.block_tokens(), Instant::now());
        let cache = KvCache::new(model.weights_fingerprint(), block, blocks * block);
        Self { cache, model, streams: BTreeMap::new(), computed: 0, now }
    }

    pub(super) fn admit(&mut self, stream: u128, scope: CacheScope, text: Vec<Token>) -> bool {
        let reservation = text.len() + REPLY;
        let admission = Admission { stream: StreamId(stream), scope, text: &text, reservation };
        let table = self.cache.admit(admission);
        table.map(|table| self.streams.insert(stream, (table, text))).is_some()
    }

    /// One pass, in which each stream that can computes up to `chunk` tokens. Replies are all zeros.
    pub(super) fn pass(&mut self, chunk: usize) {
        let mut batch = Vec::new();
        let mut members = Vec::new();
        for (&stream, (table, text)) in &mut self.streams {
            let blocks = self.cache.blocks(*table, StreamId(stream)).to_vec();
            let has_room = text.len() < blocks.len() * self.model.block_tokens();
            if let Some(cached) = self.cache.resume(*table).filter(|_| has_room) {
                let tokens = text[cached..].iter().copied().take(chunk).collect();
                batch.push(Segment { blocks, cached, tokens, drafts: Vec::new(), samples: true });
                members.push((*table, text));
            }
        }
        self.cache.take_work().run(&mut self.model);
        self.model.forward(&batch);
        let mut oracle = Target::new(Weights::built_in());
        for (index, (segment, (table, text))) in batch.iter().zip(members).enumerate() {
            let end = segment.cached + segment.tokens.len();
            let (blocks, tokens) = (model::block_table(&oracle, 0, end), text[..end].to_vec());
            oracle.forward(&[Segment { blocks, cached: 0, tokens, ..segment.clone() }]);
            assert_eq!(self.model.logits(index, None), oracle.logits(0, None));
            self.computed += segment.tokens.len();
            text.resize(text.len().max(end + 1), Token(0));
            self.cache.grew(table, text, end);
        }
    }

    pub(super) fn release(&mut self, stream: u128) {
        if let Some((table, _)) = self.streams.remove(&stream) {
            self.cache.release(table, self.now);
        }
    }

    /// Runs a stream to its first token, and says how many tokens that took.
    fn prefill(&mut self, stream: u128, scope: CacheScope, text: Vec<Token>) -> usize {
        let before = self.computed;
        assert!(self.admit(stream, scope, text));
        self.pass(usize::MAX);
        self.release(stream);
        self.computed - before
    }

    pub(super) fn erase(&mut self, erased: u128) {
        self.cache.erase(|stream| stream == StreamId(erased), self.now);
    }
}

pub(super) const KEY: CacheScope = CacheScope { id: 1, common_tokens: 0 };

#[test]
fn streams_that_arrive_together_compute_their_prefix_once_and_hold_it_once() {
    let mut rig = Rig::new(100);
    for stream in 0..5 {
        assert!(rig.admit(stream, KEY, text(&[(1, 320), (2 + stream as u32, 8)])));
    }
    assert_eq!(rig.cache.pool.in_use(), 20 + 5 * 3);
    (0..4).for_each(|_| rig.pass(100));
    assert_eq!(rig.computed, 328);
    rig.pass(100);
    assert_eq!(rig.computed, 328 + 1 + 4 * 8);
}

#[test]
fn when_the_stream_that_computes_a_prefix_leaves_another_goes_on_from_its_last_full_block() {
    let mut rig = Rig::new(100);
    (0..2).for_each(|stream| assert!(rig.admit(stream, KEY, text(&[(1, 100)]))));
    rig.pass(40);
    rig.release(0);
    rig.erase(0);
    rig.pass(usize::MAX);
    assert_eq!(rig.computed, 40 + 100 - 32);
}

#[test]
fn nothing_is_shared_between_scopes_but_the_operators_system_prompt() {
    let mut rig = Rig::new(100);
    let prompt = || text(&[(1, 100)]);
    let patron = |id| CacheScope { id, common_tokens: 40 };
    let scopes = [KEY, KEY, CacheScope::new(2), patron(3), patron(4), patron(3)];
    let computed: Vec<_> =
        (0..).zip(scopes).map(|(id, it)| rig.prefill(id, it, prompt())).collect();
    assert_eq!(computed, [100, 100 % BLOCK, 100, 100, 100 - 32, 100 % BLOCK]);
}

#[test]
fn erasing_a_stream_frees_the_blocks_that_only_it_used() {
    let mut rig = Rig::new(100);
    rig.prefill(0, KEY, text(&[(1, 64), (2, 40)]));
    rig.prefill(1, KEY, text(&[(1, 64), (3, 20)]));
    rig.cache.take_work().run(&mut rig.model);
    for (stream, blocks) in [(0, 2), (1, 4 + 1)] {
        rig.erase(stream);
        assert_eq!(rig.cache.take_work().free.len(), blocks);
    }
}

#[test]
fn streams_that_add_no_block_of_their_own_are_not_remembered_without_limit() {
    let mut rig = Rig::new(100);
    rig.cache = rig.cache.with_host_memory(100 * BLOCK);
    let last = MAX_REMEMBERED_STREAMS as u128 + 9;
    for stream in 0..=last {
        rig.now += std::time::Duration::from_millis(1);
        rig.prefill(stream, KEY, text(&[(1, 20)]));
        rig.cache.host.hold(StreamId(stream), &[], rig.now);
    }
    rig.cache.erase(|_| false, rig.now);
    let retained = rig.cache.retained.iter().map(|retained| retained.stream);
    assert!(retained.eq((10..=last).map(StreamId)));
    assert!(rig.cache.host.streams().eq((10..=last).map(StreamId)));
}

#[test]
fn fewer_streams_are_remembered_if_their_texts_are_very_long() {
    let remembered = |blocks| eviction::remembered(std::iter::repeat_n(blocks, 10_000));
    assert_eq!([0, 512, 8_192].map(remembered), [4_096, 4_096, 256]);
}

#[test]
fn eviction_takes_the_end_of_the_least_recently_used_text() {
    let mut rig = Rig::new(19);
    let mut prefill = |stream, token| rig.prefill(stream, KEY, text(&[(token, 97)]));
    assert_eq!([prefill(0, 1), prefill(1, 2), prefill(2, 1), prefill(3, 3)], [97, 97, 1, 97]);
    assert_eq!([prefill(4, 1), prefill(5, 2)], [1, 97 - 4 * BLOCK]);
}

proptest! {
    #[test]
    fn every_pass_reads_its_own_text_and_every_block_is_freed_in_the_end(
        blocks in 8_usize..40,
        steps in prop::collection::vec(
            (0..5, 0..6_u128, prop::collection::vec((0..2_u32, 1..40_usize), 1..4), 1..50_usize),
            1..80,
        ),
    ) {
        let mut rig = Rig::new(blocks);
        for (action, stream, parts, chunk) in steps {
            match action {
                0 | 1 => {
                    rig.release(stream);
                    rig.admit(stream, CacheScope::new(stream / 5), text(&parts));
                }
                2 => rig.release(stream),
                3 => rig.erase(stream),
                _ => (0..chunk / 4).for_each(|_| rig.pass(chunk)),
            }
        }
        (0..6).for_each(|stream| rig.release(stream));
        rig.cache.erase(|_| true, rig.now);
        prop_assert_eq!(std::iter::from_fn(|| rig.cache.pool.allocate()).count(), blocks);
    }
}

#[test]
fn a_stream_that_has_not_begun_its_prefill_holds_up_no_other_that_shares_its_prefix() {
    let mut rig = Rig::new(20);
    assert!(rig.admit(0, KEY, text(&[(1, 50), (2, 10)])));
    assert!(rig.admit(1, KEY, text(&[(1, 50), (3, 10)])));
    assert!(rig.cache.take_imports().is_none());
    assert_eq!(rig.cache.resume(rig.streams[&1].0), Some(0));
}

#[test]
fn a_table_or_an_index_that_has_gone_bad_leads_no_stream_to_another_block() {
    let (mut rig, scope, prompt) = (Rig::new(32), CacheScope::default(), text(&[(300, 40)]));
    assert!(rig.admit(1, scope, prompt.clone()));
    rig.pass(usize::MAX);
    let table = rig.streams[&1].0;
    rig.cache.running.get_mut(&table).unwrap().blocks.damage()[0].0 ^= 1;
    assert!(stops(|| rig.cache.blocks(table, StreamId(1))));
    rig.cache.pool.damage_index();
    assert!(stops(|| rig.admit(2, scope, prompt)));
}

#[test]
fn no_prefill_goes_on_from_a_position_or_in_a_table_whose_number_has_gone_bad() {
    let mut rig = Rig::new(32);
    assert!(rig.admit(1, CacheScope::default(), text(&[(300, 40)])));
    let table = rig.streams[&1].0;
    assert!(stops(|| rig.cache.blocks(table, StreamId(2))));
    *rig.cache.running.get_mut(&table).unwrap().cached.damage() ^= 16;
    assert!(stops(|| rig.cache.resume(table)));
}
