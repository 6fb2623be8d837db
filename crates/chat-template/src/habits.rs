//! What a template does with system messages, efforts and tags, as sample chats show when it is loaded.

use model::{Dialect, EFFORTS, Message, PromptOptions, Role, ToolCall};

use crate::{ChatTemplate, Error, Piece, outline, spell};

/// The texts of the samples. No template contains them.
const RULES: &str = "sample rules";
const QUESTION: &str = "sample question";
const REPLY: &str = "sample reply";
const FUNCTION: &str = "sample_function";
const ARGUMENT: &str = "sample argument";

/// What a template does with a system message.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum SystemPlace {
    /// The model can tell it from anything that a user writes.
    #[default]
    Own,
    /// The template writes it as a question, or at the start of one.
    InQuestion,
    /// The template refuses it, leaves it out or takes it for the assistant's.
    None,
}

#[derive(Default)]
pub(crate) struct Habits {
    pub(crate) system_place: SystemPlace,
    /// It writes a later system message as one.
    pub(crate) shows_later_system: bool,
    /// It writes only the calls of a message that has text too.
    pub(crate) drops_text_beside_calls: bool,
    /// The efforts that it accepts, or none if it reads no effort.
    efforts: Vec<&'static str>,
}

impl Habits {
    /// The nearest effort that the template accepts, or the higher of two. Only `none` can become `none`.
    pub(crate) fn nearest_effort<'a>(&self, effort: &'a str) -> &'a str {
        let rank = |effort: &str| EFFORTS.iter().position(|it| *it == effort);
        let Some(wanted) = rank(effort) else { return effort };
        let candidates = self.efforts.iter().rev().filter(|&&it| it != "none" || it == effort);
        let nearest = candidates.min_by_key(|it| rank(it).map(|rank| rank.abs_diff(wanted)));
        nearest.copied().unwrap_or(effort)
    }
}

impl ChatTemplate {
    pub(crate) fn learn_habits(&self, source: &str) -> Result<Habits, Error> {
        let earlier = [Message::new(Role::User, QUESTION), sample_reply()];
        let round = self.sample_round()?.map(|prompt| spell(&prompt));
        Ok(Habits {
            system_place: self.system_place_after(&[])?,
            shows_later_system: self.system_place_after(&earlier)? == SystemPlace::Own,
            drops_text_beside_calls: round.is_some_and(|it| !it.contains(REPLY)),
            efforts: self.learn_efforts(source)?,
        })
    }

    /// The texts, apart from control tokens, in which the template's tags can be found: all of them, and
    /// those that stand between one message and the next.
    pub(crate) fn sample_texts(&self) -> Result<[String; 2], Error> {
        let text = |prompt: Option<Vec<Piece>>| {
            let texts = prompt.iter().flatten().filter(|it| matches!(it, Piece::Text(_)));
            Vec::from_iter(texts.map(Piece::spelling)).join("\n")
        };
        let (rules, question) =
            (Message::new(Role::System, RULES), Message::new(Role::User, QUESTION));
        let chat = [rules, question.clone(), sample_reply(), question];
        let turns = match self.sample(&chat)? {
            None => text(self.sample(&chat[1..])?),
            prompt => text(prompt),
        };
        let round = text(self.sample_round()?);
        let after_call = round.rsplit_once(ARGUMENT).map_or(&*round, |(_, after)| after);
        Ok([[&*turns, &round].join("\n"), [&*turns, after_call].join("\n")])
    }

    /// What it does with a system message that comes between `earlier` and a question.
    fn system_place_after(&self, earlier: &[Message]) -> Result<SystemPlace, Error> {
        let question = |text: &str| Message::new(Role::User, text);
        let spoken_by = |role| {
            self.sample(&[earlier, &[Message::new(role, RULES), question(QUESTION)]].concat())
        };
        let prompt = spoken_by(Role::System)?;
        let joined = [earlier, &[question(&[RULES, QUESTION].join("\n\n"))]].concat();
        Ok(if !prompt.as_ref().is_some_and(|prompt| spell(prompt).contains(RULES)) {
            SystemPlace::None
        } else if prompt == spoken_by(Role::User)? || prompt == self.sample(&joined)? {
            SystemPlace::InQuestion
        } else if prompt == spoken_by(Role::Assistant)? {
            SystemPlace::None
        } else {
            SystemPlace::Own
        })
    }

    fn learn_efforts(&self, source: &str) -> Result<Vec<&'static str>, Error> {
        // Harmony's template writes any effort into the prompt, but the model knows only these.
        if self.dialect == Dialect::Harmony {
            return Ok(vec!["low", "medium", "high"]);
        }
        let mut accepted = Vec::new();
        for effort in EFFORTS.into_iter().filter(|_| source.contains("reasoning_effort")) {
            let options = PromptOptions { reasoning_effort: Some(effort), ..Default::default() };
            let prompt = self.sample_with(&[Message::new(Role::User, QUESTION)], &options)?;
            accepted.extend(prompt.map(|_| effort));
        }
        Ok(accepted)
    }

    /// A question, a reply with a call, and its result.
    fn sample_round(&self) -> Result<Option<Vec<Piece>>, Error> {
        let (id, arguments) = (String::from("sample123"), format!(r#"{{"key": "{ARGUMENT}"}}"#));
        let tool_calls = vec![ToolCall { id: id.clone(), name: FUNCTION.into(), arguments }];
        let chat = [
            Message::new(Role::User, QUESTION),
            Message { tool_calls, ..sample_reply() },
            Message { tool_call_id: Some(id), ..Message::new(Role::Tool, "sample result") },
        ];
        let tools = &[outline::tool(FUNCTION.into())];
        self.sample_with(&chat, &PromptOptions { tools, ..Default::default() })
    }

    fn sample(&self, chat: &[Message]) -> Result<Option<Vec<Piece>>, Error> {
        self.sample_with(chat, &PromptOptions::default())
    }

    /// `None` if the template refuses the chat or breaks on it, which need not keep it from serving others.
    fn sample_with(
        &self,
        chat: &[Message],
        options: &PromptOptions,
    ) -> Result<Option<Vec<Piece>>, Error> {
        match self.try_render(chat, options, true) {
            Err(Error::Broken(_)) => Ok(None),
            prompt => prompt,
        }
    }
}

fn sample_reply() -> Message {
    Message::new(Role::Assistant, REPLY)
}
