//! What a file has and its text lacks, which the operator is told when the file is added.

use std::collections::BTreeMap;

use crate::stored_text::tidy;

/// A note names this many examples, each cut to this length. The notes travel in a header.
const EXAMPLES: usize = 5;
const EXAMPLE_BYTES: usize = 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Omission {
    Hidden,
    Struck,
    FrontMatter,
    Frame,
    StyleSheet,
    Selector,
    Doubt,
    Comment,
    /// The examples of this kind and the later ones are pages.
    Picture,
    Symbol,
    Layer,
}

#[derive(Default)]
pub(super) struct Omissions(BTreeMap<Omission, Examples>);

#[derive(Default)]
struct Examples {
    first: Vec<String>,
    others: usize,
}

impl Omissions {
    /// Records a `text` that was left out, if it says anything.
    pub(super) fn add(&mut self, kind: Omission, text: &str) {
        let text = tidy(text);
        if text.contains(char::is_alphanumeric) {
            let start = &text[..text.floor_char_boundary(EXAMPLE_BYTES)];
            self.push(kind, format!("“{start}{}”", if start == text { "" } else { "…" }));
        }
    }

    pub(super) fn add_page(&mut self, kind: Omission, page: usize) {
        self.push(kind, page.to_string());
    }

    fn push(&mut self, kind: Omission, example: String) {
        let Examples { first, others } = self.0.entry(kind).or_default();
        let most = if kind >= Omission::Picture { 10 * EXAMPLES } else { EXAMPLES };
        match first.contains(&example) {
            true => {}
            false if first.len() < most => first.push(example),
            false => *others += 1,
        }
    }

    pub(super) fn into_notes(self) -> Vec<String> {
        let note = |(kind, Examples { first, others })| {
            let more = if others > 0 { format!(" and {others} more") } else { String::new() };
            let list = first.join(", ") + &more;
            let pages = format!("{} {list}", if first.len() == 1 { "page" } else { "pages" });
            match kind {
                Omission::Hidden => format!("Hidden text was left out: {list}."),
                Omission::Struck => format!("Text that is struck out was left out: {list}."),
                Omission::FrontMatter => format!("The front matter was left out: {list}."),
                Omission::Frame => format!("What a frame shows is not in the file: {list}."),
                Omission::StyleSheet => format!(
                    "A style sheet is not in the file, so any text that it hides was kept: {list}."
                ),
                Omission::Selector => format!(
                    "Some rules of style could not be applied, so any text that they hide was kept: {list}."
                ),
                Omission::Doubt => format!(
                    "Text that may be hidden, by rules of style that could not be applied, was kept: {list}."
                ),
                Omission::Comment => format!("Comments were left out: {list}."),
                Omission::Picture => format!(
                    "Words in pictures were not read, on {pages}. If that is a scan, run text \
                     recognition (OCR) on the file and add it again."
                ),
                Omission::Symbol => {
                    format!("A symbol that has no letter stands as \u{fffd}, on {pages}.")
                }
                Omission::Layer => format!("Text in a hidden layer was left out, on {pages}."),
            }
        };
        self.0.into_iter().map(note).collect()
    }
}
