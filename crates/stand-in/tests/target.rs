//! The stand-in target: its logits depend on the text and nothing else, and its replies are usable.

use std::collections::BTreeSet;

use draftmesh_stand_in::{Target, Weights};
use model::{
    BlockId, Chat, DraftNode, Finish, Message, Model, Reply, Request, Role, Scores, Segment, Token,
    fingerprint, generate,
};
use proptest::prelude::*;
use proptest::sample::Index;

fn target() -> Target {
    Target::new(Weights::built_in())
}

fn segment(table: u32, cached: usize, tokens: &[Token]) -> Segment {
    let blocks = model::block_table(&target(), table as usize, 512);
    Segment { blocks, cached, tokens: tokens.to_vec(), drafts: vec![], samples: true }
}

/// From a fresh model that reads the text in one piece.
fn logits_after(text: &[Token]) -> Scores {
    let mut target = target();
    target.forward(&[segment(0, 0, text)]);
    target.logits(0, None).by_token()
}

fn chat(temperature: f32) -> Chat {
    Chat { temperature, ..Chat::new(vec![Message::new(Role::User, "How do I renew a book?")]) }
}

fn answer(target: &mut Target, chat: &Chat, seed: i64) -> (Request, Reply) {
    let request = chat.prepare(&*target.tokenizer(), target.context_tokens(), seed).unwrap();
    let reply = generate(target, &request);
    (request, reply)
}

/// What one stream does in one pass.
#[derive(Clone, Debug)]
struct Move {
    /// How many cached tokens it takes back first.
    rewind: usize,
    tokens: Vec<Token>,
    drafts: Vec<DraftNode>,
    /// Picks the node whose path it keeps.
    kept: Index,
}

fn tokens() -> impl Strategy<Value = Token> {
    (0..Weights::built_in().tokenizer().vocabulary_size()).prop_map(Token)
}

prop_compose! {
    fn moves()(
        rewind in prop_oneof![3 => Just(0), 1 => 0..20_usize],
        tokens in prop::collection::vec(tokens(), 1..20),
        drafts in prop::collection::vec((tokens(), any::<Index>()), 0..10),
        kept: Index,
    ) -> Move {
        let node = |(at, (token, parent)): (usize, (Token, Index))| {
            DraftNode { token, parent: parent.index(at + 1).checked_sub(1) }
        };
        Move { rewind, tokens, drafts: drafts.into_iter().enumerate().map(node).collect(), kept }
    }
}

fn path_to(drafts: &[DraftNode], last: Option<usize>) -> Vec<usize> {
    let mut path: Vec<_> = std::iter::successors(last, |&at| drafts[at].parent).collect();
    path.reverse();
    path
}

proptest! {
    #[test]
    fn logits_are_the_same_in_any_batch_any_tree_and_any_chunking(
        passes in prop::collection::vec(prop::collection::btree_map(0..4_u32, moves(), 1..4), 1..8),
    ) {
        let mut target = target();
        let mut texts = vec![Vec::new(); 4];
        for pass in passes {
            let mut batch = Vec::new();
            for (&table, next) in &pass {
                let text = &mut texts[table as usize];
                text.truncate(text.len().saturating_sub(next.rewind));
                let drafts = next.drafts.clone();
                batch.push(Segment { drafts, ..segment(table, text.len(), &next.tokens) });
                text.extend(&next.tokens);
            }
            target.forward(&batch);

            for (segment, (&table, Move { drafts, kept, .. })) in pass.iter().enumerate() {
                let text_to = |last| -> Vec<Token> {
                    let drafted = path_to(drafts, last).into_iter().map(|at| drafts[at].token);
                    texts[table as usize].iter().copied().chain(drafted).collect()
                };
                for after in (0..drafts.len()).map(Some).chain([None]) {
                    prop_assert_eq!(target.logits(segment, after).by_token(), logits_after(&text_to(after)));
                }
                let last_kept = kept.index(drafts.len() + 1).checked_sub(1);
                target.keep(segment, &path_to(drafts, last_kept));
                texts[table as usize] = text_to(last_kept);
            }
        }
    }

    #[test]
    fn one_wrong_missing_or_misplaced_token_changes_the_logits_long_after(
        text in prop::collection::vec(tokens(), 300),
        at in 0..200_usize,
    ) {
        prop_assume!(text[at] != text[at + 1]);
        let [mut wrong, mut missing, mut misplaced] = [(); 3].map(|()| text.clone());
        wrong[at] = text[at + 1];
        missing.remove(at);
        misplaced.swap(at, at + 1);
        for spoilt in [wrong, missing, misplaced] {
            prop_assert_ne!(logits_after(&spoilt), logits_after(&text));
        }
    }

    #[test]
    fn a_reply_ends_by_itself_whatever_the_corpus(corpus in "([abé]{1,40}( |\n|\n\n)){20,40}") {
        let mut target = Target::new(Weights::from_corpus(&corpus).unwrap());
        prop_assert_eq!(answer(&mut target, &chat(1.0), 0).1.finish, Finish::Stop);
    }
}

