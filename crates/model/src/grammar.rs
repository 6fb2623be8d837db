//! Constrained decoding, through llguidance: which tokens may continue a reply.
//!
//! Work is bounded by counting it, never by timing it, so every anchor refuses the same grammars
//! and cuts a costly reply short at the same token.

mod bounds;
pub(crate) mod source;

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::thread;

use llguidance::api::{ParserLimits, TopLevelGrammar};
use llguidance::toktrie::{SimpleVob, TokEnv, TokRxInfo, TokTrie, TokenId, TokenizerEnv};
use llguidance::{Matcher, ParserFactory};

use crate::{Token, Vocabulary, noise};

/// Applications send the same few schemas again and again.
const CACHED_GRAMMARS: usize = 64;
/// How many tokens a new grammar is tried for, in each of two ways.
const TRIAL_TOKENS: u64 = 96;
/// llguidance reads the whole of a forced run again at each of its tokens.
const MAX_FORCED_TOKENS: usize = 512;
/// Compiling recurses at every `$ref`. Only the part that is used takes memory.
const COMPILER_STACK_BYTES: usize = 256 << 20;

/// One vocabulary's token trie, which is built on first use, and its latest compiled grammars.
#[derive(Default)]
pub struct GrammarCache {
    factory: OnceLock<ParserFactory>,
    /// The most recently used is first. None has been advanced.
    compiled: Mutex<VecDeque<(blake3::Hash, Matcher)>>,
}

/// A reply's place in its grammar.
pub(crate) struct Grammar {
    matcher: Matcher,
    end_of_reply: Token,
    /// The reply has had its last token.
    ended: bool,
    forces_too_much: bool,
}

/// The tokens that a grammar allows next. Never empty.
pub(crate) struct Mask(SimpleVob);

/// Forced text is tokenized by longest match, which depends on the vocabulary alone. So every
/// anchor and peer forces the same tokens, whichever tokenizer it runs.
struct GreedyTokenizer(TokTrie);

impl TokenizerEnv for GreedyTokenizer {
    fn tok_trie(&self) -> &TokTrie {
        &self.0
    }

    fn tokenize_bytes(&self, bytes: &[u8]) -> Vec<TokenId> {
        self.0.greedy_tokenize(bytes)
    }
}

impl GrammarCache {
    fn compile(&self, source: &str, vocabulary: &dyn Vocabulary) -> Matcher {
        let digest = blake3::hash(source.as_bytes());
        let cached = {
            let mut compiled = self.compiled();
            let found = compiled.iter().position(|(key, _)| *key == digest);
            found.and_then(|at| compiled.remove(at)).map(|entry| {
                compiled.push_front(entry);
                compiled[0].1.deep_clone()
            })
        };
        cached.unwrap_or_else(|| {
            let factory = self.factory.get_or_init(|| factory(vocabulary));
            let compile =
                || Matcher::new(factory.create_parser(TopLevelGrammar::from_lark(source.into())));
            let matcher = thread::scope(|scope| {
                let compiler = thread::Builder::new().stack_size(COMPILER_STACK_BYTES);
                compiler.spawn_scoped(scope, compile).expect("a thread can be started").join()
            });
            let matcher = matcher.expect("llguidance catches its own panics");
            let entry = (digest, matcher.deep_clone());
            let mut compiled = self.compiled();
            compiled.push_front(entry);
            compiled.truncate(CACHED_GRAMMARS);
            matcher
        })
    }

    fn compiled(&self) -> MutexGuard<'_, VecDeque<(blake3::Hash, Matcher)>> {
        self.compiled.lock().expect("no holder panics")
    }
}

fn factory(vocabulary: &dyn Vocabulary) -> ParserFactory {
    let (size, end) = (vocabulary.vocabulary_size(), vocabulary.end_of_reply());
    let spell = |token| match vocabulary.bytes(token) {
        _ if token == end => b"\xff<end>".to_vec(),
        // This byte marks llguidance's special tokens, and is in no UTF-8 text.
        bytes if bytes.contains(&TokTrie::SPECIAL_TOKEN_MARKER) => Vec::new(),
        bytes => bytes.to_vec(),
    };
    let spellings: Vec<_> = (0..size).map(Token).map(spell).collect();
    let trie = TokTrie::from(&TokRxInfo::new(size, end.0), &spellings);
    let environment: TokEnv = Arc::new(GreedyTokenizer(trie));
    let mut factory =
        ParserFactory::new_simple(&environment).expect("the default slices are valid");
    *factory.quiet().limits_mut() = ParserLimits {
        initial_lexer_fuel: 200_000,
        step_lexer_fuel: 50_000 + u64::from(size),
        step_max_items: 10_000,
        max_items_in_row: 1000,
        max_grammar_size: 20_000,
        max_lexer_states: 20_000,
        // They would quote the reply.
        verbose_errors: false,
        ..ParserLimits::default()
    };
    factory
}

