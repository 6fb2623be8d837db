//! As much of CSS as decides whether an element's text is seen, and whether it has lines of its own.

use std::sync::LazyLock;

use regex::Regex;
use simplecss::Selector;

use super::element::Element;
use crate::extraction::omissions::{Omission, Omissions};

/// The page is read as a screen of this width shows it.
const SCREEN_PIXELS: f32 = 1280.0;
const PROPERTIES: [&str; 19] = [
    "background",
    "background-color",
    "background-image",
    "position",
    "clip",
    "color",
    "content-visibility",
    "display",
    "font-size",
    "height",
    "left",
    "max-height",
    "opacity",
    "overflow",
    "text-decoration",
    "text-decoration-line",
    "text-indent",
    "visibility",
    "white-space",
];
/// The elements that a browser sets apart by a margin, and those that only begin a line.
const PARAGRAPHS: &str =
    "blockquote dl figure h1 h2 h3 h4 h5 h6 hr listing menu ol p pre table ul xmp";
const BLOCKS: &str = "address article aside body caption center dd details dialog dir div dt fieldset \
    figcaption footer form header hgroup legend li main nav optgroup option search section summary \
    tbody td text tfoot th thead tr";

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Display {
    #[default]
    Inline,
    /// It stands in a line, apart from its neighbours, as a button does.
    Box,
    Block,
    Paragraph,
    None,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Style {
    pub(super) display: Display,
    pub(super) is_struck: bool,
    pub(super) is_raised: bool,
    pub(super) keeps_lines: bool,
    /// Each of these hides its text, and a descendant can undo it.
    is_invisible: bool,
    is_tiny: bool,
    is_transparent: bool,
    /// It may lie on something other than the white page.
    has_backdrop: bool,
    /// It is a flex or grid container, whose children are blocks.
    parts_children: bool,
}

impl Style {
    pub(super) fn hides_text(&self) -> bool {
        self.is_invisible || self.is_tiny || self.is_transparent
    }
}

struct Declaration<'a> {
    property: &'static str,
    value: &'a str,
    is_important: bool,
}

/// The rules that set any of the [`PROPERTIES`], from the weakest up.
pub(super) struct StyleSheet<'a>(Vec<(Selector<'a>, Vec<Declaration<'a>>)>);

impl<'a> StyleSheet<'a> {
    /// `css` must be [`without_comments`].
    pub(super) fn parse(css: &'a str, omissions: &mut Omissions) -> Self {
        let (mut rules, mut start) = (Vec::new(), 0);
        // For each block that is open: what came before its brace, and whether the rules in it apply.
        let mut open = Vec::<(&str, bool)>::new();
        for (at, brace) in css.match_indices(['{', '}']) {
            let text = &css[std::mem::replace(&mut start, at + 1)..at];
            if brace == "{" {
                let prelude = text.rsplit(';').next().unwrap_or(text).trim();
                let applies = match prelude.strip_prefix("@media") {
                    Some(media) => fits_screen(media),
                    None => prelude.starts_with("@layer") || prelude.starts_with("@supports ("),
                };
                open.push((prelude, applies && open.last().is_none_or(|outer| outer.1)));
            } else if let Some((selectors, _)) = open.pop()
                && open.last().is_none_or(|outer| outer.1)
                && declarations(text).next().is_some()
            {
                let hides = declarations(text).any(|it| {
                    matches!(
                        (it.property, it.value),
                        ("display", "none") | ("visibility", "hidden")
                    ) || it.value.contains("line-through")
                });
                for selector in split_list(selectors).filter(|it| !it.starts_with('@')) {
                    match Selector::parse(selector).filter(|_| !selector.contains('(')) {
                        Some(parsed) => rules.push((parsed, declarations(text).collect())),
                        None if hides && !selector.contains("::") => {
                            omissions.add(Omission::Selector, selector)
                        }
                        None => {}
                    }
                }
            }
        }
        rules.sort_by_key(|(selector, _)| selector.specificity());
        Self(rules)
    }

