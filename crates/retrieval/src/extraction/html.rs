//! A web page, as a browser shows it. Every node of its tree is visited once, so text is lost only where a rule
//! here leaves it out.

mod element;
mod reach;
mod rules;
mod style;
mod table;

use std::mem::{replace, take};
use std::sync::LazyLock;

use bytes::Bytes;
use encoding_rs::{Encoding, UTF_8};
use html5ever::tendril::TendrilSink;
use markup5ever_rcdom::{Handle, NodeData, RcDom};
use regex::bytes::Regex;

use self::element::{Element, attribute_of, descendants, name_of, text_of};
use self::style::{Display, Style, StyleSheet};
use self::table::{Cell, Row};
use super::omissions::{Omission, Omissions};
use super::{ExtractionError, plain, raised, unreadable};
use crate::stored_text::{Block, tidy};

/// Browsers nest elements no deeper than this.
const MAX_DEPTH: usize = 512;
/// The elements that hold code, or what only a browser that lacks them would show.
const NOT_TEXT: &str = "annotation audio canvas datalist defs desc head metadata noembed noframes noscript \
    rp style title video";

/// A page's text, in the encoding that it declares. An editor that saves it as UTF-8 leaves the declaration as
/// it was, so that holds only for a file that could be in no other.
pub(super) fn decode(file: &Bytes) -> Result<String, ExtractionError> {
    static DECLARATION: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r#"(?i-u)<meta[^>]+charset\s*=\s*["']?([\w:.-]+)"#).expect("it is valid")
    });
    let text = text_file::from_bytes(file.clone()).map_err(unreadable);
    let declared = DECLARATION.captures(file).and_then(|it| Encoding::for_label(&it[1]));
    match declared.filter(|it| it.output_encoding() != UTF_8 && (text.is_err() || file.is_ascii()))
    {
        Some(encoding) => {
            match encoding.decode_without_bom_handling_and_without_replacement(file) {
                Some(text) => Ok(text.into_owned()),
                None => Err(unreadable(format!(
                    "it is not in {}, as it says; save it as UTF-8",
                    encoding.name()
                ))),
            }
        }
        None => text,
    }
}

pub(super) fn read(html: &str, omissions: &mut Omissions) -> Result<Vec<Block>, ExtractionError> {
    let page = html5ever::parse_document(RcDom::default(), Default::default()).one(html).document;
    let (mut css, mut title) = (String::new(), None);
    for (node, depth) in descendants(&page) {
        let attribute = |name| attribute_of(&node, name).unwrap_or_default();
        match name_of(&node) {
            _ if depth > MAX_DEPTH => {
                return Err(unreadable(
                    "its elements are nested too deeply; save its text as a .txt file",
                ));
            }
            "style" => css += &format!("@media {} {{{}}}", attribute("media"), text_of(&node)),
            "link" if attribute("rel") == "stylesheet" => {
                omissions.add(Omission::StyleSheet, &attribute("href"))
            }
            "title" if depth <= 3 => title = title.or_else(|| Some(tidy(&text_of(&node)))),
            _ => {}
        }
    }
    let css = style::without_comments(&css);
    let mut reader = Reader {
        sheet: StyleSheet::parse(&css, omissions),
        omissions,
        blocks: Vec::new(),
        line: String::new(),
        marker: String::new(),
        left_out: None,
        list: None,
    };
    let mut blocks = reader.apart(|it| it.children(&Element::root(&page), Style::default()));
    let shown = table::text_of(&blocks);
    // A page that only its scripts would fill has a title too, and must still be refused.
    if let Some(title) =
        title.filter(|it| shown.contains(char::is_alphanumeric) && !shown.contains(it))
    {
        blocks.insert(0, Block::Heading(1, title));
    }
    Ok(blocks)
}

struct Reader<'a> {
    sheet: StyleSheet<'a>,
    omissions: &'a mut Omissions,
    blocks: Vec<Block>,
    /// The line so far, or the lines of text that keeps its own.
    line: String,
    /// The bullet or number of a list's item, until its first line is written.
    marker: String,
    /// Text that is being left out, which is named as one piece once it ends.
    left_out: Option<(Omission, String)>,
    list: Option<Numbering>,
}

/// How an ordered list numbers its next item.
#[derive(Clone, Copy)]
struct Numbering {
    next: i32,
    step: i32,
    /// The list's `type`: 1, a, A, i or I.
    kind: char,
}

