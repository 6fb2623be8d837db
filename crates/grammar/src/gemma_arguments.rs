//! The grammar of a call's arguments, as [Gemma 4](model::gemma) spells them.
//!
//! llguidance compiles a schema only to JSON. So objects, arrays, strings and unions are translated here, as
//! long as they have only the commonest keywords. Any other value is written as JSON, which enforces the rest.

use std::collections::HashMap;

use model::Tool;
use model::gemma::{PUNCTUATION, QUOTE};
use model::tool_parameters::{
    Kind, can_copy_definitions, has_only, plain_text, refers_only_to_definitions, with_definitions,
    without_null,
};
use serde_json::{Map, Value};

use super::json_schema::literal;

/// A schema that lies deeper than this is written as JSON. That includes a recursive one.
const MOST_DEPTH: usize = 24;

/// The rules that the arguments of all tools share.
pub(super) fn shared_rules() -> Vec<String> {
    let quote = literal(QUOTE);
    vec![
        format!("raw_string[lazy]: {quote} ANY {quote}"),
        r#"BARE_KEY: /[^{}\[\],:"<\s]([^{}\[\],:"<\n]*[^{}\[\],:"<\s])?/"#.into(),
        r"SCALAR: /true|false|null|-?(0|[1-9][0-9]{0,30})(\.[0-9]{1,30})?([eE][+-]?[0-9]{1,2})?/"
            .into(),
        r#"any_member: BARE_KEY ":" any_value"#.into(),
        r#"any_object: "{" (any_member ("," any_member)*)? "}""#.into(),
        r#"any_value: raw_string | SCALAR | any_object | "[" (any_value ("," any_value)*)? "]""#
            .into(),
    ]
}

/// The name of a rule for the arguments of `tool`, which fit `schema`. The rules that it refers to are added
/// to `rules`, apart from those for JSON, which `json_rule` names.
pub(super) fn arguments_rule(
    tool: &Tool,
    schema: Map<String, Value>,
    rules: &mut Vec<String>,
    json_rule: &mut dyn FnMut(Map<String, Value>) -> String,
) -> String {
    let root = &Value::Object(schema.clone());
    let mut translation = Translation { root, rules, json_rule, definitions: HashMap::new() };
    let can_be_split = refers_only_to_definitions(root) && can_copy_definitions(tool, usize::MAX);
    let rule = can_be_split.then(|| translation.value(root, 0)).flatten();
    rule.unwrap_or_else(|| json_rule(schema))
}

struct Translation<'a> {
    root: &'a Value,
    rules: &'a mut Vec<String>,
    json_rule: &'a mut dyn FnMut(Map<String, Value>) -> String,
    /// The rule for each target of a `$ref`. It is `None` while that is being translated.
    definitions: HashMap<String, Option<String>>,
}

