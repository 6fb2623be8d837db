//! What becomes of the replies in a ledger that may have lost erasures.
//!
//! A reply whose erasure was lost looks like any other. Keeping them all may bring back text that a patron has
//! erased, and erasing them all loses what applications have stored, so the operator decides.

use anyhow::{Result, anyhow, ensure};
use clap::ValueEnum;
use ledger::Erasure;
use protocol::AccountId;
use protocol::holdings::{Fate, Holdings, Withdrawals};
use replication::operator::Recovery;
use secrets::Export;

use super::withdrawals::Order;
use crate::confirmation::{ask, is_at_terminal};

/// This many ids take about 4 MB of a command. Any further erasures are committed once the ledger serves.
const MOST_LISTED_ERASURES: usize = 200_000;

/// The operator's answer.
#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub(super) enum Replies {
    /// Keep them, although any whose erasure was lost can be read again
    Keep,
    /// Erase them all, running or stored
    Erase,
}

/// Adds the replies in `kept` to the erasures that are `agreed`, if the operator so decides. It asks only if there
/// is such a reply, and `kept` may have `lost_erasures`. Returns whether every reply is to be erased.
pub(super) fn settle(
    order: &Order<'_>,
    kept: &Holdings,
    lost_erasures: bool,
    agreed: &mut Withdrawals,
) -> Result<bool> {
    let held = kept.replies.iter().filter(|(_, fate)| **fate == Fate::Kept).map(|(id, _)| *id);
    let has_replies = held.clone().next().is_some();
    let held = Vec::from_iter(held.filter(|id| !agreed.erased.contains_key(id)));
    let decision = match order.replies {
        _ if held.is_empty() => return Ok(has_replies && order.replies == Some(Replies::Erase)),
        Some(decision) => decision,
        None if lost_erasures => ask_about(held.len(), order.yes)?,
        None => return Ok(false),
    };
    if decision == Replies::Erase {
        println!("Replies that would be erased, running or stored: {}", held.len());
        // The ledger charges each tombstone to the account in its own record of the reply.
        agreed.erased.extend(held.into_iter().map(|id| (id, AccountId::default())));
    }
    Ok(decision == Replies::Erase)
}

/// Makes sure that the recovered ledger begins at a version whose first command can erase every reply.
pub(super) fn prepare_to_erase_all(plan: &mut Recovery) -> Result<()> {
    ensure!(
        plan.newest_version >= Erasure::FIRST_VERSION,
        "nothing was changed, since a survivor's release cannot erase replies before it serves them; \
         upgrade every survivor and run this again, or give --replies keep"
    );
    if plan.version < Erasure::FIRST_VERSION {
        plan.version = Erasure::FIRST_VERSION;
        println!("Erasing them completes the upgrade, so only upgraded anchors could rejoin.");
    }
    Ok(())
}

/// The first command of the recovered ledger. It erases replies itself, so that none can be read between the
/// ledger's start and a later commit.
pub(super) fn first_command(
    plan: &Recovery,
    import: Export,
    erases_all: bool,
    agreed: &Withdrawals,
) -> Vec<u8> {
    let listed = agreed.erased.keys().take(MOST_LISTED_ERASURES).copied();
    if erases_all {
        ledger::erasing_command(import, Erasure::All)
    } else if plan.version >= Erasure::FIRST_VERSION && !agreed.erased.is_empty() {
        ledger::erasing_command(import, Erasure::Of(listed.collect()))
    } else {
        ledger::founding_command(import)
    }
}

fn ask_about(count: usize, has_agreed: bool) -> Result<Replies> {
    let doubt = format!(
        "any reply in this ledger (it has {count}) may have been erased since, and would then come back"
    );
    let refusal =
        format!("nothing was changed, since {doubt}; give --replies keep or --replies erase");
    ensure!(!has_agreed || is_at_terminal(), refusal);
    let answer = ask(&format!(
        "Note that {doubt}.\nType `keep` to keep them all, or `erase` to erase them all"
    ))?;
    Replies::from_str(&answer, true).map_err(|_| anyhow!(refusal))
}