#[test]
#[should_panic(expected = "lacks the 1 tokens cached")]
fn a_freed_block_cannot_be_read() {
    let mut target = target();
    target.forward(&[segment(0, 0, &[Token(1)])]);
    target.free(BlockId(0));
    target.forward(&[segment(0, 1, &[Token(1)])]);
}

#[test]
#[should_panic(expected = "writes a block that is shared")]
fn two_segments_cannot_write_one_block() {
    target().forward(&[3, 1, 3].map(|table| segment(table, 0, &[Token(1)])));
}

/// Imports the first two blocks of one table into another, once `tamper` has had them, and goes on.
fn after_import(tamper: fn(&mut [Vec<u8>; 2])) -> Scores {
    let mut target = target();
    target.forward(&[segment(0, 0, &[Token(1); 32])]);
    let mut copies = [0, 1].map(|block| target.export(BlockId(block)));
    tamper(&mut copies);
    let next = segment(1, 32, &[Token(1)]);
    next.blocks.iter().zip(copies).for_each(|(&block, copy)| target.import(block, &copy).unwrap());
    target.forward(&[next]);
    target.logits(0, None).by_token()
}

#[test]
fn imported_blocks_give_the_logits_of_computed_ones() {
    assert_eq!(after_import(|_| {}), logits_after(&[Token(1); 33]));
}

#[test]
#[should_panic(expected = "damaged bytes")]
fn a_pass_cannot_attend_to_a_damaged_block() {
    after_import(|copies| copies[0][50] ^= 1);
}

#[test]
#[should_panic(expected = "after another prefix")]
fn a_pass_cannot_attend_to_a_misplaced_block() {
    after_import(|copies| copies.swap(0, 1));
}

#[test]
#[should_panic(expected = "parent to child")]
fn siblings_cannot_both_be_kept() {
    let mut target = target();
    let drafts = [2, 3].map(|token| DraftNode { token: Token(token), parent: None }).to_vec();
    target.forward(&[Segment { drafts, ..segment(0, 0, &[Token(1)]) }]);
    target.keep(0, &[0, 1]);
}

/// Two hundred different questions, so that even greedy replies differ.
fn exchanges(temperature: f32) -> impl Iterator<Item = (Chat, Request, Reply)> {
    (0..200).map(move |seed| {
        let mut chat = chat(temperature);
        chat.messages[0].content = Weights::built_in().prose(seed, 20);
        let (request, reply) = answer(&mut target(), &chat, seed.cast_signed());
        (chat, request, reply)
    })
}

#[test]
fn replies_end_by_themselves_after_a_whole_sentence_at_any_temperature() {
    for temperature in [0.0, 0.7, 1.0, 2.0] {
        let mut lengths = Vec::new();
        for (_, _, reply) in exchanges(temperature) {
            assert_eq!(reply.finish, Finish::Stop);
            assert!(reply.text.ends_with(['.', '?', '!']), "{}", reply.text);
            lengths.push(reply.tokens.len());
        }
        lengths.sort_unstable();
        let [shortest, median, longest] = [0, 100, 199].map(|rank| lengths[rank]);
        println!("at {temperature}: {shortest} to {longest} tokens, median {median}");
        assert!(median >= 50 && longest <= 500);
    }
}

#[test]
fn the_next_turns_prompt_extends_the_last_prompt_and_its_reply() {
    let tokenizer = Weights::built_in().tokenizer();
    let extended = exchanges(0.7).filter(|(chat, request, reply)| {
        let mut messages = chat.messages.clone();
        messages.push(Message::new(Role::Assistant, reply.text.clone()));
        messages.push(Message::new(Role::User, "Thank you."));
        tokenizer.encode_chat(&messages).starts_with(&[&request.prompt[..], &reply.tokens].concat())
    });
    assert_eq!(extended.count(), 200);
}

