//! The cluster's record of its model and its settings.

use model::{Fingerprint, SettingValues};
use prometheus_client::registry::Registry;

use super::operator::{NEW, OLD};
use super::*;
use crate::ModelRecord;
use crate::command::LoadedModel;
use crate::local::Local;
use crate::metrics::Metrics;

fn values(pairs: &[(&str, &str)]) -> SettingValues {
    pairs.iter().map(|&(name, value)| (name.into(), value.into())).collect()
}

fn record(context: &str) -> ModelRecord {
    let settings = values(&[("context-tokens", context)]);
    ModelRecord { fingerprint: Fingerprint([9; 16]), settings }
}

impl Cluster {
    /// Returns the settings that are then in force.
    fn prefer(&mut self, anchor: u16, pairs: &[(&str, &str)]) -> SettingValues {
        self.apply(Command::PreferSettings(AnchorId(anchor.into()), values(pairs)));
        self.state.settings().target().request_settings.in_force().clone()
    }

    pub(super) fn record_some_settings(&mut self) {
        for (id, context) in [(NEW, "1"), (OLD, "2"), (OLD, "3")] {
            self.apply(Command::RecordModel(id, record(context)));
        }
        (0..3)
            .for_each(|anchor| _ = self.prefer(anchor, &[("a", "1"), ("b", &anchor.to_string())]));
    }
}

#[test]
fn each_setting_changes_once_every_anchor_prefers_the_same_value() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.prefer(0, &[("a", "1"), ("b", "1")]), values(&[]));
    assert_eq!(cluster.prefer(1, &[("a", "1"), ("b", "1")]), values(&[]));
    assert_eq!(cluster.prefer(2, &[("a", "1"), ("b", "2")]), values(&[("a", "1")]));
    // Neither a member nor a newcomer can change one alone.
    assert_eq!(cluster.prefer(2, &[("a", "2"), ("b", "2")]), values(&[("a", "1")]));
    assert_eq!(cluster.prefer(7, &[]), values(&[("a", "1")]));
    let last = (0..3).map(|anchor| cluster.prefer(anchor, &[("b", "2")])).last();
    assert_eq!(last, Some(values(&[("b", "2")])));
}

#[test]
fn a_change_of_model_drops_its_record_and_keeps_the_settings_for_requests() {
    let mut cluster = Cluster::new();
    cluster.join_with(0, OLD);
    cluster.record_some_settings();
    assert_eq!(*cluster.state.settings().target().record, Some(record("2")));
    cluster.restart_with(0, LoadedModel { is_changeable: false, ..operator::loaded(NEW) }, None);
    let target = cluster.state.settings().target();
    assert_eq!((target.model, &*target.record), (Some(NEW), &None));
    assert_eq!(*target.request_settings.in_force(), values(&[("a", "1")]));
}

#[test]
fn once_a_model_is_recorded_it_is_known_by_its_fingerprint_and_settings_and_not_by_its_id() {
    let mut cluster = Cluster::new();
    cluster.join_with(0, OLD);
    let anchor = |id, context| {
        let model_record = Some(record(context));
        let settings = Settings { model_record, ..Settings::new(AnchorId(1), [].into(), 0) };
        Local::new(&settings, id, Metrics::new(&mut Registry::default()))
    };
    assert_eq!(anchor(NEW, "2").model_id(cluster.state.settings().target()), NEW);
    cluster.apply(Command::RecordModel(OLD, record("2")));
    let target = cluster.state.settings().target();
    assert_eq!(anchor(NEW, "2").model_id(target), OLD);
    assert_eq!(anchor(NEW, "3").model_id(target), NEW);
    assert!(anchor(OLD, "3").contradicts(target) && !anchor(OLD, "2").contradicts(target));
}

#[test]
fn a_repeat_finds_its_stream_across_a_change_of_the_version_of_prompts() {
    use model::PromptVersion::{V1, V2};
    let under = |version, name: Option<&str>| {
        let mut opening = opening(1);
        opening.chat.settings.prompt_version = version;
        opening.chat.messages[0].name = name.map(String::from);
        crate::Lookup::of(&opening).body
    };
    assert!(under(V1, None).matches(under(V2, Some("Ann"))));
    assert!(under(V2, Some("Ann")).matches(under(V1, None)));
    assert!(!under(V2, Some("Ann")).matches(under(V2, Some("Bob"))));
    assert!(!under(V1, None).matches(crate::Lookup::of(&opening(2)).body));
}

#[test]
fn a_resume_is_compared_in_full_and_still_finds_what_an_earlier_release_began() {
    let body = |name: &str, resuming, rest: Option<u8>| {
        let mut opening = opening(1);
        opening.chat.messages[0].name = Some(name.into());
        (opening.resuming, opening.rest_digest) = (resuming, rest.map(|it| [it; 16]));
        crate::Lookup::of(&opening).body
    };
    let resume = body("Ann", true, Some(1));
    for (first, is_same) in [
        (body("Ann", false, Some(1)), true),
        (body("Ann", false, Some(2)), false),
        (body("Bob", false, Some(1)), false),
        (body("Ann", false, None), true),
        (body("Bob", false, None), false),
        (body("Bob", true, None), true),
        (crate::Lookup::of(&opening(2)).body, false),
    ] {
        assert_eq!([first.matches(resume), resume.matches(first)], [is_same; 2], "{first:?}");
    }
}
