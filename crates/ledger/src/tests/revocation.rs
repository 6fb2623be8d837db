//! Requests that reach the ledger after their key has been revoked.

use protocol::export::Export;
use protocol::keys::{Grant, KeyLimits, Kind};

use super::*;

fn key() -> Grant {
    Grant::new("catalogue", Kind::ApiKey, KeyLimits::default(), "secret")
}

#[test]
fn a_revoked_key_can_neither_start_nor_resume_nor_cancel_nor_erase_a_stream() {
    let (mut cluster, caller) = (Cluster::new(), key().caller());
    cluster.open(&opening_by(caller, 1)).unwrap();
    cluster.apply(Command::Import(Export::of([key().revoked()])));
    for (stream, resuming) in [(1, false), (1, true), (2, false)] {
        let opening = OpenStream { resuming, ..opening_by(caller, stream) };
        assert_eq!(cluster.open(&opening), Err(Refusal::Revoked));
    }
    for action in [StreamAction::Cancel, StreamAction::Erase] {
        let outcome = cluster.apply(Command::Act(StreamId(1), action, caller.into(), None));
        assert_eq!(outcome, Outcome::Answer(Err(Refusal::Revoked)));
    }
    assert_eq!(cluster.progress(1), Some((0, None)));
    assert!(cluster.open(&opening(3)).is_ok(), "other callers are served");
}

#[test]
fn a_request_is_not_started_if_its_key_is_revoked_while_it_awaits_admission() {
    let (mut cluster, request) = (Cluster::new(), request(&opening_by(key().caller(), 1)));
    cluster.apply(submit(request.clone()));
    let round = cluster.plan(Duration::ZERO);
    cluster.apply(Command::Import(Export::of([key().revoked()])));
    cluster.apply(round);
    assert_eq!((cluster.progress(1), cluster.state.streams().pending().count()), (None, 0));
    assert_eq!(cluster.state.find(request.lookup()), Err(Refusal::Revoked));
}
