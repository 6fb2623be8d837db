//! A model's format for calls is learnt from its template. Its replies are then constrained to that
//! format and parsed in it.

use draftmesh_chat_template::NoCallFormat;
use grammar::GrammarWorkers;
use model::{
    CallFormat, Chat, Fingerprint, Grammars, Logits, REPLY_MARKERS, ReplyFormat, ReplyParser,
    ReplyParts, Tokenizer, ToolChoice, Tools, Unservable, Vocabulary, noise,
};
use serde_json::{Value, json};

use super::*;

const JSON_IN_TAGS: &str = "\n<tool_call>\n{{ c.function | tojson }}\n</tool_call>";
const ONE_IN_BARE_JSON: &str = "{{ raise_exception('one call') if not loop.first }}\
    {{ {'name': c.function.name, 'parameters': c.function.arguments} | tojson }}";
const LIST_WITH_IDS: &str = "{{ raise_exception('bad id') if c.id | length != 9 }}\
    {{ '[TOOL_CALLS][' if loop.first else ', ' }}{{ dict(c.function, id=c.id) | tojson }}{{ ']' if loop.last }}";
const CONTROL_TOKENS: &str = "[TOOL_CALLS]{{ c.function.name }}[CALL_ID]{{ c.id[:9] }}[ARGS]{{ c.function.arguments | tojson }}";
const TAGGED_ARGUMENTS: &str = "{{ '\n<tool_call>\n<function=' ~ c.function.name }}>\n\
    {% for key, value in c.function.arguments.items() %}<parameter={{ key }}>\n\
    {{ value | tojson if value is sequence and value is not string else value }}\n</parameter>\n\
    {% endfor %}</function>\n</tool_call>";
const STYLES: [&str; 5] =
    [JSON_IN_TAGS, ONE_IN_BARE_JSON, LIST_WITH_IDS, CONTROL_TOKENS, TAGGED_ARGUMENTS];

pub(super) fn schema() -> Value {
    json!({
        "type": "object",
        "properties": {
            "title": {"type": "string"},
            "note": {"anyOf": [{"type": "string", "minLength": 2, "maxLength": 20}, {"type": "null"}]},
            "shelf": {"$ref": "#/$defs/shelf"},
            "code": {"type": "string", "pattern": "^[0-9]{3}$"},
            "copies": {"type": ["integer", "null"], "minimum": 0, "maximum": 9},
            "year": {"type": ["integer", "null"], "allOf": [{"type": "integer", "enum": [1815]}]},
            "urgent": {"type": "boolean"},
            "also": {"type": "array", "items": {"$ref": "#/$defs/shelf"}, "maxItems": 2},
        },
        "required": ["title", "shelf"],
        "$defs": {"shelf": {"type": "string", "enum": ["7", "true"]}},
    })
}

/// A vocabulary of the 256 bytes and the control tokens, with a template.
pub(super) struct Bytes {
    pub(super) template: ChatTemplate,
    pub(super) spellings: Vec<Vec<u8>>,
    pub(super) grammars: GrammarWorkers,
}

impl Bytes {
    fn new(source: &str) -> Self {
        let shown = |it: &str| if REPLY_MARKERS.contains(&it) { it.into() } else { Vec::new() };
        let spellings = (0..=255).map(|byte| vec![byte]).chain(CONTROLS.map(shown)).collect();
        Self { template: template(source), spellings, grammars: Default::default() }
    }

    /// The reply of a model that gives each token a `score`, knowing the text so far.
    fn reply(
        &self,
        choice: ToolChoice,
        score: impl Fn(&[u8], Token) -> f32,
    ) -> (String, ReplyParts) {
        let tools = Tools {
            offered: find("", &schema().to_string()).into(),
            choice,
            parallel: true,
            strict: Vec::new(),
        };
        let chat = Chat { temperature: 0.0, tools, ..Chat::new(question("Hi").into()) };
        self.reply_to(chat, score)
    }

    pub(super) fn reply_to(
        &self,
        chat: Chat,
        score: impl Fn(&[u8], Token) -> f32,
    ) -> (String, ReplyParts) {
        let request = chat.prepare(self, 8192, 0).unwrap();
        let (mut sampler, mut text) = (request.sampler(self, &[]), Vec::new());
        for index in 0..5000 {
            let logits: Logits = (0..self.vocabulary_size())
                .map(|id| (Token(id), score(&text, Token(id))))
                .collect();
            match sampler.sample(&logits, index) {
                token if token == self.end_of_reply() => break,
                token => text.extend(self.bytes(token)),
            }
        }
        let text = String::from_utf8(text).unwrap();
        let (mut parser, mut parts) =
            (ReplyParser::new(request.format, 0, 0), ReplyParts::default());
        text.chars().for_each(|character| parts.extend(&parser.push(character.into())));
        parts.extend(&parser.finish());
        (text, parts)
    }

