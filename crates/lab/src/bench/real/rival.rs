//! Another inference server, started by a command that the user gives.

use std::fs::File;
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep};

use super::Options;
use super::cores::Cores;
use super::memory::peak_memory_mib;
use super::options::Rival;
use crate::bench::run::POLL;
use crate::client::{Client, Http};

const START_TIMEOUT: Duration = Duration::from_secs(600);

pub(super) struct Server {
    process: Child,
    url: String,
}

impl Server {
    /// Returns once the server's `/health` answers.
    pub(super) async fn start(
        rival: &Rival,
        options: &Options,
        clients: usize,
        folder: &Path,
    ) -> Result<Server> {
        let port = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?.port();
        let taskset = options.cores.as_ref().map(Cores::taskset).unwrap_or_default().join(" ");
        let log_path = folder.join("rival.log");
        let log = File::create(&log_path)?;
        let mut process = Command::new("sh")
            .args(["-c", &format!("exec {taskset} {}", rival.command)])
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
        Ok(Self { process, url })
    }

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
