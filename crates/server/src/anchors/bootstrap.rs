//! `draftmesh anchors found` and `recover`: the orders that found a ledger.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use ledger::Erasure;
use link::Links;
use protocol::Address;
use protocol::cluster::names;
use protocol::holdings::{Holdings, Withdrawals};
use replication::operator::{self, Recovery, Refusal};
use secrets::{Export, Folder};
use tokio::time::{Instant, sleep};

use super::lone_cells::{Answers, confirm_recovery};
use super::withdrawals::{self, Order, Replies, only_in};
use super::{POLL_INTERVAL, replies};
use crate::maintenance::{NoneServes, Session};
use crate::secrets::imports;

/// How long `found` waits before it prints what it is waiting for.
const QUIET_WAIT: Duration = Duration::from_secs(3);

const COPY_THE_ID: &str =
    "Copy cluster-id from this secrets folder to that of every other anchor and gateway.";

const MAY_BE_LOST: &str = "\
Anything that was committed after that log ends will be lost. These anchors cannot tell whether
there is any such thing, or how much. It could be:
  - new streams, whose clients are then told that they were erased;
  - the last tokens of other streams, so that a client's resume is refused;
  - erasures, so that an erased stream can be read again, or runs again;
  - revocations, so that a revoked key or join token works again;
  - new keys, and orders to drain or remove an anchor; or
  - records of private chats, so no peer will draft any chat that is continued within a day.";

pub(super) const UNDO: &str = "\
Now undo what may have come back:
  - Run `draftmesh secrets list`, and revoke again whatever should not be there.
  - Have applications repeat their latest erasures. A stream that has come back is otherwise kept
    for the retention time.";

pub(super) const UNDO_ORDERS: &str =
    "Run `draftmesh anchors list`, and repeat any drain or removal that it does not show.";

const NO_MODEL: &str =
    "A witness has no model, so nothing is served until an anchor returns or joins.";

/// Founds the cluster, and records its id beside the certificates. If an id is recorded there already,
/// it only checks that the cluster serves.
pub(super) async fn found(
    links: &Links,
    anchors: &[Address],
    secrets: &Folder,
    wait: Duration,
) -> Result<()> {
    if secrets.cluster()?.is_none() {
        match found_anew(links, anchors, secrets, wait).await {
            // A pilot that was just starting has recorded its id in this folder meanwhile.
            Err(error)
                if matches!(error.downcast_ref(), Some(Refusal::Founded(..)))
                    && secrets.cluster()?.is_some() => {}
            outcome => return outcome,
        }
    }
    let is_serving = comes_to_serve(links, anchors, secrets, wait).await;
    let cluster = secrets.cluster()?.context("cluster-id has just been deleted; run this again")?;
    ensure!(
        is_serving,
        "--secrets: these belong to cluster {cluster}, which has been founded already; to start \
         afresh, delete cluster-id from every secrets folder and restart every node"
    );
    println!("The cluster is serving. It was founded already, so this has changed nothing.");
    println!("{COPY_THE_ID}");
    Ok(())
}

