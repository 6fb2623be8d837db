//! The other parts of a service of several cells, as this server sees them. Its gateway needs them all.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Result;
use futures::future::join_all;
use protocol::Address;
use protocol::cells::operating::CellsRequest;
use protocol::cells::{Layout, Part, Stage};
use protocol::maintenance::Inspection;

use super::findings::Findings;
use super::sites;
use crate::maintenance::{Session, links};
use crate::service::{self, Directory};

/// Does nothing for a cluster on its own. `own` describes a member of this server's cluster.
pub(super) async fn check(
    secrets: &Path,
    own: Option<&Inspection>,
    findings: &mut Findings,
) -> Result<()> {
    let Some(layout) = service::layout(secrets).await? else { return Ok(()) };
    let links = &links(secrets)?;
    let visits = layout.parts().map(|(_, addresses)| Session::open_some(links, addresses));
    let own_part = own.and_then(|own| layout.part_of(own.cluster?));
    let mut serving = BTreeMap::new();
    for ((part, addresses), sessions) in layout.parts().zip(join_all(visits).await) {
        if Some(part) != own_part {
            check_members(part, addresses, &sessions, findings);
        }
        serving.extend(sessions.into_iter().find(|it| it.found.serving).map(|it| (part, it.found)));
    }
    if own.is_some_and(|own| own.serving) && own_part.is_none() {
        let fix =
            "run `draftmesh cells add NAME` with this server's name, or stop it if it was removed";
        findings.fail("cells", "this server's cluster is not one of the cells", fix);
    }
    check_directory(secrets, findings).await?;
    check_models(&layout, &serving, findings);
    check_directorys_sites(&serving, findings);
    Ok(())
}

fn check_members(part: Part, addresses: &[Address], sessions: &[Session], findings: &mut Findings) {
    let mut silent = addresses.to_vec();
    silent.retain(|address| sessions.iter().all(|session| session.address != *address));
    if !silent.is_empty() {
        let fix = "run `draftmesh doctor` there, and open that port to this server";
        findings.fail("cells", format!("no answer from {}, of {part}", silent.join(", ")), fix);
    }
    let serving = Vec::from_iter(sessions.iter().filter(|it| it.found.serving));
    let finding = format!("{} of the {} machines of {part} serve", serving.len(), addresses.len());
    let fix = "`draftmesh status` says what it waits for";
    match serving.first() {
        None => findings.fail("cells", finding, fix),
        Some(session) => {
            findings.warn_if(serving.len() < addresses.len(), "cells", finding, fix);
            sites::check(&part.to_string(), &session.found, findings);
        }
    }
}

/// The directory has links of its own to the cells, which a firewall may treat otherwise.
async fn check_directory(secrets: &Path, findings: &mut Findings) -> Result<()> {
    let status = match Directory::find(&[], secrets)?.send(&CellsRequest::List).await {
        Ok(status) => status,
        Err(error) => {
            let fix = "start its machines; if they are lost, see docs/runbooks.md";
            findings.fail("cells", format!("{error:#}"), fix);
            return Ok(());
        }
    };
    for (&id, cell) in &status.layout.cells {
        if let Some(silence) = service::silence(&status, id) {
            let fix = format!(
                "start it, and open its ports to the directory; if it is lost, `draftmesh cells forget {}`",
                id.0
            );
            findings.fail("cells", format!("the directory says that {silence}"), fix);
        } else if cell.stage == Stage::Draining {
            let fix = format!("`draftmesh cells resume {}`", id.0);
            findings.warn_if(true, "cells", format!("{id} is sent no requests"), fix);
        }
    }
    for warning in status.lost_keys.warnings() {
        findings.warn_if(true, "cells", warning, "wait, or accept the risk of a second reply");
    }
    Ok(())
}

/// A client that names a model must get the same tokens from whichever cell answers.
fn check_models(layout: &Layout, serving: &BTreeMap<Part, Inspection>, findings: &Findings) {
    let mut first_with_name = BTreeMap::new();
    for (id, cell) in layout.serving() {
        let (Some(found), name) = (serving.get(&Part::Cell(id)), &cell.description.model) else {
            continue;
        };
        let (other, model) = *first_with_name.entry(name).or_insert((id, found.model));
        if model != found.model {
            let finding =
                format!("{other} and {id} both serve {name}, but compute different tokens");
            let fix = "give them the same settings, and the same file with `draftmesh model`";
            findings.warn_if(true, "model", finding, fix);
        }
    }
    let defaults = layout.serving().filter(|(_, cell)| cell.is_default);
    if BTreeSet::from_iter(defaults.map(|(_, cell)| &cell.description.model)).len() > 1 {
        let fix =
            "finish the change with `draftmesh model`, or choose with `draftmesh cells default`";
        findings.warn_if(true, "model", "the default cells have different models", fix);
    }
}

fn check_directorys_sites(serving: &BTreeMap<Part, Inspection>, findings: &Findings) {
    let Some(directory) = serving.get(&Part::Directory) else { return };
    let all = BTreeSet::from_iter(serving.values().flat_map(|found| found.sites.values()));
    if all.len() > 1 && BTreeSet::from_iter(directory.sites.values()).len() == 1 {
        let finding = "the service spans sites, and the whole directory is on one";
        let fix = "on one of its machines, `draftmesh invite NAME@SITE` for two other sites";
        findings.warn_if(true, "sites", finding, fix);
    }
}
