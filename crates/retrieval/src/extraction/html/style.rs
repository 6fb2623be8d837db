//! As much of CSS as decides whether an element's text is seen, and whether it has lines of its own.

use std::sync::LazyLock;

use regex::Regex;
use simplecss::Selector;

use super::element::{Element, text_of};
use super::reach::Reach;
use super::rules::{self, pixels};
use crate::extraction::omissions::{Omission, Omissions};

const PROPERTIES: [&str; 21] = [
    "animation",
    "animation-name",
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

    fn leaves_out_text(&self) -> bool {
        self.display == Display::None || self.hides_text() || self.is_struck
    }
}

struct Declaration<'a> {
    property: &'static str,
    value: &'a str,
    is_important: bool,
}

impl Declaration<'_> {
    fn hides(&self) -> bool {
        let value = &*self.value.to_ascii_lowercase();
        match self.property {
            "display" => value == "none",
            "visibility" | "content-visibility" => matches!(value, "hidden" | "collapse"),
            "opacity" | "font-size" => is_zero(value),
            "color" => value == "transparent",
            _ => value.contains("line-through"),
        }
    }
}

/// The rules that set any of the [`PROPERTIES`].
pub(super) struct StyleSheet<'a> {
    /// From the weakest up.
    understood: Vec<(Selector<'a>, Vec<Declaration<'a>>)>,
    /// What the rules that may or may not hold could do to show text.
    doubtful: Vec<(Reach, Vec<Declaration<'a>>)>,
}

impl<'a> StyleSheet<'a> {
    /// `css` must be [`without_comments`].
    pub(super) fn parse(css: &'a str, omissions: &mut Omissions) -> Self {
        let (mut understood, mut doubtful) = (Vec::new(), Vec::new());
        for rule in rules::of(css).into_iter().filter(|it| declarations(it.body).next().is_some()) {
            let all = || declarations(rule.body);
            for selector in rules::split_list(rule.selectors) {
                let parsed =
                    Selector::parse(selector).filter(|_| rule.is_sure && !selector.contains('('));
                if let Some(parsed) = parsed {
                    understood.push((rule.layer, parsed, all().collect()));
                } else if let Some(reach) = Reach::of(selector, rule.outer) {
                    if all().any(|it| it.hides()) {
                        omissions.add(Omission::Selector, selector);
                    }
                    doubtful.push((reach, all().filter(|it| !it.hides()).collect()));
                }
            }
        }
        understood.sort_by_key(|(layer, selector, _)| (*layer, selector.specificity()));
        let understood = understood.into_iter().map(|(_, selector, all)| (selector, all)).collect();
        Self { understood, doubtful }
    }

    /// Text counts as hidden only if no doubtful rule could show it.
    pub(super) fn style_of(
        &self,
        element: &Element,
        parent: Style,
        omissions: &mut Omissions,
    ) -> Style {
        let inline = element.attribute("style").map(|it| without_comments(&it)).unwrap_or_default();
        let inline = Vec::from_iter(declarations(&inline));
        let matching = self.understood.iter().filter(|(selector, _)| selector.matches(element));
        let mut declared = Vec::from_iter(matching.flat_map(|(_, it)| it));
        let style = Style::of(element, parent, &declared, &inline);
        if !style.leaves_out_text() || matches!(element.name(), "script" | "template") {
            return style;
        }
        let reaching = self.doubtful.iter().filter(|(reach, _)| reach.includes(element));
        declared.extend(reaching.flat_map(|(_, it)| it));
        let shown = Style::of(element, parent, &declared, &inline);
        if shown.leaves_out_text() {
            return style;
        }
        omissions.add(Omission::Doubt, &text_of(element.node));
        shown
    }
}

impl Style {
    fn of(
        element: &Element,
        parent: Style,
        declared: &[&Declaration],
        inline: &[Declaration],
    ) -> Self {
        let mut all = Vec::from_iter(declared.iter().copied().chain(inline));
        all.sort_by_key(|it| it.is_important);
        let value = |names: &[&str]| {
            let last = all.iter().rfind(|it| names.contains(&it.property));
            last.map(|it| it.value.to_ascii_lowercase()).filter(|it| it != "inherit")
        };
        let is = |name, test: fn(&str) -> bool| value(&[name]).map(|it| test(&it));
        let (name, display) = (element.name(), value(&["display"]).unwrap_or_default());

        let is_flat = ["height", "max-height"].iter().any(|it| is(it, is_zero) == Some(true));
        let may_fade_in = value(&["animation", "animation-name"]).is_some_and(|it| it != "none");
        let is_unseen = [
            is("opacity", is_zero).filter(|_| !may_fade_in),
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

fn is_zero(length: &str) -> bool {
    pixels(length) == Some(0.0)
}

fn is_off_screen(length: &str) -> bool {
    pixels(length).is_some_and(|it| it <= -999.0)
}
