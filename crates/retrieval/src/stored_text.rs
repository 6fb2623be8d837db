//! The form in which a document's text is stored. It is plain text, with four marks:
//!
//! - A line that begins with `#` and a space is a heading. Other such lines have a space in front.
//! - A line with `|` in it is a row of a table, and the table's first row has its headings.
//! - A form feed ends a page.
//! - A line feed ends the whole text. Release 0.4.0, which misread some files, never wrote one there.

use unicode_normalization::UnicodeNormalization;

pub(crate) const PAGE_END: char = '\x0c';
const END_MARK: char = '\n';
/// A longer line that begins with `#` is taken for text.
pub(crate) const HEADING_BYTES: usize = 120;
/// A passage has room for a row of headings of this length, and for one more such row.
pub(crate) const ROW_BYTES: usize = 345;

/// A piece of a document, as the reader of any format gives it.
#[derive(Debug, PartialEq)]
pub(crate) enum Block {
    /// Its level, from 1, and its words.
    Heading(usize, String),
    Line(String),
    /// The end of a paragraph.
    Gap,
    /// Rows of cells. A merged cell stands in each place that it spans.
    Table(Vec<Vec<String>>),
    PageEnd,
}

/// The stored form of a document.
pub(crate) fn write(blocks: Vec<Block>) -> String {
    let mut text = Writer::default();
    for block in blocks {
        match block {
            Block::Heading(level, title) => text.heading(level, &tidy(&title)),
            Block::Line(line) => text.line(&tidy(&line)),
            Block::Gap => text.has_gap = true,
            Block::Table(rows) => text.table(rows),
            Block::PageEnd => text.written.push(PAGE_END),
        }
    }
    text.written.push(END_MARK);
    text.written
}

#[derive(Default)]
struct Writer {
    written: String,
    /// Whether the next line begins a paragraph.
    has_gap: bool,
}

impl Writer {
    fn push(&mut self, line: &str) {
        if !self.written.is_empty() && !self.written.ends_with(PAGE_END) {
            self.written += if self.has_gap { "\n\n" } else { "\n" };
        }
        self.written += line;
        self.has_gap = false;
    }

    fn line(&mut self, line: &str) {
        match heading(line) {
            Some(_) => self.push(&format!(" {line}")),
            None if line.is_empty() => {}
            None => self.push(line),
        }
    }

    fn heading(&mut self, level: usize, title: &str) {
        self.has_gap = true;
        let marked = format!("{} {title}", "#".repeat(level));
        match heading(&marked) {
            Some(_) if !title.is_empty() => self.push(&marked),
            _ => self.line(title),
        }
        self.has_gap = true;
    }

    fn table(&mut self, mut rows: Vec<Vec<String>>) {
        rows.iter_mut().flatten().for_each(|cell| *cell = tidy(cell).replace('|', "¦"));
        rows.retain(|row| row.iter().any(|cell| !cell.is_empty()));
        let bytes = |row: &Vec<String>| row.iter().map(|cell| cell.len() + 3).sum::<usize>();
        self.has_gap = true;
        match rows.split_first() {
            // A passage could not hold such a row beside the headings, so each cell is given its own.
            Some((headings, others)) if !others.is_empty() && bytes(headings) > ROW_BYTES => {
                let are_short = headings.iter().all(|it| it.len() <= HEADING_BYTES);
                match are_short {
                    true => others.iter().for_each(|row| self.labelled_row(headings, row)),
                    false => rows.iter().for_each(|row| self.row(row)),
                }
                // A column may have nothing but its heading.
                self.line(&if are_short { headings.join("; ") } else { String::new() });
            }
            _ => rows.iter().for_each(|row| self.row(row)),
        }
        self.has_gap = true;
    }

    fn row(&mut self, cells: &[String]) {
        self.line(&tidy(&cells.join(" | ")));
    }

    fn labelled_row(&mut self, headings: &[String], cells: &[String]) {
        for (at, cell) in cells.iter().enumerate().filter(|(_, cell)| !cell.is_empty()) {
            let heading = headings.get(at).map_or("", String::as_str);
            match at {
                0 => self.line(&tidy(&format!("{heading} {cell}"))),
                _ => self.line(&tidy(&format!("{} {heading}: {cell}", cells[0]))),
            }
        }
        self.has_gap = true;
    }
}

/// Gives the same words one spelling, and drops the spaces that only laid them out.
pub(crate) fn tidy(line: &str) -> String {
    let is_seen = |&it: &char| {
        !matches!(it, '\u{ad}' | '\u{200b}' | '\u{2060}' | '\u{feff}')
            && (it.is_whitespace() || !it.is_control())
    };
    let mut letters = String::with_capacity(line.len());
    for letter in line.chars().filter(is_seen) {
        match letter {
            // Ligatures, Arabic letters' shapes, and the radicals that fonts share with Chinese characters.
            '\u{fb00}'..='\u{fdff}' | '\u{fe70}'..='\u{fefc}' | '\u{2e80}'..='\u{2fd5}' => {
                letters.extend(letter.nfkc());
            }
            _ => letters.push(letter),
        }
    }
    Vec::from_iter(letters.split_whitespace()).join(" ").nfc().collect()
}

/// The level and the title of a line that is a heading.
pub(crate) fn heading(line: &str) -> Option<(usize, &str)> {
    let (marks, title) = Some(line).filter(|it| it.len() <= HEADING_BYTES)?.split_once(' ')?;
    (!marks.is_empty() && marks.bytes().all(|it| it == b'#')).then_some((marks.len(), title))
}

pub(crate) fn is_row(line: &str) -> bool {
    line.contains('|') && heading(line).is_none()
}

/// Whether release 0.4.0 extracted this text, which may therefore be wrong.
pub fn is_outdated(text: &str) -> bool {
    !text.ends_with(END_MARK)
}

/// A stored text, as it is shown to an operator.
pub fn without_end_mark(text: &str) -> &str {
    text.strip_suffix(END_MARK).unwrap_or(text)
}

/// Whether two documents' names look the same. A Mac saves an accent apart from its letter.
pub fn are_same_name(one: &str, other: &str) -> bool {
    one.nfc().eq(other.nfc())
}
