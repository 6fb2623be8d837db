//! What runs inside a worker process. This is the only file that has llguidance compile or run a grammar.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use llguidance::api::{ParserLimits, TopLevelGrammar};
use llguidance::earley::{BiasComputer, ParserRecognizer};
use llguidance::toktrie::{SimpleVob, TokEnv, TokRxInfo, TokTrie, TokenId, TokenizerEnv};
use llguidance::{Matcher, ParserFactory};
use serde::{Deserialize, Serialize};

use super::json_schema::JsonSchema;
use super::limits::TRIAL_MASKS;
use super::source::{Refusal, Relaxation, Source, refuse_all};
use super::specification::Specification;
use super::verdicts::Verdict;
use crate::limits::CACHE_BYTES;
use model::{NextTokens, Token, Vocabulary, noise};

/// The most forced tokens that are computed at once. No pass or draft could use more.
const MAX_FORCED_TOKENS: usize = 64;
/// Applications send the same few schemas again and again, so a worker keeps its latest compiled
/// grammars: at most this many, and [`CACHE_BYTES`] in all.
const CACHED_GRAMMARS: usize = 8;

/// Compiles grammars and computes their masks, for one vocabulary and one reply at a time.
#[derive(Clone)]
pub struct GrammarService {
    factory: Arc<ParserFactory>,
    tokenizer: Arc<GreedyTokenizer>,
    end_of_reply: Token,
    vocabulary_size: usize,
    cursor: Option<Cursor>,
    /// The most recently used is first. Where there is no sandbox, all workers share this.
    compiled: Arc<Mutex<VecDeque<Compiled>>>,
}

/// A vocabulary, as it is sent to a worker.
#[derive(Serialize, Deserialize)]
pub struct Spellings {
    tokens: Vec<Vec<u8>>,
    end_of_reply: Token,
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Writes a grammar, with what earlier trials found must be left out, and tries it.
    Write { specification: Box<Specification>, relaxations: Vec<Relaxation> },
    /// Tries a grammar that is already written.
    Try { source: String },
    /// Compiles a grammar, for a reply that is empty so far. Only a reply in the same cache `scope`
    /// may reuse the result, so that no caller can tell from the time what another has sent.
    Open { source: Arc<str>, scope: Option<u128> },
    /// Adds `tokens` to the reply, and then says what may follow each of the `paths`.
    Advance { tokens: Vec<Token>, paths: Vec<Vec<Token>> },
    /// Forgets the reply.
    Close,
}

#[derive(Serialize, Deserialize)]
pub enum Response {
    Done,
    /// The answer to `Write`, or to a `Try` that has failed.
    Verdict(Verdict),
    /// The answer to `Write`, if only schemas that are not strict are unsupported.
    Relax(Relaxation),
    /// The answer to `Advance`: what may follow each path. `None` for a path that breaks the
    /// grammar, or exceeds one of llguidance's own limits.
    Answers(Vec<Option<NextTokens>>),
}

/// A grammar that has not been advanced.
struct Compiled {
    scope: u128,
    source: Arc<str>,
    matcher: Matcher,
    heap_bytes: isize,
}

/// One reply's state in a compiled grammar.
#[derive(Clone)]
struct Cursor {
    matcher: Matcher,
    /// The text holds the token that ends a reply.
    has_ended: bool,
}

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

/// Computes a mask that allows nothing, and so visits no state of the lexer.
impl BiasComputer for GreedyTokenizer {
    fn compute_bias(&self, _: &mut ParserRecognizer<'_>, _: &[u8]) -> SimpleVob {
        self.0.alloc_token_set()
    }

    fn trie(&self) -> &TokTrie {
        &self.0
    }
}

impl Spellings {
    pub(super) fn of(vocabulary: &dyn Vocabulary) -> Self {
        let end_of_reply = vocabulary.end_of_reply();
        let spell = |token| match vocabulary.bytes(token) {
            _ if token == end_of_reply => b"\xff<end>".to_vec(),
            // This byte marks llguidance's special tokens, and is in no UTF-8 text.
            bytes if bytes.contains(&TokTrie::SPECIAL_TOKEN_MARKER) => Vec::new(),
            bytes => bytes.to_vec(),
        };
        let tokens = (0..vocabulary.vocabulary_size()).map(Token).map(spell).collect();
        Self { tokens, end_of_reply }
    }
}

impl sandbox::Service for GrammarService {
    const NAME: &str = "grammar";
    type Setup = Spellings;
    type Request = Request;
    type Response = Response;