#[test]
fn with_the_ending_banned_a_reply_fills_the_context_without_looping() {
    for temperature in [0.0, 0.7] {
        let (request, short) = answer(&mut target(), &chat(temperature), 1);
        let room = 8192 - request.prompt.len();
        let endless = Chat { ignore_eos: true, max_tokens: Some(room as u32), ..chat(temperature) };
        let (_, long) = answer(&mut target(), &endless, 1);

        assert_eq!((long.tokens.len(), long.finish), (room, Finish::Length));
        assert!(long.text.starts_with(&short.text));
        let distinct_runs: BTreeSet<_> = long.tokens.windows(32).collect();
        assert!(distinct_runs.len() > room * 99 / 100);
    }
}

#[test]
fn a_stop_string_cuts_the_reply_short() {
    let (_, whole) = answer(&mut target(), &chat(0.7), 1);
    let (_, cut) = answer(&mut target(), &Chat { stop: vec!["e ".to_owned()], ..chat(0.7) }, 1);
    assert_eq!(cut.text, whole.text.split_once("e ").unwrap().0);
    assert!(cut.tokens.len() < whole.tokens.len() && whole.tokens.starts_with(&cut.tokens));
}

/// If this fails on one machine only, that machine computes differently. If it fails everywhere,
/// this release cannot serve beside the last one, and its notes must say so.
#[test]
fn the_id_and_the_fingerprint_are_the_same_on_every_machine() {
    assert_eq!(model::model_id(&mut target()).to_string(), "757a07410a6768e058e388fd95038c62");
    assert_eq!(fingerprint(&mut target()).to_string(), "3400924be68760ca57aa13e71247c9b1");
}

#[test]
fn the_weights_depend_on_the_corpus_but_not_on_its_line_endings() {
    let corpus = include_str!("../corpus.txt");
    let of = |corpus: &str| fingerprint(&mut Target::new(Weights::from_corpus(corpus).unwrap()));
    assert_eq!(of(&corpus.replace('\n', "\r\n")), fingerprint(&mut target()));
    assert_ne!(of(&corpus.replace("turtle", "tortoise")), fingerprint(&mut target()));
    assert!(Weights::from_corpus("Too short.").is_err());
}

#[test]
fn an_open_last_turn_is_continued_from_version_2_of_prompts() {
    use model::{LastTurn, PromptVersion, RequestSettings};
    let messages = vec![Message::new(Role::User, "Hi"), Message::new(Role::Assistant, "Once")];
    let prompt = |last_turn, prompt_version| {
        let settings = RequestSettings { prompt_version, ..RequestSettings::default() };
        let chat = Chat { last_turn, settings, ..Chat::new(messages.clone()) };
        chat.prompt(&*target().tokenizer()).ok().map(|(prompt, _)| prompt)
    };
    let closed = prompt(LastTurn::Closed, PromptVersion::V2).unwrap();
    assert_eq!(prompt(LastTurn::OpenIfPossible, PromptVersion::V1).unwrap(), closed);
    assert_eq!(prompt(LastTurn::Open, PromptVersion::V1), None);
    for open in [LastTurn::OpenIfPossible, LastTurn::Open] {
        // The end of the turn and the start of the next are left out.
        assert_eq!(prompt(open, PromptVersion::V2).unwrap(), closed[..closed.len() - 2]);
    }
}

#[test]
fn a_reply_that_may_reason_gets_a_higher_default_limit_once_the_cluster_has_recorded_it() {
    use model::RequestSettings;
    let limit = |effort: &str, max_tokens, settings| {
        let question = Chat::new(vec![Message::new(Role::User, "Hi")]);
        let chat = Chat { reasoning_effort: Some(effort.into()), max_tokens, settings, ..question };
        chat.prepare(&*target().tokenizer(), 20_000, 0).unwrap().max_tokens
    };
    let (now, earlier) = (RequestSettings::default(), RequestSettings::read(&[].into()).unwrap());
    assert_eq!([limit("low", None, now), limit("none", None, now)], [8192, 1024]);
    assert_eq!([limit("low", Some(5), now), limit("low", None, earlier)], [5, 1024]);
}

#[test]
fn a_model_that_is_shown_no_names_serves_several_speakers_only_if_their_texts_name_them() {
    let is_served = |turns: [(&str, &str); 2]| {
        let said = |(name, text): (&str, &str)| Message {
            name: Some(name.into()),
            ..Message::new(Role::User, text)
        };
        Chat::new(turns.map(said).into()).prompt(&*target().tokenizer()).is_ok()
    };
    assert!(!is_served([("Ann", "Hello"), ("Bob", "Hello")]));
    assert!(is_served([("Ann", "Hello"), ("Ann", "Hello")]));
    assert!(is_served([("Ann", "Ann: Hello"), ("Bob", "Bob: Hello")]));
}