impl Translation<'_> {
    /// The name of a rule for a value. `None` if the schema is not one that can stand alone.
    fn value(&mut self, schema: &Value, depth: usize) -> Option<String> {
        let own = (depth < MOST_DEPTH).then(|| self.translate(schema, depth + 1)).flatten();
        own.or_else(|| Some((self.json_rule)(with_definitions(schema, self.root)?)))
    }

    fn translate(&mut self, schema: &Value, depth: usize) -> Option<String> {
        if *schema == true || has_only(schema, &[]) {
            return Some("any_value".into());
        }
        if let (plain, true) = without_null(schema) {
            let plain = self.value(&plain, depth)?;
            return Some(self.add("", format!(r#"{plain} | "null""#)));
        }
        match schema["type"].as_str() {
            Some("object") => self.object(schema, depth),
            Some("array") => self.array(schema, depth),
            Some("string") if let Some(Kind::Text { least, most }) = plain_text(schema) => {
                Some(self.text(least, most))
            }
            None if has_only(schema, &["$ref"]) => self.definition(schema["$ref"].as_str()?, depth),
            None if has_only(schema, &["anyOf"]) => {
                let branches = schema["anyOf"].as_array().filter(|it| !it.is_empty())?.iter();
                let branches: Option<Vec<_>> = branches.map(|it| self.value(it, depth)).collect();
                Some(self.add("", branches?.join(" | ")))
            }
            Some("string") => self.listed_texts(schema),
            None if schema.get("type").is_none() => self.listed_texts(schema),
            _ => None,
        }
    }

    fn definition(&mut self, target: &str, depth: usize) -> Option<String> {
        if let Some(known) = self.definitions.get(target) {
            return known.clone();
        }
        self.definitions.insert(target.into(), None);
        let rule = self.value(self.root.pointer(target.strip_prefix('#')?)?, depth);
        self.definitions.insert(target.into(), rule.clone());
        rule
    }

    /// Its members come in alphabetical order, in which the model's template writes them.
    fn object(&mut self, schema: &Value, depth: usize) -> Option<String> {
        let mut properties = Vec::from_iter(schema["properties"].as_object().into_iter().flatten());
        let required = schema["required"].as_array().map_or(&[][..], Vec::as_slice);
        let is_listed =
            |key: &Value| key.as_str().is_some_and(|it| schema["properties"].get(it).is_some());
        let keywords = ["type", "properties", "required", "additionalProperties"];
        if !has_only(schema, &keywords) || !required.iter().all(is_listed) {
            return None;
        }
        let others = schema.get("additionalProperties").unwrap_or(&Value::Bool(true));
        if properties.is_empty() && *others != false {
            let member = format!(r#"BARE_KEY ":" {}"#, self.value(others, depth)?);
            return Some(self.add("", format!(r#""{{" ({member} ("," {member})*)? "}}""#)));
        }
        properties.sort_by_cached_key(|(key, _)| key.to_lowercase());
        // `from_here` is a rule for one or more of the members from some place on. It includes all the
        // required ones, of which there `is_any` or not.
        let (mut from_here, mut is_any) = (None::<String>, false);
        for (key, property) in properties.into_iter().rev() {
            let mut body = format!("{} {}", literal(&spell_key(key)), self.value(property, depth)?);
            let is_required = required.iter().any(|it| it == key);
            if let Some(later) = from_here {
                body += &format!(r#" ("," {later}){}"#, if is_any { "" } else { "?" });
                body += &if is_required { String::new() } else { format!(" | {later}") };
            }
            (from_here, is_any) = (Some(self.add("", body)), is_any || is_required);
        }
        let members = from_here.map(|rule| rule + if is_any { "" } else { "?" });
        Some(self.add("", format!(r#""{{" {} "}}""#, members.unwrap_or_default())))
    }

    fn array(&mut self, schema: &Value, depth: usize) -> Option<String> {
        let count = |keyword| schema.get(keyword).map(|it| it.as_u64().filter(|&it| it < 1 << 16));
        let (least, most) = (count("minItems").unwrap_or(Some(0))?, count("maxItems"));
        let is_countable = most.is_none_or(|most| most >= Some(least.max(1)));
        if !is_countable || !has_only(schema, &["type", "items", "minItems", "maxItems"]) {
            return None;
        }
        let item = self.value(schema.get("items").unwrap_or(&Value::Bool(true)), depth)?;
        let (fewest_more, optional) = (least.saturating_sub(1), if least == 0 { "?" } else { "" });
        let more = match most.flatten() {
            Some(1) => String::new(),
            Some(most) => format!(r#"("," {item}){{{fewest_more},{}}}"#, most - 1),
            None => format!(r#"("," {item}){{{fewest_more},}}"#),
        };
        Some(self.add("", format!(r#""[" ({item} {more}){optional} "]""#)))
    }

    fn text(&mut self, least: u64, most: Option<u64>) -> String {
        if (least, most) == (0, None) {
            return "raw_string".into();
        }
        let (quote, most) = (literal(QUOTE), most.map(|it| it.to_string()).unwrap_or_default());
        let text = format!("/(?s:.){{{least},{most}}}/ & ~(ANY {quote} ANY)");
        self.add("[lazy]", format!("{quote} ({text}) {quote}"))
    }

    /// For an `enum` of strings, or a `const` that is one.
    fn listed_texts(&mut self, schema: &Value) -> Option<String> {
        let listed = match &schema["const"] {
            only if has_only(schema, &["type", "const"]) => std::slice::from_ref(only),
            _ => schema["enum"].as_array().filter(|_| has_only(schema, &["type", "enum"]))?,
        };
        let spell = |text: &Value| {
            let text = text.as_str().filter(|text| !text.contains(QUOTE))?;
            Some(literal(&[QUOTE, text, QUOTE].concat()))
        };
        let texts =
            listed.iter().map(spell).collect::<Option<Vec<_>>>().filter(|it| !it.is_empty());
        Some(self.add("", texts?.join(" | ")))
    }

    /// Adds a rule, and returns its name.
    fn add(&mut self, attributes: &str, body: String) -> String {
        let name = format!("value{}", self.rules.len());
        self.rules.push(format!("{name}{attributes}: {body}"));
        name
    }
}

/// A key and its colon. One that could be misread gets JSON's quotes.
fn spell_key(key: &str) -> String {
    let is_clear =
        !key.is_empty() && key == key.trim() && !key.contains(PUNCTUATION) && !key.contains('\\');
    if is_clear { format!("{key}:") } else { format!("{}:", Value::from(key)) }
}
