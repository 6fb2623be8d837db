//! A pattern in `patternProperties` that matches only keys which the schema lists or requires.
//!
//! llguidance writes those keys first, and then allows a comma for a further key that matches, although
//! there is none. So such a pattern is replaced by the `properties` that mean the same.

use std::collections::{BTreeMap, HashSet};

use regex_syntax::ast::parse::Parser;
use regex_syntax::ast::{AssertionKind, Ast, Flags, RepetitionKind, RepetitionRange, Span};
use regex_syntax::hir::{Class, HirKind};
use serde_json::{Map, Value, json};

use super::subschemas;
use crate::source::MAX_SOURCE_BYTES;

/// These noncharacters stand for `^` and `$` in a match.
const START: char = '\u{fdd0}';
const END: char = '\u{fdd1}';

/// What each byte of a class counts for, if reading it needs Unicode's tables of properties or of cases.
const PROPERTY_COST_BYTES: usize = 16;
const FOLDING_COST_BYTES: usize = 512;

pub(super) fn replace_exhausted(root: &mut Value) {
    // Any part of the schema may come to describe the same object, through `allOf` or the like. A
    // replacement never changes the meaning, so it does no harm if that part describes another.
    let named = subschemas::all(root).into_iter().flat_map(named_keys).map(String::from).collect();
    let mut lister = Lister { room_bytes: MAX_SOURCE_BYTES, named, ..Lister::default() };
    lister.redirect_references(root);
    subschemas::change_all(root, |schema| _ = lister.replace_in(schema));
}

/// Lists the texts that patterns match. It gives up once it has built `room_bytes` in all, since more could
/// not fit in a grammar.
#[derive(Default)]
struct Lister {
    room_bytes: usize,
    /// The keys that any part of the schema lists or requires.
    named: HashSet<String>,
    /// The pattern that is being listed, and the flags that are in force, as in `(?i)(?-u)`.
    pattern: String,
    flags: String,
}

impl Lister {
    fn spend(&mut self, bytes: usize) -> Option<()> {
        self.room_bytes = self.room_bytes.saturating_sub(bytes.max(1));
        (self.room_bytes > 0).then_some(())
    }

    /// Points each `$ref` into a `patternProperties` at a copy of its target, since that may be moved.
    fn redirect_references(&mut self, root: &mut Value) -> Option<()> {
        let (mut copies, mut new_references) = (Map::new(), BTreeMap::new());
        for reference in subschemas::all(root).iter().filter_map(|it| it.get("$ref")?.as_str()) {
            if reference.contains("/patternProperties/")
                && !new_references.contains_key(reference)
                && let Some(target) = subschemas::look_up(root, reference)
            {
                self.spend(target.to_string().len())?;
                let name = blake3::hash(reference.as_bytes()).to_string();
                new_references.insert(reference.to_owned(), format!("#/$defs/{name}"));
                copies.insert(name, target.clone());
            }
        }
        if !copies.is_empty() {
            root.as_object_mut()?
                .entry("$defs")
                .or_insert(json!({}))
                .as_object_mut()?
                .extend(copies);
            subschemas::change_all(root, |schema| {
                if let Some(new) =
                    schema.get("$ref").and_then(|it| new_references.get(it.as_str()?))
                {
                    schema["$ref"] = new.as_str().into();
                }
            });
        }
        Some(())
    }

    fn replace_in(&mut self, schema: &mut Map<String, Value>) -> Option<()> {
        // In an open object, some other key can always follow the comma.
        schema.get("additionalProperties").filter(|it| **it == false)?;
        let patterns = schema.get("patternProperties")?.as_object()?;
        for pattern in Vec::from_iter(patterns.keys().cloned()) {
            let Some(keys) =
                self.keys(&pattern).filter(|it| it.iter().all(|it| self.named.contains(it)))
            else {
                continue;
            };
            self.spend(keys.len() * schema["patternProperties"][&pattern].to_string().len())?;
            schema.entry("properties").or_insert(json!({})).as_object()?;
            let values = schema["patternProperties"].as_object_mut()?.shift_remove(&pattern)?;
            for key in keys {
                add_constraint(&mut schema["properties"][key], values.clone());
            }
        }
        Some(())
    }

    /// Every key that `pattern` matches, unless they are many or its syntax is unusual.
    fn keys(&mut self, pattern: &str) -> Option<Vec<String>> {
        (self.pattern, self.flags) = (llguidance::regex_to_lark(pattern, "dw"), String::new());
        let syntax = Parser::new().parse(&self.pattern).ok()?;
        let anchored = |text: String| {
            let key = text.strip_prefix(START)?.strip_suffix(END)?;
            (!key.contains([START, END])).then(|| key.to_owned())
        };
        let (mut keys, mut seen) = (self.matches(&syntax)?, HashSet::new());
        keys.retain(|key| seen.insert(key.clone()));
        keys.into_iter().map(anchored).collect()
    }

