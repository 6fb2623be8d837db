//! The prompts and the replies of gpt-oss and of Gemma 4.

use model::{
    Chat, Dialect, PromptVersion, Reasoning, ReplyParser, ToolChoice, Tools, Vocabulary, noise,
};
use serde_json::{Value, json};

use super::*;
use crate::calls::{Bytes, arguments, schema};

/// Like gpt-oss's, it reads only a first system message and a first call, needs a description of each
/// tool, and names the last call's function in a result.
const HARMONY: &str = "<|start|>system<|message|>{{ reasoning_effort }}\
    {% for it in tools or [] %}{{ '// ' + it.function.description }}{% endfor %}<|end|>\
    {% set last = namespace(name=none) %}{% for it in messages %}\
    {% if it.role == 'system' and not loop.first %}\
    {% elif it.tool_calls %}{{ raise_exception('both') if it.content and it.thinking }}\
    {% if it.thinking %}<|start|>assistant<|channel|>analysis<|message|>{{ it.thinking }}<|end|>{% endif %}\
    {% set last.name = it.tool_calls[0].function.name %}<|start|>assistant to=functions.{{ last.name }}\
    <|message|>{{ it.tool_calls[0].function.arguments | tojson }}<|call|>\
    {% elif it.role == 'tool' %}{{ raise_exception('no call') if not last.name }}\
    <|start|>functions.{{ last.name }}<|message|>{{ it.content }}<|end|>\
    {% else %}<|start|>{{ it.role }}<|message|>{{ it.content }}<|end|>{% endif %}{% endfor %}\
    {% if add_generation_prompt %}<|start|>assistant{% endif %}";
/// Like Gemma 4's, it opens no turn after a tool's result, even if it has closed the one before.
const GEMMA: &str = "{{ tools | tojson if tools }}{% for it in messages %}\
    {% if it.role == 'tool' %}<|tool_response>{{ it.content }}\
    {{ '<turn|>\n' if messages[loop.index0 - 1].content }}\
    {% else %}<|turn>{{ it.role }}:{{ it.content }}{{ it.tool_calls | tojson if it.tool_calls }}\
    {{ '<turn|>\n' if not it.tool_calls }}{% endif %}{% endfor %}\
    {% if add_generation_prompt %}{% if messages[-1].role != 'tool' %}{{ '<|turn>model\n' }}\
    {{ '<|channel>thought\n<channel|>' if not enable_thinking }}\
    {% elif enable_thinking %}{{ '<|channel>thought\n' }}{% endif %}{% endif %}";

const THOUGHT: &str = "<|channel|>analysis<|message|>Hm, <|end|>.<|end|><|start|>assistant";
const ARGUMENTS: &str = r#"{"title": "<|end|>", "shelf": "7"}"#;

pub(crate) fn model(dialect: Dialect) -> Bytes {
    let hidden = ["</s>", "<|turn>"].iter().chain(dialect.endings());
    let spellings = hidden.clone().chain(dialect.markers()).map(|&it| it.into());
    let controls =
        ControlTokens { all: (256..).map(Token).zip(spellings).collect(), dialect, ..controls() };
    let source = if dialect == Dialect::Harmony { HARMONY } else { GEMMA };
    let shown = hidden.map(|_| Vec::new()).chain(dialect.markers().iter().map(|&it| it.into()));
    Bytes {
        template: ChatTemplate::new(source, &controls).unwrap(),
        spellings: (0..=255).map(|byte| vec![byte]).chain(shown).collect(),
        grammars: Default::default(),
    }
}

/// A chat that may think, and that is offered `find` if it has a `schema` for that.
fn chat(schema: Option<&Value>, choice: ToolChoice) -> Chat {
    let offered = schema.iter().flat_map(|schema| find("", &schema.to_string())).collect();
    let tools = Tools { offered, choice, parallel: true, strict: Vec::new() };
    let reasoning_effort = Some("high".into());
    Chat { temperature: 0.0, tools, reasoning_effort, ..Chat::new(question("Hi").into()) }
}

