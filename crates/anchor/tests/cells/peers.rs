//! Where peers end up, when all are given the address of one anchor.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use link::Simulated;
use model::Fingerprint;
use peer::{Dialer, Downloader};
use protocol::CellId;
use protocol::cells::operating::{CellChange, CellsRequest};
use protocol::drafting::{Hello, VERSION};
use protocol::keys::{Grant, KeyAction, KeyLimits, Kind};
use secrets::remote::Reading;
use stand_in::Weights;
use tokio::time::{sleep, timeout};

use crate::service::*;

/// Peers that only wait. Each is listed, with its cell, from its probe until its connection ends.
#[derive(Clone, Default)]
pub(crate) struct Fleet(Arc<Mutex<BTreeMap<u64, u16>>>);

impl Fleet {
    /// Starts peers that dial the first cell, with the vocabulary of cell `like`.
    pub(crate) fn start(service: &mut Service, count: u64, token: &'static str, like: u16) -> Self {
        let (fleet, vocabulary) =
            (Self::default(), service.setup.weights(like).tokenizer().fingerprint());
        let own = fleet.clone();
        service.sim.host(format!("fleet-{like}"), move || {
            let peers = Vec::from_iter(
                (0..count).map(|seed| own.clone().wait(seed, dialer(token, vocabulary, seed))),
            );
            async move {
                peers.into_iter().for_each(|peer| drop(tokio::spawn(peer)));
                std::future::pending().await
            }
        });
        fleet
    }

    async fn wait(self, seed: u64, mut dialer: Dialer) {
        loop {
            let mut connection = dialer.join().await.unwrap();
            let cell = u16::from(nodes(1).any(|id| peer_address(id) == *connection.anchor()));
            let cause = loop {
                match connection.next_job().await {
                    Ok(_) => self.0.lock().unwrap().insert(seed, cell),
                    Err(cause) => break cause,
                };
            };
            self.0.lock().unwrap().remove(&seed);
            dialer.close(connection, &cause);
        }
    }

    pub(crate) fn counts(&self) -> [usize; 2] {
        let cells = self.0.lock().unwrap();
        [0, 1].map(|cell| cells.values().filter(|&&it| it == cell).count())
    }

    pub(crate) async fn until(self, condition: impl Fn([usize; 2]) -> bool) {
        eventually(async || condition(self.counts()).then_some(())).await;
    }
}

pub(crate) fn dialer(token: &str, vocabulary: Fingerprint, seed: u64) -> Dialer {
    let (join_token, name, ready) = (token.into(), "desk".into(), Default::default());
    let hello = Hello { version: VERSION, join_token, vocabulary, name, ticket: None, ready };
    Dialer::new(Arc::new(Simulated), vec![peer_address(0)], hello, seed)
}

fn joined(setup: Setup) -> Service {
    let mut service = Service::with(setup).adding_both();
    // An anchor that has yet to hear of the second cell would keep every peer in the first.
    service.run(async { sleep(Duration::from_secs(3)).await });
    service
}

fn is_spread([first, second]: [usize; 2]) -> bool {
    first + second == 400 && second > 120
}

#[test]
fn peers_spread_over_both_cells_and_leave_one_that_is_drained() {
    let mut service = joined(Setup::default());
    let fleet = Fleet::start(&mut service, 400, "token", 0);
    service.run(fleet.clone().until(is_spread));
    service.run(operate(CellsRequest::Change(CellId(0), CellChange::Drain))).unwrap();
    service.run(fleet.until(|counts| counts == [0, 400]));
}

#[test]
fn with_no_directory_peers_still_spread_and_survive_the_loss_of_the_only_cell_that_they_were_given()
{
    let mut service = joined(Setup::default());
    service.cut_power(nodes(DIRECTORY));
    service.run(async { sleep(Duration::from_secs(7)).await });
    let fleet = Fleet::start(&mut service, 400, "token", 0);
    service.run(fleet.clone().until(is_spread));
    service.cut_power(nodes(0));
    service.run(fleet.until(|counts| counts == [0, 400]));
}

#[test]
fn joined_peers_hear_of_a_new_cell_whenever_the_census_comes_to_include_it() {
    for delay_ms in [0, 170, 340] {
        let mut service = Service::apart();
        service.run(add(0));
        let fleet = Fleet::start(&mut service, 6, "token", 0);
        service.run(fleet.clone().until(|counts| counts == [6, 0]));
        service.run(async move {
            sleep(Duration::from_millis(2000 + delay_ms)).await;
            add(1).await;
            sleep(Duration::from_secs(3)).await;
        });
        service.cut_power(nodes(0));
        let moved = fleet.until(|counts| counts == [0, 6]);
        let moved =
            service.run(async { tokio::time::timeout(Duration::from_secs(30), moved).await });
        moved.expect("every peer knows of the second cell");
    }
}

