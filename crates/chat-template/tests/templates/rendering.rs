//! A template renders what it would in Python. The expected texts were checked with Jinja2 3.1.

use model::{PromptDate, Reasoning};

use super::*;

/// What `expression` renders, for a tool with this schema, which it knows as `schema`.
fn evaluate(expression: &str, schema: &str) -> String {
    let source = format!(
        "{{% if tools and tools[0].function.name == 'find' %}}\
         {{% set schema = tools[0].function.parameters %}}{expression}@{{% endif %}}{}",
        calling("<f {{ c.function.name }}>{{ c.function.arguments | tojson }}")
    );
    let options = PromptOptions { tools: &find("", schema), ..Default::default() };
    prompt(&template(&source), &question(""), &options).split('@').next().unwrap().into()
}

#[test]
fn values_are_written_as_python_writes_them() {
    let schema = r#"{"b": [1e-5, 2.0, true, null, []], "a": "it's <é>\n"}"#;
    for (expression, expected) in [
        ("schema | tojson", r#"{"b": [1e-05, 2.0, true, null, []], "a": "it's <é>\n"}"#),
        ("schema", r#"{'b': [1e-05, 2.0, True, None, []], 'a': "it's <é>\n"}"#),
        ("schema.b | string", "[1e-05, 2.0, True, None, []]"),
        (
            "schema | tojson(sort_keys=true, separators=(',', ':'), ensure_ascii=true)",
            r#"{"a":"it's <\u00e9>\n","b":[1e-05,2.0,true,null,[]]}"#,
        ),
        ("{'k': schema.b[3:]} | tojson(indent=1)", "{\n \"k\": [\n  null,\n  []\n ]\n}"),
        ("[none is iterable, schema.a is sequence, schema is sequence]", "[False, True, True]"),
    ] {
        assert_eq!(evaluate(&format!("{{{{ {expression} }}}}"), schema), expected);
    }
}

/// `scripts/record-jinja` records the table.
#[test]
fn methods_filters_and_line_ends_give_what_they_do_in_jinja2() {
    let mut differences = Vec::new();
    for line in include_str!("jinja2.jsonl").lines() {
        let (source, expected): (String, Option<String>) = serde_json::from_str(line).unwrap();
        let loaded =
            ChatTemplate::new(&["{{ messages[0].content }}", &source].concat(), &controls());
        let rendered = loaded.map(|it| prompt(&it, &question(""), &Default::default()));
        if rendered.as_ref().ok() != expected.as_ref() {
            differences.push(format!("{source:?} gave {rendered:?}, not {expected:?}"));
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[test]
fn a_generation_block_renders_its_body() {
    let template =
        template("a {%- generation %}\n{{ messages[0].content }} {% endgeneration -%} b");
    assert_eq!(prompt(&template, &question("Hi"), &Default::default()), "aHi b");
}

#[test]
fn a_model_with_a_second_template_for_tools_uses_each_as_it_stands() {
    let for_tools = calling("<f {{ c.function.name }}>{{ c.function.arguments | tojson }}");
    let [usual, for_tools] = [PLAIN, &for_tools].map(|source| format!("\n{source}\n\n \n"));
    let both = template(&draftmesh_chat_template::with_template_for_tools(&usual, &for_tools));
    for (source, tools) in [(usual, &[][..]), (for_tools, &find("", "{}"))] {
        let (chat, options) = (question("Hi"), PromptOptions { tools, ..Default::default() });
        assert_eq!(prompt(&both, &chat, &options), prompt(&template(&source), &chat, &options));
    }
}

#[test]
fn the_date_is_the_requests_and_never_the_clocks() {
    let template = template("{{ strftime_now('%d %b %Y, %A %H:%M') }}{{ messages[0].content }}");
    let options =
        PromptOptions { date: PromptDate(jiff::civil::date(2024, 7, 6)), ..Default::default() };
    assert_eq!(prompt(&template, &question(""), &options), "06 Jul 2024, Saturday 00:00");
}

#[test]
fn a_system_message_that_the_template_refuses_joins_the_question() {
    let template = template(
        "{% for it in messages %}{% if it.role == 'system' %}{{ raise_exception('no') }}\
         {% endif %}{{ bos_token + it.content.strip() }}{% endfor %}",
    );
    let render = |role, first| {
        let chat = [Message::new(role, first), Message::new(Role::User, "b")];
        prompt(&template, &chat, &Default::default())
    };
    assert_eq!(render(Role::User, " a "), "<s>a<s>b");
    assert_eq!(render(Role::System, "a"), "<s>a\n\nb");
}

#[test]
fn the_assistants_turns_are_never_joined_to_the_users_except_in_a_sample() {
    let template = template(&format!(
        "{{% for it in messages %}}{{% if it.role != loop.cycle('user', 'assistant') %}}\
         {{{{ raise_exception('roles must alternate') }}}}{{% endif %}}{{% endfor %}}{PLAIN}"
    ));
    let chat = [(Role::System, "a"), (Role::User, "b"), (Role::Assistant, "c"), (Role::User, "d")]
        .map(|(role, text)| Message::new(role, text));
    assert_eq!(
        prompt(&template, &chat, &Default::default()),
        "<s>user:a\n\nb</s><s>assistant:c</s><s>user:d</s><s>assistant:"
    );
    assert_eq!(
        prompt(&template, &chat[2..], &Default::default()),
        "<s>user:</s><s>assistant:c</s><s>user:d</s><s>assistant:"
    );
    let sample = PromptOptions { version: model::PromptVersion::V0, ..Default::default() };
    assert_eq!(prompt(&template, &chat, &sample), "<s>user:a\n\nb\n\nc\n\nd</s><s>assistant:");
}

#[test]
fn greetings_and_empty_turns_are_served_by_a_template_that_refuses_both() {
    let template = template(&format!(
        "{{% for it in messages %}}\
         {{% if it.role != loop.cycle('user', 'assistant') or not it.content %}}\
         {{{{ raise_exception('no') }}}}{{% endif %}}{{% endfor %}}{PLAIN}"
    ));
    let greeted = "<s>user:...</s><s>assistant:a</s><s>user:b</s><s>assistant:";
    for (opening, expected) in [
        (&[(Role::Assistant, "a")][..], greeted),
        (&[(Role::User, ""), (Role::Assistant, "a")], greeted),
        (&[(Role::System, ""), (Role::Assistant, "a")], greeted),
        (&[(Role::Assistant, "")], "<s>user:b</s><s>assistant:"),
        (&[(Role::User, "a"), (Role::Assistant, "")], "<s>user:a\n\nb</s><s>assistant:"),
    ] {
        let turns = opening.iter().chain(&[(Role::User, "b")]);
        let chat = Vec::from_iter(turns.map(|&(role, text)| Message::new(role, text)));
        assert_eq!(prompt(&template, &chat, &Default::default()), expected);
    }
}

#[test]
fn a_template_that_demands_a_replys_reasoning_is_given_an_empty_one() {
    let template = template(&format!(
        "{{% for it in messages if it.role == 'assistant' and it.reasoning_content != '' %}}\
         {{{{ raise_exception('no reasoning') }}}}{{% endfor %}}{PLAIN}"
    ));
    let turns = [(Role::System, "a"), (Role::User, "b"), (Role::Assistant, "c"), (Role::User, "d")];
    assert_eq!(
        prompt(&template, &turns.map(|(role, text)| Message::new(role, text)), &Default::default()),
        "<s>system:a</s><s>user:b</s><s>assistant:c</s><s>user:d</s><s>assistant:"
    );
}

#[test]
fn a_chat_that_is_refused_in_every_shape_gets_the_templates_reason() {
    let template = template(&format!(
        "{{% for it in messages if it.role == 'assistant' %}}\
         {{{{ raise_exception('no replies') }}}}{{% endfor %}}{PLAIN}"
    ));
    let chat = [Message::new(Role::Assistant, "a"), Message::new(Role::User, "b")];
    assert_eq!(template.render(&chat, &Default::default()).unwrap_err().to_string(), "no replies");
}

/// Otherwise the model's fingerprint would differ from the previous release's.
#[test]
fn a_sample_is_rendered_without_the_corrections_of_the_source() {
    let template = template("{{ messages[0].content ~ 1e-5 }}");
    let sample = PromptOptions { version: model::PromptVersion::V0, ..Default::default() };
    assert_eq!(prompt(&template, &question("a"), &sample), "a0.00001");
    assert_eq!(prompt(&template, &question("a"), &Default::default()), "a1e-05");
}

#[test]
fn an_exception_is_a_refusal_wherever_it_is_raised() {
    let template = template(&format!(
        "{{% macro refuse() %}}{{{{ raise_exception('no') }}}}{{% endmacro %}}\
         {{% if messages | length == 2 %}}{{{{ refuse() }}}}{{% endif %}}{PLAIN}"
    ));
    let chat = [Message::new(Role::User, "a"), Message::new(Role::User, "b")];
    assert_eq!(prompt(&template, &chat, &Default::default()), "<s>user:a\n\nb</s><s>assistant:");
}

#[test]
fn a_mistake_in_a_template_is_an_error_that_names_it_and_is_never_worked_around() {
    let breaking_if =
        |condition| format!("{{% if {condition} %}}{{{{ ''.shout() }}}}{{% endif %}}{PLAIN}");
    let two_turns = [Message::new(Role::User, "a"), Message::new(Role::User, "b")];
    let with_tools = PromptOptions { tools: &find("", "{}"), ..Default::default() };
    for (condition, options) in
        [("messages | length == 2", Default::default()), ("tools", with_tools)]
    {
        let template = template(&breaking_if(condition));
        let error = template.render(&two_turns, &options).unwrap_err();
        assert!(error.to_string().contains("shout"), "{error}");
        assert_eq!(
            prompt(&template, &question("a"), &Default::default()),
            "<s>user:a</s><s>assistant:"
        );
    }
    let error =
        ChatTemplate::new(&breaking_if("messages | length > 1"), &controls()).err().unwrap();
    assert!(error.to_string().contains("shout"), "{error}");
}

#[test]
fn a_template_that_ignores_the_messages_does_not_load() {
    for source in
        ["", "<s>assistant:", "{% for it in messages %}{{ it.role }}{{ it.text }}{% endfor %}"]
    {
        let error = ChatTemplate::new(source, &controls()).err().unwrap();
        assert!(error.to_string().contains("does not write the messages"), "{error}");
    }
}

#[test]
fn the_prompts_end_says_whether_the_reply_begins_with_reasoning() {
    let optional =
        format!("{PLAIN}{{% if enable_thinking is false %}}<think></think>\n{{% endif %}}");
    for (source, reasoning_effort, expected) in [
        (PLAIN.to_owned(), Some("high"), Reasoning::None),
        (format!("{PLAIN}<think>\n"), None, Reasoning::Begun),
        (optional.clone(), None, Reasoning::Possible),
        (optional, Some("none"), Reasoning::None),
    ] {
        let options = PromptOptions { reasoning_effort, ..PromptOptions::default() };
        let (_, format) = template(&source).render(&question("Hi"), &options).unwrap();
        assert_eq!(format.reasoning, expected);
    }
}

#[test]
fn a_requests_arguments_become_variables_and_prevail_over_its_effort() {
    let template =
        template(&format!("{{{{ enable_thinking }}}} {{{{ style.tone if style }}}}@{PLAIN}"));
    let arguments = Some(r#"{"enable_thinking": false, "style": {"tone": "<s>"}}"#);
    let options = PromptOptions { arguments, reasoning_effort: Some("high"), ..Default::default() };
    let (pieces, _) = template.render(&question("Hi"), &options).unwrap();
    assert!(
        matches!(&pieces[0], draftmesh_chat_template::Piece::Text(text) if text.starts_with("False <s>@")),
        "{pieces:?}"
    );
}

/// Python would round the fractions among these, and write `inf`.
#[test]
fn a_number_in_an_earlier_call_is_shown_with_all_its_digits() {
    let template = template(&calling(
        "<f {{ c.function.name }}>{{ c.function.arguments | tojson }}\
         {% set n = c.function.arguments.n %}{% if n is number %}{{ n }} {{ [n] }}{% endif %}",
    ));
    let options = PromptOptions { tools: &find("", "{}"), ..Default::default() };
    let shown = |arguments: &str| prompt(&template, &after_calls(&[arguments], "ok"), &options);
    let (long, round) = ("123456789".repeat(9), format!("1{}", "0".repeat(400)));
    let integers = ["12", "18446744073709551616", "-9223372036854775809", &long, &round];
    for n in integers.into_iter().chain(["0.1234567890123456789012", "-1E+999", "1e-999"]) {
        let arguments = format!(r#"{{"n": {n}, "text": "\"{long}\\", "more": [{{"m": 2e999}}]}}"#);
        let prompt = shown(&arguments);
        assert!(prompt.contains(&format!("<f find>{arguments}{n} [{n}]</s>")), "{prompt}");
    }
    assert!(shown(r#"{"n":1.50e-5}"#).contains(r#"<f find>{"n": 1.5e-05}"#));
    assert!(shown(&format!("[0{long}]")).contains(&format!("[0{long}]")));
}

#[test]
fn what_is_added_to_a_safe_variable_is_escaped() {
    let template = template("{% set start = 'a' | safe %}{{ start + messages[0].content }}");
    assert_eq!(
        prompt(&template, &question("<"), &Default::default()),
        "a&lt;",
        "Jinja2 escapes it"
    );
}
