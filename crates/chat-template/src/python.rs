//! Where minijinja differs from Jinja2 in Python. Models were trained on prompts that Python rendered,
//! so a prompt must have Python's spacing, quotes and numbers.

mod arguments;
mod filters;
mod json;
mod markup;
mod operators;
mod printing;
mod rewriting;
mod strings;
mod syntax_tree;

use minijinja::value::{ValueKind, from_args};
use minijinja::{Environment, Error, ErrorKind, State, Value};

pub(crate) use self::rewriting::rewrite;

/// Gives `environment` Python's methods and its way of printing, and the filters and tests that
/// `transformers` has.
pub(crate) fn imitate(environment: &mut Environment) {
    minijinja_contrib::add_to_environment(environment);
    environment.set_unknown_method_callback(method);
    environment.set_formatter(|out, _, value| Ok(out.write_str(&printing::str(value))?));
    environment.add_filter("tojson", json::tojson);
    environment.add_filter("string", printing::str);
    filters::add_to(environment);
    markup::add_to(environment);
    operators::add_to(environment);
    rewriting::add_to(environment);
    // minijinja's own tests take `none` to be iterable, and a string or a dictionary not to be a
    // sequence.
    let has_items = |value: &Value| {
        use ValueKind::{Iterable, Map, Seq, String, Undefined};
        matches!(value.kind(), Iterable | Map | Seq | String | Undefined)
    };
    environment.add_test("iterable", has_items);
    environment.add_test("sequence", has_items);
}

/// Calls a method of a string, a list or a dictionary. As in `transformers`, none changes its value.
fn method(state: &mut State, value: &Value, name: &str, given: &[Value]) -> Result<Value, Error> {
    match name {
        "_attribute" => rewriting::attribute(value, from_args::<(&str,)>(given)?.0),
        "_item" => rewriting::item(value, from_args::<(&str,)>(given)?.0),
        "_before_subscript" => Ok(markup::before_subscript(state, value)),
        "_after_subscript" => Ok(markup::after_subscript(state, value)),
        _ => markup::keep_mark(value, name, given, |given| own_method(state, value, name, given)),
    }
}

/// A method that Python has, as opposed to one that only a rewritten source calls.
fn own_method(
    state: &mut State,
    value: &Value,
    name: &str,
    given: &[Value],
) -> Result<Value, Error> {
    if let Some(text) = value.as_str()
        && let Some(result) = strings::method(text, name, given)?
    {
        return Ok(result);
    }
    match (value.kind(), name) {
        (ValueKind::Seq | ValueKind::Map, "copy") => Ok(value.clone()),
        (ValueKind::Seq, "index") => {
            let (wanted,): (&Value,) = from_args(given)?;
            let index = value.try_iter()?.position(|item| item == *wanted);
            index.map(Value::from).ok_or(Error::new(ErrorKind::InvalidOperation, "not in the list"))
        }
        _ => minijinja_contrib::pycompat::unknown_method_callback(state, value, name, given),
    }
}
