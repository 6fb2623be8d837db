//! `draftmesh anchors choose`: keeps one ledger of a cluster that has split, and gives up the others.

use std::time::Duration;

use anyhow::Result;
use link::Links;
use protocol::cluster::names;
use protocol::{Address, AnchorId};
use replication::operator::{self, Choice, Side};
use secrets::Export;
use secrets::remote::{NoAnswer, read_folders};

use super::bootstrap::AFTER_RECOVERY;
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
    for side in &choice.given_up {
        println!("{}", describe(side));
        match changes_of_keys(links, &choice, side).await {
            Ok(changes) => changes.iter().for_each(|change| println!("  {change}")),
            Err(error) => println!("  Its keys cannot be compared: {error}"),
        }
    }
    println!(
        "{}",
        if is_split { ONLY_ON_ONE_SIDE } else { "No anchor that answers holds another." }
    );
    confirm("give that up", yes || !is_split)?;
    operator::choose(links, anchors, &choice, wait).await?;
    println!("The cluster is serving.");
    if is_split {
        println!("{AFTER_RECOVERY}");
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

/// What only `side` has done to the keys and the page, as its anchors' secrets folders show.
async fn changes_of_keys(
    links: &Links,
    choice: &Choice,
    side: &Side,
) -> Result<Vec<String>, NoAnswer> {
    let kept = Export::combine(read_folders(links, std::slice::from_ref(&choice.address)).await?);
    let lost = Export::combine(read_folders(links, &side.addresses).await?);
    let only_there = lost.keys.iter().filter(|grant| !kept.keys.covers(grant));
    let changes = only_there.map(|grant| {
        let change = if grant.is_in_force() { "Added" } else { "Revoked" };
        format!("{change} only there: {}", keys::describe(grant))
    });
    let is_page_changed = lost.page.revision > 0 && lost.page != kept.page;
    Ok(changes.chain(is_page_changed.then(|| "Its chat page has other settings.".into())).collect())
}
