//! A running `init`, `invite` or `restore` that a test follows line by line, and the losses that call for one.

use std::fs;
use std::process::Stdio;

use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout};
use tokio::time::timeout;

use super::rig::{Server, TIMEOUT};

pub(crate) struct SettingUp {
    child: Child,
    lines: Lines<BufReader<ChildStdout>>,
    said: String,
}

impl SettingUp {
    pub(crate) fn begin(server: &Server, arguments: &str) -> Self {
        let (name, root) = (&server.name, server.root.path().display());
        let mut command =
            server.command(&format!("{arguments} --root {root} --listen {name}:7404"));
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        Self { child, lines, said: String::new() }
    }

    /// The next line that has `words`, or `None` if the command ends first.
    pub(crate) async fn line_with(&mut self, words: &str) -> Option<String> {
        loop {
            let line = timeout(TIMEOUT, self.lines.next_line()).await;
            let line =
                line.unwrap_or_else(|_| panic!("it hangs after:\n{}", self.said)).unwrap()?;
            self.said += &format!("{line}\n");
            if line.contains(words) {
                return Some(line);
            }
        }
    }

    /// The lines that have been read so far.
    pub(crate) fn said(&self) -> &str {
        &self.said
    }

    /// The arguments of the next `join` that it prints.
    pub(crate) async fn next_join(&mut self) -> Option<String> {
        Some(self.line_with("  draftmesh join").await?.replacen("draftmesh", "", 1))
    }

    pub(crate) async fn kill(mut self) {
        self.child.kill().await.unwrap();
    }

    /// All that it has said, once it has succeeded or failed.
    pub(crate) async fn outcome(mut self) -> Result<String, String> {
        while self.line_with("").await.is_some() {}
        let output = self.child.wait_with_output().await.unwrap();
        let said = self.said + &String::from_utf8(output.stderr).unwrap();
        if output.status.success() { Ok(said) } else { Err(said) }
    }

    /// What it says as it refuses. Panics at once if it goes on to wait for anything.
    pub(crate) async fn refusal(mut self) -> String {
        assert!(self.line_with("Waiting for").await.is_none(), "it went ahead:\n{}", self.said);
        self.outcome().await.unwrap_err()
    }
}

/// The names of the API keys in the last list that `restore` has printed, in order.
pub(crate) fn listed_keys(said: &str) -> Vec<&str> {
    let list = said.rsplit_once("These will work").unwrap().1;
    list.lines()
        .filter_map(|line| line.strip_prefix("  api-key")?.split_whitespace().next())
        .collect()
}

impl Server {
    /// Runs `join`, and restarts the services if that succeeds.
    pub(crate) async fn join(&mut self, join: &str) -> Result<(), String> {
        let join = format!("{join} --root {}", self.root.path().display());
        let mut outcome = Ok(());
        // An invitation is good again only once the inviter has noticed the last failure.
        super::rig::until(async || {
            let output = self.try_run(&join).await;
            outcome = output
                .status
                .success()
                .then_some(())
                .ok_or(String::from_utf8(output.stderr).unwrap());
            !outcome.as_ref().is_err_and(|refusal| refusal.contains("has been used"))
        })
        .await;
        outcome?;
        self.restart().await;
        Ok(())
    }

    pub(crate) async fn restart(&mut self) {
        self.stop().await;
        self.start();
    }

    pub(crate) async fn lose_data(&mut self) {
        self.stop().await;
        fs::remove_dir_all(self.path("/var/lib/draftmesh")).unwrap();
    }

    /// Makes it a bare machine with the same name.
    pub(crate) async fn erase(&mut self) {
        self.stop().await;
        self.name = std::mem::replace(self, Self::bare()).name;
    }

    /// Adds a `line` under `[anchor]`, or under another `table`.
    pub(crate) fn add_setting(&self, table: &str, line: &str) {
        let settings = self
            .read("draftmesh.toml")
            .replace(&format!("[{table}]\n"), &format!("[{table}]\n{line}\n"));
        fs::write(self.path("/etc/draftmesh/draftmesh.toml"), settings).unwrap();
    }

    /// Whether its gateway accepts `key`, once that gives a verdict.
    pub(crate) async fn accepts(&self, key: &str) -> bool {
        let mut status = 0;
        super::rig::until(async || {
            status = self.answers(key).await;
            [200, 401].contains(&status)
        })
        .await;
        status == 200
    }
}
