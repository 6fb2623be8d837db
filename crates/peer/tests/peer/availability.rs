//! Pausing for a patron, and not coming back all at once.

use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{fs, io};

use async_trait::async_trait;
use draftmesh_peer::{Availability, Dialer};
use futures::SinkExt;
use link::{Io, Listener, Network};
use prometheus_client::registry::Registry;
use protocol::Address;
use tokio::io::{AsyncReadExt, DuplexStream};
use tokio::sync::mpsc::{Receiver, Sender, channel};
use tokio::time::{Instant, sleep, timeout};
use tokio_tungstenite::tungstenite::Message;

use crate::rig::{Anchor, Counter, TIMEOUT, hello, start_with};

#[tokio::test]
async fn a_paused_peer_hangs_up_in_mid_step_forgets_the_text_and_comes_back_when_it_may() {
    let folder = tempfile::tempdir().unwrap();
    let pause_file = folder.path().join("pause");
    let (open, gate) = mpsc::sync_channel(0);
    let drafter = Counter { gate: Some(gate), ..Counter::default() };
    let mut held = drafter.length.subscribe();
    let anchor = Anchor::new().await;
    start_with(
        &[&anchor],
        drafter,
        Availability { pause_file: Some(pause_file.clone()), ..Availability::default() },
    );
    let mut socket = anchor.welcome(&[]).await;
    socket.start_job(1, 5, None).await;
    timeout(TIMEOUT, held.wait_for(|&tokens| tokens == 5)).await.unwrap().unwrap();

    fs::write(&pause_file, "").unwrap();
    // The pings leave the peer no other reason to go.
    let until_hung_up = async {
        while socket.0.send(Message::Ping("there?".into())).await.is_ok() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(TIMEOUT, until_hung_up).await.unwrap();
    open.send(()).unwrap();
    timeout(TIMEOUT, held.wait_for(|&tokens| tokens == 0)).await.unwrap().unwrap();

    fs::remove_file(&pause_file).unwrap();
    let mut socket = anchor.welcome(&[]).await;
    socket.start_job(2, 5, None).await;
    socket.expect_draft(2, 5).await;
}

/// Hands the test the far end of each connection, so that the clock can be a simulated one.
struct Pipes(Sender<DuplexStream>);

#[async_trait]
impl Network for Pipes {
    async fn listen(&self, _: &Address) -> io::Result<Box<dyn Listener>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn connect(&self, _: &Address) -> io::Result<Box<dyn Io>> {
        let (near, far) = tokio::io::duplex(4096);
        self.0.send(far).await.map_err(io::Error::other)?;
        Ok(Box::new(near))
    }
}

fn calls_of_a_peer(availability: Availability, seed: u64) -> Receiver<DuplexStream> {
    let (pipes, calls) = channel(1);
    let dialer = Dialer::new(Arc::new(Pipes(pipes)), vec!["anchor:1".into()], hello(), seed);
    let drafter = Box::new(Counter::default());
    tokio::spawn(draftmesh_peer::run(dialer, drafter, availability, &mut Registry::default()));
    calls
}

#[tokio::test(start_paused = true)]
async fn a_peer_is_gone_within_a_second_of_a_patron_and_stays_away() {
    let folder = tempfile::tempdir().unwrap();
    let pause_file = folder.path().join("pause");
    let availability =
        Availability { pause_file: Some(pause_file.clone()), ..Availability::default() };
    let mut calls = calls_of_a_peer(availability, 1);
    let mut call = calls.recv().await.unwrap();

    fs::write(&pause_file, "").unwrap();
    timeout(Duration::from_secs(1), call.read_to_end(&mut Vec::new())).await.unwrap().unwrap();
    assert!(timeout(Duration::from_secs(600), calls.recv()).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn peers_that_fail_together_try_again_apart_and_ever_more_slowly() {
    let waits_of_a_peer = async |seed| {
        let mut calls = calls_of_a_peer(Availability::default(), seed);
        let mut waits = Vec::new();
        for _ in 0..7 {
            let since = Instant::now();
            drop(calls.recv().await);
            waits.push(since.elapsed().as_millis());
        }
        waits
    };
    let waits = futures::future::join_all((0..100).map(waits_of_a_peer)).await;
    for (attempt, limit) in [(1, 500), (2, 1000), (3, 2000), (4, 4000), (6, 4000)] {
        let mut quarters = [0; 4];
        for waits in &waits {
            assert!(waits[attempt] <= limit + 1);
            quarters[(waits[attempt] * 4 / (limit + 2)) as usize] += 1;
        }
        assert!(quarters.iter().all(|&peers| peers >= 10), "attempt {attempt}: {quarters:?}");
    }
}
