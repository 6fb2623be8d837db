//! A model's own tokenizer.

use std::thread;

use chat_template::{ChatTemplate, ControlTokens};
use llama_cpp_2::model::LlamaModel;
use llama_cpp_2::token::LlamaToken;
use llama_cpp_2::vocab::LlamaVocab;
use model::{Fingerprint, GrammarCache, Message, PromptOptions, ReplyFormat, Token, Tokenizer};

use crate::Error;

/// Enough to tokenize a text of short words.
const STACK_BYTES: usize = 2 << 20;
/// Several times what `std::regex` was seen to need. Only the part that is used takes memory.
const STACK_BYTES_PER_BYTE: usize = 2 << 10;

pub(crate) struct Vocabulary {
    inner: LlamaVocab<'static>,
    bytes: Vec<Vec<u8>>,
    /// Every token with which the model may end a reply.
    endings: Vec<Token>,
    end_of_reply: Token,
    /// Only an anchor needs one, so a draft model may do without.
    template: Result<ChatTemplate, String>,
    grammars: GrammarCache,
}

impl Vocabulary {
    pub(crate) fn new(model: &'static LlamaModel, template: Option<&str>) -> Self {
        let inner = model.vocab();
        let spell = |token: LlamaToken| match token.0 {
            0.. => String::from_utf8_lossy(&inner.token_to_piece(token, true, None)).into_owned(),
            _ => String::new(),
        };
        let controls = inner.tokens().filter(|&token| inner.is_control(token)).map(spell);
        let controls = ControlTokens {
            bos: spell(inner.bos()),
            eos: spell(inner.eos()),
            all: controls.collect(),
        };
        let own = || model.chat_template(None).ok()?.to_string().ok();
        let template = match template.map(String::from).or_else(own) {
            Some(source) => ChatTemplate::new(source, controls).map_err(|it| it.to_string()),
            None => Err("the file has none".into()),
        };
        Self {
            bytes: inner.tokens().map(|token| inner.token_to_piece(token, false, None)).collect(),
            endings: inner.tokens().filter(|&token| inner.is_eog(token)).map(ours).collect(),
            end_of_reply: ours(inner.eos()),
            template,
            grammars: GrammarCache::default(),
            inner,
        }
    }

    pub(crate) fn check_template(&self) -> Result<(), Error> {
        self.template.as_ref().map(drop).map_err(|reason| Error::Template(reason.clone()))
    }

    pub(crate) fn is_ending(&self, token: Token) -> bool {
        self.endings.contains(&token)
    }

    /// llama.cpp splits many models' text with `std::regex`, which recurses at every character of a
    /// word. So this runs on a stack that has room for the whole text to be one word.
    fn tokenize(&self, text: &str, with_controls: bool) -> Vec<Token> {
        let work = || self.inner.tokenize(text.as_bytes(), false, with_controls);
        let roomy =
            thread::Builder::new().stack_size(STACK_BYTES + STACK_BYTES_PER_BYTE * text.len());
        let tokens = thread::scope(|scope| {
            roomy.spawn_scoped(scope, work).expect("the tokenizer needs a thread").join()
        });
        self.begun(tokens.expect("the tokenizer has failed"))
    }

    /// Adds the token that opens a text, if the model wants one and no template has written it.
    fn begun(&self, mut tokens: Vec<LlamaToken>) -> Vec<Token> {
        let begin = if self.inner.bos().0 < 0 { self.inner.eos() } else { self.inner.bos() };
        if tokens.first().is_none_or(|&first| self.inner.should_add_bos() && first != begin) {
            tokens.insert(0, begin);
        }
        tokens.into_iter().map(ours).collect()
    }
}

impl model::Vocabulary for Vocabulary {
    fn bytes(&self, token: Token) -> &[u8] {
        self.bytes.get(token.0 as usize).map_or(&[], Vec::as_slice)
    }

    fn end_of_reply(&self) -> Token {
        self.end_of_reply
    }

    fn vocabulary_size(&self) -> u32 {
        self.bytes.len() as u32
    }

    fn grammar_cache(&self) -> &GrammarCache {
        &self.grammars
    }
}

impl Tokenizer for Vocabulary {
    fn encode_prompt(
        &self,
        messages: &[Message],
        options: &PromptOptions,
    ) -> (Vec<Token>, ReplyFormat) {
        let template = self.template.as_ref().expect("a target has a chat template");
        let (text, format) = template.render(messages, options);
        (self.tokenize(&text, true), format)
    }

    fn encode_text(&self, text: &str) -> Vec<Token> {
        self.tokenize(text, false)
    }

    fn fingerprint(&self) -> Fingerprint {
        Fingerprint::of_vocabulary(self.bytes.iter().map(Vec::as_slice))
    }
}

fn ours(token: LlamaToken) -> Token {
    Token(token.0.cast_unsigned())
}
