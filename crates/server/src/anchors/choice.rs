//! `draftmesh anchors choose`: keeps one ledger of a cluster, and gives up whatever it lacks.

use std::collections::BTreeSet;
use std::slice::from_ref;

use anyhow::{Context, Result, ensure};
use protocol::cluster::names;
use protocol::holdings::{Fate, Holdings, Withdrawals, lost_chats};
use protocol::{AnchorId, StreamId};
use replication::operator::{self, Choice, Side};
use secrets::Export;
use secrets::remote::repeat;
use tokio::time::{Instant, sleep};

use super::bootstrap::{UNDO, UNDO_ORDERS};
use super::withdrawals::{self, Order, only_in};
use super::{POLL_INTERVAL, replies};
use crate::confirmation::confirm;
use crate::maintenance::LONGEST_SILENCE;
use crate::secrets::keys;

const ONLY_ON_ONE_SIDE: &str = "\
Those entries hold all that clients and operators did there since the ledgers parted. An idle ledger
adds entries too. To keep a copy, first stop one of those anchors and copy its --data.";

const NO_OTHER: &str = "\
No anchor that answers holds another. Gateways that have seen writes which this one lacks would serve
from it again, without those writes.";

const CHATS_IN_DOUBT: &str = "\
Records of private chats may be lost. Unless the rest of a service of cells has them, no peer would
draft a chat's later turns for a day.";

const PAUSED: &str =
    "the choice is unfinished, and clients may not be served until you run this again";

/// Says what only the other ledgers hold, asks, and has their anchors copy that of `keeper`.
pub(super) async fn choose(mut order: Order<'_>, keeper: AnchorId) -> Result<()> {
    let choice = plan(&order, keeper).await?;
    println!("Ledger {}, which {keeper} at {} holds, would be kept.", choice.kept, choice.address);
    let kept = order.read_logs(from_ref(&choice.address)).await?;
    let (mut found, known_elsewhere) = list_differences(&order, &choice, &kept).await?;
    let mut agreed = order.select(found.clone(), &kept.export.keys)?;
    let repeats_erasures = agreed.erased.len() == found.erased.len();
    agreed.confirmed = list_rolled_back(&order, &choice, &kept).await?;
    if may_miss_commits(&choice) {
        println!("{CHATS_IN_DOUBT}");
        agreed.private_chats.extend(lost_chats());
    }
    let lost_erasures = may_have_lost_erasures(&choice, &kept, &known_elsewhere);
    replies::settle(&order, &kept, lost_erasures, &mut agreed)?;
    confirm("give that up", order.yes)?;

    operator::pause(order.links, order.anchors, &choice, order.wait).await?;
    let mut late = read_again(&order, &choice, &kept, &found).await.context(PAUSED)?;
    withdrawals::add(&mut found, late.clone());
    order.store(choice.kept.cluster, &found).context(PAUSED)?;
    if !repeats_erasures {
        late.erased.clear();
    }
    withdrawals::add(&mut agreed, late);
    // If the ledger serves already, no gateway then moves to it before it has these. Otherwise this fails.
    // The keeper itself may be waiting for what only its folder has.
    for holder in &choice.holders {
        if repeat(order.links, holder, &agreed).await.is_ok() {
            break;
        }
    }
    operator::choose(order.links, order.anchors, &choice, order.wait).await.context(PAUSED)?;
    order.finish(choice.kept.cluster, &choice.address, &agreed).await?;
    println!("The cluster is serving.");
    if choice.given_up.is_empty() {
        println!("{UNDO}\n  - {UNDO_ORDERS}");
    } else {
        println!("{UNDO_ORDERS}");
    }
    Ok(())
}

/// What the ledgers that are given up have added to `found` while the operator read the list. They have been paused,
/// so they will confirm nothing more.
async fn read_again(
    order: &Order<'_>,
    choice: &Choice,
    kept: &Holdings,
    found: &Withdrawals,
) -> Result<Withdrawals> {
    let losers = Vec::from_iter(choice.given_up.iter().flat_map(|side| side.addresses.clone()));
    let mut late = only_in(&order.read_logs(&losers).await?, kept);
    late.revoked = late.revoked.not_in(&found.revoked).into();
    late.erased.retain(|id, _| !found.erased.contains_key(id));
    withdrawals::print(
        "there meanwhile",
        &Withdrawals { private_chats: [].into(), ..late.clone() },
    );
    ensure!(
        late.revoked.revision() == 0 || order.repeats_every_revocation(&kept.export.keys)?,
        "another key has just been revoked, and you must say whether to repeat that"
    );
    Ok(late)
}