/// Whether one of the `anchors` serves. This only asks, and gives no order. A pilot founds its cluster
/// by itself, but only once it has loaded its model, so it is given all of `wait`.
async fn comes_to_serve(
    links: &Links,
    anchors: &[Address],
    secrets: &Folder,
    wait: Duration,
) -> bool {
    let started = Instant::now();
    let (mut seemed_pilot_at, mut has_told) = (started, false);
    loop {
        let answers = join_all(anchors.iter().map(|address| Session::open(links, address))).await;
        let answers = Vec::from_iter(answers.into_iter().flatten().map(|session| session.found));
        if answers.iter().any(|answer| answer.serving) {
            return true;
        }
        let may_be_pilot = match secrets.anchors().len() {
            // An anchor that answers and has no ledger is waiting for a founding.
            0 => answers.iter().all(|answer| !answer.anchors.is_empty()),
            listed => listed == 1,
        };
        if may_be_pilot {
            seemed_pilot_at = Instant::now();
        }
        if seemed_pilot_at.elapsed() >= QUIET_WAIT || started.elapsed() >= wait {
            return false;
        }
        if started.elapsed() >= QUIET_WAIT && !std::mem::replace(&mut has_told, true) {
            eprintln!("Still waiting: {NoneServes}");
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn found_anew(
    links: &Links,
    anchors: &[Address],
    secrets: &Folder,
    wait: Duration,
) -> Result<()> {
    // The folder's list says nothing about anchors of which it has never heard.
    let mut former = secrets.anchors();
    if !anchors.iter().any(|address| former.contains(address)) {
        former.clear();
    }
    let found = |wait| imports::found(links, anchors, &former, secrets, wait);
    let cluster = match found(wait.min(QUIET_WAIT)).await {
        Err(obstacle) if wait > QUIET_WAIT && !matches!(obstacle, Refusal::Founded(..)) => {
            eprintln!("Still waiting: {obstacle}");
            found(wait - QUIET_WAIT).await?
        }
        outcome => outcome?,
    };
    println!("Cluster {cluster} is serving.");
    secrets.set_cluster(cluster).context("the cluster is founded, but its id is not recorded")?;
    // `draftmesh secrets` needs the list, and no anchor may use this copy of the folder.
    if former.is_empty() {
        secrets.set_anchors(&listed(links, anchors).await)?;
    }
    println!("{COPY_THE_ID}");
    Ok(())
}

/// All the anchors of the cluster that has some at `anchors`.
async fn listed(links: &Links, anchors: &[Address]) -> Vec<Address> {
    let sessions = join_all(anchors.iter().map(|address| Session::open(links, address))).await;
    let lists = sessions.into_iter().flatten().map(|session| session.found.anchors);
    lists.max_by_key(|list| list.len()).map_or(anchors.into(), |list| list.into_values().collect())
}

/// Says what could be lost, asks, and forces the survivors to resume.
pub(super) async fn recover(mut order: Order<'_>, never_a_cell: bool) -> Result<()> {
    let Order { links, anchors, secrets, yes, wait, .. } = order;
    let mut plan = operator::plan_recovery(links, anchors).await?;
    println!("{}", describe(&plan));
    let (found, mut kept) = list_withdrawals(&order, &plan).await?;
    let mut agreed = order.select(found.clone(), &kept.export.keys)?;
    let (mut import, notice) = imports::read_for(&plan, links, secrets).await?;
    println!("{notice}");
    // Like the erasures below, these must be in force before the new ledger serves.
    import.keys.absorb(&agreed.revoked);
    // No survivor can tell that its disk is an old copy, so any recovery may lose erasures. Reading a large
    // ledger lengthens the outage, and is not needed if the operator keeps the replies and none is to be erased.
    if kept.replies.is_empty()
        && (order.replies != Some(Replies::Keep) || !agreed.erased.is_empty())
    {
        kept = order.read_logs(&plan.addresses[..1]).await?;
    }
    let erasure = match replies::settle(&order, &kept, true, &mut agreed)? {
        true => Some(Erasure::All),
        false => replies::to_erase_first(&kept, &agreed)?,
    };
    plan.command = Some(match erasure {
        Some(erasure) => ledger::erasing_command(import, erasure),
        None => ledger::founding_command(import),
    });
    let answers = Answers { yes, never_a_cell };
    plan.is_in_service = confirm_recovery(links, &plan.addresses, secrets, answers).await?;
    order.store(plan.ledger.cluster, &found)?;
    let outcome = operator::recover(links, anchors, &plan, wait).await;
    // The source founds the new ledger as soon as every other survivor has answered it.
    let is_unfounded = async || {
        operator::plan_recovery(links, anchors).await.is_ok_and(|now| now.ledger == plan.ledger)
    };
    ensure!(
        outcome != Err(Refusal::NotServing) || !is_unfounded().await,
        "{} got no answer from another survivor, so no ledger was founded; check that {} can all \
         reach each other, and run this again",
        plan.source,
        plan.addresses.join(", ")
    );
    outcome?;
    order.finish(plan.ledger.cluster, &plan.addresses[0], &agreed).await?;
    if plan.has_only_witnesses {
        println!("The ledger has been recovered. {NO_MODEL}");
    } else {
        println!("The cluster is serving.");
    }
    println!("{UNDO}\n  - {UNDO_ORDERS}");
    Ok(())
}

/// Lists and returns the revocations and erasures that neither the source's log nor a survivor's secrets folder has.
/// Running gateways may know of some, and so may logs of other ledgers. Also returns as much of what the source holds
/// as had to be read.
async fn list_withdrawals(order: &Order<'_>, plan: &Recovery) -> Result<(Withdrawals, Holdings)> {
    let mut other = order.read_copies(&plan.other_ledgers).await?;
    other.export.keys.merge(Vec::from(order.read_gateways(&plan.addresses).await.export.keys));
    let imported = Export::of(order.read_folders(&plan.addresses).await?);
    let mut kept = Holdings { export: imported.clone(), ..Holdings::default() };
    // Reading a large ledger would lengthen the outage, so it is done only if there is something to compare.
    if only_in(&other, &kept) != Withdrawals::default() {
        kept = order.read_logs(&plan.addresses[..1]).await?;
        kept.export.keys.merge(Vec::from(imported.keys));
    }
    let mut found = only_in(&other, &kept);
    if found != Withdrawals::default() {
        println!("Other copies have these revocations and erasures, which would be repeated:");
        withdrawals::print("elsewhere", &found);
    }
    order.take_up(plan.ledger.cluster, &mut found)?;
    Ok((found, kept))
}

fn describe(plan: &Recovery) -> String {
    let Recovery { source, entries, survivors, missing, has_only_witnesses, .. } = plan;
    let subject = if *has_only_witnesses { "The ledger" } else { "Service" };
    let mut lines = vec![format!(
        "{subject} would resume on {}, from the {entries} entries in the log of {source}.",
        names(survivors)
    )];
    if *has_only_witnesses {
        lines.push(format!("{NO_MODEL} If one can be started, do that first."));
    }
    lines.push(MAY_BE_LOST.into());
    if !missing.is_empty() {
        lines.push(format!(
            "No answer from {}. Make sure that no client can still reach it. When it returns, it \
             discards what the others lack, and rejoins by itself. But if it has had a recovery of its \
             own, or the missing voters could form a quorum, it keeps its disk until you run \
             `draftmesh anchors choose`.",
            names(missing)
        ));
    }
    if survivors.len() == 1 {
        lines.push("Until another anchor returns or joins, tokens will have no standby.".into());
    }
    lines.join("\n")
}
