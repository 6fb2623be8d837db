//! Markdown. It may have HTML in it, so it is read by way of that.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::LazyLock;

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use regex::{Captures, Regex};

use super::omissions::{Omission, Omissions};
use super::{ExtractionError, html};
use crate::stored_text::Block;

const OPTIONS: Options = Options::ENABLE_TABLES
    .union(Options::ENABLE_STRIKETHROUGH)
    .union(Options::ENABLE_OLD_FOOTNOTES);
/// The elements that need no closing tag.
const UNCLOSED: [&str; 14] =
    ["br", "col", "dd", "dt", "hr", "img", "input", "li", "link", "p", "td", "th", "tr", "wbr"];

static TAG: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"<(/?)([A-Za-z][A-Za-z0-9-]*)").expect("it is valid"));

pub(super) fn read(file: &str, omissions: &mut Omissions) -> Result<Vec<Block>, ExtractionError> {
    static FRONT_MATTER: LazyLock<Regex> = LazyLock::new(|| {
        let keys = r"(?:[a-z_][\w-]*:.*\n(?:[ \t-].*\n)*?)+?";
        Regex::new(&format!(r"\A---[ \t]*\n({keys})(?:---|\.\.\.)[ \t]*\n")).expect("it is valid")
    });
    let front = FRONT_MATTER.captures(file);
    front.iter().for_each(|it| omissions.add(Omission::FrontMatter, &it[1]));
    let markdown = &file[front.map_or(0, |it| it[0].len())..];
    html::read(&to_html(markdown, omissions), omissions)
}

fn to_html(markdown: &str, omissions: &mut Omissions) -> String {
    let closing_tags = TAG.captures_iter(markdown).filter(|it| &it[1] == "/");
    let closed = BTreeSet::from_iter(closing_tags.map(|it| it[2].to_ascii_lowercase()));
    // "<card number>" is a blank to fill in, and would be lost as an element.
    let escape_blanks = |tag: &Captures| {
        let name = tag[2].to_ascii_lowercase();
        let is_element = closed.contains(&name) || UNCLOSED.contains(&&*name);
        if is_element { tag[0].to_owned() } else { format!("&lt;{}", &tag[2]) }
    };
    let (mut read, mut links) = (Vec::new(), BTreeSet::new());
    let mut parser = Parser::new_ext(markdown, OPTIONS).into_offset_iter();
    let events = parser.by_ref().map(|(event, place)| {
        match &event {
            Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                links.insert(dest_url.to_string());
                read.push(place.clone());
            }
            Event::Start(Tag::Item | Tag::FootnoteDefinition(_) | Tag::CodeBlock(_)) => {
                let marker = markdown[place.clone()].split_inclusive(['.', ')', ']', '\n']).next();
                read.push(place.start..place.start + marker.map_or(0, str::len));
            }
            Event::Start(_) | Event::End(_) => {}
            _ => read.push(place.clone()),
        }
        match event {
            Event::Html(html) | Event::InlineHtml(html) => {
                Event::Html(TAG.replace_all(&html, escape_blanks).into_owned().into())
            }
            // One tilde means "about", or marks a range.
            Event::Start(Tag::Strikethrough) | Event::End(TagEnd::Strikethrough)
                if !markdown[place.start..].starts_with("~~") =>
            {
                Event::Text("~".into())
            }
            event => event,
        }
    });
    let mut html = String::new();
    pulldown_cmark::html::push_html(&mut html, events);
    let definitions = parser.reference_definitions().iter().map(|(_, it)| it);
    read.extend(definitions.filter(|it| links.contains(&*it.dest)).map(|it| it.span.clone()));
    name_unread(markdown, read, omissions);
    html
}

/// Markdown does not show some text, such as the cells of a row that has more than its table.
fn name_unread(markdown: &str, mut read: Vec<Range<usize>>, omissions: &mut Omissions) {
    read.push(markdown.len()..markdown.len());
    read.sort_unstable_by_key(|it| it.start);
    let mut end = 0;
    for place in read {
        if let Some(unread) =
            markdown.get(end..place.start).filter(|it| it.contains(char::is_alphanumeric))
        {
            omissions.add(
                Omission::Hidden,
                unread.trim_matches(|it: char| it == '|' || it.is_whitespace()),
            );
        }
        end = end.max(place.end);
    }
}
