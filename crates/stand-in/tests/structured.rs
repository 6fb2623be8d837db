//! Structured output and tool calls, checked by a JSON Schema validator that shares no code with the
//! grammar.

use draftmesh_stand_in::{Target, Weights};
use model::{
    CallFormat, Chat, Fingerprint, Finish, Grammars, Logits, Message, PromptOptions, Reasoning,
    Reply, ReplyFormat, ReplyParser, ReplyParts, Request, Role, Token, Tokenizer, Tool, ToolChoice,
    Tools, Unservable, Vocabulary, generate, noise,
};
use serde_json::{Map, Value, json};

#[ctor::ctor(unsafe)]
fn use_the_sandbox() {
    sandbox::init(&[sandbox::Entry::of::<grammar::GrammarService>()]);
}

fn loan() -> Value {
    json!({
        "type": "object",
        "properties": {
            "title": {"type": "string", "maxLength": 60},
            "weeks": {"type": "integer", "minimum": 1, "maximum": 3},
            "fine": {"type": "number", "minimum": 0, "maximum": 9.5},
            "branch": {"$ref": "#/$defs/branch"},
            "renewed": {"type": "boolean"},
            "notes": {"type": "array", "items": {"anyOf": [{"type": "string"}, {"type": "null"}]}},
            "email": {"type": "string", "format": "email"},
            "due": {"type": "string", "format": "date-time"},
        },
        "required": ["title", "weeks", "branch", "notes", "email", "due"],
        "$defs": {"branch": {"enum": ["Central", "Café"]}},
    })
}

fn assert_fits(schema: &Value, text: &str) {
    let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
    compiler.add_resource("urn:schema", schema.clone()).unwrap();
    let index = compiler.compile("urn:schema", &mut schemas).unwrap();
    let value: Value = serde_json::from_str(text).unwrap_or_else(|error| panic!("{error}: {text}"));
    assert!(schemas.validate(&value, index).is_ok(), "{text}");
}

fn ask(question: &str) -> Chat {
    Chat::new(vec![Message::new(Role::User, question)])
}

fn with_schema(schema: &Value) -> Chat {
    Chat { json_schema: Some(schema.to_string()), ..ask("Describe a loan.") }
}

fn with_tools(question: &str, choice: ToolChoice, parallel: bool) -> Chat {
    let tool = |(name, schema): (&str, Value)| Tool {
        name: name.into(),
        description: String::new(),
        parameters: schema.to_string(),
    };
    let offered = [("renew", loan()), ("renew_all", json!({}))].map(tool).into();
    Chat { tools: Tools { offered, choice, parallel, strict: Vec::new() }, ..ask(question) }
}

fn prepare(chat: &Chat, seed: i64) -> Result<Request, Unservable> {
    chat.prepare(&*Weights::built_in().tokenizer(), 8192, seed)
}

fn answer(chat: &Chat, seed: i64) -> Reply {
    generate(&mut Target::new(Weights::built_in()), &prepare(chat, seed).unwrap())
}

fn assert_calls_fit(calls: &[model::ToolCall]) {
    for call in calls {
        match &*call.name {
            "renew" => assert_fits(&loan(), &call.arguments),
            name => assert_eq!((name, call.arguments.parse().unwrap()), ("renew_all", json!({}))),
        }
    }
}

#[test]
fn a_reply_ends_and_fits_its_schema_at_any_temperature_even_with_ignore_eos() {
    let wide = json!({"type": "integer", "minimum": i64::MIN, "maximum": u64::MAX});
    for schema in [loan(), wide, json!({"type": "object"}), json!({"type": "number"})] {
        for (seed, temperature) in (0..30).zip([0.0, 0.7, 1.0].into_iter().cycle()) {
            let ignore_eos = seed % 2 == 0 && schema["type"] == "object";
            let reply = answer(&Chat { temperature, ignore_eos, ..with_schema(&schema) }, seed);
            assert_eq!(reply.finish, Finish::Stop, "{}", reply.text);
            assert_fits(&schema, &reply.text);
        }
    }
}

#[test]
fn each_tool_choice_is_obeyed() {
    let calls = |question, choice: ToolChoice, parallel| -> Vec<_> {
        let replies =
            (0..60).map(|seed| answer(&with_tools(question, choice.clone(), parallel), seed));
        replies.map(|reply| reply.tool_calls).inspect(|calls| assert_calls_fit(calls)).collect()
    };
    assert!(calls("Hello", ToolChoice::Auto, true).iter().all(Vec::is_empty));
    assert!(calls("Please renew it", ToolChoice::Auto, false).iter().all(|calls| calls.len() == 1));
    let required = calls("Hello", ToolChoice::Required, true);
    assert!(required.iter().all(|calls| !calls.is_empty()));
    assert!(required.iter().any(|calls| calls.len() > 1 && calls[0].id != calls[1].id));
    let named = calls("Hello", ToolChoice::Named("renew".into()), true);
    assert!(named.iter().all(|calls| matches!(&calls[..], [only] if only.name == "renew")));
}

