//! A pattern in `patternProperties` that matches only keys which the object lists or requires.
//!
//! llguidance writes those keys first, and then allows a comma for a further key that matches, although
//! there is none. So such a pattern is replaced by the `properties` that mean the same.

use regex_syntax::ast::parse::Parser;
use regex_syntax::ast::{
    AssertionKind, Ast, ClassSet, ClassSetItem, RepetitionKind, RepetitionRange,
};
use serde_json::{Map, Value, json};

use super::subschemas;
use crate::grammar::source::MAX_SOURCE_BYTES;

/// These noncharacters stand for `^` and `$` in a match.
const START: char = '\u{fdd0}';
const END: char = '\u{fdd1}';

pub(super) fn replace_exhausted(root: &mut Value) {
    let schemas = subschemas::all(root);
    let mut references = schemas.iter().filter_map(|schema| schema.get("$ref")?.as_str());
    if !references.any(|reference| reference.contains("/patternProperties/")) {
        let mut lister = Lister { room_bytes: MAX_SOURCE_BYTES };
        subschemas::change_all(root, |schema| _ = lister.replace_in(schema));
    }
}

/// Lists the texts that patterns match. This runs outside the sandbox, so it gives up once it has built
/// `room_bytes` in all.
struct Lister {
    room_bytes: usize,
}

impl Lister {
    fn spend(&mut self, bytes: usize) -> Option<()> {
        self.room_bytes = self.room_bytes.saturating_sub(bytes.max(1));
        (self.room_bytes > 0).then_some(())
    }

    fn replace_in(&mut self, schema: &mut Map<String, Value>) -> Option<()> {
        // In an open object, some other key can always follow the comma.
        schema.get("additionalProperties").filter(|it| **it == false)?;
        let patterns = schema.get("patternProperties")?.as_object()?;
        for pattern in Vec::from_iter(patterns.keys().cloned()) {
            let Some(keys) = self.keys(&pattern).filter(|it| it.iter().all(|it| names(schema, it)))
            else {
                continue;
            };
            self.spend(keys.len() * schema["patternProperties"][&pattern].to_string().len())?;
            schema.entry("properties").or_insert(json!({})).as_object()?;
            let values = schema["patternProperties"].as_object_mut()?.shift_remove(&pattern)?;
            for key in keys {
                let property = &mut schema["properties"][key];
                *property = match property.take() {
                    Value::Null => values.clone(),
                    own => json!({"allOf": [own, values]}),
                };
            }
        }
        Some(())
    }

    /// Every key that `pattern` matches, unless they are many or its syntax is unusual.
    fn keys(&mut self, pattern: &str) -> Option<Vec<String>> {
        let syntax = Parser::new().parse(&llguidance::regex_to_lark(pattern, "dw")).ok()?;
        let anchored = |text: String| {
            let key = text.strip_prefix(START)?.strip_suffix(END)?;
            (!key.contains([START, END])).then(|| key.to_owned())
        };
        self.matches(&syntax)?.into_iter().map(anchored).collect()
    }

    fn matches(&mut self, syntax: &Ast) -> Option<Vec<String>> {
        match syntax {
            Ast::Empty(_) => Some(vec![String::new()]),
            Ast::Literal(literal) => self.characters(literal.c, literal.c),
            Ast::Assertion(it) if it.kind == AssertionKind::StartLine => Some(vec![START.into()]),
            Ast::Assertion(it) if it.kind == AssertionKind::EndLine => Some(vec![END.into()]),
            Ast::Group(group) if group.flags().is_none_or(|it| it.items.is_empty()) => {
                self.matches(&group.ast)
            }
            Ast::ClassBracketed(class) if !class.negated => match &class.kind {
                ClassSet::Item(item) => self.members(item),
                ClassSet::BinaryOp(_) => None,
            },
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

    fn members(&mut self, item: &ClassSetItem) -> Option<Vec<String>> {
        match item {
            ClassSetItem::Literal(literal) => self.characters(literal.c, literal.c),
            ClassSetItem::Range(range) => self.characters(range.start.c, range.end.c),
            ClassSetItem::Union(union) => {
                let each: Option<Vec<_>> = union.items.iter().map(|it| self.members(it)).collect();
                Some(each?.concat())
            }
            _ => None,
        }
    }

    fn characters(&mut self, first: char, last: char) -> Option<Vec<String>> {
        let text =
            |it: char| self.spend(1).filter(|()| it != START && it != END).map(|()| it.into());
        (first..=last).map(text).collect()
    }

    /// Each of `heads`, followed by each of `tails`.
    fn join(&mut self, heads: &[String], tails: &[String]) -> Option<Vec<String>> {
        let joined =
            heads.iter().flat_map(|head| tails.iter().map(move |tail| format!("{head}{tail}")));
        joined.map(|text| self.spend(text.len()).map(|()| text)).collect()
    }
}

/// Whether an object lists or requires `key`.
fn names(schema: &Map<String, Value>, key: &str) -> bool {
    let mut required = schema.get("required").and_then(Value::as_array).into_iter().flatten();
    schema.get("properties").is_some_and(|it| it.get(key).is_some()) || required.any(|it| it == key)
}