/// Compiles a grammar and follows it at random for a while. Says why it cannot be served, if so.
pub(crate) fn try_out(source: &str, vocabulary: &dyn Vocabulary) -> Result<(), String> {
    // Among single bytes, strings are closed and arrays continued. Long tokens exercise patterns.
    for by_bytes in [true, false] {
        let mut grammar = Grammar::new(source, vocabulary);
        for step in 0..TRIAL_TOKENS {
            let Some(allowed) = grammar.allowed(&[]) else { break };
            let rank = |&token: &Token| {
                (by_bytes && vocabulary.bytes(token).len() != 1, noise::hash(step, token.0.into()))
            };
            grammar.consume(allowed.iter().min_by_key(rank).as_slice());
        }
        if let Some(error) = grammar.matcher.get_error() {
            let reason = error.lines().next().unwrap_or_default();
            return Err(reason.rsplit("JSON schema: ").next().unwrap_or(reason).to_owned());
        } else if grammar.forces_too_much {
            return Err(format!("it dictates more than {MAX_FORCED_TOKENS} tokens in a row"));
        }
    }
    Ok(())
}

impl Grammar {
    /// One that does not compile [has failed](Self::has_failed) from the start.
    pub(crate) fn new(source: &str, vocabulary: &dyn Vocabulary) -> Self {
        let matcher = vocabulary.grammar_cache().compile(source, vocabulary);
        Self {
            matcher,
            end_of_reply: vocabulary.end_of_reply(),
            ended: false,
            forces_too_much: false,
        }
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.matcher.is_error() || self.forces_too_much
    }

    pub(crate) fn consume(&mut self, tokens: &[Token]) {
        for &token in tokens {
            self.ended |= token == self.end_of_reply;
            if !self.ended {
                // The matcher keeps its error.
                self.matcher.consume_token(token.0).ok();
            }
        }
    }

    /// What may follow the reply and then `path`. `None` if it can only end.
    pub(crate) fn allowed(&mut self, path: &[Token]) -> Option<Mask> {
        self.after(path, |grammar| {
            // This also makes the work the same whether or not anyone asked for the forced tokens.
            grammar.forces_too_much |= grammar.forced(&[]).len() > MAX_FORCED_TOKENS;
            let is_open =
                !(grammar.ended || grammar.forces_too_much || grammar.matcher.is_stopped());
            let mask = is_open.then(|| grammar.matcher.compute_mask_or_eos().ok());
            mask.flatten().filter(|mask| !mask.is_zero()).map(Mask)
        })
    }

    /// What must follow the reply and then `path`.
    pub(crate) fn forced(&mut self, path: &[Token]) -> Vec<Token> {
        self.after(path, |grammar| match grammar.matcher.is_stopped() {
            _ if grammar.ended || grammar.has_failed() => Vec::new(),
            true => vec![grammar.end_of_reply],
            false => grammar.matcher.compute_ff_tokens().into_iter().map(Token).collect(),
        })
    }

    /// A path is followed on a copy, which a draft that breaks the grammar spoils alone.
    fn after<T>(&mut self, path: &[Token], read: impl FnOnce(&mut Self) -> T) -> T {
        if path.is_empty() {
            return read(self);
        }
        let mut copy = Self { matcher: self.matcher.clone(), ..*self };
        copy.consume(path);
        read(&mut copy)
    }
}

/// The copy shares nothing, so its work is not counted against the original.
impl Clone for Grammar {
    fn clone(&self) -> Self {
        Self { matcher: self.matcher.deep_clone(), ..*self }
    }
}

impl Mask {
    pub(crate) fn contains(&self, token: Token) -> bool {
        (token.0 as usize) < self.0.len() && self.0.is_allowed(token.0)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = Token> {
        self.0.iter().map(Token)
    }
}
