//! Corrects the differences that are in the language itself, where minijinja has no hook, by editing a
//! template's source.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use minijinja::machinery::ast::{BinOp, BinOpKind, Expr};
use minijinja::machinery::{Span, Token, parse, tokenize};
use minijinja::syntax::SyntaxConfig;
use minijinja::value::{Enumerator, Object, ObjectRepr, ValueKind};
use minijinja::{Environment, Error, ErrorKind, State, Value};
use regex::Regex;

use super::printing::str;
use super::syntax_tree::walk;

/// In Jinja2 these filters give a generator, which is true even if it has no items.
const GENERATORS: [&str; 9] =
    ["select", "reject", "selectattr", "rejectattr", "map", "unique", "items", "batch", "slice"];
/// In Jinja2 `schema.items` is this method of a dictionary, even if the dictionary has such a key.
const METHODS: [&str; 5] = ["items", "keys", "values", "get", "copy"];

/// A source that minijinja renders as Jinja2 renders `source`.
pub(crate) fn rewrite(source: &str, name: &str, syntax: &SyntaxConfig) -> Result<String, Error> {
    let tree = parse(source, name, syntax.clone())?;
    let tokens = tokenize(source, false, syntax.clone()).collect::<Result<_, _>>()?;
    let mut editor = Editor { tokens, edits: Vec::new() };
    editor.correct_escapes(source)?;
    walk(&tree, &mut |expression, is_called| editor.correct(expression, is_called));
    Ok(editor.apply(source))
}

/// Adds the filters that a rewritten source uses.
pub(super) fn add_to(environment: &mut Environment) {
    environment.add_filter("_generator", |items: &Value| {
        items.try_iter().map(|items| Value::from_object(Generator(items.collect())))
    });
    environment.add_filter("_percent", percent);
}

/// What `value.NAME` gives in Jinja2, if `NAME` is among the [`METHODS`].
pub(super) fn attribute(value: &Value, name: &str) -> Result<Value, Error> {
    // A namespace is a map too, but it has no methods.
    let is_namespace = value.as_object().is_some_and(|it| it.type_name().ends_with("Namespace"));
    if value.kind() == ValueKind::Map && !is_namespace {
        return Ok(Value::from_object(Method(name.into())));
    }
    value.get_attr(name)
}

struct Editor<'a> {
    tokens: Vec<(Token<'a>, Span)>,
    /// Each replaces a part of the source. Those of an expression precede those of its operands.
    edits: Vec<(Range<usize>, String)>,
}

