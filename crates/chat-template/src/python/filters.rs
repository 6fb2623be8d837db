//! Jinja2's filters that minijinja lacks, or answers in another way.

use minijinja::value::{Kwargs, Rest, ValueOrKwargs};
use minijinja::{Environment, Error, State, Value, filters};
use minijinja_contrib::filters as contrib;

use super::arguments::{bind, is_on};
use super::printing::{indentation, str};
use super::strings;

type Given = Rest<ValueOrKwargs>;

pub(super) fn add_to(environment: &mut Environment) {
    environment.add_filter("trim", |value: &Value, given: Given| {
        strings::strip(&str(value), "strip", &given.into_values()).map(String::from)
    });
    environment.add_filter("center", |value: &Value, width: Option<i64>| {
        strings::pad(&str(value), "center", &[width.unwrap_or(80).into()])
    });
    environment.add_filter("join", join);
    environment.add_filter("indent", indent);
    // Its layout is not Python's, so a template that uses it must fail.
    environment.remove_filter("pprint");
    environment.add_filter("truncate", |state: &mut State, value: &Value, given: Given| {
        contrib::truncate(state, value, by_name(given, ["length", "killwords", "end", "leeway"])?)
    });
    environment.add_filter("wordwrap", |value: &Value, given: Given| {
        contrib::wordwrap(value, by_name(given, ["width", "break_long_words", "wrapstring"])?)
    });
    // What is not a number counts as zero, unless the template gives another default.
    let or_zero = |default: Option<Value>, options: &Kwargs, zero: Value| {
        default.or((!options.has("default")).then_some(zero))
    };
    environment.add_filter(
        "int",
        move |state: &State, value: &Value, default, base, options: Kwargs| {
            filters::int(state, value, or_zero(default, &options, 0.into()), base, options)
        },
    );
    environment.add_filter(
        "float",
        move |state: &State, value: &Value, default, options: Kwargs| {
            filters::float(state, value, or_zero(default, &options, 0.0.into()), options)
        },
    );
}

/// The arguments for a filter that minijinja lets a template give only by name.
fn by_name<const N: usize>(given: Given, names: [&str; N]) -> Result<Kwargs, Error> {
    let values = bind(&given.into_values(), names)?;
    Ok(names.into_iter().zip(values).filter_map(|(name, value)| Some((name, value?))).collect())
}

fn join(items: &Value, given: Given) -> Result<String, Error> {
    let [separator, attribute] = bind(&given.into_values(), ["d", "attribute"])?;
    let path = attribute.as_ref().map(str);
    let print = |item: Value| {
        let mut steps = path.iter().flat_map(|path| path.split('.'));
        let member = steps.try_fold(item, |item, step| match step.parse() {
            Ok(index) => item.get_item_by_index(index),
            Err(_) => item.get_attr(step),
        });
        member.map(|member| str(&member))
    };
    let texts = items.try_iter()?.map(print).collect::<Result<Vec<_>, _>>()?;
    Ok(texts.join(&separator.as_ref().map(str).unwrap_or_default()))
}

fn indent(value: &Value, given: Given) -> Result<String, Error> {
    let [width, first, blank] = bind(&given.into_values(), ["width", "first", "blank"])?;
    let (indentation, first, blank) =
        (indentation(&width.unwrap_or(4.into()))?, is_on(first), is_on(blank));
    let text = str(value) + "\n";
    let lines = strings::lines(&text, false).into_iter().enumerate().map(|(index, line)| {
        let is_indented = if index == 0 { first } else { blank || !line.is_empty() };
        [if is_indented { &*indentation } else { "" }, line].concat()
    });
    Ok(lines.collect::<Vec<_>>().join("\n"))
}