#[test]
fn each_peer_ends_up_in_the_cell_that_has_its_vocabulary() {
    let mut service = joined(Setup::TWO_MODELS);
    let fleets = [0, 1].map(|like| Fleet::start(&mut service, 100, "token", like));
    for (fleet, expected) in fleets.into_iter().zip([[100, 0], [0, 100]]) {
        service.run(fleet.until(move |counts| counts == expected));
    }
}

#[test]
fn new_terminals_fetch_either_models_drafters_and_keep_to_them_after_a_restart() {
    joined(Setup::TWO_MODELS).run(async {
        let mut vocabularies = Vec::new();
        for seed in 0..20 {
            let cache = tempfile::tempdir().unwrap();
            let start = async || {
                let dialer = dialer("token", Fingerprint([0; 16]), seed);
                Downloader::new(dialer, cache.path().into()).catalog().await.unwrap().vocabulary
            };
            vocabularies.push(start().await);
            assert_eq!(Some(&start().await), vocabularies.last());
        }
        assert!(vocabularies.iter().any(|it| *it != vocabularies[0]));
    });
}

/// Cuts the first anchor off from the rest of its cluster. Peers can still reach it.
fn cut_off_first(service: &mut Service) {
    (1..3).for_each(|other| service.sim.partition(host(0), host(other)));
}

async fn change_keys(action: KeyAction) {
    let attempt = async || {
        let mut reading = Reading::of_first(&links(), &addresses(0)[1..], None).await.ok()?;
        reading.send(reading.request_for(action.clone())).await.ok()
    };
    eventually(attempt).await.unwrap();
}

fn stand_in_dialer(token: &str) -> Dialer {
    dialer(token, Weights::built_in().tokenizer().fingerprint(), 0)
}

/// A cluster whose first anchor has missed `action`, and may have restarted since.
fn with_stale_anchor(action: KeyAction, restarts: bool) -> Service {
    let mut service = Service::apart();
    service.run(async {
        stand_in_dialer("token").join().await.unwrap();
        sleep(Duration::from_secs(3)).await;
    });
    cut_off_first(&mut service);
    service.run(change_keys(action));
    if restarts {
        service.restart(0..1);
    }
    service.run(async { sleep(Duration::from_secs(2)).await });
    service
}

#[test]
fn an_anchor_that_missed_a_revocation_gives_that_token_nothing() {
    for restarts in [false, true] {
        with_stale_anchor(KeyAction::Revoke("token".into()), restarts).run(async {
            let (cache, limit) = (tempfile::tempdir().unwrap(), Duration::from_secs(15));
            let downloader = Downloader::new(stand_in_dialer("token"), cache.path().into());
            assert!(!matches!(timeout(limit, downloader.catalog()).await, Ok(Ok(_))));
            assert!(!matches!(timeout(limit, stand_in_dialer("token").join()).await, Ok(Ok(_))));
        });
    }
}

#[test]
fn an_anchor_that_missed_a_new_token_sends_its_terminals_on_to_those_that_serve() {
    for restarts in [false, true] {
        let grant = Grant::new("new", Kind::JoinToken, KeyLimits::default(), "new");
        with_stale_anchor(KeyAction::Add(grant), restarts).run(async {
            let cache = tempfile::tempdir().unwrap();
            for token in ["new", "token"] {
                Downloader::new(stand_in_dialer(token), cache.path().into())
                    .catalog()
                    .await
                    .unwrap();
                assert_ne!(*stand_in_dialer(token).join().await.unwrap().anchor(), peer_address(0));
            }
        });
    }
}

#[test]
fn an_anchor_that_is_cut_off_hangs_up_on_its_peers_within_two_seconds() {
    Service::apart().run(async {
        let mut connection = stand_in_dialer("token").join().await.unwrap();
        (1..3).for_each(|other| turmoil::partition(host(0), host(other)));
        let until_hung_up = async { while connection.next_job().await.is_ok() {} };
        timeout(Duration::from_millis(2_010), until_hung_up).await.unwrap();
    });
}

#[test]
fn a_cell_calls_an_unknown_join_token_wrong_only_while_it_hears_from_the_directory() {
    let mut service = joined(Setup::default());
    let is_refused = || async {
        let mut dialer = dialer("new", Weights::built_in().tokenizer().fingerprint(), 0);
        timeout(Duration::from_secs(5), dialer.join()).await.is_ok_and(|joined| joined.is_err())
    };
    assert!(service.run(is_refused()));
    service.cut_power(nodes(DIRECTORY));
    assert!(!service.run(is_refused()));
}