impl Reader<'_> {
    fn children(&mut self, element: &Element, style: Style) {
        element.each_child(|child| match &child.node.data {
            NodeData::Text { contents } => self.text(&contents.borrow(), style),
            _ => self.element(&child, style),
        });
    }

    /// `None` if nothing in the element is shown.
    fn style_of(&mut self, element: &Element, parent: Style) -> Option<Style> {
        let name = element.name();
        if name.is_empty() || NOT_TEXT.split(' ').any(|it| it == name) {
            return None;
        }
        let style = self.sheet.style_of(element, parent, self.omissions);
        if style.display == Display::None {
            if name != "script" {
                self.omissions.add(Omission::Hidden, &text_of(element.node));
            }
            return None;
        }
        Some(style)
    }

    fn element(&mut self, element: &Element, parent: Style) {
        let Some(style) = self.style_of(element, parent) else { return };
        let attribute = |name| element.attribute(name).unwrap_or_default();
        self.edge(style.display);
        match element.name() {
            "br" if self.line.trim().is_empty() => self.edge(Display::Paragraph),
            "br" => self.edge(Display::Block),
            name @ ("h1" | "h2" | "h3" | "h4" | "h5" | "h6")
                if style.display == Display::Paragraph =>
            {
                let title = take(&mut self.marker)
                    + &table::text_of(&self.apart(|it| it.children(element, style)));
                self.blocks.push(Block::Heading(usize::from(name.as_bytes()[1] - b'0'), title));
            }
            "table" => self.table(element, style),
            "ol" | "ul" | "menu" => self.list(element, style),
            "li" => self.item(element, style),
            "a" => self.link(element, style),
            "img" if !attribute("alt").trim().is_empty() => {
                self.text(&format!("[{}]", attribute("alt")), style)
            }
            "input" => self.text(&shown_value(element), style),
            "select" => self.text(&chosen_options(element.node), style),
            "iframe" | "frame" | "embed" => self.omissions.add(Omission::Frame, &attribute("src")),
            _ => self.children(element, style),
        }
        self.edge(style.display);
    }

    fn text(&mut self, text: &str, style: Style) {
        if style.hides_text() || style.is_struck {
            let kind = if style.hides_text() { Omission::Hidden } else { Omission::Struck };
            self.left_out.get_or_insert((kind, String::new())).1.extend([text, " "]);
            // The words on either side of it are still two.
            return self.line.push(' ');
        }
        self.name_left_out();
        self.line.extend(text.chars().map(|letter| match letter {
            '\n' if !style.keeps_lines => ' ',
            _ if style.is_raised => raised(letter),
            _ => letter,
        }));
    }

    fn name_left_out(&mut self) {
        if let Some((kind, text)) = self.left_out.take() {
            self.omissions.add(kind, &text);
        }
    }

    /// Marks the start or the end of an element.
    fn edge(&mut self, display: Display) {
        match display {
            Display::Inline | Display::None => {}
            Display::Box => self.line.push(' '),
            Display::Block | Display::Paragraph => {
                self.name_left_out();
                let line = take(&mut self.line);
                if line.contains('\n') {
                    self.blocks.extend(plain::read(&(take(&mut self.marker) + &line)));
                } else if !line.trim().is_empty() {
                    self.blocks.push(Block::Line(take(&mut self.marker) + &line));
                }
                if display == Display::Paragraph && self.blocks.last() != Some(&Block::Gap) {
                    self.blocks.push(Block::Gap);
                }
            }
        }
    }

    /// The blocks that `read` gives, which are not added to the page's.
    fn apart(&mut self, read: impl FnOnce(&mut Self)) -> Vec<Block> {
        self.edge(Display::Block);
        let outer = take(&mut self.blocks);
        read(self);
        self.edge(Display::Block);
        replace(&mut self.blocks, outer)
    }

    fn link(&mut self, link: &Element, style: Style) {
        let before = (self.blocks.len(), self.line.len());
        self.children(link, style);
        let address = link.attribute("href").unwrap_or_default();
        let schemes = ["https://", "http://", "mailto:", "tel:"];
        let bare = schemes.iter().find_map(|it| address.trim().strip_prefix(it));
        let words = self.line.get(before.1..).filter(|_| before.0 == self.blocks.len());
        if let Some((bare, words)) = bare.zip(words)
            && !words.trim().is_empty()
            && !words.contains(bare.trim_end_matches('/'))
        {
            self.line +=
                &format!(" ({})", if address.contains("//") { address.trim() } else { bare });
        }
    }

    fn list(&mut self, list: &Element, style: Style) {
        let is_reversed = list.attribute("reversed").is_some();
        let items = || list.node.children.borrow().iter().filter(|it| name_of(it) == "li").count();
        let numbering = (list.name() == "ol").then(|| Numbering {
            next: list.number("start").unwrap_or(if is_reversed { items() as i32 } else { 1 }),
            step: if is_reversed { -1 } else { 1 },
            kind: list.attribute("type").and_then(|it| it.chars().next()).unwrap_or('1'),
        });
        let outer = replace(&mut self.list, numbering);
        self.children(list, style);
        self.list = outer;
    }

    fn item(&mut self, item: &Element, style: Style) {
        let marker = self.list.as_mut().map_or("* ".into(), |list| {
            let number = item.number("value").unwrap_or(list.next);
            list.next = number.saturating_add(list.step);
            format!("{}. ", numeral(number, list.kind))
        });
        let is_marked = style.display == Display::Block;
        self.marker += if is_marked { &marker } else { "" };
        self.children(item, style);
        self.edge(style.display);
        self.marker.clear();
    }

    fn table(&mut self, table: &Element, style: Style) {
        let mut groups = Vec::new();
        table.each_child(|group| {
            let place = ["thead", "tbody", "tfoot"].iter().position(|it| *it == group.name());
            let Some(place) = place else { return self.element(&group, style) };
            let Some(style) = self.style_of(&group, style) else { return };
            let mut rows = Vec::new();
            group.each_child(|row| rows.extend(self.row(&row, style, place == 0)));
            groups.push((place, rows));
        });
        groups.sort_by_key(|(place, _)| *place);
        self.edge(Display::Block);
        self.blocks.extend(table::blocks_of(groups.into_iter().map(|(_, rows)| rows).collect()));
    }

    fn row(&mut self, row: &Element, parent: Style, is_in_head: bool) -> Option<Row> {
        if row.name() != "tr" {
            self.element(row, parent);
            return None;
        }
        let (style, mut cells) = (self.style_of(row, parent)?, Vec::new());
        row.each_child(|cell| {
            // The parser lets a form or a hidden field stand among the cells.
            if !matches!(cell.name(), "td" | "th") {
                return self.element(&cell, style);
            }
            let Some(style) = self.style_of(&cell, style) else { return };
            let span =
                |name| cell.number(name).and_then(|it| usize::try_from(it).ok()).unwrap_or(1);
            cells.push(Cell {
                blocks: self.apart(|it| it.children(&cell, style)),
                is_heading: is_in_head || cell.name() == "th",
                columns: span("colspan"),
                rows: if span("rowspan") == 0 { usize::MAX } else { span("rowspan") },
            });
        });
        Some(cells)
    }
}

