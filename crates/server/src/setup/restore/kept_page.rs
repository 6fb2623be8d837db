//! Which settings and documents of the chat page a restore keeps, if a secrets folder has survived with others.

use anyhow::{Result, anyhow, ensure};
use clap::ValueEnum;
use protocol::page::{EraMark, Page};

use crate::confirmation::{ask, is_at_terminal};

/// The operator's choice between two pages, neither of which is known to be the later.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub(super) enum KeptPage {
    /// The backup's
    Backup,
    /// That of the secrets folder which has survived
    Folder,
}

/// The later of the `saved` page and the one that is `surviving` at `place`, or else the one that the operator
/// has `chosen` or now chooses.
pub(super) fn settle(
    saved: Page,
    (surviving, place): (Page, &str),
    chosen: Option<KeptPage>,
    has_agreed: bool,
) -> Result<Page> {
    if saved.follows(&surviving) {
        return Ok(saved);
    } else if surviving.follows(&saved) {
        return Ok(surviving);
    }
    println!("\nTwo versions of the chat page have parted, and neither is known to be the later.");
    println!("  To be restored: {}\n  On {place}: {}", describe(&saved), describe(&surviving));
    let refusal =
        "no cluster was founded; say which page to keep, with --page backup or --page folder";
    let chosen = match chosen {
        Some(chosen) => chosen,
        None => {
            ensure!(!has_agreed || is_at_terminal(), refusal);
            let answer = ask("Type `backup` to keep the first, or `folder` to keep the second")?;
            KeptPage::from_str(&answer, true).map_err(|_| anyhow!(refusal))?
        }
    };
    Ok(if chosen == KeptPage::Backup { saved } else { surviving })
}

/// `page` as the new cluster is to begin with it: in an era of its own, which comes after that of `latest`.
pub(super) fn in_new_era(page: Page, latest: u64) -> Page {
    Page { revision: EraMark::of(rand::random()).era_after(latest.max(page.revision)), ..page }
}

fn describe(page: &Page) -> String {
    let documents = Vec::from_iter(page.documents.iter().map(|(name, _)| name));
    let terms = if page.terms.is_empty() { "no terms of use" } else { "terms of use" };
    let name = page.name.values().next().map_or("no name".into(), |it| format!("the name {it:?}"));
    let prompt = page.system_prompt.len();
    format!("{name}, a system prompt of {prompt} bytes, {terms}, and the documents {documents:?}")
}
