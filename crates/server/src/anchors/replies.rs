//! What becomes of the replies in a ledger that may have lost erasures.
//!
//! A reply whose erasure was lost looks like any other. Keeping them all may bring back text that a patron has
//! erased, and erasing them all loses what applications have stored, so the operator decides.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow, ensure};
use clap::ValueEnum;
use ledger::Erasure;
use protocol::holdings::{Fate, Holdings, Withdrawals};
use protocol::{AccountId, StreamId};

use super::withdrawals::{Order, Replies};
use crate::confirmation::{ask, is_at_terminal};

/// This many ids take about 4 MB of a command.
const MOST_LISTED_ERASURES: usize = 200_000;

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

/// What the first command of a ledger that is recovered from `kept` must erase, so that none of the `agreed` replies
/// can be read between its start and a later commit. The others only need tombstones, which can wait.
pub(super) fn to_erase_first(kept: &Holdings, agreed: &Withdrawals) -> Result<Option<Erasure>> {
    let is_held = |id: &StreamId| kept.replies.get(id) == Some(&Fate::Kept);
    let held = BTreeSet::from_iter(agreed.erased.keys().copied().filter(is_held));
    ensure!(
        held.len() <= MOST_LISTED_ERASURES,
        "nothing was changed, since {} replies in this ledger were erased elsewhere, and a recovery can \
         pick out only {MOST_LISTED_ERASURES}; give --replies erase",
        held.len()
    );
    Ok((!held.is_empty()).then_some(Erasure::Of(held)))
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

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn erased_first(held: Range<usize>, erased: Range<usize>) -> Result<Option<Erasure>> {
        let ids = |range: Range<usize>| range.map(|id| StreamId(id as u128));
        let replies = ids(held).map(|id| (id, Fate::Kept)).collect();
        let erased = ids(erased).map(|id| (id, AccountId::default())).collect();
        let agreed = Withdrawals { erased, ..Withdrawals::default() };
        to_erase_first(&Holdings { replies, ..Holdings::default() }, &agreed)
    }

    /// Bug 1353.
    #[test]
    fn a_recovery_first_erases_every_reply_that_it_would_revive_or_is_refused() {
        let many = MOST_LISTED_ERASURES + 1;
        let last = erased_first(many - 1..many + 1, 0..many).unwrap();
        assert!(
            matches!(last, Some(Erasure::Of(ids)) if ids == [StreamId(many as u128 - 1)].into())
        );
        assert!(erased_first(0..5, 5..9).unwrap().is_none());
        assert!(
            erased_first(0..many, 0..many).unwrap_err().to_string().contains("--replies erase")
        );
    }
}
