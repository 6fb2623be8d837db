//! Telling the control tokens that a template writes from a caller's text that only spells one.
//!
//! A template may trim, cut or join a caller's text, so no check of that text can tell what it will
//! spell in the end. Instead, every control token in the template's own source is put between two
//! marks, which are characters that the chat does not hold. Only a marked spelling in the rendered
//! prompt becomes a control token. An unmarked one, such as `<|im_end|>` in a message, is tokenized
//! like any other text.

use std::collections::BTreeSet;
use std::ops::Range;

use aho_corasick::{AhoCorasick, AhoCorasickKind, MatchKind};
use model::{Dialect, Token};
use serde::{Deserialize, Serialize};

use crate::Error;

/// Both marks are code points that Unicode reserves for a program's internal use.
const START: char = '\u{fdd0}';
const END: char = '\u{fdd1}';
/// Planes in which Unicode has no characters. No request is long enough to hold them all.
pub(crate) const SPARE: Range<char> = '\u{40000}'..'\u{e0000}';
const ROLES: [&str; 4] = ["system", "user", "assistant", "tool"];

/// How a vocabulary spells the tokens that only a template may write.
#[derive(Clone)]
pub struct ControlTokens {
    /// The variables that spell a token, such as `bos_token`, and their values.
    pub named: Vec<(String, String)>,
    /// Those that the samples of a model's id get. See [`model::PromptOptions::is_sample`].
    pub named_in_samples: Vec<(String, String)>,
    /// Every control token. No spelling is empty.
    pub all: Vec<(Token, String)>,
    /// The spellings of the added tokens that are not control tokens.
    pub added: Vec<String>,
    /// The dialect whose tokens it has.
    pub dialect: Dialect,
    /// The tokens that stand for a usual marker in a reply: each one's spelling, and that marker.
    pub synonyms: &'static [(&'static str, &'static str)],
}

impl ControlTokens {
    /// A marker, and its synonyms.
    pub(crate) fn spellings_of(&self, marker: &'static str) -> impl Iterator<Item = &str> {
        self.synonyms.iter().filter(move |it| it.1 == marker).map(|it| it.0).chain([marker])
    }
}

/// A part of a rendered prompt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Piece {
    /// Text to be tokenized, in which nothing is a control token. Texts that follow one another are
    /// tokenized as one, except that no [marker](crate::ChatTemplate::is_marker) may span two.
    Text(String),
    /// A control token that the template wrote, and its spelling.
    Control(Token, String),
}

impl Piece {
    /// What the template wrote here.
    pub fn spelling(&self) -> &str {
        let (Self::Text(text) | Self::Control(_, text)) = self;
        text
    }
}

/// Marks the control tokens in a template, and finds them again in what it renders.
pub(crate) struct Marks {
    unmarked: AhoCorasick,
    marked: AhoCorasick,
    /// The token for each of `marked`'s patterns.
    tokens: Vec<Token>,
    /// Some templates never spell a token whole, but build it from a role: `'<|' + role + '|>'`. For
    /// those, each role's name carries a mark too.
    marks_roles: bool,
}

impl Marks {
    pub(crate) fn new(controls: &ControlTokens, marks_roles: bool) -> Result<Self, Error> {
        let all = controls.all.iter();
        let whole = all.clone().map(|(token, it)| (*token, format!("{START}{it}{END}")));
        let built = all.clone().filter_map(|(token, it)| Some((*token, with_marked_role(it)?)));
        let (tokens, marked): (_, Vec<_>) = whole.chain(built.filter(|_| marks_roles)).unzip();
        let unmarked = finder(all.map(|(_, spelling)| spelling))?;
        Ok(Self { unmarked, marked: finder(&marked)?, tokens, marks_roles })
    }