    fn new(Spellings { tokens, end_of_reply }: &Spellings) -> Self {
        let trie = TokTrie::from(&TokRxInfo::new(tokens.len() as u32, end_of_reply.0), tokens);
        let tokenizer = Arc::new(GreedyTokenizer(trie));
        let environment: TokEnv = tokenizer.clone();
        let mut factory =
            ParserFactory::new_simple(&environment).expect("the default slices are valid");
        *factory.quiet().limits_mut() = ParserLimits {
            // Turn off these two limits. The work that they count depends on which masks were
            // computed earlier, and so on peers' drafts, which must not affect a reply. The
            // sandbox's limits take their place.
            step_lexer_fuel: u64::from(u32::MAX),
            max_lexer_states: u32::MAX as usize,
            // Verbose errors would quote the reply's text, which must not reach a log.
            verbose_errors: false,
            ..ParserLimits::default()
        };
        let (end_of_reply, vocabulary_size) = (*end_of_reply, tokens.len());
        Self {
            factory: Arc::new(factory),
            tokenizer,
            end_of_reply,
            vocabulary_size,
            cursor: None,
            compiled: Arc::default(),
        }
    }

    fn handle(&mut self, request: Request) -> Response {
        match request {
            Request::Write { specification, relaxations } => {
                let response = self.write_and_try(&specification, &relaxations);
                return response.unwrap_or_else(|refusal| Response::Verdict(Err(refusal)));
            }
            Request::Try { source } => {
                if let Some(reason) = self.try_out(&source) {
                    return Response::Verdict(Err(refuse_all(&[], reason)));
                }
            }
            Request::Open { source, scope } => {
                let matcher = match scope {
                    Some(scope) => self.compile_or_copy(source, scope),
                    None => self.compile(&source),
                };
                self.cursor = Some(Cursor { matcher, has_ended: false });
            }
            Request::Advance { tokens, paths } => {
                let mut cursor = self.cursor.take().expect("it has been opened");
                self.consume(&mut cursor, &tokens);
                let answers = paths.iter().map(|path| self.after(&mut cursor, path)).collect();
                self.cursor = Some(cursor);
                return Response::Answers(answers);
            }
            Request::Close => self.cursor = None,
        }
        Response::Done
    }
}

impl GrammarService {
    /// Compiles a grammar. Any error, now or in a later step, is kept in the matcher.
    fn compile(&self, source: &str) -> Matcher {
        let mut parser = self.factory.create_parser(TopLevelGrammar::from_lark(source.into()));
        // Until its first mask, the lexer has only the fuel that compiling has left. A replay computes no
        // mask, so it would run out where the reply's first worker did not. llguidance does not cache
        // a mask that follows a prefix, so this one does nothing but refill the fuel.
        if let Ok(parser) = &mut parser {
            parser.parser.compute_bias(&*self.tokenizer, b" ");
        }
        Matcher::new(parser)
    }

    fn compile_or_copy(&self, source: Arc<str>, scope: u128) -> Matcher {
        let mut cache = self.compiled.lock().expect("no holder panics");
        let cached = cache.iter().position(|it| it.scope == scope && it.source == source);
        let compiled = cached.and_then(|at| cache.remove(at)).unwrap_or_else(|| {
            let heap_before = sandbox::heap_bytes();
            let matcher = self.compile(&source);
            Compiled { scope, source, matcher, heap_bytes: sandbox::heap_bytes() - heap_before }
        });
        if compiled.heap_bytes > CACHE_BYTES {
            return compiled.matcher;
        }
        let copy = compiled.matcher.deep_clone();
        cache.push_front(compiled);
        cache.truncate(CACHED_GRAMMARS);
        while cache.iter().map(|it| it.heap_bytes).sum::<isize>() > CACHE_BYTES {
            cache.pop_back();
        }
        copy
    }

    fn consume(&self, cursor: &mut Cursor, tokens: &[Token]) {
        for &token in tokens {
            cursor.has_ended |= token == self.end_of_reply;
            if !cursor.has_ended {
                _ = cursor.matcher.consume_token(token.0);
            }
        }
    }

    /// A path is followed on a copy, so that a draft that breaks the grammar spoils only the copy.
    fn after(&self, cursor: &mut Cursor, path: &[Token]) -> Option<NextTokens> {
        if path.is_empty() {
            return self.next(cursor);
        }
        let mut copy = cursor.clone();
        self.consume(&mut copy, path);
        self.next(&mut copy)
    }

