//! Templates in the styles of several families of models. They are rendered in the sandbox.

mod calls;
mod described_calls;
mod dialects;
mod forgery;
mod limits;
mod messages;
mod rendering;
mod truncation;
mod whole_chats;

use draftmesh_chat_template::{ChatTemplate, ControlTokens, Renderer, spell};
use model::{Message, PromptOptions, Role, Token, Tool, ToolCall};

#[ctor::ctor(unsafe)]
fn init() {
    sandbox::init(&[
        sandbox::Entry::of::<Renderer>(),
        sandbox::Entry::of::<grammar::GrammarService>(),
    ]);
}

const PLAIN: &str = "{% for it in messages %}<s>{{ it.role }}:{{ it.content }}</s>{% endfor %}\
    {% if add_generation_prompt %}<s>assistant:{% endif %}";

/// Their ids follow those of the 256 bytes.
const CONTROLS: [&str; 9] = [
    "</s>",
    "<s>",
    "[CALL]",
    "[TOOL_CALLS]",
    "[CALL_ID]",
    "[ARGS]",
    "<|system|>",
    "<|user|>",
    "<|assistant|>",
];

fn controls() -> ControlTokens {
    let all = (256..).map(Token).zip(CONTROLS.map(String::from)).collect();
    let named = vec![("bos_token".into(), "<s>".into()), ("eos_token".into(), "</s>".into())];
    ControlTokens {
        named_in_samples: Vec::clone(&named),
        named,
        all,
        added: Vec::new(),
        dialect: Default::default(),
        synonyms: &[],
    }
}

fn template(source: &str) -> ChatTemplate {
    ChatTemplate::new(source, &controls()).unwrap()
}

/// The source of a template that lists tools, and writes each call, `c`, as `call` says.
fn calling(call: &str) -> String {
    let calls = format!("{{% for c in it.tool_calls %}}{call}{{% endfor %}}</s>");
    format!("{{{{ tools | tojson if tools }}}}{}", PLAIN.replace("</s>", &calls))
}

fn question(text: &str) -> [Message; 1] {
    [Message::new(Role::User, text)]
}

fn prompt(template: &ChatTemplate, messages: &[Message], options: &PromptOptions) -> String {
    spell(&template.render(messages, options).unwrap().0)
}

fn find(description: &str, parameters: &str) -> [Tool; 1] {
    [Tool { name: "find".into(), description: description.into(), parameters: parameters.into() }]
}

/// A question, a call to `find` with each of `arguments`, and one result.
fn after_calls(arguments: &[&str], result: &str) -> [Message; 3] {
    let id = "call_0123456789abcdef01234567";
    let call = |&arguments: &&str| ToolCall {
        id: id.into(),
        name: "find".into(),
        arguments: arguments.into(),
    };
    [
        Message::new(Role::User, "Hi"),
        Message {
            tool_calls: arguments.iter().map(call).collect(),
            ..Message::new(Role::Assistant, "")
        },
        Message { tool_call_id: Some(id.into()), ..Message::new(Role::Tool, result) },
    ]
}
