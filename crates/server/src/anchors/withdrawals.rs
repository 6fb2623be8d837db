//! Keeps in force the revocations, erasures and private chats that a recovery or a choice would otherwise undo.
//!
//! The command reads them from every other copy in reach, lists them, and has the ledger that is kept commit
//! them as ordinary commands. Nothing else passes from one ledger to another.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use link::Links;
use protocol::cluster::names;
use protocol::holdings::{Fate, Holdings, PrivateChats, Withdrawals};
use protocol::{Address, ClusterId, StreamId};
use secrets::remote::{read_folders, read_gateways, read_holdings, repeat, repeat_and_accept_loss};
use secrets::{Export, Folder, Grant, Grants, Kind, write_private};
use tokio::time::Instant;

use crate::confirmation::{ask, is_at_terminal};
use crate::maintenance::LONGEST_SILENCE;
use crate::secrets::keys::{describe, patiently};

/// The most replies that are listed by their ids.
const LISTED_REPLIES: usize = 20;

/// What the operator decides about replies whose erasure may have been lost.
#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub(super) enum Replies {
    /// Keep them, although any whose erasure was lost can be read again
    Keep,
    /// Erase them all, running or stored
    Erase,
}

/// What `recover` and `choose` are both told.
pub(super) struct Order<'a> {
    pub links: &'a Links,
    pub anchors: &'a [Address],
    pub secrets: &'a Folder,
    pub secrets_path: PathBuf,
    pub yes: bool,
    /// The operator's `--repeat`.
    pub repeat: Vec<String>,
    /// The operator's `--replies`.
    pub replies: Option<Replies>,
    pub wait: Duration,
}

