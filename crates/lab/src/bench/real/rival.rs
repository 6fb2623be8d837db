//! Another inference server, started by a command that the user gives.

use std::fs::File;
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::process::Stdio;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep};

use super::Options;
use super::cores::Cores;
use super::memory::peak_memory_mib;
use crate::bench::run::POLL;
use crate::client::{Client, Http};

const START_TIMEOUT: Duration = Duration::from_secs(600);

/// One rival at one setting.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Rival {
    pub(super) name: String,
    command: String,
}

pub(super) struct Server {
    process: Child,
    url: String,
}

impl FromStr for Rival {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, command) = text.split_once('=').context("write it as NAME=COMMAND")?;
        Ok(Self { name: name.into(), command: command.into() })
    }
}

impl Rival {
    /// Returns once the server's `/health` answers.
    pub(super) async fn start(
        &self,
        options: &Options,
        clients: usize,
        folder: &Path,
    ) -> Result<Server> {
        let port = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?.port();
        let taskset = options.cores.as_ref().map(Cores::taskset).unwrap_or_default().join(" ");
        let log_path = folder.join("rival.log");
        let log = File::create(&log_path)?;
        let mut process = Command::new("sh")
            .args(["-c", &format!("exec {taskset} {}", self.command)])
            .env("PORT", port.to_string())
            .env("CLIENTS", clients.to_string())
            .env("THREADS", options.threads().to_string())
            .env("CACHE_MIB", options.cache_mib(clients).to_string())
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .kill_on_drop(true)
            .spawn()
            .context("cannot run sh")?;
        let (url, began) = (format!("http://127.0.0.1:{port}"), Instant::now());
        while Http::default().get(&format!("{url}/health")).await.is_err() {
            ensure!(
                process.try_wait()?.is_none() && began.elapsed() < START_TIMEOUT,
                "it did not begin to serve; see {}",
                log_path.display()
            );
            sleep(POLL).await;
        }
        Ok(Server { process, url })
    }
}

impl Server {
    pub(super) fn client(&self) -> Client {
        Client::for_another_server(&self.url)
    }

    pub(super) fn memory_mib(&self) -> Option<f64> {
        peak_memory_mib(self.process.id()?)
    }

    /// Returns once its cores and memory are free.
    pub(super) async fn stop(&mut self) -> Result<()> {
        Ok(self.process.kill().await?)
    }
}
