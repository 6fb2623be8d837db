//! Adjusting patterns and formats, where llguidance would allow strings that they do not.

use regex_syntax::ast::parse::Parser;
use regex_syntax::ast::{
    Ast, ClassSet, ClassSetBinaryOpKind, ClassSetItem, Flag, Flags, Span, Visitor, visit,
};
use serde_json::{Map, Value, json};

use super::key_patterns::add_constraint;

/// When llguidance writes a class as JSON, and the class holds every control character, it adds `\"`
/// and `\\` whether or not the class holds those. Leaving out this control character, which no one
/// wants in a reply, prevents that.
const LEFT_OUT: char = '\x17';

/// JSON Schema's patterns are those of JavaScript, whose `.` matches less than that of Rust.
const DOT: &str = r"[^\n\r\x{2028}\x{2029}]";
/// The characters that only one of those two languages counts as white space.
const DISPUTED_SPACES: &str = r"\x{85}\x{feff}";

/// Matches a date unless it is the 29th of February in a common year.
const REAL_DAY: &str = "^(.{5}(1|0[^2]|02-([01]|2[0-8]))|..(0[48]|[2468][048]|[13579][26])|([02468][048]|[13579][26])00)";
/// Matches a date unless it is in the year 0, which many libraries refuse.
const REAL_YEAR: &str = "^0{0,3}[1-9]";

/// Changes the schema's pattern for values, and its patterns for keys.
pub(super) fn change_patterns(
    schema: &mut Map<String, Value>,
    of_value: impl Fn(&str) -> String,
    of_key: impl Fn(&str) -> String,
) {
    if let Some(Value::String(pattern)) = schema.get_mut("pattern") {
        *pattern = of_value(pattern);
    }
    if let Some(Value::Object(patterns)) = schema.get_mut("patternProperties") {
        for (pattern, values) in std::mem::take(patterns) {
            // Two patterns may come to be spelt alike.
            add_constraint(patterns.entry(of_key(&pattern)).or_insert(Value::Null), values);
        }
    }
    // A reference may lead through one of those patterns.
    if let Some(Value::String(reference)) = schema.get_mut("$ref") {
        let mut is_pattern = false;
        let segments = reference.split('/').map(|segment| {
            let was_pattern = std::mem::replace(&mut is_pattern, segment == "patternProperties");
            if was_pattern { of_key(segment) } else { segment.into() }
        });
        *reference = segments.collect::<Vec<_>>().join("/");
    }
}

/// Narrows the schema's patterns and format until llguidance allows no string outside them.
pub(super) fn narrow(schema: &mut Map<String, Value>) {
    change_patterns(schema, narrow_value, narrow_key);
    // A sixtieth second is valid only at the end of a day in UTC, so it is left out altogether.
    let pattern = |pattern| json!({"pattern": pattern});
    let further = match schema.get("format").and_then(Value::as_str) {
        Some("date") => [REAL_DAY, REAL_YEAR].map(pattern).to_vec(),
        Some("date-time") => [REAL_DAY, REAL_YEAR, "^.{17}[0-5]"].map(pattern).to_vec(),
        Some("time") => vec![pattern("^.{6}[0-5]")],
        Some("hostname") => vec![json!({"maxLength": 253})],
        _ => return,
    };
    if let Value::Array(parts) = schema.entry("allOf").or_insert(json!([])) {
        parts.extend(further);
    }
}

/// A string may be kept from the characters on which validators disagree.
fn narrow_value(pattern: &str) -> String {
    narrow_classes(pattern, DISPUTED_SPACES)
}

/// A key that was kept from matching would become a further property, and so escape the pattern's
/// schema. So a key's pattern gets JavaScript's meaning exactly.
fn narrow_key(pattern: &str) -> String {
    let exact = replace_classes(pattern, |_, class| match class {
        r"\s" => Some(r"[\s\x{feff}--\x{85}]".into()),
        r"\S" => Some(r"[\S\x{85}--\x{feff}]".into()),
        _ => None,
    });
    narrow_classes(&exact, "")
}

/// Narrows each class that would allow too much. One with `\s` or `\S` loses `spaces`.
fn narrow_classes(pattern: &str, spaces: &str) -> String {
    replace_classes(pattern, |syntax, class| {
        let mut left_out = String::new();
        match syntax? {
            Ast::Dot(_) => return Some(DOT.into()),
            syntax if is_widened(syntax) => left_out += &format!(r"\x{:02x}", LEFT_OUT as u8),
            _ => {}
        }
        if class.contains(r"\s") || class.contains(r"\S") {
            left_out += spaces;
        }
        (!left_out.is_empty()).then(|| format!("[{class}--{left_out}]"))
    })
}

