//! `draftmesh bench-real`: the same requests to a real model, from us and from other servers.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};

use crate::bench::real::{self, Options, Report};

/// Marks a folder as the benchmark's own. Each trial founds a new cluster with the secrets in it,
/// which must never be done to those of a cluster that someone wants to keep.
const MARK: &str = "bench-real";

#[derive(clap::Args)]
pub(crate) struct Flags {
    /// Write every trial's figures to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Run nothing: report on these earlier --json files together
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "Options")]
    from: Vec<PathBuf>,
    #[command(flatten)]
    options: Options,
}

pub(crate) async fn run(mut flags: Flags) -> Result<()> {
    let mut report = Report::default();
    for path in &flags.from {
        let read = || anyhow::Ok(serde_json::from_str(&text_file::read(path)?)?);
        report.merge(read().with_context(|| format!("--from: cannot read {}", path.display()))?);
    }
    if flags.from.is_empty() {
        flags.options.resolve()?;
        report = tokio::select! {
            report = flags.measure() => report?,
            () = cli::stop::signal()? => bail!("interrupted"),
        };
    }
    println!("{report}");
    flags.save(&report)?;
    ensure!(report.mismatches() == 0, "some replies differ from those of `draftmesh generate`");
    Ok(())
}

impl Flags {
    async fn measure(&self) -> Result<Report> {
        // A wrong path is reported before a long run, and not after its first trial.
        self.save(&Report::default())?;
        let run = async |folder| real::run(&self.options, folder, |so_far| self.save(so_far)).await;
        if let Some(folder) = &self.options.data {
            let is_empty = fs::read_dir(folder).map_or(true, |mut files| files.next().is_none());
            ensure!(
                is_empty || folder.join(MARK).exists(),
                "--data: {} holds other files; give a folder of its own",
                folder.display()
            );
            fs::create_dir_all(folder)
                .and_then(|()| fs::write(folder.join(MARK), ""))
                .with_context(|| format!("--data: cannot write in {}", folder.display()))?;
            return run(folder).await;
        }
        let mut folder = crate::bench::temporary_folder()?;
        let path = folder.path().to_owned();
        // An error may name a log in the folder.
        run(&path).await.inspect_err(|_| folder.disable_cleanup(true))
    }

    fn save(&self, report: &Report) -> Result<()> {
        let Some(path) = &self.json else { return Ok(()) };
        fs::write(path, serde_json::to_string(report)?)
            .with_context(|| format!("--json: cannot write {}", path.display()))
    }
}
