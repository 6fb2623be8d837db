//! Clusters in which a member or a gateway has yet to be upgraded, and so holds the ledger at version 22.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use cost::{Charged, Cost, Pacing};
use draftmesh_anchor::{Anchor, Error, Models};
use link::{Identity, Links, Purpose, Simulated};
use model::{Message, Role, SimulatedClock};
use prometheus_client::registry::Registry;
use protocol::Privacy;
use protocol::history::History;
use protocol::holdings::Withdrawals;
use protocol::serving::{OpenStream, ToGateway};
use replication::MemoryDisk;
use replication::operator::{plan_recovery, recover};
use secrets::remote::{accept_loss, repeat};
use stand_in::{Target, Weights};
use tokio::time::{sleep, timeout};

use crate::cluster::{Gateway, address, host, opening, settings};
use crate::earlier_release;

const POLL: Duration = Duration::from_millis(100);

fn links() -> Links {
    Links::new(Arc::new(Simulated), Identity::unchecked())
}

async fn run_stand_in<const NEWEST: u32>(
    id: u32,
    seed: u64,
    disk: MemoryDisk,
) -> Result<(), Error> {
    let ledger = settings(id, seed, SimulatedClock::default()).ledger;
    let model = model::model_id(&mut Target::new(Weights::built_in()));
    earlier_release::run::<NEWEST>(ledger, model, links(), disk).await.map_err(Error::Ledger)
}

async fn run_anchor(id: u32, seed: u64, disk: MemoryDisk) -> Result<(), Error> {
    let clock = SimulatedClock::default();
    let mut settings = settings(id, seed, clock.clone());
    // Two anchors that start together would otherwise wait for the third.
    settings.ledger.trust_disk = true;
    let models = Models::new(Box::new(Target::new(Weights::built_in())), seed)
        .wrapped(|model| Charged::new(model, Cost::reference(), Pacing::Simulated(clock)));
    let (network, registry) = (Arc::new(Simulated), &mut Registry::default());
    let anchor = Anchor::start(settings, models, network, Arc::new(disk), registry).await?;
    anchor.run(std::future::pending::<()>()).await
}

/// Two anchors that have been upgraded, and a third that is down, and is upgraded when it next starts.
fn partly_upgraded<const NEWEST: u32>() -> (turmoil::Sim<'static>, [MemoryDisk; 3]) {
    let mut sim = turmoil::Builder::new()
        .rng_seed(1)
        .simulation_duration(Duration::from_secs(90))
        .max_message_latency(Duration::from_millis(2))
        .tcp_capacity(1 << 16)
        .build();
    let disks: [MemoryDisk; 3] = Default::default();
    let is_upgraded = Rc::new(Cell::new(false));
    for (id, disk) in (0..).zip(disks.clone()) {
        let (is_upgraded, seeds) = (is_upgraded.clone(), Rc::new(Cell::new(u64::from(id))));
        sim.host(host(id), move || {
            let is_anchor = is_upgraded.get();
            let (disk, seeds) = (disk.clone(), seeds.clone());
            async move {
                loop {
                    let (seed, disk) = (seeds.replace(seeds.get() + 3), disk.clone());
                    let ended = match is_anchor {
                        true => run_anchor(id, seed, disk).await,
                        false => run_stand_in::<NEWEST>(id, seed, disk).await,
                    };
                    match ended {
                        Err(Error::Ledger(error)) if error.needs_restart() => sleep(POLL).await,
                        ended => ended?,
                    }
                }
            }
        });
    }
    run_for(&mut sim, Duration::from_secs(3));
    is_upgraded.set(true);
    sim.crash(host(2));
    (0..2).for_each(|id| sim.bounce(host(id)));
    (sim, disks)
}

/// Loses the record of a private chat in a recovery, and returns the privacy of that chat's next turn.
fn privacy_after_a_recovery<const NEWEST: u32>() -> Privacy {
    let (mut sim, disks) = partly_upgraded::<NEWEST>();
    assert_eq!(privacy_of(&mut sim, next_turn(0)), Privacy::Open);
    run_for(&mut sim, Duration::from_secs(3));
    let image = disks[0].copy();
    privacy_of(&mut sim, OpenStream { privacy: Privacy::Private, ..opening(1) });
    assert_eq!(privacy_of(&mut sim, next_turn(2)), Privacy::Private);

    (0..2).for_each(|id| sim.crash(host(id)));
    disks[0].roll_back(&image);
    sim.bounce(host(0));
    sim.client("operator", async {
        let members = Vec::from_iter((0..3).map(address));
        let plan = loop {
            match plan_recovery(&links(), &members).await {
                Ok(plan) => break plan,
                Err(_) => sleep(POLL).await,
            }
        };
        recover(&links(), &members, &plan, Duration::from_secs(30)).await.unwrap();
        Ok(())
    });
    sim.run().unwrap();
    privacy_of(&mut sim, next_turn(3))
}

fn run_for(sim: &mut turmoil::Sim, time: Duration) {
    let end = sim.elapsed() + time;
    while sim.elapsed() < end {
        sim.step().unwrap();
    }
}

