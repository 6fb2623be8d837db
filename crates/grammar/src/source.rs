//! Writing the grammar of a reply that must be JSON or may call tools, in llguidance's Lark syntax.
//!
//! Wherever [`ReplyParser`](model::ReplyParser) finds a call, this grammar must have constrained it.
//! Writing one can cost as much as compiling it, so only a worker makes a [`Source`].

use std::fmt::Display;

use sandbox::Stopped;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::gemma_arguments;
use super::json_schema::{
    COSTLY_KINDS, JsonSchema, Keywords, WHITE_SPACE, forbid_other_properties, formats, literal,
};
use super::tagged_arguments::tagged_arguments_rule;
use model::{
    Arguments, CallFormat, CallId, PromptVersion, Reasoning, ReplyFormat, Tool, ToolChoice, Tools,
    Unservable, harmony,
};

/// The largest grammar. It is limited because a grammar is stored in the ledger and sent to every
/// peer that drafts for its stream.
pub(super) const MAX_SOURCE_BYTES: usize = 64 << 10;

/// A reply's grammar, in which each JSON value still has its schema.
pub(super) struct Source<'a> {
    /// All rules but those of the values, which they name as `json0`, `json1` and so on.
    rules: String,
    pub(super) values: Vec<JsonSchema>,
    /// Where each of the values' schemas came from.
    pub(super) origins: Vec<Schema<'a>>,
    /// All of the request's schemas.
    pub(super) schemas: Vec<Schema<'a>>,
}

/// What is left out of the schemas that are not strict, after a trial has failed.
#[derive(Clone, Serialize, Deserialize)]
pub enum Relaxation {
    /// The index of each value that is at fault, and the keywords to leave out of it.
    Keywords(Vec<(usize, Keywords)>),
    /// The worker ran out of memory, so the first of the [`COSTLY_KINDS`] that any value has is left out.
    CostlyKind,
}

/// The message that refuses a request, by the field that is at fault.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Refusal {
    Answer(String),
    Tools(String),
}

impl From<Refusal> for Unservable {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Answer(message) => Self::new("response_format", message),
            Refusal::Tools(message) => Self::new("tools", message),
        }
    }
}

/// One of a request's schemas.
#[derive(Clone, Copy)]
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

    fn is_strict(&self, tools: &Tools) -> bool {
        !matches!(self, Self::Arguments(tool) if !tools.is_strict(tool))
    }

    fn parse(&self) -> Result<Map<String, Value>, Refusal> {
        serde_json::from_str(self.text()).map_err(|error| self.refuse(error))
    }

    pub(super) fn refuse(&self, reason: impl Display) -> Refusal {
        match self {
            Self::Answer(_) => Refusal::Answer(explain("The schema", reason)),
            Self::Arguments(tool) => {
                Refusal::Tools(explain(&format!("The schema of `{}`", tool.name), reason))
            }
        }
    }
}

/// The error for a fault that cannot be put down to one of these schemas.
pub(super) fn refuse_all(schemas: &[Schema], reason: impl Display) -> Refusal {
    match schemas {
        [only] => only.refuse(reason),
        _ => Refusal::Tools(explain("The request's grammar", reason)),
    }
}

fn explain(subject: &str, reason: impl Display) -> String {
    format!("{subject} is unsupported or too costly: {reason}")
}

pub(crate) fn check_readable(json_schema: Option<&str>, tools: &Tools) -> Result<(), Refusal> {
    let schemas = Schema::all(json_schema, tools);
    check_bytes(&schemas, schemas.iter().map(|schema| schema.text().len()).sum())?;
    schemas.iter().try_for_each(|schema| schema.parse().map(drop))
}

fn check_bytes(schemas: &[Schema], bytes: usize) -> Result<(), Refusal> {
    if bytes <= MAX_SOURCE_BYTES {
        return Ok(());
    }
    let reason = format!("a request's schemas may take {MAX_SOURCE_BYTES} bytes in all");
    Err(refuse_all(schemas, reason))
}

pub(crate) fn for_answer(rule: &str, format: &ReplyFormat) -> String {
    write(Some(rule), &Tools::default(), format, &mut |_, _| unreachable!("there are no tools"))
        .expect("only a tool's schema can be refused")
}

/// A call's arguments are always an object, so none could fit a schema of another type.
fn check_is_object(tool: &Tool, is_strict: bool) -> Result<(), Refusal> {
    let other_types = ["array", "string", "number", "integer", "boolean", "null"];
    let is_other = |name: &Value| match is_strict {
        true => *name != "object",
        false => other_types.iter().any(|it| name == it),
    };
    let schema = Value::Object(Schema::Arguments(tool).parse()?);
    let excludes_objects = match &schema["type"] {
        only @ Value::String(_) => is_other(only),
        Value::Array(types) => types.iter().all(is_other),
        _ => false,
    };
    let refusal = || Schema::Arguments(tool).refuse("a tool's parameters must be an object");
    if excludes_objects { Err(refusal()) } else { Ok(()) }
}

