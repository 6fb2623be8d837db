//! Passes on the revocations that an earlier release left in a gateway's folder, which no anchor may share.
//!
//! That release's gateway would have had the ledger commit them. This one does so as the dashboard would, by
//! ordinary requests that the ledger checks, so gateways gain no power for it.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use link::{Identity, Links, Purpose, Tcp};
use protocol::Address;
use protocol::changes::ChangeId;
use protocol::keys::{KeyAction, KeyChange};
use protocol::serving::{FromGateway, ToGateway};
use secrets::{Folder, Grant, Grants, Kind};
use tokio::time::{sleep, timeout};
use upgrade::KEY_FILES;

const COMMIT_TIMEOUT: Duration = Duration::from_secs(10);
const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(500);

/// An earlier release's keys.
pub(crate) struct OldKeys {
    all: Grants,
    /// The revocations that `draftmesh secrets revoke` made on this machine, and no ledger had committed.
    pending: Grants,
}

impl OldKeys {
    /// Those in the secrets folder at `path`, unless a ledger has imported them.
    pub(crate) fn read(path: &Path) -> Result<Option<Self>> {
        let Some(all) = super::old_keys(path)? else { return Ok(None) };
        let text = Folder::at(path).read_own(KEY_FILES[0])?;
        Ok(Some(Self { all: all.keys, pending: upgrade::read_pending_revocations(&text)?.keys }))
    }

    /// Returns once the ledger has every revocation that is [due](Self::is_due).
    pub(crate) async fn pass_on(self, identity: Identity, folder: Folder, anchors: Vec<Address>) {
        let links = Links::new(Arc::new(Tcp), identity);
        loop {
            let directory = folder.gateway_layout().map(|layout| layout.directory_nodes);
            for node in directory.as_ref().unwrap_or(&anchors) {
                while let Ok(Ok(revoked)) =
                    timeout(COMMIT_TIMEOUT, self.revoke_next(&links, node)).await
                {
                    let Some(name) = revoked else { return };
                    tracing::info!(name, "committed a revocation that an earlier release had left");
                }
            }
            sleep(BETWEEN_ATTEMPTS).await;
        }
    }

    /// Whether `grant` is to be revoked in a ledger that has the keys `in_ledger`.
    ///
    /// A revocation that is not pending came from another copy of the ledger. If an operator key that was
    /// known there has been revoked in this one, its thief may have made that revocation.
    fn is_due(&self, grant: &Grant, in_ledger: &Grants) -> bool {
        let is_revoked_in = |keys: &Grants| keys.latest(grant).is_some_and(|it| !it.is_in_force());
        let is_suspect = |it: &Grant| {
            it.kind == Kind::OperatorKey && !it.is_in_force() && self.all.latest(it).is_some()
        };
        is_revoked_in(&self.pending)
            || is_revoked_in(&self.all) && !in_ledger.iter().any(is_suspect)
    }

    /// Returns the name of the key that it has revoked, or `None` if there is nothing more to do.
    async fn revoke_next(&self, links: &Links, node: &Address) -> Result<Option<String>> {
        let (mut requests, mut news) = links.dial(node, Purpose::Gateway).await?.split();
        requests.send(&FromGateway::CatchUp { request_id: 0 }).await?;
        let mut in_ledger = None;
        let after = loop {
            match news.recv().await? {
                ToGateway::Grants(grants)
                | ToGateway::SomeGrants(grants)
                | ToGateway::ChangedGrants(grants) => {
                    in_ledger.get_or_insert_with(Grants::default).merge(grants);
                }
                ToGateway::CaughtUp { outcome, .. } => break outcome?,
                _ => {}
            }
        };
        let in_ledger = in_ledger.context("the anchor sent no keys")?;
        let (due, kept): (Vec<_>, Vec<_>) =
            in_ledger.in_force().into_iter().partition(|it| self.is_due(it, &in_ledger));
        // A request revokes every key of one name.
        let mut names = due.iter().map(|grant| grant.name.clone());
        let Some(name) = names.find(|name| kept.iter().all(|it| it.name != *name)) else {
            for Grant { name, .. } in
                due.iter().chain(&kept).filter(|it| self.all.covers(&it.revoked()))
            {
                tracing::warn!(
                    name,
                    "only this gateway refuses that key; if all should, revoke it on a server"
                );
            }
            return Ok(None);
        };
        let operator = kept.iter().find(|it| it.kind == Kind::OperatorKey);
        let operator = operator.context("no operator key would be left")?.caller();
        let id = ChangeId { operator, after, nonce: rand::random() };
        let change = KeyChange { id, action: KeyAction::Revoke(name.clone()) };
        requests.send(&FromGateway::ChangeKeys { request_id: 1, change }).await?;
        loop {
            if let ToGateway::KeysChanged { outcome, .. } = news.recv().await? {
                return Ok(outcome?.map(|()| Some(name))?);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use secrets::KeyLimits;

    use super::*;

    #[test]
    fn a_revocation_that_a_thief_may_have_made_on_another_ledger_is_not_passed_on() {
        let key = |name, kind, secret| Grant::new(name, kind, KeyLimits::default(), secret);
        let (shop, thief) = (key("shop", Kind::ApiKey, "1"), key("eve", Kind::OperatorKey, "2"));
        for (is_pending, thief_in_ledger, expected) in [
            (true, thief.revoked(), true),
            (false, thief.clone(), true),
            (false, thief.revoked(), false),
        ] {
            let pending = Vec::from_iter(is_pending.then(|| shop.revoked())).into();
            let old = OldKeys { all: vec![shop.revoked(), thief.clone()].into(), pending };
            let in_ledger = vec![shop.clone(), thief_in_ledger].into();
            assert_eq!(old.is_due(&shop, &in_ledger), expected);
            assert!(!old.is_due(&key("shop", Kind::ApiKey, "a later one"), &in_ledger));
        }
    }
}