fn numeral(number: i32, kind: char) -> String {
    const ROMAN_UNITS: [&str; 10] = ["", "i", "ii", "iii", "iv", "v", "vi", "vii", "viii", "ix"];
    let numeral = match (kind.to_ascii_lowercase(), number) {
        ('a', 1..=26) => char::from(b'a' + number as u8 - 1).into(),
        ('i', 1..40) => "x".repeat(number as usize / 10) + ROMAN_UNITS[number as usize % 10],
        _ => number.to_string(),
    };
    if kind.is_uppercase() { numeral.to_uppercase() } else { numeral }
}

fn shown_value(input: &Element) -> String {
    match &*input.attribute("type").unwrap_or_default().to_ascii_lowercase() {
        "hidden" | "password" | "image" | "file" | "color" | "range" => String::new(),
        "checkbox" | "radio" if input.attribute("checked").is_some() => "[x]".into(),
        "checkbox" | "radio" => "[ ]".into(),
        _ => input.attribute("value").unwrap_or_default(),
    }
}

/// A menu shows the options that are selected, or else its first.
fn chosen_options(select: &Handle) -> String {
    let options = || descendants(select).map(|it| it.0).filter(|it| name_of(it) == "option");
    let mut chosen = Vec::from_iter(options().filter(|it| attribute_of(it, "selected").is_some()));
    if chosen.is_empty() {
        chosen.extend(options().next());
    }
    Vec::from_iter(chosen.iter().map(|it| tidy(&text_of(it)))).join(", ")
}