impl Editor<'_> {
    fn correct_escapes(&mut self, source: &str) -> Result<(), Error> {
        static ESCAPE: LazyLock<Regex> =
            LazyLock::new(|| Regex::new(r"(?s)\\(U[[:xdigit:]]{8}|.)").expect("it is valid"));
        for (_, span) in self.tokens.iter().filter(|it| matches!(it.0, Token::String(_))) {
            let literal = range(*span);
            for found in ESCAPE.find_iter(&source[literal.clone()]) {
                let replacement = match &found.as_str()[1..] {
                    "a" => Some(r"\x07".into()),
                    "v" => Some(r"\x0b".into()),
                    "/" => Some(r"\\/".into()),
                    "\n" => Some(String::new()),
                    "N" => None,
                    long if long.starts_with('U') => as_short_escapes(&long[1..]),
                    _ => continue,
                };
                let unknown = || Error::new(ErrorKind::BadEscape, found.as_str().to_owned());
                let place = literal.start + found.start()..literal.start + found.end();
                self.edits.push((place, replacement.ok_or_else(unknown)?));
            }
        }
        Ok(())
    }

    fn correct(&mut self, expression: &Expr, is_called: bool) {
        match expression {
            Expr::BinOp(it) => self.correct_operation(it, range(it.span())),
            Expr::Filter(it) if GENERATORS.contains(&it.name) => {
                self.insert(range(it.span()).end, "|_generator");
            }
            Expr::GetAttr(it) if METHODS.contains(&it.name) && !is_called => {
                let end = range(it.span()).end;
                self.edits.push((end - it.name.len()..end, format!("_attribute('{}')", it.name)));
            }
            _ => {}
        }
    }

    fn correct_operation(&mut self, operation: &BinOp, whole: Range<usize>) {
        let operands = [&operation.left, &operation.right];
        let (is_ready, filter): (fn(&Expr) -> bool, _) = match operation.op {
            BinOpKind::Concat => (is_text, ")|string"),
            BinOpKind::Add if operands.into_iter().any(is_markup) => (is_markup, ")|escape"),
            BinOpKind::Rem if is_text(&operation.left) => {
                self.edits.push((self.operator_in(&whole, &Token::Mod), "|_percent(".into()));
                return self.insert(whole.end, ")");
            }
            _ => return,
        };
        let sign = if matches!(operation.op, BinOpKind::Add) { Token::Plus } else { Token::Tilde };
        let operator = self.operator_in(&whole, &sign);
        let places = [whole.start..operator.start, operator.end..whole.end];
        for (_, place) in operands.into_iter().zip(places).filter(|it| !is_ready(it.0)) {
            self.insert(place.start, "(");
            self.insert(place.end, filter);
        }
    }

    /// Where an operation has its sign. Operations group from the left, so it is the last one outside
    /// all brackets.
    fn operator_in(&self, operation: &Range<usize>, sign: &Token) -> Range<usize> {
        let end = self.tokens.partition_point(|it| range(it.1).start < operation.end);
        let mut depth = 0;
        let found = self.tokens[..end].iter().rev().find(|(token, _)| {
            match token {
                Token::ParenClose | Token::BracketClose | Token::BraceClose => depth += 1,
                Token::ParenOpen | Token::BracketOpen | Token::BraceOpen => depth -= 1,
                _ => {}
            }
            depth == 0 && std::mem::discriminant(token) == std::mem::discriminant(sign)
        });
        range(found.expect("the parser has seen it").1)
    }

    fn insert(&mut self, place: usize, text: &str) {
        self.edits.push((place..place, text.into()));
    }

    fn apply(mut self, source: &str) -> String {
        // Where several expressions end, the innermost must be closed first.
        self.edits.reverse();
        self.edits.sort_by_key(|(place, _)| (place.start, place.end));
        let (mut edited, mut done) = (String::new(), 0);
        for (place, text) in self.edits {
            edited.extend([&source[done..place.start], &text]);
            done = place.end;
        }
        edited + &source[done..]
    }
}

fn range(span: Span) -> Range<usize> {
    span.start_offset as usize..span.end_offset as usize
}

fn as_short_escapes(digits: &str) -> Option<String> {
    let character = char::from_u32(u32::from_str_radix(digits, 16).ok()?)?;
    Some(character.encode_utf16(&mut [0; 2]).iter().map(|unit| format!(r"\u{unit:04x}")).collect())
}

/// Whether an expression is sure to give a string.
fn is_text(expression: &Expr) -> bool {
    match expression {
        Expr::Const(it) => it.value.as_str().is_some(),
        Expr::BinOp(it) => matches!(it.op, BinOpKind::Concat),
        _ => false,
    }
}

/// Whether an expression is sure to give a string that is marked safe. Python escapes whatever is
/// added to one.
fn is_markup(expression: &Expr) -> bool {
    match expression {
        Expr::Filter(it) => ["safe", "escape", "e"].contains(&it.name),
        Expr::BinOp(it) if matches!(it.op, BinOpKind::Add) => {
            is_markup(&it.right) || is_markup(&it.left)
        }
        _ => false,
    }
}

/// Python's `format % values`.
fn percent(state: &mut State, format: &Value, values: &Value) -> Result<Value, Error> {
    let values =
        if values.is_tuple() { values.try_iter()?.collect() } else { vec![values.clone()] };
    let printable = values.into_iter().map(|value| match value.kind() {
        ValueKind::Number | ValueKind::Bool => value,
        _ => str(&value).into(),
    });
    state.apply_filter("format", &Vec::from_iter([format.clone()].into_iter().chain(printable)))
}

#[derive(Debug)]
struct Generator(Vec<Value>);

impl Object for Generator {
    fn repr(self: &Arc<Self>) -> ObjectRepr {
        ObjectRepr::Iterable
    }

    fn enumerate(self: &Arc<Self>) -> Enumerator {
        Enumerator::Values(self.0.clone())
    }

    fn is_true(self: &Arc<Self>) -> bool {
        true
    }
}

/// A method that has been named but not called. It is defined and true, and has no members.
#[derive(Debug)]
struct Method(String);

impl Object for Method {
    fn repr(self: &Arc<Self>) -> ObjectRepr {
        ObjectRepr::Plain
    }

    /// Python adds the dictionary's address, which differs from run to run.
    fn render(self: &Arc<Self>, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "<built-in method {} of dict object>", self.0)
    }
}