#[test]
fn reasoning_comes_before_and_apart_from_a_constrained_answer() {
    let reply = answer(&Chat { reasoning_effort: Some("low".into()), ..with_schema(&loan()) }, 1);
    assert!(!reply.reasoning.is_empty() && !reply.reasoning.contains("think>"));
    assert_fits(&loan(), &reply.text);
}

#[test]
fn stop_strings_change_nothing_in_a_reply_of_reasoning_and_calls() {
    let reasoning_effort = Some("low".into());
    let chat = Chat { reasoning_effort, ..with_tools("Hello", ToolChoice::Required, true) };
    let stop = ["\n", " ", "\"", "}", "<", "e"].map(String::from).into();
    let reply = answer(&Chat { stop, ..chat.clone() }, 1);
    assert!(!reply.reasoning.is_empty() && !reply.tool_calls.is_empty());
    assert_eq!(reply, answer(&chat, 1));
}

#[test]
fn a_call_that_is_cut_short_is_dropped() {
    let chat =
        Chat { max_tokens: Some(25), ..with_tools("", ToolChoice::Named("renew".into()), false) };
    let reply = answer(&chat, 1);
    assert_eq!((reply.finish, &*reply.text, reply.tool_calls), (Finish::Length, "", vec![]));
}

#[test]
fn forced_tokens_are_the_ones_that_come() {
    let (request, tokenizer) =
        (prepare(&with_schema(&loan()), 1).unwrap(), Weights::built_in().tokenizer());
    let tokens = answer(&with_schema(&loan()), 1).tokens;
    let mut forced_places = 0;
    for at in 0..tokens.len() {
        let forced = request.sampler(&*tokenizer, &tokens[..at]).forced(&[]);
        assert!(tokens[at..].starts_with(&forced));
        assert_eq!(request.sampler(&*tokenizer, &[]).forced(&tokens[..at]), forced);
        forced_places += usize::from(!forced.is_empty());
    }
    assert!(forced_places > 20);
}

#[test]
fn an_unsupported_schema_is_refused_with_its_reason() {
    for (schema, reason) in [
        (json!({"type": "array", "uniqueItems": true}), "uniqueItems"),
        (json!({"type": "integer", "minimum": 5, "maximum": 1}), "Unsatisfiable"),
        (json!({"type": "string", "pattern": "^(?!x)[a-z]+$"}), "look-around"),
        (json!({"$ref": "https://example.org/schema"}), "$ref"),
        (json!({"const": 9_007_199_254_740_993_u64}), "2^53"),
        (
            json!({"oneOf": [
                {"type": "object", "properties": {"a": {"const": 1}}, "required": ["a"]},
                {"type": "object", "properties": {"b": {"const": 1}}},
            ]}),
            "oneOf",
        ),
        (json!({"description": "a".repeat(70_000)}), "bytes"),
    ] {
        let error = prepare(&with_schema(&schema), 1).unwrap_err();
        assert!(error.field == "response_format" && error.message.contains(reason), "{error}");
    }
    let mut chat = with_tools("Hello", ToolChoice::Auto, true);
    chat.tools.offered[1].parameters = json!({"not": {}}).to_string();
    chat.tools.strict.push("renew_all".into());
    let error = prepare(&chat, 1).unwrap_err();
    assert!(error.field == "tools" && error.message.contains("`renew_all`"), "{error}");
    chat.tools.offered[1].parameters = json!({"type": "array"}).to_string();
    chat.tools.strict.clear();
    assert!(prepare(&chat, 1).unwrap_err().message.contains("must be an object"));
}

#[test]
fn a_keyword_that_takes_too_much_memory_is_left_out_unless_its_tool_is_strict() {
    let named = ToolChoice::Named("renew".into());
    for costly in [
        json!({"type": "number", "multipleOf": 86_400}),
        json!({"type": "string", "pattern": "^[a-z ]*[aeiou ][a-z ]{40}$"}),
    ] {
        let cheap = json!({"type": "integer", "minimum": 1, "maximum": 9, "multipleOf": 7});
        let schema = json!({"properties": {"a": costly, "b": cheap}, "required": ["a", "b"]});
        let mut chat = with_tools("Hello", named.clone(), false);
        chat.tools.offered[0].parameters = schema.to_string();
        let arguments: Value = answer(&chat, 1).tool_calls[0].arguments.parse().unwrap();
        assert_eq!(arguments["b"], 7);
        chat.tools.strict.push("renew".into());
        assert!(prepare(&chat, 1).unwrap_err().message.contains("too much memory"));
    }
}

#[test]
fn schemas_that_are_too_long_are_refused_before_anything_parses_them() {
    let tokenizer = Weights::built_in().tokenizer();
    // Parsing this would find the other fault first.
    let long = json!({"type": "array", "const": u64::MAX, "examples": vec![json!([]); 30_000]});
    let mut with_tool = with_tools("Hello", ToolChoice::Auto, true);
    with_tool.tools.offered[1].parameters = long.to_string();
    for chat in [with_schema(&long), with_tool] {
        assert!(prepare(&chat, 1).unwrap_err().message.contains("65536 bytes"));
        assert!(chat.prompt(&*tokenizer).is_err());
    }
}

