//! What is observed of the nodes themselves.

use super::*;

#[test]
fn nodes_must_stay_up_stay_small_and_forget() {
    let seen =
        |observation| broken_in(&History { observations: vec![observation], ..history([], &[]) });
    let scan = |before, left: &[String]| {
        seen(Observation::Scanned { at: 0, before, left: left.into(), overdue: 900_000 })
    };
    let node = || "anchor-0".to_owned();
    let exit = Violation { rule: Rule::Recovers, at: 0, seen: node() };
    assert_eq!(seen(Observation::Violation(exit)), [Rule::Recovers]);
    assert_eq!(seen(Observation::Resident { at: 0, node: node(), bytes: 1 << 30 }), [Rule::Memory]);
    assert_eq!(scan(9, &[]), []);
    assert_eq!(scan(9, &[node()]), [Rule::Erased]);
    assert_eq!(scan(0, &[]), [Rule::Erased]);
}
