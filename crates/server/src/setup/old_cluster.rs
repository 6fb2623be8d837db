//! Looks for what is left of a cluster, before another is founded with its secrets.
//!
//! Two clusters with the same certificates would each accept keys that the other has revoked. So a
//! cluster counts as lost only if nothing shows otherwise, and an anchor that cannot be asked is alive.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, ready, try_join_all};
use futures::{StreamExt, stream};
use link::{Identity, Links, Purpose, Tcp};
use protocol::Address;
use protocol::maintenance::Inspection;
use replication::operator::caller_has_ledger;
use secrets::remote::hear_gateway;
use secrets::{Folder, Grants};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::installation::LINK_PORT;
use super::waiting::BETWEEN_QUESTIONS;
use crate::maintenance::{LONGEST_SILENCE, Session};

/// An anchor keeps a silent connection open for longer than this.
const LISTENING_TIME: Duration = Duration::from_millis(700);
/// An anchor that is starting, or whose machine is busy, may miss a question or two.
const ATTEMPTS: usize = 3;
/// A running anchor dials each missing member several times within this. A gateway may be the only holder of a
/// revocation, so a restore gives those as long as any node gets before it counts as dead.
pub(super) const CALLING_TIME: Duration = Duration::from_secs(2);
const _: () = assert!(LONGEST_SILENCE.as_millis() >= 10 * gateway::REDIAL_AFTER.as_millis());
const MAX_CALLERS: usize = 256;

/// The address of every member of the cluster, or of its service, that `folder` knows.
pub(super) fn members_in(folder: &Folder) -> BTreeSet<Address> {
    let layout = folder.layout().unwrap_or_default();
    let rest = layout.parts().flat_map(|(_, addresses)| addresses).cloned();
    folder.anchors().into_iter().chain(rest).collect()
}

/// Fails unless each of `members` is down, or says that it has no ledger. Returns whether any said so.
pub(super) async fn check_is_lost(links: &Links, members: &BTreeSet<Address>) -> Result<bool> {
    let answers = join_all(members.iter().map(|address| ask(links, address))).await;
    let mut has_answer = false;
    for (address, answer) in members.iter().zip(answers) {
        let doubt = || {
            format!(
                "something is running at {address} and may have the ledger, so nothing was changed. If \
                 that is an anchor with later certificates, run `draftmesh invite` there for this server. \
                 Otherwise stop it"
            )
        };
        let Some(found) = answer.with_context(doubt)? else { continue };
        check_has_no_ledger(address, &found)?;
        has_answer = true;
    }
    Ok(has_answer)
}

pub(super) fn check_has_no_ledger(address: &Address, found: &Inspection) -> Result<()> {
    let for_a_server =
        "run `draftmesh anchors recover` if it does not serve, and `draftmesh invite` for";
    match (found.anchors.is_empty(), &found.layout) {
        (true, _) => Ok(()),
        (false, None) => bail!(
            "the anchor at {address} still has the ledger, so nothing was changed. On that server, \
             {for_a_server} this one"
        ),
        (false, Some(_)) => bail!(
            "{address} still has the service's keys and settings, so nothing was changed. There, \
             {for_a_server} a lost server of its own cluster. Run `draftmesh cells invite` to replace a \
             cell, or `draftmesh cells init` to replace the directory"
        ),
    }
}

/// `None` if nothing is running at `address`. Fails if something is, and does not describe itself.
async fn ask(links: &Links, address: &Address) -> Result<Option<Inspection>> {
    let mut outcome = Ok(None);
    for _ in 0..ATTEMPTS {
        let error = match Session::open(links, address).await {
            Ok(session) => return Ok(Some(session.found)),
            Err(error) => error,
        };
        let has_refused =
            matches!(error.downcast_ref(), Some(link::Error::Untrusted | link::Error::Version(_)));
        if !has_refused && !links.is_listening(address, LISTENING_TIME).await {
            return Ok(None);
        }
        outcome = Err(error);
    }
    outcome
}

/// Where the anchor of the server `name` would listen, which is on `usual` unless the name is an address.
/// The name may resolve to a loopback address on that server itself.
pub(super) fn listen_address(name: &str, usual: IpAddr) -> Address {
    SocketAddr::new(name.parse().unwrap_or(usual), LINK_PORT).to_string()
}

/// Where each of `members` would listen, if it ran on this machine.
pub(super) fn listen_addresses<'a>(
    members: impl Iterator<Item = &'a Address>,
) -> BTreeSet<Address> {
    let here = |member: &Address| match member.rsplit_once(':') {
        Some((_, port)) if member.parse::<SocketAddr>().is_err() => format!("0.0.0.0:{port}"),
        _ => member.clone(),
    };
    members.map(here).collect()
}

/// Fails if `check_is_lost` does, or if an anchor calls at one of those addresses in `own` that this machine has.
/// Returns the revocations that gateways have reported there within `time`.
pub(super) async fn ask_and_listen(
    identity: &Identity,
    own: &BTreeSet<Address>,
    time: Duration,
    check_is_lost: impl AsyncFn() -> Result<bool>,
) -> Result<Grants> {
    let listen = |empty_anchors_run| {
        try_join_all(
            own.iter().map(move |it| check_no_anchor_calls(identity, it, time, empty_anchors_run)),
        )
    };
    let (oldest_valid, empty_anchors_run) = (identity.oldest_valid(), check_is_lost().await?);
    println!("Listening for the old cluster's anchors and gateways.");
    let reported = match listen(empty_anchors_run).await {
        Ok(reported) => reported,
        Err(call) if empty_anchors_run => return Err(call),
        Err(call) => {
            // The caller may be an anchor of an earlier attempt, which was still starting when it was asked.
            // It calls the others once before it loads its model, and answers only afterwards.
            let deadline = Instant::now() + LONGEST_SILENCE;
            while !check_is_lost().await? {
                ensure!(Instant::now() < deadline, call);
                sleep(BETWEEN_QUESTIONS).await;
            }
            listen(true).await?
        }
    };
    check_met_no_revocation(identity, oldest_valid)?;
    Ok(Vec::from_iter(reported.into_iter().flat_map(Vec::from)).into())
}