/// The reasoning, the content and the calls' arguments of a reply that the grammar must allow.
#[track_caller]
fn recited(model: &Bytes, chat: Chat, script: &str) -> (String, String, Vec<Value>) {
    let format = chat.prompt(model).unwrap().1;
    let (text, parts) = model.reply_to(chat, model.wanting(script));
    assert_eq!(text, script);
    let mut parser = ReplyParser::new(format, 0, 0);
    let mut whole = parser.push(text);
    whole.extend(&parser.finish());
    assert_eq!(whole, parts, "it matters how the text is cut");
    (parts.reasoning.clone(), parts.content.clone(), arguments(&parts))
}

#[test]
fn harmonys_channels_become_reasoning_content_and_calls() {
    let (model, call) =
        (model(Dialect::Harmony), serde_json::from_str::<Value>(ARGUMENTS).unwrap());
    let answer = format!("{THOUGHT}<|channel|>final<|message|>Yes <|end|> it is.");
    for schema in [None, Some(&schema())] {
        let found = recited(&model, chat(schema, ToolChoice::Auto), &answer);
        assert_eq!(found, ("Hm, <|end|>.".into(), "Yes <|end|> it is.".into(), vec![]));
    }
    for header in [
        "<|channel|>commentary to=functions.find <|constrain|>json<|message|>",
        "<|channel|>commentary to=functions.find<|constrain|>json<|message|>",
        "<|channel|>analysis to=functions.find<|message|>",
        " to=functions.find<|channel|>commentary json<|message|>",
    ] {
        let script = format!("{THOUGHT}{header}{ARGUMENTS}");
        let found = recited(&model, chat(Some(&schema()), ToolChoice::Required), &script);
        assert_eq!(found, ("Hm, <|end|>.".into(), String::new(), vec![call.clone()]));
        let script = format!(
            "<|channel|>commentary<|message|>Wait.<|end|><|start|>assistant{header}{ARGUMENTS}"
        );
        let found = recited(&model, chat(Some(&schema()), ToolChoice::Auto), &script);
        assert_eq!(found, (String::new(), "Wait.".into(), vec![call.clone()]));
    }
}

#[test]
fn a_call_may_have_shorter_tokens_than_the_longest_that_match() {
    for (dialect, before, longer) in [
        (Dialect::Harmony, "<|channel|>commentary to", "=f"),
        (Dialect::Gemma, "<|tool_call>call", ":f"),
    ] {
        let mut model = model(dialect);
        model.spellings.push(longer.into());
        let request = chat(Some(&schema()), ToolChoice::Auto).prepare(&model, 8192, 0).unwrap();
        let mut grammar = model.grammars().follow(&request.processors.grammar.unwrap(), &model);
        let (marker, text) = before.split_at(before.find('>').unwrap() + 1);
        let marker = model.spellings.iter().position(|it| it == marker.as_bytes()).unwrap() as u32;
        grammar.consume(&Vec::from_iter(
            [marker].into_iter().chain(text.bytes().map(u32::from)).map(Token),
        ));
        let shorter = Token(longer.as_bytes()[0].into());
        assert!(grammar.next(&[]).unwrap().allowed().any(|token| token == shorter), "{dialect:?}");
    }
}

#[test]
fn a_harmony_reply_that_is_cut_short_or_has_no_header_shows_no_markup() {
    let model = model(Dialect::Harmony);
    for (script, reasoning, content) in [
        ("<|channel|>analysis", "", ""),
        ("<|channel|>analysis<|message|>Hm<|end|><|start|>", "Hm", ""),
        ("<|channel|>analysis<|message|>Hm<|end|><|start|>assistant<|channel|>", "Hm", ""),
        ("<|channel|>commentary to=python<|message|>1 + 1", "1 + 1", ""),
        ("<|channel|>commentary<|message|>So", "So", ""),
        ("Plain words", "", "Plain words"),
    ] {
        let found = recited(&model, chat(None, ToolChoice::Auto), script);
        assert_eq!(found, (reasoning.into(), content.into(), vec![]));
    }
}