    /// Marks the control tokens in a template's source, or in a value that is not a caller's.
    pub(crate) fn mark(&self, source: &str) -> String {
        let mut marked = String::new();
        self.unmarked.replace_all_with(
            &source.replace([START, END], "\u{fffd}"),
            &mut marked,
            |_, spelling, marked| {
                *marked += &format!("{START}{spelling}{END}");
                true
            },
        );
        for role in ROLES.into_iter().filter(|_| self.marks_roles) {
            for quote in ['\'', '"'] {
                let literal = |role: &str| format!("{quote}{role}{quote}");
                marked = marked.replace(&literal(role), &literal(&self.role(role)));
            }
        }
        marked
    }

    /// A role's name, as the marked template knows it.
    pub(crate) fn role(&self, name: &str) -> String {
        if self.marks_roles { format!("{name}{END}") } else { name.into() }
    }

    /// Cuts what the marked template has rendered into control tokens and the text between them.
    pub(crate) fn split(&self, rendered: String, spare: Option<SpareMarks>) -> Vec<Piece> {
        let swap = |text: String| spare.map(|spare| spare.swap(&text)).unwrap_or(text);
        let rendered = &swap(rendered);
        let text = |marked: &str| {
            let text = swap(marked.replace([START, END], ""));
            (!text.is_empty()).then_some(Piece::Text(text))
        };
        let (mut pieces, mut done) = (Vec::new(), 0);
        for found in self.marked.find_iter(rendered) {
            pieces.extend(text(&rendered[done..found.start()]));
            let spelling = rendered[found.range()].replace([START, END], "");
            pieces.push(Piece::Control(self.tokens[found.pattern()], spelling));
            done = found.end();
        }
        pieces.extend(text(&rendered[done..]));
        pieces
    }

    /// The first control token that is spelt in the text of `pieces`.
    pub(crate) fn find_unmarked<'a>(&self, pieces: &'a [Piece]) -> Option<&'a str> {
        pieces.iter().find_map(|piece| match piece {
            Piece::Text(text) => self.unmarked.find(text).map(|found| &text[found.range()]),
            Piece::Control(..) => None,
        })
    }
}

/// The marks for a chat that holds one of the usual two.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SpareMarks([char; 2]);

impl SpareMarks {
    /// Two characters that are not in `chat`, or `None` if the usual marks will do.
    pub(crate) fn for_chat(chat: &str) -> Result<Option<Self>, Error> {
        if !chat.contains([START, END]) {
            return Ok(None);
        }
        let taken: BTreeSet<char> = chat.chars().filter(|it| SPARE.contains(it)).collect();
        let mut free = SPARE.filter(|it| !taken.contains(it));
        let (start, end) = free.next().zip(free.next()).ok_or_else(|| {
            Error::Broken("it holds too many code points that are not characters".into())
        })?;
        Ok(Some(Self([start, end])))
    }

    /// Exchanges these marks and the usual ones.
    pub(crate) fn swap(self, text: &str) -> String {
        let Self([start, end]) = self;
        let swap = |character| match character {
            START => start,
            END => end,
            _ if character == start => START,
            _ if character == end => END,
            _ => character,
        };
        text.chars().map(swap).collect()
    }
}

/// A spelling such as `<|user|>`, as it comes out when a template builds it from a marked role.
fn with_marked_role(spelling: &str) -> Option<String> {
    let lower_case = spelling.to_ascii_lowercase();
    let end = ROLES.iter().find_map(|role| Some(lower_case.find(role)? + role.len()))?;
    Some(format!("{}{END}{}", &spelling[..end], &spelling[end..]))
}

fn finder(spellings: impl IntoIterator<Item: AsRef<[u8]>>) -> Result<AhoCorasick, Error> {
    // Unlike a DFA, this takes memory in proportion to the spellings, which a model file chooses.
    let mut builder = AhoCorasick::builder();
    builder.kind(Some(AhoCorasickKind::ContiguousNFA)).match_kind(MatchKind::LeftmostLongest);
    builder.build(spellings).map_err(|error| Error::Broken(error.to_string()))
}