/// Gives silent anchors a while to answer, since each restarts when it meets another ledger. Whatever only
/// they hold would be neither listed nor repeated.
async fn plan(order: &Order<'_>, keeper: AnchorId) -> Result<Choice> {
    let (deadline, mut has_told) = (Instant::now() + order.wait.min(LONGEST_SILENCE), false);
    loop {
        let choice = operator::plan_choice(order.links, order.anchors, keeper).await?;
        let Some(address) = choice.silent.first().filter(|_| Instant::now() < deadline) else {
            return Ok(choice);
        };
        if !std::mem::replace(&mut has_told, true) {
            eprintln!("Still waiting: no answer from {address}");
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Whether some of what is given up may be in no log that the command has read.
fn may_miss_commits(Choice { given_up, unheard, .. }: &Choice) -> bool {
    given_up.is_empty()
        || !unheard.is_empty()
        || given_up.iter().any(|side| side.is_serving || side.has_silent_voter)
}

/// Whether a reply in `kept` may have been erased in a copy that the command could not read, or so long ago that
/// no copy remembers it. `known_elsewhere` are the replies and tombstones in the copies that it has read.
fn may_have_lost_erasures(
    choice: &Choice,
    kept: &Holdings,
    known_elsewhere: &BTreeSet<StreamId>,
) -> bool {
    let Choice { given_up, unheard, .. } = choice;
    let has_unknown_reply =
        kept.replies.iter().any(|(id, fate)| *fate == Fate::Kept && !known_elsewhere.contains(id));
    let may_hide_one = |side: &Side| {
        side.has_silent_voter || (has_unknown_reply && ledger::may_forget_erasure_within(side.lost))
    };
    given_up.is_empty() || !unheard.is_empty() || given_up.iter().any(may_hide_one)
}

/// Prints and returns the keys and the page that `kept` itself once had, going by its anchors' secrets folders.
/// An anchor does not serve from a ledger that lacks what its folder has.
async fn list_rolled_back(order: &Order<'_>, choice: &Choice, kept: &Holdings) -> Result<Export> {
    let folders = order.read_exports(&choice.holders).await?;
    let later = Export::combine(folders.into_iter().filter(|it| it.ledger == Some(choice.kept)));
    let mut lost = Export::default();
    for grant in later.keys.in_force().into_iter().filter(|it| !kept.export.keys.covers(it)) {
        println!("A secrets folder would bring back this key: {}", keys::describe(&grant));
        lost.keys.merge([grant]);
    }
    if later.page.revision > kept.export.page.revision {
        println!("A secrets folder would bring back later settings of the chat page.");
        lost.page = later.page;
    }
    Ok(lost)
}

/// Prints all that the other copies have and `kept` lacks, and returns the part that can be repeated. Also
/// returns every reply of which they have a record.
async fn list_differences(
    order: &Order<'_>,
    choice: &Choice,
    kept: &Holdings,
) -> Result<(Withdrawals, BTreeSet<StreamId>)> {
    let (mut found, mut known) = (Withdrawals::default(), BTreeSet::new());
    for side in &choice.given_up {
        if side.ledger == choice.kept {
            let holders = names(&side.anchors);
            println!("The copy on {holders} may have writes that it lacks, and would be deleted.");
        } else {
            println!("{}", describe(side));
        }
        let other = order.read_copies(&side.addresses).await?;
        known.extend(other.replies.keys());
        print_losses(&other, kept);
        let only_there = only_in(&other, kept);
        withdrawals::print("only there", &only_there);
        withdrawals::add(&mut found, only_there);
    }
    println!("{}", if choice.given_up.is_empty() { NO_OTHER } else { ONLY_ON_ONE_SIDE });
    for address in &choice.displaced {
        println!(
            "The anchor at {address} would exit, since its number is taken in the ledger that is kept. \
             Erase its --data, and add it again under another number."
        );
    }
    if !choice.unheard.is_empty() {
        println!(
            "No answer from {}, which held another ledger. That would be given up too, and what it has \
             revoked or erased would come back. Run this again if it returns.",
            names(&choice.unheard)
        );
    }
    let mut elsewhere = order.read_gateways(&choice.holders).await;
    elsewhere.export.keys.merge(order.read_folders(&choice.holders).await?);
    let mut elsewhere = only_in(&elsewhere, kept);
    let is_news = |grant: &&_| !found.revoked.covers(grant);
    elsewhere.revoked = Vec::from_iter(elsewhere.revoked.iter().filter(is_news).cloned()).into();
    withdrawals::print("according to a gateway or a secrets folder", &elsewhere);
    withdrawals::add(&mut found, elsewhere);
    order.take_up(choice.kept.cluster, &mut found)?;
    if found.revoked.revision() > 0 || !found.erased.is_empty() {
        println!("Those revocations and erasures would be repeated in the ledger that is kept.");
    }
    Ok((found, known))
}

fn describe(Side { ledger, anchors, is_serving, shared, lost, .. }: &Side) -> String {
    let state = if *is_serving { "IS SERVING" } else { "does not serve" };
    format!(
        "Ledger {ledger} on {} {state}, and would be deleted. The two have their first {shared} \
         entries in common, and only this one has the {lost} that follow.",
        names(anchors)
    )
}

/// Prints what would be lost with `other`. The ledgers do not show which of them has changed the page.
fn print_losses(other: &Holdings, kept: &Holdings) {
    for grant in other.export.keys.in_force().iter().filter(|it| !kept.export.keys.covers(it)) {
        println!("  Added only there: {}", keys::describe(grant));
    }
    let replies = other.replies.iter().filter(|(_, fate)| **fate == Fate::Kept).map(|(id, _)| id);
    let lost = replies.filter(|id| !kept.replies.contains_key(id));
    withdrawals::print_replies("Replies held only there", lost);
    if other.export.page.revision > 0 && other.export.page != kept.export.page {
        println!("  One of the two has changed the chat page's settings since they parted.");
    }
}