    fn matches(&mut self, syntax: &Ast) -> Option<Vec<String>> {
        match syntax {
            Ast::Empty(_) => Some(vec![String::new()]),
            Ast::Flags(it) => self.set_flags(&it.flags).map(|()| vec![String::new()]),
            Ast::Literal(_) | Ast::ClassBracketed(_) | Ast::ClassPerl(_) | Ast::ClassUnicode(_) => {
                self.members(syntax.span())
            }
            Ast::Assertion(it) if it.kind == AssertionKind::StartLine => Some(vec![START.into()]),
            Ast::Assertion(it) if it.kind == AssertionKind::EndLine => Some(vec![END.into()]),
            Ast::Group(group) => {
                let outer_flags = self.flags.len();
                group.flags().map_or(Some(()), |flags| self.set_flags(flags))?;
                self.matches(&group.ast).inspect(|_| self.flags.truncate(outer_flags))
            }
            Ast::Alternation(it) => {
                let each: Option<Vec<_>> = it.asts.iter().map(|it| self.matches(it)).collect();
                Some(each?.into_iter().flatten().collect())
            }
            Ast::Concat(it) => it.asts.iter().try_fold(vec![String::new()], |heads, next| {
                let tails = self.matches(next)?;
                self.join(&heads, &tails)
            }),
            Ast::Repetition(it) => {
                let counts = match it.op.kind {
                    RepetitionKind::ZeroOrOne => 0..=1,
                    RepetitionKind::Range(RepetitionRange::Exactly(count)) => count..=count,
                    RepetitionKind::Range(RepetitionRange::Bounded(least, most)) => least..=most,
                    _ => return None,
                };
                let once = self.matches(&it.ast)?;
                let repeated = |count| {
                    (0..count).try_fold(vec![String::new()], |heads, _| self.join(&heads, &once))
                };
                Some(counts.map(repeated).collect::<Option<Vec<_>>>()?.concat())
            }
            _ => None,
        }
    }

    fn source(&self, span: &Span) -> &str {
        &self.pattern[span.start.offset..span.end.offset]
    }

    /// Fails for the flag `m`, with which `^` and `$` no longer mean the ends of the key.
    fn set_flags(&mut self, flags: &Flags) -> Option<()> {
        if !flags.items.is_empty() {
            self.flags += &format!("(?{})", self.source(&flags.span));
        }
        (!self.flags.contains('m')).then_some(())
    }

    /// The characters that the literal or class at `span` matches.
    fn members(&mut self, span: &Span) -> Option<Vec<String>> {
        let class = self.source(span);
        let cost_bytes = match class {
            _ if class.chars().count() <= 1 => 1,
            _ if self.flags.contains('i') => FOLDING_COST_BYTES,
            _ if class.contains('\\') => PROPERTY_COST_BYTES,
            _ => 1,
        };
        let source = [&self.flags, class].concat();
        self.spend(self.flags.len() + class.len() * cost_bytes)?;
        let members: Vec<_> = match regex_syntax::parse(&source).ok()?.kind() {
            HirKind::Literal(literal) => str::from_utf8(&literal.0).ok()?.chars().collect(),
            HirKind::Class(Class::Unicode(class)) => {
                let all = class.iter().flat_map(|range| range.start()..=range.end());
                all.take(self.named.len() + 1).collect()
            }
            _ => return None,
        };
        self.spend(members.len())?;
        let is_listable = members.len() <= self.named.len()
            && !members.iter().any(|it| [START, END].contains(it));
        is_listable.then(|| members.into_iter().map(String::from).collect())
    }

    /// Each of `heads`, followed by each of `tails`.
    fn join(&mut self, heads: &[String], tails: &[String]) -> Option<Vec<String>> {
        let joined =
            heads.iter().flat_map(|head| tails.iter().map(move |tail| format!("{head}{tail}")));
        joined.map(|text| self.spend(text.len()).map(|()| text)).collect()
    }
}

/// Makes a property fit `values` too. However many are added, the schema grows only one level deeper.
pub(super) fn add_constraint(property: &mut Value, values: Value) {
    let only_combines = property.as_object().is_some_and(|it| it.len() == 1);
    match property.get_mut("allOf") {
        Some(Value::Array(parts)) if only_combines => parts.push(values),
        _ => {
            *property = match property.take() {
                Value::Null => values,
                own => json!({"allOf": [own, values]}),
            }
        }
    }
}

/// The keys that an object lists or requires.
fn named_keys(schema: &Map<String, Value>) -> impl Iterator<Item = &str> {
    let required = schema.get("required").and_then(Value::as_array).into_iter().flatten();
    let listed = schema.get("properties").and_then(Value::as_object).into_iter().flatten();
    required.filter_map(Value::as_str).chain(listed.map(|(key, _)| key.as_str()))
}
