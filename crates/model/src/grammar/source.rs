//! Writing the grammar of a reply that must be JSON or may call tools, in llguidance's Lark syntax.
//!
//! Wherever [`ReplyParser`](crate::ReplyParser) finds a call, this grammar must have constrained it.

use std::fmt::Display;

use serde_json::{Map, Value, json};

use super::json_schema::{self, forbid_other_properties, literal, schema_rule};
use super::tagged_arguments::tagged_arguments_rule;
use crate::{
    CallFormat, CallId, Reasoning, ReplyFormat, THINK_CLOSE, THINK_OPEN, Tool, ToolChoice, Tools,
    Unservable,
};

/// The largest grammar. It is limited because a grammar is stored in the ledger and sent to every
/// peer that drafts for its stream.
pub(super) const MAX_SOURCE_BYTES: usize = 64 << 10;

/// One of a request's schemas.
pub(super) enum Schema<'a> {
    Answer(&'a str),
    Arguments(&'a Tool),
}

impl<'a> Schema<'a> {
    pub(super) fn all(json_schema: Option<&'a str>, tools: &'a Tools) -> Vec<Self> {
        let of_tools = tools.offered.iter().map(Self::Arguments);
        json_schema.map(Self::Answer).into_iter().chain(of_tools).collect()
    }

    fn text(&self) -> &'a str {
        match self {
            Self::Answer(schema) => schema,
            Self::Arguments(tool) => &tool.parameters,
        }
    }

    /// The grammar of this schema alone.
    pub(super) fn grammar(&self) -> String {
        match self {
            Self::Answer(schema) => format!("start: {}", json_rule(schema)),
            Self::Arguments(tool) => format!("start: {}", arguments_rule(tool)),
        }
    }

    pub(super) fn refuse(&self, reason: impl Display) -> Unservable {
        match self {
            Self::Answer(_) => refusal("response_format", "The schema", reason),
            Self::Arguments(tool) => {
                refusal("tools", &format!("The schema of `{}`", tool.name), reason)
            }
        }
    }

    /// Refuses schemas that llguidance would accept but enforce wrongly.
    fn check(&self) -> Result<(), Unservable> {
        let is_arguments = matches!(self, Self::Arguments(_));
        let schema: Value = serde_json::from_str(self.text()).unwrap_or_default();
        let allows_objects = match &schema["type"] {
            Value::String(only) => only == "object",
            Value::Array(types) => types.iter().any(|it| it == "object"),
            _ => true,
        };
        if is_arguments && !allows_objects {
            return Err(self.refuse("a tool's parameters must be an object"));
        }
        json_schema::fault(schema).map_or(Ok(()), |reason| Err(self.refuse(reason)))
    }
}

/// The error for a fault that cannot be put down to one of these schemas.
pub(super) fn refuse_all(schemas: &[Schema], reason: impl Display) -> Unservable {
    match schemas {
        [only] => only.refuse(reason),
        _ => refusal("tools", "The request's grammar", reason),
    }
}

fn refusal(field: &'static str, subject: &str, reason: impl Display) -> Unservable {
    Unservable::new(field, format!("{subject} is unsupported or too costly: {reason}"))
}

/// Refuses schemas that are too long. This must come before anything parses them, since parsed JSON
/// can take over a hundred times the memory of its text.
pub(crate) fn check_length(json_schema: Option<&str>, tools: &Tools) -> Result<(), Unservable> {
    let schemas = Schema::all(json_schema, tools);
    check_bytes(&schemas, schemas.iter().map(|schema| schema.text().len()).sum())
}

fn check_bytes(schemas: &[Schema], bytes: usize) -> Result<(), Unservable> {
    if bytes <= MAX_SOURCE_BYTES {
        return Ok(());
    }
    let reason = format!("a request's schemas may take {MAX_SOURCE_BYTES} bytes in all");
    Err(refuse_all(schemas, reason))
}

/// The reply's grammar, if it needs one. Writing it takes time in proportion to the schemas' size.
pub(crate) fn for_reply(
    json_schema: Option<&str>,
    tools: &Tools,
    format: &ReplyFormat,
) -> Result<Option<String>, Unservable> {
    if json_schema.is_none() && format.calls.is_none() {
        return Ok(None);
    }
    let schemas = Schema::all(json_schema, tools);
    schemas.iter().try_for_each(Schema::check)?;
    let source = write(json_schema, tools, format);
    check_bytes(&schemas, source.len())?;
    Ok(Some(source))
}