    /// The reply of a model that wants to write `script`.
    fn recite(&self, choice: ToolChoice, script: &str) -> (String, ReplyParts) {
        self.reply(choice, self.wanting(script))
    }

    /// The scores of a model that wants to write `script`.
    pub(super) fn wanting(&self, script: &str) -> impl Fn(&[u8], Token) -> f32 {
        move |text, token| match script.as_bytes().strip_prefix(text) {
            _ if token == self.end_of_reply() => 0.5,
            Some(rest) if rest.starts_with(self.bytes(token)) => self.bytes(token).len() as f32,
            _ => 0.0,
        }
    }
}

impl Vocabulary for Bytes {
    fn bytes(&self, token: Token) -> &[u8] {
        &self.spellings[token.0 as usize]
    }

    fn end_of_reply(&self) -> Token {
        Token(256)
    }

    fn vocabulary_size(&self) -> u32 {
        self.spellings.len() as u32
    }

    fn grammars(&self) -> &dyn Grammars {
        &self.grammars
    }
}

impl Tokenizer for Bytes {
    fn encode_prompt(
        &self,
        messages: &[Message],
        options: &PromptOptions,
    ) -> Result<(Vec<Token>, ReplyFormat), Unservable> {
        let (prompt, format) = self.template.render(messages, options)?;
        Ok((self.encode_text(&spell(&prompt)), format))
    }

    fn encode_text(&self, text: &str) -> Vec<Token> {
        text.bytes().map(|byte| Token(byte.into())).collect()
    }

    fn fingerprint(&self) -> Fingerprint {
        Fingerprint([0; 16])
    }
}

pub(super) fn arguments(parts: &ReplyParts) -> Vec<Value> {
    assert!(parts.calls.iter().all(|call| call.name == "find"), "{parts:?}");
    parts.calls.iter().map(|call| serde_json::from_str(&call.arguments).unwrap()).collect()
}

