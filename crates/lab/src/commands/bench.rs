//! `draftmesh bench`: the same requests with peers and without.

use std::fs;
use std::path::PathBuf;

use crate::bench::{self, Options, Report, Scenario};
use anyhow::{Context, Result, bail};

#[derive(clap::Args)]
pub(crate) struct Flags {
    /// What to measure.
    #[arg(required_unless_present = "from")]
    scenario: Option<Scenario>,
    /// Write every figure to this file.
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Draw the results on a page that needs nothing else.
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Run nothing: report on these earlier --json files together.
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["scenario", "Options"])]
    from: Vec<PathBuf>,
    #[command(flatten)]
    options: Options,
}

impl Flags {
    fn save(&self, report: &Report) -> Result<()> {
        if let Some(path) = &self.json {
            fs::write(path, serde_json::to_string(report)?)
                .with_context(|| format!("--json: cannot write {}", path.display()))?;
        }
        if let Some(path) = &self.html {
            fs::write(path, report.page())
                .with_context(|| format!("--html: cannot write {}", path.display()))?;
        }
        Ok(())
    }
}

pub(crate) async fn run(flags: Flags) -> Result<()> {
    let mut report = Report::default();
    for path in &flags.from {
        let read = || anyhow::Ok(serde_json::from_str(&text_file::read(path)?)?);
        report.merge(read().with_context(|| format!("--from: cannot read {}", path.display()))?);
    }
    // The files are opened now, so that a wrong path is reported before a long run and not after
    // it.
    for path in flags.json.iter().chain(&flags.html) {
        let opened = fs::File::options().create(true).append(true).open(path);
        opened.with_context(|| format!("cannot write {}", path.display()))?;
    }
    if let Some(scenario) = flags.scenario {
        let program = cli::sibling("draftmesh")?;
        report = tokio::select! {
            report = bench::run(&program, scenario, &flags.options, |so_far| flags.save(so_far)) => report?,
            () = cli::stop::signal()? => bail!("interrupted"),
        };
    }
    println!("{report}");
    flags.save(&report)?;
    if report.mismatches() > 0 {
        // Returning an error would print it, and the line that tools read must be the last.
        std::process::exit(1);
    }
    Ok(())
}
