//! `draftmesh anchors`: founds a cluster, and lists, drains and removes its anchors.

mod bootstrap;
mod choice;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use link::{Links, Purpose};
use protocol::cells::Part;
use protocol::operating::{AdminError, AdminRequest, AnchorInfo};
use protocol::{Address, AnchorId, CellId};
use tokio::time::{Instant, sleep};

use crate::maintenance::{self, LONGEST_SILENCE};
use crate::service;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The flags of `draftmesh anchors`.
#[derive(clap::Args)]
pub(crate) struct Flags {
    #[command(subcommand)]
    verb: Verb,
    /// The --listen address of any anchor, or of several [default: those that --secrets lists]
    #[arg(long, global = true, value_delimiter = ',', value_name = "HOST:PORT,..")]
    anchors: Vec<Address>,
    // This flag and the next are hidden, since a cluster on its own has no use for them. `cells --help`
    // names them.
    /// Act on this cell of the service [default: this server's own cluster]
    #[arg(long, global = true, hide = true, value_name = "N")]
    cell: Option<u16>,
    /// Act on the service's directory
    #[arg(long, global = true, hide = true)]
    directory: bool,
    /// The secrets folder, as an anchor has it
    #[arg(long, global = true, default_value = "secrets", value_name = "DIR")]
    secrets: PathBuf,
    /// How long to wait for anchors to answer, and for streams and votes to move
    #[arg(long, global = true, default_value = "5m", value_name = "TIME")]
    #[arg(value_parser = humantime::parse_duration)]
    wait: Duration,
}

#[derive(Clone, Copy, clap::Subcommand)]
enum Verb {
    /// Found a new cluster of these anchors and those in their own --anchors. Do this once.
    /// If --secrets lists the members of an earlier cluster, it is founded with those
    Found,
    /// Show every anchor, and who votes
    List,
    /// Move an anchor's streams and peers to the others, and give it no more, even after a restart
    Drain { id: u32 },
    /// Put a drained anchor back to work, and call off its removal if that has not finished
    Resume { id: u32 },
    /// Drain an anchor, give its vote to another, and stop it. It may be dead already
    Remove { id: u32 },
    /// Resume service without the voters that it is waiting for. Says what could be lost, and asks
    Recover {
        // A script can then force a recovery. It is off because a recovery can lose commits, so a
        // person should first read what is at stake. Turn it on only where that has been decided.
        // There is no gain to measure. See journal/founding.md.
        /// Do not ask
        #[arg(long)]
        yes: bool,
    },
    /// If the ledger has split, keep the one that this anchor holds, and have the other anchors give up
    /// theirs and join it. Says what would be lost, and asks
    Choose {
        id: u32,
        // It is off for the same reason as that of `recover`.
        /// Do not ask
        #[arg(long)]
        yes: bool,
    },
}

/// Repeats the request until it has taken full effect, and prints the list of anchors.
pub(crate) async fn run(flags: Flags) -> Result<()> {
    ensure!(flags.cell.is_none() || !flags.directory, "give --cell or --directory, and not both");
    let cell = flags.cell.map(|cell| Part::Cell(CellId(cell)));
    let part = cell.or(flags.directory.then_some(Part::Directory));
    let anchors = &service::addresses_of(part, &flags.anchors, &flags.secrets).await?;
    let secrets = crate::secrets::keys::open(&flags.secrets)?;
    let (links, wait) = (maintenance::links(&flags.secrets)?, flags.wait);
    let request = match flags.verb {
        Verb::Found => return bootstrap::found(&links, anchors, &secrets, wait).await,
        Verb::Recover { yes } => {
            return bootstrap::recover(&links, anchors, &secrets, yes, wait).await;
        }
        Verb::Choose { id, yes } => {
            return choice::choose(&links, anchors, AnchorId(id), yes, wait).await;
        }
        Verb::List => AdminRequest::List,
        Verb::Drain { id } => AdminRequest::Drain(AnchorId(id)),
        Verb::Resume { id } => AdminRequest::Resume(AnchorId(id)),
        Verb::Remove { id } => AdminRequest::Remove(AnchorId(id)),
    };
    let mut caller = Caller { links, anchors: anchors.clone() };
    let deadline = Instant::now() + flags.wait;
    let mut list = caller.send(request).await?;
    while !is_done(request, &list) && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
        list = caller.send(request).await?;
    }
    print(&list);
    if !is_done(request, &list) {
        bail!(
            "not done after --wait: the other anchors may have no room, or too few voters may be \
             alive; run this again to go on, or `draftmesh anchors resume` to call it off"
        );
    }
    Ok(())
}

fn is_done(request: AdminRequest, list: &[AnchorInfo]) -> bool {
    match request {
        AdminRequest::List | AdminRequest::Resume(_) => true,
        AdminRequest::Drain(id) => list.iter().all(|anchor| anchor.id != id || anchor.streams == 0),
        AdminRequest::Remove(id) => list.iter().all(|anchor| anchor.id != id),
    }
}

struct Caller {
    links: Links,
    /// The addresses to try. Those in each answer are added, since the anchor that the operator
    /// named may be the one that is leaving.
    anchors: Vec<Address>,
}

impl Caller {
    /// Tries each anchor in turn until one that has a quorum answers.
    async fn send(&mut self, request: AdminRequest) -> Result<Vec<AnchorInfo>> {
        let deadline = Instant::now() + LONGEST_SILENCE;
        loop {
            let problem = match self.ask(&self.anchors[0], request).await {
                Ok(Ok(list)) => {
                    let mut addresses: Vec<_> = list.iter().map(|it| it.address.clone()).collect();
                    addresses.retain(|address| !self.anchors.contains(address));
                    self.anchors.extend(addresses);
                    return Ok(list);
                }
                Ok(Err(error @ AdminError::Unavailable)) => error.to_string(),
                Ok(Err(error)) => return Err(error.into()),
                Err(error) => error.to_string(),
            };
            if Instant::now() > deadline {
                bail!("--anchors: no answer from {}: {problem}", self.anchors[0]);
            }
            self.anchors.rotate_left(1);
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn ask(
        &self,
        anchor: &Address,
        request: AdminRequest,
    ) -> Result<Result<Vec<AnchorInfo>, AdminError>, link::Error> {
        let (mut sender, mut receiver) = self.links.dial(anchor, Purpose::Operator).await?.split();
        sender.send(&request).await?;
        receiver.recv().await
    }
}

fn print(list: &[AnchorInfo]) {
    println!("{:<11} {:<8} {:<9} {:>7}  address", "anchor", "ledger", "state", "streams");
    for anchor in list {
        let ledger = match anchor {
            AnchorInfo { leader: true, .. } => "leader",
            AnchorInfo { voter: true, .. } => "voter",
            _ => "learner",
        };
        let state = match anchor {
            AnchorInfo { alive: false, .. } => "down",
            AnchorInfo { witness: true, .. } => "witness",
            AnchorInfo { draining: true, streams: 0, .. } => "drained",
            AnchorInfo { draining: true, .. } => "draining",
            _ => "serving",
        };
        let AnchorInfo { id, streams, address, .. } = anchor;
        println!("{:<11} {ledger:<8} {state:<9} {streams:>7}  {address}", id.to_string());
    }
}
