use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use proptest::prelude::*;
use proptest::sample::Index;

use super::super::tests::{operator, revoke};
use super::super::{KeyAction, KeyLimits};
use super::Voters::{One, Several};
use super::*;

/// Several voters whose clock is right, so that each call gives a later date.
fn several() -> Voters {
    static CLOCK: AtomicU64 = AtomicU64::new(1);
    Several(Some(UnixMillis(CLOCK.fetch_add(1, Ordering::Relaxed))))
}

fn image() -> Grants {
    ["ann", "bob", "cy"].map(|name| operator(name).committed()).to_vec().into()
}

fn add(name: &str) -> KeyAction {
    KeyAction::Add(operator(name))
}

fn after<const N: usize>(
    mut keys: Grants,
    voters: Voters,
    changes: [(&str, KeyAction); N],
) -> Grants {
    for (asker, action) in changes {
        keys.apply(operator(asker).caller(), &action, voters).unwrap();
    }
    keys
}

fn merged(first: &Grants, second: &Grants) -> Grants {
    let mut both = first.clone();
    both.merge(second.iter().cloned());
    both
}

/// A ledger with several voters, once nodes have brought it these folders in turn.
fn reading(mut ledger: Grants, folders: &[&Grants]) -> Grants {
    for folder in folders {
        let keyring = merged(folder, &ledger);
        ledger.record(keyring.iter().filter(|it| !ledger.covers(it)).cloned().collect(), several());
        assert_eq!(merged(&keyring, &ledger), ledger, "the node would never stop sending its keys");
    }
    ledger
}

fn grown(pilot: Grants) -> Grants {
    reading(pilot, &[&Grants::default()])
}

fn names(keys: &Grants) -> Vec<String> {
    keys.in_force().into_iter().map(|grant| grant.name).collect()
}

/// Bob makes a chain of keys, and revokes all but the last so that they are sealed if it grows.
fn attacked_pilot() -> Grants {
    let changes = [
        ("bob", add("second")),
        ("second", add("third")),
        ("third", revoke("second")),
        ("third", revoke("bob")),
    ];
    after(image(), One, changes)
}

#[test]
fn the_keys_that_a_revoked_operator_adds_on_an_old_copy_are_revoked_whichever_ledger_is_kept() {
    let pilot = attacked_pilot();
    for voters in [One, several()] {
        let real = grown(after(image(), voters, [("ann", add("dee")), ("ann", revoke("bob"))]));
        for (kept, other) in [(&real, &pilot), (&pilot, &real)] {
            assert_eq!(names(&reading(kept.clone(), &[other])), ["ann", "cy", "dee"]);
        }
        let afresh = reading(Grants::default(), &[&real, &pilot]);
        assert_eq!(names(&afresh), ["ann", "cy", "dee"]);
    }
}

#[test]
fn they_are_revoked_even_if_the_old_copy_grows_before_it_hears_of_the_others() {
    let real = after(image(), several(), [("ann", revoke("bob"))]);
    assert_eq!(names(&reading(grown(attacked_pilot()), &[&real])), ["ann", "cy"]);
    assert_eq!(names(&reading(Grants::default(), &[&attacked_pilot(), &real])), ["ann", "cy"]);
}

#[test]
fn a_revocation_from_before_the_cluster_grew_counts_although_it_is_not_sealed_yet() {
    let real = after(image(), One, [("ann", revoke("bob"))]);
    assert_eq!(names(&reading(real, &[&attacked_pilot()])), ["ann", "cy"]);
}

#[test]
fn a_revocation_in_a_folder_undoes_as_much_as_one_by_an_operator() {
    let real = reading(image(), &[&vec![operator("bob").revoked()].into()]);
    assert_eq!(names(&reading(real, &[&attacked_pilot()])), ["ann", "cy"]);
}

#[test]
fn what_an_operator_did_on_a_pilot_outlasts_its_revocation_a_recovery_and_a_fresh_start() {
    let pilot = after(image(), One, [("bob", add("dee")), ("bob", revoke("cy"))]);
    for voters in [One, several()] {
        let later = after(pilot.clone(), voters, [("ann", revoke("bob"))]);
        for ledger in [Grants::default(), image(), pilot.clone(), later.clone()] {
            for folders in [[&pilot, &later], [&later, &pilot]] {
                assert_eq!(names(&reading(ledger.clone(), &folders)), ["ann", "dee"]);
            }
        }
    }
}

#[test]
fn changes_that_a_recovery_lost_return_although_their_author_has_been_revoked_since() {
    let lost = after(image(), several(), [("bob", add("dee")), ("bob", revoke("cy"))]);
    let recovered = after(image(), several(), [("ann", revoke("bob"))]);
    assert_eq!(names(&reading(recovered, &[&lost])), ["ann", "dee"]);
}

#[test]
fn what_an_operator_in_force_does_on_an_old_copy_reaches_the_others() {
    let pilot = after(image(), One, [("ann", add("dee")), ("ann", revoke("cy"))]);
    let real = after(image(), several(), [("ann", revoke("bob"))]);
    assert_eq!(names(&reading(real, &[&pilot])), ["ann", "dee"]);
}

