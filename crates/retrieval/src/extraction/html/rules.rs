//! Finds the rules of a style sheet that may hold on a screen, among the blocks that enclose them.

use std::mem::replace;
use std::sync::LazyLock;

use regex::Regex;

/// The page is read as a screen of this width shows it.
const SCREEN_PIXELS: f32 = 1280.0;

#[derive(Clone, Copy)]
pub(super) struct Rule<'a> {
    pub(super) selectors: &'a str,
    /// The selectors of the rule that it is nested in, if any.
    pub(super) outer: &'a str,
    /// Its declarations.
    pub(super) body: &'a str,
    /// A rule of a later layer is stronger, and one of no layer is strongest.
    pub(super) layer: usize,
    /// Whether it is known to hold for whatever its selectors match.
    pub(super) is_sure: bool,
}

/// `css` must have no comments.
pub(super) fn of(css: &str) -> Vec<Rule<'_>> {
    let sheet = Rule { selectors: "", outer: "", body: "", layer: usize::MAX, is_sure: true };
    // An open block is `None` if nothing in it holds.
    let (mut rules, mut open, mut layers, mut start) = (Vec::new(), Vec::new(), Vec::new(), 0);
    for (at, brace) in css.match_indices(['{', '}']) {
        let text = &css[replace(&mut start, at + 1)..at];
        let (body, prelude) =
            if brace == "}" { (text, "") } else { text.rsplit_once(';').unwrap_or(("", text)) };
        let named = text.split(';').filter_map(|it| it.trim().strip_prefix("@layer"));
        layers.extend(named.flat_map(split_list));
        let block: Option<Rule> = open.last().copied().unwrap_or(Some(sheet));
        let has_body = |it: &Rule| !it.selectors.is_empty() && body.contains(':');
        rules.extend(block.filter(has_body).map(|it| Rule { body, ..it }));
        if brace == "{" {
            open.push(block.and_then(|it| enter(it, prelude.trim(), &layers)));
        } else {
            open.pop();
        }
    }
    rules
}

/// The block that `prelude` opens within another. `layers` has the names so far, in their order.
fn enter<'a>(block: Rule<'a>, prelude: &'a str, layers: &[&str]) -> Option<Rule<'a>> {
    let Some(at_rule) = prelude.strip_prefix('@') else {
        let is_sure = block.is_sure && block.selectors.is_empty();
        return Some(Rule { selectors: prelude, outer: block.selectors, is_sure, ..block });
    };
    let (name, rest) = at_rule.split_at(
        at_rule.find(|it: char| it.is_whitespace() || it == '(').unwrap_or(at_rule.len()),
    );
    let holds = match (&*name.to_ascii_lowercase(), rest.trim()) {
        ("layer", "") => return Some(Rule { layer: layers.len().saturating_sub(1), ..block }),
        ("layer", own) if block.layer == usize::MAX && !own.contains('.') => {
            return Some(Rule { layer: layers.iter().position(|it| *it == own)?, ..block });
        }
        ("media", queries) => fits_screen(queries),
        ("supports", condition) if condition.starts_with('(') => Some(true),
        ("layer" | "supports" | "container" | "scope", _) => None,
        _ => Some(false),
    };
    (holds != Some(false)).then_some(Rule { is_sure: block.is_sure && holds.is_some(), ..block })
}

/// The selectors in a list, which may have lists of their own in brackets.
pub(super) fn split_list(list: &str) -> impl Iterator<Item = &str> {
    let mut depth = 0;
    let ends_selector = move |letter| {
        depth += i32::from(matches!(letter, '(' | '[')) - i32::from(matches!(letter, ')' | ']'));
        letter == ',' && depth == 0
    };
    list.split(ends_selector).map(str::trim)
}

/// Whether a list of media queries holds on the screen, or `None` if that is not known.
fn fits_screen(queries: &str) -> Option<bool> {
    // One verdict that is `decisive` settles a list, whatever the others are.
    let settle = |verdicts: Vec<Option<bool>>, decisive| match verdicts.contains(&Some(decisive)) {
        true => Some(decisive),
        false => (!verdicts.contains(&None)).then_some(!decisive),
    };
    let fits = |query: &str| match query.trim().starts_with("not") {
        true => None,
        false => settle(query.split(" and ").map(holds).collect(), false),
    };
    settle(queries.to_ascii_lowercase().split(',').map(fits).collect(), true)
}

fn holds(condition: &str) -> Option<bool> {
    static WIDTH: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"^\(\s*(min-|max-|)width\s*(:|[<>]=?)\s*([\d.]+(?:px|r?em)?)\s*\)$")
            .expect("it is valid")
    });
    let condition = match condition.trim() {
        "" | "all" | "screen" | "only screen" => return Some(true),
        "print" | "only print" | "speech" => return Some(false),
        other => other,
    };
    let (_, [end, sign, length]) = WIDTH.captures(condition)?.extract();
    match (end, sign) {
        ("min-", ":") | ("", ">=") => Some(SCREEN_PIXELS >= pixels(length)?),
        ("max-", ":") | ("", "<=") => Some(SCREEN_PIXELS <= pixels(length)?),
        ("", ">") => Some(SCREEN_PIXELS > pixels(length)?),
        ("", "<") => Some(SCREEN_PIXELS < pixels(length)?),
        _ => None,
    }
}

pub(super) fn pixels(length: &str) -> Option<f32> {
    let number = length.trim().trim_end_matches(|it: char| it.is_alphabetic() || it == '%');
    Some(number.parse::<f32>().ok()? * if length.ends_with("em") { 16.0 } else { 1.0 })
}
