//! The whole system under random faults. `scripts/simulate` runs any other seeds.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::ops::Range;
use std::process::Command;

use draftmesh_lab::simulation::{
    ABSENT_GATEWAY_SEEDS, CELL_SEEDS, CHANGING_KEY_SEEDS, DELAY_SEEDS, LATE_READER_SEEDS,
    LONG_OUTAGE_SEEDS, Outcome, SITE_SEEDS, SPLIT_DIRECTORY_SEEDS, UNDONE_RECOVERY_SEEDS,
    WITNESS_SEEDS, run_all,
};

/// `.config/nextest.toml` reserves this many cores for each test.
const SEEDS_AT_ONCE: NonZero<usize> = NonZero::new(6).unwrap();

fn outcomes(seeds: Range<u64>) -> Vec<Outcome> {
    outcomes_with(seeds, SEEDS_AT_ONCE.min(std::thread::available_parallelism().unwrap()))
}

fn outcomes_with(seeds: Range<u64>, at_once: NonZero<usize>) -> Vec<Outcome> {
    let mut by_seed = BTreeMap::new();
    run_all(seeds, at_once, |outcome| drop(by_seed.insert(outcome.seed, outcome)));
    by_seed.into_values().collect()
}

#[test]
fn every_promise_holds_under_random_faults() {
    let outcomes = outcomes(0..200);
    let failures = outcomes.iter().filter(|outcome| outcome.violation.is_some());
    let failures: String = failures.map(|outcome| format!("\n{outcome}")).collect();
    assert!(failures.is_empty(), "{failures}");

    let seeds_with = |evidence| {
        outcomes.iter().filter(|outcome| outcome.evidence.get(evidence) > Some(&0)).count()
    };
    assert_eq!(seeds_with("calms in which streams were shared out"), outcomes.len());
    for usual in [
        "drafted tokens accepted",
        "drafted tokens rejected",
        "resumes",
        "streams moved",
        "KV tokens imported",
    ] {
        assert!(seeds_with(usual) > outcomes.len() / 2, "too few runs had any {usual}");
    }
    for rarer in [
        "requests turned away with 429",
        "replies seen to break",
        "faults: CorruptDisk",
        "faults: ForcedRecovery",
        "KV tokens rejected",
    ] {
        assert!(seeds_with(rarer) > outcomes.len() / 20, "too few runs had any {rarer}");
    }
}

#[test]
fn clients_get_their_whole_replies_though_their_gateways_are_away_for_seconds() {
    let first = ABSENT_GATEWAY_SEEDS.start;
    let outcomes = outcomes(first..first + 24);
    for outcome in &outcomes {
        assert!(outcome.violation.is_none(), "{outcome}");
    }
    let ran_on =
        outcomes.iter().filter(|it| it.evidence["streams that ran on with no gateway"] > 0);
    assert!(ran_on.count() > outcomes.len() / 2, "too few runs had a stream with no gateway");
}

#[test]
fn short_stalls_and_long_round_trips_cause_few_elections_and_delay_no_repair() {
    let first = DELAY_SEEDS.start;
    let outcomes = outcomes(first..first + 60);
    for outcome in &outcomes {
        assert!(outcome.violation.is_none(), "{outcome}");
    }
    // Nothing warns of a run's first stall, so that one may be taken for a failure.
    for (cause, most) in [("stalls", 2), ("long round trips", 0)] {
        let name = format!("elections and evictions for {cause}");
        let worst = outcomes.iter().filter_map(|outcome| outcome.evidence.get(&name)).max();
        assert!(*worst.unwrap() <= most, "{worst:?} {name} in one run");
    }
}

#[test]
fn a_cluster_on_three_sites_keeps_its_promises_however_one_of_them_is_lost() {
    let first = SITE_SEEDS.start;
    let outcomes = outcomes(first..first + 12);
    for outcome in &outcomes {
        assert!(outcome.violation.is_none(), "{outcome}");
    }
    let losses =
        ["Killed", "WithoutPower", "Paused", "CutOff"].map(|it| format!("sites lost: {it}"));
    for evidence in losses.iter().map(String::as_str).chain(["restarts beside a lost site"]) {
        assert!(outcomes.iter().any(|it| it.evidence.contains_key(evidence)), "no {evidence}");
    }
}

#[test]
fn an_unstored_response_is_read_only_by_its_repeats_however_late_its_first_request_arrives() {
    let first = LATE_READER_SEEDS.start;
    let outcomes = outcomes(first..first + 12);
    let failures = outcomes.iter().filter(|outcome| outcome.violation.is_some());
    let failures: String = failures.map(|outcome| format!("\n{outcome}")).collect();
    assert!(failures.is_empty(), "{failures}");
    assert!(
        outcomes.iter().all(|it| it.evidence["unstored responses read only by their repeats"] > 0)
    );
}