/// The cluster is lost and begun again from its pilot's image. One of its folders turns up later.
#[test]
fn an_old_folder_that_has_retired_an_operator_brings_back_no_key_that_the_operator_revoked() {
    let old_folder = after(image(), several(), [("ann", revoke("bob"))]);
    let app = KeyAction::Add(Grant::new("app", Kind::ApiKey, KeyLimits::default(), "app"));
    let cluster = grown(after(image(), One, [("ann", app), ("bob", revoke("app"))]));
    assert_eq!(names(&reading(cluster, &[&old_folder])), ["ann", "cy"]);
}

#[test]
fn a_thief_cannot_bring_a_key_back_by_revoking_the_operator_who_revoked_it_on_a_pilot() {
    let pilot = after(image(), One, [("ann", revoke("bob"))]);
    let others = after(image(), several(), [("bob", revoke("ann"))]);
    assert_eq!(names(&reading(others, &[&pilot])), ["cy"]);
}

/// This takes about a second. It took minutes when each revoked key cost a search of all the others.
#[test]
fn a_long_chain_of_keys_from_an_old_copy_does_not_stall_the_ledger() {
    let mut author = operator("bob").caller();
    let chain = Vec::from_iter((0..50_000).map(|number| {
        let mut key = operator(&number.to_string());
        key.provenance.added_by = Some(author);
        author = key.caller();
        key
    }));
    let mut real = after(image(), several(), [("ann", revoke("bob"))]);
    let began = Instant::now();
    real.record(chain, several());
    assert!(began.elapsed() < Duration::from_secs(60), "the ledger stalls");
    assert_eq!(names(&real), ["ann", "cy"]);
}

/// See `journal/bugs/bug-234-honest-key-falls-with-its-author.md`.
#[test]
#[should_panic(expected = "an honest key is lost")]
fn a_key_from_a_pilot_outlasts_its_authors_retirement_by_a_cluster_that_never_had_it() {
    let pilot = after(image(), One, [("bob", add("dee"))]);
    let from_a_backup = after(image(), several(), [("ann", revoke("bob"))]);
    assert!(reading(from_a_backup, &[&pilot]).find("dee").is_some(), "an honest key is lost");
}

/// Bug 235.
#[test]
fn a_key_that_a_revoked_operator_adds_after_an_old_copy_has_grown_is_revoked() {
    let real = after(image(), several(), [("ann", revoke("bob"))]);
    let regrown = after(grown(image()), several(), [("bob", add("back door"))]);
    let met = reading(real, &[&regrown]);
    assert!(met.find("back door").is_none(), "the revoked operator has a key again");
}

#[test]
fn a_chain_of_keys_falls_although_the_old_copy_grows_in_the_middle_of_it_and_seals_them() {
    let real = after(image(), several(), [("ann", revoke("bob"))]);
    let regrown = grown(after(image(), One, [("bob", add("second"))]));
    let changes = [("second", add("third")), ("third", revoke("second")), ("third", revoke("bob"))];
    let regrown = after(regrown, several(), changes);
    for (kept, other) in [(&real, &regrown), (&regrown, &real)] {
        assert_eq!(names(&reading(kept.clone(), &[other])), ["ann", "cy"]);
    }
}

/// Dee's own key falls, which is bug 234.
#[test]
fn a_key_that_falls_with_its_author_does_not_take_along_what_it_had_added_on_a_grown_cluster() {
    let lost = grown(after(image(), One, [("bob", add("dee"))]));
    let lost = after(lost, several(), [("dee", add("eve"))]);
    let from_a_backup = after(image(), several(), [("ann", revoke("bob"))]);
    assert_eq!(names(&reading(from_a_backup, &[&lost])), ["ann", "cy", "eve"]);
}

#[test]
fn a_clock_that_was_never_set_revokes_no_key_that_a_recovery_lost() {
    for (adding, revoking) in [(several(), Several(None)), (Several(None), several())] {
        let lost = after(image(), adding, [("bob", add("dee"))]);
        let recovered = after(image(), revoking, [("ann", revoke("bob"))]);
        assert_eq!(names(&reading(recovered, &[&lost])), ["ann", "cy", "dee"]);
    }
}

/// This takes no recovery and no wrong clock. The grants are those of the next test.
#[test]
fn a_key_that_the_real_cluster_confirmed_outlasts_its_authors_retirement_on_a_regrown_copy() {
    let real = after(grown(image()), several(), [("bob", add("dee"))]);
    let regrown = after(grown(image()), several(), [("ann", revoke("bob"))]);
    for (kept, other) in [(&real, &regrown), (&regrown, &real)] {
        assert_eq!(names(&reading(kept.clone(), &[other])), ["ann", "cy", "dee"]);
    }
}

/// See `journal/bugs/bug-235-revoked-operator-on-a-regrown-pilot.md`.
#[test]
#[should_panic(expected = "the revoked operator has a key again")]
fn a_revoked_operators_key_is_revoked_although_the_regrown_copys_clock_runs_on_from_its_image() {
    let slow = several();
    let real = after(image(), several(), [("ann", revoke("bob"))]);
    let regrown = after(grown(image()), slow, [("bob", add("back door"))]);
    let met = reading(real, &[&regrown]);
    assert!(met.find("back door").is_none(), "the revoked operator has a key again");
}

