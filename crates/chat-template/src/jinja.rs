//! Running a template. A template is a program from a model file, and its input comes from a caller,
//! so it is parsed and rendered only in the sandbox.

use std::error::Error as _;
use std::iter::successors;
use std::sync::LazyLock;
use std::time::Duration;

use jiff::civil::Date;
use minijinja::syntax::SyntaxConfig;
use minijinja::{Environment, ErrorKind, Value};
use regex::Regex;
use sandbox::{Limits, Pool, Service, Stopped};
use serde::{Deserialize, Serialize};

use crate::control_tokens::SpareMarks;
use crate::long_numbers::LongNumbers;
use crate::{Error, python};

const NAME: &str = "chat";
/// The template without the corrections of [`python::rewrite`], for the samples of a model's id.
const AS_WRITTEN: &str = "chat, as written";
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

/// A template's source, with its control tokens marked.
#[derive(Clone, Serialize, Deserialize)]
pub struct Program {
    pub(crate) source: String,
}

/// What a template is to render.
#[derive(Clone, Serialize, Deserialize)]
pub struct Rendering {
    /// The template's variables, as JSON.
    pub(crate) variables: String,
    pub(crate) numbers: LongNumbers,
    pub(crate) spare_marks: Option<SpareMarks>,
    /// What `strftime_now` gives.
    pub(crate) date: Date,
    /// See [`model::PromptOptions::is_sample`].
    pub(crate) is_sample: bool,
}

/// Why a template gave no prompt.
#[derive(Clone, Serialize, Deserialize)]
pub enum Failure {
    /// It called `raise_exception`.
    Refused(String),
    /// Anything else went wrong.
    Broken(String),
}

impl From<minijinja::Error> for Failure {
    fn from(error: minijinja::Error) -> Self {
        let mut causes = successors(error.source(), |&cause| cause.source());
        match causes.find_map(|cause| cause.downcast_ref::<Raised>()) {
            Some(raised) => Self::Refused(reason(raised)),
            None => Self::Broken(reason(error)),
        }
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Refused(reason) => Self::Refused(reason),
            Failure::Broken(reason) => Self::Broken(reason),
        }
    }
}

/// The cause of an error that a template has raised on purpose.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Raised(String);

/// Renders one [`Program`], in as many worker processes as there are calls at once.
pub(crate) struct Jinja(Pool<Renderer>);

impl Jinja {
    pub(crate) fn new(program: Program) -> Self {
        // The pool needs no budget and no accounts, since a server renders few chats at once.
        Self(Pool::new(program, LIMITS, usize::MAX))
    }

    pub(crate) fn render(&self, rendering: &Rendering, is_limited: bool) -> Result<String, Error> {
        let limits = if is_limited { QUICK_LIMITS } else { LIMITS };
        let call = || self.0.call(0, rendering.clone(), limits);
        // Try once more if the worker was unavailable. It may have been killed while it was idle,
        // and the next call starts a new process.
        let answer = match call() {
            Err(Stopped::Unavailable(_)) => call(),
            answer => answer,
        };
        match answer {
            Err(Stopped::OutOfTime | Stopped::OutOfMemory) if is_limited => Err(Error::Slow),
            Ok(Ok(prompt)) if is_limited && prompt.len() > QUICK_PROMPT_BYTES => Err(Error::Slow),
            answer => Ok(answer??),
        }
    }
}

/// The service that renders chats. A program that loads models lists it in its call to `sandbox::init`.
#[derive(Clone)]
pub struct Renderer {
    program: Program,
    environment: Result<Environment<'static>, Failure>,
}

impl Service for Renderer {
    const NAME: &str = "chat template";
    type Setup = Program;
    type Request = Rendering;
    type Response = Result<String, Failure>;

    fn new(program: &Program) -> Self {
        Self { program: program.clone(), environment: environment(program) }
    }

    fn handle(&mut self, rendering: Rendering) -> Self::Response {
        let Rendering { variables, numbers, spare_marks, date, is_sample } = rendering;
        let mut with_spare_marks = spare_marks.map(|it| environment(&self.program.marked_by(it)));
        let environment = with_spare_marks.as_mut().unwrap_or(&mut self.environment);
        let environment = environment.as_mut().map_err(|failure| failure.clone())?;
        environment.add_function("strftime_now", move |format: &str| {
            jiff::fmt::strtime::format(format, date.at(0, 0, 0, 0)).map_err(invalid)
        });
        let variables: Value = serde_json::from_str(&variables).map_err(invalid)?;
        let render = |name| environment.get_template(name)?.render(variables.clone());
        // A template that fails as it is written has no id from an earlier release to keep.
        let as_written = is_sample.then(|| render(AS_WRITTEN).ok()).flatten();
        let prompt = numbers.restore(as_written.map_or_else(|| render(NAME), Ok)?);
        if prompt.len() > MAX_PROMPT_BYTES {
            let reason = format!("the prompt would be longer than {MAX_PROMPT_BYTES} bytes");
            return Err(Failure::Broken(reason));
        }
        Ok(prompt)
    }
}

impl Program {
    fn marked_by(&self, spare: SpareMarks) -> Self {
        Self { source: spare.swap(&self.source) }
    }
}

/// Templates are written for the Python library `transformers`, and this imitates its environment.
fn environment(program: &Program) -> Result<Environment<'static>, Failure> {
    let mut environment = Environment::new();
    let syntax = SyntaxConfig::builder().trim_blocks(true).lstrip_blocks(true).build()?;
    environment.set_syntax(syntax.clone());
    python::imitate(&mut environment);
    environment.add_function("raise_exception", |reason: &Value| {
        Err::<(), _>(invalid("it raised an exception").with_source(Raised(reason.to_string())))
    });
    // Jinja2 reads every kind of line end as a line feed.
    let source = program.source.replace("\r\n", "\n").replace('\r', "\n");
    let source = without_generation_tags(&source);
    environment.add_template_owned(NAME, python::rewrite(&source, NAME, &syntax)?)?;
    environment.add_template_owned(AS_WRITTEN, source)?;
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
