//! The changes that give a chat a shape which a template accepts.
//!
//! None of them loses a text, and each takes time and memory in proportion to the chat's size, since it runs
//! outside the sandbox. Only [`system_in_question`] and a result that answers no call change a text's role.

use std::collections::{HashMap, VecDeque};
use std::mem::take;

use model::{Message, Role, tagged_result};

/// One of these changes.
pub(crate) type Change = fn(Vec<Message>) -> Vec<Message>;

/// The changes that keep the system prompt as it is, from the least to the greatest.
pub(crate) const CHANGES: [Change; 5] =
    [results_after_calls, one_system_message, alternating, opened_by_user, no_empty_questions];

/// Joins all the system messages into one, which comes first.
pub(crate) fn one_system_message(messages: Vec<Message>) -> Vec<Message> {
    let (system, others): (Vec<_>, _) = messages.into_iter().partition(is_system);
    system.into_iter().reduce(joined).into_iter().chain(others).collect()
}

/// Puts the system messages at the start of the first question, for a model that has no other place for them.
pub(crate) fn system_in_question(messages: Vec<Message>) -> Vec<Message> {
    let mut messages = one_system_message(messages);
    if messages.first().is_some_and(is_system) {
        messages[0].role = Role::User;
        if messages.get(1).is_some_and(|it| it.role == Role::User) {
            let question = messages.remove(1);
            messages[0].name = question.name.clone();
            add(&mut messages[0], question);
        }
    }
    messages
}

/// Joins neighbouring messages of the user's, and those of the assistant's that no call divides.
fn alternating(messages: Vec<Message>) -> Vec<Message> {
    let mut turns: Vec<Message> = Vec::new();
    for message in messages {
        let is_speech = matches!(message.role, Role::User | Role::Assistant);
        match turns.last_mut() {
            Some(last) if is_speech && last.role == message.role && last.tool_calls.is_empty() => {
                add(last, message);
            }
            _ => turns.push(message),
        }
    }
    turns
}

/// Leaves out empty replies, and has the user speak first, if only with an empty message.
fn opened_by_user(mut messages: Vec<Message>) -> Vec<Message> {
    messages.retain(|it| it.role != Role::Assistant || !is_blank(it) || !it.tool_calls.is_empty());
    let first = messages.iter().take_while(|it| is_system(it)).count();
    if messages.get(first).is_none_or(|it| it.role != Role::User) {
        messages.insert(first, Message::new(Role::User, ""));
    }
    alternating(messages)
}

/// An empty message of the user's cannot be left out, since the speakers must alternate. Some templates
/// also want a question before a result that answers no call.
fn no_empty_questions(mut messages: Vec<Message>) -> Vec<Message> {
    for question in messages.iter_mut().filter(|it| it.role == Role::User && is_blank(it)) {
        question.content = "...".into();
    }
    let first_question = messages.iter_mut().find(|it| it.role == Role::User);
    if let Some(result) = first_question.filter(|it| it.content.starts_with("<tool_response>")) {
        result.content.insert_str(0, "...\n\n");
    }
    messages
}

/// Makes what is said beside calls a message of its own, for a template that would write only the calls.
pub(crate) fn text_apart_from_calls(messages: Vec<Message>) -> Vec<Message> {
    let divided = |mut message: Message| {
        let has_both = !is_blank(&message) && !message.tool_calls.is_empty();
        let tool_calls = if has_both { take(&mut message.tool_calls) } else { Vec::new() };
        let calls = has_both.then(|| Message { tool_calls, ..Message::new(Role::Assistant, "") });
        [message].into_iter().chain(calls)
    };
    messages.into_iter().flat_map(divided).collect()
}

/// Moves each result to just after the message that has its call.
pub(crate) fn results_after_calls(messages: Vec<Message>) -> Vec<Message> {
    let in_order = |Answered { message, results }| {
        [message].into_iter().chain(results.into_iter().map(|(_, result)| result))
    };
    answered(messages).into_iter().flat_map(in_order).collect()
}

