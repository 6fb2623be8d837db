//! The strictest anchor's privacy level binds every anchor of the service.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use protocol::cells::operating::{CellChange, CellsRequest};
use protocol::drafting::Job;
use protocol::{AccessChoice, AnchorId, CellId, Privacy};
use secrets::remote::read_access_choice;
use serde_json::json;
use speculation::Slots;
use stand_in::{StandInDraft, Weights};
use tokio::time::{Instant, sleep};

use crate::client::{Request, start_gateways, until_linked, with_gateways};
use crate::peers::dialer;
use crate::service::*;

/// Tells these tests' chats from probes.
pub(crate) const TEMPERATURE: f32 = 0.25;

thread_local! {
    /// The anchor that has a privacy level in its settings, and that level.
    static STRICT: Cell<Option<(AnchorId, Privacy)>> = const { Cell::new(None) };
    pub(crate) static CHATS_READ: Cell<usize> = const { Cell::new(0) };
}

/// A perfect drafter with an ordinary join token, which counts the chats that it is shown.
pub(crate) async fn read_chats(seed: u64) {
    let (weights, now) = (Weights::built_in(), || Instant::now().into_std());
    let mut dialer = dialer("token", weights.tokenizer().fingerprint(), seed);
    loop {
        let mut connection = dialer.join().await.unwrap();
        let mut slots = Slots::new(Box::new(StandInDraft::new(weights.clone(), 1.0)));
        let cause = loop {
            let (slot, job) = match connection.next_job().await {
                Ok(message) => message,
                Err(cause) => break cause,
            };
            if matches!(&job, Job::Start { sampling, .. } if sampling.temperature == TEMPERATURE) {
                CHATS_READ.set(CHATS_READ.get() + 1);
            }
            slots.handle(slot, job, now());
            while slots.begin_step(now()).is_some() {
                slots.end_step(now());
            }
            while let Some(draft) = slots.poll_draft(now() + Duration::from_secs(1)) {
                connection.send(draft).await.ok();
            }
        };
        dialer.close(connection, &cause);
    }
}

/// Holds a dozen chats, and returns how often peers were shown one.
async fn hold_chats() -> usize {
    CHATS_READ.set(0);
    let fields = json!({"temperature": TEMPERATURE, "max_tokens": 20, "ignore_eos": true});
    let chat = async |number| Request::chat(number).with(fields.clone()).send(0).await.status;
    assert_eq!(join_all((0..12).map(chat)).await, [200; 12]);
    CHATS_READ.get()
}

pub(crate) async fn until_peers_read() {
    while hold_chats().await == 0 {}
}

/// The peers all join the first cell, by its first anchor.
fn assert_binds_all(strict: u32, level: Privacy, has_cells: bool) {
    let service = Service::apart_with(|_, settings| {
        let own = STRICT.get().filter(|&(id, _)| id == settings.ledger.id);
        settings.policy.privacy = own.map_or(Privacy::Open, |(_, level)| level);
    });
    let (mut service, anchors) = if has_cells { (service.adding_both(), 6) } else { (service, 3) };
    start_gateways(&mut service);
    service.sim.host("readers", || async {
        join_all((0..3).map(read_chats)).await;
        Ok(())
    });
    service.run(until_linked(0, anchors));
    service.run(until_peers_read());

    let stop = |service: &mut Service| {
        service.cut_power(strict..strict + 1);
        service.run(async { sleep(Duration::from_secs(3)).await });
        service.run(until_linked(0, anchors - 1));
    };
    stop(&mut service);
    STRICT.set(Some((AnchorId(strict), level)));
    service.restart(strict..strict + 1);
    service.run(async move {
        until_linked(0, anchors).await;
        // The directory must dial this anchor's cell, and then tell the other.
        sleep(Duration::from_secs(if has_cells { 2 } else { 0 })).await;
    });
    assert_eq!(service.run(hold_chats()), 0, "peers read chats that an anchor forbids");
    stop(&mut service);
    assert_eq!(service.run(hold_chats()), 0, "the level went down with its anchor");

    STRICT.set(None);
    service.restart(strict..strict + 1);
    service.run(until_peers_read());
}

#[test]
fn one_anchors_privacy_level_binds_its_cluster_until_it_returns_without_it() {
    assert_binds_all(2, Privacy::Private, false);
}

#[test]
fn one_anchors_privacy_level_binds_the_other_cells_too() {
    assert_binds_all(4, Privacy::Trusted, true);
}

/// A service in which [`STRICT`] is what an operator has chosen.
fn with_chosen_level() -> Service {
    Service::apart_with(|_, settings| {
        let own = STRICT.get().filter(|&(id, _)| id == settings.ledger.id);
        let privacy = own.map(|(_, level)| level);
        settings.ledger.peer_access = AccessChoice { privacy, weights: None }.into();
    })
}

async fn level_known_in(group: u16) -> Option<Privacy> {
    read_access_choice(&links(), &addresses(group)[0]).await.ok()?.privacy
}