/// The prompt after a call and its result, and how the next call is to be spelt.
fn second_turn(source: &str, parameters: &str, json: bool) -> (String, CallFormat) {
    let options = PromptOptions { tools: &find("", parameters), json, ..Default::default() };
    let chat = after_calls(&[r#"{"title": "Emma"}"#], "Shelf 3");
    let (prompt, format) = template(source).render(&chat, &options).unwrap();
    (spell(&prompt), *format.calls.unwrap())
}

#[test]
fn calls_that_are_written_as_the_template_writes_them_are_allowed_and_read() {
    let calls = [
        json!({"title": "1984", "note": null, "shelf": "7", "copies": null, "urgent": true}),
        json!({"title": "\"A\"\n<b>", "note": "12", "shelf": "true", "copies": 3, "also": ["7"]}),
    ];
    for style in STYLES {
        let calls = &calls[..if style == ONE_IN_BARE_JSON { 1 } else { 2 }];
        let (model, texts) =
            (Bytes::new(&calling(style)), calls.iter().map(Value::to_string).collect::<Vec<_>>());
        let chat = after_calls(&texts.iter().map(|it| &**it).collect::<Vec<_>>(), "");
        let tools = &find("", &schema().to_string());
        let history =
            prompt(&model.template, &chat, &PromptOptions { tools, ..Default::default() });
        let script = history.split("<s>assistant:").nth(1).unwrap();
        let script = script.split("</s>").next().unwrap().trim().replace("call_0123", "abcde0123");
        for (choice, before) in [(ToolChoice::Required, ""), (ToolChoice::Auto, "Looking. ")] {
            let (text, parts) = model.recite(choice, &[before, &script].concat());
            assert_eq!(text, [before, &script].concat());
            assert_eq!((&*parts.content, &*arguments(&parts)), (before, calls), "{text}");
        }
    }
}

/// Bug 528.
#[test]
fn a_number_between_tags_reaches_the_client_as_the_model_wrote_it() {
    let schema = r#"{"properties": {"id": {"type": "number"}}}"#;
    let (_, calls) = second_turn(&calling(TAGGED_ARGUMENTS), schema, false);
    let model::Arguments::Tagged(tags) = calls.arguments.clone() else { panic!("{calls:?}") };
    for value in ["12345678901234567890123", "1e999", "[0.10000000000000000001]"] {
        let argument = format!("{}id{}{value}{}", tags.open, tags.separator, tags.close);
        let text = format!("{}find{}{argument}{}", calls.open, calls.middle, calls.close);
        let format = ReplyFormat { calls: Some(Box::new(calls.clone())), ..Default::default() };
        let parts = ReplyParser::new(format, 0, 0).push(text);
        assert_eq!(parts.calls[0].arguments, format!(r#"{{"id":{value}}}"#));
    }
}

#[test]
fn a_model_may_leave_out_a_calls_id() {
    let arguments_text = r#"{"title": "", "shelf": "7"}"#;
    let listed = format!(r#"{{"name": "find", "arguments": {arguments_text}}}"#);
    for (style, script) in [
        (LIST_WITH_IDS, format!("[TOOL_CALLS][{listed}, {listed}]")),
        (CONTROL_TOKENS, format!("[TOOL_CALLS]find[ARGS]{arguments_text}").repeat(2)),
    ] {
        let (text, parts) = Bytes::new(&calling(style)).recite(ToolChoice::Auto, &script);
        assert_eq!((text, arguments(&parts).len()), (script, 2));
    }
}

#[test]
fn whatever_a_model_writes_a_required_call_is_made_and_fits_its_schema() {
    let (mut schemas, mut compiler) = (boon::Schemas::new(), boon::Compiler::new());
    compiler.add_resource("find.json", schema()).unwrap();
    let index = compiler.compile("find.json", &mut schemas).unwrap();
    for style in STYLES {
        let model = Bytes::new(&calling(style));
        for seed in 0..40 {
            // It writes at random, but likes to go on with a closing tag, so that its texts end.
            let score = |text: &[u8], token: Token| {
                let random = noise::hash(noise::hash(seed, text.len() as u64), token.0.into());
                let close = b"\n</parameter>\n";
                let begun = (1..close.len()).rev().find(|&it| text.ends_with(&close[..it]));
                let goes_on = begun.is_some_and(|it| model.bytes(token) == [close[it]]);
                let is_liked = token.0 == 256 || b"\n\"12<{}[],".contains(&(token.0 as u8));
                (random % 100) as f32
                    + if goes_on {
                        130.0
                    } else if is_liked {
                        40.0
                    } else {
                        0.0
                    }
            };
            let (text, parts) = model.reply(ToolChoice::Required, score);
            assert!(!parts.calls.is_empty() && parts.content.is_empty(), "{text}");
            for call in arguments(&parts) {
                assert!(schemas.validate(&call, index).is_ok(), "{call} from {text}");
            }
        }
    }
}

#[test]
fn a_format_is_learnt_from_a_template_that_opens_reasoning_only_in_the_prompt() {
    let source = calling("<f {{ c.function.name }}>{{ c.function.arguments | tojson }}");
    let source = source.replace("<s>assistant:{% endif", "<s>assistant:<think>\n</think>{% endif");
    assert_eq!(second_turn(&source, "{}", false).1.open, "<f ");
}

#[test]
fn a_chat_gets_the_fallback_only_if_the_models_own_format_cannot_express_it() {
    let is_fallback = |style, parameters, json| {
        second_turn(&calling(style), parameters, json).1 == CallFormat::fallback()
    };
    assert!(
        is_fallback(ONE_IN_BARE_JSON, "{}", true) && !is_fallback(ONE_IN_BARE_JSON, "{}", false)
    );
    assert!(!is_fallback(LIST_WITH_IDS, "{}", true));
    assert!(!is_fallback(TAGGED_ARGUMENTS, "{}", false));
    for parameters in [
        r#"{"anyOf": [{"required": ["a"]}, {"required": ["b"]}]}"#,
        r##"{"properties": {"child": {"$ref": "#"}}}"##,
        r#"{"properties": {"a>b": {}}}"#,
        r#"{"additionalProperties": {"type": "string"}}"#,
    ] {
        assert!(is_fallback(TAGGED_ARGUMENTS, parameters, false), "{parameters}");
    }
}

#[test]
fn a_chat_whose_calls_hold_too_many_values_to_parse_gets_the_fallback() {
    let options = PromptOptions { tools: &find("", "{}"), ..Default::default() };
    let is_fallback = |rows| {
        let chat = after_calls(&[&json!({"rows": vec![0; rows]}).to_string()], "Shelf 3");
        let (_, format) = template(&calling(JSON_IN_TAGS)).render(&chat, &options).unwrap();
        *format.calls.unwrap() == CallFormat::fallback()
    };
    assert_eq!([100, 33_000].map(is_fallback), [false, true]);
}

#[test]
fn a_model_with_no_usable_format_reads_its_tools_calls_and_results_as_text() {
    let hidden = calling("[CALL]{{ c.function.name }} {{ c.function.arguments | tojson }}");
    for (source, reason) in
        [(PLAIN, NoCallFormat::ToolsIgnored), (&hidden, NoCallFormat::Unreadable)]
    {
        assert_eq!(template(source).no_call_format(), Some(reason));
        let (prompt, format) = second_turn(source, "{}", false);
        assert_eq!(format, CallFormat::fallback());
        assert!(prompt.starts_with("<s>system:These functions"), "{prompt}");
        assert!(prompt.contains("<s>assistant:<tool_call>\n{\"name\": \"find\""), "{prompt}");
        assert!(prompt.contains("<s>user:<tool_response>\nShelf 3"), "{prompt}");
    }
}
