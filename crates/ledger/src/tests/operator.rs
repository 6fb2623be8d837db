//! Changes of the target model, and of the chat page's settings.

use model::{Fingerprint, Message, Role};
use protocol::export::Export;
use protocol::keys::{Grant, KeyLimits, Kind};
use protocol::maintenance::ModelChange;
use protocol::page::{Page, PageChange, PageRefusal};

use super::*;
use crate::command::LoadedModel;
use crate::command::ModelRefusal::{Serves, Unfinished};
use crate::decision::{Decision, Decisions};

pub(super) const OLD: Fingerprint = Fingerprint([1; 16]);
pub(super) const NEW: Fingerprint = Fingerprint([2; 16]);

/// A model in a folder, with the same vocabulary as the others.
pub(super) fn loaded(fingerprint: Fingerprint) -> LoadedModel {
    let name = format!("model {}", fingerprint.0[0]);
    LoadedModel {
        fingerprint,
        vocabulary: OLD,
        name,
        is_changeable: true,
        tried: vec![OLD, NEW],
        is_fallback: false,
    }
}

impl Cluster {
    pub(super) fn join_with(&mut self, anchor: u32, model: Fingerprint) -> Outcome {
        self.join_loaded(anchor, loaded(model))
    }

    pub(super) fn join_loaded(&mut self, anchor: u32, model: LoadedModel) -> Outcome {
        self.apply(Command::Join(Join { model: Some(model), ..join(anchor) }))
    }

    /// Starts an anchor with a plain file.
    pub(super) fn restart_with(
        &mut self,
        anchor: u32,
        file: LoadedModel,
        cancel_replies_of: Option<Fingerprint>,
    ) -> Outcome {
        let model = Some(LoadedModel { is_changeable: false, ..file });
        self.apply(Command::Join(Join { model, cancel_replies_of, ..join(anchor) }))
    }

    pub(super) fn order(&mut self, from: Fingerprint, to: Fingerprint) -> bool {
        let change = ModelChange { from, to, draft: None };
        let tried_by = (0..3).map(AnchorId).collect();
        self.apply(Command::ChangeModel(change, tried_by)) == Outcome::ModelOrdered(true)
    }

    pub(super) fn open_with(
        &mut self,
        stream: u128,
        model: Fingerprint,
    ) -> Result<Opened, Refusal> {
        self.submit(StreamRequest { model: Some(model), ..request(&opening(stream)) })
    }
}

/// A cluster that serves the model `OLD`, and runs stream 0.
fn serving() -> Cluster {
    let mut cluster = Cluster::new();
    (0..3).for_each(|anchor| drop(cluster.join_with(anchor, OLD)));
    cluster.open_with(0, OLD).unwrap();
    cluster
}

#[test]
fn the_model_changes_only_once_every_accepted_stream_has_ended() {
    let mut cluster = serving();
    assert!(cluster.order(OLD, NEW));
    assert!(matches!(cluster.open_with(1, OLD), Err(Refusal::Full { .. })));
    cluster.run(5 * SECOND, &[0, 1, 2]);
    assert_eq!(cluster.join_with(2, NEW), Outcome::OtherModel(Serves(OLD)));
    assert!(cluster.open_with(0, OLD).is_ok(), "it can still be resumed");

    cluster.finish(0);
    cluster.run(SECOND, &[0, 1, 2]);
    assert_eq!(cluster.alive(), [0, 1, 2], "gateways need time to fetch its last tokens");
    cluster.run(2 * SECOND, &[0, 1, 2]);
    assert_eq!(cluster.alive(), [0; 0]);
    assert_eq!(cluster.join_with(0, OLD), Outcome::OtherModel(Serves(NEW)));
    (0..3).for_each(|anchor| drop(cluster.join_with(anchor, NEW)));
    assert_eq!(cluster.open_with(1, OLD), Err(Refusal::Unavailable), "it was tokenized too early");
    assert!(cluster.open_with(1, NEW).is_ok());
}