/// Fails if an anchor dials this server at `own` within `time`. That finds the servers which joined after a backup was
/// made, and whose addresses were lost with this one's disk. If `empty_anchors_run`, those call too, and
/// so only a caller that has a ledger counts. Returns the revocations that gateways have reported meanwhile.
pub(super) async fn check_no_anchor_calls(
    identity: &Identity,
    own: &Address,
    time: Duration,
    empty_anchors_run: bool,
) -> Result<Grants> {
    let (links, oldest_valid) =
        (Links::new(Arc::new(Tcp), identity.clone()), identity.oldest_valid());
    let Ok(incoming) = links.listen(own).await else { return Ok(Grants::default()) };
    let (reported, mut gateways) = (watch::Sender::new(Grants::default()), JoinSet::new());
    let hear_if_gateway = |(purpose, link)| {
        if purpose != Purpose::Gateway {
            return ready(Some((purpose, link)));
        }
        let reported = reported.clone();
        gateways.spawn(hear_gateway(link, move |it| reported.send_modify(|all| _ = all.merge(it))));
        ready(None)
    };
    let counts = async |(purpose, link)| {
        purpose == Purpose::Replication && (!empty_anchors_run || caller_has_ledger(link).await)
    };
    let callers = stream::unfold(incoming, async |mut it| Some((it.next().await, it)));
    let called = callers
        .filter_map(hear_if_gateway)
        .map(counts)
        .buffer_unordered(MAX_CALLERS)
        .any(async |it| it);
    ensure!(
        timeout(time, called).await.is_err(),
        "an anchor that the backup does not list is calling this server, and may have the ledger, so \
         nothing was changed. On a server that was added later, run `draftmesh anchors recover` if it \
         does not serve, and `draftmesh invite` for this one. If none has a ledger, stop them"
    );
    check_met_no_revocation(identity, oldest_valid)?;
    Ok(reported.borrow().clone())
}

/// A node that has revoked our certificate hangs up without a word, but first shows its own. This fails if
/// `identity` has met one since `oldest_valid` was read from it.
pub(super) fn check_met_no_revocation(identity: &Identity, oldest_valid: u32) -> Result<()> {
    ensure!(
        identity.oldest_valid() == oldest_valid,
        "a server that has revoked these certificates is running, and may have the ledger, so nothing \
         was changed. Run `draftmesh invite` there for this one. If no server has a ledger, stop every \
         anchor and gateway"
    );
    Ok(())
}

/// The file in a data folder that keeps a removed anchor from starting.
pub(super) const REMOVED: &str = "removed";

/// Even a ledger that cannot be read may be the only copy, so any file counts that is not known to
/// be something else.
pub(super) fn may_hold_ledger(data: &Path) -> Result<bool> {
    has_other_files(data, |_| false)
}

/// Whether a removed anchor has erased its ledger in `data`. It leaves a mark, and may leave the settings that it had.
pub(super) fn is_erased(data: &Path) -> Result<bool> {
    let is_left = |name: &str| name == REMOVED || name.starts_with("dropped-");
    Ok(data.join(REMOVED).exists() && !has_other_files(data, is_left)?)
}

fn has_other_files(data: &Path, is_expected: impl Fn(&str) -> bool) -> Result<bool> {
    if !data.exists() {
        return Ok(false);
    }
    let mut entries = data.read_dir().with_context(|| format!("cannot read {}", data.display()))?;
    let is_harmless = |name: &str| {
        ["server.pem", anchor::COUNTS_FILE, "lost+found"].contains(&name) || is_expected(name)
    };
    Ok(entries.any(|entry| !entry.is_ok_and(|it| is_harmless(&it.file_name().to_string_lossy()))))
}

/// Whether a ledger has been begun in `data`, where an anchor may also have left only the files with which
/// it awaits a founding. `secrets` is that anchor's folder.
pub(super) fn holds_ledger(data: &Path, secrets: &Path) -> Result<bool> {
    if !may_hold_ledger(data)? {
        return Ok(false);
    }
    let awaits_founding = Folder::at(secrets).export().is_ok_and(|export| export.ledger.is_none());
    if !awaits_founding || crate::upgrade::old_keys(secrets)?.is_some() {
        return Ok(true);
    }
    // Reading a log may repair it, which must not happen under an anchor that is running.
    let copy = tempfile::tempdir_in(data.with_file_name("."))?;
    for entry in data.read_dir()?.flatten().filter(|entry| entry.path().is_file()) {
        match fs::copy(entry.path(), copy.path().join(entry.file_name())) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            copied => _ = copied.with_context(|| format!("cannot examine {}", data.display()))?,
        }
    }
    Ok(!replication::has_no_ledger(&replication::Folder::new(copy.path())).unwrap_or(false))
}
