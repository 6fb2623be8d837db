//! A change to another vocabulary erases nothing, and every reply keeps its spelling.

use model::Fingerprint;

use super::operator::{NEW, OLD, loaded};
use super::*;
use crate::TokenTable;
use crate::command::{LoadedModel, ModelRefusal};
use crate::inherited::{Contents, Progress, Record, Reply};

/// A model with a vocabulary of its own.
pub(super) fn speaking(model: Fingerprint) -> LoadedModel {
    LoadedModel { vocabulary: model, ..loaded(model) }
}

/// Token n is spelled as "old n" or "new n".
pub(super) fn table_of(model: Fingerprint) -> TokenTable {
    let name = if model == OLD { "old" } else { "new" };
    Vec::from_iter((0..4).map(|token| format!("{name} {token}")))
        .iter()
        .map(String::as_bytes)
        .collect()
}

impl Cluster {
    /// Joins as an anchor does, with its table only if the ledger asks for that.
    fn start(&mut self, anchor: u32, model: LoadedModel) -> Outcome {
        let table = Some(table_of(model.vocabulary));
        let join = Join { model: Some(model), table: None, ..join(anchor) };
        match self.apply(Command::Join(join.clone())) {
            Outcome::TableWanted => self.apply(Command::Join(Join { table, ..join })),
            outcome => outcome,
        }
    }

    fn text(&self, stream: u128) -> Option<String> {
        let pieces = self.read(stream, None)?.pieces;
        String::from_utf8(pieces.into_iter().flat_map(|piece| piece.bytes).collect()).ok()
    }

    fn has_table(&self, vocabulary: Fingerprint) -> bool {
        self.state.streams().vocabularies().table(vocabulary).is_some()
    }
}

/// A cluster of `anchors` that has finished stream 0 with `OLD`, and has then been told to change to `NEW`.
fn changed(anchors: u32) -> Cluster {
    let (mut cluster, all) = (Cluster::new(), Vec::from_iter(0..anchors));
    (anchors..3).for_each(|anchor| _ = cluster.change(anchor, AnchorChange::Forget));
    all.iter().for_each(|&anchor| drop(cluster.start(anchor, speaking(OLD))));
    cluster.open_with(0, OLD).unwrap();
    cluster.finish(0);
    let change = protocol::maintenance::ModelChange { from: OLD, to: NEW, draft: None };
    cluster.apply(Command::ChangeModel(change, all.iter().copied().map(AnchorId).collect()));
    cluster.run(3 * SECOND, &all);
    assert_eq!(cluster.state.settings().target().model, Some(NEW), "it waited for a reader");
    cluster
}

/// Bugs 565 and 588.
#[test]
fn a_reply_outlives_a_change_of_vocabulary_and_its_table_goes_only_when_it_does() {
    let mut cluster = changed(3);
    (0..3).for_each(|anchor| drop(cluster.start(anchor, speaking(NEW))));
    cluster.run(RETENTION - 5 * SECOND, &[0, 1, 2]);
    cluster.open_with(1, NEW).unwrap();
    cluster.finish(1);
    assert_eq!([0, 1].map(|it| cluster.text(it).unwrap()), ["old 0", "new 0"]);
    assert!(cluster.open_with(0, NEW).unwrap().ended);
    cluster.run(3 * SECOND, &[0, 1, 2]);
    assert_eq!((cluster.text(0), cluster.has_table(OLD)), (None, false));
    cluster.run(RETENTION, &[0, 1, 2]);
    assert_eq!((cluster.text(1), cluster.has_table(NEW)), (None, true));
}

/// Bug 535.
#[test]
fn a_restart_with_another_vocabulary_spares_a_reply_that_has_only_just_finished() {
    let file = |model| LoadedModel { is_changeable: false, ..speaking(model) };
    let mut cluster = Cluster::new();
    (0..3).for_each(|anchor| drop(cluster.start(anchor, file(OLD))));
    cluster.open_with(0, OLD).unwrap();
    cluster.finish(0);
    assert!(matches!(cluster.start(0, file(NEW)), Outcome::Alive(_)));
    cluster.run(SECOND, &[0]);
    assert_eq!(cluster.text(0).unwrap(), "old 0");
}

#[test]
fn only_the_first_anchor_with_a_vocabulary_is_asked_for_its_table() {
    let mut cluster = changed(3);
    let without_table =
        |anchor| Command::Join(Join { model: Some(speaking(NEW)), table: None, ..join(anchor) });
    assert_eq!((cluster.apply(without_table(0)), cluster.alive()), (Outcome::TableWanted, vec![]));
    cluster.start(0, speaking(NEW));
    cluster.run(SECOND, &[0]);
    assert!(matches!(cluster.apply(without_table(1)), Outcome::Alive(_)));
}

/// Bug 140.
#[test]
fn a_new_vocabulary_serves_however_many_anchors_are_dead_and_going_back_keeps_its_replies() {
    for anchors in 1..=5 {
        for started in 1..=anchors {
            let mut cluster = changed(anchors);
            (0..started).for_each(|anchor| drop(cluster.start(anchor, speaking(NEW))));
            cluster.open_with(1, NEW).unwrap();
            cluster.finish(1);
            cluster.start(anchors - 1, LoadedModel { is_fallback: true, ..speaking(OLD) });
            cluster.decide(TICK);
            let served = if 2 * started > anchors { NEW } else { OLD };
            assert_eq!(cluster.state.settings().target().intended(), Some(served));
            assert_eq!([0, 1].map(|it| cluster.text(it).unwrap()), ["old 0", "new 0"]);
        }
    }
}

#[test]
fn an_inherited_reply_waits_for_an_anchor_with_its_vocabulary() {
    let file = |model| LoadedModel { is_changeable: false, ..speaking(model) };
    let mut cluster = changed(3);
    let (body, opened) = (request(&opening(0)).body, cluster.act(0, StreamAction::Find).unwrap());
    let (tokens, progress) = (vec![Token(3)], Progress::Ended(End::Cancelled));
    let value = Reply { body: body.0, opened, tokens, logprobs: vec![], origins: vec![], progress };
    let replies = vec![Record { key: StreamId(0), value, account: AccountId(0), age: SECOND }];
    let contents = Contents { model: Some((OLD, OLD)), replies, ..Contents::default() };
    cluster.state = protocol::decode(&contents.into_snapshot()).unwrap();

    let refusal = ModelRefusal::Unfinished { streams: 1, model: OLD };
    assert_eq!(cluster.start(0, file(NEW)), Outcome::OtherModel(refusal));
    cluster.start(0, file(OLD));
    assert!(matches!(cluster.start(0, file(NEW)), Outcome::Alive(_)));
    assert_eq!(cluster.text(0).unwrap(), "old 3");
}