#[test]
fn a_number_below_zero_is_never_negative_zero() {
    let schema = json!({"type": "number", "exclusiveMinimum": -0.5, "exclusiveMaximum": 0});
    for seed in 0..40 {
        let text = answer(&with_schema(&schema), seed).text;
        assert!(text.trim_start().parse::<f64>().unwrap() < 0.0, "{text}");
    }
}

#[test]
fn a_long_chain_of_references_does_not_overflow_the_stack() {
    let link = |at: u32| (at.to_string(), json!({"$ref": format!("#/$defs/{}", at + 1)}));
    let links: Map<_, _> =
        (0..2000).map(link).chain([("2000".into(), json!({"const": 1}))]).collect();
    assert_eq!(answer(&with_schema(&json!({"$defs": links, "$ref": "#/$defs/0"})), 1).text, "1");
}

/// The stand-in's vocabulary, under a template that asks for any format.
struct Template(std::sync::Arc<dyn Tokenizer>, ReplyFormat);

impl Vocabulary for Template {
    fn bytes(&self, token: Token) -> &[u8] {
        self.0.bytes(token)
    }

    fn end_of_reply(&self) -> Token {
        self.0.end_of_reply()
    }

    fn vocabulary_size(&self) -> u32 {
        self.0.vocabulary_size()
    }

    fn grammars(&self) -> &dyn Grammars {
        self.0.grammars()
    }
}

impl Tokenizer for Template {
    fn encode_prompt(
        &self,
        _: &[Message],
        _: &PromptOptions,
    ) -> Result<(Vec<Token>, ReplyFormat), model::Unservable> {
        Ok((vec![Token(0)], self.1.clone()))
    }
    fn encode_text(&self, text: &str) -> Vec<Token> {
        self.0.encode_text(text)
    }
    fn fingerprint(&self) -> Fingerprint {
        self.0.fingerprint()
    }
}

/// A model that writes markers wherever it can: inside reasoning, strings and one another.
fn babble(request: &Request, template: &Template) -> Vec<Token> {
    let favourites = [0xf8, 0xf9, 0xfa, 256].into_iter().chain(b"<\"{}]@Z\na".map(u32::from));
    let logits: Logits = favourites.map(|token| (Token(token), 0.0)).collect();
    let (mut sampler, mut tokens) = (request.sampler(template, &[]), Vec::new());
    while tokens.last() != Some(&template.end_of_reply()) {
        tokens.push(sampler.sample(&logits, tokens.len()));
    }
    tokens
}

#[test]
fn whatever_a_model_writes_every_call_is_found_and_fits_however_the_text_is_cut() {
    let listed = CallFormat {
        open: "<[".into(),
        middle: "(".into(),
        between: Some("), ".into()),
        close: ")]".into(),
        ..CallFormat::fallback()
    };
    let mut calls_seen = 0;
    for seed in 0..600 {
        let pick = |salt, count| noise::hash(seed, salt) as usize % count;
        let format = ReplyFormat {
            reasoning: [Reasoning::None, Reasoning::Possible, Reasoning::Begun][pick(0, 3)],
            calls: Some(Box::new([CallFormat::fallback(), listed.clone()][pick(1, 2)].clone())),
            json: (pick(2, 3) == 0).into(),
        };
        let choice = [ToolChoice::Auto, ToolChoice::Required][pick(3, 2)].clone();
        let json_schema = (format.json != model::Json::No).then(|| loan().to_string());
        let chat = Chat { json_schema, ..with_tools("", choice.clone(), true) };
        let template = Template(Weights::built_in().tokenizer(), format.clone());
        let tokens = babble(&chat.prepare(&template, 8192, seed as i64).unwrap(), &template);
        let bytes: Vec<u8> =
            tokens.iter().flat_map(|&token| template.bytes(token)).copied().collect();
        let text = String::from_utf8(bytes).unwrap();

        let parse = |pieces: Vec<String>| {
            let (mut parser, mut parts) =
                (ReplyParser::new(format.clone(), 0, 0), ReplyParts::default());
            pieces.into_iter().for_each(|piece| parts.extend(&parser.push(piece)));
            parts.extend(&parser.finish());
            parts
        };
        let parts = parse(vec![text.clone()]);
        assert_eq!(parts, parse(text.chars().map(String::from).collect()));
        assert_calls_fit(&parts.calls);
        let names = text.matches("renew\"").count()
            + text.matches("renew(").count()
            + text.matches("renew_all").count();
        assert_eq!(parts.calls.len(), names, "{text}");
        assert!(choice == ToolChoice::Auto || !parts.calls.is_empty(), "{text}");
        if format.json != model::Json::No && parts.calls.is_empty() {
            assert_fits(&loan(), &parts.content);
        }
        calls_seen += names;
    }
    assert!(calls_seen > 300);
}