impl<'a> Source<'a> {
    pub(super) fn new(
        json_schema: Option<&'a str>,
        tools: &'a Tools,
        format: &ReplyFormat,
        version: PromptVersion,
    ) -> Result<Self, Refusal> {
        tools.offered.iter().try_for_each(|tool| check_is_object(tool, tools.is_strict(tool)))?;
        let schemas = Schema::all(json_schema, tools);
        // This reads the whole schemas, since some formats of calls write a string with no JSON value.
        for schema in
            schemas.iter().filter(|it| version >= PromptVersion::V3 && it.is_strict(tools))
        {
            let fault = formats::fault(&schema.parse()?.into());
            fault.map_or(Ok(()), |reason| Err(schema.refuse(reason)))?;
        }
        let (mut values, mut origins) = (Vec::new(), Vec::new());
        let mut add = |origin: Schema<'a>, schema| {
            let value = JsonSchema::new(schema, origin.is_strict(tools), version);
            values.push(value.map_err(|reason| origin.refuse(reason)));
            origins.push(origin);
            format!("json{}", values.len() - 1)
        };
        let answer = match json_schema.filter(|_| !must_call(tools, format)).map(Schema::Answer) {
            // llguidance allows white space only after a value's first token.
            Some(schema) => Some(format!("/{WHITE_SPACE}/? {}", add(schema, schema.parse()?))),
            None => None,
        };
        let mut add_arguments = |tool, schema| add(Schema::Arguments(tool), schema);
        let rules = write(answer.as_deref(), tools, format, &mut add_arguments)?;
        let values: Vec<_> = values.into_iter().collect::<Result<_, _>>()?;
        for (value, origin) in values.iter().zip(&origins) {
            value.fault().map_or(Ok(()), |reason| Err(origin.refuse(reason)))?;
        }
        Ok(Self { rules, values, origins, schemas })
    }

    /// Fails if memory was short and nothing costly can be left out.
    pub(super) fn relax(&mut self, relaxation: &Relaxation) -> Result<(), Refusal> {
        match relaxation {
            Relaxation::Keywords(at_fault) => {
                for (index, keywords) in at_fault {
                    self.values[*index] = self.values[*index].without(keywords);
                }
            }
            Relaxation::CostlyKind => {
                let drop_all = |kind| {
                    let dropped = self.values.iter_mut().map(|value| value.drop_all(kind));
                    dropped.filter(|&has_dropped| has_dropped).count() > 0
                };
                if !COSTLY_KINDS.into_iter().any(drop_all) {
                    return Err(refuse_all(&self.schemas, Stopped::OutOfMemory));
                }
            }
        }
        Ok(())
    }

    pub(super) fn text(&self) -> Result<String, Refusal> {
        let values = self.values.iter().enumerate();
        let values = values.map(|(index, value)| format!("json{index}: {}\n", value.rule()));
        let text: String = std::iter::once(self.rules.clone()).chain(values).collect();
        check_bytes(&self.schemas, text.len()).map(|()| text)
    }
}

/// Takes the schema of a JSON value in a call to a tool, and returns the name of the value's rule.
type AddValue<'a, 'b> = &'b mut dyn FnMut(&'a Tool, Map<String, Value>) -> String;

fn must_call(tools: &Tools, format: &ReplyFormat) -> bool {
    format.calls.is_some() && tools.choice != ToolChoice::Auto
}

