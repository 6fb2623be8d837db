//! `draftmesh anchors`: founds a cluster, and lists, drains and removes its anchors.

mod bootstrap;
mod choice;
mod lone_cells;
mod replies;
mod withdrawals;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use link::{Link, Links, Purpose};
use protocol::cells::Part;
use protocol::operating::{AdminError, AdminRequest, AnchorInfo};
use protocol::{Address, AnchorId, CellId};
use secrets::remote::Reading;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::withdrawals::{Order, Replies};
use crate::maintenance::{self, LONGEST_SILENCE, Session};
use crate::service;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// An anchor is given this long to answer, even if --wait is shorter. After that, a command says why it waits.
const ONE_ANSWER: Duration = Duration::from_secs(1);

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

#[derive(clap::Subcommand)]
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
        #[command(flatten)]
        consent: Consent,
        // It is off because a cell that served on its own would confirm erasures which no other cell
        // hears of. There is no gain to measure. See journal/one-way-enrolment.md.
        /// State that this cluster has never been a cell of a larger service. --yes needs this, unless the
        /// anchors know that they are a cell
        #[arg(long)]
        never_a_cell: bool,
    },
    /// If the ledger has split or was rolled back, keep the one that this anchor holds, and have the other
    /// anchors and the gateways follow it. Says what would be lost, and asks
    Choose {
        id: u32,
        #[command(flatten)]
        consent: Consent,
    },
}

/// Answers to the questions of an order that may lose something.
#[derive(clap::Args)]
struct Consent {
    // A script can then give the order. It is off because the order can lose commits, so a
    // person should first read what is at stake. Turn it on only where that has been decided.
    // There is no gain to measure. See journal/founding.md.
    /// Do not ask
    #[arg(long)]
    yes: bool,
    /// Which of the other copies' revocations and erasures to repeat: `all`, `none`, or keys' names and
    /// `erasures` [default: all, but it asks if a revoked operator key or certificate could have made them]
    #[arg(long, value_delimiter = ',', value_name = "NAME,..")]
    repeat: Vec<String>,
    /// What to do with the ledger's running and stored replies [default: keep, but it asks if their erasures
    /// may have been lost]
    #[arg(long, value_name = "WHAT")]
    replies: Option<Replies>,
}

/// Repeats the request until it has taken full effect, and prints the list of anchors.
pub(crate) async fn run(flags: Flags) -> Result<()> {
    ensure!(flags.cell.is_none() || !flags.directory, "give --cell or --directory, and not both");
    let cell = flags.cell.map(|cell| Part::Cell(CellId(cell)));
    let part = cell.or(flags.directory.then_some(Part::Directory));
    let anchors = &service::addresses_of(part, &flags.anchors, &flags.secrets).await?;
    let secrets = crate::secrets::keys::open(&flags.secrets)?;
    let (links, wait) = (maintenance::links(&flags.secrets)?, flags.wait);
    let order = |Consent { yes, repeat, replies }| {
        let (links, secrets, secrets_path) = (&links, &secrets, flags.secrets.clone());
        Order { links, anchors, secrets, secrets_path, yes, repeat, replies, wait }
    };
    let request = match flags.verb {
        Verb::Found => return bootstrap::found(&links, anchors, &secrets, wait).await,
        Verb::Recover { consent, never_a_cell } => {
            return bootstrap::recover(order(consent), never_a_cell).await;
        }
        Verb::Choose { id, consent } => return choice::choose(order(consent), AnchorId(id)).await,
        Verb::List => AdminRequest::List,
        Verb::Drain { id } => AdminRequest::Drain(AnchorId(id)),
        Verb::Resume { id } => AdminRequest::Resume(AnchorId(id)),
        Verb::Remove { id } => AdminRequest::Remove(AnchorId(id)),
    };
    maintenance::ensure_not_retired(&flags.anchors, &flags.secrets).await?;
    let mut caller = Caller {
        links,
        anchors: anchors.clone(),
        patience: wait.clamp(ONE_ANSWER, LONGEST_SILENCE),
    };
    let deadline = Instant::now() + flags.wait;
    let list = match request {
        AdminRequest::Remove(id) => caller.remove(id, deadline).await?,
        _ => caller.repeat(request, deadline).await?,
    };
    print(&list, &caller.reasons_for_waiting(&list).await);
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
    /// How long it goes on trying anchors with one request.
    patience: Duration,
}

