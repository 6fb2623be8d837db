//! `draftmesh draft-model`: gives every anchor a new draft model, which peers then fetch.

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use protocol::Address;
use protocol::maintenance::Request;

use crate::maintenance::{Session, links};

const PART_BYTES: u64 = 1 << 20;

/// The flags of `draftmesh draft-model`.
#[derive(clap::Args)]
pub(crate) struct Flags {
    /// A smaller model with the vocabulary of the anchors' own
    #[arg(value_name = "FILE.gguf")]
    file: PathBuf,
    /// The --listen address of every anchor
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,..")]
    anchors: Vec<Address>,
    /// The secrets folder, as an anchor has it
    #[arg(long, default_value = "secrets", value_name = "DIR")]
    secrets: PathBuf,
}

/// No anchor offers the file until all of them have it.
pub(crate) async fn run(Flags { file, anchors, secrets }: Flags) -> Result<()> {
    let (_, vocabulary) = cli::models::drafter(&file, None)?;
    let mut sessions = Session::open_all(&links(&secrets)?, &anchors).await?;
    ensure!(
        sessions.iter().all(|session| session.found.vocabulary == vocabulary),
        "its vocabulary is not that of the anchors' model; choose one of the same family"
    );
    let mut tell_all = async |request: Request| {
        try_join_all(sessions.iter_mut().map(|session| session.ask(&request))).await
    };
    let (file, mut hasher) = (File::open(file)?, blake3::Hasher::new());
    loop {
        let mut part = Vec::new();
        if (&file).take(PART_BYTES).read_to_end(&mut part).context("cannot read it")? == 0 {
            break;
        }
        hasher.update(&part);
        tell_all(Request::DraftModelPart(part)).await?;
    }
    tell_all(Request::InstallDraftModel(hasher.finalize().into())).await?;
    println!("Every anchor offers it. Idle terminals start to fetch it within a minute.");
    Ok(())
}
