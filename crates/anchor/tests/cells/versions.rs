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

/// Bug 1724.
#[test]
fn no_part_moves_on_while_any_other_has_a_member_away_or_a_gateway_of_the_last_release() {
    let mut service = Service::with(Setup { begins_with_last_release: true, ..Setup::default() });
    service.run(async { sleep(FOUNDING).await });
    service.restart(0..nodes(DIRECTORY).end);
    // Until they are one service, a gateway of the last release holds back each part.
    let hold = |group| async move {
        let (links, address) = (links().of_last_release(), &addresses(group)[0]);
        loop {
            let link = eventually(async || links.dial(address, Purpose::Gateway).await.ok()).await;
            let (_requests, mut news) = link.split::<(), ToGateway>();
            while news.recv().await.is_ok() {}
        }
    };
    for group in [0, 1, DIRECTORY] {
        service.sim.host(format!("gateway-{group}"), move || hold(group));
    }
    let mut service = service.adding_both();
    let after_a_while = || async {
        sleep(AMPLE).await;
        versions().await
    };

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
