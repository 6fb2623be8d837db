//! Noticing that two processes have one gateway id, as they do once a running virtual machine has been copied.
//!
//! A gateway ends the link of a connection before it makes the next. So two links that go on together,
//! for the same connection of the same gateway, come from two processes.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};

use protocol::GatewayId;

/// How many reviews in a row must find both links, which takes 2 s. A link that its gateway has given up
/// may take a second to end. Reviews are counted, and not timed, since the anchor may be paused.
const REVIEWS_TOGETHER: u32 = 8;

/// The links that gateways have to this anchor.
#[derive(Clone, Default)]
pub struct GatewayLinks(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    /// Each link's gateway, connection and number.
    links: BTreeSet<(GatewayId, usize, u64)>,
    links_made: u64,
}

/// One link's place in the table, which it keeps until this is dropped.
pub(super) struct ListedLink {
    table: GatewayLinks,
    key: (GatewayId, usize, u64),
    reviews_together: u32,
}

impl GatewayLinks {
    pub(super) fn list(&self, gateway: GatewayId, connection: usize) -> ListedLink {
        let mut table = self.table();
        table.links_made += 1;
        let key = (gateway, connection, table.links_made);
        table.links.insert(key);
        ListedLink { table: self.clone(), key, reviews_together: 0 }
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("nothing panics while it holds the table")
    }
}

impl ListedLink {
    /// This link's number, if it is the later of two that must come from different processes.
    pub(super) fn review(&mut self) -> Option<u64> {
        let (gateway, connection, number) = self.key;
        let earlier = (gateway, connection, 0)..self.key;
        let has_earlier = self.table.table().links.range(earlier).next().is_some();
        self.reviews_together = if has_earlier { self.reviews_together + 1 } else { 0 };
        (self.reviews_together > REVIEWS_TOGETHER).then_some(number)
    }
}

impl Drop for ListedLink {
    fn drop(&mut self) {
        self.table.table().links.remove(&self.key);
    }
}
