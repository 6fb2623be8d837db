//! The elements that a selector could match, when not all of it is understood.

use std::iter::successors;
use std::mem::take;
use std::sync::LazyLock;

use regex::{Captures, Regex};
use simplecss::{AttributeOperator, Element as _};

use super::element::Element;

/// A page is read as it opens, and without the text that its style adds.
const NOT_SEEN: &str = "active after before first-letter first-line focus focus-visible \
    focus-within hover target visited";

/// The types, classes and ids that a selector asks for. Its other conditions are taken to hold.
#[derive(Default)]
pub(super) struct Reach {
    own: Vec<Name>,
    /// What each of some ancestors must have.
    ancestors: Vec<Vec<Name>>,
}

enum Name {
    Type(String),
    Class(String),
    Id(String),
}

impl Reach {
    /// `None` if it matches nothing that is read. `outer` is the list of the rule that it is nested in.
    pub(super) fn of(selector: &str, outer: &str) -> Option<Self> {
        static TOKEN: LazyLock<Regex> = LazyLock::new(|| {
            Regex::new(r"(::?|[.#]|)((?:[\w-]|\\[[:xdigit:]]{1,6}\s?|\\.)+)|\s*[>+~]\s*|.|\s")
                .expect("it is valid")
        });
        let selector = match selector.strip_prefix('&').filter(|_| !outer.contains(',')) {
            Some(rest) => format!("{outer}{rest}"),
            None => selector.to_owned(),
        };
        let (mut reach, mut depth) = (Self::default(), 0);
        for token in TOKEN.captures_iter(&selector) {
            let name = token.get(2).map(|it| unescaped(it.as_str()));
            match (token.get(1).map_or(token[0].trim(), |it| it.as_str()), name) {
                ("(" | "[", _) => depth += 1,
                (")" | "]", _) => depth -= 1,
                _ if depth > 0 => {}
                ("::", _) => return None,
                (":", Some(name)) if NOT_SEEN.split(' ').any(|it| it == name) => return None,
                ("", Some(name)) => reach.own.push(Name::Type(name)),
                (".", Some(name)) => reach.own.push(Name::Class(name)),
                ("#", Some(name)) => reach.own.push(Name::Id(name)),
                ("" | ">", None) => reach.ancestors.push(take(&mut reach.own)),
                ("+" | "~", None) => reach.own.clear(),
                _ => {}
            }
        }
        Some(reach)
    }

    pub(super) fn includes(&self, element: &Element) -> bool {
        let has = |element: &Element, names: &[Name]| {
            names.iter().all(|name| match name {
                Name::Type(it) => element.has_local_name(it),
                Name::Class(it) => {
                    element.attribute_matches("class", AttributeOperator::Contains(it))
                }
                Name::Id(it) => element.attribute_matches("id", AttributeOperator::Matches(it)),
            })
        };
        let is_above =
            |names: &Vec<Name>| successors(element.parent, |it| it.parent).any(|it| has(it, names));
        has(element, &self.own) && self.ancestors.iter().all(is_above)
    }
}

fn unescaped(name: &str) -> String {
    static ESCAPE: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"\\(?:([[:xdigit:]]{1,6})\s?|(.))").expect("it is valid"));
    let letter = |escape: &Captures| match escape.get(1) {
        Some(code) => {
            String::from_iter(u32::from_str_radix(code.as_str(), 16).ok().and_then(char::from_u32))
        }
        None => escape[2].to_owned(),
    };
    ESCAPE.replace_all(name, letter).into_owned()
}
