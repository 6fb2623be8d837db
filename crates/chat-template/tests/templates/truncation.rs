//! How much of a long chat is dropped, if its template shows more or less of each message than its text.

use model::Chat;

use super::*;
use crate::calls::Bytes;
use crate::whole_chats::chat;

const CONTEXT: usize = 8192;

/// The prompts of a chat as it grows, from the first that is truncated. Each ends at one of the letter `last`.
fn prompts(
    shown: &str,
    letters: &str,
    last: char,
    change: impl Fn(&mut Message),
) -> Vec<Vec<Token>> {
    let source = calling("<f {{ c.function.name }}>{{ c.function.arguments | tojson }}");
    let model = Bytes {
        template: template(&source.replace("{{ it.content }}", shown)),
        spellings: (0..=255).map(|byte| vec![byte]).chain(CONTROLS.map(|_| Vec::new())).collect(),
        grammars: Default::default(),
    };
    let mut messages = chat(letters);
    messages.iter_mut().filter(|it| it.role == Role::Assistant).for_each(change);
    let prepared = letters.match_indices(last).map(|(end, _)| {
        let chat =
            Chat { truncates: true, max_tokens: Some(1), ..Chat::new(messages[..=end].into()) };
        chat.prepare_untried(&model, CONTEXT, 0).unwrap()
    });
    prepared.filter(|(_, dropped)| *dropped > 0).map(|(request, _)| request.prompt).collect()
}

#[test]
fn at_most_half_of_the_rendered_history_goes_and_most_turns_keep_their_prefix() {
    let thought = "Let me think. ".repeat(20);
    let apart = |it: &mut Message| it.reasoning = Some(thought.clone());
    let inline = |it: &mut Message| it.content = format!("<think>{thought}</think>{thought}");
    let (talk, work) = ("UA".repeat(80), format!("U{}", "CR".repeat(80)));
    for prompts in [
        prompts("{{ it.reasoning }}{{ it.content }}", &talk, 'U', apart),
        prompts("{{ it.reasoning }}{{ it.content }}", &work, 'R', apart),
        prompts("{{ it.content.split('</think>')[-1] }}", &talk, 'U', inline),
    ] {
        let lengths = Vec::from_iter(prompts.iter().map(Vec::len));
        assert!(lengths.len() > 40 && lengths.iter().all(|&it| it >= CONTEXT / 2), "{lengths:?}");
        let misses = prompts.windows(2).filter(|pair| !pair[1].starts_with(&pair[0])).count();
        assert!(misses < prompts.len() / 4, "{lengths:?}");
    }
}