#[test]
fn anchors_that_are_restarted_with_another_file_continue_nothing_and_keep_every_reply_of_the_old_model()
 {
    for vocabulary in [OLD, NEW] {
        let mut cluster = serving();
        cluster.open_with(1, OLD).unwrap();
        cluster.advance(false);
        cluster.finish(1);
        cluster.apply(submit(StreamRequest { model: Some(OLD), ..request(&opening(2)) }));

        cluster.restart_with(0, LoadedModel { vocabulary, ..loaded(NEW) }, Some(OLD));
        cluster.run(SECOND, &[0]);
        assert_eq!(cluster.alive(), [0]);
        let kept = [Some((1, Some(End::Cancelled))), Some((2, finished(Finish::Stop))), None];
        assert_eq!([0, 1, 2].map(|stream| cluster.progress(stream)), kept);
    }
}

/// Bug 139.
#[test]
fn a_restart_with_another_file_cuts_no_accepted_reply() {
    let mut cluster = serving();
    cluster.advance(false);
    let refusal = Outcome::OtherModel(Unfinished { streams: 1, model: OLD });
    assert_eq!(cluster.restart_with(0, loaded(NEW), None), refusal);
    cluster.run(150 * SECOND, &[0]);
    assert_eq!(cluster.progress(0), Some((1, None)), "an accepted reply was cut");

    (0..3).for_each(|anchor| drop(cluster.restart_with(anchor, loaded(OLD), None)));
    cluster.run(SECOND / 2, &[0, 1, 2]);
    cluster.finish(0);
    cluster.restart_with(0, loaded(NEW), None);
    assert_eq!(cluster.state.settings().target().model, Some(NEW));
    assert_eq!(cluster.progress(0), Some((2, finished(Finish::Stop))));
}

/// Bug 153.
#[test]
fn unfinished_replies_are_given_up_only_if_the_operator_names_their_model() {
    let mut cluster = serving();
    for named in [None, Some(NEW)] {
        cluster.restart_with(0, loaded(NEW), named);
        cluster.run(2 * RETENTION, &[0]);
        assert_eq!(cluster.progress(0), Some((0, None)));
    }
    cluster.restart_with(0, loaded(NEW), Some(OLD));
    assert_eq!(cluster.state.settings().target().model, Some(NEW));
    assert_eq!(cluster.progress(0), Some((0, Some(End::Cancelled))));
}

#[test]
fn an_anchor_that_lacks_the_new_model_stops_a_change_whether_it_joins_before_the_order_or_after() {
    let newcomer = || LoadedModel { tried: Vec::new(), ..loaded(OLD) };
    let mut before = serving();
    before.join_loaded(3, newcomer());
    assert!(!before.order(OLD, NEW));

    let mut after = serving();
    assert!(after.order(OLD, NEW));
    after.join_with(2, OLD);
    after.apply(Command::Join(Join { model: Some(newcomer()), after_eviction: true, ..join(1) }));
    assert_eq!(after.state.settings().target().intended(), Some(NEW), "these two have tried it");
    after.join_loaded(3, newcomer());
    after.finish(0);
    after.run(5 * SECOND, &[0, 1, 2, 3]);
    assert!(after.open_with(1, OLD).is_ok());
}

#[test]
fn an_anchor_that_cannot_start_the_new_model_brings_the_old_one_back_unless_most_have_the_new() {
    for (started, expected) in [(0, OLD), (1, OLD), (2, NEW)] {
        let mut cluster = serving();
        cluster.finish(0);
        cluster.order(OLD, NEW);
        cluster.run(3 * SECOND, &[0, 1, 2]);
        let fallback = LoadedModel { is_fallback: true, ..loaded(OLD) };
        let not_restarted = Join { model: Some(fallback.clone()), after_eviction: true, ..join(2) };
        assert_eq!(cluster.apply(Command::Join(not_restarted)), Outcome::OtherModel(Serves(NEW)));
        (1..=started).for_each(|anchor| drop(cluster.join_with(anchor, NEW)));
        cluster.join_loaded(0, fallback);
        assert_eq!(cluster.state.settings().target().intended(), Some(expected));
        assert_eq!(cluster.state.settings().target().model, Some(expected));
    }
}

