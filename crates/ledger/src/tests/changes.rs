//! Operators' changes of the keys and the page, when copies of them arrive late.

use protocol::changes::ChangeId;
use protocol::export::{Export, ServerChange};
use protocol::keys::{Grant, KeyAction, KeyChange, KeyLimits, KeyRefusal, Kind};
use protocol::page::{Page, PageChange};

use super::*;

pub(super) fn operator(name: &str) -> Grant {
    Grant::new(name, Kind::OperatorKey, KeyLimits::default(), name)
}

fn catalogue(secret: &str) -> KeyAction {
    KeyAction::Add(Grant::new("catalogue", Kind::ApiKey, KeyLimits::default(), secret))
}

impl Cluster {
    fn with_operators() -> Self {
        let mut cluster = Self::new();
        cluster.apply(Command::Import(Export::of([operator("ann"), operator("bob")])));
        cluster
    }

    /// The id of a new request by the operator of this name.
    pub(super) fn change_id(&self, asker: &str) -> ChangeId {
        let after = self.state.settings().change_count();
        ChangeId { operator: operator(asker).caller(), after, nonce: after.0.into() }
    }

    /// Applies a change by Ann, and returns a copy of it with its outcome.
    fn change_keys(&mut self, action: KeyAction) -> (Command, Outcome) {
        let command = Command::ChangeKeys(KeyChange { id: self.change_id("ann"), action });
        (command.clone(), self.apply(command))
    }

    /// The same, for a new system prompt that names no revision.
    fn save_prompt(&mut self, prompt: &str) -> (Command, Outcome) {
        let page = Page { system_prompt: prompt.into(), ..Page::default() };
        let command =
            Command::ChangePage(PageChange { id: self.change_id("ann"), replaces: None, page });
        (command.clone(), self.apply(command))
    }
}

#[test]
fn a_revocation_withdraws_the_key_that_has_the_name_now_and_its_late_copy_withdraws_no_other() {
    let (mut cluster, revoke) = (Cluster::with_operators(), KeyAction::Revoke("catalogue".into()));
    let too_early = cluster.change_keys(revoke.clone());
    assert_eq!(too_early.1, Outcome::KeysChanged(Err(KeyRefusal::NoSuchName)));
    let addition = cluster.change_keys(catalogue("first"));
    let revocation = cluster.change_keys(revoke.clone());
    cluster.change_keys(catalogue("second"));
    for (copy, outcome) in [too_early, addition, revocation] {
        assert_eq!(cluster.apply(copy), outcome);
    }
    let in_force = |cluster: &Cluster| {
        ["first", "second"].map(|it| cluster.state.settings().grants().find(it).is_some())
    };
    assert_eq!(in_force(&cluster), [false, true]);
    assert_eq!(cluster.change_keys(revoke).1, Outcome::KeysChanged(Ok(())));
    assert_eq!(in_force(&cluster), [false, false]);
}

#[test]
fn a_copy_of_a_change_that_revoked_its_own_operator_succeeds_too() {
    let mut cluster = Cluster::with_operators();
    let (copy, outcome) = cluster.change_keys(KeyAction::Revoke("ann".into()));
    assert_eq!([outcome, cluster.apply(copy)], [const { Outcome::KeysChanged(Ok(())) }; 2]);
}

#[test]
fn a_page_that_names_no_revision_replaces_any_and_its_late_copy_succeeds_and_undoes_nothing() {
    let mut cluster = Cluster::with_operators();
    let (copy, first) = cluster.save_prompt("Open.");
    let (_, second) = cluster.save_prompt("Closed.");
    assert_eq!([first, second, cluster.apply(copy)], [const { Outcome::PageChanged(Ok(())) }; 3]);
    assert_eq!(
        (cluster.state.settings().page().revision, &*cluster.state.settings().page().system_prompt),
        (2, "Closed.")
    );
}

#[test]
fn a_copy_that_is_too_old_to_be_recognised_changes_nothing() {
    let mut cluster = Cluster::with_operators();
    let (copy, _) = cluster.save_prompt("Open.");
    (0..1024).for_each(|_| drop(cluster.save_prompt("Closed.")));
    assert_eq!(cluster.apply(copy), Outcome::TooLate);
    assert_eq!(cluster.state.settings().page().system_prompt, "Closed.");
}

#[test]
fn a_late_copy_of_a_servers_revocation_spares_the_key_that_has_the_name_by_now() {
    let mut cluster = Cluster::with_operators();
    cluster.change_keys(catalogue("first"));
    let (after, action) =
        (cluster.state.settings().change_count(), KeyAction::Revoke("catalogue".into()));
    let copy = Command::ChangeKeysAsServer(ServerChange { after, nonce: u128::MAX, action });
    assert_eq!(cluster.apply(copy.clone()), Outcome::KeysChanged(Ok(())));
    cluster.change_keys(catalogue("second"));
    assert_eq!(cluster.apply(copy), Outcome::KeysChanged(Ok(())));
    let keys = cluster.state.settings().grants();
    assert!(keys.find("first").is_none() && keys.find("second").is_some());
}

/// Every token waits while a change is applied. The quickest of many revocations is compared, since
/// a busy machine does not interrupt them all.
#[test]
fn a_revocation_takes_about_as_long_among_thousands_of_keys_as_among_a_few() {
    let quickest_among = |keys: u32| {
        let name = |number| format!("key {number}");
        let key = |name: String| Grant::new(&name, Kind::ApiKey, KeyLimits::default(), &name);
        let mut cluster = Cluster::with_operators();
        cluster.apply(Command::Import(Export::of((0..keys).map(name).map(key))));
        let revoke = |name| {
            let began = std::time::Instant::now();
            let (_, outcome) = cluster.change_keys(KeyAction::Revoke(name));
            assert_eq!(outcome, Outcome::KeysChanged(Ok(())));
            began.elapsed()
        };
        (0..40).map(name).map(revoke).min().unwrap()
    };
    let (few, many) = (quickest_among(40), quickest_among(8_000));
    assert!(many < 4 * few, "a revocation takes longer the more keys there are: {few:?}, {many:?}");
}
