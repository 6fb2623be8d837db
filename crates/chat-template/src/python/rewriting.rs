//! Corrects the differences that are in the language itself, where minijinja has no hook, by editing a
//! template's source.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use minijinja::machinery::ast::{BinOp, BinOpKind, Expr};
use minijinja::machinery::{Span, Token, parse, tokenize};
use minijinja::syntax::SyntaxConfig;
use minijinja::value::{Enumerator, Object, ObjectRepr, ValueKind};
use minijinja::{Environment, Error, ErrorKind, Value};
use regex::Regex;

use super::markup;
use super::syntax_tree::walk;

/// In Jinja2 these filters give a generator, which is true even if it has no items.
const GENERATORS: [&str; 9] =
    ["select", "reject", "selectattr", "rejectattr", "map", "unique", "items", "batch", "slice"];
/// In Jinja2 `schema.items` is this method of a dictionary, even if the dictionary has such a key.
const METHODS: [&str; 5] = ["items", "keys", "values", "get", "copy"];

/// A source that minijinja renders as Jinja2 renders `source`.
pub(crate) fn rewrite(source: &str, name: &str, syntax: &SyntaxConfig) -> Result<String, Error> {
    let tree = parse(source, name, syntax.clone())?;
    let tokens: Vec<_> = tokenize(source, false, syntax.clone()).collect::<Result<_, _>>()?;
    let has_markup = filters_among(&tokens, &markup::MARKING).next().is_some();
    let mut editor = Editor { tokens, has_markup, edits: Vec::new() };
    editor.correct_escapes(source)?;
    editor.correct_loops();
    editor.keep_marks_in_filters();
    walk(&tree, &mut |expression, is_called| editor.correct(expression, is_called));
    Ok(editor.apply(source))
}

/// Adds the filters that a rewritten source uses.
pub(super) fn add_to(environment: &mut Environment) {
    environment.add_filter("_generator", |items: &Value| {
        items.try_iter().map(|items| Value::from_object(Generator(items.collect())))
    });
    environment.add_filter("_counted", |items: &Value| match items.as_str() {
        Some(text) => text.chars().collect(),
        None => items.clone(),
    });
}

/// What `value.NAME` gives in Jinja2, if `NAME` is among the [`METHODS`].
pub(super) fn attribute(value: &Value, name: &str) -> Result<Value, Error> {
    // A namespace is a map too, but it has no methods.
    let is_namespace = value.as_object().is_some_and(|it| it.type_name().ends_with("Namespace"));
    let is_list = value.kind() == ValueKind::Seq && !value.is_tuple();
    if value.kind() == ValueKind::Map && !is_namespace || is_list && name == "copy" {
        return Ok(Value::from_object(Method(name.into())));
    }
    value.get_attr(name)
}

/// What `value['NAME']` gives. Here a key comes first, but the method stands in for a missing one.
pub(super) fn item(value: &Value, name: &str) -> Result<Value, Error> {
    let member = value.get_item(&name.into())?;
    if member.is_undefined() { attribute(value, name) } else { Ok(member) }
}

fn method_named_by(subscript: &Expr) -> Option<&'static str> {
    let Expr::Const(name) = subscript else { return None };
    METHODS.into_iter().find(|&it| name.value.as_str() == Some(it))
}

