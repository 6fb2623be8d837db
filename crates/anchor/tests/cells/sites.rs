//! What the distance between sites costs a first token.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::client::{Request, gateway, start_gateways, until_linked};
use crate::service::{Service, Setup, host, site};

const ROUND_TRIP: Duration = Duration::from_millis(20);

/// The mean time that a reply of one token takes, through each gateway in turn.
async fn mean_wait() -> Duration {
    const REQUESTS: u16 = 90;
    join_all((0..3).map(|gateway| until_linked(gateway, 6))).await;
    let wait = async |number: u16| {
        sleep(Duration::from_millis(20_000 + 37 * u64::from(number))).await;
        let sent = Instant::now();
        let reply = Request::chat(number.into()).lasting(1).send(number % 3).await.text().await;
        assert!(reply.contains("[DONE]"), "{reply}");
        sent.elapsed()
    };
    join_all((0..REQUESTS).map(wait)).await.into_iter().sum::<Duration>() / u32::from(REQUESTS)
}

#[test]
fn three_sites_add_at_most_85_ms_to_a_first_token_with_the_directory_across_them_too() {
    let [together, apart] = [Duration::ZERO, ROUND_TRIP / 2].map(|latency| {
        let mut service =
            Service::with(Setup { has_sites: true, ..Setup::default() }).adding_both();
        start_gateways(&mut service);
        let gateways = (0..3).map(|id| (gateway(id), site(id.into())));
        let hosts = Vec::from_iter((0..9).map(|id| (host(id), site(id))).chain(gateways));
        for (one, its_site) in &hosts {
            for (other, _) in hosts.iter().filter(|(_, site)| site < its_site) {
                service.sim.set_link_latency(one.as_str(), other.as_str(), latency);
            }
        }
        service.run(mean_wait())
    });
    println!("{together:?} together, and {apart:?} apart");
    assert!(apart - together <= Duration::from_millis(85));
}