#[test]
fn a_forgotten_cells_level_holds_until_an_anchor_restarts_with_a_changed_setting() {
    STRICT.set(Some((AnchorId(4), Privacy::Private)));
    let mut service = with_chosen_level().adding_both();
    start_gateways(&mut service);
    service.sim.host("readers", || async {
        join_all((0..3).map(read_chats)).await;
        Ok(())
    });
    service.run(eventually(async || level_known_in(0).await));
    service.cut_power(nodes(1));
    service.run(change(1, CellChange::Forget));

    let restart_one = |service: &mut Service| {
        service.cut_power(2..3);
        service.run(async { sleep(Duration::from_secs(3)).await });
        service.restart(2..3);
        service.run(until_linked(0, 3));
    };
    restart_one(&mut service);
    for _ in 0..3 {
        assert_eq!(service.run(hold_chats()), 0, "the level was forgotten with its cell");
    }
    STRICT.set(Some((AnchorId(2), Privacy::Open)));
    restart_one(&mut service);
    service.run(until_peers_read());
}

#[test]
fn a_cell_that_is_added_after_the_only_one_was_lost_inherits_its_level() {
    for is_forgotten_first in [false, true] {
        STRICT.set(Some((AnchorId(1), Privacy::Trusted)));
        let mut service = with_chosen_level();
        service.run(add(0));
        service.run(eventually(async || level_known_in(DIRECTORY).await));
        service.cut_power(nodes(0));
        let level = service.run(async move {
            if is_forgotten_first {
                change(0, CellChange::Forget).await;
            }
            insist(DIRECTORY, CellsRequest::Add(addresses(1))).await;
            insist(DIRECTORY, CellsRequest::Change(CellId(0), CellChange::Forget)).await;
            add(1).await;
            level_known_in(1).await
        });
        assert_eq!(level, Some(Privacy::Trusted));
    }
}

#[test]
fn a_cells_level_outlasts_its_recovery_from_a_disk_that_never_knew_of_it() {
    let mut service = with_gateways(with_chosen_level());
    service.sim.host("readers", || async {
        join_all((0..3).map(read_chats)).await;
        Ok(())
    });
    service.run(until_peers_read());
    let old = service.disks[nodes(1).start as usize].copy();
    service.cut_power(4..5);
    STRICT.set(Some((AnchorId(4), Privacy::Private)));
    service.restart(4..5);
    assert_eq!(service.run(eventually(async || level_known_in(0).await)), Privacy::Private);
    service.run(until_linked(0, 6));
    assert_eq!(service.run(hold_chats()), 0, "it was never private");

    service.recover(1, &old);
    for _ in 0..5 {
        service.run(async { sleep(Duration::from_secs(3)).await });
        assert_eq!(service.run(hold_chats()), 0, "the recovery opened the service");
    }
    assert_eq!(service.run(level_known_in(1)), Some(Privacy::Private));

    // The survivor is the only voter, so each of its starts takes a recovery.
    STRICT.set(Some((AnchorId(3), Privacy::Open)));
    service.recover(1, &service.disks[3].copy());
    service.run(until_peers_read());
}

#[test]
fn a_recovered_cell_gets_its_level_back_from_another_although_the_directory_was_lost_too() {
    let mut service = with_chosen_level().adding_both();
    let old = service.disks[nodes(1).start as usize].copy();
    service.cut_power(4..5);
    STRICT.set(Some((AnchorId(4), Privacy::Private)));
    service.restart(4..5);
    service.run(eventually(async || level_known_in(0).await));

    service.cut_power(nodes(DIRECTORY));
    service.recover(1, &old);
    service.replace_directory(1);
    assert_eq!(service.run(eventually(async || level_known_in(1).await)), Privacy::Private);
}

#[test]
fn a_reply_says_that_it_is_private_if_every_anchor_is() {
    let service = Service::apart_with(|_, settings| {
        settings.policy.privacy = Privacy::Private;
        settings.ledger.peer_access =
            AccessChoice { privacy: Some(Privacy::Private), weights: None }.into();
    });
    let level =
        with_gateways(service).run(async { Request::chat(0).insist(0).await.privacy().to_owned() });
    assert_eq!(level, "private", "the header names another level");
}

/// Peers have read the one response and not the other, whatever the anchors' level becomes afterwards.
#[test]
fn a_stored_response_names_the_level_at_which_it_began() {
    let service = Service::apart_with(|_, settings| {
        let own = STRICT.get().filter(|&(id, _)| id == settings.ledger.id);
        let privacy = own.map(|(_, level)| level);
        settings.ledger.peer_access = AccessChoice { privacy, weights: None }.into();
        settings.ledger.retention = Duration::from_secs(900);
    });
    let (mut service, mut responses) = (with_gateways(service), Vec::new());
    let levels = [Privacy::Open, Privacy::Private, Privacy::Trusted, Privacy::Open];
    for level in levels {
        service.cut_power(2..3);
        service.run(until_linked(0, 5));
        STRICT.set(Some((AnchorId(2), level)));
        service.restart(2..3);
        service.run(until_linked(0, 6));
        for cell in 0..2 {
            // A later turn inherits only its chat's own level, so an operator can still open the service.
            let parent = responses.last().map(|(id, _)| String::clone(id));
            let turn = Request::response(0).with(json!({"previous_response_id": parent}));
            let id = service.run(eventually(async move || {
                let now = turmoil::sim_elapsed().unwrap().as_micros();
                let answer =
                    turn.clone().keyed(format!("draftmesh-cell-{cell}-{now}")).insist(0).await;
                if answer.privacy() == level.to_string() { Some(answer.id().await) } else { None }
            }));
            responses.push((id, level));
        }
    }
    service.run(async move {
        for (id, level) in responses {
            let answer = Request::new(&format!("GET /v1/responses/{id}")).insist(1).await;
            assert_eq!(answer.privacy(), level.to_string());
        }
    });
}
