//! Every message of a chat is in its prompt, whatever shapes its template refuses or passes over.

use model::{Dialect, Reasoning};
use proptest::prelude::*;

use super::*;
use crate::dialects::model;

const CALL: &str = "<f {{ c.function.name }}>{{ c.function.arguments | tojson }}";
/// Refuses any system message but the first.
const ONE_SYSTEM: &str =
    "{% for it in messages[1:] if it.role == 'system' %}{{ raise_exception('late') }}{% endfor %}";
/// Refuses speakers who do not take turns, leaving calls and results aside.
const IN_TURNS: &str = "{% for it in messages if it.role in ['user', 'assistant'] and not it.tool_calls %}\
    {{ raise_exception('turns') if (it.role == 'user') != (loop.index is odd) }}{% endfor %}";
/// Writes a system message only into a last turn of the user's.
const IN_LAST_QUESTION: &str = "{% for it in messages if it.role != 'system' %}<s>{{ it.role }}:\
    {{ messages[0].content ~ '\n\n' if loop.last and it.role == 'user' and messages[0].role == 'system' }}\
    {{ it.content }}</s>{% endfor %}";

/// It writes only the results that come right after their calls.
fn only_prompt_results() -> String {
    let turn = "{% set at.call = it.tool_calls or (at.call and it.role == 'tool') %}\
        {{ it.content if it.role != 'tool' or at.call }}";
    format!(
        "{{% set at = namespace(call=false) %}}{}",
        calling(CALL).replace("{{ it.content }}", turn)
    )
}

