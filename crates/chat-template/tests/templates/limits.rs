//! Neither a model file nor a caller can make a template take unbounded time or memory.

use draftmesh_chat_template::Error;
use model::Unservable;
use sandbox::Stopped;

use super::*;

const SPIN: &str = "{% for a in range(99999) %}{% for b in range(99999) %}{% endfor %}{% endfor %}";
const GROW: &str = "{% set it = namespace(text='x') %}\
    {% for _ in range(60) %}{% set it.text = it.text ~ it.text %}{% endfor %}";

#[test]
fn a_template_that_never_ends_or_fills_memory_does_not_load() {
    let error = |source: &str| ChatTemplate::new(source, &controls()).err().unwrap();
    assert!(matches!(error(SPIN), Error::Stopped(Stopped::OutOfTime)));
    assert!(matches!(error(GROW), Error::Stopped(Stopped::OutOfMemory)));
    let only_with_tools = format!("{{% if tools %}}{SPIN}{{% endif %}}{PLAIN}");
    let recursion = "{% macro again() %}{{ again() }}{% endmacro %}{{ again() }}";
    let deep_syntax = format!("{{{{ 1{} }}}}", "|abs".repeat(200_000));
    for source in
        [&only_with_tools, recursion, &deep_syntax, "{{ 'x' * 5000000 }}", &" ".repeat(2 << 20)]
    {
        error(source);
    }
}

#[test]
fn a_chat_on_which_the_template_runs_wild_is_refused_and_the_next_is_served() {
    for wild in [SPIN, GROW] {
        let template =
            template(&format!("{{% if messages[0].content == 'Go' %}}{wild}{{% endif %}}{PLAIN}"));
        let error = template.render(&question("Go"), &Default::default()).unwrap_err();
        let Unservable { field, is_temporary, .. } = error.into();
        assert_eq!((field, is_temporary), ("messages", false));
        assert_eq!(
            prompt(&template, &question("Hi"), &Default::default()),
            "<s>user:Hi</s><s>assistant:"
        );
    }
}

#[test]
fn a_rendering_that_must_be_quick_gives_up_early_and_succeeds_without_that_limit() {
    let quick = PromptOptions { must_be_quick: true, ..Default::default() };
    let template =
        |it| template(&format!("{{% if messages[0].content == 'Go' %}}{it}{{% endif %}}{PLAIN}"));
    let is_slow = |it: &ChatTemplate| {
        it.render(&question("Go"), &quick).is_err_and(|it| Unservable::from(it).is_slow)
    };
    assert!(is_slow(&template(SPIN)));
    for large in ["{% set text = 'x' * (messages|length * 4000000) %}", "{{ 'x' * 200000 }}"] {
        let template = template(large);
        assert!(is_slow(&template), "{large}");
        template.render(&question("Go"), &Default::default()).unwrap();
        assert_eq!(prompt(&template, &question("Hi"), &quick), "<s>user:Hi</s><s>assistant:");
    }
}

#[test]
fn the_largest_chats_that_a_request_can_hold_are_within_the_limits() {
    let many =
        vec![Message::new(Role::User, ""); (512 << 10) / r#"{"role":"user","content":""},"#.len()];
    for chat in [&many[..], &question(&"a".repeat(512 << 10))] {
        template(PLAIN).render(chat, &Default::default()).unwrap();
    }
}
