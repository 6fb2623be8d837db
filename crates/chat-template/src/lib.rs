//! The Jinja template with which a model's file says how to write a chat.

use minijinja::{Environment, ErrorKind, Value, context};
use model::{Message, Role};

const NAME: &str = "chat";

pub(crate) struct Template(Environment<'static>);

impl Template {
    /// `begin` and `end` spell the tokens that open and close a text.
    pub(crate) fn new(
        source: String,
        begin: String,
        end: String,
    ) -> Result<Self, minijinja::Error> {
        // Templates are written for the Python library `transformers`, and these are its settings.
        let mut environment = Environment::new();
        environment.set_trim_blocks(true);
        environment.set_lstrip_blocks(true);
        environment
            .set_unknown_method_callback(minijinja_contrib::pycompat::unknown_method_callback);
        environment.add_function("raise_exception", |reason: String| {
            Err::<(), _>(minijinja::Error::new(ErrorKind::InvalidOperation, reason))
        });
        environment.add_global("bos_token", begin);
        environment.add_global("eos_token", end);
        environment.add_template_owned(NAME, source)?;
        let template = Self(environment);
        template.try_render(&[Message { role: Role::User, content: "Hello".into() }])?;
        Ok(template)
    }

    /// The chat as the model expects it, up to where the reply begins.
    ///
    /// Some templates refuse a system message, or two turns by one speaker. They are given the whole
    /// chat as one question instead.
    pub(crate) fn render(&self, messages: &[Message]) -> String {
        self.try_render(messages).unwrap_or_else(|_| {
            let turns: Vec<&str> = messages.iter().map(|message| &*message.content).collect();
            let question = [Message { role: Role::User, content: turns.join("\n\n") }];
            self.try_render(&question).unwrap_or_else(|_| question[0].content.clone())
        })
    }

    fn try_render(&self, messages: &[Message]) -> Result<String, minijinja::Error> {
        let turn = |Message { role, content }: &Message| {
            let role = match role {
                Role::System => "system",
                Role::User => "user",
                Role::Assistant => "assistant",
            };
            context! { role, content }
        };
        let messages: Vec<Value> = messages.iter().map(turn).collect();
        self.0.get_template(NAME)?.render(context! { messages, add_generation_prompt => true })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chat_that_the_template_refuses_becomes_one_question() {
        let source = "{% for it in messages %}{% if it.role == 'system' %}\
            {{ raise_exception('no') }}{% endif %}{{ bos_token + it.content.strip() }}{% endfor %}";
        let template = Template::new(source.into(), "<s>".into(), "</s>".into()).unwrap();
        let say = |role, content: &str| Message { role, content: content.into() };
        assert_eq!(template.render(&[say(Role::User, " a "), say(Role::User, "b")]), "<s>a<s>b");
        assert_eq!(template.render(&[say(Role::System, "a"), say(Role::User, "b")]), "<s>a\n\nb");
    }
}