/// Offers `replace` the syntax and the text of each part of a pattern that matches one character. If
/// it leaves a bracketed class alone, it is offered the text of each `\s` or the like within that.
/// This takes time in proportion to the pattern's length.
fn replace_classes(
    pattern: &str,
    replace: impl Fn(Option<&Ast>, &str) -> Option<String>,
) -> String {
    let text = llguidance::regex_to_lark(pattern, "dw");
    let visitor = Replacing {
        text: &text,
        replace,
        copy: String::new(),
        copied_bytes: 0,
        keeps_dots: vec![false],
    };
    let replaced = Parser::new().parse(&text).ok().and_then(|it| visit(&it, visitor).ok());
    replaced.unwrap_or_else(|| pattern.into())
}

/// Copies a pattern, with some classes replaced. Fails if none was.
struct Replacing<'a, F> {
    text: &'a str,
    replace: F,
    copy: String,
    copied_bytes: usize,
    /// Whether the flag `s` is set, in the whole pattern and in each group that is open. It asks for
    /// a dot that matches everything, so such a dot is left alone.
    keeps_dots: Vec<bool>,
}

impl<F: Fn(Option<&Ast>, &str) -> Option<String>> Replacing<'_, F> {
    fn offer(&mut self, syntax: Option<&Ast>, span: &Span) {
        let (start, end) = (span.start.offset, span.end.offset);
        if start >= self.copied_bytes
            && let Some(replacement) = (self.replace)(syntax, &self.text[start..end])
        {
            self.copy.extend([&self.text[self.copied_bytes..start], &replacement]);
            self.copied_bytes = end;
        }
    }
}

impl<F: Fn(Option<&Ast>, &str) -> Option<String>> Visitor for Replacing<'_, F> {
    type Output = String;
    type Err = ();

    fn visit_pre(&mut self, syntax: &Ast) -> Result<(), ()> {
        let keeps_dots = self.keeps_dots.last_mut().ok_or(())?;
        let state = |flags: &Flags| flags.flag_state(Flag::DotMatchesNewLine);
        match syntax {
            Ast::Flags(set) => *keeps_dots = state(&set.flags).unwrap_or(*keeps_dots),
            Ast::Group(group) => {
                let within = group.flags().and_then(state).unwrap_or(*keeps_dots);
                self.keeps_dots.push(within);
            }
            Ast::Dot(_) if *keeps_dots => {}
            Ast::Dot(_)
            | Ast::Literal(_)
            | Ast::ClassPerl(_)
            | Ast::ClassUnicode(_)
            | Ast::ClassBracketed(_) => self.offer(Some(syntax), syntax.span()),
            _ => {}
        }
        Ok(())
    }

    fn visit_post(&mut self, syntax: &Ast) -> Result<(), ()> {
        if let Ast::Group(_) = syntax {
            self.keeps_dots.pop();
        }
        Ok(())
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), ()> {
        if let ClassSetItem::Perl(class) = item {
            self.offer(None, &class.span);
        }
        Ok(())
    }

    fn finish(self) -> Result<String, ()> {
        (self.copied_bytes > 0).then(|| self.copy + &self.text[self.copied_bytes..]).ok_or(())
    }
}

/// Whether this can match [`LEFT_OUT`], but perhaps not both a quote and a backslash. A literal
/// counts too, since it could be merged with a class that is its alternative.
fn is_widened(syntax: &Ast) -> bool {
    match syntax {
        Ast::Literal(literal) => literal.c == LEFT_OUT,
        Ast::ClassUnicode(_) => true,
        Ast::ClassBracketed(class) => {
            let has = |it, guess| holds(&class.kind, it, guess != class.negated) != class.negated;
            has(LEFT_OUT, true) && !(has('"', false) && has('\\', false))
        }
        _ => false,
    }
}

/// Whether a class holds `character`, which is a quote, a backslash or [`LEFT_OUT`]. Where that would
/// take Unicode's tables, the answer leans towards `guess`.
fn holds(set: &ClassSet, character: char, guess: bool) -> bool {
    let operation = match set {
        ClassSet::Item(item) => return item_holds(item, character, guess),
        ClassSet::BinaryOp(operation) => operation,
    };
    let left = holds(&operation.lhs, character, guess);
    match operation.kind {
        ClassSetBinaryOpKind::Intersection => left && holds(&operation.rhs, character, guess),
        ClassSetBinaryOpKind::Difference => left && !holds(&operation.rhs, character, !guess),
        ClassSetBinaryOpKind::SymmetricDifference => guess,
    }
}

fn item_holds(item: &ClassSetItem, character: char, guess: bool) -> bool {
    match item {
        ClassSetItem::Empty(_) => false,
        ClassSetItem::Literal(literal) => literal.c == character,
        ClassSetItem::Range(range) => (range.start.c..=range.end.c).contains(&character),
        ClassSetItem::Perl(class) => class.negated,
        ClassSetItem::Ascii(_) | ClassSetItem::Unicode(_) => guess,
        ClassSetItem::Bracketed(class) => {
            holds(&class.kind, character, guess != class.negated) != class.negated
        }
        ClassSetItem::Union(union) => union.items.iter().any(|it| item_holds(it, character, guess)),
    }
}
