//! Python's `+`, `*` and `%`, as the filters that a rewritten template calls in their place.

use std::sync::LazyLock;

use minijinja::value::ValueKind;
use minijinja::{Environment, Error, Expression, State, Value, context};

use super::markup;
use super::printing::str;

type Operation = LazyLock<Expression<'static, 'static>>;

static SUM: Operation = LazyLock::new(|| built_in("left + right"));
static PRODUCT: Operation = LazyLock::new(|| built_in("left * right"));
static REMAINDER: Operation = LazyLock::new(|| built_in("left % right"));

pub(super) fn add_to(environment: &mut Environment) {
    environment.add_filter("_plus", |left: Value, right: Value| {
        markup::sum(&left, &right).map_or_else(|| SUM.eval(context! { left, right }), Ok)
    });
    environment.add_filter("_times", |left: Value, right: Value| {
        let repeated = if left.is_safe() { left.clone() } else { right.clone() };
        markup::keep_mark(&repeated, "*", &[], |_| PRODUCT.eval(context! { left, right }))
    });
    environment.add_filter("_percent", percent);
}

/// minijinja's own operators can be reached only through an expression.
fn built_in(source: &'static str) -> Expression<'static, 'static> {
    static PLAIN: LazyLock<Environment> = LazyLock::new(Environment::empty);
    PLAIN.compile_expression(source).expect("it is valid")
}

fn percent(state: &mut State, left: Value, right: Value) -> Result<Value, Error> {
    if left.kind() != ValueKind::String {
        return REMAINDER.eval(context! { left, right });
    }
    let values = if right.is_tuple() { right.try_iter()?.collect() } else { vec![right] };
    let printable = values.into_iter().map(|value| match value.kind() {
        ValueKind::Number | ValueKind::Bool | ValueKind::String => value,
        _ => str(&value).into(),
    });
    markup::keep_mark(&left, "format", &Vec::from_iter(printable), |values| {
        state.apply_filter("format", &[&[str(&left).into()], values].concat())
    })
}
