//! A service moves to a new ledger version as a whole.

use std::time::Duration;

use link::Purpose;
use protocol::serving::ToGateway;
use tokio::time::sleep;

use crate::service::*;

/// Far longer than a leader takes to raise the version once nothing holds it back.
const AMPLE: Duration = Duration::from_secs(10);

async fn version_of(group: u16) -> u32 {
    let link = links().dial(&addresses(group)[0], Purpose::Gateway).await.unwrap();
    let (_requests, mut news) = link.split::<(), ToGateway>();
    loop {
        if let ToGateway::LedgerVersion(version) = news.recv().await.unwrap() {
            return version;
        }
    }
}

async fn versions() -> [u32; 3] {
    [version_of(0).await, version_of(1).await, version_of(DIRECTORY).await]
}

async fn after_a_while() -> [u32; 3] {
    sleep(AMPLE).await;
    versions().await
}

/// Plays a gateway of the last release that stays linked to `group`.
async fn hold(group: u16) -> turmoil::Result {
    let (links, address) = (links().of_last_release(), &addresses(group)[0]);
    loop {
        let link = eventually(async || links.dial(address, Purpose::Gateway).await.ok()).await;
        let (_requests, mut news) = link.split::<(), ToGateway>();
        while news.recv().await.is_ok() {}
    }
}

/// Returns once both cells serve. A gateway of the last release holds back each part.
fn held_back() -> Service {
    let mut service = Service::with(Setup { begins_with_last_release: true, ..Setup::default() });
    service.run(async { sleep(FOUNDING).await });
    service.restart(0..nodes(DIRECTORY).end);
    for group in [0, 1, DIRECTORY] {
        service.sim.host(format!("gateway-{group}"), move || hold(group));
    }
    service.adding_both()
}

/// Bug 1724.
#[test]
fn no_part_moves_on_while_any_other_has_a_member_away_or_a_gateway_of_the_last_release() {
    let mut service = held_back();
    service.sim.crash("gateway-0");
    service.sim.crash(format!("gateway-{DIRECTORY}"));
    assert_eq!(service.run(after_a_while()), [22; 3]);

    let away = nodes(1).end - 1..nodes(1).end;
    service.cut_power(away.clone());
    service.sim.crash("gateway-1");
    assert_eq!(service.run(after_a_while()), [22; 3]);

    service.restart(away);
    service.run(eventually(async || (versions().await == [ledger::VERSION; 3]).then_some(())));
}

/// Bug 2084.
#[test]
#[should_panic(expected = "the new cell has raised the others")]
fn a_cell_that_is_added_in_mid_upgrade_raises_no_other_part() {
    let mut service = held_back();
    // Only the second cell's gateway has yet to be upgraded.
    service.sim.crash("gateway-0");
    service.sim.crash(format!("gateway-{DIRECTORY}"));
    assert_eq!(service.run(after_a_while()), [22; 3]);

    service.setup.begins_with_last_release = false;
    service.add_third_cell();
    assert_eq!(service.run(after_a_while()), [22; 3], "the new cell has raised the others");
}