#[test]
fn going_back_waits_for_the_new_models_replies_and_is_called_off_if_most_start_it_meanwhile() {
    for expected in [OLD, NEW] {
        let mut cluster = serving();
        cluster.finish(0);
        cluster.order(OLD, NEW);
        cluster.run(3 * SECOND, &[0, 1, 2]);
        cluster.join_with(2, NEW);
        cluster.open_with(1, NEW).unwrap();

        let fallback = LoadedModel { is_fallback: true, ..loaded(OLD) };
        assert_eq!(cluster.join_loaded(0, fallback.clone()), Outcome::OtherModel(Serves(NEW)));
        assert!(matches!(cluster.open_with(2, NEW), Err(Refusal::Full { .. })));
        if expected == NEW {
            cluster.join_with(1, NEW);
        }
        cluster.finish(1);
        cluster.join_loaded(0, fallback);
        assert_eq!(cluster.state.settings().target().intended(), Some(expected));
        assert_eq!(cluster.progress(1).unwrap().1, finished(Finish::Stop));
    }
}

#[test]
fn the_old_model_goes_on_serving_while_a_change_waits_for_a_stream_that_fits_nowhere() {
    let mut cluster = Cluster::new();
    (0..3).for_each(|anchor| drop(cluster.join_with(anchor, OLD)));
    let mut large = opening(0);
    large.chat.max_tokens = Some(300_000);
    cluster.submit(StreamRequest { model: Some(OLD), ..request(&large) }).unwrap();
    for anchor in 0..3 {
        let model = Some(loaded(OLD));
        cluster.apply(Command::Join(Join { cache_tokens: 100_000, model, ..join(anchor) }));
    }
    assert!(cluster.order(OLD, NEW));
    cluster.run(40 * SECOND, &[0, 1, 2]);
    assert!(cluster.open_with(1, OLD).is_ok(), "every request is refused");
    cluster.finish(1);
    cluster.act(0, StreamAction::Cancel).unwrap();
    cluster.run(3 * SECOND, &[0, 1, 2]);
    assert_eq!(cluster.state.settings().target().model, Some(NEW));
}

#[test]
fn a_change_waits_until_a_dead_anchor_cannot_hold_up_the_others_restart() {
    let mut cluster = serving();
    cluster.finish(0);
    cluster.order(OLD, NEW);
    cluster.run(12 * SECOND, &[0, 1]);
    assert_eq!(cluster.alive(), [0, 1]);
    cluster.run(4 * SECOND, &[0, 1]);
    assert_eq!(cluster.state.settings().target().model, Some(NEW));
}

#[test]
fn a_change_waits_for_as_long_as_a_silent_anchor_keeps_its_vote() {
    let mut cluster = serving();
    cluster.finish(0);
    cluster.order(OLD, NEW);
    cluster.is_voter_away = true;
    cluster.run(60 * SECOND, &[0, 1]);
    assert_eq!(cluster.state.settings().target().model, Some(OLD));
    cluster.is_voter_away = false;
    cluster.run(SECOND, &[0, 1]);
    assert_eq!(cluster.state.settings().target().model, Some(NEW));
}

/// Bug 546.
#[test]
fn the_old_model_goes_on_serving_while_a_change_waits_for_a_hung_voter() {
    let mut cluster = serving();
    cluster.order(OLD, NEW);
    cluster.is_voter_away = true;
    cluster.run(20 * SECOND, &[0, 1]);
    let early = cluster.open_with(1, OLD);
    assert!(matches!(early, Err(Refusal::Full { .. })), "the change still waits for a reply");
    cluster.finish(0);
    cluster.run(5 * SECOND, &[0, 1]);
    assert!(cluster.open_with(2, OLD).is_ok(), "every request is refused");
    cluster.run(20 * SECOND, &[1, 0]);
    assert!(cluster.open_with(3, OLD).is_ok(), "it stopped, for a stream or for a new leader");

    cluster.is_voter_away = false;
    cluster.run(SECOND, &[1, 0]);
    assert!(matches!(cluster.open_with(4, OLD), Err(Refusal::Full { .. })));
    cluster.finish(2);
    cluster.run(5 * SECOND, &[1, 0]);
    assert_eq!(cluster.state.settings().target().model, Some(OLD), "an accepted reply was cut");
    cluster.finish(3);
    cluster.run(3 * SECOND, &[1, 0]);
    assert_eq!(cluster.state.settings().target().model, Some(NEW));
}