/// See `journal/bugs/bug-234-honest-key-falls-with-its-author.md`.
#[test]
#[should_panic(expected = "an honest key is lost")]
fn a_key_that_a_recovery_lost_returns_although_a_slow_clock_dated_its_authors_retirement() {
    let slow = several();
    let lost = after(image(), several(), [("bob", add("dee"))]);
    let recovered = after(image(), slow, [("ann", revoke("bob"))]);
    assert!(reading(recovered, &[&lost]).find("dee").is_some(), "an honest key is lost");
}

/// Something that a ledger does, to the last copy of the grants or to a restored one.
#[derive(Clone, Debug)]
struct Step {
    restored: Option<Index>,
    folder: Option<Index>,
    voters: Voters,
    asker: Index,
    revoked: Option<Index>,
}

/// Their dates are in any order, as those of wrong clocks are.
fn any_steps() -> impl Strategy<Value = Vec<Step>> {
    let sometimes = |chance| prop::option::weighted(chance, any::<Index>());
    let date = prop::option::weighted(0.9, (0..8_u64).prop_map(UnixMillis));
    let voters = prop_oneof![Just(One), date.prop_map(Several)];
    let step = (sometimes(0.3), sometimes(0.3), voters, any::<Index>(), sometimes(0.5)).prop_map(
        |(restored, folder, voters, asker, revoked)| Step {
            restored,
            folder,
            voters,
            asker,
            revoked,
        },
    );
    prop::collection::vec(step, 1..24)
}

/// The grants before and after each step.
fn copies(steps: impl IntoIterator<Item = Step>) -> Vec<Grants> {
    let mut copies = vec![image()];
    for Step { restored, folder, voters, asker, revoked } in steps {
        let mut keys = restored.map_or(&copies[copies.len() - 1], |it| it.get(&copies)).clone();
        if let Some(folder) = folder {
            keys.record(folder.get(&copies).clone().into(), voters);
        }
        let operators = names(&keys);
        if !operators.is_empty() {
            let new = add(&copies.len().to_string());
            let action = revoked.map_or(new, |it| revoke(it.get::<String>(&operators)));
            _ = keys.apply(operator(asker.get::<String>(&operators)).caller(), &action, voters);
        }
        copies.push(keys);
    }
    copies
}

proptest! {
    #[test]
    fn the_order_of_merges_does_not_matter(steps in any_steps(), picks: [[Index; 3]; 8]) {
        let copies = copies(steps);
        for [a, b, c] in picks.map(|three| three.map(|it| it.get(&copies))) {
            let both = merged(a, b);
            prop_assert_eq!(&both, &merged(b, a));
            prop_assert_eq!(&both, &merged(&both, b));
            prop_assert_eq!(merged(&both, c), merged(a, &merged(b, c)));
            prop_assert_eq!(&both, &Grants::from(Vec::from(both.clone())));
        }
    }

    #[test]
    fn no_folder_brings_a_revoked_key_back(steps in any_steps(), picks: [[Index; 2]; 8]) {
        let copies = copies(steps);
        for [ledger, folder] in picks.map(|two| two.map(|it| it.get(&copies))) {
            let met = reading(ledger.clone(), &[folder]);
            for revoked in ledger.iter().chain(folder.iter()).filter(|it| !it.is_in_force()) {
                prop_assert!(met.find(&revoked.name).is_none());
            }
        }
    }

    /// The ledger grows and shrinks. It is then recovered from any copy, and reads others.
    #[test]
    fn a_history_that_never_splits_loses_no_key(steps in any_steps(), picks: [Index; 5]) {
        let copies = copies(steps.into_iter().map(|step| Step { restored: None, ..step }));
        for pair in copies.windows(2) {
            prop_assert!(pair[0].in_force().len() <= pair[1].in_force().len() + 1);
        }
        let [ledger, folders @ ..] = picks.map(|it| it.get(&copies));
        let last = copies.last().unwrap();
        for ledger in [ledger.clone(), Grants::default()] {
            prop_assert_eq!(names(&reading(reading(ledger, &folders), &[last])), names(last));
        }
    }

    /// A ledger with several voters is recovered from old copies again and again, and every clock is right.
    #[test]
    fn only_a_key_that_was_added_after_its_authors_revocation_falls_with_it(steps in any_steps()) {
        let copies = copies(steps.into_iter().map(|step| Step { voters: several(), ..step }));
        let is_revoked = |copies: &[Grants], key: CallerId| {
            copies.iter().any(|copy| copy.is_revoked(key.into()))
        };
        let all = reading(Grants::default(), &Vec::from_iter(&copies));
        for fallen in all.iter().filter(|it| !it.is_in_force() && !is_revoked(&copies, it.caller())) {
            let author = fallen.provenance.added_by.unwrap();
            let earlier = &copies[..fallen.name.parse().unwrap()];
            prop_assert!(reading(Grants::default(), &Vec::from_iter(earlier)).is_revoked(author.into()));
        }
    }
}
