//! Templates that only describe their calls, and tokens that stand for the usual markers.

use model::{CallFormat, PromptVersion, Reasoning, ReplyParser};

use super::*;

const IN_TAGS: &str = "Write:\n<tool_call>\n{\"name\": <function-name>, \"arguments\": <object>}";
const IN_A_LIST: &str = "Respond with <|tool_call|> followed by a JSON list of tools used.";

fn describing(words: &str) -> String {
    format!("{{% if tools %}}{{{{ tools | tojson }}}}{words}{{% endif %}}{PLAIN}")
}

#[test]
fn earlier_calls_are_written_in_the_described_format_and_read_back() {
    let (tools, arguments) = (find("Finds", "{}"), [r#"{"a": 1}"#, r#"{"b": 2}"#]);
    let options = PromptOptions { tools: &tools, ..PromptOptions::default() };
    let call = |arguments| format!(r#"{{"name": "find", "arguments": {arguments}}}"#);
    let [first, second] = arguments.map(call);
    for (words, reply) in [
        (
            IN_TAGS,
            format!("<tool_call>\n{first}\n</tool_call>\n<tool_call>\n{second}\n</tool_call>"),
        ),
        (IN_A_LIST, format!("<tool_call>[{first}, {second}]")),
    ] {
        let template = template(&describing(words));
        let (prompt, format) = template.render(&after_calls(&arguments, "Here"), &options).unwrap();
        let turns = format!("<s>user:Hi</s><s>assistant:{reply}</s><s>tool:Here</s><s>assistant:");
        assert!(spell(&prompt).ends_with(&[words, &turns].concat()), "{}", spell(&prompt));
        assert_eq!(template.no_call_format(), None);
        let calls = ReplyParser::new(format, 0, 0).push(reply).calls;
        assert_eq!(Vec::from_iter(calls.iter().map(|it| &it.arguments)), arguments);
    }
}

#[test]
fn the_fallback_stays_for_earlier_prompts_unknown_words_and_a_template_that_drops_results() {
    let tools = find("Finds", "{}");
    let dropping = describing(IN_A_LIST).replace("in messages", "in messages if it.role != 'tool'");
    for (source, version) in [
        (describing(IN_A_LIST), PromptVersion::V1),
        (describing("Call them somehow."), PromptVersion::V2),
        (dropping, PromptVersion::V2),
    ] {
        let options = PromptOptions { tools: &tools, version, ..PromptOptions::default() };
        let (_, format) = template(&source).render(&question("Hi"), &options).unwrap();
        assert_eq!(format.calls.as_deref(), Some(&CallFormat::fallback()), "{source}");
    }
}

#[test]
fn a_template_that_mentions_a_synonym_of_the_tag_for_reasoning_may_reason() {
    let reasoning = |synonyms| {
        let controls = ControlTokens { synonyms, ..controls() };
        let template =
            ChatTemplate::new(&format!("Begin with [THINK]. {PLAIN}"), &controls).unwrap();
        template.render(&question("Hi"), &Default::default()).unwrap().1.reasoning
    };
    assert_eq!(reasoning(&[("[THINK]", "<think>")]), Reasoning::Possible);
    assert_eq!(reasoning(&[]), Reasoning::None);
}