    fn next(&self, Cursor { matcher, has_ended }: &mut Cursor) -> Option<NextTokens> {
        if matcher.is_error() {
            return None;
        } else if *has_ended || matcher.is_stopped() {
            let forced = if *has_ended { Vec::new() } else { vec![self.end_of_reply] };
            return Some(NextTokens { mask: self.only_the_end(), forced });
        }
        let forced = matcher.compute_ff_tokens().into_iter().take(MAX_FORCED_TOKENS).map(Token);
        let mask = matcher.compute_mask_or_eos().ok()?;
        let mask = if mask.is_zero() { self.only_the_end() } else { mask.as_slice().to_vec() };
        Some(NextTokens { mask, forced: forced.collect() })
    }

    fn only_the_end(&self) -> Vec<u32> {
        let mut mask = vec![0; self.vocabulary_size.div_ceil(32)];
        mask[self.end_of_reply.0 as usize / 32] = 1 << (self.end_of_reply.0 % 32);
        mask
    }

    fn write_and_try(
        &self,
        specification: &Specification,
        relaxations: &[Relaxation],
    ) -> Result<Response, Refusal> {
        let (json_schema, tools) = (specification.json_schema.as_deref(), specification.tools());
        let mut source =
            Source::new(json_schema, &tools, &specification.format, specification.version)?;
        relaxations.iter().try_for_each(|relaxation| source.relax(relaxation))?;
        let text = source.text()?;
        match self.try_out(&text) {
            Some(reason) => self.blame(&source, reason).map(Response::Relax),
            None => Ok(Response::Verdict(Ok(text))),
        }
    }

    /// Finds what makes a grammar unsupported for this `reason`. Fails if that cannot be left out.
    fn blame(&self, source: &Source, reason: String) -> Result<Relaxation, Refusal> {
        let mut relaxations = Vec::new();
        // Compiling finds nearly every fault, and takes far less time than following a grammar.
        for only_compiles in [true, false] {
            let check = |part: &JsonSchema| match format!("start: {}", part.rule()) {
                source if only_compiles => explain_error(&self.compile(&source)),
                source => self.try_out(&source),
            };
            for (index, part) in source.values.iter().enumerate() {
                let Some(reason) = check(part) else { continue };
                if part.is_strict {
                    return Err(source.origins[index].refuse(reason));
                }
                relaxations.push((index, part.unenforceable(|it| check(it).is_none())));
            }
            if !relaxations.is_empty() {
                return Ok(Relaxation::Keywords(relaxations));
            }
        }
        Err(refuse_all(&source.schemas, reason))
    }

    /// Compiles a grammar and follows it at random, twice. Returns llguidance's error, if it has one.
    fn try_out(&self, source: &str) -> Option<String> {
        let (start, trie) = (self.compile(source), self.factory.tok_env().tok_trie());
        // Walk once by single bytes, which soon closes a string and reaches what follows it, and
        // once by long tokens, which exercises patterns.
        [true, false].into_iter().find_map(|by_bytes| {
            let mut cursor = Cursor { matcher: start.clone(), has_ended: false };
            for step in 0..u64::from(TRIAL_MASKS / 2) {
                let Some(next) = self.next(&mut cursor).filter(|_| !cursor.has_ended) else {
                    break;
                };
                let rank = |token: &Token| {
                    (by_bytes && trie.token(token.0).len() != 1, noise::hash(step, token.0.into()))
                };
                self.consume(&mut cursor, next.allowed().min_by_key(rank).as_slice());
            }
            explain_error(&cursor.matcher)
        })
    }
}

/// The gist of llguidance's error, if it has one.
fn explain_error(matcher: &Matcher) -> Option<String> {
    let error = matcher.get_error()?;
    let first_line = error.lines().next().unwrap_or_default();
    let reason = first_line.rsplit("JSON schema: ").next().unwrap_or(first_line);
    // An error in a pattern shows the pattern first, and says what is wrong on a later line.
    Some(match error.lines().find_map(|line| line.strip_prefix("error: ")) {
        Some(detail) => format!("in a pattern, {detail}"),
        None => reason.to_owned(),
    })
}

#[cfg(test)]
mod tests {
    use sandbox::Service;

    use super::*;

    #[test]
    fn a_compiled_grammar_is_reused_only_within_its_cache_scope() {
        let tokens = vec![b"\xff<end>".to_vec(), b"a".to_vec()];
        let mut service = GrammarService::new(&Spellings { tokens, end_of_reply: Token(0) });
        let cached_after = |scope| {
            service.handle(Request::Open { source: "start: /a+/".into(), scope });
            service.compiled.lock().unwrap().len()
        };
        assert_eq!([None, Some(1), Some(1), Some(2)].map(cached_after), [0, 1, 1, 2]);
    }
}
