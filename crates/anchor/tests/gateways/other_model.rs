//! Anchors are stopped, and started again with another model.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::{Duration, UNIX_EPOCH};

use model::Fingerprint;
use protocol::serving::{End, OpenStream, Refusal};
use stand_in::Weights;

use crate::cluster::{Cluster, RETENTION, Reply, host, opening, truth};

/// A cluster, and the name of the model and the date with which its anchors next start.
struct Site {
    cluster: Cluster,
    next_start: Rc<Cell<(&'static str, Duration)>>,
    cancel_replies_of: Rc<Cell<Option<Fingerprint>>>,
}

impl Site {
    /// A cluster that runs the model `old`, has finished stream 1 and has begun stream 2.
    fn busy() -> Self {
        let next_start = Rc::new(Cell::new(("old", Duration::ZERO)));
        let cancel_replies_of = Rc::new(Cell::new(None));
        let (start, cancelled) = (next_start.clone(), cancel_replies_of.clone());
        let mut cluster = Cluster::start_with(move |settings| {
            let (name, date) = start.get();
            (settings.model_name, settings.ledger.started) = (name.into(), UNIX_EPOCH + date);
            settings.ledger.retention = 10 * RETENTION;
            settings.ledger.cancel_replies_of = cancelled.get();
        });
        cluster.with_gateway(0, async |gateway| {
            for (stream, tokens) in [(1, 200), (2, 10)] {
                gateway.open(opening(stream)).await.unwrap();
                gateway.follow(stream).await;
                gateway.until(|gateway| gateway.replies[&stream].tokens.len() >= tokens).await;
            }
        });
        Self { cluster, next_start, cancel_replies_of }
    }

    /// A busy cluster whose anchors were started with `new`, and have all refused. Also returns the
    /// fingerprint that they gave for `old`.
    fn refused() -> (Self, Fingerprint) {
        let mut site = Self::busy();
        site.restart("new", Duration::ZERO);
        let old = site.until_all_refuse();
        (site, old)
    }

    /// The error of the next anchor to exit, if any does within `seconds`.
    fn next_exit(&mut self, seconds: usize) -> Option<String> {
        let steps = std::iter::repeat_with(|| self.cluster.sim.step());
        steps.take(1_000 * seconds).find_map(Result::err).map(|error| error.to_string())
    }

    fn until_all_refuse(&mut self) -> Fingerprint {
        let mut message = String::new();
        for _ in 0..3 {
            message = self.next_exit(60).expect("an anchor did not refuse");
            assert!(message.contains("has replies to finish (1)"), "{message}");
        }
        message.split_once("--cancel-replies-of ").unwrap().1.parse().unwrap()
    }

    fn restart(&mut self, model: &'static str, date: Duration) {
        self.restart_some(0..3, model, date);
    }

    fn restart_some(&mut self, anchors: Range<u32>, model: &'static str, date: Duration) {
        anchors.clone().for_each(|anchor| self.cluster.cut_power(anchor));
        self.next_start.set((model, date));
        self.cluster.weights.replace(match model {
            "old" => Weights::built_in(),
            _ => Weights::from_corpus(&Weights::built_in().prose(1, 50_000)).unwrap(),
        });
        anchors.for_each(|anchor| self.cluster.sim.bounce(host(anchor)));
    }
}

/// A cluster that has given stream 2 up, and runs `new`.
fn restarted() -> Cluster {
    let (mut site, old) = Site::refused();
    site.cancel_replies_of.set(Some(old));
    site.restart("new", RETENTION);
    site.cluster
}

#[test]
fn anchors_refuse_another_model_until_the_old_one_has_finished_its_replies() {
    let (mut site, _) = Site::refused();
    // A supervisor starts them again, long afterwards (bug 153).
    site.restart("new", 100 * RETENTION);
    site.until_all_refuse();
    site.restart("old", 101 * RETENTION);
    site.cluster.with_gateway(0, async |gateway| {
        for stream in [1, 2] {
            gateway.follow(stream).await;
            gateway.until_all_end().await;
            assert_eq!(gateway.replies[&stream].tokens, truth(stream));
        }
    });
    site.restart("new", 102 * RETENTION);
    let opened = site.cluster.with_gateway(0, async |gateway| gateway.open(opening(3)).await);
    assert_eq!(opened.unwrap().model, "new");
}

/// Bug 251.
#[test]
fn an_anchor_with_the_ledgers_model_outlasts_a_majority_that_was_started_with_another() {
    for is_restarted_too in [false, true] {
        let mut site = Site::busy();
        if is_restarted_too {
            site.restart("old", Duration::ZERO);
            site.cluster.sim.step().unwrap();
        }
        site.restart_some(1..3, "new", Duration::ZERO);
        // The two are refused if they can elect a leader. If only the first has the latest entry, all wait.
        while let Some(message) = site.next_exit(10) {
            assert!(message.contains("has replies to finish (1)"), "{message}");
        }
        assert!(site.cluster.sim.is_host_running(host(0)));
        site.restart_some(1..3, "old", RETENTION);
        site.cluster.with_gateway(0, async |gateway| {
            gateway.follow(2).await;
            gateway.until_all_end().await;
            assert_eq!(gateway.replies[&2].tokens, truth(2));
        });
    }
}

#[test]
fn an_anchor_stops_once_the_others_serve_another_model_than_its_own() {
    let mut site = Site::busy();
    site.restart_some(0..1, "new", Duration::ZERO);
    let message = site.next_exit(60).expect("the anchor did not stop");
    assert!(message.contains("this one has another model fingerprint"), "{message}");
}

#[test]
fn a_model_with_another_vocabulary_spells_the_old_models_replies_as_that_did_and_continues_none() {
    restarted().with_gateway(0, async |gateway| {
        gateway.open(opening(3)).await.unwrap();
        for stream in 1..=3 {
            gateway.follow(stream).await;
        }
        gateway.until_all_end().await;
        let old = Weights::built_in().tokenizer();
        for (stream, is_whole) in [(1, true), (2, false)] {
            let Reply { tokens, bytes, end, .. } = &gateway.replies[&stream];
            assert!(tokens.len() >= 10 && truth(stream).starts_with(tokens));
            assert!(tokens.iter().flat_map(|&token| old.bytes(token)).eq(bytes));
            assert_eq!((tokens.len() == 200, *end != Some(End::Cancelled)), (is_whole, is_whole));
        }
        assert_eq!(gateway.replies[&3].tokens.len(), 200);
    });
}

#[test]
fn a_request_that_names_the_old_model_is_not_given_to_the_new_one() {
    restarted().with_gateway(0, async |gateway| {
        let naming = |name: &str| OpenStream { model: Some(name.into()), ..opening(3) };
        let refusal = Refusal::UnknownModel { served: "new".into() };
        assert_eq!(gateway.open(naming("old")).await, Err(refusal));
        assert_eq!(gateway.open(naming("new")).await.unwrap().model, "new");
        assert_eq!(gateway.open(opening(4)).await.unwrap().model, "new");
    });
}
