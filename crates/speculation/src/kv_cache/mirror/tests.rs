//! Two anchors, and a link between them that can do anything to a copy.

use std::sync::Arc;
use std::time::Duration;

use model::Fingerprint;
use proptest::prelude::*;
use protocol::CacheScope;
use stand_in::{Target, Weights};

use super::*;
use crate::kv_cache::CopiedTokens;
use crate::kv_cache::tests::{KEY, Rig, text};

const OWNER: AnchorId = AnchorId(0);
const STANDBY: AnchorId = AnchorId(1);

/// What the link does to each batch.
type Tamper = Box<dyn FnMut(&mut Vec<Block>)>;

struct Anchor {
    rig: Rig,
    mirror: Mirror,
}

struct Pair {
    anchors: [Anchor; 2],
    tamper: Tamper,
    blocks_sent: usize,
    tails_sent: usize,
}

impl Pair {
    fn new(host_blocks: usize) -> Self {
        Self::of(Target::new, 16 * host_blocks)
    }

    fn of(model: fn(Arc<Weights>) -> Target, host_tokens: usize) -> Self {
        let anchor = |id| {
            let rig = Rig::of(model(Weights::built_in()), 200);
            let rig = Rig { cache: rig.cache.with_host_memory(host_tokens), ..rig };
            Anchor { rig, mirror: Mirror::new(id, 4) }
        };
        Self {
            anchors: [OWNER, STANDBY].map(anchor),
            tamper: Box::new(|_| {}),
            blocks_sent: 0,
            tails_sent: 0,
        }
    }

    /// Starts a mirrored stream on the owner, and runs it for a few tokens.
    fn start(&mut self, stream: u128, text: Vec<model::Token>) {
        assert!(self.anchors[0].rig.admit(stream, KEY, text));
        self.anchors[0].mirror.set_standby(StreamId(stream), Some(STANDBY));
        self.run(4);
    }

    fn run(&mut self, passes: usize) {
        for _ in 0..passes {
            let Anchor { rig, mirror } = &mut self.anchors[0];
            rig.pass(usize::MAX);
            if let Some(exports) = mirror.take_tails(&mut rig.cache) {
                rig.cache.finish(exports.run(&mut rig.model), rig.now);
            }
            if let Some(exports) = mirror.take_exports(&mut rig.cache, rig.now) {
                rig.cache.finish(exports.run(&mut rig.model), rig.now);
            }
            self.deliver();
        }
    }

    /// Carries messages until there are none.
    fn deliver(&mut self) {
        while [OWNER, STANDBY].map(|from| self.deliver_from(from)) != [0, 0] {}
    }

    fn deliver_from(&mut self, from: AnchorId) -> usize {
        let Anchor { rig, mirror } = &mut self.anchors[from.0 as usize];
        let requests = mirror.poll(&mut rig.cache, rig.now);
        let count = requests.len();
        for (to, mut request) in requests {
            if let Request::Store(blocks) = &mut request {
                self.blocks_sent += blocks.len();
                (self.tamper)(blocks);
            }
            if let Request::StoreTail(tail) = &mut request {
                let mut blocks = vec![tail.block.clone()];
                (self.tamper)(&mut blocks);
                (tail.block, self.tails_sent) = (blocks.remove(0), self.tails_sent + 1);
            }
            let Anchor { rig, mirror } = &mut self.anchors[to.0 as usize];
            let response = mirror.on_request(request, &mut rig.cache, rig.now);
            self.anchors[from.0 as usize].mirror.on_response(to, response);
        }
        count
    }

    fn admit_on_standby(&mut self, stream: u128, scope: CacheScope) {
        let text = self.anchors[0].rig.streams[&stream].1.clone();
        assert!(self.anchors[1].rig.admit(stream, scope, text));
    }

    /// Has the standby import what it can and compute the rest. The rig checks the logits.
    fn recover(&mut self) -> (CopiedTokens, usize) {
        let rig = &mut self.anchors[1].rig;
        let (mut tokens, computed) = (CopiedTokens::default(), rig.computed);
        while let Some(imports) = rig.cache.take_imports() {
            let done = imports.run(&mut rig.model);
            tokens.imported += done.tokens.imported;
            tokens.rejected += done.tokens.rejected;
            rig.cache.finish(done, rig.now);
        }
        rig.pass(usize::MAX);
        (tokens, rig.computed - computed)
    }

    /// The tokens imported, rejected and computed when a stream fails over.
    fn fail_over(&mut self, stream: u128) -> [usize; 3] {
        self.admit_on_standby(stream, KEY);
        let (tokens, computed) = self.recover();
        [tokens.imported, tokens.rejected, computed]
    }
}