impl Caller {
    /// Sends a request until it has taken full effect, or the deadline has passed.
    async fn repeat(
        &mut self,
        request: AdminRequest,
        deadline: Instant,
    ) -> Result<Vec<AnchorInfo>> {
        loop {
            let list = self.send(request).await?;
            if is_done(request, &list) || Instant::now() >= deadline {
                return Ok(list);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// A removal can be refused after it has drained the anchor, if another removal has overtaken it. The
    /// drain is then undone.
    async fn remove(&mut self, id: AnchorId, deadline: Instant) -> Result<Vec<AnchorInfo>> {
        let before = self.send(AdminRequest::List).await?;
        let outcome = self.repeat(AdminRequest::Remove(id), deadline).await;
        let is_refused =
            outcome.as_ref().is_err_and(|it| it.downcast_ref() == Some(&AdminError::TooFew));
        let is_drained = |list: &[AnchorInfo]| list.iter().any(|it| it.id == id && it.draining);
        if is_refused && !is_drained(&before) && is_drained(&self.send(AdminRequest::List).await?) {
            self.send(AdminRequest::Resume(id)).await?;
        }
        let list = outcome?;
        let removed = before.iter().find(|it| it.id == id);
        if let Some(removed) = removed.filter(|_| is_done(AdminRequest::Remove(id), &list)) {
            self.tell_of_its_disk(removed).await;
        }
        Ok(list)
    }

    async fn tell_of_its_disk(&self, AnchorInfo { id, address, .. }: &AnchorInfo) {
        if replication::confirms_erasure(&self.links, *id, address).await {
            eprintln!("{id} has erased its ledger.");
        } else {
            eprintln!(
                "{id} has NOT confirmed that it has erased its ledger, so patrons' text may still be in \
                 its --data folder. It erases that once it runs and reaches the others. If it never \
                 will, erase the folder yourself."
            );
        }
    }

    /// Tries each anchor in turn until one that has a quorum answers.
    async fn send(&mut self, request: AdminRequest) -> Result<Vec<AnchorInfo>> {
        let (started, mut has_told) = (Instant::now(), false);
        let mut complaint = format!("no answer from {}", self.anchors[0]);
        loop {
            let dialling = self.links.dial(&self.anchors[0], Purpose::Operator);
            let Ok(link) = timeout_at(started + self.patience, dialling).await else {
                bail!("--anchors: {complaint}")
            };
            let problem = match async { ask(link?, request).await }.await {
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
            complaint = format!("no answer from {}: {problem}", self.anchors[0]);
            ensure!(started.elapsed() < self.patience, "--anchors: {complaint}");
            if started.elapsed() > ONE_ANSWER && !std::mem::replace(&mut has_told, true) {
                eprintln!("Still waiting: {complaint}");
            }
            self.anchors.rotate_left(1);
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Why each node that runs does not serve. The ledger lists a node of a directory as alive even then.
    async fn reasons_for_waiting(&self, list: &[AnchorInfo]) -> BTreeMap<AnchorId, String> {
        let ask = async |AnchorInfo { id, address, .. }: &AnchorInfo| {
            Session::open(&self.links, address).await.ok()?;
            let reading = Reading::of_first(&self.links, std::slice::from_ref(address), None).await;
            Some((*id, reading.err()?.reason))
        };
        let asked = list.iter().filter(|anchor| !(anchor.witness && anchor.alive));
        let answers = join_all(asked.map(|anchor| timeout(ONE_ANSWER, ask(anchor)))).await;
        answers.into_iter().flatten().flatten().collect()
    }
}

/// An order that has been sent may be carried out, so its answer is awaited however short `--wait` is.
async fn ask(
    link: Link,
    request: AdminRequest,
) -> Result<Result<Vec<AnchorInfo>, AdminError>, link::Error> {
    let (mut sender, mut receiver) = link.split();
    sender.send(&request).await?;
    timeout(LONGEST_SILENCE, receiver.recv()).await.unwrap_or(Err(link::Error::Silent))
}

fn print(list: &[AnchorInfo], waiting: &BTreeMap<AnchorId, String>) {
    println!("{:<11} {:<8} {:<9} {:>7}  address", "anchor", "ledger", "state", "streams");
    for anchor in list {
        let ledger = match anchor {
            AnchorInfo { leader: true, .. } => "leader",
            AnchorInfo { voter: true, .. } => "voter",
            _ => "learner",
        };
        let state = match anchor {
            AnchorInfo { id, .. } if waiting.contains_key(id) => "waiting",
            AnchorInfo { alive: false, .. } => "down",
            AnchorInfo { witness: true, .. } => "witness",
            AnchorInfo { draining: true, streams: 0, .. } => "drained",
            AnchorInfo { draining: true, .. } => "draining",
            _ => "serving",
        };
        let AnchorInfo { id, streams, address, .. } = anchor;
        println!("{:<11} {ledger:<8} {state:<9} {streams:>7}  {address}", id.to_string());
    }
    // Scripts read the table, so nothing else goes where it does.
    for (id, reason) in waiting {
        eprintln!("\n{id} runs, but does not serve: {reason}");
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use link::{Identity, Tcp};

    use super::*;

    #[tokio::test]
    async fn an_order_that_has_been_sent_is_answered_although_that_takes_longer_than_the_wait() {
        let links = Links::new(Arc::new(Tcp), Identity::unchecked());
        let [a, b, c] = [(); 3].map(|()| rand::random_range(1..255));
        let address = format!("127.{a}.{b}.{c}:7400");
        let (mut incoming, patience) = (links.listen(&address).await.unwrap(), 3 * ONE_ANSWER);
        tokio::spawn(async move {
            let link = incoming.next().await.1;
            let (mut answers, mut requests) =
                link.split::<Result<Vec<AnchorInfo>, AdminError>, AdminRequest>();
            while requests.recv().await.is_ok() {
                sleep(patience).await;
                answers.send(&Ok(Vec::new())).await.unwrap();
            }
        });
        let mut caller = Caller { links, anchors: vec![address], patience };
        assert!(caller.send(AdminRequest::Remove(AnchorId(2))).await.unwrap().is_empty());
    }
}
