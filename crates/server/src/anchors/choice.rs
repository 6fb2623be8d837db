//! `draftmesh anchors choose`: keeps one ledger of a cluster that has split, and gives up the others.

use std::time::Duration;

use anyhow::Result;
use link::Links;
use protocol::cluster::names;
use protocol::{Address, AnchorId};
use replication::operator::{self, Choice, Side};
use secrets::Export;
use secrets::remote::{NoAnswer, read_folders};

use super::bootstrap::advise_undoing;
use crate::confirmation::confirm;
use crate::secrets::keys;

const ONLY_ON_ONE_SIDE: &str = "\
Those entries hold all that clients and operators did there since the ledgers parted: replies,
erasures, new keys, revocations and the page's settings. An idle ledger adds entries too. To keep a
copy, first stop one of those anchors and copy its --data.";

/// Says what only the other ledgers hold, asks unless `yes`, and has their anchors copy that of `keeper`.
pub(super) async fn choose(
    links: &Links,
    anchors: &[Address],
    keeper: AnchorId,
    yes: bool,
    wait: Duration,
) -> Result<()> {
    let choice = operator::plan_choice(links, anchors, keeper).await?;
    let is_split = !choice.given_up.is_empty();
    println!("Ledger {}, which {keeper} at {} holds, would be kept.", choice.kept, choice.address);
    let mut may_keys_differ = false;
    for side in &choice.given_up {
        println!("{}", describe(side));
        let compared = print_differences(links, &choice, side).await;
        may_keys_differ |= compared
            .inspect_err(|error| println!("  Its keys cannot be compared: {error}"))
            .unwrap_or(true);
    }
    println!(
        "{}",
        if is_split { ONLY_ON_ONE_SIDE } else { "No anchor that answers holds another." }
    );
    confirm("give that up", yes || !is_split)?;
    operator::choose(links, anchors, &choice, wait).await?;
    println!("The cluster is serving.");
    if is_split {
        advise_undoing(may_keys_differ);
    }
    Ok(())
}

fn describe(Side { ledger, anchors, is_serving, shared, lost, .. }: &Side) -> String {
    let state = if *is_serving { "IS SERVING" } else { "does not serve" };
    format!(
        "Ledger {ledger} on {} {state}, and would be deleted. The two have their first {shared} \
         entries in common, and only this one has the {lost} that follow.",
        names(anchors)
    )
}

/// Prints what only `side` has done to the keys, as its anchors' secrets folders show, and returns whether
/// there is any such thing. The folders do not show which side has changed the page.
async fn print_differences(links: &Links, choice: &Choice, side: &Side) -> Result<bool, NoAnswer> {
    let kept = Export::combine(read_folders(links, std::slice::from_ref(&choice.address)).await?);
    let lost = Export::combine(read_folders(links, &side.addresses).await?);
    let only_there = Vec::from_iter(lost.keys.iter().filter(|grant| !kept.keys.covers(grant)));
    for grant in &only_there {
        let change = if grant.is_in_force() { "Added" } else { "Revoked" };
        println!("  {change} only there: {}", keys::describe(grant));
    }
    if lost.page.revision > 0 && lost.page != kept.page {
        println!("  One of the two has changed the chat page's settings since they parted.");
    }
    Ok(!only_there.is_empty())
}