/// The result of failing over a stream of 104 tokens, if `tamper` has changed its third block on
/// the way.
fn after(tamper: fn(&mut Vec<Block>)) -> [usize; 3] {
    let mut pair = Pair::new(100);
    pair.tamper = Box::new(move |blocks| {
        if blocks.iter().any(|block| block.index == 2) {
            tamper(blocks);
        }
    });
    pair.start(0, text(&[(1, 100)]));
    pair.fail_over(0)
}

#[test]
fn the_standby_imports_a_streams_blocks_and_computes_only_its_tail() {
    assert_eq!(after(|_| {}), [96, 0, 8]);
}

#[test]
fn a_lost_or_late_block_is_computed() {
    assert_eq!(after(|blocks| _ = blocks.remove(2)), [32, 0, 72]);
    assert_eq!(after(|blocks| blocks.swap(2, 3)), [48, 0, 56]);
}

#[test]
fn a_damaged_block_is_rejected_and_computed() {
    assert_eq!(after(|blocks| damage(&mut blocks[2], 100)), [32, 16, 72]);
}

#[test]
fn a_misplaced_block_is_rejected_and_computed() {
    assert_eq!(after(|blocks| blocks[2].copy = blocks[1].copy.clone()), [32, 16, 72]);
}

fn damage(block: &mut Block, at: usize) {
    let mut bytes = block.copy.bytes.to_vec();
    bytes[at] ^= 1;
    block.copy.bytes = bytes.into();
}

#[test]
fn no_block_is_imported_for_another_text_scope_or_model() {
    let imported = |change: fn(&mut Pair) -> CacheScope| {
        let mut pair = Pair::new(100);
        pair.start(0, text(&[(1, 100)]));
        let scope = change(&mut pair);
        pair.admit_on_standby(0, scope);
        pair.recover().0.imported
    };
    let another_text = |pair: &mut Pair| {
        pair.anchors[0].rig.streams.get_mut(&0).unwrap().1[40] = model::Token(2);
        KEY
    };
    let another_model = |pair: &mut Pair| {
        pair.anchors[1].rig.cache.root = protocol::BlockDigest::root(Fingerprint([0; 16]));
        KEY
    };
    assert_eq!(imported(another_text), 32);
    assert_eq!(imported(|_| CacheScope { id: 2, ..KEY }), 0);
    assert_eq!(imported(another_model), 0);
}

#[test]
fn a_shared_prefix_is_sent_and_imported_once() {
    let mut pair = Pair::new(100);
    (0..3).for_each(|stream| pair.start(stream, text(&[(1, 160), (2 + stream as u32, 17)])));
    assert_eq!(pair.blocks_sent, 10 + 3);
    (0..3).for_each(|stream| pair.admit_on_standby(stream, KEY));
    assert_eq!(pair.recover().0.imported, 16 * (10 + 3));
}

#[test]
fn a_stream_is_reported_once_its_standby_has_caught_up() {
    let mut pair = Pair::new(100);
    pair.start(0, text(&[(1, 100)]));
    assert_eq!(pair.anchors[0].mirror.take_mirrored(), [(StreamId(0), STANDBY)]);
}

#[test]
fn after_a_lost_link_only_what_the_standby_lacks_is_sent_again() {
    let mut pair = Pair::new(100);
    pair.start(0, text(&[(1, 100)]));
    for (restarted, blocks_sent) in [(false, 6), (true, 12)] {
        if restarted {
            [_, pair.anchors[1]] = Pair::new(100).anchors;
        }
        pair.anchors[0].mirror.link_lost(STANDBY);
        pair.deliver();
        assert_eq!(pair.blocks_sent, blocks_sent);
    }
    assert_eq!(pair.fail_over(0), [96, 0, 8]);
}

#[test]
fn a_chats_next_turn_fetches_the_last_ones_blocks() {
    let mut pair = Pair::new(100);
    pair.tamper = Box::new(Vec::clear);
    pair.start(0, text(&[(1, 100)]));
    pair.tamper = Box::new(|_| {});
    assert!(pair.anchors[1].rig.admit(1, KEY, text(&[(1, 100), (0, 4), (2, 30)])));
    pair.anchors[1].mirror.fetch(StreamId(1), OWNER);
    pair.deliver();
    assert_eq!(pair.recover().1, 134 - 96);
}

#[test]
fn when_host_memory_is_full_a_stream_that_has_ended_makes_way() {
    let mut pair = Pair::new(12);
    for stream in 0..3 {
        pair.anchors.iter_mut().for_each(|anchor| anchor.rig.now += Duration::from_secs(1));
        pair.start(stream, text(&[(1 + stream as u32, 97)]));
    }
    assert_eq!(pair.anchors[1].rig.cache.host_tokens(), 12 * 16);
    assert_eq!([2, 1, 0].map(|stream| pair.fail_over(stream)[0]), [96, 96, 0]);
}

