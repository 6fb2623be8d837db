//! Noticing that two processes have one gateway id, as they do once a running virtual machine has been copied.
//!
//! A gateway counts ticks while it is linked, and says the count on every link. It ends the link of a
//! connection before it makes the next. So if an earlier link of that connection has said a higher count
//! than a later one began with, the two come from different processes. That holds whether they are heard
//! together or in turn, and however late a link ends.
//!
//! An anchor that has not heard both relies on the ledger, which keeps each connection's highest count.
//! It cannot compare that with a `Hello`, which may be older. So it passes the counts on, and the gateway
//! compares them with what it has said by the time they arrive.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use protocol::GatewayId;

/// How many links are remembered, including those that have ended.
const LINKS_KEPT: usize = 4096;

/// The links that gateways have made to this anchor.
#[derive(Clone, Default)]
pub struct GatewayLinks(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    /// The last count on each link, by its gateway, connection and number.
    ticks: BTreeMap<(GatewayId, usize, u64), u64>,
    links_made: u64,
}

/// One link's place in the table.
pub(super) struct ListedLink {
    table: GatewayLinks,
    /// Links are numbered as they are accepted, since a `Hello` may be read late.
    pub(super) number: u64,
    /// The gateway, connection and count in its `Hello`.
    hello: Option<(GatewayId, usize, u64)>,
}

impl GatewayLinks {
    pub(super) fn list(&self) -> ListedLink {
        let mut table = self.table();
        while table.ticks.len() > LINKS_KEPT
            && let Some(&oldest) = table.ticks.keys().min_by_key(|(.., number)| number)
        {
            table.ticks.remove(&oldest);
        }
        table.links_made += 1;
        ListedLink { table: self.clone(), number: table.links_made, hello: None }
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("nothing panics while it holds the table")
    }
}

impl ListedLink {
    pub(super) fn greet(&mut self, gateway: GatewayId, connection: usize, ticks: u64) {
        self.hello = Some((gateway, connection, ticks));
        self.note(ticks);
    }

    pub(super) fn gateway(&self) -> Option<GatewayId> {
        self.hello.map(|(gateway, ..)| gateway)
    }

    /// Returns the connection that the count is for.
    pub(super) fn note(&self, ticks: u64) -> Option<usize> {
        let (gateway, connection, _) = self.hello?;
        self.table.table().ticks.insert((gateway, connection, self.number), ticks);
        Some(connection)
    }

    /// Whether an earlier link with this one's id must have come from another process.
    pub(super) fn shares_its_id(&self) -> bool {
        let Some((gateway, connection, first)) = self.hello else { return false };
        let earlier = (gateway, connection, 0)..(gateway, connection, self.number);
        self.table.table().ticks.range(earlier).any(|(_, &ticks)| ticks > first)
    }
}
