//! A process that embeds one text at a time, or scores one pair, and the gateway's end of it.
//!
//! Each message is a line of JSON. The process first describes the model that it has loaded, and then
//! answers each text that it is sent. It exits when its input is closed.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, ensure};
use cpu_time::ThreadTime;
use embedding::{CrossEncoder, Encoder};
use gateway::EncoderSummary;
use model::Embedding;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::from_str;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

use super::Purpose;

/// A worker slows down by up to this factor while others want its core. See journal/embeddings.md.
const BACKOFF: u32 = 10;

/// The arguments of `draftmesh embedding-worker`.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    model: PathBuf,
    #[arg(long, default_value = "embedding")]
    purpose: Purpose,
    /// Only download the model and check that it works, as `draftmesh up` does before it starts
    #[arg(long)]
    check: bool,
}

/// Starts its process whenever it needs one.
pub(crate) struct Worker {
    purpose: Purpose,
    pub(super) folder: PathBuf,
    pub(super) summary: EncoderSummary,
    process: Option<Process>,
}

struct Process {
    child: Child,
    answers: Lines<BufReader<ChildStdout>>,
}

/// A model that has been loaded, which answers a line of JSON.
type Answerer = Box<dyn Fn(&str) -> Result<Embedding> + Send + Sync>;

/// What the process runs.
pub(crate) fn main(Arguments { model, purpose, check }: Arguments) -> Result<()> {
    if check {
        let loaded = super::fetch(&model).and_then(|folder| load(purpose, &folder));
        return loaded.map(drop).with_context(|| purpose.cannot_use(&model));
    }
    let (answer, summary) = match load(purpose, &model) {
        Ok(loaded) => loaded,
        Err(error) => return send::<()>(Err(error)),
    };
    send(Ok(summary))?;
    embedding::on_own_thread(|| {
        sandbox::run_only_when_idle();
        for line in io::stdin().lines() {
            let (began, cpu) = (Instant::now(), ThreadTime::now());
            let embedding = answer(&line?);
            let pause = pause_after(cpu.elapsed(), began.elapsed());
            send(embedding)?;
            thread::sleep(pause);
        }
        Ok(())
    })
}

fn load(purpose: Purpose, folder: &Path) -> Result<(Answerer, EncoderSummary)> {
    let (answer, trial): (Answerer, _) = match purpose {
        Purpose::Embedding => {
            let encoder = Encoder::load(folder)?;
            (Box::new(move |line| encoder.embed(&from_str::<String>(line)?)), r#""trial""#)
        }
        Purpose::Rerank => {
            let encoder = CrossEncoder::load(folder)?;
            let score = move |line: &str| {
                let (query, document): (String, String) = from_str(line)?;
                encoder.score(&query, &document)
            };
            (Box::new(score), r#"["trial", "trial"]"#)
        }
    };
    let dimensions = answer(trial)?.vector.len();
    let digest = embedding::digest(folder)?;
    let reported_digest = embedding::reported_digest(folder)?;
    Ok((answer, EncoderSummary { dimensions, digest, reported_digest }))
}

fn send<T: Serialize>(answer: Result<T>) -> Result<()> {
    let answer = answer.map_err(|error| format!("{error:#}"));
    Ok(writeln!(io::stdout(), "{}", serde_json::to_string(&answer)?)?)
}

/// How long to rest after a text that took `cpu` time within `wall` time.
///
/// Idle priority is not enough beside an anchor, whose threads yield their cores while they wait for
/// each other. Having had to wait shows that the core is wanted, and the worker then takes only a
/// small part of it. On a free core it does not rest.
fn pause_after(cpu: Duration, wall: Duration) -> Duration {
    (wall.saturating_sub(cpu) * BACKOFF).min((cpu * BACKOFF).saturating_sub(wall))
}

impl Worker {
    pub(super) async fn start(purpose: Purpose, folder: PathBuf) -> Result<Self> {
        let (process, summary) = Process::start(purpose, &folder).await?;
        Ok(Self { purpose, folder, summary, process: Some(process) })
    }

    /// A worker for the same model, which takes no memory until its first text.
    pub(super) fn another(&self) -> Self {
        Self { folder: self.folder.clone(), process: None, ..*self }
    }

    /// After any failure, the next call starts a new process.
    pub(super) async fn embed(&mut self, text: &impl Serialize) -> Result<Embedding> {
        let mut process = match self.process.take() {
            Some(process) => process,
            None => {
                let (process, summary) = Process::start(self.purpose, &self.folder).await?;
                ensure!(
                    summary.digest == self.summary.digest,
                    "the model's files have changed since the gateway started"
                );
                process
            }
        };
        let input = process.child.stdin.as_mut().expect("it is piped");
        input.write_all((serde_json::to_string(text)? + "\n").as_bytes()).await?;
        let embedding = process.answer().await?;
        self.process = Some(process);
        Ok(embedding)
    }
}

impl Process {
    async fn start(purpose: Purpose, folder: &Path) -> Result<(Self, EncoderSummary)> {
        let mut command = Command::new(sandbox::this_program()?);
        command
            .arg0("draftmesh")
            .args(["embedding-worker", "--purpose", purpose.name(), "--"])
            .arg(folder);
        // The gateway's environment may hold keys. Without this variable, candle would use every core.
        command.env_clear().env("RAYON_NUM_THREADS", "1");
        // Otherwise glibc returns each large tensor to the kernel, and a long text takes 1.6 times as long.
        for setting in ["MALLOC_MMAP_THRESHOLD_", "MALLOC_TOP_PAD_"] {
            command.env(setting, (32 << 20).to_string());
        }
        command.env("MALLOC_TRIM_THRESHOLD_", (256 << 20).to_string());
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        // A library's panic may quote the text, which must not reach the log.
        let mut child = command.stderr(Stdio::null()).spawn()?;
        let answers = BufReader::new(child.stdout.take().expect("it is piped")).lines();
        let mut process = Self { child, answers };
        let summary = process.answer().await?;
        Ok((process, summary))
    }

    async fn answer<T: DeserializeOwned>(&mut self) -> Result<T> {
        let line = self.answers.next_line().await?.context("its process crashed or was killed")?;
        from_str::<Result<T, String>>(&line)?.map_err(Error::msg)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_rests_if_it_shared_its_core_but_not_if_it_was_alone_or_starved() {
        let seconds = Duration::from_secs;
        let pauses = [1, 2, 50].map(|wall| pause_after(seconds(1), seconds(wall)));
        assert_eq!(pauses, [0, 8, 0].map(seconds));
    }
}