/// Without a rule for it, the `answer` is free text.
fn write<'a>(
    answer: Option<&str>,
    tools: &'a Tools,
    format: &ReplyFormat,
    add_value: AddValue<'a, '_>,
) -> Result<String, Refusal> {
    let [open, close] = format.reasoning.tags().map(literal);
    let mut rules = vec![r"ANY: /(?s:.*)/".to_owned(), r"BREAK: /\n{1,2}/".to_owned()];
    // Free text must not begin with the tag that opens reasoning. Otherwise the lexer could mistake
    // a call that is mentioned inside the reasoning for a real one.
    let (reasoning, thought, free) = match format.reasoning {
        Reasoning::None => ("", String::new(), "ANY".to_owned()),
        Reasoning::Possible | Reasoning::PossibleInGemma => {
            ("(thought BREAK?)?", open.clone(), format!("ANY & ~({open} ANY)"))
        }
        Reasoning::Begun | Reasoning::BegunInGemma => {
            ("thought BREAK?", String::new(), "ANY".to_owned())
        }
        Reasoning::InHarmony => ("thought?", open, "ANY".to_owned()),
    };
    rules.push(format!("thought[lazy]: {thought} ANY {close}"));
    rules.push(format!("FREE: {free}"));

    let (must_call, is_harmony) =
        (must_call(tools, format), format.reasoning == Reasoning::InHarmony);
    // Forced text is cut by longest match, which would give these models `=f` `unctions` or `:g` `et`, and
    // not the tokens that they were trained on. So they choose their own.
    if is_harmony || format.calls.as_ref().is_some_and(|it| it.arguments == Arguments::Gemma) {
        rules.push(r#"%llguidance {"no_forcing": true}"#.into());
    }
    let mut answers = Vec::new();
    if let Some(calls) = &format.calls {
        let is_free = !must_call && answer.is_none();
        let arguments = arguments_rules(tools, calls, &mut rules, add_value)?;
        rules.extend(match is_harmony {
            true => harmony_call_rules(&arguments, is_free),
            false => call_rules(&arguments, tools, calls, is_free),
        });
        answers.push("calls");
    }
    if !must_call {
        let header = if is_harmony { "FINAL " } else { "" };
        rules.extend(
            is_harmony
                .then(|| harmony_header("FINAL", &literal(&[harmony::CHANNEL, "final"].concat()))),
        );
        rules.push(format!("answer: {header}{}", answer.unwrap_or("FREE")));
        answers.push("answer");
    }
    Ok(format!("start: {reasoning} ({})\n{}\n", answers.join(" | "), rules.join("\n")))
}

/// Defines a rule for the arguments of each tool that may be called, and returns its name after the tool's.
fn arguments_rules<'a>(
    tools: &'a Tools,
    format: &CallFormat,
    all_rules: &mut Vec<String>,
    add_value: AddValue<'a, '_>,
) -> Result<Vec<(&'a str, String)>, Refusal> {
    let only = if let ToolChoice::Named(name) = &tools.choice { Some(name) } else { None };
    let allowed = tools.offered.iter().filter(|tool| only.is_none_or(|name| *name == tool.name));
    let (mut rules, mut names) = (Vec::new(), Vec::new());
    if format.arguments == Arguments::Gemma {
        rules = gemma_arguments::shared_rules();
    }
    for (index, tool) in allowed.enumerate() {
        let mut add = |schema| add_value(tool, schema);
        let arguments = match &format.arguments {
            Arguments::Json => add(arguments_schema(tool)?),
            Arguments::Tagged(tags) => tagged_arguments_rule(tool, tags, &mut rules, add),
            Arguments::Gemma => {
                gemma_arguments::arguments_rule(tool, arguments_schema(tool)?, &mut rules, &mut add)
            }
        };
        rules.push(format!("arguments{index}: {arguments}"));
        names.push((&*tool.name, format!("arguments{index}")));
    }
    all_rules.extend(rules);
    Ok(names)
}

/// Defines `calls` as one of Harmony's messages, which a message of free text may precede. The model names
/// the channel before the function or after it, and now and then makes a call in its reasoning's channel.
fn harmony_call_rules(arguments: &[(&str, String)], after_free_text: bool) -> Vec<String> {
    let [channel, recipient, message, next] =
        [harmony::CHANNEL, harmony::RECIPIENT, harmony::MESSAGE, harmony::NEXT].map(literal);
    let calls = arguments.iter().map(|(name, rule)| format!("{} AFTER_NAME {rule}", literal(name)));
    let preamble = if after_free_text { "preamble? " } else { "" };
    vec![
        format!(r#"preamble[lazy]: {channel} "commentary" {message} ANY {next}"#),
        format!(r#"BEFORE_NAME: ({channel} ("commentary" | "analysis"))? {recipient}"#),
        harmony_header("AFTER_NAME", &format!(r#"({channel} "commentary")?"#)),
        format!("calls: {preamble}BEFORE_NAME ({})", Vec::from_iter(calls).join(" | ")),
    ]
}

/// Defines `name` as the `start` of a header's end, and then what may say that the message is JSON.
fn harmony_header(name: &str, start: &str) -> String {
    let [json, message] = [harmony::JSON, harmony::MESSAGE].map(literal);
    format!(r#"{name}: {start} (" "? {json} | " json")? {message}"#)
}

/// Defines `calls`, which free text may precede.
fn call_rules(
    arguments: &[(&str, String)],
    tools: &Tools,
    format: &CallFormat,
    after_free_text: bool,
) -> Vec<String> {
    let calls = arguments.iter().map(|(name, rule)| call_rule(name, rule, format));
    let mut rules = vec![format!("call: {}", Vec::from_iter(calls).join(" | "))];

    let open = if after_free_text {
        rules.push(format!("trigger[lazy]: FREE {}", literal(format.trigger())));
        format!("trigger {}", literal(&format.open[format.trigger().len()..]))
    } else {
        literal(&format.open)
    };
    let is_named = matches!(tools.choice, ToolChoice::Named(_));
    let between = format.between.as_ref().filter(|_| tools.parallel && !is_named);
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

/// A tool's arguments must be an object, even if their schema does not say so.
fn arguments_schema(tool: &Tool) -> Result<Map<String, Value>, Refusal> {
    let mut schema = Schema::Arguments(tool).parse()?;
    schema.insert("type".into(), "object".into());
    if schema.get("properties").is_some_and(|it| *it == json!({})) || schema.len() == 1 {
        forbid_other_properties(&mut schema);
    }
    Ok(schema)
}
