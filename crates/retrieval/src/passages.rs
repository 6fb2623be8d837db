//! Splits a document's text into passages, each short enough that several fit in a prompt.

use serde::{Deserialize, Serialize};

use crate::PAGE_END;

/// The most text in one passage, without its headings. That is about 170 tokens of English.
const BODY_BYTES: usize = 700;
/// A longer line that begins with `#` is taken for text.
const HEADING_BYTES: usize = 120;
/// A passage begins with at most this many of the headings that it stands under.
const HEADINGS: usize = 2;
/// The longest [`Passage::text`].
pub const MAX_PASSAGE_BYTES: usize = BODY_BYTES + HEADINGS * (HEADING_BYTES + 1);

/// Where a passage may end, from the best to the worst.
const BREAKS: [&[&str]; 4] =
    [&["\n\n"], &[". ", ".\n", "? ", "?\n", "! ", "!\n", "。"], &["\n"], &[" "]];

/// A part of a document.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Passage {
    /// The document's name.
    pub document: String,
    /// The page that it is on, counted from 1, if the document has pages.
    pub page: Option<u32>,
    /// Its headings, each on a line, and then its own text.
    pub text: String,
}

/// The words of a document's name.
pub fn title_of(name: &str) -> String {
    name.rsplit_once('.').map_or(name, |(title, _)| title).replace(['_', '"'], " ")
}

/// All of `text`, in order. No passage crosses a heading or the end of a page.
pub(crate) fn split(document: &str, text: &str) -> Vec<Passage> {
    let (mut passages, mut headings) = (Vec::new(), Vec::<(usize, &str)>::new());
    let has_pages = text.contains(PAGE_END);
    for (page, text) in (1..).zip(text.split(PAGE_END)) {
        let page = has_pages.then_some(page);
        let lines = Vec::from_iter(text.lines());
        let mut sections = lines.chunk_by(|_, line| heading(line).is_none()).peekable();
        while let Some(section) = sections.next() {
            let own = heading(section[0]);
            if let Some((level, title)) = own {
                headings.retain(|&(outer, _)| outer < level);
                headings.push((level, title));
            }
            let nearest = headings.iter().skip(headings.len().saturating_sub(HEADINGS));
            let start = String::from_iter(nearest.flat_map(|(_, title)| [title, "\n"]));
            let body = section[own.iter().len()..].join("\n");
            let mut parts = parts_of(&body);
            // A heading with nothing under it, such as "Closed on Sundays", may be all that is said.
            let next = sections.peek().and_then(|it| heading(it[0]));
            if parts.is_empty() && own.is_some_and(|own| next.is_none_or(|it| it.0 <= own.0)) {
                parts.push("");
            }
            passages.extend(parts.into_iter().map(|part| Passage {
                document: document.into(),
                page,
                text: format!("{start}{part}").trim_end().into(),
            }));
        }
    }
    passages
}

/// The level and the title of a line that is a heading.
fn heading(line: &str) -> Option<(usize, &str)> {
    let (marks, title) = line.split_once(' ').filter(|_| line.len() <= HEADING_BYTES)?;
    (!marks.is_empty() && marks.bytes().all(|it| it == b'#')).then_some((marks.len(), title))
}

fn parts_of(text: &str) -> Vec<&str> {
    let (mut parts, mut rest) = (Vec::new(), text.trim());
    while !rest.is_empty() {
        let longest = &rest[..rest.floor_char_boundary(BODY_BYTES)];
        let last_break = |marks: &&[&str]| {
            let ends = marks.iter().filter_map(|mark| Some(longest.rfind(mark)? + mark.len()));
            ends.max().filter(|&end| end > BODY_BYTES / 3)
        };
        let end = BREAKS.iter().find_map(last_break).filter(|_| longest.len() < rest.len());
        let (part, next) = rest.split_at(end.unwrap_or(longest.len()));
        parts.push(part.trim_end());
        rest = next.trim_start();
    }
    parts
}

#[cfg(test)]
mod tests {
    use super::*;

    fn texts(text: &str) -> Vec<String> {
        split("a.md", text).into_iter().map(|it| it.text).collect()
    }

    #[test]
    fn a_passage_begins_with_the_headings_that_it_stands_under() {
        let text =
            "Welcome.\n# Rules\n## Loans\n\nThree weeks.\n## Closed on Sundays\n# Staff\nFour.";
        let expected =
            ["Welcome.", "Rules\nLoans\nThree weeks.", "Rules\nClosed on Sundays", "Staff\nFour."];
        assert_eq!(texts(text), expected);
    }

    #[test]
    fn a_long_text_is_split_between_sentences_and_loses_nothing() {
        let text = String::from_iter((0..200).map(|it| format!("Rule {it} is\nquite short. ")));
        let parts = texts(&text);
        assert!(parts.iter().all(|it| it.len() <= BODY_BYTES && it.ends_with("short.")));
        assert_eq!(parts.join(" "), text.trim());
    }

    #[test]
    fn a_text_with_no_spaces_is_split_between_characters() {
        let (title, text) = ("é".repeat(HEADING_BYTES / 2 - 2), "図書館".repeat(1000));
        let parts = texts(&format!("# {title}\n## {title}\n### {title}\n{text}"));
        assert!(parts.iter().all(|it| it.len() <= MAX_PASSAGE_BYTES));
        assert_eq!(String::from_iter(parts.iter().flat_map(|it| it.lines().last())), text);
    }

    #[test]
    fn pages_are_counted_even_if_they_are_blank() {
        let pages = split("a.pdf", "One\x0c\x0cThree\x0c").into_iter().map(|it| it.page);
        assert_eq!(Vec::from_iter(pages), [Some(1), Some(3)]);
        assert_eq!(split("a.txt", "One")[0].page, None);
    }
}
