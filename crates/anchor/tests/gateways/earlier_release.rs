//! Founds a ledger as an earlier release would. The ledger keeps that version until every member is upgraded.

use std::sync::Arc;

use link::Links;
use model::Fingerprint;
use replication::{Machine, MemoryDisk, Replica};

/// Stands in for a release whose newest version of the ledger is `NEWEST`. It only founds the ledger.
struct Release<const NEWEST: u32>;

impl<const NEWEST: u32> Machine for Release<NEWEST> {
    const VERSION: u32 = NEWEST;

    type Command = ();
    type Outcome = ();
    type Snapshot = ();

    fn apply(&mut self, (): ()) {}

    fn snapshot(&self) {}

    fn restore(&mut self, (): ()) {}

    fn twin(&self) -> impl Machine<Command = (), Snapshot = ()> {
        Self
    }
}

/// Runs one member of a release whose newest version of the ledger is `NEWEST`, until its replica fails.
pub(crate) async fn run<const NEWEST: u32>(
    ledger: ledger::Settings,
    model: Fingerprint,
    links: Links,
    disk: MemoryDisk,
) -> Result<(), replication::Error> {
    let mut incoming = links.listen(&ledger.anchors[&ledger.id]).await.unwrap();
    let settings = replication::Settings {
        found: ledger.found,
        trust_disk: true,
        seed: ledger.seed,
        ..replication::Settings::new(ledger.id, ledger.anchors, model)
    };
    let replica = Replica::start(settings, Release::<NEWEST>, links, Arc::new(disk)).await?;
    loop {
        tokio::select! {
            error = replica.failed() => return Err(error),
            (_, link) = incoming.next() => replica.accept(link),
        }
    }
}
