//! What becomes of the replies in a ledger that may have lost erasures.
//!
//! A reply whose erasure was lost looks like any other. Keeping them all may bring back text that a patron has
//! erased, and erasing them all loses what applications have stored, so the operator decides.

use anyhow::{Result, anyhow, ensure};
use clap::ValueEnum;
use protocol::AccountId;
use protocol::holdings::{Fate, Holdings, Withdrawals};

use super::withdrawals::Order;
use crate::confirmation::{ask, is_at_terminal};

/// The operator's answer.
#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub(super) enum Replies {
    /// Keep them, although any whose erasure was lost can be read again
    Keep,
    /// Erase them all, running or stored
    Erase,
}

/// Adds the replies in `kept` to the erasures that are `agreed`, if the operator so decides. It asks only if there
/// is such a reply, and `kept` may have `lost_erasures`.
pub(super) fn settle(
    order: &Order<'_>,
    kept: &Holdings,
    lost_erasures: bool,
    agreed: &mut Withdrawals,
) -> Result<()> {
    let held = kept.replies.iter().filter(|(_, fate)| **fate == Fate::Kept).map(|(id, _)| *id);
    let held = Vec::from_iter(held.filter(|id| !agreed.erased.contains_key(id)));
    let decision = match order.replies {
        _ if held.is_empty() => return Ok(()),
        Some(decision) => decision,
        None if lost_erasures => ask_about(held.len(), order.yes)?,
        None => return Ok(()),
    };
    if decision == Replies::Erase {
        println!("Replies that would be erased, running or stored: {}", held.len());
        // The ledger charges each tombstone to the account in its own record of the reply.
        agreed.erased.extend(held.into_iter().map(|id| (id, AccountId::default())));
    }
    Ok(())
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