#[test]
fn erasing_a_stream_erases_the_copies_that_only_it_used_on_both_anchors() {
    let mut pair = Pair::new(100);
    (0..2).for_each(|stream| pair.start(stream, text(&[(1, 64), (2 + stream as u32, 33)])));
    for Anchor { rig, .. } in &mut pair.anchors {
        for (erased, blocks) in [(9, 8), (0, 6), (1, 0)] {
            rig.erase(erased);
            assert_eq!(rig.cache.host_tokens(), 16 * blocks);
        }
    }
}

#[test]
fn copies_that_come_before_the_ledger_shows_their_stream_are_kept_only_for_a_moment() {
    let mut pair = Pair::new(100);
    pair.start(0, text(&[(1, 100)]));
    let rig = &mut pair.anchors[1].rig;
    for tokens in [96, 0] {
        rig.erase(0);
        assert_eq!(rig.cache.host_tokens(), tokens);
        rig.now += Duration::from_secs(2);
    }
}

/// A stream of a recurrent model, whose blocks have 320 tokens, after a prompt of 450 and so many passes.
fn recurrent(passes: usize, tamper: fn(&mut Vec<Block>)) -> Pair {
    let mut pair = Pair { tamper: Box::new(tamper), ..Pair::of(Target::recurrent, 3200) };
    pair.start(0, text(&[(1, 450)]));
    pair.run(passes - 4);
    pair
}

#[test]
fn a_standby_keeps_the_newest_tail_of_a_long_block_and_computes_only_what_follows_it() {
    // The first tail leaves after the second pass, once the block before it has.
    for (passes, tails, computed) in [(4, 1, 3), (129, 1, 128), (130, 2, 1), (150, 2, 21)] {
        let mut pair = recurrent(passes, |_| {});
        assert_eq!((pair.tails_sent, pair.anchors[1].rig.cache.host_tokens()), (tails, 640));
        assert_eq!(pair.fail_over(0), [640, 0, computed], "{passes}");
    }
}

#[test]
fn a_damaged_tail_is_rejected_and_one_of_another_text_is_ignored() {
    let damage_tails = |blocks: &mut Vec<Block>| {
        blocks.iter_mut().filter(|block| block.index == 1).for_each(|block| damage(block, 100));
    };
    assert_eq!(recurrent(4, damage_tails).fail_over(0), [320, 320, 134]);
    let changes: [fn(&mut Vec<model::Token>); 2] =
        [|text| text[400] = model::Token(2), |text| text.truncate(451)];
    for change in changes {
        let mut pair = recurrent(4, |_| {});
        change(&mut pair.anchors[0].rig.streams.get_mut(&0).unwrap().1);
        assert_eq!(pair.fail_over(0)[..2], [320, 0]);
    }
}

#[test]
fn a_tail_is_erased_with_its_stream() {
    let mut pair = recurrent(4, |_| {});
    let rig = &mut pair.anchors[1].rig;
    rig.now += Duration::from_secs(2);
    rig.erase(0);
    assert_eq!(rig.cache.host_tokens(), 0);
}

proptest! {
    #[test]
    fn whatever_the_link_does_to_copies_the_logits_are_those_of_the_text(
        texts in prop::collection::vec(prop::collection::vec((0..2_u32, 1..60_usize), 1..4), 1..5),
        mut faults in prop::collection::vec((0..12, 0..4_usize, 0..300_usize), 0..30),
        host_blocks in 0..40_usize,
    ) {
        let mut pair = Pair::new(host_blocks);
        let mut seen: Vec<Block> = Vec::new();
        pair.tamper = Box::new(move |blocks| {
            seen.extend(blocks.iter().cloned());
            let Some((fault, at, choice)) = faults.pop().filter(|it| it.1 < blocks.len()) else { return };
            let other = seen[choice % seen.len()].clone();
            match fault {
                0 => _ = blocks.remove(at),
                1 => damage(&mut blocks[at], choice),
                2 => blocks[at].copy.bytes.truncate(choice),
                3 => blocks[at].copy = other.copy,
                4 => blocks[at].digest = other.digest,
                5 => (blocks[at].stream, blocks[at].index) = (other.stream, other.index),
                6 => blocks.insert(at, other),
                _ => {}
            }
        });
        (0..).zip(&texts).for_each(|(stream, parts)| pair.start(stream, text(parts)));
        (0..texts.len()).for_each(|stream| pair.admit_on_standby(stream as u128, KEY));
        texts.iter().for_each(|_| _ = pair.recover());
        let [owner, standby] = pair.anchors.each_ref().map(|anchor| anchor.rig.streams.values());
        prop_assert!(owner.zip(standby).all(|(before, after)| after.1.len() > before.1.len()));
    }
}