#[test]
fn of_two_orders_the_first_stands_and_a_late_copy_changes_nothing() {
    let (mut cluster, third) = (serving(), Fingerprint([3; 16]));
    assert!(cluster.order(OLD, NEW) && !cluster.order(OLD, third));
    cluster.finish(0);
    cluster.run(3 * SECOND, &[0, 1, 2]);
    assert!(cluster.order(OLD, NEW) && !cluster.order(OLD, third));
    assert_eq!(cluster.state.settings().target().change, None);
}

#[test]
fn the_page_changes_only_for_a_key_in_force_from_the_latest_revision_and_within_bounds() {
    let (mut cluster, grant) =
        (Cluster::new(), |name| Grant::new(name, Kind::OperatorKey, KeyLimits::default(), name));
    cluster.apply(Command::Import(Export::of([grant("ann"), grant("bob").revoked()])));
    let page =
        |revision, prompt: &str| Page { revision, system_prompt: prompt.into(), ..Page::default() };
    for (asker, page, outcome) in [
        ("bob", page(1, "Closed."), Err(PageRefusal::NotAnOperator)),
        ("ann", page(1, "Open."), Ok(())),
        ("ann", page(1, "Open."), Ok(())),
        ("ann", page(1, "Closed."), Err(PageRefusal::Stale)),
        ("ann", page(2, &"long".repeat(10_000)), Err(PageRefusal::Invalid)),
        ("ann", Page { logo: "<svg/>".into(), ..page(2, "") }, Err(PageRefusal::Invalid)),
    ] {
        let change =
            PageChange { id: cluster.change_id(asker), replaces: Some(page.revision - 1), page };
        assert_eq!(cluster.apply(Command::ChangePage(change)), Outcome::PageChanged(outcome));
    }
    assert_eq!(***cluster.state.settings().page(), page(1, "Open."));
}

#[test]
fn a_new_system_prompt_stops_no_resume_and_makes_no_private_chat_open() {
    let under = |prompt, mut opening: OpenStream| {
        opening.chat.messages.insert(0, Message::new(Role::System, prompt));
        OpenStream { operator_prompt: true, ..opening }
    };
    let (mut cluster, private) =
        (Cluster::new(), OpenStream { privacy: Privacy::Private, ..opening(0) });
    cluster.open(&under("Open.", private.clone())).unwrap();
    cluster.open(&under("Closed.", OpenStream { resuming: true, ..private })).unwrap();
    cluster.open(&under("Closed.", next_turn(0, 1))).unwrap();
    assert_eq!(cluster.running(1).request.privacy, Privacy::Private);
}

#[test]
fn a_late_decision_changes_no_model_under_a_stream_and_none_that_was_not_ordered() {
    let mut cluster = serving();
    cluster.order(OLD, NEW);
    let complete = |cluster: &mut Cluster, to| {
        let decisions = vec![Decision::CompleteModelChange { to }];
        cluster.apply(Command::Decide(Decisions {
            term: cluster.term,
            decisions,
            ..Default::default()
        }));
        cluster.state.settings().target().model.unwrap()
    };
    assert_eq!(complete(&mut cluster, NEW), OLD);
    cluster.finish(0);
    assert_eq!(complete(&mut cluster, Fingerprint([3; 16])), OLD);
    assert_eq!(complete(&mut cluster, NEW), NEW);
}