/// Gives each call a message of its own, which its result follows, as gpt-oss's template requires.
pub(crate) fn one_call_at_a_time(messages: Vec<Message>) -> Vec<Message> {
    let (mut shaped, all) = (Vec::new(), answered(messages));
    let last_answer = all.iter().rposition(|it| is_only_speech(&it.message));
    for (place, Answered { mut message, results }) in all.into_iter().enumerate() {
        let calls = take(&mut message.tool_calls);
        if calls.is_empty() {
            shaped.push(message);
            continue;
        }
        // The template writes what is said beside a call as reasoning, which it drops once an answer follows.
        let said = take(&mut message.content);
        if Some(place) < last_answer && !said.is_empty() {
            shaped.push(Message::new(Role::Assistant, said));
        } else {
            message.add_reasoning(Some(said));
        }
        let (mut first, mut results) = (Some(message), HashMap::<_, _>::from_iter(results));
        for (index, call) in calls.into_iter().enumerate() {
            let caller = first.take().unwrap_or_else(|| Message::new(Role::Assistant, ""));
            shaped.push(Message { tool_calls: vec![call], ..caller });
            shaped.extend(results.remove(&index));
        }
    }
    shaped
}

/// A message, and the results of its calls, each with the index of its call.
struct Answered {
    message: Message,
    results: Vec<(usize, Message)>,
}

/// The messages that are not results. A result that answers no call becomes the user's, in tags that say what it is.
fn answered(messages: Vec<Message>) -> Vec<Answered> {
    let (mut all, mut open_calls) = (Vec::<Answered>::new(), OpenCalls::default());
    let mut previous_role = Role::User;
    for mut message in messages {
        let begins_reply = message.role == Role::Assistant && previous_role != Role::Assistant;
        previous_role = message.role;
        if message.role != Role::Tool {
            open_calls.add(all.len(), &message, begins_reply);
            all.push(Answered { message, results: Vec::new() });
        } else if let Some((caller, call)) = open_calls.answer(message.tool_call_id.as_deref()) {
            // What the assistant said while it waited belongs with its calls, and not after their results.
            let is_next = all.len() == caller + 2;
            if let Some(remark) = all.pop_if(|it| is_next && is_only_speech(&it.message)) {
                add(&mut all[caller].message, remark.message);
            }
            message.tool_call_id = Some(all[caller].message.tool_calls[call].id.clone());
            all[caller].results.push((call, message));
        } else {
            let message = Message::new(Role::User, tagged_result(&message.content));
            all.push(Answered { message, results: Vec::new() });
        }
    }
    all
}

/// The calls that have no result yet. Each is known by the index of its message, and its index in that.
#[derive(Default)]
struct OpenCalls {
    by_id: HashMap<String, VecDeque<(usize, usize)>>,
    /// The ids of the latest reply's calls, in order.
    latest: VecDeque<String>,
    /// The index of that reply's first message.
    latest_start: usize,
}

impl OpenCalls {
    fn add(&mut self, index: usize, message: &Message, begins_reply: bool) {
        if begins_reply && !message.tool_calls.is_empty() {
            (self.latest, self.latest_start) = (VecDeque::new(), index);
        }
        for (call, id) in message.tool_calls.iter().map(|it| &it.id).enumerate() {
            let calls = self.by_id.entry(id.clone()).or_default();
            // Some clients use the same ids in every reply.
            if calls.back().is_some_and(|&(earlier, _)| earlier < self.latest_start) {
                calls.clear();
            }
            calls.push_back((index, call));
            self.latest.push_back(id.clone());
        }
    }

    /// The call that a result answers. One that names no call answers the next of the latest reply's.
    fn answer(&mut self, id: Option<&str>) -> Option<(usize, usize)> {
        let mut with_id = |id: &str| self.by_id.get_mut(id)?.pop_front();
        match id {
            Some(id) => with_id(id),
            None => std::iter::from_fn(|| self.latest.pop_front()).find_map(|id| with_id(&id)),
        }
    }
}

fn joined(mut first: Message, second: Message) -> Message {
    add(&mut first, second);
    first
}

/// Adds `next` to the end of `message`, which keeps its name only if both have that name.
fn add(message: &mut Message, next: Message) {
    if !message.content.is_empty() && !next.content.is_empty() {
        message.content += "\n\n";
    }
    message.content += &next.content;
    message.add_reasoning(next.reasoning);
    message.tool_calls.extend(next.tool_calls);
    message.name.take_if(|name| Some(&*name) != next.name.as_ref());
}

/// Whether it is the assistant's, and has no calls.
fn is_only_speech(message: &Message) -> bool {
    message.role == Role::Assistant && message.tool_calls.is_empty()
}

fn is_system(message: &Message) -> bool {
    message.role == Role::System
}

pub(crate) fn is_blank(message: &Message) -> bool {
    message.content.trim().is_empty()
}