struct Editor<'a> {
    tokens: Vec<(Token<'a>, Span)>,
    /// Whether the template marks any string as safe. If not, it needs no correction for that.
    has_markup: bool,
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

    /// minijinja does not count a string's characters, so `loop.last` and the like would be wrong.
    fn correct_loops(&mut self) {
        let mut places = Vec::new();
        for tag in self.tokens.split(|it| matches!(it.0, Token::BlockStart | Token::BlockEnd)) {
            let [(Token::Ident("for"), _), ..] = tag else { continue };
            let items = tag.iter().skip_while(|it| !matches!(it.0, Token::Ident("in"))).skip(1);
            let (mut depth, mut may_end, mut spans) = (0, false, Vec::new());
            for (token, span) in items {
                if may_end && matches!(token, Token::Ident("if" | "recursive")) {
                    break;
                }
                depth += nesting(token);
                may_end = depth == 0 && !matches!(token, Token::Dot);
                spans.push(range(*span));
            }
            places.extend(spans.first().zip(spans.last()).map(|(a, b)| a.start..b.end));
        }
        for place in places {
            self.insert(place.start, "(");
            self.insert(place.end, ")|_counted ");
        }
    }

    fn keep_marks_in_filters(&mut self) {
        let names = filters_among(&self.tokens, &markup::KEEPING).filter(|_| self.has_markup);
        self.edits.extend(names.map(|start| (start..start, markup::KEEPING_PREFIX.into())));
    }

    fn keep_mark_in_subscript(&mut self, whole: Range<usize>) {
        let end = self.tokens.partition_point(|it| range(it.1).start < whole.end);
        if matches!(self.tokens[end - 1].0, Token::BracketClose) {
            let bracket = self.operator_in(&whole, &Token::BracketOpen);
            self.edits.push((bracket, "._before_subscript()[".into()));
            self.insert(whole.end, "._after_subscript()");
        }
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
            Expr::GetItem(it) if let Some(name) = method_named_by(&it.subscript_expr) => {
                let whole = range(it.span());
                let bracket = self.operator_in(&whole, &Token::BracketOpen);
                self.edits.retain(|(place, _)| !(bracket.end..whole.end).contains(&place.start));
                self.edits.push((bracket.start..whole.end, format!("._item('{name}')")));
            }
            Expr::GetItem(it) if self.has_markup => self.keep_mark_in_subscript(range(it.span())),
            Expr::Slice(it) if self.has_markup => self.keep_mark_in_subscript(range(it.span())),
            _ => {}
        }
    }

    fn correct_operation(&mut self, operation: &BinOp, whole: Range<usize>) {
        let (sign, filter) = match operation.op {
            BinOpKind::Add if self.has_markup => (Token::Plus, "|_plus("),
            BinOpKind::Mul if self.has_markup => (Token::Mul, "|_times("),
            BinOpKind::Rem => (Token::Mod, "|_percent("),
            BinOpKind::Concat => return self.correct_concatenation(operation, whole),
            _ => return,
        };
        let operator = self.operator_in(&whole, &sign);
        // A long sum becomes a chain of filters, since the parser limits how deeply brackets nest.
        let is_chained =
            matches!(&operation.left, Expr::BinOp(it) if matches!(it.op, BinOpKind::Add));
        let (open, close) = if is_chained { ("", "") } else { ("(", ")") };
        self.insert(whole.start, open);
        self.edits.push((operator, [close, filter].concat()));
        self.insert(whole.end, ")");
    }

    fn correct_concatenation(&mut self, operation: &BinOp, whole: Range<usize>) {
        let operator = self.operator_in(&whole, &Token::Tilde);
        let places = [whole.start..operator.start, operator.end..whole.end];
        let operands = [&operation.left, &operation.right].into_iter().zip(places);
        for (_, place) in operands.filter(|it| !is_text(it.0)) {
            self.insert(place.start, "(");
            self.insert(place.end, ")|string");
        }
    }

    /// Where an operation has its sign. Operations group from the left, so it is the last one outside
    /// all brackets.
    fn operator_in(&self, operation: &Range<usize>, sign: &Token) -> Range<usize> {
        let end = self.tokens.partition_point(|it| range(it.1).start < operation.end);
        let mut depth = 0;
        let found = self.tokens[..end].iter().rev().find(|(token, _)| {
            depth += nesting(token);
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

/// Where each filter with one of these `names` has its name.
fn filters_among<'a>(
    tokens: &'a [(Token, Span)],
    names: &'a [&str],
) -> impl Iterator<Item = usize> + 'a {
    tokens.windows(2).filter_map(|pair| match pair {
        [(Token::Pipe, _), (Token::Ident(name), span)] if names.contains(name) => {
            Some(range(*span).start)
        }
        _ => None,
    })
}

/// By how much a token changes the number of open brackets.
fn nesting(token: &Token) -> i32 {
    match token {
        Token::ParenOpen | Token::BracketOpen | Token::BraceOpen => 1,
        Token::ParenClose | Token::BracketClose | Token::BraceClose => -1,
        _ => 0,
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
