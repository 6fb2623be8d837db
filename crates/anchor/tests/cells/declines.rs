//! An operator's decline of a revocation, at a gateway that hears of the keys only from the cells.

use std::time::Duration;

use protocol::holdings::Withdrawals;
use secrets::remote::repeat_and_accept_loss;
use tokio::time::sleep;

use crate::client::*;
use crate::service::*;

/// Does what `anchors choose` does at this group, with an operator who declines these keys' revocations.
async fn choose(group: u16, declined: Withdrawals) {
    let node = &addresses(group)[0];
    eventually(async || repeat_and_accept_loss(&links(), node, &declined).await.ok()).await;
}

fn declining() -> Withdrawals {
    Withdrawals { declined: [key().caller()].into(), ..Withdrawals::default() }
}

async fn until_status(expected: u16) {
    let status = async || Request::chat(0).insist(0).await.status;
    eventually(async || (status().await == expected).then_some(())).await;
}

/// Bug 1331.
#[test]
fn a_gateway_that_missed_a_decline_does_not_apply_it_to_the_next_revocation() {
    let mut service = Service::joined();
    start_gateway(&mut service, 0, 0);
    service.run(until_linked(0, 6));
    nodes(DIRECTORY).for_each(|id| service.sim.partition(gateway(0), host(id)));
    service.run(choose(DIRECTORY, declining()));
    service.run(until_status(200));
    service.run(async { sleep(Duration::from_secs(2)).await });
    let all = 0..nodes(DIRECTORY).end;
    let images = Vec::from_iter(all.clone().map(|id| service.disks[id as usize].copy()));
    // The gateway notices the rollback by the loss of this reply.
    service.run(until_status(200));
    service.run(revoke(DIRECTORY)).unwrap();
    service.run(until_status(401));

    service.cut_power(all.clone());
    service.disks.iter().zip(&images).for_each(|(disk, image)| disk.roll_back(image));
    service.restart(all);
    (0..=DIRECTORY).for_each(|group| service.run(choose(group, Withdrawals::default())));
    service.run(until_linked(0, 6));
    nodes(DIRECTORY).for_each(|id| service.sim.repair(gateway(0), host(id)));
    service.run(async {
        for _ in 0..20 {
            assert_eq!(Request::chat(0).insist(0).await.status, 401);
            sleep(Duration::from_millis(500)).await;
        }
        choose(DIRECTORY, declining()).await;
        until_status(200).await;
    });
}
