//! Keeps a recovery from turning a cell back into a cluster on its own.
//!
//! An anchor whose secrets folder has `layout.json` serves only as a cell, however old its ledger is. But an image
//! of a whole server from before `cells init` lacks that file, and looks like any ordinary server. Only the
//! operator can tell the two apart. The recovered ledger records the answer, which then binds any such image that
//! rejoins it.

use anyhow::{Result, ensure};
use link::Links;
use protocol::Address;
use secrets::Folder;

use crate::confirmation::{ask, confirm};
use crate::maintenance::Session;

const QUESTION: &str =
    "If this cluster has never been a cell (see `draftmesh cells`), type yes to resume";
const REMEDY: &str = "copy layout.json from the secrets folder of any other server of the service to \
    that of each survivor, give it the folder's owner, restart those anchors, and run this again";

/// What the operator has said beforehand.
#[derive(Clone, Copy)]
pub(super) struct Answers {
    pub yes: bool,
    pub never_a_cell: bool,
}

/// Asks whether to resume on the `survivors`, and fails if they might then serve apart from their service.
/// Returns whether they belong to one.
pub(super) async fn confirm_recovery(
    links: &Links,
    survivors: &[Address],
    secrets: &Folder,
    Answers { yes, never_a_cell }: Answers,
) -> Result<bool> {
    let sessions = Session::open_some(links, survivors).await;
    ensure!(sessions.len() == survivors.len(), "a survivor has stopped answering; run this again");
    let is_in_service =
        secrets.service().is_some() || sessions.iter().any(|it| it.found.layout.is_some());
    if is_in_service {
        let unaware =
            sessions.iter().filter(|it| it.found.layout.is_none() && !it.found.is_witness);
        let unaware = Vec::from_iter(unaware.map(|it| it.address.as_str()));
        ensure!(
            unaware.is_empty(),
            "nothing was changed, since this cluster is a cell and {} would serve on its own; {REMEDY}",
            unaware.join(", ")
        );
    } else if !never_a_cell {
        let is_denied = !yes && ask(QUESTION)? == "yes";
        ensure!(
            is_denied,
            "nothing was changed. If this cluster has never been a cell of a larger service, answer \
             yes, or pass --yes --never-a-cell. If it has, {REMEDY}"
        );
        return Ok(false);
    }
    confirm("resume", yes).map(|()| is_in_service)
}
