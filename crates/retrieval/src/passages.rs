//! Splits a document's text into passages, each short enough that several fit in a prompt.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::stored_text::{HEADING_BYTES, PAGE_END, ROW_BYTES, heading, is_row, without_end_mark};

/// The most text in one passage, without its headings. That is about 170 tokens of English.
const BODY_BYTES: usize = 700;
/// A passage begins with at most this many of the headings that it stands under.
const HEADINGS: usize = 2;
/// The longest [`Passage::text`].
pub const MAX_PASSAGE_BYTES: usize = BODY_BYTES + HEADINGS * (HEADING_BYTES + 1);
/// A page's number and its running heading, which may interrupt a table, are no longer than this.
const MARGIN_BYTES: usize = 160;

/// A passage weighs this much, for its vector and its place in the index, and as much again as its text and its
/// document's name.
const PASSAGE_WEIGHT: usize = 400;
/// What a document's passages may weigh: this much, and the next for each byte of its text. So sections of
/// 100 bytes keep passages of their own, and all documents together have under 75,000.
const ALLOWANCE_BYTES: usize = 8 << 10;
const ALLOWANCE_PER_BYTE: usize = 5;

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

/// All of `text`, in order. No passage crosses a heading or the end of a page, unless the sections are so
/// many and so short that the index would outgrow the text. Neighbours then share a passage.
pub(crate) fn split(document: &str, text: &str) -> Vec<Passage> {
    let text = without_end_mark(text);
    let allowance = ALLOWANCE_BYTES + ALLOWANCE_PER_BYTE * text.len();
    split_sections(document, text, 0, allowance)
        .or_else(|| split_sections(document, text, BODY_BYTES, usize::MAX))
        .unwrap_or_default()
}

/// Sections share a passage if together they have at most `shared_bytes`. `None` if the passages would
/// weigh more than `allowance`.
fn split_sections(
    document: &str,
    text: &str,
    shared_bytes: usize,
    mut allowance: usize,
) -> Option<Vec<Passage>> {
    let (mut passages, mut headings) = (Vec::new(), Vec::<(usize, &str)>::new());
    let (tables, has_pages) = (Tables::of(text), text.contains(PAGE_END));
    let mut sections = sections(text).peekable();
    while let Some(Section { page, heading: own, mut body }) = sections.next() {
        let mut enter = |heading: Option<(usize, _)>| {
            if let Some((level, title)) = heading {
                headings.retain(|&(outer, _)| outer < level);
                headings.push((level, title));
            }
            let nearest = headings.iter().skip(headings.len().saturating_sub(HEADINGS));
            String::from_iter(nearest.flat_map(|(_, title)| [title, "\n"]))
        };
        let start = enter(own);
        while let Some(next) = sections.next_if(|it| it.body.end - body.start <= shared_bytes) {
            enter(next.heading);
            body.end = next.body.end;
        }
        let mut parts = parts_of(text, body, &tables);
        // A heading with nothing under it, such as "Closed on Sundays", may be all that is said.
        let next = sections.peek().and_then(|it| it.heading);
        if parts.is_empty() && own.is_some_and(|own| next.is_none_or(|it| it.0 <= own.0)) {
            parts.push(String::new());
        }
        for part in parts {
            let text = format!("{start}{part}").trim_end().replace(PAGE_END, "\n");
            allowance = allowance.checked_sub(PASSAGE_WEIGHT + document.len() + text.len())?;
            let page = has_pages.then_some(page);
            passages.push(Passage { document: document.into(), page, text });
        }
    }
    Some(passages)
}

/// What follows a heading or the start of a page, as far as the next of either.
struct Section<'a> {
    page: u32,
    heading: Option<(usize, &'a str)>,
    body: Range<usize>,
}

fn sections(text: &str) -> impl Iterator<Item = Section<'_>> {
    let (mut lines, mut page) = (lines(text).peekable(), 1);
    std::iter::from_fn(move || {
        let (start, first) = lines.next()?;
        let (own, mut end) = (heading(first), start + first.len());
        let start = if own.is_some() { end } else { start };
        let ends_page = |end: usize| text[end..].starts_with(PAGE_END);
        while let Some((at, line)) = lines.next_if(|it| !ends_page(end) && heading(it.1).is_none())
        {
            end = at + line.len();
        }
        let section = Section { page, heading: own, body: start..end };
        page += u32::from(ends_page(end));
        Some(section)
    })
}

/// Each line, with the place at which it begins.
fn lines(text: &str) -> impl Iterator<Item = (usize, &str)> {
    text.split(['\n', PAGE_END])
        .scan(0, |at, line| Some((std::mem::replace(at, *at + line.len() + 1), line)))
}