/// A message for each letter: System, User, Assistant, Call, Both text and a call, or Result. Each text ends with the
/// message's index. A result answers the earliest call that has none.
pub(crate) fn chat(letters: &str) -> Vec<Message> {
    let mut open_calls = std::collections::VecDeque::new();
    let message = |(index, letter)| {
        let (text, id) = (format!("text{index};"), format!("id{index}"));
        let arguments = format!(r#"{{"title": "argument{index};"}}"#);
        let tool_calls = vec![ToolCall { id: id.clone(), name: "find".into(), arguments }];
        open_calls.extend("CB".contains(letter).then_some(id));
        match letter {
            'S' => Message::new(Role::System, text),
            'U' => Message::new(Role::User, text),
            'A' => Message::new(Role::Assistant, text),
            'C' => Message { tool_calls, ..Message::new(Role::Assistant, "") },
            'B' => Message { tool_calls, ..Message::new(Role::Assistant, text) },
            _ => Message { tool_call_id: open_calls.pop_front(), ..Message::new(Role::Tool, text) },
        }
    };
    letters.chars().enumerate().map(message).collect()
}

fn with_tools(template: &ChatTemplate, messages: &[Message]) -> String {
    let tools = &find("Finds.", r#"{"type": "object"}"#);
    prompt(template, messages, &PromptOptions { tools, ..Default::default() })
}

#[test]
fn every_text_of_any_chat_is_in_its_prompt_once() {
    let own = calling(CALL);
    let only_calls = own.replace("it.content", "it.content if not it.tool_calls");
    let usual = [
        PLAIN,
        IN_LAST_QUESTION,
        &only_calls,
        &only_prompt_results(),
        &[ONE_SYSTEM, &own].concat(),
        &[ONE_SYSTEM, IN_TURNS, &only_calls].concat(),
    ];
    let dialects = [Dialect::Harmony, Dialect::Gemma].map(|it| model(it).template);
    let templates = Vec::from_iter(usual.map(template).into_iter().chain(dialects));
    proptest!(ProptestConfig::with_cases(64), |(letters in "[SUACBR]{1,8}", may_continue: bool)| {
        let (messages, tools) = (chat(&letters), &find("Finds.", r#"{"type": "object"}"#));
        let continues = may_continue && letters.ends_with('A');
        for template in &templates {
            let prompt = prompt(template, &messages, &PromptOptions { tools, continues, ..Default::default() });
            for (index, letter) in letters.char_indices() {
                let count = |text: &str| prompt.matches(&format!("{text}{index};")).count();
                let expected = [letter != 'C', "CB".contains(letter)].map(usize::from);
                prop_assert_eq!([count("text"), count("argument")], expected, "{}", prompt);
            }
        }
    });
}

#[test]
fn a_message_that_no_shape_gets_into_the_prompt_is_named_in_an_error() {
    let only_questions = PLAIN.replace("in messages", "in messages if it.role == 'user'");
    let only_when_short = PLAIN.replace("in messages", "in messages[-3:]");
    for (source, letters, cause) in [
        (only_questions, "UAU", "leave out a message of the assistant's"),
        (only_when_short, "SUAU", "leave out a system message"),
    ] {
        let error = template(&source).render(&chat(letters), &Default::default()).unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
}

#[test]
fn a_continued_reply_has_the_system_prompt_of_a_template_that_writes_it_into_the_last_question() {
    let options = PromptOptions { continues: true, ..Default::default() };
    let found = prompt(&template(IN_LAST_QUESTION), &chat("SUA"), &options);
    assert_eq!(found, "<s>user:text0;\n\ntext1;</s><s>assistant:text2;");
}

#[test]
fn the_system_prompt_keeps_its_role_when_the_speakers_do_not_alternate() {
    let template = template(&[IN_TURNS, PLAIN].concat());
    for letters in ["SUU", "SAU", "SUAAU", "SUCRU", "SRU"] {
        let found = prompt(&template, &chat(letters), &Default::default());
        assert!(found.starts_with("<s>system:text0;</s><s>user:"), "{found}");
    }
}

#[test]
fn a_template_with_one_place_for_system_messages_gets_them_all_there_and_keeps_its_format() {
    let takes_it_for_a_reply = calling(CALL).replace(
        "{{ it.role }}",
        "{{ 'assistant' if it.role == 'system' and not loop.first else it.role }}",
    );
    for source in [[ONE_SYSTEM, &calling(CALL)].concat(), takes_it_for_a_reply] {
        let mut messages = chat("SSUCRS");
        messages[3].reasoning = Some("So".into());
        let source = source.replace("{{ it.content }}", "{{ it.reasoning }}{{ it.content }}");
        let found = with_tools(&template(&source), &messages);
        assert!(
            found.contains("<s>system:text0;\n\ntext1;\n\ntext5;</s><s>user:text2;"),
            "{found}"
        );
        assert!(found.contains("assistant:So<f find>"), "{found}");
    }
    let found = prompt(&template(PLAIN), &chat("USU"), &Default::default());
    assert!(found.contains("text0;</s><s>system:text1;"), "{found}");
}

#[test]
fn a_greeting_is_not_shown_as_the_users() {
    let source = PLAIN.replace("{{ it.role }}", "{{ 'user' if loop.first else it.role }}");
    assert!(
        prompt(&template(&source), &chat("AU"), &Default::default()).contains("assistant:text0;")
    );
}

#[test]
fn a_late_result_is_moved_to_its_call_in_the_models_own_format() {
    let template = template(&only_prompt_results());
    for (letters, end) in [
        ("UCUR", "argument1;\"}</s><s>tool:text3;</s><s>user:text2;</s><s>assistant:"),
        (
            "UCAR",
            "assistant:text2;<f find>{\"title\": \"argument1;\"}</s><s>tool:text3;</s><s>assistant:",
        ),
    ] {
        let found = with_tools(&template, &chat(letters));
        assert!(found.ends_with(end), "{found}");
    }
}

#[test]
fn gpt_oss_gets_each_result_after_its_own_call_and_a_speakers_name_once() {
    let mut messages = chat("SUCCRRSR");
    let second = messages[3].tool_calls[0].clone();
    messages[2].tool_calls.extend(vec![ToolCall { id: "other".into(), ..second }; 100]);
    messages[7].tool_call_id = Some("unknown".into());
    messages[2].name = Some("n".repeat(100_000));
    let found = with_tools(&model(Dialect::Harmony).template, &messages);
    for part in [
        "system<|message|>text0;\n\ntext6;<|end|>",
        "argument2;\"}<|call|><|start|>functions.find<|message|>text4;",
        "argument3;\"}<|call|><|start|>functions.find<|message|>text5;",
        "user<|message|><tool_response>\ntext7;\n</tool_response>",
    ] {
        assert!(found.contains(part), "{part} in {found}");
    }
}

#[test]
fn arguments_that_are_no_object_are_shown_in_the_models_own_format() {
    let template = template(&calling(&CALL.replace("arguments", "arguments | items | list")));
    let checked = self::template(&calling(
        &["{{ raise_exception('object') if c.function.arguments is not mapping }}", CALL].concat(),
    ));
    for (arguments, shown) in [(" ", "{}"), ("{\"a", r#"{"invalid_json": "{\"a"}"#)] {
        let messages = after_calls(&[arguments], "Which?");
        assert!(with_tools(&template, &messages).contains("Which?"));
        assert!(with_tools(&checked, &messages).contains(&format!("<f find>{shown}")));
    }
}

#[test]
fn gpt_oss_is_given_the_default_of_an_enum_as_a_string() {
    let defaults = "{% for it in tools or [] %}{% for p in it.function.parameters.properties.values() %}\
        {{ '=' + p.default }}{% endfor %}{{ it.function.name }}{% endfor %}";
    let controls = ControlTokens { dialect: Dialect::Harmony, ..controls() };
    let template = ChatTemplate::new(&[defaults, PLAIN].concat(), &controls).unwrap();
    let schema = r#"{"properties": {"a": {"enum": [1], "default": 1}, "b": {"oneOf": [], "default": null}}}"#;
    let options = PromptOptions { tools: &find("", schema), ..Default::default() };
    assert!(prompt(&template, &question("Hi"), &options).starts_with("=1=null"));
}

#[test]
fn a_template_gets_the_nearest_effort_that_it_accepts() {
    let efforts = "{% if enable_thinking and reasoning_effort not in ['low', 'medium', 'xhigh'] %}\
        {{ raise_exception('effort') }}{% endif %}{{ reasoning_effort }}";
    let template = template(&[efforts, PLAIN].concat());
    let given = model::EFFORTS.map(|effort| {
        let options = PromptOptions { reasoning_effort: Some(effort), ..Default::default() };
        prompt(&template, &question("Hi"), &options).split('<').next().unwrap().to_owned()
    });
    assert_eq!(given, ["none", "low", "low", "medium", "xhigh", "xhigh", "xhigh"]);
}

#[test]
fn whether_a_continued_reply_may_think_is_read_from_its_prompt() {
    let plain = template(&format!("{{# <think> #}}{PLAIN}"));
    let block = "{{ '<think>\n' ~ it.reasoning ~ '\n</think>\n' if it.role == 'assistant' }}";
    let with_block = template(&PLAIN.replace("{{ it.content", &format!("{block}{{{{ it.content")));
    for (template, reasoning, text, end, expected) in [
        (&plain, "So", "", "assistant:", Reasoning::Possible),
        (&plain, "", "\n", "assistant:\n", Reasoning::Possible),
        (&plain, "", "Write <think>", "assistant:Write <think>", Reasoning::None),
        (&plain, "", "<think>a</think>b<think>", "b<think>", Reasoning::None),
        (&with_block, "So", "", "assistant:<think>\nSo\n</think>\n", Reasoning::None),
        (&with_block, "", "<think>\nSo", "assistant:<think>\nSo", Reasoning::Begun),
        (&with_block, "", "<think>So</think>A", "assistant:<think>So</think>A", Reasoning::None),
    ] {
        let last =
            Message { reasoning: Some(reasoning.into()), ..Message::new(Role::Assistant, text) };
        let options = PromptOptions { continues: true, ..Default::default() };
        let (pieces, format) = template.render(&[chat("U").remove(0), last], &options).unwrap();
        assert!(spell(&pieces).ends_with(end), "{}", spell(&pieces));
        assert_eq!(format.reasoning, expected, "{text}");
    }
}

#[test]
fn a_chat_that_opens_with_a_result_is_given_a_question_if_its_template_wants_one() {
    let wants_a_question = "{% set at = namespace(asked=false) %}\
        {% for it in messages if it.role == 'user' and not it.content.startswith('<tool_response>') %}\
        {% set at.asked = true %}{% endfor %}{{ raise_exception('no question') if not at.asked }}";
    let template = template(&[wants_a_question, &calling(CALL)].concat());
    let found = with_tools(&template, &chat("SRCR"));
    assert!(found.contains("user:...\n\n<tool_response>\ntext1;\n</tool_response>"), "{found}");
}