#[test]
fn an_answer_that_must_be_json_follows_the_reasoning() {
    for (dialect, before) in [
        (
            Dialect::Harmony,
            "<|channel|>analysis<|message|>Hm<|end|><|start|>assistant<|channel|>final <|constrain|>json<|message|>",
        ),
        (Dialect::Gemma, "<|channel>thought\nHm<channel|>"),
    ] {
        let json_schema = Some(r#"{"const": [1]}"#.into());
        let (model, chat) = (model(dialect), Chat { json_schema, ..chat(None, ToolChoice::Auto) });
        let found = recited(&model, chat.clone(), &format!("{before}[1]"));
        assert_eq!(found, ("Hm".into(), "[1]".into(), vec![]));
        assert_eq!(
            model
                .reply_to(chat, model.wanting(&format!("{before}[2]")))
                .1
                .content
                .replace(char::is_whitespace, ""),
            "[1]"
        );
    }
}

#[test]
fn harmonys_template_is_given_every_message_and_call_in_a_shape_that_it_writes() {
    let call = |name: &str| ToolCall { id: name.into(), name: name.into(), arguments: "{}".into() };
    let result =
        |id: &str| Message { tool_call_id: Some(id.into()), ..Message::new(Role::Tool, id) };
    let (tool_calls, reasoning) = (vec![call("a"), call("b")], Some("Hm.".into()));
    let messages = [
        Message::new(Role::System, "One."),
        Message::new(Role::System, "Two."),
        result("orphan"),
        Message { tool_calls, reasoning, ..Message::new(Role::Assistant, "Wait.") },
        result("b"),
        result("a"),
        Message::new(Role::System, "Three."),
    ];
    let options = PromptOptions {
        tools: &find("", "{}"),
        reasoning_effort: Some("none"),
        version: PromptVersion::V2,
        ..Default::default()
    };
    let expected = [
        "system<|message|>low// <|end|>",
        "system<|message|>One.\n\nTwo.<|end|>",
        "user<|message|>orphan<|end|>",
        "assistant<|channel|>analysis<|message|>Hm.\nWait.<|end|>",
        "assistant to=functions.a<|message|>{}<|call|>",
        "functions.a<|message|>a<|end|>",
        "assistant to=functions.b<|message|>{}<|call|>",
        "functions.b<|message|>b<|end|>",
        "user<|message|>Three.<|end|>",
        "assistant<|channel|>analysis<|message|><|end|>",
        "assistant",
    ];
    let found = prompt(&model(Dialect::Harmony).template, &messages, &options);
    assert_eq!(Vec::from_iter(found.split("<|start|>").skip(1)), expected);
}

#[test]
fn a_chat_that_harmonys_shape_would_multiply_is_refused_before_it_is_reshaped() {
    let template = model(Dialect::Harmony).template;
    for version in [PromptVersion::V1, PromptVersion::V2] {
        let render = |name_bytes, id_bytes| {
            let mut chat = after_calls(&["{}"; 100], "Shelf 4");
            chat[1].name = Some("n".repeat(name_bytes));
            chat[1].tool_call_id = Some("i".repeat(id_bytes));
            template.render(&chat, &PromptOptions { version, ..Default::default() }).map(drop)
        };
        render(64, 64).unwrap();
        for refusal in [render(10_000, 0), render(0, 10_000)] {
            assert!(refusal.unwrap_err().to_string().contains("too long a `name`"));
        }
    }
}

#[test]
fn gemmas_prompt_says_how_its_reply_begins_and_always_has_an_open_turn() {
    let template = model(Dialect::Gemma).template;
    let results = after_calls(&["{}"], "<|channel>thought\n");
    let mut spoken = results.clone();
    spoken[1].content = "Wait.".into();
    for (messages, effort, end, reasoning) in [
        (&results[..1], "none", "<channel|>", Reasoning::None),
        (&results[..1], "low", "<|turn>model\n", Reasoning::PossibleInGemma),
        (&results, "none", "<|tool_response><|channel>thought\n", Reasoning::PossibleInGemma),
        (&results, "low", "thought\n<|channel>thought\n", Reasoning::BegunInGemma),
        (&spoken, "none", "<turn|>\n<|turn>model\n", Reasoning::PossibleInGemma),
        (&spoken, "low", "<turn|>\n<|turn>model\n<|channel>thought\n", Reasoning::BegunInGemma),
    ] {
        let options = PromptOptions { reasoning_effort: Some(effort), ..Default::default() };
        let (pieces, format) = template.render(messages, &options).unwrap();
        assert!(spell(&pieces).ends_with(end), "{}", spell(&pieces));
        assert_eq!(format.reasoning, reasoning, "{end}");
    }
}

/// Has what [`schema`] lacks: nested and open objects, a union, a recursion and awkward keys.
fn nested_schema() -> Value {
    let branch = json!({"type": "object", "properties": {"next": {"$ref": "#/$defs/branch"}}});
    json!({
        "type": "object",
        "properties": {
            "tree": {"$ref": "#/$defs/branch"},
            "a: b": {"const": "c"},
            "Pair": {"type": "array", "items": {"type": "boolean"}, "minItems": 2, "maxItems": 3},
            "counts": {"type": "object", "additionalProperties": {"type": "integer", "minimum": 0, "maximum": 9}},
            "either": {"anyOf": [{"type": "string"}, {"type": "array", "minItems": 1}]},
        },
        "required": ["Pair"],
        "$defs": {"branch": branch},
    })
}

#[test]
fn gemmas_calls_reach_the_client_as_json() {
    let model = model(Dialect::Gemma);
    let spelt = |arguments: &str| {
        format!("<|tool_call>call:find{}<tool_call|>", arguments.replace('`', "<|\"|>"))
    };
    let script = [
        spelt(
            "{also:[`7`,`true`],code:\"123\",copies:3,note:null,shelf:`7`,title:`\"A}\"\n\\<|`,urgent:true}",
        ),
        spelt("{note:`é,:`,shelf:`true`,title:``}"),
    ];
    let script = format!("<|channel>thought\nHm<channel|>Wait.{}", script.concat());
    let calls = vec![
        json!({
            "also": ["7", "true"], "code": "123", "copies": 3, "note": null, "shelf": "7",
            "title": "\"A}\"\n\\<|", "urgent": true,
        }),
        json!({"note": "é,:", "shelf": "true", "title": ""}),
    ];
    let found = recited(&model, chat(Some(&schema()), ToolChoice::Auto), &script);
    assert_eq!(found, ("Hm".into(), "Wait.".into(), calls));

    let script = spelt(
        "{\"a: b\":`c`,counts:{two words:2},either:[-1.5,{k:[null]}],Pair:[true,false],tree:{next:{}}}",
    );
    let call = json!({
        "a: b": "c", "counts": {"two words": 2}, "either": [-1.5, {"k": [null]}], "Pair": [true, false],
        "tree": {"next": {}},
    });
    assert_eq!(
        recited(&model, chat(Some(&nested_schema()), ToolChoice::Required), &script).2,
        [call]
    );
    assert_eq!(
        recited(&model, chat(Some(&json!({})), ToolChoice::Required), &spelt("{}")).2,
        [json!({})]
    );
}

#[test]
fn whatever_the_model_writes_a_required_call_is_made_and_fits_its_schema() {
    for (dialect, schema) in [
        (Dialect::Harmony, schema()),
        (Dialect::Gemma, schema()),
        (Dialect::Gemma, nested_schema()),
    ] {
        let (mut schemas, mut compiler) = (boon::Schemas::new(), boon::Compiler::new());
        compiler.add_resource("find.json", schema.clone()).unwrap();
        let (index, model) = (compiler.compile("find.json", &mut schemas).unwrap(), model(dialect));
        for seed in 0..30 {
            // It writes at random, but likes markers and punctuation, so that its texts end.
            let score = |text: &[u8], token: Token| {
                let (random, bytes) = (
                    noise::hash(noise::hash(seed, text.len() as u64), token.0.into()),
                    model.bytes(token),
                );
                let next = model::harmony::NEXT.as_bytes();
                let goes_on = (7..next.len()).any(|it| {
                    text.ends_with(&next[..it])
                        && !bytes.is_empty()
                        && next[it..].starts_with(bytes)
                });
                let is_liked = token.0 >= 256 || b"\"12{}[],:".contains(&(token.0 as u8));
                (random % 100 + 200 * u64::from(goes_on) + 40 * u64::from(is_liked)) as f32
            };
            let chat = Chat { max_tokens: Some(5000), ..chat(Some(&schema), ToolChoice::Required) };
            let (text, parts) = model.reply_to(chat, score);
            assert!(!parts.calls.is_empty() && parts.content.is_empty(), "{text}");
            for call in arguments(&parts) {
                assert!(schemas.validate(&call, index).is_ok(), "{call} from {text}");
            }
        }
    }
}
