//! Finding the control characters that a grammar without `\u` escapes cannot write. If a schema asks
//! for one by name, llguidance leaves it out and allows the rest of the string.

use regex_syntax::ast::parse::Parser;
use regex_syntax::ast::{Ast, ClassSet, ClassSetItem, Visitor, visit};
use serde_json::{Map, Value};

use super::Fault;

/// Why the schema's strings cannot be enforced without `\u` escapes, if they cannot.
pub(super) fn fault(schema: &Map<String, Value>) -> Option<Fault> {
    let is_at_fault = |keyword: &&str| match (*keyword, schema.get(*keyword)) {
        ("const" | "enum", Some(value)) => value_needs_escape(value),
        ("pattern", Some(Value::String(pattern))) => pattern_needs_escape(pattern),
        ("patternProperties", Some(Value::Object(it))) => {
            it.keys().any(|it| pattern_needs_escape(it))
        }
        _ => false,
    };
    let keyword =
        ["const", "enum", "pattern", "patternProperties"].into_iter().find(is_at_fault)?;
    let reason = format!(
        "`{keyword}` asks for a control character, which cannot be written if an object may have \
         further properties; set `additionalProperties` to false"
    );
    Some(Fault { keyword, reason })
}

fn needs_escape(character: char) -> bool {
    character.is_ascii_control() && !"\x08\x0c\n\r\t".contains(character)
}

fn value_needs_escape(value: &Value) -> bool {
    match value {
        Value::String(text) => text.chars().any(needs_escape),
        Value::Array(items) => items.iter().any(value_needs_escape),
        Value::Object(members) => members.values().any(value_needs_escape),
        _ => false,
    }
}

fn pattern_needs_escape(pattern: &str) -> bool {
    let syntax = Parser::new().parse(&llguidance::regex_to_lark(pattern, "dw"));
    syntax.is_ok_and(|syntax| visit(&syntax, NeededEscape).is_err())
}

/// Stops at a literal or a class that only a `\u` escape could match.
struct NeededEscape;

impl Visitor for NeededEscape {
    type Output = ();
    type Err = ();

    fn visit_pre(&mut self, syntax: &Ast) -> Result<(), ()> {
        let is_needed = match syntax {
            Ast::Literal(literal) => needs_escape(literal.c),
            Ast::ClassBracketed(class) if !class.negated => {
                matches!(&class.kind, ClassSet::Item(item) if holds_only_escapes(item))
            }
            _ => false,
        };
        if is_needed { Err(()) } else { Ok(()) }
    }

    fn finish(self) -> Result<(), ()> {
        Ok(())
    }
}

fn holds_only_escapes(item: &ClassSetItem) -> bool {
    match item {
        ClassSetItem::Literal(literal) => needs_escape(literal.c),
        ClassSetItem::Range(range) => (range.start.c..=range.end.c).all(needs_escape),
        ClassSetItem::Union(union) => union.items.iter().all(holds_only_escapes),
        _ => false,
    }
}
