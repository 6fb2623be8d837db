//! Makes sure that new certificates reach every cell and the directory.
//!
//! All of them share one authority, so a revocation that missed one would cut it off from the rest. A thief
//! can change the layout, so the folder's pins are checked too.

use anyhow::{Result, ensure};
use link::Links;
use protocol::Address;
use protocol::cells::{Layout, Part};
use secrets::Folder;

use super::fingerprints::ADVICE;
use crate::maintenance::Session;

/// Each part of the service, but that which has a member at one of the `own` addresses.
pub(super) fn other_parts<'a>(
    layout: Option<&'a Layout>,
    own: &'a [Address],
) -> impl Iterator<Item = (Part, &'a [Address])> {
    let parts = layout.into_iter().flat_map(Layout::parts);
    parts.filter(|(_, addresses)| !addresses.iter().any(|address| own.contains(address)))
}

/// Fails if a part of the service has no recipient. It goes by the latest layout that any of them knows.
pub(super) fn ensure_all_parts(layout: Option<&Layout>, recipients: &[Session]) -> Result<()> {
    let layouts = recipients.iter().filter_map(|it| it.found.layout.as_ref()).chain(layout);
    let parts = layouts.max_by_key(|it| it.revision).into_iter().flat_map(Layout::parts);
    let missed =
        parts.filter(|(part, _)| recipients.iter().all(|it| it.found.part() != Some(*part)));
    let missed = Vec::from_iter(missed.map(|(part, at)| format!("{part} at {}", at.join(", "))));
    ensure!(
        missed.is_empty(),
        "nothing was changed, because this would cut off {}. Name their servers in --recipients too, or \
         add --shut-out-cells if they are stolen, lost or not yours",
        missed.join("; and ")
    );
    Ok(())
}

/// Fails if the `listed` servers leave out many that `folder` has pinned, or one that still serves. A thief
/// may have had the directory forget their cell.
pub(super) async fn ensure_none_forgotten(
    links: &Links,
    listed: &[Address],
    folder: &Folder,
) -> Result<()> {
    let pinned = folder.pins()?.servers;
    let unlisted = Vec::from_iter(pinned.keys().filter(|it| !listed.contains(it)).cloned());
    for Session { address, found, .. } in Session::open_some(links, &unlisted).await {
        ensure!(
            !found.serving,
            "nothing was changed, because {address} serves, and is in no cell that the directory lists. \
             Add its cluster or stop it; or {ADVICE}"
        );
    }
    ensure!(
        2 * unlisted.len() < pinned.len(),
        "nothing was changed, because the service lacks {} of the {} servers that this folder knows, and \
         a thief may have removed them; {ADVICE}",
        unlisted.len(),
        pinned.len()
    );
    Ok(())
}