    pub(super) fn style_of(&self, element: &Element, parent: Style) -> Style {
        let inline = element.attribute("style").map(|it| without_comments(&it)).unwrap_or_default();
        let inline = Vec::from_iter(declarations(&inline));
        let matching = self.0.iter().filter(|(selector, _)| selector.matches(element));
        let mut all = Vec::from_iter(matching.flat_map(|(_, it)| it).chain(&inline));
        all.sort_by_key(|it| it.is_important);
        let value = |names: &[&str]| {
            let last = all.iter().rfind(|it| names.contains(&it.property));
            last.map(|it| it.value.to_ascii_lowercase()).filter(|it| it != "inherit")
        };
        let is = |name, test: fn(&str) -> bool| value(&[name]).map(|it| test(&it));
        let (name, display) = (element.name(), value(&["display"]).unwrap_or_default());

        let is_flat = ["height", "max-height"].iter().any(|it| is(it, is_zero) == Some(true));
        let is_unseen = [
            is("opacity", is_zero),
            is("content-visibility", |it| it == "hidden"),
            is("overflow", |it| it == "hidden").filter(|_| is_flat),
            is("clip", |it| {
                it.starts_with("rect(") && !it.contains(|it| ('2'..='9').contains(&it))
            }),
            is("left", is_off_screen),
            is("text-indent", is_off_screen),
        ];
        let decoration = value(&["text-decoration", "text-decoration-line"]);
        let is_struck = decoration
            .map_or(matches!(name, "s" | "strike" | "del"), |it| it.contains("line-through"));
        let keeps_lines =
            parent.keeps_lines || matches!(name, "pre" | "listing" | "xmp" | "textarea");
        let is_white =
            |colour: &str| matches!(&*colour.to_ascii_lowercase(), "white" | "#fff" | "#ffffff");
        let backdrops =
            [value(&["background", "background-color"]), value(&["background-image", "position"])];
        let mut backdrops = backdrops
            .into_iter()
            .chain(["bgcolor", "background", "class"].map(|it| element.attribute(it)));
        // A class may get its background from a style sheet that is not in the file.
        let has_backdrop =
            parent.has_backdrop || backdrops.any(|it| it.is_some_and(|it| !is_white(&it)));
        let own_colour =
            inline.iter().rfind(|it| it.property == "color").map(|it| it.value.to_owned());
        let own_colour = own_colour.or_else(|| element.attribute("color"));
        let is_blank = !has_backdrop && own_colour.is_some_and(|it| is_white(&it));
        let is_unlit = parent.is_transparent && has_backdrop == parent.has_backdrop;
        Style {
            has_backdrop,
            display: match display_of(element, &display) {
                _ if is_unseen.contains(&Some(true)) => Display::None,
                Display::Inline | Display::Box if parent.parts_children => Display::Block,
                display => display,
            },
            is_struck: parent.is_struck || is_struck,
            is_raised: parent.is_raised || name == "sup",
            keeps_lines: is("white-space", |it| it.starts_with("pre")).unwrap_or(keeps_lines),
            is_invisible: is("visibility", |it| it != "visible").unwrap_or(parent.is_invisible),
            is_tiny: is("font-size", is_zero).unwrap_or(parent.is_tiny),
            is_transparent: is_blank || is("color", |it| it == "transparent").unwrap_or(is_unlit),
            parts_children: display.ends_with("flex") || display.ends_with("grid"),
        }
    }
}

fn display_of(element: &Element, declared: &str) -> Display {
    let (name, has) = (element.name(), |attribute| element.attribute(attribute).is_some());
    let is_in = |list: &str| list.split(' ').any(|it| it == name);
    match declared {
        "none" => Display::None,
        "inline" | "contents" => Display::Inline,
        _ if declared.starts_with("inline") => Display::Box,
        "" if matches!(name, "script" | "template") => Display::None,
        "" if has("hidden") || has("popover") || name == "dialog" && !has("open") => Display::None,
        _ if is_in(PARAGRAPHS) => Display::Paragraph,
        "" if matches!(name, "button" | "input" | "select" | "textarea" | "img" | "rt") => {
            Display::Box
        }
        "" if !is_in(BLOCKS) => Display::Inline,
        _ => Display::Block,
    }
}

/// The selectors in a list, which may have lists of their own in brackets.
fn split_list(list: &str) -> impl Iterator<Item = &str> {
    let mut depth = 0;
    let ends_selector = move |letter| {
        depth += i32::from(matches!(letter, '(' | '[')) - i32::from(matches!(letter, ')' | ']'));
        letter == ',' && depth == 0
    };
    list.split(ends_selector).map(str::trim)
}

pub(super) fn without_comments(css: &str) -> String {
    static COMMENT: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"(?s)/\*.*?\*/|<!--|-->").expect("it is valid"));
    COMMENT.replace_all(css, " ").into_owned()
}

fn declarations(block: &str) -> impl Iterator<Item = Declaration<'_>> {
    block.split(';').filter_map(|declaration| {
        let (name, value) = declaration.split_once(':')?;
        let property = PROPERTIES.into_iter().find(|it| it.eq_ignore_ascii_case(name.trim()))?;
        let is_important = value.contains('!');
        Some(Declaration { property, value: value.split('!').next()?.trim(), is_important })
    })
}

/// Whether a list of media queries holds on the screen.
pub(super) fn fits_screen(media: &str) -> bool {
    let holds = |condition: &str| match condition.trim_matches([' ', '(', ')']).split_once(':') {
        Some(("min-width", least)) => pixels(least).is_some_and(|it| it <= SCREEN_PIXELS),
        Some(("max-width", most)) => pixels(most).is_some_and(|it| it >= SCREEN_PIXELS),
        _ => matches!(condition.trim(), "" | "all" | "screen" | "only screen"),
    };
    media.to_ascii_lowercase().split(',').any(|query| query.split(" and ").all(holds))
}

fn pixels(length: &str) -> Option<f32> {
    let number = length.trim().trim_end_matches(|it: char| it.is_alphabetic() || it == '%');
    Some(number.parse::<f32>().ok()? * if length.ends_with("em") { 16.0 } else { 1.0 })
}

fn is_zero(length: &str) -> bool {
    pixels(length) == Some(0.0)
}

fn is_off_screen(length: &str) -> bool {
    pixels(length).is_some_and(|it| it <= -999.0)
}
