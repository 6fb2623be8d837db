//! Strings that a template has marked with `safe` or `escape`. In Python the mark passes to most results
//! of such a string, and whatever is added to it is escaped as HTML.

use minijinja::value::{Kwargs, Rest, ValueKind, ValueOrKwargs};
use minijinja::{Environment, Error, State, Value};

use super::printing::str;

/// The filters that mark a string.
pub(super) const MARKING: [&str; 3] = ["safe", "escape", "e"];
/// The filters whose result keeps the mark. Each has a twin that does so, with [`KEEPING_PREFIX`].
pub(super) const KEEPING: [&str; 11] = [
    "capitalize",
    "center",
    "format",
    "indent",
    "last",
    "lower",
    "reverse",
    "string",
    "trim",
    "truncate",
    "upper",
];
pub(super) const KEEPING_PREFIX: &str = "_marked_";

/// Whether each value whose subscript is being evaluated was marked, with the innermost last.
#[derive(Default)]
struct Subscripted(Vec<bool>);

pub(super) fn add_to(environment: &mut Environment) {
    environment.add_filter("escape", escape);
    environment.add_filter("e", escape);
    for name in KEEPING {
        let twin = move |state: &mut State, value: &Value, given: Rest<ValueOrKwargs>| {
            keep_mark(value, name, &given.into_values(), |given| {
                state.apply_filter(name, &[std::slice::from_ref(value), given].concat())
            })
        };
        environment.add_filter([KEEPING_PREFIX, name].concat(), twin);
    }
}

/// Runs the method or filter `name` of `value`, with what was `given` to it.
pub(super) fn keep_mark(
    value: &Value,
    name: &str,
    given: &[Value],
    run: impl FnOnce(&[Value]) -> Result<Value, Error>,
) -> Result<Value, Error> {
    if !value.is_safe() {
        return run(given);
    }
    // The arguments from this one on become part of the result.
    let first_inserted = match name {
        "format" | "join" => 0,
        "replace" => given.len().min(1),
        _ => given.len(),
    };
    let (others, inserted) = given.split_at(first_inserted);
    let escaped = inserted.iter().map(|it| change_strings(it, &escape));
    let result = run(&Vec::from_iter(others.iter().cloned().chain(escaped)))?;
    Ok(change_strings(&result, &mark))
}

/// Is called on a value just before its subscript is evaluated.
pub(super) fn before_subscript(state: &mut State, value: &Value) -> Value {
    state.get_or_insert_extension_with(Subscripted::default).0.push(value.is_safe());
    value.clone()
}

/// Is called on what that subscript gave.
pub(super) fn after_subscript(state: &mut State, part: &Value) -> Value {
    match state.get_or_insert_extension_with(Subscripted::default).0.pop() {
        Some(true) => change_strings(part, &mark),
        _ => part.clone(),
    }
}

/// `left + right`, if they are strings of which one is marked.
pub(super) fn sum(left: &Value, right: &Value) -> Option<Value> {
    left.as_str().and(right.as_str()).filter(|_| left.is_safe() || right.is_safe())?;
    Some(Value::from_safe_string(format!("{}{}", escape(left), escape(right))))
}

/// Changes a string, or each one in a list or among keyword arguments.
fn change_strings(value: &Value, change: &dyn Fn(&Value) -> Value) -> Value {
    let items = value.try_iter().into_iter().flatten();
    match value.kind() {
        ValueKind::String => change(value),
        ValueKind::Seq | ValueKind::Iterable => {
            items.map(|it| change_strings(&it, change)).collect()
        }
        _ if value.is_kwargs() => {
            let changed = |name: Value| {
                (str(&name), change_strings(&value.get_item(&name).unwrap_or_default(), change))
            };
            Kwargs::from_iter(items.map(changed)).into()
        }
        _ => value.clone(),
    }
}

fn mark(value: &Value) -> Value {
    Value::from_safe_string(str(value))
}

fn escape(value: &Value) -> Value {
    const ENTITIES: [(char, &str); 5] =
        [('&', "&amp;"), ('<', "&lt;"), ('>', "&gt;"), ('"', "&#34;"), ('\'', "&#39;")];
    if value.is_safe() {
        return value.clone();
    }
    let escaped = ENTITIES.iter().fold(str(value), |text, (it, entity)| text.replace(*it, entity));
    Value::from_safe_string(escaped)
}
