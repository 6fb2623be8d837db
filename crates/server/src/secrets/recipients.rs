//! Which anchors get the certificates that outlast a revocation.
//!
//! Until the revocation, a thief's certificate is as good as any. With it the thief can join the
//! cluster, or answer with a list of anchors of its own. So one anchor's doubt is enough to stop the
//! command, and the operator can then name the recipients, which no thief can influence.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use link::Links;
use protocol::maintenance::{Inspection, Request};
use protocol::{Address, AnchorId};
use secrets::Folder;
use tokio::time::{sleep, timeout};

use super::fingerprints::{ADVICE, NO_SESSION, Recipient};
use crate::maintenance::{NoneServes, Session, retrying};
use crate::service::flag_for;

/// How long the ledger may take to commit again after a revocation. It covers several elections.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(10);
const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(100);

/// Divides the sessions that [`open_each`] returned by cluster.
pub(super) fn by_cluster(sessions: &[Session]) -> impl Iterator<Item = &[Session]> {
    sessions.chunk_by(|one, next| one.found.part() == next.found.part())
}

/// Says which anchors of one cluster will be shut out, because they are not among these.
pub(super) fn name_the_rest(sessions: &[Session]) {
    let part = sessions.first().and_then(|session| session.found.part());
    let flag = part.map(|part| format!(" {}", flag_for(part))).unwrap_or_default();
    for (id, address) in listed_by(sessions.iter()) {
        if sessions.iter().all(|session| session.found.id != id) {
            println!(
                "Shutting out {id} at {address}. Afterwards run: draftmesh anchors remove {}{flag}",
                id.0
            );
        }
    }
}

/// Every anchor of the cluster, unless one of them may be a removed server.
pub(super) async fn undoubted(
    links: &Links,
    known: &[Address],
    survivors: Option<&BTreeMap<AnchorId, Address>>,
) -> Result<BTreeSet<(AnchorId, Address)>> {
    let open_some = async |addresses: BTreeSet<Address>| {
        let answers = join_all(addresses.iter().map(|address| Session::open(links, address))).await;
        Vec::from_iter(answers.into_iter().flatten())
    };
    let mut witnesses = open_some(known.iter().cloned().collect()).await;
    let further = listed_by(witnesses.iter()).into_iter().map(|(_, address)| address);
    witnesses.extend(open_some(further.filter(|it| !known.contains(it)).collect()).await);
    let listed = listed_by(witnesses.iter().filter(|witness| witness.found.serving));
    ensure!(!listed.is_empty(), NoneServes);
    ensure_undoubted(&listed, &witnesses, survivors)?;
    Ok(listed)
}

/// Fails if any of `witnesses` doubts any of the `listed` anchors. `survivors` is the record in the
/// command's own folder, which counts even if only a thief answers.
pub(super) fn ensure_undoubted(
    listed: &BTreeSet<(AnchorId, Address)>,
    witnesses: &[Session],
    survivors: Option<&BTreeMap<AnchorId, Address>>,
) -> Result<()> {
    let lists = || witnesses.iter().flat_map(|it| lists_of(&it.found)).chain(survivors);
    let (doubted, trusted): (Vec<_>, Vec<_>) =
        listed.iter().partition(|(id, at)| lists().any(|list| list.get(id) != Some(at)));
    let doubted = Vec::from_iter(doubted.iter().map(|(id, address)| format!("{id} at {address}")));
    let trusted = Vec::from_iter(trusted.into_iter().map(|(_, address)| address));
    ensure!(
        doubted.is_empty(),
        "nothing was changed, because a stolen server may be among these, which were to be removed \
         or have joined since a removal: {}. Run this again with --recipients {}, and add to that \
         list each of those that you know to be yours. The rest will be shut out. `draftmesh \
         secrets fingerprint` prints a server's fingerprint, when it is run on that server",
        doubted.join(", "),
        Vec::from_iter(trusted.iter().map(|address| format!("{address}=FINGERPRINT"))).join(",")
    );
    Ok(())
}

/// Fails if `listed` lacks an anchor that `folder` knows, and has no reason to think removed. The list
/// may then be a thief's, and the real cluster would never hear of the revocation.
///
/// A thief can order removals too, but cannot change the pins. So removals explain only the absence
/// of fewer than half of the pinned servers.
pub(super) fn ensure_complete(
    listed: &BTreeSet<(AnchorId, Address)>,
    folder: &Folder,
) -> Result<()> {
    let is_listed = |known: &Address| listed.iter().any(|(_, address)| address == known);
    let mut missing = folder.anchors();
    missing.retain(|known| !is_listed(known));
    if let Some(survivors) = folder.survivors() {
        let pinned = folder.pins()?.servers;
        let left = pinned.keys().filter(|address| is_listed(address)).count();
        ensure!(
            2 * left > pinned.len(),
            "nothing was changed, because removals have left only {left} of the {} servers that \
             this folder knows, and a thief may have ordered them; {ADVICE}",
            pinned.len()
        );
        missing.retain(|known| survivors.values().any(|address| address == known));
    }
    ensure!(
        missing.is_empty(),
        "nothing was changed, because the anchors that serve do not list {}, and may be a thief's; \
         {ADVICE}",
        missing.join(", ")
    );
    Ok(())
}

/// Tells the ledger that the servers which were removed have no good certificate any more. If this
/// fails, the only harm is that the next revocation asks for its recipients.
pub(super) async fn note_revocation(links: &Links, recipients: &[Session]) {
    let records = recipients.iter().filter_map(|session| session.found.survivors.clone());
    let Some(seen) = records.max_by_key(|survivors| survivors.revision) else { return };
    let request = Request::ForgetSurvivors(seen);
    let telling = async {
        for Session { address, .. } in recipients.iter().cycle() {
            if let Ok(mut session) = Session::open(links, address).await
                && session.ask(&request).await.is_ok()
            {
                return;
            }
            sleep(BETWEEN_ATTEMPTS).await;
        }
    };
    if timeout(COMMIT_TIMEOUT, telling).await.is_err() {
        println!("The remaining anchors have no quorum; `draftmesh status` says what they await.");
    }
}

fn listed_by<'a>(sessions: impl Iterator<Item = &'a Session>) -> BTreeSet<(AnchorId, Address)> {
    sessions.flat_map(|session| session.found.anchors.clone()).collect()
}

/// A witness doubts every anchor that is missing from one of these. One that has no ledger yet lists
/// no members, and doubts no one for that.
fn lists_of(witness: &Inspection) -> impl Iterator<Item = &BTreeMap<AnchorId, Address>> {
    let members = Some(&witness.anchors).filter(|anchors| !anchors.is_empty());
    let survivors = witness.survivors.as_ref().map(|survivors| &survivors.anchors);
    members.into_iter().chain(survivors).chain(&witness.survivors_in_folder)
}

/// Opens a session with each recipient, once it has proved which server it is.
pub(super) async fn open_each(secrets: &Path, recipients: &[Recipient]) -> Result<Vec<Session>> {
    let sessions =
        try_join_all(recipients.iter().map(|it| retrying(async || it.open(secrets).await))).await;
    let mut sessions = sessions.context(NO_SESSION)?;
    sessions.sort_by_key(|session| session.found.part());
    Ok(sessions)
}