fn write(json_schema: Option<&str>, tools: &Tools, format: &ReplyFormat) -> String {
    let (open, close) = (literal(THINK_OPEN), literal(THINK_CLOSE));
    let mut rules = vec![r"ANY: /(?s:.*)/".to_owned(), r"BREAK: /\n{1,2}/".to_owned()];
    // Free text must not begin with the tag that opens reasoning. Otherwise the lexer could mistake
    // a call that is mentioned inside the reasoning for a real one.
    let (reasoning, thought, free) = match format.reasoning {
        Reasoning::None => ("", String::new(), "ANY".to_owned()),
        Reasoning::Possible => ("(thought BREAK?)?", open.clone(), format!("ANY & ~({open} ANY)")),
        Reasoning::Begun => ("thought BREAK?", String::new(), "ANY".to_owned()),
    };
    rules.push(format!("thought[lazy]: {thought} ANY {close}"));
    rules.push(format!("FREE: {free}"));

    let must_call = format.calls.is_some() && tools.choice != ToolChoice::Auto;
    let mut answers = Vec::new();
    if let Some(calls) = &format.calls {
        let is_free = !must_call && json_schema.is_none();
        rules.extend(call_rules(tools, calls, is_free));
        answers.push("calls");
    }
    if !must_call {
        rules.push(format!("answer: {}", json_schema.map_or("FREE".to_owned(), json_rule)));
        answers.push("answer");
    }
    format!("start: {reasoning} ({})\n{}\n", answers.join(" | "), rules.join("\n"))
}

/// Defines `calls`, which free text may precede.
fn call_rules(tools: &Tools, format: &CallFormat, after_free_text: bool) -> Vec<String> {
    let only = if let ToolChoice::Named(name) = &tools.choice { Some(name) } else { None };
    let allowed = tools.offered.iter().filter(|tool| only.is_none_or(|name| *name == tool.name));
    let (mut rules, mut calls) = (Vec::new(), Vec::new());
    for (index, tool) in allowed.enumerate() {
        let arguments = match &format.parameters {
            Some(tags) => tagged_arguments_rule(tool, tags, &mut rules),
            None => arguments_rule(tool),
        };
        rules.push(format!("arguments{index}: {arguments}"));
        calls.push(call_rule(&tool.name, &format!("arguments{index}"), format));
    }
    rules.push(format!("call: {}", calls.join(" | ")));

    let open = if after_free_text {
        rules.push(format!("trigger[lazy]: FREE {}", literal(format.trigger())));
        format!("trigger {}", literal(&format.open[format.trigger().len()..]))
    } else {
        literal(&format.open)
    };
    let between = format.between.as_ref().filter(|_| tools.parallel && only.is_none());
    let more = between.map(|between| format!("({} call)*", literal(between))).unwrap_or_default();
    rules.push(format!("calls: {open} call {more} {}", literal(&format.close)));
    rules
}

/// A call to the function `name`, from that name to the end of its arguments and its id.
fn call_rule(name: &str, arguments: &str, format: &CallFormat) -> String {
    let head = literal(&[name, &format.middle].concat());
    let Some(CallId { open, close, follows_name }) = &format.id else {
        return format!("{head} {arguments}");
    };
    let id = format!("/[a-zA-Z0-9]{{{}}}/", CallId::LENGTH);
    if *follows_name {
        let (before, after) = ([name, open].concat(), [&**close, &format.middle].concat());
        format!("({head} | {} {id} {}) {arguments}", literal(&before), literal(&after))
    } else {
        format!("{head} {arguments} ({} {id} {})?", literal(open), literal(close))
    }
}

fn json_rule(schema: &str) -> String {
    schema_rule(serde_json::from_str(schema).unwrap_or_default())
}

/// The rule for a tool's arguments. They must be an object, even if their schema does not say so.
fn arguments_rule(tool: &Tool) -> String {
    let mut schema: Map<_, _> = serde_json::from_str(&tool.parameters).unwrap_or_default();
    schema.insert("type".into(), "object".into());
    if schema.get("properties").is_some_and(|it| *it == json!({})) || schema.len() == 1 {
        forbid_other_properties(&mut schema);
    }
    schema_rule(schema)
}
