//! Many terminals fetch the draft model at once, as after a nightly wipe, and throw it away.
//!
//! ```text
//! download_crowd TERMINALS JOIN_TOKEN HOST:PORT...
//! ```

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{SinkExt, StreamExt};
use link::{Network, Tcp, ToAnchors};
use protocol::download::{Answer, PATH};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_tungstenite::tungstenite::Message;

const REPORT_EVERY: Duration = Duration::from_secs(10);

static RECEIVED: AtomicU64 = AtomicU64::new(0);

#[tokio::main]
async fn main() -> Result<()> {
    cli::raise_file_limit();
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [terminals, token, anchors @ ..] = &arguments[..] else {
        anyhow::bail!("too few arguments")
    };
    let authority = secrets::authority_in(token).context("the join token is damaged")?;
    let network = Arc::new(ToAnchors::new(Arc::new(Tcp), authority)?);
    let mut crowd = JoinSet::new();
    for anchor in anchors.iter().cycle().take(terminals.parse()?) {
        let (network, anchor, token) = (network.clone(), anchor.clone(), token.clone());
        crowd.spawn(async move {
            let mut offset = 0;
            while fetch(&*network, &anchor, &token, &mut offset).await.is_err() {
                sleep(Duration::from_secs(4).mul_f64(rand::random())).await;
            }
        });
    }
    let began = Instant::now();
    while !crowd.is_empty() {
        sleep(REPORT_EVERY).await;
        while crowd.try_join_next().is_some() {}
        let mbit_per_s = RECEIVED.swap(0, Relaxed) * 8 / 1_000_000 / REPORT_EVERY.as_secs();
        println!("{:.0?}: {mbit_per_s} Mbit/s, {} to go", began.elapsed(), crowd.len());
    }
    Ok(())
}

async fn fetch(
    network: &dyn Network,
    anchor: &String,
    token: &str,
    offset: &mut u64,
) -> Result<()> {
    let io = network.connect(anchor).await?;
    let (mut socket, _) =
        tokio_tungstenite::client_async(format!("ws://{anchor}{PATH}"), io).await?;
    socket.send(Message::binary(protocol::encode(&token))).await?;
    let answer: Answer = protocol::decode(&socket.next().await.context("closed")??.into_data())?;
    let offer = answer.ok().flatten().context("no model is offered")?;
    socket.send(Message::binary(protocol::encode(offset))).await?;
    while *offset < offer.bytes {
        let bytes = socket.next().await.context("closed")??.len() as u64;
        *offset += bytes;
        RECEIVED.fetch_add(bytes, Relaxed);
    }
    Ok(())
}
