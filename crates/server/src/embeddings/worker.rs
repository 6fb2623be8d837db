//! A process that embeds one text at a time, and the gateway's end of it.
//!
//! Each message is a line of JSON. The process first sends the embedding of a trial text, and then
//! answers each text that it is sent. It exits when its input is closed.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Error, Result};
use embedding::Encoder;
use model::Embedding;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

/// What the process sends: an embedding, or why there is none.
type Answer = Result<Embedding, String>;

/// The arguments of `draftmesh embedding-worker`.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    folder: PathBuf,
}

/// Starts its process whenever it needs one.
pub(crate) struct Worker {
    folder: PathBuf,
    process: Option<Process>,
}

struct Process {
    child: Child,
    answers: Lines<BufReader<ChildStdout>>,
}

/// What the process runs.
pub(crate) fn main(Arguments { folder }: Arguments) -> Result<()> {
    let send = |embedding: Result<Embedding>| {
        let answer: Answer = embedding.map_err(|error| format!("{error:#}"));
        anyhow::Ok(writeln!(io::stdout(), "{}", serde_json::to_string(&answer)?)?)
    };
    let encoder = match Encoder::load(&folder) {
        Ok(encoder) => encoder,
        Err(error) => return send(Err(error)),
    };
    embedding::on_own_thread(|| {
        // A gateway that is starting waits for the trial, so a busy machine must not starve that.
        send(encoder.embed("trial"))?;
        sandbox::run_only_when_idle();
        let mut lines = io::stdin().lines();
        lines.try_for_each(|line| send(encoder.embed(&serde_json::from_str::<String>(&line?)?)))
    })
}

impl Worker {
    /// Also returns the length of the model's vectors.
    pub(super) async fn start(folder: PathBuf) -> Result<(Self, usize)> {
        let (process, trial) = Process::start(&folder).await?;
        Ok((Self { folder, process: Some(process) }, trial.vector.len()))
    }

    /// A worker for the same model, which takes no memory until its first text.
    pub(super) fn another(&self) -> Self {
        Self { folder: self.folder.clone(), process: None }
    }

    /// After any failure, the next call starts a new process.
    pub(super) async fn embed(&mut self, text: &str) -> Result<Embedding> {
        let mut process = match self.process.take() {
            Some(process) => process,
            None => Process::start(&self.folder).await?.0,
        };
        let input = process.child.stdin.as_mut().expect("it is piped");
        input.write_all((serde_json::to_string(text)? + "\n").as_bytes()).await?;
        let embedding = process.answer().await?;
        self.process = Some(process);
        Ok(embedding)
    }
}

impl Process {
    async fn start(folder: &Path) -> Result<(Self, Embedding)> {
        let mut command = Command::new(sandbox::this_program()?);
        command.arg0("draftmesh").args(["embedding-worker", "--"]).arg(folder);
        // The gateway's environment may hold keys. Without this variable, candle would use every core.
        command.env_clear().env("RAYON_NUM_THREADS", "1");
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        // A library's panic may quote the text, which must not reach the log.
        let mut child = command.stderr(Stdio::null()).spawn()?;
        let answers = BufReader::new(child.stdout.take().expect("it is piped")).lines();
        let mut process = Self { child, answers };
        let trial = process.answer().await?;
        Ok((process, trial))
    }

    async fn answer(&mut self) -> Result<Embedding> {
        let line = self.answers.next_line().await?.context("its process crashed or was killed")?;
        serde_json::from_str::<Answer>(&line)?.map_err(Error::msg)
    }
}
