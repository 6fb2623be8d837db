//! A gateway prefers the anchors on the site that is nearest to it.

use std::time::Duration;

use protocol::serving::{Status, ToGateway};
use serde_json::json;
use tokio::time::sleep;

use crate::rig::{Health, Rig, opened, settle, status};

#[tokio::test(start_paused = true)]
async fn requests_and_backups_go_to_the_nearest_site_that_serves() {
    let mut rig = Rig::start().await;
    for (anchor, (site, ms)) in [("here", 0), ("far", 20), ("near", 10)].into_iter().enumerate() {
        let site = site.parse().unwrap();
        rig.say(anchor, ToGateway::Status(Status { site, ..status(anchor, true) }));
        rig.set_delay(anchor, Duration::from_millis(ms));
    }
    sleep(Duration::from_secs(3)).await;
    for nearest in [0, 2] {
        for _ in 0..3 {
            let response = rig.ask(&[], json!({}));
            let asked = rig.hear_open().await;
            rig.backups_heard().await;
            rig.answer(&asked, Ok(opened()));
            sleep(Duration::from_millis(100)).await;
            let (backup, _) = rig.backups_heard().await[0];
            assert_eq!((asked.anchor, backup), (nearest, nearest));
            drop(response);
            rig.all_heard().await;
        }
        rig.set_health(nearest, Health::Killed);
        settle().await;
    }
}
