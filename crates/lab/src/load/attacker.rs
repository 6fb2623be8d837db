//! The hostile caller's clients. What they get is not measured.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Clients, PAUSE_AFTER_FAILURE};
use crate::client::Options;
use crate::history::Chat;
use crate::workload::CallerAttack;

/// The attack begins during the warm-up.
const START: Duration = Duration::from_secs(10);
/// The patrons of one address may make 1,200 requests a minute.
const HANG_UP_EVERY: Duration = Duration::from_millis(50);

impl Clients {
    /// Attacks until it is dropped.
    pub(super) async fn attack(&self, attack: CallerAttack) {
        sleep(START).await;
        let connections = attack.connections();
        let connection = async |first: u64| {
            for number in (first..).step_by(connections) {
                let next = Instant::now() + HANG_UP_EVERY;
                let request = self
                    .generate(move |it| it.hostile_request(number).expect("there is an attack"))
                    .await;
                if attack.hangs_up() {
                    let key = Some(number.to_string());
                    let chat = Chat {
                        number: request.number,
                        caller: request.caller,
                        key,
                        body: request.body(),
                        ..Chat::default()
                    };
                    let options = Options { timeout: HANG_UP_EVERY, ..Options::default() };
                    timeout(HANG_UP_EVERY, self.client.attempt(&chat, &options, |_| ())).await.ok();
                    sleep_until(next).await;
                    continue;
                }
                // A refused request is sent again. Writing a new long prompt for each refusal would
                // take most of a small machine's cores away from the anchors that are being measured.
                while !self.client.send(request.clone(), &self.hang_up).await.is_finished() {
                    sleep(PAUSE_AFTER_FAILURE).await;
                }
            }
        };
        join_all((0..connections as u64).map(connection)).await;
    }
}