/// Where the rows of a text's tables are, each with where its table's headings are.
struct Tables(Vec<(Range<usize>, Range<usize>)>);

impl Tables {
    fn of(text: &str) -> Self {
        let mut tables = Vec::<(Range<usize>, Range<usize>)>::new();
        let bars = |row: &str| row.matches('|').count();
        for (at, row) in lines(text).filter(|(_, line)| is_row(line)) {
            let place = at..at + row.len();
            let mut headings = place.clone();
            if let Some((rows, earlier)) = tables.last_mut() {
                let between = &text[rows.end..at];
                if between == "\n" {
                    rows.end = place.end;
                    continue;
                }
                let crosses_page = between.len() <= MARGIN_BYTES
                    && between.contains(PAGE_END)
                    && lines(between).all(|(_, line)| heading(line).is_none());
                let first = &text[earlier.clone()];
                if crosses_page
                    && first != row
                    && first.len() <= ROW_BYTES
                    && bars(first) == bars(row)
                {
                    headings = earlier.clone();
                }
            }
            tables.push((place, headings));
        }
        Self(tables)
    }

    /// The headings that a passage which begins `at` this place has left behind.
    fn headings_before(&self, at: usize) -> Option<Range<usize>> {
        let (rows, headings) = self.0.get(self.0.partition_point(|(rows, _)| rows.end <= at))?;
        let is_needed = headings.end < at && rows.start <= at + MARGIN_BYTES;
        (is_needed && headings.len() <= ROW_BYTES).then(|| headings.clone())
    }
}

fn parts_of(text: &str, body: Range<usize>, tables: &Tables) -> Vec<String> {
    let whole = text[..body.end].trim_end();
    let (mut parts, mut rest) = (Vec::new(), whole.get(body.start..).unwrap_or("").trim_start());
    while !rest.is_empty() {
        let headings = tables.headings_before(whole.len() - rest.len());
        let headings = headings.map_or(String::new(), |it| format!("{}\n", &text[it]));
        let (part, next) = rest.split_at(end_of_part(rest, BODY_BYTES - headings.len()));
        parts.push(headings + part.trim_end());
        rest = next.trim_start();
    }
    parts
}

fn end_of_part(text: &str, room: usize) -> usize {
    let longest = &text[..text.floor_char_boundary(room)];
    if longest.len() == text.len() {
        return text.len();
    }
    let last_break = |marks: &&[&str]| {
        let ends = marks.iter().filter_map(|mark| Some(longest.rfind(mark)? + mark.len()));
        ends.max().filter(|&end| end > room / 3)
    };
    let end = BREAKS.iter().find_map(last_break).unwrap_or(longest.len());
    // A sentence may end in the middle of a row, whose cells belong together.
    let line = text[..end].rfind('\n').map_or(0, |at| at + 1);
    let ahead = &text[line..text.floor_char_boundary(end + ROW_BYTES)];
    if line > 0 && ahead.lines().next().is_some_and(is_row) { line } else { end }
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

    #[test]
    fn a_text_of_countless_headings_or_pages_has_few_passages_and_loses_nothing() {
        let long = format!("# {}\n", "a ".repeat(55));
        for (first, unit) in [("", "# 7\n"), ("", "7\x0c"), (&*long, "## 7\n"), ("", "# 7\n.\n\n")]
        {
            let text = first.to_owned() + &unit.repeat(50_000);
            let passages = texts(&text);
            assert!(passages.len() < text.len() / 300, "{} of {unit:?}", passages.len());
            assert!(passages.iter().all(|it| it.len() <= MAX_PASSAGE_BYTES));
            assert_eq!(passages.concat().matches('7').count(), 50_000, "{unit:?}");
        }
    }

    #[test]
    fn each_passage_of_a_table_has_its_headings_and_whole_rows_even_on_a_later_page() {
        let row = |it| format!("St. John {it} | 9 a.m. to 5 p.m. | closed\n");
        let [first, second] = [0..60, 60..90].map(|rows| String::from_iter(rows.map(row)));
        let text = format!("Branch | Monday | Sunday\n{first}\n1\x0c{second}\x0cAsk at the desk.");
        let mut passages = texts(&text);
        assert_eq!(passages.pop().unwrap(), "Ask at the desk.");
        assert!(passages.iter().all(|it| it.starts_with("Branch | Monday | Sunday\nSt. John")));
        assert!(passages.iter().all(|it| it.len() <= BODY_BYTES));
        assert!((0..90).all(|it| passages.concat().contains(row(it).trim_end())));
    }
}
