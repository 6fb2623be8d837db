//! Renders a chat with a real model's Jinja template. Every backend for GGUF files uses this.

use aho_corasick::AhoCorasick;
pub use minijinja::Error;
use minijinja::{Environment, ErrorKind, Value, context};
use model::{Message, Role};

const NAME: &str = "chat";
const ZERO_WIDTH_SPACE: char = '\u{200b}';

/// How a vocabulary spells the tokens that only a template may write.
pub struct ControlTokens {
    /// The token that begins a text.
    pub bos: String,
    /// The token that ends one.
    pub eos: String,
    /// Every control token.
    pub all: Vec<String>,
}

/// A chat template that has been parsed and tried once.
pub struct ChatTemplate {
    environment: Environment<'static>,
    /// Finds the spellings of control tokens.
    controls: AhoCorasick,
}

impl ChatTemplate {
    /// Fails if `source` cannot render a chat of one question.
    pub fn new(source: String, controls: ControlTokens) -> Result<Self, Error> {
        // Templates are written for the Python library `transformers`, and these are its settings.
        let mut environment = Environment::new();
        environment.set_trim_blocks(true);
        environment.set_lstrip_blocks(true);
        environment
            .set_unknown_method_callback(minijinja_contrib::pycompat::unknown_method_callback);
        environment.add_function("raise_exception", |reason: String| {
            Err::<(), _>(Error::new(ErrorKind::InvalidOperation, reason))
        });
        environment.add_global("bos_token", controls.bos);
        environment.add_global("eos_token", controls.eos);
        environment.add_template_owned(NAME, source)?;
        let controls = AhoCorasick::new(controls.all.iter().filter(|it| it.chars().count() > 1))
            .expect("a vocabulary has few control tokens");
        let template = Self { environment, controls };
        template.try_render(&[Message { role: Role::User, content: "Hello".into() }])?;
        Ok(template)
    }

    /// The chat as the model expects it, up to where the reply begins.
    ///
    /// Some templates refuse a system message, or two turns by one speaker. They are given the whole
    /// chat as one question instead.
    pub fn render(&self, messages: &[Message]) -> String {
        let escape = |it: &Message| Message { role: it.role, content: self.escape(&it.content) };
        let messages: Vec<Message> = messages.iter().map(escape).collect();
        self.try_render(&messages).unwrap_or_else(|_| {
            let turns: Vec<&str> = messages.iter().map(|message| &*message.content).collect();
            let question = [Message { role: Role::User, content: turns.join("\n\n") }];
            self.try_render(&question).unwrap_or_else(|_| question[0].content.clone())
        })
    }

    /// Breaks up whatever spells a control token, so that no message can forge another's turn.
    fn escape(&self, text: &str) -> String {
        let mut escaped = String::new();
        self.controls.replace_all_with(text, &mut escaped, |_, spelling, escaped| {
            let mut characters = spelling.chars();
            escaped
                .extend(characters.next().into_iter().chain([ZERO_WIDTH_SPACE]).chain(characters));
            true
        });
        escaped
    }

    fn try_render(&self, messages: &[Message]) -> Result<String, Error> {
        let turn = |Message { role, content }: &Message| {
            let role = match role {
                Role::System => "system",
                Role::User => "user",
                Role::Assistant => "assistant",
            };
            context! { role, content }
        };
        let messages: Vec<Value> = messages.iter().map(turn).collect();
        self.environment
            .get_template(NAME)?
            .render(context! { messages, add_generation_prompt => true })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chat_that_the_template_refuses_becomes_one_question() {
        let source = "{% for it in messages %}{% if it.role == 'system' %}\
            {{ raise_exception('no') }}{% endif %}{{ bos_token + it.content.strip() }}{% endfor %}";
        let controls = ControlTokens { bos: "<s>".into(), eos: "</s>".into(), all: Vec::new() };
        let template = ChatTemplate::new(source.into(), controls).unwrap();
        let say = |role, content: &str| Message { role, content: content.into() };
        assert_eq!(template.render(&[say(Role::User, " a "), say(Role::User, "b")]), "<s>a<s>b");
        assert_eq!(template.render(&[say(Role::System, "a"), say(Role::User, "b")]), "<s>a\n\nb");
    }
}