#[test]
fn a_key_works_from_its_addition_to_its_revocation_whatever_fails_meanwhile() {
    let first = CHANGING_KEY_SEEDS.start;
    let outcomes = outcomes(first..first + 24);
    for outcome in &outcomes {
        assert!(outcome.violation.is_none(), "{outcome}");
        for evidence in ["new keys served", "revoked keys refused"] {
            assert!(outcome.evidence.contains_key(evidence), "{outcome}: no {evidence}");
        }
    }
}

#[test]
fn with_a_witness_any_three_machines_keep_every_promise() {
    let first = WITNESS_SEEDS.start;
    for outcome in outcomes(first..first + 24) {
        assert!(outcome.violation.is_none(), "{outcome}");
        assert!(outcome.evidence["faults: ThreeOfFour"] > 0);
    }
}

/// The next test judges this one of the seeds of [`every_promise_holds_across_cells`].
const SEED_WITH_A_FALSE_410: u64 = CELL_SEEDS.start + 14;

/// Bug 2163.
#[test]
#[should_panic(
    expected = "chat 68 (Page) on gateway 1, after None: a good request was refused; status Some(410)"
)]
fn no_new_request_gets_410_across_cells() {
    let outcome = &outcomes(SEED_WITH_A_FALSE_410..SEED_WITH_A_FALSE_410 + 1)[0];
    // This failure is not the expected one, so the rest of the run is judged as any other seed's is.
    assert!(outcome.violations <= 1, "promises were broken {} times", outcome.violations);
    assert!(outcome.violation.is_none(), "{outcome}");
}

#[test]
fn every_promise_holds_across_cells() {
    let first = CELL_SEEDS.start;
    let outcomes = outcomes(first..first + 24);
    for outcome in outcomes.iter().filter(|outcome| outcome.seed != SEED_WITH_A_FALSE_410) {
        assert!(outcome.violation.is_none(), "{outcome}");
    }
    for evidence in [
        "faults: LoseCell",
        "faults: RemoveCell",
        "faults: RestoreDirectory",
        "anchors restarted with another model",
        "private chats continued in another cell",
        "times that a limited key ran in two cells",
        "resumes served without another cell",
        "revoked keys refused",
    ] {
        assert!(outcomes.iter().any(|it| it.evidence.get(evidence) > Some(&0)), "no {evidence}");
    }
}

#[test]
fn every_promise_holds_when_the_directory_splits_and_the_recovered_side_is_kept() {
    let first = SPLIT_DIRECTORY_SEEDS.start;
    let outcomes = outcomes(first..first + 8);
    for outcome in &outcomes {
        assert!(outcome.violation.is_none(), "{outcome}");
    }
    assert!(outcomes.iter().any(|it| it.evidence["splits in which both directories served"] > 0));
}

#[test]
fn every_promise_holds_when_the_directory_splits_and_the_side_that_was_left_out_is_kept() {
    let first = UNDONE_RECOVERY_SEEDS.start;
    for outcome in outcomes(first..first + 5) {
        assert!(outcome.violation.is_none(), "the choice broke a promise: {outcome}");
    }
}

#[test]
fn service_goes_on_for_five_minutes_without_the_directory() {
    let seed = LONG_OUTAGE_SEEDS.start;
    let outcome = outcomes(seed..seed + 1).remove(0);
    assert!(outcome.violation.is_none(), "{outcome}");
    for served in ["resumes", "stock clients' requests", "keys that name a cell"] {
        assert!(outcome.evidence[&format!("{served} served without the directory")] > 100);
    }
}

#[test]
fn a_seed_that_changes_keys_replays_exactly() {
    let first = CHANGING_KEY_SEEDS.start;
    let run = || outcomes_with(first..first + 2, NonZero::new(2).unwrap());
    for (one, other) in run().into_iter().zip(run()) {
        assert_eq!((one.digest(), one.evidence), (other.digest(), other.evidence));
    }
}

/// The other process runs the same test, and its seeds one after another instead of side by side.
#[test]
fn a_seed_replays_exactly_in_another_process() {
    const IS_THE_OTHER: &str = "DRAFTMESH_PRINT_DIGESTS";
    let digests = |at_once| -> Vec<u64> {
        outcomes_with(0..6, NonZero::new(at_once).unwrap()).iter().map(Outcome::digest).collect()
    };
    if std::env::var_os(IS_THE_OTHER).is_some() {
        return println!("{:?}", digests(1));
    }
    let other = Command::new(std::env::current_exe().unwrap())
        .args(["--exact", "a_seed_replays_exactly_in_another_process", "--nocapture"])
        .env(IS_THE_OTHER, "1")
        .output();
    let (ours, theirs) = (digests(6), String::from_utf8(other.unwrap().stdout).unwrap());
    assert!(theirs.contains(&format!("{ours:?}")), "{ours:?} here, and there: {theirs}");
    assert!(ours.array_windows().all(|[one, next]| one != next));
}
