//! The stand-in's tokenizer: byte-level byte-pair encoding, and a chat template.
//!
//! Tokens 0 to 255 are the bytes, so any text can be spelt. Four control tokens follow, which no
//! text can spell, and then the merges in the order in which they were learnt. Five bytes that
//! UTF-8 never uses stand for the markers of reasoning, JSON and tool calls.

use std::collections::HashMap;

use crate::merges::{Pair, Trainer, spell};
use grammar::GrammarWorkers;
use model::{
    CallFormat, Fingerprint, Grammars, Message, PromptOptions, Reasoning, ReplyFormat, Role, Token,
    Tokenizer, Tool, Unservable, Vocabulary, tools_as_text,
};

/// Closes every message, and so ends a reply.
pub(crate) const END: Token = Token(256);
const SYSTEM: Token = Token(257);
const USER: Token = Token(258);
/// Opens the assistant's message.
pub(crate) const ASSISTANT: Token = Token(259);
pub(crate) const THINK_OPEN: Token = Token(0xf8);
pub(crate) const THINK_CLOSE: Token = Token(0xf9);
pub(crate) const CALL_OPEN: Token = Token(0xfa);
pub(crate) const WANTS_JSON: Token = Token(0xfb);
pub(crate) const WANTS_CALL: Token = Token(0xfc);
const MARKERS: [(Token, &str); 5] = [
    (THINK_OPEN, model::THINK_OPEN),
    (THINK_CLOSE, model::THINK_CLOSE),
    (CALL_OPEN, "<tool_call>"),
    (WANTS_JSON, ""),
    (WANTS_CALL, ""),
];

const MAX_VOCABULARY: usize = 32_768;

/// Longer words are cut up. Merging is quadratic in a word's length, so this keeps it linear in
/// the text's.
const MAX_WORD_BYTES: usize = 32;
/// The most tools that are matched by name. With more, everyday words would match too often.
const FEW_TOOLS: usize = 8;

/// A vocabulary learnt from a corpus.
pub(crate) struct Subwords {
    spellings: Vec<Vec<u8>>,
    merges: HashMap<Pair, Token>,
    fingerprint: Fingerprint,
    grammars: GrammarWorkers,
}

impl Subwords {
    pub(crate) fn train(corpus: &str) -> Self {
        let mut spellings: Vec<Vec<u8>> = (0..=u8::MAX).map(|byte| vec![byte]).collect();
        spellings.resize(ASSISTANT.0 as usize + 1, Vec::new());
        for (token, spelling) in MARKERS {
            spellings[token.0 as usize] = spelling.into();
        }
        let mut merges = HashMap::new();
        let mut digest = blake3::Hasher::new();
        let mut trainer = Trainer::new(words(corpus.as_bytes()));
        while spellings.len() < MAX_VOCABULARY
            && let Some((pair, count)) = trainer.pop_commonest()
        {
            let spelling = [pair.0, pair.1].map(|part| &spellings[part.0 as usize][..]).concat();
            // Merge even a pair that occurs once, since a small corpus holds most ordinary words
            // only once. Rare non-ASCII characters stay in pieces, as in a real vocabulary, so that
            // replies do split characters between tokens.
            if count > 1 || spelling.is_ascii() {
                let joined = Token(spellings.len() as u32);
                trainer.merge(pair, joined);
                merges.insert(pair, joined);
                spellings.push(spelling);
                digest.update(&pair.0.0.to_le_bytes()).update(&pair.1.0.to_le_bytes());
            }
        }
        Self {
            spellings,
            merges,
            fingerprint: digest.finalize().into(),
            grammars: GrammarWorkers::default(),
        }
    }

    pub(crate) fn encode(&self, text: &str) -> impl Iterator<Item = Token> {
        words(text.as_bytes()).flat_map(|word| self.encode_word(word))
    }

    /// Whether `right`, written after `left`, goes on with the same word.
    pub(crate) fn same_word(&self, left: Token, right: Token) -> bool {
        match (self.bytes(left).last(), self.bytes(right).first()) {
            (Some(&left), Some(&right)) => same_word(left, right),
            _ => false,
        }
    }