impl Order<'_> {
    /// All that the anchors at `addresses` hold in their logs. An erasure in any of them counts.
    pub(super) async fn read_logs(&self, addresses: &[Address]) -> Result<Holdings> {
        let mut all = Holdings::default();
        for address in addresses {
            // An anchor restarts when it meets another ledger.
            let read = async || Ok(read_holdings(self.links, address).await?);
            let held = patiently(Instant::now() + self.wait.min(LONGEST_SILENCE), read).await;
            let held = held.context("cannot read an anchor's revocations and erasures")?;
            all.export = Export::combine([all.export, held.export]);
            add_chats(&mut all.private_chats, held.private_chats);
            for (id, fate) in held.replies {
                if fate != Fate::Kept || !all.replies.contains_key(&id) {
                    all.replies.insert(id, fate);
                }
            }
        }
        Ok(all)
    }

    /// The same, with the revocations in their secrets folders.
    pub(super) async fn read_copies(&self, addresses: &[Address]) -> Result<Holdings> {
        let mut all = self.read_logs(addresses).await?;
        all.export.keys.merge(self.read_folders(addresses).await?);
        Ok(all)
    }

    /// Only the revocations in their secrets folders.
    pub(super) async fn read_folders(&self, addresses: &[Address]) -> Result<Vec<Grant>> {
        Ok(Export::combine(self.read_exports(addresses).await?).revocations().keys.into())
    }

    /// All that is in their secrets folders.
    pub(super) async fn read_exports(&self, addresses: &[Address]) -> Result<Vec<Export>> {
        let read = async || Ok(read_folders(self.links, addresses).await?);
        let folders = patiently(Instant::now() + self.wait.min(LONGEST_SILENCE), read).await;
        folders.context("cannot read an anchor's revocations, so nothing was changed")
    }

    /// The revocations that running gateways have told the anchors at `addresses` of.
    pub(super) async fn read_gateways(&self, addresses: &[Address]) -> Holdings {
        let export = Export::of(Vec::from(read_gateways(self.links, addresses).await));
        Holdings { export, ..Holdings::default() }
    }

    /// Those of `found` that are to be repeated in a ledger which has the keys `kept`.
    ///
    /// A thief whose key is revoked there may have used it on an old copy to revoke the honest keys. Neither
    /// ledger records who revoked what, so only the operator can tell.
    pub(super) fn select(&mut self, found: Withdrawals, kept: &Grants) -> Result<Withdrawals> {
        let is_in_doubt = (self.doubts_erasures()? && !found.erased.is_empty())
            || (self.doubts_revocations(kept)? && found.revoked.revision() > 0);
        if is_in_doubt && self.repeat.is_empty() {
            let doubt = "an operator key or a certificate that has since been revoked could have made \
                those revocations or erasures";
            let answers = "`all`, `none`, or a list of keys' names and `erasures`, with commas";
            ensure!(
                !self.yes || is_at_terminal(),
                "nothing was changed, since {doubt}; give --repeat {answers}"
            );
            let answer =
                ask(&format!("Note that {doubt}.\nWhich are to be repeated? Type {answers}"))?;
            ensure!(!answer.is_empty(), "nothing was changed; answer, or give --repeat");
            self.repeat = answer.split(',').map(|it| it.trim().into()).collect();
        }
        narrow(found, &self.repeat)
    }

    /// Whether the operator's answer also covers revocations that were not on the list.
    pub(super) fn repeats_every_revocation(&self, kept: &Grants) -> Result<bool> {
        Ok(self.repeat == ["all"] || (self.repeat.is_empty() && !self.doubts_revocations(kept)?))
    }

    fn doubts_erasures(&self) -> Result<bool> {
        Ok(self.secrets.generation()?.oldest_valid > 0)
    }

    fn doubts_revocations(&self, kept: &Grants) -> Result<bool> {
        let has_revoked = kept.iter().any(|it| it.kind == Kind::OperatorKey && !it.is_in_force());
        Ok(has_revoked || self.doubts_erasures()?)
    }

    /// Saves what was `found` in other copies, which may be deleted before the ledger that is kept has committed it.
    /// The operator's answers are left out, since they bind only the order for which they were given.
    pub(super) fn store(&self, cluster: ClusterId, found: &Withdrawals) -> Result<()> {
        if *found != Withdrawals::default() {
            write_private(&self.path_for(cluster), &serde_json::to_string(found)?)?;
        }
        Ok(())
    }

    /// Lists what an interrupted command has stored, and adds it to `found`.
    pub(super) fn take_up(&self, cluster: ClusterId, found: &mut Withdrawals) -> Result<()> {
        let path = self.path_for(cluster);
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            bytes => bytes.with_context(|| format!("cannot read {}", path.display()))?,
        };
        // Release 0.4 stored its answers too.
        let Withdrawals { revoked, erased, private_chats, .. } = serde_json::from_slice(&bytes)
            .with_context(|| format!("{} is damaged", path.display()))?;
        let left = Withdrawals { revoked, erased, private_chats, ..Withdrawals::default() };
        print("according to an interrupted command", &left);
        add(found, left);
        Ok(())
    }

    /// Has the ledger at `keeper` commit `withdrawals`, and then the operator's acceptance of what it has lost.
    pub(super) async fn finish(
        &self,
        cluster: ClusterId,
        keeper: &Address,
        withdrawals: &Withdrawals,
    ) -> Result<()> {
        let deadline = Instant::now() + self.wait.max(LONGEST_SILENCE);
        let commit = async || Ok(repeat_and_accept_loss(self.links, keeper, withdrawals).await?);
        let behind = patiently(deadline, commit).await.context(
            "the ledger is in place, but has not confirmed any revocations and erasures, and gateways may \
             refuse it; finish with `draftmesh anchors choose` and the number of one of its anchors",
        )?;
        match std::fs::remove_file(self.path_for(cluster)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ if behind.is_empty() => Ok(()),
            _ => self.await_cells(keeper, &withdrawals.revoked, deadline).await,
        }
    }

    /// Returns once every cell of the directory at `keeper` has the revocations, or has been forgotten.
    async fn await_cells(
        &self,
        keeper: &Address,
        revoked: &Grants,
        deadline: Instant,
    ) -> Result<()> {
        let revocations = Withdrawals { revoked: revoked.clone(), ..Withdrawals::default() };
        let confirm = async || {
            let behind = repeat(self.links, keeper, &revocations).await?;
            ensure!(
                behind.is_empty(),
                "the revoked keys may still work in {}; start each, or if it is lost, run `draftmesh \
                 cells forget` with its number",
                names(&behind)
            );
            Ok(())
        };
        let Err(reason) = patiently(Instant::now() + LONGEST_SILENCE, confirm).await else {
            return Ok(());
        };
        eprintln!("The loss is accepted. Still waiting: {reason}");
        let outcome = patiently(deadline, confirm).await;
        outcome.context("the directory has the revocations and will pass them on, but not every cell has them yet")
    }

    fn path_for(&self, cluster: ClusterId) -> PathBuf {
        self.secrets_path.join(format!("to-repeat-{cluster}.json"))
    }
}

pub(super) fn add(all: &mut Withdrawals, more: Withdrawals) {
    let Withdrawals { revoked, erased, private_chats, declined, confirmed } = more;
    all.revoked.merge(Vec::from(revoked));
    all.erased.extend(erased);
    add_chats(&mut all.private_chats, private_chats);
    all.declined.extend(declined);
    all.confirmed = Export::combine([std::mem::take(&mut all.confirmed), confirmed]);
}

fn add_chats(all: &mut PrivateChats, more: PrivateChats) {
    for (chat, (privacy, account)) in more {
        let (strictest, _) = all.entry(chat).or_insert((privacy, account));
        *strictest = privacy.max(*strictest);
    }
}

/// The revocations and erasures that `other` has and `kept` lacks, and all its private chats. A chat that
/// both know may have had a later turn there, so that the record in `kept` would expire too soon.
pub(super) fn only_in(other: &Holdings, kept: &Holdings) -> Withdrawals {
    let mut revoked = Vec::from(other.export.revocations().keys);
    revoked.retain(|grant| !kept.export.keys.covers(grant));
    let erased = other.replies.iter().filter_map(|(id, fate)| match (fate, kept.replies.get(id)) {
        (Fate::Erased(account), None | Some(Fate::Kept)) => Some((*id, *account)),
        _ => None,
    });
    Withdrawals {
        revoked: revoked.into(),
        erased: erased.collect(),
        private_chats: other.private_chats.clone(),
        ..Withdrawals::default()
    }
}

