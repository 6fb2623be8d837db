//! The grammar of a call's arguments, for a model that writes each between tags and not as JSON.

use serde_json::{Map, Value};

use super::json_schema::literal;
use model::tool_parameters::{Kind, Parameter};
use model::{ParameterTags, Tool};

/// The body of a rule for the arguments of `tool`. The rules that it refers to are added to `rules`,
/// apart from those for JSON, which `json_rule` names.
pub(super) fn tagged_arguments_rule(
    tool: &Tool,
    tags: &ParameterTags,
    rules: &mut Vec<String>,
    mut json_rule: impl FnMut(Map<String, Value>) -> String,
) -> String {
    let parameters = Parameter::all(tool, tags).expect("the format was chosen for these tools");
    let argument = |Parameter { key, is_required, is_nullable, kind }| {
        let name = format!("value{}", rules.len());
        rules.push(value_rule(&name, kind, is_nullable, &tags.close, &mut json_rule));
        let head = literal(&[&*tags.open, &key, &tags.separator].concat());
        format!("({head} {name}){}", if is_required { "" } else { "?" })
    };
    parameters.into_iter().map(argument).collect::<Vec<_>>().join(" ")
}

/// Defines `name` as a value and the tag that closes it.
fn value_rule(
    name: &str,
    kind: Kind,
    is_nullable: bool,
    close: &str,
    json_rule: impl FnOnce(Map<String, Value>) -> String,
) -> String {
    let closed = |text: &str| literal(&[text, close].concat());
    let mut choices = match kind {
        Kind::Anything | Kind::Text { least: 0, most: None } => {
            return format!("{name}[lazy]: ANY {}", literal(close));
        }
        // The text must not contain the closing tag. The parser would end the value there, and it
        // could then be shorter than its schema allows.
        Kind::Text { least, most } => {
            let most = most.map(|most| most.to_string()).unwrap_or_default();
            let (tag, nulls) = (literal(close.trim()), if is_nullable { "|null|None" } else { "" });
            let text = format!("/(?s:.){{{least},{most}}}{nulls}/ & ~(ANY {tag} ANY)");
            return format!("{name}[lazy]: ({text}) {}", literal(close));
        }
        Kind::OneOf(texts) => texts.iter().map(|text| closed(text)).collect(),
        Kind::Boolean => ["true", "false", "True", "False"].map(closed).to_vec(),
        Kind::Json(schema) => vec![format!("{} {}", json_rule(schema), literal(close))],
    };
    if is_nullable {
        choices.extend(["null", "None"].map(closed));
    }
    format!("{name}: {}", choices.join(" | "))
}
