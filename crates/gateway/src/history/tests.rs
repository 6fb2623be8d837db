use super::*;

const SCOPE: u128 = 7;

fn user(text: &str) -> Message {
    Message::new(Role::User, text)
}

fn reply(text: &str) -> Message {
    Message::new(Role::Assistant, text)
}

fn thinking(reasoning: &str, text: &str) -> Message {
    Message { reasoning: Some(reasoning.into()), ..reply(text) }
}

fn calling(id: &str, arguments: &str) -> Message {
    let call = ToolCall { id: id.into(), name: "renew".into(), arguments: arguments.into() };
    Message { tool_calls: vec![call], ..reply("") }
}

fn served(request: &[Message], tokens: &[Message]) -> ServedText {
    let mut served = Asked::of(SCOPE, request, 1).begin_reply().unwrap();
    for Message { reasoning, content, tool_calls: calls, .. } in tokens.iter().cloned() {
        served.add(&ReplyParts { reasoning: reasoning.unwrap_or_default(), content, calls });
    }
    served
}

fn is_among(digests: &[HistoryDigest], request: &[Message]) -> bool {
    let history = Asked::of(SCOPE, request, 1).history;
    matches!(history, History::EndsWithReply { whole, .. } if digests.contains(&whole))
}

#[test]
fn only_leading_system_messages_and_one_question_make_no_history() {
    let system = || Message::new(Role::System, "Be brief.");
    let result = Message::new(Role::Tool, "Done.");
    for (messages, history) in [
        (vec![system()], History::None),
        (vec![system(), system(), user("A")], History::None),
        (vec![user("A"), user("B")], History::Unknown),
        (vec![user("A"), system()], History::Unknown),
        (vec![result.clone()], History::Unknown),
        (vec![user("A"), reply("B"), user("C"), user("D")], History::Unknown),
        (vec![user("A"), reply("B"), system(), user("C")], History::Unknown),
        (vec![user("A"), calling("1", "{}"), result.clone(), result.clone()], History::Unknown),
        (vec![user("A"), calling("1", "{}"), result, user("B")], History::Unknown),
    ] {
        assert_eq!(Asked::of(SCOPE, &messages, 1).history, history, "{messages:?}");
    }
}

#[test]
fn a_history_is_recognised_only_with_the_very_words_that_were_served() {
    let digests = served(&[user("A")], &[thinking("Hm", ""), reply("On "), reply("shelf 3.\n")]);
    let digests = digests.whole_digests();
    let follows = |history: &[Message]| is_among(&digests, &[history, &[user("B")]].concat());
    assert!(follows(&[user("A"), reply("On shelf 3.")]));
    assert!(follows(&[Message::new(Role::System, "New."), user("A"), reply("On shelf 3.")]));
    assert!(follows(&[user("A"), thinking("Hm\n", "On"), reply("shelf 3.")]));

    assert!(!follows(&[reply("On shelf 3.")]));
    assert!(!follows(&[user("A!"), reply("On shelf 3.")]));
    assert!(!follows(&[user("A"), reply("On shelf 3. A secret.")]));
    assert!(!follows(&[user("A"), thinking("A secret.", "On shelf 3.")]));
    assert!(!follows(&[Message { name: Some("Ann".into()), ..user("A") }, reply("On shelf 3.")]));

    let next = [user("A"), reply("On shelf 3."), user("B")];
    assert_ne!(Asked::of(SCOPE + 1, &next, 1).history, Asked::of(SCOPE, &next, 1).history);
}

#[test]
fn a_client_may_drop_the_earlier_reasoning_or_the_latest_or_both() {
    let second = [user("A"), thinking("One", "B"), user("C")];
    let digests = served(&second, &[thinking("Two", "D")]).whole_digests();
    for (earlier, latest) in [("One", "Two"), ("One", ""), ("", "Two"), ("", "")] {
        let third =
            [user("A"), thinking(earlier, "B"), user("C"), thinking(latest, "D"), user("E")];
        assert!(is_among(&digests, &third), "{earlier}, {latest}");
    }
}

#[test]
fn a_call_is_recognised_under_another_id_and_with_its_arguments_in_another_order() {
    let digests = served(&[user("A")], &[calling("1", r#"{"book": 3, "days": 7}"#)]);
    let follows = |arguments| {
        let next = [user("A"), calling("other", arguments), Message::new(Role::Tool, "Done.")];
        is_among(&digests.whole_digests(), &next)
    };
    assert!(follows(r#"{"days":7,"book":3}"#));
    assert!(!follows(r#"{"days":7,"book":4}"#));
}

#[test]
fn a_stopped_reply_is_recognised_and_can_be_continued() {
    let digests = served(&[user("A")], &[reply("On "), reply("shelf "), reply("3")]).cut_digests();
    assert!(is_among(&digests, &[user("A"), reply("On "), user("B")]));

    let continuing = [user("A"), reply("On shelf ")];
    assert!(is_among(&digests, &continuing));
    let digests = served(&continuing, &[reply("4.")]).whole_digests();
    assert!(is_among(&digests, &[user("A"), reply("On shelf 4."), user("B")]));
}

#[test]
fn a_long_message_that_is_continued_is_not_copied_for_each_choice() {
    let long = thinking(&"a".repeat(MOST_BYTES_CONTINUED), "On");
    assert!(Asked::of(SCOPE, &[user("A"), long], 1).begin_reply().is_none());
}
