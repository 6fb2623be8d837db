//! `draftmesh documents`: the files that the chat page answers from.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use gateway::document_list::{Fault, List, Listed, Search, notes_in};
use hyper::Method;
use hyper::body::Bytes;

use crate::operator_api::OperatorApi;
use crate::status::table::table;

/// The flags of `draftmesh documents`.
#[derive(clap::Args)]
pub(crate) struct Flags {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Add text, Markdown, HTML or PDF files. Patrons and terminals can read them
    Add {
        /// Each replaces any document that has its name
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        #[command(flatten)]
        api: OperatorApi,
    },
    /// List the documents, and say how much room is left
    List {
        #[command(flatten)]
        api: OperatorApi,
    },
    /// Print the text that was extracted from a document, which is what the model reads
    Show {
        /// As it is listed
        name: String,
        #[command(flatten)]
        api: OperatorApi,
    },
    /// Remove documents from every server
    Remove {
        /// As they are listed
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        #[command(flatten)]
        api: OperatorApi,
    },
}

/// Stops at the first document that fails. What it has printed until then has been done.
pub(crate) async fn run(Flags { action }: Flags) -> Result<()> {
    match action {
        Action::Add { files, api } => {
            let names = files.iter().map(|it| name_of(it)).collect::<Result<Vec<_>>>()?;
            for (at, name) in names.iter().enumerate() {
                ensure!(
                    !names[..at].contains(name),
                    "two of the files are named {name}; rename one"
                );
            }
            for (file, name) in files.iter().zip(names) {
                let query = [("name", Some(name.into()))];
                let add = async {
                    api.exchange(Method::PUT, "documents", &query, fs::read(file)?.into()).await
                };
                let (headers, _) =
                    add.await.with_context(|| format!("cannot add {}", file.display()))?;
                println!("Added {name}.");
                notes_in(&headers).iter().for_each(|note| eprintln!("{name}: {note}"));
            }
        }
        Action::List { api } => print!("{}", page(api.get("documents", &[]).await?)),
        Action::Show { name, api } => {
            let text = send(&api, Method::GET, &name).await?;
            println!("{}", String::from_utf8_lossy(&text));
        }
        Action::Remove { names, api } => {
            for name in names {
                let removal = send(&api, Method::DELETE, &name).await;
                removal.with_context(|| format!("cannot remove {name}"))?;
                println!("Removed {name}.");
            }
        }
    }
    Ok(())
}

fn name_of(file: &Path) -> Result<&str> {
    let name = file.file_name().and_then(|name| name.to_str());
    name.with_context(|| format!("{} is no file's name in UTF-8", file.display()))
}

async fn send(api: &OperatorApi, method: Method, name: &str) -> Result<Bytes> {
    api.send(method, "documents", &[("name", Some(name.into()))], Bytes::new()).await
}

fn page(List { documents, bytes, max_bytes, search }: List) -> String {
    if documents.is_empty() {
        return "The chat page has no documents. Add some with `draftmesh documents add FILE`.\n"
            .into();
    }
    let kib = |bytes: usize| bytes.div_ceil(1024);
    let advice = |fault, heading: &str| {
        let faulty = documents.iter().filter(|it| it.fault == Some(fault));
        let names = String::from_iter(faulty.map(|Listed { name, .. }| format!("  {name}\n")));
        if names.is_empty() { names } else { format!("\n{heading} Add them again:\n{names}") }
    };
    let advice = advice(
        Fault::Outdated,
        "Release 0.4.0 read these files, and may have lost or misread words.",
    ) + &advice(
        Fault::Unread,
        "This gateway cannot read these documents, and answers without them.",
    );
    let rows = documents.into_iter().map(|it| vec![it.name, kib(it.bytes).to_string()]);
    let search = match search {
        Search::Words => "by words, since it has no --embedding-model",
        Search::WordsWhileEmbedding => "by words, until it has embedded them all",
        Search::WordsAndEmbeddings => "by words and by embeddings",
    };
    format!(
        "{}\n\nTheir text takes {} of {} KiB. This gateway searches them {search}.\n{advice}",
        table("name|>text, KiB", rows),
        kib(bytes),
        kib(max_bytes)
    )
}
