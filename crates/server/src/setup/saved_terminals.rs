//! Carries the list of terminals from every cell into a backup.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use futures::future::select_ok;
use link::{Links, Purpose};
use protocol::serving::{FromGateway, ToGateway};
use protocol::terminals::{
    ListRequest, ListRow, ListSource, PAGE_ROWS, Sighting, Terminal, TerminalId,
};
use protocol::{Address, CellId};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::maintenance::LONGEST_SILENCE;

/// Stands for the lost service in a restored row's inherited tokens. No cell is given this number.
const LOST_SERVICE: CellId = CellId(u16::MAX);

/// A backup's list of terminals.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SavedTerminals {
    /// Each has all of its tokens in `tokens`, whichever cells it supplied.
    rows: Vec<(TerminalId, Terminal)>,
    /// Whether every cell answered.
    is_whole: bool,
    /// The rows that have more than the ledgers do, since the ledger that counted it has been lost.
    #[serde(default)]
    only_saved: BTreeSet<TerminalId>,
}

impl SavedTerminals {
    /// One row for each terminal in the `lists` of these cells.
    pub(super) fn of(lists: BTreeMap<Option<CellId>, Vec<ListRow>>, is_whole: bool) -> Self {
        let mut merged = BTreeMap::<_, Terminal>::new();
        for ListRow { id, mut terminal, .. } in lists.values().flatten().cloned() {
            // A cell that is leaving may have handed its rows over already.
            terminal.inherited_tokens.retain(|&cell, _| !lists.contains_key(&Some(cell)));
            let other = merged.remove(&id).unwrap_or_default();
            let is_later = terminal.last_seen_ms >= other.last_seen_ms;
            merged.insert(
                id,
                if is_later { terminal.following(&other) } else { other.following(&terminal) },
            );
        }
        for terminal in merged.values_mut() {
            let inherited = std::mem::take(&mut terminal.inherited_tokens).into_values();
            terminal.tokens = inherited.fold(terminal.tokens, u64::saturating_add);
        }
        Self { rows: merged.into_iter().collect(), is_whole, only_saved: BTreeSet::new() }
    }

    /// Adds what only an `earlier` backup has. A terminal that a whole list lacks was forgotten or has expired, but
    /// only if the ledgers once `had` that backup's rows.
    pub(super) fn carry_over(&mut self, earlier: &Self, had: bool) {
        let mut rows = BTreeMap::from_iter(std::mem::take(&mut self.rows));
        for (id, old) in &earlier.rows {
            let is_lost = earlier.only_saved.contains(id) || (!had && self.is_whole);
            let has_more = rows.get(id).is_none_or(|row| row.tokens < old.tokens);
            if has_more && (is_lost || !self.is_whole) {
                rows.entry(*id).or_insert(old.clone()).tokens = old.tokens;
                self.only_saved.extend(is_lost.then_some(*id));
            }
        }
        self.rows = rows.into_iter().collect();
    }

    /// The rows for a new ledger. Their tokens are inherited ones, which count once however often they are sent.
    pub(super) fn sightings(&self) -> Vec<Sighting> {
        Vec::from_iter(self.rows.iter().cloned().map(|(id, saved)| {
            let inherited_tokens = [(LOST_SERVICE, saved.tokens)].into();
            Sighting {
                id,
                max_names: u32::MAX,
                terminal: Terminal { tokens: 0, inherited_tokens, ..saved },
            }
        }))
    }
}

/// The ledger's list, from the first of `anchors` that can give it.
pub(super) async fn read(links: &Links, anchors: &[Address]) -> Result<Vec<ListRow>> {
    let readings = anchors.iter().map(|anchor| Box::pin(read_from(links, anchor)));
    Ok(timeout(LONGEST_SILENCE, select_ok(readings)).await.context("it took too long")??.0)
}

async fn read_from(links: &Links, anchor: &Address) -> Result<Vec<ListRow>> {
    let (mut requests, mut news) = links.dial(anchor, Purpose::Gateway).await?.split();
    let mut rows = Vec::<ListRow>::new();
    loop {
        let request = ListRequest::Read(rows.last().map(|row| row.id));
        let request_id = rows.len() as u64;
        requests
            .send(&FromGateway::Terminals { request_id, source: ListSource::Ledger, request })
            .await?;
        let page = loop {
            if let ToGateway::Terminals { outcome, .. } = news.recv().await? {
                break outcome?;
            }
        };
        let is_last = page.len() < PAGE_ROWS;
        rows.extend(page);
        if is_last {
            return Ok(rows);
        }
    }
}

#[cfg(test)]
mod tests {
    use protocol::JoinTokenId;
    use protocol::terminals::Presence;

    use super::*;

    fn row(name: &str, tokens: u64, inherited: &[(u16, u64)]) -> ListRow {
        let inherited_tokens =
            inherited.iter().map(|&(cell, count)| (CellId(cell), count)).collect();
        let terminal =
            Terminal { name: name.into(), tokens, inherited_tokens, ..Terminal::default() };
        ListRow {
            id: TerminalId::new(JoinTokenId::default(), name),
            terminal,
            presence: Presence::Gone,
        }
    }

    fn totals(list: &SavedTerminals) -> BTreeMap<&str, u64> {
        list.rows.iter().map(|(_, it)| (it.name.as_str(), it.tokens)).collect()
    }

    #[test]
    fn each_token_counts_once_and_only_a_partial_list_keeps_an_earlier_backups_rows() {
        let first = (Some(CellId(0)), vec![row("desk", 1, &[(1, 20), (2, 300)])]);
        let second = (Some(CellId(1)), vec![row("desk", 20, &[(2, 300)]), row("kiosk", 5, &[])]);
        let earlier = SavedTerminals::of([first, second].into(), true);
        assert_eq!(totals(&earlier), [("desk", 321), ("kiosk", 5)].into());
        for (is_whole, expected) in [(true, [("desk", 2)].into()), (false, totals(&earlier))] {
            let mut new =
                SavedTerminals::of([(Some(CellId(0)), vec![row("desk", 2, &[])])].into(), is_whole);
            new.carry_over(&earlier, true);
            assert_eq!(totals(&new), expected);
        }
    }

    #[test]
    fn rows_that_were_lost_with_their_ledger_stay_in_every_later_backup() {
        let list = |rows| SavedTerminals::of([(None, rows)].into(), true);
        let mut saved = list(vec![row("desk", 20, &[]), row("kiosk", 5, &[])]);
        for had in [false, true, true] {
            let mut new = list(vec![row("desk", 2, &[])]);
            new.carry_over(&saved, had);
            assert_eq!(totals(&new), [("desk", 20), ("kiosk", 5)].into());
            saved = new;
        }
    }
}