/// Lists `withdrawals`, which were made at `place`.
pub(super) fn print(place: &str, withdrawals: &Withdrawals) {
    for grant in withdrawals.revoked.iter() {
        println!("  Revoked {place}: {}", describe(grant));
    }
    print_replies(&format!("Replies erased or expired {place}"), withdrawals.erased.keys());
    if !withdrawals.private_chats.is_empty() {
        println!("  Private chats, which would stay private: {}", withdrawals.private_chats.len());
    }
}

pub(super) fn print_replies<'a>(heading: &str, ids: impl Iterator<Item = &'a StreamId>) {
    let ids = Vec::from_iter(ids);
    if !ids.is_empty() {
        let first = names(&ids[..ids.len().min(LISTED_REPLIES)]);
        let rest = if ids.len() > LISTED_REPLIES { ", ..." } else { "" };
        println!("  {heading}: {} ({first}{rest})", ids.len());
    }
}

/// Those of `found` that the operator has `named`. Naming nothing means all. Chats stay private in any case,
/// since that refuses no one.
fn narrow(mut found: Withdrawals, named: &[String]) -> Result<Withdrawals> {
    let mut named = BTreeSet::from_iter(named.iter().map(String::as_str));
    let has_choice = found.revoked.revision() > 0 || !found.erased.is_empty();
    if named.is_empty() || named == ["all"].into() || !has_choice {
        return Ok(found);
    } else if named == ["none"].into() {
        named.clear();
    }
    let is_listed =
        |name: &str| name == "erasures" || found.revoked.iter().any(|it| it.name == name);
    if let Some(name) = named.iter().find(|name| !is_listed(name)) {
        bail!("nothing was changed, since no revocation of `{name}` is listed; check that name");
    }
    let (revoked, declined): (Vec<_>, _) =
        Vec::from(found.revoked).into_iter().partition(|grant| named.contains(&*grant.name));
    found.revoked = revoked.into();
    found.declined = declined.iter().map(Grant::caller).collect();
    found.erased.retain(|_, _| named.contains("erasures"));
    Ok(found)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use link::{Identity, Tcp};
    use protocol::AccountId;
    use protocol::holdings::lost_chats;
    use secrets::KeyLimits;

    use super::*;

    fn withdrawals(names: &[&str], erased: &[u128]) -> Withdrawals {
        let revoked =
            |name: &&str| Grant::new(name, Kind::ApiKey, KeyLimits::default(), name).revoked();
        let erased = erased.iter().map(|id| (StreamId(*id), AccountId(7))).collect();
        let revoked = Vec::from_iter(names.iter().map(revoked)).into();
        Withdrawals { revoked, erased, private_chats: lost_chats(), ..Withdrawals::default() }
    }

    fn declining(names: &[&str], rest: Withdrawals) -> Option<Withdrawals> {
        let declined = withdrawals(names, &[]).revoked.iter().map(Grant::caller).collect();
        Some(Withdrawals { declined, ..rest })
    }

    #[test]
    fn only_what_the_operator_names_is_repeated_and_a_mistyped_name_is_refused() {
        let found = withdrawals(&["ann", "shop"], &[1]);
        for (answer, expected) in [
            ("all", Some(found.clone())),
            ("none", declining(&["ann", "shop"], withdrawals(&[], &[]))),
            ("shop", declining(&["ann"], withdrawals(&["shop"], &[]))),
            ("erasures,ann", declining(&["shop"], withdrawals(&["ann"], &[1]))),
            ("shpo", None),
            ("none,all", None),
        ] {
            let named = Vec::from_iter(answer.split(',').map(String::from));
            assert_eq!(narrow(found.clone(), &named).ok(), expected, "{answer}");
        }
    }

    #[tokio::test]
    async fn what_an_interrupted_command_has_found_is_taken_up_by_the_next_for_that_cluster() {
        let path = tempfile::tempdir().unwrap();
        let order = Order {
            links: &Links::new(Arc::new(Tcp), Identity::unchecked()),
            anchors: &[],
            secrets: &Folder::at(path.path()),
            secrets_path: path.path().into(),
            yes: true,
            repeat: Vec::new(),
            replies: None,
            wait: Duration::ZERO,
        };
        let save = |cluster, mut agreed| {
            order.take_up(ClusterId(cluster), &mut agreed).unwrap();
            order.store(ClusterId(cluster), &agreed).map(|()| agreed).unwrap()
        };
        save(1, withdrawals(&["ann"], &[u128::MAX]));
        assert_eq!(save(2, Withdrawals::default()), Withdrawals::default());
        assert_eq!(
            save(1, withdrawals(&["shop"], &[])),
            withdrawals(&["ann", "shop"], &[u128::MAX])
        );
    }
}
