//! A node's process, which never outlives whoever started it.

use std::fs::{self, OpenOptions};
use std::io::{self, PipeWriter, Write};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result};
use cli::shared_memory;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::process::{Child, Command};
use tokio::sync::watch;

use super::Node;

const LOG_LINES_SHOWN: usize = 12;

/// A small process that leads the nodes' process group. When its standard input closes, it deletes
/// the files that were named there, and kills the group.
///
/// Only this process holds the other end of that pipe, so the kernel closes it however this
/// process dies, even by a signal that it cannot catch.
pub(super) struct Watchdog {
    group: i32,
    input: PipeWriter,
    _shell: Child,
}

impl Watchdog {
    pub(super) fn start() -> Result<Self> {
        // Ignore SIGHUP, which the kernel sends to an orphaned group that has a paused member.
        let script = r#"trap '' HUP
            while read -r file; do set -- "$@" "$file"; done
            rm -f -- "$@"
            kill -s KILL 0"#;
        let (reader, input) = io::pipe()?;
        let shell = Command::new("sh")
            .args(["-c", script])
            .process_group(0)
            .stdin(reader)
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .context("cannot run sh")?;
        Ok(Self { group: shell.id().context("sh exited at once")? as i32, input, _shell: shell })
    }
}

#[derive(Clone)]
pub(super) struct Process {
    name: String,
    pid: u32,
    log: PathBuf,
    /// How long the log was when it started. Earlier processes wrote that part.
    log_start: usize,
    /// How it ended, once it has.
    exit: watch::Receiver<Option<String>>,
}

impl Process {
    pub(super) fn start(node: &Node, watchdog: &Watchdog) -> Result<Self> {
        if let Some(data) = &node.data {
            // An anchor that is killed leaves its copies of KV blocks in shared memory.
            let file = shared_memory::host_file(Path::new(shared_memory::USUAL_FOLDER), data)?;
            writeln!(&watchdog.input, "{}", file.display()).context("the watchdog is gone")?;
        }
        let log = OpenOptions::new().create(true).append(true).open(&node.log)?;
        let log_start = log.metadata()?.len() as usize;
        let mut child = Command::new(&node.command[0])
            .args(&node.command[1..])
            // Settings meant for the machine's own nodes must not reach these.
            .env_remove("DRAFTMESH_CONFIG")
            .process_group(watchdog.group)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot start {}", node.name))?;
        let pid = child.id().context("a child has an id until it is waited for")?;
        let (report, exit) = watch::channel(None);
        // Reaped at once, so that a tool which kills a node sees its process id vanish.
        tokio::spawn(async move {
            let how = child.wait().await.map_or_else(|e| e.to_string(), |exit| exit.to_string());
            report.send_replace(Some(how));
        });
        Ok(Self { name: node.name.clone(), pid, log: node.log.clone(), log_start, exit })
    }

    pub(super) fn pid(&self) -> u32 {
        self.pid
    }

    pub(super) fn is_running(&self) -> bool {
        self.exit.borrow().is_none()
    }

    pub(super) fn signal(&self, signal: Signal) {
        // Signal only a running node, since a dead one's process id may have been reused.
        if self.is_running() {
            let _ = kill(Pid::from_raw(self.pid as i32), signal);
        }
    }

    /// Waits for the end, and says how it came.
    pub(super) async fn exited(&self) -> String {
        let mut exit = self.exit.clone();
        exit.wait_for(Option::is_some).await.ok().and_then(|how| how.clone()).unwrap_or_default()
    }

    /// Waits for the end, and describes it with the last lines that it logged.
    pub(super) async fn describe_exit(&self) -> String {
        let how = self.exited().await;
        let log = fs::read(&self.log).unwrap_or_default();
        // A log that is shorter now has been emptied since.
        let log = String::from_utf8_lossy(log.get(self.log_start..).unwrap_or(&log));
        let lines: Vec<&str> = log.lines().collect();
        let last = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n    ");
        format!("{} exited ({how}). The end of {}:\n    {last}", self.name, self.log.display())
    }
}