/// The second turn of the chat that [`opening`] begins. It asks for no privacy.
fn next_turn(stream: u128) -> OpenStream {
    let mut turn = opening(stream);
    let later = [Message::new(Role::Assistant, "Online."), Message::new(Role::User, "Where?")];
    turn.chat.messages.extend(later);
    turn
}

fn privacy_of(sim: &mut turmoil::Sim, turn: OpenStream) -> Privacy {
    let privacy = Rc::new(Cell::new(None));
    let slot = privacy.clone();
    sim.client(format!("gateway-{}", turn.stream.0), async move {
        slot.set(Some(Gateway::served_by(0).await.open(turn).await.unwrap().privacy.applied()));
        Ok(())
    });
    sim.run().unwrap();
    privacy.get().unwrap()
}

#[test]
fn continued_chats_stay_private_after_a_recovery_whichever_release_founded_the_ledger() {
    assert_eq!(privacy_after_a_recovery::<{ ledger::VERSION }>(), Privacy::Private);
    assert_eq!(privacy_after_a_recovery::<22>(), Privacy::Private);
    assert_eq!(privacy_after_a_recovery::<21>(), Privacy::Private);
    assert_eq!(privacy_after_a_recovery::<20>(), Privacy::Private);
}

/// Returns once `anchor` has told a new gateway something that `is_awaited`.
async fn until_told(anchor: u32, is_awaited: impl Fn(ToGateway) -> bool) {
    let link = links().dial(&address(anchor), Purpose::Gateway).await.unwrap();
    let (_requests, mut news) = link.split::<(), ToGateway>();
    let told = async { while !is_awaited(news.recv().await.unwrap()) {} };
    timeout(Duration::from_secs(20), told).await.expect("gateways are told");
}

/// Has an operator give an order through anchor 0, which then restarts. The third anchor never returns.
fn assert_outlasts_a_restart<const NEWEST: u32>(
    order: impl Future<Output = ()> + 'static,
    is_recorded: fn(&History) -> bool,
) {
    let (mut sim, _disks) = partly_upgraded::<NEWEST>();
    sim.client("operator", async {
        Gateway::served_by(0).await;
        order.await;
        Ok(())
    });
    sim.run().unwrap();
    sim.bounce(host(0));
    sim.client("gateway", async move {
        until_told(1, |it| matches!(it, ToGateway::History(it) if is_recorded(&it))).await;
        Ok(())
    });
    sim.run().unwrap();
}

#[test]
fn a_declined_revocation_is_recorded_although_a_member_of_an_earlier_release_is_away() {
    let decline = async || {
        let declined = [opening(0).caller].into();
        let answer = Withdrawals { declined, ..Withdrawals::default() };
        repeat(&links(), &address(0), &answer).await.unwrap();
    };
    let is_recorded = |history: &History| history.declines().contains(&opening(0).caller);
    assert_outlasts_a_restart::<20>(decline(), is_recorded);
    assert_outlasts_a_restart::<21>(decline(), is_recorded);
}

#[test]
fn an_accepted_loss_is_recorded_although_a_member_of_an_earlier_release_is_away() {
    let accept = async || accept_loss(&links(), &address(0)).await.unwrap();
    let is_recorded = |history: &History| history.acceptances().count() > 0;
    assert_outlasts_a_restart::<20>(accept(), is_recorded);
    assert_outlasts_a_restart::<21>(accept(), is_recorded);
}

/// That version refuses a format which no grammar enforces.
async fn has_version_3_of_prompts(gateway: &mut Gateway, stream: u128) -> bool {
    let mut asking = opening(stream);
    asking.chat.json_schema = Some(r#"{"type": "string", "format": "iri"}"#.into());
    let refusal = gateway.open(asking).await.err().map(|it| format!("{it:?}"));
    refusal.inspect(|it| assert!(it.contains("cannot be enforced"), "{it}")).is_some()
}

/// Bugs 1380 and 1602.
#[test]
fn the_version_waits_for_a_gateway_of_the_last_release_and_then_refuses_it() {
    let (mut sim, _disks) = partly_upgraded::<22>();
    sim.bounce(host(2));
    sim.client("gateways", async {
        let mut earlier = Gateway::linked_by(links().of_last_release(), 1).await;
        let is_raised = |it: &Gateway| it.serving && it.ledger_version == ledger::VERSION;
        assert!(timeout(Duration::from_secs(20), earlier.until(is_raised)).await.is_err());
        assert!(earlier.serving && earlier.open(opening(0)).await.is_ok());
        assert!(!has_version_3_of_prompts(&mut earlier, 1).await);
        drop(earlier);

        for anchor in 0..3 {
            Gateway::served_by(anchor).await.until(is_raised).await;
            let again = links().of_last_release().dial(&address(anchor), Purpose::Gateway).await;
            assert!(matches!(again, Err(link::Error::Version(17))));
        }
        let (mut gateway, mut stream) = (Gateway::served_by(0).await, 2);
        while !has_version_3_of_prompts(&mut gateway, stream).await {
            stream += 1;
            sleep(POLL).await;
        }
        Ok(())
    });
    sim.run().unwrap();
}