    /// Replays the merges that apply, oldest first.
    fn encode_word(&self, word: &[u8]) -> Vec<Token> {
        let merged = |left, right| self.merges.get(&(left, right)).copied();
        let mut tokens = spell(word);
        let mut joints: Vec<_> =
            tokens.array_windows().map(|&[left, right]| merged(left, right)).collect();
        while let Some((joined, at)) =
            joints.iter().enumerate().filter_map(|(at, joint)| Some(((*joint)?, at))).min()
        {
            tokens[at] = joined;
            tokens.remove(at + 1);
            joints.remove(at);
            for beside in at.saturating_sub(1)..joints.len().min(at + 1) {
                joints[beside] = merged(tokens[beside], tokens[beside + 1]);
            }
        }
        tokens
    }
}

impl Vocabulary for Subwords {
    fn bytes(&self, token: Token) -> &[u8] {
        self.spellings.get(token.0 as usize).map_or(&[], Vec::as_slice)
    }

    fn end_of_reply(&self) -> Token {
        END
    }

    fn vocabulary_size(&self) -> u32 {
        self.spellings.len() as u32
    }

    fn grammars(&self) -> &dyn Grammars {
        &self.grammars
    }
}

impl Tokenizer for Subwords {
    fn encode_prompt(
        &self,
        messages: &[Message],
        options: &PromptOptions,
    ) -> Result<(Vec<Token>, ReplyFormat), Unservable> {
        let PromptOptions { tools, must_call, json, reasoning_effort, .. } = *options;
        let mut tokens = Vec::new();
        for message in tools_as_text(messages, options) {
            tokens.push(match message.role {
                Role::System => SYSTEM,
                Role::User | Role::Tool => USER,
                Role::Assistant => ASSISTANT,
            });
            tokens.extend(self.encode(&message.content));
            tokens.push(END);
        }
        if options.continues {
            tokens.pop();
        } else {
            tokens.push(ASSISTANT);
        }
        let thinks = !options.continues && reasoning_effort.is_some_and(|effort| effort != "none");
        tokens.extend(json.then_some(WANTS_JSON));
        tokens.extend((must_call || mentions_a_tool(messages, tools)).then_some(WANTS_CALL));
        tokens.extend(thinks.then_some(THINK_OPEN));
        let reasoning = if thinks { Reasoning::Begun } else { Reasoning::None };
        let calls = (!tools.is_empty()).then(|| Box::new(CallFormat::fallback()));
        Ok((tokens, ReplyFormat { reasoning, calls, json: json.into() }))
    }

    fn encode_text(&self, text: &str) -> Vec<Token> {
        // Every passage of the corpus was learnt as a reply.
        [ASSISTANT].into_iter().chain(self.encode(text)).collect()
    }

    fn fingerprint(&self) -> Fingerprint {
        self.fingerprint
    }
}

/// Cuts text into the stretches that no token may cross.
fn words(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.chunk_by(|&left, &right| same_word(left, right))
        .flat_map(|word| word.chunks(MAX_WORD_BYTES))
}

/// A word is a run of letters, digits or line breaks, or one mark, with the space before it.
fn same_word(left: u8, right: u8) -> bool {
    let is_letter = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'\'' || !byte.is_ascii();
    match (left, right) {
        (b'\n', b'\n') => true,
        (b' ', _) => !right.is_ascii_whitespace(),
        _ => is_letter(left) && is_letter(right),
    }
}

/// Whether the user has just spoken of a tool: by a word of its name, or as "tool".
fn mentions_a_tool(messages: &[Message], tools: &[Tool]) -> bool {
    let words = |text: &str| -> Vec<String> {
        let words = text.split(|it: char| !it.is_alphanumeric()).map(str::to_lowercase);
        words.filter(|word| word.len() > 2 && word != "get").collect()
    };
    let question = messages.last().filter(|last| last.role == Role::User && !tools.is_empty());
    let names: Vec<_> = tools
        .iter()
        .filter(|_| tools.len() <= FEW_TOOLS)
        .flat_map(|tool| words(&tool.name))
        .collect();
    let asked = question.map_or_else(Vec::new, |question| words(&question.content));
    asked.iter().any(|word| word == "tool" || names.contains(word))
}
