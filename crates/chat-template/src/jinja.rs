//! Running a template. A template is a program from a model file, and its input comes from a caller,
//! so it is parsed and rendered only in the sandbox.

use std::sync::LazyLock;
use std::time::Duration;

use jiff::civil::Date;
use minijinja::value::ValueKind;
use minijinja::{Environment, ErrorKind, Value};
use model::PromptOptions;
use regex::Regex;
use sandbox::{Limits, Pool, Service, Stopped};
use serde::{Deserialize, Serialize};

use crate::long_numbers::LongNumbers;
use crate::{Error, python};

const NAME: &str = "chat";
/// The most that parsing a template, or rendering one chat, may cost. An ordinary chat takes under a
/// millisecond.
const LIMITS: Limits = Limits::new(Duration::from_millis(500), 32 << 20);
/// Bounds the time that tokenizing the prompt takes. It is many times the text of the longest context.
const MAX_PROMPT_BYTES: usize = 4 << 20;
/// The same limits for a rendering that must be quick.
const QUICK_LIMITS: Limits = Limits::new(Duration::from_millis(20), 2 << 20);
const QUICK_PROMPT_BYTES: usize = 128 << 10;
/// The longest error message that is kept from a template. It may be shown to the caller, or
/// written to the log.
const MAX_REASON_BYTES: usize = 200;

/// A template's source, and the values that are the same for every chat.
#[derive(Serialize, Deserialize)]
pub struct Program {
    pub(crate) source: String,
    pub(crate) bos_token: String,
    pub(crate) eos_token: String,
}

/// Renders one [`Program`], in as many worker processes as there are calls at once.
pub(crate) struct Jinja(Pool<Renderer>);

impl Jinja {
    pub(crate) fn new(program: Program) -> Self {
        // The pool needs no budget and no accounts, since a server renders few chats at once.
        Self(Pool::new(program, LIMITS, usize::MAX))
    }

    pub(crate) fn render(
        &self,
        variables: &serde_json::Value,
        numbers: &LongNumbers,
        options: &PromptOptions,
    ) -> Result<String, Error> {
        let is_limited = options.must_be_quick;
        let limits = if is_limited { QUICK_LIMITS } else { LIMITS };
        let call =
            || self.0.call(0, (variables.to_string(), numbers.clone(), options.date.0), limits);
        // Try once more if the worker was unavailable. It may have been killed while it was idle,
        // and the next call starts a new process.
        let answer = match call() {
            Err(Stopped::Unavailable(_)) => call(),
            answer => answer,
        };
        match answer {
            Err(Stopped::OutOfTime | Stopped::OutOfMemory) if is_limited => Err(Error::Slow),
            Ok(Ok(prompt)) if is_limited && prompt.len() > QUICK_PROMPT_BYTES => Err(Error::Slow),
            answer => answer?.map_err(Error::Refused),
        }
    }
}

/// The service that renders chats. A program that loads models lists it in its call to `sandbox::init`.
#[derive(Clone)]
pub struct Renderer(Result<Environment<'static>, String>);

impl Service for Renderer {
    const NAME: &str = "chat template";
    type Setup = Program;
    /// The template's variables as JSON, their long numbers, and the date that `strftime_now` gives.
    type Request = (String, LongNumbers, Date);
    type Response = Result<String, String>;

    fn new(program: &Program) -> Self {
        Self(environment(program).map_err(reason))
    }

    fn handle(&mut self, (variables, numbers, date): Self::Request) -> Self::Response {
        let environment = self.0.as_mut().map_err(|reason| reason.clone())?;
        environment.add_function("strftime_now", move |format: &str| {
            jiff::fmt::strtime::format(format, date.at(0, 0, 0, 0)).map_err(invalid)
        });
        let variables: Value = serde_json::from_str(&variables).map_err(reason)?;
        let template = environment.get_template(NAME).map_err(reason)?;
        let prompt = numbers.restore(template.render(variables).map_err(reason)?);
        if prompt.len() > MAX_PROMPT_BYTES {
            return Err(format!("the prompt would be longer than {MAX_PROMPT_BYTES} bytes"));
        }
        Ok(prompt)
    }
}

/// Templates are written for the Python library `transformers`, and this imitates its environment.
fn environment(program: &Program) -> Result<Environment<'static>, minijinja::Error> {
    let mut environment = Environment::new();
    environment.set_trim_blocks(true);
    environment.set_lstrip_blocks(true);
    environment.set_unknown_method_callback(minijinja_contrib::pycompat::unknown_method_callback);
    environment.set_formatter(|out, _, value| Ok(out.write_str(&python::str(value))?));
    environment.add_function("raise_exception", |reason: String| Err::<(), _>(invalid(reason)));
    environment.add_filter("tojson", python::tojson);
    environment.add_filter("string", python::str);
    // Make these tests behave as Jinja's do. minijinja's own take `none` to be iterable, and a
    // string or a dictionary not to be a sequence.
    let has_items = |value: &Value| {
        use ValueKind::{Iterable, Map, Seq, String, Undefined};
        matches!(value.kind(), Iterable | Map | Seq | String | Undefined)
    };
    environment.add_test("iterable", has_items);
    environment.add_test("sequence", has_items);
    environment.add_global("bos_token", &program.bos_token);
    environment.add_global("eos_token", &program.eos_token);
    environment.add_template_owned(NAME, without_generation_tags(&program.source))?;
    Ok(environment)
}

/// A `{% generation %}` block shows a trainer which text is the assistant's. It renders its body in a
/// scope of its own, which is just what `{% with %}` does.
fn without_generation_tags(source: &str) -> String {
    static TAG: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(\{%[-+]?\s*(?:end)?)generation(\s*[-+]?%\})").expect("it is valid")
    });
    TAG.replace_all(source, "${1}with${2}").into_owned()
}

fn invalid(reason: impl ToString) -> minijinja::Error {
    minijinja::Error::new(ErrorKind::InvalidOperation, reason.to_string())
}

fn reason(error: impl ToString) -> String {
    let mut reason = error.to_string();
    reason.truncate(reason.floor_char_boundary(MAX_REASON_BYTES));
    reason
}
