use std::panic::{AssertUnwindSafe, catch_unwind};

use super::*;
use crate::integrity::entries_used;
use crate::keys::{KeyLimits, check_name};

fn operator(name: &str) -> Grant {
    Grant::new(name, Kind::OperatorKey, KeyLimits::default(), name)
}

fn revoke(name: &str) -> KeyAction {
    KeyAction::Revoke(name.into())
}

#[test]
fn of_two_operators_who_revoke_each_other_the_second_can_do_nothing_more() {
    let mut keys = Grants::from(["ann", "bob", "cy"].map(operator).to_vec());
    assert_eq!(keys.apply_for(operator("ann").caller(), &revoke("bob")), Ok(()));
    let (before, bob) = (keys.clone(), operator("bob").caller());
    for action in [revoke("ann"), KeyAction::Add(operator("back door"))] {
        assert_eq!(keys.apply_for(bob, &action), Err(KeyRefusal::NotAnOperator));
    }
    assert_eq!(keys, before);
}

#[test]
fn an_operator_may_retire_its_own_key_unless_it_is_the_last() {
    let mut keys = Grants::from(["ann", "bob"].map(operator).to_vec());
    let mut retire = |name| keys.apply_for(operator(name).caller(), &revoke(name));
    assert_eq!(retire("ann"), Ok(()));
    assert_eq!(retire("bob"), Err(KeyRefusal::LastOperatorKey));
}

#[test]
fn a_key_or_a_revocation_that_has_gone_bad_is_neither_acted_on_nor_passed_on() {
    fn only(keys: &mut Grants) -> &mut Grant {
        keys.by_digest.damage().get_mut(&digest("app")).unwrap()
    }
    let revoked = Grant::new("app", Kind::ApiKey, KeyLimits::default(), "app").revoked();
    let account = revoked.caller().into();
    let sound = Grants::from(vec![revoked]);
    let stops = |read: &dyn Fn()| catch_unwind(AssertUnwindSafe(read)).is_err();
    let harms: [fn(&mut Grants); 4] = [
        |keys| only(keys).is_revoked = false,
        |keys| only(keys).kind = Kind::OperatorKey,
        |keys| only(keys).limits.trusted = true,
        |keys| {
            let (digest, grant) = keys.by_digest.damage().remove_with_key(&digest("app")).unwrap();
            keys.by_digest.damage().insert(digest.to_uppercase(), grant);
        },
    ];
    for harm in harms {
        let mut keys = sound.clone();
        harm(&mut keys);
        assert!(stops(&|| _ = keys.find("app")));
        assert!(stops(&|| _ = keys.is_revoked(account)));
        assert!(stops(&|| _ = sound.clone().merge(keys.iter().cloned())));
        assert!(stops(&|| _ = crate::encode(&keys)));
    }
    let mut keys = sound.clone();
    let digest = keys.digests.damage().remove(&account).unwrap();
    keys.digests.damage().insert(AccountId::default(), digest);
    assert!(sound.is_revoked(account) && stops(&|| _ = keys.is_revoked(account)));
}

#[test]
fn an_api_key_changes_nothing_and_a_name_is_given_once() {
    let api = |secret| Grant::new("app", Kind::ApiKey, KeyLimits::default(), secret);
    let mut keys = Grants::from(vec![operator("ann")]);
    let mut add = |asker, new| keys.apply_for(operator(asker).caller(), &KeyAction::Add(new));
    assert_eq!(add("ann", api("one")), Ok(()));
    assert_eq!(add("ann", api("two")), Err(KeyRefusal::NameTaken));
    assert_eq!(add("one", operator("bob")), Err(KeyRefusal::NotAnOperator));
}

#[test]
fn no_copy_undoes_a_revocation() {
    let (ann, mut keys) = (operator("ann"), Grants::default());
    assert!(keys.merge([ann.revoked(), ann.clone()]));
    assert!(!keys.merge([ann.clone()]));
    assert_eq!(keys.apply(&KeyAction::Add(ann)), Ok(()));
    assert!(keys.knows("ann") && keys.find("ann").is_none());
}

#[test]
fn a_new_name_cannot_be_mistaken_for_another_and_any_old_one_can_be_revoked() {
    for name in ["catalogue", "East branch", "a/b", "Ann's \"own\"", "सूची", "...", &"é".repeat(64)]
    {
        assert_eq!(check_name(name), Ok(()), "{name}");
    }
    let odd = ["", ".", "..", "a ", " a", "a  b", "a\tb", "a\u{a0}b", "a\u{200b}", "\u{202e}a"];
    for name in odd.into_iter().chain([&*"a".repeat(65)]) {
        assert!(check_name(name).is_err(), "{name:?}");
        assert_eq!(Grants::from(vec![operator(name)]).apply(&revoke(name)), Ok(()));
    }
}

#[test]
fn two_copies_that_were_made_apart_are_compared_by_reading_only_what_differs() {
    let all = Vec::from_iter((0..20_000).map(|n| operator(&n.to_string())));
    let all = Vec::from_iter(all.into_iter().map(|it| Grant { kind: Kind::ApiKey, ..it }));
    let mut old = Grants::from(Vec::from_iter(all.iter().rev().cloned()));
    let (mut new, changes) = (Grants::from(all.clone()), [all[7].revoked(), operator("new")]);
    let before = entries_used();
    new.merge(changes.clone());
    assert_eq!(Grants::from(new.not_in(&old)), Grants::from(changes.to_vec()));
    assert_eq!(new.revoked_but_not_in(&old), changes[..1]);
    assert_eq!(new.revision(), 20_002);
    assert!(new.covers_all(&old) && !old.covers_all(&new));
    assert!(old.absorb(&new) && old.covers_all(&new));
    assert!(entries_used() - before < 200, "{}", entries_used() - before);
}
