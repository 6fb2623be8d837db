//! Every anchor is stopped, and started again with another model.

use std::cell::Cell;
use std::rc::Rc;

use protocol::serving::{OpenStream, Refusal};
use stand_in::Weights;

use crate::cluster::{Cluster, RETENTION, host, opening};

/// A cluster that ran the model `old`, finished stream 1 and began stream 2, and now runs `new`.
fn restarted() -> Cluster {
    let name = Rc::new(Cell::new("old"));
    let loaded = name.clone();
    let mut cluster = Cluster::start_with(move |settings| {
        settings.model_name = loaded.get().into();
        settings.ledger.retention = 10 * RETENTION;
    });
    cluster.with_gateway(0, async |gateway| {
        for (stream, tokens) in [(1, 200), (2, 10)] {
            gateway.open(OpenStream { background: true, ..opening(stream) }).await.unwrap();
            gateway.follow(stream).await;
            gateway.until(|gateway| gateway.replies[&stream].tokens.len() >= tokens).await;
        }
    });
    (0..3).for_each(|anchor| cluster.cut_power(anchor));
    name.set("new");
    cluster.weights.replace(Weights::from_corpus(&Weights::built_in().prose(1, 50_000)).unwrap());
    (0..3).for_each(|anchor| cluster.sim.bounce(host(anchor)));
    cluster
}

#[test]
fn a_model_with_another_vocabulary_neither_spells_nor_continues_the_old_models_tokens() {
    restarted().with_gateway(0, async |gateway| {
        gateway.open(opening(3)).await.unwrap();
        for stream in 1..=3 {
            gateway.follow(stream).await;
        }
        gateway.until_all_end().await;
        let lengths = [1, 2, 3].map(|stream| gateway.replies[&stream].tokens.len());
        assert_eq!(lengths, [0, 0, 200]);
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
