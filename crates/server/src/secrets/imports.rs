//! What a founding or a recovery takes from secrets folders. No other order brings keys into a ledger.

use std::time::Duration;

use anyhow::{Context, Result};
use link::Links;
use protocol::{Address, ClusterId};
use replication::operator::{self, Recovery, Refusal};
use secrets::remote::{NoAnswer, close_folders, read_folders};
use secrets::{Export, Folder};

use super::keys::describe;

/// Does [`operator::found`], with the keys and the page of every founder's folder and of `own`.
pub(crate) async fn found(
    links: &Links,
    anchors: &[Address],
    former: &[Address],
    own: &Folder,
    wait: Duration,
) -> Result<ClusterId, Refusal> {
    let command = |founders: Vec<Address>| async move {
        let silence = |NoAnswer { address, reason }| Refusal::NoAnswer(address, reason);
        let mut exports = close_folders(links, &founders).await.map_err(silence)?;
        let unusable =
            |error: secrets::Error| Refusal::NoAnswer("--secrets".into(), error.to_string());
        exports.push(own.close().map_err(unusable)?);
        Ok(Some(ledger::founding_command(Export::combine(exports))))
    };
    operator::found(links, anchors, former, command, wait).await
}

/// What a recovery is to import from the survivors' folders and `own`, and what to tell the operator first.
pub(crate) async fn read_for(
    plan: &Recovery,
    links: &Links,
    own: &Folder,
) -> Result<(Export, String)> {
    let exports = read_folders(links, &plan.addresses).await;
    let mut exports =
        exports.context("cannot read an anchor's secrets folder, so nothing was changed")?;
    exports.push(own.export_with_all_revocations().context("cannot use --secrets")?);
    let import = for_recovery(exports, &plan.replaced);
    let keys = Vec::from_iter(import.keys.in_force().iter().map(describe)).join("\n  ");
    let revocations =
        "Every revocation in the secrets folders of those anchors and of this command will hold.";
    let notice = match keys.as_str() {
        "" => revocations.into(),
        _ => format!(
            "{revocations} They have these keys, which will work unless that log revokes them:\n  {keys}"
        ),
    };
    Ok((import, notice))
}

/// A folder adds nothing if no ledger has confirmed its keys, or if its ledger is of a generation that an
/// operator has `replaced`. Its revocations still count, since a key that is wrongly refused is noticed at
/// once, and one that wrongly works is not.
fn for_recovery(exports: Vec<Export>, replaced: &[u64]) -> Export {
    Export::combine(exports.into_iter().map(|export| match export.ledger {
        Some(ledger) if !replaced.contains(&ledger.generation) => export,
        _ => export.revocations(),
    }))
}

#[cfg(test)]
mod tests {
    use protocol::cluster::LedgerId;
    use secrets::{Grant, KeyLimits, Kind};

    use super::*;

    #[test]
    fn a_recovery_takes_every_revocation_and_only_keys_that_were_confirmed_and_not_given_up() {
        let key = |name| Grant::new(name, Kind::ApiKey, KeyLimits::default(), name);
        let of = |generation, export| Export {
            ledger: Some(LedgerId { cluster: ClusterId(1), generation }),
            ..export
        };
        let exports = vec![
            of(2, Export::of(["a", "b", "confirmed"].map(key))),
            of(1, Export::of([key("a").revoked(), key("given up")])),
            Export::of([key("b").revoked(), key("unconfirmed")]),
        ];
        assert_eq!(for_recovery(exports, &[1]).keys.in_force(), [key("confirmed")]);
    }
}
